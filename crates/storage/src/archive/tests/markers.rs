use tollgate_ledger::{Amount, FoundMarkers, WalletId};

use super::*;

fn marker(event: u64) -> Marker {
    Marker {
        wallet: WalletId::new(1 + event % 7).unwrap(),
        event,
        balance: Amount(event),
        check: !event,
    }
}

/// The markers that follow this one in its wallet.
fn after(archive: &DiskArchive, event: u64) -> Vec<Marker> {
    let found = FoundMarkers::default();
    let query = Query::Markers { wallet: marker(event).wallet, after: event, found: found.clone() };
    archive.read_in_background(vec![query]).recv_timeout(PATIENCE).unwrap();
    found.get().unwrap().clone()
}

fn note(archive: &DiskArchive, events: std::ops::Range<u64>) {
    events.map(marker).for_each(|it| archive.note_marker(it));
    archive.handle().make_durable(1).unwrap();
    // This runs only once the saving has ended.
    drop(stall_queue(archive, jobs::Kind::BuildFilter));
}

#[test]
fn markers_are_found_in_few_files_and_after_a_restart_and_their_loss_fails_nothing() {
    let server = Server::new(2 * MIB, 1);
    let mut archive = server.open(0);
    grow(&mut archive, 1);
    // Each comes twice, as after a replay.
    (0..200).for_each(|round| note(&archive, 1 + round * 10..21 + round * 10));
    drop(archive);
    let files = || fs::read_dir(server.dir(0).join("archive/markers")).unwrap();
    assert!((2..=8).contains(&files().count()));

    let mut archive = server.open(0);
    archive.note_marker(marker(2_011));
    for event in 0..2_011 {
        let next =
            (1..=Marker::FOUND_MAX as u64).map(|step| event + 7 * step).filter(|&it| it <= 2_011);
        assert_eq!(after(&archive, event), Vec::from_iter(next.map(marker)));
    }

    let paths = Vec::from_iter(files().map(|file| file.unwrap().path()));
    fs::remove_file(&paths[0]).unwrap();
    fs::write(&paths[1], [[0; 50], [255; 50]].concat()).unwrap();
    after(&archive, 5);
    note(&archive, 3_000..6_000);
    assert_eq!(after(&archive, 4_000)[0], marker(4_007));
    assert_works(&mut archive);
}

#[test]
fn a_draft_that_a_crash_has_left_is_deleted() {
    let server = Server::new(2 * MIB, 1);
    let mut archive = server.open(0);
    grow(&mut archive, 1);
    note(&archive, 1..40);
    drop(archive);
    let draft = server.dir(0).join("archive/markers/9-0-77.draft");
    fs::write(&draft, [1; 64]).unwrap();
    assert_eq!(after(&server.open(0), 1)[0], marker(8));
    assert!(!draft.exists());
}
