//! Believing the new holder of a seat, when this replica was away during the move.
//!
//! Those who could have told it may be gone, so it goes by the seal that the shard put on the move.
//! The books hold every other shard's key for that, from the first time that their leaders met.

use tollgate_consensus::Recovered;
use tollgate_ledger::{Batch, Books, Op};
use tollgate_shard::seal_key;
use tollgate_wire::{Cluster, Introduction, Node};

pub(crate) struct Newcomers {
    /// The shard's secret as the log had it at boot. The books lack it until that entry is known to
    /// be committed, which on an idle shard the disk need not show.
    logged_secret: Option<[u8; 32]>,
    /// The last seat of this shard, and its generation, that could not be believed.
    doubted: Option<(Node, u32)>,
}

impl Newcomers {
    pub fn new(books: &Books, recovered: &Recovered) -> Self {
        let batches = recovered.entries().filter_map(|entry| Batch::decode(&entry.data));
        let mut secrets = batches.flat_map(|batch| batch.ops).filter_map(|op| {
            // Later terms begin with zeros in its place.
            if let Op::Begin(_, secret, _) = op {
                Some(secret).filter(|it| *it != [0; 32])
            } else {
                None
            }
        });
        Self { logged_secret: books.secret().copied().or_else(|| secrets.next()), doubted: None }
    }

    /// The cluster file with `newcomer` in its seat, if its seal is genuine.
    pub fn examine(
        &mut self,
        newcomer: &Introduction,
        cluster: &Cluster,
        books: &Books,
    ) -> Option<Cluster> {
        if planted::bug("newcomer-turned-away") {
            return None;
        }
        let shard = newcomer.node.shard;
        if !books.lead_to(shard) {
            let key = books.channel(shard).seal_key?;
            return cluster.with_newcomer(newcomer, &key);
        }
        let secret = books.secret().or(self.logged_secret.as_ref());
        let next = secret.and_then(|secret| cluster.with_newcomer(newcomer, &seal_key(secret)));
        if next.is_none() {
            self.doubted = Some((newcomer.node, newcomer.placement.generation));
        }
        next
    }

    /// A seat whose newcomer has called, and is still unknown to `cluster`.
    pub fn doubted(&self, cluster: &Cluster) -> Option<Node> {
        let (node, generation) = self.doubted?;
        (cluster.placement(node)?.generation < generation).then_some(node)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_consensus::{Disk, Entry, Position, Record};
    use tollgate_ledger::MemoryArchive;
    use tollgate_wire::{Placement, Shard};

    use super::*;

    const FILE: &str = r#"
        id = "ours"
        revision = 1
        machines = [{ name = "m", host = "m.test", zone = "z", gateway_port = 1 }]
        shards = [{ seats = [{ machine = "m", port = 2 }] }]
    "#;

    #[test]
    fn a_newcomer_of_another_shard_is_believed_only_with_that_shards_key() {
        let mut cluster: Cluster = FILE.parse().unwrap();
        cluster.shards.push(Shard::new(vec![Placement::first("m", 3)]));
        let node = Node { shard: 1, seat: 0 };
        for (kept, sealed, is_believed) in
            [(Some(7), 7, true), (Some(7), 0, false), (None, 0, false)]
        {
            let mut books = Books::new(0, 2);
            for op in kept.map(|key| Op::SealKey(1, [key; 32])).iter() {
                books.apply(op, 0, &mut MemoryArchive::default()).unwrap();
            }
            let mut moved = cluster.clone();
            moved.move_seat(node, "m", 4, &[sealed; 32]);

            let recovered = Recovered::new(Disk::Intact, Position::default());
            let newcomer = moved.introduction(node).unwrap();
            let next = Newcomers::new(&books, &recovered).examine(&newcomer, &cluster, &books);
            assert_eq!(next.map(|next| next.shards), is_believed.then_some(moved.shards));
        }
    }

    #[test]
    fn a_secret_that_is_only_in_the_log_is_enough_to_check_a_seal() {
        let (books, node) = (Books::new(0, 1), Node { shard: 0, seat: 0 });
        let cluster: Cluster = FILE.parse().unwrap();
        for (logged, sealed, is_believed) in [(7, 7, true), (7, 8, false), (0, 0, false)] {
            let begin = Batch { at_ms: 0, ops: vec![Op::Begin(1, [logged; 32], 0)] };
            let (position, data) =
                (Position { term: 1, index: 1, nonce: 0 }, begin.encode().into());
            let mut recovered = Recovered::new(Disk::Intact, Position::default());
            recovered.replay(Record::Entry(Entry { position, data }));
            let mut moved = cluster.clone();
            moved.move_seat(node, "m", 3, &seal_key(&[sealed; 32]));

            let mut newcomers = Newcomers::new(&books, &recovered);
            let next = newcomers.examine(&moved.introduction(node).unwrap(), &cluster, &books);
            assert_eq!(next.map(|next| next.shards), is_believed.then_some(moved.shards));
            assert_eq!(newcomers.doubted(&cluster), (!is_believed).then_some(node));
        }
    }
}
