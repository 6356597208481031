//! A job's sources: naming them, sampling them, and running a task for each.

use std::sync::Arc;

use phantom_layout::Address;

use super::handle::{Allowance, Graph, JobSetup};
use crate::error::{Error, Result};
use crate::merge::{Merge, Min};
use crate::state::{VertexSet, Vertices};
use crate::tasks::{Request, Starter};
use crate::vertex::Vertex;

impl Graph {
    /// A new set of the job's sources, or of all its vertices if it has none.
    pub fn sources(&mut self) -> VertexSet {
        let Some(sources) = self.job.sources.clone() else {
            return self.copy(&self.picked_sources().unwrap_or_else(|| self.vertices()));
        };
        let set = self.set();
        sources.iter().for_each(|&source| self.at(source, |v| set.insert(v)));
        set
    }

    /// The job's sources, if a filter has picked them and they have not been listed.
    fn picked_sources(&self) -> Option<Vertices> {
        let bits = self.job.source_set.clone().filter(|_| self.job.sources.is_none())?;
        Some(Vertices { bits, ..self.vertices() })
    }

    /// Tells every node the address of each member of a set, in order. It takes a barrier for each.
    async fn list(&mut self, set: &Vertices) -> Result<Vec<Address>> {
        let mut members = Vec::new();
        loop {
            let last = members.last().copied();
            let next = self.reduce(set, |v| Min(v.address().0).only_if(Some(v.address()) > last)).await?;
            if next == Min::NOTHING {
                return Ok(members);
            }
            members.push(Address(next.0));
        }
    }

    /// Makes the job's sources the `count` vertices with the smallest hash of the seed and their key, or all vertices
    /// if there are fewer. The job's report lists them. It takes a barrier for each.
    pub async fn sample_sources(&mut self, count: u64, seed: u64) -> Result<()> {
        self.meter.note(|reading| reading.samples = Some(count));
        let seed = mix(seed);
        let hash = |v: Vertex| mix(seed ^ v.key() as u64);
        let vertices = self.vertices();
        // On a large graph, the answer lies among the few vertices whose hash is tiny.
        let likely = self.filter(&vertices, |v| hash(v) < u64::MAX >> 8);
        let mut sources = Vec::new();
        let mut last_hash = None;
        self.sampled.clear();
        for candidates in [&likely, &vertices] {
            while (sources.len() as u64) < count {
                let next = self.reduce(candidates, |v| match Some(hash(v)) > last_hash {
                    true => Min([hash(v), v.address().0, v.key() as u64]),
                    false => Min::NOTHING,
                });
                let next = next.await?;
                if next == Min::NOTHING {
                    break;
                }
                let Min([hash, address, key]) = next;
                sources.push(Address(address));
                self.sampled.push(key as i64);
                last_hash = Some(hash);
            }
        }
        self.job.sources = Some(sources.into());
        Ok(())
    }

    /// Runs a program once for each of the job's sources, on a graph that has only that source, and waits for all.
    ///
    /// The engine runs as many of them together as is worth it, with those of other jobs. They may write to the job's
    /// fields, and never visit one vertex at the same time.
    pub async fn for_each_source<Running>(
        &mut self,
        program: impl Fn(Graph) -> Running + Send + Sync + 'static,
    ) -> Result<()>
    where
        Running: Future<Output = Result<()>> + Send + 'static,
    {
        if self.job.is_forked {
            return Err(Error::Failed("the algorithm calls `for_each_source` within itself".into()));
        }
        self.meter.note(|reading| reading.has_forked = true);
        if let Some(picked) = self.picked_sources() {
            self.job.sources = Some(self.list(&picked).await?.into());
        }
        let sources = match self.job.allowance {
            // The empty graph has no source, but the rehearsal must see what the task for one holds.
            Allowance::Measured { .. } => Arc::from([Address(0)]),
            Allowance::Limited { .. } => self.job.sources.clone().unwrap_or_default(),
        };
        let job = JobSetup { is_forked: true, ..self.job.clone() };
        let program = Arc::new(program);
        let starters = (0..sources.len()).map(move |i| -> Starter {
            let job = JobSetup { sources: Some(Arc::from([sources[i]])), ..job.clone() };
            let program = program.clone();
            Box::new(move |task| Box::pin(async move { program(Graph::new(job, task)).await }))
        });
        let answer = self.ask(Request::Fork(Box::new(starters))).await?;
        answer.failure.map_or(Ok(()), |reason| Err(Error::Failed(reason)))
    }
}

/// One step of SplitMix64. No two inputs give the same output.
#[inline]
fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
