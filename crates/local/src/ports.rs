//! Free loopback ports for a dev cluster, which stay its own while its replicas come and go.
//!
//! Ports come in blocks. Listening on a block's first port claims the block against other dev
//! clusters, and the claim ends with the process, however that ends.
//!
//! An outgoing connection could take the port of a replica that is not running, if that lies among the
//! machine's ephemeral ports. Linux gives it no port to which a socket is bound, so one is bound to each.
//! That socket never listens, so the replica can.

use std::{
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    os::fd::OwnedFd,
};

use anyhow::{Result, bail};
use tollgate_wire::{descriptors, tcp};

/// Above what `tollgate init` uses by default, and below the usual ephemeral ports.
const RANGE: Range<u16> = 16_384..32_768;
const BLOCK: u16 = 32;
/// The descriptors that are left for all else, which is the usual limit.
const OTHER_DESCRIPTORS: usize = 1_024;

/// Ports that no other dev cluster will take while this lives.
pub(crate) struct Ports {
    pub free: Vec<u16>,
    _claims: Vec<OwnedFd>,
}

impl Ports {
    /// Claims `count` ports other than `except`, from the block of `near` upward if it is given.
    pub fn claim(count: usize, near: Option<u16>, except: u16) -> Result<Self> {
        let blocks: Vec<u16> = RANGE.step_by(BLOCK.into()).collect();
        let first = match near.filter(|port| RANGE.contains(port)) {
            Some(port) => usize::from((port - RANGE.start) / BLOCK),
            None => rand::random_range(0..blocks.len()),
        };
        descriptors::reserve((2 * count + OTHER_DESCRIPTORS) as u64);
        let (mut free, mut claims) = (Vec::new(), Vec::new());
        for &block in blocks[first..].iter().chain(&blocks[..first]).filter(|&&b| b != except) {
            let Ok(claim) = listen(block) else { continue };
            claims.push(claim.into());
            let bind = |port| Some((port, tcp::bind((Ipv4Addr::LOCALHOST, port).into()).ok()?));
            let usable = (block + 1..block + BLOCK).filter(|&port| port != except).filter_map(bind);
            for (port, socket) in usable.take(count - free.len()) {
                free.push(port);
                // Elsewhere a second socket could not be bound beside it.
                claims.extend(cfg!(target_os = "linux").then(|| socket.into()));
            }
            if free.len() == count {
                return Ok(Self { free, _claims: claims });
            }
        }
        bail!("there are not {count} free ports in {RANGE:?}; ask for fewer shards")
    }
}

fn listen(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

/// Whether a server could listen at `address`. This never listens itself, so nobody who is waiting
/// for the port to answer is misled.
pub(crate) fn try_bind(address: std::net::SocketAddr) -> std::io::Result<()> {
    tcp::bind(address).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn an_outgoing_connection_cannot_have_a_claimed_port_and_a_replica_can() {
        let ports = Ports::claim(1, None, 0).unwrap();
        let address = (Ipv4Addr::LOCALHOST, ports.free[0]).into();
        let outgoing = tokio::net::TcpSocket::new_v4().unwrap();
        assert_eq!(outgoing.bind(address).unwrap_err().kind(), std::io::ErrorKind::AddrInUse);
        tcp::bind(address).unwrap().listen(1).unwrap();
    }

    #[test]
    fn two_clusters_that_want_the_same_ports_get_different_ones() {
        let first = Ports::claim(40, None, 0).unwrap();
        let second = Ports::claim(40, Some(first.free[0]), 0).unwrap();
        assert_eq!(second.free.len(), 40);
        assert!(second.free.iter().all(|port| !first.free.contains(port)));
    }
}
