//! Sends transfers and reads straight to the leaders, through pipelines that the lane itself drives.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use anyhow::Result;
use foldhash::HashMap;
use smol_str::SmolStr;
use tollgate_client::{
    Error, Listener, News, Options, Pipeline, Progress,
    router::{Order, Route, Tag},
};
use tollgate_ledger::{ShardId, ShardMap, Tier, Transfer, WalletId};
use tollgate_wire::{Reply, Request, Token};

use super::{
    Clock, LoadContext,
    via::{LoadEvent, code, found, heard, told_of},
};
use crate::history::Sent;

/// Any other tag is the slot of a transfer or of a read.
const PING: Tag = 1 << 63;
/// Added to the slot of a transfer that is being looked up.
const LOOKUP: Tag = 1 << 62;

pub struct Native {
    /// The lane's client, and then the other client, if there is one.
    pipelines: Vec<Pipeline>,
    /// The transfers that are being looked up, by their tags.
    lookups: HashMap<Tag, Transfer>,
    map: ShardMap,
    token: Option<Arc<Token>>,
    deadline: Duration,
    clock: Clock,
    turn_began: Instant,
}

impl Native {
    pub fn new(context: &LoadContext, needs_other_client: bool) -> Result<Self> {
        let cluster = context.client.cluster();
        let options = Options { looks_up_debits: true, ..context.options.clone() };
        let pipeline = || Pipeline::new((*cluster).clone(), &options);
        let mut pipelines = vec![pipeline()?];
        if needs_other_client {
            pipelines.push(pipeline()?.without_hurrying());
        }
        Ok(Self {
            pipelines,
            lookups: HashMap::default(),
            map: cluster.shard_map(),
            token: context.options.token.clone().map(Arc::new),
            deadline: context.options.deadline,
            clock: context.clock,
            turn_began: Instant::now(),
        })
    }

    pub async fn connect(&mut self) {
        let shards = self.map.shard_count();
        for client in 0..self.pipelines.len() {
            (0..shards).for_each(|shard| self.ask(client, shard, PING, Request::Ping));
        }
        let mut unanswered = self.pipelines.len() * usize::from(shards);
        let answered = poll_fn(|cx| {
            unanswered -= self.receive(cx, &mut Vec::new());
            self.flush(cx, &mut Vec::new());
            if unanswered == 0 { Poll::Ready(()) } else { Poll::Pending }
        });
        answered.await;
    }

    pub fn connections_to_leaders(&self) -> usize {
        self.pipelines[0].connections_to_leaders()
    }

    pub fn send(&mut self, slot: usize, sent: Sent, from_other_client: bool) {
        let Sent { transfer, tier, downgrade, no_wait_for_funds, after, .. } = sent;
        let handling = tollgate_wire::Handling { downgrade, wait_for_funds: !no_wait_for_funds };
        let shard = self.map.shard_of(transfer.id.wallet);
        let request = Request::Submit { transfer, tier, handling, after };
        self.ask(from_other_client.into(), shard, slot as Tag, request);
    }

    pub fn look_up(&mut self, slot: usize, transfer: Transfer) {
        let (id, tag) = (transfer.id.clone(), LOOKUP | slot as Tag);
        self.lookups.insert(tag, transfer);
        let shard = self.map.shard_of(id.wallet);
        self.ask(0, shard, tag, Request::Lookup { id, ticket: None, wait: Tier::Safe });
    }

    pub fn read(&mut self, slot: usize, wallet: WalletId) {
        self.ask(0, self.map.shard_of(wallet), slot as Tag, Request::Balances(vec![wallet]));
    }

    /// Gives how many pings have ended.
    pub fn receive(&mut self, cx: &mut Context<'_>, news: &mut Vec<LoadEvent>) -> usize {
        self.turn_began = Instant::now();
        let receive = |pipeline: &mut Pipeline| {
            let mut arrivals = Arrivals::new(self.clock, news, &mut self.lookups);
            pipeline.receive(cx, self.turn_began, &mut arrivals);
            arrivals.pings
        };
        self.pipelines.iter_mut().map(receive).sum()
    }

    pub fn flush(&mut self, cx: &mut Context<'_>, news: &mut Vec<LoadEvent>) {
        for pipeline in &mut self.pipelines {
            let mut arrivals = Arrivals::new(self.clock, news, &mut self.lookups);
            pipeline.flush(cx, self.turn_began, &mut arrivals);
        }
    }

    fn ask(&mut self, client: usize, shard: ShardId, tag: Tag, request: Request) {
        let (token, deadline) = (self.token.clone(), self.deadline);
        let order = Order { request, route: Route::Leader, token, deadline };
        self.pipelines[client].send(self.turn_began, shard, tag, order);
    }
}

/// What one pipeline reads in one turn. It looks at the clock once for all that arrive together, which
/// is early for none of them.
struct Arrivals<'a> {
    clock: Clock,
    at_us: Option<u64>,
    news: &'a mut Vec<LoadEvent>,
    lookups: &'a mut HashMap<Tag, Transfer>,
    pings: usize,
}

impl<'a> Arrivals<'a> {
    fn new(
        clock: Clock,
        news: &'a mut Vec<LoadEvent>,
        lookups: &'a mut HashMap<Tag, Transfer>,
    ) -> Self {
        Self { clock, at_us: None, news, lookups, pings: 0 }
    }

    fn at_us(&mut self) -> u64 {
        *self.at_us.get_or_insert_with(|| self.clock.now_us())
    }
}

impl Listener for Arrivals<'_> {
    fn progress(&mut self, tag: Tag, progress: Progress) {
        let answer = heard(progress.into_result(), self.at_us());
        self.news.push(LoadEvent::Transfer(tag as usize, answer));
    }

    #[inline]
    fn news(&mut self, tag: Tag, News { transfer, answer, resent, .. }: News<'_>) {
        let told = told_of(transfer, answer, resent, self.at_us());
        self.news.push(LoadEvent::Transfer(tag as usize, told));
    }

    fn note_arrivals(&mut self) {
        self.at_us = None;
    }

    fn reply(&mut self, tag: Tag, result: Result<Reply, Error>) {
        if tag == PING {
            self.pings += 1;
            return;
        }
        if tag & LOOKUP != 0 {
            let asked = self.lookups.remove(&tag).expect("each lookup has one reply");
            let end = found(&asked, result, self.at_us());
            return self.news.push(LoadEvent::Transfer((tag - LOOKUP) as usize, end));
        }
        let balance = match result {
            Ok(Reply::Balances(mut balances)) if balances.len() == 1 => Ok(balances.remove(0)),
            Ok(_) => Err("bad_answer"),
            Err(error) => Err(code(&error.kind)),
        };
        let at_us = self.at_us();
        self.news.push(LoadEvent::read(tag as usize, balance.map_err(SmolStr::new_static), at_us));
    }
}
