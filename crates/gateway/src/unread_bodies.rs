//! Bounds what a connection of HTTP/2 can send while a body is left unread for the check of a token.
//!
//! The library queues each frame of that body without copying it, so each keeps the whole buffer in
//! which it arrived. Flow control counts only the frames, and not whatever was sent between them.

use tokio::sync::watch;

/// Up to this many of `Metered`'s portions are read meanwhile, after the one that was begun. That is
/// the connection's window, so one body alone never holds up the other streams.
const PORTIONS_MAX: usize = 4;

/// Those of one connection.
#[derive(Clone, Default)]
pub struct UnreadBodies(watch::Sender<State>);

#[derive(Default)]
struct State {
    bodies: usize,
    /// How many have been begun since there was last no such body.
    portions: usize,
}

/// Counts one body until it is dropped.
pub struct UnreadBody(UnreadBodies);

impl UnreadBodies {
    /// Its holder must not wait for anything that the connection has yet to read.
    pub fn add(&self) -> UnreadBody {
        self.0.send_modify(|state| state.bodies += 1);
        UnreadBody(self.clone())
    }

    /// Ends when another portion of the connection may be read.
    pub async fn make_room(&self) {
        self.0.send_modify(|state| state.portions += usize::from(state.bodies > 0));
        _ = self.0.subscribe().wait_for(|state| state.portions <= PORTIONS_MAX).await;
    }
}

impl Drop for UnreadBody {
    fn drop(&mut self) {
        self.0.0.send_modify(|state| {
            state.bodies -= 1;
            if state.bodies == 0 {
                state.portions = 0;
            }
        });
    }
}
