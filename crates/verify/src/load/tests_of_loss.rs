//! Bug 636. One payment to a toy that acknowledges it as debited, and then may have lost it.

use std::sync::Mutex;

use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};
use tollgate_client::{Client, Options};
use tollgate_ledger::{Amount, Kind, Reason, Status};
use tollgate_wire::{Answer, Refusal, Reply, Request, Settings};

use super::{
    tests::{SHARDS, Toy, cluster},
    *,
};
use crate::{
    check::{Rule, check},
    history::{Header, Record, Recorder},
};

/// What a leader says when it is asked about the payment again.
#[derive(Clone, Debug)]
enum Later {
    Found(Status),
    FoundAnother,
    Refused(Refusal),
}

const COMPLETED: Later = Later::Found(Status::Completed);

/// The toy's part. It completes any resend, as a ledger would that had lost the payment.
pub struct Doubts {
    transfer: Transfer,
    is_acknowledged: bool,
    lookups: std::vec::IntoIter<Later>,
}

impl Doubts {
    /// The responses to a request, if it is about the payment.
    pub fn respond(&mut self, request: &Request) -> Option<Vec<Result<Reply, Refusal>>> {
        let found = |status: Status, transfer: Transfer| {
            Ok(Reply::Answer(Answer { transfer: Some(transfer.into()), ..status.into() }))
        };
        let ours = self.transfer.clone();
        Some(match request {
            Request::Submit { .. } if std::mem::replace(&mut self.is_acknowledged, true) => {
                vec![Ok(Reply::Answer(Status::Completed.into()))]
            }
            Request::Submit { .. } => {
                vec![Ok(Reply::Answer(Status::Debited.into())), Err(Refusal::Undecided)]
            }
            Request::Lookup { .. } => vec![match self.lookups.next()? {
                Later::Found(status) => found(status, ours),
                Later::FoundAnother => {
                    found(Status::Completed, Transfer::new(ours.id, ours.kind, Amount(6)))
                }
                Later::Refused(refusal) => Err(refusal),
            }],
            _ => return None,
        })
    }
}

/// A gateway that repeats each request as debited, with `change`. Gives its URL.
async fn gateway(transfer: &Transfer, change: Value) -> String {
    let (id, to) = (&transfer.id, transfer.payee());
    let mut body = json!({"id": id.to_string(), "from": id.wallet, "to": to, "amount": "5"});
    body["status"] = "debited".into();
    body.as_object_mut().unwrap().extend(change.as_object().unwrap().clone());
    let body = body.to_string();
    let answer = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let (answer, mut request) = (answer.clone(), Vec::with_capacity(512));
            tokio::spawn(async move {
                while socket.read_buf(&mut request).await.is_ok_and(|count| count > 0) {
                    if request.ends_with(b"}") {
                        request.clear();
                        socket.write_all(answer.as_bytes()).await.unwrap();
                    }
                }
            });
        }
    });
    url
}

/// The rules that the load itself finds broken, which the checker must find too. With a `change`, the
/// payment goes through a gateway.
async fn broken_rules(change: Option<Value>, lookups: &[Later]) -> Vec<Rule> {
    let grid = Grid::new(SHARDS, 1, 100, (0, 1)).unwrap();
    let id = TransferId { wallet: grid.customer(0, 0), key: tollgate_client::new_key() };
    let transfer = Transfer::new(id, Kind::Payment(grid.customer(0, 1)), Amount(5));
    let (is_acknowledged, lookups) = (change.is_some(), Vec::from(lookups).into_iter());
    let doubts = Doubts { transfer: transfer.clone(), is_acknowledged, lookups };
    let toy = Arc::new(Mutex::new(Toy::with_doubts(doubts)));
    let client = Client::new(cluster(&toy).await, Options::default()).unwrap();
    let (recorder, recording) = Recorder::start_keeping(None, false, true).unwrap();
    recorder.record(|| Record::Header(Header::new(SHARDS, &Settings::default(), false)));
    let wallet = transfer.id.wallet;
    let mut context = LoadContext::new(client, Options::default(), recorder);
    if let Some(change) = change {
        context.gateways.push(gateway(&transfer, change).await);
    }
    let orders = vec![Order::new(0, transfer, Tier::Fast)];
    let traffic = vec![Box::new(Script::new(orders, Vec::new(), Default::default())) as _];
    let accounts = Accounts::new(Arc::new(grid));
    let load = Load::start(&context, &accounts, &Scoring::default(), traffic, None).await;
    let tally = load.unwrap().finish().await.unwrap();
    let records = recording.finish().await.unwrap().records;
    // The toy has funded nobody, so the payer's balance must not be checked.
    let checked = check(records.into_iter().chain([Record::Shared { wallet }]));
    let rules = Vec::from_iter(tally.verdict.by_rule.into_keys());
    assert!(rules.iter().all(|rule| checked.by_rule.contains_key(rule)), "{checked}");
    assert_eq!((rules.is_empty(), tally.unresolved), (checked.count == 0, 0), "{checked}");
    rules
}

#[tokio::test]
async fn a_debited_payment_is_looked_up_and_never_made_anew() {
    let (lost, hitch) = (Later::Refused(Refusal::NotFound), Later::Refused(Refusal::ForgedTicket));
    let rejected = Later::Found(Status::Rejected(Reason::UnknownPayer));
    let cases = [
        (vec![COMPLETED], None),
        (vec![hitch.clone(), COMPLETED], None),
        (vec![lost.clone()], Some(Rule::NeverLess)),
        (vec![hitch, lost], Some(Rule::NeverLess)),
        (vec![rejected], Some(Rule::CommittedStays)),
        (vec![Later::FoundAnother], Some(Rule::NeverSent)),
    ];
    for (lookups, rule) in cases {
        for change in [None, Some(json!({}))] {
            let rules = broken_rules(change.clone(), &lookups).await;
            assert_eq!(rules, Vec::from_iter(rule), "{lookups:?} {change:?}");
        }
    }
}

#[tokio::test]
async fn a_gateways_answer_about_another_transfer_is_caught() {
    let legs = json!({"legs": [{"to": 999, "amount": 5, "status": "debited"}]});
    let changes = [json!({"id": "5:x"}), json!({"from": 999}), json!({"to": 999})];
    for change in changes.into_iter().chain([json!({"amount": 6}), legs]) {
        let rules = broken_rules(Some(change.clone()), &[COMPLETED]).await;
        assert_eq!(rules, [Rule::NeverSent], "{change}");
    }
}
