//! A group is accepted whole and in order, or rejected whole and for cause. This does not use the rulebook or its draft.
//!
//! Every other part of the oracle sees a member [alone], and holds it to the rules of any transfer.

use foldhash::HashMap;
use tollgate_ledger::{
    Acceptance, Amount, Kind, Op, Reason, ShardId, Status, Term, Transfer, TransferId, WalletId,
};
use tollgate_wire::{Answer, Member, Refusal, Reply, Request};

use super::{Check, Oracle, Tick, ensure};
use crate::world::Running;

#[derive(Default)]
pub struct Groups {
    /// Every group that a replica has been given, by its first ID.
    sent: HashMap<TransferId, Vec<Vec<Transfer>>>,
    /// The group that each ID was decided in.
    decided: HashMap<TransferId, Vec<Transfer>>,
    /// The members that the present entry has rejected, and whose group has not been judged yet.
    rejected: Vec<(Transfer, Reason)>,
}

/// A transfer without its place in a group.
pub fn alone(transfer: &Transfer) -> Transfer {
    transfer.clone().with_membership(None)
}

impl Groups {
    pub fn note(&mut self, members: &[Member]) {
        let transfers = Vec::from_iter(members.iter().map(|it| it.transfer.clone()));
        self.sent.entry(transfers[0].id.clone()).or_default().push(transfers);
    }

    /// A group that was sent, and has each of these members at the place that it claims.
    fn sent_with<'a>(
        &'a self,
        members: &'a [&Transfer],
    ) -> impl Iterator<Item = &'a Vec<Transfer>> {
        let first = members[0].membership().map(|it| &it.group);
        first.and_then(|it| self.sent.get(it)).into_iter().flatten().filter(move |group| {
            members.iter().all(|member| {
                member.membership().is_some_and(|it| {
                    (Some(&it.group), usize::from(it.count)) == (first, group.len())
                        && group.get(usize::from(it.index)) == Some(&alone(member))
                })
            })
        })
    }

    fn decide(&mut self, group: &[Transfer], ids: impl Iterator<Item = TransferId>) {
        self.decided.extend(ids.map(|id| (id, group.to_vec())));
    }
}

impl Oracle {
    pub(super) fn are_related(&self, one: WalletId, other: WalletId) -> bool {
        let families = self.settings.families(self.logs.len() as u16).count();
        one.get().abs_diff(other.get()).is_multiple_of(families.into())
    }

    /// Why the payees of a member's own family could not take its money.
    fn related_payees_refusals(&self, member: &Transfer) -> Vec<Reason> {
        let asset = self.truth.assets.of_wallet(member.id.wallet);
        let refusal = |payee| match self.truth.books_of(payee).wallet(payee) {
            None => Some(Reason::UnknownPayee),
            Some(wallet) if wallet.closed => Some(Reason::PayeeClosed),
            Some(_) => (self.asset_of(payee) != asset).then_some(Reason::AssetMismatch),
        };
        let related = member.payees().filter(|&it| self.are_related(member.id.wallet, it));
        related.filter_map(refusal).collect()
    }

    /// What a member needs of the free money that its payer had before the `earlier` members.
    fn need_after<'a>(
        &self,
        earlier: impl Iterator<Item = &'a Transfer>,
        member: &Transfer,
    ) -> i128 {
        let (holds, payer) = (&self.truth.holds, member.id.wallet);
        let mut need =
            if member.capture().is_some() { 0 } else { i128::from(holds.need(member).0) };
        for other in earlier {
            let received = other.postings().filter(|it| it.to.wallet() == Some(payer));
            need -= received.map(|it| i128::from(it.amount.0)).sum::<i128>();
            if other.id.wallet == payer && !other.capture().is_some_and(|it| it.keep) {
                let freed = other.drawn_hold().map_or(Amount::ZERO, |it| holds.remaining(&it));
                need += i128::from(other.amount.0) - i128::from(freed.0);
            }
        }
        need
    }

    /// A group is about to be applied.
    pub(super) fn check_group(&mut self, posts: &[(Transfer, Acceptance)]) -> Check {
        let members = Vec::from_iter(posts.iter().map(|(it, _)| it));
        let group = Vec::from_iter(members.iter().map(|it| alone(it)));
        // A restored oracle does not know what was sent.
        let is_sent = self.groups.sent.is_empty()
            && self.funding.first_sent(&group[0].id).is_none()
            || self.groups.sent_with(&members).any(|it| *it == group);
        ensure!(is_sent, "group", "{members:?} were never sent as a group");
        for (index, member) in group.iter().enumerate() {
            let (payer, refusals) = (member.id.wallet, self.related_payees_refusals(member));
            ensure!(
                self.are_related(group[0].id.wallet, payer),
                "group",
                "two families in {group:?}"
            );
            ensure!(refusals.is_empty(), "group", "{member:?} was accepted despite {refusals:?}");
            let has = self.truth.free(payer);
            let need = self.need_after(group[..index].iter(), member);
            let is_exempt = member.is_forced()
                || member.capture().is_some()
                || self.truth.holds.need(member).is_zero();
            ensure!(
                is_exempt || need <= has,
                "group",
                "{member:?} needs {need} of {has} in {group:?}"
            );
        }
        self.groups.decide(&group, group.iter().map(|it| it.id.clone()));
        Ok(())
    }

    /// A member's rejection is about to be applied. The culprit's must be deserved after the members before it.
    pub(super) fn check_rejected_member(
        &mut self,
        (shard, term): (ShardId, Term),
        member: &Transfer,
        reason: Reason,
    ) -> Check {
        let is_blamed = (reason == Reason::GroupFailed) == member.culprit().is_some();
        ensure!(is_blamed, "group", "{member:?} was rejected for {reason:?}");
        // A cancel ends one member by itself, and may name a group only if that was sent with this member.
        if reason == Reason::Cancelled {
            let is_sent =
                self.groups.sent.is_empty() || self.groups.sent_with(&[member]).next().is_some();
            ensure!(is_sent, "group", "{member:?} was never sent in that group");
            return self.truth.check_rejection(shard, &alone(member), reason);
        }
        let place = |it: &Transfer| it.membership().map(|it| (it.group.clone(), it.index));
        let follows = |(last, _): &(Transfer, _)| {
            place(last).zip(place(member)).is_some_and(|(a, b)| a.0 == b.0 && a.1 < b.1)
        };
        if !self.groups.rejected.last().is_none_or(follows) {
            self.judge_rejected_group()?;
        }
        let own = alone(member);
        match reason {
            Reason::GroupFailed => {}
            Reason::HoldLimit if own.is_hold() => {}
            _ if self.payment_forbids(&own, reason) => {}
            Reason::UnknownPayee | Reason::PayeeClosed | Reason::AssetMismatch => {
                let is_deserved = self.related_payees_refusals(&own).contains(&reason);
                ensure!(is_deserved, "rejection", "{member:?} was rejected for {reason:?}");
            }
            Reason::PayeeLimit => {
                let members = self.groups.rejected.iter().map(|(it, _)| it).chain([&own]);
                let paid = |payee| {
                    members
                        .clone()
                        .flat_map(Transfer::postings)
                        .filter(move |it| it.to.wallet() == Some(payee))
                        .map(|it| it.amount.0)
                        .sum()
                };
                let mut related = own.payees().filter(|&it| self.are_related(own.id.wallet, it));
                let is_deserved = own.refund_of().is_none()
                    && related.any(|it| self.truth.would_overflow(it, paid(it)));
                ensure!(is_deserved, "rejection", "{member:?} would have fitted");
            }
            Reason::InsufficientFunds => {
                let need = self.need_after(self.groups.rejected.iter().map(|(it, _)| it), &own);
                let whole = Transfer::new(own.id.clone(), Kind::Redemption, Amount::clamped(need));
                let whole = whole.with_asset(self.truth.assets.of(&own));
                self.truth.check_rejection(shard, &whole, reason)?;
                self.check_shortfall((shard, term), &whole)?;
            }
            _ => self.truth.check_rejection(shard, &own, reason)?,
        }
        self.groups.rejected.push((member.clone(), reason));
        Ok(())
    }

    /// Once an entry has ended, every member of a rejected group is rejected, and one of them for cause.
    pub(super) fn judge_rejected_group(&mut self) -> Check {
        let rejected = std::mem::take(&mut self.groups.rejected);
        let members = Vec::from_iter(rejected.iter().map(|(it, _)| it));
        if members.is_empty() || self.groups.sent.is_empty() {
            return Ok(());
        }
        let reason_of = |it: &Transfer| match self.truth.fate_of(it)?.status {
            Status::Rejected(reason) => Some(reason),
            _ => None,
        };
        let is_whole = |group: &&Vec<Transfer>| {
            let is_here = |it: &Transfer| members.iter().any(|member| member.id == it.id);
            let is_at_fault = |id: &TransferId| {
                let culprit = group.iter().find(|it| it.id == *id);
                culprit.and_then(reason_of).is_some_and(|it| it != Reason::GroupFailed)
            };
            group.iter().all(|it| is_here(it) || reason_of(it) == Some(Reason::Cancelled))
                && members.iter().filter_map(|it| it.culprit()).all(is_at_fault)
        };
        let group = self.groups.sent_with(&members).find(is_whole).cloned();
        ensure!(group.is_some(), "group", "only {rejected:?} of a group were rejected");
        self.groups.decide(&group.unwrap_or_default(), members.iter().map(|it| it.id.clone()));
        Ok(())
    }

    /// Whether this member's ID went to something that no resend of its group can stand for.
    fn is_taken_from(&self, group: &[Transfer], member: &Transfer) -> bool {
        let fate = self.truth.fate_of(member);
        let is_own = match self.groups.decided.get(&member.id) {
            Some(decided) => fate.is_some() && decided == group,
            None => fate.is_some_and(|it| it.status == Status::Rejected(Reason::Cancelled)),
        };
        self.truth.fate(&member.id).is_some() && !is_own
    }

    pub(super) fn check_answer_about_group(
        &mut self,
        holder: Running,
        (now, asked): (std::time::Instant, Tick),
        members: &[Member],
        result: &Result<Reply, Refusal>,
    ) -> Check {
        let group = Vec::from_iter(members.iter().map(|it| it.transfer.clone()));
        let (books, archive) =
            (self.truth.books(holder.node.shard), self.truth.archive(holder.node.shard));
        let answers = match result {
            Ok(Reply::Group(answers)) if answers.len() == group.len() => answers,
            Err(refusal) => {
                let is_deserved = match refusal {
                    Refusal::Conflict => group.iter().any(|it| self.is_taken_from(&group, it)),
                    Refusal::Expired | Refusal::UndatedKey => {
                        group.iter().any(|it| books.bars(&it.id, archive))
                    }
                    Refusal::Invalid(_) => false,
                    _ => true,
                };
                ensure!(is_deserved, "group", "{group:?} was refused: {refusal}");
                return Ok(());
            }
            Ok(other) => {
                return Err(super::Violation { rule: "group", detail: format!("{other:?}") });
            }
        };
        let fates = Vec::from_iter(group.iter().filter_map(|it| self.truth.fate_of(it)));
        let rejected = fates.iter().filter(|it| matches!(it.status, Status::Rejected(_))).count();
        let is_accepted = |it: &Transfer| self.groups.decided.get(&it.id) == Some(&group);
        let is_whole = rejected == group.len() || rejected == 0 && group.iter().all(is_accepted);
        ensure!(is_whole, "group", "{group:?} was answered, and has ended as {fates:?}");
        for (member, answer) in group.iter().zip(answers) {
            let Some(answer @ Answer { status, .. }) = answer else { continue };
            ensure!(*status != Status::Tentative, "group", "{member:?} was called tentative");
            self.check_hold(asked, member, answer)?;
            self.check_status(holder, (now, asked), member, answer)?;
        }
        Ok(())
    }

    /// Whether this asks about a member that its group does not have, as after a restore. That must pay nothing.
    pub(super) fn is_about_lost_member(&self, request: &Request) -> bool {
        let Request::Submit { transfer, .. } = request else { return false };
        transfer.membership().is_some() && !self.groups.decided.contains_key(&transfer.id)
    }

    /// What the rest of the oracle follows of an op: a group as one op for each member.
    pub(super) fn ops_alone(op: &Op) -> Vec<Op> {
        match op {
            Op::Group(members) => {
                members.iter().map(|(it, how)| Op::Post(alone(it), *how)).collect()
            }
            Op::Reject(transfer, reason, cap) => vec![Op::Reject(alone(transfer), *reason, *cap)],
            op => vec![op.clone()],
        }
    }
}
