//! Text as editors save it. Every file that a user hands the program is decoded here.

use std::{fs, io, path::Path};

/// Windows puts this at the start of a file of UTF-8.
const BYTE_ORDER_MARK: char = '\u{feff}';

/// The text in some bytes, without a byte-order mark.
pub fn decode(bytes: &[u8]) -> io::Result<&str> {
    let advice = "the text is in another encoding; save it as UTF-8";
    let text = str::from_utf8(bytes);
    text.map(unmarked).map_err(|_| io::Error::new(io::ErrorKind::InvalidData, advice))
}

/// The text in a file, without a byte-order mark.
pub fn read(path: impl AsRef<Path>) -> io::Result<String> {
    decode(&fs::read(path)?).map(String::from)
}

pub(crate) fn unmarked(text: &str) -> &str {
    text.trim_start_matches(BYTE_ORDER_MARK)
}
