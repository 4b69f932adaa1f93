//! Reads that need the archive's disk, which a leader never waits for.
//!
//! They queue here as fairly as they did in the [scheduler](crate::scheduler). One turn's worth at a
//! time goes to the archive's own threads, and each takes its step in the turn when its events have come.
//! So no flood of readers has more than that on the disk, or in memory.

use tollgate_ledger::{Archive, PendingRead, Query};

use super::{Step, Task, history::STEP_EVENTS};
use crate::{
    Caller,
    budgets::Permit,
    scheduler::{Cost, ITEM_COST, LINK_COST, LOOKUP_COST, Scheduler},
};

pub(super) struct DiskReads {
    waiting: Scheduler<(Task, Query)>,
    running: Option<(PendingRead, Vec<(Permit, Task)>)>,
}

impl DiskReads {
    pub fn new() -> Self {
        Self { waiting: Scheduler::new(), running: None }
    }

    pub fn add(&mut self, permit: Permit, task: Task, query: Query) {
        self.waiting.add(permit, (task, query));
    }

    /// Hands the archive the next reads, unless it is still busy with the last.
    pub fn start(&mut self, archive: &dyn Archive) {
        if self.running.is_some() || self.waiting.is_idle() {
            return;
        }
        let (mut tasks, mut queries) = (Vec::new(), Vec::new());
        self.waiting.begin_turn();
        while let Some((permit, (task, query))) = self.waiting.next() {
            self.waiting.charge(cost(&query));
            tasks.push((permit, task));
            queries.push(query);
        }
        self.running = Some((archive.read_in_background(queries), tasks));
    }

    /// Gives the reads whose events have come.
    pub fn take_finished(&mut self) -> Vec<Step> {
        let results = self.running.as_ref().and_then(|(pending, _)| pending.try_recv().ok());
        let Some(results) = results else { return Vec::new() };
        let (_, tasks) = self.running.take().expect("they have just finished");
        let step = |((permit, task), events)| Step { permit, task, events };
        tasks.into_iter().zip(results).map(step).collect()
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        let running = self.running.into_iter().flat_map(|(_, tasks)| tasks);
        running.map(|(permit, _)| permit.caller).chain(self.waiting.into_callers())
    }
}

fn cost(query: &Query) -> Cost {
    match *query {
        Query::Events { limit, .. } => LOOKUP_COST + ITEM_COST * limit,
        // It searches each of a few files.
        Query::Markers { .. } => 8 * LOOKUP_COST,
        // The archive goes on beyond one step only for as long as that is quick.
        Query::History { limit, .. } => LINK_COST * limit.min(STEP_EVENTS),
        Query::Span(_) => LINK_COST * STEP_EVENTS,
        Query::Transfer(_) | Query::Refunds(_) | Query::Last { .. } | Query::Ended(_) => {
            LOOKUP_COST
        }
    }
}
