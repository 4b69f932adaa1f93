//! The log: consensus's records, in numbered segments that were filled with zeros beforehand.
//!
//! An append is one write and one `fdatasync`, and never waits for anything else: the next segment
//! is prepared in the background, and if that is late the present one grows, for one more sync.
//! The segments that a skip makes needless are removed in the background too.
//!
//! The stamps that show the files to be genuine are written in the same frame as the first records
//! after each start. So a verdict on the disk stands exactly until consensus has recorded it.

pub(crate) mod frame;
mod read;
mod segment;

use std::{
    collections::VecDeque,
    io, mem,
    sync::{
        Arc, Mutex, MutexGuard,
        mpsc::{self, Receiver, TryRecvError},
    },
    time::Instant,
};

use read::{Active, Repair};
pub(crate) use read::{Contents, read};
pub(crate) use segment::segment_number;
use segment::{Closed, Head, Segment, Summary, segment_name};
use serde::Serialize;
use tollgate_consensus::{Position, Record, Write};

use crate::{
    background::Pace,
    files::{Files, SECTOR_BYTES},
    identity::IDENTITY,
};

/// The most that the buffers keep between appends.
const BUFFER_BYTES_KEPT: usize = 1 << 20;

/// Takes a replica's writes.
pub struct Log {
    files: Arc<dyn Files>,
    active: Segment,
    active_since: Instant,
    /// Where the active segment's frames end.
    end: usize,
    /// What the next frame must open with.
    head: Option<Head>,
    summary: Summary,
    /// Yields it once it has been prepared.
    next_segment: Option<Receiver<io::Result<Segment>>>,
    trimmer: Trimmer,
    /// Disconnects once the segments before the last skip have been removed.
    trimmed: Option<Receiver<()>>,
    failed: bool,
    payload: Vec<u8>,
    frame: Vec<u8>,
}

impl Log {
    /// Appends `writes`, in order, and returns once they are on disk. A crash keeps all or none.
    ///
    /// After an error the replica must stop, since nobody knows what a failed sync has kept.
    /// Nothing that an earlier append returned from is lost.
    pub fn append(&mut self, writes: &[Write]) -> io::Result<()> {
        if self.failed {
            return Err(io::Error::other("an earlier write to the log failed"));
        }
        if writes.is_empty() {
            return Ok(());
        }
        let result = self.write(writes.iter().flat_map(|write| &write.records));
        self.failed = result.is_err();
        result
    }

    /// Writes the log of a folder that has never been opened.
    pub(crate) fn found(files: Arc<dyn Files>, snapshot: Position) -> io::Result<()> {
        let head = Head { founding: true, covered_by: snapshot.index, ..Head::default() };
        let first =
            Segment::prepare(&*files, 1, Segment::bytes_after(&*files, None), Pace::default())?;
        Self::new(files, first, 0, head)?.write_frame([].iter())
    }

    /// Carries on after `contents`.
    pub(crate) fn resume(files: Arc<dyn Files>, contents: Contents) -> io::Result<Self> {
        // The last frame is written again, because it may have been read from memory: a process
        // can die before its sync, and a failed sync leaves pages that only look clean.
        for Repair { number, offset, bytes } in contents.repairs {
            if !bytes.is_empty() {
                let mut file = files.open(&segment_name(number))?;
                file.write_at(offset as u64, &bytes)?;
                file.sync()?;
            }
        }
        let mut log = if let Some(Active { number, head, end, length }) = contents.active {
            let name = segment_name(number);
            let (file, stamp) = (files.open(&name)?, files.stamp(&name)?);
            let active = Segment { number, file, bytes: head.bytes, length, stamp };
            let standing = contents.summary.standing.clone();
            Self::new(files, active, end, Head { founding: false, standing, ..head })?
        } else {
            let number = contents.unused.first().copied().unwrap_or(1);
            let first = Segment::prepare(
                &*files,
                number,
                Segment::bytes_after(&*files, None),
                Pace::default(),
            )?;
            Self::new(files, first, 0, Head::default())?
        };
        log.summary = contents.summary;
        log.trimmer.closed().extend(contents.closed);
        Ok(log)
    }

    pub(crate) fn trimmer(&self) -> Trimmer {
        self.trimmer.clone()
    }

    fn new(files: Arc<dyn Files>, active: Segment, end: usize, head: Head) -> io::Result<Self> {
        Ok(Self {
            head: Some(stamped(head, &*files, &active)?),
            files,
            active,
            active_since: Instant::now(),
            end,
            summary: Summary::default(),
            next_segment: None,
            trimmer: Trimmer::default(),
            trimmed: None,
            failed: false,
            payload: Vec::new(),
            frame: Vec::new(),
        })
    }

    fn write<'a>(&mut self, records: impl Iterator<Item = &'a Record> + Clone) -> io::Result<()> {
        let size = |record: &Record| match record {
            Record::Entry(entry) => entry.data.len(),
            _ => 0,
        };
        // With room for the framing, and for the sector of zeros that ends a segment.
        let data = records.clone().map(size).sum::<usize>();
        let wanted = (self.end + data + data / 16 + 3 * SECTOR_BYTES) as u64;
        let closed = if wanted > self.active.bytes && self.end > 0 { self.rotate()? } else { None };
        let skipped_before = self.summary.skipped_to;
        self.write_frame(records)?;
        // Only now is the standing safe in the new segment.
        if let Some(closed) = closed {
            self.trimmer.closed().push_back(closed);
        }
        // A log-only replica saves no snapshots, so nothing else would keep its log short.
        if self.summary.skipped_to > skipped_before {
            self.order_trim(self.summary.skipped_to)?;
        }
        if self.next_segment.is_none() && self.end as u64 > self.active.order_next_at() {
            self.order_next()?;
        }
        Ok(())
    }

    fn write_frame<'a>(&mut self, records: impl Iterator<Item = &'a Record>) -> io::Result<()> {
        self.payload.clear();
        encode(&self.head.take(), &mut self.payload);
        for record in records {
            self.summary.note(record);
            encode(record, &mut self.payload);
        }
        frame::encode(self.active.number, self.end, &self.payload, &mut self.frame);
        self.active.make_room(self.end + self.frame.len())?;
        self.active.file.write_at(self.end as u64, &self.frame)?;
        self.end += self.frame.len();
        if self.frame.len() > BUFFER_BYTES_KEPT {
            (self.payload, self.frame) = Default::default();
        }
        self.active.file.sync()
    }

    /// Moves on to the next segment, if that is ready.
    fn rotate(&mut self) -> io::Result<Option<Closed>> {
        let next = match self.next_segment.as_ref().map(Receiver::try_recv) {
            None | Some(Err(TryRecvError::Empty)) => return Ok(None),
            // That may be long past. If the disk is still full, the present segment cannot grow.
            Some(Ok(Err(error))) if error.kind() == io::ErrorKind::StorageFull => {
                self.next_segment = None;
                return Ok(None);
            }
            Some(result) => result.map_err(io::Error::other)??,
        };
        self.next_segment = None;
        let (covered_by, standing) = (self.summary.covered_by, self.summary.standing.clone());
        let head = Head { previous_end: self.end, covered_by, standing, ..Head::default() };
        self.head = Some(stamped(head, &*self.files, &next)?);
        (self.end, self.active_since) = (0, Instant::now());
        Ok(Some(Closed { number: mem::replace(&mut self.active, next).number, covered_by }))
    }

    fn order_next(&mut self) -> io::Result<()> {
        let (files, number) = (self.files.clone(), self.active.number + 1);
        let bytes = Segment::bytes_after(&*files, Some(self.active.bytes));
        let pace = Pace::since(self.active_since);
        let (sender, receiver) = mpsc::channel();
        self.next_segment = Some(receiver);
        self.files.spawn(Box::new(move || {
            let segment = Segment::prepare(&*files, number, bytes, pace);
            // Whoever has waited for this chore may expect the folder to be unlocked.
            drop(files);
            let _ = sender.send(segment);
        }))
    }

    /// Removes the segments that end by `index` in the background, since each costs a sync.
    fn order_trim(&mut self, index: u64) -> io::Result<()> {
        let (files, trimmer) = (self.files.clone(), self.trimmer.clone());
        let (sender, receiver) = mpsc::channel();
        let earlier = self.trimmed.replace(receiver);
        self.files.spawn(Box::new(move || {
            earlier.iter().for_each(|earlier| _ = earlier.recv());
            if let Err(error) = trimmer.trim(&*files, index) {
                tracing::warn!(%error, "cannot remove old log; the next skip or snapshot will");
            }
            // In this order, so that the folder is unlocked once the log has been dropped.
            drop((files, sender));
        }))
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        if let Some(next_segment) = &self.next_segment {
            let _ = next_segment.recv();
        }
        if let Some(trimmed) = &self.trimmed {
            let _ = trimmed.recv();
        }
    }
}

fn stamped(head: Head, files: &dyn Files, segment: &Segment) -> io::Result<Head> {
    Ok(Head { bytes: segment.bytes, identity: files.stamp(IDENTITY)?, own: segment.stamp, ..head })
}

fn encode(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("records can be encoded");
}

/// Removes the segments that a snapshot or a skip has made needless, from either's thread.
#[derive(Clone, Default)]
pub(crate) struct Trimmer {
    closed: Arc<Mutex<VecDeque<Closed>>>,
    /// Held while files are removed. Closing a segment does not wait for it.
    trimming: Arc<Mutex<()>>,
}

impl Trimmer {
    pub fn trim(&self, files: &dyn Files, index: u64) -> io::Result<()> {
        let _turn = self.trimming.lock().expect("no holder panics");
        let oldest = || self.closed().front().copied();
        while let Some(closed) = oldest().filter(|closed| closed.covered_by <= index) {
            // One at a time, or a power cut could leave a gap.
            files.remove(&segment_name(closed.number))?;
            files.sync_names()?;
            self.closed().pop_front();
            files.rest(Pace::default());
        }
        Ok(())
    }

    fn closed(&self) -> MutexGuard<'_, VecDeque<Closed>> {
        self.closed.lock().expect("no holder panics")
    }
}
