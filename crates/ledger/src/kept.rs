//! IDs that are dated far ahead, and too many for the [`Horizon`](crate::Horizon) to name.
//!
//! They stay in the history. Before an event with such an ID is forgotten, a leader finds it, and has the
//! ID written again as a [`Fact::Kept`]. That is one *round* for each retention, until its date has passed.
//! The books know only where such events lie, and forget nothing there that has not been searched.

use std::ops::Range;

use crate::{Archive, Books, Breach, Event, Fact, Mark, TransferId};

/// Where the history has such IDs, by the numbers of events.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Unnamed {
    /// What is left for this round to search, and what the next will.
    pub now: Range<u64>,
    pub next: Range<u64>,
    /// Rounds take turns with two marks, since an index drops no ID before its date.
    pub is_odd: bool,
}

impl Unnamed {
    pub fn note(&mut self, event: u64) {
        self.next = if self.next.is_empty() { event } else { self.next.start }..event + 1;
    }

    /// The events that are to be searched next, if any are.
    pub fn unsearched(&self) -> Option<&Range<u64>> {
        [&self.now, &self.next].into_iter().find(|it| !it.is_empty())
    }
}

impl Books {
    /// Whether `id` may have been decided and forgotten. If so, it can never be decided again.
    #[inline]
    pub fn bars(&self, id: &TransferId, archive: &dyn Archive) -> bool {
        self.horizon().bars(id) || self.has_kept(id, archive)
    }

    /// Whether `id` has been written again. Old books with a later archive may not find that.
    #[inline]
    pub fn has_kept(&self, id: &TransferId, archive: &dyn Archive) -> bool {
        self.horizon().unnamed.unsearched().is_some()
            && [false, true].iter().any(|&it| self.find(Mark::Kept(it), id, archive).is_some())
    }

    /// The events that are due to be forgotten, and wait for an [`Op::Keep`](crate::Op::Keep).
    pub fn events_to_search(&self) -> Option<Range<u64>> {
        let horizon = self.horizon();
        let Range { start, end } = *horizon.unnamed.unsearched()?;
        let due = horizon.milestones.iter().rfind(|it| it.at_ms < horizon.at_ms)?;
        (start <= due.event).then_some(start..end.min(due.event + 1))
    }

    /// The ID that must outlast such an event: one that it decides, or whose refunds it begins to count.
    pub fn id_to_keep<'a>(&self, event: &'a Event) -> Option<&'a TransferId> {
        let (mark, id) = event.mark()?;
        let is_needed = matches!(mark, Mark::Decision | Mark::Refund(_, 1) | Mark::Kept(_));
        (is_needed && !self.horizon().bars(id)).then_some(id)
    }

    pub(crate) fn keep(
        &mut self,
        searched: &Range<u64>,
        ids: &[TransferId],
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        let unnamed = &mut self.front.horizon.unnamed;
        let is_next = |it: &Range<u64>| it.start == searched.start && searched.end <= it.end;
        if searched.is_empty() || !unnamed.unsearched().is_some_and(is_next) {
            return Err(Breach("a search that does not go on from the last"));
        }
        if unnamed.now.is_empty() {
            (unnamed.now, unnamed.is_odd) = (std::mem::take(&mut unnamed.next), !unnamed.is_odd);
        }
        unnamed.now.start = searched.end;
        let is_odd = unnamed.is_odd;
        for id in ids {
            self.emit(Fact::Kept(id.clone(), is_odd), archive);
            self.front.horizon.unnamed.note(self.front.last_event);
        }
        Ok(())
    }
}
