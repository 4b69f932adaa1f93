//! The books as a fixed number of pages of bytes: for snapshots, catching up and backups.
//!
//! Paging lets each of those do a little at a time. Checksums are the carrier's business.

use crate::{
    Books, Wallet, WalletId,
    books::Front,
    wallets::{BUCKETS, Wallets},
};

/// How many pages any books have.
pub const PAGES: usize = BUCKETS + 1;

/// Pages that are not those of any books.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a page of the books cannot be read")]
pub struct BadPage;

impl Books {
    /// The page with this number, which is below [`PAGES`].
    pub fn page(&self, number: usize) -> Vec<u8> {
        match number.checked_sub(1) {
            None => postcard::to_stdvec(&self.front),
            Some(bucket) => postcard::to_stdvec(self.wallets.bucket(bucket)),
        }
        .expect("the books can be encoded")
    }

    /// Every wallet, in no order.
    pub fn wallets(&self) -> impl Iterator<Item = (WalletId, &Wallet)> {
        (0..BUCKETS).flat_map(|bucket| self.wallets.bucket(bucket).iter())
    }
}

/// Puts books together from their pages, taken in order.
#[derive(Debug, Default)]
pub struct Binder {
    front: Front,
    wallets: Wallets,
    pages: usize,
}

impl Binder {
    /// The number of the page that it needs next. It has them all at [`PAGES`].
    pub fn next_page(&self) -> usize {
        self.pages
    }

    /// Takes the next page.
    pub fn add(&mut self, page: &[u8]) -> Result<(), BadPage> {
        if self.pages == 0 {
            self.front = postcard::from_bytes(page).map_err(|_| BadPage)?;
        } else {
            let bucket: Vec<(WalletId, Wallet)> =
                postcard::from_bytes(page).map_err(|_| BadPage)?;
            bucket.into_iter().for_each(|(id, wallet)| self.wallets.add(id, wallet));
        }
        self.pages += 1;
        Ok(())
    }

    /// The books, if the pages were all there.
    pub fn finish(self) -> Result<Books, BadPage> {
        let Self { front, wallets, pages } = self;
        let sound = pages == PAGES
            && usize::from(front.shard) < front.channels.len()
            && front.channels.len() <= usize::from(u16::MAX)
            && front.channels.iter().all(|each| each.outbox.len() as u64 <= each.sent.sequence);
        if sound { Ok(Books { wallets, front }) } else { Err(BadPage) }
    }
}
