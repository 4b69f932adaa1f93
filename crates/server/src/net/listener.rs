//! A replica's port.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
};

use anyhow::anyhow;
use mio::net::TcpListener;
use socket2::{Domain, Socket, Type};
use tollgate_wire::tcp;

use super::limits::LISTEN_BACKLOG;

/// Listens on loopback if that is where others look for `host`, and otherwise on every interface,
/// since a machine often does not hold the address by which it is known.
pub fn bind(host: &str, port: u16) -> anyhow::Result<TcpListener> {
    let on = |ip: IpAddr| listen(SocketAddr::new(ip, port));
    let listener = match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => on(ip),
        Ok(IpAddr::V4(_)) => on(Ipv4Addr::UNSPECIFIED.into()),
        Err(_) if host == "localhost" => on(Ipv4Addr::LOCALHOST.into()),
        _ => on(Ipv6Addr::UNSPECIFIED.into()).or_else(|_| on(Ipv4Addr::UNSPECIFIED.into())),
    };
    listener.map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => anyhow!(
            "port {port} is taken; stop what is using it (is this replica running already?), \
             or give the replica another port in the cluster file"
        ),
        _ => anyhow!("cannot listen on port {port}: {error}"),
    })
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    // A restarted replica must not wait for its predecessor's connections to time out.
    socket.set_reuse_address(true)?;
    if address.is_ipv6() && address.ip().is_unspecified() {
        socket.set_only_v6(false)?;
    }
    // A connection's first timeout is fixed by its handshake, which is over before it is accepted.
    tcp::tune(&socket)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}
