//! Bug 474: a cluster file or a command that is refused has no effect.

use super::*;

impl Site {
    /// Runs every machine at revision 2, which `cluster.toml` has too.
    async fn revised() -> Self {
        let (mut site, load) = Self::init_with(ALL, 1).await.start().await;
        load.finish().await;
        site.write("cluster.toml", &Cluster { revision: 2, ..site.cluster() });
        site.restart("a").await;
        for name in MACHINES {
            until(async || site.read(&format!("{name}/cluster.toml")), |it| it.revision == 2).await;
        }
        site
    }

    fn read(&self, file: &str) -> Cluster {
        read_cluster(&self.scratch.path().join(file)).unwrap()
    }

    fn write(&self, file: &str, cluster: &Cluster) {
        write_cluster(&self.scratch.path().join(file), cluster).unwrap();
    }

    fn with_retention(&self, revision: u64) -> Cluster {
        let mut edited = Cluster { revision, ..self.cluster() };
        edited.settings.retention_hours = Some(24.0);
        edited
    }

    async fn restart(&mut self, name: &'static str) {
        self.stop(name, Signal::TERM).await;
        self.up(name, "");
        self.healthy().await;
    }

    async fn assert_all_replicas_have(&self, wanted: &Cluster) {
        let client = self.client();
        for node in wanted.nodes() {
            let reply =
                until(async || client.ask_node(node, Request::Describe).await, Result::is_ok);
            let Ok(Reply::Cluster(copy)) = reply.await else { panic!("that is no cluster file") };
            assert_eq!(*copy, *wanted);
        }
    }
}

#[tokio::test]
async fn an_edit_of_the_machines_own_file_is_forgotten_once_it_has_been_refused() {
    let mut site = Site::revised().await;
    site.stop("a", Signal::TERM).await;
    site.write("a/cluster.toml", &site.with_retention(2));
    site.run("up --machine a --dir a --cluster a/cluster.toml --secrets secrets")
        .await
        .says(1, "raise its revision");
    site.up("a", "");
    site.healthy().await;
    assert_eq!(site.read("a/cluster.toml"), site.cluster());
}

#[tokio::test]
async fn neither_a_running_server_nor_one_that_restarts_takes_up_such_an_edit() {
    let site = Site::revised().await;
    site.write("a/cluster.toml", &site.with_retention(3));
    site.run("up --machine a --dir a --cluster a/cluster.toml --secrets secrets")
        .await
        .says(1, "is in use");
    site.assert_all_replicas_have(&site.cluster()).await;

    let is_server = |(_, line): &(u32, String)| line.contains("server --machine a");
    let (server, _) = processes_in(site.scratch.path()).into_iter().find(is_server).unwrap();
    kill_process(Pid::from_raw(server.cast_signed()).unwrap(), Signal::KILL).unwrap();
    until(async || site.read("a/cluster.toml"), |it| *it == site.cluster()).await;
    site.assert_all_replicas_have(&site.cluster()).await;
}

#[tokio::test]
async fn a_start_that_is_refused_late_does_not_record_its_file() {
    let mut site = Site::revised().await;
    site.stop("a", Signal::TERM).await;
    let given = || fs::read(site.scratch.path().join("a/cluster.given")).unwrap();
    let before = given();
    site.write("edited.toml", &site.with_retention(3));
    site.run("up --machine a --dir a --cluster edited.toml --found")
        .await
        .says(1, "has run before");
    assert_eq!(given(), before);
}

#[tokio::test]
async fn a_refused_move_adds_no_machine_and_spreads_no_edit() {
    let mut site = Site::revised().await;
    let before = site.cluster();
    site.write("edited.toml", &site.with_retention(3));
    let run = async |site: &Site, line: String, why| {
        site.run(&format!("{line} --cluster edited.toml")).await.says(1, why);
    };
    run(&site, "shrink z".into(), "there is no machine z").await;
    run(&site, format!("move 9.0 --to {}", site.spec("d")), "there is no replica 9.0").await;
    site.stop("c", Signal::TERM).await;
    run(&site, format!("replace a --with {}", site.spec("d")), "bring more back first").await;
    site.up("c", "");
    site.assert_all_replicas_have(&before).await;
    assert_eq!(site.read("edited.toml").machines, before.machines);
    assert!(!site.scratch.path().join("secrets/machines/d").exists());
}

#[tokio::test]
async fn an_edit_that_kept_its_revision_outlasts_a_refused_move_and_one_that_is_made() {
    let site = Site::revised().await;
    let edited = site.with_retention(2);
    site.write("edited.toml", &edited);
    site.run("move 9.0 --to a --cluster edited.toml").await.says(1, "there is no replica 9.0");
    assert_eq!(site.read("edited.toml"), edited);
    site.run("expand --cluster edited.toml").await.says(0, "edited.toml.ignored");
    assert_eq!(site.read("edited.toml.ignored"), edited);
    assert_eq!(site.read("edited.toml"), site.cluster());
}
