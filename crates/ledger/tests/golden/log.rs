//! A log of shard 0 of two, with every variant of every type that d3b4137 stored. Only add to its end.

use tollgate_ledger::{
    Acceptance, Amount, Attempt, Batch, Cap, Capture, Grant, Head, HoldEnd, Kind, Leg, Op, Reason,
    Receipt, Report, Return, Scope, Stretch, Tally, TokenId, TokenLimits, Transfer, TransferId,
    WalletId,
};

const START_MS: u64 = 1_800_000_000_000;
const DAY_MS: u64 = 86_400_000;
const TERM: u64 = (1 << 32) + 5;

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn transfer(id: &str, kind: Kind, amount: u64) -> Transfer {
    Transfer::new(id.parse().unwrap(), kind, Amount(amount))
}

fn pay(id: &str, to: u64, amount: u64) -> Transfer {
    transfer(id, Kind::Payment(wallet(to)), amount)
}

fn dated(at_ms: u64) -> String {
    format!("2:{:08x}-{:04x}-7abc-8def-0123456789ab", at_ms >> 16, at_ms & 0xffff)
}

fn post(transfer: Transfer) -> Op {
    Op::Post(transfer, Acceptance::Durable)
}

fn rejections() -> Vec<Op> {
    use Reason::*;
    let reasons = [
        InsufficientFunds,
        UnknownPayer,
        PayerClosed,
        UnknownPayee,
        PayeeClosed,
        SupplyLimit,
        Cancelled,
    ];
    let reject = |reason: Reason| {
        let cap = (reason == PayerClosed).then_some(Cap::Age);
        Op::Reject(pay(&format!("8:{}", reason.name()), 2, 300), reason, cap)
    };
    reasons.map(reject).into()
}

fn downgrades() -> Vec<Op> {
    use Cap::*;
    let post =
        |cap: Cap| Op::Post(pay(&format!("2:{}", cap.name()), 4, 200), Acceptance::Downgraded(cap));
    [Amount, Total, Count, Age, Depth, Allowance, Handover].map(post).into()
}

/// A reference, and legs that are paid here, go into escrow, and come straight back.
fn details(attempt: Attempt) -> Vec<Op> {
    let reference = Some("Order 17 \u{20ac}".parse().unwrap());
    let legs = [(4, 2_700), (1, 2_800), (6, 2_900)];
    let legs = legs.map(|(to, amount)| Leg { to: wallet(to), amount: Amount(amount) });
    let split = |at_ms| Transfer::split(dated(at_ms).parse().unwrap(), legs.into());
    vec![
        post(pay(&dated(START_MS + DAY_MS + 1), 4, 3_000).with_reference(reference.clone())),
        Op::Post(
            split(START_MS + DAY_MS + 2).with_reference(reference),
            Acceptance::Instant(attempt),
        ),
        Op::Revert(split(START_MS + DAY_MS + 3), Reason::LeaderLost, None),
    ]
}

/// An ID that the horizon does not bar, and that differs for each name.
fn hold_id(name: &str) -> TransferId {
    dated(START_MS + 2 * DAY_MS + name.bytes().map(u64::from).sum::<u64>()).parse().unwrap()
}

fn hold(name: &str) -> Op {
    post(Transfer::new(hold_id(name), Kind::Hold { expires_in_ms: 5_000 }, Amount(5_100)))
}

fn capture(name: &str, keep: bool) -> Op {
    let payment = Transfer::new(hold_id(&name.repeat(2)), Kind::Payment(wallet(4)), Amount(520));
    post(payment.with_capture(Some(Capture { hold: hold_id(name).key, keep })))
}

fn rejections_for_restraints() -> Vec<Op> {
    use Reason::*;
    let reject = |reason: Reason| {
        let redemption = Transfer::new(hold_id(reason.name()), Kind::Redemption, Amount(5_300));
        Op::Reject(redemption, reason, None)
    };
    [HoldNotActive, ExceedsHold, HoldLimit, PayerFrozen].map(reject).into()
}

/// Euros are issued, paid here and into escrow, and come straight back from a wallet of the default asset.
fn assets() -> Vec<Op> {
    let euro = "EUR".parse().unwrap();
    let id = |name| TransferId { wallet: wallet(12), ..hold_id(name) };
    let issue = |name| Transfer::new(id(name), Kind::Issue, Amount(6_100)).with_asset(euro);
    let legs = [14, 1, 2].map(|to| Leg { to: wallet(to), amount: Amount(620) });
    vec![
        Op::OpenAs([12, 14].map(wallet).into(), euro),
        post(issue("a")),
        post(Transfer::split(id("b"), legs.into())),
        Op::Reject(issue("c"), Reason::AssetMismatch, None),
        Op::Reject(issue("d"), Reason::AssetLimit, None),
    ]
}

fn first_refund(attempt: Attempt) -> Op {
    let payment: tollgate_ledger::PartId = "1:vouched~2".parse().unwrap();
    let refund = pay(&dated(START_MS + 3 * DAY_MS + 99), 1, 6);
    let voucher = payment.voucher(refund.id.wallet, Amount(10));
    let acceptance = Acceptance::FirstRefund {
        refundable: Amount(4),
        voucher,
        attempt: Some(attempt),
        downgraded: None,
    };
    Op::Post(refund.with_refund_of(Some(payment)), acceptance)
}

/// Refunds of a payment and of a leg, one of a payment that the horizon bars, and their rejections.
fn refunds(attempt: Attempt) -> Vec<Op> {
    use Reason::*;
    let refund = |number, payment: &str| {
        pay(&dated(START_MS + 3 * DAY_MS + number), 1, 600).with_refund_of(payment.parse().ok())
    };
    let post = |number, payment, attempt, downgraded| {
        let tally = Tally { number, refundable: Amount(6_100) };
        Op::Post(refund(number, payment), Acceptance::Refund { tally, attempt, downgraded })
    };
    let payment = dated(START_MS + DAY_MS).replace("2:", "1:");
    let leg = format!("{payment}~2");
    let posts = [
        post(1, &payment, Some(attempt), None),
        post(2, &leg, None, Some(Cap::Age)),
        post(3, "1:in", None, None),
    ];
    let reasons = [UnknownPayment, LegRequired, NotRefundable, ExceedsPayment, PaymentExpired];
    let reject = |(number, reason)| Op::Reject(refund(number, &payment), reason, None);
    posts.into_iter().chain((4..).zip(reasons).map(reject)).collect()
}

fn grant(token: u8, scopes: &[Scope]) -> Op {
    let (name, scopes) = (format!("token {token}"), scopes.into());
    Op::Grant(Grant { token: [token; 32], name, scopes }.into())
}

pub fn log() -> Vec<Batch> {
    let attempt = Attempt { term: TERM, number: 400 };
    let (paid, unpayable) = (pay("2:paid", 1, 500), pay("2:unpayable", 3, 600));
    let through = Head::default().then(&paid, None).then(&unpayable, None);
    let mut head = Head::default();
    let mut credit = |transfer: Transfer, attempt, returned| {
        head = head.then(&transfer, returned);
        Op::Credit { source: 1, term: 700, receipt: Receipt { head, transfer, attempt, returned } }
    };
    let stretch = |term, end| Stretch { term, nonce: 800, end };
    let entries = [
        vec![],
        vec![Op::Begin(1, [1; 32], 0)],
        vec![Op::Succeed(stretch(1, Some(900))), Op::Begin(TERM, [2; 32], 1_000)],
        vec![Op::Open([2, 4, 6, u64::MAX - 1].map(wallet).into()), Op::Close(wallet(6))],
        vec![post(transfer(&format!("2:{}", "k".repeat(64)), Kind::Issue, 1 << 62))],
        vec![post(transfer(&dated(START_MS), Kind::Redemption, 1_100))],
        vec![post(pay(&dated(START_MS + 9 * DAY_MS), 4, 1_200))],
        downgrades(),
        rejections(),
        vec![Op::Revert(pay("2:lost", 10, 1_300), Reason::LeaderLost, None)],
        vec![Op::Revert(
            pay("4:next", 2, 1_400),
            Reason::FundsWithdrawn,
            Some(paid.id.clone().into()),
        )],
        vec![Op::Supersede(pay("2:lost", 4, 1_500)), Op::Open(vec![wallet(8)])],
        vec![Op::Post(paid, Acceptance::Instant(attempt)), post(unpayable.clone())],
        vec![credit(pay("1:in", 2, 1_600), Some(attempt), None)],
        vec![credit(pay("1:closed", 6, 1_700), None, None)],
        vec![credit(unpayable, None, Some(Return { of: 2, reason: Reason::UnknownPayee }))],
        vec![Op::Settle(1, Report { through, last_return: 3 })],
        vec![Op::Cut(1_800), Op::Witness(1, 1_900, 2_000), Op::SealKey(1, [3; 32])],
        vec![Op::Lineage(1, vec![stretch(1_900, None), stretch(700, Some(2_100))])],
        vec![grant(4, &[Scope::Read, Scope::Transfer, Scope::Issue, Scope::Admin])],
        vec![grant(5, &[]), grant(6, &[]), Op::TrimGrants(2, [5; 32])],
        vec![Op::Set(vec![("caps.amount".into(), Some(2_200)), ("window".into(), None)])],
        vec![Op::Move([7, 8, 9].into()), Op::Forget(1)],
        vec![post(pay(&dated(START_MS + DAY_MS), 1, 2_300)), Op::Forget(START_MS + DAY_MS / 2)],
        vec![Op::Begin(TERM + 1, [2; 32], 2_400)],
        vec![Op::WitnessAll(vec![(0, (TERM, 2_500)), (1, (1_900, 2_600))])],
        details(attempt),
        ["kept", "captured", "voided", "expired"].map(hold).into(),
        vec![capture("kept", true), capture("captured", false)],
        [("voided", HoldEnd::Voided), ("expired", HoldEnd::Expired)]
            .map(|(name, end)| Op::Release(hold_id(name), end))
            .into(),
        vec![
            Op::Freeze(wallet(2), true),
            Op::Freeze(wallet(4), true),
            Op::Freeze(wallet(2), false),
        ],
        rejections_for_restraints(),
        vec![
            Op::By(TokenId::of(&[9; 32])),
            Op::Act("set window=3".into()),
            Op::Limit(
                [8; 32],
                Box::new(TokenLimits {
                    expires_at_ms: Some(START_MS),
                    wallets: Some(vec!["2-400".parse().unwrap()]),
                    read_wallets: None,
                }),
            ),
            post(pay(&dated(START_MS + DAY_MS + 77), 1, 7)),
            Op::Freeze(wallet(4), false),
            Op::By(TokenId::default()),
        ],
        assets(),
        refunds(attempt),
        vec![Op::Upgrade(tollgate_ledger::Stage { accepted: 2_800, active: 17 })],
        vec![Op::Configure(tollgate_ledger::FileSettings {
            revision: 7,
            text: "[settings]".into(),
        })],
        vec![Op::Setbacks(vec![(3, START_MS + DAY_MS)])],
        vec![Op::Pace(START_MS + DAY_MS)],
        vec![Op::RecordedBy(1, 1)],
        vec![first_refund(attempt)],
    ];
    (0..).zip(entries).map(|(step, ops)| Batch { at_ms: START_MS + step * 1_000, ops }).collect()
}
