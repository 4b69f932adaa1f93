//! The liveness check: progress while the faults go on.
//!
//! A cluster that merely waits for its faults to end passes any check that heals them first. So after
//! the nemesis has made its mess, only a *core* of each shard is healed, as in TigerBeetle's simulator.
//! The core is a majority that the promises say is enough (`premise`). All the other replicas, and the
//! paths between shards, get faults that last or keep coming back (`faults`). Meanwhile each shard
//! must keep committing, and escrow must resolve wherever there is a path for it (`deadlines`).
//!
//! A shared server that any core needs is spared as a whole. Its other replicas may still fail alone.

mod deadlines;
mod faults;
mod premise;

pub use self::faults::LastingFault;
use self::{deadlines::Deadlines, faults::Faults, premise::Core};
use crate::{
    agenda::{MS, Micros, SECOND},
    dice::Dice,
    workload::Workload,
    world::World,
};

/// How often the deadlines are looked at.
const GLANCE: Micros = 20 * MS;

/// Runs the check, and leaves the faults for the caller to heal.
pub fn check(world: &mut World, workload: &mut Workload, mut dice: Dice) {
    world.stop_the_dying();
    world.heal();
    let mut cores = Vec::new();
    for shard in 0..world.shape.shards {
        cores.push(Core::draw(world, shard, &cores, &mut dice));
    }
    let mut faults = Faults::new(dice.fork());

    faults.strand_leaders(world, &cores);
    let stranded_until = world.now + dice.scale(MS..100 * MS);
    pass(world, workload, &mut faults, stranded_until);
    faults.begin(world, &cores);

    // A few checks outlast the timer that returns leadership to a seat outside the core.
    let duration = if dice.chance(0.1) { 12 * SECOND } else { dice.scale(MS..3 * SECOND) };
    let load_until = world.now + if dice.chance(0.3) { duration.min(3 * SECOND) } else { 0 };
    let mut deadlines = Deadlines::new(world, &cores, &faults, duration, dice);
    // A replica's log shows only once it has started again.
    pass(world, workload, &mut faults, world.now + MS);
    cores.iter().for_each(|core| faults.count_hard_cases(world, core));
    while !deadlines.are_met(world.now) && world.oracle.violation.is_none() {
        if world.now >= load_until {
            workload.wind_down();
        }
        pass(world, workload, &mut faults, world.now + GLANCE);
        if let Err(miss) = deadlines.check(world, workload, &cores) {
            world.oracle.fail("liveness", miss.describe(world, &cores, &faults));
        }
    }
    faults.end(world);
}

fn pass(world: &mut World, workload: &mut Workload, faults: &mut Faults, until: Micros) {
    while world.now < until {
        world.step(until.min(workload.next_at()).min(faults.next_at()));
        faults.act(world);
        workload.act(world);
    }
}
