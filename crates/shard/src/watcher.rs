//! A client that waits to hear of a transfer, and what it is told.

use std::time::{Duration, Instant};

use tollgate_ledger::{Asset, HoldState, Kind, Reason, Status, Tier, Transfer, TransferId};
use tollgate_speculation::Cap;
use tollgate_wire::{Answer, Handling, Latency, Refusal, Reply, Ticket, Trial};

use crate::{Caller, Context, Haste, budgets::Permit, request::PATIENCE};

/// How long an acknowledged transfer is followed before its client is told to ask again.
const FOLLOW_UP: Duration = Duration::from_secs(10);
/// The same for one in escrow, while the in-flight table is crowded. That outlasts a healthy shard's credit.
const FOLLOW_UP_CROWDED: Duration = Duration::from_millis(500);

/// A new transfer and its first sender, whose `wait` is the tier that it is to get.
pub(crate) struct Submission {
    pub transfer: Transfer,
    pub handling: Handling,
    pub after: Vec<TransferId>,
    pub sender: Watcher,
}

impl Submission {
    /// Only a payment has a tier below safe.
    pub fn tier(transfer: &Transfer, asked: Tier) -> Tier {
        match transfer.kind {
            Kind::Payment(_) | Kind::Split => asked,
            Kind::Issue | Kind::Redemption | Kind::Hold { .. } => Tier::Safe,
        }
    }

    #[inline(always)]
    pub fn trial(&self) -> Option<Trial<'_>> {
        Trial::of(&self.transfer.id, &self.after)
    }

    /// The transfers whose money it may need.
    pub fn fundings(&self) -> &[TransferId] {
        if self.trial().is_some() { &[] } else { &self.after }
    }

    /// A copy that holds a member's place in its line. Its group answers the sender.
    pub fn copy_for_line(&self) -> Self {
        let sender = Watcher { joined: None, ..self.sender };
        Self { transfer: self.transfer.clone(), after: self.after.clone(), sender, ..*self }
    }

    /// The ID is somebody else's, so the sender can only ask what has become of it.
    pub fn into_resend(self) -> Inquiry {
        let Self { transfer, handling, after, sender } = self;
        let id = transfer.id.clone();
        let interest = Interest::Resender(Box::new(transfer), handling, after.into());
        // It will hear of another decision, which names no downgrade.
        let wait = if sender.downgraded.is_some() { Tier::Instant } else { sender.wait };
        let mut watcher = Watcher { wait, downgraded: None, ..sender };
        watcher.set_interest(interest);
        Inquiry { id, watcher }
    }
}

/// A question about an ID: a lookup, a ticket or a resend.
pub(crate) struct Inquiry {
    pub id: TransferId,
    pub watcher: Watcher,
}

impl Inquiry {
    /// Answers at once if the answer can never change. Otherwise it must wait for a read index.
    pub fn answer_if_terminal(&mut self, cx: &mut Context) -> Wait {
        let is_active_hold = |it: &Transfer| {
            it.is_hold()
                && cx.books.hold(&it.id).is_some()
                && !planted::bug("hold-read-without-index")
        };
        match cx.books.outcome(&self.id, cx.archive) {
            Some((transfer, status, parts))
                if (status.is_terminal() && !is_active_hold(&transfer))
                    || self.watcher.conflicts(&transfer) =>
            {
                self.watcher.recall_downgrade(cx, &self.id);
                let answer = Answer::of_parts(parts.into_iter().map(|part| part.status));
                self.watcher.tell(cx, &transfer, &answer);
                Wait::Done
            }
            Some(_) | None => Wait::Keep,
        }
    }

    pub fn with_permit(mut self, permit: Permit) -> Self {
        self.watcher.joined.get_or_insert_default().permit = Some(permit);
        self
    }
}

/// Whether a client waits for more.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wait {
    Keep,
    Done,
}

/// A client that wants to hear of a transfer.
pub(crate) struct Watcher {
    pub caller: Caller,
    pub since: Instant,
    /// The least status worth telling.
    pub wait: Tier,
    pub downgraded: Option<Cap>,
    /// Whether it has had its first answer. Only senders stay after that.
    told: bool,
    /// A transfer's first sender has none, which keeps what is in flight small.
    joined: Option<Box<Joined>>,
}

#[derive(Default)]
struct Joined {
    interest: Interest,
    /// Held by all but a transfer's first sender, for as long as they wait.
    permit: Option<Permit>,
}

/// What a client says the ID stands for.
#[derive(Default)]
pub(crate) enum Interest {
    /// It sent the transfer first.
    #[default]
    Sender,
    /// It sent this under an ID that was already known, with this `handling` and `after`.
    Resender(Box<Transfer>, Handling, Box<[TransferId]>),
    Ticket(Box<Ticket>),
    None,
}

impl Watcher {
    #[inline(always)]
    pub fn new(now: Instant, caller: Caller, wait: Tier, interest: Interest) -> Self {
        let is_sender = matches!(interest, Interest::Sender);
        let joined = (!is_sender).then(|| Box::new(Joined { interest, permit: None }));
        Self { caller, since: now, wait, downgraded: None, told: false, joined }
    }

    #[inline]
    pub fn interest(&self) -> &Interest {
        self.joined.as_ref().map_or(&Interest::Sender, |it| &it.interest)
    }

    pub fn set_interest(&mut self, interest: Interest) {
        self.joined.get_or_insert_default().interest = interest;
    }

    pub fn is_told(&self) -> bool {
        self.told
    }

    /// Whether it has waited so long that it should ask again. If its debit `is_in_the_way`, a first
    /// sender soon makes room for new transfers. It comes back under a budget of its own.
    pub fn is_overdue(&self, now: Instant, is_in_the_way: bool) -> bool {
        let patience = if is_in_the_way && self.joined.as_ref().is_none_or(|it| it.permit.is_none())
        {
            FOLLOW_UP_CROWDED
        } else if self.told {
            FOLLOW_UP
        } else {
            PATIENCE
        };
        now - self.since >= patience
    }

    /// Whether it has repeated an instant request that allows a downgrade. It is told the cap that
    /// the books record, because the answer that named it may have been lost.
    pub fn inherits_downgrade(&self) -> bool {
        self.wait == Tier::Instant
            && matches!(self.interest(), Interest::Resender(_, it, _) if it.downgrade)
    }

    /// Takes the downgrade of a decided ID from the books.
    pub fn recall_downgrade(&mut self, cx: &Context, id: &TransferId) {
        if self.inherits_downgrade() {
            self.downgraded = cx.books.downgraded(id, cx.archive);
        }
    }

    /// Tells what it is waiting to hear of this, if anything.
    pub fn tell(&mut self, cx: &mut Context, transfer: &Transfer, news: &Answer) -> Wait {
        self.tell_lazily(cx, transfer, &news.status, || news.clone())
    }

    /// The same, where `news` has this `status`, and is made only if it is told.
    #[inline(always)]
    pub fn tell_lazily(
        &mut self,
        cx: &mut Context,
        transfer: &Transfer,
        status: &Status,
        news: impl FnOnce() -> Answer,
    ) -> Wait {
        if self.joined.is_some()
            && let Some(wait) = self.tell_of_another(cx, transfer, status)
        {
            return wait;
        }
        if !status.satisfies(self.wait) {
            return Wait::Keep;
        }
        let follows = matches!(self.interest(), Interest::Sender | Interest::Resender(..));
        let haste = if self.told && status.reason().is_none() { Haste::Soon } else { Haste::Now };
        let (looked_up, hold) = if follows && !transfer.is_hold() && !is_amended(transfer) {
            (None, None)
        } else {
            particulars(cx, transfer, follows)
        };
        let asset = cx.books.has_assets().then(|| payers_asset(cx, transfer, status)).flatten();
        let answer = || {
            let news = news();
            let asset = asset.unwrap_or(news.asset);
            Answer { downgraded: self.downgraded, transfer: looked_up, hold, asset, ..news }
        };
        cx.respond_with(self.caller, haste, || Ok(Reply::Answer(answer())));
        self.told = true;
        if follows && !status.is_terminal() { Wait::Keep } else { Wait::Done }
    }

    /// Deals with news of `transfer`, if that is not the one that the client means by its ID.
    #[cold]
    fn tell_of_another(
        &self,
        cx: &mut Context,
        transfer: &Transfer,
        status: &Status,
    ) -> Option<Wait> {
        let refusal = match self.interest() {
            Interest::Resender(late, ..) if transfer.stands_for(late) => return None,
            // An uncommitted transfer may yet be lost, and leave the ID to this one.
            Interest::Resender(other, ..) if !other.repeats(transfer) => {
                if *status == Status::Tentative {
                    return Some(Wait::Keep);
                }
                Refusal::Conflict
            }
            // Its revert must be committed first, which `lookup` sees to when it is shown again.
            Interest::Ticket(ticket) if ticket.transfer.is_superseded_by(transfer, status) => {
                Refusal::Undecided
            }
            Interest::Ticket(ticket) if !ticket.transfer.is_attempt_at(transfer) => {
                return Some(Wait::Keep);
            }
            Interest::Sender | Interest::Resender(..) | Interest::Ticket(_) | Interest::None => {
                return None;
            }
        };
        cx.answer(self.caller, Err(refusal));
        Some(Wait::Done)
    }

    /// Whether it asks about this very transfer, and would be content to hear of its debit.
    pub fn awaits_only_debit_of(&self, transfer: &Transfer) -> bool {
        let is_same = match self.interest() {
            Interest::Resender(resent, ..) => resent.repeats(transfer),
            Interest::Ticket(ticket) => ticket.transfer.is_attempt_at(transfer),
            Interest::Sender | Interest::None => true,
        };
        is_same && self.wait < Tier::Safe
    }

    /// Whether it has sent another transfer under the ID of this one.
    fn conflicts(&self, transfer: &Transfer) -> bool {
        matches!(self.interest(), Interest::Resender(resent, ..) if !resent.repeats(transfer))
    }

    pub fn awaits(&self, tier: Tier) -> bool {
        !self.told && self.wait >= tier
    }
}

/// The `news` of a transfer, with all that a lookup would add.
pub(crate) fn full_answer(cx: &Context, transfer: &Transfer, news: Answer) -> Answer {
    let asset = payers_asset(cx, transfer, &news.status).unwrap_or(news.asset);
    let (transfer, hold) = particulars(cx, transfer, false);
    Answer { transfer, hold, asset, ..news }
}

/// Whether its leader may have added to what was sent: its place in a group, or the amount that it pays.
#[inline(always)]
fn is_amended(transfer: &Transfer) -> bool {
    transfer.membership().is_some() || transfer.up_to().is_some()
}

/// What an answer says beyond a status: the transfer, unless the client has sent all of it, and its hold.
#[cold]
fn particulars(
    cx: &Context,
    transfer: &Transfer,
    has_sent_it: bool,
) -> (Option<Box<Transfer>>, Option<Box<HoldState>>) {
    let hold = transfer.is_hold().then(|| cx.books.hold_state(&transfer.id, cx.archive));
    let is_known = has_sent_it && !is_amended(transfer);
    ((!is_known).then(|| Box::new(transfer.clone())), hold.flatten().map(Box::new))
}

/// The asset of a transfer that names none, if the books had its payer when they decided it.
#[inline(never)]
fn payers_asset(cx: &Context, transfer: &Transfer, status: &Status) -> Option<Asset> {
    let is_payers = !transfer.names_asset() && status.reason() != Some(Reason::UnknownPayer);
    cx.books.wallet(transfer.id.wallet).filter(|_| is_payers).map(|payer| payer.asset)
}

/// Counts how long senders have waited for their first answers. Those of one turn have waited alike, so
/// the last wait is remembered.
#[derive(Default)]
pub(crate) struct Stopwatch {
    span: Option<(Instant, Instant)>,
    wait_us: u64,
    bucket: usize,
}

impl Stopwatch {
    #[inline(always)]
    pub fn record(&mut self, cx: &mut Context, sender: &Watcher) {
        if self.span != Some((sender.since, cx.now)) {
            let wait_us = (cx.now - sender.since).as_micros() as u64;
            *self = Self {
                span: Some((sender.since, cx.now)),
                wait_us,
                bucket: Latency::bucket(wait_us),
            };
        }
        cx.counters.latency[sender.wait as usize].record_in(self.bucket, self.wait_us);
    }
}
