//! The body of a request, in either version of HTTP.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use axum::{
    BoxError,
    body::HttpBody,
    http::{HeaderMap, header::CONTENT_LENGTH},
};
use bytes::Bytes;
use futures::FutureExt;
use h2::RecvStream;
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming};

use crate::limits::SMALL_BODY_BYTES;

pub struct RequestBody {
    source: Source,
    /// What a look at the body has taken from the source.
    first: Option<Box<Result<Frame<Bytes>, BoxError>>>,
}

enum Source {
    Http1(Incoming),
    Http2(RecvStream),
}

impl From<Incoming> for RequestBody {
    fn from(body: Incoming) -> Self {
        Self { source: Source::Http1(body), first: None }
    }
}

impl From<RecvStream> for RequestBody {
    fn from(stream: RecvStream) -> Self {
        Self { source: Source::Http2(stream), first: None }
    }
}

impl RequestBody {
    /// The whole body, if it is small and has arrived in one piece. Otherwise all of it is still to be read.
    pub fn take_if_here(&mut self) -> Option<Bytes> {
        if self.is_end_stream() {
            return Some(Bytes::new());
        }
        let Some(first) = self.frame().now_or_never()? else { return Some(Bytes::new()) };
        let is_small =
            |frame: &Frame<Bytes>| frame.data_ref().is_some_and(|it| it.len() <= SMALL_BODY_BYTES);
        match first {
            Ok(frame) if self.is_end_stream() && is_small(&frame) => frame.into_data().ok(),
            first => {
                self.first = Some(first.into());
                None
            }
        }
    }
}

/// Whether a request of HTTP/2 has announced a small body. The library holds it to that.
pub fn announces_small_body(headers: &HeaderMap) -> bool {
    let length = headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    length.is_some_and(|length: usize| length <= SMALL_BODY_BYTES)
}

impl HttpBody for RequestBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        if let Some(first) = self.first.take() {
            return Poll::Ready(Some(*first));
        }
        match &mut self.source {
            Source::Http1(body) => Pin::new(body).poll_frame(cx).map_err(Into::into),
            Source::Http2(stream) => {
                let Some(data) = ready!(stream.poll_data(cx)?) else { return Poll::Ready(None) };
                // It fails only for more than has been received.
                _ = stream.flow_control().release_capacity(data.len());
                Poll::Ready(Some(Ok(Frame::data(data))))
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        let has_ended = match &self.source {
            Source::Http1(body) => body.is_end_stream(),
            Source::Http2(stream) => stream.is_end_stream(),
        };
        has_ended && self.first.is_none()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::http::Request;
    use h2::Reason;

    use super::*;

    /// The body of a request whose frames have all arrived. The caller then ends it, or else cancels it.
    async fn arrived(frames: &[&[u8]], is_ended: bool) -> RequestBody {
        let (ours, theirs) = tokio::io::duplex(1 << 20);
        let (mut client, connection) = h2::client::handshake(theirs).await.unwrap();
        tokio::spawn(connection);
        let mut server = h2::server::handshake(ours).await.unwrap();
        let request = Request::post("http://localhost/").body(()).unwrap();
        let (answer, mut body) = client.send_request(request, false).unwrap();
        for (frame, number) in frames.iter().zip(1..) {
            body.send_data(frame.to_vec().into(), is_ended && number == frames.len()).unwrap();
        }
        let (request, reply) = server.accept().await.unwrap().unwrap();
        if !is_ended {
            body.send_reset(Reason::CANCEL);
        }
        tokio::spawn(async move { (server.accept().await.is_some(), client, answer, reply) });
        tokio::time::sleep(Duration::from_millis(1)).await;
        request.into_body().into()
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_is_taken_at_once_only_if_it_is_small_and_in_one_piece() {
        assert_eq!(arrived(&[b"whole"], true).await.take_if_here().unwrap(), "whole");
        let large = [b'a'; SMALL_BODY_BYTES + 1];
        for frames in [&[&b"two "[..], b"pieces"][..], &[b"then nothing", b""], &[&large]] {
            let mut body = arrived(frames, true).await;
            assert_eq!(body.take_if_here(), None);
            assert!(!body.is_end_stream());
            assert_eq!(body.collect().await.unwrap().to_bytes(), frames.concat());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_is_cancelled_is_never_taken_for_whole() {
        for frames in [&[&b"{}"[..]][..], &[]] {
            let mut body = arrived(frames, false).await;
            assert_eq!(body.take_if_here(), None);
            assert!(body.collect().await.is_err());
        }
    }
}
