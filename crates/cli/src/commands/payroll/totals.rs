//! Finds a row that only adds up others. It would pass for a payment if its `to` is a number too.

use anyhow::{Result, ensure};
use tollgate_ledger::{Transfer, WalletId};
use tollgate_table::Row;

const LABELS: [&str; 4] = ["total", "totals", "subtotal", "grand total"];
/// These may be part of a name or a reference, so they count only beside an amount that adds up.
const WORDS: &str = "total totals subtotal sum summe gesamt gesamtsumme totaal totale totalt suma summa somme razem";

#[derive(Default)]
pub struct Totals {
    rows: usize,
    /// Of the payees' numbers, and of the amounts.
    sums: [u128; 2],
    first: Option<Signs>,
    /// The most empty cells in any later row.
    blanks_max: usize,
}

/// What a row shows of being a total.
#[derive(Clone, Copy)]
struct Signs {
    numbers: [u128; 2],
    has_word: bool,
    blanks: usize,
}

impl Totals {
    pub fn add(&mut self, row: Row, payment: &Transfer) -> Result<()> {
        let is_word = |word: &str| WORDS.split(' ').any(|it| it.eq_ignore_ascii_case(word));
        let words = row.cells().flat_map(|cell| cell.split(|it: char| !it.is_alphabetic()));
        let signs = Signs {
            numbers: [payment.payee().map_or(0, WalletId::get), payment.amount.0].map(u128::from),
            has_word: words.filter(|word| !word.is_empty()).any(is_word),
            blanks: row.cells().filter(|cell| cell.is_empty()).count(),
        };
        let label = row.cells().next().unwrap_or("").trim_end_matches(':');
        let blanks_above = self.blanks_max.max(self.first.map_or(0, |it| it.blanks));
        ensure!(
            !LABELS.iter().any(|it| it.eq_ignore_ascii_case(label))
                && !signs.is_total_of(self.rows, self.sums, blanks_above),
            "it looks like the total of the rows above it; take it out, or move it if it is a payment"
        );
        self.rows += 1;
        self.sums = [0, 1].map(|column| self.sums[column] + signs.numbers[column]);
        match self.first {
            None => self.first = Some(signs),
            Some(_) => self.blanks_max = self.blanks_max.max(signs.blanks),
        }
        Ok(())
    }

    /// Once all rows are added.
    pub fn check_first(&self) -> Result<()> {
        let Some(first) = self.first else { return Ok(()) };
        let below = [0, 1].map(|column| self.sums[column] - first.numbers[column]);
        ensure!(
            !first.is_total_of(self.rows - 1, below, self.blanks_max),
            "row 1 looks like the total of the rows below it; take it out, or move it if it is a payment"
        );
        Ok(())
    }
}

impl Signs {
    /// A few rows may well add up to another by chance, so the fewer they are, the more signs it takes.
    fn is_total_of(self, rows: usize, sums: [u128; 2], blanks_max: usize) -> bool {
        let [payees_add_up, amounts_add_up] = [0, 1].map(|it| self.numbers[it] == sums[it]);
        let is_sparse = self.blanks > blanks_max;
        amounts_add_up
            && match rows {
                0 | 1 => self.has_word && payees_add_up,
                2 => self.has_word || payees_add_up && is_sparse,
                _ => self.has_word || payees_add_up || is_sparse,
            }
    }
}
