//! Gives up a connection between two servers that is open, and carries nothing.
//!
//! TCP notices a machine that has gone, but not a proxy that acknowledges bytes and passes none on. So a
//! server that keeps writing to a silent connection asks for a sign of life, and closes it if none comes.
//! Its next message dials again.

use std::time::{Duration, Instant};

use tollgate_ledger::VERSION_20;

use super::{Hangup, Id, Message, Network, connection::Party, peers::PeerFrame};

/// How long a connection may bring nothing before a write to it takes a ping along.
const PING_AFTER: Duration = Duration::from_secs(2);
/// How long that ping may go unanswered. A server that is merely overloaded would not be helped by a new handshake.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// Since when a connection has brought nothing.
#[derive(Default)]
pub struct Silence {
    /// How many bytes it had brought by then. A part of a frame counts, since a slow path takes long over a large one.
    heard_bytes: u64,
    since: Option<Instant>,
    is_pinged: bool,
}

impl<M: Message> Network<M> {
    /// Precedes each write. It fails if the other end is a server that has not answered a ping.
    pub(super) fn watch_silence(&mut self, now: Instant, id: Id) -> Result<(), Hangup> {
        let knows_pings = self.callers.all_speak(VERSION_20);
        let connection = self.connection(id);
        if !knows_pings || !matches!(connection.party, Party::Peer(_)) {
            return Ok(());
        }
        let (silence, heard_bytes) = (&mut connection.silence, connection.input.end());
        match silence.since.filter(|_| silence.heard_bytes == heard_bytes) {
            None => *silence = Silence { heard_bytes, since: Some(now), is_pinged: false },
            Some(since) if silence.is_pinged => {
                if now >= since + ANSWER_WITHIN && !connection.socket.is_readable() {
                    return Err(Hangup::Silent);
                }
            }
            Some(since) if now >= since + PING_AFTER => {
                (silence.since, silence.is_pinged) = (Some(now), true);
                connection.output.push_frame(&PeerFrame::<M>::Ping);
            }
            Some(_) => {}
        }
        Ok(())
    }

    pub(super) fn answer_ping(&mut self, id: Id) {
        self.connection(id).output.push_frame(&PeerFrame::<M>::Pong);
        self.plan_write(id);
    }
}
