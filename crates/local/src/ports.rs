//! Free loopback ports for a dev cluster, which stay its own while its replicas come and go.
//!
//! Asking the kernel for any port will not do: it hands out those from which outgoing connections
//! are made, and one of them would take a dead replica's place. So ports come from below that
//! range, in blocks. Listening on a block's first port claims the block against other dev
//! clusters, and the claim ends with the process, however that ends.

use std::{
    net::{Ipv4Addr, TcpListener},
    ops::Range,
};

use anyhow::{Result, bail};
use tollgate_wire::tcp;

/// Above what `tollgate init` uses by default, and below the usual ephemeral ports.
const RANGE: Range<u16> = 16_384..32_768;
const BLOCK: u16 = 32;

/// Ports that no other dev cluster will take while this lives.
pub(crate) struct Ports {
    pub free: Vec<u16>,
    _claims: Vec<TcpListener>,
}

impl Ports {
    /// Claims `count` ports other than `except`, from the block of `near` upward if it is given.
    pub fn claim(count: usize, near: Option<u16>, except: u16) -> Result<Self> {
        let blocks: Vec<u16> = RANGE.step_by(BLOCK.into()).collect();
        let first = match near.filter(|port| RANGE.contains(port)) {
            Some(port) => usize::from((port - RANGE.start) / BLOCK),
            None => rand::random_range(0..blocks.len()),
        };
        let (mut free, mut claims) = (Vec::new(), Vec::new());
        for &block in blocks[first..].iter().chain(&blocks[..first]).filter(|&&b| b != except) {
            let Ok(claim) = listen(block) else { continue };
            claims.push(claim);
            let usable = (block + 1..block + BLOCK).filter(|&port| port != except && is_free(port));
            free.extend(usable.take(count - free.len()));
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

fn is_free(port: u16) -> bool {
    try_bind((Ipv4Addr::LOCALHOST, port).into()).is_ok()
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
    fn two_clusters_that_want_the_same_ports_get_different_ones() {
        let first = Ports::claim(40, None, 0).unwrap();
        let second = Ports::claim(40, Some(first.free[0]), 0).unwrap();
        assert_eq!(second.free.len(), 40);
        assert!(second.free.iter().all(|port| !first.free.contains(port)));
    }
}
