use super::*;
use crate::frame;

const NEW: Versions = Versions::OURS;
const OLD: Versions = Versions { oldest: NEW.oldest - 1, newest: NEW.newest - 1 };
const BEFORE: Stage = Stage::at(OLD.newest);
const HALF: Stage = Stage { accepted: NEW.newest, active: OLD.newest };
const AFTER: Stage = Stage::at(NEW.newest);
const LAST: Node = Node { shard: 1, seat: 2 };

fn cluster() -> Cluster {
    let file = r#"
        id = "ours"
        revision = 1
        machines = [
            { name = "a", host = "a", zone = "z", gateway_port = 1 },
            { name = "b", host = "b", zone = "z", gateway_port = 1 },
        ]
        [[shards]]
        seats = [{ machine = "a", port = 2 }, { machine = "a", port = 3 }, { machine = "b", port = 2 }]
        [[shards]]
        seats = [{ machine = "a", port = 4 }, { machine = "a", port = 5 }, { machine = "b", port = 3 }]
    "#;
    file.parse().unwrap()
}

/// The next step if the shards are at these stages, and the last replica says something else.
fn step(cluster: &Cluster, stages: [Stage; 2], last: Option<(Versions, Stage)>) -> Step {
    let said = |node: Node| {
        let usual = (NEW, stages[usize::from(node.shard)]);
        let (speaks, stage) = if node == LAST { last? } else { usual };
        Some((node, VersionStatus { speaks, stage, ..VersionStatus::default() }))
    };
    let said = Vec::from_iter(cluster.nodes().filter_map(said));
    Survey { cluster, answers: said.iter().map(|(node, it)| (*node, it)).collect() }.next_step()
}

#[test]
fn nothing_is_activated_until_every_seat_of_every_shard_has_accepted() {
    let step = |stages, last| step(&cluster(), stages, Some((NEW, last)));
    assert_eq!(step([BEFORE, BEFORE], BEFORE), Step::Order(HALF, vec![0, 1]));
    assert_eq!(step([HALF, BEFORE], BEFORE), Step::Order(HALF, vec![1]));
    assert_eq!(step([HALF, HALF], BEFORE), Step::Await(vec![LAST]));
    assert_eq!(step([HALF, HALF], HALF), Step::Order(AFTER, vec![0, 1]));
    assert_eq!(step([AFTER, HALF], HALF), Step::Order(AFTER, vec![1]));
    assert_eq!(step([AFTER, AFTER], BEFORE), Step::Done);
}

#[test]
fn an_old_or_silent_seat_or_a_joiner_is_named_by_its_machine() {
    let (mut cluster, refusal) = (cluster(), |obstacle| Step::Refuse([obstacle].into()));
    for stages in [[BEFORE; 2], [AFTER, HALF]] {
        let unfit = Obstacle::Unfit("b".into(), OLD);
        assert_eq!(step(&cluster, stages, Some((OLD, BEFORE))), refusal(unfit));
        assert_eq!(step(&cluster, stages, None), refusal(Obstacle::Silent("b".into())));
    }
    assert_eq!(step(&cluster, [AFTER; 2], None), Step::Done);
    cluster.begin_joining(Node { shard: 0, seat: 1 }, "b", 9);
    let joining = refusal(Obstacle::Joining("b".into()));
    assert_eq!(step(&cluster, [BEFORE; 2], Some((NEW, BEFORE))), joining);
}

#[test]
fn an_upgrade_that_is_half_done_ends_before_the_next_begins() {
    let newer = Versions { newest: NEW.newest + 1, ..NEW };
    assert_eq!(step(&cluster(), [HALF; 2], Some((newer, HALF))), Step::Order(AFTER, vec![0, 1]));
}

#[test]
fn what_travels_by_name_may_gain_a_field() {
    #[derive(Serialize, Deserialize)]
    struct Named<T: Serialize + serde::de::DeserializeOwned>(
        #[serde(with = "crate::by_name", bound = "")] T,
    );
    let counters = crate::Counters { refused: u64::MAX, ..Default::default() };
    let (mut later, mut bytes) = (serde_json::to_value(&counters).unwrap(), Vec::new());
    later["added"] = 1.into();
    frame::encode(&Named(later), &mut bytes);
    let Named::<crate::Counters>(read) = frame::decode(&mut &*bytes, 1 << 20).unwrap().unwrap();
    assert_eq!(read, counters);
}
