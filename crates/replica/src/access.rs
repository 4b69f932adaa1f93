//! Checking each request against its token.

use foldhash::HashMap;
use tollgate_ledger::{Books, Scope, TokenHash};
use tollgate_wire::{Refusal, Token};

use crate::{Session, TokenId};

/// Which token each session has shown. Rights are looked up anew for every request, so a
/// revocation takes effect as soon as it is applied.
pub(crate) struct Access {
    /// None on a cluster without tokens.
    root: Option<TokenHash>,
    tokens: HashMap<Session, TokenHash>,
}

impl Access {
    pub fn new(root: Option<TokenHash>) -> Self {
        Self { root, tokens: HashMap::default() }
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
            Some(grant) => grant.scopes.as_slice(),
            None if token == root => &Scope::ALL,
            None => &[],
        };
        match scopes {
            [] => Err(Refusal::Unauthenticated),
            _ if scopes.contains(&need) => Ok(TokenId::of(token)),
            // An audit or a move has to look at what it works on.
            _ if need == Scope::Read && scopes.contains(&Scope::Admin) => Ok(TokenId::of(token)),
            _ => Err(Refusal::Forbidden(need)),
        }
    }
}
