//! The library must see the requests that were sent, and index none of their pseudo-headers.

use axum::http::{HeaderValue, Request};
use bytes::Bytes;
use futures::FutureExt;
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex, join, sink};

use super::*;

const END_STREAM: u8 = 0x1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn run<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(future)
}

/// What the library would read after the preface.
fn rewritten(frames: &[u8]) -> Vec<u8> {
    let (input, mut output) = ([PREFACE, frames].concat(), Vec::new());
    run(Rewritten::new(&input[..]).read_to_end(&mut output)).unwrap();
    output.split_off(PREFACE.len())
}

fn rewritten_block(table: &mut Table, mut block: &[u8]) -> Option<Vec<u8>> {
    let mut output = Vec::new();
    while !block.is_empty() {
        table.rewrite_field(&mut block, &mut output)?;
    }
    Some(output)
}

/// An encoder with an exact table, which makes whichever choices it is told to.
struct Encoder {
    table: VecDeque<(String, String)>,
    size_max: usize,
}

impl Encoder {
    fn resize(&mut self, size_max: usize) {
        self.size_max = size_max;
        let size = |(name, value): &(String, String)| 32 + name.len() + value.len();
        while self.table.iter().map(size).sum::<usize>() > size_max {
            self.table.pop_back();
        }
    }

    fn encode(&mut self, field: (String, String), choice: u8, block: &mut Vec<u8>) {
        if let Some(age) = self.table.iter().rposition(|it| *it == field)
            && choice & 3 != 0
        {
            return put_integer(block, 0x80, 7, FIRST_DYNAMIC_INDEX + age);
        }
        let dynamic = self.table.iter().rposition(|it| it.0 == field.0).filter(|_| choice & 4 != 0);
        let fixed = [(":authority", 1), (":method", 3), (":path", 5), (":scheme", 7), ("via", 60)];
        let fixed = fixed.iter().find(|it| it.0 == field.0 && choice & 8 != 0).map(|it| it.1);
        let name = dynamic.map(|age| FIRST_DYNAMIC_INDEX + age).or(fixed);
        let (pattern, bits) = [(0, 4), (0x10, 4), (0x40, 6)][usize::from(choice >> 5).min(2)];
        put_integer(block, pattern, bits, name.unwrap_or(0));
        for text in name.is_none().then_some(&field.0).into_iter().chain([&field.1]) {
            put_integer(block, 0, 7, text.len());
            block.extend(text.bytes());
        }
        if pattern == 0x40 {
            self.table.push_front(field);
            self.resize(self.size_max);
        }
    }
}

/// Few enough that they repeat, and some that are larger than the table.
fn text() -> impl Strategy<Value = String> {
    let length = prop_oneof![60 => 1..4usize, 6 => Just(200), 1 => Just(1_500), 1 => Just(5_000)];
    ("[a-e]", length).prop_map(|(letter, length)| letter.repeat(length))
}

#[derive(Clone, Debug)]
struct Sent {
    host: String,
    path: String,
    headers: Vec<(&'static str, String)>,
    choices: [u8; 12],
    new_size: Option<usize>,
    flags: u8,
    first_frame_bytes: usize,
}

fn requests() -> impl Strategy<Value = Vec<Sent>> {
    let headers = prop::collection::vec((prop::sample::select(&["via", "x", "y"]), text()), 0..8);
    let new_size = prop::option::weighted(0.02, prop::sample::select(&[0, 100, 4_096, 4_096]));
    let flags = prop::sample::select(&[0, PADDED, PRIORITY, PADDED | PRIORITY]);
    let request = ("[a-c]", text(), headers, any::<[u8; 12]>(), new_size, flags, 0..400usize)
        .prop_map(|(host, path, headers, choices, new_size, flags, first_frame_bytes)| Sent {
            host,
            path: format!("/{path}"),
            headers,
            choices,
            new_size,
            flags,
            first_frame_bytes,
        });
    prop::collection::vec(request, 1..120)
}

impl Sent {
    fn encode(&self, encoder: &mut Encoder, stream: u32) -> Vec<u8> {
        let mut block = Vec::new();
        if let Some(size) = self.new_size {
            put_integer(&mut block, 0x20, 5, size);
            encoder.resize(size);
        }
        let pseudo = [":method", ":scheme", ":authority", ":path"].into_iter();
        let pseudo = pseudo.zip(["GET", "http", &self.host, &self.path].map(String::from));
        for ((name, value), choice) in pseudo.chain(self.headers.clone()).zip(self.choices) {
            encoder.encode((name.into(), value), choice, &mut block);
        }
        let (first, rest) = block.split_at(self.first_frame_bytes.min(block.len()));
        let with = |flag, bytes: &'static [u8]| if self.flags & flag != 0 { bytes } else { &[] };
        let first =
            [with(PADDED, &[2]), with(PRIORITY, &[0; 5]), first, with(PADDED, &[0; 2])].concat();
        let ends = |is_last| if is_last { END_HEADERS } else { 0 };
        let flags = self.flags | END_STREAM | ends(rest.is_empty());
        let mut frames = frame(HEADERS, flags, stream, &first);
        let mut chunks = rest.chunks(FRAME_BYTES_MAX).peekable();
        while let Some(chunk) = chunks.next() {
            frames.extend(frame(CONTINUATION, ends(chunks.peek().is_none()), stream, chunk));
        }
        frames
    }

    fn request(&self) -> Request<()> {
        let request = Request::get(format!("http://{}{}", self.host, self.path));
        let request =
            self.headers.iter().fold(request, |it, (name, value)| it.header(*name, value));
        request.body(()).unwrap()
    }
}

proptest! {
    #[test]
    fn the_library_sees_the_requests_however_they_were_encoded(
        sent in requests(),
        read_bytes in prop::sample::select(&[1, 7, 1_000, 1 << 16]),
    ) {
        let mut encoder = Encoder { table: VecDeque::new(), size_max: 4_096 };
        let mut bytes = [PREFACE, &frame(SETTINGS, 0, 0, &[])].concat();
        for (request, stream) in sent.iter().zip((1..).step_by(2)) {
            bytes.extend(request.encode(&mut encoder, stream));
        }
        run(async {
            let (ours, mut theirs) = duplex(read_bytes);
            let _stays_open =
                tokio::spawn(async move { theirs.write_all(&bytes).await.map(|()| theirs) });
            let mut server = h2::server::handshake(Rewritten::new(join(ours, sink()))).await.unwrap();
            for sent in sent.iter().map(Sent::request) {
                let (seen, _answer) = server.accept().await.unwrap().unwrap();
                assert_eq!((seen.uri(), seen.headers()), (sent.uri(), sent.headers()));
            }
        });
    }

    #[test]
    fn and_those_of_its_own_client_which_uses_huffman_codes(sent in requests()) {
        run(async {
            let (ours, theirs) = duplex(1 << 20);
            let (mut client, connection) = h2::client::handshake(theirs).await.unwrap();
            tokio::spawn(connection);
            let mut server = h2::server::handshake(Rewritten::new(ours)).await.unwrap();
            for (number, sent) in sent.iter().enumerate() {
                let mut request = sent.request();
                request.headers_mut().insert("number", HeaderValue::from(number));
                let _answer = client.send_request(request.clone(), true).unwrap();
                let (seen, _) = server.accept().await.unwrap().unwrap();
                assert_eq!((seen.uri(), seen.headers()), (request.uri(), request.headers()));
            }
        });
    }

    #[test]
    fn no_bytes_make_it_panic_and_no_block_that_it_gives_indexes_a_pseudo_header(
        blocks in prop::collection::vec(prop::collection::vec(
            prop_oneof![any::<u8>(), prop::sample::select(b"\0\x01\x01\x40\x44\x7e\x81\xb8\xbe:")],
            0..8,
        ), 0..200),
        flags in any::<u8>(),
    ) {
        let (mut ours, mut librarys) = (Table::default(), Table::default());
        for block in &blocks {
            rewritten(&frame(HEADERS, flags, 1, block));
            if let Some(output) = rewritten_block(&mut ours, block) {
                rewritten_block(&mut librarys, &output);
                prop_assert_eq!(librarys.pseudo_bytes, 0);
            }
        }
    }
}

#[test]
fn a_pseudo_header_is_spelled_out_however_its_name_was_given() {
    let path_in_huffman_code = b"\x84\xb9\x58\xd3\x3f";
    for name in [&b"\x04"[..], b"\x00\x05:path", &[b"\x00", &path_in_huffman_code[..]].concat()] {
        let indexing = [&[0x40 | name[0]], &name[1..], b"\x01/"].concat();
        // It is followed by an ordinary entry, by both again, and by its name with another value.
        let block = [&indexing[..], b"\x40\x01a\x00", b"\xbf\xbe", b"\x7f\x00\x01*", b"\xbf"];
        let expected =
            [name, b"\x01/", b"\x40\x01a\x00", name, b"\x01/\xbe", name, b"\x01*", b"\xbe"];
        assert_eq!(
            rewritten_block(&mut Table::default(), &block.concat()),
            Some(expected.concat())
        );
    }
}

#[test]
fn the_table_is_bounded() {
    let mut table = Table::default();
    let long_path = [&b"\x44\x7f\x81\x1e"[..], &[b'/'; 3_968]].concat();
    rewritten_block(&mut table, &long_path.repeat(20)).unwrap();
    assert_eq!(table.entries.len(), 4);
    rewritten_block(&mut table, &b"\x40\x01a\x00".repeat(1_000)).unwrap();
    assert_eq!((table.entries.len(), table.pseudo_bytes), (ENTRIES_MAX, 0));
}

#[test]
fn what_cannot_be_rewritten_ends_the_connection_and_is_not_passed_on() {
    let block = |block: &[u8]| frame(HEADERS, END_HEADERS, 1, block);
    let (begun, more) = (frame(HEADERS, 0, 1, b"\x82"), frame(CONTINUATION, 0, 1, b""));
    let long_path = [&b"\x44\x7f\x81\x1e"[..], &[b'/'; 3_968]].concat();
    for frames in [
        frame(PUSH_PROMISE, END_HEADERS, 1, b"\0\0\0\x02\x46\x01h"),
        [begun.clone(), block(b"\x82")].concat(),
        [begun.clone(), frame(CONTINUATION, END_HEADERS, 3, b"")].concat(),
        [begun, more.repeat(BLOCK_FRAMES_MAX)].concat(),
        frame(HEADERS, END_HEADERS | PADDED, 1, b"\x02\x82"),
        block(b"\xbe"),
        block(b"\x46\x02h"),
        block(b"\x00\x00\x81\x1f"),
        block(&[long_path, vec![0xbe; 100]].concat()),
    ] {
        assert_eq!(rewritten(&frames), ILLEGAL_FRAME);
    }
    let too_long = frame(HEADERS, END_HEADERS, 1, &[0x82; FRAME_BYTES_MAX + 1]);
    assert_eq!(rewritten(&too_long[..20]), too_long[..FRAME_HEADER_BYTES]);

    let bytes = [PREFACE, &frame(SETTINGS, 0, 0, &[]), ILLEGAL_FRAME].concat();
    let error = run(async {
        let mut server = h2::server::handshake(join(&bytes[..], sink())).await.unwrap();
        server.accept().await.unwrap().unwrap_err()
    });
    assert_eq!(error.reason(), Some(h2::Reason::PROTOCOL_ERROR));
}

#[test]
fn one_poll_spells_out_a_bounded_amount() {
    let long_path = [&b"\x44\x7f\x81\x1e"[..], &[b'/'; 3_968]].concat();
    let (first, again) = (&long_path[..], &b"\xbe"[..]);
    let [first, again] = [first, again].map(|block| frame(HEADERS, END_HEADERS, 1, block));
    let (input, mut output) = ([PREFACE, &first, &again.repeat(1_000)].concat(), Vec::new());
    assert!(Rewritten::new(&input[..]).read_to_end(&mut output).now_or_never().is_none());
    assert!(output.len() < 2 * BYTES_PER_POLL, "{}", output.len());
}

/// Bug 248. The library would refuse such a stream without decoding its block, and so miss its entries.
#[test]
fn a_stream_that_depends_on_itself_does_not_give_a_later_one_the_wrong_token() {
    let request = |flags, stream, priority: &[u8], token: &[u8]| {
        let payload = [priority, b"\x82\x86\x84", token].concat();
        frame(HEADERS, END_HEADERS | END_STREAM | flags, stream, &payload)
    };
    let (first_token, second_token, newest_entry) = (b"\x57\x03one", b"\x57\x03two", b"\xbe");
    let bytes = [
        PREFACE,
        &frame(SETTINGS, 0, 0, &[]),
        &request(0, 1, b"", first_token),
        &request(PRIORITY, 3, b"\0\0\0\x03\0", second_token),
        &request(0, 5, b"", newest_entry),
    ]
    .concat();
    let token = run(async {
        let (ours, mut theirs) = duplex(1 << 10);
        theirs.write_all(&bytes).await.unwrap();
        let mut server = h2::server::handshake(Rewritten::new(join(ours, sink()))).await.unwrap();
        loop {
            let (seen, answer) = server.accept().await.unwrap().unwrap();
            if answer.stream_id().as_u32() == 5 {
                return seen.headers()["authorization"].clone();
            }
        }
    });
    assert_eq!(token, "two");
}

#[test]
fn a_block_grows_by_no_more_than_the_table_holds() {
    let long_path = [&b"\x44\x7f\x81\x1e"[..], &[b'/'; 3_968]].concat();
    let [once, often] = [1, 5].map(|times| [long_path.clone(), vec![0xbe; times]].concat());
    assert_ne!(rewritten(&frame(HEADERS, END_HEADERS, 1, &once)), ILLEGAL_FRAME);
    assert!(rewritten(&frame(HEADERS, END_HEADERS, 1, &often)) == ILLEGAL_FRAME);
}

const GET: &[u8] = b"\x82\x86\x84";
/// It enters the table.
const NEW_TOKEN: &[u8] = b"\x57\x03new";

/// The frames of a header block that ends its stream.
fn head(stream: u32, fields: &[&[u8]]) -> Vec<u8> {
    let block = fields.concat();
    let (first, rest) = block.split_at(block.len().min(FRAME_BYTES_MAX));
    if rest.is_empty() {
        return frame(HEADERS, END_STREAM | END_HEADERS, stream, first);
    }
    [frame(HEADERS, END_STREAM, stream, first), frame(CONTINUATION, END_HEADERS, stream, rest)]
        .concat()
}

fn cancel(stream: u32) -> Vec<u8> {
    frame(RST_STREAM, 0, stream, b"\0\0\0\x08")
}

/// An ordinary field of exactly this length, which does not enter the table.
fn filler(bytes: usize) -> Vec<u8> {
    let mut field = b"\x00\x01x".to_vec();
    put_integer(&mut field, 0, 7, bytes - 6);
    field.resize(bytes, b'a');
    field
}

/// Stream 1 indexes a token and stays open. Then come `frames`, and stream 99 uses the newest entry.
/// Gives the token that the library sees there, or why it ends the connection.
fn token_after(frames: &[u8], is_stopping: bool) -> Result<HeaderValue, h2::Reason> {
    let first = frame(HEADERS, END_HEADERS, 1, &[GET, b"\x57\x03old"].concat());
    let last = head(99, &[GET, b"\xbe"]);
    let bytes = [PREFACE, &frame(SETTINGS, 0, 0, &[]), &first, frames, &last].concat();
    run(async {
        let (ours, mut theirs) = duplex(bytes.len());
        theirs.write_all(&bytes).await.unwrap();
        let mut builder = h2::server::Builder::new();
        builder.max_concurrent_streams(3).max_header_list_size(32 << 10);
        let mut server =
            builder.handshake::<_, Bytes>(Rewritten::new(join(ours, sink()))).await.unwrap();
        if is_stopping {
            server.graceful_shutdown();
        }
        let mut open = Vec::new();
        loop {
            let (seen, answer) =
                server.accept().await.unwrap().map_err(|it| it.reason().unwrap())?;
            if answer.stream_id().as_u32() == 99 {
                return Ok(seen.headers()["authorization"].clone());
            }
            open.push((seen, answer));
        }
    })
}

/// The class of bug 248. This test and the next hold a new version of the library to what we rely on.
#[test]
fn a_block_that_the_library_refuses_or_ignores_still_enters_its_table() {
    let request = |stream, fault: &[u8]| head(stream, &[GET, fault, NEW_TOKEN]);
    let (plain, trailers) = (|stream| head(stream, &[GET]), |stream| head(stream, &[NEW_TOKEN]));
    let with_a_priority = [b"\x80\0\0\x03\0", GET, NEW_TOKEN].concat();
    let (many_headers, closing) = (b"\x90".repeat(1_000), b"\x00\x0aconnection\x05close");
    let cases = [
        ("a dependency on itself", frame(HEADERS, END_HEADERS | PRIORITY, 3, &with_a_priority)),
        ("a repeated pseudo-header", request(3, b"\x84")),
        ("a late pseudo-header", request(3, b"\x90\x01\x01h")),
        ("a status", request(3, b"\x88")),
        ("no method", trailers(3)),
        ("a header for the connection", request(3, closing)),
        ("a bad TE", request(3, b"\x00\x02te\x01x")),
        ("a bad length", request(3, b"\x0f\x0d\x01x")),
        ("too large a list", request(3, &many_headers)),
        ("too large a list in two frames", request(3, &[many_headers, filler(16_000)].concat())),
        ("a fault in the first frame", request(3, &[&b"\x84"[..], &filler(16_384)].concat())),
        ("a fault in the last frame", request(3, &[&filler(16_384), &b"\x84"[..]].concat())),
        ("a stream too many", [plain(3), plain(5), request(7, b""), cancel(3)].concat()),
        ("trailers", trailers(1)),
        ("trailers with pseudo-headers", request(1, b"")),
        ("trailers that do not end the stream", frame(HEADERS, END_HEADERS, 1, NEW_TOKEN)),
        ("trailers of a stream that was reset", [head(3, &[GET, GET]), trailers(3)].concat()),
        ("the caller's GOAWAY", [frame(GOAWAY, 0, 0, &[0; 8]), request(3, b"")].concat()),
    ];
    for (case, frames) in cases {
        for is_stopping in [false, true] {
            assert_eq!(token_after(&frames, is_stopping), Ok("new".parse().unwrap()), "{case}");
        }
    }
}

#[test]
fn any_other_bad_block_ends_the_connection() {
    let request = |stream, fault: &[u8]| head(stream, &[GET, fault, NEW_TOKEN]);
    // The library judges a frame by itself if it ends between two fields.
    let in_a_whole_frame = |fault: &[u8]| {
        request(3, &[fault, &filler(FRAME_BYTES_MAX - GET.len() - fault.len())].concat())
    };
    let promise = [b"\0\0\0\x02", GET, NEW_TOKEN].concat();
    let cases = [
        ("a fault in a whole first frame", in_a_whole_frame(b"\x84")),
        ("an empty name", in_a_whole_frame(b"\x40\x00\x01x")),
        ("a name that is only padding", in_a_whole_frame(b"\x40\x81\xff\x01x")),
        ("a name in upper case", request(3, b"\x40\x01X\x00")),
        ("a line feed in a value", request(3, b"\x40\x01x\x01\n")),
        ("an unknown pseudo-header", request(3, b"\x40\x02:x\x00")),
        ("a path that is not UTF-8", head(3, &[b"\x82\x86\x44\x01\xff", NEW_TOKEN])),
        ("a bad method", head(3, &[b"\x42\x01 \x86\x84", NEW_TOKEN])),
        ("index 0", request(3, b"\x80")),
        ("an evicted entry", head(3, &[b"\x20", GET, b"\xbe", NEW_TOKEN])),
        ("a late update of the size", request(3, b"\x20")),
        ("too large a table", head(3, &[b"\x3f\xe2\x1f", GET, NEW_TOKEN])),
        ("far too large a list", request(3, &b"\x90".repeat(3_000))),
        ("stream 0", request(0, b"")),
        ("a cancelled stream", [cancel(1), head(1, &[NEW_TOKEN])].concat()),
        ("a stream that was skipped", [head(5, &[GET]), request(3, b"")].concat()),
        ("a promise", frame(PUSH_PROMISE, END_HEADERS, 1, &promise)),
    ];
    for (case, frames) in cases {
        for is_stopping in [false, true] {
            assert!(token_after(&frames, is_stopping).is_err(), "{case}");
        }
    }
}
