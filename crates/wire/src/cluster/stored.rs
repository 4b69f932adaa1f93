//! The cluster file as a shard's log keeps it, in [`Op::Move`](tollgate_ledger::Op::Move).
//!
//! The types here are encoded by position, so they never change. The settings are kept by name, as
//! in the file itself, so a setting can be added or [retired](crate::Settings::RETIRED) freely. Any
//! other new field of a [`Cluster`] needs a new version. See `CONTRIBUTING.md`.

mod released;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{BadCluster, Cluster, Joining, Machine, Placement, Shard, parse_toml};
use crate::Settings;

/// Comes before the version. Version 1 has neither, and begins with the length of an ID that is never empty.
const VERSIONED: u8 = 0;
const VERSION: u8 = 2;
/// Version 2 behind a byte with the doublings, for a file that has any.
const DOUBLED: u8 = VERSION | 0x80;

#[derive(Serialize, Deserialize)]
struct StoredCluster<S> {
    id: String,
    revision: u64,
    dev: bool,
    root_token_hash: Option<String>,
    restored_from: Option<String>,
    settings: S,
    machines: Vec<StoredMachine>,
    machine_versions: BTreeMap<String, u32>,
    shards: Vec<StoredShard>,
}

#[derive(Serialize, Deserialize)]
struct StoredMachine {
    name: String,
    host: String,
    zone: String,
    gateway_port: u16,
}

#[derive(Serialize, Deserialize)]
struct StoredShard {
    joining_version: u32,
    heard_of: Vec<u32>,
    seats: Vec<StoredPlacement>,
    joining: Option<StoredJoining>,
}

#[derive(Serialize, Deserialize)]
struct StoredPlacement {
    machine: String,
    port: u16,
    generation: u32,
    seal: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct StoredJoining {
    seat: u8,
    checksum: String,
    placement: StoredPlacement,
}

/// A TOML document with only the cluster file's `[settings]`.
#[derive(Serialize, Deserialize)]
struct Named<S> {
    settings: S,
}

fn by_name(settings: impl Serialize) -> String {
    toml::to_string(&Named { settings }).expect("TOML can hold any number")
}

impl Settings {
    /// The text that a log and the books keep.
    pub fn to_stored(&self) -> String {
        by_name(self)
    }

    pub fn from_stored(text: &str) -> Result<Self, BadCluster> {
        parse_toml(text, Self::RETIRED).map(|Named { settings }| settings)
    }
}

impl Cluster {
    /// The bytes that a log keeps.
    pub fn to_stored(&self) -> Box<[u8]> {
        let mut bytes = match self.doublings {
            0 => vec![VERSIONED, VERSION],
            doublings => vec![VERSIONED, DOUBLED, doublings],
        };
        tollgate_ledger::encode(&StoredCluster::from(self.clone()), &mut bytes);
        bytes.into()
    }

    /// Reads what this release or an earlier one has logged. The result has not been [checked](Self::check).
    pub fn from_stored(bytes: &[u8]) -> Result<Self, BadCluster> {
        match bytes {
            [VERSIONED, VERSION, rest @ ..] => read(rest, |text: String| text),
            &[VERSIONED, DOUBLED, doublings, ref rest @ ..] => {
                read(rest, |text: String| text).map(|file| Cluster { doublings, ..file })
            }
            [VERSIONED, ..] => Err(BadCluster("a later release has logged it".into())),
            _ => read(bytes, |settings: released::SettingsV1| by_name(settings)),
        }
    }
}

fn read<S: DeserializeOwned>(
    bytes: &[u8],
    to_text: impl FnOnce(S) -> String,
) -> Result<Cluster, BadCluster> {
    let Ok((stored, [])) = postcard::take_from_bytes::<StoredCluster<S>>(bytes) else {
        return Err(BadCluster("its bytes cannot be decoded".into()));
    };
    let settings = Settings::from_stored(&to_text(stored.settings))?;
    Ok(Cluster {
        id: stored.id,
        revision: stored.revision,
        dev: stored.dev,
        doublings: 0,
        root_token_hash: stored.root_token_hash,
        restored_from: stored.restored_from,
        first_version: None,
        settings,
        machines: convert(stored.machines),
        machine_versions: stored.machine_versions,
        shards: convert(stored.shards),
    })
}

fn convert<T: Into<U>, U>(items: Vec<T>) -> Vec<U> {
    items.into_iter().map(T::into).collect()
}

/// It takes the cluster apart, so that a new field cannot be left out of the log unnoticed.
impl From<Cluster> for StoredCluster<String> {
    fn from(cluster: Cluster) -> Self {
        let Cluster {
            id,
            revision,
            dev,
            // It is in the prefix.
            doublings: _,
            root_token_hash,
            restored_from,
            // No copy takes it from another.
            first_version: _,
            settings,
            machines,
            machine_versions,
            shards,
        } = cluster;
        Self {
            id,
            revision,
            dev,
            root_token_hash,
            restored_from,
            settings: by_name(settings),
            machines: convert(machines),
            machine_versions,
            shards: convert(shards),
        }
    }
}

impl From<Machine> for StoredMachine {
    fn from(Machine { name, host, zone, gateway_port }: Machine) -> Self {
        Self { name, host, zone, gateway_port }
    }
}

impl From<StoredMachine> for Machine {
    fn from(StoredMachine { name, host, zone, gateway_port }: StoredMachine) -> Self {
        Self { name, host, zone, gateway_port }
    }
}

impl From<Shard> for StoredShard {
    fn from(Shard { joining_version, heard_of, seats, joining }: Shard) -> Self {
        Self { joining_version, heard_of, seats: convert(seats), joining: joining.map(Into::into) }
    }
}

impl From<StoredShard> for Shard {
    fn from(StoredShard { joining_version, heard_of, seats, joining }: StoredShard) -> Self {
        Self { joining_version, heard_of, seats: convert(seats), joining: joining.map(Into::into) }
    }
}

impl From<Placement> for StoredPlacement {
    fn from(Placement { machine, port, generation, seal }: Placement) -> Self {
        Self { machine, port, generation, seal }
    }
}

impl From<StoredPlacement> for Placement {
    fn from(StoredPlacement { machine, port, generation, seal }: StoredPlacement) -> Self {
        Self { machine, port, generation, seal }
    }
}

impl From<Joining> for StoredJoining {
    fn from(Joining { seat, checksum, placement }: Joining) -> Self {
        Self { seat, checksum, placement: placement.into() }
    }
}

impl From<StoredJoining> for Joining {
    fn from(StoredJoining { seat, checksum, placement }: StoredJoining) -> Self {
        Self { seat, checksum, placement: placement.into() }
    }
}
