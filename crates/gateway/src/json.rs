//! Answers in JSON.

use axum::{
    http::{HeaderValue, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use serde::Serialize;

/// Room for the answer about one transfer, so that its buffer need not grow.
pub const OUTCOME_BYTES: usize = 448;

/// Like axum's, which starts with too small a buffer and makes a call for every comma.
pub struct Json<T>(pub T);

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        let mut json = Vec::with_capacity(OUTCOME_BYTES);
        append(&mut json, &self.0);
        response(json)
    }
}

pub fn append(json: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(json, value).expect("the API's types are JSON");
}

pub fn response(json: Vec<u8>) -> Response {
    let mut response = Response::new(json.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}
