//! The quick encoding of ops and events gives and takes the very bytes that their forms do.

use proptest::{collection::vec, option, prelude::*, sample::Index};
use tollgate_ledger::{
    Acceptance, Amount, Attempt, Batch, Cap, Event, Fact, Head, Key, Kind, Op, Reason, Receipt,
    Return, Step, TokenId, Transfer, TransferId, WalletId,
};

/// Of every length alike.
fn number() -> impl Strategy<Value = u64> {
    (prop_oneof![any::<u64>(), Just(u64::MAX), Just(1 << 63)], 0..64).prop_map(|(it, by)| it >> by)
}

fn wallet() -> impl Strategy<Value = WalletId> {
    number().prop_map(|it| WalletId::new(it.max(1)).unwrap())
}

fn transfer() -> impl Strategy<Value = Transfer> {
    let key = prop_oneof![
        any::<u128>().prop_map(|it| Key::from(uuid::Uuid::from_u128(it))),
        "[a-zA-Z0-9_.-]{1,64}".prop_map(|it| it.parse().unwrap()),
    ];
    let kind = prop_oneof![4 => wallet().prop_map(Kind::Payment), 1 => Just(Kind::Issue)];
    (wallet(), key, kind, number()).prop_map(|(wallet, key, kind, amount)| {
        Transfer::new(TransferId { wallet, key }, kind, Amount(amount))
    })
}

fn attempt() -> impl Strategy<Value = Attempt> {
    (number(), number()).prop_map(|(term, number)| Attempt { term, number })
}

fn op() -> impl Strategy<Value = Op> {
    let acceptance = prop_oneof![
        Just(Acceptance::Durable),
        attempt().prop_map(Acceptance::Instant),
        Just(Acceptance::Downgraded(Cap::Age)),
    ];
    let returned = option::of(number().prop_map(|of| Return { of, reason: Reason::PayeeClosed }));
    let receipt = (number(), number(), transfer(), option::of(attempt()), returned).prop_map(
        |(sequence, hash, transfer, attempt, returned)| Receipt {
            head: Head { sequence, hash },
            transfer,
            attempt,
            returned,
        },
    );
    prop_oneof![
        (transfer(), acceptance).prop_map(|(transfer, how)| Op::Post(transfer, how)),
        (any::<u16>(), number(), receipt)
            .prop_map(|(source, term, receipt)| { Op::Credit { source, term, receipt } }),
        transfer().prop_map(Op::Supersede),
    ]
}

fn event() -> impl Strategy<Value = Event> {
    let step = prop_oneof![
        Just(Step::Completed),
        number().prop_map(Step::Debited),
        Just(Step::Credited),
        Just(Step::Settled),
        Just(Step::Rejected(Reason::Cancelled)),
    ];
    let cap = option::weighted(0.2, Just(Cap::Count));
    let by = any::<Option<[u8; 32]>>().prop_map(|hash| TokenId::of(&hash.unwrap_or_default()));
    ([number(), number(), number()], transfer(), step, cap, by).prop_map(
        |([at_ms, payer_earlier, payee_earlier], transfer, step, downgraded, by)| Event {
            by,
            at_ms,
            fact: Fact::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded },
        },
    )
}

/// The bytes with one of them changed, and cut short.
fn spoiled(bytes: &[u8], (place, byte): (Index, u8)) -> [Vec<u8>; 2] {
    let (mut changed, place) = (bytes.to_vec(), place.index(bytes.len()));
    changed[place] = byte;
    [changed, bytes[..place].to_vec()]
}

fn flaw() -> impl Strategy<Value = (Index, u8)> {
    (any::<Index>(), prop_oneof![any::<u8>(), 0..5_u8, 0x80..0x85_u8])
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn of_entries(at_ms in number(), ops in vec(op(), 0..4), flaws in vec(flaw(), 32)) {
        let batch = Batch { at_ms, ops };
        let bytes = batch.encode();
        prop_assert_eq!(&bytes, &postcard::to_stdvec(&batch).unwrap());
        prop_assert_eq!(Batch::decode(&bytes), Some(batch));
        for bytes in flaws.into_iter().flat_map(|flaw| spoiled(&bytes, flaw)) {
            let whole = postcard::take_from_bytes(&bytes).ok().filter(|(_, rest)| rest.is_empty());
            prop_assert_eq!(Batch::decode(&bytes), whole.map(|(batch, _)| batch));
        }
    }

    #[test]
    fn of_events(event in event(), flaws in vec(flaw(), 32)) {
        let mut bytes = Vec::new();
        event.encode(&mut bytes);
        prop_assert_eq!(&bytes, &postcard::to_stdvec(&event).unwrap());
        prop_assert_eq!(Event::decode(&bytes), Some(event));
        for bytes in flaws.into_iter().flat_map(|flaw| spoiled(&bytes, flaw)) {
            prop_assert_eq!(Event::decode(&bytes), postcard::from_bytes(&bytes).ok());
        }
    }
}

#[test]
fn the_longest_op_and_event_have_room() {
    let (most, wallet) = (u64::MAX, WalletId::new(u64::MAX).unwrap());
    let id = TransferId { wallet, key: "k".repeat(64).parse().unwrap() };
    let transfer = Transfer::new(id, Kind::Payment(wallet), Amount(most));
    let (head, attempt) =
        (Head { sequence: most, hash: most }, Some(Attempt { term: most, number: most }));
    let receipt = Receipt { head, transfer: transfer.clone(), attempt, returned: None };
    let batch =
        Batch { at_ms: most, ops: vec![Op::Credit { source: u16::MAX, term: most, receipt }] };
    assert_eq!(batch.encode(), postcard::to_stdvec(&batch).unwrap());

    let (step, payer_earlier, payee_earlier) = (Step::Debited(most), most, most);
    let fact = Fact::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded: None };
    let (event, mut bytes) = (Event { by: TokenId::of(&[7; 32]), at_ms: most, fact }, Vec::new());
    event.encode(&mut bytes);
    assert_eq!(bytes, postcard::to_stdvec(&event).unwrap());
}
