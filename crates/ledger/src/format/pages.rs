//! The books as a fixed number of pages of bytes: for snapshots, catching up and backups.
//!
//! Paging lets each of those do a little at a time. Checksums are the carrier's business.
//!
//! A page travels in one frame, so whatever clients can make large is spread evenly. The first page
//! has the version of them all, and what is small. Each of the others has one bucket of wallets, and an
//! equal share of every channel's receipts, of the holds and of the frozen wallets.
//! All are made of [sections](super::sections).

use std::iter;

use serde::{Deserialize, Serialize};

use super::{
    Digest, columns, released,
    sections::{Reader, Writer},
};
use crate::{
    Books, Escrowed, Footprint, Hold, ShardId, Wallet, WalletId,
    books::Front,
    bounds::Bounded,
    kept::Unnamed,
    restraints::Counted,
    restraints::Restraints,
    sums::WalletSums,
    wallets::{BUCKETS, Wallets},
};

/// How many pages any books have.
pub const PAGES: usize = BUCKETS + 1;

/// The version of the pages and of the [`Digest`]. A new section does not change it.
pub(super) const VERSION: u8 = 2;
/// Comes before the version. Version 1 has neither, and would mean by these bytes a cluster of no shards.
const VERSIONED: [u8; 2] = [0, 0];

mod tag {
    use crate::format::sections::Tag;

    // On the first page.
    pub const COUNTERS: Tag = 1;
    pub const CHANNELS: Tag = 2;
    pub const HORIZON: Tag = 3;
    pub const SECRET: Tag = 4;
    pub const GRANTS: Tag = 5;
    pub const OVERRIDES: Tag = 6;
    pub const SHARED_CHAINS: Tag = 7;
    pub const TERM_STARTS: Tag = 8;
    pub const LINEAGES: Tag = 9;
    pub const TERMS: Tag = 10;
    pub const ASSETS: Tag = 11;
    pub const SETBACKS: Tag = 12;
    pub const HORIZON_TIMES: Tag = 13;
    pub const UNNAMED_IDS: Tag = 14;
    pub const RECORDED_BY: Tag = 15;
    pub const UNCOUNTED_FREEZES: Tag = 19;
    pub const UNCOUNTED_CLOSINGS: Tag = 20;
    pub const UNCOUNTED_REFUNDS: Tag = 24;
    pub const KNOWN_RETURNS: Tag = 27;
    pub const DOUBTS: Tag = 28;
    pub const STAGE: Tag = 30;
    pub const LAST_EVENT_OF_19: Tag = 31;
    pub const ANCESTORS: Tag = 33;
    pub const RESHARDING: Tag = 35;
    pub const FILE_SETTINGS: Tag = 41;
    pub const STORE: Tag = 45;
    pub const STORE_LAG: Tag = 46;
    pub const SHELF: Tag = 47;
    pub const CLOSED_SHELVES: Tag = 48;
    pub const INHERITED_ASSETS: Tag = 54;
    pub const REQUESTER: Tag = 21;
    pub const ADMIN_ACTS: Tag = 22;
    pub const TOKEN_LIMITS: Tag = 23;

    // On the others.
    /// It is only read.
    pub const WALLET_ROWS: Tag = 64;
    pub const RECEIPTS: Tag = 65;
    pub const HOLDS: Tag = 66;
    pub const FROZEN: Tag = 67;
    pub const WALLET_COLUMNS: Tag = 68;
    pub const FREEZE_VERSIONS: Tag = 69;
    pub const CLOSE_VERSIONS: Tag = 70;
    pub const BOUNDS: Tag = 71;
}

/// Why pages are not those of any books that this program knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPage {
    #[error("a page of the books is malformed")]
    Malformed,
    #[error("the books have version {0}, and this program reads versions up to {VERSION}")]
    UnknownVersion(u8),
    #[error("the books have a section {0}, which this program does not know")]
    UnknownSection(u16),
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct StoredCounters {
    shard: u16,
    issued: i128,
    last_event: u64,
    clock_ms: u64,
    checkpoint: u64,
    term: u64,
}

/// What one of the later pages holds.
#[derive(Default)]
pub(super) struct Share {
    pub wallets: Vec<(WalletId, Wallet)>,
    /// Each with its peer.
    pub receipts: Vec<(ShardId, Escrowed)>,
    pub holds: Vec<Hold>,
    pub frozen: Vec<WalletId>,
    pub counts: [Vec<(WalletId, u64)>; Counted::ALL.len()],
    pub bounded: Vec<(WalletId, Bounded)>,
}

impl Books {
    /// The page with this number, which is below [`PAGES`].
    pub fn page(&self, number: usize) -> Vec<u8> {
        let Some(bucket) = number.checked_sub(1) else { return write_front(&self.front) };
        // The order of the table differs from one process to the next.
        self.page_with(bucket, &self.wallets.sorted_bucket(bucket))
    }

    /// All the pages, but without the wallets that are as they were in the [last snapshot](Self::changed_since).
    pub fn changed_pages(&self) -> Option<Vec<Vec<u8>>> {
        self.each_changed_page().map(Vec::from_iter)
    }

    /// Encodes the [changed pages](Self::changed_pages) one at a time.
    pub fn each_changed_page(&self) -> Option<impl Iterator<Item = Vec<u8>>> {
        let buckets = self.wallets.changes(self.wallets.journal.unsaved.as_ref()?);
        let shares = buckets.enumerate().map(|(bucket, changes)| {
            self.page_with(bucket, &Vec::from_iter(changes.map(|(note, now)| (note.0, now))))
        });
        Some([self.page(0)].into_iter().chain(shares))
    }

    fn page_with(&self, bucket: usize, wallets: &[(WalletId, &Wallet)]) -> Vec<u8> {
        let mut page = self.beside_wallets(bucket);
        page.put_bytes(tag::WALLET_COLUMNS, columns::pack(wallets));
        page.finish(&[])
    }

    /// All sections of a bucket's page but its wallets. The digest covers whatever is added here.
    pub(super) fn beside_wallets(&self, bucket: usize) -> Writer {
        let mut page = Writer::default();
        page.put_each(tag::RECEIPTS, self.receipts_beside(bucket));
        page.put_each(tag::HOLDS, self.restraints.holds_beside(bucket));
        page.put_each(tag::FROZEN, self.restraints.frozen_beside(bucket));
        let counts = |what| self.restraints.counts_beside(what, bucket);
        page.put_each(tag::FREEZE_VERSIONS, counts(Counted::Freezes));
        page.put_each(tag::CLOSE_VERSIONS, counts(Counted::RefusedClosings));
        page.put_each(tag::BOUNDS, self.restraints.bounded_beside(bucket));
        page
    }

    /// The receipts that share a page with this bucket, each with its peer.
    pub(super) fn receipts_beside(
        &self,
        bucket: usize,
    ) -> impl Iterator<Item = (ShardId, &Escrowed)> {
        (0..self.shards()).zip(&self.front.channels).flat_map(move |(peer, channel)| {
            let [start, end] = [bucket, bucket + 1].map(|it| channel.outbox.len() * it / BUCKETS);
            channel.outbox.range(start..end).map(move |it| (peer, it))
        })
    }
}

/// It takes the front apart, so that a new field cannot be left out of snapshots unnoticed.
pub(super) fn write_front(front: &Front) -> Vec<u8> {
    let &Front {
        shard,
        issued,
        last_event,
        clock_ms,
        checkpoint,
        term,
        ref channels,
        ref horizon,
        ref secret,
        ref grants,
        ref token_limits,
        ref requester,
        ref admin_acts,
        ref overrides,
        ref file_settings,
        ref store,
        ref store_lags_from_ms,
        ref stage,
        ref shared_chains,
        ref term_starts,
        ref lineages,
        ref recorded_by,
        ref terms,
        ref assets,
        ref setbacks,
        ref doubts,
        ref has_uncounted_freezes,
        ref has_uncounted_closings,
        ref last_event_of_19,
        ref ancestors,
        ref has_uncounted_refunds,
        ref known_returns,
        ref resharding,
    } = front;
    let mut page = Writer::default();
    page.put(
        tag::COUNTERS,
        &StoredCounters { shard, issued, last_event, clock_ms, checkpoint, term },
    );
    page.put(tag::CHANNELS, channels);
    page.put(tag::HORIZON, horizon);
    page.put(tag::HORIZON_TIMES, &(horizon.paced_ms, horizon.skewed_until_ms));
    let Unnamed { now, next, is_odd } = horizon.unnamed.clone();
    page.put(tag::UNNAMED_IDS, &(now, next, is_odd));
    page.put(tag::SECRET, secret);
    page.put(tag::GRANTS, grants);
    page.put(tag::TOKEN_LIMITS, token_limits);
    page.put(tag::REQUESTER, requester);
    page.put(tag::ADMIN_ACTS, admin_acts);
    page.put(tag::OVERRIDES, overrides);
    page.put(tag::FILE_SETTINGS, file_settings);
    page.put(tag::STORE, store);
    page.put(tag::STORE_LAG, store_lags_from_ms);
    page.put(tag::SHELF, &horizon.shelf);
    page.put(tag::CLOSED_SHELVES, &horizon.closed_shelves);
    page.put(tag::STAGE, stage);
    page.put(tag::SHARED_CHAINS, shared_chains);
    page.put(tag::TERM_STARTS, term_starts);
    page.put(tag::LINEAGES, lineages);
    page.put(tag::RECORDED_BY, recorded_by);
    page.put(tag::TERMS, terms);
    page.put(tag::ASSETS, assets);
    page.put(tag::INHERITED_ASSETS, &assets.inherited);
    page.put(tag::SETBACKS, setbacks);
    page.put(tag::DOUBTS, doubts);
    page.put(tag::UNCOUNTED_FREEZES, has_uncounted_freezes);
    page.put(tag::UNCOUNTED_CLOSINGS, has_uncounted_closings);
    page.put(tag::LAST_EVENT_OF_19, last_event_of_19);
    page.put(tag::ANCESTORS, ancestors);
    page.put(tag::UNCOUNTED_REFUNDS, has_uncounted_refunds);
    page.put(tag::KNOWN_RETURNS, known_returns);
    page.put(tag::RESHARDING, resharding);
    page.finish(&[&VERSIONED[..], &[VERSION]].concat())
}

fn read_front(sections: &[u8]) -> Result<Front, BadPage> {
    let mut page = Reader::new(sections)?;
    let StoredCounters { shard, issued, last_event, clock_ms, checkpoint, term } =
        page.take(tag::COUNTERS)?;
    let (paced_ms, skewed_until_ms) = page.take(tag::HORIZON_TIMES)?;
    let (now, next, is_odd) = page.take(tag::UNNAMED_IDS)?;
    let (unnamed, shelf) = (Unnamed { now, next, is_odd }, page.take(tag::SHELF)?);
    let front = Front {
        shard,
        issued,
        last_event,
        clock_ms,
        checkpoint,
        term,
        channels: page.take(tag::CHANNELS)?,
        horizon: crate::Horizon {
            paced_ms,
            skewed_until_ms,
            unnamed,
            shelf,
            closed_shelves: page.take(tag::CLOSED_SHELVES)?,
            ..page.take(tag::HORIZON)?
        },
        secret: page.take(tag::SECRET)?,
        grants: page.take(tag::GRANTS)?,
        token_limits: page.take(tag::TOKEN_LIMITS)?,
        requester: page.take(tag::REQUESTER)?,
        admin_acts: page.take(tag::ADMIN_ACTS)?,
        overrides: page.take(tag::OVERRIDES)?,
        file_settings: page.take(tag::FILE_SETTINGS)?,
        store: page.take(tag::STORE)?,
        store_lags_from_ms: page.take(tag::STORE_LAG)?,
        stage: page.take(tag::STAGE)?,
        shared_chains: page.take(tag::SHARED_CHAINS)?,
        term_starts: page.take(tag::TERM_STARTS)?,
        lineages: page.take(tag::LINEAGES)?,
        recorded_by: page.take(tag::RECORDED_BY)?,
        terms: page.take(tag::TERMS)?,
        assets: crate::asset::Assets {
            inherited: page.take(tag::INHERITED_ASSETS)?,
            ..page.take(tag::ASSETS)?
        },
        setbacks: page.take(tag::SETBACKS)?,
        doubts: page.take(tag::DOUBTS)?,
        has_uncounted_freezes: page.take(tag::UNCOUNTED_FREEZES)?,
        has_uncounted_closings: page.take(tag::UNCOUNTED_CLOSINGS)?,
        last_event_of_19: page.take(tag::LAST_EVENT_OF_19)?,
        ancestors: page.take(tag::ANCESTORS)?,
        has_uncounted_refunds: page.take(tag::UNCOUNTED_REFUNDS)?,
        known_returns: page.take(tag::KNOWN_RETURNS)?,
        resharding: page.take(tag::RESHARDING)?,
    };
    page.finish().map(|()| front)
}

fn read_share(sections: &[u8]) -> Result<Share, BadPage> {
    let mut page = Reader::new(sections)?;
    let share = Share {
        wallets: page
            .remove(tag::WALLET_COLUMNS)
            .map_or_else(|| page.take(tag::WALLET_ROWS), columns::unpack)?,
        receipts: page.take_each(tag::RECEIPTS)?,
        holds: page.take_each(tag::HOLDS)?,
        frozen: page.take_each(tag::FROZEN)?,
        counts: [page.take_each(tag::FREEZE_VERSIONS)?, page.take_each(tag::CLOSE_VERSIONS)?],
        bounded: page.take_each(tag::BOUNDS)?,
    };
    page.finish().map(|()| share)
}

/// Puts books together from their pages, taken in order. They may be of this release or an earlier one.
#[derive(Debug, Default)]
pub struct Binder {
    front: Front,
    wallets: Wallets,
    restraints: Restraints,
    pages: usize,
    /// The size of all those but the first.
    share_bytes: u64,
    /// Set if the pages are of version 1.
    released: Option<released::Version1>,
}

impl Binder {
    /// The number of the page that it needs next. It has them all at [`PAGES`].
    pub fn next_page(&self) -> usize {
        self.pages
    }

    /// About how large the books are, once enough pages have come to tell.
    pub fn expected_footprint(&self) -> Option<Footprint> {
        let buckets = self.pages.checked_sub(1).filter(|&it| it >= BUCKETS / 16)?;
        let whole = |part: u64| part * BUCKETS as u64 / buckets as u64;
        let wallets = self.wallets.len() as u64;
        Some(Footprint {
            size_in_wallets: whole(wallets + self.restraints.size_in_wallets()),
            wallets: whole(wallets),
            page_bytes: whole(self.share_bytes),
        })
    }

    /// Takes the next page.
    pub fn add(&mut self, page: &[u8]) -> Result<(), BadPage> {
        self.add_changed(page, iter::empty())
    }

    /// The same, with the [changed pages](Books::changed_pages) of that number, oldest first.
    pub fn add_changed<'a>(
        &mut self,
        page: &'a [u8],
        changes: impl Iterator<Item = &'a [u8]>,
    ) -> Result<(), BadPage> {
        match self.pages {
            0 => self.add_front(changes.last().unwrap_or(page))?,
            _ => self.add_share(page, changes)?,
        }
        self.pages += 1;
        Ok(())
    }

    fn add_front(&mut self, page: &[u8]) -> Result<(), BadPage> {
        (self.front, self.released) = match page.strip_prefix(&VERSIONED) {
            Some([VERSION, sections @ ..]) => (read_front(sections)?, None),
            Some([version, ..]) => return Err(BadPage::UnknownVersion(*version)),
            Some([]) => return Err(BadPage::Malformed),
            None => (released::read_front(page)?, Some(released::Version1::new(page))),
        };
        if let Some(secret) = &self.front.secret {
            self.wallets = self.wallets.keyed_by(secret);
            self.restraints = self.restraints.keyed_by(secret);
        }
        Ok(())
    }

    fn add_share<'a>(
        &mut self,
        page: &[u8],
        changes: impl Iterator<Item = &'a [u8]>,
    ) -> Result<(), BadPage> {
        let read = if self.released.is_some() { released::read_share } else { read_share };
        let mut share = read(page)?;
        self.share_bytes += page.len() as u64;
        self.wallets.add_bucket(self.pages - 1, &share.wallets);
        for page in changes {
            share = read_share(page)?;
            share.wallets.iter().for_each(|&(id, wallet)| self.wallets.put(id, wallet));
        }
        let Share { wallets: _, receipts, holds, frozen, counts, bounded } = share;
        bounded.into_iter().for_each(|(id, entry)| self.restraints.set_bounded(id, entry));
        holds.into_iter().for_each(|hold| self.restraints.insert(hold));
        frozen.into_iter().for_each(|id| self.restraints.set_frozen(id, true));
        for (what, counts) in Counted::ALL.into_iter().zip(counts) {
            counts.into_iter().for_each(|(id, count)| self.restraints.set_count(what, id, count));
        }
        for (peer, escrowed) in receipts {
            let channel = self.front.channels.get_mut(usize::from(peer));
            channel.ok_or(BadPage::Malformed)?.outbox.push_back(escrowed);
        }
        Ok(())
    }

    /// The books, if the pages were all there.
    pub fn finish(self) -> Result<Books, BadPage> {
        let Self { front, wallets, restraints, pages, share_bytes: _, released: _ } = self;
        let sound = pages == PAGES
            && usize::from(front.shard) < front.channels.len()
            && front.channels.len() <= usize::from(u16::MAX)
            && front.channels.iter().all(|each| each.outbox.len() as u64 <= each.sent.sequence);
        let mut books = Books { wallets, restraints, front };
        if sound && books.mark_restrained() { Ok(books) } else { Err(BadPage::Malformed) }
    }

    /// The same, with the digest that the release which wrote the pages gives to those books.
    pub fn finish_with_digest(mut self) -> Result<(Books, Digest), BadPage> {
        let (released, books) = (self.released.take(), self.finish()?);
        let sums = WalletSums::of(&books.wallets);
        let digest = released.map_or_else(|| books.digest(&sums), |it| it.digest(&books, &sums));
        Ok((books, digest))
    }
}
