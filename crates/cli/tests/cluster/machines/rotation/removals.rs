//! Bug 31: `shrink` and `replace` end with the rotation that makes the removed machine's key worthless.

use super::*;

impl Site {
    /// Machine d has no seats and is stopped. `kept.toml` still lists it, and `etc-d` has its keys.
    async fn about_to_remove_d() -> (Self, Load) {
        let (mut site, load) = Self::found_apart(ALL).await;
        site.list_spare("d").await;
        site.copy_to("d").await;
        write_cluster(&site.scratch.path().join("kept.toml"), &site.cluster()).unwrap();
        site.up_apart("d", "");
        site.healthy().await;
        site.stop("d", Signal::TERM).await;
        (site, load)
    }

    async fn remove(&self, line: &str, copy: &str) -> Ran {
        let mut command = self.command(line);
        command.args(["--copy", copy]);
        Ran::of(command).await
    }

    async fn until_advice_is(&self, codes: &[&str]) {
        let over_http = async || {
            let status: Value = serde_json::from_str(&self.get_from_a("/v1/status").await).unwrap();
            let advice = status["advice"].as_array().unwrap().iter().map(|it| it["code"].clone());
            (Vec::from_iter(advice), status["healthy"] == true)
        };
        until(over_http, |(advice, healthy)| advice == codes && *healthy == codes.is_empty()).await;
    }
}

#[tokio::test]
async fn peers_and_http_clients_refuse_the_key_of_a_machine_that_has_been_removed() {
    let (site, load) = Site::about_to_remove_d().await;
    let (first_ca, url_of_d) = (site.options().ca_pem.unwrap(), site.url("d", "/healthz"));
    site.under_http_load(async { _ = site.remove("shrink d", COPY).await.says(0, "series 1") })
        .await;
    site.healthy().await;

    // Its server is given a seat of its own, so that it dials its peers.
    let mut kept = read_cluster(&site.scratch.path().join("kept.toml")).unwrap();
    let seat = nodes_on(&kept, "c")[0];
    kept.move_seat(seat, "d", 12_450, &[0; 32]);
    write_cluster(&site.scratch.path().join("kept.toml"), &kept).unwrap();
    let as_d = "--machine d --cluster kept.toml --secrets etc-d";
    let _gateway = Daemon::start(site.command(&format!("gateway {as_d}")));
    let mut server = Daemon::start(site.command(&format!("server --dir removed {as_d}")));
    server.prints("CertificateRevoked").await;

    let get = async |ca: &[u8], url: &str| trusting(ca).build().unwrap().get(url).send().await;
    until(async || get(&first_ca, &url_of_d).await, Result::is_ok).await.unwrap();
    let latest_ca = site.options().ca_pem.unwrap();
    let refusal = format!("{:?}", get(&latest_ca, &url_of_d).await.unwrap_err());
    assert!(refusal.contains("NameConstraintViolation"), "{refusal}");
    for ca in [&first_ca, &latest_ca] {
        get(ca, &site.url("a", "/healthz")).await.unwrap();
    }
    let native = Client::new(kept, site.options()).unwrap().ask_node(seat, Request::Ping).await;
    assert!(format!("{native:?}").contains("Revoked"), "{native:?}");
    assert_unfelt(load).await;
}

#[tokio::test]
async fn the_cluster_is_degraded_until_an_interrupted_removal_has_been_run_again() {
    let (site, load) = Site::about_to_remove_d().await;
    // The command is killed before the first step's copy, and then when only a has the last step's files.
    let after_a = format!(
        "test ! -e first || TOLLGATE_MACHINES=a; {COPY}; test ! -e first || kill -9 $PPID; touch first"
    );
    for (copy, accepting) in [("kill -9 $PPID", "by a, b, c"), (&after_a, "by b, c")] {
        assert_eq!(site.remove("replace d", copy).await.code, None);
        for line in ["status --check", "status --check --no-gateways"] {
            let status = until(async || site.run(line).await, |it| it.stdout.contains(accepting));
            status.await.says(3, "degraded").says(3, "`tollgate shrink` or `replace` again");
        }
        site.until_advice_is(&["rotation_due"]).await;
    }
    for _ in 0..2 {
        site.remove("replace d", COPY).await.says(0, "use series 2");
    }
    site.healthy().await;
    site.until_advice_is(&[]).await;
    assert_unfelt(load).await;
}

#[tokio::test]
async fn a_removal_that_could_not_rotate_does_not_begin_unless_the_rotation_is_put_off() {
    let (site, load) = Site::about_to_remove_d().await;
    load.finish().await;
    site.run("shrink d --secrets etc-a").await.says(1, "ca.key").says(1, "--rotate-later");
    assert!(site.cluster().has_member("d"));
    site.run("shrink d --secrets etc-a --rotate-later").await.says(0, "The removed key works");
    site.until_advice_is(&["rotation_due"]).await;
    site.rotate("", COPY).await.says(0, "Done");
    site.until_advice_is(&[]).await;
}

#[tokio::test]
async fn a_removal_may_leave_out_the_machine_that_it_removes() {
    let (site, load) = Site::about_to_remove_d().await;
    load.finish().await;
    site.remove("replace d --without d", COPY).await.says(0, "series 1");
    site.until_advice_is(&[]).await;
}
