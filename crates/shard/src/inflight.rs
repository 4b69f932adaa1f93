//! Transfers under way, and who is waiting to hear of each.
//!
//! An ID is either in the books, in the in-flight table, or new. Only a new one is ever submitted, so a resend
//! can do no more than join those who are waiting. And because a deposed leader does not know that
//! it is, anyone but a transfer's first sender hears a status that could still change only after a
//! read index, or under the lease if it has resent an instant payment.

mod entry;

use foldhash::HashSet;
use tollgate_ledger::{
    ANTICIPATED_MAX, Acceptance, Amount, Asset, Books, Destination, EPOCH_SHIFT, Op, Outcome,
    PartOutcome, Reason, Recalled, Receipt, ShardId, Status, Term, Tier, TokenId, Transfer,
    TransferId, WalletId, rules,
};
use tollgate_slots::{AHEAD, RingMap};
use tollgate_speculation::Cap;
use tollgate_wire::{Answer, Counters, Refusal, Reply, Seal, Ticket};

use self::entry::Entry;
use crate::{
    Caller, Context,
    budgets::Permit,
    peer::{Peer, Peers, Receipts},
    retention::KeyRules,
    split::SplitProgress,
    watcher::{Inquiry, Interest, Stopwatch, Submission, Wait, Watcher},
};

const RESTORED_SINCE: &str = "that ticket seems to be from before a restore that lost its payment; \
    look the ID up without the ticket, and send the payment again if it is not found";
/// How many elections a leader may have missed without knowing that it was deposed.
const UNSEEN_TERMS_MAX: Term = 1_024;

pub(crate) struct InFlightTable {
    /// Tickets are sealed with these.
    term: Term,
    secret: [u8; 32],
    /// The most transfers under way.
    capacity: usize,
    entries: RingMap<TransferId, Entry>,
    /// The slot of the transfer that is likely to commit next.
    next_commit: usize,
    stopwatch: Stopwatch,
    /// The lost transfers whose reverts as superseded have been proposed, and have not committed.
    superseding: HashSet<Transfer>,
}

/// What a question about a transfer needs from the other parts.
#[must_use]
pub(crate) enum Need {
    Nothing,
    /// It is to be [asked](InFlightTable::inquire) at once.
    Inquire(Inquiry),
    /// It is to be asked after a read index.
    ReadIndex(Permit, Inquiry),
    /// It waits for an op that has been proposed.
    Commit,
    /// It waits for this op.
    Propose(Op),
    /// A later request has decided its ticket's ID. The revert must become an event, so that those
    /// who saw the transfer in the feed hear its end too. Until then the client asks again.
    Supersede(Transfer),
    /// It is a resend of a transfer that has been refused since, and so has a turn of its own.
    Admit(Submission),
}

impl InFlightTable {
    pub fn new(term: Term, secret: [u8; 32], capacity: usize) -> Self {
        Self {
            term,
            secret,
            capacity,
            entries: RingMap::default(),
            next_commit: 0,
            stopwatch: Stopwatch::default(),
            superseding: HashSet::default(),
        }
    }

    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
    }

    pub fn is_full(&self) -> bool {
        self.len() >= self.capacity
    }

    fn is_crowded(&self) -> bool {
        self.len() > self.capacity / 2
    }

    #[inline]
    pub fn prefetch(&self, id: &TransferId) {
        self.entries.prefetch(id);
    }

    #[inline]
    pub fn contains(&self, id: &TransferId) -> bool {
        self.entries.contains_key(id)
    }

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
    pub fn is_unaccepted(&self, id: &TransferId) -> bool {
        self.entries.get(id).is_some_and(|entry| entry.credit.is_none() && !entry.debited)
    }

    #[inline(always)]
    fn attach(&mut self, id: TransferId, debited: bool, watcher: Option<Watcher>) -> &mut Entry {
        let slot = self.entries.slot_or_insert_with(id, || Entry::new(debited));
        let entry = &mut self.entries[slot];
        if let Some(watcher) = watcher {
            entry.add(watcher);
        }
        entry
    }

    /// Takes the ID for a transfer that has been accepted as instant, and answers `tentative`.
    /// `opening` is the asset of a payer that the books do not have yet.
    pub fn open_tentative(
        &mut self,
        cx: &mut Context,
        transfer: &Transfer,
        sender: Watcher,
        depends_on: Vec<TransferId>,
        opening: Option<Asset>,
    ) {
        let seal = self.seal(&sender, transfer, &depends_on);
        let slot = self.entries.slot_or_insert_with(transfer.id.clone(), || Entry::new(false));
        let entry = &mut self.entries[slot];
        entry.add(sender);
        let news = || tentative(seal.clone(), &depends_on, opening);
        entry.tell(cx, &mut self.stopwatch, transfer, &Status::Tentative, news);
        entry.accept_as_instant(transfer, depends_on, opening);
    }

    #[inline]
    fn seal(&self, to: &Watcher, transfer: &Transfer, depends_on: &[TransferId]) -> Seal {
        // A leader's death takes the end of its log, so the last is the likeliest to be lost.
        // One that was never acknowledged is not reverted, but sent again, and so is no cause.
        let is_tentative = |id| self.entries.get(id).is_some_and(|it| it.is_tentative);
        let funder = depends_on.iter().rfind(|&id| is_tentative(id));
        let seal = Seal::new(&self.secret, self.term, transfer, funder);
        if !to.caller.token.is_some() {
            return seal;
        }
        let only_reads = matches!(to.interest(), Interest::None);
        seal.given_to(&self.secret, if only_reads { TokenId::default() } else { to.caller.token })
    }

    /// Takes the ID for a transfer whose debit has been proposed.
    #[inline(always)]
    pub fn open_posted(&mut self, transfer: &Transfer, sender: Watcher) {
        self.attach(transfer.id.clone(), false, Some(sender)).accept(transfer);
    }

    /// The same for a member of a group, whose sender hears of the whole, and then asks for this `tier`.
    pub fn open_member(&mut self, member: &Transfer, tier: Tier) {
        let entry = self.attach(member.id.clone(), false, None);
        entry.accept(member);
        entry.awaited |= tier == Tier::Safe;
    }

    /// Takes the ID for a transfer that must wait, or whose end has been proposed.
    pub fn open(&mut self, id: TransferId, watcher: Option<Watcher>) {
        self.attach(id, false, watcher);
    }

    /// Drops a transfer that waited in vain, or whose debit is in the books. Hands back its watchers.
    pub fn abandon(&mut self, id: &TransferId) -> impl Iterator<Item = Watcher> + use<> {
        self.entries.remove(id).into_iter().flat_map(Entry::into_watchers)
    }

    /// Whether a resend that has joined this transfer names a funding which the transfer does not.
    pub fn has_resend_naming_more(&self, Submission { transfer, after, .. }: &Submission) -> bool {
        let mut watchers = self.entries.get(&transfer.id).into_iter().flat_map(Entry::watchers);
        watchers.any(|watcher| match watcher.interest() {
            Interest::Resender(resent, _, named) => {
                resent.repeats(transfer) && named.iter().any(|id| !after.contains(id))
            }
            Interest::Sender | Interest::Ticket(_) | Interest::None => false,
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
        let (to, amount) = entry.credit?;
        let amount = match entry.split() {
            Some(split) => split.paid_to(payee)?,
            None => (to == payee).then_some(amount)?,
        };
        let was_awaited = std::mem::replace(&mut entry.awaited, true);
        let unannounced = if entry.is_tentative { Amount::ZERO } else { amount };
        Some((unannounced, if was_awaited { Vec::new() } else { entry.depends_on().to_vec() }))
    }

    /// Passes the downgrade of a transfer that has just been decided to the resends that joined it.
    #[inline(always)]
    fn note_downgrade(&mut self, id: &TransferId, downgraded: Option<Cap>) {
        if downgraded.is_some()
            && let Some(entry) = self.entries.get_mut(id)
        {
            for watcher in entry.watchers_mut().filter(|it| it.inherits_downgrade()) {
                watcher.downgraded = downgraded;
            }
        }
    }

    /// Tells those waiting the committed status of a transfer, or what that of a leg means for its
    /// split. Says whether somebody awaits its credit.
    pub fn tell(&mut self, cx: &mut Context, transfer: &Transfer, status: &Status) -> bool {
        let Some(slot) = self.entries.slot_by_guess(&transfer.id, self.next_commit) else {
            return false;
        };
        self.entries.prefetch_slot(slot + AHEAD);
        let (entry, stopwatch) = (&mut self.entries[slot], &mut self.stopwatch);
        if !entry.debited {
            self.next_commit = slot + 1;
        }
        entry.commit();
        let is_told = if transfer.leg().is_none() {
            entry.tell(cx, stopwatch, transfer, status, || status.clone().into());
            true
        } else {
            entry.tell_of_leg(cx, stopwatch, transfer, status)
        };
        let awaited = entry.awaited || entry.is_watched_for(Tier::Safe);
        if is_told && !entry.is_watched() {
            self.entries.free(slot);
        }
        awaited
    }

    /// Tells the same status of each payment in these receipts to `peer`.
    pub fn tell_all(
        &mut self,
        cx: &mut Context,
        peer: ShardId,
        receipts: Receipts,
        status: &Status,
    ) {
        let payments = || receipts.payments(cx.books.channel(peer));
        payments().take(ANTICIPATED_MAX).for_each(|it| self.entries.prefetch(&it.id));
        payments().take(ANTICIPATED_MAX).for_each(|it| self.entries.prefetch_entry(&it.id));
        for transfer in payments() {
            self.tell(cx, &transfer.as_sent(), status);
        }
    }

    /// A transfer's debit has committed. Tells those waiting, and the shards that it pays.
    #[inline]
    pub fn posted(
        &mut self,
        cx: &mut Context,
        peers: &mut Peers,
        transfer: &Transfer,
        acceptance: &Acceptance,
    ) {
        self.note_downgrade(&transfer.id, acceptance.downgraded());
        transfer.for_each_part(
            #[inline(always)]
            |index, part| match cx.books.destination(part.carried()) {
                Destination::Remote(peer, _) => {
                    let attempt = acceptance.attempt().map(|it| it.of_part(index));
                    let is_awaited = self.debited(cx, part, peers.get(peer));
                    peers.get_mut(peer).debited(cx, attempt, is_awaited);
                }
                Destination::Local(_) => {
                    let returned = returned_leg(cx, transfer, index);
                    cx.counters.refunded += u64::from(returned.is_some());
                    let status = returned.map_or(Status::Completed, Status::Refunded);
                    self.tell(cx, part, &status);
                }
                Destination::Supply => _ = self.tell(cx, part, &Status::Completed),
            },
        );
    }

    /// A receipt has been credited. It may be one of this shard's that has come back.
    pub fn credited(&mut self, cx: &mut Context, receipt: &Receipt) {
        if let Some(returned) = receipt.returned {
            cx.counters.refunded += 1;
            self.tell(cx, &receipt.transfer.as_sent(), &Status::Refunded(returned.reason));
        }
    }

    /// The debit of a payment to `peer` has committed. Says whether somebody awaits its credit.
    pub fn debited(&mut self, cx: &mut Context, transfer: &Transfer, peer: &Peer) -> bool {
        if peer.channel.awaits_first_contact() {
            self.entries.get_mut(&transfer.id).map(Entry::commit);
            return true;
        }
        let awaited = self.tell(cx, transfer, &Status::Debited);
        // Payments to a dead shard must not keep out those to all the others.
        if self.is_crowded() && !peer.link.can_answer() {
            for watcher in self.abandon(&transfer.id) {
                cx.answer(watcher.caller, Err(Refusal::Undecided));
            }
        }
        awaited
    }

    pub fn rejected(
        &mut self,
        cx: &mut Context,
        transfer: &Transfer,
        reason: Reason,
        downgraded: Option<Cap>,
    ) {
        cx.counters.rejected += 1;
        self.note_downgrade(&transfer.id, downgraded);
        self.tell(cx, transfer, &Status::Rejected(reason));
    }

    pub fn reverted(
        &mut self,
        cx: &mut Context,
        transfer: &Transfer,
        reason: Reason,
        cause: Option<Box<TransferId>>,
    ) {
        count_revert(cx.counters, transfer, reason);
        self.tell(cx, transfer, &Status::Reverted { reason, cause });
    }

    /// The op that records a lost transfer as superseded, unless that has been proposed.
    pub fn supersede(&mut self, transfer: Transfer) -> Option<Op> {
        self.superseding.insert(transfer.clone()).then_some(Op::Supersede(transfer))
    }

    /// That op has committed. Whoever showed the ticket is asking again.
    pub fn superseded(&mut self, cx: &mut Context, transfer: &Transfer) {
        count_revert(cx.counters, transfer, Reason::Superseded);
        self.superseding.remove(transfer);
    }

    /// Tells those who have waited long enough to ask again.
    pub fn expire(&mut self, cx: &mut Context) {
        let (is_crowded, mut expired) = (self.is_crowded(), Vec::new());
        self.entries.retain(|_, entry| {
            let is_in_the_way = is_crowded && entry.debited;
            entry.retain(|watcher| {
                let is_overdue = watcher.is_overdue(cx.now, is_in_the_way);
                expired.extend(is_overdue.then_some(watcher.caller));
                !is_overdue
            });
            !entry.debited || entry.is_watched()
        });
        // A burst must not leave a table that outgrows the cache.
        self.entries.trim();
        expired.sort_unstable();
        expired.into_iter().for_each(|caller| cx.answer(caller, Err(Refusal::Undecided)));
    }

    pub fn into_callers(self) -> Vec<Caller> {
        let watchers = self.entries.into_values().flat_map(Entry::into_watchers);
        let mut callers: Vec<Caller> = watchers.map(|watcher| watcher.caller).collect();
        callers.sort_unstable();
        callers
    }

    /// Takes a client's lookup, which waits for a status of at least this tier.
    pub fn lookup(
        &self,
        cx: &mut Context,
        permit: Permit,
        id: TransferId,
        ticket: Option<Box<Ticket>>,
        wait: Tier,
    ) -> Result<Need, Refusal> {
        let interest = match ticket {
            None => Interest::None,
            Some(ticket) if ticket.transfer.id != id || !ticket.is_genuine(&self.secret) => {
                return Err(Refusal::ForgedTicket);
            }
            Some(ticket) if self.was_lost_in_restore(cx, &ticket) => {
                return Err(match self.entries.get(&id) {
                    Some(resend) if !resend.debited => Refusal::Undecided,
                    Some(_) | None => Refusal::Invalid(RESTORED_SINCE.into()),
                });
            }
            Some(ticket) if cx.books.is_superseded(&ticket.transfer, cx.archive) => {
                return Ok(answer_superseded(cx, permit.caller, ticket.transfer));
            }
            Some(ticket) => Interest::Ticket(ticket),
        };
        // If no payment has been accepted under a ticket's ID, its answer will be terminal, and needs
        // no read index. While it waited for one, a resend could be rejected and take the ID.
        let is_lost = matches!(interest, Interest::Ticket(_))
            && self.entries.get(&id).is_none_or(|entry| entry.credit.is_none())
            && cx.books.outcome(&id, cx.archive).is_none();
        let mut inquiry =
            Inquiry { id, watcher: Watcher::new(cx.now, permit.caller, wait, interest) };
        if is_lost {
            return Ok(Need::Inquire(inquiry.with_permit(permit)));
        }
        Ok(match inquiry.answer_if_terminal(cx) {
            Wait::Keep => Need::ReadIndex(permit, inquiry),
            Wait::Done => Need::Nothing,
        })
    }

    /// Whether the ticket may be from before a restore, and the books do not tell its payment's end. That
    /// payment may have completed, so it must not be called reverted, and may be sent again.
    fn was_lost_in_restore(&self, cx: &Context, Ticket { transfer, seal }: &Ticket) -> bool {
        // Two clusters that `fc1cbfc0` has restored from one backup have the same terms.
        let may_be_foreign = cx.books.is_recovering()
            && self.entries.get(&transfer.id).is_none_or(|entry| entry.credit.is_none());
        (may_be_foreign || !self.is_own_term(cx.books, seal.term))
            && match cx.books.outcome(&transfer.id, cx.archive) {
                Some((decided, status, _)) => {
                    transfer.is_superseded_by(&decided, &status)
                        && !cx.books.has_recorded_superseded(transfer, cx.archive)
                }
                None => !cx.books.bars(&transfer.id, cx.archive),
            }
    }

    /// Whether `term` is one of this cluster's. Those that are restored from one backup share their epoch and
    /// their secret, but each begins at a random term.
    fn is_own_term(&self, books: &Books, term: Term) -> bool {
        let epoch = self.term >> EPOCH_SHIFT;
        let is_too_old_to_tell = || books.leaders().next().is_some_and(|(first, _)| term < first);
        term >> EPOCH_SHIFT == epoch
            && (epoch == 0
                || (self.term..self.term + UNSEEN_TERMS_MAX).contains(&term)
                || books.leaders().any(|(listed, _)| listed == term)
                || is_too_old_to_tell())
    }

    /// Goes on with an inquiry, now that this is known to have been the leader when it was made.
    pub fn inquire(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        keys: KeyRules,
        inquiry: Inquiry,
    ) -> Need {
        let Inquiry { id, mut watcher } = inquiry;
        if let Some(outcome) = cx.books.outcome(&id, cx.archive) {
            if tell_outcome(cx, peers, &mut watcher, &outcome) == Wait::Keep {
                let legs = outcome.2.iter().map(|part| known_status(peers, part).ok());
                self.attach(id, true, Some(watcher))
                    .set_split(SplitProgress::resume(&outcome.0, legs));
            }
            return Need::Nothing;
        }
        // A debit that the books do not know is past the retention, and has lost its details.
        let Some(entry) = self.entries.get(&id).filter(|entry| !entry.debited) else {
            return self.inquire_of_unknown(cx, keys, id, watcher);
        };
        if let Some(transfer) = entry.tentative(&id)
            && let seal = self.seal(&watcher, &transfer, entry.depends_on())
            && let news = tentative(seal, entry.depends_on(), entry.opening())
            && watcher.tell(cx, &transfer, &news) == Wait::Done
        {
            return Need::Nothing;
        }
        self.open(id, Some(watcher));
        Need::Commit
    }

    fn inquire_of_unknown(
        &mut self,
        cx: &mut Context,
        keys: KeyRules,
        id: TransferId,
        mut watcher: Watcher,
    ) -> Need {
        let verdict = match watcher.interest() {
            Interest::Resender(..) => keys.check_new(cx.books, cx.archive, &id),
            // The horizon has passed it meanwhile, so it must be asked of the shelf.
            Interest::None if cx.books.is_shelved(&id) => Err(Refusal::Undecided),
            Interest::None if cx.books.can_recall(&id) => Ok(()),
            Interest::Sender | Interest::Ticket(_) | Interest::None => {
                keys.check_unexpired(cx.books, cx.archive, &id)
            }
        };
        match verdict.map(|()| watcher.interest()) {
            Err(refusal) => cx.answer(watcher.caller, Err(refusal)),
            Ok(Interest::None | Interest::Sender) => {
                cx.answer(watcher.caller, Err(Refusal::NotFound))
            }
            Ok(Interest::Ticket(ticket)) if planted::bug("no-tombstone") => {
                let lost = Status::Reverted { reason: Reason::LeaderLost, cause: None };
                watcher.tell(cx, &ticket.transfer.clone(), &lost.into());
            }
            // The attempt died with an earlier leader. That is committed before it is told.
            Ok(Interest::Ticket(ticket)) => {
                let cause = ticket.seal.funder.clone().filter(|funder| is_lost(cx, funder));
                let revert = Op::Revert(ticket.transfer.clone(), Reason::LeaderLost, cause);
                self.open(id, Some(watcher));
                return Need::Propose(revert);
            }
            Ok(&Interest::Resender(ref transfer, handling, ref after)) => {
                let (transfer, after) = (Transfer::clone(transfer), after.to_vec());
                watcher.set_interest(Interest::Sender);
                return Need::Admit(Submission { transfer, handling, after, sender: watcher });
            }
        }
        Need::Nothing
    }
}

/// Why a leg that pays a wallet of this shard has come straight back, of a transfer that has just been posted.
#[inline(always)]
fn returned_leg(cx: &Context, transfer: &Transfer, index: usize) -> Option<Reason> {
    if !rules::has_returnable_legs(transfer) {
        None
    } else if cx.books.has_bounds() {
        // The transfer has changed the room under its payees' ceilings, so only its events can tell.
        cx.books.outcome(&transfer.id, cx.archive)?.2[index].status.reason()
    } else {
        rules::returned_legs(cx.books, transfer).reason(index)
    }
}

#[inline(always)]
fn tentative(seal: Seal, depends_on: &[TransferId], opening: Option<Asset>) -> Answer {
    // An empty list is the usual one, and copying that would still be a call.
    let depends_on = if depends_on.is_empty() { Vec::new() } else { depends_on.to_vec() };
    let asset = opening.unwrap_or_default();
    Answer { seal: Some(seal), depends_on, asset, ..Status::Tentative.into() }
}

/// The status of a part that the books record, or else the shard that must be heard from first.
pub(crate) fn known_status(peers: &Peers, part: &PartOutcome) -> Result<Status, ShardId> {
    match part.receipt.filter(|_| !part.status.is_terminal()) {
        None => Ok(part.status.clone()),
        Some((peer, sequence)) => peers.get(peer).channel.status(sequence).ok_or(peer),
    }
}

/// Tells what the books record of a transfer.
fn tell_outcome(
    cx: &mut Context,
    peers: &Peers,
    watcher: &mut Watcher,
    (transfer, _, parts): &Outcome,
) -> Wait {
    watcher.recall_downgrade(cx, &transfer.id);
    let known = parts.iter().map(|part| known_status(peers, part));
    let mut doubted = known.clone().filter_map(Result::err).peekable();
    if doubted.peek().is_some() {
        // Only a payee's shard can end this doubt, and the caller did not ask to wait for it.
        if watcher.awaits_only_debit_of(transfer)
            && let Some(peer) = doubted.find(|&peer| peers.is_absent(cx.now, peer))
        {
            cx.answer(watcher.caller, Err(Refusal::PayeeUnreachable(peer)));
            return Wait::Done;
        }
        return Wait::Keep;
    }
    let wait = watcher.tell(cx, transfer, &Answer::of_parts(known.flatten()));
    if wait == Wait::Keep && watcher.is_told() {
        // A resend has what it asked for. If it stayed, the retries of payments to a dead
        // shard would use up the budget that every ticket needs.
        cx.answer(watcher.caller, Err(Refusal::Undecided));
        return Wait::Done;
    }
    wait
}

/// Whether a lookup of `id` needs the shelf. An active hold is in the books, however old its key.
pub(crate) fn is_only_on_shelf(books: &Books, id: &TransferId) -> bool {
    (books.is_shelved(id) || books.closed_shelf_of(id).is_some()) && books.hold(id).is_none()
}

/// Answers such a lookup from the `events` of its ID.
pub(crate) fn answer_recalled(
    cx: &mut Context,
    peers: &Peers,
    events: &Recalled,
    (caller, id, wait): (Caller, &TransferId, Tier),
) {
    let cx = &mut cx.with_archive(events);
    let Some(outcome) = cx.books.outcome(id, events) else {
        let refusal = if cx.books.can_recall(id) { Refusal::NotFound } else { Refusal::Expired };
        return cx.answer(caller, Err(refusal));
    };
    let mut watcher = Watcher::new(cx.now, caller, wait, Interest::None);
    if tell_outcome(cx, peers, &mut watcher, &outcome) == Wait::Keep {
        cx.answer(caller, Err(Refusal::Undecided));
    }
}

/// Answers a ticket whose ID a later request has decided.
fn answer_superseded(cx: &mut Context, caller: Caller, transfer: Transfer) -> Need {
    // A hold keeps its ID beyond the retention, where the books neither find a revert nor record one.
    if !cx.books.knows(&transfer.id, cx.archive) {
        cx.answer(caller, Err(Refusal::Expired));
        return Need::Nothing;
    }
    if !cx.books.has_recorded_superseded(&transfer, cx.archive) {
        cx.answer(caller, Err(Refusal::Undecided));
        return Need::Supersede(transfer);
    }
    let status = Status::Reverted { reason: Reason::Superseded, cause: None };
    let asset = cx.books.asset_of(&transfer);
    let answer = Answer { transfer: Some(Box::new(transfer)), asset, ..status.into() };
    cx.answer(caller, Ok(Reply::Answer(answer)));
    Need::Nothing
}

fn count_revert(counters: &mut Counters, transfer: &Transfer, reason: Reason) {
    counters.reverted_value = counters.reverted_value.saturating_add(transfer.amount.0);
    if matches!(reason, Reason::LeaderLost | Reason::Superseded) {
        counters.reverted_roots += 1;
    } else {
        counters.reverted_dependents += 1;
    }
}

/// Whether a transfer that an earlier leader accepted is known to have moved no money.
fn is_lost(cx: &Context, id: &TransferId) -> bool {
    match cx.books.outcome(id, cx.archive) {
        Some((_, Status::Reverted { .. } | Status::Rejected(_), _)) => true,
        Some((
            _,
            Status::Tentative
            | Status::Debited
            | Status::Completed
            | Status::Refunded(_)
            | Status::PartlyRefunded(_),
            _,
        )) => false,
        None => !cx.books.bars(id, cx.archive),
    }
}
