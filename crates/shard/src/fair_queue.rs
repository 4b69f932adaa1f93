//! Hierarchical round robin: a queue in which nobody gains by asking for more.
//!
//! Items wait in flows, and flows belong to groups. The groups take turns, and within a group its
//! flows do. A turn ends once the items that it gave have been charged a quantum. So an item waits
//! for one turn of each other group, however many flows and items those have.

use std::{collections::VecDeque, hash::Hash};

use foldhash::HashMap;

/// Items of type `T` in flows named by `F`, within groups named by `G`.
pub struct FairQueue<G, F, T> {
    groups: Ring<G, Group<F, T>>,
    quantum: usize,
    len: usize,
}

struct Group<F, T> {
    flows: Ring<F, VecDeque<T>>,
    len: usize,
}

impl<G: Copy + Eq + Hash, F: Copy + Eq + Hash, T> FairQueue<G, F, T> {
    /// With a quantum of 0, every turn gives one item.
    pub fn new(quantum: usize) -> Self {
        Self { groups: Ring::new(), quantum, len: 0 }
    }

    /// How many items wait.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether none does.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds an item behind the others of its flow.
    pub fn push_back(&mut self, group: G, flow: F, item: T) {
        self.flow_to_extend(group, flow).push_back(item);
    }

    /// Adds an item ahead of the others of its flow, as when it was taken and is not finished.
    pub fn push_front(&mut self, group: G, flow: F, item: T) {
        self.flow_to_extend(group, flow).push_front(item);
    }

    /// Takes the item whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let group = self.groups.next(self.quantum, |group| group.len == 0)?;
        let item = group.flows.next(self.quantum, VecDeque::is_empty)?.pop_front();
        group.len -= 1;
        self.len -= 1;
        item
    }

    /// Says what the item that was last taken has cost.
    pub fn charge(&mut self, cost: usize) {
        if let Some(group) = self.groups.charge(cost) {
            group.flows.charge(cost);
        }
    }

    fn flow_to_extend(&mut self, group: G, flow: F) -> &mut VecDeque<T> {
        let group = self.groups.join(group, || Group { flows: Ring::new(), len: 0 });
        group.len += 1;
        self.len += 1;
        group.flows.join(flow, VecDeque::new)
    }
}

/// Members that take turns. One that has nothing left leaves when the next turn is asked for.
struct Ring<K, V> {
    order: VecDeque<K>,
    members: HashMap<K, V>,
    /// What the turn of the first in `order` has cost, once that turn has begun.
    spent: Option<usize>,
}

impl<K: Copy + Eq + Hash, V> Ring<K, V> {
    fn new() -> Self {
        Self { order: VecDeque::new(), members: HashMap::default(), spent: None }
    }

    fn join(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        self.members.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            new()
        })
    }

    /// The member whose turn it is. Only the one that had the last turn can be empty.
    fn next(&mut self, quantum: usize, is_empty: impl Fn(&V) -> bool) -> Option<&mut V> {
        let first = self.order.front()?;
        if is_empty(&self.members[first]) {
            self.members.remove(first);
            self.order.pop_front();
            self.spent = None;
        } else if self.spent.take_if(|spent| *spent >= quantum).is_some() {
            self.order.rotate_left(1);
        }
        let member = self.members.get_mut(self.order.front()?);
        self.spent.get_or_insert(0);
        member
    }

    fn charge(&mut self, cost: usize) -> Option<&mut V> {
        *self.spent.as_mut()? += cost;
        self.members.get_mut(self.order.front()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The order in which items such as "a1" are given. The letter is the group, and the digit both
    /// the flow and the cost.
    fn served(quantum: usize, items: &str) -> String {
        let mut queue = FairQueue::new(quantum);
        for item in items.split(' ') {
            queue.push_back(&item[..1], &item[1..], item);
        }
        let mut order = Vec::new();
        while let Some(item) = queue.pop() {
            queue.charge(item[1..].parse().unwrap());
            order.push(item);
        }
        assert!(queue.is_empty() && queue.groups.members.is_empty());
        order.join(" ")
    }

    #[test]
    fn a_group_gains_nothing_by_having_many_flows() {
        assert_eq!(served(0, "a1 a1 a2 a3 b1 b1"), "a1 b1 a2 b1 a3 a1");
    }

    #[test]
    fn a_turn_gives_many_cheap_items_or_one_that_is_dear() {
        assert_eq!(served(3, "a9 a9 b1 b1 b1 b1"), "a9 b1 b1 b1 a9 b1");
        assert_eq!(served(3, "a9 a9 a1 a1 a1 a1"), "a9 a1 a1 a1 a9 a1");
    }

    #[test]
    fn an_unfinished_item_keeps_its_place_in_its_flow_and_not_its_turn() {
        let mut queue = FairQueue::new(0);
        for (group, item) in [(1, "long"), (1, "next"), (2, "other")] {
            queue.push_back(group, (), item);
        }
        let long = queue.pop().unwrap();
        queue.push_front(1, (), long);
        let rest: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
        assert_eq!(rest, ["other", "long", "next"]);
    }
}
