//! A disk that keeps exactly what storage promises to keep.

use tollgate_consensus::{Disk, Entry, Limits, Read, Record, Recovered};

use crate::oracle::State;

#[derive(Clone)]
pub struct Drive {
    pub verdict: Disk,
    pub snapshot: State,
    pub records: Vec<Record>,
}

impl Drive {
    pub fn empty(verdict: Disk) -> Self {
        Self { verdict, snapshot: State::default(), records: Vec::new() }
    }

    /// The same contents in other files.
    pub fn copied(&self) -> Self {
        let verdict = if self.verdict == Disk::Lost { Disk::Lost } else { Disk::Copied };
        Self { verdict, ..self.clone() }
    }

    pub fn read(&self, read: Read) -> Vec<Entry> {
        let mut answer = read.answer();
        self.records.iter().cloned().for_each(|record| answer.take(record));
        answer.entries
    }

    pub fn recover(&self, limits: &Limits) -> Recovered {
        let mut recovered = Recovered::new(self.verdict, self.snapshot.position)
            .with_memory_bytes(limits.log_only_bytes);
        self.records.iter().cloned().for_each(|record| recovered.replay(record));
        recovered
    }

    pub fn sync(&mut self, records: Vec<Record>) {
        self.records.extend(records);
        self.verdict = Disk::Intact;
    }

    /// Saves a snapshot, and drops as many as `most` of the records that it makes needless.
    pub fn save(&mut self, snapshot: State, most: usize) {
        self.snapshot = snapshot;
        self.drop_below(snapshot.position.index, most);
    }

    /// The same for a peer's snapshot, which may be beyond the complete index.
    pub fn save_fetched(&mut self, snapshot: State, most: usize) {
        self.snapshot = snapshot;
        let kept_from = self.records.iter().rev().find_map(|record| match record {
            Record::Standing(standing) => Some(standing.log_kept_from(snapshot.position.index)),
            _ => None,
        });
        self.drop_below(kept_from.unwrap_or(snapshot.position.index), most);
    }

    /// Drops as many as `most` of the records that the last skip makes needless.
    pub fn drop_skipped(&mut self, most: usize) {
        let skip = self.records.iter().rfind(|record| matches!(record, Record::Skip(_)));
        self.drop_below(skip.and_then(Record::index).unwrap_or(0), most);
    }

    fn drop_below(&mut self, index: u64, most: usize) {
        let needless = |record: &&Record| record.index().is_none_or(|i| i < index);
        let count = self.records.iter().take(most).take_while(needless).count();
        let is_standing = |record: &Record| matches!(record, Record::Standing(_));
        let standing = self.records.drain(..count).rfind(is_standing);
        self.records.splice(..0, standing);
    }
}
