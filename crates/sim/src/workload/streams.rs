//! Readers that follow one wallet each, as a gateway does: in pages of any size, with pauses, and
//! now and then on a new connection. The oracle checks each page's events, and these readers check
//! that every payment which they are shown as pending ends by name.

use foldhash::HashSet;
use tollgate_client::PendingTracker;
use tollgate_ledger::{Fact, Step, Transfer, WalletId};
use tollgate_wire::{Cursor, Feed, FeedItem, Notice, Request};

use super::{Chore, Workload, calls::Purpose};
use crate::{
    agenda::{MS, SECOND},
    world::World,
};

/// How many readers begin with the load.
const STREAMS: usize = 6;
/// How likely a reader is to pause after a page, and to reconnect.
const PAUSING: f64 = 0.05;
const RECONNECTING: f64 = 0.03;

#[derive(Debug)]
pub struct Stream {
    wallet: WalletId,
    limit: u16,
    /// The last event seen, which outlasts a connection.
    event: Option<Cursor>,
    /// The last notice seen on this connection, once that has begun.
    notice: Option<(u64, u64)>,
    pending: PendingTracker,
    credited: HashSet<Transfer>,
}

impl Workload {
    pub(super) fn open_streams(&mut self, world: &mut World) {
        self.is_streaming = true;
        for _ in 0..STREAMS {
            let stream = Stream {
                wallet: self.lasting_wallet(),
                limit: self.dice.scale(1..64) as u16,
                event: None,
                notice: None,
                pending: PendingTracker::default(),
                credited: HashSet::default(),
            };
            self.read_stream(world, Box::new(stream));
        }
    }

    pub(super) fn read_stream(&mut self, world: &mut World, stream: Box<Stream>) {
        let after =
            stream.event.zip(stream.notice).map(|(event, notice)| Cursor { notice, ..event });
        let limit = if self.is_streaming { stream.limit } else { u16::MAX };
        let request = Request::Feed { after, wallet: Some(stream.wallet), limit };
        self.ask(world, world.shard_of(stream.wallet), request, Purpose::Stream(stream));
    }

    /// Has every paused reader go on.
    pub(super) fn wake_streams(&mut self, world: &mut World) {
        for stream in std::mem::take(&mut self.paused_streams) {
            self.read_stream(world, Box::new(stream));
        }
    }

    pub(super) fn hear_stream(&mut self, world: &mut World, mut stream: Box<Stream>, feed: Feed) {
        let Feed { items, cursor, .. } = feed;
        if stream.notice.replace(cursor.notice).is_none() {
            stream.event.get_or_insert(cursor);
            return self.read_stream(world, stream);
        }
        stream.event = Some(cursor);
        if items.is_empty() && !self.is_streaming {
            if let Some(transfer) = stream.pending.shown().next() {
                world.oracle.fail("P6", format!("{transfer:?} never ended in its payee's stream"));
            }
            return;
        }
        for item in stream.pending.complete(items, stream.limit.into()) {
            match item {
                FeedItem::Notice(Notice::Pending, transfer) => {
                    let wallet = stream.wallet;
                    if transfer.payee() != Some(wallet) || stream.credited.contains(&transfer) {
                        world
                            .oracle
                            .fail("P6", format!("{transfer:?} is not pending for {wallet}"));
                    }
                }
                FeedItem::Event(_, event) => {
                    if let Fact::Transfer { transfer, step, .. } = event.fact
                        && matches!(step, Step::Completed | Step::Credited)
                    {
                        stream.credited.insert(transfer);
                    }
                }
                FeedItem::Notice(Notice::Tentative | Notice::Withdrawn, _)
                | FeedItem::NoticesLost => {}
            }
        }
        if self.busy && self.dice.chance(RECONNECTING) {
            (stream.notice, stream.pending) = (None, PendingTracker::default());
        }
        if self.busy && self.dice.chance(PAUSING) {
            self.paused_streams.push(*stream);
            self.agenda.add(world.now + self.dice.scale(10 * MS..8 * SECOND), Chore::WakeStreams);
        } else {
            self.read_stream(world, stream);
        }
    }
}
