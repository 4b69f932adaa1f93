//! `--shards auto`: as many shards as give each event loop of each server one leader.

use std::str::FromStr;

use anyhow::{Result, ensure};
use tollgate_ledger::Families;
use tollgate_wire::{Cluster, Settings};

/// The value of `--shards`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shards {
    Auto,
    Count(u16),
}

impl FromStr for Shards {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "auto" => Ok(Self::Auto),
            _ => text.parse().map(Self::Count).map_err(|_| "give a number, or auto".into()),
        }
    }
}

/// Reads a value of `--shards` that a cluster could have.
pub fn parse_possible(text: &str) -> Result<Shards, String> {
    match text.parse()? {
        Shards::Count(count) if !(1..=Cluster::SHARDS_MAX).contains(&count.into()) => {
            Err(format!("a cluster has from 1 to {} shards", Cluster::SHARDS_MAX))
        }
        shards => Ok(shards),
    }
}

/// Refuses `--cores` if it would have no effect.
pub fn check_cores(shards: Option<Shards>, cores: Option<u16>) -> Result<()> {
    ensure!(cores.is_none() || shards == Some(Shards::Auto), "--cores is only for --shards auto");
    Ok(())
}

/// The most shards that fit the families and the homes, and are no more than the `loops` of these `machines`.
/// Each machine leads as many as the others, unless that would leave over a quarter of those unused.
pub fn fit(machines: usize, loops: u8, settings: &Settings) -> u16 {
    let (families, machines) = (Families::new(settings.families, 1), machines.max(1));
    let most = (machines * usize::from(loops)).min(Cluster::SHARDS_MAX) as u16;
    let least = settings.homes.period();
    let fits = |&shards: &u16| families.fit(shards) && shards.is_multiple_of(least);
    let mut fitting = (1..=most).rev().filter(fits).peekable();
    let largest = fitting.peek().copied().unwrap_or(least);
    let even = fitting.find(|&it| usize::from(it).is_multiple_of(machines));
    even.filter(|&it| 4 * it >= 3 * largest).unwrap_or(largest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shards_divide_the_families_and_are_even_over_the_machines_if_they_can_be() {
        let shapes = [(1, 1), (5, 1), (5, 3), (5, 7), (10, 3), (7, 3), (40, 1), (900, 16)];
        let counts = shapes.map(|(machines, loops)| fit(machines, loops, &Settings::default()));
        assert_eq!(counts, [1, 5, 15, 30, 30, 20, 40, 960]);
        let with = |line| fit(5, 2, &Settings::default().with(line).unwrap());
        assert_eq!(["families=64", "families=0", "homes=['a', 'b', 'c']"].map(with), [8, 1, 6]);
    }
}
