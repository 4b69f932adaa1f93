//! A wallet's lots, in order. Nearly every wallet has one at most, and that takes no allocation.

use std::collections::BTreeSet;

use crate::lots::LotId;

#[derive(Debug)]
pub(crate) enum LotSet {
    One(LotId),
    Any(BTreeSet<LotId>),
}

impl Default for LotSet {
    fn default() -> Self {
        Self::Any(BTreeSet::new())
    }
}

impl LotSet {
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Any(all) if all.is_empty())
    }

    pub fn insert(&mut self, id: LotId) {
        match self {
            Self::One(other) => *self = Self::Any([*other, id].into()),
            Self::Any(all) if all.is_empty() => *self = Self::One(id),
            Self::Any(all) => _ = all.insert(id),
        }
    }

    pub fn remove(&mut self, id: &LotId) {
        match self {
            Self::One(only) if only == id => *self = Self::default(),
            Self::One(_) => {}
            Self::Any(all) => _ = all.remove(id),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &LotId> {
        let (one, any) = match self {
            Self::One(only) => (Some(only), None),
            Self::Any(all) => (None, Some(all)),
        };
        one.into_iter().chain(any.into_iter().flatten())
    }
}
