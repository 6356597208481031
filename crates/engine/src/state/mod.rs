//! The containers in which a program keeps what it knows. Checkpoints hold all of them, and each is on its task's
//! meter for as long as it lives.

mod aggregator;
mod field;
mod levels;
mod set;
mod stack;
pub(crate) mod table;

pub use self::aggregator::Aggregator;
pub use self::field::{Field, Value};
pub use self::levels::Levels;
pub use self::set::{VertexSet, Vertices};
pub use self::stack::Stack;
pub use self::table::{Counters, Items, List, Row, Table};
