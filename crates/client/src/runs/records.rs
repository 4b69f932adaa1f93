//! Reads and writes the ledger's record of a run.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, stream};
use indexmap::IndexMap;
use tollgate_ledger::{
    RUN_PAGE_ROWS, Repeat, RunId, RunRecord, RunRow, RunSlot, Tier, Transfer, TransferId,
    VERSION_19, VERSION_20, WalletId,
};
use tollgate_wire::{Refusal, Reply, Request, RunAction, RunRequest, clock};

use super::{
    plan::gist,
    requests::{Requests, invalid, refused, unless_hidden, without_effect},
    turns::Turns,
};
use crate::{Client, Error};

/// So many take 4 MiB of a leader's budget.
const PAGES_AT_ONCE: usize = 128;
const LOOKUPS_AT_ONCE: usize = 256;
/// A paid attempt that is further beyond the recorded one is recovered as a row of its own.
const ATTEMPTS_UNRECORDED_MAX: u32 = 8;
/// How often a revision's age is asked for, if the answers are too slow to settle it.
const AGE_TRIES: usize = 8;
/// How long a call that is not held up may take to read its rows and the run's.
const PROMPT: Duration = Duration::from_secs(5);
const PROMPT_PER_ROW: Duration = Duration::from_micros(50);

/// The draft that no revision names, and that has the [filed](Recorded::filed) rows. All others are random or hashes.
const FILED_DRAFT: u64 = 0;

/// A run, as far as it has been read.
pub struct Recorded<'a> {
    requests: Requests<'a>,
    id: &'a RunId,
    /// Whether it is read and written for a recovery, during which nothing else may be.
    is_for_recovery: bool,
    /// It is 0 until the run is first recorded.
    pub revision: u32,
    /// By their [first IDs](first_id), without the withdrawn ones unless it is read for a recovery.
    pub rows: IndexMap<TransferId, RunRow>,
    /// Those of the withdrawn rows too.
    pub payers: HashSet<WalletId>,
    pub turns: Turns,
    /// The rows that a program has paid, as calls have found which then stopped without a revision.
    pub filed: IndexMap<TransferId, RunRow>,
    filed_pages: u32,
    /// For how many the observer has made room.
    room: usize,
}

/// Rows whose pages are stored, and which take effect once a revision names them.
pub struct Draft {
    number: u64,
    rows: Vec<RunRow>,
}

/// What identifies a row from revision to revision.
pub fn first_id(row: &RunRow) -> TransferId {
    TransferId { wallet: row.payment.id.wallet, key: row.first_key.clone() }
}

impl<'a> Recorded<'a> {
    pub fn new(requests: Requests<'a>, id: &'a RunId) -> Self {
        let (rows, payers, turns, filed, filed_pages) = Default::default();
        Self {
            requests,
            id,
            is_for_recovery: false,
            revision: 0,
            rows,
            payers,
            turns,
            filed,
            filed_pages,
            room: 0,
        }
    }

    /// A server of an earlier release would hang up on a request about a run.
    pub async fn check_version(&self) -> Result<(), Error> {
        let shard = self.id.shard(self.requests.client.shard_map());
        if self.requests.version(shard).await? >= VERSION_19 {
            return Ok(());
        }
        Err(invalid(
            "the ledger records runs from version 19. Finish the upgrade with `tollgate upgrade \
             finalize`, or pay this with the command of the release before"
                .into(),
        ))
    }

    /// Whether it has a revision, or the token is not told.
    pub async fn may_exist(&self) -> Result<bool, Error> {
        match self.read(RunSlot::Revision(1)).await {
            Err(it) if matches!(it.refusal(), Some(Refusal::OutOfRange(_))) => Ok(true),
            found => Ok(found?.is_some()),
        }
    }

    /// Reads the revisions that it lacks. Says whether there were any.
    pub async fn catch_up(&mut self) -> Result<bool, Error> {
        let before = self.revision;
        while let Some(RunRecord::Revision { draft, pages, .. }) =
            self.read(RunSlot::Revision(self.revision + 1)).await?
        {
            for first in (0..pages).step_by(PAGES_AT_ONCE) {
                self.read_pages(
                    draft,
                    first..pages.min(first.saturating_add(PAGES_AT_ONCE as u32)),
                )
                .await?;
            }
            self.turns.end_revision(draft);
            self.revision += 1;
        }
        Ok(self.revision > before)
    }

    /// Whether the latest revision may have been recorded after `time`, by a call with so many `rows`.
    ///
    /// Only spans of monotonic time are compared, so no machine's date matters. A server of version 19 cannot
    /// tell, and then only a call that has not been held up is believed.
    pub async fn is_revised_since(&self, time: Instant, rows: usize) -> Result<bool, Error> {
        let shard = self.id.shard(self.requests.client.shard_map());
        if self.revision == 0 {
            return Ok(false);
        } else if self.requests.version_status(shard).await?.speaks.newest < VERSION_20 {
            let rows = u32::try_from(rows + self.rows.len()).unwrap_or(u32::MAX);
            return Ok(clock::now() - time > PROMPT + PROMPT_PER_ROW * rows);
        }
        for _ in 0..AGE_TRIES {
            let asked_at = clock::now();
            let reply = self.ask(RunAction::ReadAge(RunSlot::Revision(self.revision))).await;
            let Reply::Age(ms) = reply.map_err(without_effect)? else {
                return Err(Error::wrong_reply());
            };
            let age = Duration::from_millis(ms);
            if age >= clock::now() - time {
                return Ok(false);
            } else if age + Duration::from_millis(1) < asked_at - time {
                break;
            }
        }
        Ok(true)
    }

    /// A retried row replaces its earlier attempt, so the memory grows with the rows, and not with the revisions.
    async fn read_pages(&mut self, draft: u64, numbers: Range<u32>) -> Result<(), Error> {
        self.make_room(self.rows.len() + numbers.len() * RUN_PAGE_ROWS)?;
        let this = &*self;
        let read = |number| async move {
            let lost = || invalid(format!("a recovery has left out rows of run {}", this.id));
            Ok((number, this.read(RunSlot::Page { draft, number }).await?.ok_or_else(lost)?))
        };
        let mut pages = self.requests.each(("reading", PAGES_AT_ONCE), numbers, read).await?;
        pages.sort_unstable_by_key(|(number, _)| *number);
        self.apply(pages.iter().flat_map(|(_, page)| page.rows()).cloned());
        self.requests.observer.check_size(self.rows.len()).map_err(refused)
    }

    /// For so many `rows`, beside the filed ones.
    fn make_room(&mut self, rows: usize) -> Result<(), Error> {
        let needed = rows + self.filed.len();
        self.requests.observer.make_room(needed.saturating_sub(self.room)).map_err(refused)?;
        self.room = self.room.max(needed);
        Ok(())
    }

    /// Every attempt of a withdrawn row has failed for good, so one that comes back finds its next key by itself.
    fn apply(&mut self, changes: impl IntoIterator<Item = RunRow>) {
        let mut withdraws = false;
        for row in changes {
            withdraws |= row.is_withdrawn;
            self.turns.note(&row);
            self.payers.insert(row.payment.id.wallet);
            self.rows.insert(first_id(&row), row);
        }
        if withdraws && !self.is_for_recovery {
            self.rows.retain(|_, row| !row.is_withdrawn);
        }
    }

    /// The rows that make it have each of these `paid` captures. An attempt at one of its rows takes that one's place,
    /// and a row that was withdrawn may have come back so.
    ///
    /// If a recovery's guess has paid several attempts at one row, each of the later ones becomes a row of its own.
    async fn rows_lacked(&self, mut paid: Vec<Transfer>) -> Result<Vec<RunRow>, Error> {
        let present = self.rows.values().filter(|it| !it.is_withdrawn);
        let known = HashSet::<_>::from_iter(present.map(|it| &it.payment.id));
        paid.retain(|it| !known.contains(&it.id));
        let mut places = HashMap::new();
        for (place, row) in self.rows.values().enumerate().filter(|_| !paid.is_empty()) {
            for attempt in 1..=row.attempt + ATTEMPTS_UNRECORDED_MAX {
                let key = row.first_key.of_attempt(attempt);
                let id = TransferId { wallet: row.payment.id.wallet, key };
                if attempt == 1 || !self.rows.contains_key(&id) {
                    places.insert(id, (place, attempt));
                }
            }
        }
        let (mut lacked, mut attempts) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for capture in paid {
            let payment = Transfer::new(capture.id.clone(), capture.kind, capture.amount)
                .with_reference(capture.reference().cloned());
            match places.remove(&capture.id) {
                Some((place, attempt)) => {
                    let row = RunRow {
                        payment,
                        attempt,
                        is_withdrawn: false,
                        ..self.rows[place].clone()
                    };
                    attempts.entry(place).or_default().push(row);
                }
                None => lacked.push(first_attempt(payment)),
            }
        }
        let settle = |(place, attempts)| self.paid_attempts(&self.rows[place], attempts);
        let settled = self.requests.each(("checking", LOOKUPS_AT_ONCE), attempts, settle).await?;
        lacked.extend(settled.into_iter().flatten());
        lacked.retain(|it| it.flaw().is_none());
        Ok(lacked)
    }

    /// The rows that take the place of a `recorded` one, whose other `attempts` a recovery has sent. One whose end was
    /// guessed may have come back all the same.
    async fn paid_attempts(
        &self,
        recorded: &RunRow,
        attempts: Vec<RunRow>,
    ) -> Result<Vec<RunRow>, Error> {
        let mut paid = Vec::new();
        for row in attempts.into_iter().chain((!recorded.is_withdrawn).then(|| recorded.clone())) {
            let found = unless_hidden(self.requests.look_up(&row.payment.id).await)?;
            let is_own = |it: &Transfer| {
                gist(it) == gist(&row.payment) && it.run().is_none_or(|run| run == self.id)
            };
            if found.is_some_and(|it| it.status.reason().is_none() && is_own(&it.transfer)) {
                paid.push(row);
            }
        }
        paid.sort_by_key(|it| it.attempt);
        let later = paid.split_off(paid.len().min(1));
        paid.retain(|it| it != recorded);
        paid.extend(later.into_iter().map(|it| first_attempt(it.payment)));
        Ok(paid)
    }

    /// For each of these rows, another of the owner's runs that has had its like.
    pub async fn find_repeats(&self, rows: &[RunRow]) -> Result<Vec<Option<Repeat>>, Error> {
        let find = |(number, page): (usize, Vec<RunRow>)| async move {
            let count = page.len();
            match self.ask(RunAction::FindRepeats(page)).await.map_err(without_effect)? {
                Reply::Repeats(runs) if runs.len() == count => Ok((number, runs)),
                _ => Err(Error::wrong_reply()),
            }
        };
        let mut found = self.requests.each(("comparing", PAGES_AT_ONCE), pages(rows), find).await?;
        found.sort_unstable_by_key(|(number, _)| *number);
        Ok(found.into_iter().flat_map(|(_, runs)| runs).collect())
    }

    /// The owner, and up to so many of the wallets that the token is tied to.
    pub async fn own_payers(&self, count: usize) -> Result<Vec<WalletId>, Error> {
        let reply = self.ask(RunAction::ReadOwnLimits).await.map_err(without_effect)?;
        let Reply::TokenLimits(limits) = reply else { return Err(Error::wrong_reply()) };
        let ranges = limits.into_values().filter_map(|it| it.wallets).flatten();
        let wallets =
            ranges.flat_map(|it| it.first.get()..=it.last.get()).filter_map(WalletId::new);
        let others = wallets.filter(|&it| Some(it) != self.id.owner).take(count);
        Ok(self.id.owner.into_iter().chain(others).collect())
    }

    /// The draft's number is random, because payees see the numbers of their rows, which are derived from it.
    pub async fn store(&self, rows: Vec<RunRow>) -> Result<Draft, Error> {
        let number = rand::random();
        let write = |(page, rows): (usize, Vec<RunRow>)| {
            self.ask(RunAction::Write(RunRecord::Page { draft: number, number: page as u32, rows }))
        };
        self.requests.each(("recording", PAGES_AT_ONCE), pages(&rows), write).await?;
        Ok(Draft { number, rows })
    }

    /// Reads the [filed](Self::filed) rows that it lacks.
    pub async fn read_filed(&mut self) -> Result<(), Error> {
        let slot = |number| RunSlot::Page { draft: FILED_DRAFT, number };
        while let Some(page) = self.read(slot(self.filed_pages)).await? {
            self.filed.extend(page.rows().iter().map(|it| (first_id(it), it.clone())));
            self.filed_pages += 1;
            self.make_room(self.rows.len())?;
        }
        Ok(())
    }

    /// Adds to the [filed](Self::filed) rows, and so to the index of like rows. A reader stops at the first page that is
    /// missing, so they are written in turn.
    pub async fn file(&mut self, mut rows: Vec<RunRow>) -> Result<(), Error> {
        loop {
            self.read_filed().await?;
            let lacked = rows.iter().position(|it| self.filed.get(&first_id(it)) != Some(it));
            rows.drain(..lacked.unwrap_or(rows.len()));
            if rows.is_empty() {
                return Ok(());
            }
            let page = rows.iter().filter(|&it| self.filed.get(&first_id(it)) != Some(it));
            let (rows, number) = (page.take(RUN_PAGE_ROWS).cloned().collect(), self.filed_pages);
            let page = RunRecord::Page { draft: FILED_DRAFT, number, rows };
            match self.ask(RunAction::Write(page)).await {
                Err(error) if error.refusal() != Some(&Refusal::Conflict) => return Err(error),
                _ => {}
            }
        }
    }

    /// Makes a draft the next revision. Gives false if another has come first.
    pub async fn commit(&mut self, Draft { number: draft, rows }: Draft) -> Result<bool, Error> {
        let (number, pages) = (self.revision + 1, rows.len().div_ceil(RUN_PAGE_ROWS) as u32);
        match self.ask(RunAction::Write(RunRecord::Revision { number, draft, pages })).await {
            Err(error) if error.refusal() == Some(&Refusal::Conflict) => return Ok(false),
            result => result?,
        };
        self.apply(rows);
        self.turns.end_revision(draft);
        self.revision += 1;
        Ok(true)
    }

    async fn read(&self, slot: RunSlot) -> Result<Option<RunRecord>, Error> {
        match self.ask(RunAction::Read(slot)).await.map_err(without_effect)? {
            Reply::RunRecord(record) => Ok(record),
            _ => Err(Error::wrong_reply()),
        }
    }

    async fn ask(&self, action: RunAction) -> Result<Reply, Error> {
        let client = self.requests.client;
        let shard = self.id.shard(client.shard_map());
        let action = match action {
            RunAction::Read(slot) if self.is_for_recovery => RunAction::Review(slot),
            RunAction::Write(record) if self.is_for_recovery => RunAction::Recover(record),
            action => action,
        };
        let request = Request::Run(RunRequest { run: self.id.clone(), action }.into());
        self.requests.patiently(|| client.insist(shard, request.clone())).await
    }
}

fn first_attempt(payment: Transfer) -> RunRow {
    RunRow { first_key: payment.id.key.clone(), payment, attempt: 1, is_withdrawn: false }
}

fn pages(rows: &[RunRow]) -> Vec<(usize, Vec<RunRow>)> {
    rows.chunks(RUN_PAGE_ROWS).map(<[_]>::to_vec).enumerate().collect()
}

impl Client {
    /// These holds, unless they are unknown or forgotten.
    pub async fn known_holds(
        &self,
        holds: HashSet<TransferId>,
    ) -> Result<HashMap<TransferId, Transfer>, Error> {
        let look_up =
            async |hold: TransferId| match self.lookup(hold.clone(), None, Tier::Instant).await {
                Ok(found) => Ok(Some((hold, found.transfer))),
                Err(it) if matches!(it.refusal(), Some(Refusal::NotFound | Refusal::Expired)) => {
                    Ok(None)
                }
                Err(error) => Err(error),
            };
        let found = stream::iter(holds).map(look_up).buffer_unordered(LOOKUPS_AT_ONCE);
        Ok(found.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Writes a run's `records`, in their order, into a cluster whose backup may lack them.
    ///
    /// It is refused as `Conflict` if the run has gone another way, and as `Expired` if its name has expired.
    pub async fn recover_run(&self, id: &RunId, records: Vec<RunRecord>) -> Result<(), Error> {
        let run = Recorded::new(Requests { client: self, observer: &() }, id);
        let (pages, revisions): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|it| matches!(it, RunRecord::Page { .. }));
        let write = |record| run.ask(RunAction::Recover(record));
        run.requests.each(("recovering", PAGES_AT_ONCE), pages, write).await?;
        run.requests.each(("recovering", 1), revisions, write).await.map(drop)
    }

    /// During a recovery, gives the IDs of those of these paid rows that a run lacks.
    pub async fn unrecorded_rows(
        &self,
        id: &RunId,
        paid: Vec<Transfer>,
    ) -> Result<HashSet<TransferId>, Error> {
        let run = self.review_run(id).await?;
        Ok(run.rows_lacked(paid).await?.into_iter().map(|it| it.payment.id).collect())
    }

    async fn review_run<'a>(&'a self, id: &'a RunId) -> Result<Recorded<'a>, Error> {
        let requests = Requests { client: self, observer: &() };
        let mut run = Recorded { is_for_recovery: true, ..Recorded::new(requests, id) };
        run.catch_up().await.map(|_| run)
    }

    /// During a recovery, gives a run a revision with those of these paid rows that it lacks, and counts them.
    pub async fn recover_paid_rows(&self, id: &RunId, paid: Vec<Transfer>) -> Result<usize, Error> {
        let mut run = self.review_run(id).await?;
        let rows = run.rows_lacked(paid).await?;
        let count = rows.len();
        if count > 0 && !run.commit(run.store(rows).await?).await? {
            return Err(refused(Refusal::Conflict));
        }
        Ok(count)
    }
}
