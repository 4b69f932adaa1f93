//! Errors, as RFC 9457 problems.

use std::{borrow::Cow, fmt};

use axum::{
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use tollgate_client::{self as client, ErrorKind};
use tollgate_ledger::{ShardId, TransferId};
use tollgate_wire::Refusal;
use utoipa::ToSchema;

use super::{Outcome, Text};

/// What went wrong, for programs. These never change their meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The body is not JSON.
    MalformedJson,
    /// A field or a parameter is missing, unknown or out of range.
    InvalidInput,
    /// The ticket was not given for this transfer by this cluster.
    InvalidTicket,
    /// The cursor was not given for this stream or history by this cluster.
    InvalidCursor,
    /// The cluster has a retention, and the key is not a UUIDv7, or is dated too far ahead.
    InvalidKey,
    /// The ID is older than the retention. It may or may not have been paid, and will not be now.
    Expired,
    /// The events after the cursor are older than the retention and are gone, or its shard has lost
    /// the event that it names.
    CursorExpired,
    /// Too many transfers or wallets in one request.
    BatchTooLarge,
    /// Too many bytes in one request.
    BodyTooLarge,
    /// The body did not arrive in time, or broke off.
    BodyIncomplete,
    /// No token, or one that is unknown or revoked.
    Unauthenticated,
    /// The token lacks the scope.
    Forbidden,
    /// A web page of another origin sent it.
    ForeignOrigin,
    /// No such transfer or wallet.
    NotFound,
    /// No such path.
    UnknownPath,
    /// The path does not take this method.
    MethodNotAllowed,
    /// The ID belongs to a transfer with another payee, amount or reference, or a wallet's version is old.
    Conflict,
    /// The wallet has a balance, or transfers under way, or is frozen.
    WalletNotEmpty,
    /// The wallet was closed, which is for good.
    WalletClosed,
    /// The wallet is open already, with another asset.
    AssetMismatch,
    /// A shard would have more wallets than the setting `wallets_max` or a server's memory allows.
    WalletLimit,
    /// The transfer would be rejected, but the cluster is recovering from a restore, so its key is unused.
    Recovering,
    /// A cap on instant transfers is reached, and the request forbade a downgrade.
    Capped,
    /// Too many transfers are waiting for the payee's shard.
    WindowFull,
    /// The funds are reserved by an instant transfer that is not decided.
    FundsReserved,
    /// The money for it may still arrive, or the payment that it refunds is not confirmed. Its key is unused, so send it again as it is.
    FundsPending,
    /// The gateway or a shard has too much to do.
    Overloaded,
    /// A shard cannot be reached, or did not answer in time.
    Unavailable,
}

impl Code {
    /// The HTTP status that goes with it.
    pub fn status(self) -> StatusCode {
        match self {
            Self::MalformedJson | Self::BodyIncomplete => StatusCode::BAD_REQUEST,
            Self::InvalidInput
            | Self::InvalidTicket
            | Self::InvalidCursor
            | Self::InvalidKey
            | Self::BatchTooLarge
            | Self::BodyTooLarge => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::Forbidden | Self::ForeignOrigin => StatusCode::FORBIDDEN,
            Self::NotFound | Self::UnknownPath => StatusCode::NOT_FOUND,
            Self::Expired | Self::CursorExpired => StatusCode::GONE,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::Conflict
            | Self::WalletNotEmpty
            | Self::WalletClosed
            | Self::AssetMismatch
            | Self::WalletLimit
            | Self::Recovering => StatusCode::CONFLICT,
            Self::Capped
            | Self::WindowFull
            | Self::FundsReserved
            | Self::FundsPending
            | Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// What a request that failed did. `none`: it surely moved no money, and never will, which says
/// nothing of an earlier request with the same key. `unknown`: the transfer may have happened or
/// may yet happen, so send it again with the same key. With `expired` or `invalid_key`, only your
/// own records can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    None,
    Unknown,
}

/// Why a request was not answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The HTTP status.
    pub status: u16,
    /// Its usual name.
    #[schema(value_type = String)]
    pub title: Cow<'static, str>,
    /// What went wrong, for programs.
    pub code: Code,
    /// What went wrong and what to do about it, for people.
    pub detail: String,
    /// Present whenever the request was meant to move money. For an opening, `none` means that it
    /// opened no wallet.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub effect: Option<Effect>,
    /// The transfer, if the request could be read.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub id: Option<Box<Text<TransferId>>>,
    /// With `capped`: which cap.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub cap: Option<Cow<'static, str>>,
    /// With `funds_pending`: the shard that does not answer, if there is one. No payment is rejected
    /// for lack of funds until every shard has said that it is sending the payer nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u16>)]
    pub shard: Option<ShardId>,
    /// With `conflict`: the transfer that has this ID, if the token has the `read` scope and the shard
    /// answers in time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub existing: Option<Box<Outcome>>,
    /// With the `conflict` of a closing: the number to send with it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub close_version: Option<std::num::NonZeroU64>,
}

impl Problem {
    /// A problem that says nothing about a transfer.
    pub fn new(code: Code, detail: impl fmt::Display) -> Self {
        // Details quote the input, and an answer must not be a way to have megabytes echoed.
        const DETAIL_CHARS_MAX: usize = 400;
        let status = code.status();
        Self {
            status: status.as_u16(),
            title: status.canonical_reason().unwrap_or_default().into(),
            code,
            detail: detail.to_string().chars().take(DETAIL_CHARS_MAX).collect(),
            effect: None,
            id: None,
            cap: None,
            shard: None,
            existing: None,
            close_version: None,
        }
    }

    /// Says that the request went no further than the gateway.
    pub(crate) fn without_effect(self) -> Self {
        Self { effect: Some(Effect::None), ..self }
    }

    /// The answer to a request whose task has ended with its runtime.
    pub(crate) fn stopping() -> Self {
        let problem = Self::new(Code::Unavailable, "the gateway is stopping");
        Self { effect: Some(Effect::Unknown), ..problem }
    }

    /// Why a freeze or a change of bounds failed. A conflict says so if this request is sure to have changed nothing.
    pub(crate) fn of_wallet_change(error: client::Error) -> Self {
        match (error.refusal(), error.effect) {
            (Some(Refusal::StaleFreeze(_) | Refusal::StaleBounds(_)), client::Effect::None) => {
                Self::from(error).without_effect()
            }
            _ => error.into(),
        }
    }

    /// Why the transfer `id` got no acknowledgment.
    pub(crate) fn of_transfer(id: TransferId, error: client::Error) -> Self {
        Self { id: Some(Box::new(Text(id))), ..Self::with_effect_of(error) }
    }

    /// Why a group got no decision. A conflict names one of its members.
    pub(crate) fn of_group(error: client::Error, conflict: Option<client::Conflict>) -> Self {
        let Some(conflict) = conflict else { return Self::with_effect_of(error) };
        let id = conflict.existing.transfer.id.clone();
        Self {
            detail: format!("nothing new was paid, because of {id}: {conflict}"),
            existing: Some(Box::new(conflict.existing.into())),
            ..Self::of_transfer(id, error)
        }
    }

    fn with_effect_of(error: client::Error) -> Self {
        let effect = match error.effect {
            client::Effect::None => Effect::None,
            client::Effect::Unknown => Effect::Unknown,
        };
        Self { effect: Some(effect), ..error.into() }
    }

    /// Like [`of_transfer`](Self::of_transfer), but a conflict shows the transfer that has the ID.
    pub(crate) async fn explained(
        caller: &client::Client,
        id: TransferId,
        error: client::Error,
    ) -> Self {
        let conflict = caller.explain_conflict(&id, &error).await;
        let mut problem = Self::of_transfer(id, error);
        if let Some(conflict) = conflict {
            problem.detail = conflict.to_string();
            problem.existing = Some(Box::new(conflict.existing.into()));
        }
        problem
    }

    /// Whether the same request may succeed a little later.
    pub fn is_transient(&self) -> bool {
        matches!(self.status, 429 | 503)
    }

    /// Whether the key is dated too far ahead, so that its shard may take the same request later.
    pub(crate) fn refuses_early_key(&self) -> bool {
        self.code == Code::InvalidKey && self.id.as_ref().is_some_and(|id| id.0.key.date_ms() > 0)
    }

    /// Whether it is about the caller's token, and so says nothing of what was asked.
    pub(crate) fn refuses_token(&self) -> bool {
        matches!(self.code, Code::Unauthenticated | Code::Forbidden)
    }
}

impl From<client::Error> for Problem {
    fn from(error: client::Error) -> Self {
        match error.kind {
            ErrorKind::Refused(refusal) => refusal.into(),
            ErrorKind::Backlog => Self::new(Code::Overloaded, error),
            kind => Self::new(Code::Unavailable, kind),
        }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::Capped(cap) => {
                return Self { cap: Some(cap.name().into()), ..Self::new(Code::Capped, refusal) };
            }
            Refusal::FundsPending(shard) => {
                return Self { shard, ..Self::new(Code::FundsPending, refusal) };
            }
            Refusal::StaleClose(version) => {
                return Self {
                    close_version: version.try_into().ok(),
                    ..Self::new(Code::Conflict, refusal)
                };
            }
            Refusal::NotLeader(_)
            | Refusal::Deposed(_)
            | Refusal::Undecided
            | Refusal::Store(_)
            | Refusal::PayeeUnreachable(_) => Code::Unavailable,
            Refusal::Overloaded | Refusal::CheckpointGone(_) => Code::Overloaded,
            Refusal::WindowFull => Code::WindowFull,
            Refusal::FundsReserved => Code::FundsReserved,
            Refusal::Conflict | Refusal::StaleFreeze(_) | Refusal::StaleBounds(_) => Code::Conflict,
            Refusal::NotFound => Code::NotFound,
            Refusal::NotEmpty => Code::WalletNotEmpty,
            Refusal::WalletLimit(_) => Code::WalletLimit,
            Refusal::Recovering(_) => Code::Recovering,
            Refusal::OtherAsset(..) => Code::AssetMismatch,
            Refusal::ForgedTicket => Code::InvalidTicket,
            Refusal::Expired | Refusal::ForgottenTime => Code::Expired,
            Refusal::UndatedKey | Refusal::FutureKey => Code::InvalidKey,
            Refusal::Forgotten(..) | Refusal::LostHistory => Code::CursorExpired,
            Refusal::Invalid(_) => Code::InvalidInput,
            Refusal::Unauthenticated => Code::Unauthenticated,
            Refusal::Forbidden(_) | Refusal::OutOfRange(_) => Code::Forbidden,
        };
        Self::new(code, refusal)
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.detail, self.code)
    }
}

impl std::error::Error for Problem {}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let kind = [(header::CONTENT_TYPE, HeaderValue::from_static("application/problem+json"))];
        let mut response = (self.code.status(), kind, axum::Json(&self)).into_response();
        let headers = response.headers_mut();
        if self.is_transient() {
            headers.insert(header::RETRY_AFTER, tollgate_wire::RETRY_AFTER.as_secs().into());
        } else if self.code == Code::Unauthenticated {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        // For the count of problems by code.
        response.extensions_mut().insert(self.code);
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_audit_that_others_keep_overtaking_is_told_to_back_off() {
        assert_eq!(Problem::from(Refusal::CheckpointGone(9)).code, Code::Overloaded);
    }

    /// A sending whose answer was lost leaves the effect unknown, whatever refusal follows.
    #[test]
    fn an_early_key_is_told_from_an_undated_one_after_a_lost_answer() {
        let is_early = |id: &str, refusal| {
            let (kind, effect) = (ErrorKind::Refused(refusal), client::Effect::Unknown);
            Problem::of_transfer(id.parse().unwrap(), client::Error { kind, effect })
                .refuses_early_key()
        };
        assert!(is_early("1:80000000-0000-7000-8000-000000000000", Refusal::FutureKey));
        assert!(!is_early("1:k", Refusal::UndatedKey));
    }
}
