//! Warns if the numbers that users have given their wallets put most of the work on few shards.

use crate::survey::Survey;

/// Below these, an uneven spread does no harm, and may be chance.
const WALLETS_MIN: u64 = 10_000;
const TRANSFERS_MIN: u64 = 1_000_000;

pub fn warnings(survey: &Survey) -> Vec<String> {
    let shards = 0..survey.cluster.shard_count();
    if shards.clone().any(|shard| survey.leader(shard).is_none()) {
        return Vec::new();
    }
    let wallets = shards.clone().filter_map(|shard| Some(survey.leader(shard)?.wallets));
    let acknowledged = |shard| {
        survey.of_shard(shard).flat_map(|it| &it.counters.latency).map(|tier| tier.count()).sum()
    };
    let wallets = crowd(wallets.collect(), WALLETS_MIN).map(|it| format!("{it} of the wallets"));
    let transfers = || {
        let crowd = crowd(shards.map(acknowledged).collect(), TRANSFERS_MIN);
        crowd.map(|it| format!("{it} of the transfers since the servers started"))
    };
    Vec::from_iter(wallets.or_else(transfers).map(|finding| {
        format!(
            "{finding}, so more shards would help little. A wallet's shard is its number modulo the \
             number of shards; see docs/resharding.md on numbering wallets."
        )
    }))
}

/// Says who has the bulk, if half of the shards have nine tenths, or one has eight times its share.
fn crowd(counts: Vec<u64>, total_min: u64) -> Option<String> {
    let (total, shards) = (counts.iter().sum::<u64>(), counts.len());
    let mut ranked = Vec::from_iter(counts.into_iter().zip(0..shards));
    ranked.sort_unstable_by(|a, b| b.cmp(a));
    let (most, fullest) = *ranked.first().filter(|_| total >= total_min && shards > 1)?;
    let of_half: u64 = ranked[..shards / 2].iter().map(|(count, _)| count).sum();
    if most * shards as u64 >= 8 * total || 10 * most >= 9 * total {
        return Some(format!("Shard {fullest} has {}%", 100 * most / total));
    }
    (10 * of_half >= 9 * total)
        .then(|| format!("{} of the {shards} shards have {}%", shards / 2, 100 * of_half / total))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_and_very_uneven_spread_is_a_crowd() {
        let says = |counts: &[u64]| crowd(counts.into(), 100);
        assert_eq!(says(&[50, 0, 50, 0]).unwrap(), "2 of the 4 shards have 100%");
        assert_eq!(says(&[5, 95]).unwrap(), "Shard 1 has 95%");
        assert_eq!(says(&[[10; 15].as_slice(), &[150]].concat()).unwrap(), "Shard 15 has 50%");
        for counts in [&[40, 0, 40, 0][..], &[1_000], &[300, 100, 100, 100], &[50, 50, 0]] {
            assert_eq!(says(counts), None, "{counts:?}");
        }
    }
}
