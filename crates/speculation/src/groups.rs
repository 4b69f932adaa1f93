//! Deciding a group. It is never instant, so it spends no pending value, and is proposed as soon as it is accepted.
//!
//! Its members are first tried on a [`Draft`], which changes nothing. If all pass, each is
//! [submitted](Speculation::submit) as any transfer is, and their ops become one.

use std::time::Instant;

use tollgate_ledger::{
    Books, Families, Op, Reason, Tally, Transfer,
    rules::{self, Draft, View},
};

use crate::{
    Mode, Obstacle, OtherShards, Speculation, Verdict,
    admit::{Funding, is_about_wallets},
};

/// One member of a group, and how it is to be decided.
#[derive(Clone, Copy, Debug)]
pub struct Member<'a> {
    pub transfer: &'a Transfer,
    /// What it reserves for the line leaves out the group's own members.
    pub mode: Mode,
    /// If it is a refund: its tally and its voucher.
    pub refund: Option<(Tally, Option<u64>)>,
}

/// Why a member keeps its group from being accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    Rejected(Reason),
    Blocked(Obstacle),
}

impl Speculation {
    /// Proposes a group that has no [flaw](tollgate_ledger::group_flaw) and whose IDs are new, or else names the
    /// member that hinders it. That proposes no rejection.
    pub fn submit_group(
        &mut self,
        now: Instant,
        books: &Books,
        others: &impl OtherShards,
        members: &[Member],
        families: Families,
    ) -> Result<(), (usize, Hindrance)> {
        self.try_group(now, books, members, families)?;
        check_windows(books, others, members)?;
        if let Some(culprit) = self.beyond_ceiling(now, books, members, families) {
            return Err((culprit, Hindrance::Rejected(Reason::PayeeLimit)));
        }
        self.effects.act_for(members[0].mode.by);
        let first_op = self.effects.ops.len();
        for &Member { transfer, mode, refund } in members {
            // The trial has left alone what the line reserves.
            let mode = Mode { by: mode.by, downgraded: mode.downgraded, ..Mode::default() };
            let verdict = self.submit(now, books, others, transfer, mode);
            assert_eq!(verdict, Verdict::Posted, "a member has passed its trial: {transfer:?}");
            refund.inspect(|&(tally, voucher)| self.count_refund(tally, voucher));
        }
        let posts = self.effects.ops.drain(first_op..).map(|op| {
            let Op::Post(member, acceptance) = op else { unreachable!("a member proposed {op:?}") };
            (member, acceptance)
        });
        let group = Op::Group(posts.collect());
        self.effects.ops.push(group);
        Ok(())
    }

    /// A refusal that rests only on how wallets stand comes first. Next is a shortfall, because its roll call
    /// can run while other members wait, and may end the group. No ceiling has a say yet.
    fn try_group(
        &mut self,
        now: Instant,
        books: &Books,
        members: &[Member],
        families: Families,
    ) -> Result<(), (usize, Hindrance)> {
        let (mut draft, mut blocked, mut holds) = (Draft::default(), None, 0);
        for (index, &Member { transfer, mode, .. }) in members.iter().enumerate() {
            let ahead = self.ahead(now, books).without_ceilings();
            let mut plan = rules::plan_member(&draft.over(&ahead), transfer, families);
            let is_new_hold = transfer.is_hold() && transfer.takeover().is_none();
            if is_new_hold && plan.is_ok() && self.is_full_of_holds(books, holds) {
                plan = Err(Reason::HoldLimit);
            }
            holds += u64::from(transfer.is_hold());
            plan.iter().for_each(|plan| draft.add(&ahead, transfer, plan));
            let is_short = |it| matches!(it, Some((_, Obstacle::Shortfall)));
            let obstacle = match self.fund(now, books, transfer, plan, mode) {
                Funding::Firm(_) => continue,
                Funding::Rejected(reason) if blocked.is_none() || is_about_wallets(reason) => {
                    return Err((index, Hindrance::Rejected(reason)));
                }
                Funding::Rejected(_) => break,
                Funding::Behind(_) => Obstacle::Turn,
                Funding::Blocked(obstacle) => obstacle,
            };
            if blocked.is_none() || obstacle == Obstacle::Shortfall && !is_short(blocked) {
                blocked = Some((index, obstacle));
            }
            if plan.is_err() {
                // The draft lacks this member, so later ones might only seem short.
                break;
            }
        }
        blocked.map_or(Ok(()), |(index, obstacle)| Err((index, Hindrance::Blocked(obstacle))))
    }

    /// The member that is to blame, if a ceiling keeps out a group that would otherwise be paid.
    ///
    /// Which member passes a ceiling first tells of balances. So if the group pays a capped wallet that is beyond
    /// its token's reach, the blame goes to the last that could be at fault, whatever the balances are.
    fn beyond_ceiling(
        &self,
        now: Instant,
        books: &Books,
        members: &[Member],
        families: Families,
    ) -> Option<usize> {
        let ahead = self.ahead(now, books);
        let is_capped = |id| ahead.is_local(id) && ahead.room(id).is_some();
        let mut capped = members
            .iter()
            .flat_map(|it| it.transfer.payees())
            .filter(|&it| is_capped(it))
            .peekable();
        capped.peek()?;
        let mut draft = Draft::default();
        let first = members.iter().position(|Member { transfer, .. }| {
            let plan = rules::plan_member(&draft.over(&ahead), transfer, families);
            plan.map(|plan| draft.add(&ahead, transfer, &plan)).is_err()
        })?;
        if capped.all(|it| books.may_know_balance(members[0].mode.by, it)) {
            return Some(first);
        }
        members.iter().rposition(|Member { transfer, .. }| {
            let is_checked = |it| families.are_related(transfer.id.wallet, it) && is_capped(it);
            transfer.heeds_ceiling() && transfer.payees().any(is_checked)
        })
    }
}

/// All the receipts that a group sends to one shard share that shard's window.
fn check_windows(
    books: &Books,
    others: &impl OtherShards,
    members: &[Member],
) -> Result<(), (usize, Hindrance)> {
    let mut sent = Vec::new();
    for (index, member) in members.iter().enumerate() {
        for peer in member.transfer.payees().filter_map(|payee| books.remote(payee)) {
            sent.push(peer);
            let receipts = sent.iter().filter(|&&it| it == peer).count();
            if !others.has_window(books, peer, receipts as u64) {
                return Err((index, Hindrance::Blocked(Obstacle::Window)));
            }
        }
    }
    Ok(())
}
