//! Times thin supersteps, alone and beside another pass's dense ones.
//!
//! ```text
//! cargo run --release -p phantom-bsp --example thin -- RANK THREADS HOST:PORT...
//! ```
//!
//! Start it once for each address, on that host. Threads and sockets are used as in a real node. Rank 0 prints how
//! long a superstep took, and what it cost that node in processor time and in threads that went to sleep.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use phantom_bsp::{Driver, Traffic};
use phantom_runtime::Workers;
use phantom_transport::{Address, Broken, Epoch, Exchange, Mesh, MeshConfig, Network, Secret, Server};

const TRIAL: Duration = Duration::from_millis(800);

/// What a node does in each superstep of a pass.
#[derive(Clone, Copy)]
struct Load {
    name: &'static str,
    /// For each thread, tasks of about 50 microseconds.
    tasks: usize,
    /// For each other node.
    batches: usize,
    bytes: usize,
}

const EMPTY: Load = Load { name: "empty", tasks: 0, batches: 0, bytes: 0 };
const THIN: Load = Load { name: "thin", batches: 1, bytes: 64, ..EMPTY };
const SMALL: Load = Load { name: "small", tasks: 8, ..THIN };
const COMPUTING: Load = Load { name: "computing", tasks: 1000, ..EMPTY };
const SENDING: Load = Load { name: "sending", batches: 64, bytes: 48 << 10, ..EMPTY };

/// Each pass that is timed, and the one that runs beside it. The first only opens the connections.
const TRIALS: [(Load, Option<Load>); 7] = [
    (THIN, None),
    (EMPTY, None),
    (THIN, None),
    (SMALL, None),
    (THIN, Some(COMPUTING)),
    (SMALL, Some(COMPUTING)),
    (THIN, Some(SENDING)),
];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [rank, threads, members @ ..] = &arguments[..] else {
        return Err("usage: thin RANK THREADS HOST:PORT...".into());
    };
    let rank: usize = rank.parse()?;
    let workers = Workers::new(threads.parse()?);
    let members: Arc<[Address]> = members.iter().map(|member| member.as_str().into()).collect();
    let network = Network::tcp(Secret::new("thin"));
    let listener = network.listen(&members[rank]).await?;
    let mesh = Mesh::new(network.clone(), MeshConfig::default());
    tokio::spawn(Server::new().mesh(&mesh).serve(listener));
    for member in members.iter() {
        while tokio::net::TcpStream::connect(member.as_str()).await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    for (trial, (load, beside)) in (0u64..).zip(TRIALS) {
        let is_over = Arc::new(AtomicBool::new(false));
        let run = |channel: u64, load| {
            let exchange = mesh.exchange(Epoch(1), 2 * trial + channel, members.clone(), rank);
            workers.drive(pass(load, exchange, workers.clone(), is_over.clone()))
        };
        let before = (workers.processor_time(), sleeps());
        let other = async { if let Some(load) = beside { run(1, load).await } else { Ok(Vec::new()) } };
        let (mut times, others) = tokio::try_join!(run(0, load), other)?;
        if rank > 0 || trial == 0 {
            continue;
        }
        times.sort();
        let mean = |times: &[Duration]| times.iter().sum::<Duration>() / times.len() as u32;
        let count = times.len();
        print!("{:6} mean {:8.2?} median {:8.2?}", load.name, mean(&times), times[count / 2]);
        let processor = (workers.processor_time() - before.0) / count as u32;
        let sleeps = (sleeps() - before.1) as f64 / count as f64;
        match beside {
            Some(other) => println!("  beside {}, which took {:.1?}", other.name, mean(&others)),
            None => println!("  processor {processor:.1?}, {sleeps:.1} sleeps"),
        }
    }
    // Others may still need this node's last frames.
    tokio::time::sleep(Duration::from_millis(200)).await;
    Ok(())
}

/// Runs supersteps until the trial is over on any node, and returns how long each took.
async fn pass(
    load: Load,
    exchange: Exchange,
    workers: Workers,
    is_over: Arc<AtomicBool>,
) -> Result<Vec<Duration>, Broken> {
    let traffic = Batches { load, peers: exchange.size() - 1 };
    let mut driver = Driver::new(exchange, workers.clone());
    let any = |ours: &mut Vec<u8>, theirs: &[u8]| ours[0] |= theirs[0];
    driver.superstep(&Batches { load: EMPTY, peers: 0 }, vec![0], any).await?;
    let began = Instant::now();
    let mut times = Vec::new();
    loop {
        let start = Instant::now();
        tokio::task::yield_now().await;
        workers.for_each(load.tasks * workers.threads(), |_| compute());
        let wants_to_end = is_over.load(Relaxed) || (began.elapsed() > TRIAL && times.len() >= 5);
        let verdict = driver.superstep(&traffic, vec![wants_to_end.into()], any).await?;
        times.push(start.elapsed());
        if verdict[0] != 0 {
            is_over.store(true, Relaxed);
            return Ok(times);
        }
    }
}

fn compute() {
    let step = |value: u64, _| std::hint::black_box(value.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ (value >> 7));
    (0..30_000).fold(1, step);
}

/// How often the threads of this process have waited.
fn sleeps() -> i64 {
    // SAFETY: zeros are a valid `rusage`, and the call writes only to it.
    unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage.ru_nvcsw
    }
}

struct Batches {
    load: Load,
    peers: usize,
}

impl Traffic for Batches {
    type Scratch = ();

    fn tasks(&self) -> usize {
        self.peers * self.load.batches
    }

    fn heavy(&self) -> bool {
        self.load.batches > 1
    }

    fn produce(&self, task: usize, (): &mut (), exchange: &Exchange) {
        let mut batch = exchange.buffer(self.load.bytes);
        batch.resize(self.load.bytes, 1);
        exchange.send((exchange.rank() + 1 + task % self.peers) % exchange.size(), batch);
    }

    fn consume(&self, _: usize, batch: &[u8], (): &mut (), _: bool) {
        assert_eq!(batch.len(), self.load.bytes);
    }
}
