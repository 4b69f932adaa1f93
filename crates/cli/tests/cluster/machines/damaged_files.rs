//! Bug 342: a flipped bit in a file that a machine keeps for itself is repaired.

use super::*;

#[tokio::test]
async fn flipped_bits_in_a_machines_own_files_are_repaired() {
    let (mut site, load) = Site::found(ALL).await;
    let folder = site.scratch.path().join("a");
    let flip = |name: &str, after: &str| {
        let sound = fs::read_to_string(folder.join(name)).unwrap();
        let mut bytes = sound.clone().into_bytes();
        bytes[sound.find(after).unwrap() + after.len()] ^= 1;
        fs::write(folder.join(name), bytes).unwrap();
    };
    let (copies, version) = (["cluster.toml", "server/cluster.toml"], site.cluster().first_version);
    let are_sound = async || {
        copies.iter().all(|name| {
            read_cluster(&folder.join(name)).is_ok_and(|it| it.first_version == version)
        })
    };

    site.stop("a", Signal::TERM).await;
    flip("machine", "");
    copies.iter().for_each(|name| flip(name, "first_version = 2"));
    site.up("a", "");
    site.healthy().await;
    assert!(are_sound().await);
    assert_eq!(fs::read_to_string(folder.join("machine")).unwrap(), "a\n");

    // A disk's damage leaves the file's time as it was.
    let (copy, rotten) = (folder.join(copies[0]), folder.join("rotten"));
    fs::copy(&copy, &rotten).unwrap();
    flip("rotten", "first_version = 2");
    let time = copy.metadata().unwrap().modified().unwrap();
    fs::File::open(&rotten).unwrap().set_modified(time).unwrap();
    fs::rename(rotten, copy).unwrap();
    until(are_sound, |&are_sound| are_sound).await;

    // A server that crashes is not started with a damaged copy.
    flip(copies[0], "first_version = 2");
    let is_server = |(_, line): &(u32, String)| line.contains("server --machine a");
    let (server, _) = processes_in(site.scratch.path()).into_iter().find(is_server).unwrap();
    kill_process(Pid::from_raw(server as i32).unwrap(), Signal::KILL).unwrap();
    until(are_sound, |&are_sound| are_sound).await;
    site.healthy().await;
    load.finish().await;
}

/// Bug 442. A process that reads the unmapped start of its own memory gets EIO, as from a bad sector.
#[tokio::test]
async fn a_machine_without_seats_gives_up_an_unreadable_log_and_can_take_a_seat() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    load.finish().await;
    site.add_spare("d").await;
    site.stop("d", Signal::TERM).await;
    let mut segments = crate::harness::files_in(&site.scratch.path().join("d/server"));
    segments.retain(|it| it.file_name().unwrap().to_str().unwrap().starts_with("log-"));
    segments.retain(|it| it.extension().is_none());
    assert!(!segments.is_empty());
    for file in &segments {
        fs::remove_file(file).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", file).unwrap();
    }
    site.up("d", "");
    until(async || segments.iter().any(|it| it.is_symlink()), |is_left| !is_left).await;
    site.run("move 0.2 --to d").await.says(0, "Done");
    site.healthy().await;
}
