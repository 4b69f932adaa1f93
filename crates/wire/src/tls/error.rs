//! Why TLS cannot be set up or has failed, and what to do about it.

use std::{
    io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use humantime::format_rfc3339_seconds as date;
use rustls::{AlertDescription as Alert, CertificateError as Flaw};

use super::Kind;

const READMIT: &str = "a machine that has missed a rotation needs `tollgate cert admit`";

/// Why TLS cannot be set up.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error(
        "cannot read {0}: {1}; `tollgate init` makes it, and it must be copied to this machine"
    )]
    NotCopied(PathBuf, io::Error),
    #[error("cannot write {0}: {1}")]
    Unwritable(PathBuf, io::Error),
    #[error("cannot use {0}: {1}")]
    InFile(PathBuf, Box<Self>),
    #[error("{0} was not made for this machine by this cluster's authority: {1}")]
    Foreign(PathBuf, rustls::Error),
    #[error("{0:?} cannot be the name or host of a machine with certificates")]
    BadName(String),
    #[error("it is not PEM: either it is binary, such as DER or PKCS #12, or {0}")]
    NotText(io::Error),
    #[error("not a certificate or key in PEM: it has no line `-----BEGIN {0}-----`")]
    Missing(&'static str),
    #[error("a certificate or key in it is damaged or cut short")]
    Damaged,
    #[error("the key has a passphrase; save it without one, as `openssl pkey` does")]
    Encrypted,
    #[error("the key is not RSA of 2048 to 4096 bits, ECDSA on P-256 or P-384, or Ed25519")]
    KeyType,
    #[error("the key belongs to none of the certificates")]
    WrongKey,
    #[error("the certificate has no subject alternative name, so no caller would be shown it")]
    Nameless,
    #[error("the {} certificate expired at {}; {}", .0.name(), date(*.1), .0.remedy())]
    Expired(Kind, SystemTime),
    #[error("the certificate is not valid until {}; check this machine's clock", date(*.0))]
    Early(SystemTime),
    #[error("the certificate is from before the last rotation; {READMIT}")]
    Revoked,
    #[error("it is the key of no authority in ca.pem; use the latest copies of both")]
    UnknownAuthority,
    #[error(
        "{0} is missing; if it is lost, replace the authority, beginning with `tollgate cert add-authority`"
    )]
    NoAuthorityKey(PathBuf),
    #[error("no new authority is waiting; run `tollgate cert add-authority` first")]
    NoNextAuthority,
    #[error("another `tollgate cert` is changing {0}")]
    Busy(PathBuf),
    #[error("cannot start the thread that watches certificates: {0}")]
    Thread(io::Error),
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("a certificate or key cannot be used: {0}")]
    Unusable(#[from] rustls::Error),
}

impl TlsError {
    pub(super) fn in_file(self, path: &Path) -> Self {
        Self::InFile(path.to_owned(), self.into())
    }
}

/// What would help after a handshake has failed with `error`, at either end.
pub fn advice(error: &rustls::Error) -> &'static str {
    use rustls::Error::{AlertReceived, InvalidCertificate};
    match error {
        InvalidCertificate(Flaw::ExpiredContext { .. })
        | AlertReceived(Alert::CertificateExpired) => {
            "if the clocks at both ends are right, run `tollgate cert rotate`"
        }
        InvalidCertificate(Flaw::NotValidYetContext { .. }) => "check this machine's clock",
        InvalidCertificate(Flaw::Revoked) | AlertReceived(Alert::CertificateRevoked) => READMIT,
        _ => "is this the right ca.pem?",
    }
}
