//! Times supersteps among processes on this host, beside a bare tree all-reduce among the same processes.
//!
//! ```text
//! cargo run --release -p phantom-transport --example supersteps -- NODES ROUTING SUPERSTEPS [PEERS BYTES]
//! ```
//!
//! In each superstep every node sends BYTES to each of PEERS others, and checks what it receives. As in a
//! real node, one thread serves the sockets and another drives the exchange.

use std::error::Error;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Instant;

use phantom_transport::{Address, Epoch, Exchange, Mesh, MeshConfig, Network, Received, Secret, Server};

/// The size of the engine's batches.
const BATCH: usize = 48 << 10;

type Outcome<T = ()> = Result<T, Box<dyn Error + Send + Sync>>;

/// Each side is timed this many times, alternately, after one round that opens the connections.
const ROUNDS: usize = 3;
const BARE_FAN_OUT: usize = 8;

fn main() -> Outcome {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let number = |index: usize| arguments.get(index).map_or(Ok(0), |text| text.parse::<usize>());
    if arguments.len() < 3 {
        return Err("usage: supersteps NODES auto|direct|grid SUPERSTEPS [PEERS BYTES]".into());
    }
    let config = MeshConfig { routing: arguments[1].parse()?, ..MeshConfig::default() };
    let load = Load { supersteps: number(2)?, peers: number(3)?.min(number(0)? - 1), bytes: number(4)? };
    match std::env::var("SUPERSTEPS_RANK") {
        Ok(rank) => {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(node(rank.parse()?, config, load))
        }
        Err(_) => launch(number(0)?, &arguments),
    }
}

/// Starts the nodes, tells each the ports of all, and prints what the first one measures.
fn launch(nodes: usize, arguments: &[String]) -> Outcome {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped());
    let spawn = |rank: usize| command.env("SUPERSTEPS_RANK", rank.to_string()).spawn();
    let mut children = (0..nodes).map(spawn).collect::<Result<Vec<_>, _>>()?;
    let mut outputs: Vec<_> =
        children.iter_mut().flat_map(|c| c.stdout.take()).map(|o| BufReader::new(o).lines()).collect();
    let ports = outputs.iter_mut().flat_map(Iterator::next).collect::<Result<Vec<_>, _>>()?.join(" ");
    for mut input in children.iter_mut().flat_map(|child| child.stdin.take()) {
        writeln!(input, "{ports}")?;
    }
    outputs.swap_remove(0).try_for_each(|line| line.map(|line| println!("{line}")))?;
    for mut child in children {
        assert!(child.wait()?.success(), "a node failed");
    }
    Ok(())
}

async fn node(rank: usize, config: MeshConfig, load: Load) -> Outcome {
    let network = Network::tcp(Secret::new("supersteps"));
    let listener = network.listen(&"127.0.0.1:0".into()).await?;
    let bare_listener = TcpListener::bind("127.0.0.1:0")?;
    println!("{} {}", listener.port(), bare_listener.local_addr()?.port());
    let ports = std::io::stdin().lines().next().ok_or("no ports")??;
    let ports = ports.split(' ').map(str::parse).collect::<Result<Vec<u16>, _>>()?;
    let mut bare =
        BareTree::join(rank, &bare_listener, &ports.iter().copied().skip(1).step_by(2).collect::<Vec<_>>())?;

    let mesh = Mesh::new(network, config);
    tokio::spawn(Server::new().mesh(&mesh).serve(listener));
    let members = ports.iter().step_by(2).map(|&port| Address::new("127.0.0.1", port)).collect();
    let exchange = mesh.exchange(Epoch(1), 0, members, rank);
    let drive = move || -> Outcome {
        for round in 0..=ROUNDS {
            let sent = exchange.stats().bytes_sent;
            let ours = load.time(&mut bare, |_| futures::executor::block_on(load.superstep(&exchange)))?;
            let theirs = load.time(&mut bare, BareTree::all_reduce)?;
            if rank == 0 && round > 0 {
                let stats = exchange.stats();
                println!(
                    "superstep {ours:.3} ms, bare all-reduce {theirs:.3} ms, ratio {:.1}; rank 0 sent {} B a superstep, buffers {} KiB",
                    ours / theirs,
                    (stats.bytes_sent - sent) / load.supersteps as u64,
                    stats.peak_buffer_bytes >> 10,
                );
            }
        }
        Ok(())
    };
    tokio::task::spawn_blocking(drive).await?
}

#[derive(Clone, Copy)]
struct Load {
    supersteps: usize,
    peers: usize,
    bytes: usize,
}

impl Load {
    /// Milliseconds for one `step`.
    fn time(self, bare: &mut BareTree, mut step: impl FnMut(&mut BareTree) -> Outcome) -> Outcome<f64> {
        bare.all_reduce()?;
        let start = Instant::now();
        (0..self.supersteps).try_for_each(|_| step(bare))?;
        bare.all_reduce()?;
        Ok(start.elapsed().as_secs_f64() * 1e3 / self.supersteps as f64)
    }

    async fn superstep(self, exchange: &Exchange) -> Outcome {
        let rank = exchange.rank();
        let size = exchange.size();
        let mut received = 0;
        let mut consume = |batch: Received| {
            assert_eq!(batch.last(), Some(&(batch.from as u8)));
            received += batch.len();
        };
        for offset in (0..self.bytes).step_by(BATCH) {
            let len = BATCH.min(self.bytes - offset);
            for peer in 0..self.peers {
                loop {
                    std::iter::from_fn(|| exchange.try_receive()).for_each(&mut consume);
                    if exchange.has_room() {
                        break;
                    }
                    exchange.try_depart()?;
                    exchange.changed().await;
                }
                let mut batch = exchange.buffer(len);
                batch.resize(len, rank as u8);
                exchange.send((rank + 1 + peer * (size - 1) / self.peers) % size, batch);
            }
        }
        let tally =
            exchange.barrier(vec![1], |sum, more| sum[0] = sum[0].wrapping_add(more[0]), consume).await?;
        assert_eq!((tally[0], received), (size as u8, self.peers * self.bytes));
        Ok(())
    }
}

/// The least that a barrier can cost: eight bytes up a tree and down again, on blocking sockets.
struct BareTree {
    parent: Option<TcpStream>,
    children: Vec<TcpStream>,
    size: u64,
}

impl BareTree {
    fn join(rank: usize, listener: &TcpListener, ports: &[u16]) -> Outcome<Self> {
        let parent_port = rank.checked_sub(1).map(|rank| ports[rank / BARE_FAN_OUT]);
        let parent = parent_port.map(|port| TcpStream::connect(("127.0.0.1", port))).transpose()?;
        let count = ports.len().saturating_sub(rank * BARE_FAN_OUT + 1).min(BARE_FAN_OUT);
        let children = listener.incoming().take(count).collect::<Result<Vec<_>, _>>()?;
        parent.iter().chain(&children).try_for_each(|stream| stream.set_nodelay(true))?;
        Ok(Self { parent, children, size: ports.len() as u64 })
    }

    fn all_reduce(&mut self) -> Outcome {
        let read = |stream: &mut TcpStream| {
            let mut bytes = [0; 8];
            stream.read_exact(&mut bytes).map(|()| u64::from_le_bytes(bytes))
        };
        let mut sum = 1 + self.children.iter_mut().map(read).sum::<Result<u64, _>>()?;
        if let Some(parent) = &mut self.parent {
            parent.write_all(&sum.to_le_bytes())?;
            sum = read(parent)?;
        }
        assert_eq!(sum, self.size);
        Ok(self.children.iter_mut().try_for_each(|child| child.write_all(&sum.to_le_bytes()))?)
    }
}
