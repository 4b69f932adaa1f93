//! What a release without runs has left of a payroll: transfers under its keys, and labels on its holds.

use std::collections::{HashMap, HashSet};

use tollgate_ledger::{Fact, Key, RunRow, Transfer, TransferId, WalletId};
use tollgate_wire::{Refusal, Request};

use super::{
    Payment, Run, Stop, keys,
    origin::Origin,
    plan::{Plan, gist},
    records::Recorded,
    requests::{ROWS_AT_ONCE, Requests, unless_hidden, without_effect},
};
use crate::{Error, Outcome};

/// How many events, or IDs, a search for former payers reads in all.
const SEARCH_MAX: usize = 250_000;
/// The fewest and the most of those events that are one payee's.
const PAYEE_EVENTS: (usize, usize) = (8, 10_000);
const PAYEES_AT_ONCE: usize = 256;
const PAGE_EVENTS: usize = 128;
/// How many of a token's wallets are tried as former payers.
const PAYERS_MAX: usize = 4_096;
/// How many of a row's attempts are recognised.
const ATTEMPTS: u32 = 4;

/// One payer's rows in a file that has its own keys.
pub struct KeyedRows {
    /// Their holds were named after this key.
    pub least_key: Key,
    sum: u128,
    /// The [`digest`]s of these rows, and of the whole file.
    digest: u32,
    file_digest: u32,
}

impl KeyedRows {
    pub fn by_payer(rows: &[Payment]) -> HashMap<WalletId, Self> {
        let (mut all, mut file_digest) = (HashMap::new(), 0_u32);
        for (row, key) in rows.iter().filter_map(|it| Some((it, it.key.as_ref()?))) {
            let new = || Self { least_key: key.clone(), sum: 0, digest: 0, file_digest: 0 };
            let (payer, digest) = (all.entry(row.from).or_insert_with(new), digest(key, row.to));
            payer.least_key = key.min(&payer.least_key).clone();
            payer.sum += u128::from(row.amount.0);
            payer.digest = payer.digest.wrapping_add(digest);
            file_digest = file_digest.wrapping_add(digest);
        }
        all.values_mut().for_each(|it| it.file_digest = file_digest);
        all
    }

    /// Whether a `hold`, which with its forerunners was for `sum`, has money for rows that these lack.
    /// One that is larger only because an amount was lowered has not.
    pub fn lack_rows_of(&self, hold: &Transfer, sum: u128) -> bool {
        let is_whole = |it: Label| {
            it.file_digest == self.file_digest || it.digest == self.digest && !it.is_mixed
        };
        sum > self.sum && Label::of(hold).is_some_and(|it| !is_whole(it))
    }
}

/// Of a row's key and payee. Those of several rows are added up.
fn digest(key: &Key, payee: WalletId) -> u32 {
    u32::from_le_bytes(keys::start_of(blake3::hash(format!("{key} {payee}").as_bytes()).into()))
}

/// What version 18 wrote in the reference of a hold for a file with keys.
struct Label {
    digest: u32,
    file_digest: u32,
    /// Whether the hold has money of several files.
    is_mixed: bool,
}

impl Label {
    fn of(hold: &Transfer) -> Option<Self> {
        let words = Vec::from_iter(hold.reference()?.as_str().split(' '));
        let ["payroll", kind, _sample, _verb, digests, ..] = words[..] else { return None };
        let number = |range| u32::from_str_radix(digests.get(range)?, 16).ok();
        Some(Self {
            digest: number(6..14)?,
            file_digest: number(20..28)?,
            is_mixed: kind == "rest",
        })
    }
}

impl Plan {
    /// Stops a run that is not recorded if an earlier release has paid one of its due rows from another wallet, or if
    /// nothing tells whose row such a payment was.
    ///
    /// The payees' histories name such wallets. A token that cannot read those tries the wallets that it may pay from.
    pub async fn check_former_payers(
        &self,
        requests: Requests<'_>,
        run: &Run,
        recorded: &Recorded<'_>,
    ) -> Result<Option<Stop>, Error> {
        let mut by_payee = HashMap::<_, Vec<_>>::new();
        for row in self.lines.iter().filter(|it| it.is_due()).map(|it| &it.row) {
            row.payment
                .payee()
                .into_iter()
                .for_each(|it| by_payee.entry(it).or_default().push(row));
        }
        let events = (SEARCH_MAX / by_payee.len().max(1)).clamp(PAYEE_EVENTS.0, PAYEE_EVENTS.1);
        let search = |(payee, rows): (_, Vec<_>)| async move {
            let found = paid_under_keys(requests, payee, &rows, events).await?;
            Ok(found.ok_or(rows))
        };
        let (mut suspects, mut unread) = (Vec::new(), Vec::new());
        for found in requests.each(("checking payees", PAYEES_AT_ONCE), by_payee, search).await? {
            match found {
                Ok(found) => suspects.extend(found),
                Err(rows) => unread.extend(rows),
            }
        }
        let has_keys = run.has_own_keys();
        if !unread.is_empty() {
            let name = Some(&run.id.name).filter(|_| !has_keys);
            let payers = possible_payers(requests, recorded.own_payers(PAYERS_MAX).await?, name);
            let payers = payers.await?;
            let pairs = unread.iter().flat_map(|&row| payers.iter().map(move |&it| (it, row)));
            for (wallet, row) in pairs.take(SEARCH_MAX) {
                suspects.push((TransferId { wallet, key: row.first_key.clone() }, row));
            }
        }

        // The rows' own IDs have been looked up already.
        let known = HashSet::<_>::from_iter(self.lines.iter().map(|it| &it.row.payment.id));
        suspects.retain(|(id, _)| !known.contains(id));
        let hold_of = |(id, row): (TransferId, &RunRow)| {
            let wanted = gist(&row.payment);
            async move {
                let paid = look_up(requests, &id).await?.filter(|it| it.status.reason().is_none());
                // Any firm may use a key such as `1`, whereas a derived one has the payroll's name.
                let is_like =
                    |it: &Transfer| it.kind == wanted.0 && !has_keys || gist(it) == wanted;
                let key = paid
                    .map(|it| it.transfer)
                    .filter(|it| it.run().is_none() && is_like(it))
                    .and_then(|it| it.capture().map(|capture| capture.hold.clone()));
                Ok(key.map(|key| TransferId { wallet: id.wallet, key }))
            }
        };
        let holds = requests.each(("checking", ROWS_AT_ONCE), suspects, hold_of).await?;
        for id in HashSet::<_>::from_iter(holds.into_iter().flatten()) {
            if matches!(Origin::find(requests, &id).await?, Origin::Nobody | Origin::Lost) {
                return Ok(Some(Stop::DiffersFromUnrecorded(id.wallet)));
            }
        }
        Ok(None)
    }
}

/// The transfers among the payee's latest `events` that have the key of one of its `rows`, if the token may read it.
async fn paid_under_keys<'a>(
    requests: Requests<'_>,
    payee: WalletId,
    rows: &[&'a RunRow],
    mut events: usize,
) -> Result<Option<Vec<(TransferId, &'a RunRow)>>, Error> {
    let attempts =
        |&row: &&'a RunRow| (1..=ATTEMPTS).map(move |it| (row.first_key.of_attempt(it), row));
    let by_key = HashMap::<_, _>::from_iter(rows.iter().flat_map(attempts));
    let (mut found, mut from) = (Vec::new(), None);
    while events > 0 {
        let limit = events.min(PAGE_EVENTS);
        // A payroll must not wait for the store, and the keys of forgotten events can no longer be paid.
        let request = Request::RecentHistory { wallet: payee, from, limit: limit as u16 };
        let page =
            requests.patiently(|| requests.client.page_of_history(payee, request.clone())).await;
        let page = match page {
            Ok(page) => page,
            Err(error) => match error.refusal() {
                Some(Refusal::OutOfRange(_)) => return Ok(None),
                // The retention may pass the cursor between two pages.
                Some(Refusal::NotFound | Refusal::Expired | Refusal::Forgotten(..)) => break,
                _ => return Err(without_effect(error)),
            },
        };
        for (_, event) in page.events {
            if let Fact::Transfer { transfer, .. } = event.fact
                && let Some(&row) = by_key.get(&transfer.id.key)
            {
                found.push((transfer.id, row));
            }
        }
        (from, events) = (page.next, if page.next.is_some() { events - limit } else { 0 });
    }
    Ok(Some(found))
}

/// Those of these wallets that are open, and have had a hold for the payroll if it has a `name`.
async fn possible_payers(
    requests: Requests<'_>,
    wallets: Vec<WalletId>,
    name: Option<&Key>,
) -> Result<Vec<WalletId>, Error> {
    let check = |wallet| async move {
        let is_possible = match name {
            Some(name) => look_up(requests, &TransferId { wallet, key: keys::of_hold(name, 1) })
                .await?
                .is_some(),
            None => {
                let balance = requests.patiently(|| requests.client.balance(wallet)).await;
                unless_hidden(balance)?.is_some()
            }
        };
        Ok(is_possible.then_some(wallet))
    };
    let found = requests.each(("finding holds", ROWS_AT_ONCE), wallets, check).await?;
    Ok(found.into_iter().flatten().collect())
}

async fn look_up(requests: Requests<'_>, id: &TransferId) -> Result<Option<Outcome>, Error> {
    unless_hidden(requests.look_up(id).await)
}
