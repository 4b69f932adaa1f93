//! The [trunks](tollgate_wire::trunk) of busy clients, which belong to all the loops of a server.
//!
//! Whichever loop comes first reads a trunk, and mails each copy to the loop that has its main connection.
//! Each loop adds its own answers, and whichever finds a write due makes it. So nothing waits for the turn of
//! a loop that it is not for, and a loop that is held up delays only its own shards.
//!
//! A trunk is a favour, and is cut at the first trouble. Its branches then go on by their main connections.

use std::{
    collections::VecDeque,
    io, mem,
    os::fd::AsRawFd,
    sync::{Arc, Mutex, MutexGuard, OnceLock, Weak},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use tollgate_wire::{
    Buffer,
    frame::BadFrame,
    loss::LossWatch,
    spare::{Patch, Turns},
    tcp,
    trunk::{Branch, BranchId, TRUNK_FRAME_BYTES_MAX, TrunkFrame},
};

use super::{
    Doorbell, EVENTS_PER_TURN, Hangup, Id, Message, Network, Source,
    connection::Party,
    limits::{
        BYTES_PER_WORK, CLIENTS_WORK_PER_STRIDE, HANDSHAKE_WORK, MAILED_BYTES_MAX,
        PATCHED_BYTES_MAX, READ_WORK,
    },
    peeking::PEEKED_FOR,
    socket::Socket,
    spacing::Spacing,
    write_thread::WriteThread,
};

/// One loop's way to the trunks of its server.
pub struct Trunks {
    shared: Arc<Shared>,
    has_events: bool,
    /// Those whose events this loop has taken.
    to_read: VecDeque<Arc<Trunk>>,
}

/// Locks are taken in this order: the watch, one trunk, one mailbox.
struct Shared {
    watch: Mutex<Watch>,
    /// By the index of their loops.
    mailboxes: Vec<(Mutex<Mailbox>, OnceLock<Doorbell>)>,
}

/// Every loop waits for this poll too, and each event goes to one of them.
struct Watch {
    poll: Poll,
    events: Events,
    trunks: HashMap<Token, Weak<Trunk>>,
    last_token: usize,
}

#[derive(Default)]
struct Mailbox {
    mail: Vec<Mail>,
    bytes: usize,
}

enum Mail {
    Patch(Id, Patch),
    Join(Arc<Trunk>, BranchId, u128),
    /// The trunk of this connection has been cut.
    Cut(Id),
}

/// It closes with its last branch, or when it is cut.
type Trunk = Mutex<Option<Line>>;

struct Line {
    socket: Socket,
    input: Buffer,
    output: Buffer,
    /// By number: the loop and the connection of each that has joined.
    branches: Vec<Option<(usize, Id)>>,
    spacing: Spacing,
    losses: LossWatch,
    discarded_at: Instant,
}

/// A client's connection has this while it is on a trunk. That counts as one more client.
pub struct OnTrunk {
    trunk: Arc<Trunk>,
    pub branch: Branch,
    /// Where its last copy ends in the trunk's stream.
    copied: u64,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the server")
}

impl Trunks {
    /// Gives one for each of so many loops.
    pub fn of_loops(count: u8) -> io::Result<impl Iterator<Item = Self>> {
        let (poll, events) = (Poll::new()?, Events::with_capacity(EVENTS_PER_TURN));
        let watch = Mutex::new(Watch { poll, events, trunks: HashMap::default(), last_token: 0 });
        let mailboxes = (0..count).map(|_| Default::default()).collect();
        let shared = Arc::new(Shared { watch, mailboxes });
        Ok((0..count).map(move |_| Self {
            shared: shared.clone(),
            has_events: false,
            to_read: VecDeque::new(),
        }))
    }

    pub(super) fn note_event(&mut self) {
        self.has_events = true;
    }

    pub(super) fn has_input(&self) -> bool {
        self.has_events || !self.to_read.is_empty()
    }

    /// Reads each trunk that has something once, as far as a turn's work goes.
    fn read(&mut self, own_loop: usize, scratch: &mut [u8]) {
        if self.has_events {
            self.take_events();
        }
        let mut work = 0;
        for _ in 0..self.to_read.len() {
            if work >= CLIENTS_WORK_PER_STRIDE {
                break;
            }
            let trunk = self.to_read.pop_front().expect("it was counted");
            let mut guard = lock(&trunk);
            let Some(line) = guard.as_mut().filter(|it| it.socket.is_readable()) else { continue };
            match line.read(scratch, &trunk, |to, mail| self.shared.mail(own_loop, to, mail)) {
                Ok(its_work) => {
                    work += its_work;
                    self.to_read.extend(line.socket.is_readable().then(|| trunk.clone()));
                }
                Err(_) => self.shared.cut(&mut guard),
            }
        }
    }

    fn take_events(&mut self) {
        let Watch { poll, events, trunks, .. } = &mut *lock(&self.shared.watch);
        let is_interrupted = poll.poll(events, Some(Duration::ZERO)).is_err();
        self.has_events = is_interrupted || events.iter().count() == EVENTS_PER_TURN;
        for event in &*events {
            let Some(trunk) = trunks.get(&event.token()).and_then(Weak::upgrade) else { continue };
            if let Some(line) = &mut *lock(&trunk) {
                line.socket.handle_event(event);
            }
            self.to_read.push_back(trunk);
        }
    }
}

impl Shared {
    /// A loop that is held up misses copies and joins.
    fn mail(&self, from: usize, to: usize, mail: Mail) {
        let Some((mailbox, doorbell)) = self.mailboxes.get(to) else { return };
        let mut mailbox = lock(mailbox);
        if mailbox.bytes < MAILED_BYTES_MAX || matches!(mail, Mail::Cut(_)) {
            let copied = if let Mail::Patch(_, patch) = &mail { patch.bytes.len() } else { 0 };
            mailbox.bytes += size_of::<Mail>() + copied;
            mailbox.mail.push(mail);
        }
        drop(mailbox);
        if let Some(doorbell) = doorbell.get().filter(|_| to != from) {
            doorbell.ring().ok();
        }
    }

    fn cut(&self, trunk: &mut Option<Line>) {
        for (to, id) in trunk.take().into_iter().flat_map(|it| it.branches).flatten() {
            self.mail(usize::MAX, to, Mail::Cut(id));
        }
    }
}

impl Line {
    /// Reads once, and returns the work that it was.
    fn read(
        &mut self,
        scratch: &mut [u8],
        trunk: &Arc<Trunk>,
        mut mail: impl FnMut(usize, Mail),
    ) -> Result<usize, Hangup> {
        let read = self.socket.read(scratch, &mut self.input)?;
        let mut work = READ_WORK + read.received / BYTES_PER_WORK;
        while let Some(frame) = self.input.pop_frame(TRUNK_FRAME_BYTES_MAX)? {
            match frame {
                TrunkFrame::Patch(branch, patch) => {
                    let joined = self.branches.get(usize::from(branch)).copied().flatten();
                    let (to, id) = joined.ok_or(BadFrame::Malformed)?;
                    mail(to, Mail::Patch(id, patch));
                    work += 1;
                }
                TrunkFrame::Join { branch, event_loop, name } => {
                    if usize::from(branch) != self.branches.len() {
                        return Err(BadFrame::Malformed.into());
                    }
                    self.branches.push(None);
                    mail(event_loop.into(), Mail::Join(trunk.clone(), branch, name));
                    work += HANDSHAKE_WORK;
                }
            }
        }
        Ok(work)
    }

    /// Writes all its output, or says until when that waits. The loops' answers are always spaced, since
    /// they would otherwise seldom meet.
    fn write(&mut self, now: Instant, imitated_rtt: Duration) -> Result<Option<Instant>, Hangup> {
        let socket = self.socket.tcp();
        self.spacing.measure(now, 2, || tcp::round_trip(socket).unwrap_or_default() + imitated_rtt);
        if let Some(until) = self.spacing.hold(now, &self.output) {
            return Ok(Some(until));
        }
        self.losses.poll(now, socket);
        self.socket.write(&mut self.output, &mut WriteThread::default(), 0)?;
        if now >= self.discarded_at + PEEKED_FOR {
            self.discarded_at = now;
            self.socket.discard_peeked();
        }
        let is_behind = !self.output.is_empty() || self.socket.has_unsent();
        if is_behind || self.losses.is_lossy() { Err(Hangup::Slow) } else { Ok(None) }
    }
}

impl<M: Message> Network<M> {
    pub fn set_trunks(&mut self, trunks: Trunks) -> io::Result<()> {
        let watch = lock(&trunks.shared.watch).poll.as_raw_fd();
        let token = Source::Trunks.into();
        self.poll.registry().register(&mut SourceFd(&watch), token, Interest::READABLE)?;
        trunks.shared.mailboxes[self.own.event_loop.index()].1.set(self.doorbell()).ok();
        self.trunks = Some(trunks);
        Ok(())
    }

    /// The client that has given this `name`, if it may join a trunk.
    pub(super) fn find_branch(&self, name: u128) -> Option<Id> {
        let (&id, client) = self.connections.iter().find(|(_, it)| it.name == Some(name))?;
        let is_fit = client.party == Party::Client { known: true } && !client.turns.is_lossy;
        (is_fit && self.trunks.is_some() && !self.is_crowded()).then_some(id)
    }

    /// Shares a socket that has been greeted as the trunk of `main`.
    pub(super) fn share_trunk(
        &mut self,
        now: Instant,
        main: Id,
        (socket, input, output): (Socket, Buffer, Buffer),
    ) -> io::Result<()> {
        let trunks = self.trunks.as_mut().expect("it has found a branch");
        let mut watch = lock(&trunks.shared.watch);
        let (token, fd) = (Token(watch.last_token + 1), socket.tcp().as_raw_fd());
        self.poll.registry().deregister(&mut SourceFd(&fd))?;
        watch.poll.registry().register(&mut SourceFd(&fd), token, Interest::READABLE)?;
        let (branches, mut spacing, losses) =
            (vec![None], Spacing::default(), LossWatch::default());
        spacing.set_sparing(true);
        let line = Line { socket, input, output, branches, spacing, losses, discarded_at: now };
        let trunk = Arc::new(Mutex::new(Some(line)));
        watch.last_token = token.0;
        watch.trunks.retain(|_, it| it.strong_count() > 0);
        watch.trunks.insert(token, Arc::downgrade(&trunk));
        drop(watch);
        self.join_trunk(now, main, trunk, 0);
        Ok(())
    }

    fn join_trunk(&mut self, now: Instant, id: Id, trunk: Arc<Trunk>, branch: BranchId) {
        self.cut_trunk_of(id);
        let mut guard = lock(&trunk);
        let Some(line) = &mut *guard else { return };
        line.branches[usize::from(branch)] = Some((self.own.event_loop.index(), id));
        let nothing = Patch { offset: 0, bytes: Default::default() };
        line.output.push_frame(&TrunkFrame::Patch(branch, nothing));
        let copied = line.output.end();
        drop(guard);
        let client = self.connection(id);
        client.on_trunk = Some(OnTrunk { trunk, branch: Branch::new(branch), copied });
        client.turns = Turns::default();
        let spare = client.spare;
        self.clients += 1;
        self.close_spare(now, spare);
        self.plan_write(id);
    }

    /// Cuts the trunk that this client is on, if any. Its other end learns of that no other way.
    pub(super) fn cut_trunk_of(&mut self, id: Id) {
        let left = self.connections.get_mut(&id).and_then(|it| it.on_trunk.take());
        if let (Some(left), Some(trunks)) = (left, &self.trunks) {
            trunks.shared.cut(&mut lock(&left.trunk));
            self.clients -= 1;
            self.plan_write(id);
        }
    }

    /// Reads the trunks, and takes this loop's mail.
    pub(super) fn read_trunks(&mut self, now: Instant) {
        let (Some(trunks), index) = (&mut self.trunks, self.own.event_loop.index()) else { return };
        trunks.read(index, &mut self.scratch);
        let mailbox = mem::take(&mut *lock(&trunks.shared.mailboxes[index].0));
        for mail in mailbox.mail {
            match mail {
                Mail::Patch(id, patch) => self.take_patch(id, &patch),
                Mail::Join(trunk, branch, name) => {
                    if let Some(id) = self.find_branch(name) {
                        self.join_trunk(now, id, trunk, branch);
                    }
                }
                Mail::Cut(id) => {
                    // It may have joined another since.
                    let on_trunk = self.connections.get(&id).and_then(|it| it.on_trunk.as_ref());
                    if on_trunk.is_some_and(|it| lock(&it.trunk).is_none()) {
                        self.cut_trunk_of(id);
                    }
                }
            }
        }
    }

    fn take_patch(&mut self, id: Id, patch: &Patch) {
        let Some(client) = self.connections.get_mut(&id) else { return };
        if let Some(OnTrunk { branch, .. }) = &mut client.on_trunk
            && client.input.len() < PATCHED_BYTES_MAX
        {
            branch.receive(&mut client.input, patch);
            // A turn that has frames would not read the socket.
            client.has_frames |= !client.socket.is_readable();
            self.refile(id);
        }
    }

    /// Sends a client's answers by its trunk. Says whether its own socket is to be written too.
    pub(super) fn send_by_trunk(&mut self, now: Instant, id: Id, imitated_rtt: Duration) -> bool {
        let client = self.connections.get_mut(&id).expect("it is open");
        let OnTrunk { trunk, branch, copied } = client.on_trunk.as_mut().expect("it is on one");
        let mut guard = lock(trunk);
        let sent = guard.as_mut().filter(|_| !client.losses.is_lossy()).and_then(|line| {
            let before = line.output.end();
            let is_due = branch.send(now, &client.output, &mut line.output);
            if line.output.end() > before {
                *copied = line.output.end();
            }
            let held_until = line.write(now, imitated_rtt).ok()?;
            Some((is_due, held_until.filter(|_| line.output.offset() < *copied)))
        });
        drop(guard);
        let Some((is_due, held_until)) = sent else {
            self.cut_trunk_of(id);
            return true;
        };
        let wake = held_until.or(branch.next_wake());
        wake.into_iter().for_each(|at| client.write_by(at));
        is_due || client.socket.has_unsent()
    }
}
