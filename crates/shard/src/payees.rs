//! During a recovery, makes sure that a transfer's payees have been opened before it is debited.
//!
//! A payment that came back would use up an ID which may have been paid before the restore. A wallet is
//! never unopened again, and a "no" decides nothing, so neither reply needs a read index.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use tollgate_ledger::{ShardId, Transfer, WalletId};

use crate::{
    Context,
    commons::Commons,
    peer::{Priority, message::PayeeItem},
    request::PATIENCE,
};

/// When a question that has no reply is asked again. It may have been lost with its link.
const REPEAT_AFTER: Duration = Duration::from_millis(100);

/// What other shards have been asked lately.
#[derive(Default)]
pub(crate) struct Payees(HashMap<WalletId, Question>);

struct Question {
    repeat_at: Instant,
    is_opened: bool,
    answered: Option<Instant>,
}

impl Payees {
    /// Whether all the payees of a transfer that arrived at `since` have been opened, or else a shard that
    /// has yet to say.
    #[cold]
    pub fn are_opened(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        transfer: &Transfer,
        since: Instant,
    ) -> Result<bool, ShardId> {
        let mut verdict = Ok(true);
        for payee in transfer.payees() {
            let Some(peer) = cx.books.remote(payee) else {
                if cx.books.wallet(payee).is_none()
                    && commons.speculation.opening_asset(payee).is_none()
                {
                    return Ok(false);
                }
                continue;
            };
            let fresh = Question { repeat_at: cx.now, is_opened: false, answered: None };
            let question = self.0.entry(payee).or_insert(fresh);
            if question.is_opened {
                continue;
            } else if question.answered > Some(since) {
                return Ok(false);
            } else if question.repeat_at <= cx.now {
                question.repeat_at = cx.now + REPEAT_AFTER;
                commons.peers.get_mut(peer).link.send(
                    cx.now,
                    Priority::Awaited,
                    PayeeItem::Query(payee),
                );
            }
            verdict = Err(peer);
        }
        verdict
    }

    pub fn take_reply(&mut self, now: Instant, payee: WalletId, is_opened: bool) {
        if let Some(question) = self.0.get_mut(&payee).filter(|it| !it.is_opened) {
            *question = Question { repeat_at: now, is_opened, answered: Some(now) };
        }
    }

    pub fn trim(&mut self, now: Instant) {
        self.0.retain(|_, question| now < question.repeat_at + PATIENCE);
        self.0.shrink_to(2 * self.0.len());
    }
}
