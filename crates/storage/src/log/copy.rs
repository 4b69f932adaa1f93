//! Copying a group for a [fork](crate::fork).

use tollgate_consensus::{Disk, Write};

use super::{
    GroupId, SharedLog,
    index::Group,
    item::{Evidence, State},
    read::read_records,
};
use crate::{Error, error::Result, files::Stamp};

/// About how much is copied with one sync.
const FRAME_BYTES: usize = 2 << 20;

impl SharedLog {
    /// Gives a new group the records and the standing of one in `source`, whose disk it then is as good or as bad as.
    /// The original comes with the verdict on its folder, and the copy with the stamp of its identity file. Neither
    /// may be open, and the log must be flushed next.
    pub fn copy_group(
        &self,
        source: &Self,
        (original, disk): (GroupId, Disk),
        (copy, identity): (GroupId, Stamp),
    ) -> Result<()> {
        let Some(mut group) = source.index().group(original).cloned() else { return Ok(()) };
        let evidence = match disk {
            _ if planted::bug("copy-is-above-suspicion") => Evidence::None,
            Disk::Copied => Evidence::Copied,
            _ => group.state.evidence,
        };
        let (first, needs_cover) = (group.first, group.needs_cover);
        let empty =
            State { identity, next_batch: first, covered_by: needs_cover, ..group.state.clone() };
        self.index().insert(copy, Group { state: empty, first, needs_cover, ..Group::default() });
        self.start_session(copy, identity, group.state.snapshot);

        let (mut writes, mut bytes) = (Vec::new(), 0);
        for batch in group.batches.make_contiguous().chunks(1) {
            let mut records = Vec::new();
            match read_records(&*source.files, &source.seal, batch, &mut |it| records.push(it)) {
                Ok(()) => writes.push((copy.node, Write { number: 0, records })),
                // The original will find the same, and both are then rebuilt from peers.
                Err(Error::Damaged(_)) => {
                    self.retire(copy);
                    return Ok(());
                }
                Err(error) => return Err(error),
            }
            bytes += batch[0].place.bytes as usize;
            if bytes >= FRAME_BYTES {
                self.commit(&mut self.writer(), &std::mem::take(&mut writes))?;
                bytes = 0;
            }
        }
        self.commit(&mut self.writer(), &writes)?;
        self.index().accuse(copy, evidence);
        let is_vouched_for = source.mark().vouches_for(original);
        Ok(self.mark().vouch_for(is_vouched_for.then_some(copy))?)
    }
}
