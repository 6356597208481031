//! What the operator's snapshots mean for the survey of a user's load.

use std::collections::BTreeSet;

use phantom_api::{LoadRequest, Source};
use phantom_format::columns::Field;
use serde_json::Value;

use super::snapshots::{self, Holder};
use crate::rights::{self, Rights};
use crate::view::View;

/// The source of a `load`, as it is to be surveyed.
pub fn source(view: View, load: &LoadRequest) -> Source {
    let mut source = load.source.clone();
    if let (Source::Files(files), Some(user)) = (&mut source, load.user.as_deref()) {
        files.closed = closed_paths(view, user).into_iter().map(str::to_owned).collect();
        files.keeps_links = matches!(
            snapshots::repeatable(view, &load.name, Some(user)),
            Some(Holder::Snapshot(snapshot)) if snapshot.graph.user.is_none()
        );
    }
    source
}

/// The paths from which the operator has loaded, or is loading, a column that a grant closes to `user`. Another user's grant closes
/// none, since the files are not theirs to close.
fn closed_paths<'a>(view: View<'a>, user: &str) -> BTreeSet<&'a str> {
    let mut paths = BTreeSet::new();
    let mut add = |rights: Option<Rights>, source: &'a Value, fields: &[Field], edge_fields: &[Field]| {
        let Some(rights) = rights.filter(|rights| !rights.is_all()) else { return };
        let list = |value: &'a Value| value.as_array().into_iter().flatten();
        let files = &source["files"];
        for (fields, plain, tables) in
            [(fields, "vertices", "vertex_tables"), (edge_fields, "edges", "edge_tables")]
        {
            if fields.iter().any(|field| !rights.is_open(&field.name)) {
                let of_tables = list(&files[tables]).flat_map(|table| list(&table["path"]));
                paths.extend(list(&files[plain]).chain(of_tables).filter_map(Value::as_str));
            }
        }
    };
    for snapshot in view.tables.snapshots.listed().filter(|snapshot| snapshot.graph.user.is_none()) {
        if let Some(source) = &snapshot.graph.source {
            let rights = rights::to_snapshot(view, Some(user), snapshot);
            add(rights, source, &snapshot.shape.fields, &snapshot.shape.edge_fields);
        }
    }
    for load in view.loads.iter().filter(|load| load.user.is_none()) {
        let rights = rights::to_load(view, Some(user), &load.name, None);
        add(rights, &load.asked.source, load.source.fields(), load.source.edge_fields());
    }
    paths
}
