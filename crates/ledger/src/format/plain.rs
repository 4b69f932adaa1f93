//! A quicker way to the same bytes, for the ops and events of plain payments.
//!
//! Every replica decodes each payment's op and encodes its event. postcard takes a byte at a time, and
//! mispredicts the length of each number. This module takes a word at a time. Whatever it does not know
//! goes to the forms, which remain the definition, and its tests hold it to them.

use std::str;

use crate::{
    Acceptance, Amount, Attempt, Batch, Event, Fact, Head, Key, Kind, Op, Receipt, Step, TokenId,
    Transfer, TransferId, WalletId, encode, names::Spelling,
};

const OP_BYTES_USUAL: usize = 48;
/// Room is made beforehand only for ops that take this much, so a false count cannot take much memory.
const OP_BYTES_MIN: usize = 8;
/// The bit of each byte which says that a number goes on.
const MORE: u64 = 0x8080_8080_8080_8080;

/// The numbers of variants in their forms.
mod tag {
    pub const POST: u8 = 0;
    pub const CREDIT: u8 = 3;

    pub const DURABLE: u8 = 0;
    pub const INSTANT: u8 = 1;

    pub const NONE: u8 = 0;
    pub const SOME: u8 = 1;

    pub const UUID: u8 = 0;
    pub const TEXT: u8 = 1;

    pub const PAYMENT: u8 = 0;

    pub const TRANSFER: u8 = 0;
    pub const BY: u8 = 5;

    pub const COMPLETED: u8 = 0;
    pub const DEBITED: u8 = 1;
    pub const CREDITED: u8 = 2;
    pub const SETTLED: u8 = 3;
}

impl Batch {
    /// The bytes that the log holds.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity((self.ops.len() + 1) * OP_BYTES_USUAL);
        let mut writer = Writer(&mut bytes);
        writer.number(self.at_ms).number(self.ops.len() as u64);
        self.ops.iter().for_each(|op| writer.op(op));
        // The log keeps them in memory, and counts only their length.
        bytes.shrink_to_fit();
        bytes
    }

    /// The batch in these bytes, if they are one and nothing more.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let ((at_ms, count), rest) = postcard::take_from_bytes::<(u64, usize)>(bytes).ok()?;
        let mut reader = Reader(rest);
        let mut ops = Vec::with_capacity(count.min(bytes.len() / OP_BYTES_MIN));
        for _ in 0..count {
            let start = reader.0;
            if reader.op(&mut ops).is_none() {
                let (op, rest) = postcard::take_from_bytes(start).ok()?;
                ops.push(op);
                reader.0 = rest;
            }
        }
        reader.0.is_empty().then_some(Self { at_ms, ops })
    }
}

impl Event {
    /// Appends the bytes that an archive holds.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        let Fact::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded: None } =
            &self.fact
        else {
            return encode(self, buffer);
        };
        let mut writer = Writer(buffer);
        writer.number(self.at_ms);
        if self.by.is_some() {
            writer.tag(tag::BY).0.extend_from_slice(&self.by.to_bytes());
        }
        writer.tag(tag::TRANSFER).transfer(transfer).step(step);
        writer.number(*payer_earlier).number(*payee_earlier);
    }

    /// The event that these bytes begin with.
    #[inline]
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Reader(bytes).event().or_else(|| postcard::from_bytes(bytes).ok())
    }
}

/// Appends to a vector what postcard would.
pub struct Writer<'a>(pub &'a mut Vec<u8>);

impl Writer<'_> {
    #[inline(always)]
    fn op(&mut self, op: &Op) {
        if let Op::Post(transfer, acceptance) = op {
            self.tag(tag::POST).transfer(transfer);
            match acceptance {
                #[cfg(feature = "successor")]
                Acceptance::Awaited => encode(acceptance, self.0),
                Acceptance::Durable => _ = self.tag(tag::DURABLE),
                Acceptance::Instant(attempt) => _ = self.tag(tag::INSTANT).attempt(attempt),
                Acceptance::Downgraded(_) | Acceptance::Refund { .. } => encode(acceptance, self.0),
            }
        } else if let Op::Credit { source, term, receipt } = op
            && let Receipt {
                head,
                transfer,
                attempt,
                returned: None,
                #[cfg(feature = "successor")]
                    written_ms: None,
            } = receipt
        {
            self.tag(tag::CREDIT).number((*source).into()).number(*term);
            self.number(head.sequence).0.extend_from_slice(&head.hash.to_le_bytes());
            self.transfer(transfer);
            match attempt {
                Some(attempt) => self.tag(tag::SOME).attempt(attempt).tag(tag::NONE),
                None => self.tag(tag::NONE).tag(tag::NONE),
            };
        } else {
            encode(op, self.0);
        }
    }

    #[inline(always)]
    pub fn transfer(&mut self, transfer: &Transfer) -> &mut Self {
        let Transfer { id, kind, amount, details } = transfer;
        let (Kind::Payment(payee), true) = (kind, details.is_empty()) else {
            encode(transfer, self.0);
            return self;
        };
        self.number(id.wallet.get());
        match &id.key.0 {
            Spelling::Uuid(bytes) => self.tag(tag::UUID).0.extend_from_slice(bytes),
            Spelling::Text(text) => {
                self.tag(tag::TEXT).number(text.len() as u64).0.extend_from_slice(text.as_bytes());
            }
        }
        self.tag(tag::PAYMENT).number(payee.get()).number(amount.0)
    }

    #[inline(always)]
    #[allow(clippy::wildcard_enum_match_arm, reason = "the form knows all other steps")]
    fn step(&mut self, step: &Step) {
        match step {
            Step::Completed => _ = self.tag(tag::COMPLETED),
            Step::Debited(sequence) => _ = self.tag(tag::DEBITED).number(*sequence),
            Step::Credited => _ = self.tag(tag::CREDITED),
            Step::Settled => _ = self.tag(tag::SETTLED),
            _ => encode(step, self.0),
        }
    }

    #[inline(always)]
    pub fn attempt(&mut self, &Attempt { term, number }: &Attempt) -> &mut Self {
        self.number(term).number(number)
    }

    #[inline(always)]
    pub fn tag(&mut self, tag: u8) -> &mut Self {
        self.0.push(tag);
        self
    }

    /// Seven bits to a byte, the lowest first.
    #[inline(always)]
    pub fn number(&mut self, number: u64) -> &mut Self {
        let mut word = number & 0xfff_ffff | (number >> 28 & 0xfff_ffff) << 32;
        word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
        word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
        if let high @ 1.. = (number >> 56) as u8 {
            self.0.extend_from_slice(&(word | MORE).to_le_bytes());
            // The highest bit says both that there is a tenth byte, and what it is.
            return self.first_of([high, 1], 1 + usize::from(high >> 7));
        }
        let unused = (word | 1).leading_zeros() / 8;
        self.first_of((word | MORE >> 8 >> (8 * unused)).to_le_bytes(), 8 - unused as usize)
    }

    /// A copy of a fixed size needs no call and no branch.
    #[inline(always)]
    fn first_of<const N: usize>(&mut self, bytes: [u8; N], count: usize) -> &mut Self {
        let end = self.0.len() + count;
        self.0.extend_from_slice(&bytes);
        self.0.truncate(end);
        self
    }
}

/// Takes from the front of some bytes what postcard would. A method gives `None` for what it does not
/// know, which may yet be valid, so the caller must then go back and ask postcard.
pub struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    #[inline(always)]
    fn op(&mut self, ops: &mut Vec<Op>) -> Option<()> {
        match self.tag()? {
            tag::POST => {
                let transfer = self.transfer()?;
                let acceptance = match self.tag()? {
                    tag::DURABLE => Acceptance::Durable,
                    tag::INSTANT => Acceptance::Instant(self.attempt()?),
                    _ => return None,
                };
                ops.push(Op::Post(transfer, acceptance));
            }
            tag::CREDIT => {
                let (source, term) = (self.short_number()?, self.number()?);
                let head =
                    Head { sequence: self.number()?, hash: u64::from_le_bytes(self.array()?) };
                let transfer = self.transfer()?;
                let attempt = match self.tag()? {
                    tag::NONE => None,
                    tag::SOME => Some(self.attempt()?),
                    _ => return None,
                };
                self.expect(tag::NONE)?;
                let receipt = Receipt {
                    head,
                    transfer,
                    attempt,
                    returned: None,
                    #[cfg(feature = "successor")]
                    written_ms: None,
                };
                ops.push(Op::Credit { source, term, receipt });
            }
            _ => return None,
        }
        Some(())
    }

    #[inline(always)]
    fn event(&mut self) -> Option<Event> {
        let at_ms = self.number()?;
        let mut by = TokenId::default();
        if let [tag::BY, rest @ ..] = self.0 {
            self.0 = rest;
            by = TokenId::from_bytes(self.array()?);
        }
        self.expect(tag::TRANSFER)?;
        let transfer = self.transfer()?;
        let step = match self.tag()? {
            tag::COMPLETED => Step::Completed,
            tag::DEBITED => Step::Debited(self.number()?),
            tag::CREDITED => Step::Credited,
            tag::SETTLED => Step::Settled,
            _ => return None,
        };
        let (payer_earlier, payee_earlier) = (self.number()?, self.number()?);
        let fact =
            Fact::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded: None };
        Some(Event { at_ms, fact, by })
    }

    #[inline(always)]
    pub fn transfer(&mut self) -> Option<Transfer> {
        let wallet = WalletId::new(self.number()?)?;
        let key = match self.tag()? {
            tag::UUID => Key(Spelling::Uuid(self.array()?)),
            tag::TEXT => {
                let length = usize::from(self.short_number()?);
                let key: Key = str::from_utf8(self.0.split_off(..length)?).ok()?.parse().ok()?;
                key.as_text().is_some().then_some(key)?
            }
            _ => return None,
        };
        self.expect(tag::PAYMENT)?;
        let kind = Kind::Payment(WalletId::new(self.number()?)?);
        Some(Transfer::new(TransferId { wallet, key }, kind, Amount(self.number()?)))
    }

    #[inline(always)]
    pub fn attempt(&mut self) -> Option<Attempt> {
        Some(Attempt { term: self.number()?, number: self.number()? })
    }

    #[inline(always)]
    pub fn expect(&mut self, tag: u8) -> Option<()> {
        (self.tag()? == tag).then_some(())
    }

    #[inline(always)]
    pub fn tag(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    /// postcard allows such a number three bytes.
    #[inline(always)]
    pub fn short_number(&mut self) -> Option<u16> {
        let before = self.0.len();
        self.number()?.try_into().ok().filter(|_| before - self.0.len() <= 3)
    }

    #[inline(always)]
    pub fn number(&mut self) -> Option<u64> {
        let mut word = match self.0.first_chunk() {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => self.0.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        let ends = !word & MORE;
        word &= (ends ^ ends.wrapping_sub(1)) & !MORE;
        word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
        word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
        word = word & 0xfff_ffff | word >> 32 << 28;
        if ends != 0 {
            self.0.split_off(..ends.trailing_zeros() as usize / 8 + 1)?;
            return Some(word);
        }
        let high = self.0.split_off(..9)?[8];
        if high >= 0x80 {
            self.expect(1)?;
        }
        Some(word | u64::from(high) << 56)
    }
}
