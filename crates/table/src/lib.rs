//! Reads CSV files as people and spreadsheets save them.
//!
//! A header names the columns, in any order and letter case. A title above it is ignored, and so are
//! columns that nobody asks for.
//! Cells may be separated by commas, semicolons or tabs. Line ends, empty rows, a
//! byte-order mark and spaces around a cell make no difference.
//!
//! These files move money, so nothing is guessed. Whatever could be read in two ways, such as
//! `1,200` or a quote that is never closed, is an error that names the line.

mod quotes;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    fmt::Display,
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{Position, ReaderBuilder, StringRecord};
use tollgate_wire::text;

const SEPARATORS: [u8; 3] = *b"\t;,";
/// The most rows that may stand above the header.
const TITLE_ROWS_MAX: usize = 20;

/// A column that the caller reads, by its name in lower case.
#[derive(Clone, Copy, Debug)]
pub enum Column {
    /// A file without it is refused.
    Required(&'static str),
    /// In a file without it, all its cells are empty.
    Optional(&'static str),
}

impl Column {
    fn name(self) -> &'static str {
        match self {
            Self::Required(name) | Self::Optional(name) => name,
        }
    }

    fn is_required(self) -> bool {
        matches!(self, Self::Required(_))
    }

    /// Where it is among a header's names.
    fn place(self, names: &[String]) -> Result<Option<usize>> {
        let name = self.name();
        let mut places = (0..names.len()).filter(|&place| names[place] == name);
        let place = places.next();
        ensure!(places.next().is_none(), "it has `{name}` twice");
        if place.is_none() {
            // A mistyped optional column would otherwise be ignored in silence.
            if let Some(typo) = names.iter().find(|it| strsim::osa_distance(it, name) == 1) {
                bail!("it has {typo:?}; call that `{name}`, or something less like it");
            }
            ensure!(!self.is_required(), "it has no `{name}`");
        }
        Ok(place)
    }
}

/// A file whose header has been read.
pub struct Table {
    path: PathBuf,
    text: String,
    separator: u8,
    /// How many rows stand above the header.
    title_rows: usize,
    /// The name of each of the file's columns, in lower case.
    names: Vec<String>,
    /// Where each of the caller's columns is.
    places: Vec<(&'static str, Option<usize>)>,
}

impl Table {
    /// Reads a file, and finds these columns in it.
    pub fn open(path: &Path, columns: &[Column]) -> Result<Self> {
        let shown = path.display();
        let text = text::read(path).with_context(|| format!("cannot read {shown}"))?;
        let wanted = Vec::from_iter(columns.iter().map(|column| column.name()));
        let known = |names: &[String]| names.iter().filter(|it| wanted.contains(&&***it)).count();
        let candidates = SEPARATORS.into_iter().flat_map(|separator| {
            let rows = records(&text, separator).take(TITLE_ROWS_MAX + 1).enumerate();
            rows.map(move |(above, cells)| (separator, above, as_names(&cells)))
        });
        // The first row that has every required column, or else the one that comes closest.
        let (separator, title_rows, names) = candidates
            .max_by_key(|(_, above, names)| {
                let has = |column: &Column| names.iter().any(|it| it == column.name());
                let required = columns.iter().filter(|it| it.is_required() && has(it)).count();
                (required, known(names) > 0, Reverse(*above), known(names))
            })
            .with_context(|| format!("{shown} is empty"))?;
        let places = columns.iter().map(|column| Ok((column.name(), column.place(&names)?)));
        let places = places.collect::<Result<_>>().with_context(|| {
            format!("the header of {shown} must name the columns, as in {}", wanted.join(","))
        })?;
        let table = Self { path: path.into(), text, separator, title_rows, names, places };
        table.check_title(columns)?;
        Ok(table)
    }

    /// Sorting a sheet can put rows above its header. They must not be skipped as a title.
    fn check_title(&self, columns: &[Column]) -> Result<()> {
        let required = columns.iter().zip(&self.places).filter(|(it, _)| it.is_required());
        let places = Vec::from_iter(required.filter_map(|(_, (_, place))| *place));
        for cells in records(&self.text, self.separator).take(self.title_rows) {
            let values = || places.iter().map(|&place| cells.get(place).unwrap_or("").trim());
            ensure!(
                values().any(str::is_empty) || !values().any(is_number),
                "line {} of {} looks like a row, but is above the header; move it or take it out",
                self.line(&cells),
                self.path.display()
            );
        }
        Ok(())
    }

    /// The names of all the file's columns, in its own order and in lower case.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Passes each row to `take`, and stops at the first error, to which it adds the row's place.
    pub fn for_each(&self, mut take: impl FnMut(Row<'_>) -> Result<()>) -> Result<()> {
        for (number, cells) in records(&self.text, self.separator).skip(self.title_rows).enumerate()
        {
            let taken = self.check(&cells).and_then(|source| match number {
                0 => Ok(()),
                _ => take(Row { cells: &cells, source, places: &self.places }),
            });
            taken.with_context(|| {
                let row = if number == 0 { "the header".into() } else { format!("row {number}") };
                format!("{row} of {}, on line {}, is wrong", self.path.display(), self.line(&cells))
            })?;
        }
        Ok(())
    }

    /// Gives the row as the file has it, unless its cells may not be the ones that were meant.
    fn check(&self, cells: &StringRecord) -> Result<&str> {
        let source = quotes::check(self.split_before(cells).1, cells, self.separator.into())?;
        for cell in cells.iter().filter(|cell| cell.contains(['\r', '\n'])) {
            ensure!(
                !self.swallows_a_row(cells, cell),
                "a quote there joins the next lines into one cell, though they look like rows; \
                 if it is a ditto mark, write the text out"
            );
        }
        let (found, named) = (cells.len(), self.names.len());
        ensure!(found == named, "the header has {named} cells, and this row has {found}");
        // A spreadsheet pads the header to its longest row, which would hide a cell too many.
        let unnamed = self.names.iter().rev().take_while(|name| name.is_empty()).count();
        if let Some(cell) = cells.iter().skip(named - unnamed).find(|it| !it.trim().is_empty()) {
            bail!(
                "{cell:?} is beyond the header's last name, so its cells may have shifted; \
                 put them back, or name that column"
            );
        }
        Ok(source)
    }

    /// Whether the quotes around a `cell` of several lines may as well be marks in separate rows.
    fn swallows_a_row(&self, cells: &StringRecord, cell: &str) -> bool {
        let separator = char::from(self.separator);
        let (inner, edges) = (cell.trim_matches(' '), [separator, '\r', '\n']);
        let quotes_stand_alone =
            inner.starts_with(edges) && inner.ends_with(edges) && inner.contains(separator);
        let is_like_its_row = |line: &str| {
            let parts = || line.split(separator);
            parts().count() == cells.len()
                && parts().zip(cells).any(|(part, cell)| is_number(part) && is_number(cell))
        };
        quotes_stand_alone || cell.split(['\r', '\n']).skip(1).any(is_like_its_row)
    }

    /// The text before a row, and the text from its first cell on.
    fn split_before(&self, cells: &StringRecord) -> (&str, &str) {
        let start = cells.position().map_or(0, Position::byte) as usize;
        let rest = self.text[start..].trim_start_matches(['\r', '\n']);
        self.text.split_at(self.text.len() - rest.len())
    }

    fn line(&self, cells: &StringRecord) -> usize {
        let (before, _) = self.split_before(cells);
        1 + before.matches(['\r', '\n']).count() - before.matches("\r\n").count()
    }
}

/// The rows that are not empty.
fn records(text: &str, separator: u8) -> impl Iterator<Item = StringRecord> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true);
    (builder.from_reader(text.as_bytes()).into_records())
        .map(|cells| cells.expect("any text in memory is some flexible CSV"))
        .filter(|cells| !cells.as_slice().trim().is_empty())
}

fn as_names(cells: &StringRecord) -> Vec<String> {
    cells.iter().map(|cell| cell.trim().to_lowercase().replace([' ', '-'], "_")).collect()
}

fn is_number(cell: &str) -> bool {
    cell.trim().parse::<u64>().is_ok()
}

/// One row. Asking it for a column that [`Table::open`] was not given is a bug, and panics.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    cells: &'a StringRecord,
    source: &'a str,
    places: &'a [(&'static str, Option<usize>)],
}

impl<'a> Row<'a> {
    /// All its cells, in the file's order.
    pub fn cells(self) -> impl Iterator<Item = &'a str> {
        self.cells.iter().map(str::trim)
    }

    /// The row as the file has it, with its quotes and separators.
    pub fn source(self) -> &'a str {
        self.source
    }

    /// A cell as it was written, without the spaces around it.
    pub fn text(self, column: &str) -> &'a str {
        let found = self.places.iter().find(|(name, _)| *name == column);
        let (_, place) = found.expect("the table was opened with this column");
        place.map_or("", |place| self.cells[place].trim())
    }

    /// Whether a cell has anything in it.
    pub fn has(self, column: &str) -> bool {
        !self.text(column).is_empty()
    }

    /// A cell's value.
    pub fn parse<T: FromStr<Err: Display>>(self, column: &str) -> Result<T> {
        self.text(column).parse().map_err(|why| self.wrong(column, why))
    }

    /// A cell that has one of a few words, in any letter case.
    pub fn keyword<T: FromStr<Err: Display>>(self, column: &str) -> Result<T> {
        self.text(column).to_lowercase().parse().map_err(|why| self.wrong(column, why))
    }

    /// A cell that has a whole number. A spreadsheet's `1.23E+11` has lost digits, and is refused.
    pub fn number(self, column: &str) -> Result<u64> {
        let why = "write a whole number from 0 to 18446744073709551615, in plain digits";
        self.text(column).parse().map_err(|_| self.wrong(column, why))
    }

    fn wrong(self, column: &str, why: impl Display) -> anyhow::Error {
        match self.text(column) {
            "" => anyhow!("`{column}` is empty: {why}"),
            text => anyhow!("`{column}` is {text:?}: {why}"),
        }
    }
}
