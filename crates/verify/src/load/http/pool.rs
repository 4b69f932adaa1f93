//! Requests to one gateway, over a pool of connections that are kept alive.
//!
//! With HTTP/1.1 a request takes the connection that was answered last, so that few stay warm. With
//! HTTP/2 all requests of a turn take one connection, and so share a write, and the connections take turns.
//!
//! Both the pool and the queue for it are bounded. A gateway that is given more connections than it
//! allows closes some, and spends its time on their next handshakes. A queue without a bound keeps
//! every request late for long after a burst has ended.

use std::{
    collections::VecDeque,
    rc::Rc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use tokio::time::timeout;
use tollgate_client::{GatewayUrl, HttpVersion, Transport};

use super::{
    connection::Connection,
    http1::{Head, Http1},
    http2::Http2,
    protocol::{Hearer, Message, Protocol, Tag, Unanswered},
    wakes::Wakes,
};
use crate::load::LoadContext;

/// The most requests under way at one gateway, and so the most connections. The lanes share them
/// equally. As many requests again may wait, and any more are shed.
const UNDER_WAY_MAX: usize = 4_096;

/// A handshake takes two round trips and much work on both sides, so it makes many requests late.
/// With HTTP/1.1 a load starts with connections for the requests of this many seconds at its peak.
const WARM_SECONDS: f64 = 0.02;
/// Each lane opens at least so many.
const WARM_MIN: usize = 6;
/// All lanes together open at most so many. A gateway keeps only 1,024 that have shown no token yet.
const WARM_MAX: usize = 768;
/// With HTTP/2 the lanes together open at least so many, which divide evenly among a gateway's threads.
const WARM_SHARED: usize = 12;
/// It makes no more connections of HTTP/2 than it needs if each takes so many requests.
const STREAMS_MIN: usize = 100;

/// Another connection is made whenever there is room for no more requests than this.
const ROOM_MIN: usize = 2;
/// The most connections being made at once. Were each waiting request to make its own, one slow moment
/// would start a storm of handshakes that makes the next moment slower.
const DIALS_MAX: usize = 4;
/// The wait after a dial has failed.
const REDIAL_GAP: Duration = Duration::from_millis(20);

/// The owner of the requests.
pub trait Asker: Hearer {
    /// The request that is about to leave, unless it is no longer wanted.
    fn message(&mut self, tag: Tag) -> Option<&Message>;

    /// More has been read, and is about to be passed on.
    fn note_arrival(&mut self);
}

struct Member {
    connection: Connection,
    /// Its room and its requests, as the pool last counted them.
    room: usize,
    under_way: usize,
}

pub struct Pool {
    url: Rc<GatewayUrl>,
    /// For HTTP/1.1.
    head: Option<Rc<Head>>,
    members: Vec<Option<Member>>,
    vacant: Vec<usize>,
    wakes: Wakes,
    woken: Vec<usize>,
    /// The members that have room. The last is used next.
    idle: VecDeque<usize>,
    queue: VecDeque<Tag>,
    /// Of all members together.
    room: usize,
    under_way: usize,
    under_way_max: usize,
    /// How many connections it keeps while it is in use.
    warm: usize,
    /// Whether it has yet to open those for the first time, or to fail at that.
    is_warming: bool,
    dials: FuturesUnordered<LocalBoxFuture<'static, Option<Transport>>>,
    dial_time_max: Duration,
    failed_at: Option<Instant>,
}

impl Pool {
    pub fn new(url: &str, context: &LoadContext) -> Result<Self> {
        let url = GatewayUrl::parse(url, context.http_version, &context.options)?;
        let under_way_max = (UNDER_WAY_MAX / context.lanes).max(1);
        let (head, warm) = match context.http_version {
            HttpVersion::Http1 => {
                let wanted = context.peak_per_s * WARM_SECONDS / context.gateways.len() as f64;
                let each = (wanted as usize).min(WARM_MAX) / context.lanes;
                (Some(Head::new(&url).into()), each.max(WARM_MIN))
            }
            HttpVersion::Http2 => (None, WARM_SHARED.div_ceil(context.lanes)),
        };
        Ok(Self {
            url: url.into(),
            head,
            members: Vec::new(),
            vacant: Vec::new(),
            wakes: Wakes::default(),
            woken: Vec::new(),
            idle: VecDeque::new(),
            queue: VecDeque::new(),
            room: 0,
            under_way: 0,
            under_way_max,
            warm: warm.min(under_way_max),
            is_warming: true,
            dials: FuturesUnordered::new(),
            dial_time_max: context.options.deadline,
            failed_at: None,
        })
    }

    /// As a hint would name it.
    pub fn address(&self) -> String {
        self.url.address()
    }

    pub fn connections(&self) -> usize {
        self.members.len() - self.vacant.len()
    }

    pub fn is_warming(&self) -> bool {
        // A connection of HTTP/2 takes only one request until the gateway's settings have come.
        let awaits_settings = |member: &Member| self.head.is_none() && member.room <= 1;
        self.is_warming || self.members.iter().flatten().any(awaits_settings)
    }

    /// Queues a request for the next flush, and says whether there was a place for it.
    pub fn push(&mut self, tag: Tag) -> bool {
        let has_place = self.under_way + self.queue.len() < 2 * self.under_way_max;
        self.queue.extend(has_place.then_some(tag));
        has_place
    }

    /// Passes on what has arrived, and has `cx` woken when there is more.
    pub fn receive(&mut self, cx: &mut Context<'_>, asker: &mut impl Asker) {
        let mut woken = std::mem::take(&mut self.woken);
        self.wakes.take(cx, &mut woken);
        for &key in &woken {
            if let Some(Member { connection, .. }) = &mut self.members[key] {
                let is_open = connection.read(asker, Asker::note_arrival).is_ok();
                self.tend(key, is_open, asker);
            }
        }
        self.woken = woken;
    }

    /// Sends what is queued, as far as there is room.
    pub fn flush(&mut self, cx: &mut Context<'_>, asker: &mut impl Asker) {
        let is_in_use = !self.queue.is_empty();
        self.admit(cx, asker);
        while !self.queue.is_empty()
            && self.under_way < self.under_way_max
            && let Some(key) = self.idle.pop_back()
        {
            let member = self.members[key].as_mut().expect("an idle member is there");
            let mut room = member.room.min(self.under_way_max - self.under_way);
            while room > 0
                && let Some(tag) = self.queue.pop_front()
            {
                if let Some(message) = asker.message(tag) {
                    member.connection.send(tag, message);
                    room -= 1;
                }
            }
            self.room -= member.room;
            member.room = member.connection.protocol.room();
            self.room += member.room;
            if member.room > 0 {
                self.idle.push_front(key);
            }
            self.tend(key, true, asker);
        }
        if is_in_use || self.is_warming {
            self.dial(cx);
        }
    }

    /// Gives up the requests that are no longer wanted.
    pub fn abandon(&mut self, is_wanted: &dyn Fn(Tag) -> bool) {
        self.queue.retain(|&tag| is_wanted(tag));
        for member in self.members.iter_mut().flatten() {
            member.connection.abandon(is_wanted);
        }
    }

    /// Has the connection that has been idle for longest used next, so that the gateway closes none.
    pub fn rotate(&mut self) {
        if self.head.is_some() && !self.idle.is_empty() {
            self.idle.rotate_left(1);
        }
    }

    /// Writes a member's output and counts its room again, or else drops it.
    fn tend(&mut self, key: usize, is_open: bool, asker: &mut impl Asker) {
        let member = self.members[key].as_mut().expect("it is there");
        let is_open = is_open && member.connection.write().is_ok();
        let protocol = &mut member.connection.protocol;
        let stays = is_open && !(protocol.is_closing() && protocol.under_way() == 0);
        let (room, under_way) =
            if stays { (protocol.room(), protocol.under_way()) } else { (0, 0) };
        match (member.room > 0, room > 0) {
            (false, true) => self.idle.push_back(key),
            (true, false) => self.idle.retain(|&other| other != key),
            _ => {}
        }
        self.room = self.room + room - member.room;
        self.under_way = self.under_way + under_way - member.under_way;
        (member.room, member.under_way) = (room, under_way);
        if !stays {
            protocol.close(asker);
            self.members[key] = None;
            self.vacant.push(key);
        }
    }

    /// Begins as many connections as are lacking.
    fn dial(&mut self, cx: &Context<'_>) {
        let lacks_room = self.room <= ROOM_MIN && self.under_way + self.room < self.under_way_max;
        let wanted = match self.head {
            _ if !lacks_room => self.warm,
            Some(_) => self.under_way_max,
            None => self.warm.max((self.connections() + 1).min(self.under_way_max / STREAMS_MIN)),
        };
        while self.dials.len() < DIALS_MAX
            && self.connections() + self.dials.len() < wanted.min(self.under_way_max)
            && self.failed_at.is_none_or(|at| at.elapsed() >= REDIAL_GAP)
        {
            let (url, time_max) = (self.url.clone(), self.dial_time_max);
            let dial = async move { timeout(time_max, url.open()).await.ok()?.ok() };
            self.dials.push(dial.boxed_local());
            cx.waker().wake_by_ref();
        }
    }

    /// Takes in the connections that have been made. If one fails and there is no other, so does all
    /// that waits.
    fn admit(&mut self, cx: &mut Context<'_>, asker: &mut impl Asker) {
        while !self.dials.is_empty()
            && let Poll::Ready(Some(dialled)) = self.dials.poll_next_unpin(cx)
        {
            self.failed_at = dialled.is_none().then(Instant::now);
            match dialled {
                Some(socket) => self.add(socket),
                None if self.connections() > 0 => {}
                None => self.queue.drain(..).for_each(|tag| asker.fail(tag, Unanswered::Unsent)),
            }
            self.is_warming &= self.failed_at.is_none() && self.connections() < self.warm;
        }
    }

    /// It gets its room once it has been read.
    fn add(&mut self, socket: Transport) {
        let key = self.vacant.pop().unwrap_or_else(|| {
            self.members.push(None);
            self.members.len() - 1
        });
        let mut output = Vec::new();
        let protocol: Box<dyn Protocol> = match &self.head {
            Some(head) => Box::new(Http1::new(head.clone())),
            None => Box::new(Http2::new(&self.url, &mut output)),
        };
        let connection = Connection::new(socket, self.wakes.waker(key), protocol, output);
        self.members[key] = Some(Member { connection, room: 0, under_way: 0 });
    }
}
