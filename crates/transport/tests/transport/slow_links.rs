//! A link that carries data is never called silent, however long its queue is. One that is dead one way still is.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use phantom_transport::{
    Address, Broken, Client, Connection, Epoch, Exchange, Mesh, MeshConfig, Network, Port, Request, Secret,
    Server, Sockets, Tls,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

const TIMEOUT: Duration = Duration::from_secs(8);
/// In bytes a second.
const SLOW: u32 = 20_000;
const FAST: u32 = 1_000_000_000;
const SOCKET_BUFFER: usize = 4 << 20;
const PACKET: usize = 1500;

/// The sender and the receiver between which all bytes are lost, if there are such.
type Cut = Arc<Mutex<Option<[usize; 2]>>>;

/// One host's sockets.
#[derive(Clone)]
struct Host {
    number: usize,
    rate: u32,
    cut: Cut,
    ports: Arc<Mutex<BTreeMap<usize, mpsc::UnboundedSender<Connection>>>>,
}

struct Callers(tokio::sync::Mutex<mpsc::UnboundedReceiver<Connection>>);

impl Host {
    /// The ends at which one direction of a connection is written and read.
    fn wire(&self, direction: [usize; 2]) -> (DuplexStream, DuplexStream) {
        let (writer, mut queue) = duplex(SOCKET_BUFFER);
        let (mut delivery, reader) = duplex(SOCKET_BUFFER);
        let Self { rate, cut, .. } = self.clone();
        tokio::spawn(async move {
            let mut packet = [0; PACKET];
            while let Ok(bytes @ 1..) = queue.read(&mut packet).await {
                if *cut.lock() == Some(direction) {
                    return std::future::pending().await;
                }
                sleep(Duration::from_secs(bytes as u64) / rate).await;
                _ = delivery.write_all(&packet[..bytes]).await;
            }
        });
        (writer, reader)
    }
}

impl Sockets for Host {
    fn connect<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<Connection>> {
        let peer = address.host().parse().unwrap();
        let (writer, far_reader) = self.wire([self.number, peer]);
        let (far_writer, reader) = self.wire([peer, self.number]);
        _ = self.ports.lock()[&peer].send(Connection::new((far_reader, far_writer)));
        Box::pin(async { Ok(Connection::new((reader, writer))) })
    }

    fn bind<'a>(&'a self, _: &'a Address) -> BoxFuture<'a, io::Result<(Box<dyn Port>, u16)>> {
        let (port, callers) = mpsc::unbounded_channel();
        self.ports.lock().insert(self.number, port);
        Box::pin(async { Ok((Box::new(Callers(callers.into())) as _, 1)) })
    }
}

impl Port for Callers {
    fn accept(&self) -> BoxFuture<'_, io::Result<Connection>> {
        Box::pin(async { Ok(self.0.lock().await.recv().await.unwrap()) })
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Echo;

impl Request for Echo {
    const NAME: &str = "echo";
    type Response = ();
}

struct Cluster {
    networks: Vec<Network>,
    meshes: Vec<Mesh>,
    members: Arc<[Address]>,
    cut: Cut,
}

impl Cluster {
    async fn new(hosts: usize, rate: u32) -> Self {
        Self::of(hosts, rate, |network| network).await
    }

    /// One record of TLS takes twice the timeout.
    async fn crawling_with_tls() -> Self {
        let [authority, certificate, key] = crate::calls::certificates();
        let tls = Tls::from_pem(&authority, &certificate, &key).unwrap();
        Self::of(2, 1000, |network| network.with_tls(tls.clone())).await
    }

    async fn of(hosts: usize, rate: u32, secure: impl Fn(Network) -> Network) -> Self {
        let members = Arc::<[_]>::from_iter((0..hosts).map(|it| Address::new(&it.to_string(), 1)));
        let first = Host { number: 0, rate, cut: Cut::default(), ports: Arc::default() };
        let mut meshes = Vec::new();
        let mut networks = Vec::new();
        for (number, address) in members.iter().enumerate() {
            let host = Host { number, ..first.clone() };
            let network = secure(Network::over(host, Secret::new("test"))).with_silence_timeout(TIMEOUT);
            let mesh = Mesh::new(network.clone(), MeshConfig::default());
            let server = Server::new().handle(|Echo, bulk| async { ((), bulk) });
            tokio::spawn(server.mesh(&mesh).serve(network.listen(address).await.unwrap()));
            meshes.push(mesh);
            networks.push(network);
        }
        Self { networks, meshes, members, cut: first.cut }
    }

    fn open(&self, channel: u64, rank: usize) -> Exchange {
        self.meshes[rank].exchange(Epoch(1), channel, self.members.clone(), rank)
    }
}

/// One superstep, in which this member sends the other of two so many batches. Returns the bytes that it received.
async fn trade(exchange: &Exchange, batches: usize, size: usize) -> Result<usize, Broken> {
    (0..batches).for_each(|_| exchange.send(1 - exchange.rank(), vec![0; size]));
    let mut received = 0;
    exchange.barrier(Vec::new(), |_, _| {}, |batch| received += batch.len()).await?;
    Ok(received)
}

#[tokio::test(start_paused = true)]
async fn a_superstep_outlasts_the_timeout_on_a_slow_link() {
    for (batches, size) in [(10, 100_000), (2000, 500)] {
        for senders in [[1, 0], [0, 1], [1, 1]] {
            let cluster = &Cluster::new(2, SLOW).await;
            let began = Instant::now();
            // Each leaves as soon as it may, so the last frames outlive their sender's exchange.
            let member = async |rank| trade(&cluster.open(0, rank), senders[rank] * batches, size).await;
            let received = tokio::try_join!(member(1), member(0)).unwrap();
            assert_eq!(received, senders.map(|sends| sends * batches * size).into());
            assert!(began.elapsed() > 5 * TIMEOUT);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_frame_may_take_longer_than_the_timeout() {
    let cluster = &Cluster::new(2, SLOW).await;
    let member = async |rank| cluster.open(0, rank).barrier(vec![0; 1_000_000], |_, _| {}, drop).await;
    let (value, _) = tokio::try_join!(member(0), member(1)).unwrap();
    assert_eq!(value.len(), 1_000_000);
}

#[tokio::test(start_paused = true)]
async fn an_exchange_waits_behind_the_queue_of_another() {
    let cluster = &Cluster::new(2, SLOW).await;
    let heavy = async |rank| trade(&cluster.open(0, rank), 10 * rank, 100_000).await;
    let light = async |rank| {
        sleep(Duration::from_secs(2)).await;
        trade(&cluster.open(1, rank), 1, 1).await
    };
    assert_eq!(tokio::try_join!(heavy(0), heavy(1), light(0), light(1)).unwrap(), (1_000_000, 0, 1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_link_that_dies_one_way_is_found_in_time_while_the_other_way_is_busy() {
    for (dead, rate) in [(0, SLOW), (1, SLOW), (0, FAST), (1, FAST)] {
        let cluster = &Cluster::new(2, rate).await;
        let member = async |rank| {
            let exchange = cluster.open(0, rank);
            while trade(&exchange, if rank == dead { 0 } else { 10 }, 100_000).await.is_ok() {}
        };
        let cut = async {
            sleep(2 * TIMEOUT).await;
            *cluster.cut.lock() = Some([dead, 1 - dead]);
            sleep(TIMEOUT * 13 / 10).await;
        };
        tokio::select! {
            () = member(0) => {}
            () = member(1) => {}
            () = cut => panic!("nobody noticed that {dead} is not heard"),
        }
        assert!(cluster.cut.lock().is_some(), "the exchange broke before the cut");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_last_batch_is_missed_although_those_who_have_left_answer_every_probe() {
    // Among so many, the sender and the receiver are no neighbours in the barrier's tree, and do not probe each other.
    let cluster = &Cluster::new(20, FAST).await;
    let [sender, receiver] = [18, 2];
    let member = async |channel, rank| {
        let exchange = cluster.open(channel, rank);
        if rank == sender {
            exchange.send(receiver, vec![0]);
        }
        exchange.barrier(Vec::new(), |_, _| {}, drop).await
    };
    let superstep = |channel| futures::future::join_all((0..20).map(move |rank| member(channel, rank)));
    assert!(superstep(0).await.iter().all(Result::is_ok));
    *cluster.cut.lock() = Some([sender, receiver]);
    let outcomes = tokio::time::timeout(2 * TIMEOUT, superstep(1)).await.expect("the loss was never noticed");
    assert!(outcomes[receiver].as_ref().is_err_and(|broken| broken.reason.contains("never came")));
}

#[tokio::test(start_paused = true)]
async fn one_record_of_tls_may_take_longer_than_the_timeout_in_an_exchange() {
    let cluster = &Cluster::crawling_with_tls().await;
    let member = async |rank| trade(&cluster.open(0, rank), rank, 100_000).await;
    assert_eq!(tokio::try_join!(member(0), member(1)).unwrap(), (100_000, 0));
}

#[tokio::test(start_paused = true)]
async fn one_record_of_tls_may_take_longer_than_the_timeout_in_a_call() {
    let cluster = Cluster::crawling_with_tls().await;
    let client = Client::new(cluster.networks[0].clone());
    let bulk = [vec![7; 100_000].into()];
    assert!(client.call_bulk(&cluster.members[1], &Echo, &bulk).await.unwrap().1 == bulk);
}

#[tokio::test(start_paused = true)]
async fn the_handshake_of_a_link_may_take_longer_than_the_timeout() {
    let cluster = &Cluster::new(2, 14).await;
    let began = Instant::now();
    let exchange = cluster.open(0, 1);
    tokio::select! {
        outcome = trade(&exchange, 0, 0) => panic!("{outcome:?} after {:?}", began.elapsed()),
        () = sleep(TIMEOUT * 3 / 2) => {}
    }
}

/// Each exchange that opens shrinks the windows of the others, whose senders then stop sooner for credit.
#[tokio::test(start_paused = true)]
async fn an_exchange_never_waits_for_credit_for_ever_while_others_come_and_go() {
    for seed in 0..20 {
        let cluster = &Cluster::new(2, 2_000_000).await;
        let member = async |rank: usize| {
            let mut random = SmallRng::seed_from_u64(2 * seed + rank as u64);
            let exchange = cluster.open(0, rank);
            let mut channels = 1..;
            let mut others = Vec::new();
            for _ in 0..100 {
                others.resize_with([0, 0, 3, 100][random.random_range(0..4)], || {
                    cluster.open(channels.next().unwrap(), rank)
                });
                for _ in 0..random.random_range(0..5) {
                    exchange
                        .send(1 - rank, vec![0; random.random_range(1..1000) << random.random_range(0..8)]);
                }
                exchange.barrier(Vec::new(), |_, _| {}, drop).await.unwrap();
            }
        };
        let both = futures::future::join(member(0), member(1));
        assert!(tokio::time::timeout(100 * TIMEOUT, both).await.is_ok(), "seed {seed} hangs");
    }
}
