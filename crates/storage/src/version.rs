//! Decides whether this build may use a node's folder, before anything in the folder is changed.
//!
//! The folder's format is a number in its file of values, which has two checksummed slots. Every later format
//! must keep that file readable as it is now. Each pack also ends in its own version, which catches packs that
//! were copied in from a newer folder, and a newer folder that has lost its values.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use phantom_runtime::version::NODE_FOLDER;
use tracing::warn;

use crate::extent::{is_damage, is_out_of_reach};
use crate::pack::{self, PackId};
use crate::values::Values;
use crate::{Disk, Error, Result};

const FORMAT: &str = "format";
/// The value that says from which number on all packs are the node's own. Damage to a pack cannot change that.
pub(crate) const FIRST_OWN_PACK: &str = "first own pack";
/// How often values of which no slot is sound are read before that is believed. A node tries once a second.
pub(crate) const TRIES_AT_VALUES: u32 = 10;

/// Opens the values of a folder that this build can read, and marks the folder with this build's format.
/// Any other folder is refused, and nothing in it is changed. There are no values while the disk fails to deliver them.
/// `tries` counts how often no slot has been sound.
pub(crate) fn open_values(disk: &dyn Disk, tries: &AtomicU32) -> Result<Option<Values>> {
    check_packs(disk)?;
    let mut values = match Values::open(disk) {
        Err(error) if is_out_of_reach(&error) || is_damage(&error) => return Ok(None),
        values => values?,
    };
    if values.are_lost() {
        if tries.fetch_add(1, Relaxed) + 1 < TRIES_AT_VALUES {
            return Ok(None);
        }
        values = values.set_aside(disk)?;
    }
    // A folder without the number is new, or is from before the number was stored.
    let found = values.number(FORMAT);
    if let Some(found) = found {
        let found = u32::try_from(found).unwrap_or(u32::MAX);
        NODE_FOLDER.check(found).map_err(|error| Error::Unsupported(error.to_string()))?;
    }
    if found != Some(NODE_FOLDER.current.into()) {
        values.raise_in_both_slots(FORMAT, NODE_FOLDER.current.into())?;
    }
    if values.number(FIRST_OWN_PACK).is_none()
        && let Err(error) = values.raise_in_both_slots(FIRST_OWN_PACK, first_own_pack(disk)?)
    {
        // A disk that takes no writes may have the last copy of something. The next start tries again.
        warn!(%error, "cannot record which packs are this node's");
    }
    Ok(Some(values))
}

/// The lowest number above every file that is named like a pack, and may be something else.
fn first_own_pack(disk: &dyn Disk) -> Result<u64> {
    let packs = disk.list()?.into_iter().filter_map(|name| PackId::of_file(&name));
    let unknown = packs.filter(|pack| !pack.has_this_format(disk));
    Ok(unknown.max().map_or(0, |pack| pack.0.saturating_add(1)))
}

/// Fails if a pack is of another version. No checksum covers a pack's version, so a single pack whose version
/// is one bit away from this build's is let through: the store does not use it, and its blobs are repaired.
fn check_packs(disk: &dyn Disk) -> Result<()> {
    let mut suspects = 0;
    for pack in disk.list()?.iter().filter_map(|name| PackId::of_file(name)) {
        let Some(version) = pack.version(disk).filter(|&version| version != pack::VERSION) else { continue };
        suspects += 1;
        if suspects > 1 || (version ^ pack::VERSION).count_ones() > 1 {
            return Err(Error::Unsupported(format!(
                "{} is in pack format {}, and this build of Phantom reads format {}; nothing was changed: use \
                 the Phantom that wrote it, or move the file elsewhere if it is known to be damaged",
                pack.file(),
                char::from(version),
                char::from(pack::VERSION),
            )));
        }
    }
    Ok(())
}
