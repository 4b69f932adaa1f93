//! Reads a payroll, and gives each row a key that does not depend on how the file was saved.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Result, anyhow, bail, ensure};
use tollgate_ledger::{Amount, Asset, Key, Kind, Transfer, TransferId, WalletId, with_encoding};
use tollgate_table::{self as table, Column, Table};

use super::{
    Payer, Payroll, Row, State, keys,
    label::{Label, digest},
    shifts::Shifts,
    totals::Totals,
};
use crate::exit::Declined;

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
            Optional("asset"),
            Optional("currency"),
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
            "give either --key or a `key` column. If this payroll has run before, use the same as then"
        );
        if let Some(column) = UNSUPPORTED.into_iter().find(|it| has(it)) {
            bail!("{shown} has a `{column}` column, but a payroll has only plain payments");
        }

        let (mut rows, mut totals, mut assets) = (Vec::new(), Totals::default(), BTreeMap::new());
        let mut shifts = Shifts::new(table.names());
        table.for_each(|cells| {
            let (number, payment) = (rows.len() + 1, payment(cells, from, name.as_ref())?);
            totals.add(cells, &payment)?;
            shifts.add(cells);
            note_asset(&mut assets, cells, payment.id.wallet, number)?;
            rows.push(Row {
                number,
                payment,
                is_repeat: false,
                failed: 0,
                was_cancelled: false,
                is_payee_checked: false,
                paid_from: None,
                state: State::Due,
            });
            Ok(())
        })?;
        ensure!(!rows.is_empty(), "{shown} has no rows");
        totals.check_ends()?;
        shifts.check()?;
        let mut payers = match &name {
            Some(name) => name_rows(&mut rows, name),
            None => check_own_keys(&rows)?,
        };
        payers.values_mut().for_each(|payer| payer.asset = assets.remove(&payer.wallet));
        Ok(Self { name, rows, payers, ..Self::default() })
    }
}

/// The asset that a payer's rows say they are in.
pub struct NamedAsset {
    name: String,
    /// Where it is first named.
    column: &'static str,
    row: usize,
}

impl NamedAsset {
    /// Fails unless it is the asset that the payer holds.
    pub fn check(&self, payer: WalletId, held: Asset) -> Result<()> {
        let Self { name, column, row } = self;
        let held = match held.named() {
            Some(held) if held.to_string().eq_ignore_ascii_case(name) => return Ok(()),
            Some(held) => held.to_string(),
            // The ledger does not know which currency its default asset stands for.
            None if *column == "currency" => return Ok(()),
            None => "the default asset".into(),
        };
        bail!(Declined(format!(
            "row {row} has the {column} {name:?}, but wallet {payer} holds {held}"
        )))
    }
}

/// Notes the asset that a row names, which must be that of its payer's other rows.
fn note_asset(
    assets: &mut BTreeMap<WalletId, NamedAsset>,
    cells: table::Row,
    payer: WalletId,
    row: usize,
) -> Result<()> {
    for column in ["asset", "currency"].into_iter().filter(|it| cells.has(it)) {
        let name = cells.text(column);
        let first =
            assets.entry(payer).or_insert_with(|| NamedAsset { name: name.into(), column, row });
        ensure!(
            first.name.eq_ignore_ascii_case(name),
            "`{column}` is {name:?}, but row {} has {:?}, and wallet {payer} holds only one asset",
            first.row,
            first.name
        );
    }
    Ok(())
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
        let wallet = rows[0].1.payer();
        let label = Label::named(&Vec::from_iter(rows.iter().map(|(_, row)| &**row)), digest);
        (wallet, Payer::new(wallet, name.clone(), label))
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
    let file = digest(rows.iter());
    let of_payer = |ids: &mut [(&TransferId, usize)]| {
        let TransferId { wallet, key: name } = ids[0].0.clone();
        let prefix = format!("{name}.hold");
        for (id, number) in &*ids {
            ensure!(
                id.key
                    .to_string()
                    .strip_prefix(&prefix)
                    .is_none_or(|it| it.parse::<u32>().is_err()),
                "row {number} has the key {}, which the payroll needs for a hold",
                id.key
            );
        }
        ids.sort_unstable_by_key(|(_, number)| *number);
        let label =
            Label::keyed(&Vec::from_iter(ids.iter().map(|(_, number)| &rows[number - 1])), file);
        Ok((wallet, Payer::new(wallet, name, label)))
    };
    ids.chunk_by_mut(|a, b| a.0.wallet == b.0.wallet).map(of_payer).collect()
}
