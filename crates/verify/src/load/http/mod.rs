//! Sends each transfer or read to a gateway, in a request of its own.
//!
//! The lane drives the connections itself, as it does for the native protocol. A request costs it a
//! slot, and no task, channel, timer or map of headers. So the generator takes little of the cores that
//! it shares with what it measures. A gateway receives what a usual client would send it.

mod choice;
mod connection;
mod follow_ups;
mod gateways;
mod hpack;
mod http1;
mod http2;
mod json;
mod pool;
mod protocol;
#[cfg(test)]
mod tests;
mod wakes;

use std::{
    future::poll_fn,
    task::{Context, Poll},
    time::Duration,
};

use anyhow::Result;
use futures::FutureExt;
use tokio::{
    task::unconstrained,
    time::{Interval, MissedTickBehavior, interval, timeout},
};
use tollgate_ledger::{Transfer, WalletId};

use self::{
    follow_ups::FollowUps,
    gateways::{Gateways, Question},
};
use super::{CONNECT_MAX, LoadContext, via::LoadEvent};
use crate::history::Sent;

/// How often deadlines are looked at. Each is many times as long.
const SWEEP_GAP: Duration = Duration::from_millis(20);

pub struct Http {
    gateways: Gateways,
    follow_ups: FollowUps,
    sweeps: Interval,
}

impl Http {
    pub fn new(context: &LoadContext) -> Result<Self> {
        let mut sweeps = interval(SWEEP_GAP);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self { gateways: Gateways::new(context)?, follow_ups: FollowUps::new(context)?, sweeps })
    }

    /// Opens the connections that a load starts with, for as long as that makes progress.
    pub async fn connect(&mut self) {
        self.follow_ups.ping();
        loop {
            let before = self.gateways.connections();
            let connected = poll_fn(|cx| {
                self.receive(cx, &mut Vec::new());
                self.flush(cx, &mut Vec::new());
                let is_ready = self.gateways.is_warm() && self.follow_ups.is_connected();
                if is_ready { Poll::Ready(()) } else { Poll::Pending }
            });
            let is_ready = timeout(CONNECT_MAX, connected).await.is_ok();
            if is_ready || self.gateways.is_warm() || self.gateways.connections() <= before {
                return;
            }
        }
    }

    pub fn send(&mut self, slot: usize, sent: Sent) {
        self.gateways.ask(slot, Question::Transfer(sent));
    }

    pub fn look_up(&mut self, now_us: u64, slot: usize, transfer: Transfer) {
        self.follow_ups.add(now_us, slot, transfer, None);
    }

    pub fn read(&mut self, slot: usize, wallet: WalletId) {
        self.gateways.ask(slot, Question::Balance(wallet));
    }

    pub fn receive(&mut self, cx: &mut Context<'_>, news: &mut Vec<LoadEvent>) {
        without_budget(|| {
            self.follow_ups.receive(cx, news);
            self.gateways.receive(cx, news, &mut self.follow_ups);
            while self.sweeps.poll_tick(cx).is_ready() {
                self.gateways.sweep();
            }
        });
    }

    pub fn flush(&mut self, cx: &mut Context<'_>, news: &mut Vec<LoadEvent>) {
        without_budget(|| {
            self.gateways.flush(cx, news);
            self.follow_ups.flush(news);
        });
    }
}

/// Tokio lets a task make only so many reads and writes at a time, and a turn may need more.
fn without_budget(work: impl FnOnce()) {
    unconstrained(async { work() }).now_or_never();
}
