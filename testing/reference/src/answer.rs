//! A job's right answer, and what it means for a result to equal it.

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use phantom_format::jobs::Id;
use serde::{Deserialize, Serialize};

use crate::graph::{Graph, Vertex};

/// The promised accuracy of ranks and scores.
const RELATIVE_ERROR: f64 = 1e-6;

/// What a row of a result holds beside its id.
#[derive(Clone, Debug, PartialEq)]
pub enum Cell {
    /// Nothing: the row only says that the vertex is a member.
    Member,
    /// A distance or a core number.
    Count(u64),
    /// The vertex that names a component or a community.
    Label(Id),
    /// A rank or a score.
    Real(f64),
}

/// An algorithm's output, by vertex.
#[derive(Serialize, Deserialize)]
pub(crate) enum Values {
    Members,
    Counts(Vec<u32>),
    Labels(Vec<Vertex>),
    /// Errors are relative to the value, or to `floor` where that is larger.
    Reals {
        values: Vec<f64>,
        floor: f64,
    },
}

/// The right answer to one job.
pub struct Answer<'g> {
    pub(crate) graph: &'g Graph,
    pub(crate) table: Table,
}

/// The rows of an answer, apart from their graph so that they can be archived.
#[derive(Serialize, Deserialize)]
pub(crate) struct Table {
    /// The name of the column beside `id`, if there is one.
    pub column: Option<String>,
    /// Which vertices have a row.
    pub present: Vec<bool>,
    pub values: Values,
}

impl Answer<'_> {
    /// Every row, by ascending id.
    pub fn rows(&self) -> impl Iterator<Item = (Id, Cell)> {
        let vertices = (0..self.table.present.len()).filter(|&vertex| self.table.present[vertex]);
        vertices.map(|vertex| (self.graph.ids()[vertex].clone(), self.cell(vertex)))
    }

    /// Checks that `rows`, in any order, are this answer: none missing, extra, repeated or wrong.
    pub fn check(&self, rows: impl IntoIterator<Item = (Id, Cell)>) -> Result<()> {
        let mut unseen = self.table.present.clone();
        // Looking up many ids before using any lets their cache misses overlap.
        for chunk in &rows.into_iter().chunks(1024) {
            let chunk = chunk.collect_vec();
            let vertices = chunk.iter().map(|(id, _)| self.graph.numbering.find(id)).collect_vec();
            for ((id, found), vertex) in chunk.into_iter().zip(vertices) {
                let vertex = vertex.with_context(|| format!("{id} is not a vertex"))?;
                ensure!(self.table.present[vertex], "vertex {id} should have no row");
                ensure!(std::mem::take(&mut unseen[vertex]), "vertex {id} has two rows");
                ensure!(
                    self.accepts(vertex, &found),
                    "vertex {id} has {found:?}, not {:?}",
                    self.cell(vertex)
                );
            }
        }
        if let Some(vertex) = unseen.iter().position(|&unseen| unseen) {
            let missing = unseen.iter().filter(|&&unseen| unseen).count();
            bail!("{missing} rows are missing, the first for vertex {}", self.graph.ids()[vertex]);
        }
        Ok(())
    }

    fn cell(&self, vertex: Vertex) -> Cell {
        match &self.table.values {
            Values::Members => Cell::Member,
            Values::Counts(counts) => Cell::Count(counts[vertex].into()),
            Values::Labels(labels) => Cell::Label(self.graph.ids()[labels[vertex]].clone()),
            Values::Reals { values, .. } => Cell::Real(values[vertex]),
        }
    }

    /// Whether a value is right: within the promised error for reals, and equal otherwise.
    fn accepts(&self, vertex: Vertex, found: &Cell) -> bool {
        match (&self.table.values, found) {
            (Values::Reals { values, floor }, Cell::Real(found)) => {
                (found - values[vertex]).abs() <= RELATIVE_ERROR * values[vertex].max(*floor)
            }
            _ => *found == self.cell(vertex),
        }
    }
}
