//! The power iteration. With damping d and the set of sources S:
//!
//! ```text
//! rank(v) = d × Σ rank(u) / out_degree(u), over the edges u → v
//!         + (1 − d + d × dangling) / |S|,  if v is in S
//! ```
//!
//! where `dangling` is the total rank of the vertices with no out-edge.

use phantom_engine::{Aggregator, Direction, Field, Graph, Mailbox, Merge, Result, Sum, Vertex, VertexSet};

pub struct PowerIteration {
    damping: f64,
    sources: VertexSet,
    /// 1 / |S|.
    share_of_a_source: f64,
    out_degree: Field<u32>,
    shares: Mailbox<Sum<f64>>,
    dangling: Aggregator<Sum<f64>>,
}

impl PowerIteration {
    pub async fn start(graph: &mut Graph, damping: f64) -> Result<Self> {
        let sources = graph.sources();
        Ok(Self {
            damping,
            share_of_a_source: 1.0 / graph.count(&sources).await? as f64,
            sources,
            out_degree: graph.degrees(Direction::Out).await?,
            shares: graph.mailbox(),
            // With all rank dangling and none on its way, the equation gives the start vector.
            dangling: graph.aggregator(Sum(1.0)),
        })
    }

    /// A vertex's rank after the iterations so far.
    #[inline(always)]
    pub fn rank(&self, v: Vertex) -> f64 {
        let d = self.damping;
        let Sum(received) = self.shares.received(v);
        let Sum(dangling) = self.dangling.get(v);
        let teleport = (1.0 - d + d * dangling) * self.share_of_a_source;
        d * received + teleport * f64::from(self.sources.contains(v))
    }

    /// Has every vertex share out its rank, and shows that rank to `observe`.
    pub async fn iterate(&self, graph: &mut Graph, observe: impl Fn(Vertex, f64) + Sync) -> Result<()> {
        let vertices = graph.vertices();
        graph.send(&self.shares, &vertices, |v| {
            observe(v, self.rank(v));
            Sum(self.rank(v) / f64::from(self.out_degree.get(v).max(1)))
        });
        graph
            .aggregate(&self.dangling, &vertices, |v| Sum(self.rank(v)).only_if(self.out_degree.get(v) == 0))
            .await?;
        graph.edge_map(Direction::Out, &self.shares, &vertices).await?;
        Ok(())
    }
}
