//! The planned input of a load, and the share of that plan which one node needs.
//!
//! Splits are numbered through both tables, those of the vertex table first. Each is read by one node.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_bsp::Error;
use phantom_format::columns::Field;
use phantom_tables::{
    Checks, Chunks, Excerpt, Extents, IdKind, Identity, Notes, Origin, Original, Plan, Stream,
};
use serde::{Deserialize, Serialize};

const UNNAMED_SPLIT: &str = "the input's split ";

/// The planned input of a load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// Tables that every node can read.
    Files(Plan),
    /// A synthetic graph, of which every node makes its share.
    Generated(#[serde(with = "as_spec")] Plan<phantom_generate::Split>),
    /// One node's [share](Self::share) of some tables.
    Share(Share),
}

/// The splits that one node reads, and what it must know of the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    plan: Plan,
    /// The numbers of the splits in `plan`, ascending.
    splits: Vec<usize>,
    /// How many splits the whole vertex table has.
    vertex_splits: usize,
    /// How many the whole edge table has.
    edge_splits: usize,
}

/// A generator's plan runs to megabytes, and goes to every node. Each can make it again from a few numbers.
mod as_spec {
    use phantom_generate::{Spec, Split};
    use phantom_tables::Plan;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    pub fn serialize<S: Serializer>(plan: &Plan<Split>, serializer: S) -> Result<S::Ok, S::Error> {
        plan.edges.first().expect("a generated graph has edges").spec().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Plan<Split>, D::Error> {
        Spec::deserialize(deserializer)?.plan().map_err(de::Error::custom)
    }
}

/// Evaluates `$body` with the plan of either kind of source.
macro_rules! with_plan {
    ($source:expr, $plan:ident => $body:expr) => {
        match $source {
            Source::Files($plan) | Source::Share(Share { plan: $plan, .. }) => $body,
            Source::Generated($plan) => $body,
        }
    };
}

impl Source {
    /// All that a node needs to read `splits`, which ascend. A whole plan for every node would grow with the files
    /// times the nodes.
    pub fn share(self: &Arc<Self>, splits: &[usize]) -> Arc<Self> {
        let Self::Files(whole) = &**self else { return self.clone() };
        let vertex_splits = whole.vertices.len();
        let edge_splits = whole.edges.len();
        let (of_vertices, of_edges) = splits.split_at(splits.partition_point(|&split| split < vertex_splits));
        let plan = Plan {
            vertices: of_vertices.iter().map(|&split| whole.vertices[split].clone()).collect(),
            edges: of_edges.iter().map(|&split| whole.edges[split - vertex_splits].clone()).collect(),
            fields: whole.fields.clone(),
            edge_fields: whole.edge_fields.clone(),
            warnings: Vec::new(),
            versions: Default::default(),
            checks: whole.checks.clone(),
            join: whole.join.clone(),
            places: None,
            ..*whole
        };
        let splits = splits.to_vec();
        Arc::new(Self::Share(Share { plan, splits, vertex_splits, edge_splits }))
    }

    /// The same input in splits whose bounds are [certain](Plan::uncut), unless they are so already.
    pub fn uncut(&self) -> Option<Self> {
        if let Self::Files(plan) = self { plan.uncut().map(Self::Files) } else { None }
    }

    /// By split of the vertex table, what tells it from any that would give other rows, if anything does.
    pub fn vertex_identities(&self) -> Vec<Option<Identity>> {
        match self {
            Self::Files(plan) | Self::Share(Share { plan, .. }) => plan.vertex_identities(),
            Self::Generated(plan) => plan.vertices.iter().map(|split| Some(Identity::of(split))).collect(),
        }
    }

    /// The origins of its edges. Their splits are numbered as here.
    pub fn origins(&self) -> Vec<Origin> {
        self.origins_like(&[])
    }

    /// The same, with those of some `earlier` origins that have not changed.
    pub fn origins_like(&self, earlier: &[(phantom_tables::Run, Identity)]) -> Vec<Origin> {
        let Self::Files(plan) = self else { return Vec::new() };
        let mut origins = plan.origins_like(earlier);
        for Origin { splits, .. } in &mut origins {
            *splits = plan.vertices.len() + splits.start..plan.vertices.len() + splits.end;
        }
        origins
    }

    /// How many splits both tables have.
    pub fn split_count(&self) -> usize {
        self.splits(Table::Both).len()
    }

    /// The numbers of the splits of edges.
    pub fn edge_splits(&self) -> std::ops::Range<usize> {
        self.splits(Table::Edges)
    }

    /// About how many rows one table has.
    pub(crate) fn rows_of(&self, table: Table) -> u64 {
        match table {
            Table::Vertices => with_plan!(self, plan => plan.vertex_rows),
            Table::Edges => with_plan!(self, plan => plan.edge_rows),
            Table::Both => self.rows(),
        }
    }

    /// About how many rows both tables have.
    pub fn rows(&self) -> u64 {
        with_plan!(self, plan => plan.edge_rows + plan.vertex_rows)
    }

    /// About how many bytes both tables have, at 16 for an edge and 8 for each of its columns.
    pub fn bytes(&self) -> u64 {
        self.bytes_without(0)
    }

    /// The same without so many `rows` of edges.
    pub fn bytes_without(&self, rows: u64) -> u64 {
        let row_bytes = 16 + 8 * self.edge_fields().iter().filter(|field| field.is_visible()).count() as u64;
        with_plan!(self, plan => plan.edge_rows.saturating_sub(rows).saturating_mul(row_bytes).saturating_add(plan.property_bytes))
    }

    /// The vertices' properties.
    pub fn fields(&self) -> &[Field] {
        with_plan!(self, plan => &plan.fields)
    }

    /// The edge columns that are kept.
    pub fn edge_fields(&self) -> &[Field] {
        with_plan!(self, plan => &plan.edge_fields)
    }

    /// What its user should know of how it is read.
    pub fn warnings(&self) -> &[String] {
        with_plan!(self, plan => &plan.warnings)
    }

    /// Whether a table has a column `id`, `src` or `dst` beside the one that jobs know by that `name`.
    pub fn has_another(&self, name: &str) -> bool {
        let start = phantom_tables::left_out_for_ids(name);
        self.warnings().iter().any(|warning| warning.starts_with(&start))
    }

    /// What must hold once all ids have been read.
    pub(crate) fn checks(&self) -> &Checks {
        with_plan!(self, plan => &plan.checks)
    }

    /// How several vertex tables make one.
    pub(crate) fn join(&self) -> &phantom_tables::Join {
        with_plan!(self, plan => &plan.join)
    }

    /// Which of those one of this node's splits is of.
    pub(crate) fn table_of(&self, split: usize) -> usize {
        let (Self::Files(plan) | Self::Share(Share { plan, .. })) = self else { return 0 };
        plan.vertices[self.index_in_plan(split)].table_number()
    }

    /// Whether ids are strings.
    pub fn has_text_ids(&self) -> bool {
        with_plan!(self, plan => plan.ids == IdKind::Text)
    }

    /// The numbers of a table's splits. Those of the vertex table come first.
    pub(crate) fn splits(&self, table: Table) -> std::ops::Range<usize> {
        let (vertices, edges) = match self {
            Self::Share(share) => (share.vertex_splits, share.edge_splits),
            _ => with_plan!(self, plan => (plan.vertices.len(), plan.edges.len())),
        };
        match table {
            Table::Vertices => 0..vertices,
            Table::Edges => vertices..vertices + edges,
            Table::Both => 0..vertices + edges,
        }
    }

    /// Opens one of this node's splits.
    pub(crate) fn read(&self, split: usize, columns: Columns, allowance: usize, notes: &Notes) -> Chunks {
        const IN_PLAN: &str = "the split is in the plan";
        let index = self.index_in_plan(split);
        let properties = match columns {
            Columns::Ids => &[],
            Columns::With(properties) => properties,
        };
        match self {
            Self::Files(plan) | Self::Share(Share { plan, .. }) => {
                nth(plan, index).expect(IN_PLAN).with_properties(properties).read_noting(allowance, notes)
            }
            Self::Generated(plan) => nth(plan, index).expect(IN_PLAN).read_with_properties(properties),
        }
    }

    /// Opens the columns of one of this node's splits that need not be decoded.
    pub(crate) fn excerpts(&self, split: usize, allowance: usize, notes: &Notes) -> Stream<Excerpt> {
        let (Self::Files(plan) | Self::Share(Share { plan, .. })) = self else {
            return Box::new(std::iter::empty());
        };
        plan.vertices[self.index_in_plan(split)].excerpts(allowance, notes)
    }

    /// The files on disks that some of this node's `splits` are in, unless the graph is generated.
    pub(crate) fn originals(&self, splits: &[usize]) -> Option<BTreeSet<Original>> {
        let (Self::Files(plan) | Self::Share(Share { plan, .. })) = self else { return None };
        Some(
            splits
                .iter()
                .filter_map(|&split| nth(plan, self.index_in_plan(split)))
                .flat_map(phantom_tables::Split::originals)
                .collect(),
        )
    }

    /// Those of one of this node's splits, if it is the first of its file.
    pub(crate) fn originals_begun_by(&self, split: usize) -> Vec<Original> {
        let (Self::Files(plan) | Self::Share(Share { plan, .. })) = self else { return Vec::new() };
        let first = nth(plan, self.index_in_plan(split)).filter(|split| split.is_first());
        first.into_iter().flat_map(phantom_tables::Split::originals).collect()
    }

    /// The path of the file that one of this node's splits is in, unless the graph is generated.
    pub(crate) fn path(&self, split: usize) -> Option<&str> {
        let (Self::Files(plan) | Self::Share(Share { plan, .. })) = self else { return None };
        Some(nth(plan, self.index_in_plan(split))?.path())
    }

    /// What its `notes` say of the rows that this node has read in the file of one of its splits.
    pub(crate) fn extents(&self, split: usize, notes: &Notes) -> Extents {
        let (Self::Files(plan) | Self::Share(Share { plan, .. })) = self else { return Extents::default() };
        nth(plan, self.index_in_plan(split)).map(|split| notes.extents_of(split)).unwrap_or_default()
    }

    /// Where one of this node's splits is among those of the plan that it has.
    fn index_in_plan(&self, split: usize) -> usize {
        if let Self::Share(share) = self { share.splits.partition_point(|&own| own < split) } else { split }
    }

    /// A node's `message`, with the file in place of a split that it could [describe](Self::describe) only by number.
    pub fn name_file_in(&self, message: &str) -> String {
        let named = || {
            let (split, rest) = message.strip_prefix(UNNAMED_SPLIT)?.split_once(':')?;
            Some(format!("{}:{rest}", self.describe(split.parse().ok()?)))
        };
        named().unwrap_or_else(|| message.to_owned())
    }

    /// Where a split is, to begin a message. The node that finds an id repeated may know nothing of the file that it came from.
    pub(crate) fn describe(&self, split: usize) -> String {
        match self {
            Self::Share(share) if share.splits.binary_search(&split).is_err() => {
                format!("{UNNAMED_SPLIT}{split}")
            }
            Self::Files(plan) | Self::Share(Share { plan, .. }) => {
                nth(plan, self.index_in_plan(split)).map_or_else(String::new, ToString::to_string)
            }
            Self::Generated(_) => "the generator".into(),
        }
    }

    /// The error for a split that gave something other than its plan, or an earlier reading, promised.
    pub(crate) fn changed(&self, split: usize) -> Error {
        Error::Input(format!("{} changed while it was being loaded; load it again", self.describe(split)))
    }
}

fn nth<S>(plan: &Plan<S>, split: usize) -> Option<&S> {
    plan.vertices.get(split).or_else(|| plan.edges.get(split - plan.vertices.len()))
}

/// Which of the input's tables to read.
#[derive(Clone, Copy)]
pub enum Table {
    Vertices,
    Edges,
    Both,
}

/// Which of a table's columns to read.
#[derive(Clone, Copy)]
pub enum Columns<'a> {
    Ids,
    /// The ids, and the properties with these numbers.
    With(&'a [usize]),
}
