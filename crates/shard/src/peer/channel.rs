//! Receipts and reports: a sliding window with cumulative acknowledgments, in each direction.
//!
//! The books' [`Channel`] holds what has committed. This holds what the leader knows beyond that.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Books, Channel, Head, Receipt, Report, Return, ShardId, Status, Transfer};

use super::message::ChannelItem;

/// How long a new leader looks for another shard before it acknowledges debits towards it anyway.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_millis(500);
/// The most reports that wait for their returns to commit. A later one covers the earlier.
const REPORTS_MAX: usize = 64;
/// About how many old receipts a leader sends or takes in one turn, since it must not miss its heartbeats.
/// A new link carries them in runs, which are each peer's share of that, or else this long.
pub(super) const RECEIPTS_PER_TURN: u64 = 8_192;
pub(super) const OPENING_RUN_MIN: u64 = 256;
/// So many runs go ahead of the reports that a backlog takes no more round trips and commits than this.
const OPENING_TRIPS_MAX: u64 = 8;

/// The two ends of a channel differ on the receipts so far.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Disagreement;

pub(crate) struct ChannelEnd {
    /// Transfers that have been accepted, and whose receipts are not written yet.
    unwritten: u64,
    /// Of our receipts: the last that an earlier leader wrote, the last put on the present link, the
    /// last that the peer has committed, and the last whose return has been proposed.
    inherited: u64,
    queued: u64,
    reported: u64,
    returned: u64,
    /// Of the receipts that were written before the present link opened: the last that a frame has
    /// carried, the last of all, and how many were unreported then.
    resent: u64,
    opened_with: u64,
    opening_backlog: u64,
    /// The peer's reports that cover a return which has not committed here.
    reports: VecDeque<Report>,
    /// Set until the peer first answers in this term, or this time has come. It may have counted this
    /// shard as absent, and would refuse a spend of money that it has not heard of. So until then no
    /// client is told `debited` of a payment to it.
    first_contact_by: Option<Instant>,
    /// Of the peer's receipts: the last whose credit has been proposed, and the last that a client
    /// is waiting for.
    received: Head,
    awaited: u64,
    is_report_owed: bool,
}

impl ChannelEnd {
    pub(super) fn new(now: Instant, channel: &Channel) -> Self {
        let sent = channel.sent.sequence;
        Self {
            unwritten: 0,
            inherited: if planted::bug("inherited-means-debited") { 0 } else { sent },
            queued: sent,
            reported: channel.settled(),
            returned: 0,
            resent: 0,
            opened_with: 0,
            opening_backlog: 0,
            reports: VecDeque::new(),
            first_contact_by: Some(now + FIRST_CONTACT_TIMEOUT),
            received: channel.received,
            awaited: 0,
            is_report_owed: false,
        }
    }

    /// The last of our receipts that the peer is known to have committed.
    pub fn reported(&self) -> u64 {
        self.reported
    }

    /// The last receipt and the last report that have come from the peer, committed here or not.
    pub(super) fn taken(&self) -> (Head, u64) {
        let waiting = self.reports.iter().map(|report| report.through.sequence);
        (self.received, waiting.fold(self.reported, u64::max))
    }

    /// How much of the window is taken.
    pub(super) fn backlog(&self, channel: &Channel) -> u64 {
        self.unwritten + channel.sent.sequence - self.reported
    }

    pub(super) fn expect_receipt(&mut self) {
        self.unwritten += 1;
    }

    /// An expected receipt has been written, or never will be.
    pub(super) fn stop_expecting_receipt(&mut self) {
        self.unwritten -= 1;
    }

    /// Whether the peer has reported every receipt that is on the link.
    pub(super) fn is_idle(&self) -> bool {
        self.reported == self.queued
    }

    /// A new link must carry every unreported receipt again. A report that waits for a return counts, since
    /// repeats bring no new report, and a long row of them would look like a dead link.
    pub(super) fn rewind(&mut self, channel: &Channel) {
        self.opened_with = channel.sent.sequence;
        self.resent = self.taken().1.min(self.opened_with);
        self.queued = self.opened_with;
        self.opening_backlog = self.opened_with.saturating_sub(self.reported);
    }

    /// The next run of them, as far as the peer's reports allow. Any report counts, since one that
    /// waits for a return may be waiting for the peer's own withheld receipts.
    fn next_run(&self, shards: u16) -> Receipts {
        let share = (RECEIPTS_PER_TURN / u64::from(shards)).max(OPENING_RUN_MIN);
        let ahead = RECEIPTS_PER_TURN.max(self.opening_backlog.div_ceil(OPENING_TRIPS_MAX));
        // The peer may have had some by an earlier link, and the books drop those that it reports.
        let after = self.resent.max(self.reported);
        let end = self.taken().1.saturating_add(ahead).min(self.opened_with);
        Receipts { after, through: end.clamp(after, after + share) }
    }

    pub(super) fn has_run(&self, shards: u16) -> bool {
        let Receipts { after, through } = self.next_run(shards);
        through > after
    }

    /// Copies that run from the books. A whole backlog would take too long for one turn.
    pub(super) fn take_run<'a>(
        &mut self,
        channel: &'a Channel,
        shards: u16,
    ) -> impl Iterator<Item = ChannelItem> + use<'a> {
        let Receipts { after, through } = self.next_run(shards);
        self.resent = through;
        let run = channel.after(after).take((through - after) as usize);
        run.map(|it| ChannelItem::Receipt(it.receipt.clone(), true))
    }

    pub(super) fn has_resent_all(&self) -> bool {
        self.resent >= self.opened_with
    }

    pub(super) fn has_unsent(&self, channel: &Channel) -> bool {
        self.queued < channel.sent.sequence
    }

    /// The receipts that the books have written, and that are not on the link yet.
    pub(super) fn take_unsent<'a>(
        &mut self,
        channel: &'a Channel,
        is_awaited: bool,
    ) -> impl Iterator<Item = ChannelItem> + use<'a> {
        let queued = std::mem::replace(&mut self.queued, channel.sent.sequence);
        channel.after(queued).map(move |it| ChannelItem::Receipt(it.receipt.clone(), is_awaited))
    }

    /// Says whether a receipt from the peer is new, and so is to be credited.
    pub fn take_receipt(
        &mut self,
        books: &Books,
        source: ShardId,
        receipt: &Receipt,
        is_awaited: bool,
    ) -> Result<bool, Disagreement> {
        if is_awaited {
            self.awaited = receipt.head.sequence;
        }
        let is_repeat =
            receipt.head.sequence < self.received.sequence || receipt.head == self.received;
        if is_repeat && !(planted::bug("no-sequence-numbers") && receipt.returned.is_none()) {
            return Ok(false);
        }
        let is_ours = receipt.beneficiary().is_some_and(|wallet| books.remote(wallet).is_none());
        if !is_ours || !receipt.follows(self.received) {
            return Err(Disagreement);
        }
        if let Some(Return { of, .. }) = receipt.returned {
            // The books would refuse to take back what we never sent.
            let sent = books
                .channel(source)
                .after(of.saturating_sub(1))
                .next()
                .filter(|sent| !sent.refunded);
            let is_genuine = of > self.reported.max(self.returned)
                && sent.is_some_and(|sent| sent.receipt.transfer == receipt.transfer);
            if !is_genuine {
                return Err(Disagreement);
            }
            self.returned = of;
        }
        self.received = receipt.head;
        Ok(true)
    }

    /// Whether a client of the peer is waiting for the report of this receipt.
    pub(super) fn is_awaited(&self, receipt: &Receipt) -> bool {
        receipt.head.sequence <= self.awaited
    }

    pub(super) fn owe_report(&mut self) {
        self.is_report_owed = true;
    }

    pub(super) fn take_owed_report(&mut self, channel: &Channel) -> Option<ChannelItem> {
        std::mem::take(&mut self.is_report_owed).then(|| ChannelItem::Report(channel.report()))
    }

    pub(super) fn take_report(&mut self, report: Report) {
        self.reports.truncate(REPORTS_MAX - 1);
        self.reports.push_back(report);
    }

    pub fn has_waiting_reports(&self) -> bool {
        !self.reports.is_empty()
    }

    /// Honours the next report that says something new, once the returns under it have committed.
    pub(super) fn honour_report(
        &mut self,
        channel: &Channel,
    ) -> Result<Option<Report>, Disagreement> {
        let is_ripe = |report: &mut Report| report.last_return <= channel.received.sequence;
        while let Some(report) = self.reports.pop_front_if(is_ripe) {
            if report.through.sequence > self.reported {
                if !channel.holds(report.through) {
                    return Err(Disagreement);
                }
                self.reported = report.through.sequence;
                return Ok(Some(report));
            }
        }
        Ok(None)
    }

    pub fn awaits_first_contact(&self) -> bool {
        self.first_contact_by.is_some()
    }

    pub(super) fn is_first_contact_overdue(&self, now: Instant) -> bool {
        self.first_contact_by.is_some_and(|limit| now >= limit)
    }

    /// Ends the wait for the first contact. Returns the receipts whose debits it has held back.
    pub(super) fn end_first_contact(&mut self, channel: &Channel) -> Option<Receipts> {
        self.first_contact_by.take()?;
        Some(Receipts { after: self.inherited.max(self.reported), through: channel.sent.sequence })
    }

    /// The status of the debit behind a receipt that the books still hold, if this leader can know it.
    ///
    /// An earlier leader may have heard a report, told a client `completed`, and died before
    /// logging it. So of an inherited receipt we say that, or nothing, and never less.
    pub fn status(&self, sequence: u64) -> Option<Status> {
        if sequence <= self.reported {
            Some(Status::Completed)
        } else {
            (sequence > self.inherited && !self.awaits_first_contact()).then_some(Status::Debited)
        }
    }
}

/// A run of our receipts, by their sequence numbers.
#[derive(Clone, Copy)]
pub(crate) struct Receipts {
    pub after: u64,
    pub through: u64,
}

impl Receipts {
    /// The transfers of those that carry a payment of this shard's, and have not come back.
    pub fn payments(self, channel: &Channel) -> impl Iterator<Item = &Transfer> {
        let all = channel.after(self.after).take((self.through - self.after) as usize);
        let payments = all.filter(|each| each.receipt.returned.is_none() && !each.refunded);
        payments.map(|each| &each.receipt.transfer)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Amount, Kind, Reason};

    use super::*;

    #[test]
    fn the_return_of_a_receipt_that_was_never_sent_is_not_taken() {
        let books = Books::new(0, 2);
        let (id, payee) = ("2:a".parse().unwrap(), "1".parse().unwrap());
        let transfer = Transfer::new(id, Kind::Payment(payee), Amount(5));
        let returned = Some(Return { of: 1, reason: Reason::UnknownPayee });
        let head = Head::default().then(&transfer, returned);
        let receipt = Receipt { head, transfer, attempt: None, returned };
        let mut end = ChannelEnd::new(Instant::now(), books.channel(1));
        assert_eq!(end.take_receipt(&books, 1, &receipt, false), Err(Disagreement));
        assert_eq!(end.taken(), (Head::default(), 0));
    }

    /// How many of this many receipts a new link carries in each round trip.
    fn trips(shards: u16, backlog: u64) -> Vec<u64> {
        let mut channel = Books::new(0, shards).channel(1).clone();
        let mut end = ChannelEnd::new(Instant::now(), &channel);
        channel.sent.sequence = backlog;
        end.rewind(&channel);
        let (mut runs, mut through) = (Vec::new(), Head::default());
        while through.sequence < backlog {
            while end.has_run(shards) {
                let before = end.resent;
                _ = end.take_run(&channel, shards);
                assert!(end.resent - before <= 256);
            }
            let last = end.resent;
            runs.push(last - through.sequence);
            through.sequence = last;
            end.take_report(Report { through, last_return: 0 });
        }
        runs
    }

    #[test]
    fn a_backlog_goes_in_short_runs_and_few_round_trips() {
        for shards in [32, 1_024] {
            assert_eq!(trips(shards, 100_000), [12_500; 8]);
            assert_eq!(trips(shards, 10_240), [8_192, 2_048]);
        }
    }
}
