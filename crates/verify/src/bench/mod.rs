//! `tollgate bench`: sets up wallets, offers a load, and checks that the money came out right.

pub(crate) mod args;
mod histories;
mod monitor;
mod plan;
mod replay;
mod report;
mod result;
mod text;
mod threads;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
pub use args::Args;
use tollgate_client::{Client, HttpVersion, Options};
use tollgate_ledger::WalletId;
use tollgate_wire::{Balance, Reply, Request, Settings};

use self::{
    args::Via,
    histories::{CLOCK_SKEW_MAX, PartHistory},
    monitor::{Progress, Watch},
    plan::Plan,
    report::BenchReport,
    result::{AuditSummary, RunResult, Setup, SharedWallet},
};
use crate::{
    check::{Rule, Verdict},
    history::{Header, Read, Record, Recorded, Recorder, Recording},
    load::{Accounts, Load, LoadContext, Scoring},
    print,
};

/// How long the last audit may wait for a shard, or for a checkpoint of many wallets.
const AUDIT_DEADLINE: Duration = Duration::from_secs(60);

/// Runs a benchmark, or merges the parts of one, and gives whether every answer was right.
pub async fn run(args: &Args) -> Result<bool> {
    let result = if args.spread.merge.is_empty() {
        let (context, recording) = connect(args).await?;
        let plan = Plan::new(args, &context).await?;
        let population = plan.population.clone();
        let accounts = match args.is_wallet_mix() && !args.setup_only {
            true => Accounts::with_bounds(population),
            false => Accounts::new(population),
        };
        let setup = set_up(args, &context, &accounts).await?;
        if args.setup_only {
            print(args.json, &setup)?;
            return Ok(true);
        }
        measure(args, &context, recording, plan, &accounts, setup).await?
    } else {
        RunResult::merge(&args.spread.merge, args.spread.clock_skew)?
    };
    print(args.json, &BenchReport::new(&result))?;
    if args.json {
        // A script may keep only some of the report's fields.
        result.verdict.violations.iter().for_each(|it| eprintln!("violation: {it}"));
    }
    if let Some(path) = &args.spread.out {
        result.save(path)?;
    }
    Ok(result.verdict.count == 0)
}

async fn connect(args: &Args) -> Result<(LoadContext, Recording)> {
    let write_gap = Duration::from_micros(args.write_gap_us);
    let options = Options { deadline: args.deadline, write_gap, ..args.remote.options()? };
    let client = args.remote.connect_with(options.clone()).await?;
    ensure!(args.gateways.is_empty() || args.via == Via::Http, "--gateways needs --via http");
    ensure!(!args.http2 || args.via == Via::Http, "--http2 needs --via http");
    // Asking also finds any shards that an old cluster file lacks.
    let settings = settings_in_force(&client).await;
    let (cluster, client) = (client.cluster(), client.into_current());
    if let Some(shard) = args.apart.iter().find(|&&shard| shard >= cluster.shard_count()) {
        bail!("--apart names shard {shard}, and the last is {}", cluster.shard_count() - 1);
    }
    // A replay is in memory already, so its history can be too.
    let (path, checks) = (args.history.as_deref(), args.replay.is_some());
    let (recorder, recording) = Recorder::start_keeping(path, checks, args.is_part_of_replay())?;
    recorder.record(|| Record::Header(Header::new(cluster.shard_count(), &settings, false)));
    let gateways = if args.via == Via::Http { plan::gateways(args, &cluster) } else { Vec::new() };
    let (follows_hints, tick_us) = (!args.ignore_hints, args.tick_us);
    let http_version = if args.http2 { HttpVersion::Http2 } else { HttpVersion::Http1 };
    let context = LoadContext::new(client, options, recorder);
    Ok((LoadContext { gateways, http_version, follows_hints, tick_us, ..context }, recording))
}

/// Of the settings that the leaders go by, those that excuse the most, or the cluster file's if
/// none will say.
async fn settings_in_force(client: &Client) -> Settings {
    let replies = client.ask_all(Request::Status).await.into_iter();
    let all = replies.filter_map(|reply| match reply {
        Ok(Reply::Status(status)) => Some(status.settings),
        _ => None,
    });
    let loosest = all.reduce(|one, other| Settings {
        caps: one.caps.loosest(other.caps),
        pending_timeout_ms: one.pending_timeout_ms.max(other.pending_timeout_ms),
        funds_wait_ms: one.funds_wait_ms.min(other.funds_wait_ms),
        ..one
    });
    loosest.unwrap_or_else(|| client.cluster().settings.clone())
}

async fn set_up(args: &Args, context: &LoadContext, accounts: &Arc<Accounts>) -> Result<Setup> {
    let start = Instant::now();
    let line =
        || format!("set-up: {} of {} wallets", accounts.prepared.load(Relaxed), accounts.len());
    Progress::new(args.quiet).during(accounts.prepare(context, !args.skip_setup), line).await?;
    Ok(Setup {
        wallets: accounts.len() as u64,
        opened: accounts.opened.load(Relaxed),
        funded: accounts.funded.load(Relaxed),
        seconds: start.elapsed().as_secs_f64(),
    })
}

async fn measure(
    args: &Args,
    context: &LoadContext,
    recording: Recording,
    plan: Plan,
    accounts: &Arc<Accounts>,
    setup: Setup,
) -> Result<RunResult> {
    let Plan { population, traffic, saboteur, description, peak_per_s } = plan;
    let context = &LoadContext { peak_per_s, ..context.clone() };
    let openings: Vec<_> =
        population.shared().into_iter().map(|id| (id, accounts.expected(id))).collect();
    let scoring: &Scoring = &description.scoring;
    let (progress, is_first) = (Progress::new(args.quiet), description.part == 0);
    progress.say(&description.to_string());

    if args.check_all {
        accounts.touch_all(&context.recorder);
    }
    let load = Load::start(context, accounts, scoring, traffic, args.spread.start_at).await?;
    let (start_us, line) = (load.start_us, monitor::load_line(context.clock, &load));
    let scored_us =
        start_us + scoring.warmup_us..start_us + scoring.warmup_us + description.duration_us;
    let watch = Watch::keep(context, scored_us.clone(), is_first);
    let faults = saboteur.strike(context, start_us..scored_us.end);
    let all = async { tokio::join!(load.finish(), watch, faults) };
    let (tally, watch, faults) = progress.during(all, line).await;
    let mut tally = tally?;
    if args.is_wallet_mix() {
        tally.check_rejected_spends();
    }
    if args.is_part_of_replay() {
        tokio::time::sleep(2 * CLOCK_SKEW_MAX).await;
    }

    let mut verdict =
        progress.during(accounts.compare(context), || "checking balances".into()).await?;
    verdict.include(std::mem::take(&mut tally.verdict));
    if tally.unresolved > 0 {
        verdict.add(Rule::Told, format!("{} transfers never came to an end", tally.unresolved));
    }
    let shared = read_shared(context, accounts, openings).await?;
    let audit = if is_first { Some(audit(context, &mut verdict).await) } else { None };
    let Recorded { verdict: checked, mut records } = recording.finish().await?;
    if let Some(checked) = checked {
        // The checker has gone through the last reads again, and through a replay's own.
        verdict.reads = 0;
        verdict.include(checked);
    }
    let history = args.is_part_of_replay().then(|| {
        let opening = |it: &SharedWallet| Record::Opening { wallet: it.wallet, balance: it.before };
        records.extend(shared.iter().map(opening));
        PartHistory { start_us, records }
    });
    Ok(RunResult { description, setup, tally, watch, faults, shared, audit, verdict, history })
}

async fn read_shared(
    context: &LoadContext,
    accounts: &Accounts,
    openings: Vec<(WalletId, u64)>,
) -> Result<Vec<SharedWallet>> {
    let asked_us = context.clock.now_us();
    let client = context.client.with_deadline(AUDIT_DEADLINE);
    let balances = client.balances(openings.iter().map(|&(wallet, _)| wallet)).await?;
    let at_us = context.clock.now_us();
    let view = |((wallet, before), balance): (_, Option<Balance>)| {
        let balance = balance.unwrap_or_default();
        accounts.touch(accounts.place(wallet), &context.recorder);
        context.recorder.record(|| Record::Read(Read::new(asked_us, at_us, wallet, &balance)));
        let told = accounts.expected(wallet).wrapping_sub(before).cast_signed();
        SharedWallet { wallet, before, after: balance.r#final.0, told }
    };
    Ok(openings.into_iter().zip(balances).map(view).collect())
}

async fn audit(context: &LoadContext, verdict: &mut Verdict) -> AuditSummary {
    let context =
        LoadContext { client: context.client.with_deadline(AUDIT_DEADLINE), ..context.clone() };
    let audit = context.audit().await;
    if let Some((shard, error)) = audit.unreachable.first() {
        verdict.add(Rule::Conservation, format!("shard {shard} could not be audited: {error}"));
    } else if !audit.balanced {
        verdict.add(Rule::Conservation, "the audit failed; `tollgate audit` says more".into());
    }
    AuditSummary::from(&audit)
}
