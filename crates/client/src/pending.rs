//! Makes sure that a reader who is told of pending value is also told of its end, by name.
//!
//! A leader sends `Withdrawn` for what it stops showing. But a leader that dies sends nothing, and a
//! reader that falls behind loses notices. So the reader's side remembers what it was shown, and
//! withdraws whatever is left when a new term begins or notices are lost.

use indexmap::IndexSet;
use tollgate_ledger::{Fact, Step, Transfer};
use tollgate_wire::{FeedItem, Notice};

/// The pending payments that one reader of one shard's feed has been shown, and that have not ended.
#[derive(Debug, Default)]
pub struct PendingTracker {
    shown: IndexSet<Transfer>,
}

impl PendingTracker {
    /// Takes the next page of the feed, and gives it with the missing withdrawals added.
    ///
    /// It remembers at most `shown_max` payments. It leaves out the `Pending` of any more, because
    /// it could not promise their end.
    pub fn complete(&mut self, page: Vec<FeedItem>, shown_max: usize) -> Vec<FeedItem> {
        let mut items = Vec::with_capacity(page.len());
        for item in page {
            match &item {
                FeedItem::Notice(Notice::Pending, _) if self.shown.len() >= shown_max => continue,
                FeedItem::Notice(Notice::Pending, transfer) => {
                    self.shown.insert(transfer.clone());
                }
                FeedItem::Notice(Notice::Withdrawn, transfer) => {
                    self.shown.swap_remove(transfer);
                }
                FeedItem::Notice(Notice::Tentative, _) => {}
                FeedItem::NoticesLost => self.withdraw_all(&mut items),
                FeedItem::Event(_, event) => match &event.fact {
                    Fact::Term(..) => self.withdraw_all(&mut items),
                    Fact::Freeze(..)
                    | Fact::Bounded(..)
                    | Fact::Kept(..)
                    | Fact::Run(_)
                    | Fact::Opened(..)
                    | Fact::Closed(_) => {}
                    Fact::Transfer { transfer, step, .. } => {
                        if ends_pending(step) {
                            self.shown.swap_remove(transfer);
                        }
                    }
                },
            }
            items.push(item);
        }
        items
    }

    /// The payments whose end the reader has yet to hear.
    pub fn shown(&self) -> impl Iterator<Item = &Transfer> {
        self.shown.iter()
    }

    fn withdraw_all(&mut self, items: &mut Vec<FeedItem>) {
        let shown = std::mem::take(&mut self.shown).into_iter();
        items.extend(shown.map(|transfer| FeedItem::Notice(Notice::Withdrawn, transfer)));
    }
}

fn ends_pending(step: &Step) -> bool {
    match step {
        Step::Completed | Step::Credited | Step::Reverted(..) => true,
        Step::Debited(_)
        | Step::Settled
        | Step::Refunded(_)
        | Step::Rejected(_)
        | Step::Held(_)
        | Step::Released(_)
        | Step::Counted(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Amount, Event, Kind};

    use super::*;

    fn payment(key: &str) -> Transfer {
        let (id, payee) = (format!("1:{key}").parse().unwrap(), "2".parse().unwrap());
        Transfer::new(id, Kind::Payment(payee), Amount(5))
    }

    fn pending(key: &str) -> FeedItem {
        FeedItem::Notice(Notice::Pending, payment(key))
    }

    fn withdrawn(key: &str) -> FeedItem {
        FeedItem::Notice(Notice::Withdrawn, payment(key))
    }

    fn event(fact: Fact) -> FeedItem {
        FeedItem::Event(1, Event { by: Default::default(), at_ms: 0, fact })
    }

    #[test]
    fn a_new_term_or_a_loss_of_notices_withdraws_just_what_had_not_ended() {
        for gap in [event(Fact::Term(2, 0, Vec::new())), FeedItem::NoticesLost] {
            let (transfer, step) = (payment("a"), Step::Credited);
            let credit = Fact::Transfer {
                transfer,
                step,
                payer_earlier: 0,
                payee_earlier: 0,
                downgraded: None,
            };
            let page =
                vec![pending("a"), pending("b"), pending("c"), event(credit), withdrawn("b")];
            let mut tracker = PendingTracker::default();
            assert_eq!(tracker.complete(page.clone(), 10), page);
            let page = tracker.complete(vec![gap.clone(), gap.clone()], 10);
            assert_eq!(page, [withdrawn("c"), gap.clone(), gap]);
        }
    }

    #[test]
    fn what_cannot_be_remembered_is_not_shown() {
        let page = vec![pending("a"), pending("b"), withdrawn("a"), pending("c")];
        let page = PendingTracker::default().complete(page, 1);
        assert_eq!(page, [pending("a"), withdrawn("a"), pending("c")]);
    }
}
