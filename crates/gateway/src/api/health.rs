//! What somebody needs who has just been paged: advice, the machines, and the latest reverts.

use serde::{Deserialize, Serialize, Serializer};
use tollgate_wire::tls::Kind;
use utoipa::ToSchema;

use super::Event;

/// One kind of thing that is wrong, wherever it is, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Advice {
    /// How much it matters.
    pub severity: Severity,
    /// A stable name: that of a replica's trouble, `unbalanced`, `channel_halted`, `machine_missing`,
    /// `link_down`, `paused`, `memory_budget`, `wallet_limit`, `gateway_not_ready` or `rotation_due`.
    pub code: String,
    /// What is wrong. There is at least one.
    pub findings: Vec<Finding>,
    /// What an operator can do. It may have several lines.
    pub remedy: String,
}

/// How much a trouble matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// The books may be wrong.
    Critical,
    /// Some payments wait or are refused.
    Impaired,
    /// Payments go on, with less to spare.
    Degraded,
}

/// What is wrong with some replicas, shards or machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// Which, for a person.
    pub subject: String,
    /// The reason, for a person.
    pub reason: String,
}

impl Advice {
    /// There is none without a finding.
    pub(crate) fn new(
        severity: Severity,
        code: &str,
        findings: impl IntoIterator<Item = Finding>,
        remedy: &str,
    ) -> Option<Self> {
        let findings = Vec::from_iter(findings);
        (!findings.is_empty()).then(|| Self {
            severity,
            code: code.into(),
            findings,
            remedy: remedy.into(),
        })
    }
}

/// The machines' gateways and certificates.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Machines {
    /// Every gateway that there should be.
    pub gateways: Vec<GatewayStatus>,
    /// Those that the machines which answer are using.
    pub certificates: Vec<Expiry>,
    /// What is wrong with the gateways or the keys. It is empty while a shard has no leader, since none is ready then.
    pub advice: Vec<Advice>,
    /// Certificates that expire soon, or are refused.
    pub warnings: Vec<String>,
}

/// One machine's gateway.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct GatewayStatus {
    /// The machine's name.
    pub machine: String,
    /// Where it was asked.
    pub url: String,
    /// Why it cannot take payments for every shard. Null if it can.
    pub trouble: Option<String>,
    #[serde(skip)]
    pub removals_refused: Option<u32>,
    #[serde(skip)]
    pub company_certificate_expires_ms: Option<u64>,
    #[serde(skip)]
    pub intermediate_expires_ms: Option<u64>,
}

impl GatewayStatus {
    pub fn is_ready(&self) -> bool {
        self.trouble.is_none()
    }
}

/// When one of a machine's certificates expires.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Expiry {
    /// The machine's name.
    pub machine: String,
    /// `machine`, `authority`, `company` or `intermediate`.
    #[serde(serialize_with = "by_name")]
    #[schema(value_type = String)]
    pub kind: Kind,
    /// In Unix time.
    pub expires_ms: u64,
}

fn by_name<S: Serializer>(kind: &Kind, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(kind.name())
}

/// The latest reverts.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Reverts {
    /// Newest first.
    pub events: Vec<Event>,
    /// Whether earlier ones may be missing, since there were too many, the replicas have restarted, or
    /// the retention has passed.
    pub truncated: bool,
    /// The shards that have reverts which cannot be read now.
    pub unreachable: Vec<u16>,
}
