//! A new cluster: its ID, its certificates and its root token.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tollgate_ledger::Versions;
use tollgate_wire::{Cluster, Machine, Settings, Shard, Token, durable, tls::Secrets};
use uuid::Uuid;

use crate::{Folder, read_cluster, write_cluster};

/// The first revision of a new cluster, open to all until it is [`secure`]d. It is not checked.
pub fn cluster(machines: Vec<Machine>, shards: Vec<Shard>, settings: Settings) -> Cluster {
    let id = Uuid::now_v7().simple().to_string();
    Cluster {
        id,
        revision: 1,
        dev: false,
        root_token_hash: None,
        restored_from: None,
        first_version: Some(Versions::OURS.newest),
        doublings: 0,
        machine_versions: Default::default(),
        settings,
        machines,
        shards,
    }
}

/// Turns on TLS and tokens, and writes the certificates and the root token to `secrets`.
pub fn secure(cluster: &mut Cluster, secrets: &Path) -> Result<()> {
    let token = Token::from_entropy(rand::random());
    cluster.root_token_hash = Some(hash_of(&token));
    Secrets::generate(cluster)?.write(secrets)?;
    let path = root_token_path(secrets);
    let write =
        |mut file: File| writeln!(file, "{}", token.expose()).and_then(|()| file.sync_all());
    let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
    let written = file.and_then(write).and_then(|()| durable::sync_folder(secrets));
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a new cluster's file to `out`, with its secrets if it `is_secure`. The secrets get their
/// name last, so the next call knows what an interrupted one has left.
pub fn write(cluster: &mut Cluster, out: &Folder, is_secure: bool) -> Result<()> {
    let (file, secrets) = (out.cluster_file(), out.secrets());
    let draft = secrets.with_file_name(".tollgate-unfinished-secrets");
    durable::create_folder(out.path(), 0o777)
        .with_context(|| format!("cannot make {}", out.path().display()))?;
    let is_of_draft = |saved: Cluster| {
        root_token(&draft).is_ok_and(|token| saved.root_token_hash == Some(hash_of(&token)))
    };
    if !secrets.exists() && read_cluster(&file).is_ok_and(is_of_draft) {
        fs::remove_file(&file)?;
    }
    for path in [&file, &secrets] {
        ensure!(!path.exists(), "{} exists; pass another --out", path.display());
    }
    if draft.exists() {
        fs::remove_dir_all(&draft)?;
    }
    if !is_secure {
        return write_cluster(&file, cluster);
    }
    secure(cluster, &draft)?;
    write_cluster(&file, cluster)?;
    fs::rename(draft, secrets)?;
    Ok(durable::sync_folder(out.path())?)
}

fn hash_of(token: &Token) -> String {
    token.hash().map(|byte| format!("{byte:02x}")).concat()
}

/// Where [`secure`] leaves the root token.
pub fn root_token_path(secrets: &Path) -> PathBuf {
    secrets.join("root.token")
}

/// Reads the root token back.
pub fn root_token(secrets: &Path) -> Result<Token> {
    let path = root_token_path(secrets);
    let text =
        tollgate_wire::text::read(&path).with_context(|| format!("cannot read {}", path.display()));
    let token = Token::from(text?.as_str());
    ensure!(!token.expose().is_empty(), "{} is empty", path.display());
    Ok(token)
}
