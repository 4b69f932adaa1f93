//! The cores on which a punctual thread should run, under Linux.
//!
//! A disk with one queue, as many virtual machines have, interrupts one core for every request. The
//! scheduler does not count that work, and so takes that core for idle. A busy thread that it puts there
//! falls behind, never sleeps, and stays for a fifth of a second (`journal/the-disks-core.md`).

/// A smaller machine needs every core for every kind of work.
const CORES_MIN: usize = 8;

/// The cores that the calling thread may use, without the disk's. There are none if it may use only a few.
pub fn undisturbed() -> Option<Vec<usize>> {
    let softirqs = std::fs::read_to_string("/proc/softirqs").unwrap_or_default();
    let (mut cores, of_disk) = (allowed(), core_of_disk(&softirqs));
    (cores.len() >= CORES_MIN).then(|| {
        cores.retain(|&core| Some(core) != of_disk);
        cores
    })
}

/// The core that has completed more requests to disks than all the others together.
fn core_of_disk(softirqs: &str) -> Option<usize> {
    let names = softirqs.lines().next()?.split_whitespace();
    let row = softirqs.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let counts = row.split_whitespace().map(|count| count.parse::<u32>().map_or(0, u64::from));
    let half = counts.clone().sum::<u64>() / 2;
    let (name, _) = names.zip(counts).find(|&(_, count)| count > half)?;
    name.strip_prefix("CPU")?.parse().ok()
}

#[cfg(target_os = "linux")]
fn allowed() -> Vec<usize> {
    let set = rustix::thread::sched_getaffinity(None).unwrap_or_default();
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

#[cfg(not(target_os = "linux"))]
fn allowed() -> Vec<usize> {
    Vec::new()
}

/// Keeps the calling thread to these cores. A kernel that refuses changes only speed.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn keep_to(cores: &[usize]) {
    #[cfg(target_os = "linux")]
    {
        let mut set = rustix::thread::CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        rustix::thread::sched_setaffinity(None, &set).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_is_the_disks_only_if_it_has_completed_most_requests() {
        let core = |row| core_of_disk(&format!("  CPU0 CPU1 CPU4\n TIMER: 9 0 0\n BLOCK: {row}\n"));
        let rows = ["30 2 4000", "4294967295 7 7", "40 30 20", "0 0 0", ""];
        assert_eq!(rows.map(core), [Some(4), Some(0), None, None, None]);
        assert_eq!(core_of_disk(""), None);
    }
}
