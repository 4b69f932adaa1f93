use super::*;

/// No two settings are equal, and every optional part is there.
const FILE: &str = include_str!("move.toml");
/// That file in each version. These bytes never change.
const VERSIONS: [&[u8]; VERSION as usize] =
    [include_bytes!("move-1.bin"), include_bytes!("move-2.bin")];

#[test]
fn a_move_of_every_version_is_read() {
    let cluster: Cluster = FILE.parse().unwrap();
    for bytes in VERSIONS.into_iter().chain([&*cluster.to_stored()]) {
        assert_eq!(Cluster::from_stored(bytes).unwrap(), cluster);
    }
}

#[test]
fn one_that_is_cut_short_or_longer_or_of_a_later_version_is_refused() {
    for bytes in VERSIONS {
        assert!((0..bytes.len()).all(|length| Cluster::from_stored(&bytes[..length]).is_err()));
        assert!(Cluster::from_stored(&[bytes, &[0]].concat()).is_err());
    }
    let later = [&[VERSIONED, VERSION + 1], &VERSIONS[1][2..]].concat();
    assert!(Cluster::from_stored(&later).unwrap_err().0.contains("later release"));
}

#[test]
fn a_setting_that_was_added_after_a_move_was_logged_has_its_default() {
    let mut stored = StoredCluster::from(FILE.parse::<Cluster>().unwrap());
    stored.settings = format!("[settings]\nsnapshot_bytes = {}", u64::MAX);
    let bytes = postcard::to_stdvec(&(VERSIONED, VERSION, stored)).unwrap();
    let cluster = Cluster::from_stored(&bytes).unwrap();
    assert_eq!(cluster.settings, Settings { snapshot_bytes: u64::MAX, ..Settings::default() });
    assert_eq!(Cluster::from_stored(&cluster.to_stored()).unwrap(), cluster);
}

#[test]
fn a_retired_setting_is_passed_over_and_any_other_unknown_one_is_an_error() {
    let text = "[settings]\ngone = 1\nheartbeat_ms = 7\n[settings.caps]\nlost = 2";
    let parse = |retired| parse_toml::<Named<Settings>>(text, retired).map(|it| it.settings);
    assert_eq!(parse(&["gone", "caps.lost", "never.there"]).unwrap().heartbeat_ms, 7);
    assert!(parse(&["gone", "lost"]).unwrap_err().0.starts_with("line 5: unknown field `lost`"));
}
