//! One value for the whole graph.

use std::any::TypeId;

use phantom_layout::Address;

use super::handle::Graph;
use crate::error::Result;
use crate::mailbox::{Mailbox, Message};
use crate::merge::{Merge, Min, Sum, merge_bytes};
use crate::state::{Aggregator, Vertices};
use crate::sweep::{PerThread, Run};
use crate::tasks::{Reduction, Request};
use crate::vertex::Vertex;

impl Graph {
    /// Calls `visit` on each member of a set, in parallel, and merges what it returns across the cluster.
    ///
    /// The result is kept, so that a replay can take the same turns. A pass whose kept results outgrow half a
    /// mebibyte saves no more checkpoints, so in a long loop prefer [`aggregate`](Self::aggregate).
    pub async fn reduce<M: Merge>(
        &mut self,
        set: &Vertices,
        visit: impl Fn(Vertex) -> M + Sync,
    ) -> Result<M> {
        let here = self.merge_members(set, visit);
        self.merge_nodes(here, true).await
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
        self.merge_into(aggregator, here).await
    }

    /// Does a [`send`](Self::send) and an [`aggregate`](Self::aggregate) in one visit to each member of a set.
    pub async fn send_and_aggregate<M: Message, A: Merge>(
        &mut self,
        mailbox: &Mailbox<M>,
        aggregator: &Aggregator<A>,
        set: &Vertices,
        visit: impl Fn(Vertex) -> (M, A) + Sync,
    ) -> Result<()> {
        let here = self.merge_runs(set, |run| {
            let mut total = A::NOTHING;
            mailbox.send_from(run, &set.bits, |v| {
                let (message, part) = visit(v);
                total = total.merge(part);
                message
            });
            total
        });
        self.merge_into(aggregator, here).await
    }

    /// The smallest address in a set, which is that of a hub. It costs much less than a [`reduce`](Self::reduce).
    pub async fn smallest_address(&mut self, set: &Vertices) -> Result<Min<Address>> {
        let numbering = &self.job.session.context.layout.numbering;
        let first_in = |shard| numbering.runs(shard).find_map(|run| set.bits.iter(run.masters).next());
        let firsts = (0..numbering.sizes().len()).filter_map(first_in);
        let here = firsts.map(|master| Min(numbering.address(master))).fold(Min::NOTHING, Min::merge);
        self.merge_nodes(here, true).await
    }

    /// How many members a set has.
    pub async fn count(&mut self, set: &Vertices) -> Result<u64> {
        let here = set.bits.count(0..self.job.session.context.masters());
        Ok(self.merge_nodes(Sum(here as u64), true).await?.0)
    }

    fn merge_members<M: Merge>(&mut self, set: &Vertices, visit: impl Fn(Vertex) -> M + Sync) -> M {
        self.merge_runs(set, |run| {
            let mut total = M::NOTHING;
            run.for_each(&set.bits, |v| total = total.merge(visit(v)));
            total
        })
    }

    fn merge_runs<M: Merge>(&mut self, set: &Vertices, visit: impl Fn(&Run) -> M + Sync) -> M {
        let totals = PerThread::new(&self.job.session.context, || M::NOTHING);
        self.sweep(&set.bits, |run: Run| {
            let total = visit(&run);
            let mut of_thread = totals.of(&run);
            *of_thread = of_thread.merge(total);
        });
        totals.into_values().fold(M::NOTHING, M::merge)
    }

    async fn merge_into<M: Merge>(&mut self, aggregator: &Aggregator<M>, here: M) -> Result<()> {
        let total = self.merge_nodes(here, false).await?;
        aggregator.set(&mut self.job.session.lock(), total);
        Ok(())
    }

    pub(super) async fn merge_nodes<M: Merge>(&mut self, here: M, is_recorded: bool) -> Result<M> {
        let reduction = Reduction {
            kind: TypeId::of::<M>(),
            is_recorded,
            value: bytemuck::bytes_of(&here).to_vec(),
            nothing: bytemuck::bytes_of(&M::NOTHING).to_vec(),
            merge: merge_bytes::<M>,
        };
        Ok(bytemuck::pod_read_unaligned(&self.ask(Request::Reduce(reduction)).await?.total))
    }
}
