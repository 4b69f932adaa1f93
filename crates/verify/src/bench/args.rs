//! The flags of `tollgate bench`.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use tollgate_ledger::{ShardId, Tier};
use tollgate_local::Remote;

use super::histories::CLOCK_SKEW_MAX;
use crate::load::{Keys, LoadContext, Mix, Network};

/// The flags of `tollgate bench`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Replay a folder's funding.csv, transfers.csv, reads.csv and faults.csv, in place of a drawn workload
    #[arg(long, value_name = "DIR", conflicts_with = "Drawn")]
    pub(super) replay: Option<PathBuf>,
    /// Write down all that was sent and heard, for `tollgate check`
    #[arg(long, value_name = "FILE")]
    pub(super) history: Option<PathBuf>,
    /// How transfers and reads are sent
    #[arg(long, value_enum, default_value = "native")]
    pub(super) via: Via,
    /// The gateways for --via http [default: --url, or all that --cluster names]
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    pub(super) gateways: Vec<String>,
    /// With --via http, speak HTTP/2 and not HTTP/1.1
    #[arg(long)]
    pub(super) http2: bool,
    /// Use the gateways in turn, and not the one on the machine of each payer's leader
    #[arg(long)]
    pub(super) ignore_hints: bool,
    /// The budgets that count as on time
    #[arg(long, value_enum, default_value = "near")]
    pub(super) network: Network,
    /// How long to run before anything is scored [default: 2s, or none for a replay]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub(super) warmup: Option<Duration>,
    /// Also score the transfers that touch none of these shards [default: those in faults.csv]
    #[arg(long, value_name = "SHARD,...", value_delimiter = ',')]
    pub(super) apart: Vec<ShardId>,
    /// How long a transfer may go unacknowledged
    #[arg(long, value_name = "TIME", value_parser = duration, default_value = "10s")]
    pub(super) deadline: Duration,
    /// Use the wallets as they are: open and fund none
    #[arg(long)]
    pub(super) skip_setup: bool,
    /// Open and fund the wallets, and stop
    #[arg(long, conflicts_with = "skip_setup")]
    pub(super) setup_only: bool,
    /// At the end check every wallet, and not only those that a transfer named
    #[arg(long)]
    pub(super) check_all: bool,
    /// How many threads send [default: by the rate]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub(super) threads: Option<u16>,
    /// The least time between two wake-ups of a thread's timer. More makes larger batches
    #[arg(long, value_name = "MICROSECONDS", default_value_t = LoadContext::TICK_US)]
    pub(super) tick_us: u64,
    /// The least time between two writes to one server. More makes fewer packets
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0)]
    pub(super) write_gap_us: u64,
    /// Report as JSON
    #[arg(long)]
    pub(super) json: bool,
    /// Show no progress
    #[arg(long, short)]
    pub(super) quiet: bool,
    #[command(flatten)]
    pub(super) drawn: Drawn,
    #[command(flatten)]
    pub(super) spread: Spread,
    #[command(flatten)]
    pub(super) remote: Remote,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub(super) enum Via {
    /// Straight to the leaders
    Native,
    /// Through gateways, one transfer a request
    Http,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub(super) enum MixName {
    /// Close to real use: with reads, declines, a payroll, and money that is spent at once
    Wallet,
    /// Funded payments alone. It never changes, so that versions can be compared
    Brief,
    /// The wallet mix with --cross-shard 0.98 --reads 5 --declines 0.07
    National,
    /// The wallet mix, in which 30% of transfers have three legs and a reference, and 10% capture a hold
    Market,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub(super) struct Drawn {
    /// The traffic, which the other flags here adjust
    #[arg(long, value_enum, default_value = "wallet")]
    pub mix: MixName,
    /// Transfers a second, of all parts together
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub rate: u64,
    /// How long to run after the warm-up
    #[arg(long, value_name = "TIME", value_parser = duration, default_value = "10s")]
    pub duration: Duration,
    /// How many funded wallets there are, of all parts together
    #[arg(long, default_value_t = 100_000)]
    pub wallets: u64,
    /// The number from which wallets are counted
    #[arg(long, default_value_t = 1_000_000_000)]
    pub first_wallet: u64,
    /// What the traffic is drawn from. Keys are always new [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// What keys look like [default: mixed, or uuid7 in the brief mix]
    #[arg(long, value_enum)]
    pub keys: Option<Keys>,
    /// The share that crosses shards, the merchant's payments included. Salaries add to it
    /// [default: 0.3, or 0.98 in the national mix]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    pub cross_shard: Option<f64>,
    /// The share that goes to one merchant, on shard 0
    #[arg(long, value_name = "SHARE", value_parser = share, default_value = "0.16")]
    pub merchant: f64,
    /// The same as a number of transfers a second
    #[arg(long, value_name = "RATE", conflicts_with = "merchant")]
    pub merchant_rate: Option<u64>,
    /// How many of the transfers a second come from one payer, on the last shard
    #[arg(long, value_name = "RATE", default_value_t = 0)]
    pub hot_payer_rate: u64,
    /// The weights of instant, fast and safe, among all transfers but the salaries
    #[arg(long, value_name = "I,F,S", value_parser = weights, default_value = "80,15,5")]
    pub tiers: [f64; 3],
    /// The share that a wallet with no funds sends the moment that a payment to it is acknowledged
    /// [default: 0.1, or 0.02 in the brief mix]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    pub onward: Option<f64>,
    /// How many times such money is passed on
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    pub onward_hops: u8,
    /// The tier of those chains [default: any, by --tiers, or instant in the brief mix]
    #[arg(long, value_name = "TIER")]
    pub onward_tier: Option<Tier>,
    /// The share that empty wallets send, to be declined [default: 0.05, or 0.07 in the national mix]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    pub declines: Option<f64>,
    /// Send every transfer but the onward spends with "wait_for_funds": false
    #[arg(long)]
    pub no_wait_for_funds: bool,
    /// The share that one employer sends as safe salaries [default: 0.1]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    pub salaries: Option<f64>,
    /// The balance reads for each transfer [default: 1, or 5 in the national mix]
    #[arg(long, value_name = "N", value_parser = ratio)]
    pub reads: Option<f64>,
    /// Multiply the rate for this long, in the middle of the run
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub burst: Option<Duration>,
    /// By how much
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    pub burst_factor: u8,
    /// Give each part and thread the payers of its own shards, as a backend split by payer would
    #[arg(long)]
    pub split_by_shard: bool,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Several machines")]
pub(super) struct Spread {
    /// Make the I-th of N equal parts of the load, counting from 0 or from 1
    #[arg(long, value_name = "I/N", value_parser = part)]
    pub part: Option<(u16, u16)>,
    /// When the warm-up begins, in Unix time. Set-up must be done by then
    #[arg(long, value_name = "UNIXTIME", value_parser = unix_time)]
    pub start_at: Option<SystemTime>,
    /// Save the result, for --merge
    #[arg(long, value_name = "FILE")]
    pub out: Option<PathBuf>,
    /// Run nothing, and report on the saved results of all of a run's parts
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["Drawn", "replay", "part"])]
    pub merge: Vec<PathBuf>,
    /// When merging a replay, the most by which the clocks of any two parts can have differed
    #[arg(long, value_name = "TIME", value_parser = clock_skew, default_value = "20ms")]
    pub clock_skew: Duration,
}

impl Args {
    /// Whether it is the wallet mix, or one that is made from it.
    pub(super) fn is_wallet_mix(&self) -> bool {
        self.replay.is_none() && self.drawn.mix != MixName::Brief
    }

    pub(super) fn is_part_of_replay(&self) -> bool {
        self.replay.is_some() && self.spread.part.is_some_and(|(_, parts)| parts > 1)
    }
}

impl Drawn {
    pub fn mix(&self, shards: u16, warmup: Duration) -> Result<Mix> {
        let rate = self.rate as f64;
        let merchant = self.merchant_rate.map_or(self.merchant, |each| each as f64 / rate);
        let hot_payer = self.hot_payer_rate as f64 / rate;
        ensure!(
            merchant + hot_payer <= 1.0 + f64::EPSILON,
            "the merchant and the hot payer together take more than --rate"
        );
        ensure!(!self.duration.is_zero(), "--duration must be more than zero");
        let burst = self.burst.unwrap_or_default().min(self.duration);
        let burst_at = warmup + (self.duration - burst) / 2;
        let us = |time: Duration| time.as_micros() as u64;
        let base = match self.mix {
            MixName::Wallet => Mix::wallet(rate, shards),
            MixName::National => {
                Mix { cross_shard: 0.98, reads: 5.0, declines: 0.07, ..Mix::wallet(rate, shards) }
            }
            MixName::Market => Mix { splits: 0.3, captures: 0.1, ..Mix::wallet(rate, shards) },
            MixName::Brief => {
                let is_plain = self.declines.or(self.salaries).or(self.reads).is_none();
                ensure!(is_plain, "--declines, --salaries and --reads need --mix wallet");
                Mix::usual(rate, shards)
            }
        };
        Ok(Mix {
            end_us: us(warmup + self.duration),
            burst: (us(burst_at)..us(burst_at + burst), self.burst_factor.into()),
            cross_shard: self.cross_shard.unwrap_or(base.cross_shard),
            merchant,
            hot_payer,
            tiers: self.tiers,
            onward: self.onward.unwrap_or(base.onward),
            onward_hops: self.onward_hops,
            onward_tier: self.onward_tier.or(base.onward_tier),
            declines: self.declines.unwrap_or(base.declines),
            no_wait_for_funds: self.no_wait_for_funds,
            salaries: self.salaries.unwrap_or(base.salaries),
            reads: self.reads.unwrap_or(base.reads),
            keys: self.keys.unwrap_or(base.keys),
            ..base
        })
    }
}

/// A time with its unit, or a bare number of seconds.
pub(crate) fn duration(text: &str) -> Result<Duration> {
    let time = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(text)?,
    };
    ensure!(time <= Duration::from_secs(30 * 86_400), "30 days is the most");
    Ok(time)
}

fn share(text: &str) -> Result<f64> {
    let share = match text.strip_suffix('%') {
        Some(percent) => percent.parse::<f64>()? / 100.0,
        None => text.parse()?,
    };
    ensure!((0.0..=1.0).contains(&share), "a share is from 0 to 1, or from 0% to 100%");
    Ok(share)
}

fn ratio(text: &str) -> Result<f64> {
    let ratio = text.parse()?;
    ensure!((0.0..=1_000.0).contains(&ratio), "give a number from 0 to 1000");
    Ok(ratio)
}

fn clock_skew(text: &str) -> Result<Duration> {
    let skew = duration(text)?;
    ensure!(skew <= CLOCK_SKEW_MAX, "{CLOCK_SKEW_MAX:?} is the most");
    Ok(skew)
}

fn weights(text: &str) -> Result<[f64; 3]> {
    let weights: Vec<u32> = text.split(',').map(str::parse).collect::<Result<_, _>>()?;
    let weights: [u32; 3] = weights.try_into().ok().context("give three, as in 80,15,5")?;
    let sum: f64 = weights.map(f64::from).iter().sum();
    ensure!(sum > 0.0, "some tier must have a weight");
    Ok(weights.map(|weight| f64::from(weight) / sum))
}

fn part(text: &str) -> Result<(u16, u16)> {
    let (part, parts) = text.split_once('/').context("give it as in 2/8")?;
    let (part, parts): (u16, u16) = (part.parse()?, parts.parse()?);
    ensure!(parts > 0 && part <= parts, "there is no part {part} of {parts}");
    Ok((part % parts, parts))
}

pub(crate) fn unix_time(text: &str) -> Result<SystemTime> {
    UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(text.parse()?)?).context("that is too late")
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        drawn: Drawn,
    }

    #[test]
    fn the_national_mix_is_the_wallet_mix_with_three_flags() {
        let mix = |line: &str| {
            format!("{:?}", Line::parse_from(line.split(' ')).drawn.mix(4, Duration::ZERO).unwrap())
        };
        let flags = "bench --cross-shard 0.98 --reads 5 --declines 0.07";
        assert_eq!(mix("bench --mix national"), mix(flags));
    }

    #[test]
    fn the_default_is_the_wallet_mix_and_the_flags_change_neither_mix_unasked() {
        for (line, mix) in
            [("bench", Mix::wallet(5e3, 4)), ("bench --mix brief", Mix::usual(5e3, 4))]
        {
            let given = Line::parse_from(line.split(' ')).drawn.mix(4, Duration::ZERO).unwrap();
            let wanted = Mix { end_us: 10_000_000, burst: given.burst.clone(), ..mix };
            assert_eq!(format!("{given:?}"), format!("{wanted:?}"));
        }
    }
}
