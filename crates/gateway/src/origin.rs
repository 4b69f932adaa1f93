//! Keeps web pages from driving a cluster that has no tokens.
//!
//! A page on any site can make its visitor's browser send requests to loopback. Browsers mark such
//! requests with `Origin` or `Sec-Fetch-Site`, which pages cannot forge, and other programs send
//! neither. A page can also point its own name at 127.0.0.1 and so become the same origin; then
//! `Host` still has that name.

use std::net::IpAddr;

use axum::http::{Method, header, request::Parts, uri::Authority};

/// Whether a page of another origin sent this. Following a link to the dashboard is harmless.
pub fn is_foreign(request: &Parts) -> bool {
    let headers = &request.headers;
    if request.method == Method::GET && request.uri.path() == "/" {
        return false;
    }
    let other_site =
        (headers.get("sec-fetch-site")).is_some_and(|site| site != "same-origin" && site != "none");
    let other_origin = headers.get(header::ORIGIN).is_some_and(|origin| {
        let origin = origin.to_str().ok().and_then(|origin| origin.split_once("://"));
        origin.is_none_or(|(_, authority)| Some(authority) != host(request))
    });
    other_site || other_origin
}

/// Whether the request was addressed to a name that can only mean this machine.
pub fn names_loopback(request: &Parts) -> bool {
    let Some(authority) = host(request).and_then(|host| host.parse::<Authority>().ok()) else {
        return !request.headers.contains_key(header::HOST);
    };
    let name = authority.host().trim_matches(['[', ']']);
    name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// HTTP/2 has the host in its `:authority`, which is part of the URI here, and needs no `Host`.
fn host(request: &Parts) -> Option<&str> {
    match request.uri.authority() {
        Some(authority) => Some(authority.as_str()),
        None => request.headers.get(header::HOST)?.to_str().ok(),
    }
}
