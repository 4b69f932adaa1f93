//! Finds another of the owner's runs that has had a row with the same payee, amount and reference.
//!
//! The index has four places for such a row. Two are for any payer, which is enough to tell any run whether
//! another has had it. Two more are for each payer, for a token that may not read the first two. A run takes at most
//! one place for any payer, and is filed under each further payer that it has the row from.
//!
//! A token with many wallets cannot look under each. So from version 20, the payers that a row is filed under are
//! *listed* too. The list is short, or a file with thousands of like rows would take quadratic time.
//!
//! With a retention the index takes only dated IDs, and drops them by their dates. But a reader cannot know
//! the date of another run. So rows are filed under [`LASTING`] IDs, which stay for as long as their events do.
//! Those are forgotten oldest first, so a row that finds the first places taken must still outlast them. It takes
//! over the older of two more places for any payer, and the older of its payer's. The index finds an event by only
//! one ID, so a row has an event for each of its places.

use foldhash::HashMap;

use super::{Repeat, RunEntry, RunId, read_facts};
use crate::{
    Amount, Archive, Books, Key, Mark, Transfer, TransferId, VERSION_20, WalletId, WalletRange,
};

/// The date in the ID that a row is filed under, if that is a UUIDv7.
type Filing = Option<u64>;

/// The filing of a row without a retention.
const UNDATED: Filing = None;
/// The filing of a row under a retention, from version 20.
const LASTING: Filing = Some(0);
/// What tells the places for any payer apart. Only lasting rows have more than the first two.
const TAGS: [&str; 4] = ["", "/", "2", "3"];
/// The shortest [step](Books::likeness_step_ms).
const STEP_MS_MIN: u64 = 1 << 10;

/// Under how many of a token's wallets a row is looked for, if its like from a hidden payer may stand in the way.
const PAYERS_TRIED: usize = 64;
/// How many payers of one run the list of a row has. It has twice as many in all. So if it lacks a run's payer, it has
/// that many payers of runs other than the one that asks.
const PAYERS_LISTED: usize = 8;
/// Stands for a run whose name a token may not learn.
const HIDDEN_RUN: &str = "hidden";

/// A row in the index.
struct Filed {
    run: Key,
    payer: WalletId,
    /// The number of its event.
    event: u64,
}

/// Whether an index keeps this ID until its event is forgotten, although the horizon has passed its date.
pub(crate) fn is_lasting(mark: Mark, id: &TransferId) -> bool {
    matches!(mark, Mark::Run(_))
        && id.key.date_ms() == 0
        && id.key.as_uuid().is_some_and(|uuid| uuid[6] >> 4 == 7)
}

impl RunId {
    /// The places for a payment like this: the two for one `payer`, or else those for any.
    fn places(
        &self,
        payment: &Transfer,
        payer: Option<WalletId>,
        filing: Filing,
    ) -> impl Iterator<Item = TransferId> {
        let like = like(payment);
        let count = if filing == LASTING && payer.is_none() { TAGS.len() } else { 2 };
        TAGS.into_iter().take(count).map(move |tag| match payer {
            Some(payer) => self.hashed(filing, &(tag, like, payer)),
            None => self.hashed(filing, &(tag, like)),
        })
    }

    /// The places in the list of the payers of a payment like this.
    fn list(&self, payment: &Transfer, filing: Filing) -> impl Iterator<Item = TransferId> {
        (0..2 * PAYERS_LISTED).map(move |nth| self.hashed(filing, &("list", like(payment), nth)))
    }
}

fn like(payment: &Transfer) -> (Option<WalletId>, Amount, Option<&str>) {
    (payment.payee(), payment.amount, payment.reference().map(|it| it.as_str()))
}

impl Books {
    /// Another of the owner's runs that has had a row with this payee, amount and reference, from one of the
    /// `readable` payers if those are limited. To name any other would confirm a guess at its rows. But if so many
    /// hidden payers have had the row that a readable one may be missing from its list, that is given as a repeat.
    ///
    /// It adds the further payers that it has looked under to `payers_tried`.
    pub fn other_run_with(
        &self,
        (run, payment): (&RunId, &Transfer),
        readable: Option<&[WalletRange]>,
        archive: &dyn Archive,
        payers_tried: &mut usize,
    ) -> Option<Repeat> {
        let payer = payment.id.wallet;
        let is_other = |it: &Filed| it.run != run.name;
        let is_readable =
            |row: &Filed| readable.is_none_or(|it| it.iter().any(|it| it.contains(row.payer)));
        let other = |filing| {
            let read = |payer| {
                let places = run.places(payment, payer, filing);
                // Places are filled in order, but lasting ones are forgotten one by one.
                let rows = places.map(|id| self.row_at(run, &id, archive));
                rows.take_while(move |it| it.is_some() || filing == LASTING).flatten()
            };
            let mut rows = Vec::from_iter(read(None));
            if rows.is_empty() && filing != LASTING {
                return None;
            }
            rows.extend(read(Some(payer)));
            let mut is_crowded = false;
            let mut others = rows.iter().filter(|it| is_other(it)).peekable();
            if others.peek().is_some() && !others.any(is_readable) {
                let ranges = readable.into_iter().flatten();
                let wallets = ranges.flat_map(|it| it.first.get()..=it.last.get());
                let mut wallets = wallets.filter_map(WalletId::new);
                let mut payers = Vec::from_iter(wallets.by_ref().take(PAYERS_TRIED));
                if wallets.next().is_some() {
                    let list =
                        run.list(payment, filing).filter_map(|id| self.row_at(run, &id, archive));
                    let (seen, hidden): (Vec<_>, Vec<_>) = list.partition(is_readable);
                    is_crowded = hidden.len() >= PAYERS_LISTED;
                    payers.extend(seen.iter().map(|it| it.payer));
                    rows.extend(seen);
                    *payers_tried += 2 * PAYERS_LISTED;
                }
                *payers_tried += payers.len();
                rows.extend(payers.into_iter().flat_map(|it| read(Some(it))));
            }
            let others = rows.iter().filter(|it| is_other(it) && is_readable(it));
            let Some(first) = others.min_by_key(|it| it.event) else {
                let run = HIDDEN_RUN.parse().expect("it is a key");
                return is_crowded.then_some(Repeat { was_first: true, run });
            };
            // The other run need not have seen a row that this one has had from a third payer.
            let mut own =
                rows.iter().filter(|it| !is_other(it) && [payer, first.payer].contains(&it.payer));
            let was_first = own.all(|it| first.event < it.event);
            Some(Repeat { was_first, run: first.run.clone() })
        };
        let lasting = (self.horizon().at_ms() > 0).then_some(LASTING);
        let filings = self.likeness_dates().map(Some).chain([UNDATED]).chain(lasting);
        filings.filter_map(other).min_by_key(|it| !it.was_first)
    }

    /// Claims the IDs that a new row is to be found by. It gets none if the index has its like from this run and this
    /// payer, or no place.
    pub(super) fn file_row(
        &self,
        run: &RunId,
        payment: &Transfer,
        archive: &dyn Archive,
        claimed: &mut HashMap<TransferId, Key>,
    ) -> Vec<TransferId> {
        let Some(filing) = self.filing() else { return Vec::new() };
        let payer = payment.id.wallet;
        let [mut of_any, mut of_payer] = [Vec::new(), Vec::new()];
        for (only, places) in [(None, &mut of_any), (Some(payer), &mut of_payer)] {
            for id in run.places(payment, only, filing) {
                let claimant = claimed.get(&id);
                let row = claimant.is_none().then(|| self.row_at(run, &id, archive)).flatten();
                let is_free = claimant.is_none() && row.is_none();
                if claimant.or(row.as_ref().map(|it| &it.run)) == Some(&run.name) {
                    // A claim does not tell its payer, and to file a row twice does no harm.
                    if only.or(row.map(|it| it.payer)) == Some(payer) {
                        return Vec::new();
                    }
                    places.clear();
                    break;
                } else if is_free && filing != LASTING {
                    let listed = only.and_then(|_| self.list_payer(run, payment, archive, claimed));
                    return claim(run, [id].into_iter().chain(listed), claimed);
                }
                places.push(Place { id, is_free, event: row.map(|it| it.event) });
            }
        }
        let chosen = (filing == LASTING).then(|| lasting_places(&of_any, &of_payer));
        let mut ids = Vec::from_iter(chosen.into_iter().flatten().map(|it| it.id.clone()));
        if of_payer.iter().any(|it| ids.contains(&it.id)) {
            ids.extend(self.list_payer(run, payment, archive, claimed));
        }
        claim(run, ids.into_iter(), claimed)
    }

    /// The place in its list for the payer of a row that is filed under that payer, if it needs one and gets one.
    ///
    /// A lasting row takes over its payer's place, or the oldest if there is no room. So whatever has pushed a row out
    /// of the list outlasts it.
    fn list_payer(
        &self,
        run: &RunId,
        payment: &Transfer,
        archive: &dyn Archive,
        claimed: &HashMap<TransferId, Key>,
    ) -> Option<TransferId> {
        let filing = self.filing().filter(|_| self.version() >= VERSION_20)?;
        let (mut free, mut taken, mut own) = (None, Vec::new(), 0);
        for id in run.list(payment, filing) {
            if let Some(claimant) = claimed.get(&id) {
                own += usize::from(*claimant == run.name);
            } else if let Some(row) = self.row_at(run, &id, archive) {
                own += usize::from(row.run == run.name);
                taken.push((row, id));
            } else {
                free.get_or_insert(id);
                if filing != LASTING {
                    break;
                }
            }
        }
        let is_same = |row: &Filed| row.payer == payment.id.wallet;
        if own >= PAYERS_LISTED {
            free = None;
            taken.retain(|(row, _)| row.run == run.name);
        }
        free.take_if(|_| taken.iter().any(|(row, _)| is_same(row)));
        let replaced = taken.into_iter().min_by_key(|(row, _)| (!is_same(row), row.event));
        free.or(replaced.filter(|_| filing == LASTING).map(|(_, id)| id))
    }

    /// How a new row is filed, if it can be.
    fn filing(&self) -> Option<Filing> {
        let Some(step) = self.likeness_step_ms() else { return Some(UNDATED) };
        if self.version() >= VERSION_20 {
            return Some(LASTING);
        }
        let date_ms = self.clock_ms() / step * step;
        (date_ms >= self.horizon().at_ms()).then_some(Some(date_ms))
    }

    /// The row that the index finds by `id`, among the rows of this run's owner.
    fn row_at(&self, run: &RunId, id: &TransferId, archive: &dyn Archive) -> Option<Filed> {
        let event = self.find(run.mark(), id, archive)?;
        let fact = read_facts(event, 1, archive).next()?;
        let RunEntry::Row(row) = fact.entry else { return None };
        Some(Filed { run: fact.run.name, payer: row.payment.id.wallet, event })
    }

    /// Every date that version 19 may have filed a row under, whatever the retention was then. It was within
    /// four steps of the horizon, which has only risen since.
    fn likeness_dates(&self) -> impl Iterator<Item = u64> {
        let (at_ms, now_ms) = (self.horizon().at_ms(), self.clock_ms());
        let longest = self.likeness_step_ms().unwrap_or(0);
        let steps = (STEP_MS_MIN.ilog2()..u64::BITS)
            .map(|bits| 1 << bits)
            .take_while(move |&it| it <= longest);
        steps.flat_map(move |step| {
            let first = at_ms.div_ceil(step);
            // The next step has the even multiples.
            let multiples = (first..first + 4).filter(move |it| step == longest || it % 2 == 1);
            multiples.map(move |it| it * step).filter(move |&it| it <= now_ms)
        })
    }

    /// With a retention, version 19 files rows under the time rounded down to this step.
    fn likeness_step_ms(&self) -> Option<u64> {
        let at_ms = Some(self.horizon().at_ms()).filter(|&it| it > 0)?;
        Some(1 << (self.clock_ms().saturating_sub(at_ms) / 2).max(STEP_MS_MIN).ilog2())
    }
}

fn claim(
    run: &RunId,
    ids: impl Iterator<Item = TransferId>,
    claimed: &mut HashMap<TransferId, Key>,
) -> Vec<TransferId> {
    ids.inspect(|id| _ = claimed.insert(id.clone(), run.name.clone())).collect()
}

/// One of the places for a row.
struct Place {
    id: TransferId,
    is_free: bool,
    /// That of its row. A place that is not free and has none is claimed by a record that has not committed.
    event: Option<u64>,
}

/// One of the first two places `of_any` payer if that is free. Otherwise the older of each later pair.
fn lasting_places<'a>(of_any: &'a [Place], of_payer: &'a [Place]) -> Vec<&'a Place> {
    let (first, later) = of_any.split_at(of_any.len().min(2));
    if let Some(free) = first.iter().find(|it| it.is_free) {
        return vec![free];
    }
    let unclaimed = [later, of_payer]
        .into_iter()
        .map(|it| it.iter().filter(|it| it.is_free || it.event.is_some()));
    unclaimed.filter_map(|pair| pair.min_by_key(|it| it.event)).collect()
}
