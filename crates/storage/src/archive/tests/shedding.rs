//! Forgetting very many tables at once.

use super::{super::jobs::Kind as JobKind, *};
use crate::files::is_in_memory;

#[test]
fn many_large_tables_go_a_few_at_a_time_and_all_go_though_nothing_more_is_written() {
    const TABLES: u64 = 100;
    let server = Server::new(64 * MIB, 1);
    let mut archive = server.open(0);
    grow(&mut archive, (TABLES << 10) + 10);
    // Nothing may verify the tables while they have the wrong length.
    let ((begun, has_begun), (go_on, may_end)) = (mpsc::channel(), mpsc::channel::<()>());
    archive.handle.shared.spawn(JobKind::Shed, Instant::now(), move |_| {
        _ = (begun.send(()), may_end.recv());
        Ok(())
    });
    has_begun.recv().unwrap();
    let table = |number: u64| server.dir(0).join(format!("archive/events/tables/{number}"));
    for number in 0..TABLES {
        fs::File::options().write(true).open(table(number)).unwrap().set_len(MIB).unwrap();
    }
    archive.skip_to((TABLES << 10) + 1);
    grow(&mut archive, 1);

    let began = Instant::now();
    drop(go_on);
    while (0..TABLES).any(|number| table(number).exists()) {
        assert!(began.elapsed() < PATIENCE, "some are left");
        thread::sleep(Duration::from_millis(10));
    }
    assert!(began.elapsed() > Duration::from_secs(1) || is_in_memory(&server.dir(0)));
    assert_eq!(archive.failure(), None);
}
