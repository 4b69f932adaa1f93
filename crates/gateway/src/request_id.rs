//! Echoes and logs the IDs by which callers trace their requests.
//!
//! Anybody can send an ID, and a proxy adds one to every request. So the lines have a quota, or they
//! would slow payments and push all else out of the log.

use std::{
    mem,
    sync::Mutex,
    time::{Duration, Instant},
};

use axum::{
    http::{HeaderName, HeaderValue, Method, Request, Uri},
    response::Response,
};

use crate::{api::Code, lock::lock, route_class::RouteClass};

const REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
const TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");
/// A longer ID is ignored, and a longer path is cut.
const TEXT_BYTES_MAX: usize = 200;
/// The lines of one second, for requests that a token has made succeed, and for all others.
const SUCCESSES_MAX: u32 = 1_000;
const OTHERS_MAX: u32 = 100;

/// A request that has an ID.
pub struct Traced {
    request_id: Option<HeaderValue>,
    traceparent: Option<HeaderValue>,
    method: Method,
    uri: Uri,
    arrived: Instant,
}

/// What one gateway may log of requests.
pub struct RequestLog {
    successes: Mutex<Quota>,
    others: Mutex<Quota>,
}

struct Quota {
    lines_max: u32,
    since: Instant,
    lines: u32,
    skipped: u64,
}

impl Traced {
    /// Boxed, so that a request without an ID does not carry the room for it.
    pub fn of<B>(request: &Request<B>) -> Option<Box<Self>> {
        let is_text = |id: &&HeaderValue| id.len() <= TEXT_BYTES_MAX && id.to_str().is_ok();
        let id = |name| request.headers().get(name).filter(is_text).cloned();
        let (request_id, traceparent) = (id(REQUEST_ID), id(TRACEPARENT));
        (request_id.is_some() || traceparent.is_some()).then(|| {
            let (method, uri) = (request.method().clone(), request.uri().clone());
            Box::new(Self { request_id, traceparent, method, uri, arrived: Instant::now() })
        })
    }

    /// Logs the answer, and adds the IDs to it.
    pub fn finish(self, log: &RequestLog, response: &mut Response) {
        // The query is left out, since it may hold a ticket.
        let (path, code) = (self.uri.path(), response.extensions().get::<Code>());
        let has_succeeded = code.is_none() && RouteClass::of(path) != RouteClass::Public;
        let quota = if has_succeeded { &log.successes } else { &log.others };
        let (now, mut quota) = (Instant::now(), lock(quota));
        let skipped = quota.take(now);
        drop(quota);
        if let Some(skipped) = skipped {
            tracing::info!(
                request_id = self.request_id.as_ref().and_then(|id| id.to_str().ok()),
                traceparent = self.traceparent.as_ref().and_then(|id| id.to_str().ok()),
                method = format!("{:.16}", self.method.as_str()),
                path = &path[..path.floor_char_boundary(TEXT_BYTES_MAX)],
                status = response.status().as_u16(),
                code = code.map(Code::to_string),
                took_us = (now - self.arrived).as_micros() as u64,
                skipped = (skipped > 0).then_some(skipped),
                "answered a request"
            );
        }
        for (name, id) in [(REQUEST_ID, self.request_id), (TRACEPARENT, self.traceparent)] {
            response.headers_mut().extend(id.map(|id| (name, id)));
        }
    }
}

impl RequestLog {
    pub fn new() -> Self {
        Self { successes: Quota::new(SUCCESSES_MAX).into(), others: Quota::new(OTHERS_MAX).into() }
    }
}

impl Quota {
    fn new(lines_max: u32) -> Self {
        Self { lines_max, since: Instant::now(), lines: 0, skipped: 0 }
    }

    /// If a line may be written, gives how many were skipped since the last one.
    fn take(&mut self, now: Instant) -> Option<u64> {
        if now >= self.since + Duration::from_secs(1) {
            (self.since, self.lines) = (now, 0);
        }
        if self.lines == self.lines_max {
            self.skipped += 1;
            return None;
        }
        self.lines += 1;
        Some(mem::take(&mut self.skipped))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_line_of_the_next_second_says_how_many_were_skipped() {
        let mut quota = Quota::new(2);
        let start = quota.since;
        let taken =
            [0, 1, 2, 999, 1_000, 1_001].map(|ms| quota.take(start + Duration::from_millis(ms)));
        assert_eq!(taken, [Some(0), Some(0), None, None, Some(2), Some(0)]);
    }
}
