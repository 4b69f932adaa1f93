//! Transfers under way, and who is waiting to hear of each.
//!
//! An ID is either in the books, in the in-flight table, or new. Only a new one is ever submitted, so a resend
//! can do no more than join those who are waiting. And because a deposed leader does not know that
//! it is, anyone but a transfer's first sender hears a status that could still change only after a
//! read index.

use std::time::{Duration, Instant};

use foldhash::{HashSet, fast::RandomState};
use indexmap::{IndexMap, map};
use smallvec::SmallVec;
use tollgate_ledger::{Amount, Kind, Op, Reason, Status, Tier, Transfer, TransferId, WalletId};
use tollgate_speculation::Cap;
use tollgate_wire::{Answer, Counters, Refusal, Reply, Seal, Ticket, after_flaw};

use super::{
    FOLLOW_UP_BYTES, Leader, PATIENCE,
    budgets::{Class, Permit},
    check_wallets,
    reads::Read,
    scheduler::Task,
    waiting::{NAME_BYTES, Submission},
};
use crate::{Caller, Context, Haste};

/// How long an acknowledged transfer is followed before its client is told to ask again.
const FOLLOW_UP: Duration = Duration::from_secs(10);
/// The same for one in escrow, while the in-flight table is crowded. That outlasts a healthy shard's credit.
const FOLLOW_UP_CROWDED: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct InFlightTable {
    /// Packed together, so that they stay in the processor's cache.
    entries: IndexMap<TransferId, Entry, RandomState>,
    /// The lost transfers whose reverts as superseded have been proposed, and have not committed.
    superseding: HashSet<Transfer>,
}

/// A transfer that is not in the books, or one in escrow that somebody is waiting for.
struct Entry {
    /// Set while it is tentative: what it depends on.
    tentative: Option<Box<(Transfer, Vec<TransferId>)>>,
    /// Set while its debit is accepted and uncommitted: whom it pays, and how much.
    credit: Option<(WalletId, Amount)>,
    /// Whether a transfer of its payee is waiting for that money.
    awaited: bool,
    /// Whether the books have its debit.
    debited: bool,
    watchers: SmallVec<[Watcher; 1]>,
}

/// A client that wants to hear of a transfer.
pub(super) struct Watcher {
    pub caller: Caller,
    pub since: Instant,
    /// The least status worth telling.
    pub wait: Tier,
    pub downgraded: Option<Cap>,
    pub interest: Interest,
    /// Whether it has had its first answer. Only senders stay after that.
    told: bool,
    /// Held by all but a transfer's first sender, for as long as they wait.
    permit: Option<Box<Permit>>,
}

/// What a client says the ID stands for.
pub(super) enum Interest {
    /// It sent the transfer first.
    Sender,
    /// It sent this under an ID that was already known, with this `downgrade` and `after`.
    Resender(Box<Transfer>, bool, Box<[TransferId]>),
    Ticket(Box<Ticket>),
    None,
}

impl Watcher {
    pub fn new(now: Instant, caller: Caller, wait: Tier, interest: Interest) -> Self {
        Self { caller, since: now, wait, downgraded: None, interest, told: false, permit: None }
    }

    pub fn with_permit(self, permit: Permit) -> Self {
        Self { permit: Some(Box::new(permit)), ..self }
    }

    /// Whether it has repeated an instant request that allows a downgrade. It is told the cap that
    /// the books record, because the answer that named it may have been lost.
    fn inherits_downgrade(&self) -> bool {
        self.wait == Tier::Instant && matches!(self.interest, Interest::Resender(_, true, _))
    }

    /// Takes the downgrade of a decided ID from the books.
    fn recall_downgrade(&mut self, cx: &Context, id: &TransferId) {
        if self.inherits_downgrade() {
            self.downgraded = cx.books.downgraded(id, cx.archive);
        }
    }

    /// Tells what it is waiting to hear of this, if anything. Says whether it waits for more.
    fn tell(&mut self, cx: &mut Context, transfer: &Transfer, news: &Answer) -> bool {
        let mut answer = Answer { downgraded: self.downgraded, ..news.clone() };
        match &self.interest {
            // An uncommitted transfer may yet be lost, and leave the ID to this one.
            Interest::Resender(other, ..) if **other != *transfer => {
                let decided = news.status != Status::Tentative;
                decided.then(|| cx.answer(self.caller, Err(Refusal::Conflict)));
                return !decided;
            }
            // Its revert must be committed first, which `lookup` sees to when it is shown again.
            Interest::Ticket(ticket)
                if ticket.transfer.is_superseded_by(transfer, &news.status) =>
            {
                cx.answer(self.caller, Err(Refusal::Undecided));
                return false;
            }
            Interest::Ticket(ticket) if ticket.transfer != *transfer => return true,
            Interest::Ticket(_) | Interest::None => {
                answer.transfer = Some(Box::new(transfer.clone()))
            }
            Interest::Sender | Interest::Resender(..) => {}
        }
        if !answer.status.satisfies(self.wait) {
            return true;
        }
        if matches!(self.interest, Interest::Sender) && !self.told {
            cx.counters.latency[self.wait as usize]
                .record((cx.now - self.since).as_micros() as u64);
        }
        let follows = matches!(self.interest, Interest::Sender | Interest::Resender(..));
        let stays = follows && !answer.status.is_terminal();
        let haste =
            if self.told && answer.status.reason().is_none() { Haste::Soon } else { Haste::Now };
        cx.respond(self.caller, Ok(Reply::Answer(answer)), haste);
        self.told = true;
        stays
    }

    /// Whether it asks about this very transfer, and would be content to hear of its debit.
    fn awaits_only_debit_of(&self, transfer: &Transfer) -> bool {
        let is_same = match &self.interest {
            Interest::Resender(resent, ..) => **resent == *transfer,
            Interest::Ticket(ticket) => ticket.transfer == *transfer,
            Interest::Sender | Interest::None => true,
        };
        is_same && self.wait < Tier::Safe
    }

    /// Whether it has sent another transfer under the ID of this one.
    fn conflicts(&self, transfer: &Transfer) -> bool {
        matches!(&self.interest, Interest::Resender(resent, ..) if **resent != *transfer)
    }

    fn awaits(&self, tier: Tier) -> bool {
        !self.told && self.wait >= tier
    }
}

impl InFlightTable {
    /// How many transfers are under way. Those who join one, by a lookup or a resend, have budgets
    /// of their own.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The IDs that have been taken, and are not in the books.
    pub fn undecided(&self) -> impl Iterator<Item = &TransferId> {
        self.entries.iter().filter(|(_, entry)| !entry.debited).map(|(id, _)| id)
    }

    /// Whether this ID is taken by a transfer that has not been accepted.
    fn is_unaccepted(&self, id: &TransferId) -> bool {
        self.entries.get(id).is_some_and(|entry| entry.credit.is_none() && !entry.debited)
    }

    fn attach(&mut self, id: TransferId, debited: bool, watcher: Option<Watcher>) -> &mut Entry {
        let new = || Entry {
            tentative: None,
            credit: None,
            awaited: false,
            debited,
            watchers: SmallVec::new(),
        };
        let entry = self.entries.entry(id).or_insert_with(new);
        entry.watchers.extend(watcher);
        entry
    }

    /// Takes the ID for a transfer whose debit has been proposed.
    pub fn open_posted(&mut self, transfer: Transfer, sender: Watcher) {
        let credit = transfer.payee().map(|payee| (payee, transfer.amount));
        self.attach(transfer.id, false, Some(sender)).credit = credit;
    }

    /// Takes the ID for a transfer that must wait, or whose end has been proposed.
    pub fn open(&mut self, id: TransferId, watcher: Option<Watcher>) {
        self.attach(id, false, watcher);
    }

    /// Drops a transfer that waited in vain, or whose debit is in the books. Hands back its watchers.
    pub fn abandon(&mut self, id: &TransferId) -> impl Iterator<Item = Watcher> + use<> {
        self.entries.swap_remove(id).into_iter().flat_map(|entry| entry.watchers)
    }

    /// The fundings that are named by the resends which have joined this transfer.
    pub fn named_by_resends(&self, transfer: &Transfer) -> impl Iterator<Item = &TransferId> {
        let watchers = self.entries.get(&transfer.id).into_iter().flat_map(|entry| &entry.watchers);
        watchers.flat_map(move |watcher| match &watcher.interest {
            Interest::Resender(resent, _, after) if **resent == *transfer => &after[..],
            Interest::Resender(..) | Interest::Sender | Interest::Ticket(_) | Interest::None => &[],
        })
    }

    /// If this transfer is accepted, uncommitted and pays `payee`, notes that its money is awaited.
    /// Gives the amount that no offer has announced and, the first time, what the transfer rests on.
    pub fn await_credit(
        &mut self,
        id: &TransferId,
        payee: WalletId,
    ) -> Option<(Amount, Vec<TransferId>)> {
        let entry = self.entries.get_mut(id)?;
        let (_, amount) = entry.credit.filter(|&(to, _)| to == payee)?;
        let was_awaited = std::mem::replace(&mut entry.awaited, true);
        Some(match entry.tentative.as_deref() {
            Some((_, depends_on)) if !was_awaited => (Amount::ZERO, depends_on.clone()),
            Some(_) => (Amount::ZERO, Vec::new()),
            None => (amount, Vec::new()),
        })
    }

    /// Passes the downgrade of a transfer that has just been decided to the resends that joined it.
    pub fn note_downgrade(&mut self, id: &TransferId, downgraded: Option<Cap>) {
        if downgraded.is_some()
            && let Some(entry) = self.entries.get_mut(id)
        {
            for watcher in entry.watchers.iter_mut().filter(|it| it.inherits_downgrade()) {
                watcher.downgraded = downgraded;
            }
        }
    }

    /// Takes note that a transfer's debit has committed, and tells nobody yet.
    fn note_debit(&mut self, id: &TransferId) {
        if let Some(entry) = self.entries.get_mut(id) {
            (entry.tentative, entry.credit, entry.debited) = (None, None, true);
        }
    }

    /// Tells a committed status to those waiting. Says whether somebody awaits its credit.
    pub fn tell(&mut self, cx: &mut Context, transfer: &Transfer, status: Status) -> bool {
        let map::Entry::Occupied(mut slot) = self.entries.entry(transfer.id.clone()) else {
            return false;
        };
        let (entry, news) = (slot.get_mut(), Answer::from(status));
        (entry.tentative, entry.credit, entry.debited) = (None, None, true);
        entry.watchers.retain(|watcher| watcher.tell(cx, transfer, &news));
        let awaited =
            entry.awaited || entry.watchers.iter().any(|watcher| watcher.awaits(Tier::Safe));
        if entry.watchers.is_empty() {
            slot.swap_remove();
        }
        awaited
    }

    /// Tells those who have waited long enough to ask again. If the in-flight table `is_crowded`, the senders of
    /// debits in escrow soon make room for new transfers. They come back under a budget of their own.
    pub fn expire(&mut self, cx: &mut Context, is_crowded: bool) {
        let mut expired = Vec::new();
        self.entries.retain(|_, entry| {
            entry.watchers.retain(|watcher| {
                let patience = if is_crowded && entry.debited && watcher.permit.is_none() {
                    FOLLOW_UP_CROWDED
                } else if watcher.told {
                    FOLLOW_UP
                } else {
                    PATIENCE
                };
                let stays = cx.now - watcher.since < patience;
                expired.extend((!stays).then_some(watcher.caller));
                stays
            });
            !entry.debited || !entry.watchers.is_empty()
        });
        // A burst must not leave a table that outgrows the cache.
        self.entries.shrink_to(2 * self.entries.len() + 256);
        expired.sort_unstable();
        expired.into_iter().for_each(|caller| cx.answer(caller, Err(Refusal::Undecided)));
    }

    pub fn into_callers(self) -> Vec<Caller> {
        let watchers = self.entries.into_values().flat_map(|entry| entry.watchers);
        let mut callers: Vec<Caller> = watchers.map(|watcher| watcher.caller).collect();
        callers.sort_unstable();
        callers
    }
}

impl Leader {
    pub(super) fn submit(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        transfer: Transfer,
        tier: Tier,
        downgrade: bool,
        after: Vec<TransferId>,
    ) -> Result<(), Refusal> {
        let flaw = transfer.flaw().or_else(|| after_flaw(&after));
        flaw.map_or(Ok(()), |flaw| Err(Refusal::Invalid(flaw.into())))?;
        check_wallets(cx.books, &[transfer.id.wallet])?;
        let tier = if matches!(transfer.kind, Kind::Payment(_)) { tier } else { Tier::Safe };
        if self.inflight.entries.contains_key(&transfer.id)
            || cx.books.knows(&transfer.id, cx.archive)
        {
            let id = transfer.id.clone();
            let bytes = FOLLOW_UP_BYTES + NAME_BYTES * after.len();
            let payee = transfer.payee();
            let interest = Interest::Resender(Box::new(transfer), downgrade, after.into());
            let mut watcher = Watcher::new(cx.now, caller, tier, interest);
            if !tell_if_terminal(cx, &id, &mut watcher) {
                let permit = self.admit_follow_up(cx, caller, payee, bytes);
                // Refusing a resend as overloaded would suggest that the transfer did not happen.
                let permit = permit.map_err(|_| Refusal::Undecided)?;
                self.reads.defer(cx.now, Read::Client(permit, Task::Inquiry(id, watcher)));
            }
            return Ok(());
        }
        self.check_key(cx.books, &transfer.id)?;
        if self.is_overloaded(cx) {
            return Err(Refusal::Overloaded);
        }
        let sender = Watcher::new(cx.now, caller, tier, Interest::Sender);
        self.admit(cx, Submission { transfer, downgrade, after, sender });
        Ok(())
    }

    /// Admits a resend or a ticket. Those of payments to a dead shard keep coming for as long as it
    /// is dead, so they must leave room for the others.
    pub(super) fn admit_follow_up(
        &mut self,
        cx: &Context,
        caller: Caller,
        payee: Option<WalletId>,
        bytes: usize,
    ) -> Result<Permit, Refusal> {
        let peer = payee.and_then(|payee| cx.books.remote(payee));
        if peer.is_some_and(|peer| !self.can_answer(peer))
            && self.budgets.is_nearly_full(caller, Class::FollowUp)
        {
            return Err(Refusal::Overloaded);
        }
        self.budgets.admit(caller, Class::FollowUp, bytes)
    }

    /// Makes sure that a transfer's ID is decided, by rejecting the transfer if none has been accepted
    /// under it. Until that is committed the client asks again.
    pub(super) fn cancel(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        transfer: Transfer,
    ) -> Result<(), Refusal> {
        transfer.flaw().map_or(Ok(()), |flaw| Err(Refusal::Invalid(flaw.into())))?;
        check_wallets(cx.books, &[transfer.id.wallet])?;
        if cx.books.knows(&transfer.id, cx.archive) {
            cx.answer(caller, Ok(Reply::Done));
            return Ok(());
        }
        let id = transfer.id.clone();
        if !self.inflight.entries.contains_key(&id) || self.inflight.is_unaccepted(&id) {
            self.check_key(cx.books, &id)?;
            if self.is_overloaded(cx) {
                return Err(Refusal::Overloaded);
            }
        }
        let joined = self.interrupt(cx.now, &id);
        if !self.inflight.entries.contains_key(&id) {
            self.inflight.open(id.clone(), None);
            self.propose(Op::Reject(transfer, Reason::Cancelled, None));
        }
        joined.into_iter().flatten().for_each(|it| self.answer_inquiry(cx, id.clone(), it));
        self.rounds.mark_urgent();
        Err(Refusal::Undecided)
    }

    /// Frees the ID of a transfer that is merely waiting, for a ticket or a cancel that steady resends
    /// could otherwise put off for ever. Gives all who waited for it, with its sender as a resender.
    fn interrupt(&mut self, now: Instant, id: &TransferId) -> Option<Vec<Watcher>> {
        if !self.inflight.is_unaccepted(id) {
            return None;
        }
        let Submission { transfer, downgrade, after, sender } = self.waiting.remove(now, id)?;
        let interest = Interest::Resender(Box::new(transfer), downgrade, after.into());
        // It will hear of another decision, which names no downgrade.
        let wait = if sender.downgraded.is_some() { Tier::Instant } else { sender.wait };
        let resender = Watcher { interest, wait, downgraded: None, ..sender };
        Some(self.inflight.abandon(id).chain([resender]).collect())
    }

    pub(super) fn lookup(
        &mut self,
        cx: &mut Context,
        permit: Permit,
        id: TransferId,
        ticket: Option<Box<Ticket>>,
        wait: Tier,
    ) -> Result<(), Refusal> {
        check_wallets(cx.books, &[id.wallet])?;
        let interest = match ticket {
            Some(ticket) if ticket.transfer.id == id && ticket.is_genuine(&self.secret) => {
                if cx.books.is_superseded(&ticket.transfer, cx.archive) {
                    return self.supersede(cx, permit.caller, ticket.transfer);
                }
                Interest::Ticket(ticket)
            }
            Some(_) => return Err(Refusal::ForgedTicket),
            None => Interest::None,
        };
        let mut watcher = Watcher::new(cx.now, permit.caller, wait, interest);
        // If no payment has been accepted under a ticket's ID, its answer will be terminal, and needs
        // no read index. While it waited for one, a resend could be rejected and take the ID.
        if matches!(watcher.interest, Interest::Ticket(_))
            && self.inflight.entries.get(&id).is_none_or(|entry| entry.credit.is_none())
            && cx.books.outcome(&id, cx.archive).is_none()
        {
            self.answer_inquiry(cx, id, watcher.with_permit(permit));
        } else if !tell_if_terminal(cx, &id, &mut watcher) {
            self.reads.defer(cx.now, Read::Client(permit, Task::Inquiry(id, watcher)));
        }
        Ok(())
    }

    /// Answers a ticket whose ID a later request has decided. Its revert becomes an event first, so
    /// that those who saw the transfer in the feed hear its end too. Until then the client asks again.
    fn supersede(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        transfer: Transfer,
    ) -> Result<(), Refusal> {
        if cx.books.has_recorded_superseded(&transfer, cx.archive) {
            let status = Status::Reverted { reason: Reason::Superseded, cause: None };
            let answer = Answer { transfer: Some(Box::new(transfer)), ..status.into() };
            cx.answer(caller, Ok(Reply::Answer(answer)));
            return Ok(());
        }
        if !self.is_overloaded(cx) && self.inflight.superseding.insert(transfer.clone()) {
            self.propose(Op::Supersede(transfer));
            self.rounds.mark_urgent();
        }
        Err(Refusal::Undecided)
    }

    /// Goes on with an inquiry, now that this is known to have been the leader when it was made.
    pub(super) fn answer_inquiry(
        &mut self,
        cx: &mut Context,
        id: TransferId,
        mut watcher: Watcher,
    ) {
        // A ticket for an ID that is merely waiting is from a lost attempt. Its verdict comes first.
        if let Interest::Ticket(_) = watcher.interest
            && let Some(joined) = self.interrupt(cx.now, &id)
        {
            self.answer_for_unknown(cx, id.clone(), watcher);
            return joined.into_iter().for_each(|it| self.answer_inquiry(cx, id.clone(), it));
        }
        if let Some((transfer, status, sequence)) = cx.books.outcome(&id, cx.archive) {
            watcher.recall_downgrade(cx, &id);
            let status = match sequence.filter(|_| !status.is_terminal()) {
                Some(sequence) => self.escrow_status(cx.books, &transfer, sequence),
                None => Some(status),
            };
            // Only the payee's shard can end this doubt, and the caller did not ask to wait for it.
            if status.is_none()
                && watcher.awaits_only_debit_of(&transfer)
                && let Some(peer) = transfer.payee().and_then(|payee| cx.books.remote(payee))
                && self.roll.is_absent(cx.now, peer)
            {
                return cx.answer(watcher.caller, Err(Refusal::PayeeUnreachable(peer)));
            }
            let waits = status.is_none_or(|status| watcher.tell(cx, &transfer, &status.into()));
            if waits && watcher.told {
                // A resend has what it asked for. If it stayed, the retries of payments to a dead
                // shard would use up the budget that every ticket needs.
                cx.answer(watcher.caller, Err(Refusal::Undecided));
            } else if waits {
                self.inflight.attach(id, true, Some(watcher));
            }
        } else if let Some(entry) = self.inflight.entries.get(&id).filter(|entry| !entry.debited) {
            // A debit that the books do not know is past the retention, and has lost its details.
            let waits = entry.tentative.as_deref().is_none_or(|(transfer, depends_on)| {
                watcher.tell(cx, transfer, &self.tentative(transfer, depends_on.clone()))
            });
            if waits {
                self.inflight.attach(id, false, Some(watcher));
                self.rounds.mark_urgent();
            }
        } else {
            self.answer_for_unknown(cx, id, watcher);
        }
    }

    fn answer_for_unknown(&mut self, cx: &mut Context, id: TransferId, watcher: Watcher) {
        let verdict = match watcher.interest {
            Interest::Resender(..) => self.check_key(cx.books, &id),
            _ => self.check_unexpired(cx.books, &id),
        };
        if let Err(refusal) = verdict {
            return cx.answer(watcher.caller, Err(refusal));
        }
        match &watcher.interest {
            Interest::Ticket(ticket) if planted::bug("no-tombstone") => {
                let lost = Status::Reverted { reason: Reason::LeaderLost, cause: None };
                let transfer = ticket.transfer.clone();
                { watcher }.tell(cx, &transfer, &lost.into());
            }
            // The attempt died with an earlier leader. That is committed before it is told.
            Interest::Ticket(ticket) => {
                let cause = ticket.seal.funder.clone().filter(|funder| is_lost(cx, funder));
                self.propose(Op::Revert(ticket.transfer.clone(), Reason::LeaderLost, cause));
                self.inflight.open(id, Some(watcher));
                self.rounds.mark_urgent();
            }
            // What it had joined has been refused since.
            Interest::Resender(transfer, downgrade, after) => {
                let (transfer, downgrade) = (Transfer::clone(transfer), *downgrade);
                let after = after.to_vec();
                let sender = Watcher { interest: Interest::Sender, ..watcher };
                self.admit(cx, Submission { transfer, downgrade, after, sender });
            }
            Interest::None | Interest::Sender => cx.answer(watcher.caller, Err(Refusal::NotFound)),
        }
    }

    fn tentative(&self, transfer: &Transfer, depends_on: Vec<TransferId>) -> Answer {
        // A leader's death takes the end of its log, so the last is the likeliest to be lost.
        // One that was never acknowledged is not reverted, but sent again, and so is no cause.
        let is_tentative =
            |id| self.inflight.entries.get(id).is_some_and(|it| it.tentative.is_some());
        let funder = depends_on.iter().rfind(|&id| is_tentative(id));
        let seal = Some(Seal::new(&self.secret, self.term, transfer, funder));
        Answer { seal, depends_on, ..Status::Tentative.into() }
    }

    /// Speculation has accepted an instant transfer.
    pub(super) fn acknowledge(
        &mut self,
        cx: &mut Context,
        Submission { transfer, sender, .. }: Submission,
        depends_on: Vec<TransferId>,
    ) {
        let news = self.tentative(&transfer, depends_on);
        let entry = self.inflight.attach(transfer.id.clone(), false, Some(sender));
        entry.watchers.retain(|watcher| watcher.tell(cx, &transfer, &news));
        entry.credit = transfer.payee().map(|payee| (payee, transfer.amount));
        entry.tentative = Some(Box::new((transfer, news.depends_on)));

        let (exposure, counters) = (self.speculation.exposure(), &mut *cx.counters);
        counters.exposure_peak = counters.exposure_peak.max(exposure.total);
        counters.exposure_count_peak = counters.exposure_count_peak.max(exposure.count);
    }

    /// A debit has committed. Says whether somebody is waiting for its credit.
    pub(super) fn posted(&mut self, cx: &mut Context, transfer: &Transfer) -> bool {
        match transfer.payee().and_then(|payee| cx.books.remote(payee)) {
            None => self.inflight.tell(cx, transfer, Status::Completed),
            Some(peer) if self.peers[usize::from(peer)].awaits_first_contact() => {
                self.inflight.note_debit(&transfer.id);
                true
            }
            Some(peer) => {
                let awaited = self.inflight.tell(cx, transfer, Status::Debited);
                // Payments to a dead shard must not keep out those to all the others.
                if self.is_crowded() && !self.can_answer(peer) {
                    for watcher in self.inflight.abandon(&transfer.id) {
                        cx.answer(watcher.caller, Err(Refusal::Undecided));
                    }
                }
                awaited
            }
        }
    }

    /// Whether over half of the room for transfers under way is taken.
    pub(super) fn is_crowded(&self) -> bool {
        self.inflight.len() > self.budgets.in_flight_max() / 2
    }

    /// A rejection or a revert has committed.
    pub(super) fn undone(&mut self, cx: &mut Context, op: &Op) {
        match op {
            Op::Reject(transfer, reason, downgraded) => {
                self.inflight.note_downgrade(&transfer.id, *downgraded);
                cx.counters.rejected += 1;
                self.inflight.tell(cx, transfer, Status::Rejected(*reason));
            }
            Op::Revert(transfer, reason, cause) => {
                count_revert(cx.counters, transfer, *reason);
                let status = Status::Reverted { reason: *reason, cause: cause.clone() };
                self.inflight.tell(cx, transfer, status);
            }
            // Whoever showed its ticket is asking again.
            Op::Supersede(transfer) => {
                count_revert(cx.counters, transfer, Reason::Superseded);
                self.inflight.superseding.remove(transfer);
            }
            _ => unreachable!("{op:?} undoes nothing"),
        }
    }
}

fn count_revert(counters: &mut Counters, transfer: &Transfer, reason: Reason) {
    counters.reverted_value = counters.reverted_value.saturating_add(transfer.amount.0);
    if matches!(reason, Reason::LeaderLost | Reason::Superseded) {
        counters.reverted_roots += 1;
    } else {
        counters.reverted_dependents += 1;
    }
}

/// Answers at once if the answer can never change, and says whether it did. Any other needs a read index.
fn tell_if_terminal(cx: &mut Context, id: &TransferId, watcher: &mut Watcher) -> bool {
    match cx.books.outcome(id, cx.archive) {
        Some((transfer, status, _)) if status.is_terminal() || watcher.conflicts(&transfer) => {
            watcher.recall_downgrade(cx, id);
            watcher.tell(cx, &transfer, &status.into());
            true
        }
        _ => false,
    }
}

/// Whether a transfer that an earlier leader accepted is known to have moved no money.
fn is_lost(cx: &Context, id: &TransferId) -> bool {
    match cx.books.outcome(id, cx.archive) {
        Some((_, status, _)) => matches!(status, Status::Reverted { .. } | Status::Rejected(_)),
        None => !cx.books.horizon().bars(id),
    }
}
