//! Reads events that were saved as JSON, one on each line: from `watch --json`, the HTTP stream, a webhook or an export.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::Value;
use tollgate_gateway::api::{
    self, Bounded, Event, EventType, Freeze, Kept, Lifecycle, Movement, NewTerm, Place, Problem,
    RunEvent, Sum, TransferKind,
};
use tollgate_ledger::{
    Amount, Asset, Capture, Fact, Hold, HoldEnd, Kind, LegPlace, Membership, PartId, Reason,
    Release, Step, Tally, Transfer,
};

use super::events::Events;

pub fn read(path: &Path, events: &mut Events) -> Result<()> {
    let mut is_filtered = false;
    for (number, line) in (1..).zip(BufReader::new(File::open(path)?).lines()) {
        let mut take = |line: String| {
            let line = line.trim_start_matches('\u{feff}').trim();
            // These are the other fields of server-sent events.
            if line.is_empty()
                || ["id:", "event:", "retry:", ":"].iter().any(|it| line.starts_with(it))
            {
                return Ok(());
            }
            let json = serde_json::from_str(line.strip_prefix("data:").unwrap_or(line));
            add(&json.context("it is not one whole event in JSON")?, events, &mut is_filtered)
        };
        line.map_err(Into::into).and_then(&mut take).with_context(|| format!("line {number}"))?;
    }
    if is_filtered {
        events.filtered = Some(path.into());
    }
    Ok(())
}

fn add(json: &Value, events: &mut Events, is_filtered: &mut bool) -> Result<()> {
    // Only the events of one wallet's history have a balance.
    *is_filtered |= json["filtered"] == true || json.get("balance_after").is_some();
    if let Some(batch) = json.as_array() {
        return batch.iter().try_for_each(|it| add(it, events, is_filtered));
    }
    // A webhook wraps its events, and so do a page of a history and a stream's cursor.
    if let Some(data) = json.get("data").or_else(|| json.get("events")).or_else(|| json.get("kept"))
    {
        return add(data, events, is_filtered);
    }
    // A stream may end with a problem.
    if json.get("type").is_none() && Problem::deserialize(json).is_ok() {
        return Ok(());
    }
    let (Place { shard, number, at_ms, .. }, fact) =
        match json["type"].as_str().context("it has no `type`")? {
            "cursor" | "stalled" | "tentative" | "pending" | "withdrawn" => return Ok(()),
            "term" => NewTerm::deserialize(json)
                .map(|it| (it.place, Fact::Term(it.term, 0, Vec::new())))?,
            name @ ("frozen" | "unfrozen") => Freeze::deserialize(json)
                .map(|it| (it.place, Fact::Freeze(it.wallet.into(), name == "frozen", 0)))?,
            "kept" => {
                Kept::deserialize(json).map(|it| (it.place, Fact::Kept(it.transfer.0, false)))?
            }
            "bounded" => {
                let event = Bounded::deserialize(json)?;
                let bounds = event.bounds().map_err(anyhow::Error::msg)?;
                (event.place, Fact::Bounded(event.wallet.into(), bounds, 0))
            }
            "run" => {
                let event = RunEvent::deserialize(json)?;
                let fact = event.fact().context("it needs one of `page`, `row` and `revision`")?;
                (event.place, Fact::Run(fact.into()))
            }
            name @ ("opened" | "closed") => {
                let Lifecycle { wallets, asset, place, .. } = Lifecycle::deserialize(json)?;
                let wallets = Vec::from_iter(wallets.into_iter().map(Into::into));
                match (name, &wallets[..]) {
                    ("opened", _) => {
                        (place, Fact::Opened(wallets, asset.map_or(Asset::DEFAULT, |it| it.0)))
                    }
                    (_, &[wallet]) => (place, Fact::Closed(wallet)),
                    _ => bail!("a closing has one wallet"),
                }
            }
            _ => (Place::deserialize(json)?, fact(Event::deserialize(json)?)?),
        };
    events.add(Some(shard), number, at_ms, fact, None)
}

/// What an event about a transfer says.
pub fn fact(event: Event) -> Result<Fact> {
    let step = step(&event)?;
    // Earlier releases tell only when a granted hold expires.
    let granted =
        event.expires_at_ms.zip(event.at_ms).map(|(end, start)| end.saturating_sub(start));
    let lifetime = event.expires_in_ms.or(granted).unwrap_or(Hold::LIFETIME_UNRECORDED);
    let membership = membership(&event)?;
    let transfer = transfer(event.transfer, lifetime)?.with_membership(membership);
    let is_about_hold = matches!(step, Step::Held(_) | Step::Released(_));
    ensure!(
        transfer.is_hold() == is_about_hold
            || matches!(step, Step::Rejected(_) | Step::Reverted(..)),
        "its type does not fit its kind"
    );
    Ok(Fact::Transfer { transfer, step, payer_earlier: 0, payee_earlier: 0, downgraded: None })
}

fn membership(event: &Event) -> Result<Option<Membership>> {
    let api::Membership { group, member, member_count } = event.transfer.membership.clone();
    let Some(group) = group else { return Ok(None) };
    let place = member.zip(member_count).filter(|(index, count)| index < count);
    let (index, count) = place.context("its `member` or `member_count` is missing, or wrong")?;
    let culprit = event.caused_by.clone().map(|it| it.0);
    Ok(Some(Membership { group: group.0, index, count, culprit }))
}

fn step(event: &Event) -> Result<Step> {
    let name = event.reason.as_deref().context("it has no `reason`");
    let reason =
        || Reason::named(event.reason.as_deref().unwrap_or("")).context("its `reason` is unknown");
    let is_whole = event.debit.is_some() || event.transfer.kind == TransferKind::Issue;
    Ok(match event.r#type {
        EventType::Completed | EventType::Credited if is_whole => Step::Completed,
        EventType::Completed => Step::Settled,
        EventType::Credited => Step::Credited,
        EventType::Debited => Step::Debited(0),
        EventType::Refunded => Step::Refunded(reason()?),
        EventType::Rejected => Step::Rejected(reason()?),
        EventType::Reverted => {
            Step::Reverted(reason()?, event.caused_by.clone().map(|it| it.0.into()))
        }
        EventType::Held => Step::Held(event.expires_at_ms.context("it has no `expires_at_ms`")?),
        EventType::Released => {
            let (name, ends) = (name?, [HoldEnd::Captured, HoldEnd::Voided, HoldEnd::Expired]);
            let end =
                ends.into_iter().find(|it| it.name() == name).context("its `reason` is unknown")?;
            // The books know the rest.
            Step::Released(Release { end, amount: Amount::ZERO, expires_at_ms: 0 }.into())
        }
        EventType::Counted => Step::Counted(
            Tally::new(amount(event.refundable.context("it has no `refundable`")?)?).into(),
        ),
        other => bail!("`{}` is no committed step of a transfer", other.name()),
    })
}

fn transfer(movement: Movement, expires_in_ms: u64) -> Result<Transfer> {
    let PartId { transfer: id, leg } = movement.id.0;
    let kind = match movement.kind {
        TransferKind::Payment => Kind::Payment(movement.to.context("it has no `to`")?.into()),
        TransferKind::Issue => Kind::Issue,
        TransferKind::Redemption => Kind::Redemption,
        TransferKind::Hold => Kind::Hold { expires_in_ms },
    };
    let capture = movement.hold.map(|hold| {
        let keep = movement.keep.ok_or("it has no `keep`")?;
        Capture::new(id.wallet, hold.0, keep)
    });
    let requested = movement.requested.map(|it| amount(*it)).transpose()?;
    let asked =
        Transfer::new(id, kind, requested.unwrap_or_default()).with_up_to(requested.is_some());
    let mut transfer = Transfer { amount: amount(movement.amount)?, ..asked }
        .with_force(movement.force == Some(true))
        .with_reference(movement.reference.map(|it| it.0))
        .with_capture(capture.transpose().map_err(anyhow::Error::msg)?)
        .with_refund_of(movement.refund_of.map(|it| PartId { transfer: it.0, leg: movement.leg }))
        .with_asset(movement.asset.map_or(Asset::DEFAULT, |it| it.0));
    if let Some(run) = movement.run {
        transfer = run.mark(transfer);
    }
    if let Some(old) = movement.replaces.filter(|_| transfer.is_hold()) {
        let may_grow = movement.may_grow.context("it has no `may_grow`")?;
        transfer = transfer.taking_over(old.0.key, may_grow);
    }
    if let Some(flaw) = transfer.flaw_as_recorded() {
        bail!(flaw);
    }
    ensure!(
        (transfer.payer(), transfer.payee())
            == (movement.from.map(Into::into), movement.to.map(Into::into)),
        "its `from` or `to` does not fit its `id`"
    );
    let Some(index) = leg else { return Ok(transfer) };
    let count = movement
        .leg_count
        .filter(|&it| index < it)
        .context("its `leg_count` is missing, or too low")?;
    Ok(transfer.with_leg(Some(LegPlace { index, count })))
}

fn amount(Sum(sum): Sum) -> Result<Amount> {
    sum.try_into().map(Amount).context("an amount is out of range")
}
