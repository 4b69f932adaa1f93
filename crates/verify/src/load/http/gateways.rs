//! One lane's requests to its gateways, from their sending to their answer or their deadline.
//!
//! What a gateway owes when it fails or falls silent is sent to another, which the transfer's key makes
//! harmless. The first may only have been slow, so whichever answers first is heard.

use std::{mem, task::Context, time::Duration};

use anyhow::Result;
use smol_str::SmolStr;
use tollgate_client::Slots;
use tollgate_ledger::{ShardId, ShardMap, WalletId};

use super::{
    choice::Choice,
    follow_ups::FollowUps,
    json,
    pool::{Asker, Pool},
    protocol::{Hearer, Message, Tag, Unanswered},
};
use crate::{
    history::{Failed, Record, Recorder, Sent},
    load::{Clock, LoadContext, via::LoadEvent},
};

/// How long a gateway may answer nothing at all while it owes something. One slow answer proves
/// nothing: a safe transfer rightly waits for as long as its payee's shard is down.
pub const SILENCE_MAX_US: u64 = 200_000;

/// Added to the client's deadline, so that the gateway's own timeout is heard first.
const GRACE: Duration = Duration::from_secs(2);

pub enum Question {
    Transfer(Sent),
    Balance(WalletId),
}

struct Request {
    /// Its latest sending, and where and when that went.
    tag: Tag,
    gateway: usize,
    since_us: u64,
    /// Whether that has been given to a connection.
    has_left: bool,
    /// Whether a gateway that did not answer may have passed it on.
    is_resend: bool,
    lane_slot: usize,
    shard: ShardId,
    question: Question,
}

pub struct Gateways {
    pools: Vec<Pool>,
    requests: Requests,
    map: ShardMap,
    recorder: Recorder,
    deadline_us: u64,
    last_serial: u64,
    /// By gateway: when it last answered.
    heard_us: Vec<u64>,
}

/// What the pools report to.
struct Requests {
    slots: Slots<Request>,
    choice: Choice,
    follows_hints: bool,
    clock: Clock,
    /// When this turn began, or the last answers arrived.
    now_us: u64,
    message: Message,
    /// The sendings that have failed in this turn.
    failures: Vec<(Tag, Unanswered)>,
    /// Whether a pool may have a sending whose request has ended.
    has_strays: bool,
}

/// One pool's part of a turn.
struct Turn<'a> {
    requests: &'a mut Requests,
    heard_us: &'a mut u64,
    news: &'a mut Vec<LoadEvent>,
    /// Not while it only writes.
    follow_ups: Option<&'a mut FollowUps>,
}

impl Gateways {
    pub fn new(context: &LoadContext) -> Result<Self> {
        let pools = context.gateways.iter().map(|url| Pool::new(url, context));
        let (pools, map) = (pools.collect::<Result<Vec<_>>>()?, context.shard_map());
        let requests = Requests {
            slots: Slots::default(),
            choice: Choice::new(map.shard_count(), pools.iter().map(Pool::address).collect()),
            follows_hints: context.follows_hints,
            clock: context.clock,
            now_us: context.clock.now_us(),
            message: Message::default(),
            failures: Vec::new(),
            has_strays: false,
        };
        Ok(Self {
            heard_us: vec![0; pools.len()],
            pools,
            requests,
            map,
            recorder: context.recorder.clone(),
            deadline_us: (context.options.deadline + GRACE).as_micros() as u64,
            last_serial: 0,
        })
    }

    pub fn connections(&self) -> usize {
        self.pools.iter().map(Pool::connections).sum()
    }

    /// Whether each gateway has the connections that a load starts with, or cannot be reached.
    pub fn is_warm(&self) -> bool {
        !self.pools.iter().any(Pool::is_warming)
    }

    /// Queues a request for the next flush.
    pub fn ask(&mut self, lane_slot: usize, question: Question) {
        let shard = self.map.shard_of(match &question {
            Question::Transfer(sent) => sent.transfer.id.wallet,
            Question::Balance(wallet) => *wallet,
        });
        let since_us = self.requests.now_us;
        let gateway = self.requests.choice.pick(shard, since_us);
        let (tag, has_left, is_resend) = Default::default();
        let request =
            Request { tag, gateway, since_us, has_left, is_resend, lane_slot, shard, question };
        let slot = self.requests.slots.insert(request);
        self.last_serial += 1;
        self.queue(Tag { slot, serial: self.last_serial, is_second: false });
    }

    fn queue(&mut self, tag: Tag) {
        let request = &mut self.requests.slots[tag.slot];
        request.tag = tag;
        if !self.pools[request.gateway].push(tag) {
            self.requests.failures.push((tag, Unanswered::Shed));
        }
    }

    /// Adds what has arrived to `news`, and has `cx` woken when there is more.
    pub fn receive(
        &mut self,
        cx: &mut Context<'_>,
        news: &mut Vec<LoadEvent>,
        follow_ups: &mut FollowUps,
    ) {
        self.requests.now_us = self.requests.clock.now_us();
        for (pool, heard_us) in self.pools.iter_mut().zip(&mut self.heard_us) {
            let (requests, follow_ups) = (&mut self.requests, Some(&mut *follow_ups));
            pool.receive(cx, &mut Turn { requests, heard_us, news, follow_ups });
        }
    }

    /// Sends what is queued, and adds what has failed to `news`.
    pub fn flush(&mut self, cx: &mut Context<'_>, news: &mut Vec<LoadEvent>) {
        for (tag, why) in mem::take(&mut self.requests.failures) {
            self.fail(tag, why, news);
        }
        for (pool, heard_us) in self.pools.iter_mut().zip(&mut self.heard_us) {
            let requests = &mut self.requests;
            pool.flush(cx, &mut Turn { requests, heard_us, news, follow_ups: None });
        }
        if !self.requests.failures.is_empty() {
            cx.waker().wake_by_ref();
        }
    }

    /// Fails the sendings that have waited for too long, and has the pools drop those that have ended.
    pub fn sweep(&mut self) {
        let Requests { slots, failures, now_us, has_strays, .. } = &mut self.requests;
        let (has_another, known) = (self.pools.len() > 1, failures.len());
        for (_, &Request { tag, gateway, since_us, has_left, .. }) in slots.iter() {
            let is_silent = *now_us >= since_us.max(self.heard_us[gateway]) + SILENCE_MAX_US;
            if *now_us >= since_us + self.deadline_us
                || (is_silent && has_another && !tag.is_second)
            {
                failures.push((tag, if has_left { Unanswered::Lost } else { Unanswered::Unsent }));
            }
        }
        if mem::replace(has_strays, failures.len() > known) {
            let is_wanted = |tag| self.requests.find(tag).is_some();
            self.pools.iter_mut().for_each(|pool| pool.abandon(&is_wanted));
        }
        self.pools.iter_mut().for_each(Pool::rotate);
    }

    /// Sends a request again if its first sending has failed, and ends it if its second has.
    fn fail(&mut self, tag: Tag, why: Unanswered, news: &mut Vec<LoadEvent>) {
        if self.requests.find(tag).is_none_or(|request| request.tag != tag) {
            return;
        }
        let (request, now_us) = (&mut self.requests.slots[tag.slot], self.requests.clock.now_us());
        let may_help = match why {
            Unanswered::Shed => false,
            Unanswered::Refused => true,
            Unanswered::Unsent | Unanswered::Lost => self.pools.len() > 1,
        };
        if tag.is_second || !may_help {
            let Request { lane_slot, question, is_resend, .. } = self.requests.remove(tag.slot);
            let why = if is_resend { Unanswered::Lost } else { why };
            let code = SmolStr::new_static(why.code());
            let no_effect = why != Unanswered::Lost;
            return news.push(match question {
                Question::Transfer(_) => failed(lane_slot, now_us, code, no_effect),
                Question::Balance(_) => LoadEvent::read(lane_slot, Err(code), now_us),
            });
        }
        request.is_resend = why == Unanswered::Lost;
        if let (Question::Transfer(sent), true) = (&request.question, request.is_resend) {
            // Either sending may start an attempt, so each is a call. The answer goes under the first.
            let again = || Sent { at_us: now_us, call: self.recorder.next_call(), ..sent.clone() };
            self.recorder.record(|| Record::Sent(again()));
        }
        request.gateway = self.requests.choice.instead_of(request.gateway, now_us);
        (request.since_us, request.has_left) = (now_us, false);
        self.queue(Tag { is_second: true, ..tag });
    }
}

impl Requests {
    /// The request of either of its sendings, unless it has ended.
    fn find(&self, tag: Tag) -> Option<&Request> {
        self.slots.get(tag.slot).filter(|request| request.tag.serial == tag.serial)
    }

    fn remove(&mut self, slot: usize) -> Request {
        let request = self.slots.remove(slot);
        self.has_strays |= request.tag.is_second;
        request
    }
}

impl Asker for Turn<'_> {
    fn message(&mut self, tag: Tag) -> Option<&Message> {
        self.requests.find(tag).filter(|request| request.tag == tag)?;
        let Requests { slots, message, .. } = &mut *self.requests;
        let request = &mut slots[tag.slot];
        request.has_left = true;
        message.path.clear();
        message.body.clear();
        match &request.question {
            Question::Transfer(sent) => json::ask_transfer(sent, message),
            Question::Balance(wallet) => json::ask_balance(*wallet, message),
        }
        Some(message)
    }

    fn note_arrival(&mut self) {
        self.requests.now_us = self.requests.clock.now_us();
    }
}

impl Hearer for Turn<'_> {
    fn hint(&mut self, tag: Tag, hint: &[u8]) {
        if self.requests.follows_hints
            && let Some(&Request { shard, .. }) = self.requests.find(tag)
        {
            self.requests.choice.note_hint(shard, hint);
        }
    }

    fn answer(&mut self, tag: Tag, status: u16, body: &[u8]) {
        let at_us = self.requests.now_us;
        *self.heard_us = at_us;
        if self.requests.find(tag).is_none() {
            return;
        }
        let Request { lane_slot, question, is_resend, .. } = self.requests.remove(tag.slot);
        let transfer = match question {
            Question::Transfer(sent) => sent.transfer,
            Question::Balance(wallet) => {
                let balance = json::read_balance(wallet, status, body);
                return self.news.push(LoadEvent::read(lane_slot, balance, at_us));
            }
        };
        self.news.push(match json::read_transfer(&transfer, status, body, at_us) {
            Ok((told, ticket)) => {
                if !told.outcome.status.is_terminal() {
                    let follow_ups = self.follow_ups.as_mut().expect("answers come by reading");
                    follow_ups.add(at_us, lane_slot, transfer, ticket);
                }
                LoadEvent::Transfer(lane_slot, Ok(told))
            }
            // That a resend had no effect says nothing of the sending before it.
            Err((code, no_effect)) => failed(lane_slot, at_us, code, no_effect && !is_resend),
        });
    }

    fn fail(&mut self, tag: Tag, why: Unanswered) {
        self.requests.failures.push((tag, why));
    }
}

fn failed(lane_slot: usize, at_us: u64, code: SmolStr, no_effect: bool) -> LoadEvent {
    LoadEvent::Transfer(lane_slot, Err(Failed { at_us, call: 0, code, no_effect }))
}
