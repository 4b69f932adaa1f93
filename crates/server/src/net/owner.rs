//! Whose a client's connection is, so that nobody gains by opening many.
//!
//! Turns, places and buffers are shared among owners. An owner is named by valid tokens, since only
//! an operator can make more of those.

use foldhash::{HashMap, HashSet};
use tollgate_replica::TokenId;

use super::{Id, connection::Connection};

/// The first two valid tokens that a connection has shown. A gateway's connection carries many, and
/// must not be counted among the connections of whichever came first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Owner([Option<TokenId>; 2]);

impl Owner {
    pub fn with(self, token: TokenId) -> Self {
        match self.0 {
            [None, _] => Self([Some(token), None]),
            [Some(first), None] if first != token => Self([Some(first), Some(token)]),
            _ => self,
        }
    }

    pub fn without(self, revoked: &HashSet<TokenId>) -> Self {
        let valid = self.0.into_iter().flatten().filter(|token| !revoked.contains(token));
        valid.fold(Self::default(), Self::with)
    }

    pub fn has_token(self) -> bool {
        self != Self::default()
    }
}

/// Of the owner whose connections weigh most together, the heaviest, or among equals the newest.
pub fn heaviest(
    connections: &HashMap<Id, Connection>,
    weight: impl Fn(&Connection) -> usize,
) -> Option<Id> {
    let weighty = || connections.iter().filter(|(_, connection)| weight(connection) > 0);
    let mut totals = HashMap::<Owner, usize>::default();
    for (_, connection) in weighty() {
        *totals.entry(connection.owner).or_default() += weight(connection);
    }
    weighty().max_by_key(|&(id, it)| (totals[&it.owner], weight(it), id)).map(|(id, _)| *id)
}
