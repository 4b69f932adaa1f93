//! What a rotation leaves of bug 31. Machine b misses both the removal of c and the rotation.

use super::*;
use crate::harness::copy_folder;

impl Site {
    /// Returns once b has believed c, and a and d have both refused b's certificate.
    async fn with_deceived_machine_shut_out(shared: Shared) -> (Self, Told) {
        let (mut site, told) = Self::with_c_replaced(shared).await;
        copy_folder(&site.scratch.path().join("secrets"), &site.scratch.path().join("old"));
        // This file still lists c, which must get no new key all the same.
        site.run("cert rotate --without b --cluster first.toml").await.says(0, "on, a, d use");
        site.deceive_b("old").await;
        for name in ["a", "d"] {
            site.until_logged(name, "invalid peer certificate: Revoked").await;
        }
        (site, told)
    }
}

in_both_layouts!(a_rotation_contains_the_lies_of_a_removed_machine, NONE, ALL);
async fn a_rotation_contains_the_lies_of_a_removed_machine(shared: Shared) {
    let (mut site, told) = Site::with_deceived_machine_shut_out(shared).await;
    told.check(&site.client()).await;
    site.run("cert admit c --cluster first.toml").await.says(1, "taken out for good");

    site.run("cert admit b").await.says(0, "move its\ndata folder aside");
    site.stop("b", Signal::TERM).await;
    fs::remove_dir_all(site.scratch.path().join("b")).unwrap();
    site.up("b", "");
    site.healthy().await;
    for name in ["a", "b", "d"] {
        site.assert_undeceived(name).await;
    }
    told.check(&site.client()).await;
}

#[tokio::test]
#[should_panic(expected = "a has believed forged moves")]
async fn a_deceived_machine_that_is_admitted_with_its_folder_passes_no_lie_on() {
    let (mut site, _) = Site::with_deceived_machine_shut_out(ALL).await;
    site.run("cert admit b").await.says(0, "Give b");
    site.stop("b", Signal::TERM).await;
    site.up("b", "");
    let file_of_b = || read_cluster(&site.scratch.path().join("b/cluster.toml")).unwrap();
    site.until_file_of("a", |file| file.shards == file_of_b().shards).await;
    site.assert_undeceived("a").await;
}
