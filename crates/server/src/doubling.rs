//! A server's part in a doubling of the shards: what it looks at before it agrees, and its next start.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use tollgate_replica::DoublingCheck;
use tollgate_storage::Preparation;
use tollgate_wire::{ServerId, clock};

use crate::{Options, net::listener};

/// It must not be full just after.
const SPARE_BYTES: u64 = 64 << 20;
/// How long its threads have to let go of the data folder, before the books in memory are given up.
const CLOSING_MAX: Duration = Duration::from_secs(2);

/// Who would run the copies of a server's replicas.
#[derive(Clone, Copy)]
pub enum Runner {
    Itself,
    /// Its supervisor, in a process for each, and in folders beside its own.
    Supervisor,
    Nobody,
}

impl Runner {
    pub fn of(options: &Options) -> Self {
        match (options.server.is_shared(), options.is_supervised) {
            (true, _) => Self::Itself,
            (false, true) => Self::Supervisor,
            (false, false) => Self::Nobody,
        }
    }
}

/// The check for one replica of a server at `host`, whose data is in `dir`. The `preparation` begins if it passes.
pub fn check(
    runner: Runner,
    preparation: Preparation,
    dir: PathBuf,
    host: String,
) -> DoublingCheck {
    Box::new(move |port| {
        let device = |dir: &Path| dir.metadata().ok().map(|it| it.dev());
        let data = match (runner, dir.parent()) {
            (Runner::Itself, _) => &*dir,
            (Runner::Supervisor, Some(all)) if device(all) == device(&dir) && !dir.is_symlink() => {
                all
            }
            (Runner::Supervisor, _) => {
                return Some("has a folder on a volume of its own, and its copy could not".into());
            }
            (Runner::Nobody, _) => {
                return Some(
                    "was started by hand, so nobody would start its copy; use `tollgate up`".into(),
                );
            }
        };
        let needed = tollgate_storage::bytes_to_double(data) + SPARE_BYTES;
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

/// Waits until the original of a replica has made its folder, if it is a copy. Says whether that came before a stop.
pub fn await_copy(options: &Options, is_stopping: impl Fn() -> bool) -> bool {
    let (&ServerId::Replica(node), dir) = (&options.server, &options.dir) else { return true };
    let mut warn_at = Some(clock::now() + CLOSING_MAX);
    let machine = options.machine.as_deref().unwrap_or_default();
    let cluster = options.cluster.seen_from(machine);
    while let Some(original) = tollgate_storage::awaited_original(dir, &cluster, node) {
        if is_stopping() {
            return false;
        } else if warn_at.take_if(|at| clock::now() >= *at).is_some() {
            tracing::warn!(
                "waiting for the replica in {} to start, since it makes this one's folder",
                original.display()
            );
        }
        thread::sleep(Duration::from_millis(5));
    }
    true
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
    fn a_doubling_needs_somebody_to_run_the_copy_a_free_port_and_room_on_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let ask = |runner, port| {
            check(runner, Preparation::default(), dir.path().into(), "127.0.0.1".into())(port)
        };
        assert_eq!(ask(Runner::Itself, 0), None);
        assert!(ask(Runner::Nobody, 0).unwrap().contains("started by hand"));
        let taken = TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(
            ask(Runner::Itself, taken.local_addr().unwrap().port())
                .unwrap()
                .contains("free that port")
        );

        fs::create_dir(dir.path().join("0.0")).unwrap();
        let sparse = fs::File::create(dir.path().join("0.0/snapshot")).unwrap();
        sparse.set_len(2 * free_bytes(dir.path()).unwrap()).unwrap();
        assert!(ask(Runner::Itself, 0).unwrap().contains("free on its disk"));
    }
}
