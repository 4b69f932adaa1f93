//! Gives a machine a [trunk](tollgate_wire::trunk) once two connections to its loops have been busy.
//!
//! The connections on a trunk are spaced as one, and are written together.

use std::{
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Instant,
};

use tollgate_wire::{
    Node,
    spare::Purpose,
    trunk::{BranchId, TRUNK_FRAME_BYTES_MAX, TrunkFrame},
};

use super::{ConnectionWaker, Key, Pool, Pooled, READS_PER_TURN_MAX};
use crate::{
    connection::{Incoming, pop_welcome},
    router::Loss,
    socket::Socket,
};

/// What wakes a trunk has this bit in its key, beside the number of the machine.
pub(super) const TRUNK: Key = 1 << (Key::BITS - 1);

pub(super) struct Trunk {
    socket: Socket,
    waker: Waker,
    is_welcomed: bool,
    last_branch: BranchId,
}

impl Trunk {
    /// Reads once, and passes on each whole frame.
    fn poll_read(&mut self, mut take: impl FnMut(TrunkFrame)) -> Poll<Result<(), Loss>> {
        ready!(self.socket.poll_read(&mut Context::from_waker(&self.waker)))?;
        let input = &mut self.socket.input;
        self.is_welcomed = self.is_welcomed || pop_welcome(input)?.is_some();
        while self.is_welcomed
            && let Some(frame) = input.pop_frame(TRUNK_FRAME_BYTES_MAX)?
        {
            take(frame);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_write(&mut self) -> Poll<Result<(), Loss>> {
        self.socket.poll_write(&mut Context::from_waker(&self.waker))
    }
}

impl Pool {
    /// Dials a trunk for a connection that has become busy, or has it join the one that there is.
    pub(super) fn seek_trunk(&mut self, now: Instant, key: Key) {
        let number = self.connections[key].machine;
        let machine = &mut self.machines[number];
        let mut others = machine.connections.iter().filter(|&&it| it != key);
        let has_company = others.any(|&it| self.connections[it].connection.wants_trunk(now));
        let connection = &mut self.connections[key].connection;
        match &mut machine.trunk {
            None if has_company => {
                let (name, target) = connection.ask_to_join(now, 0);
                let socket = self.dialer.dial(target, Purpose::Trunk(name));
                let waker =
                    Waker::from(Arc::new(ConnectionWaker(TRUNK | number, self.woken.clone())));
                waker.wake_by_ref();
                machine.trunk = Some(Trunk { socket, waker, is_welcomed: false, last_branch: 0 });
            }
            Some(trunk) if trunk.is_welcomed => {
                let Some(branch) = trunk.last_branch.checked_add(1) else {
                    return self.drop_trunk(number);
                };
                let event_loop = connection.shared_loop().map_or(0, |it| it.index() as u8);
                let (name, _) = connection.ask_to_join(now, branch);
                trunk.socket.output.push_frame(&TrunkFrame::Join { branch, event_loop, name });
                trunk.last_branch = branch;
                trunk.waker.wake_by_ref();
            }
            None | Some(_) => {}
        }
    }

    /// Its connections write at once whatever they have left to it.
    pub(super) fn drop_trunk(&mut self, machine: usize) {
        self.machines[machine].trunk = None;
        for &key in &self.machines[machine].connections {
            self.connections[key].connection.leave_trunk();
            self.to_write.mark_ready(key);
        }
    }

    pub(super) fn read_trunk(
        &mut self,
        now: Instant,
        number: usize,
        mut take: impl FnMut(Node, Incoming),
    ) {
        let machine = &mut self.machines[number];
        let Some(trunk) = &mut machine.trunk else { return };
        let mut patched = Vec::new();
        let mut merge = |frame| {
            let TrunkFrame::Patch(branch, patch) = frame else { return };
            let takes_it =
                |key: &&Key| self.connections[**key].connection.take_patch(branch, &patch);
            let key = machine.connections.iter().find(takes_it);
            patched.extend(key.copied().filter(|it| !patched.contains(it)));
        };
        let reads = (0..READS_PER_TURN_MAX).map(|_| trunk.poll_read(&mut merge));
        let end = { reads }.find(|read| *read != Poll::Ready(Ok(())));
        if end.is_none() {
            trunk.waker.wake_by_ref();
        }
        if matches!(end, Some(Poll::Ready(Err(_))))
            || matches!(trunk.poll_write(), Poll::Ready(Err(_)))
        {
            self.drop_trunk(number);
        }
        patched.into_iter().for_each(|key| self.read_connection(now, key, &mut take));
    }

    /// Writes all the connections on the trunk of this machine, unless it is too soon.
    pub(super) fn write_trunk(&mut self, now: Instant, number: usize) {
        let machine = &mut self.machines[number];
        let trunk = machine.trunk.as_mut().expect("a connection is on it");
        let branches =
            machine.connections.iter().map(|&key| (key, &self.connections[key].connection));
        let branches = branches.filter(|(_, it)| it.is_on_trunk());
        let unanswered = branches.clone().map(|(_, it)| it.spacing().unanswered()).sum();
        let queued = branches.clone().filter(|(_, it)| it.spacing().is_queued());
        let holds = queued.map(|(_, it)| it.spacing().held_among(now, unanswered));
        if let Some(Some(until)) = holds.min() {
            return branches.for_each(|(key, _)| self.to_write.schedule(key, Some(until)));
        }
        let mut is_fit = !trunk.socket.is_unflushed() && !trunk.socket.watch_losses(now);
        let is_write = branches.clone().any(|(_, it)| it.spacing().is_queued());
        let mut failed = Vec::new();
        for &key in &machine.connections {
            let Pooled { connection, waker, .. } = &mut self.connections[key];
            if connection.is_on_trunk() {
                let cx = &mut Context::from_waker(waker);
                if let Poll::Ready(Err(loss)) =
                    connection.poll_write_by(cx, now, &mut trunk.socket, is_write)
                {
                    failed.push((key, loss));
                }
                is_fit &= !connection.is_lossy();
                self.to_write.schedule(key, connection.next_wake(now));
            }
        }
        if matches!(trunk.poll_write(), Poll::Ready(Err(_))) || !is_fit {
            self.drop_trunk(number);
        }
        failed.into_iter().for_each(|(key, loss)| self.fail(key, &loss));
    }
}
