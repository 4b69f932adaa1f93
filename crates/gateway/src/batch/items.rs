//! Taking a batch's JSON apart, item by item.

use serde::Deserialize;
use serde_json::value::RawValue;
use tollgate_ledger::MEMBERS_MAX;
use tollgate_wire::{BATCH_MAX, Member};

use crate::{
    api::{Batch, Code, Problem},
    decode::{decode, decode_object},
    submission::Submission,
};

/// A batch's items, unread, so that a bad one spoils no other.
pub fn split(json: &[u8]) -> Result<Vec<&RawValue>, Problem> {
    unwrap(json).map(|(items, _)| items)
}

/// A batch's unread items, and whether it is atomic.
pub fn unwrap(json: &[u8]) -> Result<(Vec<&RawValue>, bool), Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Wrapped<'a> {
        #[serde(borrow)]
        transfers: Vec<&'a RawValue>,
        atomic: Option<bool>,
    }
    let Wrapped { transfers: items, atomic } = match json.trim_ascii_start() {
        [b'[', ..] => Wrapped { transfers: decode(json)?, atomic: None },
        _ => decode_object(json)?,
    };
    let code = match items.len() {
        1..=BATCH_MAX => return Ok((items, atomic == Some(true))),
        0 => Code::InvalidInput,
        _ => Code::BatchTooLarge,
    };
    Err(Problem::new(code, format_args!("a batch has 1 to {BATCH_MAX} transfers")).without_effect())
}

impl Batch {
    /// The members of the group that the JSON of a batch stands for, whether or not it says `atomic`.
    pub fn read_group(json: &[u8]) -> Result<Vec<Member>, Problem> {
        let rows = split(json)?;
        let member = |(index, row): (usize, &RawValue)| {
            let request = decode_object(row.get().as_bytes());
            let submission = request.and_then(|it| Submission::of_payment(it, Default::default()));
            submission.map(Submission::into_member).map_err(|problem| Problem {
                detail: format!("member {index}: {}", problem.detail),
                ..problem
            })
        };
        // One too many is flaw enough.
        rows.into_iter().take(MEMBERS_MAX + 1).enumerate().map(member).collect()
    }
}
