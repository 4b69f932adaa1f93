//! `tollgate echo`: a plain UDP round trip, which tells the network's misses from the ledger's.
//!
//! It uses blocking sockets and threads from the standard library, and none of the client, the
//! server or the load generator's pacing. Like `bench`, it is open loop: each ping is timed from
//! when it was due, and one that is lost is a miss.

use std::{
    fmt,
    io::ErrorKind,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tollgate_ledger::Tier;

use crate::{
    bench::args::{duration, unix_time},
    load::Network,
};

/// A packet is one of these words and then the ping's number. The answer has another word than the
/// question, so that two servers cannot be made to answer each other for ever.
const PING: [u8; 8] = *b"tollping";
const PONG: [u8; 8] = *b"tollpong";

/// How long answers are awaited after the last ping was due.
const LINGER: Duration = Duration::from_millis(500);

/// Each ping takes eight bytes of memory.
const PINGS_MAX: f64 = 1e8;

/// The flags of `tollgate echo`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Answer pings, until Ctrl-C
    Serve {
        /// Where to listen, as in 0.0.0.0:7399
        address: SocketAddr,
    },
    /// Ping servers in turn, and report the share that was answered within the instant budget
    Ping(Ping),
}

#[derive(Debug, clap::Args)]
struct Ping {
    /// The servers
    #[arg(value_name = "HOST:PORT", required = true)]
    servers: Vec<String>,
    /// Pings a second, to all servers together
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long to ping
    #[arg(long, value_name = "TIME", value_parser = duration, default_value = "10s")]
    duration: Duration,
    /// The network whose instant budget counts as on time
    #[arg(long, value_enum, default_value = "near")]
    network: Network,
    /// When to begin, in Unix time
    #[arg(long, value_name = "UNIXTIME", value_parser = unix_time)]
    start_at: Option<SystemTime>,
    /// Report as JSON
    #[arg(long)]
    json: bool,
}

/// Serves or pings.
pub fn run(args: &Args) -> Result<()> {
    match &args.command {
        Command::Serve { address } => {
            let socket = UdpSocket::bind(address);
            let socket = socket.with_context(|| format!("cannot listen on {address}"))?;
            eprintln!("Answering pings on {}.", socket.local_addr()?);
            serve(&socket)
        }
        Command::Ping(args) => crate::print(args.json, &ping(args)?),
    }
}

fn packet(word: [u8; 8], number: u64) -> [u8; 16] {
    (u128::from(u64::from_be_bytes(word)) << 64 | u128::from(number)).to_be_bytes()
}

/// Waits for a packet. Gives its number and its sender, if it begins with `word`.
fn receive(socket: &UdpSocket, word: [u8; 8]) -> Result<Option<(u64, SocketAddr)>> {
    use ErrorKind::{Interrupted, TimedOut, WouldBlock};
    let mut bytes = [0; 17];
    match socket.recv_from(&mut bytes) {
        Ok((length, sender)) => {
            let number = bytes[..length].strip_prefix(&word).and_then(|it| it.try_into().ok());
            Ok(number.map(|number| (u64::from_be_bytes(number), sender)))
        }
        Err(error) if matches!(error.kind(), Interrupted | TimedOut | WouldBlock) => Ok(None),
        Err(error) => Err(error).context("cannot receive"),
    }
}

fn serve(socket: &UdpSocket) -> Result<()> {
    loop {
        if let Some((number, sender)) = receive(socket, PING)? {
            // The pinger counts an answer that could not be sent as lost.
            let _ = socket.send_to(&packet(PONG, number), sender);
        }
    }
}

fn ping(args: &Ping) -> Result<EchoReport> {
    let resolve = |server: &String| {
        let addresses = server.to_socket_addrs().ok();
        let address = addresses.and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
        address.with_context(|| format!("cannot find {server}; give it as HOST:PORT"))
    };
    let servers = args.servers.iter().map(resolve).collect::<Result<Vec<_>>>()?;
    let socket = match servers.iter().any(SocketAddr::is_ipv6) {
        true => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
        false => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
    };
    socket.set_read_timeout(Some(LINGER / 10))?;
    let count = args.duration.as_secs_f64() * f64::from(args.rate);
    ensure!(count >= servers.len() as f64, "that is less than one ping for each server");
    ensure!(count <= PINGS_MAX, "there may be {PINGS_MAX} pings at most");
    let mut waits_us: Vec<Option<u32>> = vec![None; count as usize];

    let wait = args.start_at.map_or(Ok(LINGER / 10), |at| at.duration_since(SystemTime::now()));
    let start = Instant::now() + wait.context("--start-at has passed")?;
    let due = |number: u64| start + Duration::from_secs(number) / args.rate;
    thread::scope(|scope| {
        scope.spawn(|| {
            for (number, server) in (0..count as u64).zip(servers.iter().cycle()) {
                thread::sleep(due(number).saturating_duration_since(Instant::now()));
                // One that could not be sent is lost.
                let _ = socket.send_to(&packet(PING, number), server);
            }
        });
        while Instant::now() < start + args.duration + LINGER {
            if let Some((number, _)) = receive(&socket, PONG)?
                && let Some(wait_us) = waits_us.get_mut(number as usize)
            {
                let waited_us = due(number).elapsed().as_micros();
                wait_us.get_or_insert(waited_us.try_into().unwrap_or(u32::MAX));
            }
        }
        anyhow::Ok(())
    })?;
    Ok(EchoReport::new(&args.servers, &waits_us, args.network.budget_us(Tier::Instant)))
}

#[derive(Serialize)]
struct EchoReport {
    budget_ms: f64,
    #[serde(flatten)]
    all: Figures,
    servers: Vec<Server>,
}

#[derive(Serialize)]
struct Server {
    server: String,
    #[serde(flatten)]
    figures: Figures,
}

/// The percentiles are of the pings that were answered.
#[derive(Debug, PartialEq, Serialize)]
struct Figures {
    count: usize,
    lost: usize,
    on_time: f64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

impl EchoReport {
    /// The servers were pinged in turn, and a ping with no wait was lost.
    fn new(servers: &[String], waits_us: &[Option<u32>], budget_us: u64) -> Self {
        let figures = |first: usize, step: usize| {
            let pings = waits_us[first..].iter().step_by(step);
            let count = pings.len();
            let mut waits_us: Vec<_> = pings.flatten().map(|&us| u64::from(us)).collect();
            waits_us.sort_unstable();
            let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| {
                let place = (waits_us.len() * percent).div_ceil(100).saturating_sub(1);
                waits_us.get(place).map_or(0.0, |&us| us as f64 / 1e3)
            });
            let on_time = waits_us.partition_point(|&us| us <= budget_us) as f64 / count as f64;
            Figures { count, lost: count - waits_us.len(), on_time, p50_ms, p99_ms, max_ms }
        };
        let server = |(place, server): (usize, &String)| Server {
            server: server.clone(),
            figures: figures(place, servers.len()),
        };
        let each = servers.iter().enumerate().map(server).collect();
        Self { budget_ms: budget_us as f64 / 1e3, all: figures(0, 1), servers: each }
    }
}

impl fmt::Display for EchoReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heads = ["count", "lost", "on time", "p50", "p99", "max ms"];
        writeln!(f, "{:24}{}", "", heads.map(|head| format!("{head:>9}")).concat())?;
        let servers = self.servers.iter().map(|it| (it.server.as_str(), &it.figures));
        for (name, figures) in servers.chain([("all", &self.all)]) {
            let Figures { count, lost, on_time, p50_ms, p99_ms, max_ms } = figures;
            // Rounded down, so that a near miss never looks like a hit.
            let percent = (on_time * 1e4).floor() / 1e2;
            let waits = format!("{p50_ms:9.2}{p99_ms:9.2}{max_ms:9.2}");
            writeln!(f, "{name:24}{count:9}{lost:9}{percent:8.2}%{waits}")?;
        }
        write!(f, "A ping is on time if it is answered within {} ms.", self.budget_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_and_lost_pings_are_misses() {
        let waits_us = [Some(1_000), None, Some(5_000), Some(5_001)];
        let report = EchoReport::new(&["a".into(), "b".into()], &waits_us, 5_000);
        let all =
            Figures { count: 4, lost: 1, on_time: 0.5, p50_ms: 5.0, p99_ms: 5.001, max_ms: 5.001 };
        assert_eq!(report.all, all);
        assert_eq!(Vec::from_iter(report.servers.iter().map(|it| it.figures.on_time)), [1.0, 0.0]);
    }

    #[test]
    fn a_server_answers_and_a_silent_socket_loses_every_ping() {
        let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let servers = sockets.iter().map(|it| it.local_addr().unwrap().to_string()).collect();
        let [answering, _silent] = sockets;
        thread::spawn(move || serve(&answering));
        let (duration, network) = (Duration::from_secs(1), Network::Near);
        let args = Ping { servers, rate: 40, duration, network, start_at: None, json: false };
        let report = ping(&args).unwrap();
        let [answering, silent] = [0, 1].map(|place| &report.servers[place].figures);
        assert!(answering.count == 20 && answering.lost < 20, "{answering:?}");
        assert_eq!((silent.lost, silent.on_time), (20, 0.0));
    }
}
