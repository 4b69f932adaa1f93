//! Which run a hold or a payment belongs to.
//!
//! From version 20 each of them names its run, so whatever keeps a payment keeps that too. Before, only a hold
//! did, in its reference, and a payment only named its hold.

use tollgate_ledger::{Reference, RunId, Transfer, TransferId, WalletId};
use tollgate_wire::Refusal;

use super::requests::{Requests, is_barred};
use crate::Error;

const LABEL: &str = "payroll run ";
/// Ends the label of a call that [claims](super::claims) its keys.
const CLAIMING: &str = "+";
/// Stands in a label in place of a call, if a recovery has found payments of the run without their hold.
const RECOVERED: &str = "recovered";
/// Stands there if a run has paid rows for a payer without a hold in it.
const SETTLED: &str = "settled";

/// Whose row a payment is.
#[derive(Clone, Debug)]
pub enum Origin {
    Run(RunId),
    /// Version 19's command has paid it for this run, and may have recorded it for other owners' runs too.
    Shared(RunId),
    /// It is from before runs, or some program has made it, or the retention has taken its hold.
    Nobody,
    /// Only its hold could tell, and a disaster has taken that.
    Lost,
}

impl Origin {
    /// That of a capture which names no run, by what has its hold's ID now.
    pub fn by_hold(hold: Option<&Transfer>) -> Self {
        // A hold's captures name its run if it does, so such a hold has only taken a lost one's key.
        let Some(hold) = hold.filter(|it| it.run().is_none()) else { return Self::Lost };
        match run_of(hold) {
            Some(run) if has_ending(hold, CLAIMING) => Self::Run(run),
            Some(run) => Self::Shared(run),
            None => Self::Nobody,
        }
    }

    /// Looks up the `hold` of a capture that names no run.
    pub(super) async fn find(requests: Requests<'_>, hold: &TransferId) -> Result<Self, Error> {
        match requests.look_up(hold).await {
            Ok(found) => Ok(Self::by_hold(found.as_ref().map(|it| &it.transfer))),
            Err(it) if is_barred(&it) || matches!(it.refusal(), Some(Refusal::OutOfRange(_))) => {
                Ok(Self::Nobody)
            }
            Err(error) => Err(error),
        }
    }
}

/// The reference of one call's holds.
pub fn new_label(run: &RunId) -> Reference {
    label(run, &format!("{:016x}", rand::random::<u64>()))
}

/// The reference of a claim that a recovery makes for a run which has paid.
pub fn recovered_label(run: &RunId) -> Reference {
    label(run, RECOVERED)
}

/// The reference of the claim of a run whose rows for a payer were paid by another payer, or by some program.
pub fn settled_label(run: &RunId) -> Reference {
    label(run, SETTLED)
}

pub fn is_settled(hold: &Transfer) -> bool {
    has_ending(hold, &format!("#{SETTLED}{CLAIMING}"))
}

pub fn is_recovered(hold: &Transfer) -> bool {
    has_ending(hold, &format!("#{RECOVERED}{CLAIMING}"))
}

fn label(RunId { owner, name }: &RunId, call: &str) -> Reference {
    let owner = owner.map_or(0, WalletId::get);
    format!("{LABEL}{name} of {owner} #{call}{CLAIMING}").parse().expect("it has 119 bytes at most")
}

fn has_ending(hold: &Transfer, ending: &str) -> bool {
    hold.reference().is_some_and(|it| it.as_str().ends_with(ending))
}

/// The run that this hold claims to be of. That is sure only if it is the hold's [`run`](Transfer::run). Before
/// version 20 a run named itself in the reference alone, where whoever may pay from the wallet can write the same.
pub fn run_of(hold: &Transfer) -> Option<RunId> {
    if let Some(run) = hold.run() {
        return Some(run.clone());
    }
    let (run, _) = hold.reference()?.as_str().strip_prefix(LABEL)?.rsplit_once(" #")?;
    let (name, owner) = run.rsplit_once(" of ")?;
    Some(RunId { owner: WalletId::new(owner.parse().ok()?), name: name.parse().ok()? })
}
