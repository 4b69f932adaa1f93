//! The commits of third shards, which money takes along when it is passed on. It is a vector clock,
//! of which each link carries the part that has changed since its last receipts.
//!
//! On a busy shard that is most of it. So the whole vector is kept packed, and such a frame gets a copy.
//! Its receiver passes over what it knows already.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tollgate_ledger::{Books, Commit, Op, ShardId};

use super::{
    commits::{Commits, Packed},
    message::WitnessItem,
    record::Record,
};

/// Counts the changes of the vector in this term, from 1. A new link has carried version 0.
pub(super) type Version = u64;

/// All rows are sent only if there has been a change for every so many of them.
const ROWS_PER_CHANGE: usize = 4;

/// The most lineages in a frame. Every link begins with them, so a large cluster cannot afford them all.
/// The receiver asks for those of the rest that it lacks.
pub(super) const LINEAGES_MAX: usize = 64;

/// The earlier leaders of the shards that an item names. By those, the receiver can tell if their logs have only gone back.
pub(super) fn ancestry(books: &Books, item: &WitnessItem) -> Option<WitnessItem> {
    let WitnessItem::Sources(records) = item else { return None };
    let lineages = records.iter().map(|&(shard, _)| (shard, books.lineage_of(shard)));
    let lineages = lineages.filter(|(_, it)| it.len() > 1);
    let lineages =
        Vec::from_iter(lineages.take(LINEAGES_MAX).map(|(shard, it)| (shard, it.to_vec())));
    (!lineages.is_empty()).then_some(WitnessItem::Ancestry(lineages))
}

pub(super) struct Sources {
    own: ShardId,
    /// By shard: what the books record.
    rows: Vec<Row>,
    /// Those rows, unless a term has changed or an index has grown longer since a frame last needed them.
    packed: Option<Packed>,
    /// By shard: the latest commit that we have taken on a third shard's word, in the books yet or not.
    relayed: Vec<Commit>,
    version: Version,
    /// The last version that changed a term or a leader.
    elected_at: Version,
    /// The shards that the latest versions changed, newest first.
    recent: VecDeque<ShardId>,
}

struct Row {
    commit: Commit,
    /// The last version that changed it, and the last that changed more than its index.
    changed_at: Version,
    elected_at: Version,
}

impl Sources {
    pub fn new(books: &Books) -> Self {
        let row = |shard| Row {
            commit: books.channel(shard).peer_commit(),
            changed_at: 1,
            elected_at: 1,
        };
        Self {
            own: books.shard(),
            rows: (0..books.shards()).map(row).collect(),
            packed: None,
            relayed: vec![(0, 0); books.shards().into()],
            version: 1,
            elected_at: 1,
            recent: VecDeque::new(),
        }
    }

    /// The books have applied `op`, and our next receipts must name whatever it has recorded.
    pub fn applied(&mut self, op: &Op) {
        if let Op::Lineage(shard, _) = op {
            self.note_change(*shard, true);
        }
        op.witnessed().for_each(|(shard, commit)| {
            let recorded = &mut self.rows[usize::from(shard)].commit;
            if commit > *recorded {
                let is_new_term = std::mem::replace(recorded, commit).0 < commit.0;
                self.packed.take_if(|it| is_new_term || !it.set_index(shard, commit.1));
                self.note_change(shard, is_new_term);
            }
        });
    }

    fn note_change(&mut self, shard: ShardId, is_election: bool) {
        let row = &mut self.rows[usize::from(shard)];
        self.version += 1;
        row.changed_at = self.version;
        if is_election && !planted::bug("source-without-its-leader") {
            (row.elected_at, self.elected_at) = (self.version, self.version);
        }
        self.recent.truncate(self.rows.len() / ROWS_PER_CHANGE);
        self.recent.push_front(shard);
    }

    /// The items that bring the link to shard `to` up to date, from the version that it has `told`.
    pub fn tell(
        &mut self,
        books: &Books,
        to: ShardId,
        told: &mut Version,
    ) -> [Option<WitnessItem>; 2] {
        let since = std::mem::replace(told, self.version);
        let changes = (self.version - since) as usize;
        if changes == 0 || planted::bug("no-sources") {
            [None, None]
        } else if changes <= self.recent.len() || (since > 0 && planted::bug("only-recent-sources"))
        {
            let mut shards: SmallVec<[_; 64]> = self.recent.iter().copied().take(changes).collect();
            shards.sort_unstable();
            shards.dedup();
            self.items(books, to, since, shards.iter().copied())
        } else if self.elected_at > since {
            self.items(books, to, since, 0..books.shards())
        } else {
            if self.packed.is_none() {
                let commits = (0..).zip(self.rows.iter().map(|row| row.commit));
                self.packed = Packed::new(books.shards(), commits.filter(|(_, it)| it.0 > 0));
            }
            [None, self.packed.as_ref().map(|it| WitnessItem::Advances(it.commits()))]
        }
    }

    fn items(
        &self,
        books: &Books,
        to: ShardId,
        since: Version,
        shards: impl Iterator<Item = ShardId> + Clone,
    ) -> [Option<WitnessItem>; 2] {
        let rows = shards.map(|shard| (shard, &self.rows[usize::from(shard)]));
        let changed = rows.filter(|&(shard, row)| {
            debug_assert_eq!(row.commit, books.channel(shard).peer_commit());
            row.changed_at > since && shard != to && row.commit.0 > 0
        });
        let mut records = Vec::new();
        if self.elected_at > since {
            let elected = changed.clone().filter(|(_, row)| row.elected_at > since);
            records.extend(elected.map(|(shard, _)| (shard, Record::of(books, shard))));
        }
        let advanced = changed.filter(|(_, row)| row.elected_at <= since);
        [
            (!records.is_empty()).then_some(WitnessItem::Sources(records)),
            Commits::pack(advanced.map(|(shard, row)| (shard, row.commit)))
                .map(WitnessItem::Advances),
        ]
    }

    /// Takes a commit of `shard` on a third shard's word. Says whether it is news, and so must be logged.
    #[inline]
    pub fn take(&mut self, shard: ShardId, commit: Commit) -> bool {
        match self.relayed.get_mut(usize::from(shard)) {
            Some(relayed) if commit > *relayed && shard != self.own => {
                *relayed = commit;
                commit > self.rows[usize::from(shard)].commit
            }
            _ => false,
        }
    }

    /// The op that records those of these commits which are news.
    pub fn take_all(&mut self, commits: &Commits) -> Option<Op> {
        let mut news = Vec::new();
        commits.for_each(|shard, commit| {
            if self.take(shard, commit) {
                if news.is_empty() {
                    news.reserve(self.rows.len() - usize::from(shard));
                }
                news.push((shard, commit));
            }
        });
        Op::witnessing(news)
    }

    pub fn relayed(&self, shard: ShardId) -> Commit {
        self.relayed[usize::from(shard)]
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tollgate_ledger::{
        MemoryArchive, Stage, Stretch, VERSION_19, VERSION_20, Version as Release,
    };

    use super::{
        super::{link::LinkMessage, message::Item, table::Peers},
        *,
    };

    /// Link `n` carries receipts after every `n` changes, so some find them all in `recent`.
    #[test]
    fn each_link_carries_all_that_has_changed_since_its_last_receipts() {
        const SHARDS: u16 = 40;
        let (mut books, mut archive) = (Books::new(0, SHARDS), MemoryArchive::default());
        let mut sources = Sources::new(&books);
        let mut links = vec![(0, [((0, 0), (0, 0)); SHARDS as usize]); SHARDS.into()];
        for step in 1..2_000_u64 {
            let (shard, term) = (1 + (step * step / 7 % 39) as u16, 1 + step / 500);
            let leader = vec![Stretch { term, nonce: step as u32, end: None }];
            let is_elected = books.last_leader_of(shard).0 < term;
            let lineage = is_elected.then_some(Op::Lineage(shard, leader));
            for op in [Op::Witness(shard, term, step)].into_iter().chain(lineage) {
                books.apply(&op, 0, &mut archive).unwrap();
                sources.applied(&op);
            }
            for to in (1..SHARDS).filter(|&to| step % u64::from(to) == 0) {
                let (told, known) = &mut links[usize::from(to)];
                for item in sources.tell(&books, to, told).into_iter().flatten() {
                    match item {
                        WitnessItem::Sources(records) => records.iter().for_each(|(shard, it)| {
                            assert!(it.leader > known[usize::from(*shard)].1);
                            known[usize::from(*shard)] = (it.commit, it.leader);
                        }),
                        WitnessItem::Advances(commits) => commits.for_each(|shard, commit| {
                            let (before, leader) = known[usize::from(shard)];
                            assert!(shard == to || (commit >= before && commit.0 == leader.0));
                            assert!(to > SHARDS / ROWS_PER_CHANGE as u16 || commit > before);
                            known[usize::from(shard)].0 = commit;
                        }),
                        WitnessItem::Lineage(_)
                        | WitnessItem::RenewBefore(_)
                        | WitnessItem::Recorded(_)
                        | WitnessItem::AskAncestry(_)
                        | WitnessItem::Ancestry(_) => panic!("{item:?}"),
                    }
                }
                for third in (1..SHARDS).filter(|&third| third != to) {
                    let Record { commit, leader } = Record::of(&books, third);
                    assert_eq!(known[usize::from(third)], (commit, leader));
                }
            }
        }
    }

    fn pass_on_every_lineage(shards: ShardId) {
        let (mut books, mut archive) = (Books::new(0, shards), MemoryArchive::default());
        let lineage = [(2, None), (1, Some(5))].map(|(term, end)| Stretch { term, nonce: 7, end });
        let records =
            (2..shards).flat_map(|it| [Op::Witness(it, 2, 9), Op::Lineage(it, lineage.to_vec())]);
        for op in records {
            books.apply(&op, 0, &mut archive).unwrap();
        }
        let items = Sources::new(&books).tell(&books, 1, &mut 0);
        let item = items.iter().flatten().find_map(|it| ancestry(&books, it));
        let Some(WitnessItem::Ancestry(told)) = item else { panic!("{item:?}") };
        assert_eq!((2..shards).find(|&it| !told.contains(&(it, lineage.to_vec()))), None);
    }

    #[test]
    fn a_link_begins_with_the_lineage_of_every_third_shard() {
        pass_on_every_lineage(66);
    }

    /// Shard 0 pays shard 1, and knows two leaders of each other one. Gives the shards whose earlier leader shard 1
    /// then lacks, and the most lineages that a frame has had.
    fn lacking_after_a_payment(shards: ShardId, version: Release) -> (Vec<ShardId>, usize) {
        let (now, archive) = (Instant::now(), &mut MemoryArchive::default());
        let mut books = [0, 1].map(|shard| Books::new(shard, shards));
        books
            .iter_mut()
            .for_each(|it| it.apply(&Op::Upgrade(Stage::at(version)), 0, archive).unwrap());
        let lineage = [(2, None), (1, Some(5))].map(|(term, end)| Stretch { term, nonce: 7, end });
        for shard in 2..shards {
            for op in [Op::Witness(shard, 2, 9), Op::Lineage(shard, lineage.to_vec())] {
                books[0].apply(&op, 0, archive).unwrap();
            }
        }
        let mut peers = books.each_ref().map(|it| Peers::new(now, 1, 3, it, &Default::default()));
        for (own, peers) in (0..).zip(&mut peers) {
            peers.get_mut(1 - own).link.handle(
                now,
                0,
                LinkMessage::Hello(1, None),
                true,
                |_, _| {},
            );
        }
        let [sources, _] = Sources::new(&books[0]).tell(&books[0], 1, &mut 0);
        let ancestry = sources.as_ref().and_then(|it| ancestry(&books[0], it));
        let mut items = Vec::from_iter(ancestry.into_iter().chain(sources).map(Item::from));
        let (mut from, mut most) = (0, 0);
        while !items.is_empty() {
            let (to, mut ops) = (1 - usize::from(from), Vec::new());
            for item in items {
                let Item::Witness(item) = item else { panic!("{item:?}") };
                most = most.max(if let WitnessItem::Ancestry(it) = &item { it.len() } else { 0 });
                peers[to].take_witness_item((now, &books[to]), from, item, |op| ops.push(op));
            }
            ops.iter().for_each(|op| books[to].apply(op, 0, archive).unwrap());
            (items, from) = (peers[to].get_mut(from).link.take_frame(0, 0).items, 1 - from);
        }
        ((2..shards).filter(|&it| books[1].lineage_of(it) != lineage).collect(), most)
    }

    /// Bug 303.
    #[test]
    fn however_many_shards_there_are() {
        for shards in [67, 1_024] {
            assert_eq!(lacking_after_a_payment(shards, VERSION_20), (Vec::new(), LINEAGES_MAX));
        }
    }

    #[test]
    fn but_nobody_asks_a_server_that_may_be_of_version_19() {
        assert_eq!(lacking_after_a_payment(68, VERSION_19).0, [66, 67]);
    }

    #[test]
    fn only_news_of_another_shard_is_logged_and_only_once() {
        let mut books = Books::new(0, 4);
        books.apply(&Op::Witness(1, 2, 9), 0, &mut MemoryArchive::default()).unwrap();
        let mut sources = Sources::new(&books);
        let told = Commits::pack((0..5).map(|shard| (shard, (2, 9)))).unwrap();
        assert_eq!(sources.take_all(&told), Some(Op::WitnessAll(vec![(2, (2, 9)), (3, (2, 9))])));
        assert_eq!(sources.take_all(&told), None);
    }
}
