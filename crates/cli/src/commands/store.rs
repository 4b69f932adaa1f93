//! `tollgate store`: continuous backup to an object store.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_gateway::api::StoreCopy;
use tollgate_ledger::{ShardId, VERSION_20};
use tollgate_local::Remote;
use tollgate_store::{Unsound, Url, check_shelf};
use tollgate_wire::{Request, StoreStatus, StoreTarget};

use super::light;
use crate::{
    exit::Exit,
    output::{Format, GREEN, RED, counted, note, printable, rfc3339, warn},
    store_flags::{self, StoreMomentFlags},
};

const POLL: Duration = Duration::from_millis(100);
/// `attach` gives up waiting once shipping has failed for this long. The leaders go on trying.
const FAILING_MAX: Duration = Duration::from_secs(3);
/// It also gives up once all has been shipped for this long, and still cannot be verified.
const UNVERIFIED_MAX: Duration = Duration::from_secs(20);
/// How long `dev` waits for the first copy, and how often `attach` says that it is still waiting.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Ship to this store from now on, and wait until it has the books and all history. Needs the admin scope
    ///
    /// The servers take credentials for S3 from their own AWS_* variables. Exits with 3 if shipping fails, and
    /// the store then stays attached.
    Attach {
        /// s3://bucket/prefix, or file:///folder, which all machines must share
        #[arg(id = "store", value_name = "URL")]
        url: Url,
        /// Encrypt for the key in this file, which is created if it is missing. Only a dev cluster needs none
        #[arg(long, value_name = "FILE")]
        store_key: Option<PathBuf>,
        /// The attached folder is lost for good, so begin a new store at its path
        #[arg(long)]
        new: bool,
        #[command(flatten)]
        common: Common,
    },
    /// Stop shipping. What the store has stays there
    Detach(Common),
    /// Show how far the store lags, and exit with 3 unless a restore would lack at most 5 s
    Status(Common),
    /// Check a store by making a backup's folder of it, which `restore` and `export --from` read. Needs no cluster
    Fetch {
        /// s3://bucket/prefix or file:///folder
        url: Url,
        /// The folder to write, new or empty
        dir: PathBuf,
        #[command(flatten)]
        moment: StoreMomentFlags,
        #[command(flatten)]
        format: Format,
    },
}

#[derive(clap::Args)]
pub struct Common {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub fn run(command: Command) -> Result<Exit> {
    match command {
        Command::Attach { url, store_key, new, common } => light(async {
            let client = common.remote.connect().await?;
            if !new {
                Report::ask(&client).await?.check_mount(&url)?;
            }
            let target = store_flags::target(&url, store_key.as_deref(), client.cluster().dev)?;
            order(&client, Some(&target)).await?;
            Ok(Report::await_copy(&client, Duration::MAX).await?.print(common.format))
        }),
        Command::Detach(Common { format, remote }) => light(async {
            order(&remote.connect().await?, None).await?;
            format.report(&json!({"url": null}), "No store is attached.");
            Ok(Exit::Done)
        }),
        Command::Status(Common { format, remote }) => {
            light(async { Ok(Report::ask(&remote.connect().await?).await?.print(format)) })
        }
        Command::Fetch { url, dir, moment, format } => {
            let backup = moment.fetch(&url, &dir)?;
            backup.verify()?;
            let mut unread = BTreeSet::new();
            for shard in 0..backup.shard_count() {
                let (books, cluster) = (backup.books(shard)?, &backup.manifest().cluster);
                let stores = check_shelf(&books, cluster, &url).map_err(|error| {
                    let fate =
                        if error.is::<Unsound>() { "is lost" } else { "cannot be checked now" };
                    error.context(format!(
                        "the backup is whole, and can be restored, but some older history {fate}"
                    ))
                })?;
                unread.extend(stores.iter().map(|it| printable(&it.root())));
            }
            for store in unread {
                warn(format_args!(
                    "some older history is in the earlier store {store}, which is at another service, and was not checked"
                ));
            }
            let (manifest, id) = (backup.manifest(), backup.manifest().id());
            let (at_ms, flaw) = (manifest.at_ms, manifest.flaw.as_deref());
            let text = format!(
                "backup {id} in {}, as of {}: {}",
                dir.display(),
                rfc3339(at_ms),
                flaw.unwrap_or("balanced")
            );
            format.report(&json!({"id": id, "at_ms": at_ms, "balanced": flaw.is_none()}), text);
            Ok(Exit::unless(flaw.is_none()))
        }
    }
}

/// Attaches a store to a dev cluster that is starting, and gives the first copy a moment.
pub async fn begin(client: &Client, target: &StoreTarget) -> Result<()> {
    order(client, Some(target)).await?;
    let report = Report::await_copy(client, PATIENCE).await?;
    report.errors().take(1).for_each(warn);
    Ok(())
}

async fn order(client: &Client, target: Option<&StoreTarget>) -> Result<()> {
    let mut target = target.cloned().map(Box::new);
    if let Some(target) = target.as_mut().filter(|it| it.id.is_some())
        && tollgate_gateway::status(client).await?.active_version < Some(VERSION_20)
    {
        target.id = None;
    }
    let replies = client.ask_all(Request::Store(target)).await;
    let context = match replies.iter().any(Result::is_ok) {
        true => "only some shards have changed their store; run this again",
        false => "cannot change the store",
    };
    replies.into_iter().try_for_each(|it| it.map(drop)).context(context)
}

/// What the leaders say.
#[derive(Serialize)]
struct Report {
    /// Null unless all shards that have a leader ship to one store, for one key.
    url: Option<String>,
    /// Whether a restore would lack at most 5 s.
    current: bool,
    lag_ms: u64,
    shards: Vec<Shard>,
}

#[derive(Serialize)]
struct Shard {
    shard: ShardId,
    has_leader: bool,
    #[serde(flatten)]
    copy: Option<StoreCopy>,
}

impl Report {
    async fn ask(client: &Client) -> Result<Self> {
        let status = tollgate_gateway::status(client).await?;
        let shard = |it: tollgate_gateway::api::Shard| Shard {
            shard: it.shard,
            has_leader: it.leader.is_some(),
            copy: it.store,
        };
        let shards = Vec::from_iter(status.shards.into_iter().map(shard));
        let urls = shards
            .iter()
            .filter(|it| it.has_leader)
            .map(|it| it.copy.as_ref().map(|it| (&it.url, &it.public_key)));
        let url =
            urls.reduce(|one, other| one.filter(|_| one == other)).flatten().map(|it| it.0.clone());
        let lag_ms = shards.iter().flat_map(|it| &it.copy).map(|it| it.lag_ms).max().unwrap_or(0);
        let current = url.is_some() && shards.iter().all(|it| it.trouble().is_none());
        Ok(Self { url, current, lag_ms, shards })
    }

    /// Fails if `url` is attached, and its folder on this machine is not that store. To attach it again would make
    /// a store of a bare mount point.
    fn check_mount(&self, url: &Url) -> Result<()> {
        let is_same =
            |it: &&StoreCopy| Url::recorded(&it.url).is_ok_and(|it| it.root() == url.root());
        let mut copies = self.shards.iter().flat_map(|it| &it.copy).filter(is_same).peekable();
        ensure!(
            copies.peek().is_none()
                || copies.any(|it| url.is_mounted(it.id.as_deref()).unwrap_or(false)),
            "{url} is attached, but this machine cannot find that store there. Mount its volume. If it \
             is lost, or was never created on that volume, add --new"
        );
        Ok(())
    }

    /// Waits until the store is current, shipping keeps failing, or the time is over.
    async fn await_copy(client: &Client, longest: Duration) -> Result<Self> {
        let (began, mut news_at) = (Instant::now(), PATIENCE);
        let (mut sound_at, mut busy_at) = (began, began);
        loop {
            let report = Self::ask(client).await?;
            if report.errors().next().is_none() && report.url.is_some() {
                sound_at = Instant::now();
            }
            if report.shards.iter().any(|it| it.trouble().is_some() && !it.is_unverified()) {
                busy_at = Instant::now();
            }
            let is_stuck = sound_at.elapsed() > FAILING_MAX || busy_at.elapsed() > UNVERIFIED_MAX;
            if report.current || is_stuck || began.elapsed() > longest {
                return Ok(report);
            }
            if began.elapsed() > news_at {
                let waiting =
                    report.shards.iter().filter(|it| it.trouble().is_some()).count() as u64;
                note(format_args!(
                    "Still copying {}. That goes on if you interrupt this.",
                    counted(waiting, "shard")
                ));
                news_at += PATIENCE;
            }
            sleep(POLL).await;
        }
    }

    fn errors(&self) -> impl Iterator<Item = String> {
        self.shards.iter().filter_map(|it| it.copy.as_ref()?.error.as_deref()).map(printable)
    }

    fn print(&self, format: Format) -> Exit {
        let is_attached = self.shards.iter().any(|it| it.copy.is_some() || !it.has_leader);
        let mut lines = Vec::from_iter(
            self.shards
                .iter()
                .filter(|_| is_attached)
                .filter_map(|it| Some(format!("shard {}: {}", it.shard, it.trouble()?))),
        );
        let is_only_unverified =
            self.shards.iter().all(|it| it.trouble().is_none() || it.is_unverified());
        let (style, verdict) = match self.current {
            true => (GREEN, "current"),
            false if is_only_unverified => (RED, "UNVERIFIED"),
            false => (RED, "BEHIND"),
        };
        lines.push(match &self.url {
            Some(url) => {
                format!("{style}{verdict}{style:#}: {} lags by {} ms", printable(url), self.lag_ms)
            }
            None if self.shards.iter().all(|it| !it.has_leader) => {
                "Only leaders know of the store, and no shard has one. `tollgate status` says why."
                    .into()
            }
            None if self.shards.iter().any(|it| it.copy.is_some()) => {
                "The shards name no one store and key. `tollgate store attach URL` gives them one."
                    .into()
            }
            None if is_attached => "No shard that has a leader has a store.".into(),
            None => "No store is attached. `tollgate store attach URL` begins a continuous backup."
                .into(),
        });
        format.report(self, lines.join("\n"));
        Exit::unless(self.current)
    }
}

impl Shard {
    fn is_unverified(&self) -> bool {
        self.copy.as_ref().is_some_and(|it| it.error.is_none() && it.unverified.is_some())
    }

    /// Why its copy is not current.
    fn trouble(&self) -> Option<String> {
        let Some(StoreCopy { restorable, unverified, lag_ms, error, .. }) = &self.copy else {
            return Some(
                if self.has_leader { "it has no store" } else { "it has no leader" }.into(),
            );
        };
        let unverified = unverified.as_ref().map(|it| format!("unverified: {it}"));
        let why = match error.as_ref().or(unverified.as_ref()) {
            Some(error) => printable(error),
            None if !restorable => "its books and history are being copied and checked".into(),
            None if *lag_ms > StoreStatus::LAG_MS_MAX => "the store is slow".into(),
            None => return None,
        };
        Some(format!("{lag_ms} ms behind: {why}"))
    }
}
