//! The tagged sections that a page consists of.
//!
//! A page is a list of pairs of a tag and some bytes, in the order of the tags. A section that would be
//! empty is left out, so a release that adds a section changes no page of books that do not use it.
//! A reader passes over nothing: a section that it does not know may hold money.

use serde::{Deserialize, Serialize, Serializer};

use super::{BadPage, encode};

/// Names a section. A number is never given a second meaning.
pub(super) type Tag = u16;

/// A page that is being written.
#[derive(Default)]
pub(super) struct Writer(Vec<(Tag, Body)>);

struct Body(Vec<u8>);

impl Serialize for Body {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}

impl Writer {
    /// Adds a section with `value`, unless that is the default.
    pub fn put<T: Serialize + Default + PartialEq>(&mut self, tag: Tag, value: &T) {
        self.put_each(tag, (*value != T::default()).then_some(value));
    }

    /// Adds a section with one item after the other, if there are any.
    pub fn put_each(&mut self, tag: Tag, items: impl IntoIterator<Item = impl Serialize>) {
        let mut bytes = Vec::new();
        items.into_iter().for_each(|item| encode(&item, &mut bytes));
        self.put_bytes(tag, bytes);
    }

    /// Adds a section with these very bytes, if there are any.
    pub fn put_bytes(&mut self, tag: Tag, bytes: Vec<u8>) {
        if !bytes.is_empty() {
            self.0.push((tag, Body(bytes)));
        }
    }

    /// The page, behind `prefix`.
    pub fn finish(mut self, prefix: &[u8]) -> Vec<u8> {
        self.0.sort_by_key(|&(tag, _)| tag);
        let mut page = prefix.to_vec();
        encode(&self.0, &mut page);
        page
    }
}

/// The sections of a page that have not been taken yet.
pub(super) struct Reader<'a>(Vec<(Tag, &'a [u8])>);

impl<'a> Reader<'a> {
    pub fn new(page: &'a [u8]) -> Result<Self, BadPage> {
        let sections: Vec<(Tag, &[u8])> = whole(page)?;
        let is_in_order = sections.is_sorted_by(|one, next| one.0 < next.0);
        if is_in_order { Ok(Self(sections)) } else { Err(BadPage::Malformed) }
    }

    /// The value in a section, or the default if there is none.
    pub fn take<T: Deserialize<'a> + Default>(&mut self, tag: Tag) -> Result<T, BadPage> {
        self.remove(tag).map_or_else(|| Ok(T::default()), whole)
    }

    /// The items in a section.
    pub fn take_each<T: Deserialize<'a>>(&mut self, tag: Tag) -> Result<Vec<T>, BadPage> {
        each(self.remove(tag).unwrap_or_default())
    }

    /// Fails if a section is left.
    pub fn finish(self) -> Result<(), BadPage> {
        self.0.first().map_or(Ok(()), |&(tag, _)| Err(BadPage::UnknownSection(tag)))
    }

    /// The bytes of a section.
    pub fn remove(&mut self, tag: Tag) -> Option<&'a [u8]> {
        let place = self.0.iter().position(|&(found, _)| found == tag)?;
        Some(self.0.remove(place).1)
    }
}

/// Decodes the value that `bytes` begin with, and leaves the rest in them.
#[inline]
pub(super) fn next<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, BadPage> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).map_err(|_| BadPage::Malformed)?;
    Ok(value)
}

/// Decodes `bytes` as one value and nothing more.
pub(super) fn whole<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, BadPage> {
    let value = next(&mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(BadPage::Malformed) }
}

/// Decodes `bytes` as one value after the other.
pub(super) fn each<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<Vec<T>, BadPage> {
    let mut items = Vec::new();
    while !bytes.is_empty() {
        items.push(next(&mut bytes)?);
    }
    Ok(items)
}
