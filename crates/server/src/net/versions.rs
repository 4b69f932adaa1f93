//! Which versions a caller must speak, and the callers that an upgrade would turn away.

use std::{collections::BTreeMap, net::IpAddr, time::Instant};

use tollgate_ledger::{Version, Versions};
use tollgate_wire::upgrade::GREETING_ADVICE;

use super::{Hangup, Id, Message, Network, connection::Party};

const CLIENTS_NAMED_MAX: usize = 16;

pub struct Callers {
    /// Those of our versions that no books here have left behind.
    welcome: Versions,
    /// Those that it names to other servers, of which they must speak one.
    pub among_servers: Versions,
    /// The callers whose newest version is older than ours.
    older: BTreeMap<Id, Versions>,
}

impl Callers {
    pub const NONE: Self =
        Self { welcome: Versions::OURS, among_servers: Versions::OURS, older: BTreeMap::new() };

    /// Why a caller that `speaks` those versions is turned away, if it is.
    pub fn refusal(&self, speaks: Versions, is_server: bool) -> Option<String> {
        let ours = if is_server { self.welcome.max(self.among_servers) } else { self.welcome };
        (!ours.overlap(speaks)).then(|| {
            format!("this replica speaks {ours} of the protocol, not {speaks:#}; {GREETING_ADVICE}")
        })
    }

    /// Whether nobody is welcome any more who does not speak `version`.
    pub fn all_speak(&self, version: Version) -> bool {
        self.welcome.oldest >= version
    }

    pub fn add(&mut self, id: Id, speaks: Versions) {
        self.older.extend((speaks.newest < self.welcome.newest).then_some((id, speaks)));
    }

    pub fn remove(&mut self, id: Id) {
        self.older.remove(&id);
    }
}

impl<M: Message> Network<M> {
    /// Keeps away from every server that could run at a version that we do not speak. None of those
    /// speaks the version after our oldest.
    pub fn shun_earlier_releases(&mut self) {
        self.callers.among_servers.oldest = Versions::OURS.oldest + 1;
    }

    /// Turns away all who do not speak `version`, from now on.
    pub fn require(&mut self, now: Instant, version: Version) {
        self.callers.welcome.oldest = self.callers.welcome.oldest.max(version);
        for (id, speaks) in self.callers.older.clone() {
            // A spare is closed together with its client.
            if let Some(why) = self.callers.refusal(speaks, false)
                && self.connections.contains_key(&id)
            {
                self.close(now, id, Hangup::TurnedAway(why));
            }
        }
    }

    /// Whether any caller has an older program than ours, which is so only during an upgrade.
    pub fn has_older_callers(&self) -> bool {
        !self.callers.older.is_empty()
    }

    /// Where some of the clients among those are, and the newest version that each speaks.
    pub fn older_clients(&self) -> Vec<(IpAddr, Version)> {
        let clients = self.callers.older.iter().filter_map(|(id, speaks)| {
            let connection = &self.connections[id];
            let address = connection.address.ip().to_canonical();
            matches!(connection.party, Party::Client { .. }).then_some((address, speaks.newest))
        });
        BTreeMap::from_iter(clients).into_iter().take(CLIENTS_NAMED_MAX).collect()
    }
}
