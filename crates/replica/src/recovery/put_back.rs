//! How a superseded disk with its shard's longest log learns that this log is safe to use.
//!
//! The disk that stood in for it may have told another shard less than it holds, and that shard may
//! have gone on without the debit of one of its credits. So it asks each shard of which it records a
//! commit whether that is still there. "A disk that is put back", in `journal/recovery-argument.md`, has the argument.

use std::{collections::BTreeMap, time::Instant};

use tollgate_consensus::{Holder, MAX_SEATS};
use tollgate_ledger::{Archive, ShardId};
use tollgate_wire::{Node, Seat};

use super::{
    Recovery,
    accounts::Record,
    floods::Flood,
    inquiry::{Inquiry, REPEATS_PER_FLOOD, inquiry_pause, other_shards, summons},
    messages::{Question, Testimony},
};
use crate::local::Local;

pub(super) struct PutBack {
    superseded_by: Holder,
    /// The shards that have yet to confirm what this disk records of them.
    unconfirmed: BTreeMap<ShardId, Asked>,
    /// How often they have been asked, and when they are next. Each seat in turn collects the answers of its peers.
    next: (usize, Instant),
}

struct Asked {
    question: Question,
    answers: [Option<Box<Testimony>>; MAX_SEATS],
}

impl Asked {
    /// Whether any log that these processes go on with has the commit.
    fn is_confirmed(&self, seats: usize) -> bool {
        let answers = || self.answers.iter().flatten();
        let holds = |it: &Testimony| it.account.whole().is_some_and(|it| !it.lacks_doubted);
        let Some(longest) = answers().max_by_key(|it| (it.last, holds(it))) else { return false };
        // One that has no floor yet will take that of the longest log among the processes that it has met.
        let will_hold =
            answers().filter(|it| !longest.vacancies[usize::from(it.seat)]).filter(|it| {
                it.incarnations == longest.incarnations && (holds(it) || it.term.is_none())
            });
        holds(longest)
            && (answers().filter(|it| holds(it)).count() > seats / 2
                || will_hold.count() + longest.vacancy_count() >= seats)
    }
}

impl Recovery {
    /// There is no timer: a replica that is rejoining is polled at every heartbeat.
    pub(crate) fn confirm_superseded_log(&mut self, own: &mut Local<impl Archive>) {
        let holder = own.consensus.superseded_by();
        let earlier = self.put_back.take().filter(|it| Some(it.superseded_by) == holder);
        let Some(holder) = holder else { return };
        let mut put_back = earlier.unwrap_or_else(|| self.list_records(own, holder));
        let ((repeats, at), seats) = (put_back.next, usize::from(own.cluster().seat_count()));
        if put_back.unconfirmed.is_empty() {
            own.consensus.handle_records_confirmed();
        } else if own.now >= at {
            let seat = (repeats % seats) as Seat;
            for (&shard, asked) in &put_back.unconfirmed {
                let summons = summons(own.node, Node { shard, seat }, asked.question.clone());
                own.out.peers.push(summons);
            }
            let place = repeats / REPEATS_PER_FLOOD % put_back.unconfirmed.len();
            if repeats >= seats
                && repeats.is_multiple_of(REPEATS_PER_FLOOD)
                && let Some((&shard, asked)) = put_back.unconfirmed.iter().nth(place)
            {
                self.handle_flood(
                    own,
                    own.node,
                    Flood::new(own.node, shard, repeats as u64, asked.question.clone()),
                );
            }
            put_back.next = (repeats + 1, own.now + inquiry_pause(own.cluster()));
        }
        self.put_back = Some(put_back);
    }

    fn list_records(&mut self, own: &mut Local<impl Archive>, superseded_by: Holder) -> PutBack {
        // No answer that bears this name is older than this process, or than the stand-in's claim.
        let process = own.consensus.incarnations()[usize::from(own.node.seat)];
        let name =
            !process ^ superseded_by.disk_epoch ^ u64::from(superseded_by.tiebreak).reverse_bits();
        let (books, mut unconfirmed) = (own.books, BTreeMap::new());
        let inquiry = Inquiry::new(name, std::iter::empty());
        for shard in other_shards(own.cluster(), own.node) {
            let latest = self.testimony(books, &*own.consensus, shard);
            let channel = (shard, books.channel(shard).sent);
            let account =
                self.tail.account((own.applied, books), (&*own.consensus, own.archive), channel);
            let record = account.map_or_else(|| Record::of(books, shard), |it| it.recorded);
            let record = Record { commit: (latest.term, latest.index), ..record };
            if latest.term > 0 {
                let question =
                    Question { doubted: vec![record], ..inquiry.question(shard, Some(books)) };
                unconfirmed.insert(shard, Asked { question, answers: Default::default() });
            }
        }
        PutBack { superseded_by, unconfirmed, next: (0, own.now) }
    }

    /// Takes an answer, if it is to one of those questions.
    pub(super) fn note_confirmation(
        &mut self,
        own: &mut Local<impl Archive>,
        from: Node,
        testimony: &Testimony,
    ) {
        let seats = own.cluster().seat_count();
        if let Some(PutBack { unconfirmed, .. }) = &mut self.put_back
            && let Some(asked) = unconfirmed.get_mut(&from.shard)
            && testimony.inquiry == Some(asked.question.name)
            && testimony.seat < seats
        {
            asked.answers[usize::from(testimony.seat)] = Some(Box::new(testimony.clone()));
            if asked.is_confirmed(seats.into()) {
                unconfirmed.remove(&from.shard);
            }
        }
    }
}
