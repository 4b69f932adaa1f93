//! When a payee is shown a payment. Alice's leader is cut off, so no receipt brings an offer along.

stories! {
    a_quiet_leader_sends_each_offer_at_once: "
        fund alice 100
        isolate leader of alice
        longest offer from alice to bob in 10 payments => 0ms
    "
    gathered_offers_wait_four_rides_at_most: "
        set offer_frames_per_s 1
        set ride_along_ms 10
        fund alice 100
        isolate leader of alice
        longest offer from alice to bob in 20 payments => 40ms
    "
}

stories! {
    a_new_leader_shows_no_offer_of_a_deposed_one_whose_payment_is_final_already: "
        set heartbeat_ms 5
        set election_timeout_ms 25
        set caps.age_ms 5000
        fund alice 100
        fund bob 1
        send alice bob 80 instant; wait for an entry at seat 1 of alice; isolate leader of alice; cut 0 of alice from 0 of bob; elect another leader of alice
        balance bob                    => final 81
        cut 1,2 of alice from 0,1,2 of bob; hand over leader of bob to seat 1
        wait 200ms
        balance bob                    => final 81
    "
}
