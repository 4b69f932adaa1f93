//! An index of the *late* events: those that the shelf lacks, about IDs that the archive's index drops by date.
//!
//! Yesterday's refund of last year's payment is one, and to miss it would allow another. A leader finds them
//! by reading all events that follow its shelf.

use std::{collections::HashMap, ops::ControlFlow};

use anyhow::Result;
use tollgate_ledger::{Shelf, Topic, TransferId};
use tollgate_replica::Fetched;

use super::Events;

#[derive(Default)]
pub struct Late {
    after: u64,
    through: u64,
    /// It has the IDs that are dated before this.
    before_ms: u64,
    numbers: HashMap<(TransferId, Option<u8>), Vec<u64>>,
}

impl Late {
    /// Reads on to the last event, for all IDs that are dated before `before_ms` at least.
    pub fn catch_up(&mut self, events: &dyn Events, shelf: &Shelf, before_ms: u64) -> Result<()> {
        if self.after != shelf.through || self.before_ms < before_ms {
            // The horizon waits at that time, and nearly all of these events have later keys.
            let (after, before_ms) = (shelf.through, before_ms.max(shelf.until_ms));
            *self = Self { after, through: after, before_ms, numbers: HashMap::new() };
        }
        events.each(self.through, events.last()?, &mut |number, event| {
            if let Some((id, leg)) = event.topic().filter(|it| it.0.key.date_ms() < self.before_ms)
            {
                let numbers = self.numbers.entry((id.clone(), leg)).or_default();
                numbers.retain(|_| !event.sums_up_refunds());
                numbers.push(number);
            }
            self.through = number;
            Ok(ControlFlow::Continue(()))
        })
    }

    pub fn find(
        &mut self,
        events: &dyn Events,
        shelf: &Shelf,
        (id, leg): Topic,
    ) -> Result<Fetched> {
        self.catch_up(events, shelf, id.key.date_ms() + 1)?;
        let mut found = Vec::new();
        for &number in self.numbers.get(&(id.clone(), leg)).into_iter().flatten() {
            events.each(number - 1, number, &mut |number, event| {
                found.push((number, event));
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(Fetched { events: found, through: self.through })
    }
}
