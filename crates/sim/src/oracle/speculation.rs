//! Holds what leaders acknowledge and show ahead of the books against the caps and the truth.

use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use tollgate_client::Checkpoint;
use tollgate_ledger::{
    Amount, Asset, Attempt, Reason, ShardId, Status, Term, Transfer, TransferId,
};
use tollgate_wire::{Answer, Caps, Lot, Refusal, Reply, Seat, Settings};

use super::{
    Check, Oracle, ensure,
    legs::{Part, parts_of},
};
use crate::{paths::Path, world::Running};

/// Every attempt that any leader has acknowledged, and what became of the lots behind them.
#[derive(Default)]
pub struct Attempts {
    acknowledged: HashMap<TransferId, Vec<Acknowledged>>,
    /// The lots that a shard's leader, in some term, showed for as long as it may.
    expired: HashSet<(ShardId, Term, TransferId)>,
    /// The lots for whose loss such a leader has reverted a transfer.
    blamed: Vec<(ShardId, Term, TransferId)>,
    /// The lots that a checkpoint reported as unbacked.
    unbacked: Vec<Lot>,
}

struct Acknowledged {
    term: Term,
    transfer: Transfer,
    parts: Vec<Transfer>,
    depends_on: Vec<TransferId>,
}

/// One leader's term, on its own clock.
pub struct Leadership {
    term: Term,
    /// The caps and the timeout of lots that its books gave at the end of its last turn.
    caps: Caps,
    timeout: Duration,
    /// What it has acknowledged and not seen committed; and when, if nothing dependent it back.
    exposed: Vec<(Transfer, Option<Instant>)>,
    /// What was exposed when it last agreed to hand over, and must commit first.
    draining: Vec<TransferId>,
    /// The lots that it shows, and since when.
    lots: Vec<(Lot, Instant)>,
}

impl Attempts {
    fn of(&self, id: &TransferId) -> &[Acknowledged] {
        self.acknowledged.get(id).map_or(&[], Vec::as_slice)
    }

    fn find(&self, transfer: &Transfer, term: Term) -> Option<&Acknowledged> {
        self.of(&transfer.id).iter().find(|it| it.term == term && it.transfer == *transfer)
    }
}

fn is_same(one: &Lot, other: &Lot) -> bool {
    one.attempt == other.attempt && one.transfer.id == other.transfer.id
}

impl Oracle {
    /// A leader has said that a transfer is tentative, perhaps not for the first time.
    pub(super) fn check_tentative(
        &mut self,
        holder: Running,
        now: Instant,
        transfer: &Transfer,
        answer: &Answer,
    ) -> Check {
        let term = answer.seal.as_ref().map_or(0, |seal| seal.term);
        ensure!(term > 0, "P6", "{transfer:?} is tentative, and has no ticket");
        if self.attempts.find(transfer, term).is_some() {
            return Ok(());
        }
        self.funding.tentative(&transfer.id, term, self.tick);
        let depends_on = answer.depends_on.clone();
        let attempt = Acknowledged {
            term,
            transfer: transfer.clone(),
            parts: parts_of(transfer),
            depends_on,
        };
        let depth = self.depth(&attempt);
        ensure!(depth <= self.caps(holder).depth, "P9", "{transfer:?} ends a chain of {depth}");
        self.attempts.acknowledged.entry(transfer.id.clone()).or_default().push(attempt);
        if !answer.depends_on.is_empty() {
            self.paths.hit(Path::SpentOnward);
        }
        if term < self.logs[usize::from(holder.node.shard)].last().term {
            ensure!(self.misled, "lease", "{holder} has a successor, and took {transfer:?}");
            self.paths.hit(Path::AcknowledgedByDeposedLeader);
        }
        self.check_caps(holder, now, transfer, answer)
    }

    /// The longest chain of uncommitted attempts that ends with this one.
    fn depth(&self, attempt: &Acknowledged) -> u8 {
        let shard = |id: &TransferId| self.truth.shard_of(id.wallet);
        let uncommitted = attempt.depends_on.iter().filter(|id| self.truth.fate(id).is_none());
        let depths = uncommitted.map(|id| match self.attempts.of(id) {
            // An attempt of an earlier term here is lost. What was spent is a slower resend of it.
            [only] if shard(id) != shard(&attempt.transfer.id) || only.term == attempt.term => {
                self.depth(only)
            }
            _ => 0,
        });
        depths.max().unwrap_or(0) + 1
    }

    /// The settings with what an operator has overridden in a holder's books.
    fn committed_settings(&self, holder: Running) -> Settings {
        let books = holder.replica.books();
        self.settings.with_overrides(books.overrides())
    }

    /// The caps that dependent all through a holder's turn, in which it may have applied a change.
    fn caps(&mut self, holder: Running) -> Caps {
        let now = self.committed_settings(holder).caps;
        self.observed(holder)
            .leadership
            .as_ref()
            .map_or(now, |leadership| leadership.caps.loosest(now))
    }

    fn check_caps(
        &mut self,
        holder: Running,
        now: Instant,
        new: &Transfer,
        answer: &Answer,
    ) -> Check {
        let (caps, replica) = (self.caps(holder), holder.replica);
        let weigh = |it: &Transfer| {
            self.settings.cap_weights.weigh(it.amount, replica.books().asset_of(it))
        };
        ensure!(weigh(new) <= caps.amount, "P9", "{new:?} is too large to go instant");
        let (attempts, observed) = (&self.attempts, self.holders.get_mut(&holder.id));
        let Some(Leadership { exposed, draining, lots, .. }) =
            observed.and_then(|it| it.leadership.as_mut())
        else {
            return Ok(());
        };
        // A lot that is gone by the end of the turn may have been promoted before it was spent.
        let is_spent = |lot: &&Lot| {
            answer.depends_on.contains(&lot.transfer.id) && lot.transfer.payee() == new.payer()
        };
        for lot in replica.lots().iter().filter(is_spent) {
            let age =
                lots.iter().find(|(seen, _)| is_same(seen, lot)).map(|(_, since)| now - *since);
            let is_only = attempts.of(&lot.transfer.id).len() == 1;
            let stale = is_only && age > Some(Duration::from_millis(caps.age_ms));
            ensure!(!stale, "P9", "{new:?} spent {lot:?}, which has been pending for {age:?}");
        }
        exposed.push((new.clone(), answer.depends_on.is_empty().then_some(now)));
        // One that was barred while still exposed would break the books' rules when it commits.
        let (books, archive) = (replica.books(), replica.archive());
        exposed.retain(|(it, _)| !books.knows(&it.id, archive) && !books.bars(&it.id, archive));

        let undrained = exposed.iter().find(|(it, _)| draining.contains(&it.id));
        ensure!(undrained.is_none(), "handover", "{holder} is handing over, and took {new:?}");

        let total: Amount = exposed.iter().map(|(transfer, _)| weigh(transfer)).sum();
        let oldest = exposed.iter().find_map(|(_, proposed_at)| *proposed_at);
        let (count, age) = (exposed.len(), now - oldest.unwrap_or(now));
        let capped = total <= caps.total
            && count <= caps.count as usize
            && age <= Duration::from_millis(caps.age_ms);
        ensure!(capped, "P9", "{holder} has {count} exposed, worth {total}, for up to {age:?}");
        Ok(())
    }

    /// Only a leader agrees to hand over, and only to a seat that exists. From then on it calls
    /// nothing more tentative, at least until all that it has called so is committed.
    pub(super) fn check_handover(
        &mut self,
        holder: Running,
        to: Option<Seat>,
        result: &Result<Reply, Refusal>,
    ) -> Check {
        let replica = holder.replica;
        let is_seat = to.is_none_or(|seat| seat < replica.cluster().seat_count());
        // Its term may have begun or ended during this turn.
        let leadership = self.observed(holder).leadership.as_mut();
        let led_at_all = leadership.is_some() || replica.is_leader();
        let led_throughout = replica.is_leader()
            && leadership
                .as_ref()
                .is_some_and(|leadership| leadership.term == replica.applied().term);
        let is_right = match result {
            Ok(Reply::Done) => led_at_all && is_seat,
            Err(Refusal::NotLeader(_)) => !led_throughout,
            Err(Refusal::Invalid(_)) => !is_seat,
            Ok(_) | Err(_) => false,
        };
        ensure!(is_right, "handover", "{holder} was asked to hand over to {to:?}: {result:?}");
        if let Some(leadership) =
            leadership.filter(|_| result.is_ok() && to != Some(holder.node.seat))
        {
            leadership.draining = leadership.exposed.iter().map(|(it, _)| it.id.clone()).collect();
        }
        Ok(())
    }

    pub(super) fn check_lots(&mut self, holder: Running, now: Instant) -> Check {
        let replica = holder.replica;
        let term = replica.is_leader().then(|| replica.applied().term);
        let Settings { caps, pending_timeout_ms, .. } = self.committed_settings(holder);
        let (cap, timeout) =
            (self.caps(holder).incoming, Duration::from_millis(pending_timeout_ms));
        let (shown, mut leadership) = (replica.lots(), self.observed(holder).leadership.take());
        if let Some(Leadership { term, lots, timeout: earlier, .. }) = &mut leadership {
            // Either may have been in force during the turn.
            let timeout = timeout.min(*earlier);
            for (lot, since) in
                lots.extract_if(.., |(old, _)| !shown.iter().any(|it| is_same(it, old)))
            {
                if now >= since + timeout {
                    self.attempts.expired.insert((holder.node.shard, *term, lot.transfer.id));
                    self.paths.hit(Path::LotExpired);
                }
            }
        }
        let Some(term) = term else { return Ok(()) };
        let new = || Leadership {
            term,
            caps,
            timeout,
            exposed: Vec::new(),
            draining: Vec::new(),
            lots: Vec::new(),
        };
        let mut leadership =
            leadership.filter(|leadership| leadership.term == term).unwrap_or_else(new);

        self.funding.showed((holder.node.shard, term), &shown, self.tick);
        let (mut incoming, mut has_grown) = (Amount::ZERO, false);
        for lot in shown {
            self.check_backing(holder, &lot)?;
            let remote = replica.books().remote(lot.transfer.id.wallet).is_some();
            let value = self.settings.cap_weights.weigh(lot.transfer.amount, lot.transfer.asset());
            incoming += if remote { value } else { Amount::ZERO };
            match leadership.lots.iter().find(|(old, _)| is_same(old, &lot)) {
                Some(&(_, since)) => {
                    ensure!(!remote || now < since + timeout, "P2", "{holder} still shows {lot:?}");
                }
                None => {
                    has_grown |= remote;
                    leadership.lots.push((lot, now));
                }
            }
        }
        // Lowering the cap withdraws nothing, so it binds only when another lot is shown.
        ensure!(incoming <= cap || !has_grown, "P9", "{holder} shows {incoming} incoming");
        self.observed(holder).leadership = Some(Leadership { caps, timeout, ..leadership });
        Ok(())
    }

    fn check_backing(&self, holder: Running, lot: &Lot) -> Check {
        let mut attempts = self.attempts.of(&lot.transfer.id).iter();
        let backed = attempts
            .any(|it| it.term == lot.attempt.term && it.parts.contains(&lot.transfer.as_sent()))
            && lot.unspent <= lot.transfer.amount;
        ensure!(backed, "P2", "{holder} shows {lot:?}, which no debit backs");
        let held = lot.transfer.payee().and_then(|id| holder.replica.books().wallet(id));
        let fits = held.is_none_or(|wallet| wallet.asset == lot.transfer.asset());
        ensure!(fits, "assets", "{holder} shows {lot:?} in a wallet of another asset");
        let credited_at = self.truth.part(&lot.transfer).and_then(|(_, part)| part.credited_at);
        let applied = holder.replica.applied().index;
        let twice = credited_at.is_some_and(|index| index <= applied);
        ensure!(!twice, "P2", "{holder} shows {lot:?}, which is final there already");
        Ok(())
    }

    /// A client has put a whole checkpoint together.
    pub fn audited(&mut self, checkpoint: &Checkpoint) {
        let (Some(backing), Ok(totals)) = (&checkpoint.backing, checkpoint.totals()) else {
            return;
        };
        if backing.pending > totals.escrow {
            self.paths.hit(Path::CheckpointWithPendingBeyondEscrow);
        }
        if !backing.unbacked.is_empty() {
            self.paths.hit(Path::CheckpointWithUnbackedLot);
        }
        self.attempts.unbacked.extend(backing.unbacked.iter().cloned());
        self.check(|_| {
            let covered = backing.pending <= backing.total + backing.unbacked_value(Asset::DEFAULT)
                && backing
                    .assets
                    .iter()
                    .all(|(&asset, it)| it.pending <= it.total + backing.unbacked_value(asset));
            ensure!(covered && backing.overdue.is_empty(), "P2", "a checkpoint has {backing:?}");
            Ok(())
        });
    }

    /// A checkpoint may call a lot unbacked only if its debit never commits.
    pub(super) fn check_no_false_alarms(&mut self) -> Check {
        for lot in &self.attempts.unbacked {
            let committed = self.truth.part(&lot.transfer).and_then(|(fate, _)| fate.attempt);
            let index = lot.transfer.leg().map_or(0, |place| place.index.into());
            let committed = committed.map(|attempt| attempt.of_part(index));
            ensure!(committed != Some(lot.attempt), "false alarm", "{lot:?} was called unbacked");
        }
        Ok(())
    }

    /// An instant debit may commit only after all that it was said to depend on.
    pub(super) fn check_debit(&mut self, transfer: &Transfer, attempt: Option<Attempt>) -> Check {
        let earlier = |it: &Acknowledged| attempt.is_none_or(|attempt| it.term < attempt.term);
        if self.attempts.of(&transfer.id).iter().any(|it| earlier(it) && it.transfer == *transfer) {
            self.paths.hit(Path::CommittedOnSecondAttempt);
        }
        let acknowledged = attempt.and_then(|attempt| self.attempts.find(transfer, attempt.term));
        for id in acknowledged.iter().flat_map(|it| &it.depends_on) {
            let parts = self.truth.fate(id).map_or(&[][..], |fate| &fate.parts);
            let has_arrived = |part: &Part| match part.status {
                Some(Status::Completed) => {
                    part.transfer.leg().is_none() || part.transfer.payee() == transfer.payer()
                }
                Some(Status::Refunded(_)) => true,
                _ => false,
            };
            ensure!(
                parts.iter().any(has_arrived),
                "P6",
                "{transfer:?} committed on {id}: {parts:?}"
            );
        }
        if acknowledged.is_some_and(|it| !it.depends_on.is_empty()) {
            self.paths.hit(Path::SpentOnwardAndCommitted);
        }
        Ok(())
    }

    pub(super) fn check_was_acknowledged(&self, transfer: &Transfer) -> Check {
        let was_tentative =
            self.attempts.of(&transfer.id).iter().any(|it| it.transfer == *transfer);
        ensure!(was_tentative, "P5", "{transfer:?} was superseded, and had not been tentative");
        Ok(())
    }

    pub(super) fn check_revert(
        &mut self,
        (shard, term): (ShardId, Term),
        transfer: &Transfer,
        reason: Reason,
        cause: Option<&TransferId>,
    ) -> Check {
        let attempts = self.attempts.of(&transfer.id).iter().filter(|it| it.transfer == *transfer);
        let was_tentative = attempts.clone().any(|attempt| match reason {
            Reason::LeaderLost => attempt.term < term,
            _ => attempt.term == term,
        });
        ensure!(was_tentative, "P5", "{transfer:?} was reverted, and had not been tentative");
        let excused = !self.gentle || reason != Reason::LeaderLost;
        ensure!(excused, "needless revert", "{transfer:?} was lost in a planned handover");
        self.paths.hit(Path::of_revert(reason));
        if let Some(cause) = cause {
            if !transfer.legs().is_empty() {
                self.paths.hit(Path::SplitRevertedInCascade);
            }
            self.attempts.blamed.push((shard, term, cause.clone()));
            let status = self.truth.fate(cause).map(|fate| &fate.status);
            if matches!(status, Some(Status::Reverted { cause: Some(_), .. })) {
                self.paths.hit(Path::RevertedInDeepCascade);
            }
        }
        Ok(())
    }

    /// Whether this lot, or any pending value that was spent to make it, was in a wallet that has had a ceiling.
    pub(super) fn rests_on_capped_wallet(&self, lot: &Transfer) -> bool {
        let is_capped = |wallet| self.truth.bounds.capped.contains(&wallet);
        let (mut spends, mut seen) = (vec![&lot.id], HashSet::default());
        while let Some(id) = spends.pop() {
            let beneath = self.attempts.of(id).iter().flat_map(|it| &it.depends_on);
            if is_capped(id.wallet) && beneath.clone().next().is_some() {
                return true;
            }
            spends.extend(beneath.filter(|&it| seen.insert(it)));
        }
        lot.payee().is_some_and(is_capped)
    }

    /// What spent a lot may be reverted only if that attempt never commits, or took too long.
    pub(super) fn check_nothing_reverted_needlessly(&mut self) -> Check {
        for blamed @ (shard, _, id) in &self.attempts.blamed {
            let committed = self.truth.fate(id).is_some_and(|fate| fate.attempt.is_some());
            let may_have_lacked_room = self.truth.fate(id).is_some_and(|it| {
                it.transfer.payees().any(|payee| self.truth.bounds.capped.contains(&payee))
            });
            let needless = committed
                && !may_have_lacked_room
                && self.attempts.of(id).len() == 1
                && (self.gentle || !self.attempts.expired.contains(blamed));
            ensure!(!needless, "needless revert", "shard {shard} withdrew {id}, which committed");
        }
        Ok(())
    }
}
