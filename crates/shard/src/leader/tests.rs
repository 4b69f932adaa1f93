//! What a leader does in corners that no story reaches.

use tollgate_ledger::{
    Amount, Attempt, Cut, Head, Kind, MemoryArchive, Reason, Receipt, Report, Tier, Transfer,
    TransferId,
};
use tollgate_speculation::Offer;
use tollgate_wire::{BATCH_MAX, Caps, FeedItem, Node, Seal, Ticket, frame::FRAME_BYTES_MAX};

use super::*;
use crate::{
    TokenId,
    context::Sinks,
    peer::message::{ChannelItem, ControlItem},
    watcher::Inquiry,
};

/// At most one checkpoint, which has been summed.
impl Sums for Option<Cut> {
    fn get(&self, checkpoint: u64) -> Option<&Cut> {
        self.as_ref().filter(|cut| cut.number == checkpoint)
    }

    fn is_summing(&self, _: u64) -> bool {
        false
    }
}

fn caller(request: u64) -> Caller {
    Caller { session: 0, request, token: TokenId::default() }
}

/// Runs `test` on a new leader of shard 0 of two, whose books have applied `op`.
fn lead(op: &Op, test: impl FnOnce(&mut Leader, &mut Context)) {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    for op in [&Op::Begin(1, [0; 32], 0), op] {
        books.apply(op, 0, &mut archive).unwrap();
    }
    let mut sinks = Sinks::default();
    let mut cx = sinks.at(Instant::now(), &books, &archive);
    test(&mut Leader::new(&cx, 0, 1, (0, 1), &Settings::default()), &mut cx);
}

#[test]
fn there_is_no_checkpoint_after_the_last_number() {
    lead(&Op::Cut(u64::MAX), |leader, cx| {
        cx.now += Duration::from_millis(leader.settings.checkpoint_interval_ms);
        leader.tick(cx);
        assert_eq!(leader.commons.proposer.queued(), []);
    });
}

#[test]
fn a_burst_of_changes_that_are_asked_twice_makes_progress() {
    lead(&Op::Cut(1), |leader, cx| {
        let mut left = Vec::from_iter((1..=2_000).filter_map(WalletId::new));
        for _ in 0..4 {
            left.retain(|&id| {
                leader
                    .admin
                    .admit_change(cx.now, 0, Subject::Wallet(id), Request::Close(id))
                    .is_err()
            });
        }
        assert_eq!(left.len(), 0);
    });
}

/// Bug 480.
#[test]
fn a_refused_closing_makes_its_own_wallet_start_over_and_nothing_else() {
    let id = "2".parse().unwrap();
    lead(&Op::Open(vec![id]), |leader, cx| {
        let mut close = |leader: &mut Leader, version| {
            let permit = leader.commons.budgets.admit(caller(0), Class::Wallets, 0).unwrap();
            leader.first_step(cx, &None, permit, Request::CloseAfter(id, version), &mut 0)
        };
        let set = |leader: &mut Leader| leader.admit_change(caller(1), Request::Set(Vec::new()));
        assert_eq!(set(leader), Err(Refusal::Undecided));
        assert_eq!(close(leader, 0), Err(Refusal::Undecided));
        assert_eq!(close(leader, 7), Ok(None), "its refusal is logged first");
        assert_eq!((set(leader), close(leader, 0)), (Ok(()), Err(Refusal::Undecided)));
    });
}

/// Bug 580.
#[test]
fn a_caller_has_time_to_confirm_its_closing_before_another_spoils_its_number() {
    let id = "2".parse().unwrap();
    lead(&Op::Open(vec![id]), |leader, cx| {
        let close = |leader: &mut Leader, cx: &mut Context, version| {
            let permit = leader.commons.budgets.admit(caller(0), Class::Wallets, 0).unwrap();
            leader.first_step(cx, &None, permit, Request::CloseAfter(id, version), &mut 0)
        };
        assert_eq!(close(leader, cx, 7), Ok(None));
        leader.admin.finish_refusal(cx);
        assert_eq!(close(leader, cx, 7), Err(Refusal::Undecided));
        cx.now += Duration::from_secs(1);
        assert_eq!(close(leader, cx, 7), Ok(None));
        assert_eq!(leader.commons.proposer.queued(), [Op::RefuseClose(id), Op::RefuseClose(id)]);
    });
}

/// Bug 672.
#[test]
fn a_payment_that_a_pause_has_put_off_is_not_passed_once_the_doubling_is_called_off() {
    let alone = |transfer: Transfer, after| Request::Submit {
        transfer,
        tier: Tier::Safe,
        handling: false.into(),
        after,
    };
    pay_through_a_pause(|it| alone(it, Vec::new()));
    pay_through_a_pause(|it| alone(it.clone(), tollgate_wire::Trial::First.to_after(&it.id)));
    pay_through_a_pause(|transfer| {
        let fee = Transfer { id: "2:fee".parse().unwrap(), amount: Amount(1), ..transfer.clone() };
        let member = |transfer| tollgate_wire::Member {
            transfer,
            tier: Tier::Safe,
            handling: false.into(),
            after: Vec::new(),
        };
        Request::Group(vec![member(transfer), member(fee)])
    });
}

/// Two payments need the same money. The earlier is sent as `first` has it, and the later comes first after the pause.
fn pay_through_a_pause(first: impl Fn(Transfer) -> Request) {
    let payer = "2".parse().unwrap();
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let funds = Transfer::new("2:funds".parse().unwrap(), Kind::Issue, Amount(11));
    let funds = Op::Post(funds, tollgate_ledger::Acceptance::Durable);
    for op in [Op::Begin(1, [0; 32], 0), Op::Open(vec![payer, "4".parse().unwrap()]), funds] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let mut sinks = Sinks::default();
    let cx = &mut sinks.at(Instant::now(), &books, &archive);
    let leader = &mut Leader::new(cx, 0, 1, (0, 1), &Settings::default());
    let pay = |leader: &mut Leader, cx: &mut Context, key| {
        let id = format!("2:{key}").parse().unwrap();
        let transfer = Transfer::new(id, Kind::Payment("4".parse().unwrap()), Amount(10));
        match key {
            1 => leader.serve(cx, caller(key), first(transfer)),
            _ => submit(leader, cx, caller(key), transfer, Tier::Safe, false, Vec::new()),
        }
    };
    leader.pause(cx.now, cx.books, 1, Box::default());
    for key in [1, 2, 1, 2] {
        cx.now += Duration::from_millis(400);
        assert_eq!(pay(leader, cx, key), Err(Refusal::Undecided));
        review_waiting(leader, cx);
    }
    leader.end_pause(cx.now, cx.books, ReshardStep::Resume(1));
    pay(leader, cx, 2).unwrap();
    review_waiting(leader, cx);
    assert_eq!(leader.commons.proposer.queued(), []);
    cx.now += Duration::from_millis(10);
    pay(leader, cx, 1).unwrap();
    review_waiting(leader, cx);
    let proposed = format!("{:?}", leader.commons.proposer.queued());
    assert!(proposed.contains("2:1") && !proposed.contains("Reject"), "{proposed}");
}

/// Bug 339. A pause gives the first capture its place.
#[test]
fn a_void_keeps_out_later_captures_in_groups_and_on_trial() {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let new = |id: &str, kind, amount| Transfer::new(id.parse().unwrap(), kind, Amount(amount));
    let post = |it| Op::Post(it, tollgate_ledger::Acceptance::Durable);
    let (payer, payee) = ("2".parse().unwrap(), "4".parse().unwrap());
    let hold = new("2:hold", Kind::Hold { expires_in_ms: 60_000 }, 9);
    let funds = post(new("2:funds", Kind::Issue, 20));
    for op in [Op::Begin(1, [0; 32], 0), Op::Open(vec![payer, payee]), funds, post(hold.clone())] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let mut sinks = Sinks::default();
    let cx = &mut sinks.at(Instant::now(), &books, &archive);
    let leader = &mut Leader::new(cx, 0, 1, (0, 1), &Settings::default());
    let capture = |id| {
        let capture = tollgate_ledger::Capture { hold: hold.id.key.clone(), keep: true };
        new(id, Kind::Payment(payee), 1).with_capture(Some(capture))
    };
    leader.pause(cx.now, cx.books, 1, Box::default());
    submit(leader, cx, caller(0), capture("2:first"), Tier::Safe, false, Vec::new()).unwrap_err();
    leader.end_pause(cx.now, cx.books, ReshardStep::Resume(1));
    assert!(leader.transfers.puts_off_void(cx.now, &hold.id));

    let member = |transfer| tollgate_wire::Member {
        transfer,
        tier: Tier::Safe,
        handling: false.into(),
        after: Vec::new(),
    };
    let members = [capture("2:member"), new("2:fee", Kind::Payment(payee), 1)].map(member);
    leader.serve(cx, caller(1), Request::Group(members.into())).unwrap();
    let row = capture("2:row");
    for trial in [tollgate_wire::Trial::Opening, tollgate_wire::Trial::First] {
        submit(leader, cx, caller(2), row.clone(), Tier::Safe, false, trial.to_after(&row.id)).ok();
    }
    assert_eq!(leader.commons.proposer.queued(), []);
    assert!(!leader.transfers.is_any_waiting() && !leader.transfers.has_place(&row));
}

/// Bug 677.
#[test]
fn a_withdrawal_does_not_end_the_place_of_another_gateways_resend() {
    withdraw_beside_a_resend([1, 2]);
}

/// What is left of that bug. Nothing tells two sendings on one connection apart.
#[test]
#[should_panic(expected = "the resend has lost its place")]
fn nor_that_of_the_same_gateways() {
    withdraw_beside_a_resend([1, 1]);
}

fn withdraw_beside_a_resend(sessions: [Session; 2]) {
    use tollgate_wire::Trial;
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        let payment = |key: &str| {
            Transfer::new(key.parse().unwrap(), Kind::Payment("1".parse().unwrap()), Amount(1))
        };
        let row = payment("2:row");
        let mut send = |session, trial: Trial| {
            let (caller, after) = (Caller { session, ..caller(0) }, trial.to_after(&row.id));
            submit(leader, cx, caller, row.clone(), Tier::Safe, false, after).ok();
            cx.now += Duration::from_millis(1);
            review_waiting(leader, cx);
            leader.transfers.has_place(&row)
        };
        for session in sessions {
            send(session, Trial::Opening);
            assert!(send(session, Trial::First));
        }
        assert!(send(sessions[0], Trial::Withdrawal), "the resend has lost its place");
        assert!(!send(sessions[1], Trial::Withdrawal));
    });
}

#[test]
fn a_shortfall_that_has_no_room_to_wait_is_refused_and_not_rejected() {
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        for request in 0..100_000 {
            let (id, payee) = (format!("2:{request}").parse().unwrap(), "1".parse().unwrap());
            let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1));
            submit(leader, cx, caller(request), transfer, Tier::Safe, false, Vec::new()).unwrap();
            if !cx.responses.is_empty() {
                break;
            }
        }
        let answers: Vec<_> = cx.responses.iter().map(|(_, it, _)| &it.result).collect();
        assert_eq!(answers, [&Err(Refusal::Overloaded)]);
        assert_eq!(leader.commons.proposer.queued(), []);
    });
}

#[test]
fn a_resend_of_a_forgotten_debit_is_refused_although_its_sender_still_waits_for_the_credit() {
    lead(&Op::Forget(1), |leader, cx| {
        let (id, payee) = ("2:rent".parse().unwrap(), "1".parse().unwrap());
        let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1));
        let sender = Watcher::new(cx.now, caller(0), Tier::Safe, Interest::Sender);
        leader.transfers.inflight().open_posted(&transfer, sender);
        leader.transfers.inflight().tell(cx, &transfer, &tollgate_ledger::Status::Debited);

        // If it waited too, it would be told the outcome without the downgrade, which is forgotten.
        let claim = Interest::Resender(Box::new(transfer.clone()), true.into(), Box::default());
        let resender = Watcher::new(cx.now, caller(1), Tier::Instant, claim);
        leader.transfers.inquire(
            cx,
            &mut leader.commons,
            Inquiry { id: transfer.id, watcher: resender },
        );
        let answers: Vec<_> = cx.responses.iter().map(|(_, it, _)| &it.result).collect();
        assert_eq!(answers, [&Err(Refusal::UndatedKey)]);
    });
}

#[test]
fn a_new_transfer_is_refused_while_200_000_are_under_way() {
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        for number in 1..200_000 {
            leader.transfers.inflight().open(format!("2:{number}").parse().unwrap(), None);
        }
        let mut issue = |id: &str| {
            let transfer = Transfer::new(id.parse().unwrap(), Kind::Issue, Amount(1));
            submit(leader, cx, caller(0), transfer, Tier::Safe, false, Vec::new())
        };
        assert_eq!(issue("2:last"), Ok(()));
        assert_eq!(issue("2:too-many"), Err(Refusal::Overloaded));
        assert_eq!(leader.commons.proposer.queued().len(), 1);
    });
}

#[test]
fn a_transfer_that_is_under_way_is_not_cancelled_and_a_cancelled_one_is_not_begun() {
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        let issue = |id: &str| Transfer::new(id.parse().unwrap(), Kind::Issue, Amount(1));
        let (early, late) = (issue("2:early"), issue("2:late"));
        submit(leader, cx, caller(0), early.clone(), Tier::Safe, false, Vec::new()).unwrap();
        for transfer in [&early, &late, &late] {
            assert_eq!(
                leader.transfers.cancel(cx, &mut leader.commons, caller(1), transfer.clone()),
                Err(Refusal::Undecided)
            );
        }
        submit(leader, cx, caller(2), late.clone(), Tier::Safe, false, Vec::new()).unwrap();
        let ops = leader.commons.proposer.queued();
        assert!(matches!(&ops[0], Op::Post(transfer, _) if *transfer == early));
        assert_eq!(ops[1..], [Op::Reject(late, Reason::Cancelled, None)]);
    });
}

/// Each resend that has joined a waiting payment waits in its turn, so the ID might never be free.
#[test]
fn a_cancel_does_not_wait_behind_the_resends_of_a_payment_that_waits_for_money() {
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        let (id, payee) = ("2:rent".parse().unwrap(), "1".parse().unwrap());
        let rent = Transfer::new(id, Kind::Payment(payee), Amount(1));
        submit(leader, cx, caller(0), rent.clone(), Tier::Safe, false, Vec::new()).unwrap();
        let claim = Interest::Resender(Box::new(rent.clone()), false.into(), Box::default());
        let resender = Watcher::new(cx.now, caller(1), Tier::Safe, claim);
        leader.transfers.inquire(
            cx,
            &mut leader.commons,
            Inquiry { id: rent.id.clone(), watcher: resender },
        );

        for _ in 0..2 {
            assert_eq!(
                leader.transfers.cancel(cx, &mut leader.commons, caller(2), rent.clone()),
                Err(Refusal::Undecided)
            );
        }
        let rejection = Op::Reject(rent, Reason::Cancelled, None);
        assert_eq!(leader.commons.proposer.queued(), std::slice::from_ref(&rejection));
        review_waiting(leader, cx);
        assert!(!leader.transfers.is_any_waiting() && cx.responses.is_empty());

        leader.applied(cx, &rejection);
        let answers: Vec<_> = cx.responses.iter().map(|(_, it, _)| &it.result).collect();
        let cancelled = tollgate_ledger::Status::Rejected(Reason::Cancelled);
        assert_eq!(answers, [&Ok(Reply::Answer(cancelled.into())); 2]);
        assert_eq!(leader.transfers.inflight().len(), 0);
    });
}

/// A payment that waits has not taken its ID for good. One that has been accepted has.
#[test]
fn a_cancel_with_another_body_takes_the_id_of_a_waiting_payment_whose_sender_gets_a_conflict() {
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        let (id, payee) = ("2:rent".parse().unwrap(), "1".parse().unwrap());
        let rent = Transfer::new(id, Kind::Payment(payee), Amount(1));
        let other = Transfer { amount: Amount(2), ..rent.clone() };
        submit(leader, cx, caller(0), rent, Tier::Safe, false, Vec::new()).unwrap();
        assert_eq!(
            leader.transfers.cancel(cx, &mut leader.commons, caller(1), other.clone()),
            Err(Refusal::Undecided)
        );
        let rejection = Op::Reject(other, Reason::Cancelled, None);
        assert_eq!(leader.commons.proposer.queued(), std::slice::from_ref(&rejection));
        review_waiting(leader, cx);
        assert!(!leader.transfers.is_any_waiting() && cx.responses.is_empty());

        leader.applied(cx, &rejection);
        let answers: Vec<_> = cx.responses.iter().map(|(_, it, _)| &it.result).collect();
        assert_eq!(answers, [&Err(Refusal::Conflict)]);
    });
}

/// Commits the debits of so many payments to the other shard, which never answers.
fn pay_into_escrow(leader: &mut Leader, cx: &mut Context, tier: Tier, count: u64) {
    for number in 0..count {
        let (id, payee) = (format!("2:{number}").parse().unwrap(), "1".parse().unwrap());
        let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1));
        let sender = Watcher::new(cx.now, caller(number), tier, Interest::Sender);
        leader.transfers.inflight().open_posted(&transfer, sender);
        leader.transfers.inflight().debited(cx, &transfer, leader.commons.peers.get(1));
    }
}

#[test]
fn payments_to_a_dead_shard_leave_room_for_others() {
    for (tier, is_known_dead) in [(Tier::Fast, true), (Tier::Fast, false), (Tier::Safe, false)] {
        lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
            leader.set_allowance(4 << 20);
            let pass_a_second = |leader: &mut Leader, cx: &mut Context| {
                cx.now += Duration::from_secs(1);
                leader.tick(cx);
            };
            if is_known_dead {
                pass_a_second(leader, cx);
            }
            let count = leader.commons.budgets.in_flight_max() as u64;
            pay_into_escrow(leader, cx, tier, count);
            if !is_known_dead {
                pass_a_second(leader, cx);
            }
            assert!(
                leader.transfers.check_load(cx, &leader.commons).is_ok(),
                "{tier:?}, {is_known_dead}"
            );
            // Each sender that was dropped has been told to ask again.
            let told = cx.responses.iter().filter(|it| it.1.result == Err(Refusal::Undecided));
            assert_eq!(told.count() + leader.transfers.inflight().len(), count as usize);
        });
    }
}

/// It is settled once the refund has committed, and no frame need follow that.
#[test]
fn a_report_that_waits_for_a_refund_leaves_evidence_of_its_senders_commit() {
    lead(&Op::Cut(1), |leader, cx| {
        let report = Report { through: Head { sequence: 2, hash: 0 }, last_return: 1 };
        let frame = Frame {
            term: 1,
            link: 1,
            to_term: 1,
            fence: 0,
            to_fence: 0,
            sequence: 0,
            committed: 7,
            checkpoint: 0,
            items: vec![ChannelItem::Report(report).into()],
        };
        leader.handle_link(cx, Node { shard: 1, seat: 0 }, LinkMessage::Frame(frame));
        assert_eq!(leader.commons.proposer.queued(), [Op::Witness(1, 1, 7)]);
    });
}

/// A long frame is logged as several entries, and a leader may fail when only the first has committed.
#[test]
fn no_credit_commits_ahead_of_the_evidence_of_its_debit() {
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        let mut head = Head::default();
        let receipt = |number| {
            let (id, payee) = (format!("1:{number}").parse().unwrap(), "2".parse().unwrap());
            let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1));
            head = head.then(&transfer, None);
            ChannelItem::Receipt(Receipt { head, transfer, attempt: None, returned: None }, false)
                .into()
        };
        let frame = Frame {
            term: 1,
            link: 1,
            to_term: 1,
            fence: 0,
            to_fence: 0,
            sequence: 0,
            committed: 7,
            checkpoint: 0,
            items: (0..1_000).map(receipt).collect(),
        };
        leader.handle_link(cx, Node { shard: 1, seat: 0 }, LinkMessage::Frame(frame));
        let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
        books.apply(&Op::Begin(1, [0; 32], 0), 0, &mut archive).unwrap();
        for op in leader.commons.proposer.queued() {
            books.apply(op, 0, &mut archive).unwrap();
            assert_eq!(books.channel(1).peer_index, 7);
        }
        assert_eq!(books.channel(1).received, head);
    });
}

/// Lets the other shard answer our link, and then halts the channel with it.
fn halt_live_channel(leader: &mut Leader, cx: &mut Context) {
    let from = Node { shard: 1, seat: 0 };
    leader.handle_link(cx, from, LinkMessage::Hello(1, None));
    let frame = Frame {
        term: 1,
        link: 1,
        to_term: 1,
        fence: 0,
        to_fence: 0,
        sequence: 0,
        committed: 0,
        checkpoint: 0,
        items: vec![ControlItem::Allowance(1, Amount::ZERO).into()],
    };
    leader.handle_link(cx, from, LinkMessage::Frame(frame));
    assert!(leader.commons.peers.get(1).link.is_live());
    leader.commons.peers.halt(1);
}

/// A client follows each debit until it is credited, by a resend or by its ticket.
#[test]
fn those_who_follow_payments_to_a_dead_shard_leave_room_for_other_tickets() {
    let pay = |number: u64, payee: &str| {
        Transfer::new(
            format!("2:{number}").parse().unwrap(),
            Kind::Payment(payee.parse().unwrap()),
            Amount(1),
        )
    };
    for (by_ticket, is_halted) in [(false, false), (true, false), (false, true), (true, true)] {
        lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
            if is_halted {
                halt_live_channel(leader, cx);
            }
            leader.set_allowance(4 << 20);
            let secret = *cx.books.secret().unwrap();
            let show_ticket = |transfer: Transfer| {
                let (id, seal) = (transfer.id.clone(), Seal::new(&secret, 1, &transfer, None));
                let ticket = Some(Box::new(Ticket { transfer, seal }));
                Request::Lookup { id, ticket, wait: Tier::Safe }
            };
            let count = leader.commons.budgets.in_flight_max() as u64 / 2;
            pay_into_escrow(leader, cx, Tier::Fast, count);
            let follow = |number| {
                let (transfer, tier, after) = (pay(number, "1"), Tier::Safe, Vec::new());
                let request = match by_ticket {
                    true => show_ticket(transfer),
                    false => Request::Submit { transfer, tier, handling: false.into(), after },
                };
                leader.serve(cx, caller(number), request)
            };
            let admitted = (0..count).map(follow).filter(Result::is_ok).count() as u64;
            assert!((count / 4..count).contains(&admitted), "{admitted} of {count}");
            assert_eq!(leader.serve(cx, caller(count), show_ticket(pay(count, "4"))), Ok(()));
        });
    }
}

/// Sends payments of 1 from these wallets in turn until one is refused, and says how many now wait.
fn flood(
    leader: &mut Leader,
    cx: &mut Context,
    token: u8,
    payers: impl IntoIterator<Item = u64>,
) -> usize {
    let waits = |(request, payer): &(u64, u64)| {
        let id = format!("{payer}:{token}-{}-{request}", cx.counters.refused).parse().unwrap();
        let transfer = Transfer::new(id, Kind::Payment("1".parse().unwrap()), Amount(1));
        let caller = Caller { token: TokenId::of(&[token; 32]), ..caller(*request) };
        submit(leader, cx, caller, transfer, Tier::Safe, false, Vec::new()).unwrap();
        cx.responses.pop().is_none()
    };
    (0..).zip(payers).take_while(waits).count()
}

#[test]
fn overdrafts_leave_room_for_other_wallets_for_other_callers_and_for_funded_payments() {
    let wallets = (1..=50_000).filter_map(|row| WalletId::new(2 * row)).collect();
    lead(&Op::Open(wallets), |leader, cx| {
        assert!(flood(leader, cx, 1, [2; 50_000]) >= BATCH_MAX, "a whole batch can be declined");
        assert_eq!(flood(leader, cx, 1, [4]), 1);
        assert!(flood(leader, cx, 1, (10..50_000).map(|row| 2 * row)) < 40_000);
        assert_eq!(flood(leader, cx, 1, [6]), 0);
        assert_eq!(flood(leader, cx, 2, [6]), 1);

        let (id, payee) = ("1:salary".parse().unwrap(), "8".parse().unwrap());
        let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1));
        let offer = Offer { attempt: Attempt { term: 1, number: 1 }, transfer, depth: 1 };
        leader.commons.speculation.show(cx.now, cx.books, 1, offer);
        assert_eq!(flood(leader, cx, 1, [8]), 1);
    });
}

/// So many wait if a payer that has run dry sends 70,000 payments a second.
#[test]
fn a_line_of_five_hundred_is_reviewed_again_within_a_roll_call() {
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        assert_eq!(flood(leader, cx, 1, [2; 500]), 500);
        review_waiting(leader, cx);
        let funding = Transfer::new("2:funding".parse().unwrap(), Kind::Issue, Amount(500));
        submit(leader, cx, caller(0), funding, Tier::Safe, false, Vec::new()).unwrap();
        cx.now += Duration::from_millis(3);
        review_waiting(leader, cx);
        let ops = leader.commons.proposer.queued().iter();
        assert_eq!(ops.filter(|op| matches!(op, Op::Post(..))).count(), 1 + 500);
    });
}

#[test]
fn a_long_line_is_reviewed_in_steps_and_keeps_its_order_between_them() {
    let payment = |id: &str, to: &str, amount| {
        Transfer::new(id.parse().unwrap(), Kind::Payment(to.parse().unwrap()), Amount(amount))
    };
    lead(&Op::Open(vec!["2".parse().unwrap(), "4".parse().unwrap()]), |leader, cx| {
        let pay = |leader: &mut Leader, cx: &mut Context, transfer: &Transfer| {
            submit(leader, cx, caller(0), transfer.clone(), Tier::Safe, false, Vec::new()).unwrap();
        };
        let salaries: Vec<_> = (0..5_000).map(|n| payment(&format!("2:{n}"), "4", 1)).collect();
        salaries.iter().for_each(|salary| pay(leader, cx, salary));
        // The money arrives when a review has got part of the way along the line.
        review_waiting(leader, cx);
        let funding = Transfer { kind: Kind::Issue, ..payment("2:funding", "2", 5_000) };
        pay(leader, cx, &funding);

        let mut paid = Vec::new();
        for turn in 0..100 {
            cx.now += Duration::from_millis(1);
            pay(leader, cx, &payment(&format!("2:later{turn}"), "4", 1));
            review_waiting(leader, cx);
            let ops = leader.commons.proposer.queued()[paid.len()..].to_vec();
            assert!(ops.len() < 1_100, "one turn decided {} transfers", ops.len());
            paid.extend(ops.into_iter().map(|op| {
                let Op::Post(transfer, _) = op else { panic!("{op:?} was proposed") };
                transfer
            }));
        }
        assert_eq!(paid.len(), 1 + salaries.len());
        assert!(salaries.iter().all(|salary| paid.contains(salary)));
    });
}

#[test]
fn wallets_beyond_the_limit_are_refused_and_those_that_exist_are_not() {
    let ids = |numbers: &[u64]| numbers.iter().copied().filter_map(WalletId::new).collect();
    lead(&Op::Open(ids(&[2, 4])), |leader, cx| {
        let mut open = |wallets_max, numbers| {
            leader.settings.wallets_max = wallets_max;
            leader.serve(cx, caller(0), Request::Open(ids(numbers)))
        };
        assert_eq!(open(4, &[6, 8, 10]), Err(Refusal::WalletLimit(4)));
        assert_eq!(open(4, &[2, 8, 8, 12]), Ok(()));
        assert_eq!(open(4, &[6]), Err(Refusal::WalletLimit(4)), "uncommitted ones count");
        assert_eq!(open(1, &[2, 12]), Ok(()), "these exist, or soon will");
        assert_eq!(leader.commons.proposer.queued(), [Op::Open(ids(&[8, 12])), Op::Open(vec![])]);
    });
}

#[test]
fn a_reader_that_was_away_while_no_notices_were_kept_is_told_so() {
    lead(&Op::Cut(1), |leader, cx| {
        let checkpoints = None::<Cut>;
        let mut read = |after, away| {
            cx.now += away;
            leader.serve_reads(cx, &checkpoints);
            let request = Request::Feed { after, wallet: None, limit: 10 };
            leader.serve(cx, caller(0), request).unwrap();
            leader.handle_read_index(cx, u64::MAX);
            cx.now += Duration::from_secs(1);
            leader.serve_reads(cx, &checkpoints);
            match cx.responses.pop().map(|(_, response, _)| response.result) {
                Some(Ok(Reply::Feed(feed))) => feed,
                other => panic!("a feed gave {other:?}"),
            }
        };
        let start = Some(read(None, Duration::ZERO).cursor);
        assert_eq!(read(start, Duration::ZERO).items, []);
        assert_eq!(read(start, Duration::from_secs(60)).items, [FeedItem::NoticesLost]);
    });
}

#[test]
fn a_leader_that_wakes_from_a_pause_cuts_no_overdue_lot() {
    let payee = "2".parse().unwrap();
    lead(&Op::Open(vec![payee]), |leader, cx| {
        for number in 1..2_000 {
            let id = format!("1:{number}").parse().unwrap();
            let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1));
            let offer = Offer { attempt: Attempt { term: 1, number }, transfer, depth: 1 };
            leader.commons.speculation.show(cx.now, cx.books, 1, offer);
        }
        leader.cuts.cut(cx, &mut leader.commons, 1);
        cx.now += Duration::from_secs(60);
        leader.cuts.cut(cx, &mut leader.commons, 2);
        let lots = [1, 2].map(|number| leader.cuts.get(number).unwrap().lots.len());
        assert_eq!(lots, [1_999, 0]);
    });
}

/// The cap on pending value admits millions of lots.
#[test]
fn more_lots_than_a_frame_holds_are_not_listed() {
    let payee = "2".parse().unwrap();
    lead(&Op::Open(vec![payee]), |leader, cx| {
        let checkpoints = None::<Cut>;
        let mut list_after = |numbers, read_index| {
            for number in numbers {
                let id = format!("1:{number:064}").parse().unwrap();
                let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1));
                let offer = Offer { attempt: Attempt { term: 1, number }, transfer, depth: 1 };
                leader.commons.speculation.show(cx.now, cx.books, 1, offer);
            }
            leader.serve(cx, caller(0), Request::Lots).unwrap();
            leader.handle_read_index(cx, read_index);
            while cx.responses.is_empty() {
                leader.serve_reads(cx, &checkpoints);
            }
            let (_, response, _) = cx.responses.pop().unwrap();
            let bytes = postcard::to_stdvec(&response).unwrap().len();
            assert!(bytes < FRAME_BYTES_MAX, "the reply has {bytes} bytes");
            response.result
        };
        assert!(matches!(list_after(0..100_000, 1), Ok(Reply::Lots(it)) if it.len() == 100_000));
        assert!(matches!(list_after(100_000..900_000, 2), Err(Refusal::Invalid(_))));
    });
}

/// The answer to each of these is a few bytes, and its size was all that a turn counted.
#[test]
fn a_turn_counts_the_lots_that_a_read_has_looked_at_and_left_out() {
    let payee = "2".parse().unwrap();
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    for op in [Op::Begin(1, [0; 32], 0), Op::Open(vec![payee])] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let (mut sinks, now) = (Sinks::default(), Instant::now());
    let cx = &mut sinks.at(now, &books, &archive);
    let mut leader = Leader::new(cx, 0, 1, (0, 1), &Settings::default());
    for number in 0..=100_000 {
        let id = format!("1:{number}").parse().unwrap();
        let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1));
        let offer = Offer { attempt: Attempt { term: 1, number }, transfer, depth: 1 };
        leader.commons.speculation.show(now, &books, 1, offer);
    }
    leader.cuts.cut(cx, &mut leader.commons, 1);
    books.apply(&Op::Cut(1), 0, &mut archive).unwrap();
    let checkpoints = Some(books.cut());

    let cx = &mut sinks.at(now, &books, &archive);
    let beyond = Request::CutFrom { checkpoint: 1, from: ShardId::MAX };
    for request in [beyond, Request::Lots] {
        (0..10).for_each(|number| leader.serve(cx, caller(number), request.clone()).unwrap());
        leader.handle_read_index(cx, 1);
        for _ in 0..10 {
            leader.serve_reads(cx, &checkpoints);
            assert_eq!(cx.responses.drain(..).count(), 1, "a turn's answers to {request:?}");
        }
    }
}

#[test]
fn a_turn_answers_a_hundred_reads_of_a_hot_payee_and_not_all_of_a_flood() {
    let payee = "2".parse().unwrap();
    lead(&Op::Open(vec![payee]), |leader, cx| {
        for number in 0..100 {
            let id = format!("1:{number}").parse().unwrap();
            let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1));
            let offer = Offer { attempt: Attempt { term: 1, number }, transfer, depth: 1 };
            leader.commons.speculation.show(cx.now, cx.books, 1, offer);
        }
        for number in 0..500 {
            leader.serve(cx, caller(number), Request::Balances(vec![payee])).unwrap();
        }
        leader.handle_read_index(cx, 1);
        for turn in 0..3 {
            leader.serve_reads(cx, &None);
            let answers = cx.responses.drain(..).count();
            assert!((100..150).contains(&answers), "{answers} in turn {turn}");
        }
    });
}

#[test]
fn bulk_reads_leave_room_for_a_single_one() {
    lead(&Op::Cut(1), |leader, cx| {
        let mut read = |count| {
            let wallets = vec![WalletId::new(2).unwrap(); count];
            leader.serve(cx, caller(0), Request::Balances(wallets))
        };
        while read(BATCH_MAX).is_ok() {}
        assert_eq!(read(1), Ok(()));
    });
}

/// A link whose first frame is refused never opens, so its escrow would never resolve.
#[test]
fn a_link_can_open_with_the_longest_keys_under_the_widest_settings() {
    let (window, offers) = (100_000, 200_000);
    let is_allowed = |window, count| {
        let caps = Caps { count, ..Caps::default() };
        Settings { window: Some(window), caps, ..Settings::default() }.flaw().is_none()
    };
    assert!(!is_allowed(window + 1, offers) && !is_allowed(window, offers + 1));

    let id: TransferId = format!("{}:{}", u64::MAX, "k".repeat(64)).parse().unwrap();
    let transfer = Transfer::new(id.clone(), Kind::Payment(id.wallet), Amount(u64::MAX));
    let attempt = Attempt { term: u64::MAX, number: u64::MAX };
    let head = Head { sequence: u64::MAX, hash: 0 };
    let receipt =
        Receipt { head, transfer: transfer.clone(), attempt: Some(attempt), returned: None };
    let bytes = |item: Item| postcard::to_stdvec(&item).unwrap().len();
    let offer = bytes(OfferItem::Fresh(Offer { attempt, transfer, depth: 1 }).into());
    // A channel holds a window of payments, and the refunds of the peer's window.
    let total = 2 * window as usize * bytes(ChannelItem::Receipt(receipt, true).into())
        + offers as usize * (offer + bytes(OfferItem::Live(vec![attempt]).into()));
    assert!(total < FRAME_BYTES_MAX, "it would take {total} bytes");
}

/// Sixty channels hold the largest window each, which takes more than a frame.
#[test]
fn a_cut_of_many_full_channels_comes_in_parts_that_fit_in_frames() {
    let (mut books, mut archive) = (Books::new(0, 64), MemoryArchive::default());
    for op in [Op::Begin(1, [0; 32], 0), Op::Cut(1)] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let mut cut = books.cut();
    for channel in &mut cut.channels[2..62] {
        (channel.outbox, channel.hashes) = (vec![Amount(1_000); 100_000], vec![u64::MAX; 100_000]);
    }
    let mut sinks = Sinks::default();
    let cx = &mut sinks.at(Instant::now(), &books, &archive);
    let checkpoints = Some(cut.clone());

    let mut leader = Leader::new(cx, 0, 1, (0, 1), &Settings::default());
    let (mut request, mut channels) = (Request::Checkpoint(1), Vec::new());
    while channels.len() < 64 {
        leader.serve(cx, caller(0), request).unwrap();
        leader.handle_read_index(cx, 1);
        while cx.responses.is_empty() {
            leader.serve_reads(cx, &checkpoints);
        }
        let (_, response, _) = cx.responses.pop().unwrap();
        let bytes = postcard::to_stdvec(&response).unwrap().len();
        assert!(bytes < FRAME_BYTES_MAX / 32, "a reply has {bytes} bytes");
        let Ok(Reply::Cut(part, _)) = response.result else { panic!("{response:?}") };
        channels.extend(part.channels);
        request = Request::CutFrom { checkpoint: 1, from: channels.len() as ShardId };
    }
    assert!(channels == cut.channels);
}

#[test]
fn a_superseded_ticket_is_proposed_once_and_counted_once_however_often_it_is_shown() {
    let (id, payee) = ("2:k".parse().unwrap(), "1".parse().unwrap());
    let transfer = Transfer::new(id, Kind::Payment(payee), Amount(80));
    lead(&Op::Reject(transfer.clone(), Reason::InsufficientFunds, None), |leader, cx| {
        let seal = Seal::new(cx.books.secret().unwrap(), 0, &transfer, None);
        let ticket = Ticket { transfer: transfer.clone(), seal };
        for request in 0..10 {
            let permit = leader.commons.budgets.admit(caller(request), Class::FollowUp, 0).unwrap();
            let shown = Some(ticket.clone().into());
            let need = leader.transfers.inflight().lookup(
                cx,
                permit,
                transfer.id.clone(),
                shown,
                Tier::Safe,
            );
            leader.transfers.meet(cx, &mut leader.commons, need.unwrap());
            assert_eq!(cx.responses.pop().unwrap().1.result, Err(Refusal::Undecided));
        }
        let op = Op::Supersede(transfer);
        assert_eq!(leader.commons.proposer.queued(), std::slice::from_ref(&op));
        leader.applied(cx, &op);
        assert_eq!((cx.counters.reverted_roots, cx.counters.reverted_value), (1, 80));
    });
}

#[test]
fn the_answer_to_a_superseded_ticket_names_its_asset() {
    let (id, payee) = ("2:k".parse().unwrap(), "1".parse().unwrap());
    let (transfer, euros) =
        (Transfer::new(id, Kind::Payment(payee), Amount(80)), "EUR".parse().unwrap());
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    for op in [
        Op::Begin(1, [0; 32], 0),
        Op::OpenAs(vec![transfer.id.wallet], euros),
        Op::Reject(transfer.clone(), Reason::InsufficientFunds, None),
        Op::Supersede(transfer.clone()),
    ] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let mut sinks = Sinks::default();
    let cx = &mut sinks.at(Instant::now(), &books, &archive);
    let mut leader = Leader::new(cx, 0, 1, (0, 1), &Settings::default());

    let (id, seal) = (transfer.id.clone(), Seal::new(books.secret().unwrap(), 0, &transfer, None));
    let permit = leader.commons.budgets.admit(caller(0), Class::FollowUp, 0).unwrap();
    let ticket = Some(Ticket { transfer, seal }.into());
    _ = leader.transfers.inflight().lookup(cx, permit, id, ticket, Tier::Safe).unwrap();
    let Ok(Reply::Answer(answer)) = cx.responses.pop().unwrap().1.result else { panic!() };
    assert_eq!((answer.status.reason(), answer.asset), (Some(Reason::Superseded), euros));
}

/// Books of shard 0 of two in which wallet 2 is funded, and has then made these transfers of one unit.
fn books_after(kinds: impl IntoIterator<Item = Kind>) -> (Books, MemoryArchive) {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let post = |key, kind, amount| {
        let transfer = Transfer::new(format!("2:{key}").parse().unwrap(), kind, Amount(amount));
        Op::Post(transfer, tollgate_ledger::Acceptance::Durable)
    };
    let open = Op::Open(vec!["2".parse().unwrap()]);
    let first = [Op::Begin(1, [0; 32], 0), open, post(0, Kind::Issue, 100_000)];
    for op in first.into_iter().chain((1..).zip(kinds).map(|(key, kind)| post(key, kind, 1))) {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    (books, archive)
}

#[test]
fn a_ticket_expires_although_a_hold_keeps_its_id_beyond_the_retention() {
    let (mut books, mut archive) = books_after([Kind::Hold { expires_in_ms: 1_000_000 }]);
    for (at_ms, op) in (10..).zip([Op::Forget(1), Op::Begin(2, [0; 32], 0), Op::Forget(11)]) {
        books.apply(&op, at_ms, &mut archive).unwrap();
    }
    let (id, payee): (TransferId, _) = ("2:1".parse().unwrap(), "1".parse().unwrap());
    assert!(books.hold(&id).is_some() && !books.knows(&id, &archive));
    let mut sinks = Sinks::default();
    let cx = &mut sinks.at(Instant::now(), &books, &archive);
    let mut leader = Leader::new(cx, 0, 2, (0, 1), &Settings::default());

    let transfer = Transfer::new(id.clone(), Kind::Payment(payee), Amount(80));
    let seal = Seal::new(books.secret().unwrap(), 0, &transfer, None);
    let permit = leader.commons.budgets.admit(caller(0), Class::FollowUp, 0).unwrap();
    let ticket = Some(Ticket { transfer, seal }.into());
    let need = leader.transfers.inflight().lookup(cx, permit, id, ticket, Tier::Safe).unwrap();
    leader.transfers.meet(cx, &mut leader.commons, need);
    assert_eq!(cx.responses.pop().unwrap().1.result, Err(Refusal::Expired));
    assert_eq!(leader.commons.proposer.queued(), []);
}

#[test]
fn a_link_opens_with_a_run_of_receipts_for_each_report_and_nothing_overtakes_them() {
    let (books, archive) = books_after([Kind::Payment("1".parse().unwrap()); 10_000]);
    let (mut sinks, now, mut sent) = (Sinks::default(), Instant::now(), Vec::new());
    let mut leader =
        Leader::new(&sinks.at(now, &books, &archive), 0, 1, (0, 1), &Settings::default());
    let (mut message, mut through) = (LinkMessage::Hello(1, Some(0)), Head::default());
    for (sequence, last) in (0..).zip([4_096, 8_192, 10_000]) {
        let cx = &mut Context { network: &mut sent, ..sinks.at(now, &books, &archive) };
        leader.handle_link(cx, Node { shard: 1, seat: 0 }, message);
        leader.commons.peers.flush(cx, 0, None);
        let Some((_, LinkMessage::Frame(frame))) = sent.pop() else { panic!("no frame") };
        let mut is_answered = false;
        for item in &frame.items {
            is_answered |= matches!(item, Item::Roll(_));
            if let Item::Channel(ChannelItem::Receipt(receipt, _)) = item {
                assert!(receipt.follows(through));
                through = receipt.head;
            }
        }
        assert_eq!((through.sequence, is_answered), (last, last == 10_000));
        // It waits for a return, which may be among the receipts that the peer itself withholds.
        let items = vec![ChannelItem::Report(Report { through, last_return: 1 }).into()];
        message = LinkMessage::Frame(Frame { sequence, items, ..frame });
    }
}

/// Bug 436.
#[test]
fn reports_that_wait_for_a_return_keep_a_link_up_and_the_next_goes_on_from_them() {
    let (books, archive) = books_after(vec![Kind::Payment("1".parse().unwrap()); 30_000]);
    let (mut sinks, mut now, mut sent) = (Sinks::default(), Instant::now(), Vec::new());
    let mut leader =
        Leader::new(&sinks.at(now, &books, &archive), 0, 1, (0, 1), &Settings::default());
    let (mut message, mut through) = (LinkMessage::Hello(1, Some(0)), Head::default());
    for sequence in 0..7 {
        now += Duration::from_millis(400);
        let cx = &mut Context { network: &mut sent, ..sinks.at(now, &books, &archive) };
        leader.handle_link(cx, Node { shard: 1, seat: 0 }, message);
        if sequence == 6 {
            leader.handle_link(cx, Node { shard: 1, seat: 0 }, LinkMessage::Hello(2, Some(0)));
        }
        leader.commons.peers.get_mut(1).tick(cx);
        leader.commons.peers.flush(cx, 0, None);
        let Some((_, LinkMessage::Frame(frame))) = sent.pop() else { panic!("it gave up") };
        for item in &frame.items {
            if let Item::Channel(ChannelItem::Receipt(receipt, _)) = item {
                assert!(receipt.follows(through), "it began again");
                through = receipt.head;
            }
        }
        assert_eq!(through.sequence, (sequence + 1) * 4_096);
        let items = vec![ChannelItem::Report(Report { through, last_return: 1 }).into()];
        message = LinkMessage::Frame(Frame { sequence, items, ..frame });
    }
}

/// The caps are bounded so that no sum of pending units can overflow, and a weight must not undo that.
#[test]
fn the_lightest_assets_under_the_widest_caps_overflow_no_sum() {
    let (payee, asset) = ("2".parse().unwrap(), "POINTS".parse().unwrap());
    lead(&Op::OpenAs(vec![payee], asset), |leader, cx| {
        let settings = Settings::default().with_override("caps.incoming", (1 << 60) - 1).unwrap();
        leader.reconfigure(cx, settings.with_override("cap_weights.POINTS", 1).unwrap());
        // Each leader of the other shard has offered the same money, and was lost.
        for term in 1..1_000 {
            let id = format!("1:{term}").parse().unwrap();
            let transfer =
                Transfer::new(id, Kind::Payment(payee), Amount(1 << 58)).with_asset(asset);
            let offer = Offer { attempt: Attempt { term, number: 1 }, transfer, depth: 1 };
            leader.commons.speculation.show(cx.now, cx.books, 1, offer);
        }
        assert_eq!(leader.status(cx.now, cx.books).pending, Amount(3 << 58));
    });
}

fn submit(
    leader: &mut Leader,
    cx: &mut Context,
    caller: Caller,
    transfer: Transfer,
    tier: Tier,
    downgrade: bool,
    after: Vec<TransferId>,
) -> Result<(), Refusal> {
    leader.serve(cx, caller, Request::Submit { transfer, tier, handling: downgrade.into(), after })
}

fn review_waiting(leader: &mut Leader, cx: &mut Context) {
    leader.transfers.review_waiting(cx, &mut leader.commons, &mut leader.roll, &leader.settings);
}

/// Bug 366.
#[test]
fn requests_that_wait_across_their_tokens_expiry_are_dropped() {
    let limits = TokenLimits { expires_at_ms: Some(100), ..TokenLimits::default() };
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let [payer, payee] = ["2", "4"].map(|it| it.parse::<WalletId>().unwrap());
    let open = Op::Open(vec![payer, payee]);
    for op in [Op::Begin(1, [0; 32], 0), Op::Limit([7; 32], limits.into()), open] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let mut sinks = Sinks::default();
    let cx = &mut sinks.at(Instant::now(), &books, &archive);
    let mut leader = Leader::new(cx, 0, 1, (0, 1), &Settings::default());
    let transfer = Transfer::new("2:a".parse().unwrap(), Kind::Payment(payee), Amount(1));
    for request in [
        Request::Submit { transfer, tier: Tier::Safe, handling: true.into(), after: Vec::new() },
        Request::Feed { after: Some(Default::default()), wallet: None, limit: 10 },
        Request::Balances(vec![payer]),
    ] {
        leader.serve(cx, Caller { token: TokenId::of(&[7; 32]), ..caller(0) }, request).unwrap();
    }
    assert_eq!(cx.responses.len(), 0);

    cx.now += Duration::from_secs(2);
    leader.handle_read_index(cx, u64::MAX);
    leader.transfers.review_waiting(cx, &mut leader.commons, &mut leader.roll, &leader.settings);
    leader.serve_reads(cx, &None::<Cut>);
    let answers = Vec::from_iter(cx.responses.iter().map(|(_, it, _)| it.result.clone()));
    assert_eq!(answers, vec![Err(Refusal::Undecided); 3]);
}

/// Bug 340. Version 17 counted nothing, so every request of that time names 0.
#[test]
fn an_unfreeze_from_before_the_upgrade_undoes_no_freeze_after_it() {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let (wallet, stage) =
        ("2".parse().unwrap(), tollgate_ledger::Stage::at(tollgate_ledger::VERSION_18));
    let ops = [Op::Open(vec![wallet]), Op::Freeze(wallet, true), Op::Upgrade(stage)];
    for op in [Op::Begin(1, [0; 32], 0)].iter().chain(&ops) {
        books.apply(op, 0, &mut archive).unwrap();
    }
    let mut sinks = Sinks::default();
    let cx = sinks.at(Instant::now(), &books, &archive);
    let mut speculation = Speculation::new(1, limits(&Settings::default()));
    let results = [0, books.freeze_version(wallet)].map(|version| {
        let unfreeze = tollgate_wire::Freeze { frozen: false, version };
        crate::freezes::prepare_freeze(&cx, &mut speculation, wallet, unfreeze)
    });
    assert_eq!(results, [Err(Refusal::StaleFreeze(1_000_000_000)), Ok(())]);
}

#[test]
fn no_payment_passes_the_refunds_that_found_no_room_to_wait() {
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        let mut send = |token: u8, request, refund_of: Option<&str>| {
            let (id, payee) = (format!("2:{request}").parse().unwrap(), "1".parse().unwrap());
            let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1))
                .with_refund_of(refund_of.map(|it| it.parse().unwrap()));
            let caller = Caller { token: TokenId::of(&[token; 32]), ..caller(request) };
            submit(leader, cx, caller, transfer, Tier::Safe, false, Vec::new()).unwrap();
            cx.responses.pop().map(|(_, it, _)| it.result)
        };
        let (mut requests, overloaded) = (0..190_000, Some(Err(Refusal::Overloaded)));
        for token in [1, 2] {
            assert_eq!(requests.find_map(|it| send(token, it, Some("1:paid"))), overloaded);
        }
        for (token, request) in [1, 2].into_iter().zip(requests) {
            assert_eq!(send(token, request, None), overloaded);
        }
    });
}

/// Bug 340. A freeze is held up while its resend and an unfreeze are answered under version 17.
#[test]
fn a_freeze_from_before_the_upgrade_undoes_no_unfreeze() {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let (wallet, stage) =
        ("2".parse().unwrap(), tollgate_ledger::Stage::at(tollgate_ledger::VERSION_18));
    let [resend, unfreeze] = [true, false].map(|frozen| Op::Freeze(wallet, frozen));
    for op in
        [Op::Begin(1, [0; 32], 0), Op::Open(vec![wallet]), resend, unfreeze, Op::Upgrade(stage)]
    {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let mut sinks = Sinks::default();
    let cx = sinks.at(Instant::now(), &books, &archive);
    let mut speculation = Speculation::new(1, limits(&Settings::default()));
    let late = tollgate_wire::Freeze { frozen: true, version: 0 };
    let result = crate::freezes::prepare_freeze(&cx, &mut speculation, wallet, late);
    assert!(result.is_err(), "the late freeze is taken");
}

/// Bug 412.
#[test]
fn a_void_stops_the_hold_that_it_overtakes() {
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        let id = "2:h".parse().unwrap();
        let result = leader.transfers.forestall_hold(cx, &mut leader.commons, caller(0), id);
        assert!(matches!(result, Ok(()) | Err(Refusal::Undecided)));
        assert!(leader.transfers.contains(&"2:h".parse().unwrap()), "the key stays free");
    });
}

/// Bug 559.
#[test]
fn a_void_is_answered_when_an_early_member_of_a_group_ends_its_hold() {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let new = |id: &str, kind, amount| Transfer::new(id.parse().unwrap(), kind, Amount(amount));
    let hold = new("2:cart", Kind::Hold { expires_in_ms: 9_000 }, 5);
    for op in [
        Op::Begin(1, [0; 32], 0),
        Op::Upgrade(tollgate_ledger::Stage::at(tollgate_ledger::VERSION_19)),
        Op::Open(vec![hold.id.wallet]),
        Op::Post(new("2:cash", Kind::Issue, 9), Acceptance::Durable),
        Op::Post(hold.clone(), Acceptance::Durable),
    ] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let (now, mut sinks) = (Instant::now(), Sinks::default());
    let cx = &mut sinks.at(now, &books, &archive);
    let mut leader = Leader::new(cx, 0, 1, (0, 1), &Settings::default());
    let pay = |id| new(id, Kind::Payment("1".parse().unwrap()), 1);
    let capture = tollgate_ledger::Capture { hold: hold.id.key.clone(), keep: false };
    let members = [pay("2:order").with_capture(Some(capture)), pay("2:fee"), pay("2:tip")];
    let members = members.map(|it| tollgate_wire::Member::new(it, Tier::Fast));
    leader.serve(cx, caller(0), Request::Group(members.into())).unwrap();
    let permit = leader.commons.budgets.admit(caller(1), Class::Wallets, 0).unwrap();
    assert_eq!(leader.first_step(cx, &None, permit, Request::Void(hold.id), &mut 0), Ok(None));

    for op in leader.commons.proposer.queued().to_vec() {
        books.apply(&op, 0, &mut archive).unwrap();
        leader.applied(&mut sinks.at(now, &books, &archive), &op);
    }
    let responses = sinks.at(now, &books, &archive).responses;
    let answer = responses.iter().find(|(_, it, _)| it.request == 1).map(|(_, it, _)| &it.result);
    let Some(Ok(Reply::Answer(answer))) = answer else { panic!("{answer:?}") };
    assert_eq!(answer.hold.as_ref().unwrap().end, Some(tollgate_ledger::HoldEnd::Captured));
}
