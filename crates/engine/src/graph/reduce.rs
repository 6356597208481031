//! One value for the whole graph.

use super::handle::Graph;
use crate::error::Result;
use crate::merge::{Merge, Sum};
use crate::state::{Aggregator, Vertices};
use crate::sweep::{PerThread, Run};
use crate::vertex::Vertex;

impl Graph {
    /// Calls `visit` on each member of a set, in parallel, and merges what it returns across the cluster.
    ///
    /// The result is kept, so that a replay can take the same turns. In a long loop, prefer
    /// [`aggregate`](Self::aggregate) or use a [`Loop`](crate::Loop), so that checkpoints do not grow.
    pub async fn reduce<M: Merge>(
        &mut self,
        set: &Vertices,
        visit: impl Fn(Vertex) -> M + Sync,
    ) -> Result<M> {
        let here = self.merge_members(set, visit);
        self.merge_nodes(here).await
    }

    /// As [`reduce`](Self::reduce), but leaves the result in an aggregator for the vertices to read. `visit` still
    /// finds the earlier result there.
    pub async fn aggregate<M: Merge>(
        &mut self,
        aggregator: &Aggregator<M>,
        set: &Vertices,
        visit: impl Fn(Vertex) -> M + Sync,
    ) -> Result<()> {
        let here = self.merge_members(set, visit);
        if !self.engine.is_replaying() {
            let total = self.engine.channel.reduce(&[here]).await?;
            aggregator.set(&mut self.engine, total[0]);
        }
        Ok(())
    }

    /// How many members a set has.
    pub async fn count(&mut self, set: &Vertices) -> Result<u64> {
        let here = set.bits.count(0..self.engine.context.masters());
        Ok(self.merge_nodes(Sum(here as u64)).await?.0)
    }

    /// How many members each of some sets has. It takes one barrier for all.
    pub async fn count_each(&mut self, sets: &[Vertices]) -> Result<Vec<u64>> {
        let context = &self.engine.context;
        let here = context.workers.map(sets, |set| Sum(set.bits.count(0..context.masters()) as u64));
        Ok(self.engine.reduce(&here).await?.into_iter().map(|Sum(count)| count).collect())
    }

    fn merge_members<M: Merge>(&mut self, set: &Vertices, visit: impl Fn(Vertex) -> M + Sync) -> M {
        let totals = PerThread::new(&self.engine.context, || M::NOTHING);
        self.engine.sweep(&set.bits, &|run: Run| {
            let mut total = M::NOTHING;
            run.for_each(&set.bits, |v| total = total.merge(visit(v)));
            let mut of_thread = totals.of(&run);
            *of_thread = of_thread.merge(total);
        });
        totals.into_values().fold(M::NOTHING, M::merge)
    }

    pub(super) async fn merge_nodes<M: Merge>(&mut self, here: M) -> Result<M> {
        Ok(self.engine.reduce(&[here]).await?[0])
    }
}
