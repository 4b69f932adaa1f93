//! Replicating a credit while its debit is still committing. It is off unless `early_credit` is set.
//!
//! The source sends word of a debit as it proposes it, and the destination logs a promise. With the
//! debit and the promise both committed the transfer can only complete, so its client is told so,
//! a commit sooner than the report would allow. The receipt follows as ever, and moves the money.
//! A word or its answer may be lost: the report then says the same, later.
//!
//! The destination cannot tell which of its promises a client already knows as completed. So until
//! their verdicts the payee cannot be read, closed, or found short of funds.

use std::{collections::VecDeque, time::Instant};

use foldhash::HashMap;
use tollgate_ledger::{Books, Op, ShardId, Status, Term, Transfer, TransferId, WalletId};
use tollgate_wire::{EarlyCredit, Refusal, Request};

use super::{Leader, PATIENCE, exchange::Item, links::Priority};
use crate::{Caller, Context};

/// The most reads that wait for verdicts.
const PARKED_MAX: usize = 1_024;

#[derive(Default)]
pub(super) struct Early {
    /// How many of the queued ops have been looked at for debits.
    pub seen: usize,
    /// The debits that word was sent of, until they are reported. The windows limit them.
    announced: HashMap<TransferId, Progress>,
    /// The payees of uncommitted promises in log order, and whether a client waits for each.
    promising: VecDeque<(WalletId, bool)>,
    parked: Vec<Parked>,
}

struct Progress {
    transfer: Transfer,
    debited: bool,
    promised: bool,
}

/// A read that has passed its barrier, and the promises that stood when it did.
struct Parked {
    since: Instant,
    caller: Caller,
    request: Request,
    promises: Vec<(WalletId, TransferId)>,
}

impl Early {
    pub fn has_completed(&self, id: &TransferId) -> bool {
        self.announced.get(id).is_some_and(|it| it.debited && it.promised)
    }

    pub fn reported(&mut self, id: &TransferId) {
        self.announced.remove(id);
    }

    /// Whether a promise to `payee` stands, or has been proposed.
    pub fn binds(&self, books: &Books, payee: WalletId) -> bool {
        books.promises().binds(payee) || self.promising.iter().any(|&(id, _)| id == payee)
    }

    /// Keeps a read until the promises to its wallets have their verdicts, or hands it back.
    pub fn park(&mut self, cx: &mut Context, caller: Caller, request: Request) -> Option<Request> {
        let wallets = match &request {
            Request::Balances(wallets) => wallets.as_slice(),
            Request::History { wallet, .. } => std::slice::from_ref(wallet),
            _ => &[],
        };
        let promised = |&payee| cx.books.promises().to(payee).map(move |id| (payee, id.clone()));
        let promises: Vec<_> = wallets.iter().flat_map(promised).collect();
        if promises.is_empty() {
            return Some(request);
        } else if self.parked.len() >= PARKED_MAX {
            cx.out.answer(caller, Err(Refusal::Overloaded));
        } else {
            self.parked.push(Parked { since: cx.now, caller, request, promises });
        }
        None
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.parked.into_iter().map(|parked| parked.caller)
    }
}

impl Leader {
    /// Sends word of the debits that have been queued since the last call.
    pub(super) fn announce(&mut self, cx: &Context) {
        if self.settings.early_credit == EarlyCredit::Off {
            return;
        }
        for op in &self.speculation.effects.ops[self.early.seen..] {
            let Op::Post(transfer, _) = op else { continue };
            let Some(peer) = transfer.payee().and_then(|id| cx.books.remote(id)) else { continue };
            let awaited = self.desk.is_awaited(&transfer.id);
            if awaited || self.settings.early_credit == EarlyCredit::All {
                let word = Item::Word(transfer.clone(), awaited);
                self.links.send(cx.now, peer, Priority::of(awaited, true), [word]);
                let progress =
                    Progress { transfer: transfer.clone(), debited: false, promised: false };
                self.early.announced.insert(transfer.id.clone(), progress);
            }
        }
    }

    /// Proposes a promise. The books make none to a wallet that cannot be paid.
    pub(super) fn take_word(&mut self, books: &Books, term: Term, word: Transfer, awaited: bool) {
        if let Some(payee) = word.payee().filter(|&payee| books.remote(payee).is_none())
            && books.remote(word.id.wallet).is_some()
        {
            self.early.promising.push_back((payee, awaited));
            self.propose(Op::Promise(word, term));
            if awaited {
                self.rounds.hurry();
            }
        }
    }

    /// A link from `source` has opened with all its receipts. Older promises will get none.
    pub(super) fn void_promises(&mut self, books: &Books, source: ShardId, term: Term) {
        if !books.promises().is_empty() || !self.early.promising.is_empty() {
            self.propose(Op::Void(source, term));
            self.rounds.hurry();
        }
    }

    /// A promise has committed, or has been passed over.
    pub(super) fn promised(&mut self, cx: &Context, transfer: &Transfer, term: Term) {
        let (payee, awaited) = self.early.promising.pop_front().expect("it was proposed");
        if cx.books.promises().stands(payee, &transfer.id) {
            let source = transfer.id.wallet.shard(cx.books.shards());
            let answer = Item::Promised(transfer.id.clone(), term);
            self.links.send(cx.now, source, Priority::of(awaited, false), [answer]);
        }
    }

    /// Takes note that an announced debit has committed, or its promise has.
    pub(super) fn advance_early(&mut self, cx: &mut Context, id: &TransferId, is_debit: bool) {
        let Some(progress) = self.early.announced.get_mut(id) else { return };
        progress.debited |= is_debit;
        progress.promised |= !is_debit;
        if progress.debited && progress.promised {
            self.desk.tell(cx, &progress.transfer, Status::Completed);
        }
    }

    /// Answers the reads whose promises have their verdicts, and gives up those that are too old.
    pub(super) fn poll_parked(&mut self, cx: &mut Context) {
        for mut parked in std::mem::take(&mut self.early.parked) {
            let promises = cx.books.promises();
            while parked.promises.pop_if(|(payee, id)| !promises.stands(*payee, id)).is_some() {}
            if parked.promises.is_empty() {
                self.answer_request(cx, parked.caller, parked.request);
            } else if cx.now - parked.since >= PATIENCE {
                cx.out.answer(parked.caller, Err(Refusal::Undecided));
            } else {
                self.early.parked.push(parked);
            }
        }
    }
}
