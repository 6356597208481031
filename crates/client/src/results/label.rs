//! What the footer of a downloaded file says of it.

use phantom_api::{JobStatus, MAX_QUOTED_BYTES, RowsRequest};
use serde_json::json;

/// The text that tells a download from any other, and names its question and its snapshot.
/// Two clusters may give the same id, so the time of submission is part of it. Every download of the same rows
/// has the same bytes, so nothing of the command may be.
pub fn label(job: &JobStatus, rows: &RowsRequest) -> String {
    let JobStatus { id, name, graph, submitted_at, snapshot, .. } = job;
    let RowsRequest { top, by, ids, path_to, with, user: _ } = rows;
    let spec = job.spec.as_ref().filter(|spec| spec.get().len() <= MAX_QUOTED_BYTES);
    let mut label = json!({
        "job": id, "name": name, "graph": graph, "submitted_at": submitted_at, "with": with, "top": top,
        "spec": spec, "snapshot": snapshot,
    });
    if ids.is_some() || path_to.is_some() {
        label["ids"] = json!(ids);
        label["path_to"] = json!(path_to);
    }
    if by.is_some() {
        label["by"] = json!(by);
    }
    label.to_string()
}
