//! `tollgate bench`: sets up wallets, offers a load, and checks that the money came out right.

pub(crate) mod args;
mod monitor;
mod plan;
mod replay;
mod report;
mod result;
mod text;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
pub use args::Args;
use tollgate_client::{Client, Options};
use tollgate_ledger::WalletId;
use tollgate_wire::{Reply, Request, Settings};

use self::{
    args::Via,
    monitor::{Progress, Watch},
    plan::Plan,
    report::Report,
    result::{AuditSummary, RunResult, Setup, SharedWallet},
};
use crate::{
    check::{Rule, Verdict},
    history::{Header, Record, Recorder, Recording},
    load::{Accounts, Load, Rig, Scoring},
    print,
};

/// How long the last audit may wait for a shard, or for a checkpoint of many wallets.
const AUDIT_DEADLINE: Duration = Duration::from_secs(60);

/// Runs a benchmark, or merges the parts of one, and gives whether every answer was right.
pub async fn run(args: &Args) -> Result<bool> {
    let result = if args.spread.merge.is_empty() {
        let (rig, recording) = connect(args).await?;
        let plan = Plan::new(args, &rig).await?;
        let accounts = Accounts::new(plan.population.clone());
        let setup = set_up(args, &rig, &accounts).await?;
        if args.setup_only {
            print(args.json, &setup)?;
            return Ok(true);
        }
        measure(args, &rig, recording, plan, &accounts, setup).await?
    } else {
        RunResult::merge(&args.spread.merge)?
    };
    print(args.json, &Report::new(&result))?;
    if let Some(path) = &args.spread.out {
        result.save(path)?;
    }
    Ok(result.verdict.count == 0)
}

async fn connect(args: &Args) -> Result<(Rig, Recording)> {
    let write_gap = Duration::from_micros(args.write_gap_us);
    let options = Options { deadline: args.deadline, write_gap, ..args.remote.options()? };
    let client = args.remote.connect_with(options.clone()).await?;
    let cluster = client.cluster();
    if let Some(shard) = args.apart.iter().find(|&&shard| shard >= cluster.shard_count()) {
        bail!("--apart names shard {shard}, and the last is {}", cluster.shard_count() - 1);
    }
    ensure!(args.gateways.is_empty() || args.via == Via::Http, "--gateways needs --via http");
    // A replay is in memory already, so its history can be too.
    let (recorder, recording) = Recorder::start(args.history.as_deref(), args.replay.is_some())?;
    let settings = settings_in_force(&client).await;
    recorder.record(|| Record::Header(Header::new(cluster.shard_count(), &settings, false)));
    let gateways = if args.via == Via::Http { plan::gateways(args, &cluster) } else { Vec::new() };
    let (follows_hints, tick_us) = (!args.ignore_hints, args.tick_us);
    Ok((Rig { gateways, follows_hints, tick_us, ..Rig::new(client, options, recorder) }, recording))
}

/// The loosest caps and the longest timeout that any leader goes by, or the cluster file's if none
/// will say.
async fn settings_in_force(client: &Client) -> Settings {
    let replies = client.ask_all(Request::Status).await.into_iter();
    let all = replies.filter_map(|reply| match reply {
        Ok(Reply::Status(status)) => Some(status.settings),
        _ => None,
    });
    let loosest = all.reduce(|one, other| Settings {
        caps: one.caps.loosest(other.caps),
        pending_timeout_ms: one.pending_timeout_ms.max(other.pending_timeout_ms),
        ..one
    });
    loosest.unwrap_or_else(|| client.cluster().settings.clone())
}

async fn set_up(args: &Args, rig: &Rig, accounts: &Arc<Accounts>) -> Result<Setup> {
    let start = Instant::now();
    let line =
        || format!("set-up: {} of {} wallets", accounts.prepared.load(Relaxed), accounts.len());
    Progress::new(args.quiet).during(accounts.prepare(rig, !args.skip_setup), line).await?;
    Ok(Setup {
        wallets: accounts.len() as u64,
        opened: accounts.opened.load(Relaxed),
        funded: accounts.funded.load(Relaxed),
        seconds: start.elapsed().as_secs_f64(),
    })
}

async fn measure(
    args: &Args,
    rig: &Rig,
    recording: Recording,
    plan: Plan,
    accounts: &Arc<Accounts>,
    setup: Setup,
) -> Result<RunResult> {
    let Plan { population, traffic, saboteur, description } = plan;
    let openings: Vec<_> =
        population.shared().into_iter().map(|id| (id, accounts.expected(id))).collect();
    let scoring: &Scoring = &description.scoring;
    let (progress, is_first) = (Progress::new(args.quiet), description.part == 0);
    progress.say(&description.to_string());

    if args.check_all {
        accounts.touch_all(&rig.recorder);
    }
    let load = Load::start(rig, accounts, scoring, traffic, args.spread.start_at).await?;
    let (start_us, line) = (load.start_us, monitor::load_line(rig.clock, &load));
    let scored_us =
        start_us + scoring.warmup_us..start_us + scoring.warmup_us + description.duration_us;
    let watch = Watch::keep(rig, scored_us.clone(), is_first);
    let faults = saboteur.strike(rig, start_us..scored_us.end);
    let all = async { tokio::join!(load.finish(), watch, faults) };
    let (tally, watch, faults) = progress.during(all, line).await;
    let tally = tally?;

    let mut verdict = progress.during(accounts.compare(rig), || "checking balances".into()).await?;
    if tally.unresolved > 0 {
        verdict.add(Rule::Told, format!("{} transfers never came to an end", tally.unresolved));
    }
    let shared = read_shared(rig, accounts, openings).await?;
    let audit = if is_first { Some(audit(rig, &mut verdict).await) } else { None };
    if let Some(checked) = recording.finish().await? {
        verdict.include(Verdict { reads: 0, ..checked });
    }
    Ok(RunResult { description, setup, tally, watch, faults, shared, audit, verdict })
}

async fn read_shared(
    rig: &Rig,
    accounts: &Accounts,
    openings: Vec<(WalletId, u64)>,
) -> Result<Vec<SharedWallet>> {
    let balances = rig.client.balances(openings.iter().map(|&(wallet, _)| wallet)).await?;
    let shared =
        openings.into_iter().zip(balances).map(|((wallet, before), balance)| SharedWallet {
            wallet,
            before,
            after: balance.unwrap_or_default().r#final.0,
            told: accounts.expected(wallet).wrapping_sub(before).cast_signed(),
        });
    Ok(shared.collect())
}

async fn audit(rig: &Rig, verdict: &mut Verdict) -> AuditSummary {
    let rig = Rig { client: rig.client.with_deadline(AUDIT_DEADLINE), ..rig.clone() };
    let audit = rig.audit().await;
    if let Some((shard, error)) = audit.unreachable.first() {
        verdict.add(Rule::Conservation, format!("shard {shard} could not be audited: {error}"));
    } else if !audit.balanced {
        verdict.add(Rule::Conservation, "the audit failed; `tollgate audit` says more".into());
    }
    AuditSummary::from(&audit)
}
