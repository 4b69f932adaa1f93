//! The bounds on the cluster file's fields. Within them, a machine's entry fits in a greeting, the
//! list of machines fits in a request, and every name can be printed.

use super::{BadCluster, Cluster, Joining, Machine, Placement, Shard};
use crate::frame::CALL_BYTES_MAX;

const NAME_BYTES_MAX: usize = 64;
/// The longest name that the DNS has.
const HOST_BYTES_MAX: usize = 253;
/// Those that have been removed count too.
const MACHINES_MAX: usize = 2_048;
const MACHINES_BYTES_MAX: usize = CALL_BYTES_MAX - (4 << 10);

impl Cluster {
    /// The structs are taken apart, so that a new field must be given a bound here.
    pub(super) fn check_bounds(&self) -> Result<(), BadCluster> {
        let Self {
            id,
            restored_from,
            machines,
            first_version: _,
            machine_versions,
            shards,
            // These have a fixed size, or a check of their own.
            revision: _,
            dev: _,
            doublings: _,
            root_token_hash: _,
            settings: _,
        } = self;
        check_word("the ID", id, NAME_BYTES_MAX)?;
        restored_from
            .iter()
            .try_for_each(|it| check_word("restored_from", it, 2 * NAME_BYTES_MAX))?;
        for Machine { name, host, zone, gateway_port } in machines {
            check_name(name)?;
            check_word(&format!("the host of machine {name}"), host, HOST_BYTES_MAX)?;
            if zone.len() > NAME_BYTES_MAX || zone.contains(char::is_control) {
                return Err(BadCluster(format!(
                    "the zone of machine {name} must be printable, and at most {NAME_BYTES_MAX} bytes"
                )));
            }
            check_port(name, *gateway_port)?;
        }
        machine_versions.keys().try_for_each(|name| check_name(name))?;
        let mut bytes = Vec::new();
        tollgate_ledger::encode(&(machines, machine_versions), &mut bytes);
        if self.known_machines().count() > MACHINES_MAX || bytes.len() > MACHINES_BYTES_MAX {
            return Err(BadCluster(format!(
                "there may be {MACHINES_MAX} machines, with those that were removed, and they may \
                 take {MACHINES_BYTES_MAX} bytes"
            )));
        }
        for Shard { seats, joining, joining_version: _, heard_of } in shards {
            if heard_of.len() > seats.len() {
                return Err(BadCluster("heard_of has more entries than a shard has seats".into()));
            }
            // Checksums and seals are compared with what they must be.
            let joiner =
                joining.iter().map(|Joining { placement, seat: _, checksum: _ }| placement);
            for Placement { machine, port, generation: _, seal: _ } in seats.iter().chain(joiner) {
                check_name(machine)?;
                check_port(machine, *port)?;
            }
        }
        Ok(())
    }
}

fn check_name(name: &str) -> Result<(), BadCluster> {
    check_word("a machine's name", name, NAME_BYTES_MAX)
}

/// The error does not repeat the word, which may be anything.
fn check_word(what: &str, word: &str, bytes_max: usize) -> Result<(), BadCluster> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_.:-+%".contains(&byte);
    if (1..=bytes_max).contains(&word.len()) && word.bytes().all(is_allowed) {
        return Ok(());
    }
    Err(BadCluster(format!("{what} must be 1 to {bytes_max} letters, digits or any of _.:-+%")))
}

fn check_port(machine: &str, port: u16) -> Result<(), BadCluster> {
    match port {
        0 => Err(BadCluster(format!("machine {machine} cannot listen on port 0"))),
        _ => Ok(()),
    }
}
