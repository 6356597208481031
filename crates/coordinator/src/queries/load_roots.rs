//! Every user can load what lies in a load root, so a grant cannot close a column whose files lie in one.
//!
//! [`Input::check`] is the one rule. It holds a grant against every snapshot and load that it gives rights to, whoever asked for
//! those and whether or not a load is interrupted. Whichever comes second is refused, the grant or the load. If a root is newer
//! than both, the loads of the grant's user are. Only the columns that a grant names count: a newer one is closed too, but
//! nobody has asked for that, so it refuses no load.

use std::borrow::Cow;
use std::collections::BTreeSet;

use glob::Pattern;
use phantom_api::{Error, ErrorKind, Grant, LoadRequest, Result, Source};
use phantom_tables::{ColumnPlaces, Places};
use serde_json::Value;

use super::interrupted;
use super::snapshots::{self, Holder};
use crate::ids::Name;
use crate::origin::Asked;
use crate::rights::{self, Rights, visible};
use crate::source::Planned;
use crate::tables::records::{ColumnsRead, SnapshotRecord};
use crate::view::View;

/// What a load reads from files, as its record keeps it. A generated graph has none.
pub fn columns_read(source: &phantom_ingest::Source, asked: &Asked) -> Option<ColumnsRead> {
    let names = |fields| Vec::from_iter(visible(fields).map(str::to_owned));
    matches!(source, phantom_ingest::Source::Files(_)).then(|| ColumnsRead {
        of_edges: names(source.edge_fields()),
        of_vertices: names(source.fields()),
        places: asked.places.clone(),
    })
}

/// The tables of a snapshot or a load.
struct Input<'a> {
    name: Name<'a>,
    snapshot: Option<&'a SnapshotRecord>,
    /// That of the edges, and that of the vertices.
    tables: [Table<'a>; 2],
}

struct Table<'a> {
    columns: Vec<&'a str>,
    files: Files<'a>,
}

/// Where a table's files are.
enum Files<'a> {
    /// The operator's, which may lie anywhere.
    At(Cow<'a, Places>),
    /// Those that a user's load has yet to read. All that a user loads lies in a root.
    InRoot,
    /// Those of a user's snapshot, which lie in a root until these paths are deleted.
    Named(Vec<&'a str>),
}

impl<'a> Input<'a> {
    fn of_snapshot(snapshot: &'a SnapshotRecord) -> Self {
        let name = Name { loader: snapshot.graph.user.as_deref(), text: snapshot.first_name() };
        let paths = snapshot.graph.source.as_ref().map(paths_named_in).unwrap_or_default();
        let [edges, vertices] = match (name.loader, &snapshot.origin.places) {
            (Some(_), _) => paths.map(Files::Named),
            (None, Some(places)) => Files::at(places),
            // An earlier release kept no places.
            (None, None) => paths.map(|paths| Files::At(Cow::Owned(Places::below(paths.into_iter())))),
        };
        let table = |fields, files| Table { columns: visible(fields).collect(), files };
        let tables = [table(&snapshot.shape.edge_fields, edges), table(&snapshot.shape.fields, vertices)];
        Self { name, snapshot: Some(snapshot), tables }
    }

    fn of_load(name: Name<'a>, columns: [Vec<&'a str>; 2], places: &'a ColumnPlaces) -> Self {
        let [edges, vertices] =
            if name.loader.is_some() { [Files::InRoot, Files::InRoot] } else { Files::at(places) };
        let [of_edges, of_vertices] = columns;
        let tables =
            [Table { columns: of_edges, files: edges }, Table { columns: of_vertices, files: vertices }];
        Self { name, snapshot: None, tables }
    }

    /// A generated graph has none.
    fn of_plan(name: Name<'a>, source: &'a phantom_ingest::Source, asked: &'a Asked) -> Option<Self> {
        let columns = [source.edge_fields(), source.fields()].map(|fields| visible(fields).collect());
        matches!(source, phantom_ingest::Source::Files(_))
            .then(|| Self::of_load(name, columns, &asked.places))
    }

    /// For each table of which the `rights` close a column: one such, and the table's files.
    fn closed_by(&self, rights: Rights) -> impl Iterator<Item = (&'a str, &Files<'a>)> {
        self.tables.iter().filter_map(move |table| {
            Some((*table.columns.iter().find(|column| !rights.is_open(column))?, &table.files))
        })
    }

    /// The same for a `grant`, if it applies to this. Nothing is closed to the loader.
    fn closed_to(&self, pattern: &Pattern, grant: &Grant) -> impl Iterator<Item = (&'a str, &Files<'a>)> {
        let Name { loader, text } = self.name;
        let applies = loader != Some(&grant.user)
            && (grant.granted_by.is_none() || grant.granted_by.as_deref() == loader)
            && self.snapshot.map_or_else(|| pattern.matches(text), |it| rights::matches(pattern, it));
        self.closed_by(if applies { Rights::excepting(grant) } else { Rights::ALL })
    }

    /// Fails if the `grant` closes a column that anyone could load from one of the `roots`. Of a user's paths, only those
    /// count for which `is_there` holds.
    fn check(
        &self,
        pattern: &Pattern,
        grant: &Grant,
        roots: &[String],
        is_there: impl Fn(&str) -> bool,
    ) -> Result<(), Public<'a>> {
        self.closed_to(pattern, grant).try_for_each(|(column, files)| {
            let place = match files {
                Files::At(places) => places.root_among(roots).map(|root| format!("the load root {root}")),
                Files::InRoot => Some("a load root".to_owned()),
                Files::Named(paths) => {
                    paths.iter().find(|path| is_there(path)).map(|path| format!("{path:.300} in a load root"))
                }
            };
            place.map_or(Ok(()), |place| Err(Public { name: self.name, column, place }))
        })
    }
}

impl<'a> Files<'a> {
    fn at(places: &'a ColumnPlaces) -> [Self; 2] {
        [&places.edges, &places.vertices].map(|places| Self::At(Cow::Borrowed(places)))
    }
}

/// A column that a grant would close, and that anyone can load.
struct Public<'a> {
    name: Name<'a>,
    column: &'a str,
    place: String,
}

impl Public<'_> {
    /// Only the operator and the giver are told whose grant it is.
    fn refusal(&self, grant: &Grant, asker: Option<&str>) -> Error {
        let Self { name: Name { loader, text }, column, place } = self;
        let grant = match asker.is_none() || asker == grant.granted_by.as_deref() {
            true => format!("the grant of {} to {}", grant.pattern, grant.user),
            false => "a grant of the operator's".to_owned(),
        };
        let of_loader = loader.map(|loader| format!(", which is {loader}'s")).unwrap_or_default();
        let remedy = match loader {
            None => "Move the files, and any hard link to them, out of the root and load them from there",
            Some(_) => {
                "Have the operator load the files from outside the roots, or delete them once they are loaded and give the \
                 grant only then"
            }
        };
        ErrorKind::Conflict.because(format!(
            "{grant} cannot close `{column:.200}` of snapshot {text}{of_loader}, since any user can load its files from \
             {place}; nothing was changed. {remedy}, or grant the column"
        ))
    }
}

/// The input of every snapshot and load.
fn inputs(view: View<'_>) -> impl Iterator<Item = Input<'_>> {
    let loaded = view.tables.snapshots.listed().map(Input::of_snapshot);
    let loading = view.loads.iter().filter_map(|it| Input::of_plan(it.full_name(), &it.source, &it.asked));
    let interrupted = interrupted::loads(view).filter_map(|record| {
        let ColumnsRead { of_edges, of_vertices, places } = record.reads.as_ref()?;
        let columns = [of_edges, of_vertices].map(|names| names.iter().map(String::as_str).collect());
        Some(Input::of_load(record.full_name(), columns, places))
    });
    loaded.chain(loading).chain(interrupted)
}

/// The pattern of a grant that closes something.
fn closing_pattern(grant: &Grant) -> Option<Pattern> {
    Pattern::new(&grant.pattern).ok().filter(|_| !grant.except.is_empty())
}

/// The paths from which users have loaded the columns that a `grant` would close.
pub fn paths_closed_by(view: View, grant: &Grant) -> BTreeSet<String> {
    let mut found = BTreeSet::new();
    let Some(pattern) = closing_pattern(grant) else { return found };
    for input in inputs(view) {
        for (_, files) in input.closed_to(&pattern, grant) {
            if let Files::Named(paths) = files {
                found.extend(paths.iter().map(|&path| path.to_owned()));
            }
        }
    }
    found
}

/// Refuses a grant that would close a column in one of the `roots`. Some of [`paths_closed_by`] may have been seen to be `gone`.
pub fn check_grant(view: View, grant: &Grant, roots: &[String], gone: &BTreeSet<String>) -> Result<()> {
    let Some(pattern) = closing_pattern(grant) else { return Ok(()) };
    let checked =
        inputs(view).try_for_each(|it| it.check(&pattern, grant, roots, |path| !gone.contains(path)));
    checked.map_err(|public| public.refusal(grant, grant.granted_by.as_deref()))
}

/// Refuses a load that reads a column from a root, if a grant closes that.
pub fn check_load(view: View, load: &LoadRequest, planned: &Planned) -> Result<()> {
    let Source::Files(files) = &load.source else { return Ok(()) };
    let loader = load.user.as_deref();
    let name = Name { loader, text: &load.name };
    let Some(input) = Input::of_plan(name, &planned.source, &planned.asked) else { return Ok(()) };
    let givers = BTreeSet::from([None, loader]);
    let grants = givers.into_iter().flat_map(|giver| view.tables.grants.given_by(giver));
    let grants = grants.map(|(pattern, record)| (pattern, &record.grant));
    grants.filter(|(_, grant)| !grant.except.is_empty()).try_for_each(|(pattern, grant)| {
        let checked = input.check(pattern, grant, &files.load_roots, |_| true);
        checked.map_err(|public| public.refusal(grant, loader))
    })
}

/// The source of a `load`, as it is to be surveyed.
pub fn source(view: View, load: &LoadRequest) -> Source {
    let mut source = load.source.clone();
    if let (Source::Files(files), Some(user)) = (&mut source, load.user.as_deref()) {
        for input in inputs(view).filter(|input| input.name.loader.is_none()) {
            let rights = rights::excepted(view, user, input.name);
            for (_, closed) in input.closed_by(rights) {
                if let Files::At(places) = closed {
                    files.closed.extend(places.0.iter().cloned());
                }
            }
        }
        files.keeps_links = matches!(
            snapshots::repeatable(view, &load.name, Some(user)),
            Some(Holder::Snapshot(snapshot)) if snapshot.graph.user.is_none()
        );
    }
    source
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
