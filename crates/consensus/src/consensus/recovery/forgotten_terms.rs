//! How a shard avoids giving a term twice after it has trusted a disk that forgot one.
//!
//! Other shards and clients take the highest term for the newest, so they would ignore a leader
//! whose term is below a forgotten one. (Entries do not depend on this, since they bear a nonce.)
//! So a replica that is trusted while a peer is silent works out a bound on the terms that it may
//! have forgotten, and sends it with its pre-votes. A candidate stands above every bound that it
//! has heard of. The majority that grants its pre-votes includes a voter of the forgotten term, who
//! remembers that or has a bound.
//!
//! If most disks are in doubt, or an operator has overridden a doubt, every voter may have forgotten.
//! The replica then moves its own term to the bound at once, even if every peer has reported. That
//! is saved, as it must be: after a restart the disk would look sound, and no bound would be made.
//!
//! After a reboot of a majority, every voter may have forgotten too, although no disk shows it. Each
//! replica then has a bound, so that a log which goes on from old disks ranks above the one that was
//! lost. Other shards can thus tell it from a log that has only gone back.
//!
//! Only the wall clock survives a rollback, so the bound is the Unix time in seconds. It goes in the
//! lower half of the term, because the upper half counts restores from a backup.

const LOWER_HALF: u64 = u32::MAX as u64;
/// A later time, from the year 2097 on, would leave too few terms before the next restore's.
const LATEST_TIME_S: u64 = 0xF000_0000;
/// Elections in quick succession can take the term this far beyond a correct clock.
const CLOCK_SLACK_S: u64 = 5;
const RANDOM_STEP_MAX: u64 = 1 << 16;

/// The highest term that may have been forgotten, if `known` is the highest that is remembered.
///
/// If the term is ahead of the clock, some clock is or was wrong. A random step then makes the new
/// term differ from the forgotten ones, though it may be below them.
pub(crate) fn bound(known: u64, unix_time_s: u64, random: u64) -> u64 {
    let is_clock_usable =
        unix_time_s <= LATEST_TIME_S && known & LOWER_HALF <= unix_time_s + CLOCK_SLACK_S;
    if is_clock_usable {
        known & !LOWER_HALF | unix_time_s
    } else {
        known + random % RANDOM_STEP_MAX
    }
}

/// Whether a shard may go on above `term`, without seeming to have been restored once more.
pub(crate) fn is_within_reach(known: u64, term: u64) -> bool {
    term < known | LOWER_HALF
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_clock_changes_the_count_of_restores() {
        let known = (3 << 32) + 100;
        let bounds = [0, 1_800_000_000, LOWER_HALF, u64::MAX].map(|time| bound(known, time, 7));
        assert_eq!(bounds, [known + 7, (3 << 32) + 1_800_000_000, known + 7, known + 7]);
    }
}
