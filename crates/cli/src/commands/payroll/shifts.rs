//! Finds a row whose cells have shifted although it has as many as the header, as when a stray comma
//! makes up for a last cell that was left out. Only the other rows can show that.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use tollgate_table::Row;

/// Which of a row's cells are numbers.
type Shape = Vec<bool>;

pub struct Shifts {
    /// The place of the `amount` column.
    amount: usize,
    rows: usize,
    /// For each shape, how many rows have it, and the first of them.
    shapes: BTreeMap<Shape, (usize, usize)>,
    /// The first row whose amount may run on into the next cell, as `1,200` and `12,50` do.
    run_on: Option<(usize, String)>,
    /// Whether the column after the amount is the reference, or has text. Any other may just be sparse.
    is_text_next: bool,
    /// The first row of each shape that has a space after a comma, as a name like `Cy, Jr` does.
    spaced: BTreeMap<Shape, usize>,
}

impl Shifts {
    pub fn new(columns: &[String]) -> Self {
        let amount = columns.iter().position(|it| it == "amount").expect("it is required");
        let is_text_next = columns.get(amount + 1).is_some_and(|it| it == "reference");
        Self {
            amount,
            rows: 0,
            shapes: BTreeMap::new(),
            run_on: None,
            is_text_next,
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
        self.shapes.entry(shape).or_insert((0, self.rows)).0 += 1;
        let (amount, next) = (row.text("amount"), row.cells().nth(self.amount + 1).unwrap_or(""));
        let is_group = next.find('.').unwrap_or(next.len()) == 3 && next.matches('.').count() <= 1;
        let is_cents = next.len() == 2 && !next.contains('.');
        let runs_on = is_number(next) && (is_cents || is_group && amount.len() <= 3);
        self.is_text_next |= !next.is_empty() && !is_number(next);
        if runs_on && self.run_on.is_none() {
            let joined = format!("{amount},{next}");
            self.run_on = row.source().contains(&joined).then_some((self.rows, joined));
        }
    }

    /// Call this once all rows are added.
    pub fn check(&self) -> Result<()> {
        if let Some((row, joined)) = self.run_on.as_ref().filter(|_| self.is_text_next) {
            ensure!(
                self.shapes.keys().all(|shape| shape[self.amount + 1]),
                "row {row} has {joined}, which may be one amount or two cells; write an amount in \
                 plain digits, or give the file's sum as --total"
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
