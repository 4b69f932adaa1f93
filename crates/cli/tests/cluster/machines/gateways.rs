//! `status --check` passes only while users can pay through every gateway.

use std::fs;

use rustix::process::Signal;
use tollgate_client::ask_gateway;
use tollgate_local::write_cluster;

use super::{ALL, Site};
use crate::harness::{Daemon, Ran, until};

impl Site {
    /// The check, once it has nothing to say of any replica.
    async fn check_with_sound_replicas(&self) -> Ran {
        let replicas = async || self.run("status --check --no-gateways").await;
        until(replicas, |status| status.code == Some(0)).await;
        self.run("status --check").await
    }
}

#[tokio::test]
async fn a_rolling_restart_stops_at_a_machine_whose_gateway_cannot_take_payments() {
    let (mut site, load) = Site::found(ALL).await;
    load.finish().await;
    let dir = site.scratch.path().to_owned();
    let [own, foreign] =
        ["a", "b"].map(|it| dir.join(format!("secrets/machines/{it}/gateway.pem")));
    let certificate = fs::read(&own).unwrap();

    site.stop("a", Signal::TERM).await;
    fs::remove_file(&own).unwrap();
    site.up("a", "");
    let check = site.check_with_sound_replicas().await;
    check.says(3, "The gateway on a: cannot reach").says(3, "degraded");
    assert_eq!(site.run("status --json").await.json()["healthy"], false);
    site.run("status --check --no-gateways=b,c").await.says(3, "0 of 1 gateway ready");
    let others = async || site.run("status --check --no-gateways=a").await;
    until(others, |status| status.code == Some(0)).await.says(0, "2 of 2 gateways ready");

    let url = format!("https://{}", site.cluster().machines[1].gateway());
    let over_http = async || {
        let answer = ask_gateway(&url, "/v1/status", None, &site.options()).await.unwrap();
        serde_json::from_slice::<serde_json::Value>(&answer.body).unwrap()
    };
    let status = until(over_http, |it| it["advice"][0]["code"] == "gateway_not_ready").await;
    assert_eq!(status["healthy"], false);

    // This gateway runs, but every client refuses it.
    fs::copy(&foreign, &own).unwrap();
    let check = async || site.run("status --check").await;
    until(check, |it| it.stdout.contains("certificate")).await.says(3, "The gateway on a");

    // This one has the right certificate, but looks for the replicas where there are none.
    site.stop("a", Signal::TERM).await;
    fs::write(&own, certificate).unwrap();
    let mut misled = site.cluster();
    misled.shards.iter_mut().flat_map(|shard| &mut shard.seats).for_each(|seat| seat.port += 100);
    misled.machines[1..].iter_mut().for_each(|machine| machine.gateway_port += 100);
    write_cluster(&dir.join("misled.toml"), &misled).unwrap();
    let start =
        |line| Daemon::start(site.command(&format!("{line} --machine a --secrets secrets")));
    let _server = start("server --cluster a/cluster.toml --dir a/server");
    let gateway = start("gateway --cluster misled.toml");
    let (url, options) = (format!("https://{}", misled.machines[0].gateway()), site.options());
    let get = async |path| ask_gateway(&url, path, None, &options).await.map(|it| it.status);
    until(async || get("/healthz").await, |status| *status == Ok(200)).await.unwrap();
    assert_eq!(get("/readyz").await, Ok(503));
    site.check_with_sound_replicas().await.says(3, "on a: it reaches no shard's leader");

    gateway.stop(Signal::TERM).await;
    let _gateway = start("gateway --cluster a/cluster.toml");
    site.healthy().await;
}
