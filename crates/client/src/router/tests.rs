//! Stories of one router and five seats that say what the test tells them to.

use tollgate_ledger::{Amount, Kind, Reason, Term, Tier, Transfer};
use tollgate_wire::{Answer, Cap, Counters, LeaderStatus, ReplicaStatus, Role, Seal};

use super::*;
use crate::{Effect, Outcome};

const DEADLINE_MS: u64 = 2_000;

/// A request that reached a seat.
#[derive(Clone, Debug)]
struct Sent {
    seat: Seat,
    number: u64,
    request: Request,
    token: Option<Token>,
}

struct Stage {
    router: Router,
    now: Instant,
    /// What each seat answers to a ping. None is silent.
    opinions: [Option<Leadership>; 5],
    tokens: [Option<Token>; 5],
    pings: usize,
    hang_ups: Vec<Seat>,
    sent: Vec<Sent>,
    progress: Vec<Progress>,
    replies: Vec<Result<Reply, Error>>,
}

fn led_by(leader: Seat, term: Term) -> Leadership {
    Leadership { term, leader: Some(leader), leaderless_ms: 0 }
}

fn transfer(key: u64) -> Transfer {
    let id = format!("1:{key}").parse().unwrap();
    Transfer::new(id, Kind::Payment("2".parse().unwrap()), Amount(5))
}

fn tentative(key: u64) -> Answer {
    Answer { seal: Some(Seal::new(&[0; 32], 1, &transfer(key), None)), ..Status::Tentative.into() }
}

fn order(request: Request, route: Route) -> Order {
    Order { request, route, token: None, deadline: Duration::from_millis(DEADLINE_MS) }
}

impl Stage {
    /// Seat 0 leads in term 1.
    fn new(outstanding_max: usize) -> Self {
        Self {
            router: Router::new(0, 5, outstanding_max),
            now: Instant::now(),
            opinions: [Some(led_by(0, 1)); 5],
            tokens: Default::default(),
            pings: 0,
            hang_ups: Vec::new(),
            sent: Vec::new(),
            progress: Vec::new(),
            replies: Vec::new(),
        }
    }

    fn run(&mut self) {
        self.router.poll(self.now);
        while let Some(action) = self.router.poll_action() {
            match action {
                Action::Send(seat, Call::Request(PING, _)) => {
                    self.pings += 1;
                    if let Some(opinion) = self.opinions[usize::from(seat)] {
                        let result = Ok(Reply::Leadership(opinion));
                        self.router.handle_response(
                            self.now,
                            seat,
                            Response { request: PING, result },
                        );
                        self.router.poll(self.now);
                    }
                }
                Action::Send(seat, Call::Request(number, request)) => {
                    let token = self.tokens[usize::from(seat)].clone();
                    self.sent.push(Sent { seat, number, request, token });
                }
                Action::Send(seat, Call::Token(token)) => self.tokens[usize::from(seat)] = token,
                Action::Send(_, Call::Hurry(_)) | Action::Redirect(..) => {}
                Action::HangUp(seat) => self.hang_ups.push(seat),
                Action::Progress(_, progress) => self.progress.push(progress),
                Action::Reply(_, result) => self.replies.push(result),
            }
        }
    }

    /// Lets time pass, waking the router only when it asks to be.
    fn wait(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        while let Some(wake) = self.router.next_wake().filter(|&wake| wake <= end) {
            assert!(wake > self.now, "the router would spin");
            self.now = wake;
            self.run();
        }
        self.now = end;
    }

    fn give(&mut self, order: Order) {
        self.router.handle_order(self.now, 0, order);
        self.run();
    }

    fn pay(&mut self, key: u64, tier: Tier) {
        let request = Request::Submit {
            transfer: transfer(key),
            tier,
            handling: true.into(),
            after: Vec::new(),
        };
        self.give(order(request, Route::Leader));
    }

    fn respond(&mut self, to: &Sent, result: Result<Reply, Refusal>) {
        self.router.handle_response(self.now, to.seat, Response { request: to.number, result });
        self.run();
    }

    fn answer(&mut self, to: &Sent, answer: impl Into<Answer>) {
        self.respond(to, Ok(Reply::Answer(answer.into())));
    }

    fn lose(&mut self, seat: Seat, loss: Loss) {
        (self.opinions[usize::from(seat)], self.tokens[usize::from(seat)]) = (None, None);
        self.router.handle_lost(self.now, seat, loss);
        self.run();
    }

    fn kill(&mut self, seat: Seat) {
        self.lose(seat, Loss::Broken("reset".into()));
    }

    /// All but seat 0 follow a new leader.
    fn elect(&mut self, leader: Seat, term: Term) {
        self.opinions[1..].fill(Some(led_by(leader, term)));
    }

    #[track_caller]
    fn only_sent(&mut self) -> Sent {
        assert_eq!(self.sent.len(), 1, "{:?}", self.sent);
        self.sent.remove(0)
    }

    fn told(&self) -> Vec<&'static str> {
        let name = |progress: &Progress| match progress.clone().into_result() {
            Ok(outcome) => outcome.status.name(),
            Err(_) => "failed",
        };
        self.progress.iter().map(name).collect()
    }

    #[track_caller]
    fn last(&self) -> Result<Outcome, Error> {
        self.progress.last().unwrap().clone().into_result()
    }
}

#[test]
fn a_healthy_leader_costs_one_ping_and_an_idle_router_has_no_timer() {
    let mut stage = Stage::new(10);
    for key in 0..100 {
        stage.pay(key, Tier::Safe);
        stage.wait(50);
        let sent = stage.only_sent();
        stage.answer(&sent, Status::Completed);
        assert_eq!((sent.seat, stage.router.next_wake()), (0, None));
    }
    assert_eq!((stage.pings, stage.told()), (1, vec!["completed"; 100]));
}

#[test]
fn a_hint_is_followed_at_once_and_a_follower_gets_no_orders() {
    let mut stage = Stage::new(10);
    stage.opinions = [Some(led_by(3, 2)); 5];
    stage.pay(1, Tier::Safe);
    assert_eq!(stage.only_sent().seat, 3);
}

#[test]
fn a_paused_leader_is_sent_nothing_twice_and_left_soon_after_the_election() {
    let mut stage = Stage::new(10);
    (0..3).for_each(|key| stage.pay(key, Tier::Safe));
    let first = std::mem::take(&mut stage.sent);
    stage.opinions[0] = None;
    stage.wait(400);
    assert!(stage.sent.is_empty() && stage.pings < 100, "{} pings", stage.pings);

    stage.elect(2, 2);
    stage.wait(20);
    let again: Vec<_> = stage.sent.iter().map(|sent| (sent.seat, &sent.request)).collect();
    assert_eq!(again, first.iter().map(|sent| (2, &sent.request)).collect::<Vec<_>>());
    stage.answer(&first[0], Status::Completed);
    assert!(stage.progress.is_empty(), "the old leader is no longer heard");
}

#[test]
fn a_leader_that_acknowledges_and_commits_nothing_is_left_and_its_tickets_shown() {
    let mut stage = Stage::new(100);
    stage.pay(0, Tier::Instant);
    stage.elect(1, 2);
    for key in 0..10 {
        let sent = stage.only_sent();
        stage.answer(&sent, tentative(key));
        stage.wait(9);
        stage.pay(key + 1, Tier::Instant);
    }
    stage.sent.clear();
    stage.wait(10);
    let is_lookup = |sent: &Sent| matches!(sent.request, Request::Lookup { ticket: Some(_), .. });
    let again: Vec<_> = stage.sent.iter().map(|sent| (sent.seat, is_lookup(sent))).collect();
    assert_eq!(again, [vec![(1, true); 10], vec![(1, false)]].concat());

    stage.sent.clear();
    stage.wait(1_000);
    assert!(stage.sent.is_empty(), "the old leader's claim, in its old term, moves nothing");
}

#[test]
fn news_that_takes_no_majority_does_not_keep_a_client_with_its_leader() {
    let mut stage = Stage::new(100);
    stage.pay(1, Tier::Fast);
    let debited = stage.only_sent();
    stage.answer(&debited, Status::Debited);
    stage.pay(2, Tier::Fast);
    stage.elect(1, 2);
    stage.wait(90);
    stage.answer(&debited, Status::Completed);
    stage.sent.clear();
    let lookup = Request::Lookup { id: transfer(1).id, ticket: None, wait: Tier::Safe };
    stage.give(order(lookup, Route::Leader));
    let lookup = stage.only_sent();
    stage.answer(&lookup, Status::Completed);
    stage.wait(10);
    assert_eq!(stage.only_sent().seat, 1);
}

#[test]
fn a_higher_term_without_a_leader_does_not_fence_out_the_real_one() {
    let mut stage = Stage::new(10);
    stage.opinions[4] = Some(Leadership { term: 9, leader: None, leaderless_ms: 0 });
    stage.pay(1, Tier::Safe);
    stage.wait(300);
    stage.pay(2, Tier::Safe);
    assert_eq!(stage.sent.iter().map(|sent| sent.seat).collect::<Vec<_>>(), [0, 0]);
}

/// After a disk was wrongly trusted while clocks were wrong, a shard may go on in a lower term.
#[test]
fn a_leader_in_a_lower_term_is_used_once_the_higher_term_has_long_had_none() {
    let mut stage = Stage::new(10);
    stage.opinions = [Some(led_by(0, 9)); 5];
    stage.pay(1, Tier::Instant);
    let sent = stage.only_sent();
    stage.answer(&sent, tentative(1));
    stage.sent.clear();
    stage.kill(0);
    stage.elect(1, 2);
    stage.wait(2_000);
    assert!(stage.sent.is_empty());
    stage.wait(2_000);
    assert_eq!(stage.only_sent().seat, 1);
}

#[test]
fn a_ticket_is_followed_long_past_the_deadline() {
    let mut stage = Stage::new(10);
    stage.pay(1, Tier::Instant);
    let sent = stage.only_sent();
    stage.answer(&sent, tentative(1));
    let ticket = stage.last().unwrap().ticket.map(Box::new);
    stage.kill(0);
    stage.wait(30 * DEADLINE_MS);
    stage.elect(1, 2);
    stage.wait(100);

    let lookup = Request::Lookup { id: transfer(1).id, ticket, wait: Tier::Safe };
    for refusal in [Refusal::Overloaded, Refusal::Undecided] {
        let sent = stage.only_sent();
        assert_eq!(sent.request, lookup);
        stage.respond(&sent, Err(refusal));
        stage.wait(10);
    }
    let sent = stage.only_sent();
    stage.answer(&sent, Status::Reverted { reason: Reason::LeaderLost, cause: None });
    assert_eq!((stage.told(), stage.router.outstanding()), (vec!["tentative", "reverted"], 0));
}

#[test]
fn a_status_never_goes_back_or_repeats_and_a_downgrade_is_remembered() {
    let mut stage = Stage::new(10);
    stage.pay(1, Tier::Instant);
    let sent = stage.only_sent();
    stage.answer(&sent, Answer { downgraded: Some(Cap::Total), ..Status::Debited.into() });
    stage.elect(1, 2);
    stage.kill(0);
    let sent = stage.only_sent();
    for answer in [tentative(1), Status::Debited.into(), Status::Completed.into()] {
        stage.answer(&sent, answer);
    }
    assert_eq!(stage.told(), ["debited", "completed"]);
    let outcome = stage.last().unwrap();
    assert_eq!((outcome.tier, outcome.downgraded), (Tier::Fast, Some(Cap::Total)));
}

#[test]
fn the_caller_is_told_to_back_off_if_every_sending_was_refused() {
    let busy = [
        Refusal::Overloaded,
        Refusal::WindowFull,
        Refusal::FundsReserved,
        Refusal::FundsPending(None),
    ];
    for refusal in busy.into_iter().chain([Refusal::Capped(Cap::Age)]) {
        let mut stage = Stage::new(10);
        stage.pay(1, Tier::Instant);
        let sent = stage.only_sent();
        stage.elect(1, 2);
        stage.respond(&sent, Err(Refusal::NotLeader(led_by(1, 2))));
        let sent = stage.only_sent();
        stage.respond(&sent, Err(refusal.clone()));
        let error = stage.last().unwrap_err();
        assert_eq!((error.refusal(), error.effect), (Some(&refusal), Effect::None));
        assert!(error.retry_after().is_some());
    }
}

#[test]
fn after_a_sending_in_doubt_no_refusal_proves_anything() {
    let doubts: [fn(&mut Stage, &Sent); 4] = [
        |stage, _| stage.kill(0),
        |stage, _| stage.wait(100),
        |stage, sent| stage.respond(sent, Err(Refusal::Undecided)),
        |stage, sent| stage.respond(sent, Err(Refusal::Deposed(led_by(1, 2)))),
    ];
    for doubt in doubts {
        for refusal in [Refusal::WindowFull, Refusal::Unauthenticated] {
            let mut stage = Stage::new(10);
            stage.pay(1, Tier::Safe);
            let sent = stage.only_sent();
            stage.elect(1, 2);
            doubt(&mut stage, &sent);
            while stage.progress.is_empty() {
                stage.wait(10);
                stage.sent.pop().inspect(|sent| stage.respond(sent, Err(refusal.clone())));
            }
            let error = stage.last().unwrap_err();
            assert_eq!(error.effect, Effect::Unknown);
            assert_eq!(error.kind == ErrorKind::Deadline, refusal == Refusal::WindowFull);
        }
    }
}

/// Bug 671.
#[test]
fn a_trial_that_fails_in_doubt_is_left_to_its_caller_whose_next_order_is_in_doubt_too() {
    let mut stage = Stage::new(10);
    let submit = |after| Request::Submit {
        transfer: transfer(1),
        tier: Tier::Instant,
        handling: true.into(),
        after,
    };
    stage.give(order(submit(tollgate_wire::Trial::First.to_after(&transfer(1).id)), Route::Leader));
    for refusal in [Refusal::Undecided, Refusal::FundsPending(None)] {
        let sent = stage.only_sent();
        stage.respond(&sent, Err(refusal));
        stage.wait(10);
    }
    assert_eq!(stage.last().unwrap_err().effect, Effect::Unknown);

    stage.give(order(submit(Vec::new()), Route::LeaderAgain));
    let sent = stage.only_sent();
    stage.answer(&sent, tentative(1));
    stage.answer(&sent, Status::Completed);
    assert_eq!(stage.told(), ["failed", "completed"]);
}

/// What is left of bug 673. The first payment has lost its place in its wallet's line, and nobody is told.
#[test]
#[should_panic(expected = "it is resent behind a later payment")]
fn a_payment_that_is_put_off_in_doubt_is_not_passed_unseen() {
    let mut stage = Stage::new(10);
    stage.pay(1, Tier::Safe);
    let sent = stage.only_sent();
    stage.respond(&sent, Err(Refusal::Undecided));
    stage.wait(10);
    let first = stage.only_sent();
    stage.pay(2, Tier::Safe);
    let second = stage.only_sent();
    stage.respond(&first, Err(Refusal::FundsPending(None)));
    stage.answer(&second, Status::Completed);
    stage.wait(10);
    assert!(stage.sent.is_empty(), "it is resent behind a later payment");
}

#[test]
fn with_no_leader_the_deadline_is_kept_and_the_effect_unknown() {
    let mut stage = Stage::new(10);
    stage.opinions = [Some(Leadership { term: 1, leader: None, leaderless_ms: 0 }); 5];
    stage.pay(1, Tier::Safe);
    stage.wait(DEADLINE_MS - 1);
    assert!(stage.progress.is_empty() && stage.sent.is_empty());
    stage.wait(1);
    let error = stage.last().unwrap_err();
    assert!(matches!(error, Error { kind: ErrorKind::Unreachable(_), effect: Effect::Unknown }));
    assert_eq!(stage.router.next_wake(), None);
}

#[test]
fn a_leader_that_does_not_speak_yet_is_tried_at_a_bounded_rate() {
    let mut stage = Stage::new(10);
    stage.pay(1, Tier::Safe);
    let mut tries = 0;
    for _ in 0..150 {
        while let Some(sent) = stage.sent.pop() {
            tries += 1;
            assert!(tries <= 12);
            stage.respond(&sent, Err(Refusal::NotLeader(led_by(0, 1))));
        }
        stage.wait(1);
    }
    assert!(tries >= 10 && stage.progress.is_empty());
}

#[test]
fn transfers_beyond_the_limit_are_refused_and_reads_are_not() {
    let mut stage = Stage::new(2);
    (0..3).for_each(|key| stage.pay(key, Tier::Safe));
    stage.give(order(Request::Lots, Route::Leader));
    assert_eq!(stage.last().unwrap_err().kind, ErrorKind::Backlog);
    assert_eq!(stage.sent.len(), 3);
}

#[test]
fn many_tickets_ride_out_an_overloaded_leader_without_a_stampede() {
    const TICKETS: u64 = 20_000;
    let mut stage = Stage::new(TICKETS as usize);
    for key in 0..TICKETS {
        stage.pay(key, Tier::Instant);
        let sent = stage.only_sent();
        stage.answer(&sent, tentative(key));
    }
    stage.elect(1, 2);
    stage.kill(0);
    let mut asked = 0;
    for _ in 0..20 {
        for (place, sent) in std::mem::take(&mut stage.sent).iter().enumerate() {
            asked += 1;
            match place {
                ..1_000 => stage.answer(sent, Status::Completed),
                _ => stage.respond(sent, Err(Refusal::Overloaded)),
            }
        }
        stage.wait(10);
    }
    assert_eq!(stage.router.outstanding(), 0);
    assert!(asked < 3 * TICKETS, "{asked} lookups");
}

#[test]
fn each_request_goes_under_its_own_token_also_on_a_new_connection() {
    let mut stage = Stage::new(10);
    let tokens = [Some("a"), Some("a"), None, Some("b")].map(|token| token.map(Token::from));
    for token in tokens.clone() {
        stage.give(Order { token: token.map(Arc::new), ..order(Request::Lots, Route::Leader) });
    }
    stage.kill(0);
    stage.opinions[0] = Some(led_by(0, 1));
    stage.router.handle_lost(stage.now, 0, Loss::Broken("refused".into()));
    stage.wait(20);
    let used: Vec<_> = stage.sent.iter().map(|sent| sent.token.clone()).collect();
    assert_eq!(used, [tokens.clone(), tokens].concat());
}

#[test]
fn a_silent_connection_is_made_anew() {
    let mut stage = Stage::new(10);
    stage.opinions[3] = None;
    stage.give(Order { deadline: Duration::MAX, ..order(Request::Status, Route::Seat(3)) });
    stage.wait(3_000);
    assert_eq!(stage.hang_ups, [3]);
    assert!(matches!(stage.replies[..], [Err(Error { kind: ErrorKind::Unreachable(_), .. })]));
}

#[test]
fn a_leader_that_refuses_for_overload_is_doubted_seldom_and_still_left_for_its_successor() {
    let mut stage = Stage::new(10);
    stage.pay(0, Tier::Safe);
    stage.only_sent();
    for key in 1..100 {
        stage.pay(key, Tier::Safe);
        let sent = stage.only_sent();
        stage.respond(&sent, Err(Refusal::Overloaded));
        stage.wait(10);
    }
    assert_eq!(stage.pings, 1 + 2 * 5);

    stage.elect(2, 2);
    stage.wait(500);
    assert_eq!(stage.only_sent().seat, 2);
}

#[test]
fn waiting_for_the_feed_is_no_reason_for_doubt() {
    let mut stage = Stage::new(10);
    for _ in 0..5 {
        stage.give(order(
            Request::Feed { after: None, wallet: None, limit: u16::MAX },
            Route::Leader,
        ));
        stage.wait(1_000);
        let sent = stage.only_sent();
        stage.respond(&sent, Ok(Reply::Done));
    }
    assert_eq!(stage.pings, 1);
}

#[test]
fn it_takes_a_majority_of_strangers_to_fail_at_once() {
    let mut stage = Stage::new(10);
    stage.opinions = [None; 5];
    stage.pay(1, Tier::Safe);
    for seat in 0..3 {
        assert!(stage.progress.is_empty());
        stage.lose(seat, Loss::Mismatch("this is cluster b".into()));
    }
    let error = stage.last().unwrap_err();
    assert_eq!(error.to_string(), "replica 0.2 does not match this client: this is cluster b");
}

#[test]
fn a_former_leader_does_not_answer_for_the_present_one() {
    let status = |leadership, leader| {
        Reply::Status(Box::new(ReplicaStatus {
            resharding: None,
            predates_doubling: false,
            versions: Default::default(),
            trouble: None,
            silent: Vec::new(),
            settings: Default::default(),
            overridden: Vec::new(),
            store: None,
            unread_history: None,
            unread_log: None,
            node: Node { shard: 0, seat: 0 },
            role: Role::Follower,
            leadership,
            last_index: 0,
            applied_index: 0,
            last_event: 0,
            last_event_leader: (0, 0),
            forks: Vec::new(),
            wallets: 0,
            holds: 0,
            checkpoint: 0,
            diverged: false,
            keeps_mark: true,
            is_disk_full: false,
            vacant: Vec::new(),
            room: None,
            is_reconciled: true,
            leader,
            counters: Counters::default(),
        }))
    };
    let now = led_by(2, 2);
    let cases = [
        (Request::Status, status(now, None), status(now, Some(LeaderStatus::default()))),
        (Request::Ping, Reply::Leadership(now), Reply::Leadership(now)),
    ];
    for (request, formers, leaders) in cases {
        let mut stage = Stage::new(10);
        stage.give(order(request, Route::Leader));
        stage.opinions.fill(Some(now));
        let first = stage.only_sent();
        stage.respond(&first, Ok(formers));
        let second = stage.only_sent();
        stage.respond(&second, Ok(leaders.clone()));
        assert_eq!((first.seat, second.seat, stage.replies), (0, 2, vec![Ok(leaders)]));
    }
}

mod circuit_breaker {
    use super::*;

    const LEADERLESS: Option<Leadership> =
        Some(Leadership { term: 1, leader: None, leaderless_ms: 0 });

    fn stage() -> Stage {
        let stage = Stage::new(10);
        Stage { router: stage.router.with_circuit_breaker(stage.now), ..stage }
    }

    fn patient(request: Request) -> Order {
        Order { deadline: Duration::from_secs(60), ..order(request, Route::Leader) }
    }

    #[track_caller]
    fn assert_unreachable(error: &Error) {
        assert!(matches!(
            error,
            Error { kind: ErrorKind::Unreachable(_), effect: Effect::Unknown }
        ));
    }

    #[test]
    fn only_a_router_with_a_breaker_gives_up_on_a_payee_that_cannot_be_reached() {
        for (mut stage, gives_up) in [(stage(), true), (Stage::new(10), false)] {
            stage.pay(1, Tier::Fast);
            let sent = stage.only_sent();
            stage.respond(&sent, Err(Refusal::PayeeUnreachable(1)));
            stage.wait(10);
            assert_eq!(stage.sent.is_empty(), gives_up);
            assert!(!gives_up || stage.last().unwrap_err().effect == Effect::Unknown);
        }
    }

    #[test]
    fn an_idle_router_knows_of_an_outage_and_of_its_end_before_it_is_asked() {
        // Every replica is silent, or a minority answers.
        for opinion in [None, LEADERLESS] {
            let mut stage = stage();
            stage.wait(10_000);
            stage.opinions = [opinion; 5];
            stage.wait(2_000);
            stage.pay(1, Tier::Instant);
            assert_unreachable(&stage.last().unwrap_err());
            assert!(stage.sent.is_empty());

            stage.wait(60_000);
            stage.elect(1, 2);
            // What was silent is dialled anew.
            stage.wait(if opinion.is_some() { 100 } else { 3_100 });
            stage.pay(1, Tier::Instant);
            assert_eq!(stage.only_sent().seat, 1);
        }
    }

    #[test]
    fn what_waits_is_failed_after_two_seconds_and_a_ticket_is_followed_through_it_all() {
        let mut stage = stage();
        stage.pay(1, Tier::Instant);
        let sent = stage.only_sent();
        stage.answer(&sent, tentative(1));
        stage.give(patient(Request::Lots));
        stage.opinions = [LEADERLESS; 5];
        stage.kill(0);
        stage.wait(1_999);
        assert!(stage.replies.is_empty());
        stage.wait(1);
        assert_unreachable(stage.replies[0].as_ref().unwrap_err());

        stage.wait(3_600_000);
        stage.sent.clear();
        stage.elect(1, 2);
        stage.wait(100);
        let lookup = stage.only_sent();
        stage.answer(&lookup, Status::Reverted { reason: Reason::LeaderLost, cause: None });
        assert_eq!(stage.told(), ["tentative", "reverted"]);
    }

    fn leaderless_for(leaderless_ms: u32) -> Option<Leadership> {
        Some(Leadership { term: 1, leader: None, leaderless_ms })
    }

    #[test]
    fn a_new_router_does_not_wait_for_a_shard_whose_replicas_have_long_had_no_leader() {
        let mut stage = stage();
        stage.opinions = [2_000, 60_000, 2_000, 0, 0].map(leaderless_for);
        stage.kill(4);
        stage.give(patient(Request::Lots));
        stage.wait(100);
        assert_unreachable(stage.replies[0].as_ref().unwrap_err());

        stage.elect(1, 2);
        stage.wait(100);
        stage.pay(1, Tier::Instant);
        assert_eq!(stage.only_sent().seat, 1);
    }

    #[test]
    fn but_it_waits_while_there_may_be_a_leader_or_a_failover() {
        let (long, short, follows) = (leaderless_for(60_000), LEADERLESS, Some(led_by(0, 1)));
        for opinions in [
            [None, long, long, long, long],
            [short, follows, long, long, long],
            [short, short, short, long, long],
            [leaderless_for(1_999); 5],
        ] {
            let mut stage = Stage { opinions, ..stage() };
            stage.give(patient(Request::Lots));
            stage.wait(1_999);
            assert_eq!(stage.replies, [], "{opinions:?}");
        }
    }

    #[test]
    fn what_the_replicas_said_of_one_outage_does_not_open_it_in_a_later_failover() {
        let mut stage = Stage { opinions: [leaderless_for(60_000); 5], ..stage() };
        stage.wait(1_000);
        stage.opinions = [Some(led_by(0, 2)), None, None, None, None];
        stage.wait(200);
        stage.kill(0);
        stage.wait(1_000);
        assert!(stage.router.is_reachable());
    }

    #[test]
    fn a_failover_does_not_open_it_even_if_the_old_leader_says_nothing() {
        let mut stage = stage();
        stage.wait(1_000);
        stage.opinions[0] = None;
        stage.wait(1_500);
        stage.elect(1, 2);
        for _ in 0..100 {
            stage.wait(50);
            assert!(stage.router.is_reachable());
        }
    }

    #[test]
    fn a_router_that_was_itself_paused_does_not_blame_the_shard() {
        let mut stage = stage();
        stage.wait(1_000);
        stage.now += Duration::from_secs(60);
        stage.give(patient(Request::Lots));
        assert_eq!((stage.only_sent().seat, stage.replies), (0, vec![]));
    }

    #[test]
    fn nor_if_it_was_paused_before_it_could_read_the_answer_to_a_ping() {
        let mut stage = stage();
        stage.wait(1_000);
        stage.give(patient(Request::Lots));
        stage.opinions = [None; 5];
        stage.wait(500);
        stage.now += Duration::from_millis(2_500);
        stage.run();
        assert_eq!((stage.router.is_reachable(), &stage.replies), (true, &vec![]));

        // A shard that is in fact dead gets only the rest of its time.
        stage.wait(1_500);
        assert!(!stage.router.is_reachable());
    }

    #[test]
    fn it_costs_a_busy_shard_nothing_and_a_quiet_one_two_pings_a_second() {
        let mut stage = stage();
        for key in 0..100 {
            stage.pay(key, Tier::Safe);
            stage.wait(50);
            let sent = stage.only_sent();
            stage.answer(&sent, Status::Completed);
        }
        assert_eq!(stage.pings, 1);
        stage.wait(10_000);
        assert_eq!(stage.pings, 1 + 20);
    }

    #[test]
    fn a_replica_can_still_be_asked_while_it_is_open() {
        let mut stage = stage();
        stage.opinions = [LEADERLESS; 5];
        stage.wait(2_000);
        stage.give(order(Request::Status, Route::Seat(3)));
        assert_eq!((stage.router.is_reachable(), stage.only_sent().seat), (false, 3));
    }
}

#[test]
fn transfers_in_escrow_hold_no_room_in_a_router_that_follows_only_until_the_debit() {
    let stage = Stage::new(2);
    let mut stage = Stage { router: stage.router.following_until(Tier::Fast), ..stage };
    for key in 0..10 {
        stage.pay(key, Tier::Instant);
        let sent = stage.only_sent();
        stage.answer(&sent, tentative(key));
        assert_eq!(stage.router.outstanding(), 1);
        stage.answer(&sent, Status::Debited);
    }
    assert_eq!(stage.told(), ["tentative", "debited"].repeat(10));
}

#[test]
fn an_outcome_says_whether_an_earlier_sending_may_have_had_an_effect() {
    let elsewhere = led_by(0, 1);
    for (refusal, resent) in
        [(Refusal::Deposed(elsewhere), true), (Refusal::NotLeader(elsewhere), false)]
    {
        let mut stage = Stage::new(10);
        stage.pay(1, Tier::Instant);
        let first = stage.sent.remove(0);
        stage.respond(&first, Err(refusal));
        stage.wait(500);
        let second = stage.sent.remove(0);
        stage.answer(&second, Status::Debited);
        assert!(matches!(&stage.progress[..], [Progress::Acknowledged(it)] if it.resent == resent));
    }
}

#[test]
fn nothing_is_called_tentative_while_an_earlier_sending_may_be_on_its_way() {
    let mut stage = Stage::new(10);
    stage.pay(1, Tier::Instant);
    let first = stage.only_sent();
    for leader in [1, 2] {
        stage.elect(leader, Term::from(leader) + 1);
        stage.kill(leader - 1);
        stage.wait(500);
        let resend = stage.only_sent();
        assert_eq!((resend.seat, &resend.request), (leader, &first.request));
        stage.answer(&resend, tentative(1));
        assert!(stage.told().is_empty());
        if leader == 2 {
            stage.answer(&resend, Status::Completed);
        }
    }
    assert_eq!(stage.told(), ["completed"]);
}

/// The next to answer may be a replaced leader, of an earlier term than the one that refused.
#[test]
fn a_refusal_that_leaves_doubt_keeps_the_ticket_back_and_no_other_does() {
    let leaderless = Leadership { term: 4, leader: None, leaderless_ms: 0 };
    for (refusal, told) in [
        (Refusal::Deposed(leaderless), &[][..]),
        (Refusal::Undecided, &[]),
        (Refusal::NotLeader(leaderless), &["tentative"]),
    ] {
        let mut stage = Stage::new(10);
        stage.pay(1, Tier::Instant);
        let first = stage.only_sent();
        stage.opinions[0] = None;
        stage.elect(1, 2);
        stage.respond(&first, Err(refusal));
        stage.kill(0);
        stage.wait(500);
        let second = stage.only_sent();
        stage.answer(&second, tentative(1));
        assert_eq!(stage.told(), told);
    }
}

/// An instant payment whose first leader has died, and whose second has called it tentative.
fn ticket_kept_back() -> (Stage, Sent) {
    let mut stage = Stage::new(10);
    stage.pay(1, Tier::Instant);
    stage.only_sent();
    stage.elect(1, 2);
    stage.kill(0);
    stage.wait(500);
    let resend = stage.only_sent();
    stage.answer(&resend, tentative(1));
    (stage, resend)
}

#[test]
fn a_payment_whose_ticket_is_kept_back_may_be_first_answered_as_reverted() {
    let (mut stage, resend) = ticket_kept_back();
    stage.answer(&resend, Status::Reverted { reason: Reason::FundsWithdrawn, cause: None });
    let outcome = stage.last().unwrap();
    assert_eq!(
        (stage.told(), outcome.tier, outcome.ticket),
        (vec!["reverted"], Tier::Instant, None)
    );
    assert_eq!(stage.router.outstanding(), 0);
}

#[test]
fn a_payment_whose_ticket_is_kept_back_fails_only_in_doubt() {
    for refusal in [None, Some(Refusal::Capped(Cap::Total)), Some(Refusal::Unauthenticated)] {
        let (mut stage, resend) = ticket_kept_back();
        if let Some(refusal) = refusal {
            stage.respond(&resend, Err(refusal));
        }
        stage.wait(DEADLINE_MS);
        assert_eq!(stage.told(), ["failed"]);
        assert_eq!(stage.last().unwrap_err().effect, Effect::Unknown);
        assert_eq!(stage.router.outstanding(), 0);
    }
}

/// Bug 295. Two sendings that are held up on one connection would be taken as asking twice.
#[test]
fn a_change_is_not_sent_again_on_a_connection_that_has_left_it_unanswered() {
    let change = || order(Request::Set(vec![("caps.amount".into(), Some(5))]), Route::Leader);
    for changes_leader in [false, true] {
        let mut stage = Stage::new(10);
        stage.give(change());
        let first = stage.only_sent();
        stage.respond(&first, Err(Refusal::Undecided));
        stage.wait(50);
        assert_eq!((stage.only_sent().seat, &stage.hang_ups[..]), (0, &[][..]));
        if changes_leader {
            stage.elect(1, 2);
            stage.wait(500);
        } else {
            stage.wait(DEADLINE_MS);
            stage.give(change());
        }
        assert_eq!(stage.hang_ups, [0]);
        let again = stage.only_sent();
        stage.respond(&again, Ok(Reply::Done));
        assert_eq!(stage.replies.last(), Some(&Ok(Reply::Done)));
    }
}

fn change(amount: u64) -> Order {
    order(Request::Set(vec![("caps.amount".into(), Some(amount))]), Route::Leader)
}

/// Bug 295. A caller that has stopped waiting may give the same change again while it is under way.
#[test]
fn a_change_waits_until_an_equal_one_has_been_answered() {
    let mut stage = Stage::new(10);
    stage.give(change(5));
    stage.give(change(5));
    for result in [Err(Refusal::Undecided), Ok(Reply::Done)].iter().cycle().take(4) {
        stage.wait(50);
        let sent = stage.only_sent();
        stage.respond(&sent, result.clone());
    }
    assert_eq!((stage.replies, stage.hang_ups), (vec![Ok(Reply::Done); 2], vec![]));
}

/// Bug 295. A deadline is not the only way for a change to fail while it is on its way.
#[test]
fn a_change_that_fails_with_its_whole_shard_takes_its_connection_with_it() {
    for meets_strangers in [false, true] {
        let mut stage = Stage::new(10);
        stage.router = Router::new(0, 5, 10).with_circuit_breaker(stage.now);
        stage.give(Order { deadline: Duration::from_secs(60), ..change(5) });
        stage.only_sent();
        if meets_strangers {
            (1..4).for_each(|seat| stage.lose(seat, Loss::Mismatch("another cluster".into())));
        }
        stage.opinions = [None; 5];
        while stage.replies.is_empty() {
            stage.wait(10);
        }
        assert_eq!(stage.hang_ups, [0]);
    }
}

#[test]
fn hanging_up_for_a_change_loses_no_other_order() {
    let (mut stage, token) = (Stage::new(10), Token::from("operator"));
    let patient = |request| Order {
        token: Some(token.clone().into()),
        deadline: Duration::from_secs(60),
        ..order(request, Route::Leader)
    };
    let pay = |key| Request::Submit {
        transfer: transfer(key),
        tier: Tier::Instant,
        handling: true.into(),
        after: Vec::new(),
    };
    let feed = Request::Feed { after: None, wallet: None, limit: 0 };
    for request in [pay(1), pay(2), pay(3), feed.clone()] {
        stage.give(patient(request));
    }
    let first = std::mem::take(&mut stage.sent);
    stage.answer(&first[0], tentative(1));
    stage.answer(&first[1], Status::Debited);
    stage.give(Order { token: Some(token.clone().into()), ..change(5) });
    stage.only_sent();
    stage.tokens[0] = None;
    stage.wait(DEADLINE_MS + 100);
    assert_eq!(stage.hang_ups, [0]);
    assert_eq!(stage.replies, [Err(Error::unknown(ErrorKind::Deadline))]);

    let again = std::mem::take(&mut stage.sent);
    assert!(again.iter().all(|it| it.token.as_ref() == Some(&token)));
    assert!(matches!(again[0].request, Request::Lookup { ticket: Some(_), .. }));
    assert!(matches!(again[1].request, Request::Submit { tier: Tier::Safe, .. }));
    assert_eq!((&again[2].request, &again[3].request, again.len()), (&pay(3), &feed, 4));
    stage.answer(&again[2], tentative(3));
    again[..3].iter().for_each(|sent| stage.answer(sent, Status::Completed));
    assert_eq!(stage.told(), ["tentative", "debited", "completed", "completed", "completed"]);
}

/// Wallet 1 goes to the upper half of the only shard.
#[test]
fn a_doubling_passes_on_tickets_and_doubts_and_fails_what_would_get_half_an_answer() {
    let mut old = Stage::new(100);
    old.pay(1, Tier::Instant);
    old.answer(&old.sent[0].clone(), tentative(1));
    old.pay(2, Tier::Instant);
    let wallets = |numbers: &[&str]| Vec::from_iter(numbers.iter().map(|it| it.parse().unwrap()));
    let reads = [&["2", "4"][..], &["1", "2"]].map(|it| Request::Balances(wallets(it)));
    for request in reads.iter().cloned().chain([Request::Lots]) {
        old.give(order(request, Route::Leader));
    }

    let mut routers = [0, 1].map(|shard| Router::new(shard, 5, 100));
    old.router.bequeath(tollgate_ledger::ShardMap::first(2), &mut routers);
    let [lower, mut upper] = routers.map(|router| {
        let mut stage = Stage { router, ..Stage::new(100) };
        stage.run();
        stage
    });
    assert_eq!(Vec::from_iter(lower.sent.iter().map(|it| &it.request)), [&reads[0]]);
    let outdated = Err(Error { kind: ErrorKind::Resharded, effect: Effect::Unknown });
    assert_eq!(lower.replies, [outdated.clone(), outdated]);
    let [by_ticket, resent] = upper.sent.clone().try_into().unwrap();
    assert!(matches!(by_ticket.request, Request::Lookup { ticket: Some(_), .. }));
    upper.answer(&resent, tentative(2));
    assert!(upper.progress.is_empty(), "the first sending may still have an effect");
    upper.answer(&resent, Status::Completed);
    assert_eq!(upper.progress.len(), 1);
}

#[test]
fn a_shard_that_a_doubling_has_just_made_gets_longer_to_find_a_leader() {
    let mut stage = Stage { opinions: [None; 5], ..Stage::new(100) };
    stage.router = Router::new(0, 5, 100).with_circuit_breaker(stage.now);
    stage.router.await_first_leader(stage.now);
    stage.wait(9_000);
    assert!(stage.router.is_reachable());
    stage.wait(1_100);
    assert!(!stage.router.is_reachable());
}
