//! Why a request has no answer, and what it may have done all the same.

use std::time::Duration;

use tollgate_wire::Refusal;

/// A request that was not answered.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{kind}")]
pub struct Error {
    /// What went wrong.
    pub kind: ErrorKind,
    /// Whether the request may have been carried out.
    pub effect: Effect,
}

/// What went wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ErrorKind {
    /// The cluster said no.
    #[error(transparent)]
    Refused(Refusal),
    /// A replica had the request, and time ran out.
    #[error("there was no answer before the deadline; ask again under the same ID")]
    Deadline,
    /// Nobody who could answer was reached.
    #[error("{0}")]
    Unreachable(String),
    /// This client already has as many requests under way for the shard as it may, and did not send this one.
    #[error("too many requests are waiting for this shard; try again shortly")]
    Backlog,
    /// The other end is of another version or another cluster.
    #[error("{0}")]
    Mismatch(String),
    /// The request was about a whole shard, which has since become two. [`Client::current`](crate::Client::current)
    /// knows both.
    #[error("the shards have been doubled meanwhile; try again")]
    Resharded,
    /// The URL, the cluster file or the options cannot work.
    #[error("{0}")]
    Config(String),
    /// The runtime that the client was made on has shut down.
    #[error("the client has shut down")]
    Closed,
}

/// What a failed request did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Surely nothing: each time that it was sent, it was refused.
    None,
    /// It may have been carried out, or may be yet.
    Unknown,
}

impl Error {
    /// Of the errors of several replicas. A refusal says more than one that is down, or cannot judge a token.
    ///
    /// # Panics
    /// If there are none.
    pub fn most_telling(errors: impl IntoIterator<Item = Self>) -> Self {
        let rank = |it: &Self| {
            it.refusal().is_some_and(|it| *it != Refusal::Undecided) || it.is_of_version()
        };
        errors.into_iter().max_by_key(rank).expect("there are replicas")
    }

    /// Whether a replica has turned this program away as too old or too new.
    pub fn is_of_version(&self) -> bool {
        let advice = tollgate_wire::upgrade::GREETING_ADVICE;
        matches!(&self.kind, ErrorKind::Mismatch(why) if why.ends_with(advice))
    }

    /// Whether the token is unknown, or may not do this.
    pub fn is_about_token(&self) -> bool {
        matches!(
            self.refusal(),
            Some(Refusal::Unauthenticated | Refusal::Forbidden(_) | Refusal::OutOfRange(_))
        )
    }

    pub(crate) fn refused(refusal: Refusal) -> Self {
        Self { kind: ErrorKind::Refused(refusal), effect: Effect::None }
    }

    pub(crate) fn unknown(kind: ErrorKind) -> Self {
        Self { kind, effect: Effect::Unknown }
    }

    pub(crate) fn backlog() -> Self {
        Self { kind: ErrorKind::Backlog, effect: Effect::None }
    }

    pub(crate) fn config(flaw: impl ToString) -> Self {
        Self { kind: ErrorKind::Config(flaw.to_string()), effect: Effect::None }
    }

    pub(crate) fn wrong_reply() -> Self {
        Self::unknown(ErrorKind::Mismatch("a replica's reply does not fit the request".into()))
    }

    /// The cluster's refusal, if that is what this is.
    pub fn refusal(&self) -> Option<&Refusal> {
        match &self.kind {
            ErrorKind::Refused(refusal) => Some(refusal),
            _ => None,
        }
    }

    /// How long to wait before trying again. None if waiting will not help.
    pub fn retry_after(&self) -> Option<Duration> {
        let wait_ms = match &self.kind {
            ErrorKind::Refused(Refusal::Capped(_) | Refusal::FundsReserved) => 50,
            ErrorKind::Refused(
                Refusal::Overloaded | Refusal::Undecided | Refusal::FundsPending(None),
            )
            | ErrorKind::Refused(Refusal::NotLeader(_) | Refusal::Deposed(_)) => 100,
            ErrorKind::Refused(Refusal::WindowFull | Refusal::FundsPending(Some(_)))
            | ErrorKind::Backlog => 500,
            ErrorKind::Refused(Refusal::PayeeUnreachable(_) | Refusal::Store(_))
            | ErrorKind::Deadline
            | ErrorKind::Unreachable(_) => 1_000,
            _ => return None,
        };
        Some(Duration::from_millis(wait_ms))
    }
}
