//! Reads a payroll, and gives each row a key that does not depend on how the file was saved.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Result, anyhow, bail, ensure};
use tollgate_ledger::{Amount, Key, Kind, Transfer, TransferId, WalletId, with_encoding};
use tollgate_table::{self as table, Column, Table};

use super::{Payer, Payroll, Row, State, keys};

/// To ignore one of these, as other columns are, would pay something else than the file means.
const UNSUPPORTED: [&str; 3] = ["hold", "legs", "refund_of"];

impl Payroll {
    pub fn read(path: &Path, from: Option<WalletId>, name: Option<Key>) -> Result<Self> {
        use Column::{Optional, Required};
        let columns = [
            Optional("from"),
            Required("to"),
            Required("amount"),
            Optional("reference"),
            Optional("key"),
        ];
        let (table, shown) = (Table::open(path, &columns)?, path.display());
        let has = |column: &str| table.names().iter().any(|it| it == column);
        ensure!(
            from.is_some() || has("from"),
            "{shown} has no `from` column, so name the payer with --from"
        );
        ensure!(
            name.is_some() || has("key"),
            "name this payroll, as in --key salaries-2027-01, or give {shown} a `key` column. \
             Only that can tell a second run of it from the next payroll"
        );
        ensure!(
            name.is_none() || !has("key"),
            "give either --key or a `key` column. If this payroll has run before, use the same as \
             then, or it pays everybody again"
        );
        if let Some(column) = UNSUPPORTED.into_iter().find(|it| has(it)) {
            bail!("{shown} has a `{column}` column, but a payroll has only plain payments");
        }

        let (mut rows, mut totals) = (Vec::new(), Totals::default());
        table.for_each(|cells| {
            let (number, payment) = (rows.len() + 1, payment(cells, from, name.as_ref())?);
            totals.add(cells, &payment)?;
            rows.push(Row { number, payment, is_repeat: false, failed: 0, state: State::Due });
            Ok(())
        })?;
        ensure!(!rows.is_empty(), "{shown} has no rows");
        let payers = match &name {
            Some(name) => name_rows(&mut rows, name),
            None => check_own_keys(&rows)?,
        };
        Ok(Self { name, rows, payers })
    }
}

/// Finds a row that only adds up others. It would pass for a payment if its `to` is a sum too.
#[derive(Default)]
struct Totals {
    rows: usize,
    /// Of the payees' numbers, and of the amounts.
    sums: [u128; 2],
}

impl Totals {
    fn add(&mut self, cells: table::Row, payment: &Transfer) -> Result<()> {
        const LABELS: [&str; 3] = ["total", "subtotal", "grand total"];
        let numbers = [payment.payee().map_or(0, WalletId::get), payment.amount.0].map(u128::from);
        let is_labelled =
            cells.cells().take(1).any(|cell| LABELS.iter().any(|it| it.eq_ignore_ascii_case(cell)));
        // Two rows may well add up to the third by chance.
        let adds_up = self.rows > 2 && numbers == self.sums;
        ensure!(
            !is_labelled && !adds_up,
            "it looks like the total of the rows above it; take it out"
        );
        self.rows += 1;
        self.sums = [0, 1].map(|column| self.sums[column] + numbers[column]);
        Ok(())
    }
}

/// A row's payment. In a payroll with a `name`, that stands in for its key.
fn payment(cells: table::Row, from: Option<WalletId>, name: Option<&Key>) -> Result<Transfer> {
    let wallet = from.filter(|_| !cells.has("from")).map_or_else(|| cells.parse("from"), Ok)?;
    ensure!(from.is_none_or(|it| it == wallet), "`from` is {wallet}, and --from is another wallet");
    let key = match name {
        Some(name) => name.clone(),
        None => {
            let key = cells.parse("key")?;
            keys::check_survives_spreadsheets(cells.text("key")).map(|()| key)?
        }
    };
    let (kind, amount) = (Kind::Payment(cells.parse("to")?), Amount(cells.number("amount")?));
    let reference = cells.text("reference").replace("\r\n", "\n").replace('\r', "\n").parse()?;
    let payment =
        Transfer::new(TransferId { wallet, key }, kind, amount).with_reference(Some(reference));
    payment.flaw().map_or(Ok(payment), |flaw| Err(anyhow!(flaw)))
}

/// Keys each row by its payee, so that correcting an amount cannot pay it again. Several rows for one
/// payee are numbered in the order of their contents, and their payer's holds record a digest of them.
fn name_rows(rows: &mut [Row], name: &Key) -> BTreeMap<WalletId, Payer> {
    let wallets = |row: &Row| (row.payer(), row.payee());
    let mut sorted = Vec::from_iter(rows.iter_mut().map(|row| (wallets(row), row)));
    sorted.sort_unstable_by_key(|(wallets, _)| *wallets);
    let of_payer = |rows: &mut [((WalletId, WalletId), &mut Row)]| {
        let mut repeats = blake3::Hasher::new();
        for rows in rows.chunk_by_mut(|a, b| a.0 == b.0) {
            let is_repeat = rows.len() > 1;
            rows.sort_by_cached_key(|(_, Row { payment, number, .. })| {
                (payment.amount, payment.reference().map(ToString::to_string), *number)
            });
            for (nth, ((_, payee), row)) in (1..).zip(rows) {
                (row.payment.id.key, row.is_repeat) = (keys::of_row(name, *payee, nth), is_repeat);
                if is_repeat {
                    with_encoding(&row.payment, |bytes| _ = repeats.update(bytes));
                }
            }
        }
        let digest = (repeats.count() > 0).then(|| repeats.finalize());
        (rows[0].1.payer(), Payer::new(name.clone(), digest))
    };
    sorted.chunk_by_mut(|a, b| a.0.0 == b.0.0).map(of_payer).collect()
}

/// Each payer's holds are named after the least of its keys.
fn check_own_keys(rows: &[Row]) -> Result<BTreeMap<WalletId, Payer>> {
    let mut ids = Vec::from_iter(rows.iter().map(|row| (&row.payment.id, row.number)));
    ids.sort_unstable();
    if let Some([(id, first), (_, second)]) = ids.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        bail!("rows {first} and {second} have the same payer and the same key, {}", id.key);
    }
    ids.dedup_by_key(|(id, _)| id.wallet);
    Ok(ids.into_iter().map(|(id, _)| (id.wallet, Payer::new(id.key.clone(), None))).collect())
}
