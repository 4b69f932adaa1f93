//! Checking a caller's token before the gateway sets anything aside for that caller.
//!
//! Only a shard's leader can tell a token from a guess, so one is asked first. This grants nothing:
//! replicas still check every request, and refuse a revoked token at once.

use std::{
    collections::BTreeMap,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicU16, Ordering},
    },
    time::{Duration, Instant},
};

use axum::http::HeaderMap;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;
use tollgate_client::Client;
use tollgate_ledger::{Scope, TokenHash};
use tollgate_wire::{Request, clock};

use crate::{
    api::{Code, Problem},
    bearer::bearer,
};

/// How long a leader's yes is relied on. It spares a stream of batches a round trip each.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// How long one shard has to answer before the next is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(100);

/// The tokens that were lately found to have a scope, and when. The cluster's limit on tokens
/// bounds it.
#[derive(Default)]
pub struct KnownTokens(Mutex<BTreeMap<(TokenHash, Scope), Instant>>);

impl KnownTokens {
    /// Fails unless the request's token has `scope`, or had it moments ago.
    pub async fn check(
        &self,
        client: &Client,
        headers: &HeaderMap,
        scope: Scope,
    ) -> Result<(), Problem> {
        if !has_tokens(client) {
            return Ok(());
        }
        let token = bearer(headers)?;
        let right = (token.hash(), scope);
        if self.lock().get(&right).is_some_and(|checked| clock::now() - *checked < REMEMBERED_FOR) {
            return Ok(());
        }
        authorize(&client.with_token(Some(token)), scope).await?;
        let mut tokens = self.lock();
        tokens.retain(|_, checked| clock::now() - *checked < REMEMBERED_FOR);
        tokens.insert(right, clock::now());
        Ok(())
    }

    /// Fails unless the request's token may make some payment. A forced one needs only `force`.
    pub async fn check_payer(&self, client: &Client, headers: &HeaderMap) -> Result<(), Problem> {
        match self.check(client, headers, Scope::Transfer).await {
            Err(refusal) if refusal.code == Code::Forbidden => {
                let verdict = Box::pin(self.check(client, headers, Scope::Force)).await;
                verdict.map_err(|other| if other.code == Code::Forbidden { refusal } else { other })
            }
            verdict => verdict,
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<(TokenHash, Scope), Instant>> {
        self.0.lock().expect("nothing panics with it")
    }
}

/// Fails unless some shard's leader says that the caller's token has `scope`.
///
/// If no leader can be asked, the answer is `unavailable`. Refusing then costs a real caller
/// nothing, because no leader could have served the request either.
pub async fn authorize(caller: &Client, scope: Scope) -> Result<(), Problem> {
    /// Spreads the questions over the shards.
    static TURN: AtomicU16 = AtomicU16::new(0);

    if !has_tokens(caller) {
        return Ok(());
    }
    let first = TURN.fetch_add(1, Ordering::Relaxed) % caller.shard_count();
    let shards = (first..caller.shard_count()).chain(0..first);
    let mut shards = shards.filter(|&shard| caller.is_reachable(shard));
    let verdict = async {
        let mut asked = FuturesUnordered::new();
        loop {
            asked.extend(shards.next().map(|shard| caller.ask(shard, Request::Authorize(scope))));
            let Ok(reply) = timeout(HEDGE_AFTER, asked.next()).await else { continue };
            match reply?.map_err(Problem::from) {
                Err(problem) if problem.is_transient() => {}
                verdict => return Some(verdict.map(drop)),
            }
        }
    };
    timeout(caller.deadline(), verdict).await.ok().flatten().unwrap_or_else(|| {
        Err(Problem::new(
            Code::Unavailable,
            "no shard's leader could be reached to check the token",
        ))
    })
}

fn has_tokens(client: &Client) -> bool {
    client.cluster().root_token_hash.is_some()
}
