//! The headers of HTTP/2 (RFC 7541), for the few kinds of request that a load has.
//!
//! Requests are encoded byte for byte as the `h2` library would: the authority and the type of content
//! are indexed, and the path, the token and the length are spelled out in Huffman's code each time.
//! Of an answer only the status and the hint are wanted. General libraries allocate for each header.

use std::collections::VecDeque;

use anyhow::{Context, Result, bail, ensure};
use httlib_huffman::{DecoderSpeed, encoder::table::ENCODE_TABLE};
use tollgate_client::GatewayUrl;
use tollgate_wire::Hint;

use super::protocol::Message;

/// The size of either side's table, unless the other lowers it.
pub const TABLE_BYTES: usize = 4_096;
const ENTRY_OVERHEAD_BYTES: usize = 32;

/// The first bits of each kind of field.
const INDEXED: u8 = 0x80;
const INSERTED: u8 = 0x40;
const RESIZE: u8 = 0x20;
const HUFFMAN: u8 = 0x80;

/// Places in the static table.
const AUTHORITY: usize = 1;
const GET: u8 = 2;
const POST: u8 = 3;
const PATH: usize = 4;
const HTTP: u8 = 6;
const HTTPS: u8 = 7;
const STATUS: usize = 8;
const AUTHORIZATION: usize = 23;
const CONTENT_LENGTH: usize = 28;
const CONTENT_TYPE: usize = 31;
const FIRST_DYNAMIC: usize = 62;

/// The statuses from [`STATUS`] on.
const STATUSES: [u16; 7] = [200, 204, 206, 304, 400, 404, 500];
/// The length of each name in the static table, which counts towards the size of an entry.
const NAME_BYTES: [u8; FIRST_DYNAMIC - 1] = [
    10, 7, 7, 5, 5, 7, 7, 7, 7, 7, 7, 7, 7, 7, 14, 15, 15, 13, 6, 27, 3, 5, 13, 13, 19, 16, 16, 14,
    16, 13, 12, 6, 4, 4, 6, 7, 4, 4, 8, 17, 13, 8, 19, 13, 4, 8, 12, 18, 19, 5, 7, 7, 11, 6, 10,
    25, 17, 10, 4, 3, 16,
];

/// Encodes one connection's requests.
pub struct Encoder {
    scheme: u8,
    authority: Vec<u8>,
    path_prefix: Vec<u8>,
    /// The whole field, or nothing.
    authorization: Vec<u8>,
    table: Table,
}

/// What the gateway's table holds of our two indexed fields.
#[derive(Clone, Copy, PartialEq)]
enum Table {
    Empty,
    Filled,
    /// The gateway has asked for a smaller one. The next request gives it up.
    Shrunk,
    Unused,
}

impl Encoder {
    pub fn new(url: &GatewayUrl) -> Self {
        let mut authorization = Vec::new();
        if let Some(value) = url.authorization() {
            put_literal(false, AUTHORIZATION, &[value.as_bytes()], &mut authorization);
        }
        Self {
            scheme: if url.is_secure() { HTTPS } else { HTTP },
            authority: url.authority().into(),
            path_prefix: url.path().into(),
            authorization,
            table: Table::Empty,
        }
    }

    /// Takes the gateway's limit on the size of the table.
    pub fn limit_table(&mut self, bytes: usize) {
        if bytes < TABLE_BYTES {
            self.table = Table::Shrunk;
        }
    }

    pub fn encode(&mut self, Message { path, body }: &Message, output: &mut Vec<u8>) {
        if self.table == Table::Shrunk {
            output.push(RESIZE);
            self.table = Table::Unused;
        }
        let put_lasting = |name, value: &[u8], age: u8, output: &mut Vec<u8>| match self.table {
            Table::Filled => output.push(INDEXED | (FIRST_DYNAMIC as u8 + age)),
            table => put_literal(table == Table::Empty, name, &[value], output),
        };
        let method = if body.is_empty() { GET } else { POST };
        output.extend([INDEXED | method, INDEXED | self.scheme]);
        put_lasting(AUTHORITY, &self.authority, 1, output);
        put_literal(false, PATH, &[&self.path_prefix, path.as_bytes()], output);
        put_lasting(CONTENT_TYPE, b"application/json", 0, output);
        output.extend(&self.authorization);
        if !body.is_empty() {
            let mut digits = itoa::Buffer::new();
            put_literal(false, CONTENT_LENGTH, &[digits.format(body.len()).as_bytes()], output);
        }
        if self.table == Table::Empty {
            self.table = Table::Filled;
        }
    }
}

fn put_literal(is_inserted: bool, name: usize, value: &[&[u8]], output: &mut Vec<u8>) {
    let (kind, bits) = if is_inserted { (INSERTED, 6) } else { (0, 4) };
    put_integer(kind, bits, name, output);
    let bytes = || value.iter().copied().flatten();
    let length: usize = bytes().map(|&it| usize::from(ENCODE_TABLE[usize::from(it)].0)).sum();
    put_integer(HUFFMAN, 7, length.div_ceil(8), output);
    // The library's own encoder takes a value only in one piece.
    let (mut pending, mut count) = (0u64, 0);
    for &byte in bytes() {
        let (length, code) = ENCODE_TABLE[usize::from(byte)];
        (pending, count) = (pending << length | u64::from(code), count + length);
        while count >= 8 {
            count -= 8;
            output.push((pending >> count) as u8);
        }
    }
    if count > 0 {
        output.push((pending << (8 - count)) as u8 | 0xff >> count);
    }
}

fn put_integer(kind: u8, bits: u8, value: usize, output: &mut Vec<u8>) {
    let mask = (1 << bits) - 1;
    output.push(kind | value.min(mask) as u8);
    let Some(mut rest) = value.checked_sub(mask) else { return };
    while rest >= 0x80 {
        output.push(0x80 | rest as u8);
        rest >>= 7;
    }
    output.push(rest as u8);
}

/// Decodes one connection's answers.
pub struct Decoder {
    /// The newest comes first.
    entries: VecDeque<(Name, Vec<u8>)>,
    bytes: usize,
    bytes_max: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Name {
    Status,
    Hint,
    /// With its length.
    Other(usize),
}

impl Name {
    fn of(text: &[u8]) -> Self {
        match text {
            b":status" => Self::Status,
            _ if text == Hint::HEADER.as_bytes() => Self::Hint,
            _ => Self::Other(text.len()),
        }
    }

    fn entry_bytes(self, value: &[u8]) -> usize {
        let name = match self {
            Self::Status => ":status".len(),
            Self::Hint => Hint::HEADER.len(),
            Self::Other(length) => length,
        };
        name + value.len() + ENTRY_OVERHEAD_BYTES
    }
}

impl Decoder {
    pub fn new() -> Self {
        Self { entries: VecDeque::new(), bytes: 0, bytes_max: TABLE_BYTES }
    }

    /// Gives a block's status, if it has one.
    pub fn decode(&mut self, mut block: &[u8], mut hint: impl FnMut(&[u8])) -> Result<Option<u16>> {
        let (mut status, mut text) = (None, Vec::new());
        while let Some(&first) = block.first() {
            let (is_indexed, is_inserted) = (first & INDEXED != 0, first & INSERTED != 0);
            if !is_indexed && !is_inserted && first & RESIZE != 0 {
                self.bytes_max = take_integer(&mut block, 5)?;
                ensure!(self.bytes_max <= TABLE_BYTES, "the table is too large");
                self.evict();
                continue;
            }
            let (name, value) = if is_indexed {
                let index = take_integer(&mut block, 7)?;
                if let Some(&code) = index.checked_sub(STATUS).and_then(|it| STATUSES.get(it)) {
                    status = Some(code);
                    continue;
                }
                self.entry(index)?
            } else {
                let name = match take_integer(&mut block, if is_inserted { 6 } else { 4 })? {
                    0 => Name::of(take_string(&mut block)?.decode(&mut text)?),
                    index => self.entry(index)?.0,
                };
                let value = take_string(&mut block)?;
                if !is_inserted && matches!(name, Name::Other(_)) {
                    continue;
                }
                let value = value.decode(&mut text)?;
                if is_inserted {
                    self.bytes += name.entry_bytes(value);
                    self.entries.push_front((name, value.into()));
                    self.evict();
                }
                (name, value)
            };
            match name {
                Name::Status => status = Some(str::from_utf8(value)?.parse()?),
                Name::Hint => hint(value),
                Name::Other(_) => {}
            }
        }
        Ok(status)
    }

    /// The values of the static table are left out.
    fn entry(&self, index: usize) -> Result<(Name, &[u8])> {
        Ok(match index {
            0 => bail!("a header has the index 0"),
            _ if (STATUS..STATUS + STATUSES.len()).contains(&index) => (Name::Status, &[]),
            1..FIRST_DYNAMIC => (Name::Other(NAME_BYTES[index - 1].into()), &[]),
            _ => {
                let entry = self.entries.get(index - FIRST_DYNAMIC);
                let (name, value) = entry.context("a header is not in the table")?;
                (*name, value)
            }
        })
    }

    fn evict(&mut self) {
        while self.bytes > self.bytes_max
            && let Some((name, value)) = self.entries.pop_back()
        {
            self.bytes -= name.entry_bytes(&value);
        }
    }
}

struct Literal<'a> {
    is_coded: bool,
    bytes: &'a [u8],
}

impl<'a> Literal<'a> {
    fn decode(self, room: &'a mut Vec<u8>) -> Result<&'a [u8]> {
        if !self.is_coded {
            return Ok(self.bytes);
        }
        room.clear();
        httlib_huffman::decode(self.bytes, room, DecoderSpeed::FourBits)?;
        Ok(room)
    }
}

fn take_string<'a>(block: &mut &'a [u8]) -> Result<Literal<'a>> {
    let is_coded = block.first().is_some_and(|first| first & HUFFMAN != 0);
    let length = take_integer(block, 7)?;
    Ok(Literal { is_coded, bytes: block.split_off(..length).context("a header is cut short")? })
}

fn take_integer(block: &mut &[u8], bits: u8) -> Result<usize> {
    let mut next = || block.split_off_first().map(|&it| usize::from(it));
    let mask = (1 << bits) - 1;
    let mut value = next().context("a header is cut short")? & mask;
    if value < mask {
        return Ok(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = next().context("a header is cut short")?;
        value += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    bail!("a number in a header is too large")
}
