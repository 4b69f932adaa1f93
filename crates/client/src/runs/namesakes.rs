//! Keeps a payroll from being paid again under a forgotten or mistyped owner.
//!
//! A *namesake* has the same name and another owner, and has begun in one of the same payers. Two owners are two
//! firms, unless the other has had one of these very rows. If only one of the two has an owner, they may be one firm.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use tollgate_ledger::{Key, RunId, WalletId};
use tollgate_wire::Refusal;

use super::{
    RowState, Run, Stop,
    checks::Compared,
    claims,
    holds::Holds,
    keys,
    plan::{Line, Plan},
    records::Recorded,
    requests::{ROWS_AT_ONCE, Requests},
};
use crate::Error;

impl Plan {
    /// Stops it if it may be the same payroll as a namesake.
    pub async fn check_namesakes(
        &mut self,
        requests: Requests<'_>,
        (run, revision): (&Run, u32),
        (holds, compared): (&BTreeMap<WalletId, Holds>, Compared),
    ) -> Result<Option<Stop>, Error> {
        // Once a run has paid from a wallet, its namesakes there compare their rows with those that it has recorded.
        let is_unseen = |it: &Line| it.is_due() && (it.is_new || !holds[&it.payer()].has_paid());
        let is_open = |it: &Line| is_unseen(it) || it.is_due() && compared.has(it);
        let open = &Vec::from_iter((0..self.lines.len()).filter(|&it| is_open(&self.lines[it])));
        if open.is_empty() {
            return Ok(None);
        }
        // The `holds` also have the payers that an amendment drops.
        let payers = run.rows.iter().map(|it| it.from).chain(holds.keys().copied());
        let payers = BTreeSet::from_iter(payers);
        let find = |payer| async move {
            let mut seen = HashSet::from([run.id.owner]);
            let mut begun = claims::begun(requests, (payer, &run.id.name)).await?;
            begun.sort_by_key(|it| it.is_settled);
            let others = begun.into_iter().filter(|it| seen.insert(it.run.owner));
            Ok(Vec::from_iter(others.map(|it| ((payer, it.run), it.is_settled))))
        };
        let found = requests.each(("finding holds", ROWS_AT_ONCE), payers, find);
        let (namesakes, are_settled): (Vec<_>, Vec<_>) = found.await?.into_iter().flatten().unzip();

        let (this, mut seen) = (&*self, HashSet::new());
        let compare = |(payer, other): (WalletId, RunId)| async move {
            let repeats = this.repeats_in(requests, &other, open).await?;
            Ok((Stop::Namesake(payer, other), repeats))
        };
        let others = namesakes.iter().filter(|(_, it)| seen.insert(it.owner)).cloned();
        let at_once = ROWS_AT_ONCE.div_ceil(open.len());
        let mut found = requests.each(("comparing", at_once), others, compare).await?;
        // Under a retention, the index can lose a row of version 19 before its run ends.
        if run.id.name.date_ms() > 0 {
            let mut by_payer = BTreeMap::<_, Vec<_>>::new();
            open.iter()
                .for_each(|&it| by_payer.entry(self.lines[it].payer()).or_default().push(it));
            for of_payer in namesakes.chunk_by(|a, b| a.0 == b.0) {
                let (payer, first) = of_payer[0].clone();
                let Some(places) = by_payer.get(&payer) else { continue };
                let places = self.paid_under_name(requests, run, places).await?;
                let repeats = places.into_iter().map(|it| (it, run.id.name.clone())).collect();
                found.push((Stop::Namesake(payer, first), Some(repeats)));
            }
        }
        if let Some((stop, repeats)) =
            found.into_iter().find(|(_, it)| it.as_ref().is_none_or(|it| !it.is_empty()))
        {
            for (place, name) in repeats.into_iter().flatten() {
                self.lines[place].state = RowState::Repeats(name);
            }
            return Ok(Some(stop));
        }
        let is_settled = !self.lines.iter().any(is_unseen)
            || revision > 0 && self.lines.iter().any(|it| it.state.is_debited());
        for ((payer, other), holds_nothing) in namesakes.into_iter().zip(are_settled) {
            // A run that has only filed a program's payments has paid nobody, and those rows have been compared.
            if !is_settled
                && other.owner.and(run.id.owner).is_none()
                && (!holds_nothing || Recorded::new(requests, &other).may_exist().await?)
            {
                return Ok(Some(Stop::Namesake(payer, other)));
            }
        }
        Ok(None)
    }

    /// Those `places` whose like a run of the `other`'s owner has had, each with that run's name. It gives none if
    /// this token is not told, as about the cluster's own runs, or by a server of an earlier release.
    async fn repeats_in(
        &self,
        requests: Requests<'_>,
        other: &RunId,
        places: &[usize],
    ) -> Result<Option<Vec<(usize, Key)>>, Error> {
        // A run is no repeat of itself, so this asks as another.
        let asker = RunId { owner: other.owner, name: keys::of_namesake(&other.name, 0) };
        let rows = Vec::from_iter(places.iter().map(|&it| self.lines[it].row.clone()));
        let found = match Recorded::new(requests, &asker).find_repeats(&rows).await {
            Err(it) if matches!(it.refusal(), Some(Refusal::OutOfRange(_))) => return Ok(None),
            found => found?,
        };
        Ok(Some(places.iter().zip(found).filter_map(|(&at, it)| Some((at, it?.run))).collect()))
    }
}
