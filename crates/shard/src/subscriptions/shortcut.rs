//! A reader of one wallet that is far behind does not look at the shard's other events. It [seeks](Seek) its
//! own in the wallet's chain. That goes a term at a time, since it is also told where each term begins.

use std::sync::Arc;

use tollgate_ledger::{Books, Event};

use super::{PAGE_EVENTS, Reader};
use crate::{
    Context,
    reads::{Place, Seek},
    scheduler::{Cost, LINK_COST},
};

/// A reader that is no further behind mostly finds its events in memory, where a seek would ask the disk.
const NEAR_EVENTS: u64 = 4 * PAGE_EVENTS as u64;
/// No budget counts what shortcuts have gathered, so these bound it. Any more readers go the long way.
const SHORTCUTS_MAX: usize = 16;
const SOUGHT_MAX: usize = 512;

/// Numbered events in order, and the event through which no other concerns their reader.
pub(super) type Stretch = (Vec<(u64, Event)>, u64);

pub(super) struct Shortcut {
    seek: Seek,
    wanted: usize,
    through: u64,
    _place: Arc<()>,
}

impl Reader {
    /// The seek of its shortcut, which begins now if it is worth one.
    pub(super) fn seek(&mut self, books: &Books, shortcuts: &Arc<()>) -> Option<&Seek> {
        if self.shortcut.is_none() && !self.has_lost_shortcut && self.cursor.event >= books.gone() {
            let (id, after) = (self.wallet?, self.cursor.event);
            let (wallet, through) = (books.wallet(id)?, books.end_of_term(after)?);
            let is_far = through.saturating_sub(after) > PAGE_EVENTS as u64
                && books.last_event() - after > NEAR_EVENTS;
            if is_far && Arc::strong_count(shortcuts) <= SHORTCUTS_MAX {
                let newest = Place::newest(books, id, wallet);
                let wanted = self.items_max.min(SOUGHT_MAX);
                let seek = Seek::new(id, newest, (after, through), wanted);
                self.shortcut =
                    Some(Shortcut { seek, wanted, through, _place: shortcuts.clone() }.into());
            }
        }
        self.shortcut.as_ref().map(|it| &it.seek)
    }

    /// Takes the events of its query. Gives what lies ahead of it, unless that needs another query.
    pub(super) fn take(
        &mut self,
        cx: &Context,
        events: Vec<Event>,
        cost: &mut Cost,
    ) -> Option<Stretch> {
        let Some(mut shortcut) = self.shortcut.take() else {
            let (after, count) = (self.cursor.event, events.len() as u64);
            let numbered = (1..=count).map(|nth| after + nth).zip(events);
            return Some((numbered.collect(), after + count));
        };
        *cost += LINK_COST * events.len();
        self.has_lost_shortcut = shortcut.seek.step(cx.archive, events).is_err();
        let Some((_, lines)) = shortcut.seek.take_found() else {
            self.shortcut = Some(shortcut).filter(|_| !self.has_lost_shortcut);
            return None;
        };
        let through = lines.get(shortcut.wanted - 1).map_or(shortcut.through, |last| last.number);
        Some((lines.into_iter().map(|it| (it.number, it.event)).collect(), through))
    }
}
