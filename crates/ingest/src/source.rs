//! The input of a load, and one node's share of it as a stream of chunks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_format::columns::Field;
use phantom_io::tables::{Chunk, Chunks, IdKind, Plan};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::loader::Loader;

/// The planned input of a load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// Tables that every node can read.
    Files(Plan),
    /// A synthetic graph, of which every node makes its share.
    Generated(#[serde(with = "as_spec")] Plan<phantom_io::generate::Split>),
    /// One node's [share](Self::share) of some tables.
    Share(Share),
}

/// The splits that one node reads, and what it must know of the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    plan: Plan,
    nodes: usize,
    /// How many splits the whole vertex table has, and the whole edge table.
    splits: (usize, usize),
    /// The vertex table's files, each with its first split. An id's owner names the one that repeats it.
    vertex_files: Vec<(usize, String)>,
}

/// A generator's plan runs to megabytes, and goes to every node. Each can make it again from a few numbers.
mod as_spec {
    use phantom_io::generate::{Spec, Split};
    use phantom_io::tables::Plan;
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
    /// All that one node needs. A whole plan for every node would grow with the files times the nodes.
    pub fn share(self: &Arc<Self>, rank: usize, nodes: usize) -> Arc<Self> {
        let Self::Files(whole) = &**self else { return self.clone() };
        let splits = (whole.vertices.len(), whole.edges.len());
        let own = |table: &[_], first: usize| {
            let skipped = (rank + nodes - first % nodes) % nodes;
            table.iter().skip(skipped).step_by(nodes).cloned().collect()
        };
        let plan = Plan {
            vertices: own(&whole.vertices, 0),
            edges: own(&whole.edges, splits.0),
            fields: whole.fields.clone(),
            warnings: Vec::new(),
            ..*whole
        };
        let mut vertex_files: Vec<_> = whole.vertices.iter().enumerate().collect();
        vertex_files.dedup_by_key(|(_, split)| split.file());
        let vertex_files =
            vertex_files.into_iter().map(|(first, split)| (first, split.to_string())).collect();
        Arc::new(Self::Share(Share { plan, nodes, splits, vertex_files }))
    }

    /// About how many rows both tables have.
    pub fn rows(&self) -> u64 {
        with_plan!(self, plan => plan.edge_rows + plan.vertex_rows)
    }

    /// About how many bytes both tables have, at 16 for an edge.
    pub fn bytes(&self) -> u64 {
        with_plan!(self, plan => plan.edge_rows.saturating_mul(16).saturating_add(plan.property_bytes))
    }

    /// The vertices' properties.
    pub fn fields(&self) -> &[Field] {
        with_plan!(self, plan => &plan.fields)
    }

    /// What its user should know of how it is read.
    pub fn warnings(&self) -> &[String] {
        with_plan!(self, plan => &plan.warnings)
    }

    /// Whether ids are strings.
    pub fn has_text_ids(&self) -> bool {
        with_plan!(self, plan => plan.ids == IdKind::Text)
    }

    /// The numbers of a table's splits. Those of the vertex table come first.
    fn splits(&self, table: Table) -> std::ops::Range<usize> {
        let (vertices, edges) = match self {
            Self::Share(share) => share.splits,
            _ => with_plan!(self, plan => (plan.vertices.len(), plan.edges.len())),
        };
        match table {
            Table::Vertices => 0..vertices,
            Table::Edges => vertices..vertices + edges,
            Table::Both => 0..vertices + edges,
        }
    }

    fn read(&self, split: usize) -> Chunks {
        with_plan!(self, plan => nth(plan, self.position(split)).expect("the split is in the plan").read())
    }

    /// Where one of this node's splits is in the plan that it has.
    fn position(&self, split: usize) -> usize {
        if let Self::Share(share) = self { split / share.nodes } else { split }
    }

    /// Where a split is, for a message.
    pub(crate) fn describe(&self, split: usize) -> String {
        match self {
            Self::Share(Share { splits, vertex_files, .. }) if split < splits.0 => {
                vertex_files[vertex_files.partition_point(|&(first, _)| first <= split) - 1].1.clone()
            }
            Self::Files(plan) | Self::Share(Share { plan, .. }) => {
                nth(plan, self.position(split)).map_or_else(String::new, ToString::to_string)
            }
            Self::Generated(_) => "the generator".into(),
        }
    }

    /// A split gave something other than its plan, or an earlier reading, promised.
    pub(crate) fn changed(&self, split: usize) -> Error {
        Error::Input(format!("{} changed while it was being loaded; load it again", self.describe(split)))
    }
}

fn nth<S>(plan: &Plan<S>, split: usize) -> Option<&S> {
    plan.vertices.get(split).or_else(|| plan.edges.get(split - plan.vertices.len()))
}

#[derive(Clone, Copy)]
pub enum Table {
    Vertices,
    Edges,
    Both,
}

/// Which chunk of which split.
#[derive(Clone, Copy)]
pub struct Place {
    pub split: usize,
    chunk: u32,
}

impl Place {
    /// The name of the chunk's list in a stash.
    pub fn name(self) -> u64 {
        (self.split as u64) << 32 | u64::from(self.chunk)
    }
}

/// This node's splits of a table. Any thread continues any split, and no more are open than there are threads.
pub struct Feed<'a> {
    source: &'a Source,
    splits: Vec<usize>,
    opened: AtomicUsize,
    /// Open splits that no thread is reading at the moment, each with the place of its next chunk.
    idle: Mutex<Vec<(Place, Chunks)>>,
}

impl<'a> Feed<'a> {
    pub fn new(loader: &'a Loader, table: Table) -> Self {
        let splits =
            loader.source.splits(table).filter(|split| split % loader.nodes == loader.rank).collect();
        Self { source: &loader.source, splits, opened: AtomicUsize::new(0), idle: Mutex::default() }
    }

    /// Another chunk, unless other threads are reading all that is left.
    pub fn next(&self) -> Result<Option<(Place, Chunk)>> {
        loop {
            let idle = self.idle.lock().pop();
            let Some((place, mut chunks)) = idle.or_else(|| self.open()) else { return Ok(None) };
            if let Some(chunk) = chunks.next().transpose()? {
                self.idle.lock().push((Place { chunk: place.chunk + 1, ..place }, chunks));
                return Ok(Some((place, chunk)));
            }
        }
    }

    /// About how much has been read, from 0 to 1.
    pub fn progress(&self) -> f64 {
        (self.opened.load(Relaxed) as f64 / (self.splits.len() + 1) as f64).min(1.0)
    }

    fn open(&self) -> Option<(Place, Chunks)> {
        let &split = self.splits.get(self.opened.fetch_add(1, Relaxed))?;
        Some((Place { split, chunk: 0 }, self.source.read(split)))
    }
}
