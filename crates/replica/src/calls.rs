//! Requests from clients: those that any replica answers, and the way to the leader for the rest.

use std::time::{Duration, Instant};

use tollgate_ledger::{Archive, Scope};
use tollgate_wire::{Call, Cluster, Fault, Refusal, Reply, Request};

use crate::{Caller, Haste, Replica, Session, TokenId, moves};

const HOLD_MAX_MS: u64 = 3_600_000;

impl<A: Archive> Replica<A> {
    /// Takes one frame from a client.
    pub fn handle_call(&mut self, now: Instant, session: Session, call: Call) {
        match call {
            Call::Token(token) => self.access.set_token(session, token.as_ref()),
            // A stranger could otherwise have every offer sent in a packet of its own.
            Call::Hurry(_) if !self.access.is_known(self.books(), session) => {}
            Call::Hurry(to) => self.leader.iter_mut().for_each(|leader| leader.hurry(now, to)),
            Call::Request(request, body) => {
                let caller = Caller { session, request, token: TokenId::default() };
                if let Some(result) = self.serve(now, caller, body).transpose() {
                    self.state.out.answer(caller, result);
                }
            }
        }
    }

    /// A hint that these calls are next, which makes them cheaper. See [`Books::anticipate`].
    ///
    /// [`Books::anticipate`]: tollgate_ledger::Books::anticipate
    pub fn anticipate<'a>(&self, calls: impl Iterator<Item = &'a Call> + Clone) {
        let transfers = calls.filter_map(|call| match call {
            Call::Request(_, Request::Submit { transfer, .. }) => Some(transfer),
            _ => None,
        });
        self.books().anticipate(transfers, self.archive());
    }

    /// The token that a client has last shown, if it is valid.
    pub fn valid_token(&self, session: Session) -> Option<TokenId> {
        self.access.valid_token(self.books(), session)
    }

    /// Forgets a client. What it has asked for goes on, and the answers are dropped.
    pub fn handle_session_closed(&mut self, session: Session) {
        self.access.set_token(session, None);
    }

    /// The answer, unless it is given later.
    fn serve(
        &mut self,
        now: Instant,
        caller: Caller,
        request: Request,
    ) -> Result<Option<Reply>, Refusal> {
        let for_any_replica = matches!(
            request,
            Request::Ping
                | Request::Status
                | Request::Describe
                | Request::Serves(_)
                | Request::Reconfigure(_)
                | Request::TrustDisk
                | Request::Fault(_)
        );
        // Before rights: a follower's grants may be behind, and the client must look elsewhere.
        if !for_any_replica && self.leader.is_none() {
            return Err(Refusal::NotLeader(self.leadership()));
        }
        let scope = match request {
            // Monitoring shows the last checkpoint's equation, and should not need to be admin.
            Request::Checkpoint(number) if number <= self.books().checkpoint() => Some(Scope::Read),
            _ => request.scope(),
        };
        let token = self.access.check(self.books(), caller.session, scope)?;
        let caller = Caller { token, ..caller };
        Ok(Some(match request {
            Request::Ping => Reply::Leadership(self.leadership()),
            Request::Authorize(_) => Reply::Done,
            Request::Status => Reply::Status(Box::new(self.status(now))),
            Request::Describe => Reply::Cluster(Box::new(Cluster::clone(self.cluster()))),
            // Its books may be from before the token was revoked, and it would spread what it took.
            Request::Reconfigure(_)
                if self.is_rejoining() && self.cluster().root_token().is_some() =>
            {
                return Err(Refusal::Invalid("this replica is rejoining; ask another".into()));
            }
            Request::Reconfigure(cluster) => {
                self.reconfigure(now, &cluster)?;
                self.state.out.respond(caller, Ok(Reply::Done), Haste::OnceClusterIsSaved);
                return Ok(None);
            }
            Request::Move(order) => {
                let secret = self.books().secret().expect("a leader has one");
                let next =
                    moves::plan(&order, (self.cluster(), self.node), &self.consensus, secret)?;
                return self.propose_move(caller, next);
            }
            Request::CopyAndMove(order) => {
                let next = moves::plan_copy(&order, (self.cluster(), self.node), &self.consensus)?;
                return self.propose_move(caller, next);
            }
            Request::Serves(generation)
                if self.is_rejoining()
                    || self.cluster().generation(self.node) != Some(generation) =>
            {
                return Err(Refusal::Invalid(format!(
                    "generation {generation} does not serve here"
                )));
            }
            Request::Serves(_) => Reply::Done,
            Request::TrustDisk => {
                tracing::warn!("an operator vouches for this disk");
                self.consensus.trust_disk();
                Reply::Done
            }
            Request::Fault(_) if !self.cluster().dev => {
                return Err(Refusal::Invalid("only a dev cluster takes faults".into()));
            }
            Request::Fault(fault) => {
                self.inject(now, fault);
                Reply::Done
            }
            Request::Pages { checkpoint, from } => {
                self.leader.iter_mut().for_each(|leader| leader.hold_horizon(now));
                let pages = self.checkpoints.pages(now, checkpoint, from);
                pages.ok_or(Refusal::CheckpointGone(self.books().checkpoint()))?
            }
            request => {
                if let Request::Checkpoint(number) = request {
                    let next = self.books().checkpoint().saturating_add(1);
                    self.checkpoints.note_asked(number.min(next));
                }
                let leader = self.leader.as_mut().expect("followers were turned away");
                return leader.serve(&mut self.state.at(now), caller, request).map(|()| None);
            }
        }))
    }

    /// Proposes the cluster file `next`, or answers at once if there is nothing to change.
    fn propose_move(
        &mut self,
        caller: Caller,
        next: Option<Cluster>,
    ) -> Result<Option<Reply>, Refusal> {
        let Some(next) = next else { return Ok(Some(Reply::Done)) };
        let leader = self.leader.as_mut().expect("followers were turned away");
        leader.propose_move(Some(caller), &next).map(|()| None)
    }

    fn inject(&mut self, now: Instant, fault: Fault) {
        match fault {
            Fault::HoldElections(ms) => {
                self.consensus.hold_elections(now + Duration::from_millis(ms.min(HOLD_MAX_MS)));
            }
            Fault::Heal => self.consensus.hold_elections(now),
            Fault::Isolate | Fault::SlowDisk(_) | Fault::CutOff(_) => {}
        }
        self.state.out.faults.push(fault);
    }
}
