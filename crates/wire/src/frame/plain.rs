//! A quicker way to the same bytes, for the calls and responses of plain payments and reads.
//!
//! Whatever this module does not know goes to postcard. The derived encodings remain the definition,
//! and its tests hold it to them.

use tollgate_ledger::{
    Amount, Bounds, Status, Tier, WalletId,
    plain::{PAYMENT_ROOM, Reader, Writer, append, append_ids},
};

use super::{
    BadFrame, CALL_BYTES_MAX, ClientFrame, FRAME_BYTES_MAX, ServerFrame, StreamId, decode_with,
    encode_with, split,
};
use crate::{Answer, Balance, Call, Refusal, Reply, Request, Response, Seal};

/// The numbers of variants.
mod tag {
    pub const CALL: u8 = 0;
    pub const REQUEST: u8 = 0;
    pub const SUBMIT: u8 = 0;
    pub const READ: u8 = 4;

    pub const RESPONSE: u8 = 0;
    pub const OK: u8 = 0;
    pub const ERR: u8 = 1;
    pub const ANSWER: u8 = 0;
    pub const BALANCES: u8 = 3;
    pub const OVERLOADED: u8 = 3;

    pub const TENTATIVE: u8 = 0;
    pub const DEBITED: u8 = 1;
    pub const COMPLETED: u8 = 2;

    /// Also an empty list.
    pub const NONE: u8 = 0;
    pub const SOME: u8 = 1;
}

/// The fields of a plain answer that follow its seal, which are all empty.
const ANSWER_END: [u8; 5] = [tag::NONE; 5];
/// What comes before and after the sums and IDs of a plain balance, which is alone in its list.
const BALANCE_START: [u8; 2] = [1, tag::SOME];
const BALANCE_END: [u8; 4] = [tag::NONE; 4];
/// Enough for a response with a seal or a balance, and the longest numbers.
const RESPONSE_ROOM: usize = 64;

/// Appends a [`ClientFrame::Call`].
#[inline]
pub fn encode_call(stream: StreamId, call: &Call, buffer: &mut Vec<u8>) {
    let write = |writer: &mut Writer| {
        let Call::Request(number, request) = call else { return None };
        write_stream(writer.tag(tag::CALL), stream).tag(tag::REQUEST).number(*number);
        if let Request::Balances(wallets) = request
            && let [wallet] = wallets[..]
        {
            return writer.bytes([tag::READ, 1]).number(wallet.get()).end();
        }
        let Request::Submit { transfer, tier, handling, after } = request else { return None };
        writer
            .tag(tag::SUBMIT)
            .transfer(transfer)
            .filter(|_| after.is_empty() && handling.is_plain())?;
        writer.bytes([*tier as u8, handling.downgrade.into()]).none().end()
    };
    encode_with(buffer, |it| append::<PAYMENT_ROOM>(&ClientFrame::Call(stream, call), it, write));
}

/// Appends a [`ServerFrame::Response`].
#[inline(always)]
pub fn encode_response(stream: StreamId, response: &Response, buffer: &mut Vec<u8>) {
    let balance = plain_balance(response);
    let write = |writer: &mut Writer| {
        write_stream(writer.tag(tag::RESPONSE), stream).number(response.request);
        match balance {
            Some(balance) => write_sums(writer, balance),
            None => write_result(writer, &response.result),
        }
    };
    encode_with(buffer, |it| {
        append::<RESPONSE_ROOM>(&ServerFrame::Response(stream, response), it, write);
        if let Some(balance) = balance {
            append_ids(&balance.depends_on, it);
            it.extend(BALANCE_END);
        }
    });
}

/// The same for [`Refusal::Overloaded`].
#[inline]
pub fn encode_overloaded(stream: StreamId, request: u64, buffer: &mut Vec<u8>) {
    encode_response(stream, &Response { request, result: Err(Refusal::Overloaded) }, buffer);
}

/// It is nearly always one byte.
#[inline(always)]
fn write_stream<'a, 'b>(writer: &'a mut Writer<'b>, stream: StreamId) -> &'a mut Writer<'b> {
    if stream < 0x80 { writer.tag(stream as u8) } else { writer.number(stream.into()) }
}

#[inline(always)]
fn read_stream(reader: &mut Reader) -> Option<StreamId> {
    if *reader.0.first()? < 0x80 {
        reader.tag().map(Into::into)
    } else {
        reader.short_number().map(Into::into)
    }
}

/// Does what [`decode`](super::decode) does, for a client's frame.
#[inline(always)]
pub fn decode_client(bytes: &mut &[u8]) -> Result<Option<ClientFrame>, BadFrame> {
    decode_with(bytes, CALL_BYTES_MAX, read_call)
}

/// The same for a frame to a client.
#[inline(always)]
pub fn decode_server(bytes: &mut &[u8]) -> Result<Option<ServerFrame>, BadFrame> {
    decode_with(bytes, FRAME_BYTES_MAX, read_response)
}

/// If a client's bytes begin with a `Submit` or with `Balances`, takes its frame off and gives its number.
/// What it asks for is not looked at.
#[inline(always)]
pub fn skip_plain(bytes: &mut &[u8]) -> Option<u64> {
    let (frame, rest) = split(bytes, CALL_BYTES_MAX).ok()??;
    let (_, number, tag::SUBMIT | tag::READ) = read_request_head(&mut Reader(frame))? else {
        return None;
    };
    *bytes = rest;
    Some(number)
}

#[inline(always)]
fn write_result(writer: &mut Writer, result: &Result<Reply, Refusal>) -> Option<()> {
    let (status, seal) = match result {
        Ok(Reply::Answer(Answer {
            status,
            downgraded: None,
            seal,
            depends_on,
            transfer: None,
            hold: None,
            legs,
            asset,
        })) if depends_on.is_empty() && legs.is_empty() && asset.is_default() => (status, seal),
        Err(Refusal::Overloaded) => return writer.bytes([tag::ERR, tag::OVERLOADED]).end(),
        _ => return None,
    };
    let status = match status {
        Status::Tentative => tag::TENTATIVE,
        Status::Debited => tag::DEBITED,
        Status::Completed => tag::COMPLETED,
        _ => return None,
    };
    match seal {
        None => writer.bytes([tag::OK, tag::ANSWER, status, tag::NONE, tag::NONE]),
        Some(Seal { term, funder: None, tag }) => {
            writer.bytes([tag::OK, tag::ANSWER, status, tag::NONE, tag::SOME]);
            writer.number(*term).none().bytes(*tag)
        }
        Some(_) => return None,
    };
    writer.bytes(ANSWER_END).end()
}

/// The one balance in a response, if it has only its three sums and the IDs behind its pending value.
#[inline(always)]
fn plain_balance(response: &Response) -> Option<&Balance> {
    let Ok(Reply::Balances(balances)) = &response.result else { return None };
    let [Some(balance)] = &balances[..] else { return None };
    let Balance {
        r#final: _,
        reserved: _,
        pending: _,
        depends_on: _,
        closed: false,
        held: Amount::ZERO,
        frozen: false,
        freeze_version: 0,
        asset,
        owed: Amount::ZERO,
        bounds,
        bounds_version: 0,
    } = balance
    else {
        return None;
    };
    (asset.is_default() && *bounds == Bounds::default()).then_some(balance)
}

#[inline(always)]
fn write_sums(
    writer: &mut Writer,
    Balance { r#final, reserved, pending, .. }: &Balance,
) -> Option<()> {
    writer.bytes([tag::OK, tag::BALANCES]).bytes(BALANCE_START);
    writer.number(r#final.0).number(reserved.0).number(pending.0).end()
}

#[inline(always)]
fn read_request_head(reader: &mut Reader) -> Option<(StreamId, u64, u8)> {
    reader.expect(tag::CALL)?;
    let stream = read_stream(reader)?;
    reader.expect(tag::REQUEST)?;
    Some((stream, reader.number()?, reader.tag()?))
}

#[inline(always)]
fn read_call(reader: &mut Reader) -> Option<ClientFrame> {
    let (stream, number, kind) = read_request_head(reader)?;
    if kind != tag::SUBMIT {
        reader.expect(1).filter(|()| kind == tag::READ)?;
        let request = Request::Balances(vec![WalletId::new(reader.number()?)?]);
        return Some(ClientFrame::Call(stream, Call::Request(number, request)));
    }
    let transfer = reader.transfer()?;
    let tier = *Tier::ALL.get(usize::from(reader.tag()?))?;
    let handling = (*[false, true].get(usize::from(reader.tag()?))?).into();
    reader.expect(tag::NONE)?;
    let request = Request::Submit { transfer, tier, handling, after: Vec::new() };
    Some(ClientFrame::Call(stream, Call::Request(number, request)))
}

#[inline(always)]
fn read_response(reader: &mut Reader) -> Option<ServerFrame> {
    reader.expect(tag::RESPONSE)?;
    let (stream, request) = (read_stream(reader)?, reader.number()?);
    let result = match [reader.tag()?, reader.tag()?] {
        [tag::OK, tag::ANSWER] => Ok(Reply::Answer(read_answer(reader)?)),
        [tag::OK, tag::BALANCES] => Ok(Reply::Balances(vec![Some(read_balance(reader)?)])),
        [tag::ERR, tag::OVERLOADED] => Err(Refusal::Overloaded),
        _ => return None,
    };
    Some(ServerFrame::Response(stream, Response { request, result }))
}

#[inline(always)]
fn read_balance(reader: &mut Reader) -> Option<Balance> {
    reader.0 = reader.0.strip_prefix(&BALANCE_START)?;
    let [r#final, reserved, pending] =
        [reader.number()?, reader.number()?, reader.number()?].map(Amount);
    let depends_on = reader.ids()?;
    reader.0 = reader.0.strip_prefix(&BALANCE_END)?;
    Some(Balance { r#final, reserved, pending, depends_on, ..Balance::default() })
}

#[inline(always)]
fn read_answer(reader: &mut Reader) -> Option<Answer> {
    let status = match reader.tag()? {
        tag::TENTATIVE => Status::Tentative,
        tag::DEBITED => Status::Debited,
        tag::COMPLETED => Status::Completed,
        _ => return None,
    };
    let seal = match [reader.tag()?, reader.tag()?] {
        [tag::NONE, tag::NONE] => None,
        [tag::NONE, tag::SOME] => {
            let term = reader.number()?;
            reader.expect(tag::NONE)?;
            Some(Seal { term, funder: None, tag: reader.0.split_off(..16)?.try_into().ok()? })
        }
        _ => return None,
    };
    reader.0 = reader.0.strip_prefix(&ANSWER_END)?;
    Some(Answer { seal, ..status.into() })
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use serde::{Serialize, de::DeserializeOwned};
    use tollgate_ledger::{Cap, Kind, Reason, Transfer};

    use super::*;
    use crate::frame::{HEADER_BYTES, decode, encode};

    const NUMBERS: [(StreamId, u64); 4] = [(0, 0), (1, 1 << 40), (300, u64::MAX), (1 << 20, 127)];

    fn payment(id: &str) -> Transfer {
        Transfer::new(id.parse().unwrap(), Kind::Payment("77777".parse().unwrap()), Amount(300))
    }

    /// Both ways give the same bytes, and read the same from them with any one byte changed.
    fn assert_agrees<T: Serialize + DeserializeOwned + PartialEq + Debug>(
        message: &T,
        bytes: &[u8],
        read: impl Fn(&mut Reader) -> Option<T>,
        is_plain: bool,
    ) {
        let mut defined = Vec::new();
        encode(message, &mut defined);
        assert_eq!(bytes, defined, "{message:?}");
        let reader = &mut Reader(&bytes[HEADER_BYTES..]);
        assert!(!is_plain || (read(reader).is_some() && reader.0.is_empty()), "{message:?}");
        for place in 0..bytes.len() {
            let mut changed = bytes.repeat(2);
            for byte in 0..=u8::MAX {
                changed[place] = byte;
                let (mut quick, mut slow) = (&changed[..], &changed[..]);
                assert_eq!(decode_with(&mut quick, 999, &read), decode(&mut slow, 999));
                assert_eq!(quick, slow);
            }
        }
    }

    #[test]
    fn calls_have_their_derived_bytes() {
        let uuid = payment("1000000007:01923456-789a-7bcd-8ef0-123456789abc");
        let issue = Transfer::new(uuid.id.clone(), Kind::Issue, Amount(u64::MAX));
        let cases = [
            (payment("5:invoice-1"), vec![], true),
            (payment("5:b"), vec![uuid.id.clone()], false),
            (uuid, vec![], true),
            (issue, vec![], false),
        ];
        for (transfer, after, is_plain) in cases {
            for ((stream, number), tier) in NUMBERS.into_iter().zip(Tier::ALL.repeat(2)) {
                let (transfer, after) = (transfer.clone(), after.clone());
                let request =
                    Request::Submit { transfer, tier, handling: (stream == 1).into(), after };
                let (call, mut bytes) = (Call::Request(number, request), Vec::new());
                encode_call(stream, &call, &mut bytes);
                assert_eq!(skip_plain(&mut &bytes[..]), (stream < 999).then_some(number));
                assert_agrees(
                    &ClientFrame::Call(stream, call),
                    &bytes,
                    read_call,
                    is_plain && stream < 999,
                );
            }
        }
    }

    #[test]
    fn reads_of_one_wallet_are_read_as_their_derived_forms_are() {
        for count in 0..3 {
            let read = Request::Balances(vec![WalletId::new(1 << 40).unwrap(); count]);
            let (call, mut bytes) = (Call::Request(300, read), Vec::new());
            encode_call(1, &call, &mut bytes);
            assert_eq!(skip_plain(&mut &bytes[..]), Some(300));
            assert_agrees(&ClientFrame::Call(1, call), &bytes, read_call, count == 1);

            let [r#final, reserved, pending] = [1 << 40, 2, 300].map(Amount);
            let balance = Balance { r#final, reserved, pending, ..Balance::default() };
            let result = Ok(Reply::Balances(vec![Some(balance); count]));
            let (response, mut bytes) = (Response { request: 300, result }, Vec::new());
            encode_response(1, &response, &mut bytes);
            assert_agrees(&ServerFrame::Response(1, response), &bytes, read_response, count == 1);
        }
    }

    #[test]
    fn a_balance_with_pending_value_or_a_restraint_has_its_derived_bytes() {
        let longest = format!("{}:{}", u64::MAX, "k".repeat(64));
        let ids = ["5:a", "1000000007:01923456-789a-7bcd-8ef0-123456789abc", &longest];
        let depends_on = ids.map(|id| id.parse().unwrap()).into();
        let [r#final, reserved, pending] = [Amount(u64::MAX); 3];
        let plain = Balance { r#final, reserved, pending, depends_on, ..Balance::default() };
        let held = Balance { held: Amount(1), ..plain.clone() };
        for (balance, is_plain) in [(plain, true), (held, false)] {
            let result = Ok(Reply::Balances(vec![Some(balance)]));
            let (response, mut bytes) = (Response { request: u64::MAX, result }, Vec::new());
            encode_response(300, &response, &mut bytes);
            assert_agrees(&ServerFrame::Response(300, response), &bytes, read_response, is_plain);
        }
    }

    #[test]
    fn responses_have_their_derived_bytes() {
        let transfer = payment("5:a");
        let sealed = |funder| Answer {
            seal: Some(Seal::new(&[7; 32], 1 << 33, &transfer, funder)),
            ..Status::Tentative.into()
        };
        let answers = [
            (sealed(None), true),
            (Status::Debited.into(), true),
            (Status::Completed.into(), true),
            (sealed(Some(&transfer.id)), false),
            (Answer { depends_on: vec![transfer.id.clone()], ..sealed(None) }, false),
            (Answer { downgraded: Some(Cap::Age), ..Status::Debited.into() }, false),
            (Answer::of_parts([Status::Completed, Status::Completed]), false),
            (Status::Rejected(Reason::Cancelled).into(), false),
        ];
        let answers = answers.map(|(answer, is_plain)| (Ok(Reply::Answer(answer)), is_plain));
        let refusals = [(Err(Refusal::Overloaded), true), (Err(Refusal::Undecided), false)];
        for (result, is_plain) in answers.into_iter().chain(refusals) {
            for (stream, request) in NUMBERS {
                let (response, mut bytes) =
                    (Response { request, result: result.clone() }, Vec::new());
                encode_response(stream, &response, &mut bytes);
                if result == Err(Refusal::Overloaded) {
                    bytes.clear();
                    encode_overloaded(stream, request, &mut bytes);
                }
                let frame = ServerFrame::Response(stream, response);
                assert_agrees(&frame, &bytes, read_response, is_plain && stream < 999);
            }
        }
    }
}
