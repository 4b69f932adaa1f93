//! A client that waits to hear of a transfer, and what it is told.

use std::time::{Duration, Instant};

use tollgate_ledger::{Kind, Status, Tier, Transfer, TransferId};
use tollgate_speculation::Cap;
use tollgate_wire::{Answer, Refusal, Reply, Ticket};

use crate::{Caller, Context, Haste, budgets::Permit, request::PATIENCE};

/// How long an acknowledged transfer is followed before its client is told to ask again.
const FOLLOW_UP: Duration = Duration::from_secs(10);
/// The same for one in escrow, while the in-flight table is crowded. That outlasts a healthy shard's credit.
const FOLLOW_UP_CROWDED: Duration = Duration::from_millis(500);

/// A new transfer and its first sender, whose `wait` is the tier that it is to get.
pub(crate) struct Submission {
    pub transfer: Transfer,
    pub downgrade: bool,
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

    /// The ID is somebody else's, so the sender can only ask what has become of it.
    pub fn into_resend(self) -> Inquiry {
        let Self { transfer, downgrade, after, sender } = self;
        let id = transfer.id.clone();
        let interest = Interest::Resender(Box::new(transfer), downgrade, after.into());
        // It will hear of another decision, which names no downgrade.
        let wait = if sender.downgraded.is_some() { Tier::Instant } else { sender.wait };
        Inquiry { id, watcher: Watcher { interest, wait, downgraded: None, ..sender } }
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
        self.watcher.permit = Some(Box::new(permit));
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
    pub interest: Interest,
    /// Whether it has had its first answer. Only senders stay after that.
    told: bool,
    /// Held by all but a transfer's first sender, for as long as they wait.
    permit: Option<Box<Permit>>,
}

/// What a client says the ID stands for.
pub(crate) enum Interest {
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

    pub fn is_told(&self) -> bool {
        self.told
    }

    /// Whether it has waited so long that it should ask again. If its debit `is_in_the_way`, a first
    /// sender soon makes room for new transfers. It comes back under a budget of its own.
    pub fn is_overdue(&self, now: Instant, is_in_the_way: bool) -> bool {
        let patience = if is_in_the_way && self.permit.is_none() {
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
        self.wait == Tier::Instant && matches!(self.interest, Interest::Resender(_, true, _))
    }

    /// Takes the downgrade of a decided ID from the books.
    pub fn recall_downgrade(&mut self, cx: &Context, id: &TransferId) {
        if self.inherits_downgrade() {
            self.downgraded = cx.books.downgraded(id, cx.archive);
        }
    }

    /// Tells what it is waiting to hear of this, if anything.
    pub fn tell(&mut self, cx: &mut Context, transfer: &Transfer, news: &Answer) -> Wait {
        let (status, mut looked_up, mut hold) = (&news.status, None, None);
        match &self.interest {
            // An uncommitted transfer may yet be lost, and leave the ID to this one.
            Interest::Resender(other, ..) if **other != *transfer => {
                if news.status == Status::Tentative {
                    return Wait::Keep;
                }
                cx.answer(self.caller, Err(Refusal::Conflict));
                return Wait::Done;
            }
            // Its revert must be committed first, which `lookup` sees to when it is shown again.
            Interest::Ticket(ticket)
                if ticket.transfer.is_superseded_by(transfer, &news.status) =>
            {
                cx.answer(self.caller, Err(Refusal::Undecided));
                return Wait::Done;
            }
            Interest::Ticket(ticket) if ticket.transfer != *transfer => return Wait::Keep,
            Interest::Ticket(_) | Interest::None => looked_up = Some(Box::new(transfer.clone())),
            Interest::Sender | Interest::Resender(..) => {}
        }
        if !status.satisfies(self.wait) {
            return Wait::Keep;
        }
        if matches!(self.interest, Interest::Sender) && !self.told {
            cx.counters.latency[self.wait as usize]
                .record((cx.now - self.since).as_micros() as u64);
        }
        if transfer.is_hold() {
            hold = cx.books.hold_state(&transfer.id, cx.archive).map(Box::new);
        }
        let follows = matches!(self.interest, Interest::Sender | Interest::Resender(..));
        let stays = follows && !status.is_terminal();
        let haste = if self.told && status.reason().is_none() { Haste::Soon } else { Haste::Now };
        let answer =
            || Answer { downgraded: self.downgraded, transfer: looked_up, hold, ..copy(news) };
        cx.respond_with(self.caller, haste, || Ok(Reply::Answer(answer())));
        self.told = true;
        if stays { Wait::Keep } else { Wait::Done }
    }

    /// Whether it asks about this very transfer, and would be content to hear of its debit.
    pub fn awaits_only_debit_of(&self, transfer: &Transfer) -> bool {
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

    pub fn awaits(&self, tier: Tier) -> bool {
        !self.told && self.wait >= tier
    }
}

/// A clone that is cheap for the usual answer, whose lists are empty.
#[inline(always)]
fn copy(answer: &Answer) -> Answer {
    match answer {
        Answer { status, downgraded: None, seal, depends_on, transfer: None, legs, hold: None }
            if depends_on.is_empty() && legs.is_empty() =>
        {
            Answer { seal: seal.clone(), ..status.clone().into() }
        }
        _ => answer.clone(),
    }
}
