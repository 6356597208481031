//! Orders to build a part of a layout, which the node may have already, or be preparing.

use phantom_protocol::{Build, Event, Report, RunId};
use phantom_runtime::memory::Precedence;
use phantom_runtime::progress;
use tokio::sync::oneshot;

use super::Session;
use crate::build::build;
use crate::running::RunHandle;

/// A part that a spare builds before it is given the seat. It is kept once it is built, and dropping this stops it.
pub(super) struct Preparation {
    order: Build,
    ended: oneshot::Receiver<()>,
    run: RunHandle,
}

impl Preparation {
    fn is_for(&self, order: &Build) -> bool {
        self.order.snapshot.id == order.snapshot.id && self.order.peers.has_same_seat(&order.peers)
    }

    async fn end(mut self) {
        let _following = progress::follow(&self.run.progress);
        _ = (&mut self.ended).await;
    }
}

impl Session {
    pub(super) fn build(&mut self, id: RunId, order: Build) {
        let preparation = self.preparation.take().filter(|it| it.is_for(&order));
        let layouts = &self.node.layouts;
        let cell = layouts.open(id);
        // The snapshot's load may have built it, and may have ended since the leader gave this order.
        let mut of_loads = self.node.open_loads.layouts().into_iter().chain(layouts.get(order.snapshot.id));
        if let Some(graph) = layouts.take_kept(&order).or_else(|| of_loads.find(|it| it.satisfies(&order))) {
            *cell.lock() = Some(graph.for_order(order).into());
            return self.reports.send(Report::Run(id, Event::Built(graph.census, 0)));
        }
        if preparation.is_none() {
            layouts.drop_kept();
        }
        self.start(id, |run| async move {
            if let Some(preparation) = preparation {
                preparation.end().await;
            }
            let graph = match run.node.layouts.take_kept(&order) {
                Some(prepared) => prepared.for_order(order),
                None => build(&run, order).await?,
            };
            let built = Event::Built(graph.census, graph.fetched_bytes);
            *cell.lock() = Some(graph.into());
            Ok(built)
        });
    }

    pub(super) fn prepare(&mut self, id: RunId, order: Build) {
        if let Some(graph) = self.node.layouts.take_kept(&order) {
            return self.node.layouts.keep_graph(id, graph);
        }
        if self.preparation.as_ref().is_some_and(|it| it.is_for(&order) && !it.run.has_ended()) {
            return;
        }
        self.preparation = None;
        self.node.layouts.drop_kept();
        let (until_end, ended) = oneshot::channel();
        let own_order = order.clone();
        // Like an export, it is the first to be stopped if memory runs out.
        self.start_as(Precedence::Export, id, |run| async move {
            let _until_end = until_end;
            let graph = build(&run, own_order).await?;
            let built = Event::Built(graph.census, graph.fetched_bytes);
            run.node.layouts.keep_graph(id, graph.into());
            Ok(built)
        });
        let run = self.runs.remove(&id).expect("it has just started");
        self.preparation = Some(Preparation { order, ended, run });
    }
}
