//! Signatures, as Standard Webhooks specifies them.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use ring::hmac;

/// The keys that sign each request. There are several while a receiver changes to a new one.
pub struct Secrets(Vec<hmac::Key>);

impl FromStr for Secrets {
    type Err = anyhow::Error;

    /// Reads secrets that are separated by white space. No error quotes any part of one.
    fn from_str(text: &str) -> Result<Self> {
        let parse = |secret: &str| {
            let encoded = secret.strip_prefix("whsec_").context("it must begin with whsec_")?;
            let key = BASE64_STANDARD.decode(encoded).ok().context("it is not base64")?;
            ensure!((24..=64).contains(&key.len()), "it must have 24 to 64 bytes");
            Ok(hmac::Key::new(hmac::HMAC_SHA256, &key))
        };
        let keys = text.split_whitespace().map(parse).collect::<Result<Vec<_>>>()?;
        ensure!(!keys.is_empty(), "it is empty");
        Ok(Self(keys))
    }
}

impl Secrets {
    /// The value of the header `webhook-signature`.
    pub(crate) fn sign(&self, id: &str, unix_seconds: u64, body: &[u8]) -> String {
        let prefix = format!("{id}.{unix_seconds}.");
        let sign = |key| {
            let mut signer = hmac::Context::with_key(key);
            signer.update(prefix.as_bytes());
            signer.update(body);
            format!("v1,{}", BASE64_STANDARD.encode(signer.sign()))
        };
        self.0.iter().map(sign).collect::<Vec<_>>().join(" ")
    }
}
