//! Has the nodes read one vertex's properties and its rows in a batch's results, and hands those on as JSON.
//!
//! The nodes are asked twice: where the vertex is, and then for all that its shard has of it. So the leader looks up the holders of
//! only one shard of each result. That is done once more for each other snapshot that the batch's results are on.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use phantom_api::{BatchId, ErrorKind, JobId, Result, RowsColumn, Vertex, VertexRequest, VertexResult};
use phantom_format::columns::decimal::{self, Precision};
use phantom_format::jobs::Id;
use phantom_protocol::{Directory, FindVertex, ReadVertex, RunId, Snapshot};
use phantom_storage::Object;

use crate::history::Scope;
use crate::job_line::JobLine;
use crate::queries::{results, shares};
use crate::replication::Survey;
use crate::rows::{self, ask_at, describe_columns, id_of};
use crate::view::View;
use crate::{Coordinator, edges};

/// What is read of the vertex in one snapshot.
struct Reading {
    snapshot: Arc<Snapshot>,
    directory: Directory,
    properties: Vec<usize>,
    results: Vec<(JobId, JobLine, Object)>,
}

/// What has been read there, unless the snapshot has no such vertex: the precisions of each row's columns, and all the encoded columns.
type Read = Option<(Vec<Option<Vec<Option<Precision>>>>, Vec<Bytes>)>;

impl Coordinator {
    pub(crate) async fn look_up(
        &self,
        name: &str,
        request: VertexRequest,
        user: Option<&str>,
    ) -> Result<Vertex> {
        let plan = |view: View, _: &_| {
            let mention = phantom_api::Mention { name, loaded_by: request.loaded_by.as_deref() };
            let (snapshot, routes, rights) = edges::locate(view, mention, user)?;
            let mut readings = BTreeMap::new();
            let own = snapshot.id;
            readings.insert(
                own,
                Reading { snapshot, directory: routes.into(), properties: Vec::new(), results: Vec::new() },
            );
            let lost =
                request.batch.map(|batch| add_results(view, batch, user, &mut readings)).transpose()?;
            Ok((readings.remove(&own).expect("it was put in"), readings, rights, lost.unwrap_or_default()))
        };
        let scope = if request.batch.is_some() { Scope::Everything } else { Scope::Snapshots };
        let (mut own, others, rights, lost) = self.leadership()?.query_within(plan, |_| scope).await?;
        if others.values().any(|other| other.snapshot.text_ids != own.snapshot.text_ids) {
            let reason =
                "the batch ran on a snapshot whose ids are of another type; name that one, or another batch";
            return Err(ErrorKind::Invalid.because(reason));
        }
        let id = id_of(&request.id, own.snapshot.text_ids)?;
        let fields = &own.snapshot.fields;
        let is_open = |&at: &usize| fields[at].is_visible() && rights.is_open(&fields[at].name);
        own.properties = decimal::with_digits(fields, (0..fields.len()).filter(is_open));

        let read = self.read(&own, &id).await?.ok_or_else(|| {
            ErrorKind::NotFound.because(format!("snapshot {name} has no vertex {:.200}", id.to_string()))
        })?;
        let mut outcomes = vec![(own, Some(read))];
        for other in others.into_values() {
            let read = self.read(&other, &id).await?;
            outcomes.push((other, read));
        }
        let algorithms = self.algorithms;
        let describe = move || {
            let mut vertex =
                Vertex { id: serde_json::json!(id), properties: Vec::new(), results: Vec::new(), lost };
            for (reading, read) in &outcomes {
                reading.describe(read, algorithms, &mut vertex)?;
            }
            vertex.results.sort_by_key(|result| result.job);
            Ok(vertex)
        };
        self.workers.blocking(describe).await
    }

    async fn read(&self, reading: &Reading, id: &Id) -> Result<Read> {
        let Reading { snapshot, directory, properties, results } = reading;
        let find = FindVertex { snapshot: snapshot.clone(), id: id.clone(), directory: directory.clone() };
        let (Some((shard, index)), _) = ask_at(&self.nodes, directory, snapshot.id.0, &find).await? else {
            return Ok(None);
        };
        let route = directory[shard as usize].clone();
        let outputs = Vec::from_iter(results.iter().map(|&(.., output)| output));
        let request = ReadVertex {
            snapshot: snapshot.clone(),
            index,
            properties: properties.clone(),
            outputs: self.leadership()?.peek(|view| results::parts_at(view, &outputs, &route)),
            directory: directory.clone(),
            route,
        };
        ask_at(&self.nodes, directory, shard.into(), &request).await.map(Some)
    }
}

/// Adds the results that `user` may read of a batch to the readings of their snapshots. Returns the names of those that are lost.
fn add_results(
    view: View,
    batch: BatchId,
    user: Option<&str>,
    readings: &mut BTreeMap<RunId, Reading>,
) -> Result<Vec<String>> {
    let mut survey = Survey::default();
    let mut lost = Vec::new();
    for job in shares::share(view, view.tables.jobs.batch(batch)?, user) {
        let Some((output, _)) = job.output().filter(|_| view.algorithms.is_by_vertex(&job.line.algorithm))
        else {
            continue;
        };
        match view.presence(&mut survey, results::objects(job)).refusal() {
            Some(kind) if kind.is_passing() => {
                return Err(kind.because(format!("job {}: {}", job.id, results::LOST)));
            }
            Some(_) => lost.push(job.line.name.clone()),
            None => {
                let reading = readings.entry(job.snapshot).or_insert_with(|| Reading {
                    snapshot: view.tables.snapshots[job.snapshot].shape.clone(),
                    directory: results::routes_on_either_side(view, &[job.snapshot.ids()]).into(),
                    properties: Vec::new(),
                    results: Vec::new(),
                });
                reading.results.push((job.id, job.line_of_result(), output));
            }
        }
    }
    Ok(lost)
}

impl Reading {
    /// Adds a node's answer to what a client is given. It may parse the jobs.
    fn describe(
        &self,
        read: &Read,
        algorithms: phantom_algorithms::Registry,
        vertex: &mut Vertex,
    ) -> Result<()> {
        let (rows, mut encoded) = read.as_ref().map_or((&[][..], &[][..]), |(rows, encoded)| (rows, encoded));
        let mut next = |fields: Vec<_>| -> Result<Vec<RowsColumn>> {
            describe_columns(&fields, encoded.split_off(..fields.len()).ok_or_else(rows::malformed)?)
        };
        vertex
            .properties
            .extend(next(self.properties.iter().map(|&at| self.snapshot.fields[at].clone()).collect())?);
        for (number, (job, line, _)) in self.results.iter().enumerate() {
            let fields = |precisions: &Vec<_>| {
                rows::computed_fields(&line.columns(algorithms).unwrap_or_default(), precisions)
            };
            let row = rows.get(number).and_then(Option::as_ref).map(fields).map(&mut next).transpose()?;
            vertex.results.push(VertexResult { job: *job, name: line.name.clone(), row });
        }
        Ok(())
    }
}
