//! Frames that nobody honest would send.
//!
//! Random bytes hardly ever decode, and a replica on its own ignores nearly all that do. So the
//! fuzzer changes real frames a little as they pass through a running cluster: they reach replicas
//! in every role and state, with the right terms and incarnations, and one thing wrong.

use crate::{dice::Dice, world::Weather};

/// The length that starts every frame.
const HEADER_BYTES: usize = size_of::<u32>();

/// Numbers at which arithmetic and allocation go wrong.
const EDGES: [u64; 8] =
    [0, 1, u8::MAX as u64, u16::MAX as u64, u32::MAX as u64, 1 << 40, u64::MAX - 1, u64::MAX];

pub fn weather(dice: &mut Dice) -> Weather {
    Weather { garble: dice.pick(&[0.003, 0.03, 0.2]), ..Weather::default() }
}

pub fn garble(frame: &mut Vec<u8>, dice: &mut Dice) {
    let mut body = frame.split_off(HEADER_BYTES);
    for _ in 0..dice.scale(1..4) {
        mutate(&mut body, dice);
    }
    frame.copy_from_slice(&(body.len() as u32).to_le_bytes());
    frame.extend(body);
}

fn mutate(body: &mut Vec<u8>, dice: &mut Dice) {
    let at = dice.below(body.len());
    // If a number starts there, this is where it ends.
    let end = body[at..].iter().position(|byte| byte & 0x80 == 0).map_or(at, |last| at + last) + 1;
    match dice.below(8) {
        0 | 1 => body[at] ^= 1 << dice.below(8),
        2 | 3 => body[at] = body[at].wrapping_add_signed(dice.pick(&[-2, -1, 1, 2])),
        4 | 5 => _ = body.splice(at..end, varint(dice.pick(&EDGES))),
        6 => {
            let from = dice.below(body.len());
            let piece = body[from..].iter().take(dice.scale(1..64) as usize).copied();
            body.splice(at..at, piece.collect::<Vec<_>>());
        }
        _ => body.truncate(at + 1),
    }
}

fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}
