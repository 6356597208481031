//! Loads of a name that is taken. One that would make the very same snapshot succeeds, so that a night can be run again
//! from the top: at once if that snapshot is there, and together with its load if that is still running.

use phantom_api::{ErrorKind, Graph, Result};
use phantom_layout::Mirroring;
use phantom_tables::Proof;

use super::Cluster;
use crate::fingerprint::Fingerprint;
use crate::origin::are_proved_alike;
use crate::queries::snapshots::{self, Holder};
use crate::source::{Planned, Request};
use crate::work::Follower;

/// What tells one snapshot from another.
struct Definition<'a> {
    input: Option<&'a Fingerprint>,
    proof: Option<Proof>,
    flags: Option<&'a Fingerprint>,
    mirroring: Mirroring,
}

impl Cluster {
    /// Begins a load, has it follow the same one under another key, or returns the snapshot that it would make.
    pub fn take_load(
        &mut self,
        request: &Request,
        planned: Planned,
        mirroring: Mirroring,
    ) -> Result<Option<Graph>> {
        if snapshots::load_status(self.view(), request)?.is_some() {
            return Ok(None);
        }
        let name = &request.load.name;
        let user = request.load.user.as_deref();
        let check_is_same = |made: Definition, loader: Option<&str>| {
            let input = planned.fingerprint.loaded_by(loader);
            check_is_same(
                &made,
                &Definition {
                    input: Some(&input),
                    proof: planned.asked.proof,
                    flags: Some(&planned.asked.flags),
                    mirroring,
                },
            )
        };
        match snapshots::repeatable(self.view(), name, user) {
            None => self.begin_load(request, planned, mirroring).map(|()| None),
            Some(Holder::Load(load)) => {
                let made = Definition {
                    input: Some(&load.input),
                    proof: load.asked.proof,
                    flags: Some(&load.asked.flags),
                    mirroring: load.mirroring,
                };
                check_is_same(made, user).map_err(|difference| {
                    ErrorKind::Conflict
                        .because(format!("snapshot {name} is already being loaded, {difference}"))
                })?;
                let key = load.key.clone();
                self.loads.get_mut(&key).add_follower(Follower::new(request))?;
                Ok(None)
            }
            Some(Holder::Snapshot(snapshot)) => {
                let made = Definition {
                    input: snapshot.input.as_ref(),
                    proof: snapshot.origin.proof,
                    flags: snapshot.origin.flags.as_ref(),
                    mirroring: snapshot.shape.mirroring,
                };
                check_is_same(made, snapshot.graph.user.as_deref()).map_err(|difference| {
                    let reason =
                        format!("snapshot {name} exists, {difference}; remove it or choose another name");
                    ErrorKind::Conflict.because(reason)
                })?;
                let id = snapshot.id();
                self.check(super::Access::Write)?;
                self.tables.snapshots.note_repeat(id, user, &mut self.cx);
                self.note_outcome(request.ticket.as_ref(), Ok(id.0.to_string()));
                self.stamp();
                Ok(Some(snapshots::graph(self.view(), &self.tables.snapshots[id], user)))
            }
        }
    }
}

/// Fails with the clause that says how what was `made` differs from what is `asked`.
fn check_is_same(made: &Definition, asked: &Definition) -> Result<(), &'static str> {
    let has_same_files = made.input.map(Fingerprint::hash) == asked.input.map(Fingerprint::hash);
    match made.flags {
        None => Err("and an earlier release loaded it"),
        _ if made.flags != asked.flags || made.mirroring != asked.mirroring => Err("with other flags"),
        _ if made.input == asked.input && are_proved_alike(made.proof, asked.proof) => Ok(()),
        _ if made.input == asked.input => {
            Err("from files that may have been replaced since, though with their sizes and times")
        }
        _ if has_same_files => Err("and another release read its files, which may have given other rows"),
        _ => Err("from other files, or from files that have changed since"),
    }
}
