//! Hand-made histories: sound ones that must pass, and for each rule some that must not.
//!
//! A history is written as steps between semicolons, a millisecond apart. There are two shards;
//! wallet 1 starts with 100 and the others with nothing. Calls are numbered from 1.

use tollgate_ledger::{Amount, Hold, Kind, Leg, Transfer};
use tollgate_wire::{Caps, Settings};

use super::{Rule, Verdict, check};
use crate::history::*;

fn word<T: serde::de::DeserializeOwned>(text: &str) -> T {
    serde_json::from_value(text.into()).unwrap()
}

fn transfer(id: &str, to: &str, amount: &str) -> Transfer {
    let (id, amount) = (id.parse().unwrap(), Amount(amount.parse().unwrap()));
    let kind = match to {
        "issue" => Kind::Issue,
        "hold" => Kind::Hold { expires_in_ms: Hold::LIFETIME_MS_DEFAULT },
        _ if to.contains(',') => {
            let legs = to.split(',').map(|to| Leg { to: to.parse().unwrap(), amount });
            return Transfer::split(id, legs.collect());
        }
        _ => Kind::Payment(to.parse().unwrap()),
    };
    Transfer::new(id, kind, amount)
}

fn record(step: &str, at_us: u64, calls: &mut u64) -> Record {
    let (words, options): (Vec<_>, Vec<_>) =
        step.split_whitespace().partition(|w| !w.contains('='));
    let option = |name| options.iter().find_map(|o| o.strip_prefix(name)?.strip_prefix('='));
    let number = |text: &str| text.parse::<u64>().unwrap();
    let figure = |name| option(name).map_or(0, number);
    let depends_on = option("on").into_iter().map(|id| id.parse().unwrap()).collect();
    let outcome = |status| Outcome {
        legs: Vec::new(),
        status: word(status),
        reason: option("reason").map(Into::into),
        cause: option("cause").map(|id| Box::new(id.parse().unwrap())),
    };
    let (asked_us, reader) = (at_us - 1 - figure("took") * 1_000, figure("reader") as u32);
    let event = |shard: &str, n, news| {
        let shard = shard.parse().unwrap();
        Record::Event(Event { at_us, reader, shard, number: number(n), news })
    };
    match words[..] {
        ["send", id, to, amount, tier] => {
            *calls += 1;
            let (transfer, downgrade) = (transfer(id, to, amount), option("downgrade").is_none());
            let transfer = transfer.with_refund_of(option("of").map(|id| id.parse().unwrap()));
            let after = option("after").into_iter().map(|id| id.parse().unwrap()).collect();
            Record::Sent(Sent {
                at_us,
                call: *calls,
                transfer,
                tier: word(tier),
                downgrade,
                no_wait_for_funds: false,
                after,
            })
        }
        ["told", call, status] => Record::Told(Told {
            at_us,
            call: number(call),
            outcome: outcome(status),
            downgraded: option("cap").map(Into::into),
            ticket_term: option("ticket").is_none().then_some(1),
            resent: option("resent").is_some(),
            depends_on,
        }),
        ["fail", call, code, effect] => {
            let no_effect = effect == "none";
            Record::Failed(Failed { at_us, call: number(call), code: code.into(), no_effect })
        }
        ["lookup", id, ref found @ ..] => {
            let found = found.first_chunk().map(|[to, amount, status]| Found {
                transfer: transfer(id, to, amount),
                outcome: outcome(status),
            });
            Record::Lookup(Lookup { asked_us, at_us, id: id.parse().unwrap(), found })
        }
        ["earlier", id, to, amount, status] => {
            Record::Earlier { transfer: transfer(id, to, amount), outcome: outcome(status) }
        }
        ["read", wallet, shown] => Record::Read(Read {
            asked_us,
            at_us,
            wallet: wallet.parse().unwrap(),
            r#final: number(shown),
            reserved: figure("reserved"),
            pending: figure("pending"),
            depends_on,
        }),
        ["audit", issued, balances, escrow] => Record::Audit(Audit {
            asked_us,
            at_us,
            issued: number(issued).into(),
            r#final: number(balances).into(),
            escrow: number(escrow).into(),
            balanced: option("balanced").is_none(),
        }),
        ["follow", shard] => Record::Following {
            at_us,
            reader,
            shard: shard.parse().unwrap(),
            after: figure("after"),
        },
        ["event", shard, n, "term", term] => event(shard, n, News::Term(number(term))),
        ["event", shard, n, step, id, to, amount] => {
            event(shard, n, News::Step(word(step), transfer(id, to, amount)))
        }
        ["drained", shard] => Record::CaughtUp { asked_us, reader, shard: shard.parse().unwrap() },
        ["wait"] => Record::Note { at_us, text: "ten seconds pass".into() },
        _ => panic!("no such step: {step}"),
    }
}

/// Checks a history after a trip through its file format.
fn verdict(steps: &str) -> Verdict {
    let caps = Caps { amount: Amount(80), total: Amount(90), ..Caps::default() };
    let header = Header::new(2, &Settings { caps, ..Settings::default() }, true);
    let opening = Record::Opening { wallet: "1".parse().unwrap(), balance: 100 };
    let mut records = vec![Record::Header(header), opening];
    let (mut at_us, mut calls) = (1_000_000, 0);
    for step in steps.split(';') {
        at_us += if step.trim() == "wait" { 10_000_000 } else { 1_000 };
        records.push(record(step, at_us, &mut calls));
    }
    check(records.into_iter().map(|record| {
        let line = serde_json::to_string(&record).unwrap();
        assert_eq!(serde_json::from_str::<Record>(&line).unwrap(), record, "{line}");
        record
    }))
}

#[track_caller]
fn sound(steps: &str) {
    assert_eq!(verdict(steps).violations, [], "{steps}");
}

#[track_caller]
fn breaks(rule: Rule, steps: &str) {
    let verdict = verdict(steps);
    assert_eq!(verdict.by_rule.keys().collect::<Vec<_>>(), [&rule], "{steps}\n{verdict}");
}

const PAID: &str = "send 1:a 2 80 safe; told 1 completed";
const TENTATIVE: &str = "send 1:a 2 80 instant; told 1 tentative";
const LOST: &str = "told 1 reverted reason=leader_lost";

#[test]
fn a_final_balance_is_exact_once_the_outcomes_are_known() {
    assert_eq!(verdict(&format!("{PAID}; read 1 20; read 2 80")).exact_reads, 2);
    breaks(Rule::FinalBalance, &format!("{PAID}; read 2 160"));
    breaks(Rule::FinalBalance, &format!("{PAID}; read 1 100"));
    breaks(Rule::FinalBalance, &format!("read 2 80; {PAID}"));
    breaks(Rule::FinalBalance, "read 3 1");
}

#[test]
fn a_read_may_fall_on_either_side_of_a_transfer_that_it_overlaps() {
    sound(&format!("{PAID}; read 2 0 took=1"));
    sound("send 1:a 2 80 fast; told 1 debited; read 1 20; read 2 0; read 2 80; told 1 completed");
    breaks(Rule::FinalBalance, "send 1:a 2 80 fast; told 1 debited; read 1 100; told 1 completed");
}

#[test]
fn an_unknown_outcome_may_go_either_way_but_only_one() {
    let unknown = "send 1:a 2 80 safe; fail 1 deadline unknown";
    sound(&format!("{unknown}; read 2 0; read 2 80"));
    breaks(Rule::FinalStays, &format!("{unknown}; read 2 80; read 2 0"));
}

#[test]
fn a_refund_leaves_and_comes_back() {
    let refunded = "told 1 refunded reason=unknown_payee";
    sound(&format!("send 1:a 2 80 fast; told 1 debited; read 1 20; {refunded}; read 1 100"));
    breaks(Rule::FinalBalance, &format!("send 1:a 2 80 fast; {refunded}; read 1 20"));
    let credited = "follow 0; send 1:a 2 80 fast; event 0 1 credited 1:a 2 80";
    breaks(Rule::Once, &format!("{credited}; {refunded}"));
}

#[test]
fn a_resend_does_not_make_up_for_a_lost_debit_or_an_answer_about_another_transfer() {
    let again = "send 1:a 2 80 safe; told 2 completed";
    let debited = "send 1:a 2 80 fast; told 1 debited";
    breaks(Rule::NeverLess, &format!("{debited}; fail 1 not_found unknown; {again}"));
    breaks(Rule::NeverSent, &format!("send 1:a 2 80 fast; fail 1 wrong_answer unknown; {again}"));
    sound(&format!("send 1:a 2 80 fast; fail 1 not_found unknown; {again}"));
    sound(&format!("{debited}; fail 1 timeout unknown; told 1 completed"));
}

#[test]
fn what_is_reverted_was_never_final() {
    breaks(Rule::FinalBalance, &format!("{TENTATIVE}; read 2 80; {LOST}"));
    breaks(Rule::CommittedStays, &format!("{TENTATIVE}; told 1 debited; {LOST}"));
    breaks(Rule::CommittedStays, &format!("send 1:a 2 80 fast; {LOST}"));
}

#[test]
fn pending_value_needs_a_living_debit() {
    sound(&format!("{TENTATIVE}; read 2 0 pending=80 on=1:a; {LOST}; read 2 0 pending=80"));
    breaks(Rule::PendingBacked, &format!("{TENTATIVE}; read 2 0 pending=81; {LOST}"));
    breaks(Rule::PendingBacked, &format!("{TENTATIVE}; {LOST}; wait; read 2 0 pending=80"));
    breaks(Rule::PendingBacked, &format!("{TENTATIVE}; read 2 80 pending=80; told 1 completed"));
    breaks(Rule::PendingBacked, &format!("{PAID}; read 2 80 pending=80"));
    breaks(Rule::PendingBacked, &format!("{TENTATIVE}; read 2 0 pending=80 on=1:z; {LOST}"));
    breaks(Rule::PendingBacked, "audit 100 100 0 balanced=no");
}

#[test]
fn a_revert_takes_what_was_built_on_it() {
    let chain = format!("{TENTATIVE}; send 2:b 3 50 instant; told 2 tentative on=1:a; {LOST}");
    sound(&format!("{chain}; told 2 reverted reason=funds_withdrawn cause=1:a; read 1 100"));
    breaks(Rule::Cascade, &format!("{chain}; told 2 reverted reason=funds_withdrawn cause=1:z"));
    let other_funds = "send 2:i issue 50 safe; told 3 completed";
    breaks(Rule::Cascade, &format!("{chain}; {other_funds}; told 2 completed"));
}

/// 2:b spends 1:a in term 1, and 1:a is lost. Yet 2:b is debited, after these `events`.
fn outlives_its_funder(resend: &str, events: &str) -> String {
    format!(
        "follow 0; event 0 1 term 1; {TENTATIVE}; send 2:b 3 50 instant; send 2:i issue 50 safe; \
         told 2 tentative on=1:a {resend}; {LOST}; told 3 completed; \
         event 0 2 completed 2:i issue 50; {events}; told 2 completed"
    )
}

#[test]
fn only_a_callers_resend_may_find_other_funds_under_a_later_leader() {
    let again = "; send 2:b 3 50 instant";
    let later = "event 0 3 term 2; event 0 4 debited 2:b 3 50";
    sound(&outlives_its_funder(again, later));
    for resend in ["", "resent=yes"] {
        let one_call = verdict(&outlives_its_funder(resend, later));
        assert_eq!(one_call.by_rule.len(), 2, "{one_call}");
        assert!([Rule::Cascade, Rule::Feed].iter().all(|rule| one_call.by_rule.contains_key(rule)));
    }
    // Nobody saw event 3, which may have begun a term.
    let unseen = "follow 0 after=3; event 0 4 debited 2:b 3 50";
    sound(&outlives_its_funder(again, unseen));
}

#[test]
fn no_resend_excuses_the_leader_that_spent_the_lost_value() {
    for resend in ["", "resent=yes", "; send 2:b 3 50 instant"] {
        breaks(Rule::Cascade, &outlives_its_funder(resend, "event 0 3 debited 2:b 3 50"));
    }
}

#[test]
fn a_wallet_rests_on_a_payment_of_its_own_only_if_that_is_refunded() {
    let chain =
        "send 1:a 2 10 fast; told 1 debited; send 1:b 3 50 instant; told 2 tentative on=1:a";
    sound(&format!("{chain}; told 1 refunded reason=unknown_payee; told 2 completed"));
    breaks(Rule::Cascade, &format!("{chain}; told 1 completed; told 2 completed"));
    let blamed = "told 2 reverted reason=funds_withdrawn cause=1:a";
    breaks(Rule::Cascade, &format!("{chain}; told 1 refunded reason=unknown_payee; {blamed}"));
    let local = "send 1:a 3 10 fast; send 1:b 2 50 instant; told 2 tentative on=1:a";
    breaks(Rule::Cascade, &format!("{local}; told 2 completed"));
}

#[test]
fn a_committed_debit_needs_final_funds() {
    breaks(Rule::FinalFunds, &format!("{TENTATIVE}; send 2:b 3 50 safe; told 2 completed; {LOST}"));
    breaks(Rule::FinalFunds, "read 1 100 reserved=101");
}

#[test]
fn a_rejection_needs_a_shortfall() {
    let payroll = "send 1:b 3 50 safe; told 2 rejected reason=insufficient_funds";
    sound(&format!("{PAID}; {payroll}"));
    breaks(Rule::FalseRejection, &format!("{TENTATIVE}; {payroll}; {LOST}"));
}

#[test]
fn a_rejection_waits_for_the_funding_that_was_named() {
    let rent = |amount, after| {
        format!(
            "send 1:a 2 80 fast; told 1 debited; send 2:b 3 {amount} safe {after}; \
             told 2 rejected reason=insufficient_funds; told 1 completed"
        )
    };
    breaks(Rule::FalseRejection, &rent(80, "after=1:a"));
    sound(&rent(81, "after=1:a"));
    sound(&rent(80, "after=1:z"));
}

#[test]
fn every_accepted_transfer_is_told_its_end() {
    breaks(Rule::Told, TENTATIVE);
    breaks(Rule::Told, "send 1:a 2 80 instant; told 1 tentative ticket=none; told 1 completed");
    breaks(Rule::Told, &format!("{TENTATIVE}; told 1 rejected reason=unknown_payer"));
    sound(&format!("{TENTATIVE}; fail 1 deadline unknown; lookup 1:a 2 80 completed"));
}

#[test]
fn an_acknowledgment_fits_its_tier_and_the_caps() {
    breaks(Rule::Tier, "send 1:a 2 80 safe; told 1 debited; told 1 completed");
    breaks(Rule::Tier, "send 1:a 2 80 fast; told 1 tentative; told 1 completed");
    sound("send 1:a 2 81 instant; told 1 debited cap=amount; told 1 completed");
    breaks(Rule::Capped, "send 1:a 2 81 instant; told 1 tentative; told 1 completed");
    breaks(Rule::Capped, "send 1:a 2 81 instant downgrade=no; told 1 completed cap=amount");
    let second = "send 1:b 2 11 instant; told 2 tentative; told 2 reverted reason=leader_lost";
    breaks(Rule::Capped, &format!("{TENTATIVE}; {second}; {LOST}"));
}

#[test]
fn a_resend_names_the_same_downgrade() {
    let twice = "send 1:a 2 10 instant; told 1 completed cap=total; send 1:a 2 10 instant";
    sound(&format!("{twice}; told 2 completed cap=total"));
    breaks(Rule::Capped, &format!("{twice}; told 2 completed"));
    breaks(Rule::Capped, &format!("{twice}; told 2 completed cap=age"));
    // The answer that was lost may have been `tentative`, but not above the cap on amounts.
    sound("send 1:a 2 80 instant; told 1 completed");
    breaks(Rule::Capped, "send 1:a 2 81 instant; told 1 completed");
    sound("send 1:a 2 81 safe; told 1 completed; send 1:a 2 81 instant; told 2 completed");
}

#[test]
fn answers_only_ever_advance() {
    let refunded = "send 1:a 2 80 safe; told 1 refunded reason=unknown_payee";
    breaks(
        Rule::TerminalStays,
        &format!("{refunded}; lookup 1:a 2 80 refunded reason=payee_closed"),
    );
    breaks(Rule::TerminalStays, &format!("{TENTATIVE}; {LOST}; lookup 1:a 2 80 rejected"));
    breaks(Rule::NeverLess, &format!("{PAID}; lookup 1:a 2 80 debited"));
    breaks(Rule::NeverLess, &format!("{PAID}; lookup 1:a 2 80 tentative"));
    breaks(Rule::NeverLess, &format!("{PAID}; lookup 1:a"));
    breaks(Rule::NeverLess, &format!("{TENTATIVE}; told 1 completed; told 1 debited"));
    sound(&format!("{PAID}; lookup 1:a 2 80 debited took=1"));
    sound(&format!("{PAID}; send 1:a 2 80 instant; told 2 tentative; told 2 completed; read 2 80"));
}

#[test]
fn an_id_belongs_to_one_transfer() {
    sound(&format!("{PAID}; send 1:a 3 5 safe; fail 2 conflict none; read 1 20"));
    breaks(Rule::Once, &format!("{PAID}; send 1:a 3 5 safe; told 2 completed"));
    breaks(Rule::Conflict, &format!("{PAID}; send 1:a 2 80 safe; fail 2 conflict none"));
    let superseded = "told 1 reverted reason=superseded";
    sound(&format!("{TENTATIVE}; send 1:a 3 5 safe; told 2 completed; {superseded}; read 1 95"));
    breaks(Rule::Conflict, &format!("{TENTATIVE}; {superseded}"));
    sound(&format!("earlier 1:a 2 80 completed; {PAID}; read 1 100"));
}

#[test]
fn one_void_may_stop_two_authorisations_but_nothing_else_decides_an_id_twice() {
    let both = |to, first, second| {
        format!("send 1:a {to} 5 safe; told 1 {first}; send 1:a {to} 6 safe; told 2 {second}")
    };
    let stopped = "rejected reason=cancelled";
    let voided = format!("follow 1; {}", both("hold", stopped, stopped));
    sound(&voided);
    sound(&format!("{voided}; event 1 1 rejected 1:a hold 0; drained 1"));
    // An event of its own shows that a cancel stopped the first, and no void.
    breaks(Rule::Once, &format!("{voided}; event 1 1 rejected 1:a hold 5"));
    breaks(Rule::Once, &both("hold", stopped, "completed"));
    breaks(Rule::Once, &both("hold", stopped, "rejected reason=payer_frozen"));
    breaks(Rule::Once, &both("2", stopped, stopped));
}

/// Wallets 2 and 3 get money of their own, and then 1 pays 40 to each of `payees`, as call 3.
fn refundable(payees: &str, end: &str) -> String {
    format!(
        "send 2:i issue 99 safe; told 1 completed; send 3:i issue 99 safe; told 2 completed; \
         send 1:a {payees} 40 safe; {end}"
    )
}

#[test]
fn refunds_take_all_of_a_payment_and_no_more() {
    let twice = |first, amount, second| {
        format!(
            "{}; send 2:r 1 30 safe of=1:a; {first}; send 2:s 1 {amount} safe of=1:a; told 5 {second}",
            refundable("2", "told 3 completed")
        )
    };
    let (paid, unknown) = ("told 4 completed", "fail 4 deadline unknown");
    let (frozen, excess) =
        ("told 4 rejected reason=payer_frozen", "rejected reason=exceeds_payment");
    sound(&twice(paid, 10, "completed"));
    breaks(Rule::Refund, &twice(paid, 11, "completed"));
    sound(&twice(paid, 11, excess));
    breaks(Rule::Refund, &twice(paid, 10, excess));
    sound(&twice(frozen, 40, "completed"));
    breaks(Rule::Refund, &twice(frozen, 40, excess));
    sound(&twice(unknown, 40, "completed"));
    sound(&twice(unknown, 40, excess));
}

#[test]
fn a_wallet_refunds_only_what_it_was_paid() {
    let refund = |payees, end, of| {
        format!("{}; send 2:r 1 40 safe of={of}; told 4 completed", refundable(payees, end))
    };
    let paid = "told 3 completed";
    sound(&refund("2", "fail 3 deadline unknown", "1:a"));
    sound(&refund("3", paid, "1:before-the-history"));
    sound(&refund("3,2", paid, "1:a~1"));
    breaks(Rule::Refund, &refund("3,2", paid, "1:a~0"));
    breaks(Rule::Refund, &refund("3", paid, "1:a"));
    breaks(Rule::Refund, &refund("2", "told 3 rejected reason=payer_frozen", "1:a"));
    breaks(Rule::Refund, &refund("2", "told 3 refunded reason=asset_mismatch", "1:a"));
    let of_a_refund = "send 1:b 2 40 safe of=2:r; told 5 completed";
    breaks(Rule::Refund, &format!("{}; {of_a_refund}", refund("2", paid, "1:a")));
}

#[test]
fn only_a_callers_resend_can_supersede() {
    let history = |resent| {
        format!(
            "send 1:a 2 80 instant; told 1 tentative {resent}; told 1 reverted reason=superseded; \
             lookup 1:a 2 80 rejected"
        )
    };
    sound(&history("; send 1:a 2 80 instant"));
    for resent in ["", "resent=yes"] {
        let count = verdict(&history(resent)).count;
        assert_eq!(count, 2, "neither the rejection nor the revert is explained");
    }
    let unreverted = "send 1:a 2 80 instant; told 1 tentative resent=yes; told 1 rejected";
    breaks(Rule::Told, unreverted);
}

#[test]
fn what_was_acknowledged_is_reverted_even_if_its_resend_is_rejected() {
    let resent = format!("follow 1; {TENTATIVE}; send 1:a 2 80 fast; told 2 rejected");
    let superseded = "told 1 reverted reason=superseded";
    let (rejection, revert) = ("event 1 1 rejected 1:a 2 80", "event 1 2 superseded 1:a 2 80");
    sound(&format!("{resent}; {superseded}; {rejection}; {revert}; drained 1; read 1 100"));
    sound(&format!("{resent}; {superseded}; lookup 1:a 2 80 rejected"));
    breaks(Rule::Told, &format!("{resent}; told 1 rejected"));
    breaks(Rule::Told, &resent);
    breaks(Rule::Feed, &format!("{resent}; {superseded}; {rejection}; drained 1"));
    let again = "event 1 3 superseded 1:a 2 80";
    breaks(Rule::Once, &format!("{resent}; {superseded}; {rejection}; {revert}; {again}"));
}

#[test]
fn only_what_was_sent_and_not_disclaimed_happens() {
    let refused = "send 1:a 2 80 safe; fail 1 overloaded none";
    breaks(Rule::NoEffect, &format!("{refused}; lookup 1:a 2 80 completed"));
    breaks(Rule::FinalBalance, &format!("{refused}; read 2 80"));
    breaks(Rule::NeverSent, "lookup 1:a 2 80 completed");
    breaks(Rule::Malformed, "told 1 completed");
}

#[test]
fn audits_balance_and_follow_the_issues() {
    sound("audit 100 20 80; send 2:i issue 5 safe; told 1 completed; audit 105 105 0");
    breaks(Rule::Conservation, "audit 100 20 79");
    breaks(Rule::Conservation, "audit 100 100 0; audit 105 105 0");
}

#[test]
fn a_feed_tells_everything_once() {
    let paid = format!("follow 0; follow 1; {PAID}");
    let (debit, credit) = ("event 1 1 debited 1:a 2 80", "event 0 1 credited 1:a 2 80");
    sound(&format!("{paid}; {debit}; {credit}; drained 0; drained 1"));
    breaks(Rule::Feed, &format!("{paid}; {debit}; drained 0; drained 1"));
    breaks(Rule::Feed, &format!("{paid}; {credit}; drained 0; drained 1"));
    breaks(Rule::Feed, &format!("{paid}; {debit}; {debit}"));
    breaks(Rule::Feed, &format!("{paid}; event 1 2 debited 1:a 2 80"));
    breaks(Rule::Feed, &format!("{paid}; {debit}; follow 1 reader=1; event 1 1 term 2 reader=1"));
    breaks(Rule::Once, &format!("{paid}; {credit}; event 0 2 credited 1:a 2 80"));
    let risen = "event 1 1 term 2; event 1 2 debited 1:a 2 80; told 1 completed";
    breaks(Rule::Feed, &format!("follow 1; {TENTATIVE}; {risen}"));
}

#[test]
fn an_empty_history_proves_nothing() {
    assert_eq!(check([]).violations[0].rule, Rule::Malformed);
}
