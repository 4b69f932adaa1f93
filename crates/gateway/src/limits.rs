//! The limits that several layers enforce together.

use std::time::Duration;

/// How long a request may take. It outlasts a failover several times over.
pub const DEADLINE: Duration = Duration::from_secs(5);
/// From the end of one request until the next one's head is whole.
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(60);
/// Drops a caller that has vanished, or has read nothing for this long.
pub const UNREAD_TIME_MAX: Duration = Duration::from_secs(30);
/// How long a token's success lets it hold places and memory. It may have been revoked since.
pub const TOKEN_TRUSTED_FOR: Duration = Duration::from_secs(10);
/// Bounds a request's head, and what is queued for a reader that is slow.
pub const BUFFER_BYTES_MAX: usize = 64 << 10;
/// A body up to this size is not charged to any budget.
pub const SMALL_BODY_BYTES: usize = 4 << 10;
