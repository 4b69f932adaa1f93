//! The postings of a transfer, and the changes of its steps, are what the books really do.

use std::collections::BTreeMap;

use proptest::{collection::vec, prelude::*};
use tollgate_ledger::{
    Acceptance, Account, Amount, Archive, Books, Change, Fact, Kind, MemoryArchive, Op, ShardMap,
    Status, Transfer, WalletId,
};

type Shard = (Books, MemoryArchive);
type Sums = BTreeMap<WalletId, i128>;

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

/// Wallets 5 and 6 are never opened.
fn kinds() -> impl Strategy<Value = Kind> {
    let payment = (1..=6_u64).prop_map(|to| Kind::Payment(wallet(to)));
    prop_oneof![3 => payment, 2 => Just(Kind::Issue), 1 => Just(Kind::Redemption)]
}

/// Credits or returns every receipt, and settles it.
fn empty_escrow(shards: &mut [Shard; 2]) {
    for (from, to) in [(0, 1), (1, 0), (0, 1)] {
        let received = shards[to].0.channel(from as u16).received.sequence;
        let outbox = Vec::from_iter(shards[from].0.channel(to as u16).after(received).cloned());
        let (books, archive) = &mut shards[to];
        for escrowed in outbox {
            let credit = Op::Credit { source: from as u16, term: 1, receipt: escrowed.receipt };
            books.apply(&credit, 0, archive).unwrap();
        }
    }
    for (from, to) in [(0, 1), (1, 0)] {
        let settle = Op::Settle(to as u16, shards[to].0.channel(from as u16).report());
        let (books, archive) = &mut shards[from];
        if !books.channel(to as u16).outbox.is_empty() {
            books.apply(&settle, 0, archive).unwrap();
        }
    }
}

fn sum(changes: impl IntoIterator<Item = (WalletId, i128)>) -> Sums {
    let mut sums = Sums::new();
    changes.into_iter().for_each(|(id, by)| *sums.entry(id).or_default() += by);
    sums.retain(|_, sum| *sum != 0);
    sums
}

proptest! {
    #[test]
    fn both_add_up_to_the_balances(orders in vec((1..=6_u64, kinds(), 1..50_u64), 0..60)) {
        let mut shards = [0, 1].map(|shard| (Books::new(shard, 2), MemoryArchive::default()));
        for ((books, archive), ids) in shards.iter_mut().zip([[2, 4], [1, 3]]) {
            books.apply(&Op::Open(ids.map(wallet).into()), 0, archive).unwrap();
        }
        let mut posted = Vec::new();
        for (key, (owner, kind, amount)) in orders.into_iter().enumerate() {
            let id = format!("{owner}:{key}").parse().unwrap();
            let transfer = Transfer::new(id, kind, Amount(amount));
            let (books, archive) = &mut shards[owner as usize % 2];
            let before = books.clone();
            match books.apply(&Op::Post(transfer.clone(), Acceptance::Durable), 0, archive) {
                Ok(()) => posted.push(transfer),
                Err(breach) => prop_assert!(*books == before, "{breach} changed the books"),
            }
        }
        empty_escrow(&mut shards);

        let wallets = shards.iter().flat_map(|(books, _)| books.wallets());
        let balances = sum(wallets.map(|(id, it)| (id, it.balance.0.into())));

        let mut changes = Vec::new();
        for event in shards.iter().flat_map(|(_, archive)| archive.read(1, usize::MAX)) {
            let Fact::Transfer { transfer, step, .. } = event.fact else { continue };
            changes.extend(step.changes(&transfer).flat_map(Change::signed));
        }
        prop_assert_eq!(&sum(changes), &balances);

        posted.retain(|transfer| {
            let (books, archive) = &shards[usize::from(ShardMap::first(2).shard_of(transfer.id.wallet))];
            books.outcome(&transfer.id, archive).unwrap().1 == Status::Completed
        });
        let (mut entries, mut issued) = (Vec::new(), 0);
        for posting in posted.iter().flat_map(Transfer::postings) {
            let amount = i128::from(posting.amount.0);
            for (account, by) in [(posting.from, -amount), (posting.to, amount)] {
                match account {
                    Account::Wallet(id) => entries.push((id, by)),
                    Account::Supply => issued -= by,
                }
            }
        }
        prop_assert_eq!(&sum(entries), &balances);
        prop_assert_eq!(issued, shards.iter().map(|(books, _)| books.cut().issued).sum::<i128>());
    }
}
