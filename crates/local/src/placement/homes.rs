//! What a cluster with homes demands of its seats: each shard has one at home, and no zone has a majority.

use anyhow::{Result, bail, ensure};
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, Machine, Node};

use super::{Step, risk, single_points_of_failure};

/// Whether `to` is in a shard's `home`, and the shard's `others` seats are too few there.
///
/// A shard has as many seats at home as stay short of a majority. With five that is two, so it is still led
/// there when one machine fails.
pub(super) fn is_wanted_at_home(
    home: Option<&str>,
    seats: u8,
    others: usize,
    to: &Machine,
) -> bool {
    home == Some(&to.zone) && others < usize::from(seats / 2).max(1)
}

/// Refuses a home in which there is neither a member nor one of the `new` machines. Its name is probably mistyped.
pub fn check_homes(cluster: &Cluster, new: &[Machine]) -> Result<()> {
    let members = cluster.machines.iter().filter(|it| cluster.has_member(&it.name));
    for home in &cluster.settings.homes.0 {
        let has_machine = members.clone().chain(new).any(|machine| machine.zone == *home);
        ensure!(has_machine, "no machine is in {home}, which is one of the homes");
    }
    Ok(())
}

/// Refuses a new cluster that has homes, and either cannot lead a shard there or could not outlive a region.
pub fn check_founding(cluster: &Cluster) -> Result<()> {
    let homes = &cluster.settings.homes;
    check_homes(cluster, &[])?;
    if let Some(zone) = single_points_of_failure(cluster).1.first().filter(|_| !homes.is_empty()) {
        bail!(
            "region {zone} would hold a shard's majority; homes need 3 or 5 replicas, and machines \
             in three regions or more, such as 2, 2 and 1"
        );
    }
    Ok(())
}

/// Refuses `steps` if the cluster has homes, and they would ever give a region a shard's majority, or would in
/// the end have taken a shard's last seat from its home.
pub fn check_steps<'a>(cluster: &Cluster, steps: impl Iterator<Item = &'a Step>) -> Result<()> {
    let homes = &cluster.settings.homes;
    if homes.is_empty() {
        return Ok(());
    }
    let mut plan = cluster.clone();
    for Step { node, to } in steps {
        let Some((from, to)) = plan.machine_of(*node).zip(cluster.machine(to)) else { continue };
        ensure!(
            from.zone == to.zone || !risk(&plan, *node, to).1,
            "that would give region {} the majority of shard {}; add a machine in another region \
             first, or take `homes` out of the cluster file",
            to.zone,
            node.shard
        );
        let Node { shard, seat } = *node;
        plan.shards[usize::from(shard)].seats[usize::from(seat)].machine.clone_from(&to.name);
    }
    for shard in 0..cluster.shard_count() {
        if let Some(home) = emptied_home(shard, cluster, &plan) {
            bail!(
                "that would leave shard {shard} no replica in its home, {home}; add a machine there \
                 first, or change `homes` in the cluster file"
            );
        }
    }
    Ok(())
}

/// The home of `shard`, if it has a seat there `before`, and none `after`.
pub fn emptied_home<'a>(shard: ShardId, before: &'a Cluster, after: &Cluster) -> Option<&'a str> {
    let home = before.settings.homes.of_shard(shard)?;
    let [had_one, has_one] = [before, after].map(|it| it.seats_at_home(shard).next().is_some());
    (had_one && !has_one && after.settings.homes.of_shard(shard) == Some(home)).then_some(home)
}

#[cfg(test)]
mod tests {
    use tollgate_wire::{Homes, Settings};

    use super::*;
    use crate::placement::{evacuate, nodes_on, place, rebalance};

    /// Each letter is a machine in the zone of that name.
    fn machines(zones: &str) -> Vec<Machine> {
        let machine = |(number, zone): (usize, char)| Machine {
            name: format!("m{number}"),
            host: format!("10.0.0.{number}"),
            zone: zone.into(),
            gateway_port: 7400,
        };
        zones.chars().enumerate().map(machine).collect()
    }

    fn cluster(zones: &str, shards: u16, replicas: u8) -> Cluster {
        let (machines, homes) = (machines(zones), "a,b,c".parse().unwrap());
        let shards = place(&machines, &homes, shards, replicas, 7401).unwrap();
        crate::birth::cluster(machines, shards, Settings { homes, ..Settings::default() })
    }

    fn take(cluster: &mut Cluster, steps: &[Step]) {
        check_steps(cluster, steps.iter()).unwrap();
        for Step { node, to } in steps {
            let seats = &mut cluster.shards[usize::from(node.shard)].seats;
            seats[usize::from(node.seat)].machine.clone_from(to);
        }
    }

    /// Each shard has as many seats at home as it may, and as there are machines for.
    fn assert_at_home(cluster: &Cluster, machines: &[Machine]) {
        for shard in 0..cluster.shard_count() {
            let home = cluster.settings.homes.of_shard(shard).unwrap();
            let there = machines.iter().filter(|it| it.zone == home).count();
            let wanted = there.min(usize::from(cluster.seat_count() / 2));
            assert!(cluster.seats_at_home(shard).count() >= wanted, "{shard} on {machines:?}");
        }
        check_founding(cluster).unwrap();
    }

    #[test]
    fn a_new_shard_is_led_at_home_and_so_is_its_first_successor() {
        for zones in ["abc", "aabbc", "aabbcc", "aaaabbbccc", "aabbccdd", &"abc".repeat(13)] {
            for replicas in [3, 5] {
                let cluster = cluster(zones, 60, replicas);
                assert_at_home(&cluster, &cluster.machines);
                for shard in 0..60 {
                    let seats = Vec::from_iter(cluster.seats_at_home(shard));
                    assert!(seats == [0] || seats == [0, 1], "{zones}: {shard} has {seats:?}");
                }
                for machine in cluster.machines.iter().filter(|it| it.zone != "d") {
                    let seats = nodes_on(&cluster, &machine.name);
                    let led = seats.iter().filter(|it| it.seat == 0).count();
                    assert!(
                        led <= 20usize.div_ceil(zones.matches(&machine.zone).count()),
                        "{zones}"
                    );
                }
            }
        }
    }

    #[test]
    fn homes_survive_doubling_growth_and_shrinking_and_no_region_ever_has_a_majority() {
        for (from, to) in [(5, 6), (5, 10), (6, 12), (9, 10), (6, 5), (12, 6), (10, 7), (3, 6)] {
            for replicas in [3, 5] {
                let all = "abc".repeat(4);
                let mut cluster = cluster(&all[..from], 15, replicas);
                cluster.machines = machines(&all);
                cluster.shards.extend_from_within(..);
                let after = machines(&all[..to]);
                let steps = rebalance(&cluster, &after);
                take(&mut cluster, &steps);
                assert_at_home(&cluster, &after);
                assert_eq!(rebalance(&cluster, &after), [], "{from} to {to}");
            }
        }
    }

    #[test]
    fn a_cluster_that_had_only_zones_can_be_given_homes() {
        let mut cluster = cluster(&"abcd".repeat(3), 30, 5);
        cluster.shards = place(&cluster.machines, &Homes::NONE, 30, 5, 7401).unwrap();
        let steps = rebalance(&cluster, &cluster.machines);
        take(&mut cluster, &steps);
        assert_at_home(&cluster, &cluster.machines);
    }

    #[test]
    fn the_seats_of_a_replaced_machine_stay_at_home() {
        for replicas in [3, 5] {
            let mut cluster = cluster("abcabcabcd", 30, replicas);
            let (up, leaving) = (cluster.machines[1..].to_vec(), nodes_on(&cluster, "m0"));
            let steps = evacuate(&cluster, &leaving, &up, &[], Default::default()).unwrap();
            take(&mut cluster, &steps);
            assert_at_home(&cluster, &up);
        }
    }

    #[test]
    fn what_would_break_a_home_or_give_a_majority_is_refused() {
        let refusal = |result: Result<()>| result.unwrap_err().to_string();
        assert!(refusal(check_founding(&cluster("aabbd", 3, 5))).contains("no machine is in c"));
        assert!(refusal(check_founding(&cluster("aaabc", 3, 5))).contains("region a would hold"));
        for (zones, why) in [("aabbca", "give region a"), ("aabbcd", "no replica in its home, c")] {
            let mut cluster = cluster("aabbc", 3, 5);
            cluster.machines = machines(zones);
            let step = |node| Step { node, to: "m5".into() };
            let steps = Vec::from_iter(nodes_on(&cluster, "m4").into_iter().map(step));
            assert!(refusal(check_steps(&cluster, steps.iter())).contains(why));
            cluster.settings.homes = Homes::NONE;
            check_steps(&cluster, steps.iter()).unwrap();
        }
    }
}
