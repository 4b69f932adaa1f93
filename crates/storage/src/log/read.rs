//! Reads a log back, and checks that its segments are all there and are the ones that it wrote.

use std::io;

use tollgate_consensus::{Disk, Position, Record};

use super::{
    frame::{self, BadBytes, Tail},
    segment::{Closed, Head, Segment, Summary, segment_name, segment_number},
};
use crate::{
    error::{Result, damaged},
    files::{Files, SECTOR_BYTES},
    identity::IDENTITY,
};

/// What a log's files hold.
#[derive(Default)]
pub(crate) struct Contents {
    pub records: Vec<Record>,
    pub(super) summary: Summary,
    /// The least index of a snapshot or a skip that excuses what was before the first segment.
    needs_cover: u64,
    pub(super) closed: Vec<Closed>,
    /// The last segment that has a whole frame.
    pub(super) active: Option<Active>,
    /// The segments that have none.
    pub(super) unused: Vec<u64>,
    /// Writes that leave the last frame as it is and nothing but zeros after it.
    pub(super) repairs: Vec<Repair>,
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

/// Reads the log that continues `snapshot`. It changes nothing.
pub(crate) fn read(files: &dyn Files, snapshot: Position) -> Result<Contents> {
    let mut numbers: Vec<_> = files.list()?.iter().filter_map(|it| segment_number(it)).collect();
    numbers.sort_unstable();
    if let Some(pair) = numbers.windows(2).find(|pair| pair[0] + 1 != pair[1]) {
        return damaged(format!("{} is missing", segment_name(pair[0] + 1)));
    }
    let mut contents = Contents::default();
    for &number in &numbers {
        let file = files.read(&segment_name(number))?.unwrap_or_default();
        if let Err(flaw) = contents.add_segment(number, &file) {
            return damaged(format!("{} {flaw}", segment_name(number)));
        }
        // A segment is given its full length before the next is created. One that is shorter may
        // have lost all its frames, and with them the head that would have told its length.
        let before = contents.active.as_ref().map(|active| active.head.bytes);
        let is_short = (file.len() as u64) < Segment::bytes_after(files, before);
        if contents.unused == [number] && is_short && numbers.last() != Some(&number) {
            return damaged(format!("{} has been cut short", segment_name(number)));
        }
    }
    if contents.needs_cover > snapshot.index.max(contents.summary.skipped_to) {
        return damaged("the log's first segments are missing");
    }
    if contents.active.is_some() && contents.unused.is_empty() {
        return damaged("the log's last segments are missing");
    }
    Ok(contents)
}

impl Contents {
    /// Whether the log was formatted for a shard's first start, and has not been written since.
    pub fn is_founding(&self) -> bool {
        self.active.as_ref().is_some_and(|active| active.head.founding)
    }

    /// How far these contents can be believed.
    pub fn verdict(&self, files: &dyn Files) -> io::Result<Disk> {
        let Some(Active { number, head, .. }) = &self.active else { return Ok(Disk::Lost) };
        // A segment's change time moves with each write, and a power cut may keep either without
        // the other. So only the identity file's is compared.
        let own = files.stamp(&segment_name(*number))?;
        let genuine = files.stamp(IDENTITY)? == head.identity
            && (own.inode, own.born_ns) == (head.own.inode, head.own.born_ns)
            && !own.backdated;
        Ok(match (genuine, head.founding) {
            (false, _) => Disk::Copied,
            (true, true) => Disk::Founding,
            (true, false) => Disk::Intact,
        })
    }

    fn add_segment(&mut self, number: u64, file: &[u8]) -> Result<(), String> {
        let mut latest = None;
        let take = |payload: &[u8]| self.add_frame(payload, &mut latest).is_some();
        let Tail { last, torn_end } = frame::scan(number, file, take)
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
        let covered_by = head.covered_by;
        if self.active.is_none() {
            self.needs_cover = covered_by;
        }
        let length = file.len() as u64;
        let before = self.active.replace(Active { number, head, end: last.end, length });
        self.closed.extend(before.map(|before| Closed { number: before.number, covered_by }));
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

    fn add_frame(&mut self, payload: &[u8], latest: &mut Option<Head>) -> Option<()> {
        let (head, mut rest) = postcard::take_from_bytes::<Option<Head>>(payload).ok()?;
        if let Some(head) = head {
            self.summary.covered_by = self.summary.covered_by.max(head.covered_by);
            head.standing.iter().for_each(|it| self.add_record(Record::Standing(it.clone())));
            *latest = Some(head);
        }
        latest.as_ref()?;
        while !rest.is_empty() {
            let record;
            (record, rest) = postcard::take_from_bytes(rest).ok()?;
            self.add_record(record);
        }
        Some(())
    }

    fn add_record(&mut self, record: Record) {
        self.summary.note(&record);
        self.records.push(record);
    }
}
