//! Lets `object_store` use the HTTP client and the TLS provider that this program already has, and tells each
//! call of the bytes that move for it.

use std::{
    convert::Infallible,
    pin::Pin,
    task::{Context, Poll},
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpResponseBody, HttpService,
    },
};

use super::worker::Call;

tokio::task_local! {
    /// The call on whose behalf `object_store` is making requests.
    pub static CALL: Call;
}

#[derive(Debug)]
pub struct Connector;

#[derive(Debug)]
struct Service(reqwest::Client);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let allow_http = options.get_config_value(&ClientConfigKey::AllowHttp);
        let client = reqwest::Client::builder()
            .https_only(allow_http.as_deref() != Some("true"))
            .redirect(reqwest::redirect::Policy::none())
            .build()
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Service(client)))
    }
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let (rest, call) = (body.collect().await?.to_bytes(), CALL.get());
        let body = match rest.is_empty() {
            true => reqwest::Body::from(rest),
            false => reqwest::Body::wrap(Upload { rest, call: call.clone() }),
        };
        let request = hyper::Request::from_parts(head, body);
        let response = self.0.execute(request.try_into().map_err(error)?).await.map_err(error)?;
        let response = hyper::Response::<reqwest::Body>::from(response);
        // An error is no progress, or a store that is asked again and again would never be given up.
        let is_answer = response.status().is_success();
        let note = move |frame| {
            if is_answer {
                call.note_progress();
            }
            frame
        };
        Ok(response.map(|body| HttpResponseBody::new(body.map_frame(note).map_err(error))))
    }
}

/// A request's body, which the connection takes a piece at a time as it has room.
struct Upload {
    rest: Bytes,
    call: Call,
}

impl Body for Upload {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        const PIECE_BYTES: usize = 16 << 10;
        let length = self.rest.len().min(PIECE_BYTES);
        self.call.note_sent(length);
        Poll::Ready((length > 0).then(|| Ok(Frame::data(self.rest.split_to(length)))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.rest.len() as u64)
    }
}

/// Every request here is safe to send again, which `object_store` does for these two kinds.
fn error(error: reqwest::Error) -> HttpError {
    let kind = match () {
        () if error.is_builder() => HttpErrorKind::InvalidRequest,
        () if error.is_connect() => HttpErrorKind::Connect,
        () => HttpErrorKind::Request,
    };
    HttpError::new(kind, error.without_url())
}
