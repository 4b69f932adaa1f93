//! A thread that encrypts and writes for a loop whose leader is flat out.
//!
//! A write takes 10 to 30 µs, since the kernel sends the packets within the call. That was a fifth of a
//! busy leader's time. Handing one over costs a wake-up, so a loop with time to spare writes for itself,
//! and so does one of many replicas, whose server has other loops for its cores.
//!
//! The loop writes to a socket itself only while the thread owes that socket nothing, which keeps the
//! bytes in order. `journal/busy-leader.md` has the figures.

use std::{
    io::{self, ErrorKind, Write},
    mem,
    net::Shutdown,
    os::fd::AsRawFd,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token, net::TcpStream, unix::SourceFd};

use super::{Incoming, Message, Network};
use crate::pool::Pool;

/// A loop counts as flat out for a spell after a turn has brought so many calls...
const BUSY_CALLS_MIN: usize = 128;
const BUSY_SPELL: Duration = Duration::from_millis(5);
/// ...unless it has more replicas than this.
const REPLICAS_MAX: usize = 4;

/// The thread encrypts so much at a time, and lets the loop read in between.
const RECORD_BYTES: usize = 16 << 10;

/// A TCP stream, with or without TLS, and what the thread has yet to write to it.
pub struct SharedStream {
    pub tcp: TcpStream,
    token: Token,
    /// The thread makes no system call under this lock.
    tls: Option<Box<Mutex<rustls::Connection>>>,
    /// How many bytes have been handed over and not written, and one more for each job that has not ended.
    owed: AtomicUsize,
    /// Those that are ready for the socket, if it has had no room for them. Only the thread takes this lock.
    refused: Mutex<Vec<u8>>,
}

impl SharedStream {
    pub fn new(tcp: TcpStream, token: Token, tls: Option<rustls::Connection>) -> Arc<Self> {
        let tls = tls.map(|it| Box::new(it.into()));
        Arc::new(Self { tcp, token, tls, owed: AtomicUsize::new(0), refused: Mutex::default() })
    }

    pub fn tls(&self) -> Option<MutexGuard<'_, rustls::Connection>> {
        self.tls.as_ref().map(|tls| tls.lock().expect("no holder panics"))
    }

    pub fn owed(&self) -> usize {
        self.owed.load(SeqCst)
    }

    /// Writes what was refused earlier, and then `plain`. Says whether the socket took it all.
    fn write(&self, plain: &[u8]) -> io::Result<bool> {
        let mut refused = self.refused.lock().expect("no holder panics");
        let (earlier, mut ready) = (refused.len(), mem::take(&mut *refused));
        ready.reserve(plain.len() + plain.len() / 256 + 64);
        self.encrypt(plain, &mut ready)?;
        self.owed.fetch_add(ready.len() - earlier, SeqCst);
        let written = self.write_some(&ready)?;
        *refused = ready[written..].to_vec();
        self.owed.fetch_sub(written + plain.len() + 1, SeqCst);
        Ok(refused.is_empty())
    }

    /// Appends whatever TLS has left to say, and then `plain`.
    fn encrypt(&self, mut plain: &[u8], ready: &mut Vec<u8>) -> io::Result<()> {
        while let Some(mut tls) = self.tls() {
            plain = &plain[tls.writer().write(&plain[..plain.len().min(RECORD_BYTES)])?..];
            if !plain.is_empty() && !tls.wants_write() {
                return Err(ErrorKind::WriteZero.into());
            }
            while tls.wants_write() {
                tls.write_tls(ready)?;
            }
            if plain.is_empty() {
                break;
            }
        }
        ready.extend_from_slice(plain);
        Ok(())
    }

    /// Says how much the socket took. If that is not all, an event will tell the loop of more room.
    fn write_some(&self, bytes: &[u8]) -> io::Result<usize> {
        let mut written = 0;
        while written < bytes.len() {
            match (&self.tcp).write(&bytes[written..]) {
                Ok(count) => written += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(written)
    }
}

struct Job {
    stream: Arc<SharedStream>,
    /// There may be none, if the socket has got room for what it refused.
    bytes: Vec<u8>,
    /// Whether the loop has more to send, and waits for an event.
    is_awaited: bool,
}

impl Job {
    fn run(self, registry: &Registry) {
        let Self { stream, bytes, is_awaited } = self;
        let mut result = stream.write(&bytes);
        if is_awaited && matches!(result, Ok(true)) {
            // Registering again repeats the event that says the socket is writable.
            let (source, interest) =
                (&mut SourceFd(&stream.tcp.as_raw_fd()), Interest::READABLE | Interest::WRITABLE);
            result = registry.reregister(source, stream.token, interest).and(result);
        }
        if result.is_err() {
            // The loop then reads the end of the stream, and nothing can follow the bytes that were lost.
            stream.tcp.shutdown(Shutdown::Both).ok();
        }
    }
}

/// A loop's way to the thread, if it has one.
#[derive(Default)]
pub struct WriteThread {
    thread: Option<(Pool, Arc<Registry>)>,
    busy_until: Option<Instant>,
    /// Those of this turn, which share one wake-up.
    jobs: Vec<Job>,
}

impl WriteThread {
    /// Whether the loop is so busy that it should hand its writes over.
    pub fn is_wanted(&self) -> bool {
        self.busy_until.is_some()
    }

    pub fn push(&mut self, stream: &Arc<SharedStream>, bytes: Vec<u8>, is_awaited: bool) {
        stream.owed.fetch_add(bytes.len() + 1, SeqCst);
        self.jobs.push(Job { stream: stream.clone(), bytes, is_awaited });
    }

    /// Passes on all that has been pushed.
    pub fn flush(&mut self) {
        if let Some((thread, registry)) = self.thread.as_ref().filter(|_| !self.jobs.is_empty()) {
            let (jobs, registry) = (mem::take(&mut self.jobs), registry.clone());
            thread.run_quietly(move || {
                jobs.into_iter().for_each(|job| job.run(&registry));
                None
            });
        }
    }
}

impl<M: Message> Network<M> {
    /// Gives it a pool of exactly one thread.
    pub fn set_write_thread(&mut self, thread: Pool) -> io::Result<()> {
        self.write_thread.thread = Some((thread, self.poll.registry().try_clone()?.into()));
        Ok(())
    }

    pub fn has_few_replicas(&self) -> bool {
        self.listeners.len() <= REPLICAS_MAX
    }

    /// Judges by what this turn has brought whether the loop is flat out.
    pub(super) fn note_load(&mut self, now: Instant) {
        let has_few_replicas = self.has_few_replicas();
        let WriteThread { thread, busy_until, .. } = &mut self.write_thread;
        busy_until.take_if(|until| *until <= now);
        let calls =
            |it: &Incoming<M>| if let Incoming::Calls(.., all) = it { all.len() } else { 0 };
        if thread.is_some()
            && has_few_replicas
            && self.incoming.iter().map(calls).sum::<usize>() >= BUSY_CALLS_MIN
        {
            *busy_until = Some(now + BUSY_SPELL);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Read, net, thread};

    use mio::{Events, Poll, Waker};
    use tollgate_wire::{Buffer, clock};

    use super::*;
    use crate::{
        events,
        net::{Doorbell, socket::Socket},
    };

    const ROOM: usize = 64 << 10;

    struct Sender {
        poll: Poll,
        socket: Socket,
        thread: WriteThread,
        output: Buffer,
    }

    impl Sender {
        fn connect() -> (Self, net::TcpStream) {
            let (poll, listener) = (Poll::new().unwrap(), net::TcpListener::bind("127.0.0.1:0"));
            let (registry, listener) = (poll.registry(), listener.unwrap());
            let mut tcp = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            socket2::SockRef::from(&tcp).set_send_buffer_size(ROOM).unwrap();
            registry.register(&mut tcp, Token(0), Interest::READABLE | Interest::WRITABLE).unwrap();
            let (notifier, _) =
                events::channel(Doorbell::new(Waker::new(registry, Token(1)).unwrap()));
            let pool = Pool::new("writes", 1, || {}, &notifier).unwrap();
            let thread = Some((pool, registry.try_clone().unwrap().into()));
            let thread = WriteThread { thread, ..WriteThread::default() };
            let socket = Socket::new(SharedStream::new(tcp, Token(0), None));
            (Self { poll, socket, thread, output: Buffer::default() }, listener.accept().unwrap().0)
        }

        fn write(&mut self, is_busy: bool) {
            self.thread.busy_until = is_busy.then(clock::now);
            assert!(self.socket.write(&mut self.output, &mut self.thread, ROOM).is_ok());
            self.thread.flush();
        }

        /// Says whether an event has asked for another write.
        fn wait(&mut self, timeout: Duration) -> bool {
            let mut events = Events::with_capacity(1);
            self.poll.poll(&mut events, Some(timeout)).unwrap();
            events.iter().any(|event| self.socket.handle_event(event))
        }
    }

    #[test]
    fn a_slow_reader_gets_every_byte_in_order_whichever_thread_writes() {
        let (mut sender, mut reader) = Sender::connect();
        let all: Vec<u8> = (0..4_000_000_u32).flat_map(u32::to_le_bytes).collect();
        let reading = thread::spawn(move || {
            let mut got = Vec::new();
            while (&mut reader).take(300_000).read_to_end(&mut got).unwrap() > 0 {
                thread::sleep(Duration::from_millis(2));
            }
            got
        });
        let (mut rest, deadline) = (&all[..], clock::now() + Duration::from_secs(60));
        for (turn, length) in [10, 300_000, 50_000, 7, 60_000].into_iter().cycle().enumerate() {
            sender.output.extend(rest.split_off(..length.min(rest.len())).unwrap());
            let is_busy = turn % 3 > 0;
            sender.write(is_busy);
            while !sender.output.is_empty() || (rest.is_empty() && sender.socket.has_unsent()) {
                assert!(clock::now() < deadline, "no event has asked for the rest");
                if sender.wait(Duration::from_millis(10)) {
                    sender.write(is_busy);
                }
            }
            if rest.is_empty() {
                break;
            }
        }
        drop(sender);
        assert!(reading.join().unwrap() == all);
    }

    #[test]
    fn the_thread_holds_little_for_one_who_reads_nothing() {
        let (mut sender, _reader) = Sender::connect();
        sender.output.extend(&vec![0; 16 << 20]);
        for _ in 0..100 {
            sender.wait(Duration::from_millis(1));
            sender.write(true);
        }
        assert!((15 << 20..16 << 20).contains(&sender.output.len()));
    }
}
