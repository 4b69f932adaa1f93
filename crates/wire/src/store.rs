//! The object store that a cluster ships its log to: which it is, and how far it lags.

use serde::{Deserialize, Serialize};

const URL_BYTES_MAX: usize = 1_024;
const ID_BYTES_MAX: usize = 64;

pub(crate) fn is_url(text: &str) -> bool {
    let has_scheme = ["s3://", "file:///"].iter().any(|it| text.starts_with(it));
    has_scheme && text.len() <= URL_BYTES_MAX && !text.contains(char::is_control)
}

/// Where to ship, and for whom to encrypt. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreTarget {
    /// `s3://bucket/prefix` or `file:///folder`.
    pub url: String,
    /// The public half of the operator's key, in hex. Without it, nothing is encrypted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_key: Option<String>,
    /// The ID in a folder's marker, which tells it from other volumes at that path. It needs version 20.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
}

impl StoreTarget {
    /// What keeps a cluster from shipping there.
    pub fn flaw(&self, is_dev: bool) -> Option<&'static str> {
        if !is_url(&self.url) {
            return Some("a store is s3://bucket/prefix or file:///folder, in at most 1024 bytes");
        }
        if self.id.as_ref().is_some_and(|it| it.len() > ID_BYTES_MAX) {
            return Some("a store's id has at most 64 bytes");
        }
        match (&self.public_key, self.key_bytes()) {
            (None, _) if !is_dev => {
                Some("only a dev cluster's store may be unencrypted; pass --store-key FILE")
            }
            (Some(_), None) => Some("a store's public_key must be 64 hex digits"),
            _ => None,
        }
    }

    /// The public key, if there is a well-formed one.
    pub fn key_bytes(&self) -> Option<[u8; 32]> {
        blake3::Hash::from_hex(self.public_key.as_ref()?).ok().map(Into::into)
    }

    /// The text that a log and the books keep. It is empty for a store that has been detached.
    pub fn to_stored(target: Option<&Self>) -> String {
        target.map_or_else(String::new, |it| toml::to_string(it).expect("TOML can hold any text"))
    }

    /// The store that such a text names.
    pub fn from_stored(text: &str) -> Option<Self> {
        toml::from_str(text).ok()
    }
}

/// What a leader knows of its shard's copy in the store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatus {
    /// Which store, and for which key.
    pub url: String,
    #[serde(default)]
    pub public_key: Option<String>,
    /// The [ID](StoreTarget::id) that its folder must have.
    #[serde(default)]
    pub id: Option<String>,
    /// Whether it has lately found all in the store that a restore of its shard would read.
    pub is_restorable: bool,
    /// Why it cannot tell that, although it has shipped everything.
    #[serde(default)]
    pub unverified: Option<String>,
    /// For how long there have been commits that a restore would lack.
    pub lag_ms: u64,
    /// Why the last attempt to ship has failed, unless a later one has succeeded.
    pub error: Option<String>,
}

impl StoreStatus {
    /// A disaster may lose this much. Any more lag is worth a warning.
    pub const LAG_MS_MAX: u64 = 5_000;
}
