//! A network that delays and loses real packets, for kernels without netem. `loss.py` builds and runs it.
//!
//! `lossy_network PREFIX REGIONS ONE_WAY_US` makes a TUN device `PREFIX<n>` for each host, whose address
//! ends in `n + 1`. `REGIONS` has a letter for each host. Packets pass at once within a region, and to or from
//! a host in `*`. Each line of input sets the share of the others that are lost, and may name a region to cut off.

use std::{
    collections::VecDeque,
    ffi::{c_int, c_long, c_ulong, c_void},
    fs::{File, OpenOptions},
    io::{self, Read, Write},
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

const O_NONBLOCK: c_int = 0o4000;
const TUNSETIFF: c_ulong = 0x4004_54ca;
const TUN_WITHOUT_HEADER: u16 = 0x1001;
const PR_SET_TIMERSLACK: c_int = 29;
const POLLIN: i16 = 1;
/// Where an IPv4 header has the last byte of its destination.
const DESTINATION: usize = 19;

/// The share that is lost, of `u32::MAX`.
static LOSS: AtomicU32 = AtomicU32::new(0);
/// The letter of the region that is cut off, or 0.
static CUT_OFF: AtomicU8 = AtomicU8::new(0);

#[repr(C)]
struct PollFd(c_int, i16, i16);

unsafe extern "C" {
    fn ioctl(fd: c_int, request: c_ulong, ...) -> c_int;
    fn prctl(option: c_int, ...) -> c_int;
    fn ppoll(fds: *mut PollFd, count: c_ulong, time: &[c_long; 2], mask: *const c_void) -> c_int;
}

fn open_device(name: &str) -> io::Result<File> {
    let mut options = OpenOptions::new();
    let device = options.read(true).write(true).custom_flags(O_NONBLOCK).open("/dev/net/tun")?;
    let mut request = [0; 40];
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[16..18].copy_from_slice(&TUN_WITHOUT_HEADER.to_ne_bytes());
    // SAFETY: `request` is as large as the `ifreq` that the kernel reads and writes.
    match unsafe { ioctl(device.as_raw_fd(), TUNSETIFF, request.as_mut_ptr()) } {
        0 => Ok(device),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Delivers what one host sends.
fn carry(host: usize, devices: &[File], regions: &[u8], delay: Duration) {
    // SAFETY: this call takes no pointer.
    unsafe { prctl(PR_SET_TIMERSLACK, 1 as c_ulong) };
    let (mut own, mut buffer) = (&devices[host], [0; 2_048]);
    let mut crossing = VecDeque::<(Instant, usize, Vec<u8>)>::new();
    let mut random = 0x9e37_79b9_7f4a_7c15_u64.wrapping_mul(host as u64 + 1);
    loop {
        while let Ok(length) = own.read(&mut buffer) {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let to = usize::from(buffer[DESTINATION].wrapping_sub(1));
            let Some(&region) = regions.get(to).filter(|_| buffer[0] >> 4 == 4) else { continue };
            let ends = [regions[host], region];
            if ends[0] != ends[1] && ends.contains(&CUT_OFF.load(Relaxed)) {
                continue;
            } else if ends[0] == ends[1] || ends.contains(&b'*') {
                _ = (&devices[to]).write(&buffer[..length]);
            } else if (random >> 32) as u32 >= LOSS.load(Relaxed) {
                crossing.push_back((Instant::now() + delay, to, buffer[..length].to_vec()));
            }
        }
        let now = Instant::now();
        while let Some((_, to, packet)) = crossing.pop_front_if(|(due, ..)| *due <= now) {
            _ = (&devices[to]).write(&packet);
        }
        let wait = crossing.front().map_or(delay, |(due, ..)| due.duration_since(Instant::now()));
        let time = [wait.as_secs() as c_long, wait.subsec_nanos().into()];
        // SAFETY: the one descriptor and the time outlive the call.
        unsafe { ppoll(&mut PollFd(own.as_raw_fd(), POLLIN, 0), 1, &time, std::ptr::null()) };
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, prefix, regions, delay_us] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: lossy_network PREFIX REGIONS ONE_WAY_US".into());
    };
    let regions = &*regions.clone().into_bytes().leak();
    let devices = (0..regions.len()).map(|host| open_device(&format!("{prefix}{host}")));
    let devices = &*devices.collect::<io::Result<Vec<_>>>()?.leak();
    let delay = Duration::from_micros(delay_us.parse()?);
    for host in 0..devices.len() {
        std::thread::spawn(move || carry(host, devices, regions, delay));
    }
    println!("ready");
    for line in io::stdin().lines() {
        let line = line?;
        let (share, cut_off) = line.split_once(' ').unwrap_or((&line, ""));
        LOSS.store((share.parse::<f64>()? * f64::from(u32::MAX)) as u32, Relaxed);
        CUT_OFF.store(cut_off.bytes().next().unwrap_or(0), Relaxed);
    }
    Ok(())
}
