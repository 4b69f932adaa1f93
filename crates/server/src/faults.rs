//! The faults of a dev cluster that lie outside the replica: a cut network and a slow disk.
//!
//! The replica judges every request, so a fault takes hold only once it has answered `Done`. It
//! never does that outside a dev cluster, or for a caller without the right.

use std::time::Duration;

use tollgate_replica::Session;
use tollgate_wire::{Call, Fault, Node, Reply, Request, Response};
use tracing::warn;

use crate::log_writer::LogWriter;

/// A follower waits for its first slow sync on the main thread, and must get round to hearing `Heal`.
const SLOWNESS_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Faults {
    /// Whether all traffic with the rest of the shard is dropped.
    pub is_isolated: bool,
    /// A replica with which all traffic is dropped.
    pub cut_off: Option<Node>,
    /// Those asked for in this turn, with the session and number of each request.
    asked: Vec<(Session, u64, Fault)>,
}

impl Faults {
    pub fn handle_call(&mut self, session: Session, call: &Call) {
        if let Call::Request(number, Request::Fault(fault)) = call {
            self.asked.push((session, *number, *fault));
        }
    }

    /// Makes those faults that the turn's responses grant.
    pub fn handle_responses<'a>(
        &mut self,
        responses: impl Iterator<Item = (Session, &'a Response)> + Clone,
        log: &LogWriter,
    ) {
        for (session, request, fault) in self.asked.drain(..) {
            let done = Response { request, result: Ok(Reply::Done) };
            if !responses.clone().any(|given| given == (session, &done)) {
                continue;
            }
            warn!(?fault, "making a fault, as asked");
            match fault {
                Fault::Isolate => self.is_isolated = true,
                Fault::SlowDisk(ms) => {
                    log.set_slowness(Duration::from_millis(ms).min(SLOWNESS_MAX))
                }
                Fault::CutOff(node) => self.cut_off = Some(node),
                Fault::HoldElections(_) => {}
                Fault::Heal => {
                    self.is_isolated = false;
                    self.cut_off = None;
                    log.set_slowness(Duration::ZERO);
                }
            }
        }
    }
}
