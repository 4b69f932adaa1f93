//! What every request passes on its way in and out: the checks of its origin and inputs, and the budget.
//!
//! A body is charged as it arrives, so announcing a large one and never sending it reserves nothing.
//! An answer is charged until it has been written, so never reading one costs no more than that.

use std::{future::ready, sync::Arc, time::Duration};

use axum::{
    Router,
    body::{Body, HttpBody},
    http::{
        HeaderValue, Method, Request,
        header::{AUTHORIZATION, CACHE_CONTROL},
        request::Parts,
    },
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::Either::{Left, Right},
};
use http_body_util::BodyExt;
use tollgate_ledger::Scope;
use tollgate_wire::Token;
use tower_service::Service;

use crate::{
    api::{Code, Effect, Problem},
    bearer::token_id,
    budget::{Budget, Charge},
    contract::Contract,
    extract::{Raw, turned_away},
    limits::SMALL_BODY_BYTES,
    listener::Handler,
    origin,
    request_body::RequestBody,
    request_id::Traced,
    route_class::RouteClass,
    routes::{transfers, wallets},
    state::{Gateway, Shared},
    tokens,
    unread_bodies::UnreadBodies,
};

/// Room for the largest batch, with the longest keys and numbers.
const BODY_BYTES_MAX: usize = 4 << 20;
const BODY_TIME_MAX: Duration = Duration::from_secs(10);
/// An answer up to this size is not charged, so that status and metrics get out of a full gateway.
const SMALL_ANSWER_BYTES: u64 = 128 << 10;

/// The way in.
pub struct Middleware {
    pub gateway: Arc<Gateway>,
    pub router: Router,
    pub contract: Contract,
}

/// Bytes that keep their charge for as long as anyone holds them.
#[derive(Default)]
struct Charged<T> {
    bytes: T,
    charge: Option<Charge>,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Charged<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

impl Handler for Middleware {
    fn handle(&self, request: Box<Request<RequestBody>>) -> impl Future<Output = Response> {
        let (is_read, is_head) = (request.method().is_safe(), request.method() == Method::HEAD);
        let traced = Traced::of(&request);
        self.answer(request).map(move |answer| {
            let mut response = self.finish(answer, is_read, is_head);
            if let Some(traced) = traced {
                traced.finish(&self.gateway.request_log, &mut response);
            }
            response
        })
    }

    async fn check_token(&self, token: Token) -> Option<bool> {
        if token.expose().is_empty() {
            // Every new connection asks this, and it takes no leader's word.
            return Some(self.gateway.is_open);
        }
        let caller = self.gateway.client.with_token(Some(token));
        match tokens::authorize(&caller, Scope::Read).await.map_err(|problem| problem.code) {
            Ok(()) | Err(Code::Forbidden) => Some(true),
            Err(Code::Unauthenticated) => Some(false),
            Err(_) => None,
        }
    }
}

impl Middleware {
    /// Hundreds of these wait at a time, so each keeps as little as it can, and boxes what is rare.
    fn answer(
        &self,
        mut request: Box<Request<RequestBody>>,
    ) -> impl Future<Output = Result<Response, Problem>> {
        let Some(bytes) = request.body_mut().take_if_here() else {
            return Right(self.answer_when_read(*request).boxed());
        };
        match self.begin_small(request.into_parts().0, bytes) {
            Ok(begun) => Left(begun),
            Err(problem) => Right(ready(Err(problem)).boxed()),
        }
    }

    fn begin_small(
        &self,
        parts: Parts,
        bytes: Bytes,
    ) -> Result<impl Future<Output = Result<Response, Problem>>, Problem> {
        let checked = self.check_origin(&parts).and_then(|()| self.contract.check(&parts, &bytes));
        checked.map_err(|why| turned_away(&parts.method, why))?;
        self.begin(parts, Charged { bytes, charge: None })
    }

    async fn answer_when_read(&self, request: Request<RequestBody>) -> Result<Response, Problem> {
        let (parts, body) = request.into_parts();
        let admitted = self.admit(&parts, body).await;
        let Charged { bytes, charge } = admitted.map_err(|why| turned_away(&parts.method, why))?;
        self.begin(parts, Charged { bytes: bytes.into(), charge })?.await
    }

    fn begin(
        &self,
        parts: Parts,
        mut body: Charged<Bytes>,
    ) -> Result<impl Future<Output = Result<Response, Problem>>, Problem> {
        if parts.method == Method::POST && parts.uri.path() == transfers::PAYMENT_PATH {
            // The router would come to the same function, through several boxes and copies.
            return Ok(Left(transfers::pay(&self.gateway, &parts, Raw::decode(body.bytes)?)?));
        }
        if let Some(wallet) = wallets::plainly_read(&parts) {
            return Ok(Right(Left(wallets::read(&self.gateway, &parts, wallet)?)));
        }
        if body.charge.is_none() {
            // It would keep the whole buffer in which it arrived.
            body.bytes = Bytes::copy_from_slice(&body.bytes);
        }
        Ok(Right(Right(Box::pin(self.route(parts, body)))))
    }

    fn finish(&self, answer: Result<Response, Problem>, is_read: bool, is_head: bool) -> Response {
        let mut response = answer.unwrap_or_else(Problem::into_response);
        if is_head {
            // The router does this only for what has reached it.
            *response.body_mut() = Body::empty();
        }
        if is_read {
            // A cache could otherwise repeat an old balance, or a 404 for a payment made since.
            let no_store = HeaderValue::from_static("no-store");
            response.headers_mut().entry(CACHE_CONTROL).or_insert(no_store);
        }
        if let Some(&code) = response.extensions().get() {
            self.gateway.meters.count_problem(code);
        }
        response
    }

    async fn route(&self, parts: Parts, body: Charged<Bytes>) -> Result<Response, Problem> {
        let effect = (!parts.method.is_safe()).then_some(Effect::Unknown);
        let budget = self.budget_for_answer(&parts);
        let authorization = parts.headers.get(AUTHORIZATION).cloned();
        let request = Request::from_parts(parts, Body::from(body.bytes));
        let Ok(response) = self.router.clone().call(request).await;
        drop(body.charge);
        let Some(budget) = budget else { return Ok(response) };
        let charged = charge_if_large(budget, authorization, response).await;
        charged.map_err(|full| Problem { effect, ..full })
    }

    /// The large answers that need no token are shared by all who ask, and so are not charged.
    fn budget_for_answer(&self, parts: &Parts) -> Option<&Budget> {
        let budgets = &self.gateway.budgets;
        match RouteClass::of(parts.uri.path()) {
            RouteClass::Public => None,
            RouteClass::Protected | RouteClass::Stream if parts.method.is_safe() => {
                Some(&budgets.reads)
            }
            RouteClass::Protected | RouteClass::Stream => Some(&budgets.writes),
        }
    }

    async fn admit(
        &self,
        parts: &Parts,
        mut body: RequestBody,
    ) -> Result<Charged<Vec<u8>>, Problem> {
        let reading = async {
            let admitted = self.read(parts, &mut body).await;
            // Closing on unread bytes resets the connection, and the client never sees why.
            while admitted.is_err() && matches!(body.frame().await, Some(Ok(_))) {}
            admitted
        };
        let late = |_| Problem::new(Code::BodyIncomplete, "the body took more than 10 s to arrive");
        tokio::time::timeout(BODY_TIME_MAX, reading).await.map_err(late)?
    }

    async fn read(
        &self,
        parts: &Parts,
        body: &mut RequestBody,
    ) -> Result<Charged<Vec<u8>>, Problem> {
        self.check_origin(parts)?;
        let Shared { client, known_tokens, budgets, .. } = &*self.gateway.shared;
        let mut read = Charged::<Vec<u8>>::default();
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| Problem::new(Code::BodyIncomplete, error))?;
            let Some(data) = frame.data_ref() else { continue };
            let size = read.bytes.len() + data.len();
            if size > BODY_BYTES_MAX {
                return Err(Problem::new(Code::BodyTooLarge, "a body is at most 4 MiB; split it"));
            }
            match &mut read.charge {
                Some(charge) => charge.grow(data.len())?,
                None if size <= SMALL_BODY_BYTES => {}
                None => {
                    let _unread = parts.extensions.get().map(UnreadBodies::add);
                    // Only batches and bulk openings need a large body, and both need a scope that pays.
                    Box::pin(known_tokens.check_payer(client, &parts.headers)).await?;
                    let token = token_id(parts.headers.get(AUTHORIZATION));
                    read.charge = Some(budgets.writes.charge(token, size)?);
                }
            }
            read.bytes.extend_from_slice(data);
        }
        self.contract.check(parts, &read.bytes)?;
        Ok(read)
    }

    fn check_origin(&self, parts: &Parts) -> Result<(), Problem> {
        let detail = if self.gateway.is_open && origin::is_foreign(parts) {
            "a cluster without tokens takes no request from a page of another origin"
        } else if self.gateway.is_dev && !origin::names_loopback(parts) {
            "a dev cluster must be addressed as 127.0.0.1 or localhost"
        } else {
            return Ok(());
        };
        Err(Problem::new(Code::ForeignOrigin, detail))
    }
}

async fn charge_if_large(
    budget: &Budget,
    authorization: Option<HeaderValue>,
    response: Response,
) -> Result<Response, Problem> {
    if response.body().size_hint().exact().is_none_or(|size| size <= SMALL_ANSWER_BYTES) {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let bytes = body.collect().await.expect("a body of known size is in memory").to_bytes();
    let charge = Some(budget.charge(token_id(authorization.as_ref()), bytes.len())?);
    Ok(Response::from_parts(parts, Bytes::from_owner(Charged { bytes, charge }).into()))
}
