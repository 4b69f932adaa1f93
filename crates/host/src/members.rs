//! A host's replicas, and which of them has the next turn.
//!
//! A replica is ready once it has input, or its timer is due. Finding those looks at no other, so an
//! idle replica costs nothing.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    time::Instant,
};

use tollgate_ledger::Archive;
use tollgate_replica::echo::{Serial, Views};
use tollgate_wire::Node;

use crate::member::{Input, Member};

pub(crate) struct Members<A> {
    /// By shard, and in the order of their seats. A shard seldom has more than one here.
    by_shard: Vec<Vec<Slot<A>>>,
    count: usize,
    /// In the order of their turns.
    ready: VecDeque<Node>,
    timers: BTreeSet<(Instant, Node)>,
    waiting_calls: usize,
    /// It rises with each change of the [views](Self::views).
    pub version: Serial,
    views: Option<Views>,
}

struct Slot<A> {
    node: Node,
    is_ready: bool,
    /// Its place among the timers, which may be earlier than its [wake](Member::wake). Every
    /// heartbeat postpones a follower's, and only one in several then has to move it.
    timer: Option<Instant>,
    member: Box<Member<A>>,
}

impl<A: Archive> Members<A> {
    pub fn new(shards: u16) -> Self {
        Self {
            by_shard: (0..shards).map(|_| Vec::new()).collect(),
            count: 0,
            ready: VecDeque::new(),
            timers: BTreeSet::new(),
            waiting_calls: 0,
            version: Serial::default(),
            views: None,
        }
    }

    /// Adds a member, which is ready.
    pub fn insert(&mut self, member: Member<A>) {
        let node = member.replica.node();
        let slots = &mut self.by_shard[usize::from(node.shard)];
        slots.push(Slot { node, is_ready: false, timer: None, member: Box::new(member) });
        slots.sort_by_key(|slot| slot.node);
        self.count += 1;
        self.wake(node);
    }

    pub fn remove(&mut self, node: Node) -> Box<Member<A>> {
        let slots = &mut self.by_shard[usize::from(node.shard)];
        let slot = slots.extract_if(.., |it| it.node == node).next().expect("it is a member");
        self.ready.retain(|it| *it != node);
        self.timers.retain(|(_, it)| *it != node);
        self.count -= 1;
        self.note_new_views();
        self.waiting_calls -= slot.member.calls;
        slot.member
    }

    pub fn get(&self, node: Node) -> Option<&Member<A>> {
        let slots = self.by_shard.get(usize::from(node.shard))?;
        slots.iter().find(|slot| slot.node == node).map(|slot| &*slot.member)
    }

    pub fn get_mut(&mut self, node: Node) -> Option<&mut Member<A>> {
        find_slot(&mut self.by_shard, node).map(|slot| &mut *slot.member)
    }

    /// The member that other replicas know by this name. A joiner is not yet known by its seat's.
    pub fn find(&self, name: Node) -> Option<Node> {
        let slots = self.by_shard.get(usize::from(name.shard))?;
        let mut candidates = slots.iter().filter(|slot| slot.node == name || name.is_joiner());
        candidates.find(|slot| slot.member.name() == name).map(|slot| slot.node)
    }

    pub fn len(&self) -> usize {
        self.count
    }

    /// In the order of their nodes.
    pub fn iter(&self) -> impl Iterator<Item = &Member<A>> {
        self.by_shard.iter().flatten().map(|slot| &*slot.member)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Member<A>> {
        self.by_shard.iter_mut().flatten().map(|slot| &mut *slot.member)
    }

    pub fn nodes(&self) -> Vec<Node> {
        self.by_shard.iter().flatten().map(|slot| slot.node).collect()
    }

    /// Queues input for `to`, if that is a member. The start of a sync is not worth a turn of its own.
    pub fn deliver(&mut self, to: Node, input: Input) {
        let Some(slot) = find_slot(&mut self.by_shard, to) else { return };
        let calls = input.calls().len();
        slot.member.calls += calls;
        self.waiting_calls += calls;
        if !matches!(input, Input::SyncBegan(..)) {
            slot.wake(&mut self.ready);
        }
        slot.member.inbox.push(input);
    }

    /// Gives `node` a turn, if it is a member.
    pub fn wake(&mut self, node: Node) {
        if let Some(slot) = find_slot(&mut self.by_shard, node) {
            slot.wake(&mut self.ready);
        }
    }

    /// Makes those ready whose timers are due, in the order of their nodes.
    pub fn run_timers(&mut self, now: Instant) {
        self.settle_timers();
        let had_input = self.ready.len();
        while self.timers.first().is_some_and(|(timer, _)| *timer <= now) {
            let (_, node) = self.timers.pop_first().expect("one is due");
            let slot = find_slot(&mut self.by_shard, node).expect("only members have timers");
            slot.timer = None;
            slot.wake(&mut self.ready);
            self.settle_timers();
        }
        self.ready.make_contiguous()[had_input..].sort_unstable();
    }

    /// Moves the timers that have been postponed, until the first is exact.
    pub fn settle_timers(&mut self) {
        while let Some(&(timer, node)) = self.timers.first() {
            let slot = find_slot(&mut self.by_shard, node).expect("only members have timers");
            if slot.member.wake == timer {
                break;
            }
            slot.file_timer(&mut self.timers);
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        self.timers.first().map(|(timer, _)| *timer)
    }

    /// How many are ready.
    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    /// The member whose turn it is. It is to take all its input.
    pub fn begin_turn(&mut self) -> Option<&mut Member<A>> {
        let slot = find_slot(&mut self.by_shard, self.ready.pop_front()?)?;
        slot.is_ready = false;
        self.waiting_calls -= mem::take(&mut slot.member.calls);
        Some(&mut slot.member)
    }

    /// Takes note of the wake and the view that `node` has after its turn.
    pub fn end_turn(&mut self, node: Node) {
        let slot = find_slot(&mut self.by_shard, node).expect("it has just had a turn");
        if slot.timer.is_none_or(|timer| slot.member.wake < timer) {
            slot.file_timer(&mut self.timers);
        }
        if slot.member.update_view() {
            self.note_new_views();
        }
    }

    fn note_new_views(&mut self) {
        self.version.number += 1;
        self.views = None;
    }

    /// The views of those that hold seats, each as of its last turn. Nothing that a replica has
    /// done since has left it.
    pub fn views(&mut self) -> Views {
        let slots = self.by_shard.iter().flatten();
        let views = slots.filter_map(|slot| Some((slot.node, slot.member.view?)));
        self.views.get_or_insert_with(|| views.collect()).clone()
    }

    /// How many calls wait for a turn.
    pub fn waiting_calls(&self) -> usize {
        self.waiting_calls
    }
}

impl<A> Slot<A> {
    fn wake(&mut self, ready: &mut VecDeque<Node>) {
        if !mem::replace(&mut self.is_ready, true) {
            ready.push_back(self.node);
        }
    }

    fn file_timer(&mut self, timers: &mut BTreeSet<(Instant, Node)>) {
        if let Some(earlier) = self.timer.replace(self.member.wake) {
            timers.remove(&(earlier, self.node));
        }
        timers.insert((self.member.wake, self.node));
    }
}

fn find_slot<A>(by_shard: &mut [Vec<Slot<A>>], node: Node) -> Option<&mut Slot<A>> {
    by_shard.get_mut(usize::from(node.shard))?.iter_mut().find(|slot| slot.node == node)
}
