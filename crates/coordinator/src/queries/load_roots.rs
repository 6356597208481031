//! Every user can load what lies in a load root, so a column that the operator has loaded from one cannot be closed.
//!
//! Whichever comes second is refused, the grant or the load. If a root is newer than both, the loads of that user are.
//! A grant is held only against its giver's own snapshots, since a user could otherwise stop the operator's grants and others' loads.
//! All that a user loads lies in a root, so they can close a column only once the paths that they loaded it from are gone.

use std::borrow::Cow;
use std::collections::BTreeSet;

use phantom_api::{Error, ErrorKind, Grant, LoadRequest, Result, Source};
use phantom_format::columns::Field;
use phantom_tables::{ColumnPlaces, Places};
use serde_json::Value;

use super::snapshots::{self, Holder};
use crate::ids::Name;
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
            let closed = first_closed(fields, &rights)?;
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

/// The paths from which a user has loaded the columns that their `grant` would close. It fails if a load still reads any.
pub fn paths_closed_by(view: View, grant: &Grant) -> Result<BTreeSet<String>> {
    let pattern = glob::Pattern::new(&grant.pattern).ok().filter(|_| !grant.except.is_empty());
    let Some((pattern, giver)) = pattern.zip(grant.granted_by.as_deref()) else { return Ok(BTreeSet::new()) };
    for load in view.loads.of_user(giver).filter(|load| pattern.matches(&load.name)) {
        check_closes_no_file(&load.name, &load.source, grant)?;
    }
    let rights = Rights::given_by(grant);
    let own = view.tables.snapshots.listed().filter(|it| it.graph.user == grant.granted_by);
    let mut paths = BTreeSet::new();
    for snapshot in own.filter(|it| rights::matches(&pattern, it)) {
        let Some(source) = &snapshot.graph.source else { continue };
        let tables =
            [&snapshot.shape.edge_fields, &snapshot.shape.fields].into_iter().zip(paths_named_in(source));
        let closed = tables.filter(|(fields, _)| first_closed(fields, &rights).is_some());
        paths.extend(closed.flat_map(|(_, paths)| paths).map(str::to_owned));
    }
    Ok(paths)
}

/// The refusal of a user's `grant`, while anyone can load a closed column from this place.
pub fn still_public(Grant { pattern, user, .. }: &Grant, place: &str) -> Error {
    ErrorKind::Conflict.because(format!(
        "your grant of {pattern} to {user} cannot close a column, since any user can load it from {place:.300} in a load root; \
         nothing was changed. Load with no such grant, delete the paths that you loaded, and then give it"
    ))
}

fn check_closes_no_file(name: &str, source: &phantom_ingest::Source, grant: &Grant) -> Result<()> {
    let rights = Rights::given_by(grant);
    let closes = [source.edge_fields(), source.fields()].iter().any(|it| first_closed(it, &rights).is_some());
    match source {
        phantom_ingest::Source::Files(_) if closes => {
            Err(still_public(grant, &format!("the files of {name}")))
        }
        _ => Ok(()),
    }
}

fn first_closed<'a>(fields: &'a [Field], rights: &Rights) -> Option<&'a Field> {
    fields.iter().find(|field| field.is_visible() && !rights.is_open(&field.name))
}

/// Refuses a load that reads a column from a root, if a grant of its loader's closes that.
pub fn check_load(view: View, load: &LoadRequest, planned: &Planned) -> Result<()> {
    let Source::Files(files) = &load.source else { return Ok(()) };
    let columns = Columns::of_load(&load.name, &planned.source, &planned.asked);
    let closing =
        view.tables.grants.given_by(load.user.as_deref()).filter(|(_, grant)| !grant.except.is_empty());
    closing.filter(|(pattern, _)| pattern.matches(&load.name)).try_for_each(|(_, grant)| match load.user {
        Some(_) => check_closes_no_file(&load.name, &planned.source, grant),
        None => columns.check(grant, &files.load_roots),
    })
}

/// The source of a `load`, as it is to be surveyed.
pub fn source(view: View, load: &LoadRequest) -> Source {
    let mut source = load.source.clone();
    if let (Source::Files(files), Some(user)) = (&mut source, load.user.as_deref()) {
        for columns in of_operator(view) {
            let rights = rights::to_load(view, Some(user), Name { loader: None, text: columns.name })
                .unwrap_or(Rights::ALL);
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
    let [edges, vertices] = paths_named_in(source).map(|paths| Places::below(paths.into_iter()));
    ColumnPlaces { edges, vertices }
}

/// Those of the edges, and those of the vertices.
fn paths_named_in(source: &Value) -> [Vec<&str>; 2] {
    fn list(value: &Value) -> impl Iterator<Item = &Value> {
        value.as_array().into_iter().flatten()
    }
    [("edges", "edge_tables"), ("vertices", "vertex_tables")].map(|(plain, tables)| {
        let of_tables = list(&source["files"][tables]).flat_map(|table| list(&table["path"]));
        list(&source["files"][plain]).chain(of_tables).filter_map(Value::as_str).collect()
    })
}
