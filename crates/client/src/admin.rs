//! Requests that go to every shard or replica: status, and tokens' rights.

use std::collections::BTreeMap;

use futures::future::join_all;
use tollgate_ledger::{AdminAct, Grant, Scope, ShardId, TokenHash, TokenLimits};
use tollgate_wire::{Node, ReplicaStatus, Reply, Request};

use crate::{Client, Effect, Error};

impl Client {
    /// What each replica says about itself. A paused one takes a few seconds to give up on, unless
    /// the deadline is shorter.
    pub async fn status(&self) -> Vec<(Node, Result<ReplicaStatus, Error>)> {
        let ask = |node| async move {
            (node, self.ask_node(node, Request::Status).await.and_then(into_status))
        };
        join_all(self.cluster().nodes().map(ask)).await
    }

    /// Gives a token its rights on every shard. After an error some may have them: do it again.
    pub async fn grant(&self, grant: Grant) -> Result<(), Error> {
        self.grant_all(&[grant]).await
    }

    /// The same for several tokens. Each shard takes them at its own pace, so one that is down keeps
    /// none from the others.
    pub async fn grant_all(&self, grants: &[Grant]) -> Result<(), Error> {
        self.tell_all(&Vec::from_iter(grants.iter().map(|it| Request::Grant(it.clone().into()))))
            .await
    }

    /// Like [`grant`](Self::grant), for a token that expires or is tied to wallets.
    pub async fn grant_within(&self, grant: Grant, limits: TokenLimits) -> Result<(), Error> {
        self.tell_all(&[Request::GrantWithin((grant, limits).into())]).await
    }

    async fn tell_all(&self, requests: &[Request]) -> Result<(), Error> {
        self.across_doublings(|client| async move { client.tell_each(requests).await }).await
    }

    async fn tell_each(&self, requests: &[Request]) -> Result<(), Error> {
        let tell = async |shard| {
            for (done, request) in requests.iter().enumerate() {
                let reply = self.insist(shard, request.clone()).await;
                reply
                    .map_err(|error| if done == 0 { error } else { Error::unknown(error.kind) })?;
            }
            Ok(())
        };
        let replies = join_all((0..self.shard_count()).map(tell)).await;
        let untouched =
            replies.iter().all(|each| matches!(each, Err(Error { effect: Effect::None, .. })));
        let effect = if untouched { Effect::None } else { Effect::Unknown };
        replies.into_iter().find_map(Result::err).map_or(Ok(()), |e| Err(Error { effect, ..e }))
    }

    /// Takes away all of a token's rights, for good. It stays listed, under `name`.
    pub async fn revoke(&self, token: TokenHash, name: &str) -> Result<(), Error> {
        self.grant(Grant { token, name: name.into(), scopes: Vec::new() }).await
    }

    /// Every token's rights. Where shards differ it gives all that any of them allows, so a token
    /// shows as revoked only once it is so everywhere.
    pub async fn grants(&self) -> Result<Vec<Grant>, Error> {
        let (mut all, root) = (BTreeMap::new(), self.cluster().root_token());
        let mut is_root_unlisted = false;
        for reply in self.ask_all(Request::Grants).await {
            let Reply::Grants(grants) = reply? else { return Err(Error::wrong_reply()) };
            is_root_unlisted |= grants.iter().all(|grant| Some(grant.token) != root);
            for grant in grants {
                let scopes = &mut all.entry(grant.token).or_insert_with(|| grant.clone()).scopes;
                scopes.extend(grant.scopes);
                scopes.sort_unstable();
                scopes.dedup();
            }
        }
        // A shard that does not list the root token allows it everything.
        if is_root_unlisted && let Some(grant) = root.and_then(|root| all.get_mut(&root)) {
            grant.scopes = Scope::ROOT.into();
        }
        Ok(all.into_values().collect())
    }

    /// The limits of each token that has any. A token whose limits differ between the shards that
    /// accept it is left out, so that none seems narrower than it is.
    pub async fn token_limits(&self) -> Result<BTreeMap<TokenHash, TokenLimits>, Error> {
        let mut all = BTreeMap::<TokenHash, Option<TokenLimits>>::new();
        // A grant follows its limits, so it is read first.
        let read = |client: Self| async move {
            (client.ask_each(Request::Grants).await, client.ask_each(Request::TokenLimits).await)
        };
        let (grants, limits) = self.across_doublings(read).await;
        for (grants, limits) in grants.into_iter().zip(limits) {
            let (Reply::Grants(grants), Reply::TokenLimits(limits)) = (grants?, limits?) else {
                return Err(Error::wrong_reply());
            };
            for Grant { token, .. } in grants.iter().filter(|grant| !grant.scopes.is_empty()) {
                let here = limits.get(token);
                all.entry(*token).or_insert_with(|| here.cloned()).take_if(|it| Some(&*it) != here);
            }
        }
        Ok(all.into_iter().filter_map(|(token, limits)| Some((token, limits?))).collect())
    }

    /// The administrative acts that each shard remembers, oldest first.
    pub async fn admin_acts(&self) -> Result<Vec<(ShardId, AdminAct)>, Error> {
        let mut all = Vec::new();
        for (shard, reply) in (0..).zip(self.ask_all(Request::AdminActs).await) {
            let Reply::AdminActs(acts) = reply? else { return Err(Error::wrong_reply()) };
            all.extend(acts.into_iter().map(|act| (shard, act)));
        }
        all.sort_by_key(|(_, act)| act.at_ms);
        Ok(all)
    }

    /// Asks every shard's leader at once, and gives the replies in the order of shards. If those are doubled
    /// meanwhile, it asks them all again.
    pub async fn ask_all(&self, request: Request) -> Vec<Result<Reply, Error>> {
        let request = &request;
        self.across_doublings(|client| async move { client.ask_each(request.clone()).await }).await
    }

    async fn ask_each(&self, request: Request) -> Vec<Result<Reply, Error>> {
        join_all((0..self.shard_count()).map(|shard| self.insist(shard, request.clone()))).await
    }
}

pub(crate) fn into_status(reply: Reply) -> Result<ReplicaStatus, Error> {
    match reply {
        Reply::Status(status) => Ok(*status),
        _ => Err(Error::wrong_reply()),
    }
}
