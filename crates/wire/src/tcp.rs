//! Binds TCP sockets, and tunes them for thin streams between machines that may vanish.
//!
//! Most connections carry a few small frames a second. No later packet reveals a lost one, so plain
//! TCP waits 200 ms to send it again, and doubles the wait for as long as a partition lasts. Linux
//! lets both be shortened, fully from 6.15 on. Elsewhere the stream is as correct, and slower,
//! unless the operator sets the same on the route.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    os::fd::AsFd,
    time::Duration,
};

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// How long a connection may be silent before the kernel asks whether the other end is there.
const IDLE: Duration = Duration::from_secs(2);
/// The same, for one of very many connections that are seldom used.
const SELDOM_USED_IDLE: Duration = Duration::from_secs(300);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// TCP counts its congestion window in segments, however small they are, and a loss of 0.1% keeps it
/// between about 20 and 40. Writes beyond that would wait for much of a round trip. See `journal/fewer-packets.md`.
const WRITES_PER_ROUND_TRIP: u32 = 15;
const WRITE_GAP_MAX: Duration = Duration::from_millis(2);

/// Where to listen in order to be reached as `host`: on loopback if that is where others look, and
/// otherwise on every interface, since a machine often does not hold the address by which it is known.
/// A name may stand for addresses of both families.
pub fn listen_ip(host: &str) -> IpAddr {
    let has_ipv6 = || bind((Ipv6Addr::UNSPECIFIED, 0).into()).is_ok();
    match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        Err(_) if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        Err(_) if has_ipv6() => Ipv6Addr::UNSPECIFIED.into(),
        Ok(IpAddr::V4(_)) | Err(_) => Ipv4Addr::UNSPECIFIED.into(),
    }
}

/// A socket that does not block, and is ready to listen at `address`. At `[::]` it takes IPv4 too.
pub fn bind(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    // A restarted process must not wait for its predecessor's connections to time out.
    socket.set_reuse_address(true)?;
    if address.ip() == Ipv6Addr::UNSPECIFIED {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Tunes a socket, connected or not.
pub fn tune(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&keepalive(IDLE))?;
    #[cfg(target_os = "linux")]
    linux::shorten_timers(&socket);
    Ok(())
}

/// Makes the kernel probe an idle connection only now and then, or as often as [`tune`] has it.
pub fn set_seldom_used(socket: &impl AsFd, is_seldom_used: bool) {
    let idle = if is_seldom_used { SELDOM_USED_IDLE } else { IDLE };
    SockRef::from(socket).set_tcp_keepalive(&keepalive(idle)).ok();
}

fn keepalive(idle: Duration) -> TcpKeepalive {
    TcpKeepalive::new().with_time(idle).with_interval(PROBE_INTERVAL)
}

/// Makes a socket take no more while it has so many `bytes` that have not been sent. Linux would
/// otherwise queue megabytes, and only Linux is told. 0 lifts the limit.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn limit_unsent(socket: &impl AsFd, bytes: u32) {
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_notsent_lowat(bytes).ok();
}

/// The shortest round trip that the kernel has seen on a connection in the last few minutes. Only Linux is asked.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn round_trip(socket: &impl AsFd) -> Option<Duration> {
    #[cfg(target_os = "linux")]
    return linux::round_trip(&SockRef::from(socket));
    #[cfg(not(target_os = "linux"))]
    None
}

/// By how much a connection's round trip has lately exceeded [its shortest](round_trip). Only Linux is asked.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn queueing(socket: &impl AsFd) -> Duration {
    #[cfg(target_os = "linux")]
    return linux::queueing(&SockRef::from(socket));
    #[cfg(not(target_os = "linux"))]
    Duration::ZERO
}

/// Makes each peek at a socket begin where the last one ended, and says whether this kernel can.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn skip_peeked(socket: impl AsFd) -> bool {
    #[cfg(target_os = "linux")]
    return linux::skip_peeked(&SockRef::from(&socket));
    #[cfg(not(target_os = "linux"))]
    false
}

/// A count that rises when the path loses a packet, either way. Only Linux is asked.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(crate) fn losses(socket: &impl AsFd) -> u32 {
    #[cfg(target_os = "linux")]
    return linux::losses(&SockRef::from(socket));
    #[cfg(not(target_os = "linux"))]
    0
}

/// Gives a socket the congestion control that [`tune`] chooses, or else BBR from its start, if the kernel has it.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(crate) fn restart_congestion_control(socket: &impl AsFd, is_bbr: bool) {
    #[cfg(target_os = "linux")]
    linux::restart_congestion_control(&SockRef::from(socket), is_bbr);
}

/// How far apart one socket's small writes should be, on a path with this round trip.
pub fn write_gap(round_trip: Duration) -> Duration {
    (round_trip / WRITES_PER_ROUND_TRIP).min(WRITE_GAP_MAX)
}

/// Whether this kernel lets [`tune`] shorten the wait for a lost packet.
pub fn has_short_timers() -> bool {
    #[cfg(target_os = "linux")]
    return linux::has_short_timers();
    #[cfg(not(target_os = "linux"))]
    false
}

#[cfg(target_os = "linux")]
mod linux {
    use std::{
        io::{self, Write},
        net::{Ipv4Addr, TcpListener, TcpStream},
        os::fd::AsRawFd,
        sync::LazyLock,
        time::Duration,
    };

    use libc::c_int;
    use socket2::{Domain, SockRef, Socket, Type};

    // From linux/tcp.h. Neither libc nor socket2 has them yet.
    const TCP_RTO_MAX_MS: c_int = 44;
    const TCP_RTO_MIN_US: c_int = 45;
    const TCP_DELACK_MAX_US: c_int = 46;
    // From asm-generic/socket.h.
    const SO_PEEK_OFF: c_int = 42;

    /// The kernel refuses less than two of its ticks, which are 1 to 10 ms long.
    const SHORT_TIMERS_US: [c_int; 2] = [5_000, 20_000];
    /// The second is the one that any process may choose.
    const CONGESTION_CONTROLS: [&[u8]; 2] = [b"cubic", b"reno"];
    /// The least that the kernel takes.
    const BACKOFF_MAX_MS: c_int = 1_000;
    /// How long data or probes may go unacknowledged before the connection counts as broken.
    const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(5);

    /// Sets what this kernel knows, and lets the rest be.
    pub(super) fn shorten_timers(socket: &Socket) {
        for option in [TCP_RTO_MIN_US, TCP_DELACK_MAX_US] {
            SHORT_TIMERS_US.into_iter().find(|&time_us| set(socket, option, time_us));
        }
        set(socket, TCP_RTO_MAX_MS, BACKOFF_MAX_MS);
        // Where BBR is the default, it holds a stream to four packets for 200 ms in every ten
        // seconds, and paces what it takes for bulk data. These are small packets in a hurry.
        restart_congestion_control(socket, false);
        socket.set_tcp_thin_linear_timeouts(true).ok();
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX)).ok();
    }

    /// To ask for the one in use would change nothing.
    pub(super) fn restart_congestion_control(socket: &Socket, is_bbr: bool) {
        CONGESTION_CONTROLS.into_iter().find(|name| socket.set_tcp_congestion(name).is_ok());
        if is_bbr {
            socket.set_tcp_congestion(b"bbr").ok();
        }
    }

    pub(super) fn has_short_timers() -> bool {
        Socket::new(Domain::IPV4, Type::STREAM, None).is_ok_and(|socket| {
            SHORT_TIMERS_US.into_iter().any(|time_us| set(&socket, TCP_RTO_MIN_US, time_us))
        })
    }

    pub(super) fn round_trip(socket: &Socket) -> Option<Duration> {
        let least_us = info(socket).tcpi_min_rtt;
        (1..u32::MAX).contains(&least_us).then(|| Duration::from_micros(least_us.into()))
    }

    pub(super) fn queueing(socket: &Socket) -> Duration {
        let info = info(socket);
        Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into())
    }

    /// A segment that the other end got twice was not lost. One that came out of order follows a loss.
    pub(super) fn losses(socket: &Socket) -> u32 {
        let info = info(socket);
        let sent = info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups);
        sent.wrapping_add(info.tcpi_rcv_ooopack)
    }

    #[allow(unsafe_code, reason = "no library reads this option")]
    fn info(socket: &Socket) -> libc::tcp_info {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: all its fields are integers, and the kernel writes at most `length` bytes of it.
        unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (descriptor, pointer) = (socket.as_raw_fd(), (&raw mut info).cast());
            libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length);
            info
        }
    }

    /// gVisor accepts the option and ignores it, so it is tried out once.
    pub(super) fn skip_peeked(socket: &Socket) -> bool {
        static IS_HEEDED: LazyLock<bool> = LazyLock::new(|| try_peeks().unwrap_or(false));
        *IS_HEEDED && set_at(socket, libc::SOL_SOCKET, SO_PEEK_OFF, 0)
    }

    /// Whether a second peek at a connection on loopback gives its second byte.
    fn try_peeks() -> io::Result<bool> {
        const PATIENCE: Duration = Duration::from_secs(1);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let receiver = TcpStream::connect_timeout(&listener.local_addr()?, PATIENCE)?;
        receiver.set_read_timeout(Some(PATIENCE))?;
        set_at(&SockRef::from(&receiver), libc::SOL_SOCKET, SO_PEEK_OFF, 0);
        listener.accept()?.0.write_all(&[1, 2])?;
        let mut byte = [0];
        (0..2).try_for_each(|_| receiver.peek(&mut byte).map(drop))?;
        Ok(byte == [2])
    }

    fn set(socket: &Socket, option: c_int, value: c_int) -> bool {
        set_at(socket, libc::IPPROTO_TCP, option, value)
    }

    /// Whether the kernel took it.
    #[allow(unsafe_code, reason = "no library sets these options")]
    fn set_at(socket: &Socket, level: c_int, option: c_int, value: c_int) -> bool {
        let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: the descriptor is open, and the kernel only reads `length` bytes of `value`.
        unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, pointer, length) == 0 }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_machine_that_is_known_by_name_is_reached_in_each_family_that_it_has() {
        let socket = bind((listen_ip("db1"), 0).into()).unwrap();
        socket.listen(8).unwrap();
        let port = socket.local_addr().unwrap().as_socket().unwrap().port();
        for ip in [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()] {
            assert_eq!(TcpStream::connect((ip, port)).is_ok(), TcpListener::bind((ip, 0)).is_ok());
        }
    }
}
