//! Asks the running cluster how the payments in a backup's escrow have ended.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_client::Client;
use tollgate_ledger::{Receipt, Status, Tier};

/// How long all the payments together may take to leave escrow, and how long one lookup may take.
const PATIENCE: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub(crate) struct Ends {
    client: Client,
    deadline: Instant,
}

impl Ends {
    pub fn new(client: &Client) -> Self {
        Self { client: client.with_deadline(PATIENCE), deadline: Instant::now() + PATIENCE }
    }

    /// How a payment or a leg has ended, if the cluster tells that soon.
    pub async fn of(&self, receipt: &Receipt) -> Option<Status> {
        let part = receipt.transfer.part_id();
        loop {
            // A safe lookup would wait for the other legs of a split.
            let whole = self.client.lookup(part.transfer.clone(), None, Tier::Fast).await;
            let status = whole.ok().and_then(|it| it.into_part(part.leg)).map(|it| it.status);
            let end = status.filter(Status::is_terminal);
            if end.is_some() || Instant::now() >= self.deadline {
                return end;
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// How many of one channel's receipts are known to have arrived. They arrive in order, and mostly all or none has.
    pub async fn arrived(&self, receipts: &[Receipt]) -> usize {
        let (mut least, mut most) = (0, receipts.len());
        while least < most {
            let probe = match least {
                _ if most == receipts.len() => most - 1,
                0 => 0,
                _ => least.midpoint(most),
            };
            match self.of(&receipts[probe]).await {
                Some(_) => least = probe + 1,
                None => most = probe,
            }
        }
        least
    }
}
