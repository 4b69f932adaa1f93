//! `tollgate init`: the cluster file and secrets for a list of machines.

use std::{path::PathBuf, str::FromStr};

use anyhow::{Context, Result, ensure};
use tollgate_backup::Backup;
use tollgate_local::{Folder, birth, placement};
use tollgate_server::{MEMORY_BYTES_DEFAULT, MEMORY_BYTES_MIN, loops};
use tollgate_store::Url;
use tollgate_wire::{Cluster, Homes, Machine, Settings};

use super::restore::refuse;
use crate::{
    exit::Exit,
    output::{counted, println, warn},
    settings::Overrides,
    sizing::{self, Shards},
    store_flags::{self, StoreMomentFlags},
};

#[derive(clap::Args)]
pub struct Args {
    /// Each as [NAME=]HOST[:GATEWAY_PORT][@ZONE]. Without a zone, a machine is one of its own
    #[arg(required = true, value_name = "MACHINE")]
    machines: Vec<MachineSpec>,
    /// How many shards, or `auto` for one on each machine for every 8 of its cores. `tollgate reshard`
    /// can double them later
    #[arg(long, default_value = "auto", value_name = "COUNT|auto", value_parser = sizing::parse_possible)]
    shards: Shards,
    /// How many cores each machine has, for `--shards auto` [default: as many as this one]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..), conflicts_with = "restore")]
    cores: Option<u16>,
    /// Wallets whose numbers are equal modulo this share a shard for life. It is a multiple of the shards,
    /// and the most that they can grow to. It can be lowered, but never raised [default: 3840, or near it]
    #[arg(long, conflicts_with = "restore")]
    families: Option<u16>,
    /// Lead the shards in these zones, in turn. A wallet's home is the one at its number modulo their count.
    /// A zone that is listed twice gets twice the shards
    #[arg(long, value_name = "ZONE,...")]
    homes: Option<Homes>,
    /// How many replicas a shard: 1, 3 or 5
    #[arg(long, default_value_t = 5)]
    replicas: u8,
    /// Each machine's replicas listen from this port up
    #[arg(long, default_value_t = 7401, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// The folder to write cluster.toml and secrets/ to
    #[arg(long, default_value = ".")]
    out: PathBuf,
    /// Back up continuously to s3://bucket/prefix or file:///folder. A folder must be shared by all machines
    #[arg(long, value_name = "URL", requires = "store_key")]
    store: Option<Url>,
    /// Begin with the books of this backup or store, and its number of shards
    #[arg(long, value_name = "BACKUP", conflicts_with = "shards")]
    restore: Option<PathBuf>,
    #[command(flatten)]
    from_store: StoreMomentFlags,
    /// Keep the backup's tokens valid, even those that were revoked after it was taken
    #[arg(long, requires = "restore")]
    keep_tokens: bool,
    /// Do not check that the backup's books add up
    #[arg(long, requires = "restore")]
    unbalanced: bool,
    /// No TLS and no tokens: whoever can reach a port can make money
    #[arg(long)]
    insecure: bool,
    #[command(flatten)]
    overrides: Overrides,
}

/// A machine, as it is written on the command line.
#[derive(Clone)]
pub struct MachineSpec(pub Machine);

impl FromStr for MachineSpec {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const GATEWAY_PORT: u16 = 7400;
        let (text, zone) = text.split_once('@').map_or((text, None), |(at, zone)| (at, Some(zone)));
        let (name, text) = text.split_once('=').map_or((None, text), |(name, at)| (Some(name), at));
        let (host, gateway_port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((host, port)) => (host, port.parse().context("a port is a number")?),
            None => (text, GATEWAY_PORT),
        };
        ensure!(host.starts_with('[') || !host.contains(':'), "write an IPv6 address in brackets");
        let host = host.trim_matches(['[', ']']);
        let name = name.unwrap_or(host);
        let zone = zone.unwrap_or(name);
        let is_word = |word: &str| {
            !word.is_empty()
                && word.chars().all(|c| c.is_ascii_alphanumeric() || "_.:-".contains(c))
        };
        let is_whole = [name, host, zone].into_iter().all(is_word) && gateway_port > 0;
        ensure!(is_whole, "a machine is [NAME=]HOST[:GATEWAY_PORT][@ZONE]");
        Ok(Self(Machine { name: name.into(), host: host.into(), zone: zone.into(), gateway_port }))
    }
}

pub fn run(args: Args) -> Result<Exit> {
    let out = Folder::new(&args.out);
    ensure!([1, 3, 5].contains(&args.replicas), "--replicas must be 1, 3 or 5");
    let machines: Vec<_> = args.machines.into_iter().map(|spec| spec.0).collect();
    let key = args.from_store.source.store_key.as_deref();
    let source = args.restore.as_deref();
    ensure!(
        key.is_none() || args.store.is_some() || source.is_some(),
        "--store-key needs --store or --restore"
    );
    let (backup, _scratch) = args.from_store.open_backup(source, out.path(), None)?.unzip();
    let store = args.store.map(|url| store_flags::target(&url, key, false)).transpose()?;
    if let Some(backup) = backup.as_ref().filter(|_| !args.unbalanced)
        && let Some(flaw) = backup.flaw().context("cannot add up the books of all shards")?
    {
        return Ok(refuse(&flaw));
    }
    sizing::check_cores(Some(args.shards), args.cores)?;
    let cores = args.cores.map_or_else(loops::cores, usize::from);
    let homes = args.homes.unwrap_or_default();
    let (families, store_copy) = (args.families, store_flags::store_copy(source)?);
    let settings = Settings { families, homes, store, store_copy, ..Settings::default() };
    let settings = args.overrides.apply(settings)?;
    store_flags::check_urls(&settings)?;
    let shards = match (&backup, args.shards) {
        (Some(backup), _) => backup.shard_count(),
        (None, Shards::Count(count)) => count,
        (None, Shards::Auto) => sizing::fit(machines.len(), loops::planned(cores), &settings),
    };
    let shards =
        placement::place(&machines, &settings.homes, shards, args.replicas, args.base_port)?;
    settings.check_window(shards.len() as u16).map_err(anyhow::Error::msg)?;
    let mut cluster = birth::cluster(machines, shards, settings);
    cluster.first_version = backup.as_ref().map(Backup::first_version).or(cluster.first_version);
    backup.iter().for_each(|backup| cluster.descend_from(&backup.manifest().cluster));
    cluster.restored_from = backup.map(|backup| backup.origin(args.keep_tokens));
    cluster.check()?;
    placement::check_founding(&cluster)?;
    birth::write(&mut cluster, &out, !args.insecure)?;
    explain(&cluster, &out);
    if args.shards == Shards::Auto && args.restore.is_none() {
        explain_loops(&cluster, cores);
    }
    if args.keep_tokens {
        warn("tokens that were revoked after the backup will work again; revoke them again");
    } else if args.restore.is_some() && !args.insecure {
        println!(
            "\nThe backup's tokens will be revoked. Make new ones with `tollgate token create`."
        );
    }
    if cluster.settings.store_copy.is_some() && cluster.settings.store.is_none() {
        warn("the new cluster has no continuous backup until you run `tollgate store attach`");
    }
    explain_lost_machines(&cluster);
    warn_of_single_points(&cluster);
    Ok(Exit::Done)
}

fn explain(cluster: &Cluster, out: &Folder) {
    println!(
        "Wrote {}: {} of {} on {}.\n",
        out.cluster_file().display(),
        counted(cluster.shard_count(), "shard"),
        counted(cluster.seat_count(), "replica"),
        counted(cluster.machines.len() as u64, "machine"),
    );
    let flags = if cluster.root_token_hash.is_some() { "" } else { " --insecure" };
    let first = match cluster.restored_from {
        None => format!(
            "found --machine NAME{flags}   # once; never put this or --found in a boot script"
        ),
        Some(_) if cluster.settings.store_copy.is_some() => {
            "restore URL --store-key FILE --machine NAME".into()
        }
        Some(_) => "restore BACKUP --machine NAME".into(),
    };
    let start = format!("tollgate {first}\n  tollgate up --machine NAME{flags}");
    if cluster.root_token_hash.is_none() {
        println!("Copy it to each machine, and start each with:\n");
        println!("  {start}");
        return;
    }
    let secrets = out.secrets();
    let token = birth::root_token_path(&secrets);
    println!("Give each machine cluster.toml, secrets/ca.pem and its own secrets/machines/NAME/.");
    println!("Keep secrets/ca.key and secrets/root.token to yourself.");
    println!("Start each machine with:\n");
    println!("  {start}\n\nThen, from here:\n");
    println!("  export TOLLGATE_URL=https://{}", cluster.machines[0].gateway());
    println!("  export TOLLGATE_CA={}", secrets.join("ca.pem").display());
    println!("  export TOLLGATE_TOKEN=$(cat {})", token.display());
    println!("  tollgate status");
}

fn explain_loops(cluster: &Cluster, cores: usize) {
    let loops = cluster.shards.len().div_ceil(cluster.machines.len()) as u64;
    let (cores, count) = (counted(cores as u64, "core"), counted(loops, "event loop"));
    println!("\nThe shards are for machines of {cores}, whose servers run {count} each.");
    if loops * MEMORY_BYTES_MIN > MEMORY_BYTES_DEFAULT {
        println!(
            "For that, start each with --memory {}GiB or more.",
            (loops * MEMORY_BYTES_MIN) >> 30
        );
    }
}

fn explain_lost_machines(cluster: &Cluster) {
    let (seats, settings) = (cluster.seat_count(), &cluster.settings);
    if seats == 1 || !settings.strict {
        return;
    }
    let until = match settings.lost_after_ms.filter(|_| seats == 5) {
        Some(ms) => format!("for {ms} ms"),
        None => "until you run `tollgate lost`".into(),
    };
    println!("\nIf a machine does not return from a power cut, the others wait {until}.");
    match (seats, settings.lost_after_ms) {
        (5, None) => println!(
            "With --set lost_after_ms=3000 they go on by themselves. Two volumes that were rolled back\n\
             and a late machine could then lose commits, but with a store only those that it lacks."
        ),
        (5, Some(_)) | (_, None) => {}
        (_, Some(_)) => warn("lost_after_ms has no effect, since it needs five replicas"),
    }
}

/// Says so if one machine, or one zone, holds the majority of some shard.
pub fn warn_of_single_points(cluster: &Cluster) {
    let (machines, zones) = placement::single_points_of_failure(cluster);
    let (kind, names) = if machines.is_empty() { ("zone", zones) } else { ("machine", machines) };
    if !names.is_empty() {
        let names = names.join(" or ");
        warn(format!(
            "a shard stops if {kind} {names} is lost; spread it over three {kind}s or more"
        ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_needs_only_its_host() {
        for (text, expected) in [
            ("db1", "db1 db1 7400 db1"),
            ("10.0.0.1@east", "10.0.0.1 10.0.0.1 7400 east"),
            ("a=127.0.0.1:8000@east", "a 127.0.0.1 8000 east"),
            ("a=[::1]", "a ::1 7400 a"),
            ("a=[::1]:8000", "a ::1 8000 a"),
        ] {
            let MachineSpec(Machine { name, host, gateway_port, zone }) = text.parse().unwrap();
            assert_eq!(format!("{name} {host} {gateway_port} {zone}"), expected);
        }
        for text in ["", "a=", "a@", "a:port", "::1", "a,b", "../a=b"] {
            assert!(text.parse::<MachineSpec>().is_err(), "{text:?}");
        }
    }
}
