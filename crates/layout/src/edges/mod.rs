//! Values for a layout's edges, which only passes that name an edge column make.
//!
//! An [`EdgeOrder`] numbers the edges that touch a node as their rows are stored. So what `fold` makes of some rows goes into
//! consecutive places of a job's [`EdgeValues`]. A kernel finds those from a list's positions, through the `numbers` that lie
//! [`Beside`] the lists and serve all jobs.

mod exact_sum;
mod fold;
mod numbers;
mod order;
#[cfg(test)]
mod tests;
mod values;

pub use self::fold::{Folded, extract_bits};
pub use self::numbers::Beside;
pub use self::order::{BlockEdge, EdgeOrder};
pub use self::values::{EdgeValues, Filling};
