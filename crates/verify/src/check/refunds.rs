//! Holds the refunds of each payment, or of each leg, against what it paid.

use std::collections::BTreeMap;

use tollgate_ledger::{TransferId, WalletId};

use super::{
    Rule, Verdict,
    stories::{NEVER, Stories, Story},
};
use crate::history::{Header, Stage};

/// A payment's ID, the index of its leg, and the wallet that refunds it.
type Claim<'a> = (&'a TransferId, u8, WalletId);

pub fn check(header: &Header, stories: &Stories, verdict: &mut Verdict) {
    let mut claims = BTreeMap::<Claim, Vec<&Story>>::new();
    for story in &stories.all {
        if let Some(payment) = story.transfer.refund_of() {
            let claim = (&payment.transfer, payment.index(), story.transfer.id.wallet);
            claims.entry(claim).or_default().push(story);
        }
    }
    for (claim @ (id, leg, wallet), refunds) in claims {
        let is_known = |it: &Story| header.alone || it.owns_id();
        let most = payments(claim, stories).map(amount).max().unwrap_or(0);
        let back: u128 =
            refunds.iter().copied().filter(|it| it.debited_us != NEVER).map(amount).sum();
        if back > most && stories.named(id).any(is_known) {
            let detail =
                format!("wallet {wallet} refunded {back} of {id}, whose part {leg} paid it {most}");
            verdict.add(Rule::Refund, detail);
        }
        let Some(paid) = payments(claim, stories).find(|it| it.debited_us != NEVER) else {
            continue;
        };
        for refund in refunds.iter().filter(|it| header.alone && it.because("exceeds_payment")) {
            let may_count = |it: &&Story| !it.fell_through() && it.sent_us() <= refund.terminal_us;
            let before: u128 = refunds.iter().copied().filter(may_count).map(amount).sum();
            // An earlier payment may have refunds that the history does not name.
            if !paid.earlier && before + amount(refund) <= amount(paid) {
                let detail = format!("{refund} was said to exceed {paid}, after at most {before}");
                verdict.add(Rule::Refund, detail);
            }
        }
    }
}

/// What was sent under that ID which may have become refundable by that wallet.
fn payments<'a>((id, leg, wallet): Claim, stories: &'a Stories) -> impl Iterator<Item = &'a Story> {
    stories.named(id).filter(move |it| {
        it.transfer.leg().map_or(0, |place| place.index) == leg
            && it.transfer.payee() == Some(wallet)
            && it.transfer.refund_of().is_none()
            && matches!(it.stage(), Some(Stage::Completed) | None)
    })
}

fn amount(story: &Story) -> u128 {
    story.transfer.amount.0.into()
}
