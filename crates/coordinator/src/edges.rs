//! Has one node pick the rows at or among some vertices, and hands a page of them on as JSON.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use phantom_api::{Direction, Edges, EdgesRequest, ErrorKind, MAX_ROWS, Mention, Result};
use phantom_filter::{Filter, time_field};
use phantom_format::columns::{Field, decimal};
use phantom_protocol::{EdgeQuery, EdgesFound, Latest, Of, PickEdges, Route, Snapshot};
use serde_json::json;

use crate::admission::shorten;
use crate::names;
use crate::queries::results;
use crate::rights::Rights;
use crate::rows::{describe_columns, id_of};
use crate::view::View;

/// The snapshot of this name, if the user may read it and all of it can be, where its shards are, and the user's rights.
pub fn locate(
    view: View,
    mention: Mention,
    user: Option<&str>,
) -> Result<(Arc<Snapshot>, Vec<Route>, Rights)> {
    let (snapshot, rights) = names::snapshot(view, user, mention)?;
    names::check_is_expected(view, user, mention, snapshot.full_name())?;
    let id = snapshot.id();
    if let Some(kind) = view.presence_of(id).refusal() {
        return Err(kind.because(view.describe_loss(id)));
    }
    Ok((snapshot.shape.clone(), results::routes_on_either_side(view, &snapshot.shape.read_objects()), rights))
}

/// What the nodes are to be asked, or why they cannot be. It takes time in proportion to the request.
pub fn pick_of(
    request: EdgesRequest,
    snapshot: Arc<Snapshot>,
    routes: Vec<Route>,
    rights: &Rights,
) -> Result<PickEdges> {
    let invalid = |reason: String| ErrorKind::Invalid.because(shorten(reason));
    let fields = rights.conceal(snapshot.clone()).row_fields();
    let latest = latest_of(&request, &fields, rights)?;
    let EdgesRequest { among, at, edge_where: filter, limit, after, means_ends, .. } = request;
    let (ids, needs_both_ends) = match (among, at) {
        (Some(ids), None) => (ids, true),
        (None, Some(ids)) => (ids, false),
        _ => return Err(invalid("give exactly one of `among` and `at`".into())),
    };
    if ids.len() > MAX_ROWS {
        return Err(invalid(format!("at most {MAX_ROWS} vertices can be named at once")));
    }
    let ids = ids.iter().map(|id| id_of(id, snapshot.text_ids)).collect::<Result<BTreeSet<_>>>()?;

    if let Some(filter) = &filter {
        rights.check_expression(filter)?;
        let advice =
            if snapshot.edge_fields.is_empty() { "; load it with --edge-columns to keep any" } else { "" };
        let filter = Filter::parse(filter).map_err(|error| invalid(format!("--edge-where: {error}")))?;
        if !means_ends {
            snapshot.refuse_doubtful(Of::Row, filter.columns()).map_err(invalid)?;
        }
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
        query: EdgeQuery { snapshot, routes, needs_both_ends, filter, columns, latest },
        ids: ids.into_iter().collect(),
        limit: limit.unwrap_or(MAX_ROWS as u64),
        skip,
    })
}

/// Which rows each vertex picks, given the `fields` of a row.
fn latest_of(request: &EdgesRequest, fields: &[Field], rights: &Rights) -> Result<Option<Latest>> {
    let invalid = |reason: String| ErrorKind::Invalid.because(shorten(reason));
    let EdgesRequest { among, latest, time, direction, .. } = request;
    let Some(count) = *latest else {
        let is_plain = time.is_none() && direction.is_none();
        return is_plain
            .then_some(None)
            .ok_or_else(|| invalid("`time` and `direction` need `latest`".into()));
    };
    if among.is_some() {
        return Err(invalid("`latest` picks each vertex's rows, so it needs `at` and not `among`".into()));
    }
    let position = |time: &String| {
        rights.check_expression(time)?;
        let field = time_field(time, fields).map_err(invalid)?;
        let position = fields.iter().skip(2).position(|it| it.name == field.name);
        position
            .ok_or_else(|| invalid(format!("`time` must be an edge column, and `{}` is an id", field.name)))
    };
    let sides = [Direction::In, Direction::Out].map(|opposite| *direction != Some(opposite));
    Ok(Some(Latest { count, time: time.as_ref().map(position).transpose()?, sides }))
}

/// A node's answer, as a client is given it.
pub fn describe(
    request: &PickEdges,
    EdgesFound { rows, unknown }: EdgesFound,
    encoded: &[Bytes],
) -> Result<Edges> {
    let PickEdges { query: EdgeQuery { snapshot, columns, latest, .. }, ids, limit, skip } = request;
    if rows > *limit {
        let fewer =
            if latest.is_some() { "lower --latest" } else { "narrow them with --edge-where or --latest" };
        return Err(ErrorKind::Refused
            .because(format!("there are {rows} rows, and the limit is {limit}; raise --limit, or {fewer}")));
    }
    let fields = snapshot.row_fields();
    let time = request.query.order().time.map(|at| fields[columns[at]].name.clone());
    let columns = describe_columns(&Vec::from_iter(columns.iter().map(|&it| fields[it].clone())), encoded)?;
    let end = skip.saturating_add(columns.first().map_or(0, |column| column.values.len() as u64));
    let unknown = unknown.iter().filter_map(|&position| ids.get(position)).map(|id| json!(id)).collect();
    Ok(Edges {
        columns,
        next: (end < rows).then(|| format!("{}{end}", cursor_prefix(snapshot))),
        time,
        unknown,
    })
}

/// A cursor names its snapshot, so that no answer joins the pages of two that had the same name.
fn cursor_prefix(snapshot: &Snapshot) -> String {
    format!("{}-", snapshot.id)
}
