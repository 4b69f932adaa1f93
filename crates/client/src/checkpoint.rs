//! Taking a checkpoint, or reading one: every shard's cut under one number.

use std::{fmt, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tollgate_ledger::{Cut, ShardId, Torn, Totals};
use tollgate_wire::{PendingCut, Refusal, ReplicaStatus, Reply, Request};

use crate::{Backing, Client, Error, ErrorKind, admin::into_status};

/// How many numbers are tried when other checkpoints keep overtaking ours, or leaders keep changing.
const TRIES_MAX: usize = 8;
/// While a shard adds up its books, it is asked this often whether it is still there.
const WATCH_GAP: Duration = Duration::from_secs(1);
/// How long one request waits for the sums. Each has a place at the leader until they are ready.
const SUMS_WAIT: Duration = Duration::from_secs(60);

/// The whole cluster at one consistent cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// Its number.
    pub number: u64,
    /// Each shard's side of it, in the order of shards.
    pub cuts: Vec<Cut>,
    /// The pending value, and what stood behind it. Only leaders know that, so it is missing if any
    /// shard has changed its leader since the cut.
    pub backing: Option<Backing>,
}

impl Checkpoint {
    /// Puts together every shard's reply, given in the order of shards.
    pub fn new(number: u64, replies: Vec<(Cut, Option<PendingCut>)>) -> Self {
        let (cuts, pending): (Vec<_>, Vec<_>) = replies.into_iter().unzip();
        let pending: Option<Vec<_>> = pending.into_iter().collect();
        Self { number, backing: pending.map(|pending| Backing::of(&cuts, &pending)), cuts }
    }

    /// Whether the money adds up, and no pending value is known to be both unbacked and overdue.
    pub fn is_balanced(&self) -> bool {
        self.totals().is_ok_and(|totals| totals.is_balanced())
            && self.backing.as_ref().is_none_or(|backing| backing.overdue.is_empty())
    }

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
    ///
    /// It waits for as long as the shards take to add up their books. The deadline bounds only their silence.
    pub async fn take_checkpoint(&self) -> Result<Checkpoint, Missing> {
        self.take_checkpoint_telling(|_| {}).await
    }

    /// Does what [`Self::take_checkpoint`] does, and calls `announce` with each number before it asks for that cut.
    pub async fn take_checkpoint_telling(
        &self,
        announce: impl Fn(u64),
    ) -> Result<Checkpoint, Missing> {
        let (number, replies) = self.cut_anew(&announce).await?;
        Ok(Checkpoint::new(number, replies))
    }

    /// The same, but if a shard changes its leader meanwhile, it cuts another.
    pub(crate) async fn take_checkpoint_with_backing(
        &self,
    ) -> Result<(Checkpoint, Backing), Missing> {
        let mut changed = Vec::new();
        for _ in 0..TRIES_MAX {
            let (number, replies) = self.cut_anew(&|_| {}).await?;
            changed = (0..).zip(&replies).filter(|(_, it)| it.1.is_none()).map(|it| it.0).collect();
            let checkpoint = Checkpoint::new(number, replies);
            if let Some(backing) = checkpoint.backing.clone() {
                return Ok((checkpoint, backing));
            }
        }
        // Every shard has answered each time. Later checkpoints, too, make a leader forget its part.
        let error = Error::unknown(ErrorKind::Refused(Refusal::Overloaded));
        Err(Missing(changed.into_iter().map(|shard| (shard, error.clone())).collect()))
    }

    async fn cut_anew(
        &self,
        announce: &impl Fn(u64),
    ) -> Result<(u64, Vec<(Cut, Option<PendingCut>)>), Missing> {
        self.across_doublings(|client| async move { client.cut_each(announce).await }).await
    }

    async fn cut_each(
        &self,
        announce: &impl Fn(u64),
    ) -> Result<(u64, Vec<(Cut, Option<PendingCut>)>), Missing> {
        // A deposed leader would name a number that its successor has cut long ago. A read finds
        // the true ones, and those are then asked.
        self.gather(Request::Balances(Vec::new()), Ok).await?;
        let mut tries = 0;
        loop {
            let next = self.leaders().await?.iter().map(|each| each.checkpoint + 1).max();
            let number = next.expect("a cluster has shards");
            announce(number);
            let cut = async |shard| {
                let first = tokio::select! {
                    biased;
                    reply = self.await_sums(shard, number) => reply?,
                    error = self.watch_cut(shard, number) => return Err(error),
                };
                self.whole_cut(shard, number, first).await
            };
            tries += 1;
            match all_or_none(join_all((0..self.shard_count()).map(cut)).await) {
                Err(missing) if missing.was_overtaken() && tries < TRIES_MAX => {}
                cuts => return cuts.map(|cuts| (number, cuts)),
            }
        }
    }

    async fn await_sums(&self, shard: ShardId, number: u64) -> Result<Reply, Error> {
        let patient = self.with_deadline(SUMS_WAIT);
        loop {
            match patient.insist(shard, Request::Checkpoint(number)).await {
                Err(Error { kind: ErrorKind::Deadline, .. }) => {}
                result => return result,
            }
        }
    }

    /// Returns only if the shard falls silent, or has not made the cut by the deadline.
    async fn watch_cut(&self, shard: ShardId, number: u64) -> Error {
        let began = Instant::now();
        loop {
            sleep(WATCH_GAP.min(self.deadline())).await;
            match self.insist(shard, Request::Status).await.and_then(into_status) {
                Ok(status) if status.checkpoint >= number || began.elapsed() < self.deadline() => {}
                Ok(_) => return Error::unknown(ErrorKind::Deadline),
                Err(error) => return error,
            }
        }
    }

    /// Takes a shard's reply to [`Request::Checkpoint`], and fetches the channels that it lacks.
    pub async fn whole_cut(
        &self,
        shard: ShardId,
        checkpoint: u64,
        first: Reply,
    ) -> Result<(Cut, Option<PendingCut>), Error> {
        let unpack = |reply| match reply {
            Reply::Cut(cut, pending) if cut.number == checkpoint && !cut.channels.is_empty() => {
                Ok((*cut, pending.map(|it| *it)))
            }
            _ => Err(Error::wrong_reply()),
        };
        let (mut cut, mut pending) = unpack(first)?;
        while cut.channels.len() < self.shard_count().into() {
            let request = Request::CutFrom { checkpoint, from: cut.channels.len() as ShardId };
            let (part, more) = unpack(self.insist(shard, request).await?)?;
            cut.channels.extend(part.channels);
            // A new leader has the same cut, but not the rest of the lots and debits.
            pending = pending.zip(more).map(|(mut pending, more)| {
                pending.lots.extend(more.lots);
                pending.debits.extend(more.debits);
                pending
            });
        }
        Ok((cut, pending))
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
        all_or_none(self.ask_all(request).await.into_iter().map(|reply| reply.and_then(&unpack)))
    }
}

/// Takes a result for each shard, in their order.
fn all_or_none<T>(results: impl IntoIterator<Item = Result<T, Error>>) -> Result<Vec<T>, Missing> {
    let (mut answers, mut missing) = (Vec::new(), Vec::new());
    for (shard, result) in (0..).zip(results) {
        match result {
            Ok(answer) => answers.push(answer),
            Err(error) => missing.push((shard, error)),
        }
    }
    if missing.is_empty() { Ok(answers) } else { Err(Missing(missing)) }
}
