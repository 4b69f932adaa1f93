//! What a server looks at before it agrees to a doubling of the shards.

use std::path::{Path, PathBuf};

use tollgate_replica::DoublingCheck;

use crate::net::listener;

/// It must not be full just after.
const SPARE_BYTES: u64 = 64 << 20;

/// The check for one replica of a server at `host`, whose data is in `dir`.
pub fn check(is_shared: bool, dir: PathBuf, host: String) -> DoublingCheck {
    Box::new(move |port| {
        if !is_shared {
            return Some(
                "has a process of its own, and only a machine's shared server can add replicas"
                    .into(),
            );
        }
        let needed = tollgate_storage::bytes_to_double(&dir) + SPARE_BYTES;
        if free_bytes(&dir).is_some_and(|free| free < needed) {
            return Some(format!("needs {} MiB free on its disk", needed >> 20));
        }
        let is_taken = listener::bind(&host, port).is_err();
        is_taken.then(|| format!("cannot listen on port {port} for its copy; free that port"))
    })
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
        let ask = |is_shared, port| check(is_shared, dir.path().into(), "127.0.0.1".into())(port);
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
