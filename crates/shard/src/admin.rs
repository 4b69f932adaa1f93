//! Admin requests, from their proposal until they commit: opening and closing wallets, and changing
//! tokens, settings and seats.

mod closing;

use std::{collections::VecDeque, time::Instant};

use tollgate_ledger::{Asset, Books, Grant, Op, Stage, TokenHash, TokenLimits, WalletId};
use tollgate_speculation::Speculation;
use tollgate_wire::{Cluster, Refusal, Reply, Request, Settings, StoreTarget};

pub(crate) use self::closing::is_closed;
use crate::{
    Caller, Context, Haste, Session,
    budgets::{Class, Permit},
    commons::Commons,
    request::{PATIENCE, check_overrides},
    tokens::{check_grant, could_undo, describe_grant},
};

/// What a wallet that is being opened takes: in the request, the op, the log and the set of such.
const OPENING_BYTES: usize = 64;
/// How many changes may wait to be asked for again. Any more are refused.
const ASKED_MAX: usize = 1_024;
/// The record of an act is cut to this, since the books keep many in one page.
const ACT_BYTES_MAX: usize = 512;

/// The wallets that a request has asked to open, and how many of them are new.
struct Opening {
    ids: Vec<WalletId>,
    created: usize,
}

/// What a change that is [asked for twice](Admin::admit_change) is about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    Shard,
    Wallet(WalletId),
    Token(TokenHash),
}

#[derive(Default)]
pub(crate) struct Admin {
    /// One for each uncommitted `Open`, `Close`, `Grant` and `Set`, in log order, with the wallets asked
    /// for if it is an `Open`.
    requests: VecDeque<(Permit, Option<Opening>)>,
    /// One for each uncommitted `RefuseClose`, in log order.
    refused_closings: VecDeque<(Permit, WalletId, Option<Refusal>)>,
    /// When the latest closings that named an outdated count were told the new one.
    told_counts: VecDeque<(Instant, WalletId)>,
    /// What has been asked for once since the last change was proposed.
    asked: VecDeque<(Instant, (Session, Subject, Request))>,
    /// Whether a `Set` is uncommitted.
    is_setting: bool,
    /// Whether a move is uncommitted, and who asked for it. Nobody asks for that of a joiner.
    is_moving: bool,
    mover: Option<Caller>,
    /// How many records of acts are uncommitted.
    unrecorded: u32,
}

impl Admin {
    pub fn open(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        caller: Caller,
        (ids, asset): (Vec<WalletId>, Asset),
        wallets_max: u64,
    ) -> Result<(), Refusal> {
        let permit = commons.budgets.admit(caller, Class::Wallets, ids.len() * OPENING_BYTES)?;
        check_assets(cx.books, &commons.speculation, &ids, asset)?;
        commons.act_for(cx.now, caller);
        let created =
            commons.speculate(cx.now, |it, _| it.open(cx.books, ids.clone(), asset, wallets_max));
        let created = created.ok_or(Refusal::WalletLimit(wallets_max))?;
        commons.proposer.mark_urgent();
        self.begin(permit, Some(Opening { ids, created }));
        Ok(())
    }

    pub fn set(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        caller: Caller,
        changes: Vec<(String, Option<u64>)>,
        in_force: &Settings,
    ) -> Result<(), Refusal> {
        if self.is_setting || commons.pause.is_on() {
            return Err(Refusal::Undecided);
        }
        check_overrides(cx.books, in_force, &changes).map_err(Refusal::Invalid)?;
        let permit = commons.budgets.admit(caller, Class::Admin, 0)?;
        self.admit_change(cx.now, caller.session, Subject::Shard, Request::Set(changes.clone()))?;
        self.begin(permit, None);
        // Commands send an empty one only to wait for the log.
        if !changes.is_empty() {
            self.record(cx.now, commons, caller, describe_set(&changes));
        }
        commons.proposer.push_urgent(Op::Set(changes));
        self.is_setting = true;
        Ok(())
    }

    pub fn finish_set(&mut self, cx: &mut Context) {
        self.is_setting = false;
        self.finish(cx);
    }

    /// Attaches an object store, or detaches it.
    pub fn attach(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        caller: Caller,
        target: Option<Box<StoreTarget>>,
    ) -> Result<(), Refusal> {
        let permit = commons.budgets.admit(caller, Class::Admin, 0)?;
        self.admit_change(cx.now, caller.session, Subject::Shard, Request::Store(target.clone()))?;
        self.begin(permit, None);
        let what = target.as_ref().map(|it| format!("attach the store {}", it.url));
        self.record(cx.now, commons, caller, what.unwrap_or_else(|| "detach the store".into()));
        commons.proposer.push_urgent(Op::Store(StoreTarget::to_stored(target.as_deref())));
        Ok(())
    }

    pub fn upgrade(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        caller: Caller,
        stage: Stage,
    ) -> Result<(), Refusal> {
        self.begin(commons.budgets.admit(caller, Class::Admin, 0)?, None);
        self.record(cx.now, commons, caller, describe_upgrade(stage));
        commons.proposer.push_urgent(Op::Upgrade(stage));
        Ok(())
    }

    pub fn grant(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        caller: Caller,
        (grant, limits): (Grant, Option<TokenLimits>),
        root: TokenHash,
    ) -> Result<(), Refusal> {
        let grant = check_grant(cx.books, grant, limits.as_ref(), root)?;
        let permit = commons.budgets.admit(caller, Class::Admin, 0)?;
        let change =
            Request::GrantWithin((grant.clone(), limits.clone().unwrap_or_default()).into());
        if could_undo(cx.books, &grant, root) {
            self.admit_change(cx.now, caller.session, Subject::Token(grant.token), change)?;
        } else {
            self.forget_askings_about(Subject::Token(grant.token));
        }
        self.begin(permit, None);
        self.record(cx.now, commons, caller, describe_grant(&grant));
        commons
            .tokens
            .grant(cx, caller, grant, limits, root)
            .for_each(|op| commons.proposer.push_urgent(op));
        Ok(())
    }

    /// Follows a request whose op has just been proposed, and which is `opening` those wallets.
    fn begin(&mut self, permit: Permit, opening: Option<Opening>) {
        self.requests.push_back((permit, opening));
    }

    /// Answers the oldest of them, whose op has committed.
    pub fn finish(&mut self, cx: &mut Context) {
        let (permit, opening) = self.requests.pop_front().expect("it was asked for");
        let reply = opening.map_or(Reply::Done, |Opening { ids: mut closed, created }| {
            closed.retain(|&id| cx.books.wallet(id).is_some_and(|wallet| wallet.closed));
            Reply::Opened { closed, created }
        });
        cx.answer(permit.caller, Ok(reply));
    }

    /// Keeps a change of settings, of joiner, of a token or of a freeze that was held up from undoing a later one,
    /// and a closing from landing after its resend has been refused.
    ///
    /// A client sends a request again if its first sending goes unanswered, and that sending may still
    /// arrive, long after the command has ended. So a change must be asked for twice on one connection,
    /// in one term, with no other change in between. The first time, the client is told to ask again,
    /// which it does only if it still waits for that sending. Each wallet and each token counts by itself.
    pub fn admit_change(
        &mut self,
        now: Instant,
        session: Session,
        subject: Subject,
        change: Request,
    ) -> Result<(), Refusal> {
        let request = (session, subject, change);
        if self.asked.iter().any(|(_, asked)| *asked == request) {
            self.forget_askings_about(subject);
            return Ok(());
        }
        if self.asked.len() == ASKED_MAX {
            // Forgetting one whose caller is still about to ask again would let a burst starve itself.
            self.asked.pop_front_if(|(at, _)| *at + PATIENCE <= now).ok_or(Refusal::Overloaded)?;
        }
        self.asked.push_back((now, request));
        Err(Refusal::Undecided)
    }

    /// Makes all who would change this start over.
    pub fn forget_askings_about(&mut self, subject: Subject) {
        self.asked.retain(|(_, (_, other, _))| *other != subject);
    }

    /// The op that records the cluster file `next`, in which one of this shard's seats has moved, or
    /// has a joiner.
    pub fn begin_move(&mut self, caller: Option<Caller>, next: &Cluster) -> Result<Op, Refusal> {
        if self.is_moving {
            return Err(Refusal::Invalid("another move on this shard is being committed".into()));
        }
        self.is_moving = true;
        self.mover = caller;
        Ok(Op::Move(next.to_stored()))
    }

    pub fn finish_move(&mut self, cx: &mut Context) {
        self.is_moving = false;
        if let Some(caller) = self.mover.take() {
            cx.respond(caller, Ok(Reply::Done), Haste::OnceClusterIsSaved);
        }
    }

    /// Records an act of the caller's token, ahead of the act's own op.
    pub fn record(
        &mut self,
        now: Instant,
        commons: &mut Commons,
        caller: Caller,
        mut what: String,
    ) {
        if caller.token.is_some() {
            commons.act_for(now, caller);
            what.truncate(what.floor_char_boundary(ACT_BYTES_MAX));
            self.unrecorded += 1;
            commons.proposer.push_urgent(Op::Act(what));
        }
    }

    pub fn recorded(&mut self) {
        self.unrecorded -= 1;
    }

    pub fn unrecorded(&self) -> u32 {
        self.unrecorded
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        let refused = self.refused_closings.into_iter().map(|(permit, ..)| permit);
        let permits = self.requests.into_iter().map(|(permit, _)| permit).chain(refused);
        self.mover.into_iter().chain(permits.map(|permit| permit.caller))
    }
}

fn describe_upgrade(stage: Stage) -> String {
    format!("accept version {}, with {} active", stage.accepted, stage.active)
}

fn describe_set(changes: &[(String, Option<u64>)]) -> String {
    let describe = |(name, value): &(String, Option<u64>)| match value {
        Some(value) => format!(" {name}={value}"),
        None => format!(" {name}=default"),
    };
    format!("set{}", String::from_iter(changes.iter().map(describe)))
}

/// Refuses to open wallets with one asset if any of them is open with another.
fn check_assets(
    books: &Books,
    speculation: &Speculation,
    ids: &[WalletId],
    asset: Asset,
) -> Result<(), Refusal> {
    if ids.iter().any(|&id| speculation.opening_asset(id).is_some_and(|other| other != asset)) {
        return Err(Refusal::Undecided);
    }
    if asset.is_default() && !books.has_assets() {
        return Ok(());
    }
    books.anticipating(ids).try_for_each(|id| match books.wallet(id) {
        Some(it) if it.asset != asset && !it.closed => Err(Refusal::OtherAsset(id, it.asset)),
        Some(_) | None => Ok(()),
    })
}
