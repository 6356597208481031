//! Synthetic graphs, and a night of jobs to run on them.
//!
//! Edge number `i` and vertex number `v` are pure functions of the [`Spec`]. So any process can make any
//! part of a graph, the graph is the same at any node count, and a night's sources can be chosen from a
//! graph of a billion edges without making it.
//!
//! Benchmarks compare commits on these graphs and nights, so they are frozen: a test pins their checksums.
//!
//! `graph` maps a row's number to its edge, with the larger models in `payments`, `spatial`, `chains`, `rough`
//! and `lift`, and `properties` does the same for a vertex. `night` writes the jobs, and `files` writes everything to a
//! folder, plain or as a `variant`. All draw from `random`. `quotient` has the small graph that a lifted one's answers follow from.

mod amounts;
mod analysts;
mod chains;
mod files;
mod fraud;
mod graph;
mod lift;
mod night;
mod night_files;
mod payments;
mod properties;
mod quotient;
mod random;
mod rough;
mod spatial;
mod variant;
mod wide;

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use phantom_format::jobs::Job;
use serde::{Deserialize, Serialize};

use phantom_tables::{CHUNK_BYTES, CHUNK_ROWS, Chunk, Chunks, Error, IdKind, Ids, Plan};

use graph::Graph;
pub use night::Night;
pub use quotient::{Lift, Place};
pub use variant::Variant;

/// How edges are drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Model {
    /// Graph500's R-MAT (.57, .19, .19), with 16 edges a vertex and permuted ids.
    Rmat,
    /// Chung and Lu's power law, with 20 edges a vertex. Busy senders are busy receivers.
    ChungLu,
    /// People and merchants in towns, with planted fraud rings, 20 edges a vertex and sparse 63-bit ids.
    Payments,
    /// Vertices on a plane that pay near neighbours and, mostly, hubs whose area grows with their size. It has
    /// no blocks, and 20 edges a vertex.
    Geometric,
    /// A hyperbolic random graph with exponent 2.4 and 20 edges a vertex. It has hubs, and no blocks.
    Hyperbolic,
    /// Chains of 4,096 vertices with a few links between them, and 8 edges a vertex.
    Chains,
    /// The payments model with payment processors, dead ends, long chains and islands, and 16 edges a vertex. Its
    /// nights have sources in all of those, more filters that remove the hubs, and more betweenness.
    Rough,
    /// A random lift of a smaller rough graph, with that graph's nights. Their answers can be [checked](Lift) at any size.
    Lifted,
}

impl Model {
    /// Every model.
    pub const ALL: [Self; 8] = [
        Self::Rmat,
        Self::ChungLu,
        Self::Payments,
        Self::Geometric,
        Self::Hyperbolic,
        Self::Chains,
        Self::Rough,
        Self::Lifted,
    ];
}

impl fmt::Display for Model {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Rmat => "rmat",
            Self::ChungLu => "chung-lu",
            Self::Payments => "payments",
            Self::Geometric => "geometric",
            Self::Hyperbolic => "hyperbolic",
            Self::Chains => "chains",
            Self::Rough => "rough",
            Self::Lifted => "lifted",
        })
    }
}

impl FromStr for Model {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = Self::ALL.into_iter().find(|model| model.to_string() == name);
        known.ok_or_else(|| {
            format!(
                "unknown model {name:?}; choose rmat, chung-lu, payments, geometric, hyperbolic, chains, rough or lifted"
            )
        })
    }
}

/// Everything that decides a graph.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spec {
    /// How edges are drawn.
    pub model: Model,
    /// Rows of the edge table. A few are repeats or self-loops, which a load drops.
    pub edges: u64,
    /// Incompressible bytes in each vertex's `padding` column, which is left out if there are none.
    pub pad_bytes: u32,
    /// Another seed gives another graph and another night.
    pub seed: u64,
    /// Rows of the vertex table, if not the model's usual share. R-MAT takes the nearest power of two, and
    /// no graph has fewer than 256.
    pub vertices: Option<u64>,
    /// Chung-Lu's degree exponent, if not 2.2.
    pub exponent: Option<f64>,
    /// Whether the edges of its [plan](Self::plan) have an `amount` and a time `ts`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub amounts: bool,
}

impl Spec {
    /// The usual graph of this model and size, without padding.
    pub fn new(model: Model, edges: u64) -> Self {
        Self { model, edges, pad_bytes: 0, seed: 0, vertices: None, exponent: None, amounts: false }
    }

    /// The graph's schema and splits, as if it were in files.
    pub fn plan(&self) -> Result<Plan<Split>, Error> {
        self.check()?;
        let vertices = Graph::new(self).vertices;
        Ok(Plan {
            ids: IdKind::Int,
            fields: properties::fields(self),
            edge_fields: if self.amounts { amounts::payment_fields() } else { Vec::new() },
            edges: self.splits(Table::Edges, self.edges),
            vertices: self.splits(Table::Vertices, vertices),
            edge_rows: self.edges,
            vertex_rows: vertices,
            property_bytes: vertices * self.row_bytes(Table::Vertices),
            checks: Default::default(),
            contents: None,
            places: None,
            warnings: Vec::new(),
            versions: Default::default(),
            join: Default::default(),
        })
    }

    /// A batch of 200 jobs for this graph. Every source exists and passes its job's filter.
    pub fn night(&self, night: Night) -> Result<Vec<Job>, Error> {
        self.check()?;
        Ok(night::jobs(&Graph::new(&Self { pad_bytes: 0, ..self.clone() }), night))
    }

    fn check(&self) -> Result<(), Error> {
        const MOST_ROWS: u64 = 1 << 40;
        let refuse = |reason: String| Err(Error::Options(reason));
        if !(1..=MOST_ROWS).contains(&self.edges) {
            return refuse(format!("--edges must be from 1 to {MOST_ROWS}"));
        }
        if self.vertices.is_some_and(|vertices| !(1..=MOST_ROWS).contains(&vertices)) {
            return refuse(format!("--vertex-count must be from 1 to {MOST_ROWS}"));
        }
        if self.pad_bytes as usize > CHUNK_BYTES {
            return refuse(format!("--pad-bytes must be at most {CHUNK_BYTES}"));
        }
        if self.exponent.is_some() && self.model != Model::ChungLu {
            return refuse("--exponent is only for --model chung-lu".to_owned());
        }
        if self.exponent.is_some_and(|exponent| !(2.01..=10.0).contains(&exponent)) {
            return refuse("--exponent must be from 2.01 to 10".to_owned());
        }
        Ok(())
    }

    /// Cuts a table into enough splits to keep a thousand nodes evenly busy, and few enough that a plan stays small.
    fn splits(&self, table: Table, rows: u64) -> Vec<Split> {
        // Each split of the vertex table is stored as an object of its own.
        let most_splits = if table == Table::Vertices { 1 << 12 } else { 1 << 14 };
        let step = (4 * self.chunk_rows(table)).max(rows.div_ceil(most_splits));
        let split = |start| Split { spec: self.clone(), table, rows: start..rows.min(start + step) };
        (0..rows).step_by(step as usize).map(split).collect()
    }

    fn chunk_rows(&self, table: Table) -> u64 {
        (CHUNK_BYTES as u64 / self.row_bytes(table)).clamp(1, CHUNK_ROWS as u64)
    }

    fn row_bytes(&self, table: Table) -> u64 {
        match table {
            Table::Edges => 16,
            Table::Vertices => 48 + u64::from(self.pad_bytes),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Table {
    Edges,
    Vertices,
}

/// Some consecutive rows of a graph's edge or vertex table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Split {
    spec: Spec,
    table: Table,
    rows: Range<u64>,
}

impl Split {
    /// The graph that it is part of.
    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// Streams the rows. It never fails.
    pub fn read(&self) -> Chunks {
        self.stream(None)
    }

    /// As [`read`](Self::read), but the rows of the vertex table have only the properties with these numbers.
    pub fn read_with_properties(&self, numbers: &[usize]) -> Chunks {
        self.stream(Some(numbers.to_vec()))
    }

    fn stream(&self, numbers: Option<Vec<usize>>) -> Chunks {
        let graph = Graph::new(&self.spec);
        let table = self.table;
        let end = self.rows.end;
        let step = self.spec.chunk_rows(table);
        Box::new(self.rows.clone().step_by(step as usize).map(move |start| {
            let rows = start..end.min(start + step);
            Ok(match table {
                Table::Edges => graph.edge_chunk(rows),
                Table::Vertices => Chunk::Vertices {
                    ids: Ids::Int(rows.clone().map(|vertex| graph.id(vertex)).collect()),
                    columns: match numbers.as_deref() {
                        None => properties::columns(&graph, rows),
                        Some([]) => Vec::new(),
                        Some(numbers) => {
                            let all = properties::columns(&graph, rows);
                            numbers.iter().map(|&number| all[number].clone()).collect()
                        }
                    },
                },
            })
        }))
    }
}

impl fmt::Display for Split {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the generated {} graph", self.spec.model)
    }
}
