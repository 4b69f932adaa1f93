//! One connection to one replica: calls out and responses in, with a
//! [spare](tollgate_wire::spare) beside it once it has been busy.

use std::{
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use tollgate_wire::{
    Buffer, Call, Cluster, Node, Response,
    frame::{BadFrame, ClientFrame, FRAME_BYTES_MAX, ServerFrame, StreamId, Welcome},
    spare::{PATCH_BYTES_MAX, Patch, Purpose, Turn, Turns},
};
use uuid::Uuid;

use crate::{dial::Dialer, router::Loss, spacing::Spacing, strand::Strand};

/// The most that may wait to be written. A replica that far behind is hung up on.
const UNSENT_BYTES_MAX: usize = 64 << 20;

/// The least time between two tries for a spare, which a crowded replica refuses.
const SPARE_RETRY_GAP: Duration = Duration::from_secs(10);

/// The one stream of each connection.
const STREAM: StreamId = 1;

/// What a replica has sent.
pub(crate) enum Incoming {
    /// The epoch of its cluster file.
    Welcome(u64),
    Response(Response),
}

pub(crate) struct Connection {
    dialer: Arc<Dialer>,
    /// The cluster file whose address for the replica was dialled.
    pub cluster: Arc<Cluster>,
    node: Node,
    /// What its spare calls it.
    name: u128,
    main: Strand,
    welcomed: bool,
    spacing: Spacing,
    turns: Turns,
    spare: Option<Spare>,
    spare_tried_at: Option<Instant>,
}

struct Spare {
    strand: Strand,
    welcomed: bool,
}

impl Connection {
    /// It takes calls at once, and opens as it is polled.
    pub fn new(
        dialer: &Arc<Dialer>,
        cluster: Arc<Cluster>,
        node: Node,
        write_gap: Duration,
    ) -> Self {
        let name = Uuid::new_v4().as_u128();
        let mut main = dialer.dial(cluster.clone(), node, Purpose::Main(name));
        main.output.push_frame(&<ClientFrame>::Open(STREAM, node));
        Self {
            dialer: dialer.clone(),
            cluster,
            node,
            name,
            main,
            welcomed: false,
            spacing: Spacing::new(write_gap),
            turns: Turns::default(),
            spare: None,
            spare_tried_at: None,
        }
    }

    pub fn is_open(&self) -> bool {
        self.main.is_open()
    }

    pub fn is_welcomed(&self) -> bool {
        self.welcomed
    }

    pub fn queue(&mut self, call: &Call) {
        match call {
            Call::Request(number, _) => self.spacing.note_queued(*number),
            Call::Hurry(_) => self.spacing.hurry(),
            Call::Token(_) => {}
        }
        self.main.output.push_frame(&ClientFrame::Call(STREAM, call));
    }

    /// When something that has been held back is to be written.
    pub fn next_wake(&self, now: Instant) -> Option<Instant> {
        self.spacing.held_until(now).or(self.turns.next_wake())
    }

    /// Reads each socket once, and passes on each whole frame.
    pub fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        mut take: impl FnMut(Incoming),
    ) -> Poll<Result<(), Loss>> {
        let patched = self.spare.as_mut().map(|spare| spare.poll_read(cx, &mut self.main.input));
        let read = self.main.poll_read(cx)?;
        match patched {
            None | Some(Poll::Pending) => ready!(read),
            Some(Poll::Ready(Ok(()))) => {}
            Some(Poll::Ready(Err(_))) => self.spare = None,
        }
        if !self.welcomed {
            let Some(epoch) = pop_welcome(&mut self.main.input)? else {
                return Poll::Ready(Ok(()));
            };
            self.welcomed = true;
            take(Incoming::Welcome(epoch));
        }
        while let Some(frame) = self.main.input.pop_frame::<ServerFrame>(FRAME_BYTES_MAX)? {
            let ServerFrame::Response(_, response) = frame else {
                return Poll::Ready(Err(Loss::Broken("it has stopped or moved".into())));
            };
            self.spacing.note_answered(response.request);
            take(Incoming::Response(response));
        }
        Poll::Ready(Ok(()))
    }

    /// Writes all that is queued, unless it is too soon.
    pub fn poll_write(&mut self, cx: &mut Context<'_>, now: Instant) -> Poll<Result<(), Loss>> {
        if self.main.output.len() > UNSENT_BYTES_MAX {
            return Poll::Ready(Err(Loss::Broken("it does not read what it is sent".into())));
        }
        if self.spacing.held_until(now).is_some() {
            return Poll::Ready(Ok(()));
        }
        if self.spacing.note_written(now) {
            self.try_for_spare(cx, now);
        }
        let ready = self.spare.as_mut().filter(|it| it.welcomed && it.strand.is_written());
        let turn = self.turns.take(now, &self.main.output, ready.is_some());
        if let Turn::Spare(patch) = &turn {
            ready.expect("it was ready").strand.output.push_frame(patch);
        }
        self.spare.take_if(|spare| matches!(spare.strand.poll_write(cx), Poll::Ready(Err(_))));
        if turn == Turn::Main { self.main.poll_write(cx) } else { Poll::Ready(Ok(())) }
    }

    fn try_for_spare(&mut self, cx: &Context<'_>, now: Instant) {
        let is_due = self.spare_tried_at.is_none_or(|at| at + SPARE_RETRY_GAP <= now);
        if self.welcomed && self.spare.is_none() && is_due {
            let strand =
                self.dialer.dial(self.cluster.clone(), self.node, Purpose::Spare(self.name));
            (self.spare, self.spare_tried_at) =
                (Some(Spare { strand, welcomed: false }), Some(now));
            cx.waker().wake_by_ref();
        }
    }
}

impl Spare {
    /// Reads once, and merges each whole patch into `main`.
    fn poll_read(&mut self, cx: &mut Context<'_>, main: &mut Buffer) -> Poll<Result<(), Loss>> {
        ready!(self.strand.poll_read(cx))?;
        let input = &mut self.strand.input;
        self.welcomed = self.welcomed || pop_welcome(input)?.is_some();
        while self.welcomed
            && let Some(Patch { offset, bytes }) = input.pop_frame(PATCH_BYTES_MAX)?
        {
            main.merge(offset, &bytes);
        }
        Poll::Ready(Ok(()))
    }
}

/// The epoch of the replica's cluster file, once its welcome is all there.
fn pop_welcome(input: &mut Buffer) -> Result<Option<u64>, Loss> {
    let welcome = input.pop_frame::<Welcome>(FRAME_BYTES_MAX).map_err(|_| {
        Loss::Mismatch("it is no replica, or it has TLS and the cluster file does not".into())
    })?;
    Ok(welcome.transpose().map_err(Loss::Mismatch)?.map(|accepted| accepted.epoch))
}

impl From<BadFrame> for Loss {
    fn from(bad: BadFrame) -> Self {
        Self::Broken(bad.to_string())
    }
}
