//! Snapshots and checkpoints that go by the changes give what reading all wallets does.

use proptest::{collection::vec, prelude::*};
use tollgate_ledger::{
    Acceptance, Amount, Binder, Books, Kind, MemoryArchive, Op, PAGES, Transfer, WalletId,
};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn after_any_ops(steps in vec((0..16_u8, 1..12_u64, 1..12_u64), 0..200)) {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let mut layers: Vec<Vec<Vec<u8>>> = Vec::new();
        for (time, (step, one, other)) in (1..).zip(steps) {
            let [wallet, payee] = [one, other].map(|it| WalletId::new(it).unwrap());
            let post = |kind| {
                let id = format!("{wallet}:{time}").parse().unwrap();
                Op::Post(Transfer::new(id, kind, Amount(other)), Acceptance::Durable)
            };
            let op = match step {
                0 if one == 1 => Op::Open((1..300 * other).filter_map(|it| WalletId::new(time << 32 | it)).collect()),
                0 => Op::Begin(time, [7; 32], 1),
                1..=3 => Op::Open(vec![wallet]),
                4 => Op::Close(wallet),
                5 => Op::Freeze(wallet, other < 4),
                6..=8 => post(Kind::Issue),
                _ => post(Kind::Payment(payee)),
            };
            _ = books.apply(&op, 0, &mut archive);
            if other % 4 == 1 {
                let frozen = books.freeze_for_checkpoint();
                // Some are never summed.
                prop_assert!(one == 2 || frozen.cut_reading(0) == books.cut());
            }
            if other % 3 == 2 {
                match books.changed_pages() {
                    Some(pages) => layers.push(pages),
                    None => layers = vec![(0..PAGES).map(|it| books.page(it)).collect()],
                }
                books.note_snapshot([time; 3]);
            }
        }
        if let Some(pages) = books.changed_pages() {
            layers.push(pages);
            let mut binder = Binder::default();
            for (number, page) in layers[0].iter().enumerate() {
                binder.add_changed(page, layers[1..].iter().map(|it| &*it[number])).unwrap();
            }
            prop_assert!(binder.finish().unwrap() == books);
        }
    }
}
