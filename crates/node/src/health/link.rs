//! Measures the link by filling it for a moment, first inwards and then outwards.
//!
//! The padding competes with whatever else the node is sending, so the speed is taken from the bytes on all of its
//! connections. Several partners are used at once, so that one which is slow or busy does not limit the result.

use std::future::{pending, ready};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, maybe_done};
use futures::stream::FuturesUnordered;
use phantom_protocol::Speed;
use phantom_runtime::Workers;
use phantom_transport::{Address, CallError, Client, Network, Ping, Request, Server};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::context::Context;

/// A direction is measured until this time has passed, or until this much padding has.
const LONGEST: Duration = Duration::from_millis(200);
const MOST_BYTES: u64 = 16 << 20;
/// That time begins when a call's worth of bytes has passed, or after this long. The first call to a partner needs a
/// handshake, which takes its processor and not the link.
const LONGEST_HANDSHAKE: Duration = Duration::from_millis(400);
const HANDSHAKE_POLL: Duration = Duration::from_millis(2);
/// Each partner's calls double in size, so that a link which is plainly fast enough is left in peace early.
const FIRST_CALL: usize = 128 << 10;
const LARGEST_CALL: usize = 512 << 10;
const CALLS_AT_ONCE: usize = 4;
/// If the link has carried less than a first call, a partner must answer a bare call within this time. Otherwise the node is cut off
/// from its partners, or they are all behind, and its traffic says nothing of its speed.
const LONGEST_ANSWER: Duration = Duration::from_millis(1200);

static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

/// Asks for so many bytes in return. Any that come with the request are dropped.
#[derive(Serialize, Deserialize)]
struct Padding(usize);

impl Request for Padding {
    const NAME: &str = "padding";
    type Response = ();
}

fn padding(bytes: usize) -> Vec<Bytes> {
    vec![Bytes::from_static(&ZEROS); bytes.min(LARGEST_CALL) / ZEROS.len()]
}

/// Answers other nodes' measurements.
pub fn serve(server: Server) -> Server {
    server.handle(|Padding(bytes), _| async move { ((), padding(bytes)) })
}

/// The speed of the slower direction, unless no partner can be reached.
pub async fn measure(node: &Context, partners: &[Address], enough: f64) -> Option<Speed> {
    let transfer = |direction| Transfer::new(&node.network, &node.client, direction);
    let inward = transfer(Direction::In).measure(partners, enough, &node.workers).await?;
    let outward = transfer(Direction::Out).measure(partners, enough, &node.workers).await?;
    Some(Speed {
        at_least: inward.at_least.min(outward.at_least),
        at_most: inward.at_most.min(outward.at_most),
    })
}

#[derive(Clone, Copy)]
enum Direction {
    In,
    Out,
}

impl Direction {
    fn total(self, network: &Network) -> u64 {
        match self {
            Self::In => network.traffic().received(),
            Self::Out => network.traffic().sent(),
        }
    }
}

/// The measurement of one direction.
struct Transfer<'a> {
    network: &'a Network,
    client: &'a Client,
    direction: Direction,
    started_at: Instant,
    total_at_start: u64,
    /// The padding in calls that have been answered.
    delivered: AtomicU64,
    /// The padding in outward calls that have not. It counts as sent, but about half has only reached the kernel.
    unconfirmed: AtomicU64,
    is_over: AtomicBool,
}

impl<'a> Transfer<'a> {
    fn new(network: &'a Network, client: &'a Client, direction: Direction) -> Self {
        Self {
            network,
            client,
            direction,
            started_at: Instant::now(),
            total_at_start: direction.total(network),
            delivered: AtomicU64::new(0),
            unconfirmed: AtomicU64::new(0),
            is_over: AtomicBool::new(false),
        }
    }

    async fn measure(&self, partners: &[Address], enough: f64, workers: &Workers) -> Option<Speed> {
        let streams = partners.iter().cycle().take(CALLS_AT_ONCE).map(|partner| self.stream(partner, enough));
        let mut streams = pin!(join_all(streams));
        let pings = partners.iter().map(|partner| self.client.call(partner, &Ping));
        let mut pings = FuturesUnordered::from_iter(pings).filter(|answer| ready(answer.is_ok()));
        let mut answer = pin!(maybe_done(timeout(LONGEST_ANSWER, pings.next())));
        let mut flowing_since = self.started_at;
        let mut runnable_before = workers.runnable_time();
        let outcomes = tokio::select! {
            biased;
            // These go out ahead of the padding.
            never = async { answer.as_mut().await; pending().await } => never,
            outcomes = &mut streams => Some(outcomes),
            _ = timeout(LONGEST_HANDSHAKE, self.flow()) => {
                flowing_since = Instant::now();
                runnable_before = workers.runnable_time();
                timeout(LONGEST, streams).await.ok()
            }
        };
        let best = outcomes.map_or(Some(0.0), |outcomes| outcomes.into_iter().flatten().reduce(f64::max))?;
        let at_least = best.max(self.rate_over(self.started_at.elapsed()));
        // While this thread was busy or kept from running, the link may have been idle for want of it.
        let runnable = workers.runnable_time().zip(runnable_before);
        let runnable = runnable.map_or(Duration::ZERO, |(after, before)| after.saturating_sub(before));
        let at_most = at_least.max(self.rate_over(flowing_since.elapsed().saturating_sub(runnable)));
        if self.carried() < FIRST_CALL as u64 {
            answer.as_mut().await;
            answer.take_output()?.ok()??.ok()?;
        }
        Some(Speed { at_least, at_most })
    }

    /// Returns once more than handshakes has passed.
    async fn flow(&self) {
        while self.carried() < FIRST_CALL as u64 {
            sleep(HANDSHAKE_POLL).await;
        }
    }

    /// Calls one partner until the measurement is over, and returns the speed as of its last call. That leaves out the
    /// time for which a slower partner is waited for afterwards.
    async fn stream(&self, partner: &Address, enough: f64) -> Result<f64, CallError> {
        let mut bytes = FIRST_CALL;
        loop {
            self.call(partner, bytes).await?;
            let delivered = self.delivered.fetch_add(bytes as u64, Relaxed) + bytes as u64;
            let rate = self.rate_over(self.started_at.elapsed());
            if self.is_over.load(Relaxed) || rate >= enough || delivered >= MOST_BYTES {
                self.is_over.store(true, Relaxed);
                return Ok(rate);
            }
            bytes = LARGEST_CALL.min(bytes * 2);
        }
    }

    async fn call(&self, partner: &Address, bytes: usize) -> Result<(), CallError> {
        let client = self.client;
        match self.direction {
            Direction::In => client.call(partner, &Padding(bytes)).await,
            Direction::Out => {
                self.unconfirmed.fetch_add(bytes as u64, Relaxed);
                let answer = client.call_bulk(partner, &Padding(0), &padding(bytes)).await;
                self.unconfirmed.fetch_sub(bytes as u64, Relaxed);
                answer.map(drop)
            }
        }
    }

    fn carried(&self) -> u64 {
        let total = self.direction.total(self.network) - self.total_at_start;
        total.saturating_sub(self.unconfirmed.load(Relaxed) / 2).max(self.delivered.load(Relaxed))
    }

    fn rate_over(&self, time: Duration) -> f64 {
        self.carried() as f64 / time.as_secs_f64().max(1e-6)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_cut_off_from_its_partners_has_no_speed() {
        let network = Network::in_process();
        let silent = network.listen(&Address::new("host", 0)).await.unwrap();
        let client = Client::new(network.clone());
        let transfer = Transfer::new(&network, &client, Direction::In);
        let partners = [Address::new("host", silent.port())];
        assert!(transfer.measure(&partners, f64::INFINITY, &Workers::inline()).await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn nor_has_one_that_talks_a_little_with_others_meanwhile() {
        let network = Network::in_process();
        let silent = network.listen(&Address::new("host", 0)).await.unwrap();
        let listener = network.listen(&Address::new("host", 0)).await.unwrap();
        let other = Address::new("host", listener.port());
        tokio::spawn(serve(Server::new()).serve(listener));
        let client = Client::new(network.clone());
        let transfer = Transfer::new(&network, &client, Direction::In);
        let partners = [Address::new("host", silent.port())];
        let workers = Workers::inline();
        let talk = client.call(&other, &Padding(64 << 10));
        let (speed, talked) = tokio::join!(transfer.measure(&partners, f64::INFINITY, &workers), talk);
        assert!(talked.is_ok() && speed.is_none(), "{speed:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_is_not_blamed_for_a_partner_that_is_late_with_its_handshake() {
        for direction in [Direction::In, Direction::Out] {
            let network = Network::in_process();
            let listener = network.listen(&Address::new("host", 0)).await.unwrap();
            let partner = Address::new("host", listener.port());
            tokio::spawn(async {
                sleep(LONGEST * 3 / 2).await;
                serve(Server::new()).serve(listener).await;
            });
            let client = Client::new(network.clone());
            let transfer = Transfer::new(&network, &client, direction);
            let speed = transfer.measure(&[partner], f64::INFINITY, &Workers::inline()).await.unwrap();
            assert!(speed.at_most > 50e6, "{speed:?}");
        }
    }
}
