//! Times calls between two threads over loopback, and weighs an idle connection.
//!
//! ```text
//! cargo run --release -p phantom-transport --example calls -- plain|tls
//! ```
//!
//! Processor time and memory are those of both ends together. The figures for bulk depend on how soon the heap gives pages
//! back. A node's does as with `MALLOC_MMAP_THRESHOLD_=2097152 MALLOC_TRIM_THRESHOLD_=4194304`.

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use phantom_runtime::{Workers, memory};
use phantom_transport::{Address, Client, Network, Request, Secret, Server, Tls};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use serde::{Deserialize, Serialize};
use tokio::runtime::Builder;

#[global_allocator]
static ALLOCATOR: memory::CountingAllocator = memory::CountingAllocator;

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

/// The largest answer to a pull.
const BULK: usize = 2 << 20;
const HEDGES: u32 = 500;
const IDLE_CONNECTIONS: usize = 200;

/// Asks for so many bytes.
#[derive(Serialize, Deserialize)]
struct Fetch(usize);

impl Request for Fetch {
    const NAME: &str = "fetch";
    type Response = ();
}

/// Is never answered.
#[derive(Serialize, Deserialize)]
struct Hang;

impl Request for Hang {
    const NAME: &str = "hang";
    type Response = ();
}

fn main() -> Outcome {
    let network = Network::tcp(Secret::new("calls"));
    let network = match std::env::args().nth(1).as_deref() {
        Some("plain") => network,
        Some("tls") => network.with_tls(self_signed()?),
        _ => return Err("usage: calls plain|tls".into()),
    };
    let serving = Builder::new_current_thread().enable_all().build()?;
    let listener = serving.block_on(network.listen(&"127.0.0.1:0".into()))?;
    let address = Address::new("127.0.0.1", listener.port());
    let stock = Bytes::from(vec![7; BULK]);
    let server = Server::new()
        .handle(move |Fetch(bytes), _| std::future::ready(((), vec![stock.slice(..bytes)])))
        .handle(|Hang, _| std::future::pending());
    std::thread::spawn(move || serving.block_on(server.serve(listener)));
    Builder::new_current_thread().enable_all().build()?.block_on(measure(&network, &address));
    Ok(())
}

fn self_signed() -> Outcome<Tls> {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate()?)?;
    let key = KeyPair::generate()?;
    let member = CertificateParams::new([Tls::MEMBER_NAME.into()])?.signed_by(&key, &authority)?;
    Ok(Tls::from_pem(authority.pem().as_bytes(), member.pem().as_bytes(), key.serialize_pem().as_bytes())?)
}

async fn measure(network: &Network, address: &Address) {
    let workers = Workers::new(1);
    let client = Client::new(network.clone());
    let fetch = async |client: &Client, bytes| {
        let began = Instant::now();
        let ((), bulk) = client.call_bulk(address, &Fetch(bytes), &[]).await.expect("the server answers");
        assert_eq!(bulk[0].len(), bytes);
        began.elapsed()
    };
    let repeat = async |calls, bytes| {
        let mut times = Vec::new();
        for _ in 0..calls {
            times.push(fetch(&client, bytes).await);
        }
        times
    };
    fetch(&client, BULK).await;

    let before = memory::usage().allocated;
    let clients = Vec::from_iter((0..IDLE_CONNECTIONS).map(|_| Client::new(network.clone())));
    for bytes in [0, BULK] {
        for client in &clients {
            fetch(client, bytes).await;
        }
        let each = (memory::usage().allocated - before) / IDLE_CONNECTIONS as u64;
        println!("idle after {bytes} bytes: {:.1} KiB a connection", each as f64 / 1024.0);
    }

    for (at_once, calls, bytes) in [(1, 10_000, 0), (64, 300, 0), (1, 300, BULK), (4, 75, BULK)] {
        let began = Instant::now();
        let used_before = workers.processor_time();
        let times = join_all((0..at_once).map(|_| repeat(calls, bytes))).await.concat();
        let used = (workers.processor_time() - used_before).as_secs_f64() * 1e6 / times.len() as f64;
        let rate = (times.len() * bytes) as f64 / began.elapsed().as_secs_f64() / 1e6;
        println!(
            "{at_once} at once of {bytes} bytes: {}, {used:.1} core-us a call, {rate:.0} MB/s",
            spread(times)
        );
    }

    tokio::select! {
        _ = join_all((0..4).map(|_| repeat(usize::MAX, BULK))) => {}
        times = repeat(200, 0) => println!("small beside bulk: {}", spread(times)),
    }

    let used_before = workers.processor_time();
    for _ in 0..HEDGES {
        tokio::select! { biased; _ = client.call(address, &Hang) => {}, _ = fetch(&client, 0) => {} }
    }
    let used = (workers.processor_time() - used_before) / HEDGES;
    println!("a call and one that is given up: {} core-us", used.as_micros());
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let micros = |percent: usize| times[times.len() * percent / 100].as_micros();
    format!("median {} us, 99% {} us", micros(50), micros(99))
}
