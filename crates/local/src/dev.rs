//! A whole cluster of real processes on this machine, for development, drills and tests.

use std::{
    fs,
    net::Ipv4Addr,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tokio::{net::TcpStream, time::sleep};
use tollgate_client::{Client, Options};
use tollgate_ledger::ShardId;
use tollgate_wire::{
    Cluster, Machine, Node, Placement, Seat, ServerId, Settings, Shard, Token, tls::SecretsDir,
};

use crate::{
    Action, FaultRequest, Folder, Launch, Layout, Process, State, Supervisor, birth,
    control::Control, dev_machines, fault::Saboteur, placement, ports::Ports,
};

/// Hundreds of processes on two busy cores start slowly; this is for those that never will.
const START_MAX: Duration = Duration::from_secs(600);
/// A process that has crashed this often in a row is not going to start.
const CRASHES_MAX: u32 = 5;
/// How often a long wait says what it is for.
const NEWS_INTERVAL: Duration = Duration::from_secs(10);
/// How long each step of stopping may take. Nothing committed depends on any of them.
const STOP_GRACE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);
const SHARDS_ASKED_AT_ONCE: usize = 16;

/// What cluster to run.
#[derive(Clone, Debug)]
pub struct Config {
    /// The `tollgate` binary.
    pub binary: PathBuf,
    /// Its folder. If a cluster has run there, it resumes.
    pub dir: PathBuf,
    /// How many shards.
    pub shards: u16,
    /// How many replicas each has.
    pub replicas: u8,
    /// How many shared servers run them. With none, each replica has a process of its own.
    pub machines: Option<u16>,
    /// The memory budget of each of those, if not the default.
    pub memory_bytes: Option<u64>,
    /// The gateway's port; 0 for any.
    pub port: u16,
    /// Its settings, which may differ from those that it last ran with.
    pub settings: Settings,
    /// Whether it has TLS and tokens.
    pub secure: bool,
    /// Whether to start the gateway.
    pub gateway: bool,
    /// Whether its processes log in JSON.
    pub json_logs: bool,
}

impl Config {
    /// Four shards of five, with a process for each replica, open, with a gateway on any port.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        let (binary, dir, settings) = (binary.into(), dir.into(), Settings::default());
        let (secure, gateway, json_logs) = (false, true, false);
        Self {
            binary,
            dir,
            shards: 4,
            replicas: 5,
            machines: None,
            memory_bytes: None,
            port: 0,
            settings,
            secure,
            gateway,
            json_logs,
        }
    }

    /// The `machines` with which a dev cluster was made.
    pub fn machines_of(cluster: &Cluster) -> Option<u16> {
        (Layout::of_dev(cluster) == Layout::Shared).then_some(cluster.machines.len() as u16)
    }
}

/// A running dev cluster. Dropping it kills its processes, and leaves its folder.
pub struct LocalCluster {
    control: Control,
    saboteur: Arc<Saboteur>,
    supervisor: Supervisor,
    client: Client,
    root_token: Option<Token>,
    is_new: bool,
    _ports: Ports,
}

impl LocalCluster {
    /// Starts or resumes a cluster, and waits until it is [ready](Self::ready).
    pub async fn start(config: Config) -> Result<Self> {
        // The paths that are printed should work in any shell, if a whole path leads here at all.
        let here = std::env::current_dir().ok().filter(|here| here.is_dir()).unwrap_or_default();
        let folder = Folder::new(here.join(&config.dir).components().collect::<PathBuf>());
        let lock = folder.lock()?;
        let saved = folder.saved_cluster()?;
        let is_new = saved.is_none();
        let (cluster, ports) = lay_out(&config, &folder, saved)?;
        let secrets = config.secure.then(|| folder.secrets());
        let root_token = secrets.as_deref().map(birth::root_token).transpose()?;
        let ca_file = secrets.as_ref().map(|dir| SecretsDir::new(dir).watch_ca()).transpose()?;
        let options = Options { token: root_token.clone(), ca_file, ..Options::default() };
        let client = Client::new(cluster.clone(), options)?;

        let Config { binary, memory_bytes, json_logs, .. } = config;
        let (machine, layout) = (cluster.machines[0].name.clone(), Layout::of_dev(&cluster));
        let launch = Launch {
            binary,
            folder,
            machine,
            layout,
            memory_bytes,
            secrets,
            gateway_arguments: Vec::new(),
            insecure: false,
            leaves_old_version: true,
            json_logs,
            log_to_stdout: false,
        };
        let mut supervisor = Supervisor::with_lock(launch, cluster, lock)?;
        supervisor.check_ports()?;
        if is_new {
            supervisor.found().await?;
        }
        supervisor.start_servers().await?;
        let saboteur = Arc::new(Saboteur::new(&supervisor, &client));
        let control = Control::listen(saboteur.clone(), client.cluster().root_token()).await?;
        let mut this =
            Self { control, saboteur, supervisor, client, root_token, is_new, _ports: ports };
        this.ready().await?;
        if config.gateway {
            this.start_gateway().await?;
        }
        Ok(this)
    }

    /// Waits until no running replica is rejoining or without a leader, and every leader has all its
    /// links up, so that an instant transfer would not be downgraded.
    pub async fn ready(&self) -> Result<()> {
        let start = Instant::now();
        let mut news_at = NEWS_INTERVAL;
        // It looks at many shards at once, and at all of them twice. It waits for one at a time, so as
        // not to slow what it waits for.
        let shards = Vec::from_iter(0..self.client().shard_count());
        for group in (0..2).flat_map(|_| shards.chunks(SHARDS_ASKED_AT_ONCE)) {
            let lacks = join_all(group.iter().map(|&shard| self.saboteur.lack(shard))).await;
            for (&shard, _) in group.iter().zip(lacks).filter(|(_, lack)| lack.is_some()) {
                while let Some(lack) = self.saboteur.lack(shard).await {
                    self.check_crashes()?;
                    let logs = self.folder().logs();
                    ensure!(
                        start.elapsed() < START_MAX,
                        "{lack}; see the logs in {}",
                        logs.display()
                    );
                    if start.elapsed() > news_at {
                        tracing::info!("still waiting: {lack}");
                        news_at += NEWS_INTERVAL;
                    }
                    sleep(POLL).await;
                }
            }
        }
        Ok(())
    }

    /// Starts the gateway, and waits until it listens.
    pub async fn start_gateway(&mut self) -> Result<()> {
        self.supervisor.start_gateway(Some(self.control.address())).await;
        let start = Instant::now();
        while TcpStream::connect((Ipv4Addr::LOCALHOST, self.port())).await.is_err() {
            self.check_crashes()?;
            ensure!(start.elapsed() < START_MAX, "the gateway does not listen");
            sleep(POLL).await;
        }
        Ok(())
    }

    fn check_crashes(&self) -> Result<()> {
        for process in self.supervisor.servers().values().chain(self.supervisor.gateway()) {
            if let State::Crashed { times: CRASHES_MAX.., why } = process.state() {
                bail!("a process cannot start ({why}); see {}", process.log().display());
            }
        }
        Ok(())
    }

    /// Starts the processes that doublings add, for as long as it is awaited.
    pub async fn follow_doublings(&mut self) {
        loop {
            match self.supervisor.follow_doubling().await {
                Ok(()) => self.saboteur.add_servers(&self.supervisor),
                Err(error) => {
                    tracing::error!("cannot start the new replicas: {error:#}");
                    sleep(NEWS_INTERVAL).await;
                }
            }
        }
    }

    /// Stops the cluster, having let instant transfers that are under way commit.
    pub async fn stop(self) {
        join_all(self.supervisor.gateway().map(|gateway| gateway.terminate_within(STOP_GRACE)))
            .await;
        let shards = (0..self.client().shard_count()).map(|shard| self.saboteur.quiet(shard));
        let _ = tokio::time::timeout(STOP_GRACE, join_all(shards)).await;
        let servers = self.supervisor.servers().values();
        join_all(servers.map(|server| server.terminate_within(STOP_GRACE))).await;
    }

    /// The cluster file, as it was at this start, or at the last doubling that added processes.
    pub fn cluster(&self) -> &Cluster {
        self.supervisor.cluster()
    }

    /// The cluster's folder.
    pub fn folder(&self) -> &Folder {
        self.supervisor.folder()
    }

    /// Whether the cluster was founded by this start.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// The gateway's port.
    pub fn port(&self) -> u16 {
        self.cluster().machines[0].gateway_port
    }

    /// The gateway's URL.
    pub fn url(&self) -> String {
        let scheme = if self.root_token.is_some() { "https" } else { "http" };
        format!("{scheme}://127.0.0.1:{}", self.port())
    }

    /// A client with every right.
    pub fn client(&self) -> Client {
        self.client.current()
    }

    /// On a secure cluster, the token that has every scope.
    pub fn root_token(&self) -> Option<&Token> {
        self.root_token.as_ref()
    }

    /// On a secure cluster, the certificate that clients must trust.
    pub fn ca_path(&self) -> Option<PathBuf> {
        self.root_token.as_ref().map(|_| SecretsDir::new(self.folder().secrets()).ca_path())
    }

    /// Makes a fault, and once it is in force says what was done.
    pub async fn fault(&self, action: Action, shard: ShardId) -> Result<String> {
        self.fault_with(FaultRequest::new(action, shard)).await
    }

    /// The same, with a fault's options.
    pub async fn fault_with(&self, request: FaultRequest) -> Result<String> {
        self.saboteur.strike(request).await
    }

    /// The shard's leader. If it has none, this waits for one.
    pub async fn leader(&self, shard: ShardId) -> Result<Node> {
        self.saboteur.leader(shard).await
    }

    /// The gateway's process, once it has been started.
    pub fn gateway(&self) -> Option<&Process> {
        self.supervisor.gateway()
    }

    /// The server that runs a replica.
    pub fn server_of(&self, node: Node) -> ServerId {
        self.supervisor.layout().server_of(&self.client.cluster(), node)
    }

    /// That server's process. The signals below all go to it, and so to every replica that it runs.
    pub fn process(&self, node: Node) -> &Process {
        &self.supervisor.servers()[&self.server_of(node)]
    }

    /// SIGKILL. It stays dead until it is restarted, or its shard is healed.
    pub async fn kill(&self, node: Node) {
        self.process(node).kill().await;
    }

    /// SIGTERM, and waits for it to end.
    pub async fn terminate(&self, node: Node) {
        self.process(node).terminate().await;
    }

    /// SIGSTOP.
    pub async fn pause(&self, node: Node) {
        self.process(node).pause().await;
    }

    /// Makes it run, whether it was paused or stopped.
    pub async fn resume(&self, node: Node) {
        self.process(node).start().await;
    }

    /// Starts it anew, killing it first if it is there.
    pub async fn restart(&self, node: Node) {
        self.kill(node).await;
        self.resume(node).await;
    }

    /// Kills it and deletes its server's data. It stays dead, as after [`kill`](Self::kill).
    pub async fn wipe(&self, node: Node) -> Result<()> {
        self.saboteur.wipe(node).await
    }

    /// The folder of its snapshot and archive.
    pub fn dir_of(&self, node: Node) -> PathBuf {
        self.folder().replica(self.cluster(), self.supervisor.layout(), node)
    }

    /// Its server's folder, which has the log. With a process for each replica the two are the same.
    pub fn server_dir_of(&self, node: Node) -> PathBuf {
        self.folder().server(self.cluster(), &self.server_of(node))
    }

    /// Its PID, if it is running or paused.
    pub fn pid_of(&self, node: Node) -> Option<u32> {
        self.process(node).pid()
    }
}

/// The cluster file for this start: a new one, or the saved one with new ports and settings.
fn lay_out(config: &Config, folder: &Folder, saved: Option<Cluster>) -> Result<(Cluster, Ports)> {
    let most = Cluster::SHARDS_MAX;
    ensure!((1..=most).contains(&config.shards.into()), "--shards must be from 1 to {most}");
    ensure!([1, 3, 5].contains(&config.replicas), "--replicas must be 1, 3 or 5");
    if let Some(flaw) = config.settings.flaw() {
        bail!("{flaw}");
    }
    ensure!(
        config.settings.families(config.shards).fit(config.shards),
        "--families must be a multiple of the {} shards",
        config.shards
    );
    config.settings.check_window(config.shards).map_err(anyhow::Error::msg)?;
    let homes = &config.settings.homes;
    homes.check_shards(config.shards).map_err(anyhow::Error::msg)?;
    let nodes = usize::from(config.shards) * usize::from(config.replicas);
    ensure!(config.machines != Some(0), "--machines must be at least 1");
    let near = saved.as_ref().map(|saved| saved.shards[0].seats[0].port);
    let ports = Ports::claim(nodes + 1, near, config.port)?;
    let gateway_port = if config.port == 0 { ports.free[nodes] } else { config.port };
    let machines = dev_machines(config.machines, homes, gateway_port);
    let mut shards = match &saved {
        Some(saved) => check_resumable(config, saved).map(|()| saved.shards.clone())?,
        None => {
            let seat = |machine: &Machine| Placement::first(&machine.name, 0);
            let plan =
                placement::plan(&machines, homes, config.shards, config.replicas).into_iter();
            plan.map(|holders| Shard::new(holders.into_iter().map(seat).collect())).collect()
        }
    };
    let seats = shards.iter_mut().flat_map(|shard| &mut shard.seats);
    seats.zip(&ports.free).for_each(|(seat, &port)| seat.port = port);
    let settings = config.settings.clone();

    let Some(saved) = saved else {
        let mut cluster = Cluster { dev: true, ..birth::cluster(machines, shards, settings) };
        placement::check_founding(&cluster)?;
        clear_failed_start(folder)?;
        if config.secure {
            birth::secure(&mut cluster, &folder.secrets())?;
        }
        return Ok((cluster, ports));
    };
    let mut cluster = Cluster { machines, shards, settings, ..saved.clone() };
    cluster.revision += u64::from(cluster != saved);
    // Only a machine may change its own ports, so this speaks for each in turn.
    for machine in &saved.machines {
        cluster = saved.restarted_with(&cluster, &machine.name)?;
    }
    Ok((cluster, ports))
}

fn check_resumable(config: &Config, saved: &Cluster) -> Result<()> {
    let dir = config.dir.display();
    ensure!(saved.dev, "{dir} is not a dev cluster's; run it with `tollgate up`");
    let (shards, replicas): (u16, Seat) = (saved.shard_count(), saved.seat_count());
    ensure!(
        (shards, replicas) == (config.shards, config.replicas),
        "{dir} holds a cluster with --shards {shards} --replicas {replicas}, which cannot change; \
         leave those flags out, or pass another --dir"
    );
    let machines = Config::machines_of(saved);
    ensure!(
        machines == config.machines,
        "{dir} holds a cluster that was made {}, which cannot change; leave that flag out, or pass \
         another --dir",
        machines.map_or("without --machines".into(), |count| format!("with --machines {count}")),
    );
    ensure!(
        saved.settings.homes == config.settings.homes,
        "{dir} holds a cluster that was made with other homes or none; leave --homes out, or pass \
         another --dir"
    );
    ensure!(
        saved.root_token_hash.is_some() == config.secure,
        "{dir} holds a cluster that was made {} --secure; pass another --dir",
        if config.secure { "without" } else { "with" },
    );
    Ok(())
}

/// Moves away what a first start that was interrupted has left. It deletes nothing, since nothing
/// proves that no other command has written here since.
fn clear_failed_start(folder: &Folder) -> Result<()> {
    let mark = folder.founding_file();
    // The mark may be left from long ago, since `up` and `restore` do not remove it.
    let is_failed_start = mark.exists() && !folder.has_run();
    let data = [Layout::Shared, Layout::ProcessPerReplica].map(|layout| folder.data(layout));
    let mut places = (1..).map(|number| folder.path().join(format!("failed-start-{number}")));
    let aside = places.find(|place| !place.exists()).expect("the numbers do not end");
    for leftover in data.into_iter().chain([folder.secrets()]).filter(|path| path.exists()) {
        let (shown, file) = (leftover.display(), folder.cluster_file());
        ensure!(is_failed_start, "{shown} is there without {}; pass another --dir", file.display());
        let to = aside.join(leftover.file_name().expect("it was joined to the folder"));
        let moved = fs::create_dir_all(&aside).and_then(|()| fs::rename(&leftover, &to));
        moved.with_context(|| format!("cannot move {shown} away"))?;
        tracing::warn!(
            "{shown} seems to be left from a failed start; moved it to {}",
            to.display()
        );
    }
    Ok(fs::write(mark, "")?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `dev` and `up` have the same default folder, and `up` leaves the draft of a failed start there.
    #[test]
    fn data_that_servers_have_run_on_is_not_taken_for_a_failed_start() {
        let dir = tempfile::TempDir::new().unwrap();
        let folder = Folder::new(dir.path());
        let data = folder.data(Layout::Shared);
        clear_failed_start(&folder).unwrap();
        fs::create_dir(&data).unwrap();
        clear_failed_start(&folder).unwrap();
        assert!(!data.exists());

        // A machine runs here, and later loses its cluster file.
        fs::create_dir(&data).unwrap();
        folder.save_machine("a").unwrap();
        assert!(clear_failed_start(&folder).is_err() && data.exists());
    }

    /// `restore`, `init` and a server that is started by hand leave no sign that they were here.
    #[test]
    fn what_looks_like_a_failed_start_is_set_aside_and_not_deleted() {
        let dir = tempfile::TempDir::new().unwrap();
        let folder = Folder::new(dir.path());
        clear_failed_start(&folder).unwrap();
        for key in ["first", "second"] {
            fs::create_dir(folder.secrets()).unwrap();
            fs::write(folder.secrets().join("ca.key"), key).unwrap();
            clear_failed_start(&folder).unwrap();
        }
        let kept = |name| fs::read_to_string(dir.path().join(name).join("secrets/ca.key")).unwrap();
        assert_eq!(["failed-start-1", "failed-start-2"].map(kept), ["first", "second"]);
    }
}
