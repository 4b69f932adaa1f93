//! A wallet's lots, in order. Nearly every wallet has one at most, and that takes no allocation.

use std::collections::BTreeSet;

use crate::lots::LotId;

#[derive(Debug, Default)]
pub(crate) enum LotSet {
    #[default]
    Empty,
    One(LotId),
    #[expect(clippy::box_collection, reason = "every wallet overlay would be larger")]
    Several(Box<BTreeSet<LotId>>),
}

impl LotSet {
    #[inline]
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Empty)
    }

    pub fn insert(&mut self, id: LotId) {
        match self {
            Self::Empty => *self = Self::One(id),
            Self::One(other) => *self = Self::Several(Box::new([*other, id].into())),
            Self::Several(all) => _ = all.insert(id),
        }
    }

    pub fn remove(&mut self, id: &LotId) {
        let was_last = match self {
            Self::Empty => false,
            Self::One(only) => only == id,
            Self::Several(all) => all.remove(id) && all.is_empty(),
        };
        if was_last {
            *self = Self::Empty;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &LotId> {
        let (one, several) = match self {
            Self::Empty => (None, None),
            Self::One(only) => (Some(only), None),
            Self::Several(all) => (None, Some(&**all)),
        };
        one.into_iter().chain(several.into_iter().flatten())
    }
}
