//! Reads a log back, and checks that its segments are all there and are the ones that it wrote.
//!
//! Only one segment is in memory at a time. What is kept is where each batch lies, and a group's
//! records are read from there when its replica is opened.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, ErrorKind},
    mem,
};

use tollgate_consensus::Record;

use super::{
    frame::{self, BadBytes, FrameId, Place, Tail},
    index::{Group, Index, LiveBatch},
    item::{self, Evidence, GroupId, Item, State},
    seal::Seal,
    segment::{Head, Segment, segment_name, segment_number},
};
use crate::{
    Error, FolderState,
    error::{Result, damaged},
    files::{Files, SECTOR_BYTES},
};

/// Batches that lie this close together are fetched with one read.
const GAP_BYTES_MAX: usize = 4 << 10;

/// No log grows this long, so a higher index is damage. Counting on from it could overflow.
const INDEX_MAX: u64 = u64::MAX / 2;

/// What a log's files hold.
#[derive(Default)]
pub(crate) struct Contents {
    pub(super) index: Index,
    pub(super) seal: Seal,
    groups: BTreeMap<GroupId, FoundGroup>,
    /// Whether a group or a segment has been removed.
    has_forgotten: bool,
    /// The last segment that has a whole frame.
    pub(super) active: Option<Active>,
    /// The segments that have none.
    pub(super) unused: Vec<u64>,
    /// The last whole frame but one, and the last.
    pub(super) last_frames: [Option<FrameId>; 2],
    /// Writes that leave the last frame as it is and nothing but zeros after it.
    pub(super) repairs: Vec<Repair>,
}

#[derive(Default)]
struct FoundGroup {
    state: Option<State>,
    /// In the order of writing, copies included.
    batches: Vec<FoundBatch>,
}

struct FoundBatch {
    number: u64,
    covered_before: u64,
    live: LiveBatch,
}

pub(super) struct Active {
    pub number: u64,
    /// The segment's last.
    pub head: Head,
    pub end: usize,
    /// Of its file.
    pub length: u64,
}

pub(super) struct Repair {
    pub number: u64,
    pub offset: usize,
    pub bytes: Vec<u8>,
}

/// Reads the whole log. It changes nothing.
pub(crate) fn read(files: &dyn Files) -> Result<Contents> {
    let mut numbers: Vec<_> = files.list()?.iter().filter_map(|it| segment_number(it)).collect();
    numbers.sort_unstable();
    if let Some(pair) = numbers.windows(2).find(|pair| pair[0] + 1 != pair[1]) {
        return damaged(format!("{} is missing", segment_name(pair[0] + 1)));
    }
    let (mut contents, seal) = (Contents::default(), Seal::of(files)?);
    for &number in &numbers {
        let file = files.read(&segment_name(number))?.unwrap_or_default();
        if let Err(flaw) = contents.add_segment(&seal, number, &file) {
            return damaged(format!("{} {flaw}", segment_name(number)));
        }
        // A segment is given its full length before the next is created. One that is shorter may
        // have lost all its frames, and with them the head that would have told its length. Or the
        // empty last file of an older copy has been written over it.
        let before = contents.active.as_ref().map(|active| active.head.bytes);
        let is_short = (file.len() as u64) < Segment::bytes_after(files, before);
        if contents.unused.last() == Some(&number) && is_short && numbers.last() != Some(&number) {
            return damaged(format!("{} has been cut short", segment_name(number)));
        }
    }
    if contents.active.is_some() && contents.unused.is_empty() {
        return damaged("the log's last segments are missing");
    }
    contents.has_forgotten |= numbers.first().is_some_and(|&first| first > 1);
    for (id, found) in mem::take(&mut contents.groups) {
        found.into_group().into_iter().for_each(|group| contents.index.insert(id, group));
    }
    Ok(Contents { seal, ..contents })
}

impl Contents {
    /// How far the log has been used. It is never `Empty`.
    pub fn folder_state(&self) -> FolderState {
        let states: Vec<_> = self.index.groups().map(|(_, group)| &group.state).collect();
        let is_blank =
            |state: &&State| state.next_batch == 0 && state.standing.iter().all(|it| it.is_blank());
        let is_old = states.iter().any(|state| state.evidence == Evidence::Old);
        if self.has_forgotten || is_old || !states.iter().all(is_blank) {
            FolderState::Used
        } else if states.iter().any(|state| state.evidence == Evidence::Founding) {
            FolderState::Founded
        } else {
            FolderState::Unfounded
        }
    }

    /// Whether the newest segment is another file than the one that the log wrote.
    pub(super) fn is_copy(&self, files: &dyn Files) -> io::Result<bool> {
        let Some(Active { number, head, .. }) = &self.active else { return Ok(false) };
        // A segment's change time moves with each write, and a power cut may keep either without
        // the other. So it is not compared.
        let stamp = files.stamp(&segment_name(*number))?;
        Ok(!stamp.beside(head.own).has_inode_of(head.own))
    }

    /// Whether it has changed since its last write, as by a `chown` or by a copy that keeps the times.
    pub(super) fn is_backdated(&self, files: &dyn Files) -> io::Result<bool> {
        let Some(Active { number, .. }) = &self.active else { return Ok(false) };
        Ok(files.stamp(&segment_name(*number))?.backdated)
    }

    /// The name of the last file, if a plain `cp` has been at it. That file is empty, so the log never writes
    /// it, whereas a segment's new times look like those of any write.
    pub(super) fn overwritten_end(&self, files: &dyn Files) -> Option<String> {
        let name = segment_name(*self.unused.last()?);
        (self.active.is_some() && files.is_empty_copy(&name)).then_some(name)
    }

    fn add_segment(&mut self, seal: &Seal, number: u64, file: &[u8]) -> Result<(), String> {
        let mut latest = None;
        let take =
            |start, payload: &[u8]| self.add_frame(number, start, payload, &mut latest).is_some();
        let Tail { last, torn_end } = frame::scan(seal, number, file, take)
            .map_err(|BadBytes(offset)| format!("is unreadable at byte {offset}"))?;
        if torn_end > 0 && file.len() < torn_end + SECTOR_BYTES {
            return Err("has been cut short".into());
        }
        let mut bytes = file[last.clone()].to_vec();
        bytes.resize(torn_end - last.start, 0);
        let repair = Repair { number, offset: last.start, bytes };

        let Some(head) = latest else {
            self.unused.push(number);
            self.repairs.push(repair);
            return Ok(());
        };
        self.check_continuity(&head, file)?;
        self.active = Some(Active { number, head, end: last.end, length: file.len() as u64 });
        self.index.usage.note_frame(number, last.end);
        self.repairs = vec![repair];
        Ok(())
    }

    fn check_continuity(&self, head: &Head, file: &[u8]) -> Result<(), &str> {
        let continues = self.active.as_ref().is_none_or(|before| before.end == head.previous_end);
        if !continues || !self.unused.is_empty() {
            Err("follows records that are missing")
        } else if (file.len() as u64) < head.bytes {
            Err("has been cut short")
        } else {
            Ok(())
        }
    }

    fn add_frame(
        &mut self,
        segment: u64,
        start: usize,
        payload: &[u8],
        latest: &mut Option<Head>,
    ) -> Option<()> {
        for item in item::items(payload) {
            match item? {
                (Item::Head(head), _) => *latest = Some(head),
                (Item::State(id, state), _) => {
                    self.groups.entry(id).or_default().state = Some(*state)
                }
                (Item::Tombstone(id), _) => {
                    self.groups.remove(&id);
                    self.has_forgotten = true;
                }
                (Item::Batch(batch), range) => {
                    let place = Place::new(segment, start, range);
                    self.groups.entry(batch.group).or_default().batches.push(FoundBatch {
                        number: batch.number,
                        covered_before: batch.covered_before,
                        live: LiveBatch { place, covered_by: batch.covered_by },
                    });
                }
            }
        }
        self.last_frames = [self.last_frames[1], Some(FrameId::new(segment, start, payload))];
        latest.map(drop)
    }
}

impl FoundGroup {
    /// Keeps the batches that lead up to the group's last without a gap. Any before a gap are dead
    /// copies, or else records have been lost, and `needs_cover` shows which.
    fn into_group(mut self) -> Option<Group> {
        let mut state = self.state?;
        self.batches.sort_by_key(|batch| batch.number);
        if let Some(last) = self.batches.last() {
            state.next_batch = state.next_batch.max(last.number.saturating_add(1));
            state.covered_by = state.covered_by.max(last.live.covered_by);
        }
        let (mut first, mut needs_cover) = (state.next_batch, state.covered_by);
        let mut batches = VecDeque::new();
        // Of two copies, the later comes first here.
        for batch in self.batches.iter().rev() {
            if first.checked_sub(1) == Some(batch.number) {
                (first, needs_cover) = (batch.number, batch.covered_before);
                batches.push_front(batch.live);
            }
        }
        Some(Group { state, first, batches, needs_cover })
    }
}

/// Gives `take` the records of `batches`, in order. Their checksums are verified again.
pub(super) fn read_records(
    files: &dyn Files,
    seal: &Seal,
    batches: &[LiveBatch],
    take: &mut dyn FnMut(Record),
) -> Result<()> {
    let (mut sectors, mut bytes) = (Vec::new(), Vec::new());
    for batches in batches.chunk_by(|one, next| one.place.segment == next.place.segment) {
        let name = segment_name(batches[0].place.segment);
        let unreadable = || Error::Damaged(format!("{name} has changed since it was written"));
        let classify = |error: io::Error| match error.kind() {
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => unreadable(),
            _ => Error::Io(error),
        };
        let reader = files.reader(&name).map_err(classify)?;
        for near in batches.chunk_by(is_shortly_before) {
            let (first, last) = (near[0].place.sectors(), near[near.len() - 1].place.sectors());
            sectors.resize(last.end - first.start, 0);
            reader.read_at(first.start as u64, &mut sectors).map_err(classify)?;
            for LiveBatch { place, .. } in near {
                let own = &sectors[place.sectors().start - first.start..];
                let decoded =
                    place.extract(seal, own, &mut bytes).and_then(|()| decode(&bytes, take));
                decoded.ok_or_else(unreadable)?;
            }
        }
    }
    Ok(())
}

fn is_shortly_before(one: &LiveBatch, next: &LiveBatch) -> bool {
    let (one, next) = (one.place.sectors(), next.place.sectors());
    (one.start..one.end + GAP_BYTES_MAX).contains(&next.start) && next.end >= one.end
}

fn decode(batch: &[u8], take: &mut dyn FnMut(Record)) -> Option<()> {
    let (_, mut records, _) = item::split(batch)?;
    while !records.is_empty() {
        let record: Record;
        (record, records) = postcard::take_from_bytes(records).ok()?;
        if record.index().is_some_and(|index| index > INDEX_MAX) {
            return None;
        }
        take(record);
    }
    Some(())
}
