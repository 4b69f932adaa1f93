//! Which runs have one name in one payer's wallet.
//!
//! A run claims its place there before it holds any money or records any row. It does so by using up a key, which
//! only one run can. The first hold under the name gives its run the name as its [stem](keys). Every later run
//! takes another stem, and signs the name's *list*: numbered keys, each cancelled with the label of one run.
//! So no two runs share a key, and each finds all the others.
//!
//! A disaster can take a claim and leave its run's payments. The recovery then signs the list for that run. Its stem may
//! go to another, which does no harm, since each payment [says whose it is](super::origin). A run also signs the list
//! of a payer whose rows were paid without a hold there.

use std::collections::{BTreeSet, HashSet};

use tollgate_ledger::{
    Fit, Key, Reason, Recovered, RunId, Step, Transfer, TransferId, VERSION_20, WalletId,
};
use tollgate_wire::{Reply, Request};

use super::{
    holds::{Holds, Series},
    keys,
    origin::{is_recovered, is_settled, recovered_label, run_of},
    requests::{ROWS_AT_ONCE, Requests, invalid, unless_hidden},
};
use crate::{Client, Error};

/// A run that has claimed a place in a wallet.
#[derive(Clone)]
pub struct Claimant {
    pub run: RunId,
    /// Whether it is known to have paid from that wallet.
    pub has_paid: bool,
    /// Whether this claim is only for rows that another payer or some program has paid.
    pub is_settled: bool,
}

/// Cancels a `hold` unless its key is used. Gives the run that then has the key.
pub async fn claim(requests: Requests<'_>, hold: Transfer) -> Result<Option<RunId>, Error> {
    let shard = requests.client.shard_of(hold.id.wallet);
    // A cluster that is recovering rejects nothing by itself.
    let request = if is_recovered(&hold) {
        let parts = vec![(hold.clone(), Step::Rejected(Reason::Cancelled))];
        Request::Recover(vec![(Recovered::Decided(parts, None), true)])
    } else {
        Request::Cancel(hold.clone())
    };
    let reply = requests.patiently(|| requests.client.insist(shard, request.clone())).await?;
    let found = requests.look_up(&hold.id).await?;
    if let (Reply::Recovery(recovery), None) = (reply, &found)
        && let [Fit::Refused(why)] = &recovery.fits[..]
    {
        return Err(invalid(why.clone()));
    }
    Ok(found.and_then(|it| run_of(&it.transfer)))
}

/// The run in each used place of a name's list. Somebody else may have used the key of a place.
async fn read_list(
    requests: Requests<'_>,
    (wallet, name): (WalletId, &Key),
) -> Result<Vec<Option<Claimant>>, Error> {
    let read = |nth| async move {
        let id = TransferId { wallet, key: keys::of_namesake(name, nth) };
        let Some(found) = unless_hidden(requests.look_up(&id).await)? else { return Ok(None) };
        let is_settled = is_settled(&found.transfer);
        let has_paid = is_settled || is_recovered(&found.transfer);
        Ok(Some((nth, run_of(&found.transfer).map(|run| Claimant { run, has_paid, is_settled }))))
    };
    let mut list = Vec::new();
    loop {
        let places = list.len() + 1..=2 * list.len() + 1;
        let found = requests.each(("finding holds", ROWS_AT_ONCE), places.clone(), read).await?;
        let mut found = Vec::from_iter(found.into_iter().flatten());
        found.sort_unstable_by_key(|(nth, _)| *nth);
        // A place that was read too early to be seen ends the list.
        let unbroken = found.into_iter().zip(places.clone());
        list.extend(unbroken.map_while(|((nth, run), place)| (nth == place).then_some(run)));
        if list.len() < *places.end() {
            return Ok(list);
        }
    }
}

/// Puts a `run` on its name's list unless it is there, and known to have paid if it `has_paid`. `hold` makes a hold
/// of that run with a given key.
pub async fn sign(
    requests: Requests<'_>,
    (wallet, run): (WalletId, &RunId),
    has_paid: bool,
    hold: impl Fn(Key) -> Transfer,
) -> Result<(), Error> {
    loop {
        let list = read_list(requests, (wallet, &run.name)).await?;
        if list.iter().flatten().any(|it| it.run == *run && it.has_paid >= has_paid) {
            return Ok(());
        }
        let next = hold(keys::of_namesake(&run.name, list.len() + 1));
        if claim(requests, next).await?.as_ref() == Some(run) {
            return Ok(());
        }
    }
}

/// The runs with this name that have paid from a wallet, or are holding money there. Some may come several times.
pub async fn begun(
    requests: Requests<'_>,
    (wallet, name): (WalletId, &Key),
) -> Result<Vec<Claimant>, Error> {
    let mut first = Series::default();
    first.read(requests, (wallet, name), &RunId { owner: None, name: name.clone() }).await?;
    let find = |listed: Claimant| async move {
        if listed.has_paid && !listed.is_settled {
            return Ok(vec![listed]);
        }
        let stem = (wallet, keys::next_stem(name, listed.run.owner));
        let mut begun = Series::find(requests, stem, &listed.run).await?.0.begun;
        begun.extend(listed.is_settled.then_some(listed));
        Ok(begun)
    };
    let listed = read_list(requests, (wallet, name)).await?.into_iter().flatten();
    let later = requests.each(("finding holds", ROWS_AT_ONCE), listed, find).await?;
    let all = first.begun.into_iter().chain(later.into_iter().flatten());
    Ok(all.filter(|it| it.run.name == *name).collect())
}

impl Client {
    /// During a recovery, lets later runs find these `owners`' runs, which have paid from `payer` under one `name`.
    pub async fn recover_claims(
        &self,
        (payer, name): (WalletId, &Key),
        owners: BTreeSet<Option<WalletId>>,
    ) -> Result<(), Error> {
        let requests = Requests { client: self, observer: &() };
        let paid = begun(requests, (payer, name)).await?.into_iter().filter(|it| it.has_paid);
        let found = HashSet::<_>::from_iter(paid.map(|it| it.run.owner));
        for owner in owners.into_iter().filter(|it| !found.contains(it)) {
            let run = RunId { owner, name: name.clone() };
            let label = recovered_label(&run);
            Holds::new(payer, run, label).sign_as_paid(requests, VERSION_20).await?;
        }
        Ok(())
    }
}
