//! Turns what a client asked to load into splits that nodes can read. Only footers and headers are read here.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_api::{self as api, Files, Generated};
use phantom_generate::Spec;
use phantom_ingest::{Identity, Source};
use phantom_tables::{Input, Notation, Origin, Places, READERS_VERSION, SpecTable, TextOptions};

use crate::fingerprint::Fingerprint;
use crate::origin::Asked;
use crate::tables::Ticket;
use crate::tables::records::LoadRecord;

/// The names of a snapshot's properties are in the catalogue and in every list of snapshots, so they are bounded.
const MOST_NAME_BYTES: usize = 1 << 20;

/// A request for a load, with the fingerprint that tells it from another under the same key.
#[derive(Clone)]
pub struct Request {
    pub load: api::LoadRequest,
    pub fingerprint: Fingerprint,
    pub ticket: Option<Ticket>,
    /// Whether the leader asks, in the place of a client that is gone.
    pub is_resumed: bool,
}

impl Request {
    pub fn new(load: api::LoadRequest) -> Self {
        Self { fingerprint: Fingerprint::of(&load), load, ticket: None, is_resumed: false }
    }
}

/// The input of a load, ready to be read.
#[derive(Clone)]
pub struct Planned {
    pub source: Arc<Source>,
    /// Two plans with the same fingerprint and matching proofs read the same rows.
    pub fingerprint: Fingerprint,
    /// The hash of the whole plan, which earlier releases stored. It matches if theirs was the same in every detail.
    pub former_fingerprint: Fingerprint,
    pub asked: Asked,
    /// By split of the vertex table.
    pub identities: Arc<[Option<Identity>]>,
    pub origins: Arc<[Origin]>,
}

impl Planned {
    /// The next leader may be on another machine, or of another release, and must know the input again.
    fn new(source: Source, missing_header: Option<&str>, text: &TextOptions, asked: Asked) -> Self {
        let (fingerprint, former_fingerprint) = match &source {
            Source::Files(plan) => (
                // Without options it is what releases stored that had none.
                match *text == TextOptions::default() {
                    true => Fingerprint::of(&(plan.identity(), missing_header)),
                    false => Fingerprint::of(&(plan.identity(), missing_header, text)),
                }
                .read_by(READERS_VERSION),
                Fingerprint::of(&Source::Files(plan.without_stamps())),
            ),
            other => (Fingerprint::of(other), Fingerprint::of(other)),
        };
        let identities = source.vertex_identities().into();
        let origins = source.origins().into();
        let proof = if let Source::Files(plan) = &source { Some(plan.proof(None)) } else { None };
        let asked = Asked { proof, ..asked };
        Self { source: Arc::new(source), fingerprint, former_fingerprint, asked, identities, origins }
    }

    /// The same, with origins that keep the bounds of these `earlier` ones. It takes time in proportion to the files.
    pub fn keeping(self, earlier: &[(phantom_tables::Run, Identity)]) -> Self {
        Self { origins: self.source.origins_like(earlier).into(), ..self }
    }
}

/// Surveys any files in this process.
#[cfg(test)]
pub fn plan(source: api::Source) -> Result<Planned, String> {
    plan_by(source, Input::plan)
}

/// If the source is files, it is `survey` that reads them.
pub fn plan_by(
    source: api::Source,
    survey: impl FnOnce(&Input) -> Result<phantom_tables::Plan, phantom_tables::Error>,
) -> Result<Planned, String> {
    let mut asked = Asked::new(&source);
    let mut missing_header = None;
    let mut text = TextOptions::default();
    let source = match source {
        api::Source::Files(files) => {
            missing_header = files.missing_header.clone();
            let input = input(files)?;
            text = input.text.clone();
            let mut plan = survey(&input).map_err(|error| error.to_string())?;
            // No node needs them.
            asked.places = plan.places.take().unwrap_or_default();
            asked.note_versions(&plan.versions);
            Source::Files(plan)
        }
        api::Source::Generated(generated) => {
            spec(generated)?.plan().map(Source::Generated).map_err(|error| error.to_string())?
        }
    };
    let visible = source.fields().iter().chain(source.edge_fields()).filter(|field| field.is_visible());
    let name_bytes: usize = visible.map(|field| field.name.len()).sum();
    if name_bytes > MOST_NAME_BYTES {
        return Err(format!(
            "the names of the vertices' columns and the edges' take {name_bytes} bytes, and may take {MOST_NAME_BYTES}"
        ));
    }
    Ok(Planned::new(source, missing_header.as_deref(), &text, asked))
}

/// The generator that a client asked for.
pub fn spec(
    Generated { model, edges, pad_bytes, seed, vertices, exponent, amounts }: Generated,
) -> Result<Spec, String> {
    Ok(Spec { model: model.parse()?, edges, pad_bytes, seed, vertices, exponent, amounts })
}

/// The versions of its tables at which an earlier leader began a load.
pub struct Pinned {
    pub versions: BTreeMap<String, i64>,
    user: Option<String>,
    input: Fingerprint,
}

impl Pinned {
    pub fn of(load: &LoadRecord) -> Option<Self> {
        let versions = load.versions.clone();
        (!versions.is_empty()).then(|| Self { versions, user: load.user.clone(), input: load.input.clone() })
    }

    /// Whether a plan with those versions is the load's. It is not if the paths now lead to other files.
    pub fn confirms(&self, planned: &Planned) -> bool {
        planned.fingerprint.loaded_by(self.user.as_deref()) == self.input
    }
}

/// The tables that a client asked for.
pub fn input(files: Files) -> Result<Input, String> {
    let Files {
        edges,
        vertices,
        edge_tables,
        vertex_tables,
        src_column: src,
        dst_column: dst,
        id_column: id,
        edge_where,
        edge_columns,
        undirected,
        string_ids,
        types,
        missing_header,
        header,
        delimiter,
        comment,
        quote,
        escape,
        null: nulls,
        decimal_comma,
        date_order,
        allow_empty,
        allow_unmatched,
        allow_unmarked,
        roots,
        load_roots,
        closed,
        keeps_links,
    } = files;
    let notation = Notation { decimal_comma, date_order: date_order.map(|order| order.parse()).transpose()? };
    let edge_tables = edge_tables.into_iter().map(|table| SpecTable {
        paths: table.path,
        ids: vec![(table.src, table.src_prefix), (table.dst, table.dst_prefix)],
        edge_type: table.edge_type,
        filter: table.filter,
        ..SpecTable::default()
    });
    let vertex_tables = vertex_tables.into_iter().map(|table| SpecTable {
        paths: table.path,
        ids: vec![(table.id, table.prefix)],
        ..SpecTable::default()
    });
    let mut input = Input {
        spec: edge_tables.chain(vertex_tables).collect(),
        edges,
        vertices,
        src,
        dst,
        id,
        edge_filter: edge_where,
        edge_columns,
        undirected,
        string_ids,
        types: BTreeMap::new(),
        decimals: BTreeMap::new(),
        missing_header: missing_header.map(|choice| choice.parse()).transpose()?,
        text: TextOptions { header, delimiter, comment, quote, escape, nulls, notation },
        allow_empty,
        allow_unmatched,
        allow_unmarked,
        // Only the operator's load has no roots.
        wants_places: roots.is_none(),
        roots,
        load_roots,
        closed: Places(closed.into_iter().collect()),
        keeps_links,
        wants_contents: false,
        pinned: BTreeMap::new(),
    };
    types.into_iter().try_for_each(|(column, name)| input.choose_type(column, &name))?;
    Ok(input)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_fingerprint_of_files_is_of_what_is_read_and_keeps_its_form() {
        let file = tempfile::Builder::new().suffix(".csv").tempfile().unwrap();
        std::fs::write(file.path(), "src,dst\n1,2\n").unwrap();
        let path = file.path().display().to_string();
        let files = Files { edges: vec![path.clone()], ..Files::default() };
        let asked = Asked::new(&api::Source::Files(files.clone()));
        let mut plan = input(files).unwrap().plan().unwrap();
        let identity = json!(plan.identity());
        let version = &identity[0][0][0][2];
        let table = json!([[["src", "integer"], ["dst", "integer"]], null, []]);
        assert_eq!(identity, json!([[[[path, 12, version]], [["src", "dst"]], table], [[], [], null]]));

        let plain = TextOptions::default();
        let before = Planned::new(Source::Files(plan.clone()), None, &plain, asked.clone());
        let told = TextOptions { nulls: vec!["2".into()], ..TextOptions::default() };
        assert_ne!(
            Planned::new(Source::Files(plan.clone()), None, &told, asked.clone()).fingerprint,
            before.fingerprint
        );
        plan.warnings.push("a new warning".into());
        plan.edge_rows += 1;
        assert_eq!(Planned::new(Source::Files(plan), None, &plain, asked).fingerprint, before.fingerprint);
    }
}
