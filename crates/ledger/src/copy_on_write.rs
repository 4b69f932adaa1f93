//! A slice that its clones share until one of them writes.
//!
//! `Arc::make_mut` does the same, but each call locks the reference count. That is a miss of the cache,
//! and it waits for all earlier stores. Here only the first write after a clone looks at the count.

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

#[derive(Debug)]
pub(crate) struct CopyOnWrite<T> {
    /// It leaves this type only through `clone`, and never as a `Weak`.
    items: Arc<[T]>,
    /// Set once `items` is known to have no other owner, and cleared by each clone.
    is_unique: AtomicBool,
}

impl<T: Clone> CopyOnWrite<T> {
    /// Whether a write would copy it.
    #[inline]
    pub fn is_shared(&self) -> bool {
        !self.is_unique.load(Relaxed) && Arc::strong_count(&self.items) > 1
    }

    #[inline]
    #[allow(unsafe_code, reason = "`Arc::get_mut_unchecked` is not stable")]
    pub fn make_mut(&mut self) -> &mut [T] {
        if !*self.is_unique.get_mut() {
            self.make_unique();
        }
        // SAFETY: `Arc::make_mut` left no other owner, and there has been no clone since. None can be
        // made while `self` is borrowed mutably, and that borrow comes after every earlier clone.
        unsafe { &mut *Arc::as_ptr(&self.items).cast_mut() }
    }

    #[cold]
    fn make_unique(&mut self) {
        Arc::make_mut(&mut self.items);
        *self.is_unique.get_mut() = true;
    }
}

impl<T> Clone for CopyOnWrite<T> {
    fn clone(&self) -> Self {
        self.is_unique.store(false, Relaxed);
        Self { items: self.items.clone(), is_unique: false.into() }
    }
}

impl<T> FromIterator<T> for CopyOnWrite<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self { items: items.into_iter().collect(), is_unique: true.into() }
    }
}

impl<T> Deref for CopyOnWrite<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.items
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_copies_only_while_a_clone_lives() {
        let mut ours: CopyOnWrite<u8> = [1, 2].into_iter().collect();
        ours.make_mut()[0] = 3;
        let mut theirs = ours.clone();
        assert!(ours.is_shared() && theirs.is_shared());
        ours.make_mut()[0] = 4;
        let address = theirs.as_ptr();
        theirs.make_mut()[1] = 5;
        assert_eq!((&*ours, &*theirs, theirs.as_ptr()), (&[4, 2][..], &[3, 5][..], address));
    }
}
