//! A pass of one job of `rows`. It has no program and no checkpoint: after a fault among its members it begins again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::FutureExt;
use phantom_algorithms::rows::Rows;
use phantom_bsp::{Error, Rounds};
use phantom_protocol::{Event, Fault, Pass, PassReport};
use phantom_storage::Failure;
use tokio::time::Instant;

use super::reading::Reading;
use crate::gauges;
use crate::local_graph::LocalGraph;
use crate::memory::affordable_workers;
use crate::routes::LatestRoutes;
use crate::row_result::{self, Asked, Halt};
use crate::run::{Channel, Run};
use crate::shuffle::fault_of;

const LANE: usize = 0;

/// Ends only by failing or by being stopped, as any pass does.
pub async fn run(
    run: &Run,
    graph: &LocalGraph,
    order: &Pass,
    routes: &LatestRoutes,
    rows: Rows,
) -> Result<Event, Fault> {
    let began = Instant::now();
    let job = &order.jobs[LANE];
    let is_first = graph.peers.rank == 0;
    let shards = graph.snapshot.shards.len();
    let needed = run.node.config.algorithms.memory(&[job], &order.census, order.copies);
    let threads = affordable_workers(&run.node).threads();
    let memory = rows.memory(&order.census, order.memory.saturating_sub(needed), threads, shards);
    let exchange = run.exchange(&graph.peers, Channel::Work);
    let mut rounds = Rounds::new(exchange.clone(), run.node.workers.at_most(memory.threads), ());
    let scratch_failure = run.node.store.scratch().next_failure();

    let fetched = Arc::default();
    let gauge = is_first.then(|| gauges::report_long_reading(run));
    let (reader, input) =
        Reading { run, graph, order, routes, fetched: &fetched }.of_one_job(&mut rounds).await?;
    drop(gauge);
    let supersteps = AtomicU64::new(0);
    let progress = &|| {
        let superstep = supersteps.fetch_add(1, Relaxed) + 1;
        if is_first {
            run.report(Event::Reached(superstep));
        }
    };
    let gauge = is_first.then(|| gauges::report_busy(run));
    let asked =
        Asked { job, rows: &rows, in_graph: input.selection.as_deref().map(Vec::as_slice), memory, progress };
    let outcome = match input.failure.clone() {
        Some(reason) => Err(Error::Input(reason).into()),
        None => row_result::compute(&reader, &mut rounds, asked).await,
    };
    let stored = match outcome {
        Ok(stored) => Ok(stored),
        Err(Halt::Round(error @ Error::Input(_))) => match rounds.abort(error).await {
            Error::Input(reason) => Err(reason),
            other => return Err(fault_of(other)),
        },
        Err(Halt::Round(other)) => {
            let of_own_disk = scratch_failure.now_or_never().filter(|_| matches!(other, Error::Disk(_)));
            let node = run.node.config.address.clone();
            return Err(of_own_disk.map_or_else(|| fault_of(other), |error| Failure { node, error }.into()));
        }
        Err(Halt::Fault(fault)) => return Err(fault),
    };
    drop((gauge, rounds, reader, input));
    run.node.workers.release_memory_if_much();

    let stats = exchange.stats();
    let micros = began.elapsed().as_micros() as u64;
    let cost = PassReport {
        supersteps: supersteps.into_inner(),
        compute_micros: micros,
        run_micros: micros,
        bytes_sent: stats.bytes_sent,
        buffer_bytes: stats.peak_buffer_bytes,
        ..PassReport::default()
    };
    if is_first {
        run.report(Event::LaneEnded(LANE, cost.supersteps));
        run.report(Event::Computed);
    }
    let answer = stored.as_ref().map(|stored| stored.answer(&routes.latest(), shards)).map_err(String::clone);
    loop {
        let store = async |routes| match &stored {
            Ok(stored) => stored.store(run, run.id.output(LANE), routes).await.map(|synced| ((), synced)),
            Err(_) => Ok(Default::default()),
        };
        let ((), version) = routes.store(run, store).await?;
        run.report(Event::Finished(vec![(LANE, answer.clone())], cost.clone(), version));
        routes.await_others(version).await;
    }
}
