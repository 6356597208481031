//! The values of a job's edges, as the engine is given them and as a program is shown one.

use std::sync::Arc;

use phantom_layout::{Beside, EdgeOrder, EdgeValues};

use crate::error::Error;

/// An edge that has a passing row.
#[derive(Clone, Copy)]
pub struct Edge<'a> {
    pub(crate) values: &'a EdgeValues,
    pub(crate) number: u32,
}

impl Edge<'_> {
    /// Its weight, if the job has asked for weights.
    #[inline]
    pub fn weight(self) -> f64 {
        self.values.weight(self.number)
    }

    /// Shows `look` its distinct times in ascending order, if the job has asked for times.
    #[inline]
    pub fn with_times<R>(self, look: impl FnOnce(&[i64]) -> R) -> R {
        self.values.with_times(self.number, look)
    }
}

/// One job's values for the edges that touch this node.
#[derive(Clone)]
pub struct EdgeInput {
    /// By the edges' numbers.
    pub values: Arc<EdgeValues>,
    /// Which edge has which number.
    pub order: Arc<EdgeOrder>,
    /// Makes or finds the [numbers beside the lists](phantom_layout::Layout::edge_numbers), which not every program needs.
    pub numbers: Arc<dyn Fn() -> Arc<Beside<u32>> + Send + Sync>,
}

/// The failure of a program that reads edges of which its algorithm has wanted nothing.
pub(crate) fn not_asked_for() -> Error {
    Error::Failed("the algorithm reads values of the edges, and has asked for none".into())
}
