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
    /// The certificates above it, from its issuer upward.
    pub issuers: Vec<Certificate>,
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
        let own = parsed.swap_remove(index);
        let issuer = |of: &Certificate| {
            let issuers = parsed.iter().filter(|it| of.is_from(it) && !of.is_from(of));
            issuers.max_by_key(|it| it.expires).cloned()
        };
        let issuers = std::iter::successors(issuer(&own), issuer).take(parsed.len()).collect();
        Ok(Self { certified: CertifiedKey::new(chain, key).into(), own, issuers })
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
    if section.tag().starts_with("ENCRYPTED") {
        return Err(TlsError::Encrypted);
    }
    section.into_contents().try_into().map_err(|_| TlsError::KeyType)
}

fn sections(pem: &[u8]) -> Result<Vec<Pem>, TlsError> {
    let text = crate::text::decode(pem).map_err(TlsError::NotText)?;
    if text.contains("Proc-Type: 4,ENCRYPTED") {
        return Err(TlsError::Encrypted);
    }
    // Nothing else has headers, and the library would take a blank line for their end.
    let one_line = text.replace(['\r', '\n'], " ");
    let sections = pem::parse_many(one_line).map_err(|_| TlsError::Damaged)?;
    // The library passes over a last section that has no end.
    if sections.len() != text.matches("-----BEGIN").count() {
        return Err(TlsError::Damaged);
    }
    Ok(sections)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pair(name: &str) -> (String, String) {
        let made = rcgen::generate_simple_self_signed([name.into()]).unwrap();
        (made.cert.pem(), made.signing_key.serialize_pem())
    }

    #[test]
    fn a_chain_and_its_key_read_the_same_however_they_were_saved() {
        let ((own, key), (middle, _)) = (pair("own"), pair("middle"));
        let clean = format!("{own}{middle}{key}");
        let chain = |text: &str| {
            let identity = Identity::from_pem(text.as_bytes());
            identity.unwrap_or_else(|error| panic!("{error}:\n{text}")).certified.cert.clone()
        };
        assert_eq!(chain(&clean).len(), 2);
        for saved in [
            format!("{key}{middle}{own}"),
            format!("\u{feff}{own}\u{feff}{middle}\u{feff}{key}"),
            format!("Bag Attributes\n    friendlyName: pay\nsubject=CN = own\n{clean}# the end"),
            [&own, &middle, &key].map(|it| it.trim_end()).concat(),
        ] {
            assert_eq!(chain(&saved), chain(&clean));
        }
        for line_end in ["\r\n", "\r", " \n", "\n    ", "\n\n", "\r\r\n", " "] {
            assert_eq!(chain(&clean.replace('\n', line_end)), chain(&clean));
        }
    }

    #[test]
    fn the_error_names_what_is_wrong_with_a_file() {
        let ((own, key), (middle, other_key)) = (pair("own"), pair("middle"));
        let clean = format!("{own}{key}");
        let headers = "KEY-----\nProc-Type: 4,ENCRYPTED\nDEK-Info: AES-256-CBC,00\n\n";
        for (saved, why) in [
            (own.clone().into_bytes(), "no line `-----BEGIN PRIVATE KEY"),
            (key.clone().into(), "no line `-----BEGIN CERTIFICATE"),
            (format!("{own}{other_key}").into(), "belongs to none"),
            (format!("{clean}{}", &middle[..200]).into(), "cut short"),
            (clean.replace("PRIVATE", "ENCRYPTED PRIVATE").into(), "passphrase"),
            (clean.replacen("KEY-----\n", headers, 1).into(), "passphrase"),
            (certificates(own.as_bytes()).unwrap()[0].to_vec(), "DER"),
            (
                format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
                "UTF-8",
            ),
        ] {
            let error = Identity::from_pem(&saved).unwrap_err().to_string();
            assert!(error.contains(why), "{error}");
        }
    }
}
