//! Reading a request. Whatever is wrong with one comes out as a [`Problem`].

use std::{borrow::Cow, sync::Arc};

use axum::{
    extract::{self, FromRequest, FromRequestParts, Request},
    http::{Method, request::Parts},
};
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tokio::sync::SemaphorePermit;
use tollgate_client::Client;

use crate::{
    api::{Code, Effect, Problem},
    bearer::bearer,
    decode::decode_object,
    state::Gateway,
};

/// The client, with the caller's rights. The gateway has none of its own: replicas check tokens.
pub struct Caller(pub Client);

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<Gateway>) -> Result<Self, Problem> {
        Self::of(parts, state, &state.client)
    }
}

impl Caller {
    /// For a single payment or read. Keep the place until it has been answered.
    pub fn on_own_thread<'a>(
        parts: &Parts,
        state: &'a Gateway,
    ) -> Result<(Self, Option<SemaphorePermit<'a>>), Problem> {
        let (client, place) = state.own_client.or(&state.client);
        Ok((Self::of(parts, state, client)?, place))
    }

    fn of(parts: &Parts, state: &Gateway, client: &Client) -> Result<Self, Problem> {
        if state.is_open {
            return Ok(Self(client.current()));
        }
        let token = bearer(&parts.headers).map_err(|why| turned_away(&parts.method, why))?;
        Ok(Self(client.with_token(Some(token)).into_current()))
    }
}

/// A [`Caller`] who is known to have a scope that pays, and so may spend the budget for writes.
pub struct KnownCaller(pub Client);

impl FromRequestParts<Arc<Gateway>> for KnownCaller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<Gateway>) -> Result<Self, Problem> {
        let known = state.known_tokens.check_payer(&state.client, &parts.headers).await;
        known.map_err(|why| turned_away(&parts.method, why))?;
        Ok(Self(Caller::from_request_parts(parts, state).await?.0))
    }
}

/// Says that a request stopped at the gateway had no effect. Not of a read, lest that be taken as
/// news of the transfer that it asked about.
pub fn turned_away(method: &Method, problem: Problem) -> Problem {
    if method.is_safe() {
        problem
    } else if problem.code == Code::Unavailable {
        // As whenever no leader is reached, since the same request may have been sent before.
        Problem { effect: Some(Effect::Unknown), ..problem }
    } else {
        problem.without_effect()
    }
}

/// The body as UTF-8, which the middleware has already read and limited.
pub struct Raw(pub Bytes);

impl<S: Sync> FromRequest<S> for Raw {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let body = request.into_body().collect().await;
        let body = body.map_err(|error| Problem::new(Code::BodyIncomplete, error).without_effect());
        Self::decode(body?.to_bytes())
    }
}

impl Raw {
    pub fn decode(bytes: Bytes) -> Result<Self, Problem> {
        // This follows a byte order mark, and drops it.
        match encoding_rs::UTF_8.decode(&bytes) {
            (Cow::Borrowed(text), _, false) => Ok(Self(bytes.slice_ref(text.as_bytes()))),
            (Cow::Owned(text), _, false) => Ok(Self(text.into())),
            (_, _, true) => {
                let detail = "the body is not UTF-8; save it as UTF-8, and send it uncompressed";
                Err(Problem::new(Code::MalformedJson, detail).without_effect())
            }
        }
    }
}

/// A JSON object, whatever the content type says, so that a plain `curl -d` works.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        decode_object(&Raw::from_request(request, state).await?.0).map(Self)
    }
}

/// The path's parameter.
pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let path = extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|bad| Problem::new(Code::InvalidInput, bad))
    }
}

/// The query's parameters.
pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query = extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|bad| Problem::new(Code::InvalidInput, bad))
    }
}
