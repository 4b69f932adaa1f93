//! One payer's holds. They are numbered, so a run finds those of all earlier runs.

use std::{
    cell::Cell,
    collections::{HashMap, HashSet},
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, bail};
use tollgate_client::{Client, Outcome, authorization};
use tollgate_ledger::{Amount, Hold, HoldEnd, Key, Kind, Reason, Transfer, TransferId, WalletId};
use tollgate_wire::Refusal;

use super::{
    file::NamedAsset,
    keys,
    label::{Claim, Label},
    parking::{Parked, park},
    patiently,
    recent::Recent,
    survey::{is_undated, look_up, refusal, without_effect},
};
use crate::exit::Declined;

const POLL: Duration = Duration::from_millis(100);

pub struct Payer {
    pub wallet: WalletId,
    /// What its holds are named after.
    name: Key,
    /// That of this run's holds, unless they have another file's money too.
    pub label: Label,
    /// The other payers that its holds name.
    pub leads_to: HashSet<WalletId>,
    /// The runs that have named them.
    pub runs: HashSet<String>,
    /// The payers that its other holds name, if those may be this payroll's.
    pub may_lead_to: HashSet<WalletId>,
    pub asset: Option<NamedAsset>,
    /// Whether a retention refuses new holds under its name.
    pub is_undated: bool,
    /// Whether it is no longer in the file.
    pub has_left: bool,
    /// How many holds all runs have asked for under that name.
    asked: u32,
    /// Those that were granted, until the survey has chosen among them.
    pub series: Vec<Outcome>,
    /// The one that it pays from or takes over, as it was last seen.
    pub hold: Option<Box<Outcome>>,
    /// What it may do with the money that it has taken over, or is about to.
    pub claim: Claim,
    /// When the payroll's first known hold was granted, under any name.
    pub began_at_ms: Option<u64>,
    /// When the first of the series was granted, and what each has paid.
    pub granted_at_ms: Option<u64>,
    pub captured: HashMap<Key, Amount>,
    /// Whether any of them has expired.
    pub has_expired: bool,
    /// Whether an earlier run had left money held.
    has_inherited: bool,
    /// From the first survey on, the active hold that this run has last seen to be at rest, if any.
    pub at_rest: Option<Option<Key>>,
    /// The active holds of what seem to be its other payrolls.
    pub other_holds: Vec<TransferId>,
    /// Set once the rest of its rows would only fail as the last one did.
    pub is_halted: Cell<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Secured {
    Held,
    /// Another run may have paid rows since the survey.
    SurveyAgain,
    /// The same, and that run has paid all that it held.
    NextTurn,
}

enum Asked {
    Granted,
    Rejected(Reason),
    /// Another run has used this key first.
    Taken(TransferId),
}

impl Payer {
    pub fn new(wallet: WalletId, name: Key, label: Label) -> Self {
        Self {
            wallet,
            name,
            label,
            leads_to: HashSet::new(),
            runs: HashSet::new(),
            asset: None,
            is_undated: false,
            has_left: false,
            may_lead_to: HashSet::new(),
            series: Vec::new(),
            claim: Claim::Own,
            began_at_ms: None,
            asked: 0,
            hold: None,
            granted_at_ms: None,
            captured: HashMap::new(),
            has_expired: false,
            has_inherited: false,
            at_rest: None,
            other_holds: Vec::new(),
            is_halted: Cell::new(false),
        }
    }

    pub fn has_paid(&self) -> bool {
        self.captured.values().any(|it| !it.is_zero())
    }

    pub fn active_hold(&self) -> Option<&Outcome> {
        self.hold.as_deref().filter(|hold| !remaining(hold).is_zero())
    }

    pub fn active_label(&self) -> Option<Label> {
        Label::of(&self.active_hold()?.transfer)
    }

    /// Whether its hold is this run's, and has taken over none of another's.
    pub fn has_first_hold(&self) -> bool {
        !self.has_inherited && self.active_label().is_some_and(|it| it.is_own())
    }

    /// Whether its hold may be for rows that this file lacks.
    pub fn keeps_rest(&self) -> bool {
        self.claim < Claim::Whole
    }

    fn hold_id(&self, number: u32) -> TransferId {
        TransferId { wallet: self.wallet, key: keys::of_hold(&self.name, number) }
    }

    pub fn next_hold_id(&self) -> TransferId {
        self.hold_id(self.asked + 1)
    }

    pub async fn find_holds(&mut self, client: &Client) -> Result<()> {
        self.series.clear();
        for number in 1.. {
            let hold = match look_up(client, self.hold_id(number)).await {
                Err(error) if is_undated(&error) => {
                    self.is_undated = true;
                    None
                }
                found => found?,
            };
            let hold = match hold {
                Some(hold) => hold,
                None if number < self.asked => continue,
                None => break,
            };
            self.asked = self.asked.max(number);
            self.note_hold(&hold);
            let (Some(state), Some(label)) = (&hold.hold, Label::of(&hold.transfer)) else {
                continue;
            };
            let captured = hold.transfer.amount - state.remaining - state.released;
            if label.repeats != self.label.repeats && !captured.is_zero() && !self.has_left {
                bail!(Declined(format!(
                    "wallet {} has begun to pay {}, and the rows of the payees that have several \
                     have changed since. That could pay one twice. Put those rows back as they \
                     were, and pay only the difference from a separate file",
                    self.wallet, self.name
                )));
            }
            self.granted_at_ms = self.granted_at_ms.or(granted_at_ms(&hold));
            self.captured.insert(hold.transfer.id.key.clone(), captured);
            self.has_expired |= state.end == Some(HoldEnd::Expired);
            self.series.push(hold);
        }
        self.hold = self.series.iter().rfind(|it| !remaining(it).is_zero()).cloned().map(Box::new);
        Ok(())
    }

    /// This hold is one of the payroll's.
    pub fn note_hold(&mut self, hold: &Outcome) {
        let Some(label) = Label::of(&hold.transfer) else { return };
        self.note_label(&label);
        self.began_at_ms = self.began_at_ms.into_iter().chain(granted_at_ms(hold)).min();
    }

    pub fn note_label(&mut self, label: &Label) {
        if let Some(next) = label.next_payer {
            self.leads_to.insert(next);
            self.runs.insert(label.run().into());
        }
    }

    /// The recovery after a restore leaves out the holds that were rejected.
    pub fn finds_holds_beyond_a_gap(&mut self, recent: &Recent) -> bool {
        if recent
            .labels
            .keys()
            .all(|key| self.captured.contains_key(key) || !keys::may_be_hold_of(&self.name, key))
        {
            return false;
        }
        let was_granted = |&number: &u32| recent.labels.contains_key(&self.hold_id(number).key);
        let last = (self.asked + 2..=self.asked + keys::GAP_MAX).rfind(was_granted);
        last.inspect(|&number| self.asked = number).is_some()
    }

    pub fn active_key(&self) -> Option<Key> {
        self.active_hold().map(|hold| hold.transfer.id.key.clone())
    }

    pub fn has_new_hold(&self) -> bool {
        self.at_rest != Some(self.active_key())
    }

    /// Gets this run a hold of its own on at least `sum`. If that fails, an earlier hold's money stays held.
    pub async fn secure(
        &mut self,
        client: &Client,
        sum: Amount,
        lifetime: Duration,
        quiet: Duration,
    ) -> Result<Secured> {
        let (Some(old), Some(label)) = (self.active_hold().cloned(), self.active_label()) else {
            return match self.ask(client, self.request(sum, lifetime, &self.label)).await? {
                Asked::Granted => Ok(Secured::Held),
                Asked::Taken(id) => await_other_run(client, id, quiet).await,
                Asked::Rejected(reason) => Err(self.declined(sum, reason)),
            };
        };
        let (id, seen) = (old.transfer.id.clone(), remaining(&old));
        if label.is_own() && seen >= sum {
            return Ok(Secured::Held);
        } else if !label.is_own() && !label.is_parked && self.has_new_hold() {
            self.at_rest = Some(self.active_key());
            return await_other_run(client, id, quiet).await;
        }
        // Until the takeover, rows of the other file can still be paid under this one's keys.
        let has_same_repeats = label.repeats == self.label.repeats;
        let lifetime = if self.keeps_rest() { lifetime.max(time_left(&old)) } else { lifetime };
        let request = self.request(sum.max(seen), lifetime, &self.label.after(&label, self.claim));
        let asked =
            match self.ask(client, request.clone().taking_over(id.key.clone(), sum > seen)).await {
                // Until version 18 is active, runs of one file share a hold. Only a void stops another file's.
                Err(error) if matches!(refusal(&error), Some(Refusal::Invalid(_))) => {
                    if seen >= sum && has_same_repeats && self.may_share(&label) {
                        return Ok(Secured::Held);
                    }
                    self.void_and_ask(client, &id, sum, request, &label).await?
                }
                asked => asked?,
            };
        self.has_inherited |= !label.is_own() && matches!(asked, Asked::Granted);
        let state = look_up(client, id.clone()).await?.and_then(|it| it.hold);
        let has_paid_since = state.is_none_or(|it| it.remaining + it.released != seen);
        match asked {
            Asked::Granted if has_same_repeats && !has_paid_since => Ok(Secured::Held),
            Asked::Taken(id) => await_other_run(client, id, quiet).await,
            Asked::Rejected(reason) if has_paid_since || reason == Reason::ExceedsHold => {
                await_other_run(client, id, quiet).await
            }
            Asked::Granted | Asked::Rejected(Reason::HoldNotActive) => Ok(Secured::SurveyAgain),
            Asked::Rejected(reason) => Err(self.declined(sum, reason)),
        }
    }

    /// Whether the run of the hold with this `label` can pay none of this file's rows under another ID.
    fn may_share(&self, label: &Label) -> bool {
        let is_alone = label.is_keyed() && self.label.is_keyed() && self.label.next_payer.is_none();
        match label.has_rows_of(&self.label) {
            Some(true) => label.next_payer == self.label.next_payer,
            Some(false) => is_alone && self.claim == Claim::Part,
            // A run with several payers must leave a label that leads to the others.
            None => self.label.next_payer.is_none(),
        }
    }

    /// What version 17 has in place of a takeover. The money is free in between, and is held again under
    /// its old `label` if the `request` is rejected.
    async fn void_and_ask(
        &mut self,
        client: &Client,
        old: &TransferId,
        sum: Amount,
        request: Transfer,
        label: &Label,
    ) -> Result<Asked> {
        let balance = patiently(client, async || client.balance(self.wallet).await).await;
        let seen = self.active_hold().map_or(Amount::ZERO, remaining);
        let ended = Ok(Asked::Rejected(Reason::HoldNotActive));
        if look_up(client, old.clone()).await?.is_none_or(|it| remaining(&it) != seen) {
            return ended;
        }
        match balance.map_err(without_effect)? {
            // Its rows have moved to payers whose money is held by now.
            Some(it) if it.frozen && sum.is_zero() && !self.keeps_rest() => {
                return self.void(client).await.and(ended);
            }
            Some(it) if it.frozen => return Ok(Asked::Rejected(Reason::PayerFrozen)),
            Some(it) if it.r#final - it.held < request.amount - seen => {
                return Ok(Asked::Rejected(Reason::InsufficientFunds));
            }
            _ => self.void(client).await?,
        }
        let rest =
            self.hold.as_deref().and_then(|it| Some((it.hold.as_ref()?.released, time_left(it))));
        if rest.is_none_or(|(rest, _)| rest.is_zero()) {
            return ended;
        }
        let asked = self.ask(client, request).await?;
        if let (Asked::Rejected(_), Some((rest, time_left))) = (&asked, rest)
            && !rest.is_zero()
            && time_left.as_millis() > 0
        {
            self.ask(client, self.request(rest, time_left, label)).await?;
        }
        Ok(asked)
    }

    fn request(&self, sum: Amount, lifetime: Duration, label: &Label) -> Transfer {
        authorization(self.next_hold_id(), sum, lifetime).with_reference(Some(label.reference()))
    }

    async fn ask(&mut self, client: &Client, request: Transfer) -> Result<Asked> {
        let hold = match patiently(client, async || client.authorize(request.clone()).await).await {
            Err(error) if error.refusal() == Some(&Refusal::Conflict) => {
                return Ok(Asked::Taken(request.id));
            }
            hold => hold.with_context(|| self.cannot_hold(request.amount))?,
        };
        self.asked += 1;
        if let Some(reason) = hold.status.reason() {
            return Ok(Asked::Rejected(reason));
        }
        self.hold = Some(hold.into());
        Ok(Asked::Granted)
    }

    fn declined(&self, sum: Amount, reason: Reason) -> anyhow::Error {
        let mut why = format!("{}: {}", self.cannot_hold(sum), reason.name());
        for id in &self.other_holds {
            why += &format!(". An unfinished payroll holds money under {id}");
        }
        anyhow!(Declined(why))
    }

    fn cannot_hold(&self, sum: Amount) -> String {
        format!("wallet {} cannot hold the {sum} that its unpaid rows need", self.wallet)
    }

    /// Parks what is left of this run's hold.
    pub async fn park(&mut self, client: &Client) -> Result<()> {
        let Some(hold) = self.active_hold() else { return Ok(()) };
        self.hold = look_up(client, hold.transfer.id.clone()).await?.map(Box::new);
        if let Some(hold) = self.active_hold()
            && self.active_label().is_some_and(|it| it.is_own())
            && let Parked::As(new) = park(client, hold, self.next_hold_id().key).await?
        {
            self.hold = Some(new);
        }
        Ok(())
    }

    pub async fn void(&mut self, client: &Client) -> Result<()> {
        if let Some(id) = self.active_hold().map(|hold| hold.transfer.id.clone()) {
            let voided = patiently(client, async || client.void(id.clone()).await).await;
            self.hold = Some(voided.with_context(|| format!("cannot void {id}"))?.into());
        }
        Ok(())
    }
}

pub fn remaining(hold: &Outcome) -> Amount {
    hold.hold.as_ref().map_or(Amount::ZERO, |it| it.remaining)
}

fn granted_at_ms(hold: &Outcome) -> Option<u64> {
    let Kind::Hold { expires_in_ms } = hold.transfer.kind else { return None };
    Some(hold.hold.as_ref()?.expires_at_ms.saturating_sub(expires_in_ms))
}

fn time_left(hold: &Outcome) -> Duration {
    let end =
        UNIX_EPOCH + Duration::from_millis(hold.hold.as_ref().map_or(0, |it| it.expires_at_ms));
    let left = end.duration_since(SystemTime::now()).unwrap_or_default();
    left.min(Duration::from_millis(Hold::LIFETIME_MS_MAX))
}

/// Waits for as long as another run keeps paying from this hold.
pub async fn await_other_run(
    client: &Client,
    hold: TransferId,
    quiet: Duration,
) -> Result<Secured> {
    let (mut last, mut changed_at) = (Amount::ZERO, Instant::now());
    while changed_at.elapsed() < quiet {
        let left = look_up(client, hold.clone()).await?.as_ref().map_or(Amount::ZERO, remaining);
        if left.is_zero() {
            break;
        }
        if left != last {
            (last, changed_at) = (left, Instant::now());
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(Secured::SurveyAgain)
}
