//! Peers are trusted to tell the truth, but nothing that they send may crash a replica.

use rand::Rng;
use tollgate_consensus::{Config, Limits, Message, Output};

use crate::ms;
use crate::shard::{Shard, Weather};

/// The two incarnations come first. Left whole, they get the rest past the door.
const ADDRESS_BYTES: usize = 25;

#[test]
fn mangled_messages_crash_nobody() {
    let mut accepted = 0;
    for seed in 0..1500 {
        let (mut shard, victim) = troubled_shard(seed);
        let mut overheard = Vec::new();
        for _ in 0..100 {
            shard.leader().and_then(|id| shard.propose(id));
            shard.run(ms(seed % 7 + 1));
            let encode = |(from, message)| (from, postcard::to_stdvec(message).unwrap());
            overheard.extend(shard.bound_for(victim).map(encode));
        }
        let mut consensus = shard.machines[victim].process.take().unwrap().consensus;
        for _ in 0..if overheard.is_empty() { 0 } else { 200 } {
            let (from, mut bytes) = overheard[shard.rng.random_range(0..overheard.len())].clone();
            for _ in 0..shard.rng.random_range(1..4) {
                mangle(&mut bytes, &mut shard.rng);
            }
            let Ok(message) = postcard::from_bytes::<Message>(&bytes) else { continue };
            accepted += 1;
            shard.now += ms(shard.rng.random_range(0..20));
            consensus.handle_message(shard.now, from, message);
            let mut out = Output::default();
            consensus.poll(shard.now, &mut out);
            if let Some(write) = out.writes.last().filter(|_| shard.rng.random_bool(0.8)) {
                consensus.handle_synced(write.number);
            }
        }
    }
    assert!(accepted > 50_000, "{accepted}");
}

/// A shard in the midst of an election or a rejoining, and the replica to attack.
fn troubled_shard(seed: u64) -> (Shard, usize) {
    let mut shard = Shard::format(seed, Config::new(0, 3));
    shard.limits = Limits { tail_bytes: 0, ..Limits::default() };
    shard.start_all();
    shard.commit();
    shard.weather = Weather { delay: ms(1)..ms(10), ..Weather::CALM };
    let victim = shard.rng.random_range(0..3);
    shard.snapshot(victim);
    let other = shard.rng.random_range(0..3);
    shard.crash(other);
    shard.start(other);
    (shard, victim)
}

fn mangle(bytes: &mut Vec<u8>, rng: &mut impl Rng) {
    let at = rng.random_range(ADDRESS_BYTES.min(bytes.len() - 1)..bytes.len());
    match rng.random_range(0..5) {
        0 => bytes[at] = 0,
        1 => bytes[at] = bytes[at].wrapping_add(1),
        2 => bytes[at] = bytes[at].wrapping_sub(1),
        3 => bytes[at] = rng.random_range(0..128),
        _ => drop(bytes.splice(at..=at, postcard::to_stdvec(&u64::MAX).unwrap())),
    }
}
