//! What every request passes before it is routed: the check of its origin, and admission.
//!
//! One budget bounds both the number of requests in flight and the bytes of their bodies. A body
//! is charged as it arrives, so announcing a large one and never sending it reserves nothing.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    http::{Request, request::Parts},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::sync::{Semaphore, SemaphorePermit};
use tower_service::Service;

use crate::{
    Gateway,
    api::{Code, Problem},
    extract::turned_away,
    origin,
};

/// Room for the largest batch, with the longest keys and numbers.
const BODY_BYTES_MAX: usize = 4 << 20;
const BODY_TIME_MAX: Duration = Duration::from_secs(10);
/// Shared by all requests in flight.
const BUDGET_BYTES: usize = 32 << 20;
/// What a request is charged besides its body, which makes for at most 8,192 in flight.
const REQUEST_BYTES: usize = 4 << 10;

/// The way in.
pub struct Door {
    gateway: Arc<Gateway>,
    router: Router,
    budget: Semaphore,
}

impl Door {
    pub fn new(gateway: Arc<Gateway>, router: Router) -> Self {
        Self { gateway, router, budget: Semaphore::new(BUDGET_BYTES) }
    }

    /// Answers one request.
    pub async fn handle(&self, request: Request<Incoming>) -> Response {
        let (parts, body) = request.into_parts();
        let response = match self.admit(&parts, body).await {
            Ok((body, _charge)) => {
                let request = Request::from_parts(parts, Body::from(body));
                let Ok(response) = self.router.clone().call(request).await;
                response
            }
            Err(problem) => turned_away(&parts.method, problem).into_response(),
        };
        if let Some(&code) = response.extensions().get() {
            self.gateway.meters.count_problem(code);
        }
        response
    }

    async fn admit(
        &self,
        parts: &Parts,
        mut body: Incoming,
    ) -> Result<(Bytes, SemaphorePermit<'_>), Problem> {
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
        body: &mut Incoming,
    ) -> Result<(Bytes, SemaphorePermit<'_>), Problem> {
        self.check_origin(parts)?;
        let mut charge = self.charge(REQUEST_BYTES)?;
        let mut bytes = Vec::new();
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| Problem::new(Code::BodyIncomplete, error))?;
            let Some(data) = frame.data_ref() else { continue };
            if bytes.len() + data.len() > BODY_BYTES_MAX {
                return Err(Problem::new(Code::BodyTooLarge, "a body is at most 4 MiB; split it"));
            }
            charge.merge(self.charge(data.len())?);
            bytes.extend_from_slice(data);
        }
        Ok((bytes.into(), charge))
    }

    fn charge(&self, bytes: usize) -> Result<SemaphorePermit<'_>, Problem> {
        let busy = "the gateway has too many requests in flight; try again shortly";
        self.budget.try_acquire_many(bytes as u32).map_err(|_| Problem::new(Code::Overloaded, busy))
    }

    fn check_origin(&self, parts: &Parts) -> Result<(), Problem> {
        let detail = if self.gateway.is_open && origin::is_foreign(parts) {
            "a cluster without tokens takes no request from a page of another origin"
        } else if self.gateway.is_dev && !origin::names_loopback(&parts.headers) {
            "a dev cluster must be addressed as 127.0.0.1 or localhost"
        } else {
            return Ok(());
        };
        Err(Problem::new(Code::ForeignOrigin, detail))
    }
}
