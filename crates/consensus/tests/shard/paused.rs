//! A replica whose caller has paused applying.

use tollgate_consensus::{Config, Limits};

use crate::ms;
use crate::shard::{Id, Shard};

const FOLLOWER: Id = 2;

#[test]
fn it_counts_toward_commits_until_its_log_is_full_and_catches_up_afterwards() {
    let mut shard = Shard::format(1, Config { eager_followers: 2, ..Config::new(0, 3) });
    shard.limits = Limits { log_only_bytes: 3000, ..Limits::default() };
    shard.start_all();
    shard.commit();
    shard.run(ms(500));
    shard.crash(1);
    let applied = shard.applied(FOLLOWER);
    shard.act(FOLLOWER, |process, _| process.consensus.set_apply_paused(true));

    let commits = (0..200).map_while(|_| shard.try_commit(ms(100))).count();
    assert!((10..200).contains(&commits), "{commits}");
    assert_eq!(shard.applied(FOLLOWER), applied);

    shard.act(FOLLOWER, |process, _| process.consensus.set_apply_paused(false));
    let last = shard.commit();
    shard.until("it catches up", |shard| shard.applied(FOLLOWER) >= last);
}
