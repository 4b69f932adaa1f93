//! Text as editors save it. Every file that a user hands the program is decoded here.

use std::{fs, io, path::Path};

/// Windows puts this at the start of a file of UTF-8.
const BYTE_ORDER_MARK: char = '\u{feff}';

/// The text in some bytes, without a byte-order mark.
pub fn decode(bytes: &[u8]) -> io::Result<&str> {
    str::from_utf8(bytes).map(unmarked).map_err(|_| other_encoding())
}

/// The text in a file, which is UTF-8 unless its byte-order mark says UTF-16.
pub fn read(path: impl AsRef<Path>) -> io::Result<String> {
    let bytes = fs::read(path)?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed { Err(other_encoding()) } else { Ok(unmarked(&text).into()) }
}

fn other_encoding() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the text is in another encoding; save it as UTF-8")
}

pub(crate) fn unmarked(text: &str) -> &str {
    text.trim_start_matches(BYTE_ORDER_MARK)
}
