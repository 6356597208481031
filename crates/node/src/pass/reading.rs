//! All that the members of a pass read before its program starts: the jobs' inputs, and the graph that they run on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use phantom_algorithms::Input;
use phantom_bsp::Rounds;
use phantom_format::jobs::Job;
use phantom_layout::Layout;
use phantom_protocol::{Fault, Pass};

use super::isolated::Isolation;
use super::neighbourhood::{Attempt, Neighbourhood};
use super::{edges, parts};
use crate::gauges;
use crate::inputs::{InputReader, Lookups};
use crate::join::join;
use crate::local_graph::LocalGraph;
use crate::routes::LatestRoutes;
use crate::row_reader::RowReader;
use crate::row_totals::Asked;
use crate::run::Run;
use crate::used::Elsewhere;

pub struct Reading<'a> {
    pub run: &'a Run,
    pub graph: &'a LocalGraph,
    pub order: &'a Pass,
    pub routes: &'a LatestRoutes,
    /// As in [`RowReader`].
    pub fetched: &'a Arc<AtomicU64>,
}

/// What a pass's program runs on.
pub struct Prepared {
    /// For its checkpoints.
    pub lookups: Lookups,
    pub inputs: Vec<Input>,
    pub layout: Arc<Layout>,
    /// If there is one, the inputs are of that, and it takes the layout's place.
    pub neighbourhood: Option<Neighbourhood>,
}

pub fn looks_up_in_rounds(order: &Pass) -> bool {
    !order.foreign.is_empty() || order.jobs.iter().any(|job| job.reads_stored_rows)
}

impl<'a> Reading<'a> {
    /// It needs rounds for an attempt, and for any job that reads the rows.
    pub async fn prepare(
        &self,
        mut attempt: Option<Attempt>,
        mut rounds: Option<&mut Rounds<()>>,
    ) -> Result<Prepared, Fault> {
        let Self { run, graph, order, .. } = *self;
        let mut bare_jobs = attempt.as_ref().and_then(|attempt| attempt.bare_jobs(&order.jobs));
        let mut prepared =
            self.look_up(bare_jobs.as_deref().unwrap_or(&order.jobs), rounds.as_deref_mut()).await?;
        gauges::report_selections(run, graph, &prepared.inputs);
        let Some(rounds) = rounds else { return Ok(prepared) };
        let mut isolation = Isolation::default();
        if order.jobs.iter().any(Job::drops_isolated) {
            let reader = self.row_reader(Elsewhere::default());
            let jobs = bare_jobs.as_deref().unwrap_or(&order.jobs);
            if !isolation
                .find_at_sources(
                    &reader,
                    rounds,
                    jobs,
                    &prepared.lookups,
                    attempt.as_ref().map(|it| (it, &order.jobs[..])),
                )
                .await?
            {
                if bare_jobs.take().is_some() {
                    attempt = None;
                    prepared = self.look_up(&order.jobs, Some(rounds)).await?;
                }
                isolation
                    .find_the_rest(
                        &self.row_reader(Elsewhere::default()),
                        rounds,
                        &order.jobs,
                        &prepared.lookups,
                    )
                    .await?;
            }
            self.leave_out(&isolation, bare_jobs.as_deref().unwrap_or(&order.jobs), &mut prepared);
        }
        if let Some(attempt) = attempt {
            let reader = self.row_reader(Elsewhere::default());
            prepared.neighbourhood = attempt.find(&reader, rounds, &order.jobs, &mut prepared.inputs).await?;
            if prepared.neighbourhood.is_some() {
                return Ok(prepared);
            }
        }
        if bare_jobs.is_some() {
            prepared = self.look_up(&order.jobs, Some(rounds)).await?;
            gauges::report_selections(run, graph, &prepared.inputs);
            self.leave_out(&isolation, &order.jobs, &mut prepared);
        }
        let reader = self.row_reader(Elsewhere::default());
        prepared.layout =
            edges::add_values(&reader, rounds, &mut prepared.inputs, order.resume.is_some()).await?;
        Ok(prepared)
    }

    /// Takes out of the jobs' graphs the vertices that they drop.
    fn leave_out(&self, Isolation { dropped, .. }: &Isolation, jobs: &[Job], prepared: &mut Prepared) {
        if !dropped.is_empty() {
            prepared.inputs =
                prepared.lookups.inputs(jobs, dropped, self.graph, self.run.node.config.algorithms);
        }
    }

    fn row_reader(&self, elsewhere: Elsewhere) -> RowReader<'a> {
        let Self { run, graph, order, routes, fetched } = *self;
        RowReader {
            node: &run.node,
            graph,
            routes: routes.latest(),
            elsewhere,
            sharing: order.sharing,
            fetched: fetched.clone(),
        }
    }

    /// The inputs of some jobs, on the whole graph and without their edges' values.
    async fn look_up(&self, jobs: &[Job], rounds: Option<&mut Rounds<()>>) -> Result<Prepared, Fault> {
        let Self { run, graph, order, routes, .. } = *self;
        let lookups = match order.resume {
            Some(checkpoint) => {
                routes
                    .attempt(run, |routes| parts::read_lookups(run, checkpoint, routes, graph, jobs))
                    .await?
                    .0
            }
            None => self.evaluate(jobs, rounds.filter(|_| looks_up_in_rounds(order))).await?,
        };
        let inputs = lookups.inputs(jobs, &BTreeMap::new(), graph, run.node.config.algorithms);
        Ok(Prepared { lookups, inputs, layout: graph.layout.clone(), neighbourhood: None })
    }

    /// The input of a pass's only job, which goes on to read the rows by itself.
    pub async fn of_one_job(&self, rounds: &mut Rounds<()>) -> Result<(RowReader<'a>, Input), Fault> {
        let Self { run, graph, order, .. } = *self;
        let (lookups, elsewhere) = self.at_vertices(&order.jobs, Some(rounds)).await?;
        // No isolated vertex has a row, so none need be dropped.
        let input =
            lookups.inputs(&order.jobs, &Default::default(), graph, run.node.config.algorithms).remove(0);
        Ok((self.row_reader(elsewhere), input))
    }

    /// What some jobs' expressions come to at the vertices, and the results that those read.
    async fn at_vertices(
        &self,
        jobs: &[Job],
        rounds: Option<&mut Rounds<()>>,
    ) -> Result<(Lookups, Elsewhere), Fault> {
        let Self { run, graph, order, routes, .. } = *self;
        let mut elsewhere = Elsewhere { directory: order.directory.clone(), ..Elsewhere::default() };
        if let Some(rounds) = rounds {
            elsewhere.joined = join(run, graph, order, routes.latest(), rounds).await?.into();
        }
        let look_up = async |routes| {
            let reader = InputReader { node: &run.node, graph, routes, sharing: order.sharing };
            reader.look_up(jobs, order.withdrawn, &elsewhere).await
        };
        Ok((routes.read(run, look_up).await?, elsewhere))
    }

    async fn evaluate(&self, jobs: &[Job], mut rounds: Option<&mut Rounds<()>>) -> Result<Lookups, Fault> {
        let Self { run, graph, order, .. } = *self;
        let (mut lookups, elsewhere) = self.at_vertices(jobs, rounds.as_deref_mut()).await?;
        let Some(rounds) = &mut rounds else { return Ok(lookups) };

        let reader = self.row_reader(elsewhere);
        let mut first = 0;
        for (lane, job) in jobs.iter().enumerate() {
            let measures = run.node.config.algorithms.measures(job);
            if job.reads_stored_rows && !order.withdrawn.contains(lane) {
                let vertices = lookups.graph_of(job, jobs, graph);
                let sources = lookups.sources_in(job, jobs, graph, &vertices);
                let asked =
                    Asked { job, measures: &measures, in_graph: &vertices, sources: sources.as_deref() };
                for (number, by_shard) in (first..).zip(reader.aggregate(rounds, asked).await?) {
                    lookups.set_measurements(number, by_shard);
                }
            }
            first += measures.len();
        }
        Ok(lookups)
    }
}
