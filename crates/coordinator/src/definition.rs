//! What tells one snapshot from another. A load repeats a snapshot, or takes the place of one that is away, only if
//! their definitions are the same.

use phantom_layout::Mirroring;
use phantom_tables::Proof;

use crate::fingerprint::Fingerprint;
use crate::origin::are_proved_alike;
use crate::source::Planned;
use crate::tables::records::SnapshotRecord;
use crate::work::Load;

pub struct Definition {
    input: Option<Fingerprint>,
    proof: Option<Proof>,
    flags: Option<Fingerprint>,
    mirroring: Mirroring,
}

impl Definition {
    pub fn of_snapshot(snapshot: &SnapshotRecord) -> Self {
        Self {
            input: snapshot.input.clone(),
            proof: snapshot.origin.proof,
            flags: snapshot.origin.flags.clone(),
            mirroring: snapshot.shape.mirroring,
        }
    }

    pub fn of_load(load: &Load) -> Self {
        Self {
            input: Some(load.input.clone()),
            proof: load.asked.proof,
            flags: Some(load.asked.flags.clone()),
            mirroring: load.mirroring,
        }
    }

    /// That of the snapshot which this `loader` would make of a plan.
    pub fn of_plan(planned: &Planned, mirroring: Mirroring, loader: Option<&str>) -> Self {
        Self {
            input: Some(planned.fingerprint.loaded_by(loader)),
            proof: planned.asked.proof,
            flags: Some(planned.asked.flags.clone()),
            mirroring,
        }
    }

    /// Fails with the clause that says how this differs from what is `asked` for now.
    pub fn check_is_same(&self, asked: &Self) -> Result<(), &'static str> {
        let has_same_files =
            self.input.as_ref().map(Fingerprint::hash) == asked.input.as_ref().map(Fingerprint::hash);
        let has_same_readers =
            self.input.as_ref().map(Fingerprint::readers) == asked.input.as_ref().map(Fingerprint::readers);
        match self.flags {
            None => Err("and an earlier release loaded it"),
            _ if self.flags != asked.flags || self.mirroring != asked.mirroring => Err("with other flags"),
            _ if self.input == asked.input && are_proved_alike(self.proof, asked.proof) => Ok(()),
            _ if self.input == asked.input => {
                Err("from files that may have been replaced since, though with their sizes and times")
            }
            _ if has_same_files => Err("and another release read its files, which may have given other rows"),
            // The hash covers the columns' types too, which other readers may have judged otherwise.
            _ if !has_same_readers => Err(
                "from other files, or else another release read its files and gave their columns other types",
            ),
            _ => Err("from other files, or from files that have changed since"),
        }
    }
}
