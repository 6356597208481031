//! Has one node pick the rows at or among some vertices, and hands a page of them on as JSON.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use phantom_api::{Edges, EdgesRequest, ErrorKind, MAX_ROWS, Result};
use phantom_filter::Filter;
use phantom_format::columns::decimal;
use phantom_protocol::{EdgeQuery, PickEdges, Route, Snapshot};

use crate::admission::shorten;
use crate::queries::{results, snapshots};
use crate::rights::{self, Rights};
use crate::rows::{describe_columns, id_of};
use crate::view::View;

/// The snapshot of this name, if the user may read it and all of it can be, where its shards are, and the user's rights.
pub fn locate(
    view: View,
    name: &str,
    user: Option<&str>,
    loaded_by: Option<&str>,
) -> Result<(Arc<Snapshot>, Vec<Route>, Rights)> {
    let (snapshot, rights) = rights::named(view, user, name)?;
    snapshots::check_is_expected(view, name, snapshot.graph.user.as_deref(), user, loaded_by)?;
    let id = snapshot.id();
    if let Some(kind) = view.presence_of(id).refusal() {
        return Err(kind.because(view.describe_loss(id)));
    }
    Ok((
        snapshot.shape.clone(),
        results::routes_on_either_side(view, &[id.body(), id.rows(), id.ids()]),
        rights,
    ))
}

/// What the nodes are to be asked, or why they cannot be. It takes time in proportion to the request.
pub fn pick_of(
    request: EdgesRequest,
    snapshot: Arc<Snapshot>,
    routes: Vec<Route>,
    rights: &Rights,
) -> Result<PickEdges> {
    let invalid = |reason: String| ErrorKind::Invalid.because(shorten(reason));
    let EdgesRequest { among, at, edge_where: filter, limit, after, .. } = request;
    let (ids, needs_both_ends) = match (among, at) {
        (Some(ids), None) => (ids, true),
        (None, Some(ids)) => (ids, false),
        _ => return Err(invalid("give exactly one of `among` and `at`".into())),
    };
    if ids.len() > MAX_ROWS {
        return Err(invalid(format!("at most {MAX_ROWS} vertices can be named at once")));
    }
    let ids = ids.iter().map(|id| id_of(id, snapshot.text_ids)).collect::<Result<BTreeSet<_>>>()?;

    let fields = rights.conceal(snapshot.clone()).row_fields();
    if let Some(filter) = &filter {
        rights.check_expression(filter)?;
        let advice =
            if snapshot.edge_fields.is_empty() { "; load it with --edge-columns to keep any" } else { "" };
        let filter = Filter::parse(filter).map_err(|error| invalid(format!("--edge-where: {error}")))?;
        filter.check(&fields).map_err(|error| invalid(format!("--edge-where: {error}{advice}")))?;
    }
    let columns =
        decimal::with_digits(&fields, (0..fields.len()).filter(|&column| fields[column].is_visible()));
    let skip = match after {
        None => 0,
        Some(after) => after
            .strip_prefix(&cursor_prefix(&snapshot))
            .and_then(|skip| skip.parse().ok())
            .ok_or_else(|| {
                ErrorKind::Conflict
                    .because("`after` is not of this snapshot, which may have been replaced; ask again")
            })?,
    };
    Ok(PickEdges {
        query: EdgeQuery { snapshot, routes, needs_both_ends, filter, columns },
        ids: ids.into_iter().collect(),
        limit: limit.unwrap_or(MAX_ROWS as u64),
        skip,
    })
}

/// A node's answer, as a client is given it. All pages together have so many `rows`.
pub fn describe(request: &PickEdges, rows: u64, encoded: &[Bytes]) -> Result<Edges> {
    let PickEdges { query: EdgeQuery { snapshot, columns, .. }, limit, skip, .. } = request;
    if rows > *limit {
        return Err(ErrorKind::Refused.because(format!(
            "there are {rows} rows, and the limit is {limit}; raise --limit, or narrow them with --edge-where"
        )));
    }
    let fields = snapshot.row_fields();
    let columns = describe_columns(&Vec::from_iter(columns.iter().map(|&it| fields[it].clone())), encoded)?;
    let end = skip.saturating_add(columns.first().map_or(0, |column| column.values.len() as u64));
    Ok(Edges { columns, next: (end < rows).then(|| format!("{}{end}", cursor_prefix(snapshot))) })
}

/// A cursor names its snapshot, so that no answer joins the pages of two that had the same name.
fn cursor_prefix(snapshot: &Snapshot) -> String {
    format!("{}-", snapshot.id)
}
