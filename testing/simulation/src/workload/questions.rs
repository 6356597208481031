//! An investigator who asks about single accounts while batches run and random faults overlap.
//!
//! A question may wait or be refused while its data is away, but every answer must be right. In the end all are answered with
//! any one machine gone. Half of the seeds have string ids.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use phantom_api::{
    self as api, BatchId, Direction, EdgesRequest, ErrorKind, JobState, LoadRequest, RowsColumn, RowsRequest,
    VertexRequest,
};
use phantom_format::jobs::{Id, Job};
use phantom_reference::{Cell, Graph, Source, solve};
use phantom_tables::Input;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tracing::info;

use super::{GRAPH, PATIENCE, Workload};
use crate::Tally;
use crate::choice::pick;
use crate::client::Client;
use crate::faults::{Adversary, Calm, Storm};
use crate::ledger::{FILTERS, Ledger};
use crate::nights::random_shape;
use crate::scenario::final_tally;
use crate::world::{Shape, World};

/// How many questions follow each batch, and the loss of a machine at the end.
const ROUND: usize = 9;
/// In this time a node has read all that it stores. Until then `under_replicated` may not count what has rotted.
const SCRUBBING: Duration = Duration::from_secs(60);

/// Asks for vertices, their latest rows and the leading rows of results, until a storm is over.
pub fn question_storm(seed: u64) -> Result<Tally> {
    let mut random = SmallRng::seed_from_u64(seed);
    let shape = random_shape(&mut random, 2..=6);
    let folder = tempfile::tempdir()?;
    let (mut investigator, jobs) = begin(seed, shape, folder.path(), Storm::new, random)?;
    while investigator.batches.is_empty() || !investigator.workload.client.adversary.is_finished() {
        investigator.ask_during(&jobs)?;
        for _ in 0..ROUND {
            let pause = pick(&mut investigator.random, [0, 0, 30, 500, 4000]);
            investigator.workload.client.wait(Duration::from_millis(pause))?;
            investigator.ask()?;
        }
    }
    investigator.end()
}

/// The nodes are cut in two halves that each have both copies of some shard, while no job runs. All must be answered.
pub fn questions_across_a_cut(seed: u64) -> Result<()> {
    const NODES: usize = 6;
    let folder = tempfile::tempdir()?;
    let random = SmallRng::seed_from_u64(seed);
    let (mut investigator, jobs) = begin(seed, Shape::plain(NODES, 2), folder.path(), |_| Calm, random)?;
    investigator.ask_during(&jobs)?;
    investigator.is_calm = true;
    let pairs = (0..NODES / 2).flat_map(|one| (NODES / 2..NODES).flat_map(move |it| [(one, it), (it, one)]));
    investigator.workload.client.world.network.lock().cuts.extend(pairs);
    (0..2 * ROUND).try_for_each(|_| investigator.ask())
}

/// Loads a ledger that it writes to a `folder`, and returns the batch to run on it.
fn begin<A: Adversary + 'static>(
    seed: u64,
    shape: Shape,
    folder: &Path,
    adversary: impl FnOnce(&mut World) -> A,
    mut random: SmallRng,
) -> Result<(Investigator, Vec<Job>)> {
    let (ledger, files) = Ledger::write(folder, seed % 2 == 1, &mut random)?;
    info!(?shape, ?files);
    let (jobs, columns): (Vec<_>, Vec<_>) = batch(&ledger, &mut random)?.into_iter().unzip();
    let api::Files { edges, vertices, edge_columns, .. } = files.clone();
    let graph =
        Graph::read(&Source::Files(Input { edges, vertices, edge_columns, ..Input::default() }), &jobs)?;
    let table = |(job, columns): (&Job, _)| Ok((job.name.clone(), Table::of(&graph, job, columns)?));
    let tables = jobs.iter().zip(columns).map(table).collect::<Result<_>>()?;

    let mut world = World::new(shape, SmallRng::from_rng(&mut random)).aged(seed)?;
    let adversary = adversary(&mut world);
    let source = api::Source::Files(files);
    let load =
        LoadRequest { key: "1".into(), name: GRAPH.into(), source, mirroring: None, like: None, user: None };
    let mut workload = Workload::loading(Client::new(world, adversary), load, graph, &jobs);
    while !workload.is_loaded(PATIENCE)? {}
    let investigator = Investigator { workload, random, ledger, tables, batches: Vec::new(), is_calm: false };
    Ok((investigator, jobs))
}

/// Jobs whose answers are exact, with their columns. Some vertices have no row, and some values are NULL, negative or ids.
fn batch(ledger: &Ledger, random: &mut SmallRng) -> Result<Vec<(Job, &'static [&'static str])>> {
    let values = json!({"last": "max(ts)", "lost": "sum(4 - amount)", "rows": "count(*)"});
    let sources = [ledger.any_account(random)];
    let jobs: [(_, &[_]); 3] = [
        (
            json!({"name": "totals", "algorithm": "aggregate", "values": values, "where": "risk > 1"}),
            &["last", "lost", "rows"],
        ),
        (json!({"name": "parts", "algorithm": "cc", "edge_where": "amount = 9"}), &["component"]),
        (
            json!({"name": "reach", "algorithm": "bfs", "sources": sources, "missing_sources": "skip", "paths": true}),
            &["distance", "parent"],
        ),
    ];
    jobs.into_iter().map(|(job, columns)| Ok((serde_json::from_value(job)?, columns))).collect()
}

/// The reference's answer to a job. An [`Id`] stands for any integer or string, since it sorts as they do.
struct Table {
    columns: &'static [&'static str],
    rows: BTreeMap<Id, Vec<Option<Id>>>,
}

impl Table {
    fn of(graph: &Graph, job: &Job, columns: &'static [&'static str]) -> Result<Self> {
        let value = |cell| match cell {
            Cell::Null => Ok(None),
            Cell::Count(count) => Ok(Some(Id::Int(count as i64))),
            Cell::Label(id) => Ok(Some(id)),
            other => bail!("{other:?} is neither an integer nor an id"),
        };
        let row =
            |(id, cells): (Id, Vec<Cell>)| Ok((id, cells.into_iter().map(value).collect::<Result<_>>()?));
        Ok(Self { columns, rows: solve(graph, job)?.rows().map(row).collect::<Result<_>>()? })
    }

    /// A vertex's row, without its id.
    fn row(&self, id: &Id) -> Option<Value> {
        let cells = self.columns.iter().zip(self.rows.get(id)?);
        Some(cells.map(|(&name, value)| (name, json!(value))).collect())
    }

    /// The rows with the greatest values in a column, which is `id` if it has no position.
    fn top(&self, count: usize, position: Option<usize>) -> Vec<Value> {
        let mut ids = Vec::from_iter(self.rows.keys());
        ids.sort_by_key(|&id| Reverse(position.map_or(Some(id), |at| self.rows[id][at].as_ref())));
        let with_id = |id: &Id| {
            let mut row = self.row(id)?;
            row["id"] = json!(id);
            Some(row)
        };
        ids.into_iter().take(count).filter_map(with_id).collect()
    }
}

/// Asks once, and checks the answer. Says whether there was one.
type Question = fn(&mut Investigator) -> Result<bool>;

struct Investigator {
    workload: Workload,
    random: SmallRng,
    ledger: Ledger,
    /// By the jobs' names.
    tables: BTreeMap<String, Table>,
    /// Each as it was last seen.
    batches: Vec<api::Batch>,
    /// Whether everything has a copy that is up, so that nothing may be called lost.
    is_calm: bool,
}

impl Investigator {
    /// Submits a batch, and asks with few pauses until it has ended, since faults come mostly while work travels.
    fn ask_during(&mut self, jobs: &[Job]) -> Result<()> {
        let workload = &mut self.workload;
        let request = workload.submission(jobs.iter().map(serde_json::to_value).collect::<Result<_, _>>()?);
        let mut batch = call!(workload.submit(request))??;
        workload.note_accepted(&batch, jobs);
        let (id, position) = (batch.id, self.batches.len());
        let mut patience = Duration::ZERO;
        loop {
            for job in &batch.jobs {
                let may_fail = self.workload.is_failed_by_a_disk(job);
                ensure!(job.state != JobState::Failed || may_fail, "it failed for no good reason: {job:?}");
                self.workload.jobs.entry(job.id).and_modify(|(_, state)| *state = job.state);
            }
            let has_ended = batch.ended() == jobs.len();
            self.batches.truncate(position);
            self.batches.push(batch);
            if has_ended {
                return Ok(());
            }
            self.ask()?;
            let (workload, all) = (&mut self.workload, jobs.len());
            batch = call!(workload.batch(id, all; patience))??;
            patience = (2 * patience + Duration::from_millis(1)).min(4 * PATIENCE);
        }
    }

    fn end(mut self) -> Result<Tally> {
        if self.workload.client.world.tally.get("faults: BitRot") > 0 {
            self.workload.client.wait(SCRUBBING)?;
        }
        self.workload.await_two_copies()?;
        self.is_calm = true;
        let world = &mut self.workload.client.world;
        let lost_node = self.random.random_range(0..world.shape.nodes);
        let hosts = world.hosts_beside(lost_node);
        hosts.iter().for_each(|&host| world.cut_power(host));
        (0..ROUND).try_for_each(|_| self.ask())?;
        hosts.iter().for_each(|&host| self.workload.client.world.start(host));
        Ok(final_tally(self.workload.end(lost_node)?))
    }

    fn ask(&mut self) -> Result<()> {
        let questions: [(&str, Question); 3] =
            [("vertex", Self::vertex), ("latest rows", Self::latest), ("leading rows", Self::top)];
        let (name, question) = pick(&mut self.random, questions);
        let asked_at = self.workload.client.world.now();
        let is_answered = question(self)?;
        let world = &mut self.workload.client.world;
        let has_waited = is_answered && !self.is_calm && world.now() > asked_at + PATIENCE;
        world.tally.add(&format!("questions answered: {name}"), is_answered.into());
        world.tally.add(&format!("questions answered that a fault held up: {name}"), has_waited.into());
        Ok(())
    }

    /// The cluster's answer, unless it has rightly refused for data that is away.
    fn unless_away<T>(&self, outcome: api::Result<T>) -> api::Result<Option<T>> {
        match outcome {
            Err(error) if error.kind == ErrorKind::Lost && !self.is_calm => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    fn vertex(&mut self) -> Result<bool> {
        let id = self.ledger.any_id(&mut self.random);
        let batch = self.batches.iter().choose(&mut self.random).filter(|_| self.random.random_ratio(4, 5));
        let request = VertexRequest { id: json!(id), batch: batch.map(|it| it.id), loaded_by: None };
        let batch = request.batch;
        info!(at = ?self.workload.client.world.now(), ?request, "QUESTION");
        let outcome = self.workload.client.command(|service| {
            let request = request.clone();
            async move { service.vertex(GRAPH, request, None).await }
        })?;
        let Some(properties) = self.ledger.properties(&id) else {
            let is_refused = outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::NotFound);
            ensure!(is_refused || self.unless_away(outcome)?.is_none(), "{id} was found");
            return Ok(is_refused);
        };
        let Some(vertex) = self.unless_away(outcome)? else { return Ok(false) };
        ensure!(vertex.id == json!(id) && rows_in(&vertex.properties) == [properties.clone()], "{vertex:?}");
        for result in &vertex.results {
            let expected = self.tables[&result.name].row(&id).map(|row| vec![row]);
            ensure!(result.row.as_deref().map(rows_in) == expected, "{id} has {result:?}, not {expected:?}");
        }
        self.check_listed(batch, &vertex)?;
        Ok(true)
    }

    /// Every job of the batch that is known to be done must be there, and no job of another.
    fn check_listed(&self, batch: Option<BatchId>, vertex: &api::Vertex) -> Result<()> {
        let jobs = self.batches.iter().filter(|it| Some(it.id) == batch).flat_map(|it| &it.jobs);
        let mut listed = BTreeSet::from_iter(vertex.results.iter().map(|it| (it.job, &it.name)));
        ensure!(vertex.lost.is_empty() || !self.is_calm, "results are called lost: {vertex:?}");
        for job in jobs {
            let is_there = listed.remove(&(job.id, &job.name)) || vertex.lost.contains(&job.name);
            ensure!(is_there || job.state != JobState::Done, "job {} is left out of {vertex:?}", job.id);
        }
        ensure!(listed.is_empty(), "these jobs are not of the batch: {listed:?}");
        Ok(())
    }

    fn latest(&mut self) -> Result<bool> {
        let random = &mut self.random;
        let ids = BTreeSet::from_iter((0..random.random_range(1..=3)).map(|_| self.ledger.any_id(random)));
        let ids = Vec::from_iter(ids);
        let (filter, passes) = pick(random, FILTERS);
        let request = EdgesRequest {
            at: Some(ids.iter().map(|id| json!(id)).collect()),
            edge_where: filter.map(Into::into),
            latest: Some(pick(random, [1, 3, 20, 2000])),
            time: Some(pick(random, ["ts", "ts", "amount"]).into()),
            direction: pick(random, [None, None, Some(Direction::Out), Some(Direction::In)]),
            ..EdgesRequest::default()
        };
        info!(at = ?self.workload.client.world.now(), ?request, "QUESTION");
        let outcome = self.workload.client.command(|service| {
            let request = request.clone();
            async move { service.edges(GRAPH, request, None).await }
        })?;
        let Some(answer) = self.unless_away(outcome)? else { return Ok(false) };
        self.ledger.check_latest(&ids, &request, passes, &answer).with_context(|| format!("{request:?}"))?;
        Ok(true)
    }

    fn top(&mut self) -> Result<bool> {
        let random = &mut self.random;
        let done = self.batches.iter().flat_map(|it| &it.jobs).filter(|job| job.state == JobState::Done);
        let Some(job) = done.choose(random) else { return Ok(false) };
        let (id, table) = (job.id, &self.tables[&job.name]);
        let position = (0..table.columns.len()).map(Some).chain([None]).choose(random).flatten();
        let by = position.map_or("id", |position| table.columns[position]);
        let count = pick(random, [1, 7, 1000]);
        let request = RowsRequest { top: Some(count), by: Some(by.into()), ..RowsRequest::default() };
        info!(at = ?self.workload.client.world.now(), %id, ?request, "QUESTION");
        let workload = &mut self.workload;
        let outcome = call!(workload.rows(id, request))?;
        let Some(answer) = self.unless_away(outcome)? else { return Ok(false) };
        let [found, expected] = [rows_in(&answer.columns), table.top(count, position)];
        ensure!(found == expected, "job {id} leads by {by} with {found:?}, not {expected:?}");
        Ok(true)
    }
}

fn rows_in(columns: &[RowsColumn]) -> Vec<Value> {
    let row = |row: usize| columns.iter().map(|it| (it.name.as_str(), it.values[row].clone())).collect();
    (0..columns.first().map_or(0, |column| column.values.len())).map(row).collect()
}
