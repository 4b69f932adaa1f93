//! The operator's key. A cluster has only its public half, so it can write to its store and never read it.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use x25519_dalek::{PublicKey, StaticSecret};

/// The size of a file of 128 random bits.
const FILE_BYTES_MIN: usize = 16;
/// What [`encrypt`] appends: a tag, and a public key.
pub(crate) const APPENDED_BYTES: usize = ring::aead::MAX_TAG_LEN + 32;

/// The secret that opens a store.
#[derive(Clone)]
pub struct Key(StaticSecret);

impl Key {
    /// The key that a file's contents stand for, apart from white space at their ends.
    pub fn read(path: &Path) -> Result<Self> {
        let shown = path.display();
        ensure!(!path.exists() || path.is_file(), "the store's key {shown} is no file");
        let bytes =
            fs::read(path).with_context(|| format!("cannot read the store's key {shown}"))?;
        let secret = bytes.trim_ascii();
        ensure!(
            secret.len() >= FILE_BYTES_MIN,
            "the store's key {shown} needs at least {FILE_BYTES_MIN} random bytes"
        );
        Ok(Self(blake3::derive_key("tollgate store key", secret).into()))
    }

    /// Writes a new key unless the file exists, and says whether it has.
    pub fn create(path: &Path) -> Result<bool> {
        let write = || {
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
            writeln!(file, "{}", blake3::Hash::from(rand::random::<[u8; 32]>()))?;
            file.sync_all()?;
            tollgate_wire::durable::sync_folder(path.canonicalize()?.parent().unwrap_or(path))
        };
        match write() {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            written => written.map(|()| true),
        }
        .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Its public half, in hex.
    pub fn public_text(&self) -> String {
        blake3::Hash::from(self.public()).to_string()
    }

    pub(crate) fn public(&self) -> [u8; 32] {
        PublicKey::from(&self.0).to_bytes()
    }

    /// Undoes [`encrypt`], if that was done for this key and beside the same `context`.
    pub(crate) fn decrypt(&self, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (body, sender) = sealed.split_last_chunk::<32>()?;
        let (cipher, mut body) =
            (cipher(&self.0, *sender, [*sender, self.public()]), body.to_vec());
        let length = cipher.open_in_place(only_nonce(), Aad::from(context), &mut body).ok()?.len();
        body.truncate(length);
        Some(body)
    }
}

/// Encrypts all but the `front` of `bytes` for the key with this public half, and appends what that key needs to
/// open it. The front is its context.
pub(crate) fn encrypt(public: [u8; 32], bytes: &mut Vec<u8>, front: usize) {
    let (context, body) = bytes.split_at_mut(front);
    let secret = StaticSecret::from(rand::random::<[u8; 32]>());
    let sender = PublicKey::from(&secret).to_bytes();
    let tag = cipher(&secret, public, [sender, public])
        .seal_in_place_separate_tag(only_nonce(), Aad::from(context), body)
        .expect("an object is far below the cipher's limit");
    bytes.extend(tag.as_ref().iter().chain(&sender));
}

fn cipher(ours: &StaticSecret, theirs: [u8; 32], [sender, receiver]: [[u8; 32]; 2]) -> LessSafeKey {
    let shared = ours.diffie_hellman(&theirs.into()).to_bytes();
    let key =
        blake3::derive_key("tollgate store object", [shared, sender, receiver].as_flattened());
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("it has the cipher's length"))
}

/// Each object has a key of its own.
fn only_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
