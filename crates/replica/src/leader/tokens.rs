//! Keeping a token that has been revoked from doing anything more.
//!
//! A token is checked when its request arrives, and that leaves two gaps. The books may be those of
//! a leader that has been replaced, so some requests are first confirmed by a barrier. And the
//! revocation may come while a request waits, so one that has waited is checked again.

use std::{collections::VecDeque, time::Instant};

use foldhash::HashSet;
use tollgate_ledger::{Grant, Op};
use tollgate_wire::{Refusal, Request};

use super::{Leader, budgets::Class, reads::Read, scheduler::Task};
use crate::{Caller, Context, TokenId};

const GRANTS_MAX: usize = 10_000;
const GRANT_NAME_BYTES_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Tokens {
    /// Those whose revocations this leader has proposed.
    revoked: HashSet<TokenId>,
    /// Requests whose barriers have passed. The replica takes them all after each poll.
    pub confirmed: VecDeque<(Caller, Request)>,
}

impl Leader {
    /// Fails if the caller's token is being revoked, so that nothing of that token follows its
    /// revocation in the log. The client asks again, and is then judged by the books.
    pub fn check_unrevoked(&self, caller: Caller) -> Result<(), Refusal> {
        if self.tokens.revoked.contains(&caller.token) { Err(Refusal::Undecided) } else { Ok(()) }
    }

    /// Holds a request back until a barrier has passed.
    pub fn confirm(
        &mut self,
        now: Instant,
        caller: Caller,
        request: Request,
    ) -> Result<(), Refusal> {
        let class = match request {
            Request::Reconfigure(_) => Class::ClusterFile,
            Request::HandOver(_) => Class::Admin,
            Request::Checkpoint(_) | Request::Pages { .. } => Class::Audit,
            Request::Feed { .. } => Class::Feed,
            Request::Lookup { .. } => Class::Lookup,
            _ => Class::Balance,
        };
        let permit = self.budgets.admit(caller, class, 0)?;
        self.reads.defer(now, Read::Client(permit, Task::Confirmed(request)));
        Ok(())
    }

    /// The next request whose barrier has passed. Serving it may leave work for another poll.
    pub fn next_confirmed(&mut self) -> Option<(Caller, Request)> {
        self.tokens.confirmed.pop_front().inspect(|_| self.stirred = Some(self.clock.0))
    }

    pub(super) fn grant(
        &mut self,
        cx: &Context,
        caller: Caller,
        grant: Box<Grant>,
    ) -> Result<(), Refusal> {
        let known = cx.books.grants().contains_key(&grant.token);
        let room = known || cx.books.grants().len() < GRANTS_MAX;
        if !room || grant.name.len() > GRANT_NAME_BYTES_MAX || grant.scopes.len() > 4 {
            return Err(Refusal::Invalid("too many tokens, or too long a name".into()));
        }
        let permit = self.budgets.admit(caller, Class::Admin, 0)?;
        // On a cluster without tokens, all callers have the default ID.
        if grant.scopes.is_empty() && caller.token != TokenId::default() {
            self.tokens.revoked.insert(TokenId::of(&grant.token));
        }
        self.begin_errand(permit, Vec::new());
        self.propose(Op::Grant(grant));
        Ok(())
    }
}
