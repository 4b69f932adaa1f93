//! A shard with a retention, whose leader's clock is wrong while its followers' are right.

use tollgate_ledger::{Amount, Grant, Kind, Period, Scope, Tier, TokenLimits, Transfer};
use tollgate_wire::{Call, Refusal, Reply, Request, Token};

use super::{
    trio::{Shard, *},
    *,
};

impl Shard {
    /// One whose leader has heard only one follower in its term.
    fn with_a_seat_unheard() -> Self {
        let mut shard = Self::new(0);
        shard.unheard = Some(2);
        shard.pass(3_000);
        let now = shard.now();
        shard.replicas[0].clocks.forget_stale(now);
        shard
    }

    /// Lets so much time pass without a commit, on every clock but the leader's.
    fn leave_leader_behind(&mut self, time_ms: u64) {
        self.skipped_ms += time_ms;
        self.error_ms -= time_ms as i64;
        self.pass(200);
    }

    /// For ten retentions every payment is taken and dated right, and about one retention is kept.
    fn assert_keeps_time(&mut self) {
        for _ in 0..10 * RETENTION_MS / 200 {
            assert!(self.replicas[0].is_leader());
            assert!(self.issue(0), "a right key was refused");
            let archive = self.replicas[0].archive();
            let at_ms = archive.read(archive.last(), 1)[0].at_ms;
            assert!(at_ms.abs_diff(START_MS + self.elapsed_ms) < 300, "an event was misdated");
        }
        let leader = &self.replicas[0];
        let oldest = leader.archive().read(leader.books().horizon().forgotten() + 1, 1).remove(0);
        let kept_ms = START_MS + self.elapsed_ms - oldest.at_ms;
        assert!((RETENTION_MS..2 * RETENTION_MS).contains(&kept_ms), "{kept_ms} ms are kept");
    }
}

#[test]
fn a_leader_whose_clock_goes_wrong_keeps_the_time_of_its_followers() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        let mut shard = Shard::new(0);
        shard.assert_keeps_time();
        shard.error_ms = error_ms;
        shard.pass(STEP_MS);
        assert!(!shard.issue(error_ms), "it took a key from a client with the same wrong clock");
        shard.assert_keeps_time();
    }
}

#[test]
fn so_does_one_whose_clock_is_wrong_when_the_retention_begins() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        Shard::new(error_ms).assert_keeps_time();
    }
}

#[test]
fn so_does_one_whose_clock_goes_wrong_while_a_seat_is_unheard() {
    for error_ms in [YEAR_MS, -YEAR_MS, -10_000] {
        let mut shard = Shard::with_a_seat_unheard();
        shard.error_ms = error_ms;
        shard.assert_keeps_time();
    }
}

#[test]
fn a_clock_that_may_be_slow_refuses_no_right_key() {
    let mut shard = Shard::with_a_seat_unheard();
    shard.leave_leader_behind(60_000);
    assert!(shard.issue(0), "{:?}", shard.answer);
    assert!(!shard.issue(60_000));
}

/// It has no fix: the same readings come from one slow clock and from one fast one, and need different expiries.
#[test]
#[should_panic(expected = "the hold waits")]
fn a_hold_is_granted_although_the_clocks_of_a_bare_majority_differ() {
    let mut shard = Shard::with_a_seat_unheard();
    assert!(shard.issue(0));
    shard.leave_leader_behind(60_000);
    let (id, kind) = (shard.id(0), Kind::Hold { expires_in_ms: 5_000 });
    let transfer = Transfer::new(id.clone(), kind, Amount(1));
    shard.send(Request::Submit {
        transfer,
        tier: Tier::Safe,
        handling: false.into(),
        after: vec![],
    });
    shard.pass(3_000);
    assert!(shard.replicas[0].books().hold(&id).is_some(), "the hold waits");
}

/// Bug 345.
#[test]
fn nor_does_it_put_a_payment_into_a_complete_period_that_had_ended_before() {
    let mut shard = Shard::with_a_seat_unheard();
    shard.leave_leader_behind(1_800);
    let to_ms = Some(START_MS + shard.elapsed_ms + shard.skipped_ms - 500);
    let span = |shard: &Shard| {
        let leader = &shard.replicas[0];
        let mut search = leader.books().search_span(Period { from_ms: None, to_ms });
        while let Some(number) = search.needs() {
            search.take(leader.archive().read(number, 1)[0].at_ms);
        }
        search.found().map(|span| span.is_complete.then_some(span.through)).unwrap()
    };
    assert!(shard.issue(0));
    shard.pass(1_400);
    assert!(shard.issue(0));
    assert_eq!(span(&shard), None, "the shard's time has passed that end, but is in doubt");
    shard.unheard = None;
    shard.pass(400);
    assert_eq!(span(&shard), None, "the payments were dated early");
}

#[test]
fn nor_does_it_revive_a_token() {
    let (mut shard, [root, brief]) =
        (Shard::with_a_seat_unheard(), ["root", "brief"].map(Token::from));
    shard.replicas[0].access = Access::new(Some(root.hash()));
    let ask = |shard: &mut Shard, token: &Token, request| {
        let now = shard.now();
        shard.replicas[0].handle_call(now, 1, Call::Token(Some(token.clone())));
        shard.send(request);
        shard.answer.take().unwrap()
    };
    let grant = Grant { token: brief.hash(), name: "brief".into(), scopes: vec![Scope::Read] };
    let expires_at_ms = Some(START_MS + shard.elapsed_ms + 30_000);
    let rights = Box::new((grant, TokenLimits { expires_at_ms, ..TokenLimits::default() }));
    assert_eq!(ask(&mut shard, &root, Request::GrantWithin(rights)), Ok(Reply::Done));
    let read = |shard: &mut Shard| ask(shard, &brief, Request::Authorize(Scope::Read));
    assert_eq!(read(&mut shard), Ok(Reply::Done));
    shard.leave_leader_behind(60_000);
    assert_eq!(read(&mut shard), Err(Refusal::Overloaded));
    // A clock that is behind the last commit is surely the wrong one.
    shard.error_ms = -YEAR_MS;
    shard.pass(STEP_MS);
    assert_eq!(read(&mut shard), Err(Refusal::Unauthenticated));
}
