//! Turning cuts in the log into sums for the audit, and digests for the other replicas.
//!
//! Summing takes milliseconds, and all shards cut at the same moment. So a replica only freezes its
//! books, and hands them out to be summed on another thread.
//!
//! Sums are not part of the books. A replica that restarts has none for earlier checkpoints, and
//! the audit simply takes a new one.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_consensus::{MAX_SEATS, Position};
use tollgate_ledger::{Books, Cut, Digest, Unsummed};
use tollgate_shard::Sums;
use tollgate_wire::{Node, Reply, Seat};

use crate::{
    Output,
    message::Body,
    snapshot_transfers::{PIECE_BYTES, pages_from},
};

/// How many cuts are kept, and how many may wait to be summed.
const CUTS_MAX: usize = 4;
/// How long a leader keeps a cut's whole books after they were last wanted, for a backup.
const FROZEN_LIFE: Duration = Duration::from_secs(10);
/// The same for a cut that no client asks for. The longer they are kept, the more is copied.
const UNASKED_LIFE: Duration = Duration::from_secs(2);

/// Something about a cut. The cut stands for every number above `after` and up to its own, since a
/// shard that hears of a later checkpoint skips those between.
struct Since<T> {
    after: u64,
    /// The log entry that made the cut.
    at: Position,
    of: T,
}

pub(crate) struct Checkpoints {
    node: Node,
    seats: u8,
    /// The number of the cut that is being summed, and the books of those that come after it.
    summing: Option<Since<u64>>,
    /// With whether a client had asked for each before it was cut.
    unsummed: VecDeque<Since<(Unsummed, bool)>>,
    cuts: VecDeque<Since<Cut>>,
    /// With the time at which each was last wanted, and whether a backup has asked for its pages.
    frozen: VecDeque<Since<(Books, Instant, bool)>>,
    /// The highest checkpoint that a client has asked for.
    asked: u64,
    /// By seat: the last checkpoint that it told of, the entry that made it, and its digest.
    digests: [Option<((u64, Position), Digest)>; MAX_SEATS],
    dissent: usize,
}

impl Checkpoints {
    pub fn new(node: Node, seats: u8) -> Self {
        Self {
            node,
            seats,
            summing: None,
            unsummed: VecDeque::new(),
            cuts: VecDeque::new(),
            frozen: VecDeque::new(),
            asked: 0,
            digests: Default::default(),
            dissent: 0,
        }
    }

    /// `books` have just been cut by the entry `at`, and their checkpoint before that was `after`.
    pub fn begin(
        &mut self,
        now: Instant,
        (after, at): (u64, Position),
        books: &mut Books,
        leading: bool,
    ) {
        // Sums may take longer than the time between two cuts, and a client's must still get its turn.
        if self.unsummed.len() == CUTS_MAX {
            self.unsummed.remove(self.unsummed.iter().position(|each| !each.of.1).unwrap_or(0));
        }
        let of = (books.freeze_for_checkpoint(), self.asked > after);
        self.unsummed.push_back(Since { after, at, of });
        if leading {
            // Audits must not displace the books of a backup that takes long.
            if self.frozen.len() == CUTS_MAX {
                self.frozen.remove(self.frozen.iter().position(|each| !each.of.2).unwrap_or(0));
            }
            self.frozen.push_back(Since { after, at, of: (books.clone(), now, false) });
        }
    }

    /// The books have been replaced by a peer's. A copy of the old ones now shares nothing with them.
    pub fn drop_books(&mut self) {
        self.unsummed.clear();
        self.frozen.clear();
    }

    pub fn note_asked(&mut self, number: u64) {
        self.asked = self.asked.max(number);
    }

    /// Some pages of the books as they were at a checkpoint.
    pub fn pages(&mut self, now: Instant, number: u64, from: u32) -> Option<Reply> {
        let frozen = self.frozen.iter_mut().find(|each| number <= each.of.0.checkpoint());
        let (books, wanted_at, is_read) = &mut frozen.filter(|each| each.after < number)?.of;
        (*wanted_at, *is_read, self.asked) = (now, true, self.asked.max(number));
        Some(Reply::Pages(pages_from(books, from as usize, PIECE_BYTES)))
    }

    pub fn handle_digest(&mut self, from: Seat, checkpoint: (u64, Position), digest: Digest) {
        self.digests[usize::from(from)] = Some((checkpoint, digest));
        self.dissent = self.count_dissent();
    }

    /// The size of the largest group of peers that agree with each other and not with us.
    ///
    /// Only a cut by the same entry counts. One by another entry shows two histories, and then our
    /// log may be the last copy of some commits. Consensus stops such a replica and erases nothing.
    pub fn dissent(&self) -> usize {
        self.dissent
    }

    fn count_dissent(&self) -> usize {
        let Some(ours) = self.cuts.back() else { return 0 };
        let heard = || self.digests.iter().flatten();
        heard()
            .filter(|(cut, digest)| {
                *cut == (ours.of.number, ours.at) && digest.contradicts(ours.of.digest)
            })
            .map(|theirs| heard().filter(|other| *other == theirs).count())
            .max()
            .unwrap_or(0)
    }

    pub fn poll(&mut self, now: Instant, out: &mut Output) {
        let life = |after| if self.asked > after { FROZEN_LIFE } else { UNASKED_LIFE };
        self.frozen.retain(|each| now < each.of.1 + life(each.after));
        if self.summing.is_none()
            && let Some(next) = self.unsummed.pop_front()
        {
            self.summing =
                Some(Since { after: next.after, at: next.at, of: next.of.0.checkpoint() });
            out.books_to_sum = Some(next.of.0);
        }
        out.diverged |= self.dissent() > usize::from(self.seats / 2);
    }

    /// Takes the sum of the books that were last handed out. Any other is from an earlier start.
    pub fn handle_summed(&mut self, cut: Cut, out: &mut Output) {
        let Some(Since { after, at, .. }) = self.summing.take_if(|it| it.of == cut.number) else {
            return;
        };
        let digest = Body::Digest { checkpoint: cut.number, at, digest: cut.digest };
        for seat in (0..self.seats).filter(|&seat| seat != self.node.seat) {
            out.peers.push((Node { seat, ..self.node }, digest.clone().into()));
        }
        if self.cuts.len() == CUTS_MAX {
            self.cuts.pop_front();
        }
        self.cuts.push_back(Since { after, at, of: cut });
        self.dissent = self.count_dissent();
    }
}

impl Sums for Checkpoints {
    fn get(&self, number: u64) -> Option<&Cut> {
        self.cuts.iter().find(|it| it.after < number && number <= it.of.number).map(|it| &it.of)
    }

    fn is_summing(&self, number: u64) -> bool {
        let covers = |after, through| after < number && number <= through;
        self.summing.iter().any(|it| covers(it.after, it.of))
            || self.unsummed.iter().any(|it| covers(it.after, it.of.0.checkpoint()))
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{MemoryArchive, Op};

    use super::*;

    /// Bug 560.
    #[test]
    fn a_clients_cut_is_summed_however_many_others_follow_it() {
        let (mut books, now) = (Books::new(0, 1), Instant::now());
        let mut checkpoints = Checkpoints::new(Node { shard: 0, seat: 0 }, 1);
        for number in 1..20 {
            if number == 3 {
                checkpoints.note_asked(number);
            }
            books.apply(&Op::Cut(number), 0, &mut MemoryArchive::default()).unwrap();
            checkpoints.begin(now, (number - 1, Position::default()), &mut books, true);
            checkpoints.poll(now, &mut Output::default());
        }
        assert_eq!([2, 3, 4].map(|it| checkpoints.is_summing(it)), [false, true, false]);
    }
}
