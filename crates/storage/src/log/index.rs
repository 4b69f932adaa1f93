//! What the log keeps in memory: each group's state, and where its live batches are.
//!
//! A batch is *live* until a skip stands in for it, or a snapshot that the complete index has reached.
//! Nothing here does I/O, so the lock on the index is only ever held for a moment.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    ops::Range,
};

use tollgate_consensus::{Disk, Read, Record, Write};
use tollgate_wire::Node;

use super::{
    frame::Place,
    item::{Batch, Evidence, GroupId, Item, State, encode},
    usage::Usage,
};
use crate::files::Stamp;

#[derive(Default)]
pub(super) struct Index {
    groups: BTreeMap<GroupId, Group>,
    /// The replicas that have been opened. A group enters `groups` only with its first write.
    sessions: BTreeMap<Node, Session>,
    /// The groups whose state the next frame must hold.
    unsaved: BTreeSet<GroupId>,
    /// The groups for which the next frame must hold a tombstone.
    removed: Vec<GroupId>,
    pub usage: Usage,
}

#[derive(Clone, Default)]
pub(super) struct Group {
    pub state: State,
    /// The number of the first of `batches`.
    pub first: u64,
    pub batches: VecDeque<LiveBatch>,
    /// The least index of a snapshot or a skip that excuses the batches before those.
    pub needs_cover: u64,
}

#[derive(Clone, Copy)]
pub(super) struct LiveBatch {
    pub place: Place,
    pub covered_by: u64,
}

struct Session {
    generation: u32,
    identity: Stamp,
    snapshot: u64,
    is_retired: bool,
}

/// What a frame changes in the index, once it has been synced. The ranges are of its payload.
pub(super) enum Change {
    Written { group: GroupId, covered_by: u64, range: Range<usize> },
    Copied { group: GroupId, number: u64, range: Range<usize> },
    Released { group: GroupId, to: u64 },
}

impl Group {
    /// How far the records can be believed, beside an identity file with this stamp.
    pub fn verdict(&self, identity: Stamp) -> Disk {
        match self.state.evidence {
            Evidence::Old => Disk::Old,
            _ if identity.beside(self.state.identity) != self.state.identity => Disk::Copied,
            Evidence::Copied => Disk::Copied,
            Evidence::Founding => Disk::Founding,
            Evidence::None => Disk::Intact,
        }
    }

    /// A few of the batches that may hold the entries for `read`, from `number` on, which it advances.
    pub fn next_batches(&self, read: Read, number: &mut u64) -> Vec<LiveBatch> {
        let earlier = self.batches.partition_point(|batch| batch.covered_by <= read.first.index);
        let start = earlier.max(number.saturating_sub(self.first) as usize);
        let mut bytes = 0;
        let batches =
            Vec::from_iter(self.batches.iter().skip(start).copied().take_while(|batch| {
                let has_room = bytes <= read.bytes / 4;
                bytes += batch.place.bytes as usize;
                has_room
            }));
        *number = self.first + (start + batches.len()) as u64;
        batches
    }

    fn batch(&mut self, number: u64) -> Option<&mut LiveBatch> {
        self.batches.get_mut(number.checked_sub(self.first)?.try_into().ok()?)
    }

    fn trim(&mut self, index: u64, usage: &mut Usage) {
        while let Some(batch) = self.batches.front().copied().filter(|it| it.covered_by <= index) {
            self.batches.pop_front();
            usage.release(batch.place);
            (self.first, self.needs_cover) = (self.first + 1, batch.covered_by);
        }
        self.batches.shrink_to(4 * self.batches.len().max(1024));
    }
}

impl Index {
    /// Takes a group that has been read back.
    pub fn insert(&mut self, id: GroupId, mut group: Group) {
        group.batches.iter().for_each(|batch| self.usage.hold(batch.place));
        group.trim(group.state.kept_from(), &mut self.usage);
        self.groups.insert(id, group);
    }

    /// Adds a group of a new cluster, which begins with a snapshot at this index.
    pub fn found(&mut self, id: GroupId, identity: Stamp, snapshot: u64) {
        let (evidence, covered_by) = (Evidence::Founding, snapshot);
        let state = State { evidence, identity, covered_by, snapshot, ..State::default() };
        self.groups.insert(id, Group { state, ..Group::default() });
        self.unsaved.insert(id);
    }

    pub fn group(&self, id: GroupId) -> Option<&Group> {
        self.groups.get(&id)
    }

    pub fn groups(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        self.groups.iter().map(|(&id, group)| (id, group))
    }

    /// Holds `evidence` against every group that is not already known to be old, from the next frame on.
    pub fn accuse_all(&mut self, evidence: Evidence) {
        for (id, group) in &mut self.groups {
            if group.state.evidence != Evidence::Old {
                group.state.evidence = evidence;
                self.unsaved.insert(*id);
            }
        }
    }

    /// Holds `evidence`, and no other, against one group.
    pub fn accuse(&mut self, id: GroupId, evidence: Evidence) {
        self.groups.get_mut(&id).expect("it is in the log").state.evidence = evidence;
        self.unsaved.insert(id);
    }

    /// The group that has the writes of this node.
    pub fn open_group(&self, node: Node) -> Option<GroupId> {
        let session = self.sessions.get(&node).filter(|session| !session.is_retired)?;
        Some(GroupId { node, generation: session.generation })
    }

    /// From now on the writes of this node are this group's.
    pub fn start_session(&mut self, id: GroupId, identity: Stamp, snapshot: u64) {
        let session = Session { generation: id.generation, identity, snapshot, is_retired: false };
        self.sessions.insert(id.node, session);
        self.note_snapshot(id, snapshot);
    }

    /// Lets go of the batches that a durable snapshot stands in for.
    pub fn note_snapshot(&mut self, id: GroupId, index: u64) {
        if let Some(session) = self.session(id) {
            session.snapshot = index;
        }
        let Some(group) = self.groups.get_mut(&id) else { return };
        if group.state.snapshot != index {
            group.state.snapshot = index;
            self.unsaved.insert(id);
        }
        // The state may already hold a skip whose frame has not been synced.
        group.trim(group.state.kept_from().min(index), &mut self.usage);
    }

    /// Forgets a group, and ignores any more of its writes.
    pub fn retire(&mut self, id: GroupId) {
        if let Some(session) = self.session(id) {
            session.is_retired = true;
        }
        if let Some(mut group) = self.groups.remove(&id) {
            group.trim(u64::MAX, &mut self.usage);
            self.unsaved.remove(&id);
            self.removed.push(id);
        }
    }

    fn session(&mut self, id: GroupId) -> Option<&mut Session> {
        self.sessions.get_mut(&id.node).filter(|session| session.generation == id.generation)
    }

    /// Whether `place` is where the index has this batch.
    pub fn is_live(&mut self, id: GroupId, number: u64, place: Place) -> bool {
        let batch = self.groups.get_mut(&id).and_then(|group| group.batch(number));
        batch.is_some_and(|batch| batch.place == place)
    }

    /// Adds `writes` to `payload`, with the tombstones and states that are due.
    pub fn encode_writes(
        &mut self,
        writes: &[(Node, Write)],
        payload: &mut Vec<u8>,
        changes: &mut Vec<Change>,
    ) -> io::Result<()> {
        self.removed.drain(..).for_each(|id| encode(&Item::Tombstone(id), payload));
        let mut records = Vec::new();
        for (node, write) in writes {
            let Some(session) = self.sessions.get(node) else {
                return Err(io::Error::other(format!("replica {node} has not been opened")));
            };
            if session.is_retired {
                continue;
            }
            let group = GroupId { node: *node, generation: session.generation };
            let state = &mut self.groups.entry(group).or_default().state;
            let mut has_changed =
                (state.evidence, state.identity) != (Evidence::None, session.identity);
            state.evidence = Evidence::None;
            state.identity = session.identity;
            state.snapshot = session.snapshot;

            let covered_before = state.covered_by;
            records.clear();
            for record in &write.records {
                if let Some(index) = record.index() {
                    state.covered_by = state.covered_by.max(index.saturating_add(1));
                }
                match record {
                    Record::Standing(standing) => {
                        state.standing = Some(standing.clone());
                        has_changed = true;
                    }
                    Record::Skip(to) => {
                        state.skipped_to = state.skipped_to.max(to.index);
                        has_changed = true;
                        encode(record, &mut records);
                    }
                    Record::Entry(_) | Record::Reset(_) | Record::Commit(_) => {
                        encode(record, &mut records);
                    }
                }
            }
            if !records.is_empty() {
                let (number, covered_by, start) =
                    (state.next_batch, state.covered_by, payload.len());
                let records_bytes = records.len();
                let batch = Batch { group, number, covered_before, covered_by, records_bytes };
                encode(&Item::Batch(batch), payload);
                payload.extend_from_slice(&records);
                changes.push(Change::Written { group, covered_by, range: start..payload.len() });
                state.next_batch = number.saturating_add(1);
            }
            if has_changed {
                changes.push(Change::Released { group, to: state.kept_from() });
                self.unsaved.insert(group);
            }
        }
        while let Some(id) = self.unsaved.pop_first() {
            encode(&Item::State(id, self.groups[&id].state.clone().into()), payload);
        }
        Ok(())
    }

    pub fn encode_all_states(&self, payload: &mut Vec<u8>) {
        for (id, group) in self.groups() {
            encode(&Item::State(id, group.state.clone().into()), payload);
        }
    }

    /// Takes note of a change whose frame has been synced. Its group may have been retired meanwhile.
    pub fn apply(&mut self, change: Change, place_of: impl Fn(Range<usize>) -> Place) {
        let (Change::Written { group, .. }
        | Change::Copied { group, .. }
        | Change::Released { group, .. }) = change;
        let Some(group) = self.groups.get_mut(&group) else { return };
        match change {
            Change::Written { covered_by, range, .. } => {
                let place = place_of(range);
                self.usage.hold(place);
                group.batches.push_back(LiveBatch { place, covered_by });
            }
            Change::Copied { number, range, .. } => {
                if let Some(batch) = group.batch(number) {
                    self.usage.release(batch.place);
                    batch.place = place_of(range);
                    self.usage.hold(batch.place);
                }
            }
            Change::Released { to, .. } => group.trim(to, &mut self.usage),
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_consensus::{Entry, Position};

    use super::*;

    /// The cleaner may remove a segment as soon as nothing in it is live. A power cut would then
    /// leave neither the entries nor the skip that excuses them.
    #[test]
    fn a_snapshot_lets_go_of_nothing_for_a_skip_that_is_not_yet_synced() {
        let (mut index, node) = (Index::default(), Node { shard: 0, seat: 0 });
        let (id, at) =
            (GroupId { node, generation: 0 }, |index| Position { index, ..<_>::default() });
        index.start_session(id, Stamp::default(), 0);
        index.usage.note_frame(1, 4 << 10);
        let encode = |index: &mut Index, record| {
            let (write, mut changes) = (Write { number: 1, records: vec![record] }, Vec::new());
            index.encode_writes(&[(node, write)], &mut Vec::new(), &mut changes).unwrap();
            changes
        };
        let entry = Record::Entry(Entry { position: at(5), data: [][..].into() });
        for change in encode(&mut index, entry) {
            index.apply(change, |range| Place::new(1, 0, range));
        }
        encode(&mut index, Record::Skip(at(9)));
        index.note_snapshot(id, 3);
        assert_eq!(index.groups[&id].batches.len(), 1);
    }
}
