//! Which runs have one name in one payer's wallet.
//!
//! A run claims its place there before it holds any money or records any row. It does so by using up a key, which
//! only one run can. The first hold under the name gives its run the name as its [stem](keys). Every later run
//! takes another stem, and signs the name's *list*: numbered keys, each cancelled with the label of one run.
//! So no two runs share a key, and each finds all the others.

use tollgate_ledger::{Key, RunId, Transfer, TransferId, WalletId};
use tollgate_wire::Request;

use super::{
    holds::run_of,
    keys,
    requests::{ROWS_AT_ONCE, Requests, unless_hidden},
};
use crate::Error;

/// Cancels a `hold` unless its key is used. Gives the run that then has the key.
pub async fn claim(requests: Requests<'_>, hold: Transfer) -> Result<Option<RunId>, Error> {
    let shard = requests.client.shard_of(hold.id.wallet);
    requests.patiently(|| requests.client.insist(shard, Request::Cancel(hold.clone()))).await?;
    Ok(requests.look_up(&hold.id).await?.and_then(|it| run_of(&it.transfer)))
}

/// The run in each used place of a name's list. Somebody else may have used the key of a place.
pub async fn read_list(
    requests: Requests<'_>,
    (wallet, name): (WalletId, &Key),
) -> Result<Vec<Option<RunId>>, Error> {
    let read = |nth| async move {
        let id = TransferId { wallet, key: keys::of_namesake(name, nth) };
        Ok(unless_hidden(requests.look_up(&id).await)?.map(|it| (nth, run_of(&it.transfer))))
    };
    let mut list = Vec::new();
    loop {
        let places = list.len() + 1..=2 * list.len() + 1;
        let mut found =
            requests.each(("finding holds", ROWS_AT_ONCE), places.clone(), read).await?;
        found.retain(Option::is_some);
        found.sort_unstable();
        // A place that was read too early to be seen ends the list.
        let unbroken = found.into_iter().flatten().zip(places.clone());
        list.extend(unbroken.map_while(|((nth, run), place)| (nth == place).then_some(run)));
        if list.len() < *places.end() {
            return Ok(list);
        }
    }
}

/// Puts a `run` on its name's list unless it is there. `hold` makes a hold of that run with a given key.
pub async fn sign(
    requests: Requests<'_>,
    (wallet, run): (WalletId, &RunId),
    hold: impl Fn(Key) -> Transfer,
) -> Result<(), Error> {
    loop {
        let list = read_list(requests, (wallet, &run.name)).await?;
        if list.iter().flatten().any(|it| it == run) {
            return Ok(());
        }
        let next = hold(keys::of_namesake(&run.name, list.len() + 1));
        if claim(requests, next).await?.as_ref() == Some(run) {
            return Ok(());
        }
    }
}
