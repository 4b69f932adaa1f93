//! What a leader's pace owes to its host, and to the other leaders there.

#[derive(Clone, Copy)]
pub struct Sharing {
    /// Whether its messages share connections with other shards', on a host that keeps up.
    pub shares_packets: bool,
    /// Whether replicas have lately had to wait for their turns there.
    pub is_busy: bool,
    /// So many frames with offers are charged as one.
    pub offer_budgets: u32,
    /// The rounds and frames that no client waits for are this many times rarer.
    pub thrift: u32,
}

impl Sharing {
    /// The pace that the settings give.
    pub const ALONE: Self =
        Self { shares_packets: false, is_busy: false, offer_budgets: 1, thrift: 1 };
}
