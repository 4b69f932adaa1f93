//! Money passes through a few wallets, and each payment is spent as soon as it is acknowledged, while
//! the paths between the shards stall at random, as they do under overload. No spend may be declined.

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::*;

const SHARDS: u16 = 4;
const STEPS: u32 = 400;

type Messages = VecDeque<(Instant, Node, Node, PeerMessage)>;

struct Chains {
    cluster: TestCluster,
    dice: SmallRng,
    /// By the number of its request: each transfer, until it has had its first answer.
    unanswered: Vec<Option<Transfer>>,
    /// By sender and receiver: until when the path stalls, and what waits on it.
    paths: Vec<(Instant, Messages)>,
}

impl Chains {
    fn send(&mut self, wallet: WalletId, kind: Kind, amount: Amount) {
        let (number, now) = (self.unanswered.len() as u64, self.cluster.now);
        let id = TransferId { wallet, key: number.to_string().parse().unwrap() };
        let transfer = Transfer::new(id, kind, amount);
        self.unanswered.push(Some(transfer.clone()));
        let tier = *Tier::ALL.choose(&mut self.dice).unwrap();
        let request = Request::Submit { transfer, tier, handling: true.into(), after: Vec::new() };
        let leader = self.cluster.leader(ShardMap::first(SHARDS).shard_of(wallet));
        leader.handle_call(now, 0, Call::Request(number, request));
    }

    /// Gives the transfers that have had their first answers.
    fn step(&mut self) -> Vec<(Transfer, Result<Reply, Refusal>)> {
        let Self { cluster, dice, unanswered, paths } = self;
        cluster.step();
        for message in cluster.messages.drain(..) {
            paths[usize::from(message.1.shard * SHARDS + message.2.shard)].1.push_back(message);
        }
        for (stalls_until, waiting) in paths.iter_mut().filter(|it| it.0 <= cluster.now) {
            cluster.messages.append(waiting);
            if dice.random_ratio(1, 10) {
                *stalls_until = cluster.now + STEP * dice.random_range(0..40);
            }
        }
        let answers = cluster.answered.drain(..).zip(cluster.answers.drain(..));
        answers.filter_map(|(number, it)| Some((unanswered[number as usize].take()?, it))).collect()
    }
}

/// Gives how many spends were accepted, and how many declined.
fn run(seed: u64) -> [usize; 2] {
    let mut cluster = TestCluster::start(SHARDS, 1, STEP);
    let wallets = Vec::from_iter((0..SHARDS).map(|shard| cluster.open(shard, 3)));
    let [rich, relays, empty] = [0, 1, 2].map(|at| Vec::from_iter(wallets.iter().map(|it| it[at])));
    cluster.wait(Duration::from_secs(1));
    cluster.answered.clear();
    let paths = (0..SHARDS * SHARDS).map(|_| (cluster.now, VecDeque::new())).collect();
    let (dice, unanswered) = (SmallRng::seed_from_u64(seed), Vec::new());
    let mut it = Chains { cluster, dice, unanswered, paths };
    rich.iter().for_each(|&wallet| it.send(wallet, Kind::Issue, Amount(1_000_000)));

    let (mut spends, gap) = ([0; 2], it.dice.random_range(1..6));
    for _ in 0..STEPS {
        let [payer, relay, poor] = [&rich, &relays, &empty].map(|all| all.choose(&mut it.dice));
        let amount = Amount(it.dice.random_range(1..100));
        if it.dice.random_ratio(1, gap) {
            it.send(*payer.unwrap(), Kind::Payment(*relay.unwrap()), amount);
        } else if it.dice.random_ratio(1, 10) {
            it.send(*poor.unwrap(), Kind::Payment(*payer.unwrap()), amount);
        }
        for (transfer, answer) in it.step() {
            let Ok(Reply::Answer(answer)) = answer else { continue };
            let is_declined = matches!(answer.status, Status::Rejected(_));
            if relays.contains(&transfer.id.wallet) {
                spends[usize::from(is_declined)] += 1;
            } else if let Some(relay) = transfer.payee().filter(|payee| relays.contains(payee)) {
                assert!(!is_declined, "seed {seed}");
                let payee = *rich.choose(&mut it.dice).unwrap();
                it.send(relay, Kind::Payment(payee), transfer.amount);
            }
        }
    }
    spends
}

#[test]
fn no_spend_of_acknowledged_money_is_declined_however_the_paths_stall() {
    for seed in 0..400 {
        let [accepted, declined] = run(seed);
        assert!(accepted > 20 && declined == 0, "seed {seed}: {accepted} and {declined} declined");
    }
}
