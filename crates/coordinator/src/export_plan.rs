//! Turns a request for an export into tables, and refuses one that could not be written.
//!
//! It reads each job's line to learn its columns, so like [admission](crate::admission) it runs outside the leader's lock.
//! A request may name thousands of tables and thousands of properties, so no table repeats the properties, in work or in
//! bytes.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use phantom_algorithms::Registry;
use phantom_api::{
    ErrorKind, ExportRequest, JobId, MAX_EXPORT_COLUMNS, MAX_EXPORT_PARTS, MAX_EXPORT_PLAN_BYTES,
    MAX_QUOTED_BYTES, NOT_BY_VERTEX, Provenance, Result,
};
use phantom_protocol::{ClusterId, ExportPlan, ExportTable, ExportedResult, RunId, Snapshot};
use phantom_publish::staging::Folder;
use phantom_publish::{Origin, Publisher, output};
use phantom_storage::Object;
use serde_json::json;

use crate::fingerprint::Fingerprint;
use crate::job_line::JobLine;

/// Every node is sent every table's label. So the jobs of an export share so many bytes for quoting themselves, and its
/// tables as many for quoting the snapshot's source. What is longer than its share is left out.
const BYTES_FOR_QUOTES: usize = 1 << 20;
/// A job of up to so many bytes is quoted however many there are.
const SHORT_JOB: usize = 1024;

/// What the leader knows of the jobs that a request names.
pub struct Subject {
    pub cluster: ClusterId,
    pub graph: String,
    pub provenance: Provenance,
    /// Absent if none of the jobs has a result.
    pub snapshot: Option<Arc<Snapshot>>,
    /// As in [`ExportPlan`].
    pub earlier_loads: Vec<Arc<Snapshot>>,
    /// The positions of the properties that were asked for.
    pub properties: Vec<usize>,
    pub jobs: Vec<EndedJob>,
}

pub struct EndedJob {
    pub id: JobId,
    pub line: JobLine,
    pub submitted_at: u64,
    /// Absent if it failed or was cancelled.
    pub output: Option<Object>,
    /// Those of its [answer](phantom_protocol::Answer::pieces).
    pub pieces: Vec<u32>,
    /// Whether its user may know the source of the snapshot.
    pub may_name_source: bool,
}

pub fn plan(request: &ExportRequest, mut subject: Subject, algorithms: Registry) -> Result<ExportPlan> {
    let labels = if request.join { 1 } else { subject.jobs.len() };
    subject.provenance.source.take_if(|source| source.to_string().len() * labels > BYTES_FOR_QUOTES);
    // With no result there is no file to write, so no node will look at the snapshot.
    let snapshot = subject.snapshot.clone().unwrap_or_else(|| Snapshot::empty(RunId(0)).into());
    let invalid = |reason: String| ErrorKind::Invalid.because(reason);
    check_parts(&subject.jobs, &snapshot).map_err(invalid)?;
    let by_row = subject.jobs.iter().find(|job| !algorithms.is_by_vertex(&job.line.algorithm));
    if let Some(job) = by_row.filter(|_| request.join || !request.with.is_empty()) {
        return Err(invalid(format!("job {}: {NOT_BY_VERTEX}", job.id)));
    }
    let mut common_names = BTreeSet::from(["id".to_owned()]);
    common_names.append(&mut check_names(request.with.iter(), &common_names).map_err(invalid)?);
    let properties = Fingerprint::of(&request.with);
    let mut plan_bytes = 0;
    let mut table = |path: String, jobs: &[EndedJob]| {
        let results = jobs.iter().filter_map(|job| Some(result(job, job.output?, request.join, algorithms)));
        let results = results.collect::<Result<Vec<_>, String>>()?;
        let by_vertex = results.iter().filter(|result| result.pieces.is_empty());
        check_names(by_vertex.flat_map(|result| &result.names), &common_names)?;
        output::check_destination(&path).map_err(|error| error.to_string())?;
        let label = label(&subject, jobs, request.join, &properties);
        let publisher = Publisher { table: Origin::labelled(&label), replace: request.replace };
        let version = Fingerprint::of(&(subject.cluster, &results, publisher.table));
        let shards = if results.is_empty() { 0 } else { snapshot.shards.len() as u32 };
        let in_root = request.root.as_ref().and_then(|root| Path::new(&path).strip_prefix(root).ok());
        let depth_in_root = in_root.map_or(0, |names| names.iter().count());
        let version = version.as_str()[..16].to_owned();
        let folder = Folder { path, depth_in_root, version, shards, publisher };
        let table = ExportTable { folder, label, results };
        plan_bytes += text_bytes(&table);
        if plan_bytes > MAX_EXPORT_PLAN_BYTES {
            return Err(format!(
                "the paths, jobs and column names of an export may take {MAX_EXPORT_PLAN_BYTES} bytes; \
                 export fewer jobs at a time"
            ));
        }
        Ok(table)
    };
    let tables = if request.join {
        table(request.to.clone(), &subject.jobs).map(|table| vec![table])
    } else {
        let own_table =
            |job: &EndedJob| table(format!("{}/{}", request.to, job.line.name), std::slice::from_ref(job));
        check_folders(&subject.jobs).and_then(|()| subject.jobs.iter().map(own_table).collect())
    };
    let tables = tables.map_err(invalid)?;
    Ok(ExportPlan {
        snapshot,
        earlier_loads: subject.earlier_loads,
        properties: subject.properties,
        is_joined: request.join,
        tables,
    })
}

fn result(
    job: &EndedJob,
    output: Object,
    is_joined: bool,
    algorithms: Registry,
) -> Result<ExportedResult, String> {
    let name = &job.line.name;
    let unknown = || format!("this build does not know the algorithm or the parameters of job {}", job.id);
    let names = match &*job.line.columns(algorithms).ok_or_else(unknown)? {
        [] if is_joined => vec![name.clone()],
        columns if is_joined => columns.iter().map(|column| format!("{name}_{column}")).collect(),
        columns => columns.to_vec(),
    };
    Ok(ExportedResult { output, names, pieces: job.pieces.clone() })
}

fn check_parts(jobs: &[EndedJob], snapshot: &Snapshot) -> Result<(), String> {
    let results = jobs.iter().filter(|job| job.output.is_some()).count();
    let shards = snapshot.shards.len();
    if results * shards > MAX_EXPORT_PARTS {
        let most = MAX_EXPORT_PARTS / shards;
        return Err(format!("the snapshot has {shards} shards, so export at most {most} results at a time"));
    }
    Ok(())
}

/// Returns `names` in lower case, if a table can have them beside the columns that are `taken`. Spark and DuckDB ignore
/// the case of a column's name, so names that differ only in that collide too.
fn check_names<'a>(
    names: impl Iterator<Item = &'a String>,
    taken: &BTreeSet<String>,
) -> Result<BTreeSet<String>, String> {
    let mut seen = BTreeSet::new();
    for name in names {
        let lower_case = name.to_lowercase();
        if taken.contains(&lower_case) || !seen.insert(lower_case) {
            return Err(format!("the table would have two columns called `{name}`; leave one out"));
        }
        if taken.len() + seen.len() > MAX_EXPORT_COLUMNS {
            return Err(format!("a table has at most {MAX_EXPORT_COLUMNS} columns; export fewer at a time"));
        }
    }
    Ok(seen)
}

/// The bytes that a request decides of a table's entry in the plan.
fn text_bytes(table: &ExportTable) -> usize {
    let names = table.results.iter().flat_map(|result| &result.names);
    table.folder.path.len()
        + table.label.len()
        + names.map(String::len).sum::<usize>()
        + table.results.iter().map(|result| size_of_val(&result.pieces[..])).sum::<usize>()
}

fn check_folders(jobs: &[EndedJob]) -> Result<(), String> {
    // An earlier release took more names.
    jobs.iter().try_for_each(|job| phantom_format::jobs::check_name(&job.line.name))?;
    let mut names = BTreeSet::new();
    match jobs.iter().find(|job| !names.insert(&job.line.name)) {
        Some(job) => Err(format!("two of the jobs are named {:?}, and would share a folder", job.line.name)),
        None => Ok(()),
    }
}

fn label(subject: &Subject, jobs: &[EndedJob], is_joined: bool, properties: &Fingerprint) -> String {
    let longest = (BYTES_FOR_QUOTES / subject.jobs.len()).clamp(SHORT_JOB, MAX_QUOTED_BYTES);
    let describe = |EndedJob { id, line, submitted_at, .. }: &EndedJob| {
        let spec = (line.json().len() <= longest).then_some(line);
        json!({"job": id, "name": line.name, "submitted_at": submitted_at, "spec": spec})
    };
    let mut snapshot = subject.provenance.clone();
    snapshot.source.take_if(|_| jobs.iter().any(|job| !job.may_name_source));
    let jobs = Vec::from_iter(jobs.iter().map(describe));
    let with = &properties.as_str()[..16];
    json!({"graph": subject.graph, "snapshot": snapshot, "joined": is_joined, "with_hash": with, "jobs": jobs}).to_string()
}

#[cfg(test)]
mod tests {
    use phantom_protocol::ShardSize;

    use super::*;

    #[test]
    fn a_kept_job_whose_name_is_no_longer_taken_gets_no_folder() {
        let line = JobLine::new(&json!({"name": "_temporary", "algorithm": "cc"})).unwrap();
        assert!(
            check_folders(&[EndedJob {
                id: JobId(1),
                line,
                submitted_at: 0,
                output: None,
                pieces: Vec::new(),
                may_name_source: true
            }])
            .is_err()
        );
    }

    /// Plans an export of so many results, on a snapshot of so many shards.
    fn plan_of(results: usize, shards: usize, to: &str) -> Result<ExportPlan> {
        let job = |number: usize| EndedJob {
            id: JobId(number as u64),
            line: JobLine::new(&json!({"name": number.to_string(), "algorithm": "cc"})).unwrap(),
            submitted_at: 0,
            output: Some(RunId(2).output(number / 2)),
            pieces: Vec::new(),
            may_name_source: true,
        };
        let snapshot = Snapshot { shards: vec![ShardSize(1, 4); shards], ..Snapshot::empty(RunId(1)) };
        let subject = Subject {
            cluster: ClusterId(1),
            graph: "g".into(),
            provenance: Provenance::default(),
            snapshot: Some(snapshot.into()),
            earlier_loads: Vec::new(),
            properties: Vec::new(),
            jobs: (0..results).map(job).collect(),
        };
        plan(&ExportRequest { to: to.into(), ..Default::default() }, subject, Registry::standard())
    }

    #[test]
    fn jobs_that_share_an_output_do_not_share_the_files_that_name_them() {
        let tables = plan_of(2, 1, "/exports").unwrap().tables;
        assert_eq!(tables[0].results[0].output, tables[1].results[0].output);
        assert_ne!(tables[0].folder.version, tables[1].folder.version);
    }

    #[test]
    fn each_folder_knows_its_job() {
        assert_eq!(plan_of(2, 1, "/exports").unwrap().tables[1].folder.publisher.table.job, Some((1, 0)));
    }

    #[test]
    fn a_night_on_a_thousand_nodes_is_planned_but_too_many_parts_or_bytes_are_refused() {
        plan_of(200, 8000, "/exports").unwrap();
        plan_of(10_000, 128, "/exports").unwrap();
        assert!(plan_of(10_000, 8000, "/exports").unwrap_err().message.contains("8000 shards"));
        assert!(plan_of(10_000, 128, &"/long".repeat(200)).unwrap_err().message.contains("fewer jobs"));
    }
}
