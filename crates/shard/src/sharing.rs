//! What a leader's pace owes to the other leaders of its host.

/// The settings give the pace of a leader that is alone, for which both of these are 1.
#[derive(Clone, Copy)]
pub struct Sharing {
    /// So many frames with offers are charged as one, since the leaders share connections.
    pub frames_per_packet: u32,
    /// The rounds and frames that no client waits for are this many times rarer.
    pub thrift: u32,
}
