//! Keeps callers who have no valid token from spending the budget.
//!
//! Only a replica can tell a token from a guess, so one is asked before anything is charged. This
//! grants nothing: replicas still check every request, and refuse a revoked token at once.

use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use axum::http::HeaderMap;
use tollgate_ledger::TokenHash;

use crate::{
    Gateway,
    api::{Code, Problem},
    extract::bearer,
};

/// How long a token is taken for genuine before a replica is asked again.
const KNOWN_TIME: Duration = Duration::from_secs(60);

/// When each genuine token was checked. The cluster's limit on tokens bounds it.
#[derive(Default)]
pub struct KnownTokens(Mutex<HashMap<TokenHash, Instant>>);

impl KnownTokens {
    fn lock(&self) -> MutexGuard<'_, HashMap<TokenHash, Instant>> {
        self.0.lock().expect("nothing panics with it")
    }
}

/// Fails if a request has no token, or one that a replica does not know.
pub async fn refuse(gateway: &Gateway, headers: &HeaderMap) -> Result<(), Problem> {
    if gateway.is_open {
        return Ok(());
    }
    let token = bearer(headers)?;
    let (hash, known) = (token.hash(), &gateway.known_tokens);
    if known.lock().get(&hash).is_some_and(|checked| checked.elapsed() < KNOWN_TIME) {
        return Ok(());
    }
    match gateway.everywhere.check_token(&gateway.client.with_token(Some(token))).await {
        // If no replica can say, a payroll must not be refused for it.
        Err(problem) if problem.is_transient() => {}
        Err(problem) if problem.code != Code::Forbidden => return Err(problem),
        _ => {
            let mut known = known.lock();
            known.retain(|_, checked| checked.elapsed() < KNOWN_TIME);
            known.insert(hash, Instant::now());
        }
    }
    Ok(())
}
