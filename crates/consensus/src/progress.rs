//! How much of a leader's log one follower is known to hold, and where the next append to it begins.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    /// The last entry that the follower has synced, as the leader has it.
    pub matched: u64,
    /// The first entry that it has not been sent.
    pub next: u64,
    flow: Flow,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Flow {
    /// The leader does not know where the two logs part, and may send one append to find out.
    #[default]
    Probing,
    /// That append has not been answered.
    Probed,
    /// The logs agree, so each append leaves without waiting for the last.
    Streaming,
}

impl Progress {
    /// For a follower of which nothing is known. It is first offered the entry at `next`.
    pub fn new(next: u64) -> Self {
        Self { next, ..Self::default() }
    }

    pub fn is_streaming(&self) -> bool {
        self.flow == Flow::Streaming
    }

    pub fn awaits_answer(&self) -> bool {
        self.flow == Flow::Probed
    }

    /// An append has left whose last entry is at `index`.
    pub fn note_sent(&mut self, index: u64) {
        match self.flow {
            Flow::Streaming => self.next = index + 1,
            Flow::Probing | Flow::Probed => self.flow = Flow::Probed,
        }
    }

    /// Streams from the last entry that is known to match.
    pub fn stream(&mut self) {
        (self.flow, self.next) = (Flow::Streaming, self.matched + 1);
    }

    /// Takes all that was streamed beyond the last known match as lost.
    pub fn end_stream(&mut self) {
        if self.is_streaming() {
            (self.flow, self.next) = (Flow::Probing, self.matched + 1);
        }
    }

    /// The follower has synced through `index`. Returns whether that is news.
    pub fn note_synced(&mut self, index: u64) -> bool {
        let is_news = index > self.matched;
        self.matched = self.matched.max(index);
        self.next = self.next.max(index + 1);
        if is_news && !self.is_streaming() {
            self.stream();
        }
        is_news
    }

    /// The follower lacks the entry at `index`, and cannot match beyond `hint`. A refusal that a
    /// later answer has overtaken changes nothing.
    pub fn note_refused(&mut self, index: u64, hint: u64) {
        if self.is_streaming() {
            if index > self.matched {
                self.end_stream();
            }
        } else if self.next.checked_sub(1) == Some(index) {
            (self.flow, self.next) = (Flow::Probing, index.min(hint + 1).max(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_waits_for_its_own_answer_and_then_goes_back_to_the_hint() {
        let mut progress = Progress::new(10);
        progress.note_sent(12);
        progress.note_refused(7, 2);
        assert!(progress.awaits_answer());
        progress.note_refused(9, 4);
        assert_eq!(progress, Progress::new(5));
    }

    #[test]
    fn a_stream_ends_only_for_a_refusal_beyond_the_last_match() {
        let mut progress = Progress::new(5);
        assert!(progress.note_synced(6));
        progress.note_sent(20);
        assert!(!progress.note_synced(6));
        progress.note_refused(6, 0);
        assert_eq!((progress.is_streaming(), progress.next), (true, 21));
        progress.note_refused(15, 0);
        assert_eq!((progress.is_streaming(), progress.next), (false, 7));
    }
}
