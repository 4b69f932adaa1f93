//! The orders under way, and the history of what came of each, as a load generator would keep it.

use std::ops::Range;

use tollgate_client::{Checkpoint, Effect, Error, ErrorKind, Outcome, Progress, router::Tag};
use tollgate_ledger::{Cut, ShardId, Tier, Totals, Transfer, TransferId, WalletId};
use tollgate_verify::history::{self, Failed, Found, Lookup, Read, Record, Sent, Told};
use tollgate_wire::{
    Cursor, Feed, FeedItem, Handling, PendingCut, Refusal, Reply, Request, Ticket,
};

use super::{Chore, ProbeState, Stream, Workload};
use crate::{
    agenda::{MS, Micros, SECOND},
    world::{ClientUpdate, World, trace},
};

/// The deadline of the requests that are made again until they are answered.
const PATIENCE: Micros = 60 * SECOND;
/// The share of sendings that are cancelled, in a run that has cancels.
const CANCELLING: f64 = 0.15;
/// One sending in so many does not wait for funds.
const IMPATIENT_ONE_IN: Tag = 8;

pub struct Call {
    /// None between a client's restart and its asking again.
    client: Option<usize>,
    shard: ShardId,
    asked_at: Micros,
    purpose: Purpose,
}

#[derive(Debug)]
pub enum Purpose {
    Submit,
    /// The end of a transfer that has been acknowledged, perhaps with a ticket.
    FollowUp(TransferId, Option<Ticket>),
    Cancel(Transfer),
    /// With its members, each of which names it.
    Group(Vec<Transfer>),
    Lookup(TransferId),
    Read(WalletId),
    /// Follows a shard's whole feed from this place.
    Feed(Option<Cursor>),
    /// Follows one wallet's feed.
    Stream(Box<Stream>),
    /// A shard's side of the audit with this index.
    Audit(usize),
    /// Shows that its shard commits.
    Probe,
    /// Only the oracle looks at the answer.
    Errand,
}

impl Purpose {
    fn is_feed(&self) -> bool {
        matches!(self, Self::Feed(_) | Self::Stream(_))
    }
}

pub struct Audit {
    asked_at: Micros,
    cuts: Vec<Option<(Cut, Option<PendingCut>)>>,
}

impl Workload {
    /// Something that a client is still waiting for, other than news from a feed.
    pub fn awaited(&self) -> Option<&Purpose> {
        let calls = self.calls.iter().filter(|(_, it)| !it.purpose.is_feed());
        calls.min_by_key(|(tag, _)| **tag).map(|(_, call)| &call.purpose)
    }

    pub fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    /// Restarts one client. As is its duty, it has kept its tickets, and shows them a while later.
    pub fn restart_client(&mut self, world: &mut World) {
        self.act(world);
        let client = self.dice.below(world.shape.clients);
        self.restart(world, client, MS..SECOND);
    }

    /// The same for every client.
    pub fn restart_clients(&mut self, world: &mut World) {
        self.restart_all(world, MS..SECOND);
    }

    fn restart_all(&mut self, world: &mut World, waits: Range<Micros>) {
        self.act(world);
        (0..world.shape.clients).for_each(|client| self.restart(world, client, waits.clone()));
    }

    /// Restarts every client. After `wait` they empty their payers' wallets and send what was acknowledged
    /// again, and only after as long again do they show their tickets.
    pub fn resend_before_showing_tickets(&mut self, world: &mut World, wait: Micros) {
        self.restart_all(world, 2 * wait..3 * wait);
        let mut calls = Vec::from_iter(&self.calls);
        calls.sort_unstable_by_key(|(tag, _)| **tag);
        for (_, call) in calls {
            if let Purpose::FollowUp(_, Some(ticket)) = &call.purpose {
                self.agenda.add(world.now + wait, Chore::EmptyAndResend(ticket.transfer.clone()));
            }
        }
    }

    /// The client shows each of its tickets after one of `waits`.
    fn restart(&mut self, world: &mut World, client: usize, waits: Range<Micros>) {
        world.restart_client(client);
        let mut tags: Vec<Tag> = self
            .calls
            .iter()
            .filter(|(_, call)| call.client == Some(client))
            .map(|(&tag, _)| tag)
            .collect();
        tags.sort_unstable();
        for tag in tags {
            let call = self.calls.remove(&tag).expect("it was just seen");
            match call.purpose {
                Purpose::FollowUp(..) => {
                    self.calls.insert(tag, Call { client: None, ..call });
                    self.agenda
                        .add(world.now + self.dice.scale(waits.clone()), Chore::FollowUp(tag));
                }
                Purpose::Feed(cursor) => self.read_feed(world, call.shard, cursor),
                Purpose::Stream(stream) => self.read_stream(world, stream),
                _ => {}
            }
        }
    }

    pub(super) fn follow_up(&mut self, world: &mut World, tag: Tag) {
        let call = self.calls.get_mut(&tag).expect("nobody else knew of it");
        let Purpose::FollowUp(id, ticket) = &call.purpose else { return };
        let (id, ticket) = (id.clone(), ticket.clone().map(Box::new));
        let client = *call.client.insert(self.dice.below(world.shape.clients));
        call.shard = world.shard_of(id.wallet);
        let request = Request::Lookup { id, ticket, wait: Tier::Safe };
        world.order((client, call.shard), tag, request, PATIENCE);
    }

    pub(super) fn ask(
        &mut self,
        world: &mut World,
        shard: ShardId,
        request: Request,
        purpose: Purpose,
    ) {
        self.tags += 1;
        let client = self.dice.below(world.shape.clients);
        let hurried = self.busy && !purpose.is_feed() && !matches!(purpose, Purpose::Probe);
        self.calls
            .insert(self.tags, Call { client: Some(client), shard, asked_at: world.now, purpose });
        let deadline = if hurried { self.mix.deadline } else { PATIENCE };
        world.order((client, shard), self.tags, request, deadline);
    }

    pub(super) fn send(
        &mut self,
        world: &mut World,
        transfer: Transfer,
        tier: Tier,
        after: Vec<TransferId>,
    ) {
        // It may be an outcome's transfer, or have been changed since it was made.
        let transfer = super::bounds::sendable(transfer);
        if self.cancels && self.dice.chance(CANCELLING) {
            // Each comes by way of any client, so a cancel may also overtake its transfer.
            match self.dice.chance(0.3) {
                true => self.cancel(world, transfer.clone()),
                false => {
                    let wait = self.dice.scale(1..3 * SECOND);
                    self.agenda.add(world.now + wait, Chore::Cancel(transfer.clone()));
                }
            }
        }
        let (call, downgrade) = (self.tags + 1, self.dice.chance(self.mix.downgrade));
        let no_wait_for_funds = call % IMPATIENT_ONE_IN == 0;
        let handling = Handling { downgrade, wait_for_funds: !no_wait_for_funds };
        let sent = Sent {
            at_us: world.now,
            call,
            transfer: transfer.clone(),
            tier,
            downgrade,
            no_wait_for_funds,
            after: after.clone(),
        };
        self.history.push(Record::Sent(sent));
        self.sent.push(transfer.clone());
        let shard = world.shard_of(transfer.id.wallet);
        if !after.is_empty() {
            self.agenda.add(world.now + 3 * SECOND, Chore::ResendFundings(call, after.clone()));
        }
        let request = Request::Submit { transfer, tier, handling, after };
        self.ask(world, shard, request, Purpose::Submit);
    }

    /// A capture waits for a hold that was refused, so whoever gave that up without a decision must send it again.
    pub fn resend_abandoned_holds(&mut self, world: &mut World) {
        let is_stuck = |tag: &Tag| {
            self.calls.get(tag).is_some_and(|call| {
                matches!(call.purpose, Purpose::Submit) && call.asked_at + 3 * SECOND <= world.now
            })
        };
        if !self.calls.keys().any(is_stuck) {
            return;
        }
        let sendings = || {
            self.history
                .iter()
                .filter_map(|it| if let Record::Sent(it) = it { Some(it) } else { None })
        };
        let is_heard_of = |tag: Tag| {
            self.calls.contains_key(&tag)
                || self.history.iter().any(|it| matches!(it, Record::Told(it) if it.call == tag))
        };
        let abandoned = |hold: TransferId| {
            let mut own = sendings().filter(|it| it.transfer.id == hold).peekable();
            let first = own.peek()?.transfer.clone();
            (!own.any(|it| is_heard_of(it.call))).then_some(first)
        };
        let stuck = sendings().filter(|it| is_stuck(&it.call));
        if let Some(hold) = stuck.filter_map(|it| it.transfer.captured_hold()).find_map(abandoned) {
            self.send(world, hold, Tier::Safe, Vec::new());
        }
    }

    pub(super) fn resend_fundings(&mut self, world: &mut World, tag: Tag, named: &[TransferId]) {
        if self.calls.get(&tag).is_some_and(|call| matches!(call.purpose, Purpose::Submit)) {
            let fundings = named.iter().filter_map(|id| self.sent.iter().find(|it| it.id == *id));
            for funding in fundings.cloned().collect::<Vec<_>>() {
                self.send(world, funding, Tier::Fast, Vec::new());
            }
        }
    }

    /// The checker takes a cancel for a sending that is never answered, since either may decide the ID.
    pub(super) fn cancel(&mut self, world: &mut World, transfer: Transfer) {
        self.history.push(Record::Sent(Sent {
            at_us: world.now,
            call: self.tags + 1,
            transfer: transfer.clone(),
            tier: Tier::Fast,
            downgrade: false,
            no_wait_for_funds: false,
            after: Vec::new(),
        }));
        let shard = world.shard_of(transfer.id.wallet);
        self.ask(world, shard, Request::Cancel(transfer.clone()), Purpose::Cancel(transfer));
    }

    pub(super) fn read(&mut self, world: &mut World, id: WalletId) {
        self.ask(world, world.shard_of(id), Request::Balances(vec![id]), Purpose::Read(id));
    }

    pub(super) fn read_feed(&mut self, world: &mut World, shard: ShardId, after: Option<Cursor>) {
        self.ask(
            world,
            shard,
            Request::Feed { after, wallet: None, limit: u16::MAX },
            Purpose::Feed(after),
        );
    }

    pub(super) fn audit(&mut self, world: &mut World) {
        let (index, shards, number) =
            (self.audits.len(), world.shape.shards, world.checkpoint.saturating_add(1));
        self.audits.push(Audit { asked_at: world.now, cuts: vec![None; shards.into()] });
        for shard in 0..shards {
            self.ask(world, shard, Request::Checkpoint(number), Purpose::Audit(index));
        }
    }

    pub(super) fn hear(&mut self, world: &mut World, news: ClientUpdate) {
        trace!(world, "a client hears {news:?}");
        match news {
            ClientUpdate::Progress(tag, progress) => self.hear_progress(world, tag, progress),
            ClientUpdate::Reply(tag, result) => {
                let call = self.calls.remove(&tag).expect("every order has a call");
                self.hear_reply(world, tag, call, result);
            }
        }
    }

    fn hear_progress(&mut self, world: &mut World, tag: Tag, progress: Progress) {
        let call = self.calls.get_mut(&tag).expect("every order has a call");
        if let Progress::Acknowledged(outcome) = &progress {
            call.purpose = Purpose::FollowUp(outcome.transfer.id.clone(), outcome.ticket.clone());
            self.tickets.extend(outcome.ticket.clone());
            if !outcome.status.is_terminal() && self.dice.chance(self.mix.onward) {
                self.spend_soon(world, outcome.transfer.clone().with_membership(None));
            }
        }
        if progress.is_last() {
            self.calls.remove(&tag);
        }
        self.record_result(world, tag, progress.into_result());
    }

    fn record_result(&mut self, world: &mut World, call: Tag, result: Result<Outcome, Error>) {
        let at_us = world.now;
        self.history.push(match result {
            Ok(outcome) => Record::Told(Told {
                at_us,
                call,
                outcome: history::Outcome::new(&outcome.status, &outcome.leg_statuses),
                downgraded: outcome.downgraded.map(|cap| cap.name().into()),
                ticket_term: outcome.ticket.map(|ticket| ticket.seal.term),
                depends_on: outcome.depends_on,
                resent: outcome.resent,
            }),
            Err(error) => {
                let conflict = error.refusal() == Some(&Refusal::Conflict);
                let code = if conflict { Failed::CONFLICT } else { "other" }.into();
                Record::Failed(Failed {
                    at_us,
                    call,
                    code,
                    no_effect: error.effect == Effect::None,
                })
            }
        });
    }

    fn hear_reply(
        &mut self,
        world: &mut World,
        tag: Tag,
        call: Call,
        result: Result<Reply, Error>,
    ) {
        let (asked_us, at_us) = (call.asked_at, world.now);
        match (call.purpose, result) {
            (Purpose::FollowUp(..), Ok(Reply::Answer(answer))) => {
                let outcome = Outcome::of_lookup(answer).expect("a lookup names its transfer");
                self.record_result(world, tag, Ok(outcome));
            }
            (Purpose::Cancel(transfer), Ok(_)) => {
                self.send(world, transfer, Tier::Fast, Vec::new())
            }
            (Purpose::Group(members), Ok(Reply::Group(answers))) => {
                self.hear_group(world, members, answers)
            }
            (Purpose::Lookup(id), Ok(Reply::Answer(answer))) => {
                let outcome = history::Outcome::new(&answer.status, &answer.legs);
                let found = answer.transfer.map(|transfer| Found { transfer: *transfer, outcome });
                self.history.push(Record::Lookup(Lookup { asked_us, at_us, id, found }));
            }
            (Purpose::Lookup(id), Err(error)) if error.refusal() == Some(&Refusal::NotFound) => {
                self.history.push(Record::Lookup(Lookup { asked_us, at_us, id, found: None }));
            }
            (Purpose::Read(id), Ok(Reply::Balances(balances))) => {
                let reads = balances.iter().flatten().map(|it| Read::new(asked_us, at_us, id, it));
                self.history.extend(reads.map(Record::Read));
            }
            (Purpose::Feed(after), Ok(Reply::Feed(feed))) => {
                self.hear_feed(world, (call.shard, asked_us), after, feed);
            }
            (Purpose::Stream(stream), Ok(Reply::Feed(feed))) => {
                self.hear_stream(world, stream, feed)
            }
            (Purpose::Stream(stream), Err(Error { kind: ErrorKind::Resharded, .. })) => {
                self.read_stream(world, stream)
            }
            (Purpose::Probe, Ok(_)) => _ = self.probes.insert(call.shard, ProbeState::Committed),
            (Purpose::Probe, Err(_)) => _ = self.probes.remove(&call.shard),
            (Purpose::Audit(index), Ok(Reply::Cut(cut, pending))) => {
                self.hear_cut(world, index, call.shard, (*cut, pending.map(|it| *it)))
            }
            _ => {}
        }
    }

    fn hear_feed(
        &mut self,
        world: &mut World,
        (shard, asked_us): (ShardId, Micros),
        after: Option<Cursor>,
        Feed { items, cursor, .. }: Feed,
    ) {
        let (at_us, reader) = (world.now, 0);
        let pending = self.pending.entry(shard).or_default();
        if after.is_none() {
            *pending = Default::default();
            self.history.push(Record::Following { at_us, reader, shard, after: cursor.event });
        } else if items.is_empty() && !self.following {
            if let Some(transfer) = pending.shown().next() {
                world
                    .oracle
                    .fail("P6", format!("{transfer:?} was shown as pending, and never ended"));
            }
            return self.history.push(Record::CaughtUp { asked_us, reader, shard });
        }
        for item in pending.complete(items, usize::MAX) {
            if let FeedItem::Event(number, event) = item {
                let news = (&event).into();
                self.history.push(Record::Event(history::Event {
                    at_us,
                    reader,
                    shard,
                    number,
                    news,
                }));
            }
        }
        self.read_feed(world, shard, Some(cursor));
    }

    fn hear_cut(
        &mut self,
        world: &mut World,
        index: usize,
        shard: ShardId,
        cut: (Cut, Option<PendingCut>),
    ) {
        let (at_us, number) = (world.now, cut.0.number);
        let audit = &mut self.audits[index];
        audit.cuts[usize::from(shard)] = Some(cut);
        let Some(cuts) = audit.cuts.iter().cloned().collect::<Option<Vec<_>>>() else { return };
        let checkpoint = Checkpoint::new(number, cuts);
        world.oracle.audited(&checkpoint);
        let Totals { issued, balances, escrow, .. } = checkpoint.totals().unwrap_or_default();
        self.history.push(Record::Audit(history::Audit {
            asked_us: audit.asked_at,
            at_us,
            issued,
            r#final: balances,
            escrow,
            balanced: checkpoint.is_balanced(),
        }));
    }
}
