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

impl<T: Serialize> Json<T> {
    /// The response, for an answer of about this size.
    pub fn into_response_of(self, bytes: usize) -> Response {
        let mut json = Vec::with_capacity(bytes);
        serde_json::to_writer(&mut json, &self.0).expect("the API's types are JSON");
        let mut response = Response::new(json.into());
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        response
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        self.into_response_of(OUTCOME_BYTES)
    }
}
