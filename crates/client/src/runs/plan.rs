//! Matches the wanted rows with the recorded ones, and finds out what has become of each.

use std::collections::{BTreeMap, HashMap, HashSet};

use tollgate_ledger::{
    Amount, Key, Kind, Reason, Reference, RunId, RunRow, Status, Tier, Transfer, TransferId,
    WalletId,
};

use super::{
    Payment, RowReport, RowState, Run,
    holds::Holds,
    keys,
    origin::Origin,
    records::{Recorded, first_id},
    requests::{ROWS_AT_ONCE, Requests, is_barred},
};
use crate::{Error, Outcome};

/// A row, and what a round knows of it.
#[derive(Clone)]
pub struct Line {
    /// At its first attempt that has not failed.
    pub row: RunRow,
    pub state: RowState,
    /// Whether the recorded run lacks it.
    pub is_new: bool,
    /// The attempt before the present one, if no revision has answered for its failure yet.
    pub failure: Option<Box<RowReport>>,
    /// What the attempts that were looked up have taken from holds.
    pub captured: u128,
    /// Whether some run has made the payment under its present ID.
    has_origin: bool,
    /// What tells whose row the payment under its present ID is.
    clue: Option<Clue>,
}

#[derive(Clone)]
enum Clue {
    Run(Box<RunId>),
    /// The payment names no run, and has drawn on this hold.
    Hold(TransferId),
}

/// The rows that this call has paid in its earlier rounds.
pub type Paid = HashMap<TransferId, RowReport>;

/// What a round is to do.
#[derive(Default)]
pub struct Plan {
    /// One for each wanted row, in their order.
    pub lines: Vec<Line>,
    /// The recorded rows that are not wanted.
    pub dropped: Vec<Line>,
    /// The places of wanted rows that the run has paid from another payer, or under another key.
    pub moved: Vec<usize>,
}

/// What makes two rows alike, whoever pays them and under whichever key.
pub type Gist = (Kind, Amount, Option<Reference>);

pub fn gist(payment: &Transfer) -> Gist {
    (payment.kind, payment.amount, payment.reference().cloned())
}

impl Line {
    fn new(row: RunRow, is_new: bool) -> Self {
        let state = RowState::Due;
        Self { row, state, is_new, failure: None, captured: 0, has_origin: false, clue: None }
    }

    pub fn payer(&self) -> WalletId {
        self.row.payment.id.wallet
    }

    pub fn is_due(&self) -> bool {
        self.state == RowState::Due
    }

    /// Whether it is due only because its last attempt was cancelled.
    pub fn is_cancelled(&self) -> bool {
        let cancelled = RowState::Earlier(Status::Rejected(Reason::Cancelled));
        self.is_due() && self.failure.as_ref().is_some_and(|it| it.state == cancelled)
    }

    pub fn is_paid_by_program(&self) -> bool {
        self.state.is_debited() && !self.has_origin
    }

    pub fn report(&self) -> RowReport {
        RowReport { payment: self.row.payment.clone(), state: self.state.clone() }
    }

    fn go_to(&mut self, attempt: u32) {
        self.row.attempt = attempt;
        self.row.payment.id.key = self.row.first_key.of_attempt(attempt);
    }

    /// Goes through its attempts, up to one that has paid or is unused.
    ///
    /// It passes a later attempt whose ID `is_first` of another row, as it is if a recovery has added that row.
    async fn survey(
        &mut self,
        requests: Requests<'_>,
        paid: &Paid,
        is_first: impl Fn(&TransferId) -> bool,
    ) -> Result<(), Error> {
        loop {
            while self.row.attempt > 1 && is_first(&self.row.payment.id) {
                self.go_to(self.row.attempt + 1);
            }
            let id = &self.row.payment.id;
            if let Some(paid) = paid.get(id).filter(|it| it.payment == self.row.payment) {
                self.state = paid.state.clone();
                return Ok(());
            }
            let Outcome { transfer, mut status, .. } = match requests.look_up(id).await {
                Ok(Some(outcome)) => outcome,
                Ok(None) => return Ok(()),
                Err(error) if is_barred(&error) => {
                    self.state = RowState::Unanswered(error.into());
                    return Ok(());
                }
                Err(error) => return Err(error),
            };
            // If its payee's shard is down it stays debited, and the other rows go on.
            if !status.is_terminal()
                && let Ok(later) = requests.client.lookup(id.clone(), None, Tier::Safe).await
            {
                status = later.status;
            }
            let was_debited = !matches!(status, Status::Rejected(_) | Status::Reverted { .. });
            if was_debited && transfer.capture().is_some() {
                self.captured += u128::from(transfer.amount.0);
            }
            if status.reason().is_none() || !transfer.legs().is_empty() {
                self.clue = match transfer.run() {
                    Some(run) => Some(Clue::Run(run.clone().into())),
                    None => transfer.captured_hold().map(Clue::Hold),
                };
                self.state = match gist(&transfer) == gist(&self.row.payment) {
                    true => RowState::Earlier(status),
                    false => RowState::KeyUsed(transfer.into()),
                };
                return Ok(());
            }
            self.failure =
                Some(RowReport { state: RowState::Earlier(status), ..self.report() }.into());
            self.go_to(self.row.attempt + 1);
        }
    }

    /// What it is to the run `id` if the payment under its ID, which has this `origin`, may be another's.
    fn disowned(&self, origin: Origin, id: &RunId) -> Option<RowState> {
        let is_alike = matches!(self.state, RowState::Earlier(_));
        match origin {
            // Version 19's command recorded a like row of such a run as its own. To disown it could pay it twice.
            Origin::Shared(_) if is_alike && !self.is_new => None,
            Origin::Run(run) | Origin::Shared(run) => {
                (run.owner != id.owner).then_some(RowState::Taken(run))
            }
            Origin::Lost => (is_alike && self.is_new).then_some(RowState::Orphan),
            Origin::Nobody => None,
        }
    }
}

/// Finds out what has become of the rows of one run.
#[derive(Clone, Copy)]
pub struct Surveyor<'a> {
    pub requests: Requests<'a>,
    pub id: &'a RunId,
    pub paid: &'a Paid,
    /// Whether a row goes on to its next key if another owner's run has taken one.
    pub passes_taken: bool,
}

impl Surveyor<'_> {
    async fn survey(self, recorded: &Recorded<'_>, mut lines: Vec<&mut Line>) -> Result<(), Error> {
        let Self { requests, id, paid, passes_taken } = self;
        let is_first = |id: &TransferId| recorded.rows.contains_key(id);
        while !lines.is_empty() {
            let all = Vec::from_iter(lines.iter_mut().map(|it| &mut **it));
            requests
                .each(("checking", ROWS_AT_ONCE), all, |it| it.survey(requests, paid, is_first))
                .await?;
            let holds = HashSet::<_>::from_iter(lines.iter().filter_map(|it| match &it.clue {
                Some(Clue::Hold(id)) => Some(id.clone()),
                Some(Clue::Run(_)) | None => None,
            }));
            let find = |id: TransferId| async move {
                Origin::find(requests, &id).await.map(|it| (id, it))
            };
            let found = requests.each(("finding holds", ROWS_AT_ONCE), holds, find).await?;
            let by_hold = HashMap::<_, _>::from_iter(found);
            lines.retain_mut(|line| {
                let origin = match line.clue.take() {
                    Some(Clue::Run(run)) => Origin::Run(*run),
                    Some(Clue::Hold(id)) => by_hold[&id].clone(),
                    None => Origin::Nobody,
                };
                line.has_origin = matches!(origin, Origin::Run(_) | Origin::Shared(_));
                let Some(state) = line.disowned(origin, id) else { return false };
                let passes = passes_taken && matches!(state, RowState::Taken(_));
                (line.state, line.captured) = (state, 0);
                if passes {
                    line.state = RowState::Due;
                    line.go_to(line.row.attempt + 1);
                }
                passes
            });
        }
        Ok(())
    }

    /// The rows that the run has now, and what has become of each.
    pub async fn survey_recorded(self, recorded: &Recorded<'_>) -> Result<Vec<Line>, Error> {
        let mut lines =
            Vec::from_iter(recorded.rows.values().map(|row| Line::new(row.clone(), false)));
        self.survey(recorded, lines.iter_mut().collect()).await?;
        Ok(lines)
    }
}

impl Plan {
    pub async fn make(
        requests: Requests<'_>,
        run: &Run,
        recorded: &Recorded<'_>,
        (paid, holds): (&Paid, &BTreeMap<WalletId, Holds>),
    ) -> Result<Self, Error> {
        // A row's own key says which payment it is, whoever sends it.
        let passes_taken = run.again && !run.has_own_keys();
        let surveyor = Surveyor { requests, id: &run.id, paid, passes_taken };
        let lines = surveyor.survey_recorded(recorded).await?;
        let mut plan = Self::matching(run, lines, |payer| &holds[&payer].stem);
        let open = HashSet::<_>::from_iter(plan.to_cancel(recorded).into_iter().map(|it| it.id));
        for line in plan.lines.iter_mut().filter(|it| it.is_new) {
            if let Some(former) = recorded.rows.get(&first_id(&line.row)) {
                line.go_to(former.attempt + u32::from(open.contains(&former.payment.id)));
            }
        }
        surveyor.survey(recorded, plan.lines.iter_mut().filter(|it| it.is_new).collect()).await?;
        plan.adopt_filed(surveyor, recorded).await?;
        plan.part_shared_ids();
        Ok(plan)
    }

    /// A new row is paid if the run has filed its like, and no other row stands for that payment.
    async fn adopt_filed(
        &mut self,
        surveyor: Surveyor<'_>,
        recorded: &Recorded<'_>,
    ) -> Result<(), Error> {
        if recorded.filed.is_empty() {
            return Ok(());
        }
        // It has taken no amendment to adopt a row, so it takes none to repeat that command.
        self.moved.retain(|&it| !recorded.filed.contains_key(&first_id(&self.lines[it].row)));
        let known = self.lines.iter().chain(&self.dropped);
        let known = known.flat_map(|it| [first_id(&it.row), it.row.payment.id.clone()]);
        let mut known = HashSet::<_>::from_iter(known);
        let filed = recorded.filed.values().map(|it| Line::new(it.clone(), true));
        let mut filed = Vec::from_iter(filed.filter(|it| !known.contains(&first_id(&it.row))));
        surveyor.survey(recorded, filed.iter_mut().collect()).await?;
        // The survey may have gone on to a later attempt.
        filed.retain(|it| it.is_paid_by_program() && known.insert(it.row.payment.id.clone()));

        let due = Vec::from_iter(self.lines.iter_mut().filter(|it| it.is_new && it.is_due()));
        let mut adopted = vec![None; due.len()];
        for by_key in [true, false] {
            let mark =
                |it: &Line| (by_key.then(|| it.row.first_key.clone()), gist(&it.row.payment));
            filed = pair(&mut adopted, filed, |it| Some(mark(it)), |place| mark(due[place]));
        }
        // A row with a paid one's key and payee is that row corrected, whoever is to pay it now.
        let mark = |it: &Line| (it.row.first_key.clone(), it.row.payment.kind);
        let unadopted = HashMap::<_, _>::from_iter(filed.iter().map(|it| (mark(it), it)));
        for (line, filed) in due.into_iter().zip(adopted) {
            if let Some(filed) = filed {
                *line = filed;
            } else if let Some(paid) = unadopted.get(&mark(line)) {
                line.state = RowState::KeyUsed(paid.row.payment.clone().into());
            }
        }
        Ok(())
    }

    /// A file's own key may be that of another row's later attempt. One payment must not count for both rows.
    fn part_shared_ids(&mut self) {
        let is_later = |it: &&Line| it.row.attempt > 1;
        let later = self.lines.iter().filter(is_later).map(|it| &it.row);
        let later = HashMap::<_, _>::from_iter(later.map(|it| (it.payment.id.clone(), it.clone())));
        for line in self.lines.iter_mut().filter(|it| it.is_new) {
            let other = later.get(&line.row.payment.id).filter(|&it| *it != line.row);
            if let Some(other) = other {
                line.state = RowState::KeyShared(other.first_key.clone());
            }
        }
    }

    /// Those `places` whose like is paid under the keys that have the run's name as their stem.
    pub async fn paid_under_name(
        &self,
        requests: Requests<'_>,
        run: &Run,
        places: &[usize],
    ) -> Result<Vec<usize>, Error> {
        let part =
            Run::new(run.id.clone(), places.iter().map(|&it| run.rows[it].clone()).collect());
        let lines = Self::matching(&part, Vec::new(), |_| &run.id.name).lines;
        let own = HashSet::<_>::from_iter(self.lines.iter().map(|it| first_id(&it.row)));
        let lines = lines.into_iter().filter(|it| !own.contains(&it.row.payment.id));
        let survey = |mut line: Line| async move {
            line.survey(requests, &Paid::new(), |_| false).await?;
            Ok(match &line.state {
                RowState::KeyUsed(other) => Some(gist(other)),
                state => state.is_debited().then(|| gist(&line.row.payment)),
            })
        };
        let found = requests.each(("checking", ROWS_AT_ONCE), lines, survey).await?;
        // An amendment may have numbered a payee's rows in another order.
        let paid = HashSet::<_>::from_iter(found.into_iter().flatten());
        let is_paid = |&it: &usize| paid.contains(&gist(&self.lines[it].row.payment));
        Ok(places.iter().copied().filter(is_paid).collect())
    }

    /// Pairs each wanted row with a `recorded` one if it can, and gives the others their first keys.
    fn matching<'a>(run: &Run, recorded: Vec<Line>, stem_of: impl Fn(WalletId) -> &'a Key) -> Self {
        let wanted = |row: &Payment| gist(&row.under(run.id.name.clone()));
        let has_keys = run.has_own_keys();
        let mut lines = vec![None; run.rows.len()];

        let rest = pair(
            &mut lines,
            recorded,
            |line| {
                Some((
                    line.payer(),
                    has_keys.then(|| line.row.first_key.clone()),
                    gist(&line.row.payment),
                ))
            },
            |place| {
                let row = &run.rows[place];
                (row.from, row.key.clone(), wanted(row))
            },
        );
        let mut moved = Vec::from_iter((0..lines.len()).filter(|&place| lines[place].is_none()));
        let if_paid = |line: &Line| line.state.is_debited().then(|| gist(&line.row.payment));
        let dropped = pair(&mut lines, rest, if_paid, |place| wanted(&run.rows[place]));
        moved.retain(|&place| lines[place].is_some());

        // A payee's rows are numbered in the order of their contents, so the order of the file does not matter.
        let mut new = Vec::from_iter((0..lines.len()).filter(|&place| lines[place].is_none()));
        new.sort_by_key(|&place| {
            let Payment { from, to, amount, reference, .. } = &run.rows[place];
            (
                from,
                to,
                amount,
                reference.as_ref().map(Reference::as_str).filter(|it| !it.is_empty()),
            )
        });
        let taken = HashSet::<_>::from_iter(lines.iter().flatten().map(|it| first_id(&it.row)));
        let wallets = |&place: &usize| (run.rows[place].from, run.rows[place].to);
        for places in new.chunk_by(|a, b| wallets(a) == wallets(b)) {
            let (wallet, payee) = wallets(&places[0]);
            let ids = (1..)
                .map(|nth| TransferId { wallet, key: keys::of_row(stem_of(wallet), payee, nth) });
            for (&place, id) in places.iter().zip(ids.filter(|id| !taken.contains(id))) {
                let first_key = run.rows[place].key.clone().unwrap_or(id.key);
                let payment = run.rows[place].under(first_key.clone());
                let row = RunRow { payment, first_key, attempt: 1, is_withdrawn: false };
                lines[place] = Some(Line::new(row, true));
            }
        }
        Self { lines: lines.into_iter().flatten().collect(), dropped, moved }
    }

    /// Whether it does more than to retry the recorded rows that have failed.
    pub fn amends(&self, revision: u32) -> bool {
        let is_changed = |it: &Line| it.is_new && revision > 0 || it.is_cancelled();
        !self.dropped.is_empty() || self.lines.iter().any(is_changed)
    }

    /// The recorded attempts of dropped rows that could still be paid.
    pub fn to_cancel(&self, recorded: &Recorded<'_>) -> Vec<Transfer> {
        let is_open =
            |line: &&Line| line.is_due() && recorded.rows[&first_id(&line.row)] == line.row;
        self.dropped.iter().filter(is_open).map(|line| line.row.payment.clone()).collect()
    }

    /// The rows of the next revision. A new row may have the first ID of a dropped one, and then comes later.
    pub fn changes(&self, recorded: &Recorded<'_>) -> Vec<RunRow> {
        let withdrawn =
            self.dropped.iter().map(|it| RunRow { is_withdrawn: true, ..it.row.clone() });
        let rows = self.lines.iter().map(|line| &line.row);
        let changed = rows.filter(|&row| recorded.rows.get(&first_id(row)) != Some(row));
        withdrawn.chain(changed.cloned()).collect()
    }
}

/// Fills the empty places of `lines` with those `recorded` rows that have the same mark, paid ones first.
/// Gives the rest.
fn pair<M: std::hash::Hash + Eq>(
    lines: &mut [Option<Line>],
    recorded: Vec<Line>,
    mark_of_recorded: impl Fn(&Line) -> Option<M>,
    mark_of_wanted: impl Fn(usize) -> M,
) -> Vec<Line> {
    let mut order = Vec::from_iter(0..recorded.len());
    order.sort_by_key(|&index| !recorded[index].state.is_debited());
    let mut by_mark = HashMap::<_, Vec<_>>::new();
    for index in order.into_iter().rev() {
        if let Some(mark) = mark_of_recorded(&recorded[index]) {
            by_mark.entry(mark).or_default().push(index);
        }
    }
    let mut recorded = Vec::from_iter(recorded.into_iter().map(Some));
    for (place, line) in lines.iter_mut().enumerate().filter(|(_, line)| line.is_none()) {
        let index = by_mark.get_mut(&mark_of_wanted(place)).and_then(Vec::pop);
        *line = index.and_then(|index| recorded[index].take());
    }
    recorded.into_iter().flatten().collect()
}
