//! Reads of wallets. A read of many is gathered over several steps, so each wallet is linearizable
//! by itself, but they are not all from one moment.

use tollgate_ledger::{ANTICIPATED_MAX, Amount, Books, Restraint, Signed, WalletId};
use tollgate_speculation::{DEPENDS_ON_MAX, Speculation};
use tollgate_wire::{Balance, Reply};

use super::Task;
use crate::{
    Context,
    budgets::Permit,
    scheduler::{Cost, ITEM_COST, Scheduler},
    tokens::Tokens,
};

const STEP_WALLETS: usize = 256;
/// The wallets of one read share this many `depends_on` entries, though each may have one.
const SHARED_DEPENDS_ON: usize = 4_096;
/// What a wallet's number and its balance take in memory, and what an ID with the longest key does.
const BALANCE_BYTES: usize = size_of::<WalletId>() + size_of::<Option<Balance>>();
const ID_BYTES: usize = 128;
/// Naming one transfer in a read of one wallet. A read that names the most counts as about
/// six that name none.
const ID_COST: Cost = 8;

pub(crate) struct BalancesRead {
    wallets: Vec<WalletId>,
    balances: Vec<Option<Balance>>,
}

impl BalancesRead {
    /// The most memory that a read of this many wallets holds between two steps.
    pub fn bytes(wallets: usize) -> usize {
        let ids = if wallets > STEP_WALLETS { wallets * depends_on_max(wallets) } else { 0 };
        wallets * BALANCE_BYTES + ids * ID_BYTES
    }

    pub fn new(wallets: Vec<WalletId>) -> Self {
        Self { balances: Vec::with_capacity(wallets.len()), wallets }
    }

    /// Reads a few more wallets, and gives the answer once it has them all.
    pub fn step(
        &mut self,
        books: &Books,
        speculation: &Speculation,
        cost: &mut Cost,
    ) -> Option<Reply> {
        let depends_on_max = depends_on_max(self.wallets.len());
        for id in books.anticipating(&self.wallets[self.balances.len()..]).take(STEP_WALLETS) {
            *cost += ITEM_COST;
            let balance = read_balance(books, speculation, id, depends_on_max);
            *cost += ITEM_COST * balance.as_ref().map_or(0, |it| it.depends_on.len());
            self.balances.push(balance);
        }
        let is_complete = self.balances.len() == self.wallets.len();
        is_complete.then(|| Reply::Balances(std::mem::take(&mut self.balances)))
    }
}

/// Answers reads of one wallet each, and waits for their memory together. Those that do not fit in
/// this turn are left to the scheduler.
pub(super) fn answer_singles(
    cx: &mut Context,
    (speculation, tokens): (&Speculation, &Tokens),
    scheduler: &mut Scheduler<Task>,
    singles: &mut Vec<(Permit, WalletId)>,
) {
    let mut reads = singles.drain(..);
    for count in 0..reads.len() {
        if !scheduler.has_time() {
            break;
        }
        if count % ANTICIPATED_MAX == 0 {
            let next = reads.as_slice().iter().take(ANTICIPATED_MAX);
            speculation.anticipate_reads(cx.books, next.map(|(_, id)| *id));
        }
        let (permit, id) = reads.next().expect("they were counted");
        let mut cost = 0;
        let reply = read_single(cx.books, speculation, id, &mut cost);
        scheduler.spend(cost);
        let is_allowed = tokens.check_token(cx, permit.caller);
        cx.answer(permit.caller, is_allowed.map(|()| reply));
    }
    reads.for_each(|(permit, id)| scheduler.add(permit, Task::Balance(id)));
}

#[inline]
pub(super) fn read_single(
    books: &Books,
    speculation: &Speculation,
    id: WalletId,
    cost: &mut Cost,
) -> Reply {
    let balance = read_balance(books, speculation, id, DEPENDS_ON_MAX);
    *cost += ITEM_COST + ID_COST * balance.as_ref().map_or(0, |it| it.depends_on.len());
    Reply::Balances(vec![balance])
}

#[inline]
pub(crate) fn read_balance(
    books: &Books,
    speculation: &Speculation,
    id: WalletId,
    depends_on_max: usize,
) -> Option<Balance> {
    let wallet = books.wallet(id)?;
    let Restraint { held, frozen } = books.restraint(id, wallet);
    let (Signed(balance), (bounds, bounds_version)) =
        (books.final_balance(id, wallet), books.bounds(id, wallet));
    let spendable = balance - i128::from(held.0) - i128::from(bounds.min);
    let view = speculation.view(id, Amount::clamped(spendable), depends_on_max);
    Some(Balance {
        r#final: Amount::clamped(balance),
        owed: Amount::clamped(-balance),
        bounds,
        bounds_version,
        reserved: view.reserved,
        pending: view.pending.face_value(),
        depends_on: view.depends_on,
        closed: wallet.closed,
        held,
        frozen,
        freeze_version: books.freeze_version(id),
        asset: wallet.asset,
    })
}

fn depends_on_max(wallets: usize) -> usize {
    (SHARED_DEPENDS_ON / wallets.max(1)).clamp(1, DEPENDS_ON_MAX)
}
