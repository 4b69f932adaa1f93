//! What a client is told about a transfer.

use tollgate_ledger::{
    Asset, HoldState, Leg, PartId, ShardId, Status, Tier, Transfer, TransferId, WalletId,
};
use tollgate_wire::{Answer, Cap, Ticket};

use crate::Error;

/// How far a transfer has got.
#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    /// The transfer.
    pub transfer: Transfer,
    /// The asset that it moves. A payment or a hold is in that of its payer.
    pub asset: Asset,
    /// Its status. A hold that was granted stays `Completed`, and [`Self::hold`] says how it stands.
    pub status: Status,
    /// The tier that it was acknowledged at. For a lookup, the highest that its status satisfies,
    /// but instant if it was reverted.
    pub tier: Tier,
    /// The cap that moved it from instant to fast.
    pub downgraded: Option<Cap>,
    /// Present while it is tentative. Keep it until the status is another.
    pub ticket: Option<Ticket>,
    /// While it is tentative: the shard that accepted it, whose terms the ticket's is one of.
    pub shard: Option<ShardId>,
    /// While it is tentative: the transfers whose pending value it spent.
    pub depends_on: Vec<TransferId>,
    /// Whether the client sent it again before its first answer, in doubt about an earlier sending.
    /// That answer may then be about either sending, and is never tentative.
    pub resent: bool,
    /// If it is an authorisation that was granted: what has become of the hold.
    pub hold: Option<Box<HoldState>>,
    /// The status of each leg of a split, or none if each has that of the whole. See [`Self::legs`].
    pub leg_statuses: Box<[Status]>,
}

impl Outcome {
    /// Notes which shard has answered.
    pub(crate) fn on(self, shard: ShardId) -> Self {
        Self { shard: self.ticket.is_some().then_some(shard), ..self }
    }

    pub(crate) fn new(transfer: Transfer, tier: Tier, mut answer: Answer) -> Self {
        // A member's record says more than was sent.
        let transfer =
            answer.transfer.take_if(|it| it.membership().is_some()).map_or(transfer, |it| *it);
        let Answer { status, downgraded, seal, depends_on, legs: leg_statuses, hold, .. } = answer;
        let seal = seal.filter(|_| status == Status::Tentative);
        let ticket = seal.map(|seal| Ticket { transfer: transfer.clone(), seal });
        Self {
            asset: answer.asset.named().unwrap_or(transfer.asset()),
            transfer,
            status,
            tier,
            downgraded,
            ticket,
            shard: None,
            depends_on,
            resent: false,
            hold,
            leg_statuses,
        }
    }

    /// The transfer whose failure undid this one: one whose pending value it spent, or a member of its group.
    pub fn cause(&self) -> Option<&TransferId> {
        self.status.cause().or(self.transfer.culprit())
    }

    /// Each leg of a split, with its ID and its status.
    pub fn legs(&self) -> impl Iterator<Item = (PartId, Leg, &Status)> {
        (0..).zip(self.transfer.legs()).map(|(index, &leg)| {
            let id = PartId { transfer: self.transfer.id.clone(), leg: Some(index) };
            (id, leg, self.status_of(index.into()))
        })
    }

    /// The outcome of one leg alone, if there is such a leg. Given none, it is that of the whole.
    pub fn into_part(self, leg: Option<u8>) -> Option<Self> {
        let Some(index) = leg.map(usize::from) else { return Some(self) };
        self.transfer.legs().get(index)?;
        let (transfer, status) =
            (self.transfer.part(index).into_owned(), self.status_of(index).clone());
        Some(Self { transfer, status, leg_statuses: Box::default(), ..self })
    }

    /// The payees whose money is still on its way.
    pub fn unpaid(&self) -> impl Iterator<Item = WalletId> {
        let payees = self.transfer.payees().enumerate();
        payees.filter(|(index, _)| !self.status_of(*index).is_terminal()).map(|(_, payee)| payee)
    }

    fn status_of(&self, part: usize) -> &Status {
        self.leg_statuses.get(part).unwrap_or(&self.status)
    }

    /// The outcome in the answer to a lookup, which names the transfer itself.
    pub fn of_lookup(mut answer: Answer) -> Option<Self> {
        let transfer = answer.transfer.take()?;
        let tier = match answer.status {
            // Nothing else can be, and "safe, reverted" would read as a broken promise.
            Status::Reverted { .. } => Tier::Instant,
            _ => Tier::ALL.into_iter().rfind(|&tier| answer.status.satisfies(tier))?,
        };
        Some(Self::new(*transfer, tier, answer))
    }
}

/// An answer that is news about a transfer. It becomes a [`Progress`] by copying the transfer.
#[derive(Debug)]
pub struct News<'a> {
    pub transfer: &'a Transfer,
    pub answer: Answer,
    /// The shard that has answered.
    pub shard: ShardId,
    /// See [`Outcome::tier`].
    pub tier: Tier,
    /// See [`Outcome::resent`].
    pub resent: bool,
    /// Whether it is the acknowledgment.
    pub is_first: bool,
}

impl From<News<'_>> for Outcome {
    fn from(News { transfer, answer, shard, tier, resent, .. }: News<'_>) -> Self {
        Self { resent, ..Self::new(transfer.clone(), tier, answer).on(shard) }
    }
}

impl From<News<'_>> for Progress {
    fn from(news: News<'_>) -> Self {
        if news.is_first { Self::Acknowledged(news.into()) } else { Self::Advanced(news.into()) }
    }
}

/// News of a submitted transfer. Each status is further along than the one before.
#[derive(Clone, Debug, PartialEq)]
pub enum Progress {
    /// The first answer, which may already be terminal.
    Acknowledged(Outcome),
    /// A later status.
    Advanced(Outcome),
    /// There will be no answer. After an acknowledgment only a lasting refusal does this, such as
    /// that of a revoked token.
    Failed(Error),
}

impl Progress {
    /// Whether nothing follows this.
    pub fn is_last(&self) -> bool {
        self.is_last_at(Tier::Safe)
    }

    /// The same for a client that [follows transfers until](crate::Options::follow_until) `tier`.
    pub fn is_last_at(&self, tier: Tier) -> bool {
        match self {
            Self::Acknowledged(outcome) | Self::Advanced(outcome) => outcome.status.satisfies(tier),
            Self::Failed(_) => true,
        }
    }

    /// The outcome or the error.
    pub fn into_result(self) -> Result<Outcome, Error> {
        match self {
            Self::Acknowledged(outcome) | Self::Advanced(outcome) => Ok(outcome),
            Self::Failed(error) => Err(error),
        }
    }
}
