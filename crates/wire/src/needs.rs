//! The one description of each request: who may ask it, and how it is let in.
//!
//! Servers, replicas and clients read it from [`Request::needs`], and classify no request themselves.

use std::slice::from_ref;

use tollgate_ledger::{Kind, Scope, Transfer, TransferId, Version};

use crate::{Member, Reach, Request};

/// What a request needs in order to be served.
#[derive(Clone, Debug)]
pub struct Needs<'a> {
    /// The scope that its token must have, if it takes a token.
    pub scope: Option<Scope>,
    /// Another that it must have as well, for a group of which only some members are forced.
    pub second_scope: Option<Scope>,
    /// Every wallet that it touches, which a token that is tied to wallets must cover.
    pub reach: Reach<'a>,
    /// Who serves it, and what it waits for first.
    pub gate: Gate<'a>,
    /// The version that the shard's books must have. An older shard refuses it as invalid.
    pub version: Version,
    /// Whether it could undo a later request if it were held up on its way. A leader first refuses
    /// such a change as `Undecided`, and takes it when it comes again on the same connection.
    pub is_asked_twice: bool,
    /// The work of taking it, where a payment's is 1. With none, it takes its client's whole turn.
    pub work: Option<usize>,
    /// Whether an overloaded server may refuse it. Tickets, pings and an operator's requests get through.
    pub is_sheddable: bool,
}

/// Who serves a request, and how they know that its token had not been revoked.
///
/// A replica's books lack a revocation if it is cut off, or was paused or wiped. A read index shows
/// that it still led when the request came, and so knew of every revocation that had succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gate<'a> {
    /// Any replica, at once. The request must show no balance and no secret.
    AnyReplica,
    /// Any replica on a cluster without tokens, and otherwise as [`Confirmed`](Self::Confirmed).
    AnyReplicaOrConfirmed(Budget<'a>),
    /// The leader, at once. It acts through the log, to which a replaced leader can add nothing.
    Log,
    /// The leader, at once if it has its lease, and otherwise as [`Confirmed`](Self::Confirmed).
    Lease(Budget<'a>),
    /// The leader, after a read index if the cluster has tokens.
    Confirmed(Budget<'a>),
    /// The leader, whose handler waits for a read index on every cluster.
    ReadIndex(Budget<'a>),
}

/// The memory that a request draws on while it waits for a read index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Budget<'a> {
    /// That of a read of one wallet, with so many bytes of the request's own.
    Small(usize),
    /// A read of so many wallets.
    Balances(usize),
    /// A page of up to so many of a wallet's events or holds.
    History(u16),
    /// A page of the feed.
    Feed,
    /// A lookup without a ticket.
    Lookup,
    /// A ticket, whose transfer has so many bytes of details.
    Ticket(usize),
    /// A payment, and the fundings that it names.
    Payment(&'a Transfer, &'a [TransferId]),
    /// The members of a group.
    Group(&'a [Member]),
    /// A change to wallets.
    Wallets,
    /// A checkpoint, or a list that covers the whole shard.
    Audit,
    /// An operator's change.
    Admin,
    /// A cluster file.
    ClusterFile,
}

impl Request {
    /// Describes this request. It is inlined so that each caller computes only the part that it reads.
    #[inline(always)]
    pub fn needs(&self) -> Needs<'_> {
        use Gate::{AnyReplica, AnyReplicaOrConfirmed, Confirmed, Lease, Log, ReadIndex};
        let read = |reach, gate| Needs::new(Some(Scope::Read), reach, gate);
        let change =
            |wallets, gate| Needs::new(Some(Scope::Transfer), Reach::change(wallets), gate);
        let admin = |gate| Needs::new(Some(Scope::Admin), Reach::Everything, gate);
        let public = || Needs::new(None, Reach::Nothing, AnyReplica);
        match self {
            Self::Submit { transfer, after, .. } => Needs::to_submit(transfer, after),
            Self::Group(members) => Needs::to_group(members),
            Self::Cancel(transfer) => {
                let budget = Budget::Small(transfer.details.heap_bytes());
                Needs::to_make(transfer, Confirmed(budget)).light()
            }
            // A ticket can have its transfer reverted. A genuine one is its own authority, since
            // whoever may pay must be able to follow up.
            Self::Lookup { id, ticket: Some(ticket), .. } => {
                let budget = Budget::Ticket(ticket.transfer.details.heap_bytes());
                let scope =
                    if ticket.transfer.is_forced() { Scope::Force } else { Scope::Transfer };
                let needs = change(from_ref(&id.wallet), Lease(budget)).light();
                Needs { scope: Some(scope), version: ticket.transfer.version(), ..needs }
            }
            Self::Lookup { id, ticket: None, .. } => {
                read(Reach::read(from_ref(&id.wallet)), Confirmed(Budget::Lookup)).traffic()
            }
            Self::Void(id) => change(from_ref(&id.wallet), ReadIndex(Budget::Wallets)),
            Self::Open(wallets) | Self::OpenAs(wallets, _) => {
                change(wallets, Log).batch(wallets.len())
            }
            Self::Close(wallet) | Self::CloseAfter(wallet, _) => {
                change(from_ref(wallet), ReadIndex(Budget::Wallets)).light().asked_twice()
            }
            Self::Freeze(wallet, _) => {
                let reach = Reach::change(from_ref(wallet));
                Needs::new(Some(Scope::Freeze), reach, ReadIndex(Budget::Wallets))
            }
            Self::Bound(wallet, ..) => {
                let (reach, gate) = (Reach::change(from_ref(wallet)), ReadIndex(Budget::Wallets));
                Needs::new(Some(Scope::Admin), reach, gate)
            }
            Self::Run(request) => {
                let (scope, reach) = request.rights();
                let gate = ReadIndex(Budget::Small(request.bytes()));
                Needs::new(Some(scope), reach, gate)
            }
            Self::Balances(wallets) => {
                let gate = ReadIndex(Budget::Balances(wallets.len()));
                read(Reach::read(wallets), gate).traffic().batch(wallets.len())
            }
            Self::History { wallet, limit, .. }
            | Self::Holds { wallet, limit, .. }
            | Self::RecentHistory { wallet, limit, .. } => {
                read(Reach::read(from_ref(wallet)), ReadIndex(Budget::History(*limit))).traffic()
            }
            Self::Statement(query) | Self::Search(query, _) => {
                let gate = ReadIndex(Budget::History(query.limit));
                read(Reach::read(from_ref(&query.wallet)), gate).traffic()
            }
            Self::Feed { wallet: Some(wallet), .. } => {
                read(Reach::read(from_ref(wallet)), Confirmed(Budget::Feed)).light()
            }
            Self::Feed { wallet: None, .. } => {
                read(Reach::ReadAll, Confirmed(Budget::Feed)).light()
            }
            Self::Lots | Self::Wallets(_) | Self::Span(_) | Self::CutFrom { .. } => {
                read(Reach::ReadAll, ReadIndex(Budget::Audit))
            }
            Self::Checkpoint(_) => {
                Needs::new(Some(Scope::Audit), Reach::ReadAll, Confirmed(Budget::Audit))
            }
            Self::Recover(outcomes) => {
                let versions = outcomes.iter().map(|(it, _)| it.version());
                Needs { version: versions.max().unwrap_or(0), ..admin(Log) }
            }
            Self::Reshard(_) => {
                let gate = Confirmed(Budget::ClusterFile);
                admin(gate).asked_twice()
            }
            Self::Store(Some(target)) if target.id.is_some() => {
                Needs { version: tollgate_ledger::VERSION_20, ..admin(Log).asked_twice() }
            }
            Self::Store(_) => admin(Log).asked_twice(),
            Self::Pages { .. } => admin(Confirmed(Budget::Audit)),
            Self::Keep { .. } => admin(Confirmed(Budget::Small(0))),
            Self::Grants | Self::TokenLimits | Self::AdminActs => admin(ReadIndex(Budget::Audit)),
            // A revocation does no harm if it comes late.
            Self::Grant(grant) if grant.scopes.is_empty() => admin(Log),
            Self::Grant(_) | Self::GrantWithin(_) => admin(Log).asked_twice(),
            Self::Set(_) | Self::CopyAndMove(_) => admin(Log).asked_twice(),
            Self::Move(_) | Self::Upgrade(_) => admin(Log),
            Self::HandOver(_) => admin(Confirmed(Budget::Admin)),
            Self::Reconfigure(_) => admin(AnyReplicaOrConfirmed(Budget::ClusterFile)),
            Self::Authorize(scope) => {
                Needs::new(Some(*scope), Reach::Nothing, Confirmed(Budget::Small(0))).light()
            }
            // These two are for a replica that has no leader. Only a dev cluster takes faults.
            Self::Fault(_) => admin(AnyReplica),
            Self::Status => read(Reach::Nothing, AnyReplica),
            Self::Ping => public().light(),
            Self::Describe | Self::Serves(..) | Self::Ready => public(),
        }
    }

    /// Whether a leader takes it only when it [comes again](Needs::is_asked_twice).
    pub fn is_asked_twice(&self) -> bool {
        self.needs().is_asked_twice
    }
}

impl<'a> Needs<'a> {
    #[inline]
    fn new(scope: Option<Scope>, reach: Reach<'a>, gate: Gate<'a>) -> Self {
        Self {
            scope,
            second_scope: None,
            reach,
            gate,
            version: 0,
            is_asked_twice: false,
            work: None,
            is_sheddable: false,
        }
    }

    /// What a [`Request::Submit`] needs. Whether a payment is refused or made to wait shows if the balance
    /// covers it. An instant payment cannot afford a read index, so the lease stands in for one.
    #[inline]
    pub fn to_submit(transfer: &'a Transfer, after: &'a [TransferId]) -> Self {
        Self::to_make(transfer, Gate::Lease(Budget::Payment(transfer, after))).traffic()
    }

    /// A group's token must be allowed every member, as if that were sent alone. Members are payments and holds.
    #[inline(never)]
    fn to_group(members: &'a [Member]) -> Self {
        let payers = members.iter().map(|it| it.transfer.id.wallet);
        let (reach, gate) = (Reach::Change(payers.collect()), Gate::Lease(Budget::Group(members)));
        let forced = members.iter().filter(|it| it.transfer.is_forced()).count();
        let scope = if forced > 0 { Scope::Force } else { Scope::Transfer };
        Self {
            second_scope: (1..members.len()).contains(&forced).then_some(Scope::Transfer),
            work: Some(members.len().max(1)),
            ..Self::new(Some(scope), reach, gate).traffic()
        }
    }

    /// Each kind of transfer names its scope, and all the wallets that it takes money from or issues to.
    #[inline]
    fn to_make(transfer: &'a Transfer, gate: Gate<'a>) -> Self {
        let owner = from_ref(&transfer.id.wallet);
        let (scope, wallets) = match transfer.kind {
            _ if transfer.is_forced() => (Scope::Force, owner),
            Kind::Payment(_) | Kind::Split | Kind::Hold { .. } => (Scope::Transfer, owner),
            Kind::Issue => (Scope::Issue, owner),
            Kind::Redemption => (Scope::Redeem, owner),
        };
        let reach = match transfer.run() {
            Some(run) => Reach::ChangeForRun(&transfer.id.wallet, run.owner),
            None => Reach::change(wallets),
        };
        Self { version: transfer.version(), ..Self::new(Some(scope), reach, gate) }
    }

    /// It costs no more to take than a payment.
    #[inline]
    fn light(self) -> Self {
        Self { work: Some(1), ..self }
    }

    /// It is light, and is shed in an overload.
    #[inline]
    fn traffic(self) -> Self {
        Self { is_sheddable: true, ..self.light() }
    }

    /// Its work grows with so many items.
    #[inline]
    fn batch(self, items: usize) -> Self {
        Self { work: Some(1 + items / 8), ..self }
    }

    #[inline]
    fn asked_twice(self) -> Self {
        Self { is_asked_twice: true, ..self }
    }
}

impl<'a> Gate<'a> {
    /// The budget of a request that can have to wait for a read index.
    pub fn budget(self) -> Option<Budget<'a>> {
        match self {
            Self::AnyReplica | Self::Log => None,
            Self::AnyReplicaOrConfirmed(budget)
            | Self::Lease(budget)
            | Self::Confirmed(budget)
            | Self::ReadIndex(budget) => Some(budget),
        }
    }
}
