//! The cluster file of a cluster whose shards have been doubled.
//!
//! Shard `s + n` begins as a copy of shard `s`, so its seats begin on the same machines, in the same generations.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tollgate_ledger::ShardId;

use super::{BadCluster, Cluster, Node, Placement, Shard};
use crate::Settings;

/// An [epoch](Cluster::epoch) has the number of doublings from this bit on.
pub(super) const EPOCH_SHIFT: u32 = 48;

impl Cluster {
    /// The file with twice the shards. `ports` has one for each new replica, in their order.
    pub fn doubled(&self, ports: &[u16]) -> Result<Self, BadCluster> {
        let wrong = |flaw: String| Err(BadCluster(flaw));
        let (shards, seats) = (self.shard_count(), usize::from(self.seat_count()));
        if ports.len() != usize::from(shards) * seats {
            return wrong(format!("{shards} new shards need {seats} ports each"));
        } else if let Some((node, _)) = (0..shards).find_map(|shard| self.joining(shard)) {
            return wrong(format!("replica {node} is being moved; wait for that, or call it off"));
        }
        let mut next = Self { doublings: self.doublings + 1, ..self.clone() };
        for ((shard, parent), ports) in (shards..).zip(&self.shards).zip(ports.chunks(seats)) {
            let place = |(seat, (parent, &port)): (_, (&Placement, _))| {
                self.inherited_seat(Node { shard, seat }, Placement { port, ..parent.clone() })
            };
            let seats = (0..).zip(parent.seats.iter().zip(ports)).map(place).collect();
            // Whoever knows the new shard at all knows these generations.
            let heard_of = Some(parent.generations()).filter(|all| all.iter().any(|&it| it > 0));
            next.shards.push(Shard { heard_of: heard_of.unwrap_or_default(), ..Shard::new(seats) });
        }
        next.check()?;
        next.check_addresses(next.nodes().filter(|node| node.shard >= shards)).map(|()| next)
    }

    /// How many shards the cluster was founded with.
    pub fn founding_shards(&self) -> u16 {
        self.shard_count().checked_shr(self.doublings.into()).unwrap_or(0)
    }

    /// The shard of the new cluster from which `shard` descends. Its log begins with the empty books of that one.
    pub fn founding_shard_of(&self, shard: ShardId) -> ShardId {
        shard % self.founding_shards()
    }

    /// The [`doublings`](Self::doublings) of a file with this [epoch](Self::epoch).
    pub fn doublings_in(epoch: u64) -> u8 {
        (epoch >> EPOCH_SHIFT) as u8
    }

    /// Servers believe a doubled file at once, so one that was doubled with an editor must not pass.
    pub(super) fn check_doublings(&self) -> Result<(), BadCluster> {
        let founding = self.founding_shards();
        let mut added = self.shards[founding.into()..].iter().flat_map(|shard| &shard.seats);
        let is_whole = founding > 0 && founding << self.doublings == self.shard_count();
        if is_whole && added.all(|seat| seat.seal.is_some()) {
            return Ok(());
        }
        let flaw = "`doublings` or the shards were edited; undo that, and use `tollgate reshard`";
        Err(BadCluster(flaw.into()))
    }
}

pub(super) fn is_zero(doublings: &u8) -> bool {
    *doublings == 0
}

#[derive(Serialize, Deserialize)]
struct ByName(#[serde(with = "crate::by_name")] Settings);

/// The protocol has no optional fields, and `f6c168bc` knows no doublings. So there they share a byte with `dev`.
impl Serialize for Cluster {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let Self {
            id,
            revision,
            dev,
            doublings,
            root_token_hash,
            restored_from,
            first_version,
            settings,
            machines,
            machine_versions,
            shards,
        } = self;
        let origin = (root_token_hash, restored_from, first_version);
        let (flags, settings) = (doublings << 1 | u8::from(*dev), ByName(settings.clone()));
        (id, revision, flags, origin, settings, machines, machine_versions, shards).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Cluster {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (id, revision, flags, origin, ByName(settings), machines, machine_versions, shards) =
            <(_, _, u8, _, _, _, _, _)>::deserialize(from)?;
        let (root_token_hash, restored_from, first_version) = origin;
        Ok(Self {
            id,
            revision,
            dev: flags & 1 == 1,
            doublings: flags >> 1,
            root_token_hash,
            restored_from,
            first_version,
            settings,
            machines,
            machine_versions,
            shards,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn founded() -> Cluster {
        let file = r#"
            id = "ours"
            revision = 1
            machines = [{ name = "a", host = "a", zone = "z", gateway_port = 1 }, { name = "b", host = "b", zone = "z", gateway_port = 1 }]
            shards = [{ seats = [{ machine = "a", port = 2 }] }, { seats = [{ machine = "a", port = 3 }] }]
        "#;
        file.parse().unwrap()
    }

    #[test]
    fn a_doubled_file_comes_back_from_its_text_a_frame_and_a_log() {
        let mut old = founded();
        old.move_seat(Node { shard: 1, seat: 0 }, "b", 2, &[7; 32]);
        let new = old.doubled(&[4, 5]).unwrap();
        assert_eq!(new.address(Node { shard: 3, seat: 0 }), Some(("b", 5)));
        assert_eq!((new.shards[3].generations(), new.founding_shards()), (vec![1], 2));
        assert_eq!([&old, &new].map(|it| Cluster::doublings_in(it.epoch())), [0, 1]);
        assert_eq!(new.to_string().parse().as_ref(), Ok(&new));
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&new).unwrap()).as_ref(), Ok(&new));
        assert_eq!(Cluster::from_stored(&new.to_stored()), Ok(new));
        assert!(!old.to_string().contains("doublings"));
    }

    #[test]
    fn a_merge_keeps_the_doubling_and_all_that_either_copy_knows() {
        let (mut old, new) = (founded(), founded().doubled(&[4, 5]).unwrap());
        assert_eq!(new.updated_by(&old), Ok(None));
        old.revision = 2;
        let both = Cluster { revision: 2, ..new.clone() };
        assert_eq!([old.merged(&new), new.merged(&old)], [both.clone(), both]);
        assert_eq!(new.restarted_with(&founded(), "a").as_ref(), Ok(&new));
        assert_eq!(founded().restarted_with(&new, "a"), Ok(new));
    }

    #[test]
    fn taken_ports_and_a_doubling_by_hand_are_refused() {
        for ports in [&[4][..], &[4, 4], &[3, 4], &[1, 4], &[0, 4]] {
            assert!(founded().doubled(ports).is_err(), "{ports:?}");
        }
        let mut edited = Cluster { doublings: 1, ..founded() };
        edited.shards.extend([4, 5].map(|port| Shard::new(vec![Placement::first("a", port)])));
        assert!(founded().updated_by(&edited).is_err());
        for doublings in [2, 16, 255] {
            assert!(Cluster { doublings, ..founded() }.check().is_err());
        }
    }
}
