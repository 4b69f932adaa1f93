//! One payer's holds for a run. They are numbered, so a call finds those of all earlier ones.
//!
//! Each call pays from a hold of its own, which takes over the one before in a single step and is never smaller.
//! So the money is never free in between, and each row is reported as paid by one call only.
//!
//! Runs of several owners may have one name and one payer. Each has holds of its own, under the stem that it [claims].

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use tollgate_ledger::{
    Amount, Capture, Key, Kind, Reason, Reference, RowTurn, RunId, Transfer, TransferId,
    VERSION_20, Version, WalletId,
};
use tollgate_wire::Refusal;

use super::{
    claims::{self, Claimant},
    earlier::KeyedRows,
    keys,
    origin::run_of,
    requests::{Requests, is_barred},
};
use crate::{Effect, Error, Outcome, authorization};

const POLL: Duration = Duration::from_millis(100);

pub struct Holds {
    pub payer: WalletId,
    run: RunId,
    /// What the keys of the next hold, and of new rows, are derived from.
    pub stem: Key,
    /// Whether a hold under the stem names this run, and whether the run is known to be on its name's list.
    has_stem: bool,
    has_signed: bool,
    /// The payer's rows, if they have their own keys.
    pub keyed: Option<KeyedRows>,
    /// Tells this call's holds from those of others.
    label: Reference,
    /// How many of the keys are used.
    count: u32,
    /// The hold that has money left, and how much it had when it was last seen.
    active: Option<(Key, Amount)>,
    /// Whether this call has made it, and whether it then had an earlier call's money.
    pub is_own: bool,
    has_inherited: bool,
    /// Whether it has asked for a hold, and has had no answer.
    is_in_doubt: bool,
    /// Whether this call's latest hold names the run, as its captures then must.
    names_run: bool,
    /// Whether another call has made it since this one first looked.
    is_overtaken: bool,
    is_surveyed: bool,
    /// When it was granted, if that was before this call first looked, and it has not been waited for.
    found_granted_at: Option<SystemTime>,
    /// What all of them have paid, if any was granted.
    pub captured: Option<u128>,
    /// What the last of them has not paid.
    pub unspent: Amount,
    /// Why the retention refuses more holds, if it does.
    pub barred: Option<Error>,
}

pub enum Secured {
    Held,
    Rejected(Reason),
    /// Another call is at work, and pays from this hold.
    Overtaken(TransferId),
}

fn remaining(hold: &Outcome) -> Amount {
    hold.hold.as_ref().map_or(Amount::ZERO, |it| it.remaining)
}

fn granted_at(hold: &Outcome) -> Option<SystemTime> {
    let Kind::Hold { expires_in_ms } = hold.transfer.kind else { return None };
    Some(
        UNIX_EPOCH
            + Duration::from_millis(hold.hold.as_ref()?.expires_at_ms.checked_sub(expires_in_ms)?),
    )
}

/// What one run has had of a payer's holds.
#[derive(Default)]
pub struct Series {
    /// How many keys of the last stem are used, by any run.
    count: u32,
    active: Option<Outcome>,
    captured: Option<u128>,
    unspent: Amount,
    barred: Option<Error>,
    /// Whether a hold under the last stem names a run.
    is_claimed: bool,
    /// For each hold that has paid or is active, its run, which may be another.
    pub begun: Vec<Claimant>,
}

impl Series {
    /// Reads from `stem` on, up to the stem that `run` has or may take, and gives that too.
    pub async fn find(
        requests: Requests<'_>,
        (wallet, mut stem): (WalletId, Key),
        run: &RunId,
    ) -> Result<(Self, Key), Error> {
        let mut series = Self::default();
        while !series.read(requests, (wallet, &stem), run).await? {
            stem = keys::next_stem(&stem, run.owner);
        }
        Ok((series, stem))
    }

    /// Adds the holds that `run` has had under a stem, and says whether that is free for it to use.
    ///
    /// Version 19's command let runs share a stem, so every hold is asked whose it is.
    pub async fn read(
        &mut self,
        requests: Requests<'_>,
        (wallet, stem): (WalletId, &Key),
        run: &RunId,
    ) -> Result<bool, Error> {
        let mut holds = Vec::new();
        self.barred = loop {
            let id = TransferId { wallet, key: keys::of_hold(stem, holds.len() as u32 + 1) };
            match requests.look_up(&id).await {
                Ok(Some(hold)) => holds.push(hold),
                Ok(None) => break None,
                Err(error) if is_barred(&error) => break Some(error),
                Err(error) => return Err(error),
            }
        };
        self.count = holds.len() as u32;
        // A hold from before runs names none, and belongs to the first run that came after it.
        let first = holds.iter().find_map(|it| run_of(&it.transfer));
        self.is_claimed = first.is_some();
        for hold in holds {
            let Some(state) = &hold.hold else { continue };
            let (holder, unspent) = (
                run_of(&hold.transfer).or_else(|| first.clone()),
                state.remaining + state.released,
            );
            let captured = hold.transfer.amount - unspent;
            let begun = holder.clone().filter(|_| state.released < hold.transfer.amount);
            self.begun.extend(begun.map(|run| Claimant {
                run,
                has_paid: !captured.is_zero(),
                is_settled: false,
            }));
            if holder.is_some_and(|it| it != *run) {
                continue;
            }
            self.unspent = unspent;
            *self.captured.get_or_insert(0) += u128::from(captured.0);
            self.active = Some(hold).filter(|it| !remaining(it).is_zero()).or(self.active.take());
        }
        Ok(first.is_none_or(|it| it == *run))
    }
}

impl Holds {
    pub fn new(payer: WalletId, run: RunId, label: Reference) -> Self {
        Self {
            payer,
            stem: run.name.clone(),
            run,
            has_stem: false,
            has_signed: false,
            keyed: None,
            label,
            count: 0,
            active: None,
            is_own: false,
            has_inherited: false,
            is_in_doubt: false,
            names_run: false,
            is_overtaken: false,
            is_surveyed: false,
            found_granted_at: None,
            captured: None,
            unspent: Amount::ZERO,
            barred: None,
        }
    }

    fn id(&self, key: Key) -> TransferId {
        TransferId { wallet: self.payer, key }
    }

    pub fn active_key(&self) -> Option<&Key> {
        self.active.as_ref().map(|(key, _)| key)
    }

    pub fn held(&self) -> Amount {
        self.active.as_ref().map_or(Amount::ZERO, |(_, remaining)| *remaining)
    }

    pub fn has_paid(&self) -> bool {
        self.captured > Some(0)
    }

    /// Whether all its money was free before this call.
    pub fn is_fresh(&self) -> bool {
        self.is_own && !self.has_inherited
    }

    /// Whether a hold of this call is active, or may yet be granted.
    pub fn may_hold(&self) -> bool {
        self.is_in_doubt || self.is_own && self.active.is_some()
    }

    pub async fn survey(&mut self, requests: Requests<'_>) -> Result<(), Error> {
        let before = self.active_key().cloned();
        let name = (self.payer, self.run.name.clone());
        let (mut series, stem) = Series::find(requests, name, &self.run).await?;
        (self.stem, self.has_stem) = (stem, series.is_claimed);
        (self.count, self.barred) = (series.count, series.barred.take());
        if let Some(rows) = self.keyed.as_ref().filter(|_| series.captured.is_none()) {
            series = Series::default();
            series.read(requests, (self.payer, &rows.least_key), &self.run).await?;
            // The money of a longer file's other rows must stay held.
            let captured = series.captured.unwrap_or(0);
            let sum = |hold: &Outcome| captured + u128::from(remaining(hold).0);
            series.active.take_if(|it| rows.lack_rows_of(&it.transfer, sum(it)));
        }
        (self.captured, self.unspent) = (series.captured, series.unspent);
        self.is_own =
            series.active.as_ref().is_some_and(|it| it.transfer.reference() == Some(&self.label));
        self.found_granted_at =
            series.active.as_ref().filter(|_| !self.is_surveyed).and_then(granted_at);
        self.active = series.active.map(|it| (it.transfer.id.key.clone(), remaining(&it)));
        self.is_overtaken =
            self.is_surveyed && !self.is_own && self.active_key() != before.as_ref();
        self.is_surveyed = true;
        Ok(())
    }

    fn request(&self, key: Key, sum: Amount, lifetime: Duration, version: Version) -> Transfer {
        authorization(self.id(key), sum, lifetime)
            .with_reference(Some(self.label.clone()))
            .with_run((version >= VERSION_20).then(|| self.run.clone()))
    }

    fn next_key(&self) -> Key {
        keys::of_hold(&self.stem, self.count + 1)
    }

    /// A hold that is only ever cancelled.
    fn token_hold(&self, key: Key, version: Version) -> Transfer {
        self.request(key, Amount(1), POLL, version)
    }

    /// A `row` as the capture of the active hold.
    pub fn capture(&self, row: Transfer, turns: &[RowTurn]) -> Transfer {
        let hold = self.active_key().expect("it is secured").clone();
        let capture = row.with_capture(Some(Capture { hold, keep: true }));
        if self.names_run {
            capture.with_run(Some(self.run.clone())).with_turns(turns)
        } else {
            capture
        }
    }

    /// Puts the run on its name's list as one that has paid. Its label must say so.
    pub async fn sign_as_paid(
        &self,
        requests: Requests<'_>,
        version: Version,
    ) -> Result<(), Error> {
        let hold = |key| self.token_hold(key, version);
        claims::sign(requests, (self.payer, &self.run), true, hold).await
    }

    async fn sign(&mut self, requests: Requests<'_>, version: Version) -> Result<(), Error> {
        if self.stem != self.run.name && !self.has_signed {
            let hold = |key| self.token_hold(key, version);
            claims::sign(requests, (self.payer, &self.run), false, hold).await?;
            self.has_signed = true;
        }
        Ok(())
    }

    /// Claims the stem without holding any money. Gives false if another run has come first.
    pub async fn claim(&mut self, requests: Requests<'_>, version: Version) -> Result<bool, Error> {
        // Nor can any other run use keys that the retention bars.
        if self.has_stem || self.barred.is_some() {
            return Ok(true);
        }
        self.sign(requests, version).await?;
        let holder = claims::claim(requests, self.token_hold(self.next_key(), version)).await?;
        Ok(holder.as_ref() == Some(&self.run))
    }

    /// Gets this call a hold on at least `sum`. If that fails, an earlier hold's money stays held.
    ///
    /// A hold that is younger than `quiet` is left alone at first, since its call may still be recording.
    pub async fn secure(
        &mut self,
        requests: Requests<'_>,
        sum: Amount,
        (lifetime, quiet): (Duration, Duration),
        version: Version,
    ) -> Result<Secured, Error> {
        self.sign(requests, version).await?;
        let (seen, old) = (self.held(), self.active_key().map(|key| self.id(key.clone())));
        let mut request = self.request(self.next_key(), sum.max(seen), lifetime, version);
        let is_young =
            self.found_granted_at.is_some_and(|it| it.elapsed().unwrap_or_default() < quiet);
        match &old {
            Some(_) if self.is_own && seen >= sum => return Ok(Secured::Held),
            Some(old) if self.is_overtaken || is_young => {
                return Ok(Secured::Overtaken(old.clone()));
            }
            Some(old) => request = request.taking_over(old.key.clone(), sum > seen),
            None => {}
        }
        let hold = match requests.patiently(|| requests.client.authorize(request.clone())).await {
            Err(error) if error.refusal() == Some(&Refusal::Conflict) => {
                return Ok(Secured::Overtaken(request.id));
            }
            hold => hold.inspect_err(|it| self.is_in_doubt |= it.effect == Effect::Unknown)?,
        };
        (self.count, self.has_stem) = (self.count + 1, true);
        let Some(reason) = hold.status.reason() else {
            self.has_inherited |= old.is_some() && !self.is_own;
            self.names_run = request.run().is_some();
            (self.active, self.is_own) = (Some((request.id.key, request.amount)), true);
            return Ok(Secured::Held);
        };
        match old {
            Some(old) if left_of(requests, &old).await? != seen => Ok(Secured::Overtaken(old)),
            Some(_) | None => Ok(Secured::Rejected(reason)),
        }
    }

    /// A hold that cannot be voided now will expire.
    pub async fn void(&mut self, requests: Requests<'_>) {
        let Some(id) = self.active_key().map(|key| self.id(key.clone())) else { return };
        if requests.patiently(|| requests.client.void(id.clone())).await.is_ok() {
            self.active = None;
        }
    }
}

async fn left_of(requests: Requests<'_>, hold: &TransferId) -> Result<Amount, Error> {
    Ok(requests.look_up(hold).await?.as_ref().map_or(Amount::ZERO, remaining))
}

/// Waits until another call's `hold` has ended, or has paid nothing for a `quiet` time.
pub async fn await_rest(
    requests: Requests<'_>,
    hold: &TransferId,
    quiet: Duration,
) -> Result<(), Error> {
    let (mut last, mut changed_at) = (Amount::ZERO, Instant::now());
    while changed_at.elapsed() < quiet {
        let left = left_of(requests, hold).await?;
        if left.is_zero() {
            break;
        }
        if left != last {
            (last, changed_at) = (left, Instant::now());
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}
