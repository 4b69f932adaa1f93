//! Finds a row whose cells have shifted although it has as many as the header, as when a stray comma
//! makes up for a last cell that was left out.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use tollgate_table::Row;

/// Which of a row's cells are numbers.
type Shape = Vec<bool>;

pub struct Shifts {
    /// The place of the `amount` column.
    amount: usize,
    rows: usize,
    /// For each shape, how many rows have it, and the first of them.
    shapes: BTreeMap<Shape, (usize, usize)>,
    /// The places of the wallets' columns that come after the amount.
    later_wallets: Vec<usize>,
    /// The first row whose amount may run on into the next cell, as `1,200`, `12,5` and `12,50 EUR` may, and that text.
    run_on: Option<(usize, String)>,
    /// The first row of each shape that has a space after a comma, as a name like `Cy, Jr` does.
    spaced: BTreeMap<Shape, usize>,
}

impl Shifts {
    pub fn new(columns: &[String]) -> Self {
        let amount = columns.iter().position(|it| it == "amount").expect("it is required");
        let is_wallet = |&place: &usize| ["from", "to"].contains(&columns[place].as_str());
        Self {
            amount,
            rows: 0,
            shapes: BTreeMap::new(),
            later_wallets: (amount..columns.len()).filter(is_wallet).collect(),
            run_on: None,
            spaced: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, row: Row) {
        self.rows += 1;
        let shape: Shape = row.cells().map(is_number).collect();
        let start = self.span(&shape).0;
        let before = start.checked_sub(1).and_then(|it| row.cells().nth(it)).unwrap_or("");
        let source = row.source();
        if !before.is_empty()
            && source.contains(&format!(", {before},"))
            && source.matches(", ").count() == 1
        {
            self.spaced.entry(shape.clone()).or_insert(self.rows);
        }
        // If two cells are one, each later cell belongs to the column before its own.
        let keeps_wallets = self.later_wallets.iter().all(|it| shape.get(it + 1) == Some(&true));
        if self.run_on.is_none() && keeps_wallets {
            self.run_on = self.run_on_of(row).map(|text| (self.rows, text));
        }
        self.shapes.entry(shape).or_insert((0, self.rows)).0 += 1;
    }

    /// The amount and the next cell, if they are written as one number with a comma would be.
    fn run_on_of(&self, row: Row) -> Option<String> {
        let (amount, next) = (row.text("amount"), row.cells().nth(self.amount + 1)?);
        let digits = without_unit(next);
        let is_group =
            digits.find('.').unwrap_or(digits.len()) == 3 && digits.matches('.').count() <= 1;
        let is_cents = digits.len() <= 2 && !digits.contains('.');
        let runs_on = is_number(digits) && (is_cents || is_group && amount.len() <= 3);
        runs_on.then(|| format!("{amount},{next}")).filter(|it| row.source().contains(it))
    }

    /// Call this once all rows are added.
    pub fn check(&self) -> Result<()> {
        if let Some((row, text)) = &self.run_on {
            bail!(
                "row {row} has {text}, which may be one amount or two cells; write an amount in \
                 plain digits. If they are two cells, give the file's sum as --total"
            );
        }
        let Some((usual, _)) = self.shapes.iter().max_by_key(|(_, (rows, _))| rows) else {
            return Ok(());
        };
        let (start, end) = self.span(usual);
        for (shape, (_, first)) in &self.shapes {
            let span = self.span(shape);
            let is_moved = span == (start + 1, end + 1) || (start, end) == (span.0 + 1, span.1 + 1);
            // Numbers that reach the last column cannot end later, so that takes another sign.
            let is_squeezed =
                span == (start + 1, end) && end == shape.len() && end > self.amount + 1;
            let squeezed = self.spaced.get(shape).filter(|_| is_squeezed);
            if let Some(row) = is_moved.then_some(first).or(squeezed) {
                bail!(
                    "row {row} has its numbers one column off those of the other rows, so its cells \
                     may have shifted; put them back, and quote any text that has a separator in it. \
                     If the file is right, give its sum as --total"
                );
            }
        }
        Ok(())
    }

    /// Where the numbers around the amount begin and end.
    fn span(&self, shape: &Shape) -> (usize, usize) {
        let (left, right) = shape.split_at(self.amount);
        let before = left.iter().rev().take_while(|it| **it).count();
        (self.amount - before, self.amount + right.iter().take_while(|it| **it).count())
    }
}

fn is_number(cell: &str) -> bool {
    cell.starts_with(|it: char| it.is_ascii_digit())
        && cell.bytes().all(|it| it.is_ascii_digit() || it == b'.')
}

/// The number that a cell begins with, if what follows may name a currency. That of `01/2027` or `12-345` is part of a code.
fn without_unit(cell: &str) -> &str {
    let rest = cell.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
    let word = rest.split(char::is_whitespace).next().unwrap_or(rest);
    let is_code = word.contains(|it: char| it.is_ascii_digit());
    if is_code { cell } else { cell[..cell.len() - rest.len()].trim_end_matches('.') }
}
