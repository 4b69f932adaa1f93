//! Holds every answer against the truth, as it leaves the replica.

use std::time::Instant;

use tollgate_ledger::{
    Archive, Asset, Event, Fact, Nonce, Reason, ShardId, Status, Step, Term, Tier, Transfer,
    TransferId, WalletId,
};
use tollgate_replica::Session;
use tollgate_wire::{
    Answer, Balance, Cursor, Feed, FeedItem, Handling, Refusal, Reply, Request, Response,
};

use super::{Check, Oracle, Tick, ensure, groups::alone, legs::parts_of};
use crate::{
    paths::{Counted, Path},
    world::Running,
};

/// A request that has not had its last response.
pub struct Question {
    asked: Tick,
    request: Request,
    answered: bool,
}

impl Question {
    pub fn new(asked: Tick, request: &Request) -> Self {
        Self { asked, request: request.clone(), answered: false }
    }

    /// Each transfer that it could get accepted, with what that named, its tier, and its handling.
    pub fn submissions(&self) -> Vec<(&Transfer, Vec<TransferId>, (Tier, Handling))> {
        match &self.request {
            Request::Submit { transfer, tier, handling, after }
                if transfer.membership().is_none() =>
            {
                vec![(transfer, after.clone(), (*tier, *handling))]
            }
            // What one member names holds for them all.
            Request::Group(members) => Vec::from_iter(members.iter().map(|it| {
                let after = members.iter().flat_map(|it| it.after.clone()).collect();
                (&it.transfer, after, (it.tier, it.handling))
            })),
            _ => Vec::new(),
        }
    }
}

impl Oracle {
    pub(super) fn check_response(
        &mut self,
        holder: Running,
        now: Instant,
        session: Session,
        response: &Response,
    ) -> Check {
        let caller = (session, response.request);
        let Some(question) = self.questions.remove(&caller) else { return Ok(()) };
        let (shard, asked) = (holder.node.shard, question.asked);
        for (transfer, ..) in question.submissions() {
            if response.result.is_err() {
                self.funding.refused(&transfer.id);
            }
            self.arrivals.answered(transfer.id.wallet, caller);
        }
        if let Request::CopyAndMove(_) = question.request {
            self.check_answer_about_joiner(caller, &response.result)?;
        }
        self.check_answer_about_bounds(asked, &question.request, &response.result)?;
        self.check_restraints(asked, &question.request, &response.result)?;
        match (&question.request, &response.result) {
            (Request::Statement(query), result) => {
                self.check_statement((shard, asked), query, result)
            }
            (Request::Group(members), result) => {
                self.check_answer_about_group(holder, (now, asked), members, result)
            }
            (request, Err(_)) if self.is_about_lost_member(request) => Ok(()),
            (Request::Reshard(order), result) => self.check_answer_about_doubling(order, result),
            (&Request::HandOver(to), result) => self.check_handover(holder, to, result),
            (
                request,
                Err(refusal @ (Refusal::Expired | Refusal::UndatedKey | Refusal::Forgotten(..))),
            ) => self.check_expiry(shard, request, refusal),
            (_, Err(refusal)) => self.check_refusal(&question, refusal),
            (Request::Submit { transfer, tier, handling, .. }, Ok(Reply::Answer(answer))) => {
                let narrowed = answer.transfer.as_deref().filter(|_| transfer.up_to().is_some());
                let is_as_asked = transfer.up_to().is_none()
                    || narrowed.is_some_and(|it| it.as_asked() == transfer.as_asked());
                ensure!(is_as_asked, "up to", "{transfer:?} gave {answer:?}");
                let transfer = narrowed.unwrap_or(transfer);
                if !question.answered {
                    self.check_tier(transfer, (*tier, handling.downgrade), answer)?;
                }
                let denied = question.answered && matches!(answer.status, Status::Rejected(_));
                ensure!(!denied, "P6", "{transfer:?} was acknowledged, and then rejected");
                self.check_status(holder, (now, asked), transfer, answer)?;
                if !answer.status.is_terminal() {
                    self.questions.insert(caller, Question { answered: true, ..question });
                }
                Ok(())
            }
            (Request::Lookup { id, ticket, wait }, Ok(Reply::Answer(answer))) => {
                let fits = answer.status.satisfies(*wait)
                    && answer.transfer.as_ref().is_some_and(|transfer| transfer.id == *id);
                ensure!(fits, "tier", "a lookup of {id} at {wait} gave {answer:?}");
                let decided = self.truth.fate(id).is_some_and(|fate| fate.decided < asked);
                if self.truth.books(shard).is_shelved(id) {
                    self.paths.hit(Path::LookedUpOnShelf);
                }
                let stale = decided && answer.status == Status::Tentative;
                ensure!(!stale, "linearizable", "{id} was decided, and then called tentative");
                let transfer = answer.transfer.as_ref().expect("it fits");
                let honoured = ticket.as_ref().is_none_or(|ticket| {
                    ticket.transfer == alone(transfer)
                        && !matches!(answer.status, Status::Rejected(_))
                });
                ensure!(honoured, "P6", "the ticket for {id} was answered {answer:?}");
                self.check_status(holder, (now, asked), transfer, answer)
            }
            // The client sends it again to hear its status, and that must not be what makes it.
            (Request::Cancel(transfer), Ok(_)) => {
                let is_decided = self.truth.fate(&transfer.id).is_some();
                ensure!(is_decided, "P3", "{transfer:?} was cancelled, and its ID is still free");
                Ok(())
            }
            (Request::Balances(wallets), Ok(Reply::Balances(balances))) => {
                self.check_balances((shard, asked), wallets, balances)
            }
            (
                &Request::History { wallet, from: None, .. },
                Ok(Reply::History { events, next, .. }),
            ) => self.check_history((shard, asked), wallet, events, *next),
            (&Request::Feed { after: Some(after), wallet, .. }, Ok(Reply::Feed(feed))) => {
                self.check_feed(shard, after, wallet, feed)
            }
            (&Request::Checkpoint(number), Ok(Reply::Cut(cut, _))) => {
                let ours = self.truth.cut(shard, number);
                ensure!(ours.as_ref() == Some(cut), "P1", "{holder} gave {cut:?}, not {ours:?}");
                Ok(())
            }
            (Request::Open(ids), Ok(_)) => self.check_opened(ids, Asset::DEFAULT),
            (Request::OpenAs(ids, asset), Ok(_)) => self.check_opened(ids, *asset),
            (&Request::Close(id) | &Request::CloseAfter(id, _), Ok(_)) => {
                let closed =
                    self.truth.looked_so(shard, asked, |at| at(id).is_some_and(|it| it.closed));
                ensure!(closed, "P4", "wallet {id} was said to be closed, and is not");
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn check_opened(&self, ids: &[WalletId], asset: Asset) -> Check {
        for &id in ids {
            let wallet = self.truth.books_of(id).wallet(id);
            let is_right = wallet.is_some_and(|it| it.closed) || self.asset_of(id) == Some(asset);
            ensure!(is_right, "assets", "wallet {id} was said to be open with {asset:?}");
        }
        Ok(())
    }

    fn check_refusal(&mut self, question: &Question, refusal: &Refusal) -> Check {
        if let Refusal::FundsPending(_) | Refusal::FundsReserved | Refusal::WindowFull = refusal {
            question.submissions().iter().for_each(|(it, ..)| self.funding.note_put_off(&it.id));
        }
        match (refusal, &question.request) {
            (Refusal::Conflict, Request::Submit { transfer, .. }) => {
                let taken = self
                    .truth
                    .fate(&transfer.id)
                    .is_some_and(|it| it.transfer.as_asked() != alone(transfer).as_asked());
                ensure!(taken, "P3", "{transfer:?} was called a conflict, and is none");
                self.paths.hit(Path::Conflict);
            }
            (Refusal::NotFound, Request::Lookup { id, ticket, .. }) => {
                ensure!(ticket.is_none(), "P6", "the ticket for {id} was not honoured");
                let decided = self.truth.fate(id).is_some_and(|it| it.decided < question.asked);
                ensure!(!decided, "linearizable", "{id} was decided, and then not found");
            }
            // Only a ticket from before a restore, whose payment's end the books do not tell.
            (Refusal::Invalid(_), Request::Lookup { id, ticket: Some(ticket), .. }) => {
                let epoch = |term: u64| term >> tollgate_ledger::EPOCH_SHIFT;
                let is_old = epoch(ticket.seal.term) < epoch(self.logs[0].last().term);
                let is_told = self.truth.fate(id).is_some_and(|it| {
                    it.decided < question.asked
                        && it.transfer == ticket.transfer
                        && !matches!(it.status, Status::Rejected(_))
                });
                ensure!(is_old && !is_told, "P6", "the ticket for {id} was refused: {refusal}");
            }
            // The world checks that a move which is not refused was safe to make.
            (Refusal::Invalid(_), Request::Move(_) | Request::CopyAndMove(_)) => {}
            // The old release may have been put back since the operator looked.
            (Refusal::Invalid(_), Request::Upgrade(_)) => {}
            (Refusal::Invalid(_), &Request::Bound(id, change, _))
                if self.truth.is_beyond_supply(id, change) => {}
            (&Refusal::OtherAsset(id, asset), _) => {
                ensure!(self.asset_of(id) == Some(asset), "assets", "falsely refused: {refusal}");
            }
            (Refusal::WalletLimit(_), _) => self.paths.hit(Path::WalletLimit),
            (Refusal::WindowFull, _) => self.paths.hit(Path::WindowFull),
            (Refusal::FundsReserved, _) => self.paths.hit(Path::FundsReserved),
            (Refusal::FundsPending(_), _) => self.paths.hit(Path::FundsPending),
            (Refusal::Capped(cap), _) => self.paths.hit(Counted::Capped(*cap)),
            (_, request) => {
                let baseless = matches!(
                    refusal,
                    Refusal::ForgedTicket | Refusal::Invalid(_) | Refusal::LostHistory
                );
                ensure!(!baseless, "refusal", "{request:?} was refused: {refusal}");
            }
        }
        Ok(())
    }

    /// Anything but `tentative` must be committed already.
    pub(super) fn check_status(
        &mut self,
        holder: Running,
        (now, asked): (Instant, Tick),
        transfer: &Transfer,
        answer: &Answer,
    ) -> Check {
        let (status, fate) = (&answer.status, self.truth.fate_of(transfer));
        let real = fate.map(|fate| &fate.status);
        match status {
            Status::Tentative => return self.check_tentative(holder, now, transfer, answer),
            Status::Debited => {
                let debited = matches!(
                    real,
                    Some(
                        Status::Debited
                            | Status::Completed
                            | Status::Refunded(_)
                            | Status::PartlyRefunded(_)
                    )
                );
                ensure!(
                    debited,
                    "P5",
                    "{holder} said that {transfer:?} was debited; it is {real:?}"
                );
                self.funding.debited(&transfer.id, self.tick);
            }
            Status::Reverted { reason: Reason::Superseded, .. } => {
                let recorded =
                    parts_of(transfer).iter().all(|it| self.truth.superseded.contains(it));
                ensure!(recorded, "P6", "{transfer:?} was called superseded, and no event says so");
                self.paths.hit(match fate {
                    Some(_) => Path::SupersededByRejectedResend,
                    None => Path::Superseded,
                });
                if !transfer.legs().is_empty() {
                    self.paths.hit(Path::SplitSuperseded);
                }
                return Ok(());
            }
            Status::Completed => {
                ensure!(
                    real == Some(status),
                    "P4",
                    "{holder} said {status} of {transfer:?}: {real:?}"
                );
            }
            _ => ensure!(
                real == Some(status),
                "P3",
                "{holder} said {status} of {transfer:?}: {real:?}"
            ),
        }
        if let Status::PartlyRefunded(_) = status {
            self.paths.hit(Path::PartlyRefunded);
        }
        self.truth.check_told(&transfer.id, answer, (asked, self.tick))
    }

    fn check_balances(
        &self,
        (shard, asked): (ShardId, Tick),
        wallets: &[WalletId],
        balances: &[Option<Balance>],
    ) -> Check {
        // The books store the balance of a wallet that may owe with its credit. `bounds` checks those.
        let own = |id, balance| (!self.truth.bounds.may_owe.contains(&id)).then_some(balance);
        let said = || {
            wallets
                .iter()
                .zip(balances)
                .map(|(&id, it)| it.as_ref().map(|it| (own(id, it.r#final), it.closed, it.asset)))
        };
        let linearizable = self.truth.looked_so(shard, asked, |at| {
            wallets
                .iter()
                .map(|&id| at(id).map(|it| (own(id, it.balance), it.closed, it.asset)))
                .eq(said())
        });
        ensure!(linearizable, "linearizable", "wallets {wallets:?} never had {balances:?}");
        Ok(())
    }

    fn check_history(
        &self,
        (shard, asked): (ShardId, Tick),
        wallet: WalletId,
        events: &[(u64, Event)],
        next: Option<u64>,
    ) -> Check {
        let newest = events.first().map_or(0, |(number, _)| *number);
        let forgotten = self.truth.books(shard).gone();
        let is_newest = |last| last == newest || (newest == 0 && last <= forgotten);
        let fresh = self
            .truth
            .looked_so(shard, asked, |at| at(wallet).is_some_and(|it| is_newest(it.last_event)));
        let mut ours = self.events(shard, 0, newest).rev().filter(|it| concerns(&it.1, wallet));
        let whole = events.iter().all(|event| ours.next().as_ref() == Some(event))
            && ours.next().map(|it| it.0).filter(|&it| next.is_some() || it > forgotten) == next;
        ensure!(fresh && whole, "history", "wallet {wallet} was given {events:?}");
        Ok(())
    }

    fn check_feed(
        &self,
        shard: ShardId,
        after: Cursor,
        wallet: Option<WalletId>,
        feed: &Feed,
    ) -> Check {
        let is_due = |event: &Event| {
            matches!(event.fact, Fact::Term(..)) || wallet.is_none_or(|id| concerns(event, id))
        };
        let ours = self.events(shard, after.event, feed.cursor.event).filter(|it| is_due(&it.1));
        let theirs = feed.items.iter().filter_map(|item| match item {
            FeedItem::Event(number, event) => Some((*number, event.clone())),
            FeedItem::Notice(..) | FeedItem::NoticesLost => None,
        });
        let within = (after.event..=self.truth.archive(shard).last()).contains(&feed.cursor.event);
        ensure!(
            within && ours.eq(theirs),
            "feed",
            "{after:?} of {wallet:?} was followed by {feed:?}"
        );
        let Cursor { event, term, nonce, .. } = feed.cursor;
        let leader = self.leader_of(shard, event);
        ensure!((term, nonce) == leader, "feed", "{feed:?} ends in the term of {leader:?}");
        Ok(())
    }

    /// The term of an event and its leader's nonce, found without the books' own search.
    pub(super) fn leader_of(&self, shard: ShardId, event: u64) -> (Term, Nonce) {
        let begun = |number| match self.truth.archive(shard).read(number, 1).pop()?.fact {
            Fact::Term(term, nonce, _) => Some((term, nonce)),
            Fact::Transfer { .. }
            | Fact::Freeze(..)
            | Fact::Bounded(..)
            | Fact::Kept(..)
            | Fact::Run(_)
            | Fact::Opened(..)
            | Fact::Closed(_) => None,
        };
        (1..=event).rev().find_map(begun).unwrap_or_default()
    }

    /// A shard's numbered events, after one number and through another.
    pub(super) fn events(
        &self,
        shard: ShardId,
        after: u64,
        through: u64,
    ) -> impl DoubleEndedIterator<Item = (u64, Event)> {
        let events =
            self.truth.archive(shard).read(after + 1, through.saturating_sub(after) as usize);
        events.into_iter().enumerate().map(move |(place, event)| (after + 1 + place as u64, event))
    }
}

/// Whether a wallet must be told of an event on its own shard. The books have a rule for this too,
/// and to borrow that would be to share its mistakes.
pub(super) fn concerns(event: &Event, wallet: WalletId) -> bool {
    if let Fact::Freeze(id, ..) | Fact::Bounded(id, ..) = event.fact {
        return id == wallet;
    }
    let Fact::Transfer { transfer, step, .. } = &event.fact else { return false };
    let (is_owner, is_payee) = (transfer.id.wallet == wallet, transfer.payee() == Some(wallet));
    match step {
        Step::Credited => is_payee,
        Step::Completed | Step::Reverted(..) => is_owner || is_payee,
        Step::Debited(_)
        | Step::Settled
        | Step::Refunded(_)
        | Step::Rejected(_)
        | Step::Held(_)
        | Step::Released(_)
        | Step::Counted(_) => is_owner,
    }
}
