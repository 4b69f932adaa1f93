//! Pages of a wallet's history.

use std::{fmt, str::FromStr};

use serde::Deserialize;
use tollgate_ledger::{Period, Reference, WalletId};
use tollgate_wire::{Cluster, Order, StatementQuery};
use utoipa::IntoParams;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    api::{Code, Event, History, Positive, Problem, Text},
    extract::{Caller, Path, Query},
    json::Json,
};

const PAGE_DEFAULT: u16 = 100;
const PAGE_MAX: u16 = 1_000;
/// Ends the cursor of a history that is read oldest first.
const OLDEST: &str = "-oldest";

/// Where a page of history begins: `<event>-<wallet>`. An event can be in two wallets' histories, so
/// its number alone would let one wallet's cursor skip part of the other's history.
struct HistoryCursor {
    event: u64,
    /// Cursors that the first release gave have none.
    wallet: Option<WalletId>,
    order: Order,
    /// The [`origin`] of the cluster that gave it, which goes in front with a dot.
    origin: Option<u32>,
}

/// What sets a restored cluster's cursors apart, since it gives its ancestor's numbers to other events.
fn origin(cluster: &Cluster) -> Option<u32> {
    cluster.is_restored_under_version_18().then(|| xxh3_64(cluster.id.as_bytes()) as u32)
}

impl HistoryCursor {
    fn event_of(self, wallet: WalletId, order: Order, origin: Option<u32>) -> Result<u64, Problem> {
        if self.origin != origin {
            let detail =
                "that cursor is from before a restore, or from another cluster; start over";
            return Err(Problem::new(Code::InvalidCursor, detail));
        }
        if self.order != order {
            let detail = "that cursor is of the other order; repeat the first page's parameters";
            return Err(Problem::new(Code::InvalidCursor, detail));
        }
        let Some(other) = self.wallet.filter(|&it| it != wallet) else { return Ok(self.event) };
        let detail = format_args!("that cursor is from the history of wallet {other}");
        Err(Problem::new(Code::InvalidCursor, detail))
    }
}

impl FromStr for HistoryCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (text, order) =
            text.strip_suffix(OLDEST).map_or((text, Order::Newest), |it| (it, Order::Oldest));
        let (origin, rest) = text.split_once('.').unzip();
        let (origin, text) = (origin.map(str::parse).transpose(), rest.unwrap_or(text));
        let (event, wallet) = text.split_once('-').unzip();
        match (event.unwrap_or(text).parse(), wallet.map(str::parse).transpose(), origin) {
            (Ok(event), Ok(wallet), Ok(origin)) => Ok(Self { event, wallet, order, origin }),
            _ => Err("pass a page's `next` as it was given"),
        }
    }
}

impl fmt::Display for HistoryCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.origin.map_or(Ok(()), |origin| write!(f, "{origin}."))?;
        write!(f, "{}", self.event)?;
        self.wallet.map_or(Ok(()), |wallet| write!(f, "-{wallet}"))?;
        f.write_str(if self.order == Order::Oldest { OLDEST } else { "" })
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The previous page's `next`. Repeat the period, the order and the reference with it.
    #[param(value_type = Option<String>)]
    cursor: Option<Text<HistoryCursor>>,
    /// The most events in the page: 100 unless given.
    #[param(minimum = 1, maximum = 1_000)]
    limit: Option<u16>,
    /// Only the events from this Unix millisecond on.
    from_ms: Option<u64>,
    /// Only the events before this Unix millisecond.
    to_ms: Option<u64>,
    /// Which events come first: `newest` unless given, or `oldest`.
    #[param(value_type = Option<String>, pattern = "^(newest|oldest)$")]
    order: Option<Order>,
    /// Only the events whose `reference` is exactly this. A page searches for about a second, so it may be
    /// empty and still have a `next`. A period shortens the search.
    #[param(value_type = Option<String>, min_length = 1, max_length = 128)]
    reference: Option<Text<Reference>>,
}

/// The length of a page for which this `limit` was given.
pub(super) fn page_limit(limit: Option<u16>) -> Result<u16, Problem> {
    Some(limit.unwrap_or(PAGE_DEFAULT)).filter(|it| (1..=PAGE_MAX).contains(it)).ok_or_else(|| {
        Problem::new(Code::InvalidInput, format_args!("limit is from 1 to {PAGE_MAX}"))
    })
}

/// Read a wallet's history
///
/// Its committed events, each with the balance after it. Needs the `read` scope.
#[utoipa::path(get, path = "/v1/wallets/{id}/history", tag = "wallets",
    params(("id" = Positive, Path, description = "The wallet's number"), Paging),
    responses((status = 200, description = "One page", body = History)))]
pub async fn history(
    Caller(client): Caller,
    Path(id): Path<Positive>,
    Query(paging): Query<Paging>,
) -> Result<Json<History>, Problem> {
    let (wallet, limit) = (WalletId::from(id), page_limit(paging.limit)?);
    let (period, order) =
        (Period { from_ms: paging.from_ms, to_ms: paging.to_ms }, paging.order.unwrap_or_default());
    let origin = origin(&client.cluster());
    let from = paging.cursor.map(|cursor| cursor.0.event_of(wallet, order, origin)).transpose()?;
    let query = StatementQuery { wallet, period, order, from, limit };
    let page = client.search(query, paging.reference.as_ref().map(|it| &it.0)).await?;
    let forks = client.forks_of(wallet).await?;
    Ok(Json(History {
        next: page
            .next
            .map(|event| HistoryCursor { event, wallet: Some(wallet), order, origin }.to_string()),
        opening_balance: page.opening.into(),
        closing_balance: page.closing.into(),
        complete: page.is_complete,
        events: Event::of_statement(forks, wallet, page).collect(),
    }))
}
