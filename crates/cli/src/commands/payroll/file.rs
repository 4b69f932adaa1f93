//! Reads a payroll's rows from a CSV file.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Result, bail, ensure};
use tollgate_client::runs::Payment;
use tollgate_ledger::{Amount, Asset, WalletId};
use tollgate_table::{self as table, Column, Table};

use super::{shifts::Shifts, totals::Totals};
use crate::exit::Declined;

/// To ignore one of these, as other columns are, would pay something else than the file means.
const UNSUPPORTED: [&str; 3] = ["hold", "legs", "refund_of"];

pub struct Sheet {
    pub rows: Vec<Payment>,
    /// By payer.
    pub assets: BTreeMap<WalletId, NamedAsset>,
}

impl Sheet {
    /// If a control total will be checked, that settles whether rows of totals or shifted cells are real.
    pub fn read(path: &Path, from: Option<WalletId>, has_total: bool) -> Result<Self> {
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
        if let Some(column) = UNSUPPORTED.into_iter().find(|it| has(it)) {
            bail!("{shown} has a `{column}` column, but a payroll has only plain payments");
        }

        let (mut rows, mut totals, mut assets) = (Vec::new(), Totals::default(), BTreeMap::new());
        let mut shifts = Shifts::new(table.names());
        table.for_each(|cells| {
            let (number, payment) = (rows.len() + 1, payment(cells, from)?);
            if !has_total {
                totals.add(cells, &payment)?;
                shifts.add(cells);
            }
            note_asset(&mut assets, cells, payment.from, number)?;
            rows.push(payment);
            Ok(())
        })?;
        ensure!(!rows.is_empty(), "{shown} has no rows");
        totals.check_ends()?;
        shifts.check()?;
        Ok(Self { rows, assets })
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

fn payment(cells: table::Row, payer: Option<WalletId>) -> Result<Payment> {
    let from = payer.filter(|_| !cells.has("from")).map_or_else(|| cells.parse("from"), Ok)?;
    ensure!(payer.is_none_or(|it| it == from), "`from` is {from}, and --from is another wallet");
    let key = cells.has("key").then(|| cells.parse("key")).transpose()?;
    let (to, amount) = (cells.parse("to")?, Amount(cells.number("amount")?));
    let reference = cells.text("reference").replace("\r\n", "\n").replace('\r', "\n").parse()?;
    Ok(Payment { from, to, amount, reference: Some(reference), key })
}
