//! A story's names for wallets and transfers, and its words for what clients are told.

use tollgate_client::{Checkpoint, Error, ErrorKind, Outcome};
use tollgate_ledger::{
    Event, Fact, Kind, ShardId, ShardMap, Status, Step, Transfer, TransferId, WalletId,
};
use tollgate_wire::{Balance, Refusal};

pub const SHARDS: u16 = 4;
pub const MAP: ShardMap = ShardMap::first(SHARDS);

#[derive(Default)]
pub struct Cast {
    /// In the order named.
    pub members: Vec<Member>,
    /// How many were given a shard of their own.
    spread: u16,
}

pub struct Member {
    pub name: String,
    pub wallet: WalletId,
    payments: u32,
}

impl Cast {
    pub fn find(&self, name: &str) -> Option<WalletId> {
        self.members.iter().find(|member| member.name == name).map(|member| member.wallet)
    }

    /// Adds a wallet on `shard`, or on the next in turn.
    pub fn add(&mut self, name: &str, shard: Option<ShardId>) -> WalletId {
        let shard = shard.unwrap_or_else(|| {
            self.spread += 1;
            (self.spread - 1) % SHARDS
        });
        let mut unused = (1..).filter_map(WalletId::new).filter(|&id| self.name(id).is_none());
        let wallet = unused.find(|&id| MAP.shard_of(id) == shard).expect("there are enough");
        self.members.push(Member { name: name.into(), wallet, payments: 0 });
        wallet
    }

    pub fn next_key(&mut self, payer: WalletId) -> String {
        let member = self.members.iter_mut().find(|it| it.wallet == payer).expect("it was named");
        member.payments += 1;
        member.payments.to_string()
    }

    /// The ID that a story spells `alice:1`.
    pub fn id(&self, text: &str) -> TransferId {
        let (name, key) = text.split_once(':').expect("an ID is <name>:<key>");
        let wallet = self.find(name).unwrap_or_else(|| panic!("who is {name}?"));
        TransferId { wallet, key: key.parse().expect("that is a key") }
    }

    pub fn outcome(&self, result: &Result<Outcome, Error>) -> String {
        let outcome = match result {
            Ok(outcome) => outcome,
            Err(error) => return failure(error),
        };
        if let Some(hold) = &outcome.hold {
            return match hold.end {
                None => format!("active, {} left", hold.remaining),
                Some(end) => format!("{}, {} released", end.name(), hold.released),
            };
        }
        let mut words = match &outcome.status {
            Status::Reverted { cause: Some(cause), .. } => {
                format!("reverted, because of {}", self.spell(cause))
            }
            status => status.to_string(),
        };
        if outcome.transfer.up_to().is_some() && outcome.status.reason().is_none() {
            words += &format!(", paying {}", outcome.transfer.amount);
        }
        if let Some(cap) = outcome.downgraded {
            words += &format!(", downgraded by {}", cap.name());
        }
        words + &self.dependencies(&outcome.depends_on)
    }

    pub fn balance(&self, balance: &Balance) -> String {
        let extras =
            [("held", balance.held), ("reserved", balance.reserved), ("pending", balance.pending)];
        let extras = extras.iter().filter(|(_, amount)| !amount.is_zero());
        let extras: String = extras.map(|(word, amount)| format!(", {word} {amount}")).collect();
        let min = Some(balance.bounds.min)
            .filter(|&it| it != 0)
            .map_or(String::new(), |it| format!(", min {it}"));
        let max = balance.bounds.max.map_or(String::new(), |it| format!(", max {it}"));
        let frozen = if balance.frozen { ", frozen" } else { "" };
        format!(
            "final {}{extras}{min}{max}{frozen}{}",
            balance.signed(),
            self.dependencies(&balance.depends_on)
        )
    }

    /// The words for an event, if it is a step of a payment.
    pub fn event(&self, event: &Event) -> Option<String> {
        let Fact::Transfer { transfer, step, .. } = &event.fact else { return None };
        let word = match step {
            Step::Completed | Step::Settled => "completed",
            Step::Debited(_) => "debited",
            Step::Credited => "credited",
            Step::Refunded(_) => "refunded",
            Step::Reverted(..) => "reverted",
            Step::Rejected(_) => "rejected",
            Step::Held(_) | Step::Released(_) | Step::Counted(_) => return None,
        };
        let Transfer { id, kind, amount, .. } = transfer;
        matches!(kind, Kind::Payment(_)).then(|| format!("{} of {amount} {word}", self.spell(id)))
    }

    pub fn checkpoint(&self, checkpoint: &Checkpoint) -> String {
        let escrow = checkpoint.totals().expect("the cuts agree").escrow;
        let Some(backing) = &checkpoint.backing else {
            return format!("escrow {escrow}, pending unknown");
        };
        let unbacked = backing.unbacked.iter().map(|lot| self.spell(&lot.transfer.id));
        let unbacked: String = unbacked.map(|id| format!(", unbacked {id}")).collect();
        format!("escrow {escrow}, pending {}, backing {}{unbacked}", backing.pending, backing.total)
    }

    fn dependencies(&self, ids: &[TransferId]) -> String {
        let names: Vec<_> = ids.iter().map(|id| self.spell(id)).collect();
        if ids.is_empty() { String::new() } else { format!(", depends on {}", names.join(" and ")) }
    }

    fn spell(&self, id: &TransferId) -> String {
        format!("{}:{}", self.name(id.wallet).expect("only the cast has transfers"), id.key)
    }

    fn name(&self, wallet: WalletId) -> Option<&str> {
        self.members.iter().find(|member| member.wallet == wallet).map(|member| &*member.name)
    }
}

pub fn failure(error: &Error) -> String {
    match &error.kind {
        ErrorKind::Refused(Refusal::Capped(cap)) => format!("refused by {}", cap.name()),
        ErrorKind::Refused(Refusal::FundsPending(_)) => "refused, FundsPending".into(),
        ErrorKind::Refused(refusal) => format!("refused, {refusal:?}"),
        _ => "no answer".into(),
    }
}
