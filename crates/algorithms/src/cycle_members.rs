//! Every vertex on any of the shortest cycles through a source, for a job without times.
//!
//! A search forwards gives each source the length L of its cycles. A search back from it then goes only to vertices whose
//! distance is one less at each step, from L − 1 down. Those are the ones with d(source, v) + d(v, source) = L.

use bytemuck::Zeroable;
use phantom_engine::{
    Aggregator, Direction, Field, Graph, Mailbox, Merge, Min, Or, Output, Result, Vertex, VertexSet, Vertices,
};

use crate::batches::Batches;
use crate::landmarks::{BITS, Distances, FirstForEachBit, Landmarks, bit_of};
use crate::membership::Membership;

/// One more than the longest cycle that may be asked for.
const LENGTHS: usize = 11;

/// About how many sources wait for their bits at a time. Each round of searches visits them all.
const WAITING: u64 = 64 * BITS as u64;

pub struct Members {
    pub found: Membership,
    distances: Field<Distances>,
    mailbox: Mailbox<Landmarks>,
    first: Aggregator<FirstForEachBit>,
    /// The key of each bit's landmark.
    keys: Aggregator<[Min<i64>; BITS]>,
    /// For each length, the landmarks whose shortest cycles have it.
    with_length: Aggregator<[Landmarks; LENGTHS]>,
}

impl Members {
    pub fn new(graph: &mut Graph) -> Self {
        Self {
            found: Membership::new(graph),
            distances: graph.field(),
            mailbox: graph.mailbox(),
            first: graph.aggregator(FirstForEachBit::NOTHING),
            keys: graph.aggregator(Merge::NOTHING),
            with_length: graph.aggregator(Merge::NOTHING),
        }
    }

    pub fn output(&self, graph: &mut Graph) -> Output {
        self.found.output(graph)
    }

    /// Adds the members of some sources' shortest cycles `among` some vertices. `whole` turns the share of them that is done into that of the job.
    pub async fn add_those_of(
        &self,
        graph: &mut Graph,
        sources: &Vertices,
        among: &Vertices,
        max_length: u8,
        whole: impl Fn(f64) -> f64,
    ) -> Result<()> {
        let mut batches = Batches::start(graph, sources, WAITING, |_| 1).await?;
        loop {
            let batch = batches.take(graph).await?;
            let waiting = graph.copy(&batch.members);
            while self.search_from_some(graph, &waiting, among, max_length).await? {}
            drop(waiting);
            let load = Batches::load_of(batch.size as f64 / WAITING as f64);
            if !batches.end(graph, batch, load, true)? {
                return Ok(());
            }
            graph.report_progress(whole(batches.done()));
        }
    }

    /// Takes one waiting source for each bit, and searches from those and back. Says whether any more wait.
    async fn search_from_some(
        &self,
        graph: &mut Graph,
        waiting: &VertexSet,
        among: &Vertices,
        max_length: u8,
    ) -> Result<bool> {
        let Self { found, distances, mailbox, first, keys, with_length } = self;
        graph.aggregate(first, waiting, FirstForEachBit::of).await?;
        let landmarks = graph.filter(waiting, |v| first.get(v).0[bit_of(v)] == v.address());
        let own_key = |v: Vertex| std::array::from_fn(|bit| Min(v.key()).only_if(bit == bit_of(v)));
        graph.aggregate(keys, &landmarks, own_key).await?;
        let reached = graph.set();

        // The last two hops are by far the widest, and matter only at the landmarks and at their predecessors.
        let closing = graph.copy(&landmarks);
        let own_bit = |v: Vertex| mailbox.send(v, Landmarks(1 << bit_of(v)));
        graph.vertex_map(&landmarks, own_bit);
        graph.edge_map(Direction::In, mailbox, among).await?;
        graph.for_each_received(mailbox, |v, _| closing.insert(v));

        // A landmark has not reached itself at first, so its distance from itself will be the length of its cycles.
        graph.vertex_map(&landmarks, own_bit);
        for depth in 1..=max_length {
            let is_last = depth == max_length;
            let targets = match max_length - depth {
                0 => &landmarks,
                1 => &closing,
                _ => among,
            };
            graph.edge_map(Direction::Out, mailbox, targets).await?;
            graph.for_each_received(mailbox, |v, Landmarks(come)| {
                let mut known = distances.get(v);
                let new = known.insert(come, depth);
                distances.set(v, known);
                reached.insert(v);
                mailbox.send(v, Landmarks(new).only_if(!is_last));
            });
        }
        let own_length = |v: Vertex| {
            std::array::from_fn(|length| Landmarks(distances.get(v).at(length as u8) & 1 << bit_of(v)))
        };
        graph.aggregate(with_length, &landmarks, own_length).await?;

        for depth in (1..=max_length).rev() {
            let join = |v: Vertex, Landmarks(come)| {
                let on_cycles = come & distances.get(v).at(depth);
                let of_each_length = with_length.get(v).map(|with| with.0 & on_cycles);
                let Some(least) = of_each_length.iter().position(|&sources| sources != 0) else { return };
                let keys = keys.get(v);
                Landmarks(of_each_length[least])
                    .bits()
                    .for_each(|bit| found.add(v, least as u8, keys[bit].0));
                mailbox.send(v, Landmarks(on_cycles).only_if(depth > 1));
            };
            graph.edge_map(Direction::In, mailbox, &reached).await?;
            graph.for_each_received(mailbox, join);
            // Nothing comes to a landmark from itself, and what others have sent it is passed on too.
            graph.vertex_map(&landmarks, |v| join(v, mailbox.received(v).merge(Landmarks(1 << bit_of(v)))));
        }

        graph.vertex_map(&reached, |v| distances.set(v, Distances::zeroed()));
        graph.vertex_map(&landmarks, |v| waiting.remove(v));
        Ok(graph.reduce(waiting, |_| Or(1u8)).await? != Or(0))
    }
}
