//! Finds the vertices that have no passing row, for the jobs that drop those.
//!
//! A job that has rows only for its sources, or for what it gets to from them, need only know of its sources. Those are looked up
//! [`by_vertex`] in the timelines, which costs what it touches. Any other job goes [`by_edge`] through the whole graph, and so does one
//! for which the timelines will not do. Both ways drop the same vertices, so a pass that resumes finds its graphs as they were.

mod by_edge;
mod by_vertex;

use std::collections::BTreeMap;

use phantom_algorithms::Thinning;
use phantom_bsp::Rounds;
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{EdgeQuery, Job};
use phantom_layout::{EdgeOrder, EdgeValues};
use phantom_protocol::Fault;

use super::neighbourhood::Attempt;
use crate::edge_values::EdgeRequest;
use crate::inputs::{Dropped, Lookups};
use crate::row_reader::RowReader;

/// What has been found for the jobs of a pass. Every member must make the same calls, from a driver.
#[derive(Default)]
pub struct Isolation {
    /// By the job's position.
    pub dropped: BTreeMap<usize, Dropped>,
}

/// One job's vertices, for each of this node's shards.
struct Vertices {
    /// Those that pass its `where`, as far as that has been looked up.
    in_graph: Vec<Bitmap>,
    /// Its sources among those, if no other isolated vertex could change its output.
    sources: Option<Vec<Bitmap>>,
}

impl Vertices {
    fn of(reader: &RowReader, job: &Job, jobs: &[Job], lookups: &Lookups) -> Self {
        let in_graph = lookups.graph_of(job, jobs, reader.graph);
        let sources =
            keeps_near_sources(reader, job).then(|| lookups.sources_in(job, jobs, reader.graph, &in_graph));
        Self { sources: sources.flatten(), in_graph }
    }
}

fn keeps_near_sources(reader: &RowReader, job: &Job) -> bool {
    job.has_sources() && (job.reads_stored_rows || !reader.node.config.algorithms.spreads(job).is_empty())
}

impl Isolation {
    /// Settles the jobs that the timelines can, and says whether those were all. The `lookups` may lack the conditions of an `attempt`.
    pub async fn find_at_sources(
        &mut self,
        reader: &RowReader<'_>,
        rounds: &mut Rounds<()>,
        jobs: &[Job],
        lookups: &Lookups,
        attempt: Option<(&Attempt, &[Job])>,
    ) -> Result<bool, Fault> {
        let is_near = |&(_, job): &(usize, &Job)| reader.sharing && keeps_near_sources(reader, job);
        for (number, job) in Vec::from_iter(self.open(jobs).filter(is_near)) {
            let Vertices { in_graph, sources } = Vertices::of(reader, job, jobs, lookups);
            let question = by_vertex::Question {
                job: attempt.map_or(job, |(_, whole_jobs)| &whole_jobs[number]),
                sources: &sources.expect("it keeps near them"),
                in_graph: &in_graph,
                conditions: attempt.map(|(attempt, _)| attempt.conditions_of(number)),
            };
            let Some(isolated) = question.answer(reader, rounds).await? else { return Ok(false) };
            self.dropped.insert(number, Ok(isolated));
        }
        Ok(self.open(jobs).next().is_none())
    }

    /// Settles all other jobs, with one reading of the rows for those that count self-loops, and one for the others.
    pub async fn find_the_rest(
        &mut self,
        reader: &RowReader<'_>,
        rounds: &mut Rounds<()>,
        jobs: &[Job],
        lookups: &Lookups,
    ) -> Result<(), Fault> {
        for with_loops in [false, true] {
            let open = self
                .open(jobs)
                .filter(|(_, job)| reader.node.config.algorithms.counts_rows(job) == with_loops);
            let open = Vec::from_iter(
                open.map(|(number, job)| (number, job, Vertices::of(reader, job, jobs, lookups))),
            );
            if !open.is_empty() {
                let order = if with_loops { reader.row_order().await? } else { reader.edge_order().await? };
                self.find_by_edge(reader, rounds, &order, open).await?;
            }
        }
        Ok(())
    }

    async fn find_by_edge(
        &mut self,
        reader: &RowReader<'_>,
        rounds: &mut Rounds<()>,
        order: &EdgeOrder,
        open: Vec<(usize, &Job, Vertices)>,
    ) -> Result<(), Fault> {
        let request = |(_, job, vertices): &(usize, &Job, Vertices)| EdgeRequest {
            query: EdgeQuery::presence_in(job),
            in_graph: vertices.in_graph.clone(),
            needed_at: vertices.sources.clone().filter(|_| job.reads_stored_rows),
        };
        let requests =
            Vec::from_iter(open.iter().filter(|(_, job, _)| job.edge_where.is_some()).map(request));
        let mut outcomes =
            reader.edge_values(rounds, order, &requests, Thinning::Never).await?.outcomes.into_iter();
        for (number, job, Vertices { in_graph, sources }) in open {
            let passing = match job.edge_where.as_ref().and_then(|_| outcomes.next()).transpose() {
                Ok(passing) => passing,
                Err(reason) => {
                    self.dropped.insert(number, Err(reason));
                    continue;
                }
            };
            let kept = passing.as_deref().and_then(EdgeValues::bits);
            let far_ends = job.filter.as_ref().map(|_| &in_graph[..]);
            let joined = by_edge::joined(reader, rounds, order, kept, far_ends).await?;
            let isolated =
                sources.unwrap_or(in_graph).into_iter().zip(&joined).map(|(all, it)| all.without(it));
            self.dropped.insert(number, Ok(isolated.collect()));
        }
        Ok(())
    }

    /// The jobs that drop isolated vertices and are not settled yet, with their positions.
    fn open<'j>(&self, jobs: &'j [Job]) -> impl Iterator<Item = (usize, &'j Job)> {
        jobs.iter()
            .enumerate()
            .filter(|(number, job)| job.drops_isolated() && !self.dropped.contains_key(number))
    }
}
