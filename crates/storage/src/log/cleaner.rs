//! Keeps the log short, as the cleaner of a log-structured file system does.
//!
//! Segments are removed oldest first, once nothing in them is live. An idle or stopped group would
//! hold that up for ever, so its batches are copied forward: a background chore reads them into a
//! queue, and each append takes a few along in its own frame. The index moves to a copy only when
//! that frame has been synced, so a crash finds the original, the copy, or both.
//!
//! Copying begins only when more than half of the log is dead. A pass over the whole log therefore
//! frees more than it copies, and a group that has the log to itself is hardly ever copied.

use std::collections::{BTreeMap, VecDeque};

use super::{
    SharedLog,
    frame::{self, BadBytes, Place},
    index::{Change, Index},
    item::{GroupId, Item, items},
    segment::segment_name,
};
use crate::{
    background::Pace,
    error::{Result, damaged},
    files::Files,
};

/// An append copies this many times its own bytes, so that cleaning outruns writing.
const COPY_RATIO: usize = 4;
/// Even the smallest append copies this fraction of a full segment, which is 64 KiB on a real disk.
const COPY_SHARE_MIN: usize = 128;

/// The batches that wait to be copied. They come to two segments at most.
#[derive(Default)]
pub(super) struct CopyQueue {
    batches: VecDeque<QueuedBatch>,
    bytes: usize,
    /// The segments before this one have been read.
    next_segment: u64,
}

struct QueuedBatch {
    group: GroupId,
    number: u64,
    from: Place,
    item: Vec<u8>,
}

impl CopyQueue {
    /// Adds to `payload` as many batches as its size pays for. If the active segment has `room` for
    /// the payload and a batch, they fill that and no more, so that the rest of it is not wasted.
    pub fn drain_into(
        &mut self,
        files: &dyn Files,
        room: usize,
        index: &mut Index,
        payload: &mut Vec<u8>,
        changes: &mut Vec<Change>,
    ) {
        if self.batches.is_empty() {
            return;
        }
        let budget =
            (COPY_RATIO * payload.len()).max(full_segment(files) as usize / COPY_SHARE_MIN);
        let end = payload.len() + budget;
        let fits = |payload: &[u8], next: &QueuedBatch| payload.len() + next.item.len() <= room;
        let fills_segment = self.batches.front().is_some_and(|next| fits(payload, next));
        while payload.len() < end
            && let Some(next) = self.batches.front()
            && (!fills_segment || fits(payload, next))
        {
            let QueuedBatch { group, number, from, item } =
                self.batches.pop_front().expect("it is there");
            self.bytes -= item.len();
            if index.is_live(group, number, from) {
                let range = payload.len()..payload.len() + item.len();
                payload.extend_from_slice(&item);
                changes.push(Change::Copied { group, number, range });
            }
        }
    }
}

fn full_segment(files: &dyn Files) -> u64 {
    *files.segment_bytes().end()
}

impl SharedLog {
    pub(super) fn needs_cleaning(&self) -> bool {
        self.removable().is_some() || self.next_to_empty().is_some()
    }

    /// Does all that can be done without an append.
    pub(super) fn clean(&self) -> Result<()> {
        self.remove_dead_segments()?;
        while let Some(segment) = self.next_to_empty() {
            let batches = self.read_live_batches(segment)?;
            let mut queue = self.copy_queue();
            queue.bytes += batches.iter().map(|batch| batch.item.len()).sum::<usize>();
            queue.batches.extend(batches);
            queue.next_segment = segment + 1;
        }
        Ok(())
    }

    pub(crate) fn remove_dead_segments(&self) -> std::io::Result<()> {
        while self.removable().is_some() {
            let turn = self.removal.write().expect("no holder panics");
            let Some(segment) = self.removable() else { break };
            // One at a time, or a power cut could leave a gap.
            let others = self.index().usage.count() - 1;
            self.spares.retire(&*self.files, segment, others)?;
            self.index().usage.note_removed();
            drop(turn);
            self.files.rest(Pace::default());
        }
        Ok(())
    }

    fn removable(&self) -> Option<u64> {
        self.index().usage.removable()
    }

    fn next_to_empty(&self) -> Option<u64> {
        let full = full_segment(&*self.files);
        let queue = self.copy_queue();
        let from = (queue.bytes < full as usize).then_some(queue.next_segment)?;
        // The oldest segment of a healthy log is partly dead, however little is live.
        self.index().usage.next_to_empty(from, full)
    }

    fn read_live_batches(&self, segment: u64) -> Result<Vec<QueuedBatch>> {
        let _no_removal = self.removal.read().expect("no holder panics");
        let index = self.index();
        let firsts: BTreeMap<_, _> = index.groups().map(|(id, group)| (id, group.first)).collect();
        let Some(end) = index.usage.end_if_live(segment) else { return Ok(Vec::new()) };
        drop(index);

        let (name, mut batches) = (segment_name(segment), Vec::new());
        let file = self.files.read(&name)?.unwrap_or_default();
        let scanned = frame::scan(&self.seal, segment, &file, |start, payload| {
            items(payload).all(|item| {
                let Some((item, range)) = item else { return false };
                if let Item::Batch(batch) = item
                    && firsts.get(&batch.group).is_some_and(|&first| batch.number >= first)
                {
                    let (item, from) =
                        (payload[range.clone()].into(), Place::new(segment, start, range));
                    batches.push(QueuedBatch {
                        group: batch.group,
                        number: batch.number,
                        from,
                        item,
                    });
                }
                true
            })
        });
        match scanned {
            Ok(tail) if tail.last.end as u64 == end => Ok(batches),
            Ok(_) => damaged(format!("{name} has been cut short")),
            Err(BadBytes(offset)) => damaged(format!("{name} is unreadable at byte {offset}")),
        }
    }
}
