//! Every user can load what lies in a load root, so a column that the operator has loaded from one cannot be closed.
//!
//! Whichever comes second is refused, the grant or the load. If a root is newer than both, the loads of that user are.
//! Only the operator's snapshots count, since a user could otherwise stop the operator's grants and others' loads.

use std::borrow::Cow;

use phantom_api::{Error, ErrorKind, Grant, LoadRequest, Result, Source};
use phantom_format::columns::Field;
use phantom_tables::{ColumnPlaces, Places};
use serde_json::Value;

use super::snapshots::{self, Holder};
use crate::origin::Asked;
use crate::rights::{self, Rights};
use crate::source::Planned;
use crate::view::View;

/// The columns of a snapshot or a load of the operator's, and where they were read.
struct Columns<'a> {
    name: &'a str,
    of_edges: &'a [Field],
    of_vertices: &'a [Field],
    places: Cow<'a, ColumnPlaces>,
}

impl<'a> Columns<'a> {
    fn of_load(name: &'a str, source: &'a phantom_ingest::Source, asked: &'a Asked) -> Self {
        let places = Cow::Borrowed(&asked.places);
        Self { name, of_edges: source.edge_fields(), of_vertices: source.fields(), places }
    }

    /// For each table of which the `rights` close a column: one such, and the table's places.
    fn closed_by(&self, rights: Rights) -> impl Iterator<Item = (&str, &Places)> {
        let tables = [(self.of_edges, &self.places.edges), (self.of_vertices, &self.places.vertices)];
        tables.into_iter().filter_map(move |(fields, places)| {
            let closed = fields.iter().find(|field| field.is_visible() && !rights.is_open(&field.name))?;
            Some((closed.name.as_str(), places))
        })
    }

    /// Fails if the `grant` closes a column that lies in one of the `roots`.
    fn check(&self, grant: &Grant, roots: &[String]) -> Result<()> {
        let mut closed = self.closed_by(Rights::given_by(grant));
        let found = closed.find_map(|(column, places)| Some((column, places.root_among(roots)?)));
        found.map_or(Ok(()), |(column, root)| Err(self.refusal(grant, column, root)))
    }

    fn refusal(&self, Grant { pattern, user, .. }: &Grant, column: &str, root: &str) -> Error {
        ErrorKind::Conflict.because(format!(
            "the grant of {pattern} to {user} cannot close `{column:.200}` of snapshot {}, since any user can load its files \
             from the load root {root}; nothing was changed. Move the files out of the root and load them from there, or \
             grant the column",
            self.name
        ))
    }
}

/// Refuses a grant of the operator's that would close a column in one of the `roots`.
pub fn check_grant(view: View, grant: &Grant, roots: &[String]) -> Result<()> {
    let pattern = glob::Pattern::new(&grant.pattern).ok().filter(|_| grant.granted_by.is_none());
    let Some(pattern) = pattern.filter(|_| !grant.except.is_empty()) else { return Ok(()) };
    of_operator(view).filter(|it| pattern.matches(it.name)).try_for_each(|it| it.check(grant, roots))
}

/// Refuses a load of the operator's that reads a column from a root, if a grant closes that.
pub fn check_load(view: View, load: &LoadRequest, planned: &Planned) -> Result<()> {
    let (Source::Files(files), None) = (&load.source, &load.user) else { return Ok(()) };
    let columns = Columns::of_load(&load.name, &planned.source, &planned.asked);
    let closing = view.tables.grants.given_by(None).filter(|(_, grant)| !grant.except.is_empty());
    let mut matching = closing.filter(|(pattern, _)| pattern.matches(&load.name));
    matching.try_for_each(|(_, grant)| columns.check(grant, &files.load_roots))
}

/// The source of a `load`, as it is to be surveyed.
pub fn source(view: View, load: &LoadRequest) -> Source {
    let mut source = load.source.clone();
    if let (Source::Files(files), Some(user)) = (&mut source, load.user.as_deref()) {
        for columns in of_operator(view) {
            let rights = rights::to_load(view, Some(user), columns.name, None).unwrap_or(Rights::ALL);
            columns.closed_by(rights).for_each(|(_, places)| files.closed.extend(places.0.iter().cloned()));
        }
        files.keeps_links = matches!(
            snapshots::repeatable(view, &load.name, Some(user)),
            Some(Holder::Snapshot(snapshot)) if snapshot.graph.user.is_none()
        );
    }
    source
}

fn of_operator(view: View<'_>) -> impl Iterator<Item = Columns<'_>> {
    let snapshots = view.tables.snapshots.listed().filter(|snapshot| snapshot.graph.user.is_none());
    let loaded = snapshots.map(|snapshot| Columns {
        name: snapshot.first_name(),
        of_edges: &snapshot.shape.edge_fields,
        of_vertices: &snapshot.shape.fields,
        places: match &snapshot.origin.places {
            Some(places) => Cow::Borrowed(places),
            None => Cow::Owned(snapshot.graph.source.as_ref().map(places_named_in).unwrap_or_default()),
        },
    });
    let loads = view.loads.iter().filter(|load| load.user.is_none());
    loaded.chain(loads.map(|load| Columns::of_load(&load.name, &load.source, &load.asked)))
}

/// For a snapshot of a release that kept no places, they are those that its `source` spells.
fn places_named_in(source: &Value) -> ColumnPlaces {
    fn list(value: &Value) -> impl Iterator<Item = &Value> {
        value.as_array().into_iter().flatten()
    }
    let named = |plain: &str, tables: &str| {
        let of_tables = list(&source["files"][tables]).flat_map(|table| list(&table["path"]));
        Places::below(list(&source["files"][plain]).chain(of_tables).filter_map(Value::as_str))
    };
    ColumnPlaces { edges: named("edges", "edge_tables"), vertices: named("vertices", "vertex_tables") }
}
