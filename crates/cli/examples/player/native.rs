//! Each operation through the Rust client.

use std::time::Duration;

use anyhow::{Context, Error, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::unconstrained;
use tollgate_client::{Client, authorization};
use tollgate_gateway::api::{self, Text};
use tollgate_ledger::{
    Amount, Asset, Capture, Fact, Key, Kind, Leg, PartId, Period, Reference, Tier, Transfer,
    TransferId, WalletId,
};
use tollgate_wire::{BoundsChange, Cursor, FeedItem, Member, Order, StatementQuery};

use crate::Answer;

const IN_FLIGHT_MAX: usize = 10_000;

/// Each operation uses only some of these.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Call {
    id: serde_json::Value,
    ids: Vec<WalletId>,
    key: Option<Text<Key>>,
    from: Option<WalletId>,
    to: Option<WalletId>,
    amount: Amount,
    legs: Vec<Leg>,
    asset: Option<Text<Asset>>,
    reference: Option<Text<Reference>>,
    hold: Option<Text<TransferId>>,
    keep: bool,
    replaces: Option<Text<TransferId>>,
    refund_of: Option<Text<PartId>>,
    tier: Option<Text<Tier>>,
    transfers: Vec<Call>,
    frozen: bool,
    min: Option<i64>,
    max: Option<Amount>,
    force: bool,
    up_to: bool,
    from_ms: Option<u64>,
    at_ms: u64,
    count: usize,
}

impl Call {
    fn asset(&self) -> Asset {
        self.asset.as_ref().map_or(Asset::DEFAULT, |it| it.0)
    }

    fn new_id(&self) -> TransferId {
        TransferId { wallet: self.from.or(self.to).unwrap(), key: self.key.clone().unwrap().0 }
    }

    async fn submit(self, client: &Client) -> Result<tollgate_client::Outcome> {
        let Member { transfer, tier, .. } = self.into_member();
        Ok(client.submit(transfer, tier, true).acknowledged().await?)
    }

    fn into_member(self) -> Member {
        let (id, asset) = (self.new_id(), self.asset());
        let transfer = match (self.from, self.to) {
            _ if !self.legs.is_empty() => Transfer::split(id, self.legs),
            (None, _) => Transfer::new(id, Kind::Issue, self.amount),
            (_, None) => Transfer::new(id, Kind::Redemption, self.amount),
            (_, Some(to)) => Transfer::new(id, Kind::Payment(to), self.amount),
        };
        let transfer = transfer
            .with_asset(asset)
            .with_force(self.force)
            .with_up_to(self.up_to)
            .with_reference(self.reference.map(|it| it.0))
            .with_capture(self.hold.map(|it| Capture { hold: it.0.key, keep: self.keep }))
            .with_refund_of(self.refund_of.map(|it| it.0));
        Member::new(transfer, self.tier.map_or(Tier::Safe, |it| it.0))
    }
}

fn each<T, J: Serialize>(
    items: impl IntoIterator<Item = T> + 'static,
    to_json: impl Fn(T) -> J + 'static,
) -> Answer {
    Box::new(move || items.into_iter().map(|it| json!(to_json(it))).collect())
}

pub async fn make(client: &Client, op: &str, call: Call) -> Result<Answer> {
    let wallet = || WalletId::deserialize(&call.id);
    let id = || Text::<TransferId>::deserialize(&call.id).map(|it| it.0);
    let balance = |(id, it): (_, Option<_>)| it.map(|it| api::Wallet::new(id, it));
    Ok(match op {
        "open" => {
            let opened = client.open_as(call.ids.clone(), call.asset()).await?;
            each([opened], |it| json!({"created_count": it.created}))
        }
        "close" => {
            client.close(wallet()?).await?;
            each([wallet()?], |id| json!({"id": id, "closed": true}))
        }
        "issue" | "redeem" | "transfer" => each([call.submit(client).await?], api::Outcome::from),
        "batch" => {
            let rows = stream::iter(call.transfers).map(|row| row.submit(client));
            let outcomes: Vec<_> =
                unconstrained(rows.buffered(IN_FLIGHT_MAX).try_collect()).await?;
            each(outcomes, api::Outcome::from)
        }
        "group" => {
            let members = call.transfers.into_iter().map(Call::into_member).collect();
            each(client.group(members).await?, api::Outcome::from)
        }
        "lookup" => each([client.lookup(id()?, None, Tier::Safe).await?], api::Outcome::from),
        "authorize" => {
            let hold = authorization(call.new_id(), call.amount, Duration::from_secs(3_600));
            let hold = hold.replacing(call.replaces.map(|it| it.0), true).map_err(Error::msg)?;
            each([client.authorize(hold).await?], api::Hold::from)
        }
        "hold" => each([client.hold(id()?).await?], api::Hold::from),
        "holds" => {
            let (mut holds, mut end) = client.holds(wallet()?, None, u16::MAX).await?;
            while end.is_some() {
                let page = client.holds(wallet()?, end, u16::MAX).await?;
                holds.extend(page.0);
                end = page.1;
            }
            each(holds, api::Hold::from)
        }
        "void" => each([client.void(id()?).await?], api::Hold::from),
        "freeze" => {
            each([(wallet()?, Some(client.set_frozen(wallet()?, call.frozen).await?))], balance)
        }
        "bound" => {
            let change = BoundsChange { min: call.min, max: Some(call.max) };
            each([(wallet()?, Some(client.set_bounds(wallet()?, change).await?))], balance)
        }
        "wallet" => each([(wallet()?, client.balance(wallet()?).await?)], balance),
        "wallets" => {
            each(call.ids.clone().into_iter().zip(client.balances(call.ids).await?), balance)
        }
        "balance_at" => each(
            [client.balance_at(wallet()?, call.at_ms).await?],
            |it| json!({"final": it.closing}),
        ),
        "history" | "statement" => {
            let (wallet, period) = (wallet()?, Period { from_ms: call.from_ms, to_ms: None });
            let order = if op == "history" { Order::Newest } else { Order::Oldest };
            let (mut query, mut pages) = (StatementQuery::new(wallet, period, order), Vec::new());
            while pages.is_empty() || query.from.is_some() {
                let page = client.search(query, call.reference.as_ref().map(|it| &it.0)).await?;
                query.from = page.next;
                pages.push(page);
            }
            let forks = client.forks_of(wallet).await?;
            each(
                pages
                    .into_iter()
                    .flat_map(move |it| api::Event::of_statement(forks.clone(), wallet, it)),
                |it| it,
            )
        }
        "events" => events(client, wallet()?, call.count).await?,
        "status" => each([tollgate_gateway::status(client).await.context("no status")?], |it| it),
        "audit" => each([client.audit().await], api::Audit::from),
        _ => bail!("there is no operation {op}"),
    })
}

async fn events(client: &Client, wallet: WalletId, count: usize) -> Result<Answer> {
    let (shard, mut cursor, mut events) = (client.shard_of(wallet), Cursor::default(), Vec::new());
    while events.len() < count {
        let feed = client.feed(shard, Some(cursor), Some(wallet)).await?;
        cursor = feed.cursor;
        for item in feed.items {
            let FeedItem::Event(number, event) = item else { continue };
            let place = api::Place::new(shard, number, &event, &feed.names);
            if let Fact::Transfer { transfer, step, .. } = event.fact {
                events.push((place, transfer, step));
            }
        }
    }
    Ok(each(events, move |(place, it, step)| api::Event::committed(place, it, step, Some(wallet))))
}
