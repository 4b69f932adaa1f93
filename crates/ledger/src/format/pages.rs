//! The books as a fixed number of pages of bytes: for snapshots, catching up and backups.
//!
//! Paging lets each of those do a little at a time. Checksums are the carrier's business.
//!
//! A page travels in one frame, so whatever clients can make large is spread evenly. The first page
//! has what is small. Each of the others has one bucket of wallets, followed by an equal share of
//! every channel's receipts.

use crate::{
    Books, Escrowed, ShardId, Wallet, WalletId,
    books::Front,
    terms::Terms,
    wallets::{BUCKETS, Wallets},
};

/// How many pages any books have.
pub const PAGES: usize = BUCKETS + 1;
/// No shared chain has this number. On the first page, the starts of terms and the lineages follow it.
const END_OF_CHAINS: u16 = u16::MAX;

/// Pages that are not those of any books.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a page of the books cannot be read")]
pub struct BadPage;

impl Books {
    /// The page with this number, which is below [`PAGES`].
    pub fn page(&self, number: usize) -> Vec<u8> {
        let mut page = Vec::new();
        match number.checked_sub(1) {
            None => {
                crate::encode(&self.front, &mut page);
                self.front.shared_chains.iter().for_each(|it| crate::encode(&it, &mut page));
                // Books from a backup of format 6 have none, and must keep the digest that it lists.
                let Front { term_starts, lineages, terms, .. } = &self.front;
                if !term_starts.is_empty() || !lineages.is_empty() {
                    crate::encode(&(END_OF_CHAINS, term_starts, lineages), &mut page);
                }
                // Likewise, those of format 7 have no tree of terms.
                if *terms != Terms::default() {
                    crate::encode(terms, &mut page);
                }
            }
            Some(bucket) => {
                crate::encode(self.wallets.bucket(bucket), &mut page);
                self.encode_receipts(bucket, &mut page);
            }
        }
        page
    }

    /// Appends the receipts that share a page with this bucket, each behind the number of its peer.
    pub(crate) fn encode_receipts(&self, bucket: usize, page: &mut Vec<u8>) {
        for (peer, channel) in (0..self.shards()).zip(&self.front.channels) {
            let [start, end] = [bucket, bucket + 1].map(|it| channel.outbox.len() * it / BUCKETS);
            channel.outbox.range(start..end).for_each(|it| crate::encode(&(peer, it), page));
        }
    }

    /// Every wallet, in no order.
    pub fn wallets(&self) -> impl Iterator<Item = (WalletId, &Wallet)> {
        self.wallets.iter()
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
        if self.pages == 0 { self.add_front(page) } else { self.add_bucket(page) }?;
        self.pages += 1;
        Ok(())
    }

    fn add_front(&mut self, page: &[u8]) -> Result<(), BadPage> {
        let mut rest;
        (self.front, rest) = postcard::take_from_bytes(page).map_err(|_| BadPage)?;
        while !rest.is_empty() {
            let (chain, newest);
            (chain, rest) = postcard::take_from_bytes(rest).map_err(|_| BadPage)?;
            if chain == END_OF_CHAINS {
                ((self.front.term_starts, self.front.lineages), rest) =
                    postcard::take_from_bytes(rest).map_err(|_| BadPage)?;
                if !rest.is_empty() {
                    self.front.terms = postcard::from_bytes(rest).map_err(|_| BadPage)?;
                }
                break;
            }
            (newest, rest) = postcard::take_from_bytes(rest).map_err(|_| BadPage)?;
            self.front.shared_chains.insert(chain, newest);
        }
        if let Some(secret) = &self.front.secret {
            self.wallets = self.wallets.keyed_by(secret);
        }
        Ok(())
    }

    fn add_bucket(&mut self, page: &[u8]) -> Result<(), BadPage> {
        let (bucket, mut rest): (Vec<(WalletId, Wallet)>, _) =
            postcard::take_from_bytes(page).map_err(|_| BadPage)?;
        self.wallets.add_bucket(self.pages - 1, bucket);
        while !rest.is_empty() {
            let (peer, escrowed): (ShardId, Escrowed);
            ((peer, escrowed), rest) = postcard::take_from_bytes(rest).map_err(|_| BadPage)?;
            let channel = self.front.channels.get_mut(usize::from(peer)).ok_or(BadPage)?;
            channel.outbox.push_back(escrowed);
        }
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
