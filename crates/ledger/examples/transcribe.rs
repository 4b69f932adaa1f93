//! Applies the `entry` lines of a transcript to empty books, and prints the transcript of this
//! version: each entry with the events, pages and digest that it leads to. See `CONTRIBUTING.md`.

use tollgate_ledger::{Archive, Batch, Books, MemoryArchive, PAGES};

fn main() {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    let mut pages = vec![vec![0]; PAGES];
    for line in std::io::stdin().lines().map(Result::unwrap) {
        let Some(entry) = line.strip_prefix("entry ") else { continue };
        let batch = Batch::decode(&hex::decode(entry).unwrap()).unwrap();
        println!("entry {}", hex::encode(batch.encode()));
        let first = books.last_event() + 1;
        batch.ops.iter().for_each(|op| books.apply(op, batch.at_ms, &mut archive).unwrap());
        for event in archive.read(first, usize::MAX) {
            println!("event {}", hex::encode(postcard::to_stdvec(&event).unwrap()));
        }
        for (number, page) in pages.iter_mut().enumerate() {
            if std::mem::replace(page, books.page(number)) != *page {
                println!("{number} {}", hex::encode(page));
            }
        }
        println!("digest {}", hex::encode(postcard::to_stdvec(&books.cut().digest).unwrap()));
    }
}
