//! An event loop: read everything that is ready, tell the host, poll it once, and carry out its work.
//!
//! Batching falls out of that order. Whatever arrives during one turn is the next turn's batch, so
//! nothing waits for a batch to fill, and the busier the server is the less each transfer costs.
//!
//! A shared server can also keep a least gap between its turns, as a network card does between its
//! interrupts. All that its replicas send to one server within that gap shares a packet, and all
//! that they write shares a sync. That saves CPU and costs latency, so there is none by default.

mod effects;

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, Ordering},
        mpsc::Receiver,
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail};
use tollgate_host::{Clock, GossipFilter, Host};
use tollgate_replica::{PeerMessage, Replica};
use tollgate_storage::{DiskArchive, Store};
use tollgate_wire::{LoopId, Machine, Node, clock};
use tracing::{info, warn};

use self::effects::Turn;
use crate::{
    Answer, Exit, Order,
    disk_room::Reading,
    doubling,
    events::{Event, Notifier},
    lifecycle::{Lifecycle, Loaded},
    log_writer::LogWriter,
    lost,
    memory::MemoryBudget,
    net::{Incoming, PeerId},
    overload::Overload,
    saved_cluster::ClusterWriter,
    socket_thread::Sockets,
};

/// A signal may be taken by another thread, and is then noticed this much later at most.
const SLEEP_MAX: Duration = Duration::from_millis(100);
/// How often it looks whether its mark, or the folder of a seat that has left, has been deleted.
const MARK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const SLOW_TURN: Duration = Duration::from_millis(25);
/// How long a server that was told to stop may look for successors.
const DRAIN_MAX: Duration = Duration::from_secs(5);
/// How long it then waits for slow sockets to take its last answers.
const FINISH_MAX: Duration = Duration::from_millis(500);
/// How long it waits for them before it starts again with more shards.
const DOUBLED_FINISH_MAX: Duration = Duration::from_millis(10);

/// Nobody knows what a failed sync has kept, so only a fresh start can tell what is on the disk.
const LOG_FAILED: &str = "cannot write the log; make room on the disk, or replace it";
/// Its replicas would otherwise keep their places, and wait for ever for entries that peers have.
const READ_FAILED: &str = "cannot read the log back; check the disk";

pub struct EventLoop {
    pub id: LoopId,
    /// How to reach each loop of its server, by index.
    pub loops: Vec<Notifier>,
    /// Its machine, as the cluster file had it at the start.
    pub machine: Machine,
    pub is_shared: bool,
    pub inspector: doubling::Inspector,
    pub host: Host<DiskArchive>,
    pub memory: MemoryBudget,
    pub disk: Option<Reading>,
    pub network: Sockets<PeerMessage>,
    pub gossip: GossipFilter<Option<PeerId>>,
    pub overload: Overload,
    pub log: LogWriter,
    pub store: Store,
    pub lifecycle: Lifecycle,
    pub shipments: tollgate_store::Shipments,
    pub shelves: tollgate_store::Shelves,
    pub events: Receiver<Event>,
    pub cluster_writer: ClusterWriter,
    pub stop: Arc<AtomicBool>,
    /// How many of the server's loops have yet to drain. They carry each other's messages, so none
    /// ends before all have.
    pub undrained: Arc<AtomicU8>,
}

pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Instant {
        clock::now()
    }

    fn wall_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
    }
}

impl EventLoop {
    pub fn run(mut self) -> Result<Exit> {
        let exit = self.serve()?;
        let patience = if exit == Exit::Doubled { DOUBLED_FINISH_MAX } else { FINISH_MAX };
        self.finish_within(patience).map(|()| exit)
    }

    fn finish_within(&mut self, patience: Duration) -> Result<()> {
        self.network.get().finish(clock::now() + patience)?;
        // A file that was read during a loan may have ended the loop before the host announced it.
        self.cluster_writer.file.add(&self.host.cluster_to_save());
        self.cluster_writer.file.flush()?;
        self.shipments.finish(clock::now(), patience, self.host.replicas_mut());
        Ok(())
    }

    fn serve(&mut self) -> Result<Exit> {
        let (mut stop_by, mut has_drained) = (None, false);
        let mut check_mark_at = clock::now();
        loop {
            let now = clock::now();
            if stop_by.is_none() && self.stop.load(Ordering::Relaxed) {
                info!("draining");
                self.host.drain();
                stop_by = Some(now + DRAIN_MAX);
            }
            // Read first, so that this turn still sends the siblings' last messages.
            let have_all_drained = self.undrained.load(Ordering::Acquire) == 0;
            if !self.network.is_lent() {
                self.network.get().release_frames(now);
            }
            self.take_events(stop_by.is_some())?;
            if !self.network.is_lent() {
                self.receive(now)?;
            }
            let ready = self.host.ready(&SystemClock, |_, _| {});
            // Senders were admitted by the cluster file and the version as they were before that poll.
            self.take_input(ready.changes_admission())?;
            let mut turn = Turn { server: self, began: now, sent_at: now, has_moved: false };
            let has_synced = ready.carry_out(&mut turn)?;
            let Turn { sent_at, has_moved, .. } = turn;
            self.overload.note_delay(sent_at, now);
            note_if_slow(sent_at - now, clock::now() - sent_at);
            if self.is_shared {
                let wallets = self.host.replicas().map(|it| it.books().size_in_wallets());
                self.memory.check_books(now, || wallets.sum());
            }
            if self.shipments.is_due(now) {
                self.shipments.poll(now, self.host.replicas_mut());
                let reserve_bytes = self.disk.as_ref().map_or(0, Reading::reserve_bytes);
                self.shelves.poll(now, reserve_bytes, self.host.replicas_mut());
            }
            if self.id.index() == 0 && now >= check_mark_at {
                self.store.renew_mark()?;
                if self.is_shared {
                    self.store.retire_deleted(self.host.cluster());
                }
                self.store.expire_preparation(now);
                check_mark_at = now + MARK_CHECK_INTERVAL;
            }
            if has_moved || self.is_machine_elsewhere() {
                return Ok(Exit::Moved);
            }
            if let Some(doubled) = self.host.doubled_cluster() {
                self.cluster_writer.file.add(doubled);
                // The server starts again only once all its loops have ended.
                let news = || Event::Cluster(Box::new((**doubled).clone()));
                self.loops.iter().for_each(|it| _ = it.send(news()));
                return Ok(if stop_by.is_some() { Exit::Drained } else { Exit::Doubled });
            }
            match stop_by {
                Some(deadline) if now >= deadline => {
                    if !has_drained {
                        warn!("stopping without a successor; tentative transfers may be reverted");
                    }
                    return Ok(Exit::Drained);
                }
                Some(_) if self.host.is_drained() => {
                    if have_all_drained {
                        return Ok(Exit::Drained);
                    }
                    if !mem::replace(&mut has_drained, true) {
                        self.undrained.fetch_sub(1, Ordering::Release);
                        self.loops.iter().for_each(|it| _ = it.wake());
                    }
                }
                Some(_) => {}
                None => self.lifecycle.poll(now, self.host.cluster(), |it| self.host.can_start(it)),
            }
            // After a sync the acknowledgments must leave at once, but by way of the sockets: had the
            // disk stalled, a replica would otherwise take its leader for silent.
            let wake = if has_synced { Some(now) } else { self.host.next_wake() };
            self.wait(now, wake.into_iter().fold(now + SLEEP_MAX, Instant::min))?;
        }
    }

    fn wait(&mut self, turn_began: Instant, wake: Instant) -> Result<()> {
        if self.network.is_lent() {
            return Ok(());
        }
        // The thread may have taken a wake-up that was meant for the loop.
        let wake = if self.network.take_end_of_loan() { turn_began } else { wake };
        let is_behind = wake <= turn_began || self.network.get().has_input();
        self.host.set_busy(self.network.get().is_busy());
        if self.host.has_idle_work() && !is_behind && self.network.get().is_idle(wake) {
            self.host.begin_idle_work();
            return Ok(());
        }
        if self.is_shared && !is_behind {
            let gap = Duration::from_micros(self.host.cluster().settings.turn_gap_us);
            thread::sleep(gap.saturating_sub(clock::now() - turn_began));
        }
        let due = wake.max(clock::now());
        self.network.get().wait(wake)?;
        self.overload.note_delay(clock::now(), due);
        Ok(())
    }

    fn take_events(&mut self, is_draining: bool) -> Result<()> {
        loop {
            let is_stuck = self.host.unwritten_bytes() > self.memory.unwritten_bytes_max();
            let event =
                if is_stuck { self.events.recv().ok() } else { self.events.try_recv().ok() };
            match event {
                None => return Ok(()),
                Some(Event::Synced(result)) => {
                    result.context(LOG_FAILED)?;
                    self.host.handle_log_progress();
                }
                Some(Event::Notes(notes)) => {
                    notes.into_iter().for_each(|it| self.host.handle_note(it))
                }
                Some(Event::Loaded(..)) if is_draining => {}
                Some(Event::Loaded(node, loaded)) => {
                    if let Err(error) = loaded.and_then(|loaded| self.start(node, *loaded)) {
                        self.lifecycle.note_failed(clock::now(), node, error)?;
                    }
                }
                Some(Event::SnapshotEnded(node, saved)) => {
                    self.host.handle_snapshot_ended(node, saved)
                }
                Some(Event::SnapshotMetFullDisk(node)) => {
                    let replicas = self.host.replicas_mut().filter(|it| it.node() == node);
                    replicas.for_each(|it| it.note_full_disk());
                }
                Some(Event::Read(node, entries)) => {
                    self.host.handle_read(node, entries.context(READ_FAILED)?)
                }
                Some(Event::Summed(node, cut)) => self.host.handle_summed(node, cut),
                Some(Event::ArchiveChanged(node)) => self.host.handle_archive_changed(node),
                Some(Event::Cluster(cluster)) => {
                    self.host.handle_cluster(&cluster.without_edit_ignored_by(self.host.cluster()));
                }
                Some(Event::Newcomer(newcomer)) => {
                    self.host.note_read(clock::now());
                    self.host.handle_newcomer(&newcomer);
                }
                Some(Event::ClusterSaved(result)) => {
                    result?;
                    self.host.handle_cluster_saved();
                }
                Some(Event::Order(order, answer)) => _ = answer.send(self.obey(&order)?),
                Some(Event::WhoIsLoading(answer)) => {
                    _ = answer.send(self.lifecycle.loading().collect())
                }
                Some(Event::Disk(reading)) => {
                    for replica in self.host.replicas_mut() {
                        replica.set_disk(reading.is_full(), reading.room_of(replica.node()));
                        self.lifecycle.review_copy(replica, reading.least_free_bytes());
                    }
                    self.disk = Some(reading);
                }
                Some(Event::ThreadDied) => bail!("one of the server's threads has died"),
            }
        }
    }

    /// The port opens only now, so that until a replica can answer, callers try another.
    fn start(&mut self, node: Node, mut loaded: Loaded) -> Result<()> {
        if self.store.vouches_for(node) {
            loaded.replica.vouch_for_disk();
        }
        if !self.store.keeps_mark() {
            loaded.replica.note_no_mark();
        }
        loaded.replica.set_doubling_check(self.inspector.check_for(node));
        if let Some(disk) = &self.disk {
            loaded.replica.set_disk(disk.is_full(), disk.room_of(node));
        }
        self.network.get().add_seat(loaded.replica.cluster(), node)?;
        self.host.start(self.lifecycle.note_started(clock::now(), loaded));
        Ok(())
    }

    /// A replica that waits to rejoin has a turn at every heartbeat, so none needs waking.
    fn obey(&mut self, order: &Order) -> Result<Answer> {
        if let Order::Lost(machines) = order {
            let is_loading = self.lifecycle.loading().next().is_some();
            return Ok(lost::declare(&mut self.host, machines, is_loading));
        }
        if *order == Order::Vouch {
            self.store.vouch_for_all()?;
        }
        let mut nodes = Vec::from_iter(self.host.replicas().map(Replica::node));
        let mut undoubled = None;
        nodes.retain(|node| {
            let replica = self.host.replica_mut(*node).expect("it is running");
            match order {
                Order::Vouch => {
                    replica.vouch_for_disk();
                    true
                }
                Order::Lost(_) => false,
                Order::Override(named) if !named.is_empty() && !named.contains(node) => false,
                Order::Override(_) if replica.would_trust_undoubled_disk() => {
                    undoubled.get_or_insert(*node);
                    false
                }
                Order::Override(_) => replica.trust_disk(),
            }
        });
        let refusal = undoubled.map(|node| lost::refuse_undoubled_disk(self.host.cluster(), node));
        Ok(refusal.unwrap_or(Answer::Reached(nodes)))
    }

    fn receive(&mut self, now: Instant) -> Result<()> {
        self.take_input(false)?;
        let host = &mut self.host;
        self.network.get().set_long_strides(host.takes_long_strides(now));
        self.network.get().set_busy(host.is_busy(now));
        let received = self.network.get().receive(now, host.waiting_calls());
        deliver(host, received);
        if self.is_flat_out() {
            self.network.lend(&mut Vec::new(), Duration::ZERO);
        }
        Ok(())
    }

    /// Whether the next poll will take so long that the sockets should be served meanwhile.
    fn is_flat_out(&mut self) -> bool {
        self.network.is_worth_lending(self.host.waiting_calls())
    }

    /// Tells the host what has been read while it was polled, but nothing from `outdated_senders`.
    fn take_input(&mut self, outdated_senders: bool) -> Result<()> {
        let input = self.network.take_input()?;
        deliver(&mut self.host, input.filter(|it| !(outdated_senders && it.names_sender())));
        Ok(())
    }

    /// Whether the cluster file has removed its machine, or given that another address.
    fn is_machine_elsewhere(&self) -> bool {
        let machine = self.host.cluster().machine(&self.machine.name);
        machine.is_none_or(|machine| machine.host != self.machine.host)
    }
}

fn deliver(host: &mut Host<DiskArchive>, input: impl Iterator<Item = Incoming<PeerMessage>>) {
    let mut input = input.peekable();
    if input.peek().is_some() {
        // The process may have been paused since the turn began.
        host.note_read(clock::now());
    }
    for incoming in input {
        match incoming {
            Incoming::Peer { from, to, message } => host.handle_peer(from, to, message),
            Incoming::PeerLost(node) => host.handle_peer_lost(node),
            Incoming::PeerGone(node, generation) => host.handle_peer_gone(node, generation),
            Incoming::Cluster(node, cluster) => host.handle_refusal(node, *cluster),
            Incoming::Newcomer(newcomer) => host.handle_newcomer(&newcomer),
            Incoming::Seatless(it) => host.handle_seatless(it.machine, it.machine_version),
            Incoming::Calls(to, session, calls) => host.handle_calls(to, session, calls),
            Incoming::ClientGone(to, session) => host.handle_session_closed(to, session),
        }
    }
}

/// Every shard on the server waits for a turn, so a long one is worth a line in the log.
fn note_if_slow(work: Duration, disk: Duration) {
    if work + disk > SLOW_TURN {
        info!(work_ms = work.as_millis(), disk_ms = disk.as_millis(), "a slow turn");
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, net::TcpListener, path::Path};

    use tollgate_consensus::{Entry, Position, Read, Record, Write};
    use tollgate_wire::{Cluster, ServerId};

    use super::*;
    use crate::{
        MEMORY_BYTES_MIN, Options,
        boot::{Process, boot},
        net,
        pool::Pool,
    };

    fn free_ports(cluster: &mut Cluster) {
        let free = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        for (listener, seat) in free.into_iter().zip(&mut cluster.shards[0].seats) {
            seat.port = listener.local_addr().unwrap().port();
        }
    }

    fn boot_one(cluster: &Cluster, server: ServerId, dir: &Path) -> EventLoop {
        boot_loops(cluster, server, dir, 1).remove(0)
    }

    fn boot_loops(cluster: &Cluster, server: ServerId, dir: &Path, loops: u8) -> Vec<EventLoop> {
        let options = Options {
            cluster: cluster.clone(),
            watch: None,
            server,
            machine: None,
            dir: dir.into(),
            secrets: None,
            insecure: true,
            leaves_old_version: false,
            memory_bytes: MEMORY_BYTES_MIN,
            loops: Some(loops),
            is_supervised: false,
        };
        boot(&options, &mut Process::new().unwrap()).unwrap().unwrap()
    }

    #[test]
    fn a_loop_that_has_drained_serves_until_its_sibling_has() {
        let (dir, mut cluster) = (tempfile::tempdir().unwrap(), net::tests::cluster());
        cluster.id = format!("draining-{}", std::process::id());
        free_ports(&mut cluster);
        let id = ServerId::Machine("m0".into());
        tollgate_storage::found(dir.path(), &cluster, &id).unwrap();
        let mut loops = boot_loops(&cluster, id.clone(), dir.path(), 2);
        let (slow, quick) = (loops.remove(1), loops.remove(0));
        quick.stop.store(true, Ordering::Relaxed);
        let quick = thread::spawn(|| quick.run());

        for _ in 0..10 {
            thread::sleep(Duration::from_millis(10));
            let (question, answer) = std::sync::mpsc::channel();
            slow.loops[0].send(Event::WhoIsLoading(question));
            answer.recv().expect("the loop has ended");
        }
        assert!(matches!(slow.run(), Ok(Exit::Drained)));
        assert!(matches!(quick.join().unwrap(), Ok(Exit::Drained)));
        fs::remove_file(tollgate_storage::mark_path(&cluster, &id).unwrap()).ok();
    }

    /// A leader that waits to apply those entries writes nothing, so no later append would end it.
    #[test]
    fn a_server_stops_if_it_cannot_read_its_log_back() {
        let (dir, mut cluster) = (tempfile::tempdir().unwrap(), net::tests::cluster());
        cluster.id = format!("unreadable-{}", std::process::id());
        for (port, seat) in (2..).zip(&mut cluster.shards[0].seats) {
            seat.port = port;
        }
        let (node, first) = (Node { shard: 0, seat: 0 }, Position { term: 1, index: 1, nonce: 1 });
        let id = ServerId::Replica(node);
        let mark = tollgate_storage::mark_path(&cluster, &id).unwrap();
        tollgate_storage::found(dir.path(), &cluster, &id).unwrap();
        {
            let (store, mut log) =
                tollgate_storage::open(dir.path(), &cluster, &id, u64::MAX).unwrap();
            let _opened = store.open_replica(&cluster, node).unwrap();
            let records = vec![Record::Entry(Entry { position: first, data: [][..].into() })];
            log.append(&[(node, Write { number: 1, records })]).unwrap();
        }
        let mut server = boot_one(&cluster, id, dir.path());
        let _opened = server.store.open_replica(&cluster, node).unwrap();
        fs::remove_file(mark).ok();
        for file in fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
            if file.file_name().to_string_lossy().starts_with("log-") {
                fs::write(file.path(), []).unwrap();
            }
        }

        server.lifecycle.read(node, Read { first, bytes: 0 });
        let failure = (0..1_000).find_map(|_| {
            thread::sleep(Duration::from_millis(10));
            server.take_events(false).err()
        });
        assert_eq!(failure.expect("it goes on").to_string(), READ_FAILED);
    }

    fn boot_with_a_socket_thread(name: &str, dir: &Path) -> EventLoop {
        let mut cluster = net::tests::cluster();
        cluster.id = format!("{name}-{}", std::process::id());
        free_ports(&mut cluster);
        let id = ServerId::Machine("m0".into());
        tollgate_storage::found(dir, &cluster, &id).unwrap();
        let mut server = boot_one(&cluster, id, dir);
        server.network.set_thread(Pool::new("sockets", 1, || {}, &server.loops[0]).unwrap());
        server
    }

    fn remove_mark(cluster: &Cluster) {
        let mark = tollgate_storage::mark_path(cluster, &ServerId::Machine("m0".into()));
        fs::remove_file(mark.unwrap()).ok();
    }

    #[test]
    fn a_wake_up_during_a_loan_is_not_lost() {
        let dir = tempfile::tempdir().unwrap();
        let mut server = boot_with_a_socket_thread("woken", dir.path());
        remove_mark(server.host.cluster());
        server.loops[0].wake();
        server.network.lend(&mut Vec::new(), Duration::ZERO);
        server.take_input(false).unwrap();
        let wake = clock::now() + Duration::from_secs(30);
        server.wait(clock::now(), wake).unwrap();
        assert!(clock::now() < wake);
    }

    #[test]
    fn a_file_that_ends_the_loop_is_saved_although_no_poll_has_announced_it() {
        let dir = tempfile::tempdir().unwrap();
        let mut server = boot_with_a_socket_thread("moved", dir.path());
        let mut moved = Cluster::clone(server.host.cluster());
        moved.machines[0].host = "127.0.0.9".into();
        moved.machine_versions.insert("m0".into(), 1);
        server.host.handle_cluster(&moved);
        assert!(server.is_machine_elsewhere());
        server.finish_within(FINISH_MAX).unwrap();
        remove_mark(&moved);
        assert_eq!(Cluster::read_sealed(&dir.path().join("cluster.toml")).unwrap(), Some(moved));
    }

    /// Its sender may have been removed meanwhile.
    #[test]
    fn a_message_that_ends_a_pause_begins_a_file_check_although_it_was_read_during_a_loan() {
        let (dir, mut cluster) = (tempfile::tempdir().unwrap(), net::tests::cluster());
        cluster.id = format!("paused-{}", std::process::id());
        free_ports(&mut cluster);
        let [own, sender] = [0, 1].map(|seat| Node { shard: 0, seat });
        let [id, its_id] = [own, sender].map(ServerId::Replica);
        let mut peer =
            net::Network::new(cluster.clone().into(), its_id, LoopId::ONLY, "m1", None).unwrap();
        peer.add_seat(&cluster, sender).unwrap();
        tollgate_storage::found(dir.path(), &cluster, &id).unwrap();
        let mut server = boot_one(&cluster, id.clone(), dir.path());
        server.network.set_thread(Pool::new("sockets", 1, || {}, &server.loops[0]).unwrap());
        let deadline = clock::now() + Duration::from_secs(30);
        let wait = |why: &str| {
            assert!(clock::now() < deadline, "{why}");
            thread::sleep(Duration::from_millis(1));
        };
        while server.host.replicas().next().is_none() {
            wait("the replica has not started");
            server.lifecycle.poll(clock::now(), server.host.cluster(), |_| true);
            server.take_events(false).unwrap();
        }
        fs::remove_file(tollgate_storage::mark_path(&cluster, &id).unwrap()).ok();

        // Longer than the silence that calls for a check.
        thread::sleep(Duration::from_millis(cluster.settings.election_timeout_ms + 2_000));
        peer.post(clock::now(), sender, own, PeerMessage::file_check(1, cluster.digest()));
        let mut output = tollgate_host::Output::default();
        while !output.peers.drain(..).any(|it| it.message.is_file_check()) {
            wait("no check has begun");
            peer.wait(clock::now()).unwrap();
            peer.receive(clock::now(), 0);
            peer.flush(clock::now());
            server.network.lend(&mut Vec::new(), Duration::ZERO);
            server.host.poll(&SystemClock, &mut output, |_, _| {});
            server.take_input(false).unwrap();
        }
    }
}
