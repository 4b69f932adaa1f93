//! A wallet's lots, in order. Nearly every wallet has one at most, and that takes no allocation.

use std::{
    collections::BTreeSet,
    ops::{Bound, RangeBounds},
    time::Instant,
};

use tollgate_ledger::{Attempt, ShardId};

use crate::lots::LotId;

/// Each source's lots are in order of age, so that the stale ones can be passed over in one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    source: ShardId,
    /// `None` comes before all of that source's lots.
    since: Option<Instant>,
    attempt: Attempt,
}

impl Place {
    fn of(LotId { source, attempt }: LotId, since: Instant) -> Self {
        Self { source, since: Some(since), attempt }
    }

    fn first(source: ShardId, since: Option<Instant>) -> Self {
        Self { source, since, attempt: Attempt { term: 0, number: 0 } }
    }

    fn id(&self) -> LotId {
        LotId { source: self.source, attempt: self.attempt }
    }
}

#[derive(Debug, Default)]
pub(crate) enum LotSet {
    #[default]
    Empty,
    One(Place),
    #[expect(clippy::box_collection, reason = "every wallet overlay would be larger")]
    Several(Box<BTreeSet<Place>>),
}

impl LotSet {
    #[inline]
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Empty)
    }

    pub fn insert(&mut self, id: LotId, since: Instant) {
        let place = Place::of(id, since);
        match self {
            Self::Empty => *self = Self::One(place),
            Self::One(other) => *self = Self::Several(Box::new([*other, place].into())),
            Self::Several(all) => _ = all.insert(place),
        }
    }

    pub fn remove(&mut self, id: LotId, since: Instant) {
        let place = Place::of(id, since);
        let was_last = match self {
            Self::Empty => false,
            Self::One(only) => *only == place,
            Self::Several(all) => all.remove(&place) && all.is_empty(),
        };
        if was_last {
            *self = Self::Empty;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = LotId> {
        let (one, several) = match self {
            Self::Empty => (None, None),
            Self::One(only) => (Some(only), None),
            Self::Several(all) => (None, Some(&**all)),
        };
        one.into_iter().chain(several.into_iter().flatten()).map(Place::id)
    }

    /// Those from `linked` sources that are no older than `oldest`. The others cost two searches a source.
    pub fn sound(
        &self,
        oldest: Option<Instant>,
        linked: impl Fn(ShardId) -> bool,
    ) -> impl Iterator<Item = LotId> {
        let mut from = Bound::Unbounded;
        std::iter::from_fn(move || {
            loop {
                let place = self.first_from(from)?;
                if place.since < oldest {
                    from = Bound::Included(Place::first(place.source, oldest));
                } else if linked(place.source) {
                    from = Bound::Excluded(place);
                    return Some(place.id());
                } else {
                    from = Bound::Included(Place::first(place.source.checked_add(1)?, None));
                }
            }
        })
    }

    fn first_from(&self, from: Bound<Place>) -> Option<Place> {
        let rest = (from, Bound::Unbounded);
        match self {
            Self::Empty => None,
            Self::One(only) => rest.contains(only).then_some(*only),
            Self::Several(all) => all.range(rest).next().copied(),
        }
    }
}
