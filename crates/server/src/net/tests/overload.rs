//! Clients that offer more than the server takes. Time is made up: a turn lasts a millisecond, unless a test says otherwise.

use tollgate_wire::{Buffer, frame::ServerFrame};

use super::*;

struct Load {
    all: Shardlet,
    /// Each with its output and its input.
    clients: Vec<(TcpStream, Buffer, Buffer)>,
    now: Instant,
    turn: Duration,
    /// How often a client has found anything to read.
    deliveries: usize,
    /// By the request's number.
    sent_at: Vec<Instant>,
    served: Vec<(u64, Duration)>,
    refused: Vec<(u64, Duration)>,
}

impl Load {
    fn new() -> Self {
        Self::of(1, Duration::from_millis(1))
    }

    fn of(clients: usize, turn: Duration) -> Self {
        let mut all = Shardlet::open();
        let connect = |_| {
            let (socket, _) = all.client_with(&[1]);
            socket.set_nodelay(true).unwrap();
            all.turn(0);
            (&socket).read_to_end(&mut Vec::new()).unwrap_err();
            (socket, Buffer::default(), Buffer::default())
        };
        let clients = (0..clients).map(connect).collect();
        let (deliveries, sent_at, served, refused) = Default::default();
        Self { all, clients, now: Instant::now(), turn, deliveries, sent_at, served, refused }
    }

    fn run(&mut self, turns: usize, per_turn: usize, request: &Request) {
        for _ in 0..turns {
            self.now += self.turn;
            for (socket, output, _) in &mut self.clients {
                for _ in 0..per_turn {
                    let call = Call::Request(self.sent_at.len() as u64, request.clone());
                    output.extend(&called(call));
                    self.sent_at.push(self.now);
                }
                output.consume(socket.write(output.bytes()).unwrap_or(0));
            }
            let waited = |number: u64| (number, self.now - self.sent_at[number as usize]);
            let network = &mut self.all.networks[0];
            network.wait(Instant::now()).unwrap();
            for incoming in network.receive(self.now, 0) {
                let Incoming::Calls(.., calls) = incoming else { continue };
                for call in calls {
                    let Call::Request(number, _) = call else { panic!("{call:?}") };
                    self.served.push(waited(number));
                }
            }
            network.flush(self.now);
            for (socket, _, input) in &mut self.clients {
                let mut bytes = Vec::new();
                socket.read_to_end(&mut bytes).unwrap_err();
                self.deliveries += usize::from(!bytes.is_empty());
                input.extend(&bytes);
                while let Some(frame) = input.pop_frame::<ServerFrame>(usize::MAX).unwrap() {
                    let ServerFrame::Response(0, response) = frame else { panic!("{frame:?}") };
                    assert_eq!(response.result, Err(Refusal::Overloaded));
                    self.refused.push(waited(response.request));
                }
            }
        }
    }

    fn assert_each_was_served_in_order_or_refused(&self) {
        assert!(self.served.is_sorted_by_key(|&(number, _)| number));
        let mut ended = Vec::from_iter(self.served.iter().chain(&self.refused).map(|it| it.0));
        ended.sort_unstable();
        assert!(ended.into_iter().eq(0..self.sent_at.len() as u64));
    }
}

fn read() -> Request {
    Request::Balances(vec!["1".parse().unwrap()])
}

fn longest(waits: &[(u64, Duration)]) -> u128 {
    waits.iter().map(|(_, wait)| wait.as_millis()).max().unwrap()
}

#[test]
fn at_three_times_its_pace_a_server_keeps_that_pace_and_refuses_the_rest_at_once() {
    let mut load = Load::new();
    load.run(2_000, 3 * CLIENT_WORK_PER_TURN, &read());
    assert!(load.served.len() >= 1_900 * CLIENT_WORK_PER_TURN, "{}", load.served.len());
    assert!(longest(&load.served[load.served.len() - 10_000..]) <= 250);
    assert!(longest(&load.refused) <= 50);

    // A ping is never refused, or the client would take its leader for dead.
    load.run(10, 3 * CLIENT_WORK_PER_TURN, &Request::Ping);
    let pings = load.sent_at.len() - 30 * CLIENT_WORK_PER_TURN..load.sent_at.len();
    load.run(600, CLIENT_WORK_PER_TURN / 2, &read());
    assert!(longest(&load.served[load.served.len() - 1_000..]) <= 20);
    load.run(100, 0, &read());
    assert!(load.refused.iter().all(|&(number, _)| !pings.contains(&(number as usize))));
    load.assert_each_was_served_in_order_or_refused();
}

#[test]
fn a_payroll_is_queued_whole() {
    let mut load = Load::new();
    load.run(1, 600 * CLIENT_WORK_PER_TURN, &read());
    load.run(1_000, 0, &read());
    assert_eq!(load.refused, []);
    load.assert_each_was_served_in_order_or_refused();
}

#[test]
fn however_much_a_client_offers_its_refusals_do_not_crowd_out_what_is_served() {
    let mut load = Load::new();
    load.run(500, 3 * CLIENT_WORK_PER_TURN, &read());
    let (served, refused) = (load.served.len(), load.refused.len());
    load.run(50, 30 * CLIENT_WORK_PER_TURN, &read());
    let ratio = (load.refused.len() - refused) / (load.served.len() - served);
    assert!((1..=REFUSALS_PER_WORK).contains(&ratio), "{ratio}");
}

#[test]
fn among_forty_clients_refusals_are_still_prompt_and_the_queues_short() {
    let mut load = Load::of(40, Duration::from_millis(10));
    load.run(400, 3 * CLIENTS_WORK_PER_TURN / 40, &read());
    let [served, refused] =
        [&load.served, &load.refused].map(|it| longest(&it[it.len() - 10_000..]));
    // These calls are so small that a queue may always hold ten turns of them.
    assert!(served <= 600 && refused <= 60, "{served} and {refused} ms");
}

#[test]
fn a_client_with_a_long_queue_is_not_written_to_in_every_turn() {
    let mut load = Load::new();
    load.run(1_500, 3 * CLIENT_WORK_PER_TURN, &read());
    assert!((100..250).contains(&load.deliveries), "{}", load.deliveries);
}

#[test]
fn a_payroll_is_served_whole_while_light_traffic_goes_on() {
    let mut load = Load::new();
    load.run(1, 2_000 * CLIENT_WORK_PER_TURN, &read());
    let rows = load.sent_at.len() as u64;
    load.run(3_000, CLIENT_WORK_PER_TURN / 4, &read());
    assert_eq!(load.served.iter().filter(|&&(number, _)| number < rows).count() as u64, rows);
}

#[test]
fn a_lasting_overload_does_not_keep_the_backlog_of_its_first_moments() {
    let mut load = Load::new();
    load.run(1, 2_500 * CLIENT_WORK_PER_TURN, &read());
    load.run(1_500, 3 * CLIENT_WORK_PER_TURN, &read());
    load.run(500, 0, &read());
    load.assert_each_was_served_in_order_or_refused();
}

#[test]
fn a_swamped_queue_stays_short_through_its_clients_pause_and_later_takes_a_payroll_again() {
    let mut load = Load::new();
    load.run(2_000, 3 * CLIENT_WORK_PER_TURN, &read());
    let served = load.served.len();
    load.run(300, 0, &read());
    load.run(500, 3 * CLIENT_WORK_PER_TURN, &read());
    load.run(1_200, 0, &read());
    assert!(longest(&load.served[served..]) <= 60, "{} ms", longest(&load.served[served..]));

    let refused = load.refused.len();
    load.run(1, 600 * CLIENT_WORK_PER_TURN, &read());
    load.run(1_000, 0, &read());
    assert_eq!(load.refused.len(), refused);
    load.assert_each_was_served_in_order_or_refused();
}
