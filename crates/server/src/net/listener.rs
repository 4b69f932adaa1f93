//! A replica's port.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
};

use anyhow::anyhow;
use mio::net::TcpListener;
use tollgate_wire::tcp;

use super::limits::LISTEN_BACKLOG;

/// Listens where others look for `host`.
pub fn bind(host: &str, port: u16) -> anyhow::Result<TcpListener> {
    let listener = listen(SocketAddr::new(tcp::listen_ip(host), port));
    listener.map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => anyhow!(
            "port {port} is taken; stop what is using it (is this replica running already?), \
             or give the replica another port in the cluster file"
        ),
        _ => anyhow!("cannot listen on port {port}: {error}"),
    })
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = tcp::bind(address)?;
    // A connection's first timeout is fixed by its handshake, which is over before it is accepted.
    tcp::tune(&socket)?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}
