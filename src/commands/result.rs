//! `result`: downloads a job's result or a batch's, or only its leading rows, those of some vertices, or a path.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use futures::{StreamExt, stream};
use phantom_api::{BatchId, ErrorKind, JobId, JobStatus, MAX_ROWS, RowsRequest};
use phantom_client::Client;
use phantom_client::results::{Destination, Table, pick, top};
use phantom_format::columns::time::{format_date, format_timestamp};
use phantom_format::columns::{Field, Kind, Value, decimal};
use phantom_format::jobs::check_name;
use phantom_publish::output;
use serde_json::json;

use super::batch_file::has_no_result;
use super::download::{Replace, blobs_of, checked_label, destination, download, in_folder, on_own_thread};
use super::job_folders::{FOLDERS_AT_ONCE, JobFolders};
use crate::console::{Console, table};
use crate::units::count;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("wanted").required(true).multiple(true))]
pub struct Args {
    /// The job's id, as `jobs` shows it, or with --batch its name [default: each of the batch's, to DIR/<name>/]
    #[arg(required_unless_present = "batch")]
    id: Option<String>,
    /// The batch that the job is in
    #[arg(long, value_name = "ID")]
    batch: Option<BatchId>,
    /// The folder, or s3://, gs:// or abfss:// prefix, to write Parquet to; without it, the chosen rows are printed
    #[arg(long, value_name = "DIR", group = "wanted", value_parser = destination)]
    out: Option<PathBuf>,
    /// Only the N leading rows
    #[arg(long, value_name = "N", group = "wanted", conflicts_with_all = ["ids", "whole_ids", "path_to"])]
    top: Option<usize>,
    /// With --top: the rows with the greatest values in this column of the result
    #[arg(long, value_name = "COLUMN", requires = "top", conflicts_with_all = ["ids", "whole_ids", "path_to"])]
    by: Option<String>,
    /// Only the rows of these vertices, separated by commas
    #[arg(long, value_name = "A,B", value_delimiter = ',', allow_hyphen_values = true, group = "wanted")]
    ids: Vec<String>,
    /// As --ids, for one id that may hold a comma; may be repeated
    #[arg(long = "id", value_name = "A", allow_hyphen_values = true, group = "wanted")]
    whole_ids: Vec<String>,
    /// Only the rows on the path from a source to this vertex, for a job that gives `parent`; for cycles, the payments of its ring
    #[arg(long, value_name = "V", allow_hyphen_values = true, group = "wanted", conflicts_with_all = ["ids", "whole_ids"])]
    path_to: Option<String>,
    /// Vertex properties to add, separated by commas
    #[arg(long, value_name = "COLUMNS")]
    with: Vec<String>,
    #[command(flatten)]
    replace: Replace,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let Self { id, batch, out, top, by, ids, whole_ids, path_to, with, replace } = self;
        let ids: Vec<_> = ids.into_iter().chain(whole_ids).map(Into::into).collect();
        let request = RowsRequest {
            user: None,
            top,
            by,
            ids: (!ids.is_empty()).then_some(ids),
            path_to: path_to.map(Into::into),
            with: phantom_api::column_list::split(&with),
        };
        let id = match (id, batch, &out) {
            (Some(meant), ..) => find(client, &meant, batch).await?,
            (None, Some(batch), Some(out)) => {
                return save_batch(client, batch, &request, out, replace, console).await;
            }
            _ => bail!("name one of the batch's jobs, or give --out for all of them"),
        };
        let Some(out) = &out else {
            let rows = chosen_rows(client, id, &request).await?;
            // A cycle's rows are shown as `edges` shows them.
            let are_edges = rows.fields[0].name == "src";
            print(&rows, if are_edges { iso_8601 } else { format_timestamp }, console);
            return Ok(());
        };
        let rows = save(client, &client.job(id).await?, &request, out, replace).await?;
        let text = format!("Wrote {} rows to {}.", count(rows), out.display());
        console.answer(&json!({ "id": id, "rows": rows, "out": out }), text);
        Ok(())
    }
}

/// Writes the rows that `request` asks for to `out`, and returns their number.
async fn save(
    client: &Client,
    job: &JobStatus,
    request: &RowsRequest,
    out: &Path,
    replace: Replace,
) -> Result<u64> {
    let is_whole = matches!(request, RowsRequest { top: None, ids: None, path_to: None, .. });
    // An earlier table stays until its replacement is whole, unless there will be none.
    let prepare = if has_no_result(job) { output::withdraw } else { output::check };
    let publisher = replace.publisher(job, request);
    in_folder(out, move |folder| prepare(folder, publisher)).await?;
    if is_whole {
        return download(client, job, &request.with, out, replace).await;
    }
    let chosen = chosen_rows(client, job.id, request).await?;
    let label = checked_label(client, job, request).await?;
    let rows = chosen.columns[0].len() as u64;
    chosen.save(Destination { folder: out, label: &label, replace: replace.replace }).await?;
    Ok(rows)
}

/// Saves each of the caller's jobs of a batch in a folder of its name. One that fails does not stop the others.
async fn save_batch(
    client: &Client,
    batch: BatchId,
    request: &RowsRequest,
    out: &Path,
    replace: Replace,
    console: &Console,
) -> Result<()> {
    let jobs = client.jobs_of(batch).await?;
    // Asked for afterwards, this counts every job that the list lacks.
    let removed = client.batch(batch).await?.removed;
    JobFolders { parent: out, replace }.prepare_for(&jobs, request).await?;
    let save_job = async |job: JobStatus| {
        // An earlier release took names that are no folder's.
        check_name(&job.name).map_err(|reason| ErrorKind::Invalid.because(reason))?;
        let client = client.clone();
        let request = request.clone();
        let folder = out.join(&job.name);
        on_own_thread(async move || save(&client, &job, &request, &folder, replace).await).await
    };
    let outcomes: Vec<_> = stream::iter(jobs).map(save_job).buffered(FOLDERS_AT_ONCE).collect().await;
    let rows = outcomes.into_iter().sum::<Result<u64>>()?;
    if removed > 0 {
        bail!(ErrorKind::NotFound.because(format!(
            "{removed} jobs of batch {batch} have been removed, so any table under their names is not from this \
             download, though the others were written"
        )));
    }
    let text = format!("Wrote {} rows to the jobs' folders in {}.", count(rows), out.display());
    console.answer(&json!({ "batch": batch, "rows": rows, "out": out }), text);
    Ok(())
}

/// The job that is `meant`. A name may be a number, and then comes before the job with that id.
async fn find(client: &Client, meant: &str, batch: Option<BatchId>) -> phantom_api::Result<JobId> {
    let Some(batch) = batch else {
        let reason =
            format!("{meant:?} is no job's number, as `phantom jobs` shows it; a name needs --batch");
        return meant.parse().map_err(|_| ErrorKind::Invalid.because(reason));
    };
    let jobs = client.jobs_of(batch).await?;
    let named = jobs.iter().find(|job| job.name == meant);
    let found = named.or_else(|| jobs.iter().find(|job| meant.parse() == Ok(job.id)));
    found
        .map(|job| job.id)
        .ok_or_else(|| ErrorKind::NotFound.because(format!("batch {batch} has no job {meant:?}")))
}

/// The nodes pick the rows, unless they are leading rows that are too many or too wide for one answer.
async fn chosen_rows(client: &Client, id: JobId, request: &RowsRequest) -> Result<Table> {
    let Some(count) = request.top else { return Ok(pick(client, id, request).await?) };
    if count <= MAX_ROWS {
        match pick(client, id, request).await {
            Err(error) if error.kind == ErrorKind::Refused => {}
            outcome => return Ok(outcome?),
        }
    }
    let manifest = client.manifest(id, &request.with).await?;
    Ok(top(&manifest, &request.with, &blobs_of(client, id, &request.with), count, request.by.as_deref())
        .await?)
}

/// A timestamp as rows of edges show it.
pub fn iso_8601(micros: i64) -> String {
    let text = format_timestamp(micros);
    text.split_once(' ').map_or(text.clone(), |(date, time)| format!("{date}T{time}Z"))
}

/// Prints rows as a table, or as a list of objects.
pub fn print(rows: &Table, format_time: fn(i64) -> String, console: &Console) {
    let each = || (0..rows.columns[0].len()).map(|row| cells(rows, row, format_time));
    let objects = || Vec::from_iter(each().map(serde_json::Map::from_iter));
    let names = rows.fields.iter().map(|field| &field.name);
    console.answer_with(objects, || table(names, each().map(|row| row.map(|(_, value)| plainly(value)))));
}

/// The name and the value of each column of one row.
pub fn cells(
    rows: &Table,
    row: usize,
    format_time: fn(i64) -> String,
) -> impl Iterator<Item = (String, serde_json::Value)> {
    let as_json = move |value: Value, field: &Field| match (value, field.kind) {
        (Value::String(digits), _) if field.precision.is_some() => {
            // Most readers of JSON would round a longer number.
            let digits = String::from_utf8_lossy(digits);
            digits
                .parse::<f64>()
                .ok()
                .filter(|_| !decimal::is_long(&digits))
                .map_or(json!(digits), |it| json!(it))
        }
        (Value::Int(micros), Kind::Timestamp) => json!(format_time(micros)),
        cell => as_json(cell),
    };
    rows.fields
        .iter()
        .zip(&rows.columns)
        .map(move |(field, column)| (field.name.clone(), as_json(column.get(row), field)))
}

/// A value as a table shows it.
pub fn plainly(value: serde_json::Value) -> String {
    match value {
        serde_json::Value::String(text) => text,
        other => other.to_string(),
    }
}

fn as_json((value, kind): (Value, Kind)) -> serde_json::Value {
    match (value, kind) {
        (Value::Null, _) => json!(null),
        (Value::Int(bit), Kind::Bool) => json!(bit != 0),
        (Value::Int(days), Kind::Date) => json!(format_date(days)),
        (Value::Int(number), _) => json!(number),
        // JSON has no such numbers, and null would say that the value is missing.
        (Value::Float(number), _) if number.is_nan() => json!("NaN"),
        (Value::Float(f64::INFINITY), _) => json!("Infinity"),
        (Value::Float(f64::NEG_INFINITY), _) => json!("-Infinity"),
        (Value::Float(number), _) => json!(number),
        (Value::String(bytes), Kind::Bytes) => {
            bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>().into()
        }
        (Value::String(text), _) => json!(String::from_utf8_lossy(text)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_that_is_not_finite_is_not_printed_as_missing() {
        let numbers = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 0.5];
        let printed = numbers.map(|number| as_json((Value::Float(number), Kind::Float)));
        assert_eq!(json!(printed), json!(["NaN", "Infinity", "-Infinity", 0.5]));
    }
}
