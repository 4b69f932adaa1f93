//! A payer's earlier payments and holds, which show what no key of the file leads to.

use std::{
    collections::{HashMap, HashSet},
    pin::pin,
};

use anyhow::Result;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tollgate_client::{Client, Error};
use tollgate_ledger::{Fact, Key, Period, Step, Tier, Transfer, TransferId, WalletId};
use tollgate_wire::{Order, Refusal, Statement, StatementQuery};

use super::{
    history::EVENTS_PER_ROW_MAX,
    label::Label,
    old_holds::active_holds,
    patiently,
    survey::{refusal, without_effect},
};
use crate::output::note;

/// How many of a payer's events are always read, besides some for each row.
pub const LATEST_EVENTS: usize = 250_000;
/// How many payees' histories are read at once.
const PAYEES_AT_ONCE: usize = 4;

/// The payees whose payments are looked for.
type Sought = HashSet<WalletId>;

#[derive(Clone, Default)]
pub struct Recent {
    /// The payments that were sought and have not come back. Each payee's newest is first.
    pub payments: Vec<Transfer>,
    /// The holds of payrolls, and those of them that are active, newest first.
    pub labels: HashMap<Key, Label>,
    pub active: Vec<Key>,
    /// Every hold that a payroll has asked for, even if it was not granted, newest first.
    pub asked: Vec<(Key, Label)>,
    /// The number of the latest event that was read.
    pub last_event: u64,
    /// Those whose refund or release has been read, but not yet their beginning.
    ended: HashSet<Key>,
}

impl Recent {
    /// Reads the payer's latest events. With `seeks_all` it finds every older payment and active hold too.
    pub async fn read(
        client: &Client,
        payer: WalletId,
        sought: &Sought,
        rows: usize,
        seeks_all: bool,
    ) -> Result<Self> {
        let (mut latest, mut pages) = (Self::default(), pin!(history(client, payer)));
        let events = LATEST_EVENTS + EVENTS_PER_ROW_MAX * rows;
        if latest.read_on(&mut pages, payer, sought, events).await? || !seeks_all {
            return Ok(latest);
        }
        note(format_args!(
            "searching the older payments of wallet {payer}, which --pay-ambiguous skips"
        ));
        for (key, label) in active_holds(client, payer).await? {
            if latest.labels.insert(key.clone(), label.clone()).is_none() {
                latest.active.push(key.clone());
                latest.asked.push((key, label));
            }
        }
        // A payment is in the histories of both its sides, and either may have billions of events.
        let mut all = latest.clone();
        let payers_side = async {
            let count = all.payments.len();
            while !all.read_on(&mut pages, payer, sought, LATEST_EVENTS).await? {
                // Only captures can be a payroll's, and the others might fill the memory.
                all.payments.extract_if(count.., |it| it.capture().is_none()).for_each(drop);
            }
            Ok(all)
        };
        tokio::select! {
            Ok(()) = latest.ask_payees(client, payer, sought) => Ok(latest),
            all = payers_side => all,
        }
    }

    /// The same for a wallet outside the file. None if the token cannot read it.
    pub async fn read_if_allowed(
        client: &Client,
        wallet: WalletId,
        sought: &Sought,
    ) -> Result<Option<Self>> {
        match Self::read(client, wallet, sought, 0, !sought.is_empty()).await {
            Err(error) if matches!(refusal(&error), Some(Refusal::OutOfRange(_))) => Ok(None),
            recent => recent.map(Some),
        }
    }

    /// Reads about so many more of the payer's events. Says whether they were the last.
    async fn read_on(
        &mut self,
        pages: &mut (impl Stream<Item = Result<Statement, Error>> + Unpin),
        payer: WalletId,
        sought: &Sought,
        mut events_left: usize,
    ) -> Result<bool> {
        while events_left > 0 {
            let Some(page) = pages.try_next().await.map_err(without_effect)? else {
                return Ok(true);
            };
            events_left = events_left.saturating_sub(page.lines.len());
            for line in page.lines {
                self.last_event = self.last_event.max(line.number);
                let Fact::Transfer { transfer, step, .. } = line.event.fact else { continue };
                if transfer.id.wallet != payer || transfer.leg().is_some() {
                    continue;
                }
                let (key, label) = (transfer.id.key.clone(), Label::of(&transfer));
                if !matches!(step, Step::Released(_)) {
                    self.asked.extend(label.clone().map(|it| (key.clone(), it)));
                }
                match step {
                    Step::Refunded(_) | Step::Released(_) => _ = self.ended.insert(key),
                    Step::Completed | Step::Debited(_) | Step::Held(_) => {
                        let stands = !self.ended.remove(&key);
                        if let Some(label) = label {
                            if self.labels.insert(key.clone(), label).is_none() && stands {
                                self.active.push(key);
                            }
                        } else if stands && is_sought(&transfer, sought) {
                            self.payments.push(transfer);
                        }
                    }
                    _ => {}
                }
            }
        }
        Ok(false)
    }

    /// Finds the older payments in their payees' histories. It fails if the token cannot read one.
    async fn ask_payees(
        &mut self,
        client: &Client,
        payer: WalletId,
        sought: &Sought,
    ) -> Result<()> {
        let received = async |payee| {
            let (mut pages, mut found) = (pin!(history(client, payee)), Vec::new());
            while let Some(page) = pages.try_next().await? {
                for line in page.lines {
                    if let Fact::Transfer {
                        transfer, step: Step::Completed | Step::Credited, ..
                    } = line.event.fact
                        && transfer.id.wallet == payer
                        && transfer.capture().is_some()
                        && is_sought(&transfer, sought)
                    {
                        found.push(transfer);
                    }
                }
            }
            Ok::<_, Error>(found)
        };
        let reads = stream::iter(sought).map(|&it| received(it)).buffer_unordered(PAYEES_AT_ONCE);
        let mut older: Vec<Transfer> = reads.try_concat().await?;
        let known = HashSet::<_>::from_iter(self.payments.iter().map(|it| &it.id.key));
        older.retain(|it| !known.contains(&it.id.key));

        let holds =
            HashSet::<_>::from_iter(older.iter().filter_map(|it| Some(&it.capture()?.hold)));
        for key in holds {
            let id = TransferId { wallet: payer, key: key.clone() };
            match patiently(client, async || client.lookup(id.clone(), None, Tier::Fast).await)
                .await
            {
                Ok(hold) => self.labels.extend(Label::of(&hold.transfer).map(|it| (id.key, it))),
                Err(error) if error.refusal() == Some(&Refusal::Expired) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.payments.extend(older);
        Ok(())
    }
}

/// A wallet's events, newest first, if it was ever opened. They end early if the shard forgets the rest
/// meanwhile.
pub fn history(client: &Client, wallet: WalletId) -> impl Stream<Item = Result<Statement, Error>> {
    history_by(client, wallet, u16::MAX)
}

/// The same in pages of at most `limit` events.
pub fn history_by(
    client: &Client,
    wallet: WalletId,
    limit: u16,
) -> impl Stream<Item = Result<Statement, Error>> {
    let all = StatementQuery::new(wallet, Period { from_ms: None, to_ms: None }, Order::Newest);
    until_forgotten(client.statement_pages(StatementQuery { limit, ..all }))
}

fn until_forgotten<T>(
    pages: impl Stream<Item = Result<T, Error>>,
) -> impl Stream<Item = Result<T, Error>> {
    pages.take_while(|page| {
        let refusal = page.as_ref().err().and_then(Error::refusal);
        std::future::ready(!matches!(
            refusal,
            Some(Refusal::Forgotten(..) | Refusal::ForgottenTime | Refusal::NotFound)
        ))
    })
}

fn is_sought(transfer: &Transfer, sought: &Sought) -> bool {
    transfer.leg().is_none() && transfer.payee().is_some_and(|payee| sought.contains(&payee))
}

#[cfg(test)]
mod tests {
    use tollgate_client::{Effect, ErrorKind};

    use super::*;

    #[tokio::test]
    async fn a_history_that_is_forgotten_meanwhile_has_only_ended() {
        let read = |end: Refusal| {
            until_forgotten(stream::iter([
                Ok(1),
                Err(Error { kind: ErrorKind::Refused(end), effect: Effect::None }),
            ]))
            .try_collect::<Vec<_>>()
        };
        assert_eq!(read(Refusal::Forgotten(9, 1, 0)).await.unwrap(), [1]);
        assert!(read(Refusal::Unauthenticated).await.is_err());
    }
}
