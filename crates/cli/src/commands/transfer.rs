//! `tollgate transfer`, `issue` and `redeem`: the three ways in which money moves.

use std::{
    io::{self, Write},
    num::NonZeroU64,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tollgate_client::{Client, Effect, Error, new_key};
use tollgate_ledger::{
    Amount, Asset, BadName, Capture, Key, Kind, Leg, PartId, Reference, Tier, Transfer, TransferId,
    WalletId,
};
use tollgate_local::Remote;
use tollgate_wire::{Handling, Refusal};

use super::payroll;
use crate::{
    exit::{Exit, NoVerdict},
    output::{Format, RED, note},
};

#[derive(clap::Args)]
#[command(mut_args(unless_csv))]
pub struct Args {
    /// The payer
    #[arg(long, value_name = "WALLET", required_unless_present = "csv")]
    from: Option<WalletId>,
    /// Pay each row of this file, or nobody if the sum is not there. Its columns are `to` and `amount`,
    /// and perhaps `from`, `reference` and `key`. --key names the payroll, and running it again pays
    /// only the rows that are still unpaid
    #[arg(long, value_name = "FILE", conflicts_with_all = NOT_WITH_CSV)]
    csv: Option<PathBuf>,
    /// Take the money from this hold of the payer's, and release the rest
    #[arg(long, value_name = "ID")]
    hold: Option<TransferId>,
    #[command(flatten)]
    payment: Payment,
    #[command(flatten)]
    terms: payroll::Terms,
}

pub const NOT_WITH_CSV: [&str; 14] = [
    "up_to",
    "force",
    "to",
    "amount",
    "legs",
    "hold",
    "keep",
    "refund_of",
    "no_downgrade",
    "follow",
    "cancel",
    "after",
    "no_wait_for_funds",
    "reference",
];

/// Other commands share these arguments, and have no --csv to stand in for them.
fn unless_csv(argument: clap::Arg) -> clap::Arg {
    match argument.get_id().as_str() {
        "to" | "amount" | "key" => argument.required(false).required_unless_present("csv"),
        _ => argument,
    }
}

#[derive(clap::Args)]
pub struct Payment {
    /// The payee
    #[arg(long, value_name = "WALLET", required_unless_present_any = ["legs", "refund_of"])]
    to: Option<WalletId>,
    /// In the currency's smallest unit
    #[arg(long, value_parser = amount, allow_negative_numbers = true, required_unless_present = "legs")]
    amount: Option<Amount>,
    /// One of up to 16 payees, in place of --to and --amount. The payer is debited the sum or nothing,
    /// and a leg whose payee is unknown or closed comes back alone
    #[arg(long = "leg", value_name = "WALLET:AMOUNT", value_parser = leg, conflicts_with_all = ["to", "amount"])]
    legs: Vec<Leg>,
    /// Pay this payment back, in whole or in part. Name one of several legs as ID~INDEX. It is
    /// rejected if the refunds would add up to more than was paid
    #[arg(long, value_name = "ID", conflicts_with_all = ["legs", "hold"])]
    refund_of: Option<PartId>,
    /// Leave the rest of the hold held
    #[arg(long, requires = "hold")]
    keep: bool,
    /// Pay what the payer has, up to --amount, and never take it below zero
    #[arg(long, conflicts_with_all = ["legs", "hold", "refund_of", "force"])]
    up_to: bool,
    /// Ignore the payer's floor and freeze, as a chargeback does. This needs the force scope
    #[arg(long, conflicts_with = "hold")]
    force: bool,
    /// What to wait for: the payer's leader, the debit's commit, or the credit's too
    #[arg(long, default_value = "safe", value_parser = tiers())]
    tier: Tier,
    /// Refuse an instant transfer that is beyond a cap, instead of making it fast
    #[arg(long)]
    no_downgrade: bool,
    /// After the acknowledgment, wait for the final outcome and print that too
    #[arg(long)]
    follow: bool,
    /// Do not pay, but end the doubt about an earlier try: print its status if it was accepted, and
    /// otherwise have it rejected for good
    #[arg(long, conflicts_with = "follow")]
    cancel: bool,
    #[command(flatten)]
    funding: Funding,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct IssueArgs {
    /// The wallet to fund
    #[arg(long, value_name = "WALLET")]
    to: WalletId,
    /// In the currency's smallest unit
    #[arg(long, value_parser = amount, allow_negative_numbers = true)]
    amount: Amount,
    /// It must be the wallet's. Without it the default asset is meant
    #[arg(long)]
    asset: Option<Asset>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct RedeemArgs {
    /// The wallet to take it from
    #[arg(long, value_name = "WALLET")]
    from: WalletId,
    /// In the currency's smallest unit
    #[arg(long, value_parser = amount, allow_negative_numbers = true)]
    amount: Amount,
    /// It must be the wallet's. Without it the default asset is meant
    #[arg(long)]
    asset: Option<Asset>,
    #[command(flatten)]
    funding: Funding,
    #[command(flatten)]
    common: Common,
}

#[derive(Default, clap::Args)]
pub struct Funding {
    /// Up to 8 transfers whose money this one may need. While one of them may still arrive, a lack
    /// of funds is not recorded as a rejection: the command tries again for 10 s, and then exits with 5
    #[arg(long, value_name = "ID", value_delimiter = ',', value_parser = funding)]
    after: Vec<TransferId>,
    /// Reject at once if the payer lacks the money, even while another shard is down. Only the
    /// transfers in --after are awaited
    #[arg(long)]
    no_wait_for_funds: bool,
}

#[derive(clap::Args)]
pub struct Common {
    /// Names it within the wallet, so that sending it again cannot pay twice. Use something of
    /// your own, such as an order's number, or what `tollgate new-key` prints
    #[arg(long, required = true)]
    key: Option<Key>,
    /// Up to 128 bytes of your own text, which both sides see. A resend must repeat it
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub fn tiers() -> impl TypedValueParser<Value = Tier> {
    PossibleValuesParser::new(Tier::ALL.map(Tier::name)).try_map(|name| name.parse::<Tier>())
}

pub fn amount(text: &str) -> Result<Amount, String> {
    let amount = text.parse().map(|amount: NonZeroU64| Amount(amount.get()));
    amount.map_err(|_| format!("an amount is a whole number from 1 to {}", u64::MAX))
}

fn leg(text: &str) -> Result<Leg, String> {
    let (to, sum) = text.split_once(':').ok_or(
        "a leg is WALLET:AMOUNT, such as 2:90. To refund one leg, write --refund-of ID~INDEX",
    )?;
    Ok(Leg { to: to.parse().map_err(|bad: BadName| bad.to_string())?, amount: amount(sum)? })
}

/// The ID of a leg stands for its whole payment.
fn funding(text: &str) -> Result<TransferId, BadName> {
    text.parse().map(|id: PartId| id.transfer)
}

pub async fn run(args: Args) -> Result<Exit> {
    let Some(path) = args.csv else {
        return pay(args.from.expect("it is required"), args.hold, args.payment).await;
    };
    let Payment { tier, common, .. } = args.payment;
    payroll::pay((&path, args.from), (common.key, tier, args.terms), &common.remote, common.format)
        .await
}

pub async fn pay(from: WalletId, hold: Option<TransferId>, args: Payment) -> Result<Exit> {
    let to = args.to.or(args.refund_of.as_ref().map(|it| it.transfer.wallet));
    let transfer = args.common.transfer(from, |id| match to.zip(args.amount) {
        Some((to, amount)) => Transfer::new(id, Kind::Payment(to), amount),
        None => Transfer::split(id, args.legs),
    });
    let capture = hold.map(|hold| Capture::new(from, hold, args.keep));
    let transfer = transfer.with_capture(capture.transpose().map_err(anyhow::Error::msg)?);
    let transfer = transfer.with_refund_of(args.refund_of);
    let transfer = transfer.with_force(args.force).with_up_to(args.up_to);
    if args.cancel {
        return args.common.cancel(transfer).await;
    }
    args.common.send(transfer, args.tier, !args.no_downgrade, args.funding, args.follow).await
}

pub async fn issue(IssueArgs { to, amount, asset, common }: IssueArgs) -> Result<Exit> {
    let transfer = common.transfer(to, |id| Transfer::new(id, Kind::Issue, amount));
    let transfer = transfer.with_asset(asset.unwrap_or_default());
    common.send(transfer, Tier::Safe, false, Funding::default(), false).await
}

pub async fn redeem(
    RedeemArgs { from, amount, asset, funding, common }: RedeemArgs,
) -> Result<Exit> {
    let transfer = common.transfer(from, |id| Transfer::new(id, Kind::Redemption, amount));
    let transfer = transfer.with_asset(asset.unwrap_or_default());
    common.send(transfer, Tier::Safe, false, funding, false).await
}

pub fn print_new_key() -> Result<Exit> {
    writeln!(io::stdout(), "{}", new_key())?;
    Ok(Exit::Done)
}

impl Common {
    pub fn transfer(
        &self,
        wallet: WalletId,
        make: impl FnOnce(TransferId) -> Transfer,
    ) -> Transfer {
        let key = self.key.clone().expect("only a payroll needs none");
        make(TransferId { wallet, key }).with_reference(self.reference.clone())
    }

    async fn cancel(&self, transfer: Transfer) -> Result<Exit> {
        let id = transfer.id.clone();
        let client = self.remote.connect().await?;
        match client.cancel(transfer).await {
            Ok(outcome) => Ok(self.format.outcome(&outcome)),
            Err(error) if is_conflict(&error) => Ok(report_conflict(&client, &id, &error).await),
            // Whatever this request did, it has not ruled out the earlier one.
            Err(error) => Err(Error { effect: Effect::Unknown, ..error })
                .context(format!("{id} is still in doubt")),
        }
    }

    pub async fn send(
        &self,
        transfer: Transfer,
        tier: Tier,
        downgrade: bool,
        Funding { after, no_wait_for_funds }: Funding,
        follow: bool,
    ) -> Result<Exit> {
        let id = transfer.id.clone();
        let failed = |error| explain(error, &id, tier == Tier::Instant && !downgrade);
        let client = self.remote.connect().await?;
        let handling = Handling { downgrade, wait_for_funds: !no_wait_for_funds };
        let submit = || async {
            let handle = client.submit_after(transfer.clone(), tier, handling, after.clone());
            handle.acknowledged().await.map(|acknowledgment| (handle, acknowledgment))
        };
        let (handle, acknowledgment) =
            match retry_while_funds_pending(client.deadline(), submit).await {
                Err(error) if is_conflict(&error) => {
                    return Ok(report_conflict(&client, &id, &error).await);
                }
                answer => answer.map_err(failed)?,
            };
        let exit = self.format.outcome(&acknowledgment);
        if transfer.is_hold() && acknowledgment.hold.as_ref().is_some_and(|it| it.end.is_some()) {
            return Ok(Exit::No);
        }
        if !follow || acknowledgment.status.is_terminal() {
            return Ok(exit);
        }
        Ok(self.format.outcome(&handle.settled().await.map_err(failed)?))
    }
}

/// Adds what an error means for the transfer, which an earlier command may have sent too.
fn explain(error: Error, id: &TransferId, may_be_capped: bool) -> anyhow::Error {
    use Refusal::{Capped, Forbidden, FundsPending, Invalid, OutOfRange, Unauthenticated};
    let verdict = match (error.effect, error.refusal()) {
        (Effect::None, Some(Unauthenticated | Forbidden(_) | OutOfRange(_))) => {
            return anyhow::Error::new(error).context(NoVerdict(id.clone()));
        }
        (Effect::None, Some(Invalid(_) | Capped(_) | FundsPending(_))) => {
            format!("{id} was not made")
        }
        // Other refusals, such as that of an overloaded server, may come before any look for the ID.
        (Effect::None, _) => NoVerdict(id.clone()).to_string(),
        (Effect::Unknown, _) if may_be_capped => {
            format!("{id} may have been made (repeat with the same --key, or add --cancel)")
        }
        (Effect::Unknown, _) => format!("{id} may have been made (repeat with the same --key)"),
    };
    anyhow::Error::new(error).context(verdict)
}

pub fn is_conflict(error: &Error) -> bool {
    error.refusal() == Some(&Refusal::Conflict)
}

/// Another transfer has committed under the ID, so no try of this one was made, or ever will be.
async fn report_conflict(client: &Client, id: &TransferId, error: &Error) -> Exit {
    let conflict = client.explain_conflict(id, error).await;
    let why = conflict.map_or_else(|| error.to_string(), |conflict| conflict.to_string());
    note(format_args!("{RED}error:{RED:#} {id}: this moved nothing, because {why}"));
    Exit::No
}

/// Sends a transfer or a group, and again for as long as `patience` while its money may still arrive.
pub async fn retry_while_funds_pending<T, F: Future<Output = Result<T, Error>>>(
    patience: Duration,
    submit: impl Fn() -> F,
) -> Result<T, Error> {
    let (end, mut is_first, mut in_doubt) = (Instant::now() + patience, true, false);
    loop {
        let mut error = match submit().await {
            Ok(answer) => return Ok(answer),
            Err(error) => error,
        };
        // One try's refusal says nothing of an earlier try whose answer was lost.
        in_doubt |= error.effect == Effect::Unknown;
        if in_doubt {
            error.effect = Effect::Unknown;
        }
        let pause = error.retry_after().unwrap_or_default();
        let is_pending = matches!(error.refusal(), Some(Refusal::FundsPending(_)));
        if !is_pending || Instant::now() + pause >= end {
            return Err(error);
        }
        if std::mem::take(&mut is_first) {
            let seconds = patience.as_secs();
            note(format_args!("its money may still arrive; trying again for up to {seconds} s"));
        }
        tokio::time::sleep(pause).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overloaded_server_has_not_ruled_out_an_earlier_sending() {
        let kind = tollgate_client::ErrorKind::Refused(Refusal::Overloaded);
        let error = explain(Error { kind, effect: Effect::None }, &"7:k".parse().unwrap(), false);
        assert!(error.to_string().ends_with("does not tell whether 7:k has been made"), "{error}");
    }
}
