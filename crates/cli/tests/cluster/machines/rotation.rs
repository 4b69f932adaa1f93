//! `tollgate cert`, on machines that each have their own copy of their secrets.

mod removals;

use std::{
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, UNIX_EPOCH},
};

use tollgate_client::{CaFile, new_key};
use tollgate_wire::tls::{Rotation, SecretsDir};

use super::*;
use crate::harness::files_in;

/// Stands in for `scp`, which writes over a file in the same way.
const COPY: &str = "for name in $TOLLGATE_MACHINES; do mkdir -p etc-$name/machines; \
                    cp secrets/ca.pem etc-$name; cp -r secrets/machines/$name etc-$name/machines; done";
const DAY_S: u64 = 86_400;

impl Site {
    async fn found_apart(shared: Shared) -> (Self, Load) {
        let mut site = Self::init_with(shared, 2).await;
        site.copy_to("a b c").await;
        for name in MACHINES {
            site.up_apart(name, "--found");
        }
        site.healthy().await;
        let load = Load::start(&site.follower()).await;
        (site, load)
    }

    /// A client that takes up each change of the operator's `ca.pem`.
    fn follower(&self) -> Client {
        let ca_file = CaFile::watch(self.scratch.path().join("secrets/ca.pem")).ok();
        Client::new(self.cluster(), Options { ca_file, ..self.options() }).unwrap()
    }

    fn up_apart(&mut self, name: &'static str, flags: &str) {
        let mut up = self.up_command(name, &format!("--secrets etc-{name} {flags}"));
        up.env("TOLLGATE_LOOPS", "2").env("TOLLGATE_GATEWAY_THREADS", "2");
        self.machines.insert(name, Daemon::start(up));
    }

    async fn copy_to(&self, names: &str) {
        let mut shell = tokio::process::Command::new("sh");
        shell.args(["-ec", COPY]).env("TOLLGATE_MACHINES", names).current_dir(self.scratch.path());
        Ran::of(shell).await.says(0, "");
    }

    async fn rotate(&self, flags: &str, copy: &str) -> Ran {
        let mut command = self.command(&format!("cert rotate {flags}"));
        command.args(["--copy", copy]);
        Ran::of(command).await
    }

    pub(super) async fn until_logged(&self, name: &str, text: &str) {
        let has_it = |log: &PathBuf| fs::read_to_string(log).unwrap().contains(text);
        let logs = self.scratch.path().join(name).join("logs");
        until(async || files_in(&logs).iter().any(has_it), |&is_logged| is_logged).await;
    }

    fn url(&self, name: &str, path: &str) -> String {
        format!("https://{}{path}", self.cluster().machine(name).unwrap().gateway())
    }

    pub(super) async fn get_from_a(&self, path: &str) -> String {
        let answer = ask_gateway(&self.url("a", ""), path, None, &self.options()).await.unwrap();
        String::from_utf8(answer.body.into()).unwrap()
    }

    /// Does `work` while a client with today's `ca.pem` issues and redeems through each gateway. That
    /// client tries nothing twice.
    async fn under_http_load(&self, work: impl Future) {
        let (Options { token, ca_pem, .. }, is_done) = (self.options(), AtomicBool::new(false));
        let http = trusting(&ca_pem.unwrap()).build().unwrap();
        let pay = async |name| {
            while !is_done.load(Relaxed) {
                for (path, side) in [("/v1/issues", "to"), ("/v1/redemptions", "from")] {
                    let body = json!({"key": new_key().to_string(), side: 1_000_000, "amount": 1});
                    let request = http.post(self.url(name, path)).body(body.to_string());
                    let request = request.bearer_auth(token.as_ref().unwrap().expose());
                    let answer = request.send().await.unwrap().text().await.unwrap();
                    assert!(answer.contains(r#""status":"completed""#), "{answer}");
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::join!(futures::future::join_all(MACHINES.map(pay)), async {
            work.await;
            is_done.store(true, Relaxed);
        });
    }

    async fn let_certificates_expire(&self) {
        // A process takes up only a certificate that is still valid, so a busy machine gets longer ones.
        let mut lifetime = Duration::from_secs(2);
        let let_expire = async || {
            lifetime *= 2;
            let rotation = Rotation::open(&SecretsDir::new(self.scratch.path().join("secrets")));
            rotation.unwrap().issue(&self.cluster().machines, 1, lifetime).unwrap();
            tokio::time::sleep(lifetime + Duration::from_secs(1)).await;
            self.run("status").await
        };
        until(let_expire, |status| status.code == Some(1)).await.says(1, " expired at ");
    }

    fn secrets(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let files = files_in(&self.scratch.path().join("secrets"));
        files.into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }
}

/// An HTTP client that shakes hands for every request.
pub(super) fn trusting(ca_pem: &[u8]) -> reqwest::ClientBuilder {
    let roots = reqwest::Certificate::from_pem_bundle(ca_pem).unwrap();
    let builder = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0);
    roots.into_iter().fold(builder, |builder, root| builder.add_root_certificate(root))
}

async fn assert_unfelt(load: Load) {
    load.advance(50).await;
    let told = load.finish().await;
    assert_eq!((told.reverted(), told.errors), (0, vec![]));
}

in_both_layouts!(keys_and_the_authority_rotate_with_no_failed_request, NONE, ALL);
async fn keys_and_the_authority_rotate_with_no_failed_request(shared: Shared) {
    let (site, load) = Site::found_apart(shared).await;
    let (first, before) = (site.options(), site.secrets());
    let with_first_file = || Client::new(site.cluster(), first.clone()).unwrap();

    site.under_http_load(async { _ = site.rotate("", COPY).await.says(0, "series 1") }).await;
    with_first_file().ask(0, Request::Status).await.unwrap();

    site.run("cert add-authority").await.says(0, "Give that file to every client");
    let switch = async { _ = site.rotate("--new-authority", COPY).await.says(0, "series 2") };
    site.under_http_load(switch).await;
    let refused = with_first_file().ask(0, Request::Status).await.unwrap_err();
    assert!(refused.to_string().contains("is this the right ca.pem?"), "{refused}");
    assert_unfelt(load).await;

    let after = site.secrets();
    assert!(before.keys().eq(after.keys()));
    for (path, text) in before {
        assert_eq!(after[&path] == text, path.ends_with("root.token"), "{path:?}");
    }
    let ca_pem = String::from_utf8(site.options().ca_pem.unwrap()).unwrap();
    assert_eq!(ca_pem.matches("BEGIN CERTIFICATE").count(), 1);
}

in_both_layouts!(an_old_key_loses_its_open_connections_until_its_machine_is_admitted, NONE, ALL);
async fn an_old_key_loses_its_open_connections_until_its_machine_is_admitted(shared: Shared) {
    let (site, load) = Site::found_apart(shared).await;
    let follower = site.follower();
    let on_c = nodes_on(&site.cluster(), "c")[0];
    follower.ask_node(on_c, Request::Ping).await.unwrap();

    site.rotate("--without c", COPY).await.says(0, "`tollgate cert admit c`");
    // It dials only once it has lost the connections that it had.
    site.until_logged("c", "CertificateRevoked; a machine that has missed a rotation").await;
    let status = async || follower.ask(on_c.shard, Request::Status).await;
    until(status, |it| matches!(it, Ok(Reply::Status(it)) if it.silent == [on_c.seat]))
        .await
        .unwrap();
    until(async || follower.ask_node(on_c, Request::Ping).await, Result::is_err).await.ok();
    site.run("status --check").await.says(3, "needs `tollgate cert admit c`");
    site.rotate("", COPY).await.says(1, "machine c has missed a rotation");

    site.run("cert admit c").await.says(0, "It needs no restart");
    site.copy_to("c").await;
    site.healthy().await;
    load.advance(50).await;
    load.finish().await;
}

#[tokio::test]
async fn a_rotation_that_is_interrupted_at_any_step_can_be_run_again() {
    let (mut site, load) = Site::found_apart(ALL).await;
    for _ in 0..2 {
        site.run("cert add-authority").await.says(0, "a second authority");
    }
    // Nobody copies the files.
    let waited = site.run("cert rotate --new-authority --timeout 0s").await;
    waited.says(1, "run it again").says(1, "b has another ca.pem");
    for step in 1..=3 {
        // The command is killed when only a has the files of this step.
        let copy = format!(
            "echo >> steps-{step}; [ $(wc -l < steps-{step}) != {step} ] || TOLLGATE_MACHINES=a; \
             {COPY}; [ \"$TOLLGATE_MACHINES\" != a ] || kill -9 $PPID"
        );
        assert_eq!(site.rotate("--new-authority", &copy).await.code, None);
        for name in ["a", "b"] {
            site.stop(name, Signal::TERM).await;
            site.up_apart(name, "");
            site.healthy().await;
        }
    }
    site.rotate("--new-authority", COPY).await.says(0, "Done");
    assert_unfelt(load).await;

    // A machine that is added later gets the new authority's latest series.
    let mut adding = Daemon::start(site.command(&format!("move 0.2 --to {}", site.spec("d"))));
    adding.prints("tollgate up --machine d").await;
    site.up("d", "");
    assert_eq!(adding.ended().await, Some(0));
}

#[tokio::test]
async fn expiry_is_announced_and_a_cluster_that_has_expired_can_be_recovered() {
    let (mut site, load) = Site::init_with(ALL, 2).await.start().await;
    let told = load.finish().await;
    let days_left = async |kind: &str| {
        let name = format!("tollgate_certificate_expiry_timestamp_seconds{{kind=\"{kind}\"}} ");
        let metrics = site.get_from_a("/metrics").await;
        let at_s = metrics.lines().find_map(|line| line.strip_prefix(&name)).unwrap();
        (at_s.parse::<u64>().unwrap() - UNIX_EPOCH.elapsed().unwrap().as_secs()).div_ceil(DAY_S)
    };
    assert_eq!((days_left("machine").await, days_left("authority").await), (365, 3_650));
    let status = site.run("status --json").await.json();
    assert_eq!(status["certificates"].as_array().unwrap().len(), 2 * MACHINES.len());
    assert!(!status["warnings"].to_string().contains("certificate"));

    site.run("cert rotate --valid-for 59d").await.says(0, "Done");
    assert_eq!(days_left("machine").await, 59);
    site.run("status").await.says(0, "Warning: The machine certificate on a");
    assert!(site.get_from_a("/v1/status").await.contains("so run `tollgate cert rotate`"));

    site.let_certificates_expire().await;
    for name in MACHINES {
        site.stop(name, Signal::KILL).await;
    }
    let refused = site.run("up --machine a --dir a").await;
    refused.says(1, "certificate expired at").says(1, "run `tollgate cert rotate`");
    site.run("cert rotate --unchecked").await.says(0, "Done");
    MACHINES.into_iter().for_each(|name| site.up(name, ""));
    site.healthy().await;
    told.check(&site.client()).await;
}

#[tokio::test]
async fn bad_input_to_a_rotation_changes_nothing() {
    let (site, load) = Site::init_with(ALL, 1).await.start().await;
    load.finish().await;
    let path = |name: &str| site.scratch.path().join(name);
    copy_folder(&path("secrets"), &path("stale"));
    site.run("cert rotate").await.says(0, "Done");
    site.run("init x --replicas 1 --out other").await.says(0, "Wrote");
    site.run("init x --replicas 1 --out open --insecure").await.says(0, "Wrote");
    for name in ["keyless", "mixed"] {
        copy_folder(&path("secrets"), &path(name));
    }
    fs::remove_file(path("keyless/ca.key")).unwrap();
    fs::copy(path("other/secrets/ca.key"), path("mixed/ca.key")).unwrap();

    let before = site.secrets();
    for (line, code, why) in [
        ("rotate --valid-for 12m", 2, "at least a day"),
        ("rotate --valid-for soon", 2, "--valid-for"),
        ("rotate --without z", 1, "there is no machine z"),
        ("rotate --without a,b", 1, "shard 0 would have no majority"),
        ("rotate --new-authority", 1, "run `tollgate cert add-authority` first"),
        ("rotate --secrets nowhere", 1, "cannot read nowhere/ca.pem"),
        ("rotate --secrets keyless", 1, "if it is lost, replace the authority"),
        ("rotate --secrets mixed", 1, "the key of no authority in ca.pem"),
        ("rotate --secrets stale", 1, "an old copy or another cluster's"),
        ("rotate --secrets other/secrets", 1, "an old copy or another cluster's"),
        ("rotate --cluster open/cluster.toml", 1, "has no TLS"),
        ("admit z", 1, "there is no machine z"),
    ] {
        site.run(&format!("cert {line}")).await.says(code, why);
    }
    let _held = Rotation::open(&SecretsDir::new(path("secrets"))).unwrap();
    site.run("cert rotate").await.says(1, "another `tollgate cert` is changing secrets");
    assert!(site.secrets() == before);
}

#[tokio::test]
async fn the_authority_is_replaced_on_running_machines_whose_certificates_have_expired() {
    let (site, load) = Site::init_with(ALL, 1).await.start().await;
    let told = load.finish().await;
    site.let_certificates_expire().await;
    site.run("cert add-authority").await.says(0, "second authority");
    site.run("cert rotate --new-authority --timeout 20s").await.says(0, "Done");
    site.healthy().await;
    told.check(&site.client()).await;
}

#[tokio::test]
async fn a_rotation_follows_a_seat_that_moves_meanwhile() {
    let (mut site, load) = Site::init_with(NONE, 1).await.start().await;
    load.finish().await;
    site.add_spare("d").await;
    let binary = env!("CARGO_BIN_EXE_tollgate");
    let move_once = format!("test -e moved || {binary} move 0.1 --to d; touch moved");
    site.rotate("--timeout 20s", &move_once).await.says(0, "use series 1");
}

#[tokio::test]
async fn a_rotation_gives_up_once_a_machine_has_been_removed_or_added() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    load.finish().await;
    site.list_spare("d").await;
    site.stop("c", Signal::TERM).await;
    let binary = env!("CARGO_BIN_EXE_tollgate");
    for change in [
        "replace d --rotate-later".into(),
        format!("replace c --with {} --rotate-later --timeout 10s || true", site.spec("e")),
    ] {
        let copy = format!("{binary} {change}");
        site.rotate("--timeout 60s", &copy).await.says(1, "has been added or removed");
    }
}

#[tokio::test]
async fn a_rotation_notices_an_added_machine_that_has_no_seat_yet() {
    let (site, load) = Site::init_with(ALL, 1).await.start().await;
    load.finish().await;
    let add = format!(
        "{} move 0.0 --to {} --timeout 10s || true",
        env!("CARGO_BIN_EXE_tollgate"),
        site.spec("d")
    );
    site.rotate("--timeout 60s", &add).await.says(1, "has been added or removed");
}

#[tokio::test]
async fn a_machine_that_could_not_be_added_before_a_rotation_can_be_added_after_it() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    load.finish().await;
    let reader = site.run("token create reader --scopes read").await.stdout;
    let expand = format!("expand {} --token {}", site.spec("d"), reader.trim());
    until(async || site.run(&expand).await, |it| it.stderr.contains("no leader took")).await;
    site.run("cert rotate").await.says(0, "Done");
    site.add_spare("d").await;
}
