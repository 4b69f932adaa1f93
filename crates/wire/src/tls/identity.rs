//! Certificates and keys in PEM, as tools and people save them.

use pem::Pem;
use rustls::{
    pki_types::{CertificateDer, PrivateKeyDer},
    sign::CertifiedKey,
};

use super::{Certificate, TlsError, provider};

/// A key with its chain, and what its own certificate says.
#[derive(Debug)]
pub(super) struct Identity {
    pub certified: std::sync::Arc<CertifiedKey>,
    pub own: Certificate,
}

impl Identity {
    /// From a text that has both the chain and the key.
    pub fn from_pem(pem: &[u8]) -> Result<Self, TlsError> {
        Self::new(certificates(pem)?, key(pem)?)
    }

    /// The key's own certificate may be anywhere in `chain`. TLS wants it first.
    pub fn new(
        mut chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, TlsError> {
        let key = provider().key_provider.load_private_key(key).map_err(|_| TlsError::KeyType)?;
        let mut parsed: Vec<_> =
            chain.iter().map(|der| Certificate::parse(der)).collect::<Result<_, _>>()?;
        let is_own = |it: &Certificate| key.public_key().as_deref() == Some(&it.public_key[..]);
        let index = parsed.iter().position(is_own).ok_or(TlsError::WrongKey)?;
        chain[..=index].rotate_right(1);
        Ok(Self { certified: CertifiedKey::new(chain, key).into(), own: parsed.swap_remove(index) })
    }
}

/// All the certificates in a text, of which there is at least one.
pub(super) fn certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let found = sections(pem)?.into_iter().filter(|section| section.tag() == "CERTIFICATE");
    let found = Vec::from_iter(found.map(|section| section.into_contents().into()));
    if found.is_empty() { Err(TlsError::Missing("CERTIFICATE")) } else { Ok(found) }
}

/// The first private key in a text.
pub(super) fn key(pem: &[u8]) -> Result<PrivateKeyDer<'static>, TlsError> {
    let found = sections(pem)?.into_iter().find(|section| section.tag().ends_with("PRIVATE KEY"));
    let section = found.ok_or(TlsError::Missing("PRIVATE KEY"))?;
    if section.tag().starts_with("ENCRYPTED") || section.headers().get("DEK-Info").is_some() {
        return Err(TlsError::Encrypted);
    }
    section.into_contents().try_into().map_err(|_| TlsError::KeyType)
}

fn sections(pem: &[u8]) -> Result<Vec<Pem>, TlsError> {
    let text = crate::text::decode(pem).map_err(TlsError::NotText)?;
    let sections = pem::parse_many(text).map_err(|_| TlsError::Damaged)?;
    // The library passes over a last section that has no end.
    if sections.len() != text.matches("-----BEGIN").count() {
        return Err(TlsError::Damaged);
    }
    Ok(sections)
}
