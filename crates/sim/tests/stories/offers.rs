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
