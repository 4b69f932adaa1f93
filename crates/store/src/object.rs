//! What every object is made of: a format, a header in JSON, a body that may be encrypted, and a hash.
//!
//! The header is in the clear, since a new leader must find out where its predecessor has stopped. The hash
//! covers the object's name, so one that has been put in another's place counts as damaged.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use tollgate_storage::let_others_run;

use crate::{Key, bucket::Bucket, key};

const MAGIC: &[u8; 8] = b"TOLLGATE";
const FORMAT: u8 = 1;
/// So many bytes are copied or hashed without a break.
const PIECE_BYTES: usize = 128 << 10;

/// An object whose hash has been checked.
pub struct Object<H> {
    pub header: H,
    name: String,
    /// All that comes before the body.
    front: Bytes,
    body: Bytes,
}

/// The bytes of the object with this `name` in `bucket`. Its `body` may come in several parts.
pub fn seal(
    bucket: &Bucket,
    name: &str,
    header: &impl Serialize,
    body: Vec<&[u8]>,
    public_key: Option<[u8; 32]>,
) -> Bytes {
    let header = serde_json::to_vec(header).expect("a header is JSON");
    let length = (header.len() as u32).to_le_bytes();
    let mut bytes = [&MAGIC[..], &[FORMAT], &length, &header].concat();
    let (front, length) = (bytes.len(), body.iter().map(|it| it.len()).sum::<usize>());
    bytes.reserve_exact(length + key::APPENDED_BYTES + blake3::OUT_LEN);
    for piece in body.iter().flat_map(|it| it.chunks(PIECE_BYTES)) {
        bytes.extend_from_slice(piece);
        let_others_run();
    }
    public_key.inspect(|&it| key::encrypt(it, &mut bytes, front));
    let hash = hash(&bucket.full_name(name), &bytes);
    bytes.extend(hash);
    bytes.into()
}

fn hash(name: &str, bytes: &[u8]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_keyed(blake3::hash(name.as_bytes()).as_bytes());
    for piece in bytes.chunks(PIECE_BYTES) {
        hasher.update(piece);
        let_others_run();
    }
    hasher.finalize().into()
}

/// An object that is missing or damaged. Unlike other errors, it will not pass.
#[derive(Debug)]
pub struct Unsound {
    pub name: String,
    pub how: &'static str,
}

impl std::fmt::Display for Unsound {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the store's object {} is {}", self.name, self.how)
    }
}

/// Gives none for an object that is [`Unsound`].
pub fn unless_unsound<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is::<Unsound>() => Ok(None),
        result => result.map(Some),
    }
}

impl<H: DeserializeOwned> Object<H> {
    pub async fn read(bucket: &Bucket, name: &str) -> Result<Self> {
        let missing = || Unsound { name: bucket.missing_name(name), how: "missing" };
        let (name, bytes) = bucket.get(name).await?.with_context(missing)?;
        let damaged = || Unsound { name: name.clone(), how: "damaged" };
        let (sealed, _) = (bytes.split_last_chunk::<32>())
            .filter(|(sealed, sum)| hash(&name, sealed) == **sum)
            .with_context(damaged)?;
        let (&[format, a, b, c, d], rest) =
            sealed.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).with_context(damaged)?;
        ensure!(
            format == FORMAT,
            "the store's object {name} has format {format}, and this program reads format {FORMAT}; \
             run the release that wrote it"
        );
        let length = u32::from_le_bytes([a, b, c, d]) as usize;
        let (header, body) = rest.split_at_checked(length).with_context(damaged)?;
        let header = serde_json::from_slice(header).ok().with_context(damaged)?;
        let (front, body) = (bytes.slice(..sealed.len() - body.len()), bytes.slice_ref(body));
        Ok(Self { header, name, front, body })
    }

    pub fn bytes(&self) -> usize {
        self.front.len() + self.body.len()
    }

    /// Its body, given the key if its cluster has one.
    pub fn open(&self, key: Option<&Key>) -> Result<Bytes> {
        let Some(key) = key else { return Ok(self.body.clone()) };
        key.decrypt(&self.front, &self.body).map(Bytes::from).with_context(|| self.damaged())
    }

    /// The error for a body that makes no sense.
    pub fn damaged(&self) -> Unsound {
        Unsound { name: self.name.clone(), how: "damaged" }
    }
}

/// Appends an item to a body that is a list of them.
pub fn push_item(body: &mut Vec<u8>, item: &[u8]) {
    tollgate_ledger::encode(&item.len(), body);
    body.extend_from_slice(item);
}

/// The items of such a body, unless it is malformed.
pub fn items(mut body: &[u8]) -> Option<Vec<&[u8]>> {
    let mut items = Vec::new();
    while !body.is_empty() {
        let (item, rest) = postcard::take_from_bytes(body).ok()?;
        items.push(item);
        body = rest;
    }
    Some(items)
}
