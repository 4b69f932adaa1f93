//! The mark: a note of the log's last synced frame, kept where no rollback of the volume can reach it.
//!
//! A volume that has gone back in time looks exactly like one that has not. So after each sync, and
//! before anything that rests on it leaves, the log names that frame in a file in the machine's memory.
//! The file outlives the process but not the boot. At the next start:
//!
//! | the log ends                                       | the mark                                  |
//! |----------------------------------------------------|-------------------------------------------|
//! | with the marked frame, or one frame after it       | vouches for the replicas that it lists    |
//! | before the marked frame, or with another in its place | proves the log old                     |
//! | later still, or its files are not the marked ones  | says nothing, like a mark that is missing |
//!
//! One frame more is what a process leaves that is killed between a sync and its mark. Any more were
//! written by a process that did not see this mark, and that one may have gone further still.
//!
//! A `chown` or `chmod` changes the files' times as a copy in place does. If the log still ends with the
//! marked frame, nothing has gone back, so those times are not held against it.
//!
//! A replica is listed only once its disk is known to hold all that it has promised. Otherwise a
//! second restart would vouch for a rollback that came before the first.

mod place;

use std::{collections::BTreeSet, io};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::place::Name;
pub(crate) use self::place::{claim_in_memory, path_in_memory};
use crate::{
    files::{File, Stamp},
    gauge::Gauge,
    log::{GroupId, frame::FrameId},
};

/// Where a server keeps its mark, and what was there when it started.
pub(crate) struct MarkFile {
    pub file: Box<dyn File>,
    /// Where the mark begins in the file, after a line that tells a person whose it is.
    pub offset: u64,
    pub found: Vec<u8>,
    /// None if nothing can delete the file.
    pub name: Option<Name>,
}

#[derive(Default, Serialize, Deserialize)]
struct Note {
    /// The stamp of the file that says whose log this is, which is made and discarded with the log.
    log: Stamp,
    frame: Option<FrameId>,
    vouched_for: BTreeSet<GroupId>,
}

/// A server's mark. With no file to keep it in, it still serves replicas that restart within the process.
#[derive(Default)]
pub(crate) struct Mark {
    note: Note,
    place: Option<MarkFile>,
    gauge: Option<Gauge>,
}

/// What a mark proves of the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Proof {
    Current,
    Old,
    Nothing,
}

impl Mark {
    /// Holds the mark that was found against the log with this stamp, which ends with these two frames.
    /// A log that `is_copy` is in other files than the mark's, whatever its stamp.
    /// It writes nothing, so the evidence stands until the next frame.
    pub fn resume(
        place: Option<MarkFile>,
        (log, is_copy): (Stamp, bool),
        [previous, last]: [Option<FrameId>; 2],
    ) -> (Self, Proof) {
        let found = place.as_ref().and_then(|place| decode(&place.found));
        let Note { log: marked, frame, mut vouched_for } =
            found.filter(|note| note.log.has_inode_of(log) && !is_copy).unwrap_or_default();
        let is_held = frame.is_some()
            && ([previous, last].contains(&frame) || planted::bug("mark-vouches-for-rollback"));
        let is_behind = frame.is_some() && last.map(|it| it.start) <= frame.map(|it| it.start);
        let proof = match is_held {
            true => Proof::Current,
            false if is_behind && is_same_file(marked, log) => Proof::Old,
            false => Proof::Nothing,
        };
        if !is_held {
            vouched_for.clear();
        }
        (Self { note: Note { log, frame: last, vouched_for }, place, gauge: None }, proof)
    }

    /// Has the log's gauge follow the frames from now on.
    pub fn drive(&mut self, gauge: Option<Gauge>) {
        self.gauge = gauge;
    }

    pub fn is_kept(&self) -> bool {
        self.place.is_some()
    }

    pub fn vouches_for(&self, id: GroupId) -> bool {
        self.note.vouched_for.contains(&id)
    }

    pub fn vouch_for(&mut self, ids: impl IntoIterator<Item = GroupId>) -> io::Result<()> {
        self.note.vouched_for.extend(ids);
        self.save()
    }

    /// The file follows with the next frame, and so before the group's tombstone or its claim is acted on.
    pub fn forget(&mut self, id: GroupId) {
        self.note.vouched_for.remove(&id);
    }

    /// This process has changed the file that the mark knows its log by.
    pub fn follow(&mut self, log: Stamp) -> io::Result<()> {
        self.note.log = log;
        self.save()
    }

    pub fn note_synced(&mut self, frame: FrameId) -> io::Result<()> {
        self.note.frame = Some(frame);
        self.gauge.iter_mut().for_each(|it| it.follow(frame.start));
        self.save()
    }

    /// Makes the file again if it has been deleted. That is safe, since the note is up to date.
    pub fn renew(&mut self) -> io::Result<()> {
        let name = self.place.as_ref().and_then(|place| place.name.as_ref());
        let Some(place) = name.and_then(Name::claim_if_deleted) else { return Ok(()) };
        self.place = Some(place);
        self.save()
    }

    /// After an error the server must stop before anything leaves, since a stale mark would vouch falsely.
    pub fn save(&mut self) -> io::Result<()> {
        let Some(MarkFile { file, offset, .. }) = &mut self.place else { return Ok(()) };
        let mut bytes = postcard::to_stdvec(&self.note).expect("a mark can be encoded");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let explain = |error| io::Error::other(format!("cannot update its mark: {error}"));
        file.write_at(*offset, &bytes).map_err(explain)
    }
}

/// A volume that is written back in place changes the files' other times. But without a birth time,
/// only those tell a new file from the one that had its inode before.
fn is_same_file(one: Stamp, other: Stamp) -> bool {
    one == other || (one.born_ns != 0 && (one.inode, one.born_ns) == (other.inode, other.born_ns))
}

/// The rest of a longer mark may follow the checksum.
fn decode(bytes: &[u8]) -> Option<Note> {
    let (note, rest) = postcard::take_from_bytes(bytes).ok()?;
    let checksum = xxh3_64(&bytes[..bytes.len() - rest.len()]);
    rest.starts_with(&checksum.to_le_bytes()).then_some(note)
}
