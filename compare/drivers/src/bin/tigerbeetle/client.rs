//! As much of TigerBeetle's C interface as the driver needs, from a library loaded at run time.
//!
//! The layouts and numbers are those of release 0.17.

use std::{path::Path, ptr, slice, sync::mpsc};

use anyhow::{Result, ensure};
use libloading::Library;

/// The most events in one request.
pub const BATCH_MAX: usize = 8_189;

/// The flag of an account that may not be overdrawn.
pub const NO_OVERDRAFT: u16 = 1 << 1;

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Account {
    pub id: u128,
    pub debits_pending: u128,
    pub debits_posted: u128,
    pub credits_pending: u128,
    pub credits_posted: u128,
    pub unused: [u64; 4],
    pub ledger: u32,
    pub code: u16,
    pub flags: u16,
    pub timestamp: u64,
}

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Transfer {
    pub id: u128,
    pub debit_account: u128,
    pub credit_account: u128,
    pub amount: u128,
    pub unused: [u64; 6],
    pub ledger: u32,
    pub code: u16,
    pub flags: u16,
    pub timestamp: u64,
}

/// What became of an account or a transfer.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Verdict {
    timestamp: u64,
    status: u32,
    reserved: u32,
}

impl Verdict {
    pub fn is_created(&self) -> bool {
        self.status == u32::MAX
    }
}

/// What a request is a batch of.
///
/// # Safety
/// `OPERATION` must take a batch of `Self` and give one of `Reply`, for which any bytes will do.
pub unsafe trait Event: Copy + Send + 'static {
    const OPERATION: u8;
    type Reply: Copy + Send;
}

/// An account's ID, to be looked up.
unsafe impl Event for u128 {
    const OPERATION: u8 = 140;
    type Reply = Account;
}

unsafe impl Event for Account {
    const OPERATION: u8 = 146;
    type Reply = Verdict;
}

unsafe impl Event for Transfer {
    const OPERATION: u8 = 147;
    type Reply = Verdict;
}

/// It is given the reply, and owns the events until then.
type Completion = Box<dyn FnOnce(&[u8]) + Send>;

#[repr(C)]
struct Packet {
    completion: Box<Completion>,
    events: *const u8,
    bytes: u32,
    tag: u16,
    operation: u8,
    status: u8,
    private: [u8; 64],
}

type Handle = *mut [u64; 4];
type Callback = unsafe extern "C" fn(usize, *mut Packet, u64, *const u8, u32);
type Init = unsafe extern "C" fn(Handle, *const u128, *const u8, u32, usize, Callback) -> i32;
type Submit = unsafe extern "C" fn(Handle, *mut Packet) -> i32;

/// One session. It has one request in flight, and batches whatever is submitted meanwhile.
pub struct Client {
    handle: Handle,
    submit: Submit,
}

impl Client {
    /// The library and the session last as long as the process.
    pub fn connect(library: &Path, cluster: u128, addresses: &str) -> Result<Self> {
        let handle = Box::into_raw(Box::default());
        let (text, length) = (addresses.as_ptr(), addresses.len() as u32);
        // SAFETY: these are the library's signatures, and neither it nor the handle is ever freed.
        unsafe {
            let library = Box::leak(Box::new(Library::new(library)?));
            let init = library.get::<Init>(b"tb_client_init")?;
            let status = init(handle, &cluster, text, length, 0, complete);
            ensure!(status == 0, "the client did not start: status {status}");
            Ok(Self { handle, submit: *library.get(b"tb_client_submit")? })
        }
    }

    /// Calls `then` on the library's thread, with the events and their replies.
    pub fn submit<E: Event>(
        &self,
        events: Vec<E>,
        then: impl FnOnce(Vec<E>, Vec<E::Reply>) + Send + 'static,
    ) {
        let packet = Box::new(Packet {
            events: events.as_ptr().cast(),
            bytes: size_of_val(events.as_slice()) as u32,
            completion: Box::new(Box::new(move |reply| {
                // SAFETY: each chunk is as large as a reply, and `Event` vouches for its bytes.
                let read = |chunk: &[u8]| unsafe { ptr::read_unaligned(chunk.as_ptr().cast()) };
                then(events, reply.chunks_exact(size_of::<E::Reply>()).map(read).collect());
            })),
            tag: 0,
            operation: E::OPERATION,
            status: 0,
            private: [0; 64],
        });
        // SAFETY: the packet and the events stay where they are until `complete` takes them back.
        assert_eq!(unsafe { (self.submit)(self.handle, Box::into_raw(packet)) }, 0);
    }

    /// Sends any number of events in full batches, and waits for all replies.
    pub fn call<E: Event>(&self, events: &[E]) -> Vec<E::Reply> {
        let (done, replies) = mpsc::channel();
        for (batch, done) in events.chunks(BATCH_MAX).zip(std::iter::repeat(done)) {
            self.submit(batch.to_vec(), move |_, replies| _ = done.send(replies));
        }
        replies.into_iter().flatten().collect()
    }
}

unsafe extern "C" fn complete(_: usize, packet: *mut Packet, _: u64, reply: *const u8, bytes: u32) {
    // SAFETY: the library hands each packet back once.
    let packet = unsafe { Box::from_raw(packet) };
    assert_eq!(packet.status, 0, "the client refused a request");
    // SAFETY: the reply is valid until this returns.
    let reply =
        if bytes > 0 { unsafe { slice::from_raw_parts(reply, bytes as usize) } } else { &[] };
    (packet.completion)(reply);
}
