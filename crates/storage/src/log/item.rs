//! What a frame holds: a sequence of items, from any number of groups.
//!
//! A *group* is one holder of a seat. Its entries are in *batches*, one for each of its writes. They
//! are numbered, so a batch can be copied to a later segment and still keep its place in the order.
//! All else that is known of a group is its [`State`], which the first frame of every segment repeats.

use std::{iter, ops::Range};

use serde::{Deserialize, Serialize};
use tollgate_consensus::Standing;
use tollgate_wire::{Cluster, Node};

use super::segment::Head;
use crate::{Error, error::Result, files::Stamp};

/// Names a group. A seat that leaves and comes back is another group, and starts with nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct GroupId {
    pub node: Node,
    pub generation: u32,
}

impl GroupId {
    pub fn new(cluster: &Cluster, node: Node) -> Result<Self> {
        let generation = cluster.generation(node).ok_or(Error::NoSuchReplica(node.to_string()))?;
        Ok(Self { node, generation })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Item {
    Head(Head),
    /// Replaces the group's earlier state.
    State(GroupId, Box<State>),
    /// Voids all of the group's earlier items.
    Tombstone(GroupId),
    /// Its records follow it.
    Batch(Batch),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Batch {
    pub group: GroupId,
    pub number: u64,
    /// The least index of a snapshot or a skip that can stand in for all earlier batches.
    pub covered_before: u64,
    /// The same, with this batch included.
    pub covered_by: u64,
    pub records_bytes: usize,
}

/// What must be remembered of a group when its batches have gone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct State {
    pub evidence: Evidence,
    /// The identity file in the replica's folder, as it was at the group's last write.
    pub identity: Stamp,
    pub standing: Option<Box<Standing>>,
    pub next_batch: u64,
    /// The least index of a snapshot or a skip that can stand in for all batches so far.
    pub covered_by: u64,
    /// The index of the last skip.
    pub skipped_to: u64,
    /// The index of a snapshot that is known to be durable.
    pub snapshot: u64,
}

impl State {
    /// The index below which its records may be dropped.
    pub fn kept_from(&self) -> u64 {
        let standing = self.standing.as_ref();
        standing.map_or(self.snapshot, |it| it.log_kept_from(self.snapshot)).max(self.skipped_to)
    }
}

/// What has happened to a group's records since its last write. Only its own next write clears this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Evidence {
    #[default]
    None,
    /// It was founded, and has never written.
    Founding,
    /// The log's files were found to be copies.
    Copied,
    /// The log was found without the frame that its mark names.
    Old,
}

pub(super) fn encode(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("items and records can be encoded");
}

/// Splits off the first item and, if it is a batch, its records.
pub(super) fn split(bytes: &[u8]) -> Option<(Item, &[u8], &[u8])> {
    let (item, rest) = postcard::take_from_bytes(bytes).ok()?;
    let length = match &item {
        Item::Batch(batch) => batch.records_bytes,
        Item::Head(_) | Item::State(..) | Item::Tombstone(_) => 0,
    };
    let (records, rest) = rest.split_at_checked(length)?;
    Some((item, records, rest))
}

/// Each item of a frame, and where it lies in the payload. Bytes that make no sense yield `None`.
pub(super) fn items(payload: &[u8]) -> impl Iterator<Item = Option<(Item, Range<usize>)>> {
    let mut start = 0;
    iter::from_fn(move || {
        let bytes = payload.get(start..).filter(|bytes| !bytes.is_empty())?;
        let item = split(bytes).map(|(item, _, rest)| (item, start..payload.len() - rest.len()));
        start = item.as_ref().map_or(payload.len(), |(_, range)| range.end);
        Some(item)
    })
}
