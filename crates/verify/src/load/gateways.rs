//! Choosing a gateway for each transfer, as docs/api.md advises any caller to.
//!
//! A transfer goes to the gateway that was last hinted for its shard, if that is one of ours, and
//! otherwise to each in turn. One that fails or falls silent is shunned for a while, and what it
//! owed is sent to another, which the transfer's key makes harmless.

use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{FutureExt, future::join_all};
use tokio::time::sleep;
use tollgate_client::HttpAnswer;
use tollgate_ledger::ShardId;
use tollgate_wire::Hint;

use super::{
    LoadContext,
    pool::{Pool, Unanswered},
};

/// How long a gateway may answer nothing at all while it owes something. One slow answer proves
/// nothing: a safe transfer rightly waits for as long as its payee's shard is down.
const SILENCE_MAX: Duration = Duration::from_millis(200);
const SHUN_TIME: Duration = Duration::from_secs(2);

/// One lane's gateways.
pub struct Gateways {
    pools: Vec<Arc<Pool>>,
    follows_hints: bool,
    choice: Mutex<Choice>,
}

/// An answer, which may be to a second sending.
pub struct Answered {
    pub answer: HttpAnswer,
    /// Whether a gateway that did not answer may have passed the transfer on.
    pub is_resend: bool,
}

impl Gateways {
    pub fn new(context: &LoadContext) -> Result<Self> {
        let pools = context.gateways.iter().map(|url| Pool::new(url, context).map(Arc::new));
        Ok(Self {
            pools: pools.collect::<Result<_>>()?,
            follows_hints: context.follows_hints,
            choice: Choice::new(context.shards(), context.gateways.len()).into(),
        })
    }

    /// Opens the connections that a load starts with.
    pub async fn connect(&self) {
        join_all(self.pools.iter().map(Pool::fill)).await;
    }

    /// Sends a request about a wallet on `shard`: a POST of `json`, or else a GET. Calls `on_resend`
    /// before a second sending, if the first may have had an effect.
    pub async fn request(
        &self,
        shard: ShardId,
        path: &str,
        json: Option<&str>,
        on_resend: impl FnOnce(),
    ) -> Result<Answered, Unanswered> {
        let first = self.choice().pick(shard, Instant::now());
        let mut first_answer = pin!(self.ask(first, path, json).fuse());
        let was_sent = tokio::select! {
            biased;
            answer = &mut first_answer => match answer {
                Ok(answer) => return Ok(Answered { answer, is_resend: false }),
                Err(why) if self.pools.len() == 1 || why == Unanswered::Shed => return Err(why),
                Err(why) => why == Unanswered::Lost,
            },
            () = self.silence(first), if self.pools.len() > 1 => true,
        };
        if was_sent {
            on_resend();
        }
        let second = self.choice().instead_of(first, Instant::now());
        // The first may only have been slow, and the second be the one that hangs.
        let answer = tokio::select! {
            biased;
            // Boxed, so that a request that is sent once does not carry the room for it.
            answer = Box::pin(self.ask(second, path, json)) => answer,
            Ok(answer) = first_answer => Ok(answer),
        };
        match answer {
            Ok(answer) => Ok(Answered { answer, is_resend: was_sent }),
            Err(why) => Err(if was_sent { Unanswered::Lost } else { why }),
        }
    }

    async fn ask(
        &self,
        gateway: usize,
        path: &str,
        json: Option<&str>,
    ) -> Result<HttpAnswer, Unanswered> {
        let answer = self.pools[gateway].ask(path, json.map(String::from)).await?;
        let mut choice = self.choice();
        choice.answers[gateway] += 1;
        if self.follows_hints
            && let Some(Hint { gateway, shard, .. }) = answer.hint()
            && let Some(hinted) = choice.hinted.get_mut(usize::from(shard))
        {
            *hinted = self.pools.iter().position(|pool| pool.address == gateway);
        }
        Ok(answer)
    }

    async fn silence(&self, gateway: usize) {
        let answers = || self.choice().answers[gateway];
        loop {
            let before = answers();
            sleep(SILENCE_MAX).await;
            if answers() == before {
                return;
            }
        }
    }

    fn choice(&self) -> MutexGuard<'_, Choice> {
        self.choice.lock().expect("nothing panics with it")
    }
}

struct Choice {
    /// By shard.
    hinted: Vec<Option<usize>>,
    /// By gateway.
    answers: Vec<u64>,
    shunned_until: Vec<Option<Instant>>,
    turn: usize,
}

impl Choice {
    fn new(shards: u16, gateways: usize) -> Self {
        Self {
            hinted: vec![None; shards.into()],
            answers: vec![0; gateways],
            shunned_until: vec![None; gateways],
            turn: 0,
        }
    }

    fn pick(&mut self, shard: ShardId, now: Instant) -> usize {
        let hinted = self.hinted[usize::from(shard)].filter(|&it| self.is_trusted(it, now));
        hinted.unwrap_or_else(|| self.next(now))
    }

    fn instead_of(&mut self, failed: usize, now: Instant) -> usize {
        self.shunned_until[failed] = Some(now + SHUN_TIME);
        let next = self.next(now);
        if next == failed { self.next(now) } else { next }
    }

    /// The next in turn that is trusted, or if none is, the next of all.
    fn next(&mut self, now: Instant) -> usize {
        let count = self.answers.len();
        let mut turns = (1..=count).map(|step| (self.turn + step) % count);
        self.turn = turns.find(|&it| self.is_trusted(it, now)).unwrap_or((self.turn + 1) % count);
        self.turn
    }

    fn is_trusted(&self, gateway: usize, now: Instant) -> bool {
        self.shunned_until[gateway].is_none_or(|until| until <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resend_goes_to_another_gateway_although_all_are_shunned() {
        let (mut choice, now) = (Choice::new(1, 3), Instant::now());
        for failed in [0, 1, 2, 1, 1, 1] {
            assert_ne!(choice.instead_of(failed, now), failed);
        }
    }
}
