//! Whether this gateway can pass payments on. It asks no replica, so it needs no token.

use std::sync::Arc;

use axum::{Json, extract::State};

use crate::{
    api::{Code, Problem, Readiness},
    state::Gateway,
};

/// Can the gateway take payments?
///
/// It is ready while it reaches the leader of any shard, so that a load balancer does not drop every
/// gateway because one shard is down. Otherwise the answer is a 503. Needs no token.
#[utoipa::path(get, path = "/readyz", tag = "cluster", security(()),
    responses((status = 200, description = "It can", body = Readiness)))]
pub async fn readyz(State(gateway): State<Arc<Gateway>>) -> Result<Json<Readiness>, Problem> {
    let client = gateway.client.current();
    let shards = client.shard_count();
    let is_reached = |&shard: &_| client.is_reachable(shard) && client.leader(shard).is_some();
    let unreachable = Vec::from_iter((0..shards).filter(|shard| !is_reached(shard)));
    if unreachable.len() == usize::from(shards) {
        return Err(Problem::new(Code::Unavailable, "this gateway reaches no shard's leader"));
    }
    let company = gateway.certificates.as_ref().and_then(|it| it.company.as_ref());
    let certificates = gateway.certificates.as_ref().filter(|_| client.cluster().removals() > 0);
    Ok(Json(Readiness {
        cluster: client.cluster().id.clone(),
        shards,
        unreachable,
        removals_refused: certificates.map(|it| it.ca.get().removals()),
        company_certificate_starts_ms: company
            .map(|it| crate::time::to_unix_ms(it.validity().start)),
        company_certificate_expires_ms: company
            .map(|it| crate::time::to_unix_ms(it.validity().end)),
        intermediate_expires_ms: company
            .and_then(|it| it.rest_of_chain_expires())
            .map(crate::time::to_unix_ms),
    }))
}
