//! Refuses the parameters and bodies that the OpenAPI document does not give an operation.
//!
//! A handler sees only what it asks for, so by itself it would ignore `?dry_run=true`, and pay. This
//! check comes from the document and runs before every handler, so a new route cannot leave it out.

use axum::http::{Method, request::Parts};
use serde::Deserialize;
use utoipa::openapi::{
    OpenApi, RefOr,
    path::{Operation, Parameter, ParameterIn, PathItem},
};

use crate::{
    api::{Code, Problem},
    decode::decode_object,
};

/// What each operation takes, by its path.
pub struct Contract(matchit::Router<Vec<Inputs>>);

struct Inputs {
    method: Method,
    parameters: Vec<String>,
    has_body: bool,
}

/// Some clients send `{}` when they have nothing to send.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoFields {}

impl Contract {
    pub fn new(mut document: OpenApi) -> Self {
        let mut paths = matchit::Router::new();
        for (path, item) in &mut document.paths.paths {
            let inputs = operations(item).map(|(method, operation)| Inputs::new(method, operation));
            paths.insert(path, inputs.collect()).expect("the router has taken the same paths");
        }
        Self(paths)
    }

    /// A request for no operation passes, and the router says what is wrong with it.
    pub fn check(&self, request: &Parts, body: &[u8]) -> Result<(), Problem> {
        let method = if request.method == Method::HEAD { &Method::GET } else { &request.method };
        let Ok(path) = self.0.at(request.uri.path()) else { return Ok(()) };
        let Some(inputs) = path.value.iter().find(|it| it.method == method) else { return Ok(()) };
        inputs.check_query(request.uri.query().unwrap_or_default())?;
        if inputs.has_body || body.trim_ascii().is_empty() {
            return Ok(());
        }
        decode_object(body).map(|NoFields {}| ()).map_err(|Problem { detail, .. }| {
            Problem::new(Code::InvalidInput, format_args!("this request takes no body: {detail}"))
        })
    }
}

impl Inputs {
    fn new(method: Method, operation: &Operation) -> Self {
        let name_in_query = |parameter: &RefOr<Parameter>| match parameter {
            RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(it.name.clone()),
            RefOr::T(_) | RefOr::Ref(_) => None,
        };
        let parameters = operation.parameters.iter().flatten().filter_map(name_in_query).collect();
        Self { method, parameters, has_body: operation.request_body.is_some() }
    }

    fn check_query(&self, query: &str) -> Result<(), Problem> {
        let mut names = form_urlencoded::parse(query.as_bytes()).map(|(name, _)| name);
        let Some(name) = names.find(|name| self.parameters.iter().all(|known| known != name))
        else {
            return Ok(());
        };
        let known = if self.parameters.is_empty() { "none" } else { &self.parameters.join(", ") };
        let detail = format_args!("unknown query parameter `{name}`; this request takes {known}");
        Err(Problem::new(Code::InvalidInput, detail))
    }
}

/// The operations of one path.
pub fn operations(path: &mut PathItem) -> impl Iterator<Item = (Method, &mut Operation)> {
    let all = [
        (Method::GET, &mut path.get),
        (Method::POST, &mut path.post),
        (Method::PUT, &mut path.put),
        (Method::PATCH, &mut path.patch),
        (Method::DELETE, &mut path.delete),
    ];
    all.into_iter().filter_map(|(method, operation)| Some((method, operation.as_mut()?)))
}
