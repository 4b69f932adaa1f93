//! Finds a row whose cells have shifted although it has as many as the header, as when a stray comma
//! makes up for a last cell that was left out. Only the other rows can show that.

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
    /// The rows whose amount may run on into the next cell.
    run_on: Vec<RunOn>,
    /// Of the other rows, the least amount, and the least number after it.
    least_amount: Option<u64>,
    least_next: Option<u64>,
    is_reference_next: bool,
    /// Whether the column after the amount is the reference, or has text. Any other may just be sparse.
    is_text_next: bool,
    /// The first row of each shape that has a space after a comma, as a name like `Cy, Jr` does.
    spaced: BTreeMap<Shape, usize>,
}

/// Two cells that may be one amount, as `1,200` and `12,50` may.
struct RunOn {
    row: usize,
    text: String,
    amount: Option<u64>,
    next: Option<u64>,
}

impl Shifts {
    pub fn new(columns: &[String]) -> Self {
        let amount = columns.iter().position(|it| it == "amount").expect("it is required");
        let is_reference_next = columns.get(amount + 1).is_some_and(|it| it == "reference");
        Self {
            amount,
            rows: 0,
            shapes: BTreeMap::new(),
            run_on: Vec::new(),
            least_amount: None,
            least_next: None,
            is_reference_next,
            is_text_next: is_reference_next,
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
        let text = runs_on.then(|| format!("{amount},{next}")).filter(|it| source.contains(it));
        let (amount, next) = (amount.parse().ok(), next.parse().ok());
        if let Some(text) = text {
            self.run_on.push(RunOn { row: self.rows, text, amount, next });
        } else {
            self.least_amount = self.least_amount.into_iter().chain(amount).min();
            self.least_next = self.least_next.into_iter().chain(next).min();
        }
    }

    /// Call this once all rows are added.
    pub fn check(&self) -> Result<()> {
        let is_sparse = self.shapes.keys().any(|shape| shape.get(self.amount + 1) == Some(&false));
        let is_suspect = |it: &&RunOn| self.is_text_next && is_sparse || self.stands_out(it);
        if let Some(RunOn { row, text, .. }) = self.run_on.iter().find(is_suspect) {
            bail!(
                "row {row} has {text}, which may be one amount or two cells; write an amount in \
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

    /// Whether, as two cells, its amount or its reference is far smaller than any that is beyond doubt.
    fn stands_out(&self, it: &RunOn) -> bool {
        let is_below = |number: Option<u64>, least: Option<u64>, times| {
            number.zip(least).is_some_and(|(number, least)| number < least / times)
        };
        let has_thousands = it.text.split(',').nth(1).is_some_and(|next| next.len() > 2);
        has_thousands && is_below(it.amount, self.least_amount, 100)
            || self.is_reference_next && is_below(it.next, self.least_next, 4)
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
