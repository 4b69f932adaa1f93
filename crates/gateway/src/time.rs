//! Times as the API gives them.

use std::time::SystemTime;

pub fn unix_ms() -> u64 {
    to_unix_ms(SystemTime::now())
}

/// A time as the API gives it.
pub fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
