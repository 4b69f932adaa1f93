//! A seat that passes to another process.

stories! {
    news_of_a_move_spreads_at_once: "
        move seat 2 of alice
        wait 600ms
        outdated replicas              => none
    "
    clients_follow_a_leader_whose_seat_moves: "
        fund alice 100
        move seat 0 of alice
        wait 600ms
        hand over leader of alice to seat 0
        pay alice bob 10 safe          => completed
        leader of alice                => seat 0
    "
}
