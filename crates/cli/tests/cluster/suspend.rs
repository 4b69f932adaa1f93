//! A machine that is suspended, and wakes up with a monotonic clock that has stood still.

use std::time::Instant;

use tollgate_ledger::{Status, Tier};
use tollgate_local::Action;
use tollgate_wire::{Answer, Call, Reply, Request};

use crate::harness::{Dev, Raw, ShiftedClock, payment, until};

#[tokio::test]
async fn a_leader_that_was_suspended_has_lost_its_lease() {
    let clock = ShiftedClock::new("CLOCK_MONOTONIC");
    let dev = Dev::start_with(1, 3, |config| config.binary = clock.binary()).await;
    let transfer = payment(dev.wallet(0, 100).await, dev.wallet(0, 0).await, 5);
    let leader = dev.leader(0).await.unwrap();
    let pid = dev.pid_of(leader).unwrap();
    let mut late = Raw::client(dev.cluster(), leader, None).await;

    dev.fault(Action::IsolateLeader, 0).await.unwrap();
    dev.pause(leader).await;
    let suspended_at = Instant::now();
    // The client might send the cancellation to the old leader too.
    let successor = until(async || dev.leader(0).await.unwrap(), |&it| it != leader).await;
    let mut prompt = Raw::client(dev.cluster(), successor, None).await;
    prompt.ask(Request::Cancel(transfer.clone())).await.ok();
    let resend =
        Request::Submit { transfer, tier: Tier::Instant, handling: false.into(), after: vec![] };
    let cancelled = prompt.ask(resend.clone()).await;
    let is_rejected = |answer: &Answer| matches!(answer.status, Status::Rejected(_));
    assert!(matches!(&cancelled, Ok(Reply::Answer(it)) if is_rejected(it)), "{cancelled:?}");
    late.write(&Raw::call(Call::Request(1, resend))).await.unwrap();
    clock.shift(pid, -(suspended_at.elapsed().as_nanos() as i128));
    dev.resume(leader).await;

    let answer = late.response().await.unwrap().result;
    assert!(answer.is_err(), "a cancelled payment was acknowledged: {answer:?}");
}
