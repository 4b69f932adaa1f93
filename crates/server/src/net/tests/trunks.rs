//! A client with a connection to each of two loops, and a trunk beside them.

use tollgate_wire::{
    Buffer,
    frame::{ClientWelcome, ServerFrame},
    trunk::{BranchId, TrunkFrame},
};

use super::{
    shared::{machine, seat},
    *,
};

/// The loops are networks 0 and 1, and their connections have those numbers as names, tokens and branches.
struct Trunked {
    all: Shardlet,
    /// Each with its ID, and how much it has written.
    mains: Vec<(TcpStream, Id, u64)>,
}

fn replica(index: usize) -> Node {
    seat(2 * index as u16, 0)
}

fn numbered(number: u64) -> Call {
    Call::Request(number, Request::Ping)
}

fn token(index: usize) -> TokenId {
    TokenId::of(&[index as u8; 32])
}

impl Trunked {
    fn new() -> Self {
        let mut all = Shardlet::of_loops(LoopId::all(2).map(|id| (machine(0), id)));
        let trunks = all.networks.iter_mut().zip(Trunks::of_loops(2).unwrap());
        trunks.for_each(|(network, it)| network.set_trunks(it).unwrap());
        let mut this = Self { all, mains: Vec::new() };
        for index in 0..2 {
            let hello = Hello { purpose: Some(Purpose::Main(index as u128)), ..hello() };
            let open = <ClientFrame>::Open(0, replica(index));
            let start = [framed(&hello), framed(&open), called(numbered(1))].concat();
            let socket = this.connect(index, &start);
            this.all.run_until(|all| !all.received[index].is_empty());
            let Incoming::Calls(_, first, _) = this.all.received[index][0] else { panic!() };
            this.mains.push((socket, streams::split(first).0, start.len() as u64));
        }
        this
    }

    fn connect(&self, index: usize, bytes: &[u8]) -> TcpStream {
        let address = self.all.networks[index].listeners[&replica(index)].local_addr().unwrap();
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(bytes).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    }

    fn show_token(&mut self, index: usize) {
        self.all.networks[index].note_token(session(self.mains[index].1), token(index));
    }

    fn dial(&self, name: u128) -> TcpStream {
        self.connect(0, &framed(&Hello { purpose: Some(Purpose::Trunk(name)), ..hello() }))
    }

    /// Gives a trunk that both have joined.
    fn joined() -> (Self, TcpStream) {
        let mut this = Self::new();
        (0..2).for_each(|index| this.show_token(index));
        let mut trunk = this.dial(0);
        this.run_until_clients([2, 1]);
        trunk.write_all(&join(1, 1)).unwrap();
        this.run_until_clients([2, 2]);
        (this, trunk)
    }

    fn run_until_clients(&mut self, counts: [usize; 2]) {
        self.all.run_until(|all| all.networks.iter().map(|it| it.clients).eq(counts));
    }

    /// The copy of a call that follows so many others after the first.
    fn patch(&self, index: usize, others: u64) -> Vec<u8> {
        let bytes = called(numbered(2 + others));
        let offset = self.mains[index].2 + others * bytes.len() as u64;
        framed(&TrunkFrame::Patch(index as BranchId, Patch { offset, bytes: bytes.into() }))
    }

    /// Gives turns only to these loops, until loop `index` has had so many calls. Each must be the next.
    fn run_until_called(&mut self, loops: &[usize], index: usize, count: u64) {
        let deadline = Instant::now() + PATIENCE;
        while (self.all.received[index].len() as u64) < count {
            assert!(Instant::now() < deadline, "it never happened");
            loops.iter().for_each(|&it| self.all.turn(it));
        }
        let session = session(self.mains[index].1);
        let calls =
            (1..=count).map(|it| Incoming::Calls(replica(index), session, vec![numbered(it)]));
        assert_eq!(self.all.received[index], Vec::from_iter(calls));
    }

    fn answer(&mut self, now: Instant, index: usize, request: u64) {
        let (session, answer) =
            (session(self.mains[index].1), Response { request, result: Ok(Reply::Done) });
        self.all.networks[index].respond(now, session, [&answer], Duration::ZERO);
        self.all.networks[index].flush(now);
    }

    /// Reads the main connection of loop `index` until it has brought the answers up to `last`, in order.
    fn run_until_answered(&mut self, index: usize, last: u64) {
        let (mut bytes, socket) = (Vec::new(), &mut self.mains[index].0);
        let wanted = Vec::from_iter(1..=last);
        self.all.run_until(|_| {
            socket.read_to_end(&mut bytes).ok();
            let mut rest = &bytes[..];
            frame::decode::<ClientWelcome>(&mut rest, usize::MAX).unwrap();
            let answers =
                std::iter::from_fn(|| match frame::decode_server(&mut rest).unwrap()? {
                    ServerFrame::Response(_, response) => Some(response.request),
                    ServerFrame::Closed(_) => panic!("no replica has stopped"),
                });
            Vec::from_iter(answers) == wanted
        });
    }
}

fn join(branch: BranchId, name: u128) -> Vec<u8> {
    framed(&TrunkFrame::Join { branch, event_loop: 1, name })
}

#[test]
fn a_loop_gets_its_calls_from_a_trunk_while_the_other_is_held_up_and_takes_none_twice() {
    let (mut this, mut trunk) = Trunked::joined();
    trunk.write_all(&[this.patch(0, 0), this.patch(1, 0)].concat()).unwrap();
    this.run_until_called(&[1], 1, 2);
    this.run_until_called(&[0], 0, 2);

    // This copy overtakes a call that goes only by the main connection.
    trunk.write_all(&[this.patch(1, 2), this.patch(0, 1)].concat()).unwrap();
    this.run_until_called(&[0, 1], 0, 3);
    this.mains[1].0.write_all(&[2, 3].map(numbered).map(called).concat()).unwrap();
    this.run_until_called(&[1], 1, 4);
    this.mains[1].0.write_all(&[4, 5].map(numbered).map(called).concat()).unwrap();
    this.run_until_called(&[1], 1, 5);
}

#[test]
fn both_loops_answer_by_the_trunk_and_their_own_connections_catch_up() {
    let (mut this, mut trunk) = Trunked::joined();
    let now = Instant::now();
    (1..=2).for_each(|request| (0..2).for_each(|index| this.answer(now, index, request)));
    assert!((0..2).all(|it| !this.all.networks[it].connections[&this.mains[it].1].is_written()));

    let (mut input, mut is_welcomed, mut copied) = (Buffer::default(), false, BTreeSet::new());
    this.all.run_until(|_| {
        let mut bytes = Vec::new();
        trunk.read_to_end(&mut bytes).ok();
        input.extend(&bytes);
        is_welcomed = is_welcomed || input.pop_frame::<Welcome>(usize::MAX).unwrap().is_some();
        while is_welcomed
            && let Some(TrunkFrame::Patch(branch, patch)) = input.pop_frame(usize::MAX).unwrap()
        {
            copied.extend((!patch.bytes.is_empty()).then_some(branch));
        }
        copied.len() == 2
    });
    (0..2).for_each(|index| this.run_until_answered(index, 2));
}

#[test]
fn only_a_client_with_a_token_and_the_right_name_gets_on_a_trunk() {
    let mut this = Trunked::new();
    for name in [0, 9] {
        let words = this.all.last_words(this.dial(name));
        assert!(matches!(frame::decode::<Welcome>(&mut &words[..], usize::MAX), Ok(Some(Err(_)))));
        this.show_token(0);
    }
    let mut trunk = this.dial(0);
    this.run_until_clients([2, 1]);
    trunk.write_all(&[join(1, 1), this.patch(0, 0)].concat()).unwrap();
    this.run_until_called(&[0, 1], 0, 2);
    this.all.turn(1);
    this.show_token(1);
    trunk.write_all(&[join(2, 9), this.patch(0, 1)].concat()).unwrap();
    this.run_until_called(&[0, 1], 0, 3);
    this.all.turn(1);
    assert_eq!(this.all.networks[1].clients, 1);

    trunk.write_all(&this.patch(1, 0)).unwrap();
    this.all.last_words(trunk);
    this.run_until_clients([1, 1]);
    this.run_until_called(&[], 1, 1);
}

#[test]
fn any_trouble_cuts_a_trunk_and_loses_no_answer() {
    let troubles: [fn(&mut Trunked, &mut TcpStream); 5] = [
        |_, trunk| trunk.shutdown(std::net::Shutdown::Write).unwrap(),
        |_, trunk| trunk.write_all(&[0xff; 64]).unwrap(),
        |_, trunk| trunk.write_all(&join(1, 1)).unwrap(),
        |this, _| {
            this.all.networks[1].note_revoked(Instant::now(), [token(1)].into_iter().collect())
        },
        |this, _| {
            this.all.networks[1].connection(this.mains[1].1).losses.note_losses(Instant::now(), 1);
            this.all.networks[1].plan_write(this.mains[1].1);
        },
    ];
    for trouble in troubles {
        let ((mut this, mut trunk), now) = (Trunked::joined(), Instant::now());
        (1..=3).for_each(|request| (0..2).for_each(|index| this.answer(now, index, request)));
        trouble(&mut this, &mut trunk);
        this.all.last_words(trunk);
        this.run_until_clients([1, 1]);
        (0..2).for_each(|index| this.run_until_answered(index, 3));
    }
}

#[test]
fn a_trunk_closes_with_its_last_branch_and_gives_its_place_to_a_client() {
    let (mut this, trunk) = Trunked::joined();
    this.mains.clear();
    this.all.last_words(trunk);
    this.run_until_clients([0, 0]);

    let (mut this, trunk) = Trunked::joined();
    this.all.networks[0].clients_max = 2;
    let _newcomer = this.connect(0, &framed(&hello()));
    this.all.last_words(trunk);
    this.run_until_clients([2, 1]);
    assert!(this.all.networks[0].connections.contains_key(&this.mains[0].1));
}
