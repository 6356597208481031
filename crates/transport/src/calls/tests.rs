//! Calls that share a connection, on a paused clock and on wires that a test can watch and harm.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::wire::Frame;
use super::*;
use crate::pipes::Pipes;
use crate::{Connection, Port, Secret, Server, Sockets};

const TIMEOUT: Duration = Duration::from_secs(8);
const HOUR: Duration = Duration::from_secs(3600);

const OUTWARD: usize = 0;
const INWARD: usize = 1;

/// A wire carries so much in each millisecond.
const PACKET: usize = 8 << 10;

/// Returns its bulk after so many seconds.
#[derive(Serialize, Deserialize)]
struct Echo(u64);

impl Request for Echo {
    const NAME: &str = "echo";
    type Response = ();
}

fn echo() -> Server {
    Server::new().handle(|Echo(seconds), bulk| sleep(Duration::from_secs(seconds)).map(|()| ((), bulk)))
}

#[derive(Clone, Default)]
struct Wires {
    pipes: Arc<Pipes>,
    state: Arc<Mutex<WireState>>,
}

#[derive(Default)]
struct WireState {
    dials: usize,
    /// For each direction, how many of the first connections lose all that is sent.
    dead: [usize; 2],
    /// For each direction, what is done to the packets.
    harm: [Option<Harm>; 2],
    /// The time, direction and size of each packet.
    trace: Vec<(Instant, usize, usize)>,
}

enum Harm {
    FlipByteAfter(usize),
    RepeatOnce,
}

impl Wires {
    async fn carry(
        self,
        dial: usize,
        direction: usize,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut buffer = vec![0; PACKET];
        while let Ok(len @ 1..) = from.read(&mut buffer).await {
            sleep(Duration::from_millis(1)).await;
            let Some(packet) = self.state.lock().pass(dial, direction, buffer[..len].to_vec()) else {
                continue;
            };
            to.write_all(&packet).await?;
        }
        if dial < self.state.lock().dead[direction] {
            std::future::pending::<()>().await;
        }
        to.shutdown().await
    }

    fn dials(&self) -> usize {
        self.state.lock().dials
    }

    fn network(&self) -> Network {
        Network::over(self.clone(), Secret::new("secret")).with_silence_timeout(TIMEOUT)
    }

    async fn serve(&self, server: Server) -> Address {
        let listener = self.network().listen(&Address::new("host", 0)).await.unwrap();
        let address = Address::new("host", listener.port());
        tokio::spawn(server.serve(listener));
        address
    }

    async fn with_echo() -> (Self, Client, Address) {
        let wires = Self::default();
        let address = wires.serve(echo()).await;
        (wires.clone(), Client::new(wires.network()), address)
    }
}

impl WireState {
    fn pass(&mut self, dial: usize, direction: usize, mut packet: Vec<u8>) -> Option<Vec<u8>> {
        self.trace.push((Instant::now(), direction, packet.len()));
        match self.harm[direction].take() {
            Some(Harm::FlipByteAfter(bytes)) if bytes < packet.len() => packet[bytes] ^= 1,
            Some(Harm::FlipByteAfter(bytes)) => {
                self.harm[direction] = Some(Harm::FlipByteAfter(bytes - packet.len()))
            }
            Some(Harm::RepeatOnce) => packet = packet.repeat(2),
            None => {}
        }
        (dial >= self.dead[direction]).then_some(packet)
    }
}

impl Sockets for Wires {
    fn connect<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<Connection>> {
        Box::pin(async {
            let dial = self.dials();
            self.state.lock().dials += 1;
            let far = self.pipes.connect(address).await?;
            let (writer, outward) = duplex(PACKET);
            let (inward, reader) = duplex(PACKET);
            tokio::spawn(self.clone().carry(dial, OUTWARD, outward, far.writer));
            tokio::spawn(self.clone().carry(dial, INWARD, far.reader, inward));
            Ok(Connection::new((reader, writer)))
        })
    }

    fn bind<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<(Box<dyn Port>, u16)>> {
        self.pipes.bind(address)
    }
}

fn bulk(bytes: usize) -> [Bytes; 1] {
    [(0..bytes).map(|at| (at % 251) as u8).collect()]
}

/// Makes so many calls at once, and gives every other one up: before its dial ends, while it is sent, or later.
async fn call_and_give_up(client: &Client, address: &Address, calls: u64) {
    let call = async |number: u64| {
        let bulk = bulk(number as usize * 100);
        if number.is_multiple_of(2) {
            assert!(client.call_bulk(address, &Echo(1), &bulk).await.unwrap().1 == bulk);
        } else {
            let patience = Duration::from_millis(number * number / 50);
            timeout(patience, client.call_bulk(address, &Echo(3600), &bulk)).await.unwrap_err();
        }
    };
    join_all((0..calls).map(call)).await;
}

#[tokio::test(start_paused = true)]
async fn a_thousand_calls_of_which_half_are_given_up_dial_once() {
    let (wires, client, address) = Wires::with_echo().await;
    call_and_give_up(&client, &address, 1000).await;
    sleep(HOUR).await;
    client.call(&address, &Ping).await.unwrap();
    assert_eq!(wires.dials(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_dial_outlasts_the_call_that_began_it() {
    let (wires, client, address) = Wires::with_echo().await;
    while timeout(Duration::from_millis(3), client.call(&address, &Ping)).await.is_err() {
        assert_eq!(wires.dials(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn no_queued_handler_begins_once_its_caller_has_gone() {
    static TURNS: Semaphore = Semaphore::const_new(0);
    static QUEUED: AtomicUsize = AtomicUsize::new(0);
    static BEGUN: AtomicUsize = AtomicUsize::new(0);
    let wires = Wires::default();
    let server = Server::new().handle(|Echo(_), bulk| async {
        QUEUED.fetch_add(1, Relaxed);
        let _turn = TURNS.acquire().await;
        BEGUN.fetch_add(1, Relaxed);
        ((), bulk)
    });
    let address = wires.serve(server).await;
    let staying = Client::new(wires.network());
    for client in [staying.clone(), Client::new(wires.network())] {
        timeout(TIMEOUT, join_all((0..500).map(|_| client.call(&address, &Echo(0))))).await.unwrap_err();
    }
    sleep(Duration::from_secs(1)).await;
    TURNS.add_permits(1);
    staying.call(&address, &Echo(0)).await.unwrap();
    assert_eq!((QUEUED.load(Relaxed), BEGUN.load(Relaxed)), (1001, 1));
}

/// One node waits for a thousand, or they all wait for it, and then its links die. Returns how many packets a second it has had meanwhile.
async fn packets_while_waiting(is_caller: bool) -> usize {
    const PEERS: usize = 1000;
    let (wires, client, address) = Wires::with_echo().await;
    let mut ends = Vec::new();
    for _ in 0..PEERS {
        ends.push(match is_caller {
            true => (client.clone(), wires.serve(echo()).await),
            false => (Client::new(wires.network()), address.clone()),
        });
    }
    let calls = ends.into_iter().map(|(client, peer)| async move { client.call(&peer, &Echo(3600)).await });
    let mut calls = JoinSet::from_iter(calls);
    sleep(3 * TIMEOUT).await;
    let before = wires.state.lock().trace.len();
    timeout(20 * TIMEOUT, calls.join_next()).await.unwrap_err();
    let packets = wires.state.lock().trace.len() - before;
    wires.state.lock().dead = [PEERS; 2];
    let outcomes = timeout(4 * TIMEOUT, calls.join_all()).await.unwrap();
    assert!(outcomes.iter().all(Result::is_err));
    packets / (20 * TIMEOUT).as_secs() as usize
}

#[tokio::test(start_paused = true)]
async fn a_node_has_a_bounded_rate_of_pings_however_many_wait_for_it_or_it_for() {
    for is_caller in [true, false] {
        let packets = packets_while_waiting(is_caller).await;
        assert!(packets <= 2 * pacer::PINGS_A_TICK as usize * 11 / 10, "{packets} packets a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_has_led_to_another_node_is_not_used_again() {
    let wires = Wires::default();
    let address = wires.serve(Server::new().known_as(Address::new("another", 1))).await;
    let client = Client::new(wires.network());
    for dials in 1..=2 {
        client.call(&address, &Ping).await.unwrap_err();
        assert_eq!(wires.dials(), dials);
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_dies_one_way_fails_all_its_calls_and_the_next_dials_again() {
    for direction in [OUTWARD, INWARD] {
        let (wires, client, address) = Wires::with_echo().await;
        let mut older = pin!(client.call(&address, &Echo(3600)));
        timeout(3 * TIMEOUT, &mut older).await.unwrap_err();
        wires.state.lock().dead[direction] = 1;
        let both = async { tokio::join!(older, client.call(&address, &Ping)) };
        let outcomes = timeout(TIMEOUT * 7 / 4, both).await.unwrap();
        for outcome in <[_; 2]>::from(outcomes) {
            assert_eq!(outcome.unwrap_err().cause.kind(), io::ErrorKind::TimedOut);
        }
        client.call(&address, &Ping).await.unwrap();
        assert_eq!(wires.dials(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_has_died_while_idle_fails_no_later_call() {
    let (wires, client, address) = Wires::with_echo().await;
    client.call(&address, &Ping).await.unwrap();
    wires.state.lock().dead = [1, 1];
    sleep(IDLE_TIMEOUT / 2).await;
    client.call(&address, &Ping).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_call_is_held_up_neither_by_bulk_nor_by_a_call_that_is_not_read() {
    const LARGE: usize = 32 << 20;
    let (wires, client, address) = Wires::with_echo().await;
    let large = bulk(LARGE);
    let mut unread = pin!(client.call_bulk(&address, &Echo(0), &large));
    timeout(Duration::from_millis(100), &mut unread).await.unwrap_err();
    let carried = || wires.state.lock().trace.iter().map(|&(.., bytes)| bytes).sum::<usize>();
    for _ in 0..20 {
        let before = carried();
        client.call(&address, &Ping).await.unwrap();
        assert!(carried() - before < LARGE / 32, "it waited for {} bytes", carried() - before);
        sleep(Duration::from_millis(500)).await;
    }
    assert!(carried() < LARGE * 5 / 4, "the answer has come although nobody reads it");
    assert!(unread.await.unwrap().1 == large);
}

#[tokio::test(start_paused = true)]
async fn a_call_of_many_small_parts_does_not_wait_for_a_turn_of_bulk_after_each() {
    let (wires, client, address) = Wires::with_echo().await;
    let (large, small) = (bulk(32 << 20), vec![Bytes::from_static(b"part"); 200]);
    tokio::select! {
        _ = client.call_bulk(&address, &Ping, &large) => panic!("the large call has ended first"),
        answer = client.call_bulk(&address, &Ping, &small) => drop(answer.unwrap()),
    }
    let carried: usize = wires.state.lock().trace.iter().map(|&(.., bytes)| bytes).sum();
    assert!(carried < 1 << 20, "it waited for {carried} bytes");
}

#[tokio::test(start_paused = true)]
async fn no_damaged_byte_gives_a_wrong_answer_or_an_endless_wait() {
    let bulk = bulk(40);
    for direction in [OUTWARD, INWARD] {
        for position in 0.. {
            let (wires, client, address) = Wires::with_echo().await;
            client.call(&address, &Ping).await.unwrap();
            wires.state.lock().harm[direction] = Some(Harm::FlipByteAfter(position));
            let outcome = timeout(HOUR, client.call_bulk(&address, &Echo(0), &bulk)).await.unwrap();
            if wires.state.lock().harm[direction].is_some() {
                assert!(position > 40 && outcome.unwrap().1 == bulk);
                break;
            }
            assert!(outcome.is_err(), "byte {position}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_arrives_twice_is_not_taken_for_the_next() {
    let (wires, client, address) = Wires::with_echo().await;
    client.call(&address, &Ping).await.unwrap();
    wires.state.lock().harm[INWARD] = Some(Harm::RepeatOnce);
    for bulk in [bulk(1), bulk(2), bulk(3)] {
        let outcome = client.call_bulk(&address, &Echo(0), &bulk).await;
        assert!(outcome.ok().is_none_or(|((), echoed)| echoed == bulk));
    }
    assert_eq!(wires.dials(), 2, "the repeat was noticed");
}

#[test]
fn the_same_calls_send_the_same_packets_however_long_they_really_take() {
    let trace = |real_delay| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(async {
            let began = Instant::now();
            let (wires, client, address) = Wires::with_echo().await;
            let dawdle = async {
                sleep(Duration::from_millis(50)).await;
                std::thread::sleep(real_delay);
            };
            tokio::join!(call_and_give_up(&client, &address, 200), dawdle);
            Vec::from_iter(
                wires.state.lock().trace.iter().map(|&(at, direction, bytes)| (at - began, direction, bytes)),
            )
        })
    };
    assert!(trace(Duration::ZERO) == trace(Duration::from_millis(1100)));
}

#[tokio::test(start_paused = true)]
async fn a_handler_that_panics_fails_only_its_own_call() {
    let wires = Wires::default();
    let server = Server::new().handle(|Echo(seconds), bulk| async move {
        sleep(Duration::from_secs(seconds)).await;
        assert!(seconds > 1, "this handler panics on purpose");
        ((), bulk)
    });
    let address = wires.serve(server).await;
    let client = Client::new(wires.network());
    let (failed, answered) = tokio::join!(client.call(&address, &Echo(1)), client.call(&address, &Echo(2)));
    assert_eq!(failed.unwrap_err().cause.kind(), io::ErrorKind::ConnectionReset);
    answered.unwrap();
}

/// The input is the bodies of frames, each after one byte of length. They get true checksums.
#[test]
fn fuzzed_requests_are_refused_or_decoded() {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let request = Bytes::from(frame::encode(&(1, [Some("two")], BTreeMap::from([("three", 3.0)]))).unwrap());
    let pieces = message::encode(("name", request), &["abc".into(), Bytes::new(), "d".into()]).unwrap();
    let others = [Frame::Alive(TIMEOUT), Frame::Grant(0), Frame::Ping].map(|frame| (1, frame));
    let frames =
        pieces.into_iter().map(|piece| (1, Frame::Bytes(piece))).chain(others).chain([(2, Frame::Reset)]);
    let mut example = Vec::new();
    for (id, frame) in frames {
        let bytes = if let Frame::Bytes(bytes) = &frame { Some(&bytes[..]) } else { None };
        for body in [&frame.head(id)[..]].into_iter().chain(bytes) {
            example.extend([&[body.len() as u8], body].concat());
        }
    }
    phantom_harness::fuzz::fuzz([example], |mut rest| {
        let mut wire = Vec::new();
        let mut sent = frame::Sequence::default();
        while let Some(body) = rest.split_off_first().and_then(|&len| rest.split_off(..len.into())) {
            wire.extend([&sent.prefix(body), body].concat());
        }
        let is_decoded = Arc::new(Mutex::new(false));
        let note = is_decoded.clone();
        let answer = move |(_, request): EncodedRequest, bulk| {
            *note.lock() |= frame::decode::<serde::de::IgnoredAny>(&request).is_ok();
            std::future::ready((Ok(request), bulk))
        };
        let (silent, _open) = duplex(1);
        let connection = Connection::new((io::Cursor::new(wire).chain(silent), tokio::io::sink()));
        runtime.block_on(answer_calls(connection, TIMEOUT, Pacer::default(), answer));
        *is_decoded.lock()
    });
}

#[tokio::test(start_paused = true)]
async fn calls_beyond_the_bound_wait_at_their_caller() {
    static BEGUN: AtomicUsize = AtomicUsize::new(0);
    let wires = Wires::default();
    let server = Server::new().handle(|Echo(seconds), bulk| {
        BEGUN.fetch_add(1, Relaxed);
        sleep(Duration::from_secs(seconds)).map(|()| ((), bulk))
    });
    let address = wires.serve(server).await;
    let client = Client::new(wires.network());
    let mut calls = pin!(join_all((0..MOST_CALLS + 100).map(|_| client.call(&address, &Echo(60)))));
    timeout(Duration::from_secs(50), &mut calls).await.unwrap_err();
    assert_eq!(BEGUN.load(Relaxed), MOST_CALLS);
    assert!(calls.await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_probe_dials_only_while_a_link_has_not_got_through() {
    let (wires, client, address) = Wires::with_echo().await;
    let dials_of_probes = async || {
        let before = wires.dials();
        for _ in 0..5 {
            client.for_probing(&address).call(&address, &Ping).await.unwrap();
        }
        wires.dials() - before
    };
    client.call(&address, &Ping).await.unwrap();
    assert_eq!(dials_of_probes().await, 0);
    let link = crate::network::Purpose::Mesh { epoch: crate::Epoch(1), caller: address.clone() };
    assert!(client.network.call(&address, &link, Default::default()).now_or_never().is_none());
    assert_eq!(dials_of_probes().await, 1);
}
