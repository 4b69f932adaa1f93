//! Turns hosts into addresses without ever waiting for a name server.

use std::{
    net::{IpAddr, ToSocketAddrs},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tracing::warn;

/// How long an answer is used before the question is asked again.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// Knows the hosts of the cluster file. Each has at most one lookup under way, on its own thread.
#[derive(Default)]
pub struct Resolver(HashMap<String, Host>);

#[derive(Default)]
struct Host {
    addresses: Vec<IpAddr>,
    asked: Option<Instant>,
    lookup: Option<JoinHandle<Vec<IpAddr>>>,
}

impl Resolver {
    /// The address to try after `failures` failed attempts, as far as is known now.
    pub fn resolve(&mut self, now: Instant, name: &str, failures: u32) -> Option<IpAddr> {
        if let Ok(address) = name.parse() {
            return Some(address);
        }
        let host = self.0.entry(name.to_owned()).or_default();
        // An old answer is better than none: a name server's outage must not become ours.
        if let Some(lookup) = host.lookup.take_if(|lookup| lookup.is_finished())
            && let Ok(addresses) = lookup.join()
            && !addresses.is_empty()
        {
            let first = host.addresses.first().copied();
            host.addresses = addresses;
            host.addresses.sort_by_key(|&address| Some(address) != first);
        }
        if host.lookup.is_none() && host.asked.is_none_or(|asked| now >= asked + FRESH_FOR) {
            let name = name.to_owned();
            host.asked = Some(now);
            host.lookup = thread::Builder::new().name("dns".into()).spawn(|| look_up(name)).ok();
        }
        (failures as usize).checked_rem(host.addresses.len()).map(|index| host.addresses[index])
    }

    /// Makes an address that has answered the first to try, so that a dead one delays no later dial.
    pub fn note_reached(&mut self, reached: IpAddr) {
        for host in self.0.values_mut() {
            host.addresses.sort_by_key(|&address| address != reached);
        }
    }
}

fn look_up(host: String) -> Vec<IpAddr> {
    let found = (host.as_str(), 0).to_socket_addrs();
    let found = found.inspect_err(|error| warn!(host, %error, "cannot resolve a machine's host"));
    found.into_iter().flatten().map(|address| address.ip()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_address_that_answered_is_tried_first_from_then_on() {
        let [dead, alive]: [IpAddr; 2] = ["::1", "127.0.0.1"].map(|it| it.parse().unwrap());
        let now = tollgate_wire::clock::now();
        let host = Host { addresses: vec![dead, alive], asked: Some(now), lookup: None };
        let mut resolver = Resolver(HashMap::from_iter([("db".to_owned(), host)]));
        assert_eq!(
            [0, 1].map(|failures| resolver.resolve(now, "db", failures)),
            [dead, alive].map(Some)
        );
        resolver.note_reached(alive);
        assert_eq!(
            [0, 1].map(|failures| resolver.resolve(now, "db", failures)),
            [alive, dead].map(Some)
        );
    }
}
