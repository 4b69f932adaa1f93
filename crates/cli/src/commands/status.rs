//! `tollgate status`: every shard, replica and gateway, with the dead in red.

use std::{
    fmt::Display,
    time::{Duration, Instant},
};

use anstyle::Style;
use anyhow::{Result, anyhow};
use tokio::time::sleep;
use tollgate_gateway::{
    api::{ClusterStatus, Expiry, Finding, GatewayStatus, Machines, Replica, Shard},
    machines,
};
use tollgate_local::Remote;
use tollgate_wire::{Cluster, Machine, Role};

use crate::{
    exit::Exit,
    output::{BOLD, Format, GREEN, RED, YELLOW, counted},
};

/// A follower that is fed lazily is always a few entries behind; that is not worth showing.
const LAG_SHOWN_MIN: u64 = 100;
/// How long a check waits. A new leader takes a moment to open its links, and replicas to hear
/// each other again. One that has just rejoined takes a heartbeat to earn its mark.
const PATIENCE: Duration = Duration::from_secs(3);
const FIGURES: [&str; 5] = ["TERM", "WALLETS", "EXPOSURE", "PENDING", "ESCROW"];

#[derive(clap::Args)]
pub struct Args {
    /// Exit with 3 unless every shard has a leader that reaches all others, no replica has trouble,
    /// every gateway can take payments for every shard, and no removed machine's key is accepted
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    exempt: Exemptions,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub struct Exemptions {
    /// Ask no gateway, or with =A,B none on those machines. For machines that run none on purpose
    #[arg(long, value_name = "MACHINES", num_args = 0..=1, require_equals = true)]
    #[arg(value_delimiter = ',', env = "TOLLGATE_NO_GATEWAYS")]
    no_gateways: Option<Vec<String>>,
}

impl Exemptions {
    /// Whether a machine should have a gateway.
    pub fn expects_gateway(&self, cluster: &Cluster, machine: &Machine) -> bool {
        self.machines().expects_gateway(cluster, machine)
    }

    pub fn machines(&self) -> machines::NoGateways {
        machines::NoGateways(self.no_gateways.clone())
    }
}

struct Cell(Style, String);

fn plain(text: impl Display) -> Cell {
    Cell(Style::new(), text.to_string())
}

/// The HTTP API's status, with the gateways. Its `healthy` covers them too.
#[derive(serde::Serialize)]
struct Health {
    #[serde(flatten)]
    status: ClusterStatus,
    gateways: Vec<GatewayStatus>,
    certificates: Vec<Expiry>,
}

pub async fn run(Args { check, exempt, format, remote }: Args) -> Result<Exit> {
    let options = remote.options()?;
    let client = remote.connect_with(options.clone()).await?;
    let start = Instant::now();
    let health = loop {
        let status = tollgate_gateway::status(&client).await;
        let cluster = client.cluster();
        let is_led = status.iter().flat_map(|it| &it.shards).all(|it| it.leader.is_some());
        let has_gateway = |it: &_| exempt.expects_gateway(&cluster, it);
        let machines = machines::survey(&cluster, &options, has_gateway).await;
        let Machines { gateways, certificates, advice, warnings } =
            machines.unless_leaderless(is_led);
        // Once certificates have expired no replica can be asked, and only their warning says why.
        let explain =
            |error| anyhow!("{}", format!("{error:#}\n{}", warnings.join("\n")).trim_end());
        let mut status = status.map_err(explain)?;
        status.warnings.extend(warnings);
        // A gateway takes a moment to start, and to find a new leader.
        let may_soon_pass = status.healthy || is_nearly_healthy(&status);
        status.healthy &= advice.is_empty() && gateways.iter().all(GatewayStatus::is_ready);
        status.advice.extend(advice);
        if !check || status.healthy || !may_soon_pass || start.elapsed() >= PATIENCE {
            break Health { status, gateways, certificates };
        }
        sleep(PATIENCE / 10).await;
    };
    let Health { status, gateways, .. } = &health;
    let table = table(status, client.cluster().machines.len() > 1);
    let troubles = troubles(status);
    format.report(&health, format_args!("{table}\n{troubles}{}", summary(status, gateways)));
    Ok(Exit::unless(status.healthy || !check))
}

fn is_nearly_healthy(status: &ClusterStatus) -> bool {
    let replicas = status.shards.iter().flat_map(|shard| &shard.replicas);
    let troubles = Vec::from_iter(replicas.filter_map(|replica| replica.trouble.as_ref()));
    (!troubles.is_empty() || status.shards.iter().any(|shard| !shard.links_down.is_empty()))
        && troubles.iter().all(|trouble| matches!(&*trouble.code, "unheard" | "catching_up"))
}

fn table(status: &ClusterStatus, named: bool) -> String {
    let seats = (0..status.shards[0].replicas.len()).map(|seat| format!("SEAT {seat}"));
    let home = status.homes.first().map(|_| "HOME".into());
    let titles =
        ["SHARD".into()].into_iter().chain(home).chain(seats).chain(FIGURES.map(String::from));
    let mut rows = vec![titles.map(|title| Cell(BOLD, title)).collect::<Vec<_>>()];
    rows.extend(status.shards.iter().map(|shard| row(shard, named)));

    let width =
        |column: usize| rows.iter().map(|row| row.get(column).map_or(0, |cell| cell.1.len())).max();
    let widths: Vec<_> = (0..rows[0].len()).filter_map(width).chain([0]).collect();
    let line = |row: &Vec<Cell>| {
        let cells = row.iter().zip(&widths);
        let cells =
            cells.map(|(Cell(style, text), width)| format!("{style}{text:width$}{style:#}"));
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

fn row(shard: &Shard, named: bool) -> Vec<Cell> {
    let mut cells = vec![plain(shard.shard)];
    cells.extend(shard.home.iter().map(|home| match shard.away {
        true => Cell(YELLOW, format!("{home} (away)")),
        false => plain(home),
    }));
    cells.extend(shard.replicas.iter().map(|replica| seat(shard, replica, named)));
    cells.extend([plain(shard.term), plain(shard.wallets)]);
    let sums = [shard.exposure, shard.pending, shard.escrow];
    cells.extend(sums.map(|sum| if shard.leader.is_some() { plain(sum.0) } else { plain("-") }));
    if shard.leader.is_none() {
        cells.push(Cell(RED, "no leader".into()));
    } else if !shard.halted.is_empty() {
        cells.push(Cell(RED, format!("channel halted with {:?}", shard.halted)));
    } else if !shard.links_down.is_empty() {
        cells.push(Cell(YELLOW, format!("no link to {:?}", shard.links_down)));
    } else if !shard.links_relayed.is_empty() {
        cells.push(Cell(YELLOW, format!("reaches {:?} through relays", shard.links_relayed)));
    }
    cells
}

fn seat(shard: &Shard, replica: &Replica, named: bool) -> Cell {
    let (style, role) = match replica.role {
        _ if replica.diverged => (RED, "DIVERGED"),
        None => (RED, "DOWN"),
        Some(Role::Rejoining) => (YELLOW, "rejoining"),
        Some(Role::Candidate) => (YELLOW, "candidate"),
        Some(Role::Leader) if shard.leader == Some(replica.seat) => (GREEN, "leader"),
        Some(Role::Leader) => (YELLOW, "deposed"),
        Some(Role::Follower) => (Style::new(), "follower"),
    };
    let machine = if named { format!("{} ", replica.machine) } else { String::new() };
    match replica.lag.filter(|&lag| lag >= LAG_SHOWN_MIN) {
        Some(lag) => Cell(YELLOW, format!("{machine}{role} -{lag}")),
        None => Cell(style, format!("{machine}{role}")),
    }
}

/// One paragraph for each piece of advice, and one for each warning.
fn troubles(status: &ClusterStatus) -> String {
    let line =
        |Finding { subject, reason }: &Finding| format!("{YELLOW}{subject}{YELLOW:#}: {reason}\n");
    let paragraphs = status.advice.iter().map(|it| {
        format!("{}  {}\n\n", String::from_iter(it.findings.iter().map(line)), it.remedy)
    });
    let warnings = status.warnings.iter().map(|it| format!("{YELLOW}Warning{YELLOW:#}: {it}\n\n"));
    paragraphs.chain(warnings).collect()
}

fn summary(status: &ClusterStatus, gateways: &[GatewayStatus]) -> String {
    let replicas = status.shards.iter().flat_map(|shard| &shard.replicas);
    let (up, all) = (replicas.clone().filter(|replica| replica.up).count(), replicas.count());
    let led = status.shards.iter().filter(|shard| shard.leader.is_some()).count();
    let (style, verdict) = match status.healthy {
        true => (GREEN, "healthy"),
        false if led == status.shards.len() => (YELLOW, "degraded"),
        false => (RED, "impaired"),
    };
    let (shards, all) =
        (counted(status.shards.len() as u64, "shard"), counted(all as u64, "replica"));
    let ready = gateways.iter().filter(|gateway| gateway.is_ready()).count();
    let gateways = match gateways.len() as u64 {
        0 => String::new(),
        asked => format!(", {ready} of {} ready", counted(asked, "gateway")),
    };
    format!("{style}{verdict}{style:#}: {led} of {shards} led, {up} of {all} up{gateways}")
}
