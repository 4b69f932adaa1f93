//! Every path, and the OpenAPI document that is generated from the same list.

mod cluster;
mod dashboard;
mod events;
mod faults;
mod health;
mod history;
mod holds;
mod ready;
mod runs;
pub mod transfers;
pub mod wallets;

pub(crate) use cluster::status_by;
use std::{net::SocketAddr, sync::Arc};

use axum::{Extension, Router, http::header, response::IntoResponse};
use bytes::Bytes;
use utoipa::{
    OpenApi,
    openapi::{
        self, Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    api::{Code, Problem},
    contract::{Contract, operations},
    portable::portable,
    state::Gateway,
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tollgate",
        description = "A sharded wallet ledger in which each transfer picks how much certainty to \
            wait for. A transfer that was decided, even as rejected, is a 200 with its `status`."
    ),
    servers((url = "/", description = "The gateway that serves this document")),
    security(("token" = [])),
    components(schemas(Problem))
)]
struct Document;

/// The whole API, and what it takes. It takes faults only if there is a dev `supervisor` for them.
pub fn router(gateway: Arc<Gateway>, supervisor: Option<SocketAddr>) -> (Router, Contract) {
    let mut api = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(transfers::transfer))
        .routes(routes!(transfers::batch))
        .routes(routes!(transfers::cancel))
        .routes(routes!(transfers::lookup))
        .routes(routes!(transfers::issue))
        .routes(routes!(transfers::redeem))
        .routes(routes!(holds::authorize))
        .routes(routes!(holds::hold))
        .routes(routes!(holds::void))
        .routes(routes!(holds::holds))
        .routes(routes!(runs::pay_run))
        .routes(routes!(runs::read_run))
        .routes(routes!(wallets::open, wallets::wallets))
        .routes(routes!(wallets::wallet, wallets::change, wallets::close))
        .routes(routes!(history::history))
        .routes(routes!(events::events))
        .routes(routes!(cluster::status))
        .routes(routes!(health::machines))
        .routes(routes!(health::reverts))
        .routes(routes!(cluster::checkpoint))
        .routes(routes!(cluster::describe))
        .routes(routes!(cluster::metrics))
        .routes(routes!(ready::readyz))
        .routes(routes!(cluster::healthz));
    if let Some(supervisor) = supervisor {
        api = api.merge(
            OpenApiRouter::new().routes(routes!(faults::fault)).layer(Extension(supervisor)),
        );
    }
    let (router, mut document) = api.split_for_parts();
    let (_, own_path, own_route) = routes!(read_document);
    document.paths.merge(own_path);
    let contract = Contract::new(document.clone());
    let router = router
        .route("/openapi.json", own_route.layer(Extension(DocumentJson(finish(document)))))
        .merge(dashboard::router())
        .fallback(async || Problem::new(Code::UnknownPath, "no such path; see /openapi.json"))
        .method_not_allowed_fallback(async || {
            Problem::new(Code::MethodNotAllowed, "this path does not take that method")
        })
        .with_state(gateway);
    (router, contract)
}

#[derive(Clone)]
struct DocumentJson(Bytes);

/// Read this document
///
/// Needs no token.
#[utoipa::path(get, path = "/openapi.json", tag = "cluster", security(()),
    responses((status = 200, description = "The OpenAPI document", body = Object)))]
async fn read_document(Extension(document): Extension<DocumentJson>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], document.0)
}

/// Adds what is true of every operation: the token, and that every error is a problem.
fn finish(mut document: openapi::OpenApi) -> Bytes {
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let errors = [
        ("4XX", "It was refused. A 429 has `Retry-After`"),
        ("503", "A shard cannot be reached, or did not answer in time. Has `Retry-After`"),
    ];
    for (_, operation) in document.paths.paths.values_mut().flat_map(operations) {
        for (status, description) in errors {
            let problem = Content::new(Some(Ref::from_schema_name("Problem")));
            let response = ResponseBuilder::new()
                .description(description)
                .content("application/problem+json", problem);
            operation.responses.responses.insert(status.into(), response.into());
        }
    }
    let json = serde_json::to_value(document).expect("the document is JSON");
    format!("{:#}", portable(json)).into()
}
