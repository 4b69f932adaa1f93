//! Declines by the echo. On machines that overlap, Carol's leader shares no server with Alice's shard.
//! Her first declines let her host find the others.

stories! {
    an_echo_takes_no_word_from_a_replaced_leader: "
        machines that overlap
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        hand over leader of dave to seat 2
        wait 300ms
        pay carol bob 50 safe          => rejected, insufficient_funds
        pay carol bob 50 safe          => rejected, insufficient_funds
        pay carol bob 50 safe          => rejected, insufficient_funds
        cut 1 of alice towards 0 of carol
        isolate leader of alice
        allow elections at seat 1 of alice
        pay alice carol 80 fast        => debited
        leader of alice                => seat 1
        leader of dave                 => seat 2
        send carol bob 50 safe
        heard carol:4                  => nothing
        heal
        status carol:4                 => completed
    "
}
