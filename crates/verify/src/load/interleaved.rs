//! Several workloads on one lane, so that what a seed draws does not depend on how many lanes send it.

use super::{Order, ReadOrder, Traffic, Workload};

pub struct Interleaved {
    workloads: Vec<Workload>,
    /// The next of each workload.
    reads: Vec<Option<ReadOrder>>,
}

impl Interleaved {
    /// Deals workloads of one mix out to this many lanes, of which each gets at least one.
    pub fn deal(workloads: Vec<Workload>, lanes: usize) -> Vec<Box<dyn Traffic>> {
        let empty = |_| Self { workloads: Vec::new(), reads: Vec::new() };
        let mut hands = Vec::from_iter((0..lanes.min(workloads.len())).map(empty));
        for (index, mut workload) in workloads.into_iter().enumerate() {
            let hand = &mut hands[index % lanes];
            hand.reads.push(workload.next_read());
            hand.workloads.push(workload);
        }
        hands.into_iter().map(|hand| Box::new(hand) as _).collect()
    }
}

impl Traffic for Interleaved {
    fn next(&mut self) -> Option<Order> {
        self.workloads.iter_mut().min_by_key(|workload| workload.next_due_us())?.next()
    }

    fn next_read(&mut self) -> Option<ReadOrder> {
        let due_us = |&index: &usize| self.reads[index].map_or(u64::MAX, |read| read.due_us);
        let first = (0..self.reads.len()).min_by_key(due_us)?;
        std::mem::replace(&mut self.reads[first], self.workloads[first].next_read())
    }

    fn needs_other_client(&self) -> bool {
        self.workloads[0].needs_other_client()
    }

    /// Onward spends are not drawn from the seed, so any workload can make them.
    fn onward(&mut self, order: &Order, at_us: u64) -> Option<Order> {
        self.workloads[0].onward(order, at_us)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;
    use crate::load::{Grid, Mix};

    #[test]
    fn the_same_is_due_at_the_same_times_on_any_number_of_lanes() {
        let grid = Grid::new(4, 1, 1_000, (0, 1)).unwrap();
        let mix = Mix { end_us: 1_500_000, ..Mix::wallet(2_000.0, 4) };
        let drawn = |lanes| {
            let workloads = (0..5).map(|seed| Workload::new(&mix, &grid, 0.2, 0.0..1.0, seed));
            let mut all = Vec::new();
            for mut lane in Interleaved::deal(workloads.collect(), lanes) {
                let orders = from_fn(|| lane.next()).map(|it| (it.due_us, it.transfer.id.wallet));
                let orders = Vec::from_iter(orders);
                let reads = from_fn(|| lane.next_read()).map(|it| (it.due_us, it.wallet));
                let reads = Vec::from_iter(reads);
                assert!([&orders, &reads].iter().all(|it| it.is_sorted_by_key(|(due, _)| due)));
                all.extend([orders, reads].concat());
            }
            all.sort_unstable();
            all
        };
        assert!(drawn(5).len() > 5_000);
        assert_eq!([drawn(1), drawn(2)], [drawn(5), drawn(5)]);
    }
}
