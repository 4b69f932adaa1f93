//! An export without a start, from a shard that forgets its oldest events meanwhile (bug 374).

use std::{
    fs,
    sync::{Arc, Mutex},
};

use tempfile::TempDir;
use tollgate_backup::export_period;
use tollgate_client::{Client, Options};
use tollgate_ledger::{Amount, Asset, Event, Fact, Period, Span, Stage, VERSION_18, WalletId};
use tollgate_wire::{Cursor, Feed, FeedItem, Leadership, Refusal, Reply, Request, frame::Accepted};

#[path = "../../client/tests/scripted/mod.rs"]
mod scripted;

const LAST_EVENT: u64 = 100;

/// It has one wallet, and its events move no money.
struct Shard {
    forgotten: u64,
    /// So many listings of the wallets each see it forget an event, whoever is reading.
    steps_under_way: u32,
    /// So many spans are outdated by the time that they arrive.
    outdated_spans: u32,
    /// So many pages are empty, unless somebody asks for events. After the last, it forgets for good.
    pages_left: Option<u32>,
}

impl Shard {
    fn reply(&mut self, request: Request) -> Result<Reply, Refusal> {
        Ok(match request {
            Request::Ping => {
                Reply::Leadership(Leadership { term: 1, leader: Some(0), leaderless_ms: 0 })
            }
            Request::Status => {
                let mut status = scripted::status(Default::default());
                status.versions.stage = Stage::at(VERSION_18);
                Reply::Status(status.into())
            }
            Request::Span(_) => {
                let span = Span { after: self.forgotten, through: LAST_EVENT, is_complete: true };
                self.forgotten += u64::from(self.outdated_spans > 0);
                self.outdated_spans = self.outdated_spans.saturating_sub(1);
                Reply::Span(span)
            }
            Request::Wallets(_) => self.wallets(),
            Request::Feed { after: Some(after), .. } if after.event < self.forgotten => {
                return Err(Refusal::Forgotten(self.forgotten, 0, 0));
            }
            Request::Feed { after: Some(after), .. } => {
                self.pages_left = None;
                let cursor = Cursor { event: after.event + 1, ..after };
                let event = Event {
                    at_ms: 1,
                    fact: Fact::Term(cursor.event, 0, Vec::new()),
                    by: Default::default(),
                };
                Reply::Feed(Feed {
                    items: vec![FeedItem::Event(cursor.event, event)],
                    ..Feed::empty(cursor)
                })
            }
            other => panic!("{other:?}"),
        })
    }

    fn wallets(&mut self) -> Reply {
        match &mut self.pages_left {
            Some(0) => self.steps_under_way = u32::MAX,
            Some(left) => {
                *left -= 1;
                return Reply::Wallets {
                    wallets: Vec::new(),
                    last_event: LAST_EVENT,
                    next: Some(1),
                };
            }
            None => {}
        }
        if self.steps_under_way > 0 {
            self.steps_under_way -= 1;
            self.forgotten += 1;
        }
        let wallets = vec![(WalletId::new(7).unwrap(), Asset::default(), Amount(4_321).into())];
        Reply::Wallets { wallets, last_event: LAST_EVENT, next: None }
    }

    async fn export(self) -> anyhow::Result<()> {
        let (shard, dir) = (Mutex::new(self), TempDir::new()?);
        let script = Arc::new(move |request| shard.lock().unwrap().reply(request));
        let port = scripted::listen(Ok(Accepted { epoch: 1, shared: None }), script).await;
        let client = Client::new(scripted::cluster(&[&[port]]), Options::default())?;
        let (all, out) = (Period { from_ms: None, to_ms: None }, dir.path());
        export_period(&client, all, out).await?;
        let text = fs::read_to_string(out.join("history.csv"))?;
        let [_, row] = Vec::from_iter(text.lines())[..] else { panic!("{text}") };
        assert!(row.contains("brought_forward") && row.contains("4321"), "{row}");
        Ok(())
    }
}

#[tokio::test]
async fn it_starts_again_after_steps_that_were_under_way() {
    Shard { forgotten: 5, steps_under_way: 3, outdated_spans: 3, pages_left: None }
        .export()
        .await
        .unwrap();
}

#[tokio::test]
async fn but_not_for_ever() {
    let shard =
        Shard { forgotten: 5, steps_under_way: 0, outdated_spans: u32::MAX, pages_left: None };
    let error = shard.export().await.unwrap_err();
    assert!(format!("{error:#}").contains("no longer has the period's events"), "{error:#}");
}

#[tokio::test]
async fn it_asks_for_the_oldest_events_at_once_while_the_wallets_are_listed() {
    Shard { forgotten: 5, steps_under_way: 0, outdated_spans: 0, pages_left: Some(1_000) }
        .export()
        .await
        .unwrap();
}

/// Bug 560. Other readers have used up the time for which the horizon waits.
#[tokio::test]
async fn the_horizon_may_move_during_every_listing() {
    let shard =
        Shard { forgotten: 5, steps_under_way: u32::MAX, outdated_spans: 0, pages_left: None };
    shard.export().await.unwrap();
}
