//! Pages of a wallet's history.
//!
//! Each event is a read from the archive, perhaps from its disk, so a page is gathered over several
//! steps. It starts from the wallet's newest event at its barrier, and events never change, so the
//! answer is the one that would have been given then.

use std::collections::VecDeque;

use tollgate_ledger::{Event, WalletId};
use tollgate_wire::{Refusal, Reply};

use crate::{Caller, Context};

/// The most pages that are being gathered.
const WALKS_MAX: usize = 1_024;
/// The most events that are read in one step, for all of them.
const STEP_EVENTS: usize = 32;

#[derive(Default)]
pub(super) struct Histories {
    walks: VecDeque<Walk>,
}

/// A walk back through one wallet's events, as far as they are kept.
struct Walk {
    caller: Caller,
    wallet: WalletId,
    limit: usize,
    next: u64,
    events: Vec<(u64, Event)>,
}

impl Histories {
    pub fn begin(
        &mut self,
        cx: &Context,
        (caller, wallet): (Caller, WalletId),
        from: Option<u64>,
        limit: u16,
    ) -> Result<(), Refusal> {
        let newest = cx.books.wallet(wallet).ok_or(Refusal::NotFound)?.last_event;
        let forgotten = cx.books.horizon().forgotten();
        match from {
            Some(from) if (1..=forgotten).contains(&from) => Err(Refusal::Forgotten(forgotten)),
            Some(from) if from > newest => Err(strange_cursor()),
            _ if self.walks.len() >= WALKS_MAX => Err(Refusal::Overloaded),
            _ => {
                let (next, limit) = (from.unwrap_or(newest), limit.into());
                self.walks.push_back(Walk { caller, wallet, limit, next, events: Vec::new() });
                Ok(())
            }
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.walks.is_empty()
    }

    pub fn poll(&mut self, cx: &mut Context) {
        for _ in 0..STEP_EVENTS {
            let Some(walk) = self.walks.front_mut() else { return };
            if let Some(result) = walk.step(cx).transpose() {
                cx.out.answer(walk.caller, result);
                self.walks.pop_front();
            }
        }
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.walks.into_iter().map(|walk| walk.caller)
    }
}

impl Walk {
    /// Reads one more event, or gives the page.
    fn step(&mut self, cx: &Context) -> Result<Option<Reply>, Refusal> {
        let next = Some(self.next).filter(|&next| next > cx.books.horizon().forgotten());
        if next.is_none() || self.events.len() >= self.limit {
            return Ok(Some(Reply::History { events: std::mem::take(&mut self.events), next }));
        }
        let event = cx.archive.read(self.next, 1).pop().ok_or_else(strange_cursor)?;
        let earlier = event.earlier(self.wallet).ok_or_else(strange_cursor)?;
        self.events.push((std::mem::replace(&mut self.next, earlier), event));
        Ok(None)
    }
}

fn strange_cursor() -> Refusal {
    Refusal::Invalid("that cursor is not from this wallet's history".into())
}
