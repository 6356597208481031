//! Stores each job's answer as soon as it ends, while the pass goes on.
//!
//! All the answers that are waiting go in one upload and one report, so those that end together cost each disk one
//! fsync and the leader one write. An answer is kept until its lane is withdrawn, which is how the leader says that it
//! is committed: until then new routes may call for it to be stored again. The engine bounds how much is kept, by
//! waiting for answers to be released.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use phantom_format::jobs::Id;
use phantom_protocol::{Answer, Answers, Event, Fault, PassReport, RouteVersion};
use tokio::sync::{mpsc, oneshot, watch};

use super::Requests;
use crate::inputs::InputReader;
use crate::local_graph::LocalGraph;
use crate::routes::LatestRoutes;
use crate::run::Run;

/// What the engine tells the writer.
pub enum News {
    /// What the pass has cost so far.
    Cost(PassReport),
    Answer {
        lane: usize,
        answer: Result<phantom_engine::Answer, String>,
        /// Is dropped with the answer.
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
    /// One for each shard, or none if the job has failed.
    parts: Vec<Bytes>,
    /// The routes by which it was last stored.
    stored_by: Option<RouteVersion>,
    _held: oneshot::Sender<()>,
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
                let (answers, version) = self.store(version).await?;
                let cost = self.cost.clone();
                if self.has_finished && self.unstored(version).next().is_none() {
                    finish_reported_by = Some(version);
                    self.run.report(Event::Finished(answers, cost, version));
                } else {
                    self.run.report(Event::Answered(answers, cost, version));
                }
                continue;
            }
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
                    Ok(phantom_engine::Answer { parts, rows, sampled, iterations }) => {
                        (Ok(Answer { rows, sampled: self.ids_of(sampled).await?, iterations }), parts)
                    }
                    Err(reason) => (Err(reason), Vec::new()),
                };
                self.kept.insert(lane, Kept { answer, parts, stored_by: None, _held: held });
            }
        }
        Ok(())
    }

    /// The lanes that have not been stored by these routes.
    fn unstored(&self, version: RouteVersion) -> impl Iterator<Item = (usize, &Kept)> {
        let kept = self.kept.iter().map(|(&lane, kept)| (lane, kept));
        kept.filter(move |(_, kept)| kept.stored_by != Some(version))
    }

    /// Stores the lanes that these routes lack. Returns their answers, and the routes that were used in the end.
    async fn store(&mut self, version: RouteVersion) -> Result<(Answers, RouteVersion), Fault> {
        let answers: Answers =
            self.unstored(version).map(|(lane, kept)| (lane, kept.answer.clone())).collect();
        let answered = self.unstored(version).filter(|(_, kept)| kept.answer.is_ok());
        let outputs: Vec<_> =
            answered.map(|(lane, kept)| (self.run.id.output(lane), kept.parts.clone())).collect();
        let ((), version) = self.routes.attempt(&self.run, |routes| self.run.store(&outputs, routes)).await?;
        for (lane, _) in &answers {
            self.kept.entry(*lane).and_modify(|kept| kept.stored_by = Some(version));
        }
        Ok((answers, version))
    }

    /// The user's ids of those of these keys that are on this node.
    async fn ids_of(&self, keys: Vec<i64>) -> Result<Vec<Id>, Fault> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let run = self.run.clone();
        let graph = self.graph.clone();
        let routes = self.routes.clone();
        let sharing = self.sharing;
        // Every shard's keys are searched, which must not hold up the thread that serves sockets.
        let search = async move {
            let reader = |routes| InputReader { node: &run.node, graph: &graph, routes, sharing };
            Ok(routes.attempt(&run, async |routes| reader(routes).ids_of(&keys).await).await?.0)
        };
        self.run.node.workers.drive(search).await
    }
}
