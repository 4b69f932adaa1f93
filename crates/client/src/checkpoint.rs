//! Taking a checkpoint, or reading one: every shard's cut under one number.

use std::fmt;

use tollgate_ledger::{Cut, ShardId, Torn, Totals};
use tollgate_wire::{Refusal, ReplicaStatus, Reply, Request};

use crate::{Client, Error, admin::into_status};

/// How many numbers are tried when other checkpoints keep overtaking ours.
const TRIES_MAX: usize = 8;

/// The whole cluster at one consistent cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// Its number.
    pub number: u64,
    /// Each shard's side of it, in the order of shards.
    pub cuts: Vec<Cut>,
}

impl Checkpoint {
    /// The sums of its real balances and receipts.
    pub fn totals(&self) -> Result<Totals, Torn> {
        Totals::of(&self.cuts)
    }

    /// When the last shard cut it, in Unix time.
    pub fn at_ms(&self) -> u64 {
        self.cuts.iter().map(|cut| cut.at_ms).max().unwrap_or(0)
    }
}

/// The shards that gave no answer, and why. Never empty.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Missing(pub Vec<(ShardId, Error)>);

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0[..] {
            [] => Ok(()),
            [(shard, error)] => write!(f, "shard {shard}: {error}"),
            [(shard, error), rest @ ..] => {
                write!(f, "shard {shard} and {} more: {error}", rest.len())
            }
        }
    }
}

impl Missing {
    fn was_overtaken(&self) -> bool {
        self.0.iter().all(|(_, error)| matches!(error.refusal(), Some(Refusal::CheckpointGone(_))))
    }
}

impl Client {
    /// Cuts a new checkpoint, which holds everything that was committed before this call.
    pub async fn take_checkpoint(&self) -> Result<Checkpoint, Missing> {
        // A deposed leader would name a number that its successor has cut long ago. A read finds
        // the true ones, and those are then asked.
        self.gather(Request::Balances(Vec::new()), Ok).await?;
        let mut tries = 0;
        loop {
            let next = self.leaders().await?.iter().map(|each| each.checkpoint + 1).max();
            let number = next.expect("a cluster has shards");
            let cuts = self.gather(Request::Checkpoint(number), move |reply| match reply {
                Reply::Cut(cut) if cut.number == number => Ok(*cut),
                _ => Err(Error::wrong_reply()),
            });
            tries += 1;
            match cuts.await {
                Err(missing) if missing.was_overtaken() && tries < TRIES_MAX => {}
                cuts => return cuts.map(|cuts| Checkpoint { number, cuts }),
            }
        }
    }

    /// What each shard's leader says about itself, in the order of shards.
    pub async fn leaders(&self) -> Result<Vec<ReplicaStatus>, Missing> {
        self.gather(Request::Status, into_status).await
    }

    /// Asks every shard, and gives all of the answers or none.
    pub(crate) async fn gather<T>(
        &self,
        request: Request,
        unpack: impl Fn(Reply) -> Result<T, Error>,
    ) -> Result<Vec<T>, Missing> {
        let (mut answers, mut missing) = (Vec::new(), Vec::new());
        for (shard, reply) in (0..).zip(self.ask_all(request).await) {
            match reply.and_then(&unpack) {
                Ok(answer) => answers.push(answer),
                Err(error) => missing.push((shard, error)),
            }
        }
        if missing.is_empty() { Ok(answers) } else { Err(Missing(missing)) }
    }
}
