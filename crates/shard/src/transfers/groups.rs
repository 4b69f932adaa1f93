//! A group's way through a leader. It takes all its members' IDs at once, and gives them up at once.
//!
//! While it waits, each member has a place in its payer's line, so that no payer's payments change their order.
//! One member is what it waits for, and asks for roll calls and gives up as a lone transfer would. The others
//! only keep their places.
//!
//! Its sender gets one reply, when the decision has committed. Until then a resend is told to ask again.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use tollgate_ledger::{
    Cap, Families, Reason, Status, Tier, Transfer, TransferId, rules::reason_if_short,
};
use tollgate_speculation::{self as speculation, Hindrance, Mode};
use tollgate_wire::{Answer, Member, Refusal, Reply};

use super::{Transfers, Vetted};
use crate::{
    Caller, Context,
    admission::{Decision, Delay},
    commons::Commons,
    inflight::known_status,
    peer::Peers,
    request::check_wallets,
    watcher::{Inquiry, Interest, Stopwatch, Submission, Watcher, full_answer},
};

#[derive(Default)]
pub(super) struct Groups {
    /// By the ID of their first member.
    waiting: HashMap<TransferId, Group>,
    /// Those whose decision has been proposed, in the order of the log, each with the last ID that it decides.
    proposed: VecDeque<(TransferId, Group)>,
}

struct Group {
    members: Vec<Submission>,
    families: Families,
    /// What was last seen to be reserved ahead of each member. That can only have shrunk since.
    reserved: Vec<Option<Mode>>,
    /// The member that it was last found to wait for.
    awaited: Option<usize>,
    /// Whether a resend has named a funding that nobody has asked about.
    has_more_fundings: bool,
}

/// The decision on a group, or the member that it waits for.
type Tried = Result<Decision, (usize, Delay)>;

impl Groups {
    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.proposed.into_iter().map(|(_, group)| group.caller())
    }

    pub fn trim(&mut self) {
        self.waiting.shrink_to(2 * self.waiting.len());
        self.proposed.shrink_to(2 * self.proposed.len());
    }
}

impl Group {
    fn new(cx: &Context, caller: Caller, members: Vec<Member>, families: Families) -> Self {
        let transfers = Vec::from_iter(Member::joined(&members));
        // Any member may turn out to be the one that lacks the money, so each awaits all that the group names.
        let mut fundings = BTreeSet::from_iter(members.iter().flat_map(|it| it.after.clone()));
        transfers.iter().for_each(|it| _ = fundings.remove(&it.id));
        let submit = |(member, transfer): (Member, &Transfer)| {
            let Member { tier, handling, .. } = member;
            let tier = Submission::tier(transfer, tier);
            let mut sender = Watcher::new(cx.now, caller, tier.max(Tier::Fast), Interest::Sender);
            sender.downgraded = (tier == Tier::Instant).then_some(Cap::Group);
            let after = fundings.iter().cloned().collect();
            Submission { transfer: transfer.clone(), handling, after, sender }
        };
        let members = Vec::from_iter(members.into_iter().zip(&transfers).map(submit));
        Self { members, families, reserved: Vec::new(), awaited: None, has_more_fundings: false }
    }

    fn caller(&self) -> Caller {
        self.members[0].sender.caller
    }

    fn transfers(&self) -> impl Iterator<Item = &Transfer> + Clone {
        self.members.iter().map(|it| &it.transfer)
    }

    fn id(&self) -> &TransferId {
        &self.members[0].transfer.id
    }

    /// The reply once the books have decided it. Only its first sender hears a status that may have changed
    /// under a later leader. Anybody else asks about such a member, as about any transfer.
    fn reply(&self, cx: &Context, peers: &Peers, is_first_sender: bool) -> Reply {
        let answer = |member: &Transfer| {
            let (transfer, _, parts) = cx.books.outcome(&member.id, cx.archive)?;
            let known = parts.iter().map(|part| known_status(peers, part).ok());
            let news = Answer::of_parts(known.collect::<Option<Vec<_>>>()?);
            let is_final = news.status.is_terminal() && cx.books.hold(&member.id).is_none();
            (is_first_sender || is_final).then(|| full_answer(cx, &transfer, news))
        };
        Reply::Group(self.transfers().map(answer).collect())
    }
}

/// What the books say of a group's IDs.
enum Standing {
    /// These members were cancelled ahead of their group, and no other has been decided.
    Undecided(Vec<usize>),
    Decided,
}

impl Transfers {
    /// A group whose IDs are all new is admitted. No other can pay anything.
    pub fn submit_group(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        caller: Caller,
        members: Vec<Member>,
        families: Families,
    ) -> Result<(), Refusal> {
        check_group(cx, &members, families)?;
        let group = Group::new(cx, caller, members, families);
        let Standing::Undecided(cancelled) = self.standing(cx, &group)? else {
            cx.answer(caller, Ok(group.reply(cx, &commons.peers, false)));
            return Ok(());
        };
        let new = || group.transfers().enumerate().filter(|(at, _)| !cancelled.contains(at));
        if new().any(|(_, it)| self.inflight.contains(&it.id)) {
            self.note_resend(&group);
            commons.proposer.mark_urgent();
            return Err(Refusal::Undecided);
        }
        self.check_load(cx, commons).inspect_err(|_| {
            new().for_each(|(at, _)| self.put_off(cx, commons, &group.members[at]))
        })?;
        match cancelled.first() {
            Some(_) if cx.books.is_recovering() => {
                return Err(Refusal::Recovering(Reason::Cancelled));
            }
            Some(&culprit) => {
                reject(cx, commons, &group, (culprit, Reason::Cancelled), &cancelled);
                self.conclude_group(cx, commons, group, Decision::Rejected, &cancelled);
            }
            None => self.admit_group(cx, commons, group),
        }
        Ok(())
    }

    fn standing(&self, cx: &Context, group: &Group) -> Result<Standing, Refusal> {
        let (mut cancelled, mut decided, mut is_paid) = (Vec::new(), 0, false);
        for (index, member) in group.transfers().enumerate() {
            let known = cx.books.knows(&member.id, cx.archive);
            match known.then(|| cx.books.outcome(&member.id, cx.archive)).flatten() {
                None => self.key_rules().check_new(cx.books, cx.archive, &member.id)?,
                Some((taken, status, _)) if member.was_cancelled_alone(&taken, &status) => {
                    cancelled.push(index);
                }
                Some((taken, status, _)) if member.repeats(&taken) => {
                    decided += 1;
                    is_paid |= !matches!(status, Status::Rejected(_));
                }
                Some(_) if planted::bug("group-adopts-lone-member") => decided += 1,
                Some(_) => return Err(Refusal::Conflict),
            }
        }
        let ended = if is_paid { decided } else { decided + cancelled.len() };
        match decided {
            _ if ended == group.members.len() => Ok(Standing::Decided),
            0 => Ok(Standing::Undecided(cancelled)),
            // Another group began with the same members.
            _ => Err(Refusal::Conflict),
        }
    }

    fn note_resend(&mut self, resend: &Group) {
        if let Some(first) = self.groups.waiting.get_mut(resend.id()) {
            let (old, new) = (&first.members[0].after, &resend.members[0].after);
            first.has_more_fundings |= new.iter().any(|id| !old.contains(id));
        }
    }

    /// Decides a new group, refuses it, or makes it wait.
    fn admit_group(&mut self, cx: &mut Context, commons: &mut Commons, mut group: Group) {
        let kept = group.transfers().enumerate().find_map(|(index, member)| {
            self.admission.kept_delay(member).map(|delay| (index, delay))
        });
        // A line's total would count the group's own kept places, so a review must find what is ahead of them.
        let reserved = |it| kept.is_none().then(|| self.admission.reserved_against(it));
        group.reserved = group.transfers().map(reserved).collect();
        let tried = match kept {
            Some(delay) => Err(delay),
            None if group.members.iter().any(|it| self.admission.follows_overflow(it)) => {
                Ok(Decision::Refused(Refusal::Overloaded))
            }
            None if group.transfers().any(|it| self.admission.follows_void(cx.now, it)) => {
                Ok(Decision::Refused(Refusal::FundsReserved))
            }
            None => self.decide_group(cx, commons, &group),
        };
        let (awaited, delay) = match tried {
            Ok(decision) => return self.conclude_group(cx, commons, group, decision, &[]),
            Err(delay) => delay,
        };
        // The member that is waited for pays for all the places, or overdrafts could crowd out a house wallet.
        let (class, _) = delay.needs(&group.members[awaited]);
        let (caller, wallet) = (group.caller(), group.members[awaited].transfer.id.wallet);
        let permit = |it| commons.budgets.admit_payment(caller, wallet, class, delay.needs(it).1);
        let permits = match group.members.iter().map(permit).collect::<Result<Vec<_>, _>>() {
            Ok(permits) => permits,
            Err(refusal) => {
                if class.may_be_funded() {
                    group.members.iter().for_each(|it| self.admission.note_overflow(it));
                }
                return self.conclude_group(cx, commons, group, Decision::Refused(refusal), &[]);
            }
        };
        for (member, permit) in group.members.iter().zip(permits) {
            self.inflight.open(member.transfer.id.clone(), None);
            self.admission.join(cx.now, member.copy_for_line(), permit);
        }
        group.awaited = kept.is_none().then_some(awaited);
        self.groups.waiting.insert(group.id().clone(), group);
    }

    fn decide_group(&mut self, cx: &mut Context, commons: &mut Commons, group: &Group) -> Tried {
        let (mut members, mut delay) = (Vec::with_capacity(group.members.len()), None);
        let mut failure = None;
        for (index, (submission, reserved)) in group.members.iter().zip(&group.reserved).enumerate()
        {
            let Submission { transfer, sender, handling, .. } = submission;
            let refund = match self.vet(cx, commons, submission) {
                Vetted::Pass(tally) => tally.map(|it| (it, self.refunds.voucher(transfer))),
                Vetted::Refuse(refusal) => return Ok(Decision::Refused(refusal)),
                Vetted::Reject(reason) => {
                    failure = Some((index, reason));
                    break;
                }
                // The others are vetted too, so that their questions leave together.
                Vetted::Wait(it) => {
                    delay.get_or_insert((index, it));
                    continue;
                }
            };
            let reserved = reserved.filter(|_| !planted::bug("group-jumps-the-line"));
            let mode = self.admission.member_mode(
                cx.books,
                &commons.speculation,
                transfer,
                reserved.unwrap_or_default(),
            );
            let (by, is_impatient) = (sender.caller.token, !handling.wait_for_funds);
            let mode = Mode { by, is_impatient, downgraded: sender.downgraded, ..mode };
            members.push(speculation::Member { transfer, mode, refund });
        }
        let failure = match (failure, delay) {
            (Some(failure), _) => failure,
            (None, Some(delay)) => return Err(delay),
            (None, None) => match commons.speculate(cx.now, |speculation, peers| {
                speculation.submit_group(cx.now, cx.books, peers, &members, group.families)
            }) {
                Ok(()) => {
                    for speculation::Member { transfer, refund, .. } in members {
                        refund.inspect(|&(tally, _)| self.refunds.accept(transfer, tally));
                    }
                    return Ok(Decision::Posted);
                }
                Err((index, Hindrance::Rejected(reason))) => (index, reason),
                Err((index, Hindrance::Blocked(obstacle))) => {
                    let member = &group.members[index].transfer;
                    let waited = Decision::blocked(cx, &commons.peers, member, obstacle);
                    return waited.map_err(|delay| (index, delay));
                }
            },
        };
        Ok(reject_unless_recovering(cx, commons, group, failure))
    }

    /// Tries the group of a member whose place is being visited. A delay is that member's own.
    pub(super) fn review_member(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        member: &Transfer,
    ) -> Result<Decision, Delay> {
        let place = member.membership().expect("it is a member");
        let mut group = self.groups.waiting.remove(&place.group).expect("its members wait");
        let (index, payer) = (usize::from(place.index), member.id.wallet);
        let is_payers_first = group.transfers().take(index).all(|it| it.id.wallet != payer);
        if is_payers_first {
            let places = group.members.iter().map(|it| &it.transfer).zip(&mut group.reserved);
            for (fellow, reserved) in places.filter(|(it, _)| it.id.wallet == payer) {
                *reserved = Some(self.admission.reserved_against(fellow));
            }
        }
        let mut tried = Err(Delay::Fellow);
        if (is_payers_first || group.awaited == Some(index))
            && group.reserved.iter().all(Option::is_some)
        {
            tried = self.decide_group(cx, commons, &group).map_err(|(awaited, delay)| {
                if group.awaited.replace(awaited) != Some(awaited) && awaited != index {
                    self.admission.wake(cx.now, group.members[awaited].transfer.id.wallet);
                }
                if awaited == index { delay } else { Delay::Fellow }
            });
        }
        self.groups.waiting.insert(place.group.clone(), group);
        tried
    }

    /// This member has left its line with the decision on its group, so the others leave theirs.
    pub(super) fn conclude_member(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        member: &Transfer,
        decision: Decision,
    ) {
        let group = self.leave_lines(cx, commons, member);
        let index = group.transfers().position(|it| it == member).expect("it is a member");
        let decision = match decision {
            Decision::Unfunded if group.has_more_fundings => {
                Decision::Refused(Refusal::FundsPending(None))
            }
            Decision::Unfunded => {
                reject_unless_recovering(cx, commons, &group, (index, reason_if_short(member)))
            }
            Decision::Tentative(_)
            | Decision::Posted
            | Decision::Rejected
            | Decision::Refused(_) => decision,
        };
        self.conclude_group(cx, commons, group, decision, &[]);
    }

    /// Frees the IDs of a waiting group, because a ticket or a cancel has taken this member out of its line.
    /// Returns all who had joined them. Its sender asks again.
    pub(super) fn interrupt_group(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        member: &Transfer,
    ) -> Vec<Inquiry> {
        let group = self.leave_lines(cx, commons, member);
        cx.answer(group.caller(), Err(Refusal::Undecided));
        let joined = |it: &Transfer| {
            let id = it.id.clone();
            self.inflight.abandon(&id).map(move |watcher| Inquiry { id: id.clone(), watcher })
        };
        group.transfers().flat_map(joined).collect()
    }

    fn leave_lines(&mut self, cx: &Context, commons: &mut Commons, first_out: &Transfer) -> Group {
        let place = first_out.membership().expect("it is a member");
        let group = self.groups.waiting.remove(&place.group).expect("its members wait");
        for member in group.transfers().filter(|&it| it != first_out) {
            self.admission.dismiss(cx.now, member, Some(first_out), &mut commons.budgets);
        }
        group
    }

    /// The `cancelled` members have been decided before.
    fn conclude_group(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        group: Group,
        decision: Decision,
        cancelled: &[usize],
    ) {
        if let Decision::Refused(refusal) = decision {
            cx.counters.refused += group.members.len() as u64;
            cx.answer(group.caller(), Err(refusal));
            group.transfers().for_each(|member| self.free(cx, commons, member));
            return;
        }
        let mut last = group.id();
        for (_, member) in
            group.members.iter().enumerate().filter(|(at, _)| !cancelled.contains(at))
        {
            let Submission { transfer, sender, .. } = member;
            last = &transfer.id;
            self.retention.note_accepted(last);
            if let Decision::Posted = decision {
                self.inflight.open_member(transfer, sender.wait);
                transfer.postings().for_each(|it| self.admission.note_payment(cx.now, last, it));
            } else {
                self.inflight.open(last.clone(), None);
            }
        }
        commons.proposer.mark_payer_waiting();
        self.groups.proposed.push_back((last.clone(), group));
    }

    /// The decision on this member has committed. If it is its group's last, the sender hears of them all.
    pub fn member_decided(&mut self, cx: &mut Context, peers: &Peers, member: &Transfer) {
        let Some((_, mut group)) = self.groups.proposed.pop_front_if(|it| it.0 == member.id) else {
            return;
        };
        let (reply, mut stopwatch) = (group.reply(cx, peers, true), Stopwatch::default());
        if let Reply::Group(answers) = &reply {
            for (Submission { sender, .. }, answer) in group.members.iter_mut().zip(answers) {
                // It has only been debited, and its sender asks again for the rest.
                if answer.as_ref().is_none_or(|it| it.status == Status::Debited) {
                    sender.wait = Tier::Fast;
                }
                stopwatch.record(cx, sender);
            }
        }
        cx.answer(group.caller(), Ok(reply));
    }
}

fn check_group(cx: &Context, members: &[Member], families: Families) -> Result<(), Refusal> {
    Member::flaw_of(members).map_or(Ok(()), |flaw| Err(Refusal::Invalid(flaw)))?;
    let mut payers = members.iter().map(|it| it.transfer.id.wallet);
    let first = payers.next().expect("a group has a member");
    match payers.find(|&it| !families.are_related(first, it)) {
        Some(other) => Err(Refusal::Invalid(format!(
            "the payers of a group must be of one family, so their numbers must differ by a multiple \
             of {families}; those of wallets {first} and {other} do not"
        ))),
        None => check_wallets(cx.books, &[first]),
    }
}

fn reject_unless_recovering(
    cx: &Context,
    commons: &mut Commons,
    group: &Group,
    (culprit, reason): (usize, Reason),
) -> Decision {
    if cx.books.is_recovering() {
        return Decision::Refused(Refusal::Recovering(reason));
    }
    reject(cx, commons, group, (culprit, reason), &[]);
    Decision::Rejected
}

/// Proposes the rejection of each member that has not been `cancelled`. The proposer keeps those in one entry.
fn reject(
    cx: &Context,
    commons: &mut Commons,
    group: &Group,
    (culprit, reason): (usize, Reason),
    cancelled: &[usize],
) {
    let culprit = &group.members[culprit].transfer.id;
    for (index, Submission { transfer, sender, .. }) in group.members.iter().enumerate() {
        if !cancelled.contains(&index) {
            let (member, reason) = transfer.failed_by(culprit, reason);
            commons.reject(cx.now, sender.caller, &member, reason, sender.downgraded);
        }
    }
}
