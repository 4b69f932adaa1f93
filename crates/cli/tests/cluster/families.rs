//! The number of families: chosen at founding, only ever lowered, and kept by backups.

use tempfile::TempDir;

use crate::{
    backup::{replace, run},
    harness::{Dev, until},
};

async fn shows(dev: &Dev, families: u16) {
    let status = async || dev.run("status --json").await.json()["families"].clone();
    until(status, |it| *it == families).await;
}

#[tokio::test]
async fn families_survive_a_restore_and_can_only_be_merged() {
    let kept = TempDir::new().unwrap();
    let backup = kept.path().join("backup");
    let dev = Dev::start_with(2, 3, |config| config.settings.families = Some(28)).await;
    shows(&dev, 28).await;
    dev.run(&format!("backup {}", backup.display())).await.says(0, "balanced");
    let dev = replace(dev, &backup).await;
    shows(&dev, 28).await;
    for change in ["families=56", "families=7", "families=8", "families=0", "--reset families"] {
        dev.run(&format!("set {change}")).await.says(3, "families can only be lowered");
    }
    dev.run("set families=14").await.says(0, "families = 14");
    shows(&dev, 14).await;
    dev.run("set families=28").await.says(3, "a divisor of 14");
}

#[tokio::test]
async fn the_shards_must_divide_the_families() {
    let dir = TempDir::new().unwrap();
    for line in ["init a b c --shards 4 --families 6", "dev --shards 4 --families 0"] {
        run(dir.path(), line).await.says(1, "families must be a multiple of the 4 shards");
    }
    run(dir.path(), "init a b c --shards 4 --families 8").await.says(0, "Wrote");
    let file = tollgate_local::read_cluster(&dir.path().join("cluster.toml")).unwrap();
    let mut edited = file.clone();
    (edited.revision, edited.settings.families) = (2, Some(16));
    assert!(file.restarted_with(&edited, "a").is_err() && file.updated_by(&edited).is_err());
}
