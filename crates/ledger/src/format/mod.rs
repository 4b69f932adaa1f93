//! The stored forms: the bytes that logs, snapshots, archives, backups, tickets and hashes are made of.
//!
//! The rest of this crate derives no encoding for anything that is stored. Each such type has a *form*
//! here, which postcard encodes by position: a struct as its fields in order, and an enum as the
//! number of its variant and then its fields. So a type in memory can be renamed and reordered freely,
//! and one that gains a field or a variant does not compile until its form says how that is stored.
//!
//! A released form never changes. It can only gain variants at its end, and what a released variant
//! can say is always stored as that variant. `tests/golden` holds the bytes of each, and
//! `CONTRIBUTING.md` has the steps for adding one.

/// Encodes each type as its form, which names that type with `#[serde(remote)]`. Nothing is copied.
macro_rules! stored_as {
    ($($type:ty => $form:ty),+ $(,)?) => {$(
        impl serde::Serialize for $type {
            #[inline]
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                <$form>::serialize(self, to)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            #[inline]
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                <$form>::deserialize(from)
            }
        }
    )+};
}

mod access;
mod asset;
pub(crate) mod books;
mod bounds;
mod columns;
mod digest;
mod encode;
mod event;
mod hold;
mod op;
mod pages;
pub mod plain;
mod receipt;
mod released;
mod reshard;
mod run;
mod sections;
mod shelf;
mod transfer;

pub use digest::Digest;
pub(crate) use digest::hash_wallet;
pub use encode::{encode, with_encoding};
pub use pages::{BadPage, Binder, PAGES};
