//! Keeping a token that has been revoked from doing anything more.
//!
//! A token is checked when its request arrives, and that leaves two gaps. The books may be those of
//! a leader that has been replaced, so some requests are first confirmed by a read index. And the
//! revocation may come while a request waits, so one that has waited is checked again.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tollgate_ledger::{Grant, Op, Scope, TokenHash};
use tollgate_wire::{Refusal, Request};

use super::{
    FOLLOW_UP_BYTES, Leader,
    budgets::{Class, Permit},
    reads::Read,
    scheduler::Task,
    waiting::NAME_BYTES,
};
use crate::{Caller, Context, TokenId};

/// How many tokens are listed. Beyond that, revoked ones are forgotten, and so stay refused.
const GRANTS_MAX: usize = 10_000;
const GRANT_NAME_BYTES_MAX: usize = 128;
/// How long a leader remembers a revocation once it has made very many. The books remember longer.
const REVOCATION_LIFE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Tokens {
    /// Those whose revocations this leader has proposed, and when.
    revoked: HashMap<TokenId, Instant>,
    /// Requests whose read indexes have passed. The replica takes them all after each poll.
    pub confirmed: VecDeque<(Caller, Request)>,
}

impl Tokens {
    pub fn trim(&mut self, now: Instant) {
        if self.revoked.len() > GRANTS_MAX {
            self.revoked.retain(|_, at| now < *at + REVOCATION_LIFE);
        }
    }
}

impl Leader {
    /// Fails if the caller's token is being revoked, so that nothing of that token follows its
    /// revocation in the log. The client asks again, and is then judged by the books.
    pub fn check_unrevoked(&self, caller: Caller) -> Result<(), Refusal> {
        if self.tokens.revoked.contains_key(&caller.token) {
            Err(Refusal::Undecided)
        } else {
            Ok(())
        }
    }

    /// Whether no other leader can have been elected yet, as far as clocks can tell.
    pub fn has_lease(&self, now: Instant) -> bool {
        self.speculation.has_lease(now)
    }

    /// Holds a request back until a read index has passed.
    pub fn confirm(
        &mut self,
        now: Instant,
        caller: Caller,
        request: Request,
    ) -> Result<(), Refusal> {
        let class = match request {
            Request::Submit { .. } | Request::Lookup { ticket: Some(_), .. } => Class::FollowUp,
            Request::Reconfigure(_) => Class::ClusterFile,
            Request::HandOver(_) => Class::Admin,
            Request::Checkpoint(_) | Request::Pages { .. } => Class::Audit,
            Request::Feed { .. } => Class::Feed,
            Request::Lookup { .. } => Class::Lookup,
            _ => Class::Balance,
        };
        let bytes = match &request {
            Request::Submit { after, .. } => FOLLOW_UP_BYTES + NAME_BYTES * after.len(),
            _ => 0,
        };
        let permit = match self.budgets.admit(caller, class, bytes) {
            // This may be a resend, and `Overloaded` would suggest that the transfer did not happen.
            Err(_) if matches!(request, Request::Submit { .. }) => return Err(Refusal::Undecided),
            permit => permit?,
        };
        let read = match request {
            Request::Submit { .. } => Read::Payment(permit, request),
            _ => Read::Client(permit, Task::Confirmed(request)),
        };
        self.reads.defer(now, read);
        Ok(())
    }

    /// Serves the payments that found the lease lapsed. It is back, and a later one has come.
    pub fn release_payments(&mut self, cx: &mut Context) {
        for (permit, request) in self.reads.take_payments() {
            self.serve_held(cx, permit, request);
        }
    }

    pub(super) fn serve_held(&mut self, cx: &mut Context, permit: Permit, request: Request) {
        let caller = permit.caller;
        // A resend needs its room again.
        drop(permit);
        let result = self.check_unrevoked(caller).and_then(|()| self.serve(cx, caller, request));
        if let Err(refusal) = result {
            cx.answer(caller, Err(refusal));
        }
    }

    /// The next request whose read index has passed. Serving it may leave work for another poll.
    pub fn next_confirmed(&mut self) -> Option<(Caller, Request)> {
        self.tokens.confirmed.pop_front().inspect(|_| self.stirred = Some(self.clock.0))
    }

    /// Proposes a change of a token's rights. A revocation always has room.
    pub fn grant(
        &mut self,
        cx: &Context,
        caller: Caller,
        mut grant: Box<Grant>,
        root: TokenHash,
    ) -> Result<(), Refusal> {
        if grant.name.len() > GRANT_NAME_BYTES_MAX || grant.scopes.len() > Scope::ALL.len() {
            return Err(Refusal::Invalid("too many scopes, or too long a name".into()));
        }
        let (grants, is_revocation) = (cx.books.grants(), grant.scopes.is_empty());
        let needs_room = grants.len() >= GRANTS_MAX && !grants.contains_key(&grant.token);
        let valid_count = || grants.values().filter(|it| !it.scopes.is_empty()).count();
        if needs_room && !is_revocation && valid_count() >= GRANTS_MAX {
            return Err(Refusal::Invalid(format!(
                "there are {GRANTS_MAX} tokens; revoke one first"
            )));
        }
        // A token keeps its name, or its thief could have a decoy revoked in its place.
        if let Some(known) = grants.get(&grant.token) {
            grant.name.clone_from(&known.name);
        }
        let permit = self.budgets.admit(caller, Class::Admin, 0)?;
        if needs_room {
            self.propose(Op::TrimGrants(GRANTS_MAX as u32 - 1, root));
        }
        // On a cluster without tokens, all callers have the default ID.
        if is_revocation && caller.token != TokenId::default() {
            self.tokens.revoked.insert(TokenId::of(&grant.token), cx.now);
        }
        self.begin_admin_request(permit, Vec::new());
        self.propose(Op::Grant(grant));
        Ok(())
    }
}
