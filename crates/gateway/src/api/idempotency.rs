//! The key that makes a request safe to send again.
//!
//! Only the caller knows which requests are retries of one another, so the gateway never makes a
//! key up, and never ignores one: a request with none, or with two that differ, moves no money.

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, HeaderValue, request::Parts},
};
use tollgate_ledger::{BadName, Key};
use utoipa::IntoParams;

use super::{Code, Problem, Text};

const HEADER: &str = "idempotency-key";

/// What a request's `Idempotency-Key` header holds, if it has one.
#[derive(Default, IntoParams)]
#[into_params(names("Idempotency-Key"), parameter_in = Header)]
pub struct IdempotencyKey(
    /// The transfer's `key`, bare or in double quotes. If the body has one too, they must be equal.
    #[param(value_type = Option<String>, pattern = r#"^([A-Za-z0-9_.-]{1,64}|"[A-Za-z0-9_.-]{1,64}")$"#)]
    Option<Key>,
);

impl IdempotencyKey {
    /// The request's one key, given the `key` field of its body.
    pub fn merge(self, field: Option<Text<Key>>) -> Result<Key, Problem> {
        match (self.0, field) {
            (Some(header), Some(Text(field))) if header != field => Err(invalid(format_args!(
                "the Idempotency-Key header is {header} and `key` is {field}; a transfer has one key"
            ))),
            (Some(key), _) | (None, Some(Text(key))) => Ok(key),
            (None, None) => Err(invalid(
                "a key is required, so that a retry cannot pay twice: send `key`, or outside a \
                 batch the Idempotency-Key header",
            )),
        }
    }

    /// Fails if the header was sent with a batch. Nothing remembers a batch as a whole, so the
    /// header would not give the protection that its sender expects.
    pub fn refuse_for_batch(self) -> Result<(), Problem> {
        match self.0 {
            None => Ok(()),
            Some(_) => Err(invalid(
                "a batch takes no Idempotency-Key header; give each payment its own `key`",
            )),
        }
    }

    pub fn parse(headers: &HeaderMap) -> Result<Self, Problem> {
        let mut values = headers.get_all(HEADER).iter();
        let key = values.next().map(parse_key).transpose();
        let key = key.map_err(|bad| invalid(format_args!("Idempotency-Key: {bad}")))?;
        if values.any(|other| parse_key(other).ok() != key) {
            return Err(invalid("the Idempotency-Key headers differ; a transfer has one key"));
        }
        Ok(Self(key))
    }
}

impl<S: Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Self::parse(&parts.headers)
    }
}

/// The IETF draft puts the key in double quotes, and most payment APIs do not. No character of a
/// key needs an escape, so the quotes are the only difference.
fn parse_key(value: &HeaderValue) -> Result<Key, BadName> {
    let text = value.to_str().map_err(|_| BadName::Key)?;
    text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(text).parse()
}

fn invalid(detail: impl std::fmt::Display) -> Problem {
    Problem::new(Code::InvalidInput, detail).without_effect()
}
