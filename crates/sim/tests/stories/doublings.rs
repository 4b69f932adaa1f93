//! Shard 0, which is Alice's, loses its majority during a doubling's pause (bug 498). Dave's shard has servers
//! of its own.

const FUNDED: &str = "
    set families 8
    machines in groups
    fund alice 100; fund bob 100; fund carol 100; fund dave 100";

stories! {
    // Bob's and Carol's shards have voted, and go on because Dave's has not.
    the_other_shards_leave_a_pause_if_one_has_yet_to_vote: "
        {FUNDED}
        begin a doubling; isolate leader of dave
        wait 100ms
        break seat 0 of alice; break seat 1 of alice
        reconnect
        wait 2000ms
        pay bob carol 10 safe => completed
        pay carol dave 10 safe => completed
        pay dave bob 10 safe => completed
        heal
        wait 5000ms
        pay alice bob 10 safe => completed
        shards => 4
    "

    or_if_one_has_never_heard_of_it: "
        {FUNDED}
        begin a doubling; separate alice from dave
        wait 100ms
        break seat 0 of alice; break seat 1 of alice
        wait 100ms
        reconnect
        wait 2000ms
        pay bob carol 10 safe => completed
        pay carol dave 10 safe => completed
        pay dave bob 10 safe => completed
    "

    // Shard 0 logs its decision, and commits that much later.
    no_shard_leaves_a_pause_once_all_have_voted_even_under_another_leader: "
        {FUNDED}
        begin a doubling; break seat 1 of alice; break seat 2 of alice
        wait 1200ms
        hand over leader of dave to seat 1
        wait 4000ms
        leader of dave => seat 1
        mend seat 1 of alice
        wait 5000ms
        shards => 8
    "
}
