//! Checking each request against its token.

use std::time::Instant;

use foldhash::HashMap;
use tollgate_ledger::{Books, Scope, TokenHash, TokenLimits};
use tollgate_wire::{Recipient, Refusal, Request, Token};

use crate::{Session, TokenId};

/// Which token each session has shown. Rights are looked up anew for every request, so a
/// revocation takes effect as soon as it is applied.
pub(crate) struct Access {
    /// None on a cluster without tokens.
    root: Option<TokenHash>,
    tokens: HashMap<Session, TokenHash>,
    /// The shard's time at the last poll, and when that was.
    clock: Option<(Instant, u64)>,
}

impl Access {
    pub fn new(root: Option<TokenHash>) -> Self {
        Self { root, tokens: HashMap::default(), clock: None }
    }

    pub fn set_clock(&mut self, now: Instant, wall_ms: u64) {
        self.clock = Some((now, wall_ms));
    }

    /// The shard's time, once the clock has been set.
    pub fn time_ms(&self, now: Instant) -> Option<u64> {
        let passed_ms = |at| now.saturating_duration_since(at).as_millis() as u64;
        self.clock.map(|(at, wall_ms)| wall_ms.saturating_add(passed_ms(at)))
    }

    /// Moves the clock on to a call that comes between two polls.
    pub fn advance_clock(&mut self, now: Instant) {
        if let Some((at, wall_ms)) = self.clock
            && let passed_ms @ 1.. = (now - at).as_millis() as u64
        {
            self.set_clock(now, wall_ms.saturating_add(passed_ms));
        }
    }

    /// What narrows the session's token, if anything does.
    pub fn limits<'a>(&self, books: &'a Books, session: Session) -> Option<&'a TokenLimits> {
        self.root.and_then(|_| books.token_limits().get(self.tokens.get(&session)?))
    }

    fn has_expired(&self, books: &Books, token: &TokenHash, later_ms: u64) -> bool {
        let end_ms = books.token_limits().get(token).and_then(|limits| limits.expires_at_ms);
        let now_ms = self.clock.map_or(books.clock_ms(), |(_, ms)| ms);
        end_ms.is_some_and(|end_ms| end_ms <= now_ms.saturating_add(later_ms))
    }

    /// Whether the session's token has expired if it is really `doubt_ms` later.
    pub fn may_have_expired(&self, books: &Books, session: Session, doubt_ms: u64) -> bool {
        doubt_ms > 0
            && self.tokens.get(&session).is_some_and(|it| self.has_expired(books, it, doubt_ms))
    }

    pub fn has_tokens(&self) -> bool {
        self.root.is_some()
    }

    pub fn set_token(&mut self, session: Session, token: Option<&Token>) {
        match token {
            Some(token) => self.tokens.insert(session, token.hash()),
            None => self.tokens.remove(&session),
        };
    }

    /// Whether the session's token has any rights at all.
    pub fn is_known(&self, books: &Books, session: Session) -> bool {
        self.check(books, session, Some(Scope::Transfer)) != Err(Refusal::Unauthenticated)
    }

    pub fn has_shown_token(&self, session: Session) -> bool {
        self.tokens.contains_key(&session)
    }

    /// Whether the books list the session's token, even as expired or revoked.
    pub fn is_listed(&self, books: &Books, session: Session) -> bool {
        self.tokens.get(&session).is_some_and(|token| books.grants().contains_key(token))
    }

    /// Whose tickets the session's token, which has no rights any more, may show in this lookup. Those are
    /// its own, even if the books have forgotten it. If a ticket does not say, its last rights decide.
    pub fn may_show(
        &self,
        books: &Books,
        session: Session,
        lookup: &Request,
    ) -> impl FnOnce(Recipient) -> bool + use<> {
        let token = self.tokens.get(&session);
        let (id, grant) = (token.map(TokenId::of), token.and_then(|it| books.grants().get(it)));
        let was_allowed = grant
            .is_some_and(|it| it.scopes.is_empty() || it.scopes.contains(&Scope::Transfer))
            && self.limits(books, session).is_none_or(|it| lookup.needs().reach.check(it).is_ok());
        move |recipient| match recipient {
            Recipient::Unrecorded => was_allowed,
            Recipient::Token(named) => named.is_some() && id == Some(named),
        }
    }

    /// The session's token, if the cluster has tokens and that one has any rights.
    pub fn valid_token(&self, books: &Books, session: Session) -> Option<TokenId> {
        let token = self.tokens.get(&session).filter(|_| self.root.is_some())?;
        self.is_known(books, session).then(|| TokenId::of(token))
    }

    /// Gives the token that lets a session make a request with this need.
    pub fn check(
        &self,
        books: &Books,
        session: Session,
        need: Option<Scope>,
    ) -> Result<TokenId, Refusal> {
        let (Some(root), Some(need)) = (&self.root, need) else { return Ok(TokenId::default()) };
        let token = self.tokens.get(&session).ok_or(Refusal::Unauthenticated)?;
        let scopes = match books.grants().get(token) {
            Some(_) if self.has_expired(books, token, 0) => &[],
            Some(grant) => grant.scopes.as_slice(),
            None if token == root => &Scope::ROOT,
            None => &[],
        };
        match scopes {
            [] => Err(Refusal::Unauthenticated),
            _ if scopes.iter().any(|it| it.includes(need)) => Ok(TokenId::of(token)),
            _ => Err(Refusal::Forbidden(need)),
        }
    }
}
