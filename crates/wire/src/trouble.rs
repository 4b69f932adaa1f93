//! Why a replica is not serving, and what an operator can do about it.
//!
//! Status, the dashboard and the replica's log all show these same words.

use std::fmt;

use serde::{Deserialize, Serialize};
use tollgate_ledger::{ShardId, Stage, Versions};

use crate::Node;

/// What keeps a replica from serving its shard. `Display` gives the reason in a sentence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    /// It does not answer. Whoever asked reports this one.
    Unreachable,
    /// It has just started, and hears from too few of its peers.
    NoMajority { silent: Vec<Node> },
    /// It hears from a majority, and gives the others `rejoin_grace_ms` to answer.
    Grace { silent: Vec<Node> },
    /// It hears from a majority, but has no mark, and `strict` forbids trusting its disk without one.
    Strict { silent: Vec<Node> },
    /// Its disk is empty, copied or old, so it needs a leader or a report from every peer.
    DoubtedDisk { evidence: DiskEvidence, silent: Vec<Node> },
    /// Every peer answers, but most of the shard's disks are empty, copied or old.
    DoubtedMajority,
    /// Every peer answers, but the longest log is on a disk that was put back after another had taken its seat.
    SupersededLog,
    /// Its disk is empty, and nobody that it hears from knows of any entry in its shard.
    NeverFounded { silent: Vec<Node> },
    /// Its shard has never run, as far as it knows. It needs every peer and every other shard to agree.
    FirstStart { silent: Vec<Node> },
    /// A peer or another shard has told of a commit that no replica within reach has.
    MissingCommit { silent: Vec<Node> },
    /// It knows what it has missed, and is fetching that.
    CatchingUp,
    /// It missed more than its leader's log holds, and no peer has begun to send it the history.
    SeekingHistory,
    /// It is copying first the events that it missed, and then the books. While it `takes_entries`
    /// it counts toward its shard's majority.
    CopyingHistory { events_left: u64, books_percent: u8, takes_entries: bool },
    /// It may vote, but its shard has no leader that it can reach.
    NoLeader { silent: Vec<Node> },
    /// It has no leader, and waits for entries that these peers have reported.
    MissingEntries { holders: Vec<Node> },
    /// Its disk has just taken this long over one sync, or is still at it.
    SlowDisk { ms: u64 },
    /// Its archive has so much left to write that it would refuse payments as a leader.
    ArchiveBehind,
    /// It has been saving one snapshot for this long, and cannot shorten its log meanwhile.
    SlowSnapshot { ms: u64 },
    /// It leads, but has long committed nothing, because these followers have not synced its entries.
    Stalled { late: Vec<Node> },
    /// Its seat has been given to another replica.
    Replaced,
    /// It was away when this seat moved, and has too little data to check the newcomer's seal.
    MissedMove { newcomer: Node },
    /// Another data folder has taken its seat in the same generation, while it ran.
    Superseded,
    /// It holds commits that its shard has lost.
    Diverged,
    /// It cannot decode the committed entry with this index, and has stopped just before it.
    UnreadableEntry { index: u64 },
    /// Its archive has dropped events that its books still need, so it can neither lead nor supply a peer.
    MissingHistory,
    /// It serves, but these peers, which serve too, do not hear it. Only a survey can tell this.
    Unheard { by: Vec<Node> },
    /// Most of its shard's replicas have no mark, and these other shards have not said what they know of it.
    AwaitsShards { shards: Vec<ShardId> },
    /// Most of its shard's replicas have no mark, and these other shards disagree with it on their receipts.
    BooksDisagree { shards: Vec<ShardId> },
    /// Its machine was declared lost, and no leader has yet let it claim its seat back.
    DeclaredLost,
    /// Its program is too old or too new for books at this stage.
    WrongVersion { speaks: Versions, stage: Stage },
    /// It answers, but has refused its status to the caller. Only a survey can tell this.
    Refused,
    /// Its volume has no room left, so it stops whenever it must extend a file.
    DiskFull,
    /// It needs a copy of its shard, for which its server has no room. Version 19 cannot read this, so it
    /// travels as [`RoomStatus::lack`](crate::RoomStatus::lack).
    NoRoom(crate::Lack),
    /// The shards have been doubled, and its shard has no disk that knows of that. Version 19 cannot read this, so
    /// it travels as [`ReplicaStatus::predates_doubling`](crate::ReplicaStatus::predates_doubling).
    PredatesDoubling,
}

/// Why a disk is doubted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskEvidence {
    /// Its files are not the ones that the replica wrote.
    Copied,
    /// It was found empty or damaged, or was found old before the replica last started.
    Lost,
    /// A peer knows that the replica had got further.
    Old,
}

impl Trouble {
    /// How long a snapshot of books of this [size](tollgate_ledger::Books::size_in_wallets) may take before it is
    /// [slow](Self::SlowSnapshot).
    pub fn snapshot_time_max(size_in_wallets: u64) -> std::time::Duration {
        std::time::Duration::from_micros(30_000_000 + 4 * size_in_wallets)
    }

    /// A stable name, for programs and metrics.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Unreachable => "unreachable",
            Self::Refused => "refused",
            Self::DiskFull => "disk_full",
            Self::NoRoom(_) => "no_room",
            Self::PredatesDoubling => "predates_doubling",
            Self::NoMajority { .. } => "no_majority",
            Self::Grace { .. } => "grace",
            Self::Strict { .. } => "strict",
            Self::DoubtedDisk { .. } => "doubted_disk",
            Self::DoubtedMajority => "doubted_majority",
            Self::SupersededLog => "superseded_log",
            Self::NeverFounded { .. } => "never_founded",
            Self::FirstStart { .. } => "first_start",
            Self::MissingCommit { .. } => "missing_commit",
            Self::CatchingUp => "catching_up",
            Self::SeekingHistory => "seeking_history",
            Self::CopyingHistory { .. } => "copying_history",
            Self::NoLeader { .. } => "no_leader",
            Self::MissingEntries { .. } => "missing_entries",
            Self::SlowDisk { .. } => "slow_disk",
            Self::ArchiveBehind => "archive_behind",
            Self::SlowSnapshot { .. } => "slow_snapshot",
            Self::Stalled { .. } => "stalled",
            Self::Replaced => "replaced",
            Self::MissedMove { .. } => "missed_move",
            Self::Superseded => "superseded",
            Self::Diverged => "diverged",
            Self::UnreadableEntry { .. } => "unreadable_entry",
            Self::MissingHistory => "missing_history",
            Self::Unheard { .. } => "unheard",
            Self::AwaitsShards { .. } => "awaits_shards",
            Self::BooksDisagree { .. } => "books_disagree",
            Self::DeclaredLost => "declared_lost",
            Self::WrongVersion { .. } => "wrong_version",
        }
    }

    /// What would help.
    pub fn remedy(&self) -> &'static str {
        match self {
            Self::Unreachable => {
                "Check that its machine is up and runs `tollgate up`, and read its log there. If it is \
                 gone for good, give its seats to others with `tollgate replace`."
            }
            Self::DiskFull => {
                "Make room, but never by deleting the log or the files of a replica that is in use."
            }
            Self::NoRoom(_) => {
                "Give its machine that room, and the copy goes on by itself. Or give the seat to \
                 another machine with `tollgate move`."
            }
            Self::PredatesDoubling => {
                "Bring back a disk from after `tollgate reshard`, and run `tollgate trust-disk` for \
                 it if it waits. Or restore a backup. If there is neither, keep this disk, and see \
                 \"A disk from before a doubling\" in docs/disks.md."
            }
            Self::Refused => "Ask with the root token, which even an empty replica knows.",
            Self::NoMajority { .. } => {
                "Start the silent replicas, or repair the network to them. If they are running at other \
                 addresses, restart this machine with the latest cluster file."
            }
            Self::Grace { .. } | Self::CatchingUp => "Wait. It rejoins by itself.",
            Self::SeekingHistory => {
                "Wait while other replicas of its machine are copying. If none is, bring back the \
                 shard's other replicas. A majority of them have the history."
            }
            Self::CopyingHistory { .. } => {
                "Wait, and keep the shard's other replicas up. It cannot lead until it has finished."
            }
            Self::Strict { .. } => {
                "Bring the silent replicas back. If their machine is gone for good, run `tollgate \
                 lost MACHINE --dir DIR` on this one. The last resort is `tollgate vouch`, which \
                 turns reconciliation off: if a volume was restored, cloned or rolled back, money \
                 can be spent twice."
            }
            Self::AwaitsShards { .. } => {
                "Bring those shards back within reach, so that each can elect a leader. Their own \
                 status says how, and this shard then returns by itself. The last resort is \
                 `tollgate vouch` on a majority of its machines, which turns reconciliation off: if \
                 a volume was restored, cloned or rolled back, money can be spent twice."
            }
            Self::BooksDisagree { .. } => {
                "Start the shard whose disks were exchanged or went back on the disks that it had \
                 before, or restore the cluster from a backup. `tollgate trust-disk` on a majority of \
                 this shard's machines serves all the same, with the channel halted and money created \
                 or lost."
            }
            Self::DoubtedDisk { .. } => {
                "Bring the silent replicas back. If their machine is gone for good, run `tollgate \
                 lost MACHINE --dir DIR` on this one. Only if that is refused, the last resort is \
                 `tollgate trust-disk`. That loses any commit which only they held, so money can be \
                 spent twice."
            }
            Self::MissingCommit { .. } => {
                "Bring the silent replicas back. If they are lost for good, the last resort is \
                 `tollgate trust-disk` on its machine. That loses any commit which only they held, \
                 so money can be spent twice."
            }
            Self::SupersededLog => {
                "Take that disk out again, keep it, and start its replica on an empty one. Only if \
                 another disk of this shard has gone back too, and no other shard has, run \
                 `tollgate trust-disk` for it instead. If that is wrong, money can be spent twice."
            }
            Self::DoubtedMajority => {
                "If their folders were only moved, or given another owner or mode, while they were \
                 stopped, run `tollgate trust-disk` on each of their machines. Otherwise restore the \
                 cluster from a backup, since that command loses any commit that was only on those \
                 disks, so money can be spent twice."
            }
            Self::NeverFounded { .. } => {
                "If this cluster is new, restart its machine once with `tollgate up --found`. If \
                 the cluster has held data, never do that: bring back its disks, or restore a backup."
            }
            Self::FirstStart { .. } => {
                "Start the silent replicas. If the cluster has held data, they may be the only ones \
                 that still have it, so do not start them with `--found`."
            }
            Self::MissingEntries { .. } => {
                "Wait a few seconds while it copies them. If this lasts, start the shard's other \
                 replicas, and check that they all reach each other."
            }
            Self::SlowDisk { .. } | Self::ArchiveBehind | Self::SlowSnapshot { .. } => {
                "Find what is slowing the disk, or give the seat to another machine with \
                 `tollgate move`."
            }
            Self::Stalled { .. } => {
                "See what the late replicas say of themselves, and check the network to them. If a \
                 majority could do better without this leader, it elects another by itself."
            }
            Self::NoLeader { .. } => {
                "An election normally takes under a second. If this lasts, check that a majority \
                 of the shard's replicas are serving and can reach each other."
            }
            Self::Unheard { .. } => {
                "Repair the network between them before you stop any machine, since the shard may \
                 need both to elect its next leader."
            }
            Self::DeclaredLost => {
                "Wait, and keep the shard's other replicas up. Only if they say `missing_commit`, \
                 run `tollgate trust-disk` for this replica, so that they can copy its log."
            }
            Self::Replaced => "Stop it. The replica that has its seat now does its work.",
            Self::MissedMove { .. } => "Restart its machine with the latest cluster file.",
            Self::Superseded => {
                "It starts again by itself, and claims its seat back. If this recurs, stop \
                 whichever of the two is not where the latest cluster file puts this replica."
            }
            Self::Diverged => {
                "Keep a copy of its data folder, which holds what was lost. Then empty the folder \
                 so that it rejoins, and run `tollgate audit`."
            }
            Self::WrongVersion { .. } => {
                "Start its machine on the same folder with a release that speaks that version. To \
                 leave an old version, see docs/upgrades.md. Nothing was discarded."
            }
            Self::UnreadableEntry { .. } => {
                "Start it with the same release as its peers. If it has that already and they are \
                 serving, keep a copy of its data folder, and empty the folder so that it rejoins."
            }
            Self::MissingHistory => {
                "Wait while it catches up. If this lasts, as it can after `tollgate trust-disk`, keep \
                 a copy of its data folder, and empty the folder so that it rejoins."
            }
        }
    }
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (reason, silent): (_, &[Node]) = match self {
            Self::Unreachable => ("It does not answer.", &[]),
            Self::Refused => (
                "It runs, but does not report to this token, of which it may not have heard yet.",
                &[],
            ),
            Self::NoMajority { silent } => {
                ("It has restarted, and does not hear from a majority of its shard.", silent)
            }
            Self::Grace { silent } => {
                ("It has restarted, and waits a moment for its peers to answer.", silent)
            }
            Self::Strict { silent } => (
                "It has started without a mark, as after a reboot, and needs a leader or every \
                 peer to confirm that its disk is up to date.",
                silent,
            ),
            Self::DoubtedDisk { evidence, silent } => {
                f.write_str(match evidence {
                    DiskEvidence::Copied => "Its data folder is a copy, or has had a `chown` or `chmod`, and may be old. ",
                    DiskEvidence::Lost => "Its data folder was found empty, damaged or old. ",
                    DiskEvidence::Old => {
                        "A peer knows that it had got further than its disk shows. "
                    }
                })?;
                ("It needs a leader or every peer to tell it what it has missed.", silent)
            }
            Self::SupersededLog => (
                "Its shard's longest log is on a disk that was put back after another had taken \
                 its seat. That log may hold a credit whose debit is lost.",
                &[],
            ),
            Self::DoubtedMajority => (
                "Most of its shard's disks are empty, copied or old, so commits may have been lost. \
                 After a reboot, a folder also counts as copied if it has had a `chown`, a `chmod` or \
                 a new label. If nothing else has happened, start every machine, and use `trust-disk`.",
                &[],
            ),
            Self::NeverFounded { silent } => {
                ("Its disk is empty, and no peer within reach has ever held data.", silent)
            }
            Self::FirstStart { silent } => (
                "Its shard is new, and begins once all its replicas and those of every other \
                 shard have answered.",
                silent,
            ),
            Self::MissingCommit { silent } => {
                ("It has been told of a commit that no replica within reach has.", silent)
            }
            Self::CatchingUp => ("It is catching up with its shard.", &[]),
            Self::SeekingHistory => {
                ("It is far behind, and is waiting for a peer to send the history it missed.", &[])
            }
            Self::CopyingHistory { events_left, books_percent, takes_entries } => {
                let counts = if *takes_entries { "counts" } else { "does not count" };
                return write!(
                    f,
                    "It is copying history: {events_left} events are left, and it has \
                     {books_percent}% of the books. Meanwhile it {counts} toward commits."
                );
            }
            Self::NoLeader { silent } => ("It knows of no leader.", silent),
            Self::MissingEntries { holders } => {
                let holders = names(holders);
                return write!(
                    f,
                    "It has no leader, and lacks entries that are held by {holders}."
                );
            }
            Self::SlowDisk { ms } => return write!(f, "Its disk has taken {ms} ms over one sync."),
            Self::NoRoom(lack) => {
                return write!(f, "It cannot copy its shard, since its machine needs {lack}.");
            }
            Self::DiskFull => ("Its disk is full.", &[]),
            Self::PredatesDoubling => (
                "Its shard's disks are empty or from before the shards were doubled, and cannot \
                 serve the doubled cluster.",
                &[],
            ),
            Self::ArchiveBehind => ("Its archive does not keep up with its events.", &[]),
            Self::SlowSnapshot { ms } => {
                return write!(f, "It has been saving one snapshot for {ms} ms.");
            }
            Self::Stalled { late } => {
                return write!(f, "It leads, but commits nothing. It waits for {}.", names(late));
            }
            Self::Unheard { by } => return write!(f, "It does not reach {}.", names(by)),
            Self::AwaitsShards { shards } => {
                return write!(
                    f,
                    "Most of its shard's replicas have started without a mark, as after a reboot, \
                     so only another shard could tell if their disks are old. It waits for {}.",
                    shard_names(shards)
                );
            }
            Self::BooksDisagree { shards } => {
                return write!(
                    f,
                    "Most of its shard's replicas have started without a mark, as after a reboot, \
                     and its books disagree with those of {} on the payments between them.",
                    shard_names(shards)
                );
            }
            Self::DeclaredLost => {
                ("Its machine was declared lost, so it rejoins once its shard has a leader.", &[])
            }
            Self::Replaced => ("Its seat has been given to another replica.", &[]),
            Self::MissedMove { newcomer } => {
                return write!(f, "It has missed the move of {newcomer}, and cannot verify it.");
            }
            Self::Superseded => ("A second process has been started as this replica.", &[]),
            Self::Diverged => ("It holds commits that its shard has lost.", &[]),
            Self::MissingHistory => ("It has dropped events that its books still need.", &[]),
            Self::WrongVersion { speaks, stage } => {
                return write!(f, "Its program {}.", crate::upgrade::misfit(*speaks, *stage));
            }
            Self::UnreadableEntry { index } => {
                return write!(f, "It cannot decode committed entry {index}, and has stopped.");
            }
        };
        f.write_str(reason)?;
        if !silent.is_empty() {
            write!(f, " It does not hear from {}.", names(silent))?;
        }
        Ok(())
    }
}

fn names(nodes: &[Node]) -> String {
    Vec::from_iter(nodes.iter().map(Node::to_string)).join(", ")
}

fn shard_names(shards: &[ShardId]) -> String {
    Vec::from_iter(shards.iter().map(|shard| format!("shard {shard}"))).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 316.
    #[test]
    fn a_command_that_turns_a_check_off_is_advised_last_and_with_its_risk() {
        for trouble in [
            Trouble::Strict { silent: Vec::new() },
            Trouble::AwaitsShards { shards: Vec::new() },
            Trouble::DoubtedDisk { evidence: DiskEvidence::Lost, silent: Vec::new() },
            Trouble::MissingCommit { silent: Vec::new() },
        ] {
            let (safe, last) = trouble.remedy().split_once("last resort").unwrap();
            assert!(!safe.contains("vouch") && !safe.contains("trust-disk"), "{safe}");
            assert!(last.contains("money can be spent twice"), "{last}");
        }
    }
}
