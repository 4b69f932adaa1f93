//! A client's side of HTTP/1.1: one request at a time, on a connection that is kept alive.

use std::{mem::MaybeUninit, rc::Rc, str::from_utf8};

use anyhow::{Context, Result, anyhow, ensure};
use httparse::{ParserConfig, Response, Status, parse_chunk_size};
use tollgate_client::GatewayUrl;
use tollgate_wire::Hint;

use super::protocol::{ANSWER_BYTES_MAX, Hearer, Message, Protocol, Tag, Unanswered};

const HEADERS_MAX: usize = 100;

/// What all requests to one gateway share.
pub struct Head {
    before_path: String,
    after_path: String,
}

impl Head {
    pub fn new(url: &GatewayUrl) -> Self {
        let mut after_path =
            format!(" HTTP/1.1\r\nhost: {}\r\ncontent-type: application/json\r\n", url.authority());
        after_path.extend(url.authorization().map(|it| format!("authorization: {it}\r\n")));
        Self { before_path: url.path().into(), after_path }
    }
}

pub struct Http1 {
    head: Rc<Head>,
    asked: Option<Tag>,
    is_closing: bool,
}

impl Http1 {
    pub fn new(head: Rc<Head>) -> Self {
        Self { head, asked: None, is_closing: false }
    }
}

impl Protocol for Http1 {
    fn room(&self) -> usize {
        (self.asked.is_none() && !self.is_closing).into()
    }

    fn under_way(&self) -> usize {
        self.asked.is_some().into()
    }

    fn is_closing(&self) -> bool {
        self.is_closing
    }

    fn send(&mut self, tag: Tag, Message { path, body }: &Message, output: &mut Vec<u8>) {
        self.asked = Some(tag);
        let mut put = |parts: &[&str]| parts.iter().for_each(|it| output.extend(it.as_bytes()));
        let method = if body.is_empty() { "GET " } else { "POST " };
        put(&[method, &self.head.before_path, path, &self.head.after_path]);
        if !body.is_empty() {
            put(&["content-length: ", itoa::Buffer::new().format(body.len()), "\r\n"]);
        }
        put(&["\r\n", body]);
    }

    fn receive(&mut self, input: &[u8], _: &mut Vec<u8>, hearer: &mut dyn Hearer) -> Result<usize> {
        let tag = self.asked.context("an answer to nothing")?;
        ensure!(input.len() <= ANSWER_BYTES_MAX, "the answer is too long");
        let (mut head, mut room) = (Response::new(&mut []), [MaybeUninit::uninit(); HEADERS_MAX]);
        let parsed =
            ParserConfig::default().parse_response_with_uninit_headers(&mut head, input, &mut room);
        let Status::Complete(head_bytes) = parsed? else { return Ok(0) };
        let status = head.code.context("no status")?;
        if status < 200 {
            return Ok(head_bytes);
        }
        let header = |name: &str| {
            head.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name)).map(|it| it.value)
        };
        let (rest, mut chunks) = (&input[head_bytes..], Vec::new());
        let (body, body_bytes) = if header("transfer-encoding").is_some() {
            let Some(length) = join_chunks(rest, &mut chunks)? else { return Ok(0) };
            (&chunks[..], length)
        } else {
            let length = header("content-length").context("the answer has no length")?;
            let Some(body) = rest.get(..from_utf8(length)?.parse()?) else { return Ok(0) };
            (body, body.len())
        };
        let closes = header("connection").is_some_and(|it| it.eq_ignore_ascii_case(b"close"));
        self.is_closing = closes || head.version != Some(1);
        self.asked = None;
        header(Hint::HEADER).inspect(|hint| hearer.hint(tag, hint));
        hearer.answer(tag, status, body);
        Ok(head_bytes + body_bytes)
    }

    fn abandon(&mut self, is_wanted: &dyn Fn(Tag) -> bool, _: &mut Vec<u8>) {
        self.is_closing |= self.asked.take_if(|tag| !is_wanted(*tag)).is_some();
    }

    fn close(&mut self, hearer: &mut dyn Hearer) {
        self.asked.take().inspect(|&tag| hearer.fail(tag, Unanswered::Lost));
    }
}

/// Adds a chunked body to `body`, and gives its length in `input`, once it is all there.
fn join_chunks(input: &[u8], body: &mut Vec<u8>) -> Result<Option<usize>> {
    let mut at = 0;
    loop {
        let parsed = parse_chunk_size(&input[at..]).map_err(|_| anyhow!("a bad chunk"))?;
        let Status::Complete((line, size)) = parsed else { return Ok(None) };
        at += line;
        if size == 0 {
            let mut trailers = [httparse::EMPTY_HEADER; HEADERS_MAX];
            return Ok(match httparse::parse_headers(&input[at..], &mut trailers)? {
                Status::Complete((length, _)) => Some(at + length),
                Status::Partial => None,
            });
        }
        ensure!(size <= ANSWER_BYTES_MAX as u64, "the answer is too long");
        let Some(chunk) = input.get(at..at + size as usize + 2) else { return Ok(None) };
        body.extend(chunk.strip_suffix(b"\r\n").context("a bad chunk")?);
        at += chunk.len();
    }
}
