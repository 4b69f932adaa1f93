//! Writes frames to numbered segments that were filled with zeros beforehand.
//!
//! A frame is one write and one `fdatasync`, and never waits for anything else: the next segment is
//! prepared in the background, and if that is late the present one grows, for one more sync.

use std::{
    io, mem,
    sync::{
        Arc,
        mpsc::{self, Receiver, TryRecvError},
    },
    time::Instant,
};

use super::{
    frame,
    read::{Active, Contents, Repair},
    seal::Seal,
    segment::{Head, Segment, segment_name},
    spares::Spares,
};
use crate::{
    background::Pace,
    files::{Files, SECTOR_BYTES},
};

/// The most that the buffer keeps between frames.
const BUFFER_BYTES_KEPT: usize = 1 << 20;

pub(super) struct Writer {
    files: Arc<dyn Files>,
    spares: Arc<Spares>,
    active: Segment,
    active_since: Instant,
    /// Where the active segment's frames end.
    end: usize,
    /// What the next frame must hold.
    head: Option<Head>,
    /// Yields it once it has been prepared.
    next_segment: Option<Receiver<io::Result<Segment>>>,
    frame: Vec<u8>,
}

impl Writer {
    /// Carries on after `contents`. If the files are copies, the next frame adopts them.
    pub fn resume(
        files: Arc<dyn Files>,
        spares: Arc<Spares>,
        contents: &Contents,
        is_copy: bool,
    ) -> io::Result<Self> {
        // The last frame is written again, because it may have been read from memory: a process
        // can die before its sync, and a failed sync leaves pages that only look clean.
        for Repair { number, offset, bytes } in &contents.repairs {
            if !bytes.is_empty() {
                let mut file = files.open(&segment_name(*number))?;
                file.write_at(*offset as u64, bytes)?;
                file.sync()?;
            }
        }
        let (active, end, head) =
            if let Some(Active { number, head, end, length }) = contents.active {
                let name = segment_name(number);
                let (file, stamp) = (files.open(&name)?, files.stamp(&name)?);
                let active = Segment { number, file, bytes: head.bytes, length, stamp };
                let head = is_copy.then(|| active.head(head.previous_end));
                (active, end, head)
            } else {
                let number = contents.unused.first().copied().unwrap_or(1);
                let bytes = Segment::bytes_after(&*files, None);
                let first = Segment::prepare(&*files, &spares, number, bytes, Pace::default())?;
                let head = first.head(0);
                (first, 0, Some(head))
            };
        let active_since = Instant::now();
        Ok(Self {
            files,
            spares,
            active,
            active_since,
            end,
            head,
            next_segment: None,
            frame: Vec::new(),
        })
    }

    /// The most payload that still fits in the active segment, before the sector of zeros that ends it.
    pub fn room(&self) -> usize {
        let sectors = self.active.bytes as usize / SECTOR_BYTES;
        frame::capacity(self.end, sectors.saturating_sub(1) * SECTOR_BYTES)
    }

    /// Chooses the segment for a payload of this size, and returns a head if the frame needs one.
    pub fn begin_frame(&mut self, payload_bytes: usize) -> io::Result<Option<Head>> {
        if payload_bytes > self.room() && self.end > 0 {
            self.rotate()?;
        }
        Ok(self.head.take())
    }

    /// The active segment, and where its frames end.
    pub fn position(&self) -> (u64, usize) {
        (self.active.number, self.end)
    }

    /// Writes one frame, and syncs it.
    pub fn write_frame(&mut self, seal: &Seal, payload: &[u8]) -> io::Result<()> {
        frame::encode(seal, self.active.number, self.end, payload, &mut self.frame);
        self.active.make_room(self.end + self.frame.len())?;
        self.active.file.write_at(self.end as u64, &self.frame)?;
        self.end += self.frame.len();
        if self.frame.len() > BUFFER_BYTES_KEPT {
            self.frame = Vec::new();
        }
        if planted::bug("log-without-sync") { Ok(()) } else { self.active.file.sync() }
    }

    /// Has the next segment prepared in the background, if it is time for that.
    pub fn order_next(&mut self) -> io::Result<()> {
        if self.next_segment.is_some() || self.end as u64 <= self.active.order_next_at() {
            return Ok(());
        }
        let (files, spares, number) =
            (self.files.clone(), self.spares.clone(), self.active.number + 1);
        let bytes = Segment::bytes_after(&*files, Some(self.active.bytes));
        let pace = Pace::since(self.active_since);
        let (sender, receiver) = mpsc::channel();
        self.next_segment = Some(receiver);
        self.files.spawn(Box::new(move || {
            let segment = Segment::prepare(&*files, &spares, number, bytes, pace);
            // Whoever has waited for this chore may expect the folder to be unlocked.
            drop(files);
            let _ = sender.send(segment);
        }))
    }

    /// Waits until no segment is being prepared.
    pub fn finish(&mut self) {
        if let Some(next_segment) = self.next_segment.take() {
            let _ = next_segment.recv();
        }
    }

    /// Moves on to the next segment, if that is ready.
    fn rotate(&mut self) -> io::Result<()> {
        let next = match self.next_segment.as_ref().map(Receiver::try_recv) {
            None | Some(Err(TryRecvError::Empty)) => return Ok(()),
            // That may be long past. If the disk is still full, the present segment cannot grow.
            Some(Ok(Err(error))) if error.kind() == io::ErrorKind::StorageFull => {
                self.next_segment = None;
                return Ok(());
            }
            Some(result) => result.map_err(io::Error::other)??,
        };
        self.next_segment = None;
        self.head = Some(next.head(mem::take(&mut self.end)));
        (self.active, self.active_since) = (next, Instant::now());
        Ok(())
    }
}
