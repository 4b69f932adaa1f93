//! A quicker way to the same bytes, for the ops and events of plain payments.
//!
//! Every replica decodes each payment's op and encodes its event. postcard takes a byte at a time, and
//! mispredicts the length of each number. This module takes a word at a time. Whatever it does not know
//! goes to the forms, which remain the definition, and its tests hold it to them.

use std::str;

use serde::Serialize;

use crate::{
    Acceptance, Amount, Attempt, Batch, Commit, Event, Fact, Head, Key, Kind, Op, Receipt, Report,
    ShardId, Step, TokenId, Transfer, TransferId, WalletId, encode, names::Spelling,
};

const OP_BYTES_USUAL: usize = 48;
/// Room is made beforehand only for ops that take this much, so a false count cannot take much memory.
const OP_BYTES_MIN: usize = 8;
/// The bit of each byte which says that a number goes on.
const MORE: u64 = 0x8080_8080_8080_8080;

/// Those bits of a number, by how many bytes follow its first.
const MORE_BY_LENGTH: [u64; 8] =
    [0, MORE >> 56, MORE >> 48, MORE >> 40, MORE >> 32, MORE >> 24, MORE >> 16, MORE >> 8];
/// Enough for a [`Writer`] of one payment with the longest key and numbers, and of 70 other bytes.
pub const PAYMENT_ROOM: usize = 176;

/// Enough for a [`Writer`] of one shard's commit.
const COMMIT_ROOM: usize = 32;

/// Enough for a [`Writer`] of the longest ID, and the least that an ID takes.
const ID_ROOM: usize = 16 + Key::LENGTH_MAX;
const ID_BYTES_MIN: usize = 4;

/// The numbers of variants in their forms.
mod tag {
    pub const POST: u8 = 0;
    pub const CREDIT: u8 = 3;
    pub const SETTLE: u8 = 4;
    pub const WITNESS: u8 = 12;
    pub const WITNESS_ALL: u8 = 19;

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
        let mut bytes = Vec::with_capacity((self.ops.len() + 1) * OP_BYTES_USUAL + PAYMENT_ROOM);
        encode(&(self.at_ms, self.ops.len()), &mut bytes);
        for op in &self.ops {
            if let Op::WitnessAll(commits) = op {
                append_commits(commits, &mut bytes);
            } else {
                append::<PAYMENT_ROOM>(op, &mut bytes, |writer| writer.op(op));
            }
        }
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
        append::<PAYMENT_ROOM>(self, buffer, |writer| writer.event(self));
    }

    /// The event that these bytes begin with.
    #[inline]
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Reader(bytes).event().or_else(|| postcard::from_bytes(bytes).ok())
    }
}

/// Appends `value` as `write` spells it, in at most `ROOM` bytes, or else as postcard does.
#[inline(always)]
pub fn append<const ROOM: usize>(
    value: &impl Serialize,
    buffer: &mut Vec<u8>,
    write: impl FnOnce(&mut Writer) -> Option<()>,
) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; ROOM]);
    let mut writer =
        Writer { room: buffer.last_chunk_mut::<ROOM>().expect("it was added"), len: 0 };
    let written = write(&mut writer).map(|()| writer.len);
    buffer.truncate(start + written.unwrap_or(0));
    if written.is_none() {
        encode_rare(value, buffer);
    }
}

/// Appends an [`Op::WitnessAll`], which has no bound on its length.
fn append_commits(commits: &[(ShardId, Commit)], buffer: &mut Vec<u8>) {
    encode(&(tag::WITNESS_ALL, commits.len()), buffer);
    for each @ &(shard, commit) in commits {
        append::<COMMIT_ROOM>(each, buffer, |writer| writer.commit(shard, commit).end());
    }
}

/// Appends a list of IDs.
pub fn append_ids(ids: &[TransferId], buffer: &mut Vec<u8>) {
    encode(&ids.len(), buffer);
    ids.iter().for_each(|id| append::<ID_ROOM>(id, buffer, |writer| writer.id(id)?.end()));
}

#[inline(never)]
fn encode_rare(value: &impl Serialize, buffer: &mut Vec<u8>) {
    encode(value, buffer);
}

/// Does what [`with_encoding`](crate::with_encoding) does, by `write` if that knows `value`.
#[inline(always)]
pub fn with_encoding<T>(
    value: &impl Serialize,
    write: impl FnOnce(&mut Writer) -> Option<()>,
    take: impl FnOnce(&[u8]) -> T,
) -> T {
    let mut writer = Writer { room: &mut [0; PAYMENT_ROOM], len: 0 };
    match write(&mut writer) {
        Some(()) => take(&writer.room[..writer.len]),
        None => crate::with_encoding(value, take),
    }
}

/// Writes what postcard would, into room that was made beforehand. So its place stays in a register. A
/// method gives `None` for what it does not know.
pub struct Writer<'a> {
    room: &'a mut [u8],
    len: usize,
}

#[allow(clippy::wildcard_enum_match_arm, reason = "the forms know all other variants")]
impl Writer<'_> {
    #[inline(always)]
    fn op(&mut self, op: &Op) -> Option<()> {
        match op {
            Op::Post(transfer, acceptance) => {
                self.tag(tag::POST).transfer(transfer)?;
                match acceptance {
                    Acceptance::Durable => self.tag(tag::DURABLE),
                    Acceptance::Instant(attempt) => self.tag(tag::INSTANT).attempt(attempt),
                    _ => return None,
                }
            }
            Op::Credit {
                source,
                term,
                receipt:
                    Receipt {
                        head,
                        transfer,
                        attempt,
                        returned: None,
                        #[cfg(feature = "successor")]
                            written_ms: None,
                    },
            } => {
                self.tag(tag::CREDIT).number((*source).into()).number(*term);
                self.number(head.sequence).bytes(head.hash.to_le_bytes()).transfer(transfer)?;
                match attempt {
                    Some(attempt) => self.tag(tag::SOME).attempt(attempt).none(),
                    None => self.none().none(),
                }
            }
            Op::Settle(peer, Report { through, last_return }) => {
                self.tag(tag::SETTLE).number((*peer).into()).number(through.sequence);
                self.bytes(through.hash.to_le_bytes()).number(*last_return)
            }
            Op::Witness(shard, term, index) => {
                self.tag(tag::WITNESS).commit(*shard, (*term, *index))
            }
            _ => return None,
        }
        .end()
    }

    #[inline(always)]
    fn event(&mut self, Event { at_ms, fact, by }: &Event) -> Option<()> {
        let Fact::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded: None } =
            fact
        else {
            return None;
        };
        self.number(*at_ms);
        if by.is_some() {
            self.tag(tag::BY).bytes(by.to_bytes());
        }
        self.tag(tag::TRANSFER).transfer(transfer)?;
        match step {
            Step::Completed => self.tag(tag::COMPLETED),
            Step::Debited(sequence) => self.tag(tag::DEBITED).number(*sequence),
            Step::Credited => self.tag(tag::CREDITED),
            Step::Settled => self.tag(tag::SETTLED),
            _ => return None,
        };
        self.number(*payer_earlier).number(*payee_earlier).end()
    }

    #[inline(always)]
    pub fn transfer(
        &mut self,
        Transfer { id, kind, amount, details }: &Transfer,
    ) -> Option<&mut Self> {
        let (Kind::Payment(payee), true) = (kind, details.is_empty()) else { return None };
        Some(self.id(id)?.tag(tag::PAYMENT).number(payee.get()).number(amount.0))
    }

    #[inline(always)]
    fn id(&mut self, id: &TransferId) -> Option<&mut Self> {
        self.number(id.wallet.get());
        match &id.key.0 {
            Spelling::Uuid(bytes) => _ = self.tag(tag::UUID).bytes(*bytes),
            Spelling::Text(text) => {
                let text = Some(text.as_bytes()).filter(|it| it.len() <= Key::LENGTH_MAX)?;
                self.bytes([tag::TEXT, text.len() as u8]);
                self.room[self.len..][..text.len()].copy_from_slice(text);
                self.len += text.len();
            }
        }
        Some(self)
    }

    #[inline(always)]
    fn commit(&mut self, shard: ShardId, (term, index): Commit) -> &mut Self {
        self.number(shard.into()).number(term).number(index)
    }

    #[inline(always)]
    fn attempt(&mut self, &Attempt { term, number }: &Attempt) -> &mut Self {
        self.number(term).number(number)
    }

    #[inline(always)]
    pub fn tag(&mut self, tag: u8) -> &mut Self {
        self.bytes([tag])
    }

    /// An empty option or list.
    #[inline(always)]
    pub fn none(&mut self) -> &mut Self {
        self.tag(tag::NONE)
    }

    #[inline(always)]
    pub fn bytes<const N: usize>(&mut self, bytes: [u8; N]) -> &mut Self {
        self.first_of(bytes, N)
    }

    /// Seven bits to a byte, the lowest first. It needs room for eight bytes at least.
    #[inline(always)]
    pub fn number(&mut self, number: u64) -> &mut Self {
        // Adding to a part a multiple of itself moves it up.
        let raise = |word: u64, part: u64, bits: u32| {
            word.wrapping_add((word & part).wrapping_mul((1 << bits) - 1))
        };
        let spread =
            |halves| raise(raise(halves, 0x0fff_c000_0fff_c000, 2), 0x3f80_3f80_3f80_3f80, 1);
        // Each field is nearly always on the same side of this.
        let word = if number < 1 << 28 {
            spread(number)
        } else {
            let word = spread(raise(number << 8 >> 8, 0x00ff_ffff_f000_0000, 4));
            if let high @ 1.. = (number >> 56) as u8 {
                // The highest bit says both that there is a tenth byte, and what it is.
                return self
                    .bytes((word | MORE).to_le_bytes())
                    .first_of([high, 1], 1 + usize::from(high >> 7));
            }
            word
        };
        let more = (word | 1).ilog2() as usize / 8;
        self.first_of((word | MORE_BY_LENGTH[more]).to_le_bytes(), more + 1)
    }

    /// Says that all of the value has been written.
    #[inline(always)]
    pub fn end(&self) -> Option<()> {
        Some(())
    }

    /// A copy of a fixed size needs no call and no branch.
    #[inline(always)]
    fn first_of<const N: usize>(&mut self, bytes: [u8; N], count: usize) -> &mut Self {
        self.room[self.len..self.len + N].copy_from_slice(&bytes);
        self.len += count;
        self
    }
}

#[cold]
fn short_word(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte))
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
                let (head, transfer) = (self.head()?, self.transfer()?);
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
            tag::SETTLE => {
                let (peer, through) = (self.short_number()?, self.head()?);
                ops.push(Op::Settle(peer, Report { through, last_return: self.number()? }));
            }
            tag::WITNESS => {
                let (shard, (term, index)) = self.commit()?;
                ops.push(Op::Witness(shard, term, index));
            }
            tag::WITNESS_ALL => {
                let count = usize::from(self.short_number()?);
                let mut commits = Vec::with_capacity(count.min(self.0.len()));
                for _ in 0..count {
                    commits.push(self.commit()?);
                }
                ops.push(Op::WitnessAll(commits));
            }
            _ => return None,
        }
        Some(())
    }

    #[inline(always)]
    fn head(&mut self) -> Option<Head> {
        Some(Head { sequence: self.number()?, hash: u64::from_le_bytes(self.array()?) })
    }

    #[inline(always)]
    fn commit(&mut self) -> Option<(ShardId, Commit)> {
        Some((self.short_number()?, (self.number()?, self.number()?)))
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
        let id = self.id()?;
        self.expect(tag::PAYMENT)?;
        let kind = Kind::Payment(WalletId::new(self.number()?)?);
        Some(Transfer::new(id, kind, Amount(self.number()?)))
    }

    /// Takes what [`append_ids`] wrote.
    #[inline]
    pub fn ids(&mut self) -> Option<Vec<TransferId>> {
        let count = usize::try_from(self.number()?).ok()?;
        let mut ids = Vec::with_capacity(count.min(self.0.len() / ID_BYTES_MIN));
        for _ in 0..count {
            ids.push(self.id()?);
        }
        Some(ids)
    }

    #[inline(always)]
    fn id(&mut self) -> Option<TransferId> {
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
        Some(TransferId { wallet, key })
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
        let word = match self.0.first_chunk() {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => short_word(self.0),
        };
        let ends = !word & MORE;
        let word = word & (ends ^ ends.wrapping_sub(1)) & !MORE;
        let lower = |word: u64, part: u64, bits: u32| {
            word.wrapping_sub((word >> bits & part).wrapping_mul((1 << bits) - 1))
        };
        let word = lower(lower(word, 0x3f80_3f80_3f80_3f80, 1), 0x0fff_c000_0fff_c000, 2);
        let word = u64::from(word as u32) | word >> 32 << 28;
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
