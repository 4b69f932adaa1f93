//! The other shards. A [`Peer`] is all that this leader knows about one, and [`Peers`] is their table.
//!
//! Several small protocols share one ordered [`link`]. Each has its items in [`message`], and its
//! state in one member of `Peer`.
//!
//! A link opens with every unreported receipt, then the list of live offers, then a report. That
//! order is the whole recovery protocol: the receipts promote the lots whose debits committed, the
//! list withdraws all the others, and the report follows any return that it covers.

pub(crate) mod attendance;
mod channel;
mod commits;
mod intake;
mod keepalive;
mod link;
pub(crate) mod message;
mod offers;
mod pacer;
mod queries;
mod record;
mod seats;
mod sources;
mod table;
mod witness;

use std::time::Instant;

use tollgate_ledger::{Amount, Attempt, Books, Op, Receipt, Report, ShardId, Term};
use tollgate_speculation::PeerUpdate;
use tollgate_wire::{Node, Seat};

use self::{
    attendance::Attendance,
    channel::ChannelEnd,
    keepalive::{Action, Keepalive},
    link::{Link, Reaction},
    message::{
        ChannelItem, ControlItem, FundingItem, FundingQuery, OfferItem, SeatItem, WitnessItem,
    },
    offers::Offers,
    queries::Unconfirmed,
    seats::Seats,
    witness::Witness,
};
pub(crate) use self::{
    channel::{Disagreement, Receipts},
    intake::Intake,
    link::{Frame, Priority},
};
pub use self::{link::LinkMessage, record::Record, seats::seal_key, table::Peers};
use crate::Context;

/// Beyond this many shards, a leader sends no more frames for the upkeep of quiet links. Otherwise a
/// server's share of them would grow with the square of the shards.
const UPKEEP_SHARDS_MAX: u16 = 64;

pub(crate) struct Peer {
    pub shard: ShardId,
    pub link: Link,
    pub channel: ChannelEnd,
    pub offers: Offers,
    pub attendance: Attendance,
    pub queries: Unconfirmed,
    keepalive: Keepalive,
    witness: Witness,
    seats: Seats,
    /// The allowance that we have granted it.
    granted: Amount,
    /// The version of the third shards' commits that our link to it has carried.
    sources_told: sources::Version,
}

impl Peer {
    fn new(now: Instant, books: &Books, shard: ShardId, link: Link, granted: Amount) -> Self {
        Self {
            shard,
            link,
            channel: ChannelEnd::new(now, books.channel(shard)),
            offers: Offers::new(now),
            attendance: Attendance::new(now),
            queries: Unconfirmed::default(),
            keepalive: Keepalive::new(now, books.shard(), shard, books.shards()),
            witness: Witness::new(shard),
            seats: Seats::default(),
            granted,
            sources_told: 0,
        }
    }

    /// Its leader or, while we look for that, the seat last tried.
    fn node(&self) -> Node {
        Node { shard: self.shard, seat: self.link.seat() }
    }

    /// Takes a message from one of its seats, unless that is to be ignored, and keeps the link going.
    /// Call [`end_message`](Self::end_message) once the frame in it has been taken.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        from: Seat,
        message: LinkMessage,
        has_lease: bool,
    ) -> Option<Reaction> {
        let reply = |seat, reply| cx.network.send(Node { shard: self.shard, seat }, reply);
        let reaction = self.link.handle(cx.now, from, message, has_lease, reply)?;
        if reaction.open {
            self.open_link(cx.now, cx.books);
        }
        if reaction.probe {
            self.link.send(cx.now, Priority::Awaited, ControlItem::Probe);
        }
        Some(reaction)
    }

    /// Draws the consequences if a message has left us without a working link.
    pub fn end_message(&mut self, now: Instant) {
        if !self.link.is_live() {
            self.offers.set_allowance(Amount::ZERO);
        }
        if !self.link.is_open() {
            self.attendance.miss(now);
        }
    }

    fn open_link(&mut self, now: Instant, books: &Books) {
        self.channel.rewind(books.channel(self.shard));
        self.keepalive.reset(now);
        self.sources_told = 0;
        // They may be from an earlier leader, whose times would mislead this one.
        self.queries.clear();

        let priority = Priority::Awaited;
        self.link.send(now, priority, ChannelItem::Reported(self.channel.reported()));
        self.link.send(now, priority, WitnessItem::Lineage(books.lineage()));
        self.link.send_all(now, priority, books.oldest_recent_term().map(WitnessItem::RenewBefore));
        if planted::bug("offers-before-receipts") {
            self.link.send_all(now, priority, self.offers.opening(now));
        }
        self.link.begin_backlog();
        self.link.send_all(now, priority, self.offers.opening(now));
        self.link.send_all(now, priority, self.seats.opening(books));
        self.answer_probe(now);
    }

    fn drop_link(&mut self, now: Instant) {
        self.link.seek(now);
        self.end_message(now);
    }

    /// Tells the peer how far we have got, and its allowance.
    fn answer_probe(&mut self, now: Instant) {
        self.channel.owe_report();
        let allowance = self.link.incoming().map(|link| ControlItem::Allowance(link, self.granted));
        self.link.send_all(now, Priority::Awaited, allowance);
    }

    /// Its leader of this `term` has answered our link. Returns the receipts whose debits may now be told.
    fn take_allowance(
        &mut self,
        cx: &Context,
        term: Term,
        link: u64,
        allowance: Amount,
    ) -> Option<Receipts> {
        if !self.link.take_answer(term, link) {
            return None;
        }
        self.keepalive.reset(cx.now);
        self.offers.set_allowance(allowance);
        self.channel.end_first_contact(cx.books.channel(self.shard))
    }

    /// Speculation has accepted or reverted a payment to this shard.
    pub fn update(&mut self, now: Instant, update: PeerUpdate) {
        match update {
            PeerUpdate::Debit => self.channel.expect_receipt(),
            PeerUpdate::Offer(offer, value) => {
                self.channel.expect_receipt();
                self.offers.add(now, offer.clone(), value);
                self.link.send(now, Priority::Visible, OfferItem::Fresh(offer));
                if let Some(ask) = self.offers.ask_for_more(now) {
                    self.link.send(now, Priority::Awaited, ask);
                }
            }
            PeerUpdate::Withdrawal(attempt) => {
                self.channel.stop_expecting_receipt();
                self.offers.withdraw(attempt);
                self.keepalive.note_withdrawal();
                self.link.send(now, Priority::Spreading, OfferItem::Withdrawal(attempt));
            }
        }
    }

    /// The debit of a payment to this shard has committed, so its receipt is sent. An instant one
    /// has an `attempt`. It `is_awaited` if somebody is waiting for its credit.
    pub fn debited(&mut self, cx: &Context, attempt: Option<Attempt>, is_awaited: bool) {
        self.channel.stop_expecting_receipt();
        if let Some(attempt) = attempt {
            self.offers.commit(attempt, cx.books.channel(self.shard).sent.sequence);
        }
        let priority = match (is_awaited, attempt) {
            (true, _) => Priority::Awaited,
            (false, None) => Priority::Visible,
            // The payee has seen the offer.
            (false, Some(_)) => Priority::Bookkeeping,
        };
        self.send_receipts(cx.now, cx.books, priority);
    }

    /// The credit of one of its receipts has committed, so that is reported.
    pub fn credited(&mut self, cx: &Context, receipt: &Receipt) {
        // If the payee could not be paid, the books have written a receipt that returns the money.
        self.send_written(cx);
        self.channel.owe_report();
        let is_awaited = self.channel.is_awaited(receipt);
        self.link
            .owe_frame(cx.now, if is_awaited { Priority::Awaited } else { Priority::Bookkeeping });
    }

    /// Sends the receipts that the books have written unannounced.
    pub fn send_written(&mut self, cx: &Context) {
        if self.channel.has_unsent(cx.books.channel(self.shard)) {
            self.send_receipts(cx.now, cx.books, Priority::Awaited);
        }
    }

    fn send_receipts(&mut self, now: Instant, books: &Books, priority: Priority) {
        if self.channel.is_idle() {
            self.keepalive.expect_answer(now);
        }
        let receipts =
            self.channel.take_unsent(books.channel(self.shard), priority == Priority::Awaited);
        self.link.send_all(now, priority, receipts);
    }

    /// A report that says something new shows that our link works, even if it must wait for a return.
    pub fn take_report(&mut self, now: Instant, report: Report) {
        if report.through.sequence > self.channel.taken().1 {
            self.keepalive.reset(now);
        }
        self.channel.take_report(report);
        self.link.resume(now);
    }

    /// The next of its reports that can be honoured, with the receipts that it completes.
    pub fn next_settlement(
        &mut self,
        cx: &Context,
    ) -> Result<Option<(Report, Receipts)>, Disagreement> {
        let after = self.channel.reported();
        let Some(report) = self.channel.honour_report(cx.books.channel(self.shard))? else {
            return Ok(None);
        };
        self.offers.release(report.through.sequence);
        self.keepalive.reset(cx.now);
        Ok(Some((report, Receipts { after, through: report.through.sequence })))
    }

    /// The ops that record the `commit` which a frame has named, if the frame `has_ops` of its own.
    /// A report that still waits for its returns will have one later.
    pub fn evidence(
        &mut self,
        books: &Books,
        commit: (Term, u64),
        has_ops: bool,
    ) -> impl Iterator<Item = Op> + use<> {
        let is_relied_on = has_ops || self.channel.has_waiting_reports();
        self.witness.end_frame(books, commit, is_relied_on).into_iter().flatten()
    }

    pub fn take_seat_item(&mut self, books: &Books, item: SeatItem) -> Option<Op> {
        self.seats.take(books, self.node(), item)
    }

    /// Replies at once, which takes the transfer's offer or receipt along. A "no" that the asker
    /// wants confirmed is kept back, unless it `is_confirmed` by a read index.
    pub fn reply(
        &mut self,
        now: Instant,
        query: FundingQuery,
        coming: Option<Amount>,
        is_confirmed: bool,
    ) {
        if coming.is_none() && query.confirm && !is_confirmed {
            self.queries.push(query);
        } else {
            self.link.send(now, Priority::Awaited, FundingItem::Reply(query, coming));
        }
    }

    /// Looks at the slow timers. Returns the receipts whose debits may now be told.
    pub fn tick(&mut self, cx: &Context) -> Option<Receipts> {
        let channel = cx.books.channel(self.shard);
        if self.link.is_open() && !self.link.is_halted_here() {
            let owes_answer =
                self.channel.reported() < channel.sent.sequence || !self.link.is_live();
            match self.keepalive.poll(cx.now, owes_answer) {
                Some(Action::Probe) => {
                    self.link.send(cx.now, Priority::Awaited, ControlItem::Probe)
                }
                Some(Action::GiveUp) => self.drop_link(cx.now),
                None => {}
            }
        }
        if self.channel.is_first_contact_overdue(cx.now) {
            self.channel.end_first_contact(channel)
        } else {
            None
        }
    }
}
