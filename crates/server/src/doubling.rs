//! A server's part in a doubling of the shards: what it looks at before it agrees, and its next start.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    task::{Poll, ready},
    thread,
    time::{Duration, Instant},
};

use rustix::fs::Access;
use tollgate_replica::DoublingCheck;
use tollgate_storage::{Preparation, ReplicaFolder, Volume};
use tollgate_wire::{Node, ServerId, clock};

use crate::{Options, net::listener};

/// It must not be full just after.
const SPARE_BYTES: u64 = 64 << 20;
/// How long its threads have to let go of the data folder, before the books in memory are given up.
const CLOSING_MAX: Duration = Duration::from_secs(2);
/// For how long an inspection of the folders holds, and how long it may take. It reads little but their lists.
const FINDINGS_LIFE: Duration = Duration::from_secs(1);
const INSPECTION_MAX: Duration = Duration::from_secs(60);

/// Who would run the copies of a server's replicas.
#[derive(Clone, Copy)]
enum Runner {
    Itself,
    /// Its supervisor, in a process for each, and in folders beside its own.
    Supervisor,
    Nobody,
}

impl Runner {
    fn of(options: &Options) -> Self {
        match (options.server.is_shared(), options.is_supervised) {
            (true, _) => Self::Itself,
            (false, true) => Self::Supervisor,
            (false, false) => Self::Nobody,
        }
    }
}

/// Looks whether a server could be doubled. Clones share what it has found, so the folders are walked once for all
/// of its replicas, and on a thread of their own.
#[derive(Clone)]
pub struct Inspector(Arc<Site>);

struct Site {
    runner: Runner,
    server: ServerId,
    dir: PathBuf,
    host: String,
    shards: u16,
    preparation: Preparation,
    inspection: Mutex<Inspection>,
}

enum Inspection {
    None,
    Begun(Instant),
    Ended(Instant, Findings),
}

/// The obstacles on the disk, in words that follow a replica's name.
struct Findings {
    by_replica: BTreeMap<Node, Option<String>>,
    for_all: Option<String>,
}

impl Inspector {
    /// For a server at `host`, in a cluster of so many `shards`.
    pub fn new(options: &Options, host: String, shards: u16, preparation: Preparation) -> Self {
        let (runner, server, dir) =
            (Runner::of(options), options.server.clone(), options.dir.clone());
        let inspection = Mutex::new(Inspection::None);
        Self(Arc::new(Site { runner, server, dir, host, shards, preparation, inspection }))
    }

    /// The check for one of its replicas. The preparation begins if that passes.
    pub fn check_for(&self, node: Node) -> DoublingCheck {
        let site = self.0.clone();
        Box::new(move |port| {
            let obstacle = ready!(site.on_disk(node)).or_else(|| site.obstacle_now(node, port));
            if obstacle.is_none() {
                site.preparation.expect_doubling(clock::now());
            }
            Poll::Ready(obstacle)
        })
    }
}

impl Site {
    fn obstacle_now(&self, node: Node, port: u16) -> Option<String> {
        if let Some(error) = self.preparation.take_failure(node) {
            return Some(format!("cannot link its history for its copy: {error}"));
        }
        let is_taken = listener::bind(&self.host, port).is_err();
        is_taken.then(|| format!("cannot listen on port {port} for its copy; free that port"))
    }

    /// What a recent inspection has found. It begins another if there is none.
    fn on_disk(self: &Arc<Self>, node: Node) -> Poll<Option<String>> {
        let (now, mut inspection) = (clock::now(), self.inspection());
        match &*inspection {
            Inspection::Ended(at, findings) if now < *at + FINDINGS_LIFE => {
                let own = findings.by_replica.get(&node).cloned().flatten();
                Poll::Ready(own.or_else(|| findings.for_all.clone()))
            }
            Inspection::Begun(at) if now < *at + INSPECTION_MAX => Poll::Pending,
            Inspection::Begun(_) => Poll::Ready(Some("has a disk that does not answer".into())),
            Inspection::None | Inspection::Ended(..) => {
                let this = self.clone();
                let inspect = move || {
                    let findings = this.inspect();
                    *this.inspection() = Inspection::Ended(clock::now(), findings);
                };
                if let Err(error) = thread::Builder::new().name("inspection".into()).spawn(inspect)
                {
                    return Poll::Ready(Some(format!("cannot start a thread: {error}")));
                }
                *inspection = Inspection::Begun(now);
                Poll::Pending
            }
        }
    }

    fn inspect(&self) -> Findings {
        let refusal =
            |why: &str| Findings { by_replica: BTreeMap::new(), for_all: Some(why.into()) };
        // The folder that would get the copies.
        let data = match (self.runner, self.dir.parent()) {
            (Runner::Itself, _) => &*self.dir,
            (Runner::Supervisor, Some(all)) if !self.dir.is_symlink() => all,
            (Runner::Supervisor, _) => {
                return refusal("has a folder on a volume of its own, and its copy could not");
            }
            (Runner::Nobody, _) => {
                return refusal(
                    "was started by hand, so nobody would start its copy; use `tollgate up`",
                );
            }
        };
        let folders = ReplicaFolder::all(&self.dir, &self.server);
        let by_replica = folders.iter().map(|it| (it.node, it.unlinkable(data))).collect();
        Findings { by_replica, for_all: self.obstacle_in(data) }
    }

    fn obstacle_in(&self, data: &Path) -> Option<String> {
        let needed = tollgate_storage::bytes_to_double(data) + SPARE_BYTES;
        let mut folders = ReplicaFolder::all_in(data).into_iter();
        Some(if let Some(taken) = folders.find(|it| it.node.shard >= self.shards) {
            format!("needs the name {} for a copy; remove that folder", taken.path.display())
        } else if let Err(error) = rustix::fs::access(data, Access::WRITE_OK) {
            format!("cannot make a folder in {}: {error}", data.display())
        } else if Volume::of(data).is_ok_and(|it| it.free_bytes < needed) {
            format!("needs {} MiB free on its disk", needed >> 20)
        } else {
            return None;
        })
    }

    fn inspection(&self) -> MutexGuard<'_, Inspection> {
        self.inspection.lock().expect("no holder panics")
    }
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

#[cfg(test)]
mod tests {
    use std::{fs, net::TcpListener};

    use super::*;

    fn inspector(runner: Runner, dir: &Path) -> Inspector {
        Inspector(Arc::new(Site {
            runner,
            server: ServerId::Machine("a".into()),
            dir: dir.into(),
            host: "127.0.0.1".into(),
            shards: 2,
            preparation: Preparation::default(),
            inspection: Mutex::new(Inspection::None),
        }))
    }

    fn answer(inspector: &Inspector, shard: u16, port: u16) -> Option<String> {
        loop {
            match inspector.check_for(Node { shard, seat: 0 })(port) {
                Poll::Ready(answer) => return answer,
                Poll::Pending => thread::sleep(Duration::from_millis(1)),
            }
        }
    }

    /// Bug 557. No replica walks a folder on its loop, and one walk serves them all.
    #[test]
    fn the_replicas_of_a_server_wait_for_one_inspection() {
        let dir = tempfile::tempdir().unwrap();
        let inspector = inspector(Runner::Itself, dir.path());
        assert_eq!(inspector.check_for(Node { shard: 0, seat: 0 })(0), Poll::Pending);
        assert_eq!(answer(&inspector, 0, 0), None);
        fs::create_dir(dir.path().join("2.0")).unwrap();
        if let Inspection::Ended(at, _) = &mut *inspector.0.inspection() {
            *at += INSPECTION_MAX;
        }
        assert_eq!(inspector.check_for(Node { shard: 1, seat: 0 })(0), Poll::Ready(None));

        *inspector.0.inspection() = Inspection::None;
        assert!(answer(&inspector, 1, 0).unwrap().contains("2.0 for a copy; remove that folder"));
    }

    #[test]
    fn a_doubling_needs_somebody_to_run_the_copy_a_free_port_and_room_on_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let ask = |runner, port| answer(&inspector(runner, dir.path()), 0, port);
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
        sparse.set_len(2 * Volume::of(dir.path()).unwrap().free_bytes).unwrap();
        assert!(ask(Runner::Itself, 0).unwrap().contains("free on its disk"));
    }
}
