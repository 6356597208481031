//! Stores each job's answer as soon as it ends, while the pass goes on.
//!
//! All the answers that are waiting go in one upload and one report, so those that end together cost each disk one
//! fsync and the leader one write. The engine bounds how much is in memory, by waiting for answers to be stored.
//!
//! An answer is remembered until its lane is withdrawn, which is how the leader says that it is committed. That can be
//! long, if its snapshot is still being loaded. Until then new routes may call for it to be stored again, and it is read
//! back from where it went.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::try_join_all;
use phantom_api::MAX_SAMPLED_ID_BYTES;
use phantom_format::jobs::Id;
use phantom_protocol::{Answer, Answers, Event, Fault, PassReport, RouteVersion};
use phantom_runtime::progress::{self, Awaited};
use tokio::sync::{mpsc, oneshot, watch};

use super::Requests;
use crate::inputs::InputReader;
use crate::local_graph::LocalGraph;
use crate::routes::LatestRoutes;
use crate::run::{Routes, Run};

/// What the engine tells the writer.
pub enum News {
    /// What the pass has cost so far.
    Cost(PassReport),
    Answer {
        lane: usize,
        answer: Result<phantom_engine::Answer, String>,
        /// Is dropped once the answer is stored.
        held: oneshot::Sender<()>,
    },
    /// No more will come, and this is what the pass has cost in all.
    Finished(PassReport),
}

pub struct Writer {
    run: Run,
    graph: Arc<LocalGraph>,
    sharing: bool,
    routes: LatestRoutes,
    requests: watch::Receiver<Requests>,
    /// By lane.
    kept: BTreeMap<usize, Kept>,
    cost: PassReport,
    has_finished: bool,
}

struct Kept {
    answer: Result<Answer, String>,
    parts: Parts,
}

/// An answer's part of each shard. A job that has failed has none.
enum Parts {
    InMemory {
        parts: Vec<Bytes>,
        /// Absent if they were read back.
        _held: Option<oneshot::Sender<()>>,
    },
    Stored(RouteVersion, Routes),
}

impl Writer {
    pub fn new(
        run: Run,
        graph: Arc<LocalGraph>,
        sharing: bool,
        routes: LatestRoutes,
        requests: watch::Receiver<Requests>,
    ) -> Self {
        let kept = BTreeMap::new();
        Self { run, graph, sharing, routes, requests, kept, cost: PassReport::default(), has_finished: false }
    }

    /// Stores and reports answers until it is dropped, or meets a fault.
    pub async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<News>) -> Result<Infallible, Fault> {
        let mut finish_reported_by = None;
        loop {
            while let Ok(news) = inbox.try_recv() {
                self.take_in(news).await?;
            }
            let withdrawn = self.requests.borrow_and_update().withdrawn;
            self.kept.retain(|&lane, _| !withdrawn.contains(lane));

            let version = self.routes.version();
            let owes_finish = self.has_finished && finish_reported_by != Some(version);
            if owes_finish || self.unstored(version).next().is_some() {
                self.read_one_back(version).await?;
                let (answers, version) = self.store().await?;
                let cost = self.cost.clone();
                if self.has_finished && self.unstored(version).next().is_none() {
                    finish_reported_by = Some(version);
                    self.run.report(Event::Finished(answers, cost, version));
                } else {
                    self.run.report(Event::Answered(answers, cost, version));
                }
                continue;
            }
            let _wait = self.has_finished.then(|| progress::awaiting(Awaited::Leader));
            tokio::select! {
                biased;
                Some(news) = inbox.recv() => self.take_in(news).await?,
                Ok(()) = self.requests.changed() => {}
                () = self.routes.replaced(version) => {}
            }
        }
    }

    async fn take_in(&mut self, news: News) -> Result<(), Fault> {
        match news {
            News::Cost(cost) => self.cost = cost,
            News::Finished(cost) => {
                self.cost = cost;
                self.has_finished = true;
            }
            News::Answer { lane, answer, held } => {
                let (answer, parts) = match answer {
                    Ok(phantom_engine::Answer { parts, rows, sampled, skipped, iterations, converged }) => {
                        match self.ids_of(sampled).await? {
                            Ok(sampled) => {
                                let bytes = parts.iter().map(|part| part.len() as u64).sum();
                                let pieces = Vec::new();
                                (
                                    Ok(Answer {
                                        rows,
                                        bytes,
                                        sampled,
                                        skipped,
                                        iterations,
                                        converged,
                                        pieces,
                                    }),
                                    parts,
                                )
                            }
                            Err(reason) => (Err(reason), Vec::new()),
                        }
                    }
                    Err(reason) => (Err(reason), Vec::new()),
                };
                self.kept.insert(lane, Kept { answer, parts: Parts::InMemory { parts, _held: Some(held) } });
            }
        }
        Ok(())
    }

    /// The lanes that have not been stored by these routes.
    fn unstored(&self, version: RouteVersion) -> impl Iterator<Item = (usize, &Kept)> {
        let kept = self.kept.iter().map(|(&lane, kept)| (lane, kept));
        kept.filter(move |(_, kept)| !matches!(kept.parts, Parts::Stored(by, _) if by == version))
    }

    /// Brings one answer that was stored by earlier routes back into memory.
    async fn read_one_back(&mut self, version: RouteVersion) -> Result<(), Fault> {
        let stale = self.unstored(version).find_map(|(lane, kept)| match &kept.parts {
            Parts::Stored(_, routes) => Some((lane, kept.answer.is_ok(), routes.clone())),
            Parts::InMemory { .. } => None,
        });
        let Some((lane, has_parts, routes)) = stale else { return Ok(()) };
        let output = self.run.id.output(lane);
        let reads = routes.iter().filter(|_| has_parts);
        let holders = &self.run.node.replicas;
        let reads = reads.map(|route| async move {
            Ok::<_, Fault>(holders.fetch(output.blob(route.shard, 0), route.replicas()?).await?)
        });
        let parts = try_join_all(reads).await;
        if self.requests.borrow().withdrawn.contains(lane) {
            // Its job may have been removed meanwhile, with these parts.
            self.kept.remove(&lane);
        } else {
            self.kept.get_mut(&lane).expect("it was found").parts =
                Parts::InMemory { parts: parts?, _held: None };
        }
        Ok(())
    }

    /// Stores the answers that are in memory, and lets their parts go. Returns them, and the routes that were used in the end.
    /// Some are left for the next time if their sampled ids would make too long a report.
    async fn store(&mut self) -> Result<(Answers, RouteVersion), Fault> {
        let mut lanes = Vec::new();
        let mut outputs = Vec::new();
        let mut id_bytes = 0;
        for (&lane, kept) in &self.kept {
            if let Parts::InMemory { parts, .. } = &kept.parts
                && id_bytes <= MAX_SAMPLED_ID_BYTES
            {
                id_bytes += kept.answer.iter().flat_map(Answer::lengths_of_ids).sum::<usize>();
                id_bytes += kept.answer.iter().map(|it| it.skipped.len() * size_of::<Id>()).sum::<usize>();
                lanes.push(lane);
                outputs.extend(kept.answer.is_ok().then(|| (self.run.id.output(lane), parts.clone())));
            }
        }
        let store =
            |routes: Routes| self.run.store(&outputs, routes.clone()).map_ok(|synced| (routes, synced));
        let (routes, version) = self.routes.store(&self.run, store).await?;
        let let_go = |lane| {
            let kept = self.kept.get_mut(&lane).expect("it was in memory");
            kept.parts = Parts::Stored(version, routes.clone());
            (lane, kept.answer.clone())
        };
        Ok((lanes.into_iter().map(let_go).collect(), version))
    }

    /// The user's ids of those of these keys that are on this node, or why they are too many to list.
    async fn ids_of(&self, keys: Vec<i64>) -> Result<Result<Vec<Id>, String>, Fault> {
        if keys.is_empty() {
            return Ok(Ok(Vec::new()));
        }
        let run = self.run.clone();
        let graph = self.graph.clone();
        let routes = self.routes.clone();
        let sharing = self.sharing;
        // Every shard's keys are searched, which must not hold up the thread that serves sockets.
        let search = async move {
            let reader = |routes| InputReader { node: &run.node, graph: &graph, routes, sharing };
            routes.read(&run, async |routes| reader(routes).ids_of(&keys).await).await
        };
        self.run.node.workers.drive(search).await
    }
}
