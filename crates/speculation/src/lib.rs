//! What a leader shows before the books have it.

mod caps;

pub use caps::{Cap, Caps};
