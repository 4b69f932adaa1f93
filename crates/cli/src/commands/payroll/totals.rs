//! Finds a row that only counts or adds up others. It would pass for a payment if its `to` is a number.

use std::collections::{HashMap, VecDeque};

use anyhow::{Result, ensure};
use tollgate_client::runs::Payment;
use tollgate_ledger::WalletId;
use tollgate_table::Row;

const LABELS: [&str; 6] =
    ["total", "totals", "subtotal", "grand total", "trailer", "control total"];
/// These may be part of a name or a reference, so they count only beside an amount that adds up.
const WORDS: &str = "total totals subtotal sum summe gesamt gesamtsumme totaal totale totalt suma summa somme razem";

#[derive(Default)]
pub struct Totals {
    all: Sums,
    first: Option<Signs>,
    by_payer: HashMap<WalletId, Sums>,
    /// The latest two rows, since an end mark may follow a trailer. Each has the sums of those above it.
    last: VecDeque<(Signs, Sums)>,
    /// All the rows but the first.
    later: Sums,
}

/// What a row shows of being a total.
#[derive(Clone)]
struct Signs {
    payee: u128,
    amount: u128,
    /// Those in all its cells.
    numbers: Vec<u128>,
    has_word: bool,
    /// Whether a cell other than the reference has nothing but such a word.
    has_label: bool,
    blanks: usize,
}

/// What a row of totals would say of some rows.
#[derive(Clone, Copy, Default)]
struct Sums {
    rows: u128,
    payees: u128,
    amounts: u128,
    largest: u128,
    /// The most empty cells in any of them.
    blanks_max: usize,
}

impl Totals {
    pub fn add(&mut self, row: Row, payment: &Payment) -> Result<()> {
        let is_word = |word: &str| WORDS.split(' ').any(|it| it.eq_ignore_ascii_case(word));
        let words = row.cells().flat_map(|cell| cell.split(|it: char| !it.is_alphabetic()));
        let is_label = |cell: &str| {
            let cell = cell.trim_end_matches(':');
            is_word(cell) || LABELS.iter().any(|it| it.eq_ignore_ascii_case(cell))
        };
        let signs = Signs {
            has_label: row.cells().any(|cell| cell != row.text("reference") && is_label(cell)),
            payee: payment.to.get().into(),
            amount: payment.amount.0.into(),
            numbers: row.cells().filter_map(|cell| cell.parse().ok()).collect(),
            has_word: words.filter(|word| !word.is_empty()).any(is_word),
            blanks: row.cells().filter(|cell| cell.is_empty()).count(),
        };
        let of_payer = self.by_payer.entry(payment.from).or_default();
        let label = row.cells().next().unwrap_or("").trim_end_matches(':');
        ensure!(
            !LABELS.iter().any(|it| it.eq_ignore_ascii_case(label))
                && !signs.is_total_of(self.all)
                && !signs.is_total_of(*of_payer),
            "it looks like the total of the rows above it; {ADVICE}"
        );
        of_payer.add(&signs);
        let above = self.all;
        self.all.add(&signs);
        match self.first {
            None => self.first = Some(signs.clone()),
            Some(_) => self.later.add(&signs),
        }
        self.last.truncate(1);
        self.last.push_front((signs, above));
        Ok(())
    }

    /// Checks the first and the last row, once all rows are added.
    pub fn check_ends(&self) -> Result<()> {
        let Some(first) = &self.first else { return Ok(()) };
        ensure!(
            !first.is_total_of(self.later) && !first.is_control_of(self.later),
            "row 1 looks like the total of the rows below it; {ADVICE}"
        );
        for (place, (row, above)) in self.last.iter().enumerate() {
            // An end mark is far smaller than the payments before it.
            let is_at_end = place == 0 || 100 * self.last[0].0.amount < above.largest;
            ensure!(
                !(is_at_end && row.is_control_of(*above)),
                "row {} looks like the total of the rows above it; {ADVICE}",
                above.rows + 1
            );
        }
        Ok(())
    }
}

const ADVICE: &str = "take it out, or give the file's sum as --total if it is a payment";

impl Sums {
    fn add(&mut self, row: &Signs) {
        self.rows += 1;
        self.payees += row.payee;
        self.amounts += row.amount;
        self.largest = self.largest.max(row.amount);
        self.blanks_max = self.blanks_max.max(row.blanks);
    }
}

impl Signs {
    /// A few rows may well add up to another by chance, so the fewer they are, the more signs it takes.
    fn is_total_of(&self, others: Sums) -> bool {
        let (payees_add_up, counts) = (self.payee == others.payees, self.payee == others.rows);
        let is_sparse = self.blanks > others.blanks_max;
        // A correction may have left a labelled sum behind.
        let is_stale = self.has_label
            && others.rows >= 2
            && self.amount > others.largest
            && 2 * self.amount > others.amounts;
        is_stale
            || self.amount == others.amounts
                && match others.rows {
                    0 | 1 => {
                        self.has_word && payees_add_up || counts && (self.has_word || is_sparse)
                    }
                    2 => self.has_word || counts || payees_add_up && is_sparse,
                    _ => self.has_word || counts || payees_add_up || is_sparse,
                }
    }

    /// A control row stands at one end of a file, so there it takes fewer signs: the sum in any cell,
    /// or the count beside a sum that a correction has left behind.
    fn is_control_of(&self, others: Sums) -> bool {
        let has_sum = self.numbers.contains(&others.amounts);
        others.rows >= 3 && self.amount == others.amounts
            || others.rows >= 2 && has_sum && self.amount == others.rows
            || others.rows >= 5 && 2 * self.amount > others.amounts && self.payee == others.rows
    }
}
