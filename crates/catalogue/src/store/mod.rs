//! What the catalogue needs of a database: a register, and numbered records that change with it.

mod embedded;
mod etcd;
mod memory;

use std::fmt::Display;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use futures::future::BoxFuture;
use phantom_runtime::version::Unsupported;

pub use embedded::Embedded;
pub use etcd::{Etcd, EtcdTls};
pub use memory::Memory;

/// A linearizable database. A call that fails or is dropped may still take effect, at any later time.
pub trait Store: Send + Sync + 'static {
    /// The head, unless none was ever written.
    fn head(&self) -> BoxFuture<'_, Result<Option<Bytes>, Error>>;

    /// Those of the records with these numbers that exist, in order.
    fn records(&self, numbers: Range<u64>) -> BoxFuture<'_, Result<Vec<Bytes>, Error>>;

    /// Applies the whole swap, durably, if the head is as it expects. Returns the head afterwards.
    fn swap(&self, swap: Swap) -> BoxFuture<'_, Result<Option<Bytes>, Error>>;

    /// Whether other coordinators can use it at the same time. If not, there is no leader to wait for.
    fn is_shared(&self) -> bool {
        true
    }

    /// Whether its calls fail by themselves once they stop making progress, so that a long one need not be cut short.
    fn times_out_on_silence(&self) -> bool {
        false
    }

    /// Has later calls go to another of its members, if it has several.
    fn try_another_member(&self) {}

    /// How much it can hold. A leader asks after each write and twice a second, so the answer must be quick.
    fn space(&self) -> BoxFuture<'_, Space> {
        Box::pin(std::future::ready(Space::Unbounded))
    }
}

/// What limits a [`Store`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Space {
    /// Nothing that it knows of.
    Unbounded,
    /// It takes no write once it holds so many bytes.
    Quota(u64),
    /// It shares a disk, on which so many bytes are free.
    Disk(u64),
    /// Its disk is full, and it is using up what it had put by.
    Reserve {
        /// Whether only small writes still fit.
        is_low: bool,
    },
    /// Its disk is full, and only so many bytes are left. It still takes one record that replaces a longer log.
    Scraps(u64),
}

/// One atomic change to a [`Store`].
#[derive(Clone, Debug)]
pub struct Swap {
    /// What the head must be.
    pub expected: Option<Bytes>,
    /// What it becomes.
    pub head: Bytes,
    /// A record to write, and its number.
    pub record: Option<(u64, Bytes)>,
    /// Records with lower numbers are deleted.
    pub discard_below: Option<u64>,
}

/// Why the catalogue could not be read or written.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    message: String,
    is_unsupported: bool,
    is_damage: bool,
}

impl Error {
    /// An error with this message.
    pub fn new(message: impl Display) -> Self {
        Self { message: message.to_string(), is_unsupported: false, is_damage: false }
    }

    /// Damage that only a restore can mend.
    pub(crate) fn damaged(what: impl Display) -> Self {
        let message = format!("{what}; restore a backup with `phantom catalogue restore` (docs/backup.md)");
        Self { is_damage: true, ..Self::new(message) }
    }

    pub(crate) fn unsupported(what: impl Display, error: Unsupported) -> Self {
        Self { is_unsupported: true, ..Self::new(format_args!("cannot use {what}: {error}")) }
    }

    /// Says which file or folder the error concerns.
    pub(crate) fn in_place(self, path: &Path) -> Self {
        Self { message: format!("{}: {}", path.display(), self.message), ..self }
    }

    /// Whether the store answered, but with something that is not a catalogue.
    pub fn is_damage(&self) -> bool {
        self.is_damage
    }

    /// Whether the catalogue is in a format that this build must leave alone.
    pub fn is_unsupported(&self) -> bool {
        self.is_unsupported
    }
}
