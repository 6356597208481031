//! The coordinators' durable state and their leadership.
//!
//! The catalogue is a map from names to bytes that only the [`Leader`] changes. It rests on one
//! compare-and-swap register in a [`Store`], the *head*, which names the leader and the extent of a log
//! of changes. Taking over, a heartbeat and a commit are all swaps of the head, so a deposed leader
//! cannot write however long it was paused. Clocks decide only when a standby tries to take over.
//!
//! - `campaign` is the election, and `leader` batches the winner's writes.
//! - `log` turns writes into swaps, from the encodings in `head` and `change`, and `room` keeps the store from filling.
//! - `store` has the three places where the head and the log can be: etcd, a local folder, and memory.
//! - `backup` is the whole catalogue as one file, and `tail` is its latest writes, for others to keep.
//!
//! This crate does not know what the names and bytes mean.

mod backup;
mod campaign;
mod change;
mod head;
mod leader;
mod log;
mod room;
pub mod store;
mod tail;
mod term;

pub use backup::{
    Backup, LAST_TERM_OF_CLOCK, mark_as_restored, restored_in_term, term_of_clock, unmark_as_restored,
    wait_after_restore,
};
pub use campaign::Catalogue;
pub use change::{Change, Contents};
pub use leader::Leader;
pub use room::Room;
pub use store::{Embedded, Error, Etcd, EtcdTls, Memory, Store};
pub use tail::{Base, BasePart, Stretch, Tail};
pub use term::Deposed;
