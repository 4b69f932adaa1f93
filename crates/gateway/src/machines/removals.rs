//! Whether the machines refuse the keys of those that have been removed.
//!
//! A rotation writes into `ca.pem` how many machines had been removed when it began. No removal is ever
//! undone, so a lower count than the cluster file's means that some key is still good.

use tollgate_wire::Cluster;

use crate::api::{Advice, Finding, GatewayStatus, Severity};

const REMEDY: &str = "Run the `tollgate shrink` or `replace` again to finish its rotation, or run \
                      `tollgate cert rotate`.\nThen give every client the new ca.pem.";

/// What to do, if a removed machine's key is still accepted. The machines whose gateways do not say so
/// count if they are `unproven`.
pub fn advice(
    cluster: &Cluster,
    gateways: &[GatewayStatus],
    unproven: &[String],
) -> Option<Advice> {
    let accepts = |name: &&str| {
        let gateway = gateways.iter().find(|it| it.machine == *name);
        match gateway.and_then(|it| it.removals_refused) {
            Some(refused) => refused < cluster.removals(),
            None => unproven.iter().any(|it| it == name),
        }
    };
    let names = Vec::from_iter(cluster.machines.iter().map(|it| &*it.name).filter(accepts));
    let finding = (!names.is_empty()).then(|| Finding {
        subject: "The key of a removed machine".into(),
        reason: format!("it is still accepted by {}", names.join(", ")),
    });
    Advice::new(Severity::Degraded, "rotation_due", finding, REMEDY)
}
