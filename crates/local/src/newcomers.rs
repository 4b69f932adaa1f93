//! Finding a shard of which this machine knows no living replica.
//!
//! A shard calls the others when it has moved a seat. But two shards that missed each other's moves
//! may both call only addresses where nobody listens. A machine's gateway outlives its seats, and
//! knows where they went, so each `up` asks the other machines' gateways in turn.
//!
//! A gateway is not trusted with the cluster file, and nor is the replica that it names. That replica
//! is only asked to introduce itself, under its machine's certificate. Our servers then check its seal,
//! as if it had called them. So they believe nothing that a caller could not have made them believe.
//! If it does not answer, they get a rumour, which counts only for a replica that has the move in its log.

use std::{fs, time::Duration};

use futures::future::join_all;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::sleep;
use tollgate_client::{Client, Options, ask_gateway};
use tollgate_wire::{Cluster, Introduction, Machine, Node, Recognition, Reply, Request};

use crate::{Launch, spare};

const ASKING_PAUSE: Duration = Duration::from_secs(1);
/// How many replicas are dialled on the word of one gateway.
const DIALS_MAX: usize = 3;

/// Keeps showing this machine's servers the holders of seats whose moves `client` has not heard of.
pub(crate) async fn look_out(launch: &Launch, options: &Options, client: &Client) {
    let path = Introduction::path_beside(&launch.folder.cluster_file());
    let (mut unasked, mut stranger) = (Vec::<Machine>::new(), None);
    loop {
        sleep(ASKING_PAUSE).await;
        let ours = client.cluster();
        if unasked.is_empty() {
            unasked.extend(ours.machines.iter().filter(|it| it.name != launch.machine).cloned());
            unasked.shuffle(&mut rand::rng());
        }
        // A gateway may itself know only who knows more. But a liar must not keep the others from their turns.
        let machine = stranger.take().filter(|_| rand::random()).or_else(|| unasked.pop());
        let Some(machine) = machine.filter(|it| !ours.has_removed(&it.name)) else { continue };
        let Some(hearsay) = file_of_gateway(&machine, &ours, options).await else { continue };
        spare::announce_address(launch, &ours, &hearsay).await;
        let is_unknown = |it: &&Machine| ours.machine_version(&it.name).is_none();
        stranger = hearsay.machines.iter().filter(is_unknown).choose(&mut rand::rng()).cloned();
        if let Some(newcomer) = find(hearsay, &client.cluster(), options).await
            && let Err(error) = fs::write(&path, newcomer.to_string())
        {
            tracing::warn!(%error, "cannot write {}", path.display());
        }
    }
}

async fn file_of_gateway(machine: &Machine, ours: &Cluster, options: &Options) -> Option<Cluster> {
    let scheme = if options.ca_file.is_some() { "https" } else { "http" };
    let url = format!("{scheme}://{}", machine.gateway());
    let answer = ask_gateway(&url, "/v1/cluster", None, options).await.ok()?;
    serde_json::from_slice(&answer.body).ok().filter(|it| is_copy(it, ours))
}

/// One running replica that `hearsay` knows and `ours` does not, in that replica's own words.
/// Failing that, a rumour of one, which may not have heard of its seat either.
async fn find(hearsay: Cluster, ours: &Cluster, options: &Options) -> Option<Introduction> {
    let is_new = |it: &Introduction| ours.recognise(it) == Recognition::Newcomer;
    let moved = ours.nodes().filter(|&node| hearsay.generation(node) > ours.generation(node));
    let mut moved = moved.choose_multiple(&mut rand::rng(), DIALS_MAX);
    moved.retain(|&node| hearsay.introduction(node).as_ref().is_some_and(is_new));
    if moved.is_empty() {
        return None;
    }
    moved.shuffle(&mut rand::rng());
    let rumour = hearsay.introduction(moved[0]).map(Introduction::into_rumour);
    let scout = Client::new(hearsay.clone(), options.clone()).ok()?;
    let ask = async |node: Node| match scout.ask_node(node, Request::Describe).await {
        Ok(Reply::Cluster(theirs)) if is_copy(&theirs, ours) => {
            // Its certificate was checked for the machine that the gateway named.
            theirs.introduction(node).filter(|it| hearsay.is_on(node, &it.machine.name))
        }
        _ => None,
    };
    join_all(moved.into_iter().map(ask)).await.into_iter().flatten().find(is_new).or(rumour)
}

fn is_copy(theirs: &Cluster, ours: &Cluster) -> bool {
    theirs.check().is_ok() && ours.is_same_cluster(theirs)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use tollgate_wire::{Placement, Shard};

    use super::*;

    #[tokio::test]
    async fn a_new_holder_that_does_not_answer_is_shown_as_a_rumour() {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let [name, host, zone] = ["a", "127.0.0.1", "z"].map(String::from);
        let seat = Placement { machine: name.clone(), port: 2, generation: 0, seal: None };
        let machines = vec![Machine { name, host, zone, gateway_port: 1 }];
        let ours =
            crate::birth::cluster(machines, vec![Shard::new(vec![seat])], Default::default());
        let (mut hearsay, node) = (ours.clone(), Node { shard: 0, seat: 0 });
        hearsay.move_seat(node, "a", silent.local_addr().unwrap().port(), &[0; 32]);
        let options = Options { deadline: Duration::from_millis(50), ..Options::default() };
        let rumour = hearsay.introduction(node).unwrap().into_rumour();
        assert_eq!(find(hearsay, &ours, &options).await, Some(rumour));
    }
}
