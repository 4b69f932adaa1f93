//! Drives TigerBeetle as its authors advise: IDs that rise with time, and either full batches or
//! one shared client that batches by itself.
//!
//! No one pacing is best for every figure, so a run has a phase for each. The replicas may be on
//! any machines.

mod client;

use std::{
    iter,
    path::PathBuf,
    sync::mpsc,
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Result, ensure};
use clap::Parser;
use tollgate_compare::{Expected, FUNDS, Payment, Score, Workload, gap};

use self::client::{Account, BATCH_MAX, Client, NO_OVERDRAFT, Transfer, Verdict};

#[derive(Parser)]
struct Args {
    /// The path of libtb_client.so
    #[arg(long)]
    library: PathBuf,
    #[arg(long)]
    cluster: u128,
    /// The replicas, as `tigerbeetle start` was given them: IP:PORT,...
    #[arg(long)]
    addresses: String,
    #[command(flatten)]
    workload: Workload,
    /// Transfers a second for the open-loop phases, through one client
    #[arg(long)]
    rate: f64,
    /// How long transfers gather before they are submitted. Each number is an open-loop phase
    #[arg(long, num_args = 0.., default_values_t = [100, 10_000, 40_000, 80_000])]
    gather_us: Vec<u64>,
    /// How many clients send full batches. Each number is a closed-loop phase
    #[arg(long, num_args = 0..)]
    clients: Vec<usize>,
}

/// Transfers that were submitted together, and have been answered.
struct Answered {
    client: usize,
    transfers: Vec<Transfer>,
    verdicts: Vec<Verdict>,
    /// When each was due.
    dues: Vec<Instant>,
    at: Instant,
}

struct Run {
    workload: Workload,
    clients: Vec<Client>,
    last_id: u128,
}

/// Sets up a fresh cluster, prints a line for each phase, and fails unless every balance is right.
fn main() -> Result<()> {
    let Args { library, cluster, addresses, workload, rate, gather_us, clients: counts } =
        Args::parse();
    let most = counts.iter().copied().max().unwrap_or(1);
    let clients = (0..most).map(|_| Client::connect(&library, cluster, &addresses));
    let mut run = Run { workload, clients: clients.collect::<Result<_>>()?, last_id: 0 };
    run.set_up()?;
    let expected = Expected::new(vec![FUNDS; workload.last_account() as usize]);
    eprintln!("the accounts are funded");
    for gather_us in gather_us {
        let mut report =
            run.offer(rate, Duration::from_micros(gather_us), &expected)?.report_open();
        report["gather_us"] = gather_us.into();
        println!("{report}");
    }
    for count in counts {
        let mut report = run.batches(count, &expected)?.report_closed();
        report["clients"] = count.into();
        println!("{report}");
    }
    expected.check(&run.balances()?)
}

impl Run {
    fn set_up(&mut self) -> Result<()> {
        let bank = self.workload.last_account() + 1;
        let account = |id: u64| {
            let flags = if id == bank { 0 } else { NO_OVERDRAFT };
            Account { id: id.into(), ledger: 1, code: 1, flags, ..Account::default() }
        };
        let accounts: Vec<_> = (1..=bank).map(account).collect();
        all_created(&self.clients[0].call(&accounts), accounts.len())?;
        let fund = |payee| self.transfer(Payment { payer: bank, payee, amount: FUNDS });
        let funding: Vec<_> = (1..bank).map(fund).collect();
        all_created(&self.clients[0].call(&funding), funding.len())
    }

    fn balances(&self) -> Result<Vec<u64>> {
        let ids: Vec<u128> = (1..=self.workload.last_account().into()).collect();
        let mut accounts = self.clients[0].call(&ids);
        accounts.sort_by_key(|account| account.id);
        ensure!(accounts.len() == ids.len(), "some accounts are missing");
        Ok(accounts.iter().map(|it| (it.credits_posted - it.debits_posted) as u64).collect())
    }

    /// Its ID is the time in milliseconds, and below that a count.
    fn transfer(&mut self, Payment { payer, payee, amount }: Payment) -> Transfer {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        self.last_id = (self.last_id + 1).max(now.as_millis() << 80);
        let (debit_account, credit_account) = (payer.into(), payee.into());
        let blank = Transfer { id: self.last_id, ledger: 1, code: 1, ..Transfer::default() };
        Transfer { debit_account, credit_account, amount: amount.into(), ..blank }
    }

    fn draw(&mut self, count: usize) -> Vec<Transfer> {
        (0..count).map(|_| self.transfer(self.workload.draw())).collect()
    }

    fn submit(
        &self,
        client: usize,
        transfers: Vec<Transfer>,
        dues: Vec<Instant>,
        answers: mpsc::Sender<Answered>,
    ) {
        self.clients[client].submit(transfers, move |transfers, verdicts| {
            answers.send(Answered { client, transfers, verdicts, dues, at: Instant::now() }).ok();
        });
    }

    /// The next batch is drawn ahead, and leaves before an answer is even read.
    fn batches(&mut self, mut busy: usize, expected: &Expected) -> Result<Score> {
        let (scored, (done, answers)) = (self.workload.scored(), mpsc::channel());
        let mut score = Score::new(scored.clone());
        for client in 0..busy {
            let batch = self.draw(BATCH_MAX);
            self.submit(client, batch, vec![Instant::now(); BATCH_MAX], done.clone());
        }
        while busy > 0 {
            let (next, answered) = (self.draw(BATCH_MAX), answers.recv()?);
            if answered.at < scored.end {
                self.submit(answered.client, next, vec![answered.at; BATCH_MAX], done.clone());
            } else {
                busy -= 1;
            }
            answered.settle(expected, &mut score)?;
        }
        Ok(score)
    }

    /// An open loop: each transfer is timed from when it was due, so gathering counts as waiting.
    fn offer(&mut self, rate: f64, gather: Duration, expected: &Expected) -> Result<Score> {
        let (scored, (done, answers)) = (self.workload.scored(), mpsc::channel());
        let mut score = Score::new(scored.clone());
        let arrivals = iter::successors(Some(Instant::now()), |&due| Some(due + gap(rate)));
        let mut arrivals = arrivals.take_while(|&due| due < scored.end).peekable();
        while arrivals.peek().is_some() {
            thread::sleep(gather);
            let now = Instant::now();
            let due_by_now: Vec<_> =
                iter::from_fn(|| arrivals.next_if(|&due| due <= now)).collect();
            for dues in due_by_now.chunks(BATCH_MAX) {
                let transfers = self.draw(dues.len());
                self.submit(0, transfers, dues.to_vec(), done.clone());
            }
            answers.try_iter().try_for_each(|answered| answered.settle(expected, &mut score))?;
        }
        drop(done);
        answers.iter().try_for_each(|answered| answered.settle(expected, &mut score))?;
        Ok(score)
    }
}

impl Answered {
    fn settle(self, expected: &Expected, score: &mut Score) -> Result<()> {
        all_created(&self.verdicts, self.transfers.len())?;
        for (transfer, due) in self.transfers.into_iter().zip(self.dues) {
            let (payer, payee) = (transfer.debit_account as u64, transfer.credit_account as u64);
            expected.apply(Payment { payer, payee, amount: transfer.amount as u64 });
            score.record(due, self.at);
        }
        Ok(())
    }
}

fn all_created(verdicts: &[Verdict], count: usize) -> Result<()> {
    let created = verdicts.iter().filter(|verdict| verdict.is_created()).count();
    ensure!(created == count, "only {created} of {count} were created");
    Ok(())
}
