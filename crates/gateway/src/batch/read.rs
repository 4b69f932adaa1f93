//! Reads a batch in one pass, if every row has the form of a payment.
//!
//! The usual row is read directly. Any other goes to serde, which remains the definition.

use std::{num::NonZeroU64, str::FromStr};

use serde_json::Deserializer;
use tollgate_wire::BATCH_MAX;

use crate::{
    api::{IdempotencyKey, Object, Positive, Problem, Text, TransferRequest},
    submission::Submission,
};

/// Gives nothing if the batch or any row is malformed. Reading each row by itself then says which.
pub fn read_in_one_pass(json: &[u8]) -> Option<Vec<Result<Submission, Problem>>> {
    let (mut rest, mut rows) = (Unread(str::from_utf8(json).ok()?), Vec::new());
    let is_wrapped = rest.skip("{").is_some();
    if is_wrapped {
        rest.skip(r#""transfers""#)?.skip(":")?;
    }
    rest.skip("[")?;
    loop {
        rows.push(Submission::of_payment(rest.row()?, IdempotencyKey::default()));
        if rows.len() == BATCH_MAX || rest.skip(",").is_none() {
            break;
        }
    }
    rest.skip("]")?;
    if is_wrapped {
        rest.skip("}")?;
    }
    rest.skip("")?.0.is_empty().then_some(rows)
}

struct Unread<'a>(&'a str);

impl<'a> Unread<'a> {
    fn row(&mut self) -> Option<TransferRequest> {
        let start = self.0;
        self.usual_row().or_else(|| {
            let mut values = Deserializer::from_str(start).into_iter();
            let Object(request) = values.next()?.ok()?;
            self.0 = &start[values.byte_offset()..];
            Some(request)
        })
    }

    fn usual_row(&mut self) -> Option<TransferRequest> {
        let (mut key, mut from, mut to, mut amount, mut reference, mut tier) =
            (None, None, None, None, None, None);
        self.skip("{")?;
        loop {
            let name = self.string()?;
            self.skip(":")?;
            let is_repeated = match name {
                "key" => key.replace(self.text()?).is_some(),
                "from" => from.replace(self.number()?).is_some(),
                "to" => to.replace(self.number()?).is_some(),
                "amount" => amount.replace(self.number()?).is_some(),
                "reference" => reference.replace(self.text()?).is_some(),
                "tier" => tier.replace(self.text()?).is_some(),
                _ => return None,
            };
            if is_repeated {
                return None;
            }
            if self.skip(",").is_none() {
                break;
            }
        }
        self.skip("}")?;
        Some(TransferRequest {
            key,
            from: from?,
            to,
            amount,
            reference,
            tier,
            legs: None,
            kind: None,
            expires_in_ms: None,
            replaces: None,
            may_grow: None,
            hold: None,
            keep: None,
            up_to: None,
            force: None,
            refund_of: None,
            leg: None,
            downgrade: None,
            after: None,
            wait_for_funds: None,
        })
    }

    /// Skips any white space, and then `token` if that comes next.
    #[inline(always)]
    fn skip(&mut self, token: &str) -> Option<&mut Self> {
        while let [b' ' | b'\t' | b'\r' | b'\n', ..] = self.0.as_bytes() {
            self.0 = &self.0[1..];
        }
        self.0 = self.0.strip_prefix(token)?;
        Some(self)
    }

    /// One that has no escape.
    fn string(&mut self) -> Option<&'a str> {
        let text = self.skip("\"")?.0;
        let length = text.bytes().position(|byte| matches!(byte, ..b' ' | b'"' | b'\\'))?;
        self.0 = text[length..].strip_prefix('"')?;
        Some(&text[..length])
    }

    fn text<T: FromStr>(&mut self) -> Option<Text<T>> {
        self.string()?.parse().ok().map(Text)
    }

    /// Digits, bare or in quotes.
    fn number(&mut self) -> Option<Positive> {
        let is_quoted = self.skip("\"").is_some();
        let (digits, rest) = self.0.split_at(self.0.bytes().position(|it| !it.is_ascii_digit())?);
        self.0 = if is_quoted { rest.strip_prefix('"')? } else { rest };
        NonZeroU64::from_str(digits).ok().filter(|_| !digits.starts_with('0')).map(Positive)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::{batch::items::split, decode::decode_object};

    /// Mostly what a usual row has, and otherwise what comes close.
    fn fields() -> impl Strategy<Value = String> {
        prop_oneof![
            r#""(from|to|amount)":[ \x0c]?("[ 0+]?[0-9]{1,20} ?"|[-0]?[0-9]{1,20}(\.0|e1)?|null)"#,
            r#""reference" ?:"([a-zé ,}]|\\["n]|\t){0,3}""#,
            r#"\n?"tier":"(fast|safe|Safe|s\\u0061fe)"\r?"#,
            r#""(key":"k"|keep":false|\\u0074o":3)"#,
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]

        #[test]
        fn a_row_is_read_as_serde_would_read_it(more in vec(fields(), 0..3), usual in 0..=4_usize) {
            let fields = [r#""key":"a""#, r#""from":1"#, r#""to":"2""#, r#""amount": 3"#];
            let fields = fields.into_iter().take(usual).chain(more.iter().map(String::as_str));
            let row = format!("{{{}}}", Vec::from_iter(fields).join(","));
            let read = || {
                let request = decode_object(row.as_bytes()).ok()?;
                Some(Submission::of_payment(request, IdempotencyKey::default()))
            };
            let batch = format!(r#" {{ "transfers" : [{row} , {row}] }} "#);
            prop_assert_eq!(read_in_one_pass(batch.as_bytes()), [read(), read()].into_iter().collect());
        }
    }

    #[test]
    fn a_batch_is_taken_only_if_serde_would_take_it() {
        let full = format!("[{}R]", "R,".repeat(BATCH_MAX - 1));
        let flawed = [
            "[]",
            "[R,]",
            "[R R]",
            "[R",
            "[R]]",
            "[R]}",
            "[R]\x0c",
            "R",
            r#"{"transfers":[R]"#,
            r#"{"transfers":[R],}"#,
        ];
        for form in flawed.into_iter().chain(["[R]", &full, &full.replace('[', "[R,")]) {
            let json = form.replace('R', r#"{"key":"a","from":1,"to":2,"amount":3}"#);
            assert_eq!(
                read_in_one_pass(json.as_bytes()).is_some(),
                split(json.as_bytes()).is_ok(),
                "{form:.30}"
            );
        }
    }
}
