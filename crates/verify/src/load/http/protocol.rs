//! What both versions of HTTP have in common. Neither does any I/O.

use anyhow::Result;

/// The longest head or body of an answer.
pub const ANSWER_BYTES_MAX: usize = 1 << 20;

/// One sending of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tag {
    pub slot: usize,
    /// Tells it from the slot's other requests.
    pub serial: u64,
    pub is_second: bool,
}

/// A POST of JSON, or a GET if it has no body.
#[derive(Default)]
pub struct Message {
    pub path: String,
    pub body: String,
}

/// Why a request has no answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unanswered {
    /// The queue for a connection was full.
    Shed,
    /// It found no connection.
    Unsent,
    /// The gateway has said that it did nothing with it.
    Refused,
    Lost,
}

impl Unanswered {
    pub fn code(self) -> &'static str {
        match self {
            Self::Shed => "backlog",
            Self::Unsent | Self::Refused => "unreachable",
            Self::Lost => "timeout",
        }
    }
}

/// Takes what becomes of requests. Each ends with one answer or failure, unless it is abandoned.
pub trait Hearer {
    /// The value of the answer's [hint](tollgate_wire::Hint).
    fn hint(&mut self, tag: Tag, hint: &[u8]);

    fn answer(&mut self, tag: Tag, status: u16, body: &[u8]);

    fn fail(&mut self, tag: Tag, why: Unanswered);
}

/// A client's side of one connection.
pub trait Protocol {
    /// How many more requests it can take now.
    fn room(&self) -> usize;

    fn under_way(&self) -> usize;

    /// Whether it will take no more requests.
    fn is_closing(&self) -> bool;

    fn send(&mut self, tag: Tag, message: &Message, output: &mut Vec<u8>);

    /// Gives how much of `input` it has used. An error is the end of the connection.
    fn receive(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
        hearer: &mut dyn Hearer,
    ) -> Result<usize>;

    /// Gives up the requests whose answers nobody wants any more.
    fn abandon(&mut self, is_wanted: &dyn Fn(Tag) -> bool, output: &mut Vec<u8>);

    /// Ends all that is under way, since the connection is gone.
    fn close(&mut self, hearer: &mut dyn Hearer);
}
