//! What a certificate says, and when to warn that it will expire.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use humantime::format_rfc3339_seconds as date;
use x509_parser::{
    extensions::{GeneralName, ParsedExtension},
    time::ASN1Time,
    x509::X509Name,
};

use super::{REPLICA, TlsError};

pub(super) const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Counts a cluster's rotations. A machine's certificate bears that of the rotation which made it, and
/// an authority's the oldest that is still accepted. A certificate that bears none has series 0.
pub type Series = u32;

/// The fields of a certificate that Tollgate goes by. Parsing checks no signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub series: Series,
    /// Of an authority: how many machines had been removed when the rotation to that series began.
    pub(super) removals: u32,
    pub starts: SystemTime,
    pub expires: SystemTime,
    /// The common names of its holder and of its authority.
    pub(super) subject: String,
    pub(super) issuer: String,
    /// The identifiers of their keys, if it gives them.
    pub(super) key_id: Option<Vec<u8>>,
    pub(super) issuers_key_id: Option<Vec<u8>>,
    pub(super) public_key: Vec<u8>,
    pub(super) has_names: bool,
    pub(super) names_an_address: bool,
}

impl Certificate {
    pub fn parse(der: &[u8]) -> Result<Self, TlsError> {
        let (_, parsed) =
            x509_parser::parse_x509_certificate(der).map_err(|_| TlsError::Damaged)?;
        let names = parsed.subject_alternative_name().map_err(|_| TlsError::Damaged)?;
        let names = names.map_or(&[][..], |names| &names.value.general_names);
        let time = |at: ASN1Time| UNIX_EPOCH + Duration::from_secs(at.timestamp().max(0) as u64);
        let (mut key_id, mut issuers_key_id) = (None, None);
        for extension in parsed.extensions() {
            match extension.parsed_extension() {
                ParsedExtension::SubjectKeyIdentifier(id) => key_id = Some(id.0.to_vec()),
                ParsedExtension::AuthorityKeyIdentifier(authority) => {
                    issuers_key_id = authority.key_identifier.as_ref().map(|id| id.0.to_vec());
                }
                _ => {}
            }
        }
        Ok(Self {
            series: number_in(names, "series-"),
            removals: number_in(names, "removals-"),
            starts: time(parsed.validity().not_before),
            expires: time(parsed.validity().not_after),
            subject: common_name(parsed.subject()),
            issuer: common_name(parsed.issuer()),
            key_id,
            issuers_key_id,
            public_key: parsed.public_key().raw.to_vec(),
            has_names: !names.is_empty(),
            names_an_address: names.iter().any(|name| matches!(name, GeneralName::IPAddress(_))),
        })
    }

    /// Whether it names `authority` as its issuer, and no other key than that one's.
    pub(super) fn is_from(&self, authority: &Self) -> bool {
        let key_ids = self.issuers_key_id.as_ref().zip(authority.key_id.as_ref());
        self.issuer == authority.subject && key_ids.is_none_or(|(named, own)| named == own)
    }

    /// Fails unless this machine's clock is within its dates.
    pub(super) fn check_dates(&self, kind: Kind) -> Result<(), TlsError> {
        let now = SystemTime::now();
        if now > self.expires {
            Err(TlsError::Expired(kind, self.expires))
        } else if now < self.starts {
            Err(TlsError::Early(self.starts))
        } else {
            Ok(())
        }
    }
}

/// A series is written as one more name, which every tool can show and none will refuse.
pub(super) fn series_name(series: Series) -> String {
    format!("series-{series}.{REPLICA}")
}

pub(super) fn removals_name(removals: u32) -> String {
    format!("removals-{removals}.{REPLICA}")
}

fn number_in(names: &[GeneralName<'_>], prefix: &str) -> u32 {
    let number = |name: &GeneralName<'_>| {
        let GeneralName::DNSName(name) = name else { return None };
        name.strip_prefix(prefix)?.strip_suffix(REPLICA)?.strip_suffix('.')?.parse().ok()
    };
    names.iter().find_map(number).unwrap_or(0)
}

fn common_name(name: &X509Name<'_>) -> String {
    name.iter_common_name().filter_map(|part| part.as_str().ok()).collect()
}

/// Whose a certificate is, and so how it is renewed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Authority,
    Machine,
    /// The operator's own, which a gateway serves.
    Company,
    /// One in its chain, above its own issuer.
    Intermediate,
}

impl Kind {
    /// Its label in metrics and in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Authority => "authority",
            Self::Machine => "machine",
            Self::Company => "company",
            Self::Intermediate => "intermediate",
        }
    }

    pub(super) fn remedy(self) -> &'static str {
        match self {
            Self::Authority => "replace it, beginning with `tollgate cert add-authority`",
            Self::Machine => "run `tollgate cert rotate`",
            Self::Company => "renew the file that --gateway-cert names",
            Self::Intermediate => {
                "renew it in the file that --gateway-cert names, or take it out if no caller needs it"
            }
        }
    }

    /// What to tell the operator, if such a certificate on these machines expires soon.
    pub fn warning(self, machines: &str, expires: SystemTime) -> Option<String> {
        let notice = match self {
            // Every client must be given the next one.
            Self::Authority => 180 * DAY,
            Self::Machine => 60 * DAY,
            // Tools that renew such certificates leave them until 15 to 30 days before.
            Self::Company | Self::Intermediate => 14 * DAY,
        };
        let verb = match expires.duration_since(SystemTime::now()) {
            Ok(left) if left > notice => return None,
            Ok(_) => "expires",
            Err(_) => "expired",
        };
        let (kind, date, remedy) = (self.name(), date(expires), self.remedy());
        Some(format!("The {kind} certificate on {machines} {verb} at {date}, so {remedy}."))
    }
}
