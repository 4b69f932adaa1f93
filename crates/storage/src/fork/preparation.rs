//! What a server does ahead of a doubling, so that its pause grows with neither the wallets nor the history.
//!
//! While one is expected, each snapshot leaves its books in memory, and links the replica's sealed history
//! in a folder of its own. A replica whose links fail is against the doubling. The start that follows takes the books only if they
//! are those of the snapshot on its disk, and makes the links that are missing.

use std::{
    collections::BTreeMap,
    io, mem,
    sync::{Arc, Mutex, MutexGuard, RwLock},
    time::{Duration, Instant},
};

use tollgate_consensus::Position;
use tollgate_ledger::Books;
use tollgate_wire::Node;

/// The folder within a replica's that has those links, and becomes its copy's.
pub(crate) const STAGED: &str = "staged";
/// For so long after it was last asked, a server expects a doubling.
const EXPECTED_FOR: Duration = Duration::from_secs(90);

/// The books of a durable snapshot, with its position.
pub(crate) type Kept = (Position, Books);

/// A server's preparation. Clones are handles on the same one, and do not keep the folder open.
#[derive(Clone, Default)]
pub struct Preparation {
    state: Arc<Mutex<State>>,
    /// Held for reading while links are made, and for writing while they are removed.
    links: Arc<RwLock<()>>,
}

#[derive(Default)]
struct State {
    expected_until: Option<Instant>,
    kept: BTreeMap<Node, Kept>,
    /// From before the doubling. Only a replica's first opening takes its books, since a later one may
    /// follow a fault of the memory.
    inherited: BTreeMap<Node, Kept>,
    /// Why a replica's links could not be made at its last snapshot.
    failures: BTreeMap<Node, String>,
}

impl Preparation {
    /// Has the snapshots of the near future prepare for a doubling.
    pub fn expect_doubling(&self, now: Instant) {
        self.state().expected_until = Some(now + EXPECTED_FOR);
    }

    /// Takes the books that the server has kept before it was started again, for those of its `nodes`
    /// that are the halves of their shards.
    pub fn inherit(&self, earlier: &Self, nodes: impl IntoIterator<Item = Node>) {
        let kept = mem::take(&mut earlier.state().kept);
        let of_parent = |node: Node| {
            let is_parent = |(it, (_, books)): &(&Node, &Kept)| {
                it.seat == node.seat && books.lead_to(node.shard)
            };
            kept.iter().find(is_parent).map(|(_, parent)| (node, parent.clone()))
        };
        self.state().inherited = nodes.into_iter().filter_map(of_parent).collect();
    }

    pub(crate) fn is_wanted(&self) -> bool {
        self.state().expected_until.is_some()
    }

    /// Keeps a replica's books and calls `stage`, unless the doubling is no longer expected.
    pub(crate) fn keep(&self, node: Node, kept: Kept, stage: impl FnOnce() -> io::Result<()>) {
        let _links = self.links.read().expect("no holder panics");
        let mut state = self.state();
        if state.expected_until.is_some() {
            let _earlier = state.kept.insert(node, kept);
            drop(state);
            match stage() {
                Ok(()) => self.state().failures.remove(&node),
                Err(error) => self.state().failures.insert(node, error.to_string()),
            };
        }
    }

    /// Why a replica's history could not be linked. It says so only once, so that the next doubling tries again.
    pub fn take_failure(&self, node: Node) -> Option<String> {
        self.state().failures.remove(&node)
    }

    /// Calls `unstage`, unless another doubling is expected by now.
    pub(crate) fn remove_links(&self, unstage: impl FnOnce()) {
        let _links = self.links.write().expect("no holder panics");
        if !self.is_wanted() {
            unstage();
        }
    }

    pub(crate) fn take(&self, node: Node) -> Option<Kept> {
        self.state().inherited.remove(&node)
    }

    /// Ends it if no doubling has come in time, and gives the books that it kept.
    pub(crate) fn expire(&self, now: Instant) -> Option<BTreeMap<Node, Kept>> {
        let mut state = self.state();
        state.expected_until.take_if(|until| *until <= now)?;
        state.failures.clear();
        Some(mem::take(&mut state.kept))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}
