//! How the bytes of one sync lie in a segment, so that a torn write and a bad disk never look alike.
//!
//! A *frame* is all that one sync wrote. It is cut into *fragments* that never cross a sector, each
//! with its own checksum, and laid over zeros. A sector is written whole or not at all, so whatever
//! a crash does, every sector still holds valid fragments followed by zeros. Anything else is
//! damage, even in the very last frame, where one checksum over a whole frame could not tell.
//!
//! Each fragment also names the offset at which its frame began. A frame is written only after the
//! one before it was synced, so past the first gap there can be pieces of one frame alone, in any
//! combination. A piece of a later frame proves that the gap had been synced: damage again.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::seal::Seal;
use crate::files::SECTOR_BYTES;

/// A checksum (4 bytes), the frame's offset (4), and the length with [`LAST`] (2).
const HEADER_BYTES: usize = 10;
const LAST: u16 = 1 << 15;

/// The first offset from `offset` on at which a fragment has room.
fn align(offset: usize) -> usize {
    let room = SECTOR_BYTES - offset % SECTOR_BYTES;
    if room > HEADER_BYTES { offset } else { offset + room }
}

/// Replaces `out` with the bytes to write at `end`, the end of the segment's last frame.
pub(super) fn encode(seal: &Seal, segment: u64, end: usize, mut payload: &[u8], out: &mut Vec<u8>) {
    out.clear();
    let start = u32::try_from(align(end)).expect("a segment is far below 4 GiB");
    while !payload.is_empty() {
        let offset = align(end + out.len());
        let room = SECTOR_BYTES - offset % SECTOR_BYTES - HEADER_BYTES;
        let piece;
        (piece, payload) = payload.split_at(room.min(payload.len()));
        let length = piece.len() as u16 | if payload.is_empty() { LAST } else { 0 };

        let at = offset - end;
        out.resize(at + 4, 0);
        out.extend_from_slice(&start.to_le_bytes());
        out.extend_from_slice(&length.to_le_bytes());
        out.extend_from_slice(piece);
        let checksum = seal.checksum((segment, offset), &out[at + 4..]);
        out[at..at + 4].copy_from_slice(&checksum);
    }
}

/// Names a frame by its position and its checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FrameId {
    /// Its segment, and its offset there.
    pub start: (u64, usize),
    checksum: u64,
}

impl FrameId {
    /// The frame with this payload that was written at `start`.
    pub(super) fn new(segment: u64, start: usize, payload: &[u8]) -> Self {
        Self { start: (segment, align(start)), checksum: xxh3_64(payload) }
    }
}

/// Where a piece of a frame's payload lies, so that it can be read without the rest of the frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place {
    pub segment: u64,
    /// Of its first byte in the file.
    offset: u32,
    /// Without the headers of the fragments.
    pub bytes: u32,
}

impl Place {
    /// The place of `range` in the payload of the frame that was written at `start`.
    pub fn new(segment: u64, start: usize, range: Range<usize>) -> Self {
        let offset = advance(align(start) + HEADER_BYTES, range.start);
        let narrow = |number| u32::try_from(number).expect("a segment is far below 4 GiB");
        Self { segment, offset: narrow(offset), bytes: narrow(range.len()) }
    }

    /// The whole sectors that it touches.
    pub fn sectors(&self) -> Range<usize> {
        let offset = self.offset as usize;
        let last = advance(offset, self.bytes as usize - 1);
        offset - offset % SECTOR_BYTES..(last + 1).next_multiple_of(SECTOR_BYTES)
    }

    /// Replaces `out` with its bytes, given the file from the start of its first sector. It fails if
    /// a checksum does.
    pub fn extract(&self, seal: &Seal, sectors: &[u8], out: &mut Vec<u8>) -> Option<()> {
        out.clear();
        let (base, wanted) = (self.sectors().start, self.bytes as usize);
        let mut offset = base;
        while out.len() < wanted {
            let piece =
                Fragment::read(seal, self.segment, offset, sectors.get(offset - base..)?)?.piece;
            let skipped = (self.offset as usize).saturating_sub(offset + HEADER_BYTES);
            out.extend_from_slice(piece.get(skipped..).unwrap_or_default());
            offset = align(offset + HEADER_BYTES + piece.len());
        }
        out.truncate(wanted);
        Some(())
    }
}

/// The most payload that a frame written at `end` can hold without passing the sector boundary `limit`.
pub(super) fn capacity(end: usize, limit: usize) -> usize {
    let start = align(end).min(limit);
    limit - start - (limit - start).div_ceil(SECTOR_BYTES) * HEADER_BYTES
}

/// The offset of the byte of a payload that comes `bytes` after the one at `offset`.
fn advance(offset: usize, bytes: usize) -> usize {
    const PIECE_BYTES: usize = SECTOR_BYTES - HEADER_BYTES;
    let within = offset % SECTOR_BYTES - HEADER_BYTES + bytes;
    (offset / SECTOR_BYTES + within / PIECE_BYTES) * SECTOR_BYTES
        + HEADER_BYTES
        + within % PIECE_BYTES
}

/// The offset of bytes that no crash could have left.
#[derive(Debug, PartialEq)]
pub(super) struct BadBytes(pub usize);

/// Where a segment's frames stop.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Tail {
    /// The last whole frame. It ends at 0 if there is none.
    pub last: Range<usize>,
    /// Pieces of a torn frame lie between the end of `last` and here.
    pub torn_end: usize,
}

/// Gives the offset and the payload of each whole frame to `take`, which says whether it made sense.
/// `seal` learns which frame is the first that is tied to the log.
pub(super) fn scan(
    seal: &Seal,
    segment: u64,
    file: &[u8],
    mut take: impl FnMut(usize, &[u8]) -> bool,
) -> Result<Tail, BadBytes> {
    let (mut tail, mut payload, mut torn) = (Tail::default(), Vec::new(), false);
    for (number, mut rest) in file.chunks(SECTOR_BYTES).enumerate() {
        let mut offset = number * SECTOR_BYTES;
        while *rest != [0; SECTOR_BYTES][..rest.len()] {
            let start = align(tail.last.end);
            let mut fragment = Fragment::read(seal, segment, offset, rest);
            if fragment.is_none()
                && payload.is_empty()
                && Fragment::read(&seal.all_tied(), segment, offset, rest).is_some()
            {
                seal.tie_from((segment, start));
                fragment = Fragment::read(seal, segment, offset, rest);
            }
            let fragment = fragment.filter(|it| it.start == start);
            let Fragment { piece, last, .. } = fragment.ok_or(BadBytes(offset))?;
            torn |= offset != align(tail.torn_end);
            offset += HEADER_BYTES + piece.len();
            rest = &rest[HEADER_BYTES + piece.len()..];
            tail.torn_end = offset;
            payload.extend_from_slice(piece);
            if last && !torn {
                take(start, &payload).then_some(()).ok_or(BadBytes(start))?;
                payload.clear();
                tail.last = start..offset;
            }
        }
    }
    Ok(tail)
}

struct Fragment<'a> {
    start: usize,
    last: bool,
    piece: &'a [u8],
}

impl<'a> Fragment<'a> {
    fn read(seal: &Seal, segment: u64, offset: usize, bytes: &'a [u8]) -> Option<Self> {
        let (expected, covered) = bytes.split_first_chunk()?;
        let (start, rest) = covered.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (start, length) = (u32::from_le_bytes(*start) as usize, u16::from_le_bytes(*length));
        let piece = rest.get(..usize::from(length & !LAST))?;
        let covered = &covered[..HEADER_BYTES - 4 + piece.len()];
        let fragment = Self { start, last: length & LAST != 0, piece };
        (seal.checksum((segment, offset), covered) == *expected).then_some(fragment)
    }
}

/// A segment with the last frame's payload changed, and its checksums right.
#[cfg(test)]
pub(crate) fn forge(
    folder: &dyn crate::files::Files,
    segment: u64,
    file: &[u8],
    change: impl Fn(&mut [u8]),
) -> Vec<u8> {
    let seal = Seal::of(folder).unwrap();
    let (mut payload, mut frame, mut file) = (Vec::new(), Vec::new(), file.to_vec());
    let keep = |_, each: &[u8]| {
        payload = each.to_vec();
        true
    };
    let last = scan(&seal, segment, &file, keep).unwrap().last;
    change(&mut payload);
    encode(&seal, segment, last.start, &payload, &mut frame);
    file[last].copy_from_slice(&frame);
    file
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A segment of frames with these lengths, and where each ends.
    fn segment(lengths: &[usize]) -> (Vec<u8>, Vec<usize>) {
        let (mut file, mut ends, mut frame) = (Vec::new(), Vec::new(), Vec::new());
        for &length in lengths {
            encode(&Seal::default(), 1, file.len(), &vec![0; length], &mut frame);
            file.extend(&frame);
            ends.push(file.len());
        }
        file.resize(8 * SECTOR_BYTES, 0);
        (file, ends)
    }

    fn lengths(file: &[u8]) -> Result<Vec<usize>, BadBytes> {
        let mut lengths = Vec::new();
        let take = |_, payload: &[u8]| {
            lengths.push(payload.len());
            true
        };
        scan(&Seal::default(), 1, file, take).map(|_| lengths)
    }

    #[test]
    fn frames_may_end_anywhere_in_a_sector() {
        for first in 1..1_100 {
            assert_eq!(lengths(&segment(&[first, 1, 600]).0), Ok(vec![first, 1, 600]));
        }
    }

    #[test]
    fn any_piece_of_a_payload_can_be_read_alone() {
        let payload: Vec<_> = (0..1_200).map(|at| (at % 251) as u8).collect();
        for first in 480..520 {
            let ((mut file, ends), mut out) = (segment(&[first]), Vec::new());
            encode(&Seal::default(), 1, ends[0], &payload, &mut out);
            file[ends[0]..][..out.len()].copy_from_slice(&out);
            for range in (0..600).flat_map(|start| [1, 502, 600].map(|it| start..start + it)) {
                let place = Place::new(1, ends[0], range.clone());
                assert_eq!(
                    place.extract(&Seal::default(), &file[place.sectors()], &mut out),
                    Some(())
                );
                assert_eq!(out, payload[range]);
            }
        }
    }

    #[test]
    fn the_last_frame_may_lose_any_of_its_sectors() {
        let (whole, ends) = segment(&[100, 2_000]);
        for lost in 1..1 << 5 {
            let mut file = whole.clone();
            for sector in (0..5).filter(|sector| lost & 1 << sector != 0) {
                file[ends[0].max(sector * SECTOR_BYTES)..(sector + 1) * SECTOR_BYTES].fill(0);
            }
            assert_eq!(lengths(&file), Ok(vec![100]));
        }
    }

    #[test]
    fn an_earlier_frame_may_lose_none() {
        for sector in 0..4 {
            let (mut file, _) = segment(&[2_000, 600]);
            file[sector * SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
            assert!(lengths(&file).is_err());
        }
    }

    #[test]
    fn no_flipped_bit_passes_for_a_torn_write() {
        let (whole, _) = segment(&[495, 20, 1_000]);
        for bit in 0..whole.len() * 8 {
            let mut file = whole.clone();
            file[bit / 8] ^= 1 << (bit % 8);
            assert!(lengths(&file).is_err(), "bit {bit}");
        }
    }
}
