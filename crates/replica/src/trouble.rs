//! Working out why a replica is not serving, and logging it when that lasts.

use std::time::{Duration, Instant};

use tollgate_consensus::{Consensus, Evidence, Recovering, Seat, WaitingFor};
use tollgate_wire::{Cluster, DiskEvidence, Node, Trouble};

/// How often the log looks. An ordinary start or election is over before it has looked twice.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What keeps the replica `node` from serving, as far as consensus can tell. `newcomer` is a seat
/// whose new holder it has turned away.
pub(crate) fn diagnose(
    consensus: &Consensus,
    cluster: &Cluster,
    node: Node,
    newcomer: Option<Node>,
) -> Option<Trouble> {
    let nodes = |seats: &[Seat]| Vec::from_iter(seats.iter().map(|&seat| Node { seat, ..node }));
    let waiting = || {
        Some(match consensus.waiting_for()? {
            WaitingFor::Disk(time) => Trouble::SlowDisk { ms: time.as_millis() as u64 },
            WaitingFor::Log(holders) => Trouble::MissingEntries { holders: nodes(&holders) },
            WaitingFor::Founders(late) => Trouble::FirstStart { silent: nodes(&late) },
            WaitingFor::Leader(silent) => Trouble::NoLeader { silent: nodes(&silent) },
            WaitingFor::Followers(late) => Trouble::Stalled { late: nodes(&late) },
        })
    };
    let Some(recovering) = consensus.recovering() else { return waiting() };
    if let (Recovering::Greeting | Recovering::Suspect, Some(newcomer)) = (recovering, newcomer) {
        return Some(Trouble::MissedMove { newcomer });
    }
    let peers = consensus.peer_summary();
    let silent = nodes(&peers.silent);
    Some(match recovering {
        Recovering::Suspect if consensus.is_declared_lost() => Trouble::DeclaredLost,
        Recovering::Greeting | Recovering::Suspect if !peers.hears_majority => {
            Trouble::NoMajority { silent }
        }
        Recovering::Suspect if peers.all_blank => Trouble::NeverFounded { silent },
        Recovering::Greeting if consensus.is_founding() && !peers.beyond_repair => {
            Trouble::FirstStart { silent }
        }
        Recovering::Greeting | Recovering::Suspect if silent.is_empty() => {
            match peers.beyond_repair {
                // This one was founded. Its peers were not, and say so themselves.
                true if peers.all_blank => Trouble::NoLeader { silent },
                true => Trouble::DoubtedMajority,
                false if peers.is_longest_log_superseded => Trouble::SupersededLog,
                false => Trouble::Grace { silent },
            }
        }
        Recovering::Greeting if cluster.settings.strict && !consensus.is_vouched_for() => {
            Trouble::Strict { silent }
        }
        Recovering::Greeting if !peers.has_sound_majority => Trouble::NoMajority { silent },
        Recovering::Greeting => Trouble::Grace { silent },
        Recovering::Suspect => {
            let evidence = match peers.evidence? {
                Evidence::Copied => DiskEvidence::Copied,
                Evidence::Lost => DiskEvidence::Lost,
                Evidence::Old => DiskEvidence::Old,
            };
            Trouble::DoubtedDisk { evidence, silent }
        }
        Recovering::Refuted => Trouble::MissingCommit { silent },
        Recovering::CatchingUp => waiting().unwrap_or(Trouble::CatchingUp),
        Recovering::Replaced => Trouble::Replaced,
        Recovering::Superseded => Trouble::Superseded,
        Recovering::Diverged => Trouble::Diverged,
        // The replica asked for this itself, and knows why.
        Recovering::Stopped => return None,
    })
}

/// Logs each kind of trouble once it has lasted from one check to the next, and logs its end.
pub(crate) struct TroubleLog {
    next_check: Instant,
    seen: Option<&'static str>,
    logged: Option<&'static str>,
}

impl TroubleLog {
    pub fn new(now: Instant) -> Self {
        Self { next_check: now, seen: None, logged: None }
    }

    /// It needs no timer, because a replica is polled at least once a second.
    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.next_check
    }

    pub fn check(&mut self, now: Instant, trouble: Option<Trouble>) {
        self.next_check = now + CHECK_INTERVAL;
        let code = trouble.as_ref().map(Trouble::code);
        let has_lasted = std::mem::replace(&mut self.seen, code) == code;
        if !has_lasted || self.logged == code {
            return;
        }
        self.logged = code;
        match trouble {
            Some(trouble) => tracing::warn!(code, "not serving. {trouble} {}", trouble.remedy()),
            None => tracing::info!("serving again"),
        }
    }
}
