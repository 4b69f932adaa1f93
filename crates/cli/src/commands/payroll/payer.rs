//! One payer's holds. They are numbered, so a run finds those of all earlier runs.

use std::{
    cell::Cell,
    collections::{HashMap, HashSet},
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail};
use tollgate_client::{Client, Outcome, authorization};
use tollgate_ledger::{Amount, Hold, HoldEnd, Key, Kind, Reason, Transfer, TransferId, WalletId};
use tollgate_wire::Refusal;

use super::{
    Row,
    file::NamedAsset,
    keys,
    label::Label,
    patiently,
    recent::Recent,
    rivals::Rivals,
    survey::{is_undated, look_up},
};
use crate::exit::Declined;

const POLL: Duration = Duration::from_millis(100);

pub struct Payer {
    pub wallet: WalletId,
    /// What its holds are named after.
    name: Key,
    /// That of this run's holds.
    pub label: Label,
    /// The other payers that its holds name.
    pub leads_to: HashSet<WalletId>,
    /// The runs that have named them.
    pub runs: HashSet<String>,
    pub asset: Option<NamedAsset>,
    /// Whether a retention refuses new holds under its name.
    pub is_undated: bool,
    /// Whether it is no longer in the file.
    pub has_left: bool,
    /// What its due rows need beyond a wider file's hold.
    extra: Amount,
    /// The rest of another file's hold that version 17 could not take over, until it is held again.
    pub to_restore: Option<(Amount, Duration)>,
    /// How many holds all runs have asked for under that name.
    asked: u32,
    /// The last that was granted, as it was last seen.
    pub hold: Option<Box<Outcome>>,
    /// When the first was granted, and what each has paid.
    pub granted_at_ms: Option<u64>,
    pub captured: HashMap<Key, Amount>,
    /// Whether any of them has expired.
    pub has_expired: bool,
    /// Whether an earlier run had left money held.
    has_inherited: bool,
    /// From the first survey on, the active hold that this run has last seen to be at rest, if any.
    at_rest: Option<Option<Key>>,
    /// Whether its hold may be for rows that this file lacks: it was a later run's, or a wider file's.
    pub keeps_rest: bool,
    /// The active holds of what seem to be its other payrolls.
    pub other_holds: Vec<TransferId>,
    pub rivals: Rivals,
    /// Set once the rest of its rows would only fail as the last one did.
    pub is_halted: Cell<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Secured {
    Held,
    /// Another run may have paid rows since the survey.
    SurveyAgain,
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
            extra: Amount::ZERO,
            to_restore: None,
            asked: 0,
            hold: None,
            granted_at_ms: None,
            captured: HashMap::new(),
            has_expired: false,
            has_inherited: false,
            at_rest: None,
            keeps_rest: false,
            other_holds: Vec::new(),
            rivals: Rivals::default(),
            is_halted: Cell::new(false),
        }
    }

    pub fn has_paid(&self) -> bool {
        self.captured.values().any(|it| !it.is_zero())
    }

    pub fn active_hold(&self) -> Option<&Outcome> {
        self.hold.as_deref().filter(|hold| !remaining(hold).is_zero())
    }

    /// Whether its hold is this run's, and has taken over none of another's.
    pub fn has_first_hold(&self) -> bool {
        let label = self.active_hold().and_then(|hold| Label::of(&hold.transfer));
        !self.has_inherited && label.as_ref() == Some(&self.label)
    }

    fn hold_id(&self, number: u32) -> TransferId {
        TransferId { wallet: self.wallet, key: keys::of_hold(&self.name, number) }
    }

    pub fn next_hold_id(&self) -> TransferId {
        self.hold_id(self.asked + 1)
    }

    pub async fn find_holds(&mut self, client: &Client) -> Result<()> {
        self.hold = None;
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
            self.note_label_of(&hold.transfer);
            let (Some(state), Some(label), Kind::Hold { expires_in_ms }) =
                (&hold.hold, Label::of(&hold.transfer), hold.transfer.kind)
            else {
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
            self.granted_at_ms.get_or_insert(state.expires_at_ms.saturating_sub(expires_in_ms));
            self.captured.insert(hold.transfer.id.key.clone(), captured);
            self.has_expired |= state.end == Some(HoldEnd::Expired);
            // An extract may have a hold in the same series.
            let is_own = |it: &Outcome| {
                Label::of(&it.transfer).is_some_and(|it| !it.has_other_rows_than(&self.label))
            };
            if self.active_hold().is_none_or(|it| !state.remaining.is_zero() && !is_own(it)) {
                self.hold = Some(hold.into());
            }
        }
        Ok(())
    }

    pub fn note_label_of(&mut self, hold: &Transfer) {
        Label::of(hold).inspect(|it| self.note_label(it));
    }

    pub fn note_label(&mut self, label: &Label) {
        if let Some(next) = label.next_payer() {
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

    /// Whether its rows may differ from those of its last hold.
    pub fn may_have_changed(&self) -> bool {
        let label = self.hold.as_ref().and_then(|hold| Label::of(&hold.transfer));
        label.is_none_or(|it| it.run() == self.label.run() || it.has_other_rows_than(&self.label))
    }

    /// Ends a survey of its `rows`. `changed` has the keys' fingerprints of all payers that may have changed.
    pub(super) fn note_whose_hold(&mut self, rows: &[&mut Row], changed: &HashSet<String>) {
        let keys = Vec::from_iter(rows.iter().map(|row| &row.payment.id.key));
        let is_wider = |label: &Label| {
            label.is_wider_than(keys.iter().copied()) && !label.has_lost_rows_to(&keys, changed)
        };
        let due = rows.iter().filter(|row| row.is_due()).map(|row| &row.payment.id.key);
        self.extra = Amount::ZERO;
        // A wider file's money pays only rows that are known to be that file's.
        if let Some(hold) = self.active_hold()
            && let Some(label) = Label::of(&hold.transfer).filter(|it| *it != self.label)
            && is_wider(&label)
            && label.count_among(due.clone()) < due.count()
        {
            if self.label.next_payer().is_some() {
                // That hold must end, since its other rows may have moved to another payer.
                let amounts =
                    rows.iter().filter(|row| row.is_due()).map(|row| row.payment.amount.0);
                self.extra = Amount(amounts.fold(0, u64::saturating_add));
            } else {
                self.other_holds.push(hold.transfer.id.clone());
                self.hold = None;
            }
        }
        self.at_rest.get_or_insert(self.active_key());
        let label = self.active_hold().and_then(|hold| Label::of(&hold.transfer));
        if let Some(label) = label.filter(|it| *it != self.label)
            && (self.has_new_hold() || is_wider(&label))
        {
            self.keeps_rest = true;
            self.label.take_sample_of(label);
        }
    }

    fn active_key(&self) -> Option<Key> {
        self.active_hold().map(|hold| hold.transfer.id.key.clone())
    }

    fn has_new_hold(&self) -> bool {
        self.at_rest != Some(self.active_key())
    }

    /// Gets this run a hold of its own on `sum`. If that fails, an earlier hold stays as it is.
    pub async fn secure(
        &mut self,
        client: &Client,
        sum: Amount,
        lifetime: Duration,
        quiet: Duration,
    ) -> Result<Secured> {
        let (id, reference) = (self.next_hold_id(), Some(self.label.reference()));
        let ask = |sum, lifetime| authorization(id, sum, lifetime).with_reference(reference);
        let (mut is_enough, mut may_share, mut if_granted) = (false, false, Secured::Held);
        let seen = self.active_hold().map_or(Amount::ZERO, remaining);
        let request = if let Some(old) = self.active_hold() {
            let label = Label::of(&old.transfer).expect("it is a payroll's");
            let (old, time_left) = (old.transfer.id.clone(), time_left(old));
            is_enough = seen >= sum && self.extra.is_zero();
            may_share = !label.has_other_rows_than(&self.label)
                || self.keeps_rest && label.is_keyed() && self.label.next_payer().is_none();
            if label == self.label && is_enough {
                return Ok(Secured::Held);
            } else if label != self.label && self.has_new_hold() {
                self.at_rest = Some(self.active_key());
                return await_other_run(client, old, quiet).await;
            }
            // Until the takeover, rows of the other file can still be paid under this one's keys.
            if label.repeats != self.label.repeats {
                if_granted = Secured::SurveyAgain;
            }
            self.has_inherited |= label != self.label;
            let request = match self.keeps_rest {
                true => ask(
                    sum.max(Amount(seen.0.saturating_add(self.extra.0))),
                    lifetime.max(time_left),
                ),
                false => ask(sum, lifetime),
            };
            request.taking_over(old.key, !is_enough)
        } else if let Some((rest, time_left)) = self.to_restore.take() {
            ask(sum.max(rest), lifetime.max(time_left))
        } else {
            ask(sum, lifetime)
        };
        let old = request.takeover().map(|it| it.hold);
        let hold = match patiently(client, async || client.authorize(request.clone()).await).await {
            Ok(hold) => hold,
            Err(error) => match error.refusal() {
                Some(Refusal::Conflict) => return await_other_run(client, request.id, quiet).await,
                // Until version 18 is active, runs of one file share a hold. Only a void stops another file's.
                Some(Refusal::Invalid(_))
                    if may_share && is_enough && if_granted == Secured::Held =>
                {
                    return Ok(Secured::Held);
                }
                Some(Refusal::Invalid(_)) if old.is_some() => {
                    self.void(client).await?;
                    let kept =
                        self.hold.as_deref().filter(|_| self.keeps_rest && self.label.is_keyed());
                    self.to_restore = kept
                        .and_then(|it| Some((it.hold.as_ref()?.released, time_left(it))))
                        .filter(|(rest, _)| !rest.is_zero());
                    return Ok(Secured::SurveyAgain);
                }
                _ => return Err(error).context(self.cannot_hold(sum)),
            },
        };
        self.asked += 1;
        self.note_label_of(&request);
        let reason = hold.status.reason();
        if reason.is_none() {
            self.hold = Some(hold.into());
        }
        let mut has_paid_since = false;
        if let Some(old) = &old {
            let state = look_up(client, old.clone()).await?.and_then(|it| it.hold);
            has_paid_since = state.is_none_or(|it| it.remaining + it.released != seen);
        }
        match (reason, old) {
            (None, _) => Ok(if has_paid_since { Secured::SurveyAgain } else { if_granted }),
            (Some(reason), Some(old)) if has_paid_since || reason == Reason::ExceedsHold => {
                await_other_run(client, old, quiet).await
            }
            (Some(Reason::HoldNotActive), _) => Ok(Secured::SurveyAgain),
            (Some(reason), _) => {
                let mut why = format!("{}: {}", self.cannot_hold(sum), reason.name());
                for id in &self.other_holds {
                    why += &format!(". An unfinished payroll holds money under {id}");
                }
                bail!(Declined(why))
            }
        }
    }

    fn cannot_hold(&self, sum: Amount) -> String {
        format!("wallet {} cannot hold the {sum} that its unpaid rows need", self.wallet)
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
