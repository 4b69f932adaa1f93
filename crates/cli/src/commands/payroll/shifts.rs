//! Finds a row whose cells have shifted although it has as many as the header, as when a stray comma
//! makes up for a last cell that was left out. Only the other rows can show that.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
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
}

impl Shifts {
    pub fn new(columns: &[String]) -> Self {
        let amount = columns.iter().position(|it| it == "amount").expect("it is required");
        Self { amount, rows: 0, shapes: BTreeMap::new(), run_on: None }
    }

    pub fn add(&mut self, row: Row) {
        self.rows += 1;
        let shape = row.cells().map(is_number).collect();
        self.shapes.entry(shape).or_insert((0, self.rows)).0 += 1;
        let (amount, next) = (row.text("amount"), row.cells().nth(self.amount + 1).unwrap_or(""));
        let digits = next.find('.').unwrap_or(next.len());
        let runs_on = is_number(next) && (digits == 2 || digits == 3 && amount.len() <= 3);
        if runs_on && self.run_on.is_none() {
            let joined = format!("{amount},{next}");
            self.run_on = row.source().contains(&joined).then_some((self.rows, joined));
        }
    }

    /// Call this once all rows are added.
    pub fn check(&self) -> Result<()> {
        if let Some((row, joined)) = &self.run_on {
            ensure!(
                self.shapes.keys().all(|shape| shape[self.amount + 1]),
                "row {row} has {joined}, which may be one amount or two cells; write an amount in \
                 plain digits, or put the second cell in quotes"
            );
        }
        let Some((usual, _)) = self.shapes.iter().max_by_key(|(_, (rows, _))| rows) else {
            return Ok(());
        };
        for (shape, (_, row)) in &self.shapes {
            ensure!(
                !self.is_moved_right(usual, shape) && !self.is_moved_right(shape, usual),
                "row {row} has its numbers one column off those of the other rows, so its cells \
                 may have shifted; put them back, and quote any text that has a separator in it"
            );
        }
        Ok(())
    }

    /// Whether the numbers around the amount begin and end one column later in `to` than in `from`.
    fn is_moved_right(&self, from: &Shape, to: &Shape) -> bool {
        let span = |shape: &Shape| {
            let (left, right) = shape.split_at(self.amount);
            let before = left.iter().rev().take_while(|it| **it).count();
            (self.amount - before, self.amount + right.iter().take_while(|it| **it).count())
        };
        let (start, end) = span(from);
        span(to) == (start + 1, end + 1)
    }
}

fn is_number(cell: &str) -> bool {
    cell.starts_with(|it: char| it.is_ascii_digit())
        && cell.bytes().all(|it| it.is_ascii_digit() || it == b'.')
}
