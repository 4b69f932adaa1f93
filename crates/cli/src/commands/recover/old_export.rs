//! Reads an export's `balances.csv` and `versions.csv`, and the `history.csv` of one that an earlier release wrote.
//!
//! That history lacks some details, which follow from its other rows. A split has as many legs as its deciding
//! rows show, and a capture keeps its hold unless it is the last of one that ended as captured. Only `holds.csv` has expiries.
//! Where two requests would have left the same rows, the likelier is taken, and noted as a guess.

use std::{collections::HashMap, path::Path};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::json;
use tollgate_gateway::api::{Event, Text};
use tollgate_ledger::{Asset, Fact, Hold, PartId, TransferId, WalletId, WalletVersions};

use super::{events::Events, stream};

#[derive(Deserialize)]
struct Balance {
    wallet: WalletId,
    closed: bool,
    asset: Option<String>,
}

#[derive(Deserialize)]
struct Versions {
    wallet: WalletId,
    freeze_version: u64,
    bounds_version: u64,
    close_version: u64,
}

#[derive(Deserialize)]
struct ActiveHold {
    id: String,
    expires_at_ms: u64,
}

#[derive(Deserialize)]
struct Member {
    id: String,
    group: String,
    member: u8,
    member_count: u8,
}

#[derive(Deserialize)]
struct Row {
    wallet: WalletId,
    step: String,
    id: Option<String>,
    kind: Option<String>,
    from: Option<WalletId>,
    to: Option<WalletId>,
    amount: Option<u64>,
    reason: Option<String>,
    cause: Option<String>,
    at_ms: Option<u64>,
    event: u64,
    hold: Option<String>,
    refund_of: Option<String>,
    asset: Option<String>,
    reference: Option<String>,
}

/// What the rows say of one hold.
#[derive(Default)]
struct HoldRows {
    /// What its captures have left, if its grant is among the rows.
    left: Option<u64>,
    last_capture: Option<TransferId>,
    /// Whether a capture has ended it, if it has ended.
    is_captured: Option<bool>,
}

impl HoldRows {
    /// The `keep` of a capture that was paid. Either value ends a hold of which nothing is left.
    fn is_kept_by(&self, capture: &TransferId) -> Option<bool> {
        if self.is_captured == Some(true) && self.last_capture.as_ref() == Some(capture) {
            return (self.left > Some(0)).then_some(false);
        }
        Some(true)
    }
}

pub fn read(path: &Path, events: &mut Events) -> Result<()> {
    if path.ends_with("balances.csv") {
        return each_row(path, |Balance { wallet, closed, asset }| {
            let asset = asset.map_or(Ok(Asset::DEFAULT), |it| it.parse())?;
            events.wallets.push(Fact::Opened(vec![wallet], asset));
            events.wallets.extend(closed.then_some(Fact::Closed(wallet)));
            Ok(())
        });
    }
    if path.ends_with("versions.csv") {
        return each_row(path, |it: Versions| {
            let (freeze, bounds, close) = (it.freeze_version, it.bounds_version, it.close_version);
            events.versions.push((it.wallet, WalletVersions { freeze, bounds, close }));
            Ok(())
        });
    }
    events.are_numbered = false;
    let (mut expiries, holds) = (HashMap::new(), path.with_file_name("holds.csv"));
    if holds.exists() {
        let note = |it: ActiveHold| Ok(_ = expiries.insert(it.id, it.expires_at_ms));
        each_row(&holds, note).context("its holds.csv")?;
    }
    let (mut members, groups) = (HashMap::new(), path.with_file_name("groups.csv"));
    if groups.exists() {
        let note = |it: Member| Ok(_ = members.insert(it.id.clone(), it));
        each_row(&groups, note).context("its groups.csv")?;
    }
    // How many legs each split has, and what became of each hold.
    let (mut legs, mut holds) = (HashMap::new(), HashMap::<String, HoldRows>::new());
    each_row(path, |row: Row| {
        let Some(id) = row.id else { return Ok(()) };
        let PartId { transfer, leg } = id.parse()?;
        let is_superseded = row.reason.as_deref() == Some("superseded");
        match (&*row.step, row.hold) {
            ("held", _) => holds.entry(id).or_default().left = row.amount,
            ("completed" | "debited", Some(hold)) if row.from == Some(row.wallet) => {
                let hold = holds.entry(hold).or_default();
                hold.left = hold.left.zip(row.amount).map(|(left, it)| left.saturating_sub(it));
                hold.last_capture = Some(transfer.clone());
            }
            ("released", _) => {
                let is_captured = row.reason.is_some_and(|it| it == "captured");
                holds.entry(id).or_default().is_captured = Some(is_captured);
            }
            _ => {}
        }
        if let Some(leg) = leg {
            let count = legs.entry((transfer, is_superseded)).or_insert(0);
            *count = (leg + 1).max(*count);
        }
        Ok(())
    })?;
    each_row(path, |row: Row| {
        let at_ms = row.at_ms.unwrap_or(0);
        let step = match &*row.step {
            "brought_forward" | "counted" => return Ok(()),
            step @ ("frozen" | "unfrozen") => {
                return events.add(
                    None,
                    row.event,
                    at_ms,
                    Fact::Freeze(row.wallet, step == "frozen", 0),
                    None,
                );
            }
            "bounded" => {
                bail!("it does not say which bounds were set; give `events.jsonl` instead")
            }
            "settled" => "completed",
            step => step,
        };
        let Some(id) = &row.id else { bail!("it has no `id`") };
        let part: PartId = id.parse()?;
        let has_failed = matches!(step, "rejected" | "reverted");
        let keep = row.hold.as_ref().map(|it| {
            holds.get(it).filter(|_| !has_failed).and_then(|it| it.is_kept_by(&part.transfer))
        });
        let has_ended = holds.get(id).is_some_and(|it| it.is_captured.is_some());
        let expiry = expiries.get(id).copied();
        let expires_at_ms = (step == "held")
            .then(|| expiry.unwrap_or(at_ms.saturating_add(Hold::LIFETIME_MS_DEFAULT)));
        let expires_in_ms = has_ended.then_some(Hold::LIFETIME_UNRECORDED);
        let cell = row.reference.as_deref().map(|it| it.strip_prefix('\'').unwrap_or(it));
        let reference = cell.map(unspelt);
        let guess = if keep == Some(None) {
            Some("whether it was to keep its hold; the guess is no")
        } else if reference.as_deref() != cell {
            Some(
                "whether its reference has a control character or only spells one; the guess is the first",
            )
        } else {
            (step == "held" && expiry.is_none() && !has_ended)
                .then_some("when it expires; the guess is after 7 days")
        };
        let split = (part.transfer.clone(), row.reason.as_deref() == Some("superseded"));
        let refund_of = row.refund_of.as_deref().map(str::parse::<PartId>).transpose()?;
        // A lost attempt was sent alone, whatever has taken its ID since.
        let member = members.get(&part.transfer.to_string()).filter(|_| step != "reverted");
        let group = row.cause.as_ref().filter(|_| !has_failed);
        ensure!(
            member.is_some() || group.is_none() && row.reason.as_deref() != Some("group_failed"),
            "{id} is a member of a group, which `groups.csv` must list; give the whole export"
        );
        let event = json!({
            "type": step, "id": id, "key": Text(&part.transfer.key), "kind": row.kind, "from": row.from,
            "to": row.to, "amount": row.amount, "asset": row.asset, "reason": row.reason, "caused_by": row.cause.as_ref().filter(|_| has_failed),
            "reference": reference, "hold": row.hold, "keep": keep.map(Option::unwrap_or_default),
            "expires_at_ms": expires_at_ms, "expires_in_ms": expires_in_ms,
            "refund_of": refund_of.as_ref().map(|it| Text::<&TransferId>(&it.transfer)),
            "leg": refund_of.as_ref().and_then(|it| it.leg), "leg_count": legs.get(&split),
            "group": member.map(|it| &it.group), "member": member.map(|it| it.member),
            "member_count": member.map(|it| it.member_count),
            "debit": row.from.filter(|_| row.step == "completed"), "shard": 0, "at_ms": at_ms,
        });
        events.add(None, row.event, at_ms, stream::fact(Event::deserialize(event)?)?, guess)
    })
}

fn each_row<T: DeserializeOwned>(path: &Path, mut take: impl FnMut(T) -> Result<()>) -> Result<()> {
    let mut reader = csv::Reader::from_path(path)?;
    let names = reader.headers()?.clone();
    for record in reader.records() {
        let record = record?;
        let line = record.position().map_or(0, csv::Position::line);
        let row = record.deserialize(Some(&names)).map_err(Into::into);
        row.and_then(&mut take).with_context(|| format!("line {line}"))?;
    }
    Ok(())
}

/// Undoes the spelling of control characters by [`tollgate_backup::Quoted`], which a user may have typed too.
fn unspelt(cell: &str) -> String {
    let cell = cell.to_owned();
    if !cell.contains("\\u{") {
        return cell;
    }
    let spelt_out = ('\0'..='\u{9f}').filter(|it| it.is_control() && !"\t\r\n".contains(*it));
    spelt_out.fold(cell, |cell, it| cell.replace(&it.escape_unicode().to_string(), &it.to_string()))
}
