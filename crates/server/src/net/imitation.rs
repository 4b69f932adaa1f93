//! On a dev cluster: how far away each party is imagined to be.
//!
//! Without homes, all are `simulated_rtt_us` apart. With homes, only regions are. A client is then in the home of
//! whichever shard it asks, as if a backend sent each payment to its payer's region.

use std::time::Duration;

use tollgate_wire::frame::StreamId;

use super::{Id, Message, Network};

impl<M: Message> Network<M> {
    /// The round trip to the server at the end of a connection, or to a client that is at home here.
    #[inline]
    pub(super) fn imitated_rtt(&self, id: Id) -> Duration {
        self.imitated_rtt_to(|| {
            Some(&self.connections.get(&id)?.remote.as_ref()?.info.machine.zone)
        })
    }

    /// The round trip to the client of a stream.
    #[inline]
    pub(super) fn imitated_rtt_of_stream(&self, id: Id, stream: StreamId) -> Duration {
        self.imitated_rtt_to(|| {
            let replica = self.connections.get(&id)?.streams.replica(stream)?;
            self.cluster.settings.homes.of_shard(replica.shard)
        })
    }

    /// The round trip to whoever is in `zone`, which is ours if it is unknown.
    #[inline]
    fn imitated_rtt_to<'a>(&self, zone: impl FnOnce() -> Option<&'a str>) -> Duration {
        let is_near = self.simulated_rtt.is_zero()
            || (!self.cluster.settings.homes.is_empty()
                && zone().is_none_or(|zone| zone == self.own.machine.zone));
        if is_near { Duration::ZERO } else { self.simulated_rtt }
    }
}
