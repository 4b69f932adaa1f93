//! Holds a row's cells against the text that they were read from.
//!
//! The `csv` crate never refuses a quote. It closes one at the end of the file, and joins what follows
//! one to its cell. Either would pay something else than was written.

use anyhow::{Context, Result, ensure};
use csv::StringRecord;

const MISQUOTED: &str = "a quote is opened there and not closed at the end of its cell; \
    the file may be cut short, and a quote within quotes is written as \"\", without a backslash";

/// Gives the start of `text` that `cells` were read from, if all its quotes are in order.
pub fn check<'a>(text: &'a str, cells: &StringRecord, separator: char) -> Result<&'a str> {
    let mut rest = text;
    for (place, cell) in cells.iter().enumerate() {
        if place > 0 {
            rest = rest.strip_prefix(separator).context(MISQUOTED)?;
        }
        rest = match rest.strip_prefix('"') {
            Some(quoted) => after_quoted(quoted, cell).context(MISQUOTED)?,
            None => {
                ensure!(
                    !cell.trim_start().starts_with('"'),
                    "a space before a quote keeps it from quoting {cell:?}; take the space out"
                );
                ensure!(
                    !cell.contains("\\\""),
                    "{cell:?} has a backslash before a quote; quote the cell, and write \"\" there"
                );
                rest.strip_prefix(cell).context(MISQUOTED)?
            }
        };
    }
    Ok(&text[..text.len() - rest.len()])
}

/// What follows a quoted `cell`, given the text after its opening quote. Spaces may end the cell.
fn after_quoted<'a>(quoted: &'a str, cell: &str) -> Option<&'a str> {
    let content = cell.trim_end();
    let rest = quoted.strip_prefix(&content.replace('"', "\"\""))?;
    let (inside, rest) = rest.split_once('"')?;
    rest.strip_prefix(cell[content.len()..].strip_prefix(inside)?)
}
