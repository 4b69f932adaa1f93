//! Works out the receipts that the end of a log would write, by applying it to a copy of the books.
//! Only that shows which credits would be refunded, and what the books add to a transfer, such as its asset.

use std::collections::BTreeMap;

use tollgate_ledger::{
    Archive, Batch, Books, Event, Head, Horizon, Mark, MemoryArchive, Op, ShardId, TransferId,
};

/// The places of the receipts that `batches` would add to each channel.
pub(super) fn written(
    books: &Books,
    archive: &impl Archive,
    batches: impl Iterator<Item = Batch>,
) -> BTreeMap<ShardId, Vec<Head>> {
    let mut scratch = Scratch { archive, shared: books.last_event(), added: Default::default() };
    scratch.added.skip_to(books.last_event() + 1);
    let (mut copy, mut written) = (books.clone(), BTreeMap::<_, Vec<Head>>::new());
    let mut collect = |copy: &Books, peer| {
        let heads = written.entry(peer).or_default();
        let last = heads.last().unwrap_or(&books.channel(peer).sent).sequence;
        heads.extend(copy.channel(peer).after(last).map(|it| it.receipt.head));
    };
    for Batch { at_ms, ops } in batches {
        for op in ops {
            if let Op::Settle(peer, _) = op
                && peer < books.shards()
            {
                collect(&copy, peer);
            }
            // A replica passes over an op that its books refuse, too.
            copy.apply(&op, at_ms, &mut scratch).ok();
        }
    }
    (0..books.shards()).for_each(|peer| collect(&copy, peer));
    written
}

/// An archive that reads the `shared` events from the real one, and keeps all later ones to itself.
struct Scratch<'a, A> {
    archive: &'a A,
    shared: u64,
    added: MemoryArchive,
}

impl<A: Archive> Archive for Scratch<'_, A> {
    fn last(&self) -> u64 {
        self.added.last()
    }

    fn append(&mut self, event: Event) {
        self.added.append(event);
    }

    fn skip_to(&mut self, _first: u64) {}

    fn has_dropped_beyond(&self, horizon: &Horizon) -> bool {
        self.archive.has_dropped_beyond(horizon)
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        let earlier = || self.archive.find(mark, id).filter(|&number| number <= self.shared);
        self.added.find(mark, id).or_else(earlier)
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        match self.shared.checked_sub(from) {
            Some(rest) => self.archive.read(from, limit.min(rest as usize + 1)),
            None => self.added.read(from, limit),
        }
    }
}
