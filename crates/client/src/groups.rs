//! Groups: transfers and holds that are accepted together, in order, or not at all.

use futures::future::{join_all, try_join_all};
use tollgate_ledger::{Cap, Tier, Transfer};
use tollgate_wire::{Answer, Member, Refusal, Reply, Request};

use crate::{Client, Conflict, Effect, Error, ErrorKind, Outcome};

/// One member of a group that has been decided.
#[derive(Clone, Debug)]
pub struct Decided {
    /// It names its group, so to send it again only asks about it, and can never pay it alone.
    pub transfer: Transfer,
    /// The tier that it is to get, which is never instant.
    pub tier: Tier,
    /// Present if it asked to be instant.
    pub downgraded: Option<Cap>,
    answer: Option<Answer>,
}

impl Decided {
    /// Its outcome, if that was known to have reached its tier when the group was decided.
    pub fn outcome(&self) -> Option<Outcome> {
        let answer = self.answer.as_ref().filter(|it| it.status.satisfies(self.tier))?;
        Some(self.complete(Outcome::new(self.transfer.clone(), self.tier, answer.clone())))
    }

    /// Adds what the group's request knows to an outcome that it was asked about alone.
    fn complete(&self, outcome: Outcome) -> Outcome {
        Outcome { downgraded: self.downgraded, resent: false, ..outcome }
    }
}

impl Client {
    /// Makes up to 16 payments and holds whose payers are of one family: all of them, in order, or none.
    /// Gives each member's outcome once it has reached its tier.
    ///
    /// Either every member is rejected, or none is. A payee of another family may still return its
    /// member. After an error, send the same group again: that never pays twice.
    pub async fn group(&self, members: Vec<Member>) -> Result<Vec<Outcome>, Error> {
        let follow = async |member: Decided| match member.outcome() {
            Some(outcome) => Ok(outcome),
            None => self
                .submit_for_acknowledgment(member.transfer.clone(), member.tier, false, Vec::new())
                .await
                .map(|outcome| member.complete(outcome))
                .map_err(|error| Error { effect: Effect::Unknown, ..error }),
        };
        try_join_all(self.decide_group(members).await?.into_iter().map(follow)).await
    }

    /// If `error` refuses this group as a conflict, [looks up](Self::explain_conflict) a transfer that has the
    /// ID of one of its members, and is not that member.
    pub async fn explain_group_conflict(
        &self,
        group: &[Member],
        error: &Error,
    ) -> Option<Conflict> {
        error.refusal().filter(|it| **it == Refusal::Conflict)?;
        let explain = async |member: Transfer| {
            let conflict = self.explain_conflict(&member.id, error).await?;
            Some((member.repeats(&conflict.existing.transfer), conflict))
        };
        let found = join_all(Member::joined(group).map(explain)).await.into_iter().flatten();
        // If all that exist are alike, they were members of a group that went on differently.
        found.min_by_key(|(is_alike, _)| *is_alike).map(|(_, conflict)| conflict)
    }

    /// The first half of [`group`](Self::group), which ends when the decision has committed. It waits for
    /// no payee's shard.
    pub async fn decide_group(&self, members: Vec<Member>) -> Result<Vec<Decided>, Error> {
        if let Some(flaw) = Member::flaw_of(&members) {
            let kind = ErrorKind::Refused(Refusal::Invalid(flaw));
            return Err(Error { kind, effect: Effect::None });
        }
        let unanswered = |(transfer, member): (Transfer, &Member)| {
            let asked = if transfer.is_hold() { Tier::Safe } else { member.tier };
            let downgraded = (asked == Tier::Instant).then_some(Cap::Group);
            Decided { transfer, tier: asked.max(Tier::Fast), downgraded, answer: None }
        };
        let mut decided = Vec::from_iter(Member::joined(&members).zip(&members).map(unanswered));
        let shard = self.shard_of(members[0].transfer.id.wallet);
        match self.ask(shard, Request::Group(members)).await? {
            Reply::Group(answers) if answers.len() == decided.len() => {
                decided.iter_mut().zip(answers).for_each(|(it, answer)| it.answer = answer);
                Ok(decided)
            }
            _ => Err(Error::wrong_reply()),
        }
    }
}
