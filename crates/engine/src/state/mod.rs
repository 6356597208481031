//! The containers in which a program keeps what it knows. Checkpoints hold all of them, and each is on its program's
//! meter for as long as it lives.

mod aggregator;
mod field;
mod levels;
mod mailbox;
mod set;
pub(crate) mod table;

pub use self::aggregator::Aggregator;
pub use self::field::Field;
pub use self::levels::Levels;
pub use self::mailbox::Mailbox;
pub use self::set::{VertexSet, Vertices};
pub use self::table::{Row, Table};
