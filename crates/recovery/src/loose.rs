//! Puts together the transfers that have no place in a lane, because the input lacks some or all of their debits.

use std::collections::BTreeMap;

use foldhash::HashSet;
use tollgate_ledger::{Step, Tally, Transfer, TransferId};

use crate::{
    Plan,
    item::{Decision, Item, are_rivals, group_of, is_whole_group},
};

struct Known {
    parts: BTreeMap<u8, (Transfer, Step)>,
    tally: Option<Tally>,
    at_ms: u64,
}

#[derive(Default)]
pub(crate) struct Loose {
    known: BTreeMap<TransferId, Known>,
    /// Other payments under those IDs, from a shard that has lost commits. Their shard refuses them by name.
    rivals: Vec<Item>,
}

impl Loose {
    /// The parts that are known only by their ends.
    pub fn new(plan: &Plan) -> Self {
        let mut loose = Self::default();
        for story in plan.stories.undebited() {
            let step = story.end.flatten().map_or(Step::Completed, Step::Refunded);
            loose.add_part((story.part.clone(), step), None, story.at_ms);
        }
        loose
    }

    /// Takes out all that has one of these IDs.
    pub fn split_off(&mut self, ids: &HashSet<TransferId>) -> Self {
        let has_id = |it: &mut Item| it.parts().any(|(part, _)| ids.contains(&part.id));
        Self {
            known: ids.iter().filter_map(|id| self.known.remove_entry(id)).collect(),
            rivals: self.rivals.extract_if(.., has_id).collect(),
        }
    }

    pub fn add(&mut self, item: &Item) {
        for (parts, tally) in item.outcome.decisions() {
            parts.iter().for_each(|part| self.add_part(part.clone(), tally, item.at_ms));
        }
    }

    fn add_part(&mut self, part: (Transfer, Step), tally: Option<Tally>, at_ms: u64) {
        let empty = Known { parts: BTreeMap::new(), tally, at_ms };
        let known = self.known.entry(part.0.id.clone()).or_insert(empty);
        if known.parts.values().any(|(it, _)| are_rivals(it, &part.0)) {
            return self.rivals.push(Item::of(vec![(vec![part], tally)], at_ms));
        }
        (known.tally, known.at_ms) = (known.tally.or(tally), known.at_ms.min(at_ms));
        known.parts.insert(part.0.part_id().index(), part);
    }

    /// Its outcomes, the oldest first. The members of a group that is not whole stay apart, so that their shard
    /// refuses them by name.
    pub fn into_items(self, plan: &Plan) -> Vec<Item> {
        let (mut items, mut groups) = (self.rivals, BTreeMap::<_, Vec<(Decision, u64)>>::new());
        for Known { parts, tally, at_ms } in self.known.into_values() {
            let decision = (Vec::from_iter(parts.into_values()), tally);
            match group_of(&decision).map(|it| it.group.clone()) {
                Some(group) => groups.entry(group).or_default().push((decision, at_ms)),
                None => items.push(Item::of(vec![decision], at_ms)),
            }
        }
        for mut members in groups.into_values() {
            members.sort_by_key(|(it, _)| group_of(it).map(|it| it.index));
            let at_ms = members.iter().map(|&(_, at_ms)| at_ms).min().unwrap_or(0);
            let members = Vec::from_iter(members.into_iter().map(|(it, _)| it));
            if is_whole_group(&members) {
                items.push(Item::of(members, at_ms));
            } else {
                items.extend(members.into_iter().map(|it| Item::of(vec![it], at_ms)));
            }
        }
        items.iter_mut().for_each(|it| plan.add_tallies(it));
        items.sort_by_key(|it| it.at_ms);
        items
    }
}
