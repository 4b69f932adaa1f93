//! A receipt, and what its destination reports.

use serde::{Deserialize, Serialize};

#[cfg_attr(feature = "successor", allow(unused_imports))]
use crate::{Attempt, Head, Reason, Receipt, Report, Return, Transfer};

#[cfg(not(feature = "successor"))]
stored_as!(Receipt => StoredReceipt);
stored_as! {
    Head => StoredHead,
    Return => StoredReturn,
    Report => StoredReport,
}

#[cfg(not(feature = "successor"))]
#[derive(Serialize, Deserialize)]
#[serde(remote = "Receipt")]
struct StoredReceipt {
    head: Head,
    transfer: Transfer,
    attempt: Option<Attempt>,
    returned: Option<Return>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Head")]
struct StoredHead {
    sequence: u64,
    #[serde(with = "postcard::fixint::le")]
    hash: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Return")]
struct StoredReturn {
    of: u64,
    reason: Reason,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Report")]
struct StoredReport {
    through: Head,
    last_return: u64,
}
