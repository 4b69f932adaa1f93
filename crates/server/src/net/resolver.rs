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
            host.addresses = addresses;
        }
        if host.lookup.is_none() && host.asked.is_none_or(|asked| now >= asked + FRESH_FOR) {
            let name = name.to_owned();
            host.asked = Some(now);
            host.lookup = thread::Builder::new().name("dns".into()).spawn(|| look_up(name)).ok();
        }
        (failures as usize).checked_rem(host.addresses.len()).map(|index| host.addresses[index])
    }
}

fn look_up(host: String) -> Vec<IpAddr> {
    let found = (host.as_str(), 0).to_socket_addrs();
    let found = found.inspect_err(|error| warn!(host, %error, "cannot resolve a machine's host"));
    found.into_iter().flatten().map(|address| address.ip()).collect()
}
