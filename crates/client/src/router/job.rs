//! One order from its arrival to its last report: what to send next, and what each answer means.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_ledger::{Kind, ShardId, Status, Tier};
use tollgate_wire::{Answer, Cap, Refusal, Request, Seal, Seat, Ticket, Token, Trial};

use super::Tag;
use crate::{Effect, Error, ErrorKind, News};

/// A request, and how to go about it.
#[derive(Clone, Debug)]
pub struct Order {
    /// What to ask. A `Submit` is followed until its status is terminal.
    pub request: Request,
    /// Whom to ask.
    pub route: Route,
    /// On whose authority.
    pub token: Option<Arc<Token>>,
    /// How long the first answer may take.
    pub deadline: Duration,
}

/// Whom an [`Order`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Whoever leads. If it says to back off, so is the caller told.
    Leader,
    /// Whoever leads. If it says to back off, the router does.
    LeaderPatiently,
    /// Like `Leader`, but an earlier order for the same transfer may still have an effect.
    LeaderAgain,
    /// This replica, once.
    Seat(Seat),
}

#[derive(Debug)]
pub(super) struct Job {
    pub tag: Tag,
    /// Its place among all orders. Jobs are sent again in this order, since a transfer may spend
    /// what an earlier one brings.
    pub arrival: u64,
    pub order: Order,
    /// None once a transfer is acknowledged.
    pub expires: Option<Instant>,
    /// The sending that is awaited. Responses to earlier ones are ignored.
    pub flight: Option<Flight>,
    /// Whether an earlier sending may have had an effect.
    pub in_doubt: bool,
    /// Whether a sending was lost with its leader or its connection, rather than only put off.
    pub has_lost_answer: bool,
    /// The shard whose silence kept the last sending from being decided.
    pub awaited_shard: Option<ShardId>,
    told: Option<Told>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Flight {
    pub seat: Seat,
    pub number: u64,
    /// Whether it was a lookup by ticket, which has only one answer.
    pub by_ticket: bool,
}

/// What the caller has been told of a transfer.
#[derive(Clone, Debug)]
struct Told {
    tier: Tier,
    downgraded: Option<Cap>,
    seal: Option<Seal>,
    debited: bool,
    resent: bool,
}

impl Job {
    pub fn new(tag: Tag, arrival: u64, order: Order, now: Instant) -> Self {
        let expires = now.checked_add(order.deadline);
        Self {
            tag,
            arrival,
            in_doubt: order.route == Route::LeaderAgain,
            order,
            expires,
            flight: None,
            has_lost_answer: false,
            awaited_shard: None,
            told: None,
        }
    }

    pub fn is_transfer(&self) -> bool {
        matches!(self.order.request, Request::Submit { .. })
    }

    fn is_on_trial(&self) -> bool {
        let Request::Submit { transfer, after, .. } = &self.order.request else { return false };
        !self.is_acknowledged() && Trial::of(&transfer.id, after).is_some()
    }

    pub fn is_acknowledged(&self) -> bool {
        self.told.is_some()
    }

    pub fn is_debited(&self) -> bool {
        self.told.as_ref().is_some_and(|told| told.debited)
    }

    pub fn is_for_leader(&self) -> bool {
        !matches!(self.order.route, Route::Seat(_))
    }

    pub fn is_change(&self) -> bool {
        self.is_for_leader() && self.order.request.is_asked_twice()
    }

    /// Whether a healthy leader would answer at once. A read of the feed waits for news.
    pub fn is_urgent(&self) -> bool {
        self.is_for_leader() && !matches!(self.order.request, Request::Feed { .. })
    }

    pub fn has_ticket(&self) -> bool {
        self.told.as_ref().is_some_and(|told| told.seal.is_some())
    }

    /// What to send now.
    pub fn request(&self, looks_up_debits: bool) -> Request {
        let (Request::Submit { transfer, .. }, Some(told)) = (&self.order.request, &self.told)
        else {
            return self.order.request.clone();
        };
        let transfer = transfer.clone();
        match told.seal.clone() {
            // Sending it again could start a second attempt, and hide the first one's revert.
            Some(seal) => Request::Lookup {
                id: transfer.id.clone(),
                ticket: Some(Box::new(Ticket { transfer, seal })),
                wait: Tier::Safe,
            },
            None if looks_up_debits => {
                Request::Lookup { id: transfer.id, ticket: None, wait: Tier::Safe }
            }
            // The debit is committed, so this only asks. A lookup would need the read scope.
            None => Request::Submit {
                transfer,
                tier: Tier::Safe,
                handling: false.into(),
                after: Vec::new(),
            },
        }
    }

    /// What is news in an answer about this transfer.
    #[inline]
    pub fn news(&mut self, shard: ShardId, mut answer: Answer) -> Option<Result<News<'_>, Error>> {
        let Request::Submit { transfer, tier, .. } = &mut self.order.request else { return None };
        let debited = answer.status != Status::Tentative;
        let Some(told) = &mut self.told else {
            let tier = match transfer.kind {
                Kind::Issue | Kind::Redemption | Kind::Hold { .. } => Tier::Safe,
                Kind::Payment(_) | Kind::Split if answer.downgraded.is_some() => Tier::Fast,
                Kind::Payment(_) | Kind::Split => *tier,
            };
            let seal = answer.seal.clone().filter(|_| !debited);
            if !debited && seal.is_none() {
                return Some(Err(Error::wrong_reply()));
            }
            // If this attempt were lost, the earlier sending could still pay under a later leader.
            if !debited && self.in_doubt && !planted::bug("ticket-despite-doubt") {
                return None;
            }
            // Its leader says how much it pays, and its ticket is for that amount.
            if let Some(narrowed) = answer.transfer.take_if(|it| it.up_to().is_some()) {
                transfer.amount = narrowed.amount;
            }
            let resent = self.in_doubt;
            self.told = Some(Told { tier, downgraded: answer.downgraded, seal, debited, resent });
            (self.expires, self.in_doubt) = (None, true);
            return Some(Ok(News { transfer, answer, shard, tier, resent, is_first: true }));
        };
        if !answer.status.is_terminal() && (told.debited || !debited) {
            return None;
        }
        told.debited = true;
        let answer = Answer { downgraded: told.downgraded, ..answer };
        Some(Ok(News {
            transfer,
            answer,
            shard,
            tier: told.tier,
            resent: told.resent,
            is_first: false,
        }))
    }

    /// Takes a refusal of the present sending, and gives the error unless it is worth another.
    /// A router that `fails_fast` does not wait for a shard that is down.
    pub fn refused(&mut self, refusal: Refusal, fails_fast: bool) -> Option<Error> {
        self.in_doubt |= matches!(
            refusal,
            Refusal::Deposed(_) | Refusal::Undecided | Refusal::PayeeUnreachable(_)
        );
        // An earlier order may have paid it, and nobody can tell any more.
        self.in_doubt |= matches!(refusal, Refusal::Expired | Refusal::UndatedKey);
        self.awaited_shard = if let Refusal::FundsPending(away) = refusal { away } else { None };
        let again = match refusal {
            Refusal::NotLeader(_) | Refusal::Deposed(_) | Refusal::Undecided => true,
            Refusal::PayeeUnreachable(_) => !fails_fast || self.is_acknowledged(),
            // The same terms would fail again. Only its caller can give it others.
            Refusal::FundsPending(_) if self.is_on_trial() => false,
            // In doubt, "back off" would leave the caller not knowing, with time left to find out.
            Refusal::Overloaded
            | Refusal::WindowFull
            | Refusal::FundsReserved
            | Refusal::FundsPending(_)
            | Refusal::Capped(_) => self.in_doubt || self.order.route == Route::LeaderPatiently,
            _ => false,
        };
        self.has_lost_answer |= matches!(refusal, Refusal::Deposed(_));
        // A leader keeps nothing of a freeze, or a change of bounds, that it puts off.
        let is_freeze = matches!(refusal, Refusal::StaleFreeze(_) | Refusal::StaleBounds(_));
        let in_doubt = if is_freeze { self.has_lost_answer } else { self.in_doubt };
        let effect = if in_doubt { Effect::Unknown } else { Effect::None };
        (!again || !self.is_for_leader())
            .then_some(Error { kind: ErrorKind::Refused(refusal), effect })
    }
}
