//! How a run derives one key from another. That never changes, since payments are found again by those keys.

use uuid::Builder;

use crate::Key;

impl Key {
    /// `self.suffix`, or else its hash: with this key's date if it has one, as a retention demands.
    pub fn derive(&self, suffix: &str) -> Self {
        let text = format!("{self}.{suffix}");
        match self.date_ms() {
            0 => text
                .parse()
                .unwrap_or_else(|_| Builder::from_custom_bytes(hash(&text)).into_uuid().into()),
            date_ms => {
                Builder::from_unix_timestamp_millis(date_ms, &hash(&text)).into_uuid().into()
            }
        }
    }

    /// A transfer that fails uses up its key, so each attempt, from 1, at the row with this first key has its own.
    pub fn of_attempt(&self, attempt: u32) -> Self {
        if attempt == 1 { self.clone() } else { self.derive(&format!("try{attempt}")) }
    }
}

fn hash<const N: usize>(text: &str) -> [u8; N] {
    *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("it has 32")
}
