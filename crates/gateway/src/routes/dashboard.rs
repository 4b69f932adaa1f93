//! The dashboard: static files, built into the binary. They hold no data, and so need no token;
//! the page asks the API for everything, like any other caller.

use axum::{Router, http::header, routing::get};

/// The page fetches nothing from elsewhere, and no other page may frame its buttons.
const POLICY: &str =
    "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'";

macro_rules! asset {
    ($path:literal, $name:literal, $kind:literal) => {
        ($path, concat!($kind, "; charset=utf-8"), include_str!(concat!("../../dashboard/", $name)))
    };
}

const FILES: &[(&str, &str, &str)] = &[
    asset!("/", "index.html", "text/html"),
    asset!("/dashboard/style.css", "style.css", "text/css"),
    asset!("/dashboard/main.js", "main.js", "text/javascript"),
    asset!("/dashboard/api.js", "api.js", "text/javascript"),
    asset!("/dashboard/dom.js", "dom.js", "text/javascript"),
    asset!("/dashboard/advice.js", "advice.js", "text/javascript"),
    asset!("/dashboard/machines.js", "machines.js", "text/javascript"),
    asset!("/dashboard/traffic.js", "traffic.js", "text/javascript"),
    asset!("/dashboard/shards.js", "shards.js", "text/javascript"),
    asset!("/dashboard/cascade.js", "cascade.js", "text/javascript"),
    asset!("/dashboard/lookup.js", "lookup.js", "text/javascript"),
    asset!("/dashboard/dev.js", "dev.js", "text/javascript"),
    asset!("/dashboard/unanswered.js", "unanswered.js", "text/javascript"),
];

pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().copied().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, text)))
    })
}
