//! A machine that is suspended, and wakes up with a monotonic clock that has stood still.

use std::{fs, os::unix::fs::symlink, process::Command, time::Instant};

use tempfile::TempDir;
use tollgate_ledger::{Status, Tier};
use tollgate_local::Action;
use tollgate_wire::{Answer, Call, Reply, Request};

use crate::harness::{BINARY, Dev, Raw, payment, until};

/// A library that takes time out of `CLOCK_MONOTONIC`, as Linux does for a suspend. The
/// nanoseconds are the target of the link `DIR/PID`.
const SUSPEND: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    char link[4096], slept[32] = "";
    snprintf(link, sizeof link, DIR "/%d", getpid());
    if (clock == CLOCK_MONOTONIC && readlink(link, slept, sizeof slept - 1) > 0) {
        long long ns = time->tv_sec * 1000000000LL + time->tv_nsec - atoll(slept);
        *time = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    return failed;
}
"#;

#[tokio::test]
async fn a_leader_that_was_suspended_has_lost_its_lease() {
    let tools = TempDir::new().unwrap();
    let dir = tools.path().display();
    fs::write(tools.path().join("suspend.c"), SUSPEND).unwrap();
    let script = format!("#!/bin/sh\nLD_PRELOAD={dir}/suspend.so exec {BINARY} \"$@\"\n");
    fs::write(tools.path().join("script"), script).unwrap();
    let build = format!(
        r#"cc -shared -fPIC -DDIR='"{dir}"' -o suspend.so suspend.c && install script tollgate"#
    );
    assert!(
        Command::new("sh").args(["-c", &build]).current_dir(&tools).status().unwrap().success()
    );
    let dev = Dev::start_with(1, 3, |config| config.binary = tools.path().join("tollgate")).await;
    let transfer = payment(dev.wallet(0, 100).await, dev.wallet(0, 0).await, 5);
    let leader = dev.leader(0).await.unwrap();
    let link = tools.path().join(dev.pid_of(leader).unwrap().to_string());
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
    symlink(suspended_at.elapsed().as_nanos().to_string(), link).unwrap();
    dev.resume(leader).await;

    let answer = late.response().await.unwrap().result;
    assert!(answer.is_err(), "a cancelled payment was acknowledged: {answer:?}");
}
