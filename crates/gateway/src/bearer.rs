//! The token in a request's `Authorization` header.

use axum::http::{HeaderMap, HeaderValue, header};
use tollgate_ledger::TokenId;
use tollgate_wire::Token;

use crate::api::{Code, Problem};

/// Far longer than any real token. It is passed on, so it must not be allowed to fill a frame.
const TOKEN_BYTES_MAX: usize = 256;

/// The token that a request shows.
pub fn bearer(headers: &HeaderMap) -> Result<Token, Problem> {
    headers.get(header::AUTHORIZATION).and_then(token_in).ok_or_else(|| {
        Problem::new(Code::Unauthenticated, "send a token, as `Authorization: Bearer <token>`")
    })
}

/// The token in the value of an `Authorization` header.
pub fn token_in(authorization: &HeaderValue) -> Option<Token> {
    token_text(authorization).map(Token::from)
}

/// The text of the token in an `Authorization` header, without a copy.
pub fn token_text(authorization: &HeaderValue) -> Option<&str> {
    const SCHEME: &[u8] = b"bearer ";
    let (scheme, token) = authorization.as_bytes().split_at_checked(SCHEME.len())?;
    let is_token = scheme.eq_ignore_ascii_case(SCHEME) && token.len() <= TOKEN_BYTES_MAX;
    str::from_utf8(token).ok().filter(|token| is_token && token.is_ascii())
}

/// The ID of that token, or the default ID if there is none.
pub fn token_id(authorization: Option<&HeaderValue>) -> TokenId {
    authorization.and_then(token_in).map(|token| token.id()).unwrap_or_default()
}
