//! Every decoder, fed valid input that has been mutated.
//!
//! None may panic, every refusal must be the caller's fault and say that nothing happened, and what
//! is accepted must be what a plain JSON parser sees in the same bytes.

use proptest::{prelude::*, sample::Index};
use serde_json::Value;

use crate::{
    api::{
        Effect, FaultRequest, IdempotencyKey, IssueRequest, OpenRequest, Problem,
        RedemptionRequest, TransferRequest,
    },
    batch::{items::split, read_in_one_pass},
    cursor::{StreamCursor, tests::cluster},
    decode::decode_object,
    routes::wallets::named,
    submission::Submission,
};

const BODIES: [&str; 8] = [
    r#"{"key":"order-17","from":1,"to":2,"amount":25,"tier":"instant","downgrade":false}"#,
    r#"{"key":"k","from":"18446744073709551615","to":9007199254740993,"amount":"1","after":["3:k"]}"#,
    r#"{"key":"01890a5d-ac96-774b-bcce-b302099a8057","to":1,"amount":1000}"#,
    r#"{"transfers":[{"from":1,"to":2,"amount":3},{"key":"k","from":4,"to":5,"amount":6}]}"#,
    r#"[{"key":"k","from":1,"to":2,"amount":3}]"#,
    r#"{"ids":[1,2,"3"]}"#,
    r#"{"range":{"first":1,"last":18446744073709551615}}"#,
    r#"{"action":"heal","shard":1,"hold_ms":5}"#,
];

const BATCHES: [&str; 3] = [BODIES[3], BODIES[4], r#"[["k",1,2,3,null,null,null]]"#];

const SPLICES: [&str; 16] = [
    "",
    "0",
    "-",
    ".5",
    "e9",
    "9999999999",
    "\"",
    "\\u0000",
    "\\ud800",
    "null",
    "[[[[",
    "{}",
    ",",
    "é",
    " ",
    r#","amount":7"#,
];

fn mutated(originals: Vec<String>) -> impl Strategy<Value = Vec<u8>> {
    let splice = prop_oneof![
        3 => prop::sample::select(&SPLICES).prop_map(|text| text.as_bytes().to_vec()),
        1 => prop::collection::vec(any::<u8>(), 1..3),
    ];
    let edits = prop::collection::vec((any::<Index>(), 0..3usize, splice), 0..3);
    (prop::sample::select(originals), edits).prop_map(|(original, edits)| {
        let mut bytes = original.into_bytes();
        for (at, cut, splice) in edits {
            let at = at.index(bytes.len() + 1);
            bytes.splice(at..bytes.len().min(at + cut), splice);
        }
        bytes
    })
}

fn accepted<T>(decoded: Result<T, Problem>) -> Option<T> {
    let check = |problem: Problem| {
        assert!(matches!(problem.status, 400 | 422), "{problem:?}");
        assert_eq!(problem.effect, Some(Effect::None));
    };
    decoded.map_err(check).ok()
}

fn check_payment(json: &[u8]) {
    let Some(request) = accepted(decode_object::<TransferRequest>(json)) else { return };
    let Some(transfer) = accepted(request.into_transfer(IdempotencyKey::default())) else { return };
    let plain = serde_json::from_slice::<Value>(json).unwrap();
    let field = |name: &str| plain[name].to_string().replace('"', "");
    assert_eq!(transfer.id.wallet.to_string(), field("from"));
    assert_eq!(transfer.payee().unwrap().to_string(), field("to"));
    assert_eq!(transfer.amount.to_string(), field("amount"));
    assert_eq!(Some(transfer.id.key.to_string().as_str()), plain["key"].as_str());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn bodies(json in mutated(BODIES.map(String::from).into())) {
        check_payment(&json);
        accepted(split(&json)).iter().flatten().for_each(|item| check_payment(item.get().as_bytes()));
        let header = IdempotencyKey::default;
        accepted(decode_object::<IssueRequest>(&json).and_then(|it| it.into_transfer(header())));
        accepted(decode_object::<RedemptionRequest>(&json).and_then(|it| it.into_transfer(header())));
        accepted(decode_object::<FaultRequest>(&json));
        if let Some(request) = accepted(decode_object::<OpenRequest>(&json)) {
            prop_assert!(named(&request).map_or(0, |wallets| wallets.len()) <= 100_000);
        }
    }

    #[test]
    fn a_batch_reads_the_same_in_one_pass_as_row_by_row(json in mutated(BATCHES.map(String::from).into())) {
        let Some(rows) = read_in_one_pass(&json) else { return Ok(()) };
        let read = |json: &str| Submission::of_payment(decode_object(json.as_bytes())?, IdempotencyKey::default());
        prop_assert_eq!(rows, Vec::from_iter(split(&json)?.iter().map(|item| read(item.get()))));
    }

    #[test]
    fn cursors(text in mutated(vec![StreamCursor::new(&cluster("id"), 5, 0, [7, 1 << 40].map(|event| tollgate_wire::Cursor { event, term: event, ..Default::default() })).text()])) {
        let cursor = StreamCursor::parse(&String::from_utf8_lossy(&text), &cluster("id")).and_then(|it| it.part(0..2));
        prop_assert!(cursor.is_none_or(|cursor| (cursor.place(0).event, cursor.place(1).event) == (7, 1 << 40)));
    }
}

#[test]
fn nesting_without_end_does_not_overflow_the_stack() {
    for opening in ["[", r#"{"transfers":"#, r#"{"ids":["#] {
        let json = opening.repeat(200_000).into_bytes();
        assert!(accepted(split(&json)).is_none());
        assert!(accepted(decode_object::<OpenRequest>(&json)).is_none());
    }
}
