//! Backups: the whole catalogue as one checksummed file, and putting such a file back into a store.
//!
//! ```text
//! "phantom catalogue\n" | format: u32 | term: u64 | the contents, as one write of the log | checksum: u32
//! ```
//!
//! Every later format must keep the first line, the format number and the final checksum, so that this build
//! can tell a newer backup from a damaged one.
//!
//! A backup does not know which terms were used after it was taken, and a term must never be used twice. A
//! restore therefore takes its term from the clock, which counts faster than leaders change. It records that
//! term in the contents, where [`restored_in_term`] finds it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::{Buf, BufMut, Bytes};
use phantom_runtime::version::CATALOGUE;

use crate::change::{Change, Contents, apply, as_changes, decode_frame, frames};
use crate::store::Error;

const MAGIC: &[u8] = b"phantom catalogue\n";
/// The name under which a restored catalogue keeps the term of its latest restore.
const RESTORED: &str = "restored";
/// The start of 2026, from which a restore counts its term in seconds.
const TERM_ORIGIN: Duration = Duration::from_secs(1_767_225_600);
/// The last term that may be taken from a clock, which is in 2093. Terms must fit in 31 bits, and later leaders need some too.
pub const LAST_TERM_OF_CLOCK: u64 = (1 << 31) - (1 << 24);

/// The catalogue as it was after one write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Backup {
    /// The term of the leader that took it.
    pub term: u64,
    /// All that had been committed.
    pub contents: Contents,
}

impl Backup {
    /// The bytes of its file.
    pub fn encode(&self) -> Bytes {
        let mut file = MAGIC.to_vec();
        file.put_u32_le(CATALOGUE.current);
        file.put_u64_le(self.term);
        frames(as_changes(&self.contents)).for_each(|frame| file.put_slice(&frame));
        file.put_u32_le(phantom_runtime::checksum(&file));
        file.into()
    }

    /// Reads a file that [`Self::encode`] wrote, in this build or an earlier one.
    pub fn decode(file: &[u8]) -> Result<Self, Error> {
        if !file.starts_with(MAGIC) {
            return Err(Error::new("it is not a backup of a Phantom catalogue"));
        }
        let damaged = || Error::new("it is damaged or incomplete; use another backup");
        let (checked, checksum) = file.split_last_chunk().ok_or_else(damaged)?;
        if phantom_runtime::checksum(checked) != u32::from_le_bytes(*checksum) {
            return Err(damaged());
        }
        let mut rest = checked.strip_prefix(MAGIC).ok_or_else(damaged)?;
        let format = rest.try_get_u32_le().map_err(|_| damaged())?;
        CATALOGUE.check(format).map_err(Error::new)?;
        let term = rest.try_get_u64_le().map_err(|_| damaged())?;
        let mut contents = Contents::new();
        while !rest.is_empty() {
            for change in decode_frame(&mut rest).ok_or_else(damaged)? {
                apply(&mut contents, change);
            }
        }
        Ok(Self { term, contents })
    }

    /// Whether a `file` that cannot be decoded may be a backup that is damaged or was cut short.
    pub fn resembles(file: &[u8]) -> bool {
        file.starts_with(MAGIC) || MAGIC.starts_with(file)
    }

    /// A term that no leader of this catalogue can have passed by the time `now`.
    pub(crate) fn spent_term(&self, now: SystemTime) -> u64 {
        self.term.max(term_of_clock(now))
    }

    /// The contents that a restore in this term writes.
    pub(crate) fn into_restored(mut self, term: u64) -> Contents {
        apply(&mut self.contents, mark_as_restored(term));
        self.contents
    }
}

/// The term that a restore at this time takes. Leaders change too seldom for any catalogue to be far past it.
pub fn term_of_clock(now: SystemTime) -> u64 {
    now.duration_since(UNIX_EPOCH + TERM_ORIGIN).unwrap_or_default().as_secs()
}

/// How long a restore in this term must wait, so that no later one takes that term or its first leader's. One that has gone
/// by a store or a backup that is ahead of the clock waits no longer than any other.
pub fn wait_after_restore(term: u64, now: SystemTime) -> Duration {
    Duration::from_secs((term + 1).saturating_sub(term_of_clock(now)).min(2))
}

/// The change after which a catalogue counts as restored in this term.
pub fn mark_as_restored(term: u64) -> Change {
    Change::Put(RESTORED.into(), term.to_string().into())
}

/// The change after which a catalogue no longer counts as restored.
pub fn unmark_as_restored() -> Change {
    Change::Delete(RESTORED.into())
}

/// The term in which these contents were last restored from a backup, if they count as restored. They may lack any
/// write of that term or an earlier one.
pub fn restored_in_term(contents: &Contents) -> Option<u64> {
    std::str::from_utf8(contents.get(RESTORED)?).ok()?.parse().ok()
}
