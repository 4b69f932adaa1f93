//! A reader that is sent no event keeps its place, however soon it reconnects.

use std::time::Duration;

use serde_json::json;
use tokio::time::timeout;
use tollgate_client::Error;
use tollgate_ledger::Tier;
use tollgate_wire::Refusal;

use super::{Http, has};
use crate::harness::{Dev, patiently};

#[tokio::test]
async fn a_reader_of_a_quiet_wallet_is_moved_on_before_its_place_is_forgotten() {
    let dev = Dev::start_with(1, 1, |it| it.settings.retention_hours = Some(0.004)).await;
    let [payer, payee] = [dev.wallet(0, 1_000_000).await, dev.wallet(0, 0).await];
    let (http, wallet) = (Http::new(&dev), dev.wallet(0, 0).await);
    let mut events = http.events(&format!("wallet={wallet}")).await;
    dev.pay(payer, payee, 1, Tier::Safe).await;
    let (first, _) = dev.client.history(payee, None, 1).await.unwrap().events[0];
    let is_forgotten = |error: Error| matches!(error.refusal(), Some(Refusal::Forgotten(..)));

    patiently(async {
        let mut is_over = false;
        while !is_over {
            is_over = dev.client.history(payee, Some(first), 1).await.is_err_and(is_forgotten);
            dev.pay(payer, payee, 1, Tier::Safe).await;
            events = http.events(&format!("wallet={wallet}&cursor={}", events.last_id)).await;
            // Less than a leader waits for news.
            while let Ok(message) = timeout(Duration::from_millis(300), events.message()).await {
                has(&message.unwrap(), json!({"type": "cursor"}));
            }
        }
    })
    .await;
}
