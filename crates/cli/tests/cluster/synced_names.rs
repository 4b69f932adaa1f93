//! What a command has saved can be found after a power cut: each name on the way to it was in its
//! folder when that folder was synced.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use tempfile::TempDir;
use tokio::process::Command;

use crate::harness::{Daemon, Dev, Ran, SETTINGS, Scratch, files_in, tollgate};

/// A library that notes the names in each folder that is synced. It also refuses to open what its
/// owner may not read, which the system would allow if the tests were run by root.
const WATCHER: &str = r#"
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[32], path[4096];
    sprintf(link, "/proc/self/fd/%d", file);
    DIR *folder = realpath(link, path) ? opendir(path) : NULL;
    if (folder) {
        int notes = openat(AT_FDCWD, getenv("SYNCED"), O_WRONLY | O_APPEND | O_CLOEXEC);
        for (struct dirent *entry; (entry = readdir(folder));)
            dprintf(notes, "%s/%s\n", path, entry->d_name);
        close(notes);
        closedir(folder);
    }
    return syscall(SYS_fsync, file);
}
int syncfs(int file) {
    int notes = openat(AT_FDCWD, getenv("SYNCED"), O_WRONLY | O_APPEND | O_CLOEXEC);
    dprintf(notes, "the whole file system\n");
    return close(notes);
}
int rename(const char *from, const char *to) {
    char old[4096], new[4096];
    if (!realpath(from, old) || renameat(AT_FDCWD, from, AT_FDCWD, to))
        return -1;
    int notes = openat(AT_FDCWD, getenv("SYNCED"), O_WRONLY | O_APPEND | O_CLOEXEC);
    if (realpath(to, new))
        dprintf(notes, "%s/ -> %s/\n", old, new);
    return close(notes);
}
int open64(const char *path, int flags, ...) {
    struct stat found;
    if (!stat(path, &found) && !(found.st_mode & S_IRUSR))
        return errno = EACCES, -1;
    return openat(AT_FDCWD, path, flags, 0600);
}
"#;

/// An empty folder, and a record of the names that commands have synced.
struct Watched {
    root: PathBuf,
    tools: TempDir,
}

impl Watched {
    async fn new() -> Self {
        let tools = TempDir::new().unwrap();
        let root = tools.path().canonicalize().unwrap().join("root");
        fs::create_dir(&root).unwrap();
        fs::write(tools.path().join("watcher.c"), WATCHER).unwrap();
        let mut build = Command::new("cc");
        build.args(["-shared", "-fPIC", "-o", "watcher.so", "watcher.c"]).current_dir(&tools);
        Ran::of(build).await.says(0, "");
        Self { root, tools }
    }

    /// Begins a new record, of this command.
    fn watch(&self, mut command: Command) -> Command {
        let [library, notes] = ["watcher.so", "synced"].map(|name| self.tools.path().join(name));
        fs::write(&notes, "").unwrap();
        command.env("LD_PRELOAD", library).env("SYNCED", notes);
        command
    }

    async fn run(&self, line: &str) {
        Ran::of(self.watch(tollgate(&self.root, line))).await.says(0, "");
    }

    /// Asserts that a power cut would leave the way to each file under `folder`.
    #[track_caller]
    fn keeps(&self, folder: &str) {
        let files = files_in(&self.root.join(folder));
        assert!(!files.is_empty(), "{folder} has no files");
        files.iter().for_each(|file| self.keeps_path(file));
    }

    #[track_caller]
    fn keeps_path(&self, path: &Path) {
        let notes = fs::read_to_string(self.tools.path().join("synced")).unwrap();
        let mut synced = Vec::<String>::new();
        for line in notes.lines() {
            match line.split_once(" -> ") {
                // The names inside a renamed folder stay synced, but its own new name is not.
                Some((old, new)) => {
                    synced.retain(|it| Path::new(it) != Path::new(new));
                    synced.iter_mut().for_each(|it| *it = it.replacen(old, new, 1));
                }
                None => synced.push(line.into()),
            }
        }
        for name in self.root.join(path).ancestors().take_while(|&name| name != self.root) {
            let is_synced = synced.iter().any(|line| Path::new(line) == name);
            assert!(is_synced, "the name {} was never synced", name.display());
        }
    }
}

#[tokio::test]
async fn init_syncs_the_names_of_the_cluster_file_and_the_secrets() {
    let disk = Watched::new().await;
    disk.run("init a b c --replicas 3 --out new/secure").await;
    disk.keeps("new/secure");
    disk.run("init a b c --replicas 3 --out new/insecure --insecure").await;
    disk.keeps("new/insecure");
}

#[tokio::test]
async fn founding_syncs_the_name_of_the_machines_cluster_file() {
    let disk = Watched::new().await;
    disk.run("init a=127.0.0.1 --shards 1 --replicas 1").await;
    disk.run("found --machine a --dir a").await;
    disk.keeps_path("a/cluster.toml".as_ref());
}

#[tokio::test]
async fn a_first_start_syncs_the_way_to_its_data() {
    let (disk, _turn) = (Watched::new().await, Scratch::new().await);
    let line = format!("dev --shards 1 --replicas 1 --port 0 --dir new/data {SETTINGS}");
    let mut dev = Daemon::start(disk.watch(tollgate(&disk.root, &line)));
    dev.prints("TOLLGATE_URL=").await;
    disk.keeps_path("new/data/replicas/0.0".as_ref());
    dev.stop(rustix::process::Signal::INT).await;
}

#[tokio::test]
async fn backup_export_and_restore_sync_the_way_to_what_they_write() {
    let (disk, dev) = (Watched::new().await, Dev::start(1, 1).await);
    let line = format!("backup {}", disk.root.join("new/backup").display());
    Ran::of(disk.watch(dev.command(&line))).await.says(0, "");
    disk.keeps("new/backup");
    disk.run("export --from new/backup new/csv").await;
    disk.keeps("new/csv");
    disk.run("restore new/backup --dev --replicas 1 --dir new/data").await;
    disk.keeps_path("new/data/cluster.toml".as_ref());
    disk.keeps_path("new/data/replicas/0.0".as_ref());
}

/// The operator may have just made it, or a command that was killed before its syncs.
#[tokio::test]
async fn an_empty_folder_counts_as_new() {
    let disk = Watched::new().await;
    fs::create_dir_all(disk.root.join("made/before")).unwrap();
    disk.run("init a --replicas 1 --out made/before --insecure").await;
    disk.keeps("made/before");
}

#[tokio::test]
async fn a_parent_that_cannot_be_read_is_no_error() {
    let disk = Watched::new().await;
    let parent = disk.root.join("closed");
    fs::create_dir(&parent).unwrap();
    fs::set_permissions(&parent, Permissions::from_mode(0o300)).unwrap();
    let init = disk.watch(tollgate(&disk.root, "init a --replicas 1 --out closed/new"));
    let ran = Ran::of(init).await;
    fs::set_permissions(&parent, Permissions::from_mode(0o700)).unwrap();
    ran.says(0, "Wrote");
    disk.keeps_path(&parent);
}

#[tokio::test]
async fn a_name_in_such_a_parent_is_synced_with_its_whole_file_system() {
    let disk = Watched::new().await;
    for (mode, is_needed) in [(0o700, false), (0o300, true)] {
        let parent = disk.root.join(mode.to_string());
        fs::create_dir(&parent).unwrap();
        fs::set_permissions(&parent, Permissions::from_mode(mode)).unwrap();
        disk.run(&format!("init a --replicas 1 --out {mode}/new")).await;
        fs::set_permissions(&parent, Permissions::from_mode(0o700)).unwrap();
        let synced = fs::read_to_string(disk.tools.path().join("synced")).unwrap();
        assert_eq!(synced.contains("the whole file system"), is_needed);
    }
}

#[tokio::test]
async fn certify_syncs_the_name_of_a_gateways_new_certificate() {
    let disk = Watched::new().await;
    disk.run("init a=127.0.0.1 --replicas 1").await;
    let file = disk.root.join("cluster.toml");
    let mut cluster = tollgate_local::read_cluster(&file).unwrap();
    cluster.machines[0].host = "127.0.0.2".into();
    tollgate_local::write_cluster(&file, &cluster).unwrap();
    disk.run("certify").await;
    // The name was there before, so the sync that counts is one that no longer finds the draft.
    let synced = fs::read_to_string(disk.tools.path().join("synced")).unwrap();
    let count = |end| synced.lines().filter(|line| line.ends_with(end)).count();
    assert!(count("/a/gateway.new") > 0 && count("/a/gateway.pem") > count("/a/gateway.new"));
}

/// A user may have no right to pass through the folders above. Root always has, but even root
/// cannot name a working directory by a path that is longer than the system allows.
#[tokio::test]
async fn commands_work_in_a_directory_that_cannot_be_reached_from_the_root() {
    let (scratch, dev) = (TempDir::new().unwrap(), Dev::start(1, 1).await);
    let (mut deep, long) = (scratch.path().to_owned(), vec!["x".repeat(250); 10].join("/"));
    for _ in 0..2 {
        fs::create_dir_all(deep.join(&long)).unwrap();
        std::os::unix::fs::symlink(&long, deep.join("down")).unwrap();
        deep.push("down");
    }
    Ran::of(tollgate(&deep, "init a --replicas 1")).await.says(0, "Wrote");

    dev.wallet(0, 5).await;
    let backup = scratch.path().join("backup").display().to_string();
    dev.run(&format!("backup {backup}")).await.says(0, "balanced");
    let restore = format!("restore {backup} --dev --replicas 1 --dir data");
    Ran::of(tollgate(&deep, &restore)).await.says(0, "Restored");
    let mut restored = Daemon::start(tollgate(&deep, "dev --port 0 --dir data"));
    restored.prints("TOLLGATE_URL=").await;
    restored.stop(rustix::process::Signal::INT).await;
}
