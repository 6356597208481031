//! The exchange over real sockets and threads.

use std::thread;

use futures::executor::block_on;

use phantom_transport::{Broken, Exchange, Merge, MeshConfig, Routing, loopback_with};

const ADD: Merge = |sum, more| sum[0] += more[0];

/// Sends `each` batches of `len` bytes to every other member in one superstep, and counts those received by origin.
async fn flood(exchange: &Exchange, each: usize, len: usize) -> Result<Vec<usize>, Broken> {
    let rank = exchange.rank();
    let size = exchange.size();
    let mut counts = vec![0; size];
    let mut count = |batch: phantom_transport::Received| {
        assert!(batch.iter().all(|&byte| byte == counts[batch.from] as u8), "out of order or damaged");
        counts[batch.from] += 1;
    };
    for (round, to) in (0..each).flat_map(|round| (1..size).map(move |step| (round, (rank + step) % size))) {
        loop {
            std::iter::from_fn(|| exchange.try_receive()).for_each(&mut count);
            if exchange.has_room() {
                break;
            }
            exchange.try_depart()?;
            exchange.changed().await;
        }
        let mut batch = exchange.buffer(len);
        batch.resize(len, round as u8);
        exchange.send(to, batch);
    }
    assert_eq!(exchange.barrier(vec![1], ADD, count).await?, [size as u8]);
    Ok(counts)
}

#[tokio::test]
async fn a_flood_is_delivered_within_the_buffer_limit() {
    for (routing, neighbours, len) in [(Routing::Direct, 6, 64 << 10), (Routing::Grid, 4, 128 << 10)] {
        let config = MeshConfig { buffer_limit: 2 << 20, routing, ..MeshConfig::default() };
        let member = |exchange: Exchange| {
            move || {
                for _ in 0..3 {
                    let each = (5 << 20) / len;
                    let counts = block_on(flood(&exchange, each, len)).unwrap();
                    assert!(
                        (0..7).all(|from| counts[from] == if from == exchange.rank() { 0 } else { each })
                    );
                }
                let stats = exchange.stats();
                assert!(stats.bytes_sent > 40 * config.buffer_limit as u64);
                // The overdraft that `MeshConfig` allows.
                let most = config.buffer_limit + neighbours * len;
                assert!(stats.peak_buffer_bytes <= most as u64, "{routing:?}: {stats:?}");
            }
        };
        let (exchanges, _servers) = loopback_with(7, config).await;
        let threads: Vec<_> = exchanges.into_iter().map(member).map(thread::spawn).collect();
        let join = move || threads.into_iter().for_each(|thread| thread.join().unwrap());
        tokio::task::spawn_blocking(join).await.unwrap();
    }
}

/// Nothing is written here, because the links are dialled by tasks of this thread, which never yields.
#[tokio::test]
async fn bundles_that_wait_for_a_socket_count_against_the_backlog() {
    let config = MeshConfig { buffer_limit: 2 << 20, routing: Routing::Direct, ..MeshConfig::default() };
    let (exchanges, _servers) = loopback_with(7, config).await;
    let sender = &exchanges[0];
    let len = 64 << 10;
    for to in (1..7).cycle().take_while(|_| sender.has_room()) {
        let mut batch = sender.buffer(len);
        batch.resize(len, 0);
        sender.send(to, batch);
    }
    let held = sender.stats().peak_buffer_bytes as usize;
    assert!(held <= config.buffer_limit / 4 + len, "{held}");
    while !sender.has_room() {
        sender.changed().await;
    }
}
