//! Finds a row among payments, whichever key of its series has paid it.

use std::collections::{HashMap, HashSet};

use tollgate_ledger::{Key, Transfer, WalletId};

use super::{Row, keys};

pub struct Tries<'a> {
    payments: HashMap<(WalletId, Key), &'a Transfer>,
    /// Each payee and [origin](keys::origin). They spare nearly every row the search of its series.
    origins: HashSet<(WalletId, keys::Origin)>,
}

impl<'a> Tries<'a> {
    pub fn among(payments: impl Iterator<Item = &'a Transfer>) -> Self {
        let payments = HashMap::<_, _>::from_iter(
            payments.filter_map(|it| Some(((it.payee()?, it.id.key.clone()), it))),
        );
        let origins = payments.keys().map(|(payee, key)| (*payee, keys::origin(key))).collect();
        Self { payments, origins }
    }

    /// The payment to the row's payee under one of its keys, after how many have failed, from `least` on.
    pub fn find(&self, row: &Row, least: u32) -> Option<(u32, &'a Transfer)> {
        let key = |failed| keys::of_try(&row.payment.id.key, failed);
        let may_be_later = self.origins.contains(&(row.payee(), keys::origin(&key(1))))
            || self.origins.contains(&(row.payee(), keys::origin(&key(keys::GAP_MAX))));
        (least..=least + if may_be_later { keys::GAP_MAX } else { 0 })
            .find_map(|failed| Some((failed, *self.payments.get(&(row.payee(), key(failed)))?)))
    }
}
