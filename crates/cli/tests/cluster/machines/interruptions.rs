//! Commands that are killed while they write their files, and then run again.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use rustix::process::Signal;

use super::{ALL, NONE, Shared, Site};
use crate::harness::{Ran, in_both_layouts, until};

fn names_under(dir: &Path) -> BTreeSet<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    paths.flat_map(|path| names_under(&path).into_iter().chain([path])).collect()
}

impl Site {
    /// Kills a command once the names under `dir` have been seen to change so many times. Says whether
    /// it was still running.
    async fn kill_after(&self, changes: usize, line: &str, dir: &Path) -> bool {
        let (mut names, mut seen) = (names_under(dir), 0);
        let mut child =
            self.command(line).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        while seen < changes && child.try_wait().unwrap().is_none() {
            let now = names_under(dir);
            seen += usize::from(now != names);
            names = now;
        }
        child.start_kill().ok();
        let code = child.wait().await.unwrap().code();
        assert!(matches!(code, None | Some(0)), "{line} failed");
        code.is_none()
    }
}

in_both_layouts!(a_founding_that_is_killed_at_any_step_can_be_run_again, NONE, ALL);
async fn a_founding_that_is_killed_at_any_step_can_be_run_again(shared: Shared) {
    let mut site = Site::init(shared).await;
    let layout = if shared == NONE { "--process-per-replica" } else { "" };
    let found = &format!("found --machine a --dir a {layout}");
    let dir = site.scratch.path().join("a");
    for changes in 1.. {
        let was_killed = site.kill_after(changes, found, &dir).await;
        let is_free = |ran: &Ran| !ran.stderr.contains("in use by another tollgate");
        until(async || site.run(found).await, is_free).await.says(0, "is founded");
        if !was_killed {
            break;
        }
        fs::remove_dir_all(&dir).unwrap();
    }
    // Each shard needs a's replica to be founded.
    [("a", ""), ("b", "--found"), ("c", "")].into_iter().for_each(|(it, flag)| site.up(it, flag));
    site.healthy().await;
}

in_both_layouts!(a_late_founding_that_is_killed_at_any_step_can_be_run_again, NONE, ALL);
async fn a_late_founding_that_is_killed_at_any_step_can_be_run_again(shared: Shared) {
    let mut site = Site::init(shared).await;
    site.up("a", "");
    let ready = async || site.run("ready --machine a --dir a").await;
    until(ready, |ran| ran.stdout.matches("it does not serve").count() == 3).await;
    site.stop("a", Signal::TERM).await;
    let [dir, early] = ["a", "early"].map(|name| site.scratch.path().join(name));
    fs::rename(&dir, &early).unwrap();
    for changes in 1.. {
        assert!(Command::new("cp").arg("-a").args([&early, &dir]).status().unwrap().success());
        let format = "format --cluster cluster.toml --machine a --dir a";
        let was_killed = site.kill_after(changes, format, &dir).await;
        site.run("found --machine a --dir a").await.says(0, "is founded");
        if !was_killed {
            break;
        }
        fs::remove_dir_all(&dir).unwrap();
    }
    // Each shard needs a's replica to be founded.
    [("a", ""), ("b", "--found"), ("c", "")].into_iter().for_each(|(it, flag)| site.up(it, flag));
    site.healthy().await;
}

#[tokio::test]
async fn an_init_that_is_killed_at_any_step_can_be_run_again() {
    let site = Site::new(ALL).await;
    for changes in 1.. {
        let line = format!("init {} --shards 1 --replicas 1 --out {changes}", site.spec("a"));
        let out = site.scratch.path().join(changes.to_string());
        let was_killed = site.kill_after(changes, &line, &out).await;
        // This is refused if the first run had written all its files.
        site.run(&line).await;
        let found = format!("found --machine a --cluster {changes}/cluster.toml --dir {changes}/a");
        site.run(&found).await.says(0, "is founded");
        site.run(&line).await.says(1, "exists");
        if !was_killed {
            break;
        }
    }
}

#[tokio::test]
async fn half_written_certificates_are_made_again() {
    let site = Site::init(ALL).await;
    let path = |name| site.scratch.path().join("secrets/machines").join(name);
    for name in ["a/replica.pem", "a/gateway.pem", "b/gateway.pem"] {
        fs::remove_file(path(name)).unwrap();
    }
    fs::write(path("c/gateway.pem"), "").unwrap();
    site.run("certify").await.says(0, "Give a").says(0, "Give b").says(0, "Give c");
    site.start().await.1.finish().await;
}
