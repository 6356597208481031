//! The coordinator: membership, placement, the queue and commits.
//!
//! It is outside every superstep, and no bulk data passes through it. All its decisions are made by
//! `cluster`, a state machine with no I/O, on top of the pure functions in `placement`. Around that,
//! `office` carries out the effects, `sessions` listens to the nodes and `service` answers clients.
//!
//! This crate must not know how a pass computes, how blobs are laid out on a disk, or what HTTP is.

mod admission;
mod cluster;
mod errands;
mod fingerprint;
mod job_line;
mod office;
mod placement;
mod service;
mod sessions;
mod sizing;
mod source;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_algorithms::Registry;
use phantom_api::{Error, ErrorKind, Process, Result};
use phantom_catalogue::Catalogue;
use phantom_runtime::Workers;
use phantom_transport::{Address, Listener, Network, Server};
use tokio::time::Instant;

use crate::errands::Errands;
use crate::office::Office;
pub use crate::sizing::estimate;
pub use crate::source::{input, spec};

/// One coordinator's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// What it says of itself.
    pub process: Process,
    /// Where nodes and other coordinators reach it.
    pub address: Address,
    /// The algorithms that jobs may name. They must be the same in all processes.
    pub algorithms: Registry,
    /// On how many machines everything is stored: 2, or 1 for a cluster that has only one.
    pub copies: usize,
    /// How long a node may be silent before it counts as failed. A leader may be for half as long.
    pub failure_timeout: Duration,
    /// The operator's word that what the catalogue has forgotten of this term and earlier ones is given up.
    pub abandoned_term: u64,
    /// A random number, which names the cluster if its catalogue is blank, and from which runs are counted.
    pub seed: u64,
    /// The time of day now, in milliseconds since 1970. From here on only Tokio's clock is read.
    pub started_at: u64,
}

/// A running coordinator, which may lead or stand by. It is the cluster's [`Service`](phantom_api::Service).
#[derive(Clone)]
pub struct Coordinator {
    /// Held while it leads.
    office: Arc<Mutex<Option<Arc<Office>>>>,
    /// Where a standby sends clients.
    leader_url: Arc<Mutex<Option<String>>>,
    /// The loads whose input is being surveyed.
    plans: Arc<Errands<Result<source::Planned, String>>>,
    algorithms: Registry,
    workers: Workers,
}

impl Coordinator {
    fn office(&self) -> Result<Arc<Office>> {
        self.office.lock().clone().ok_or_else(|| Error {
            leader: self.leader_url.lock().clone(),
            ..ErrorKind::NotLeader.because("this coordinator is standing by")
        })
    }
}

/// Starts a coordinator, which runs for as long as the future is polled. That ends only if the catalogue
/// holds something that it cannot read, or has gone back.
pub fn start(
    config: Config,
    catalogue: Catalogue,
    network: Network,
    listener: Listener,
    workers: Workers,
) -> (Coordinator, impl Future<Output = Result<()>> + Send) {
    assert!((1..=2).contains(&config.copies), "there are one or two copies");
    let coordinator = Coordinator {
        office: Arc::default(),
        leader_url: Arc::default(),
        plans: Errands::new().into(),
        algorithms: config.algorithms,
        workers,
    };
    let (answering, leading, started) = (coordinator.clone(), coordinator.clone(), Instant::now());
    let failure_timeout = config.failure_timeout;
    let server = Server::new().sessions(move |orders, reports| {
        sessions::serve(answering.office().ok(), orders, reports, failure_timeout)
    });
    let catalogue = catalogue.with_terms_after(config.abandoned_term);
    let career = async move {
        let candidate = format!("{} {}", config.address, config.process.url);
        loop {
            let (leader, contents) = tokio::select! {
                biased;
                won = catalogue.campaign(&candidate, failure_timeout / 2) => won,
                never = sessions::stand_by(&config, &catalogue, &network, &leading.leader_url) => match never {},
            };
            let (office, term) =
                Office::take(config.clone(), leader, contents, started, &leading.workers).await?;
            *leading.office.lock() = Some(office);
            term.await?;
            *leading.office.lock() = None;
        }
    };
    let run = async move {
        tokio::select! { biased; () = server.serve(listener) => Ok(()), ended = career => ended }
    };
    (coordinator, run)
}
