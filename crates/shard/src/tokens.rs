//! Keeping a token that has been revoked, or has expired, from doing anything more.
//!
//! A token is checked when its request arrives, and that leaves two gaps. The books may be those of
//! a leader that has been replaced, so some requests are first confirmed by a read index. And the
//! token may end while a request waits, so one that has waited is checked again.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tollgate_ledger::{Books, Grant, Op, Scope, TokenHash, TokenLimits};
use tollgate_wire::{Refusal, Request, limits_flaw};

use crate::{Caller, Context, TokenId};

/// How many tokens are listed. Beyond that, revoked ones are forgotten, and so stay refused.
const GRANTS_MAX: usize = 10_000;
const GRANT_NAME_BYTES_MAX: usize = 128;
/// How long a leader remembers a revocation once it has made very many. The books remember longer.
const REVOCATION_LIFE: Duration = Duration::from_secs(60);

pub(crate) struct Tokens {
    /// Those whose revocations this leader has proposed, and when.
    revoked: HashMap<TokenId, Instant>,
    /// Requests whose read indexes have passed. The replica takes them all after each poll.
    confirmed: VecDeque<(Caller, Request)>,
    /// When the last poll was, and the shard's time then.
    clock: (Instant, u64),
}

impl Tokens {
    pub fn new(now: Instant, wall_ms: u64) -> Self {
        Self { revoked: HashMap::default(), confirmed: VecDeque::new(), clock: (now, wall_ms) }
    }

    pub fn set_clock(&mut self, now: Instant, wall_ms: u64) {
        self.clock = (now, wall_ms);
    }

    pub fn trim(&mut self, now: Instant) {
        if self.revoked.len() > GRANTS_MAX {
            self.revoked.retain(|_, at| now < *at + REVOCATION_LIFE);
        }
    }

    /// Fails if the caller's token has expired or is being revoked, so that nothing of that token
    /// follows its end in the log. The client asks again, and is then judged by the books.
    #[inline]
    pub fn check_token(&self, cx: &Context, caller: Caller) -> Result<(), Refusal> {
        let (polled_at, wall_ms) = self.clock;
        let has_passed = |end_ms| end_ms <= wall_ms + (cx.now - polled_at).as_millis() as u64;
        let has_ended = self.revoked.contains_key(&caller.token)
            || cx.books.token_expiry_ms(caller.token).is_some_and(has_passed);
        if has_ended { Err(Refusal::Undecided) } else { Ok(()) }
    }

    /// Keeps a request whose token is now known to have been valid.
    pub fn push_confirmed(&mut self, caller: Caller, request: Request) {
        self.confirmed.push_back((caller, request));
    }

    pub fn pop_confirmed(&mut self) -> Option<(Caller, Request)> {
        self.confirmed.pop_front()
    }

    /// The ops that change a token's rights.
    pub fn grant(
        &mut self,
        cx: &Context,
        caller: Caller,
        grant: Grant,
        limits: Option<TokenLimits>,
        root: TokenHash,
    ) -> impl Iterator<Item = Op> + use<> {
        // On a cluster without tokens, all callers have the default ID.
        if grant.scopes.is_empty() && caller.token != TokenId::default() {
            self.revoked.insert(TokenId::of(&grant.token), cx.now);
        }
        let trim =
            needs_room(cx.books, &grant).then_some(Op::TrimGrants(GRANTS_MAX as u32 - 1, root));
        let has_all_rights = grant.token == root && !cx.books.grants().contains_key(&root);
        let kept = (grant.scopes.is_empty() && !has_all_rights)
            .then(|| cx.books.limits_when_revoked(&grant.token));
        let limit = kept.flatten().or(limits).map(|limits| Op::Limit(grant.token, limits.into()));
        trim.into_iter().chain(limit).chain([Op::Grant(grant.into())])
    }
}

/// The grant as it may be logged. A revocation always has room.
pub(crate) fn check_grant(
    books: &Books,
    mut grant: Grant,
    limits: Option<&TokenLimits>,
    root: TokenHash,
) -> Result<Grant, Refusal> {
    if grant.name.len() > GRANT_NAME_BYTES_MAX || grant.scopes.len() > Scope::ALL.len() {
        return Err(Refusal::Invalid("too many scopes, or too long a name".into()));
    }
    let valid_count = || books.grants().values().filter(|it| !it.scopes.is_empty()).count();
    if needs_room(books, &grant) && !grant.scopes.is_empty() && valid_count() >= GRANTS_MAX {
        return Err(Refusal::Invalid(format!("there are {GRANTS_MAX} tokens; revoke one first")));
    }
    if limits.is_some() && grant.token == root {
        return Err(Refusal::Invalid("the root token cannot have limits".into()));
    }
    if let Some(flaw) = limits.and_then(|limits| limits_flaw(limits, &grant.scopes)) {
        return Err(Refusal::Invalid(flaw.into()));
    }
    let id = TokenId::of(&grant.token);
    let is_id_taken = !id.is_some() || id == TokenId::of(&root) || books.grant_of(id).is_some();
    if let Some(known) = books.grants().get(&grant.token) {
        // A token keeps its name, or its thief could have a decoy revoked in its place.
        grant.name.clone_from(&known.name);
    } else if is_id_taken && grant.token != root && !grant.scopes.is_empty() {
        // Its requests would be attributed to the other.
        return Err(Refusal::Invalid("another token has the same ID".into()));
    }
    Ok(grant)
}

pub(crate) fn describe_grant(Grant { token, name, scopes }: &Grant) -> String {
    let (id, scopes) = (TokenId::of(token), Vec::from_iter(scopes.iter().map(|it| it.name())));
    if scopes.is_empty() {
        format!("revoke token {id} {name}")
    } else {
        format!("grant {} to token {id} {name}", scopes.join(","))
    }
}

/// Whether a grant would undo a later one, or a revocation that has been forgotten, if it were late.
pub(crate) fn could_undo(books: &Books, grant: &Grant, root: TokenHash) -> bool {
    // A list that has been trimmed is never shorter than this again.
    let may_forget = books.grants().len() >= GRANTS_MAX - 1;
    let is_known = grant.token == root || books.grants().contains_key(&grant.token);
    !grant.scopes.is_empty() && (may_forget || is_known)
}

fn needs_room(books: &Books, grant: &Grant) -> bool {
    books.grants().len() >= GRANTS_MAX && !books.grants().contains_key(&grant.token)
}
