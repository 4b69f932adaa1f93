//! A client's side of HTTP/2 (RFC 9113), which reads answers straight from their frames.

use std::{collections::VecDeque, mem};

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use tollgate_client::GatewayUrl;

use super::{
    hpack::{Decoder, Encoder},
    protocol::{ANSWER_BYTES_MAX, Hearer, Message, Protocol, Tag, Unanswered},
};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
/// What either side takes unless it says otherwise. We never do, and never send more.
const FRAME_BYTES_MAX: usize = 16 << 10;
const FIRST_WINDOW_BYTES: u32 = 65_535;
/// How much a gateway may send before we have read it. No one answer needs more.
const WINDOW_BYTES: u32 = 4 << 20;
/// How many streams we open if the gateway's settings have no limit.
const STREAMS_MAX: usize = 1_000;
const LAST_STREAM: u32 = u32::MAX >> 1;

/// Kinds of frame.
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

/// Flags.
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;

/// Settings.
const HEADER_TABLE_SIZE: u16 = 1;
const ENABLE_PUSH: u16 = 2;
const MAX_CONCURRENT_STREAMS: u16 = 3;
const INITIAL_WINDOW_SIZE: u16 = 4;

/// Reasons for ending a stream.
const REFUSED_STREAM: u32 = 7;
const CANCEL: u32 = 8;

#[derive(Clone, Copy)]
struct Frame {
    kind: u8,
    flags: u8,
    stream: u32,
}

struct Stream {
    tag: Tag,
    /// How much more of its request's body it may send.
    window: i64,
    /// What flow control has held back of that body.
    unsent: Vec<u8>,
    status: Option<u16>,
    /// The answer's body so far, if it comes in several frames.
    body: Vec<u8>,
}

pub struct Http2 {
    encoder: Encoder,
    decoder: Decoder,
    streams: HashMap<u32, Stream>,
    /// Until the gateway's settings have come, we open only one.
    streams_max: Option<usize>,
    next_stream: u32,
    /// The streams that have some of their body to send, oldest first.
    blocked: VecDeque<u32>,
    /// How much more all streams together may send, and how much each may at first.
    window: i64,
    stream_window: i64,
    /// How much we have read since the gateway was last told.
    read_bytes: u32,
    /// A frame of headers whose block goes on, and the block so far.
    unended: Option<(Frame, Vec<u8>)>,
    is_going_away: bool,
}

impl Http2 {
    pub fn new(url: &GatewayUrl, output: &mut Vec<u8>) -> Self {
        output.extend(PREFACE);
        let settings = [(ENABLE_PUSH, 0), (INITIAL_WINDOW_SIZE, WINDOW_BYTES)]
            .map(|(name, value)| [&name.to_be_bytes()[..], &value.to_be_bytes()].concat());
        put(SETTINGS, 0, 0, &settings.concat(), output);
        put(WINDOW_UPDATE, 0, 0, &(WINDOW_BYTES - FIRST_WINDOW_BYTES).to_be_bytes(), output);
        Self {
            encoder: Encoder::new(url),
            decoder: Decoder::new(),
            streams: HashMap::default(),
            streams_max: None,
            next_stream: 1,
            blocked: VecDeque::new(),
            window: FIRST_WINDOW_BYTES.into(),
            stream_window: FIRST_WINDOW_BYTES.into(),
            read_bytes: 0,
            unended: None,
            is_going_away: false,
        }
    }

    fn handle(
        &mut self,
        frame: Frame,
        payload: &[u8],
        output: &mut Vec<u8>,
        hearer: &mut dyn Hearer,
    ) -> Result<()> {
        let Frame { kind, flags, stream: id } = frame;
        ensure!(self.unended.is_some() == (kind == CONTINUATION), "headers are interleaved");
        match kind {
            DATA => {
                self.note_read(payload.len(), output);
                let data = unpadded(flags, payload)?;
                if flags & END_STREAM != 0 {
                    self.finish(id, data, output, hearer)?;
                } else if let Some(stream) = self.streams.get_mut(&id) {
                    stream.body.extend(data);
                    ensure!(stream.body.len() <= ANSWER_BYTES_MAX, "the answer is too long");
                }
            }
            HEADERS => {
                let skipped = if flags & PRIORITY == 0 { 0 } else { 5 };
                let block = unpadded(flags, payload)?.get(skipped..).context("a short frame")?;
                if flags & END_HEADERS == 0 {
                    self.unended = Some((frame, block.into()));
                } else {
                    self.take_headers(frame, block, output, hearer)?;
                }
            }
            CONTINUATION => {
                let (first, mut block) = self.unended.take().context("no headers")?;
                block.extend(payload);
                ensure!(first.stream == id && block.len() <= ANSWER_BYTES_MAX, "bad headers");
                if flags & END_HEADERS == 0 {
                    self.unended = Some((first, block));
                } else {
                    self.take_headers(first, &block, output, hearer)?;
                }
            }
            RST_STREAM => {
                let is_refused = number(payload)? == REFUSED_STREAM;
                let why = if is_refused { Unanswered::Refused } else { Unanswered::Lost };
                self.streams.remove(&id).inspect(|stream| hearer.fail(stream.tag, why));
            }
            SETTINGS if flags & ACK == 0 => {
                self.take_settings(payload)?;
                put(SETTINGS, ACK, 0, &[], output);
                self.unblock(output);
            }
            PING if flags & ACK == 0 => put(PING, ACK, 0, payload, output),
            GOAWAY => {
                self.is_going_away = true;
                let last = number(payload)? & LAST_STREAM;
                for (_, stream) in self.streams.extract_if(|&id, _| id > last) {
                    hearer.fail(stream.tag, Unanswered::Refused);
                }
            }
            WINDOW_UPDATE => {
                let more = i64::from(number(payload)? & LAST_STREAM);
                match self.streams.get_mut(&id) {
                    Some(stream) => stream.window += more,
                    None if id == 0 => self.window += more,
                    None => {}
                }
                self.unblock(output);
            }
            PUSH_PROMISE => bail!("a push was not allowed"),
            _ => {}
        }
        Ok(())
    }

    fn take_settings(&mut self, payload: &[u8]) -> Result<()> {
        let (settings, []) = payload.as_chunks::<6>() else { bail!("a setting is cut short") };
        self.streams_max.get_or_insert(STREAMS_MAX);
        for setting in settings {
            let value = number(&setting[2..])?;
            match u16::from_be_bytes([setting[0], setting[1]]) {
                HEADER_TABLE_SIZE => self.encoder.limit_table(value as usize),
                MAX_CONCURRENT_STREAMS => self.streams_max = Some(value as usize),
                INITIAL_WINDOW_SIZE => {
                    let more = i64::from(value) - self.stream_window;
                    self.stream_window += more;
                    self.streams.values_mut().for_each(|stream| stream.window += more);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The block is decoded even if its stream was abandoned, since it may change the table.
    fn take_headers(
        &mut self,
        frame: Frame,
        block: &[u8],
        output: &mut Vec<u8>,
        hearer: &mut dyn Hearer,
    ) -> Result<()> {
        let stream = self.streams.get_mut(&frame.stream);
        let tag = stream.as_ref().map(|stream| stream.tag);
        let status = self.decoder.decode(block, |hint| _ = tag.map(|it| hearer.hint(it, hint)))?;
        if let Some(stream) = stream {
            stream.status = status.or(stream.status);
        }
        if frame.flags & END_STREAM != 0 {
            self.finish(frame.stream, &[], output, hearer)?;
        }
        Ok(())
    }

    fn finish(
        &mut self,
        id: u32,
        last_data: &[u8],
        output: &mut Vec<u8>,
        hearer: &mut dyn Hearer,
    ) -> Result<()> {
        let Some(Stream { tag, unsent, status, mut body, .. }) = self.streams.remove(&id) else {
            return Ok(());
        };
        if !unsent.is_empty() {
            put(RST_STREAM, 0, id, &CANCEL.to_be_bytes(), output);
        }
        let Some(status) = status else {
            hearer.fail(tag, Unanswered::Lost);
            bail!("an answer has no status");
        };
        if body.is_empty() {
            hearer.answer(tag, status, last_data);
        } else {
            body.extend(last_data);
            hearer.answer(tag, status, &body);
        }
        Ok(())
    }

    fn note_read(&mut self, bytes: usize, output: &mut Vec<u8>) {
        self.read_bytes += bytes as u32;
        if self.read_bytes >= WINDOW_BYTES / 2 {
            put(WINDOW_UPDATE, 0, 0, &mem::take(&mut self.read_bytes).to_be_bytes(), output);
        }
    }

    fn unblock(&mut self, output: &mut Vec<u8>) {
        self.blocked.retain(|&id| {
            let Some(stream) = self.streams.get_mut(&id) else { return false };
            let sent = put_body(id, &stream.unsent, [&mut self.window, &mut stream.window], output);
            stream.unsent.drain(..sent);
            !stream.unsent.is_empty()
        });
    }
}

impl Protocol for Http2 {
    fn room(&self) -> usize {
        let streams_max = if self.is_closing() { 0 } else { self.streams_max.unwrap_or(1) };
        streams_max.saturating_sub(self.streams.len())
    }

    fn under_way(&self) -> usize {
        self.streams.len()
    }

    fn is_closing(&self) -> bool {
        self.is_going_away || self.next_stream > LAST_STREAM
    }

    fn send(&mut self, tag: Tag, message: &Message, output: &mut Vec<u8>) {
        let (id, body, start) = (self.next_stream, message.body.as_bytes(), output.len());
        self.next_stream += 2;
        let flags = END_HEADERS | if body.is_empty() { END_STREAM } else { 0 };
        put(HEADERS, flags, id, &[], output);
        self.encoder.encode(message, output);
        let length = (output.len() - start - FRAME_HEADER_BYTES) as u32;
        output[start..start + 3].copy_from_slice(&length.to_be_bytes()[1..]);

        let mut window = self.stream_window;
        let unsent = body[put_body(id, body, [&mut self.window, &mut window], output)..].to_vec();
        if !unsent.is_empty() {
            self.blocked.push_back(id);
        }
        self.streams.insert(id, Stream { tag, window, unsent, status: None, body: Vec::new() });
    }

    fn receive(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
        hearer: &mut dyn Hearer,
    ) -> Result<usize> {
        let mut rest = input;
        while let Some((head, after)) = rest.split_first_chunk::<FRAME_HEADER_BYTES>() {
            let length = (number(head)? >> 8) as usize;
            ensure!(length <= FRAME_BYTES_MAX, "a frame is too long");
            let Some((payload, after)) = after.split_at_checked(length) else { break };
            let stream = number(&head[5..])? & LAST_STREAM;
            self.handle(Frame { kind: head[3], flags: head[4], stream }, payload, output, hearer)?;
            rest = after;
        }
        Ok(input.len() - rest.len())
    }

    fn abandon(&mut self, is_wanted: &dyn Fn(Tag) -> bool, output: &mut Vec<u8>) {
        for (id, _) in self.streams.extract_if(|_, stream| !is_wanted(stream.tag)) {
            put(RST_STREAM, 0, id, &CANCEL.to_be_bytes(), output);
        }
    }

    fn close(&mut self, hearer: &mut dyn Hearer) {
        self.streams.drain().for_each(|(_, stream)| hearer.fail(stream.tag, Unanswered::Lost));
    }
}

fn put(kind: u8, flags: u8, stream: u32, payload: &[u8], output: &mut Vec<u8>) {
    let [_, high, middle, low] = (payload.len() as u32).to_be_bytes();
    output.extend([high, middle, low, kind, flags]);
    output.extend(stream.to_be_bytes());
    output.extend(payload);
}

/// Sends what both windows allow of the rest of a body, and gives how much that was.
fn put_body(id: u32, body: &[u8], windows: [&mut i64; 2], output: &mut Vec<u8>) -> usize {
    let allowed = (*windows[0]).min(*windows[1]).clamp(0, body.len() as i64);
    windows.into_iter().for_each(|window| *window -= allowed);
    let mut left = body.len();
    for data in body[..allowed as usize].chunks(FRAME_BYTES_MAX) {
        left -= data.len();
        put(DATA, if left == 0 { END_STREAM } else { 0 }, id, data, output);
    }
    allowed as usize
}

fn number(bytes: &[u8]) -> Result<u32> {
    Ok(u32::from_be_bytes(*bytes.first_chunk().context("a short frame")?))
}

fn unpadded(flags: u8, payload: &[u8]) -> Result<&[u8]> {
    if flags & PADDED == 0 {
        return Ok(payload);
    }
    let (&padding, rest) = payload.split_first().context("a short frame")?;
    Ok(&rest[..rest.len().checked_sub(padding.into()).context("too much padding")?])
}
