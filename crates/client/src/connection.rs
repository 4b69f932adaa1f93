//! One connection to an event loop of a server: a stream to each replica there that is in use, and a
//! [spare](tollgate_wire::spare) beside it once it has been busy or has lost a packet, unless it is on a
//! [trunk](tollgate_wire::trunk).
//!
//! Calls leave in the order in which they were queued, until the socket falls behind. Then they wait
//! with their streams, which take turns. So one shard's backlog delays another shard by no more than
//! the socket holds.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    task::{Context, Poll, ready},
    time::Instant,
};

use tollgate_ledger::{Version, Versions};
use tollgate_wire::{
    Buffer, Call, Cluster, LoopId, Node, Response,
    frame::{
        self, Accepted, BadFrame, ClientFrame, ClientWelcome, FRAME_BYTES_MAX, STREAM_MAX,
        ServerFrame, StreamId,
    },
    spare::{PATCH_BYTES_MAX, Patch, Purpose, SPARE_RETRY_GAP, Turn, Turns},
    trunk::{Branch, BranchId},
};
use uuid::Uuid;

use crate::{
    dial::{Dialer, Target},
    router::Loss,
    socket::Socket,
    spacing::{RecentWrites, Spacing},
};

/// With this much waiting for the socket, further calls wait with their streams.
const OUTPUT_BYTES: usize = 64 << 10;

/// What a stream with a backlog sends in its turn.
const CHUNK_BYTES: usize = 16 << 10;

/// The longest backlog, which is 64 MiB unless its calls are very large.
const CHUNKS_MAX: usize = 4_096;

/// With this much of one frame read, and more to come, the path is busy with a large reply.
const LARGE_FRAME_BYTES: usize = 4 << 10;

/// What a server has sent about one replica.
pub(crate) enum Incoming {
    /// The epoch of the server's cluster file, if this is the replica that was dialled.
    Welcome(u64),
    Response(Response),
    /// From a server that has more or fewer shards than the stream was opened for. To it the shard is another.
    Foreign(Response),
}

pub(crate) struct Connection {
    dialer: Arc<Dialer>,
    dialled: Node,
    /// What its spare calls it.
    name: u128,
    main: Socket,
    accepted: Option<Accepted>,
    /// The newest version that the server speaks, once it has said.
    newest: Option<Version>,
    /// When anything last arrived other than a useless copy, or else when it was dialled.
    heard_at: Instant,
    /// How much of the server's stream had arrived by then, by whatever way.
    heard_bytes: u64,
    /// When a part of a large reply last arrived.
    pub busy_at: Option<Instant>,
    streams: BTreeMap<StreamId, Stream>,
    last_stream: StreamId,
    /// The streams that have a backlog, in the order of their turns.
    backlogged: VecDeque<StreamId>,
    spacing: Spacing,
    turns: Turns,
    spare: Option<Spare>,
    spare_tried_at: Option<Instant>,
    has_been_busy: bool,
    /// Whether its trunk has brought something since it was last read.
    is_patched: bool,
    /// Its place on its machine's trunk, and whether the server has given it that yet.
    branch: Option<(Branch, bool)>,
    trunk_tried_at: Option<Instant>,
}

struct Stream {
    target: Target,
    /// Chunks of whole frames.
    backlog: VecDeque<Vec<u8>>,
    writes: RecentWrites,
}

struct Spare {
    socket: Socket,
    welcomed: bool,
}

impl Connection {
    /// It takes streams and calls at once, and opens as it is polled.
    pub fn new(now: Instant, dialer: &Arc<Dialer>, target: &Target, spacing: Spacing) -> Self {
        let name = Uuid::new_v4().as_u128();
        Self {
            dialer: dialer.clone(),
            dialled: target.node,
            name,
            main: dialer.dial(target, Purpose::Main(name)),
            accepted: None,
            newest: None,
            heard_at: now,
            heard_bytes: 0,
            busy_at: None,
            streams: BTreeMap::new(),
            last_stream: 0,
            backlogged: VecDeque::new(),
            spacing,
            turns: Turns::default(),
            spare: None,
            spare_tried_at: None,
            has_been_busy: false,
            is_patched: false,
            branch: None,
            trunk_tried_at: None,
        }
    }

    pub fn dialled(&self) -> Node {
        self.dialled
    }

    pub fn is_welcomed(&self) -> bool {
        self.accepted.is_some()
    }

    /// Whether the server is known to be too old to read the requests of this version.
    pub fn is_older_than(&self, version: Version) -> bool {
        self.newest.is_some_and(|newest| newest < version)
    }

    /// The event loop that it reaches, once a shared server has welcomed it.
    pub fn shared_loop(&self) -> Option<LoopId> {
        self.accepted?.shared
    }

    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    /// The replicas that it has streams to.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = Node> {
        self.streams.values().map(|stream| stream.target.node)
    }

    pub fn target(&self, id: StreamId) -> &Target {
        &self.streams[&id].target
    }

    pub fn open(&mut self, target: Target) -> StreamId {
        self.last_stream += 1;
        self.main.output.push_frame(&<ClientFrame>::Open(self.last_stream, target.node));
        let stream = Stream { target, backlog: VecDeque::new(), writes: RecentWrites::default() };
        self.streams.insert(self.last_stream, stream);
        self.last_stream
    }

    /// Nothing more is passed on from this stream. The server may have closed it already.
    pub fn close(&mut self, id: StreamId) {
        if self.streams.remove(&id).is_some() {
            self.main.output.push_frame(&<ClientFrame>::Close(id));
        }
    }

    /// Fails if the stream is so far behind that it should be closed.
    pub fn queue(&mut self, id: StreamId, call: &Call) -> Result<(), Loss> {
        let stream = self.streams.get_mut(&id).expect("it is open");
        match call {
            Call::Request(number, _) => self.spacing.note_queued(&mut stream.writes, *number),
            Call::Hurry(_) => self.spacing.hurry(),
            Call::Token(_) => {}
        }
        if stream.backlog.is_empty() {
            if self.main.output.len() < OUTPUT_BYTES {
                self.main.output.push_call(id, call);
                return Ok(());
            }
            self.backlogged.push_back(id);
        }
        if stream.backlog.back().is_none_or(|chunk| chunk.len() >= CHUNK_BYTES) {
            stream.backlog.push_back(Vec::new());
        }
        frame::encode_call(id, call, stream.backlog.back_mut().expect("there is a chunk"));
        if stream.backlog.len() > CHUNKS_MAX {
            return Err(Loss::Broken("it does not read what it is sent".into()));
        }
        Ok(())
    }

    /// When something that has been held back is to be written.
    pub fn next_wake(&self, now: Instant) -> Option<Instant> {
        let catch_up = self.branch.as_ref().and_then(|(it, _)| it.next_wake());
        self.spacing.held_until(now).or(self.turns.next_wake()).or(catch_up)
    }

    pub fn spacing(&self) -> &Spacing {
        &self.spacing
    }

    pub fn is_lossy(&self) -> bool {
        self.turns.is_lossy
    }

    pub fn can_have_trunk(&self) -> bool {
        self.shared_loop().is_some()
    }

    /// Whether it would gain by a trunk, and may ask for one.
    pub fn wants_trunk(&self, now: Instant) -> bool {
        self.has_been_busy
            && self.branch.is_none()
            && !self.is_lossy()
            && self.trunk_tried_at.is_none_or(|at| at + SPARE_RETRY_GAP <= now)
            && self.can_have_trunk()
            && !self.streams.is_empty()
    }

    /// Gives its name, and a replica that is in use there.
    pub fn ask_to_join(&mut self, now: Instant, id: BranchId) -> (u128, &Target) {
        (self.branch, self.trunk_tried_at) = (Some((Branch::new(id), false)), Some(now));
        (self.name, &self.streams.values().next().expect("it wanted a trunk").target)
    }

    pub fn has_branch(&self) -> bool {
        self.branch.is_some()
    }

    pub fn is_on_trunk(&self) -> bool {
        matches!(self.branch, Some((_, true)))
    }

    pub fn leave_trunk(&mut self) {
        if self.branch.take().is_some() {
            self.spare_tried_at = None;
        }
    }

    /// Takes a copy that its trunk has brought, if that is for this connection.
    pub fn take_patch(&mut self, id: BranchId, patch: &Patch) -> bool {
        let Some((branch, is_joined)) = self.branch.as_mut().filter(|(it, _)| it.id == id) else {
            return false;
        };
        if !std::mem::replace(is_joined, true) {
            (self.spare, self.turns) = (None, Turns::default());
        }
        branch.receive(&mut self.main.input, patch);
        self.is_patched = true;
        true
    }

    /// Reads each socket once, and passes on each whole frame. The replicas whose streams the server
    /// has closed are added to `closed`.
    pub fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        closed: &mut Vec<Node>,
        mut take: impl FnMut(Node, Incoming),
    ) -> Poll<Result<(), Loss>> {
        let patched = self.spare.as_mut().map(|spare| spare.poll_read(cx, &mut self.main.input));
        let read = self.main.poll_read(cx)?;
        self.branch.iter_mut().for_each(|(it, _)| it.note_read(&mut self.main.input));
        let is_patched = std::mem::take(&mut self.is_patched);
        match patched {
            None | Some(Poll::Pending) if is_patched => {}
            None | Some(Poll::Pending) => ready!(read),
            Some(Poll::Ready(Ok(()))) => {}
            Some(Poll::Ready(Err(_))) => self.spare = None,
        }
        // Copies that lie behind a gap do not show that the main connection will ever fill it.
        if read.is_ready() || self.main.input.end() > self.heard_bytes {
            (self.heard_at, self.heard_bytes) = (now, self.main.input.end());
        }
        if self.accepted.is_none() {
            (self.accepted, self.newest) = pop_welcome(&mut self.main.input)?.unzip();
            let Some(accepted) = self.accepted else { return Poll::Ready(Ok(())) };
            // Where each replica is a process, there are too many to be woken more often.
            if accepted.shared.is_some() && self.main.is_nearby() {
                self.spacing.note_nearby();
            }
            take(self.dialled, Incoming::Welcome(accepted.epoch));
        }
        let doublings = self.accepted.map(|it| Cluster::doublings_in(it.epoch));
        let mut unread = self.main.input.bytes();
        while let Some(frame) = frame::decode_server(&mut unread)? {
            match frame {
                ServerFrame::Response(id, response) => {
                    let Some(stream) = self.streams.get(&id) else { continue };
                    self.spacing.note_answered(&stream.writes, response.request);
                    self.spacing.time_answer(now, &stream.writes, response.request);
                    let is_foreign = doublings != Some(stream.target.cluster.doublings);
                    let incoming = if is_foreign { Incoming::Foreign } else { Incoming::Response };
                    take(stream.target.node, incoming(response));
                }
                ServerFrame::Closed(id) => {
                    closed.extend(self.streams.remove(&id).map(|stream| stream.target.node));
                }
            }
        }
        if unread.len() >= LARGE_FRAME_BYTES {
            self.busy_at = Some(now);
        }
        self.main.input.consume(self.main.input.len() - unread.len());
        Poll::Ready(Ok(()))
    }

    /// Writes what is queued, unless it is too soon.
    pub fn poll_write(&mut self, cx: &mut Context<'_>, now: Instant) -> Poll<Result<(), Loss>> {
        self.check_streams()?;
        if self.spacing.held_until(now).is_some() {
            return Poll::Ready(Ok(()));
        }
        // The two share a path, and each sees only some of its losses.
        let is_spare_lossy = self.spare.as_mut().is_some_and(|it| it.socket.watch_losses(now));
        self.turns.is_lossy = self.main.watch_losses(now) || is_spare_lossy;
        self.spacing.watch_queues(now, || self.main.queueing());
        let is_busy = self.spacing.note_written(now);
        self.has_been_busy |= is_busy;
        if is_busy || self.turns.is_lossy {
            self.try_for_spare(cx, now);
        }
        loop {
            self.take_from_backlogs();
            let ready = self.spare.as_mut().filter(|it| it.welcomed && it.socket.is_written());
            let turn = self.turns.take(now, &self.main.output, ready.is_some());
            if let Turn::Spare(patch) = &turn {
                ready.expect("it was ready").socket.output.push_frame(patch);
            }
            self.spare.take_if(|spare| matches!(spare.socket.poll_write(cx), Poll::Ready(Err(_))));
            if turn == Turn::Main || self.main.output.is_empty() {
                ready!(self.main.poll_write(cx))?;
            }
            if self.backlogged.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    /// Writes what is queued by way of its `trunk`, whose next write `has_requests` of some connection.
    pub fn poll_write_by(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        trunk: &mut Socket,
        has_requests: bool,
    ) -> Poll<Result<(), Loss>> {
        self.check_streams()?;
        self.turns.is_lossy = self.main.watch_losses(now);
        self.spacing.watch_queues(now, || trunk.queueing());
        self.spacing.note_written(now);
        if has_requests {
            self.spacing.note_shared_write(now);
        }
        loop {
            self.take_from_backlogs();
            let (branch, _) = self.branch.as_mut().expect("it is on the trunk");
            if branch.send(now, &self.main.output, &mut trunk.output) || self.main.is_unflushed() {
                ready!(self.main.poll_write(cx))?;
            }
            if self.backlogged.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    fn check_streams(&self) -> Result<(), Loss> {
        let run_out = || Loss::Broken("its connection has run out of streams".into());
        if self.last_stream > STREAM_MAX { Err(run_out()) } else { Ok(()) }
    }

    fn take_from_backlogs(&mut self) {
        while self.main.output.len() < OUTPUT_BYTES
            && let Some(id) = self.backlogged.pop_front()
        {
            let Some(stream) = self.streams.get_mut(&id) else { continue };
            self.main.output.extend(&stream.backlog.pop_front().expect("it has a backlog"));
            if !stream.backlog.is_empty() {
                self.backlogged.push_back(id);
            }
        }
    }

    /// The replica that was dialled may have stopped since, so the spare goes to one that is in use.
    fn try_for_spare(&mut self, cx: &Context<'_>, now: Instant) {
        let is_due = self.spare_tried_at.is_none_or(|at| at + SPARE_RETRY_GAP <= now);
        let is_wanted = self.accepted.is_some() && self.spare.is_none() && is_due;
        if is_wanted && let Some(stream) = self.streams.values().next() {
            let socket = self.dialer.dial(&stream.target, Purpose::Spare(self.name));
            (self.spare, self.spare_tried_at) =
                (Some(Spare { socket, welcomed: false }), Some(now));
            cx.waker().wake_by_ref();
        }
    }
}

impl Spare {
    /// Reads once, and merges each whole patch into `main`.
    fn poll_read(&mut self, cx: &mut Context<'_>, main: &mut Buffer) -> Poll<Result<(), Loss>> {
        ready!(self.socket.poll_read(cx))?;
        let input = &mut self.socket.input;
        self.welcomed = self.welcomed || pop_welcome(input)?.is_some();
        while self.welcomed
            && let Some(Patch { offset, bytes }) = input.pop_frame(PATCH_BYTES_MAX)?
        {
            main.merge(offset, &bytes);
        }
        Poll::Ready(Ok(()))
    }
}

/// The server's welcome and the newest version that it speaks, once that is all there.
pub(crate) fn pop_welcome(input: &mut Buffer) -> Result<Option<(Accepted, Version)>, Loss> {
    let welcome = input.pop_frame::<ClientWelcome>(FRAME_BYTES_MAX).map_err(|_| {
        Loss::Mismatch("it is no replica, or it has TLS and the cluster file does not".into())
    })?;
    match welcome {
        None => Ok(None),
        Some(ClientWelcome::Accepted(accepted)) => Ok(Some((accepted, Versions::OURS.oldest))),
        Some(ClientWelcome::Speaking(accepted, versions)) => Ok(Some((accepted, versions.newest))),
        Some(ClientWelcome::Refused(why)) => Err(Loss::Mismatch(why)),
    }
}

impl From<BadFrame> for Loss {
    fn from(bad: BadFrame) -> Self {
        Self::Broken(bad.to_string())
    }
}
