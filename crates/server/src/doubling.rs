//! A server's part in a doubling of the shards: what it looks at before it agrees, and its next start.

use std::{
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use tollgate_replica::DoublingCheck;
use tollgate_storage::Preparation;
use tollgate_wire::clock;

use crate::net::listener;

/// It must not be full just after.
const SPARE_BYTES: u64 = 64 << 20;
/// How long its threads have to let go of the data folder, before the books in memory are given up.
const CLOSING_MAX: Duration = Duration::from_secs(2);

/// The check for one replica of a server at `host`, whose data is in `dir`. Only a shared server has a
/// `preparation`, which begins if the check passes.
pub fn check(preparation: Option<Preparation>, dir: PathBuf, host: String) -> DoublingCheck {
    Box::new(move |port| {
        let Some(preparation) = &preparation else {
            return Some(
                "has a process of its own, and only a machine's shared server can add replicas"
                    .into(),
            );
        };
        let needed = tollgate_storage::bytes_to_double(&dir) + SPARE_BYTES;
        if free_bytes(&dir).is_some_and(|free| free < needed) {
            return Some(format!("needs {} MiB free on its disk", needed >> 20));
        }
        if listener::bind(&host, port).is_err() {
            return Some(format!("cannot listen on port {port} for its copy; free that port"));
        }
        preparation.expect_doubling(clock::now());
        None
    })
}

/// Waits until nothing of the loops that have ended has the data folder open. Says whether that came in time.
pub fn await_closing(dir: &Path) -> bool {
    let deadline = clock::now() + CLOSING_MAX;
    while tollgate_storage::is_in_use(dir) {
        if clock::now() >= deadline {
            tracing::warn!(
                "a thread still has the data folder open, so this starts again from its disk"
            );
            return false;
        }
        thread::sleep(Duration::from_millis(1));
    }
    true
}

fn free_bytes(dir: &Path) -> Option<u64> {
    rustix::fs::statvfs(dir).ok().map(|it| it.f_bavail.saturating_mul(it.f_frsize))
}

#[cfg(test)]
mod tests {
    use std::{fs, net::TcpListener};

    use super::*;

    #[test]
    fn a_doubling_needs_a_shared_server_a_free_port_and_room_on_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let ask = |is_shared: bool, port| {
            check(is_shared.then(Preparation::default), dir.path().into(), "127.0.0.1".into())(port)
        };
        assert_eq!(ask(true, 0), None);
        assert!(ask(false, 0).unwrap().contains("a process of its own"));
        let taken = TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(ask(true, taken.local_addr().unwrap().port()).unwrap().contains("free that port"));

        fs::create_dir(dir.path().join("0.0")).unwrap();
        let sparse = fs::File::create(dir.path().join("0.0/snapshot")).unwrap();
        sparse.set_len(2 * free_bytes(dir.path()).unwrap()).unwrap();
        assert!(ask(true, 0).unwrap().contains("free on its disk"));
    }
}
