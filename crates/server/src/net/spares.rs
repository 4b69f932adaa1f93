//! The [spare connections](tollgate_wire::spare) of busy clients.
//!
//! A spare is a favour: it may be refused or dropped at any time, and its client loses nothing.

use std::time::Instant;

use tollgate_wire::spare::{PATCH_BYTES_MAX, Patch, Turn};

use super::{Hangup, Id, Message, Network, connection::Party, limits::PATCHED_BYTES_MAX};

impl<M: Message> Network<M> {
    /// Takes `id` as the spare of the client that has given this `name`.
    pub(super) fn add_spare(&mut self, id: Id, name: u128) -> Result<Party, String> {
        let is_crowded = self.clients >= self.clients_max / 2;
        let is_named = |party, given| party == Party::Client { known: true } && given == Some(name);
        let main = self.connections.iter_mut().find(|(_, each)| is_named(each.party, each.name));
        let (&main, connection) = main
            .filter(|(_, main)| main.spare.is_none() && !is_crowded)
            .ok_or("there is no room for a spare, or no client that it could belong to")?;
        connection.spare = Some(id);
        let owner = connection.owner;
        self.connection(id).owner = owner;
        self.clients += 1;
        Ok(Party::Spare(main))
    }

    /// One turn of a spare. Returns the work that it brought.
    pub(super) fn read_spare(&mut self, now: Instant, id: Id, main: Id) -> Result<usize, Hangup> {
        let [Some(spare), Some(client)] = self.connections.get_disjoint_mut([&id, &main]) else {
            unreachable!("a spare closes with its client");
        };
        let mut work = 0;
        spare.has_frames = false;
        while let Some(Patch { offset, bytes }) = spare.input.pop_frame(PATCH_BYTES_MAX)? {
            work += 1;
            if client.input.len() < PATCHED_BYTES_MAX {
                client.input.merge(offset, &bytes);
            }
        }
        if client.has_frames || client.is_paused() {
            client.has_frames = true;
        } else {
            match self.take_calls(now, main) {
                Ok(calls) => work += calls,
                Err(hangup) => {
                    self.connection(main).spare = None;
                    self.close(now, main, hangup);
                    return Err(Hangup::Closed);
                }
            }
        }
        self.refile(main);
        Ok(work)
    }

    /// Whether a connection's output should be written now. If not, it has gone by the spare.
    pub(super) fn take_turn(&mut self, now: Instant, id: Id) -> bool {
        let spare = self.connections[&id].spare.filter(|id| self.connections[id].is_written());
        let main = self.connection(id);
        match main.turns.take(now, &main.output, spare.is_some()) {
            Turn::Main => true,
            Turn::Neither => false,
            Turn::Spare(patch) => {
                let spare = spare.expect("it was ready");
                self.connection(spare).output.push_frame(&patch);
                self.plan_write(spare);
                false
            }
        }
    }
}
