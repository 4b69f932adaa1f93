//! The rare paths. A batch that never reaches one has shown nothing about it, and fails.

use std::{collections::BTreeMap, fmt};

use strum::{EnumIter, IntoEnumIterator};
use tollgate_ledger::Reason;
use tollgate_wire::Cap;

use crate::{
    liveness::LastingFault,
    nemesis::Fault,
    world::{Layout, Moment},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
pub enum Path {
    Completed,
    SpentOnward,
    SpentOnwardAndCommitted,
    Refunded,
    LegReturnedWithinShard,
    PartlyRefunded,
    SplitRevertedInCascade,
    SplitSuperseded,
    RejectedForFunds,
    EchoFoundPayer,
    RevertedOnTicket,
    RevertedInCascade,
    RevertedInDeepCascade,
    RevertedForClosedPayee,
    Superseded,
    SupersededByRejectedResend,
    CommittedOnSecondAttempt,
    AcknowledgedByDeposedLeader,
    LotExpired,
    Conflict,
    WindowFull,
    FundsReserved,
    FundsPending,
    RejectedDespiteAfter,
    RejectedWithoutWaiting,
    PassedWaitingPayment,
    WalletClosed,
    WalletLimit,
    HoldCaptured,
    HoldKept,
    HoldVoided,
    HoldExpired,
    HoldOutlastedItsId,
    CaptureTooLate,
    CaptureTooLarge,
    PayerFrozen,
    RefundedAgain,
    RefundCameBack,
    RefundTooLarge,
    RefundTooLate,
    RefundOfUnknownPayment,
    RefundOfFailedPayment,
    CheckpointWithEscrow,
    CheckpointWithPendingBeyondEscrow,
    CheckpointWithUnbackedLot,
    CheckpointSkipped,
    TailOverwritten,
    TermTakenFromClock,
    SnapshotFetched,
    SkippedLog,
    SkippedLogAgain,
    BootedLogOnly,
    CommittedThanksToLogOnly,
    LogOnlyFull,
    LogReadBack,
    BootedFromSnapshot,
    DiskFoundCopied,
    DiskFoundDamaged,
    DiskFoundOld,
    MarkVouchedForDisk,
    StoppedByDiskFailure,
    DiedBetweenEffects,
    SyncWasShared,
    LoopSyncedByItself,
    ReadInBackground,
    PanickedAlone,
    StoppedAloneWhileSyncing,
    StoppedAloneWhileSaving,
    StartWaitedForDisk,
    Retired,
    MovedToRunningServer,
    ReplacementJoined,
    JoinerSeated,
    JoinerCalledOff,
    JoinerRestartedWithCopy,
    JoinerCopiedAgain,
    MoveRefused,
    NewcomerBelieved,
    TwinSuperseded,
    DeclaredLost,
    WentOnWithoutOperator,
    SavedTail,
    ServedInSecondHistory,
    SomeShardsServedAfterRollback,
    ClusterFileUnsaved,
    OldCopyLeft,
    HealedWithBareMajority,
    MajorityOfStrangers,
    SettledThroughRelays,
    CoreHadSlowestSyncs,
    DoubtedOutsiderHadLongestLog,
    GentleRun,
    LeftSlowMachine,
    LeftSlowSharedServer,
    RestoredWithEscrow,
    ResendExpired,
    TicketExpired,
    CursorExpired,
    EscrowOutlastedItsId,
    SkippedForgottenEvents,
    RestoredAfterForgetting,
    ReadFromShelf,
    LookedUpOnShelf,
    RefundedFromShelf,
    Doubled,
    DoubledAgain,
    DoublingCalledOff,
    CopiedBeforeItsPause,
    ForkInterrupted,
}

impl Path {
    pub fn of_rejection(reason: Reason) -> Option<Self> {
        match reason {
            Reason::HoldNotActive => Some(Self::CaptureTooLate),
            Reason::ExceedsHold => Some(Self::CaptureTooLarge),
            Reason::PayerFrozen => Some(Self::PayerFrozen),
            _ => None,
        }
    }

    pub fn of_revert(reason: Reason) -> Self {
        match reason {
            Reason::LeaderLost => Self::RevertedOnTicket,
            Reason::FundsWithdrawn => Self::RevertedInCascade,
            _ => Self::RevertedForClosedPayee,
        }
    }
}

/// Anything that is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counted {
    Path(Path),
    Layout(Layout),
    Capped(Cap),
    Fault(Fault),
    FaultDuring(Moment),
    Lasting(LastingFault),
}

impl From<Path> for Counted {
    fn from(path: Path) -> Self {
        Self::Path(path)
    }
}

impl fmt::Display for Counted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match self {
            Self::Path(path) => format!("{path:?}"),
            other => format!("{other:?}"),
        })
    }
}

/// How often each rare path was reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Paths(BTreeMap<Counted, u64>);

impl Paths {
    pub(crate) fn hit(&mut self, counted: impl Into<Counted>) {
        *self.0.entry(counted.into()).or_default() += 1;
    }

    pub(crate) fn include(&mut self, other: &Self) {
        for (&counted, count) in &other.0 {
            *self.0.entry(counted).or_default() += count;
        }
    }

    /// The names of those that were never reached.
    pub fn missed(&self) -> Vec<String> {
        all().filter(|each| !self.0.contains_key(each)).map(|each| each.to_string()).collect()
    }
}

impl fmt::Display for Paths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        all().try_for_each(|each| writeln!(f, "{:>12}  {each}", self.0.get(&each).unwrap_or(&0)))
    }
}

fn all() -> impl Iterator<Item = Counted> {
    (Path::iter().map(Counted::Path))
        .chain(Layout::iter().map(Counted::Layout))
        .chain(Cap::ALL.map(Counted::Capped))
        .chain(Fault::iter().map(Counted::Fault))
        .chain(Moment::iter().map(Counted::FaultDuring))
        .chain(LastingFault::iter().map(Counted::Lasting))
}
