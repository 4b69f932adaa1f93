//! Choosing a gateway for each request, as docs/api.md advises any caller to.
//!
//! A request goes to the gateway that was last hinted for its shard, if that is one of ours, and
//! otherwise to each in turn. One that fails or falls silent is shunned for a while.

use tollgate_ledger::ShardId;
use tollgate_wire::Hint;

const SHUN_US: u64 = 2_000_000;

#[derive(Clone, Default)]
struct Hinted {
    /// Kept, so that it is parsed only when it changes.
    header: Vec<u8>,
    gateway: Option<usize>,
}

pub struct Choice {
    /// By shard.
    hinted: Vec<Hinted>,
    /// By gateway.
    addresses: Vec<String>,
    shunned_until_us: Vec<u64>,
    turn: usize,
}

impl Choice {
    pub fn new(shards: u16, addresses: Vec<String>) -> Self {
        Self {
            hinted: vec![Hinted::default(); shards.into()],
            shunned_until_us: vec![0; addresses.len()],
            addresses,
            turn: 0,
        }
    }

    /// Takes the hint in an answer about a wallet on `shard`.
    pub fn note_hint(&mut self, shard: ShardId, header: &[u8]) {
        let hinted = &mut self.hinted[usize::from(shard)];
        if hinted.header != header
            && let Some(hint) = str::from_utf8(header).ok().and_then(Hint::parse)
        {
            let gateway = self.addresses.iter().position(|address| address == hint.gateway);
            *hinted = Hinted { header: header.into(), gateway };
        }
    }

    pub fn pick(&mut self, shard: ShardId, now_us: u64) -> usize {
        let hinted =
            self.hinted[usize::from(shard)].gateway.filter(|&it| self.is_trusted(it, now_us));
        hinted.unwrap_or_else(|| self.next(now_us))
    }

    pub fn instead_of(&mut self, failed: usize, now_us: u64) -> usize {
        self.shunned_until_us[failed] = now_us + SHUN_US;
        let next = self.next(now_us);
        if next == failed { self.next(now_us) } else { next }
    }

    /// The next in turn that is trusted, or if none is, the next of all.
    fn next(&mut self, now_us: u64) -> usize {
        let count = self.shunned_until_us.len();
        let mut turns = (1..=count).map(|step| (self.turn + step) % count);
        self.turn =
            turns.find(|&it| self.is_trusted(it, now_us)).unwrap_or((self.turn + 1) % count);
        self.turn
    }

    fn is_trusted(&self, gateway: usize, now_us: u64) -> bool {
        self.shunned_until_us[gateway] <= now_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resend_goes_to_another_gateway_although_all_are_shunned() {
        let mut choice = Choice::new(1, vec![String::new(); 3]);
        for failed in [0, 1, 2, 1, 1, 1] {
            assert_ne!(choice.instead_of(failed, 0), failed);
        }
    }
}
