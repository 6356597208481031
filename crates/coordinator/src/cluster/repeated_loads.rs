//! Loads of a name that is taken. One that would make the very same snapshot succeeds, so that a night can be run again
//! from the top: at once if that snapshot is there, and together with its load if that is still running.

use phantom_api::{ErrorKind, Graph, Result};
use phantom_layout::Mirroring;
use phantom_protocol::RunId;
use tracing::info;

use super::Cluster;
use crate::definition::Definition;
use crate::fingerprint::Fingerprint;
use crate::ids::LoadKey;
use crate::names;
use crate::queries::interrupted;
use crate::queries::snapshots::{self, Holder};
use crate::source::{Planned, Request};
use crate::work::Follower;

impl Cluster {
    /// Begins a load, has it follow the same one under another key, or returns the snapshot that it would make.
    ///
    /// A repeat is decided only once that snapshot is durable. Until then each try is taken anew, and loads it afresh if it is lost.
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
            made.check_is_same(&Definition::of_plan(&planned, mirroring, loader))
        };
        // A user's snapshot that the operator has made again is not in the way of the operator's other loads.
        let taken = names::taken_for(self.view(), user, name);
        let is_concerned = |holder: &Holder| {
            let (made, name) = match holder {
                Holder::Load(load) => (Definition::of_load(load), load.full_name()),
                Holder::Snapshot(snapshot) => (Definition::of_snapshot(snapshot), snapshot.full_name()),
            };
            name == taken || check_is_same(made, name.loader).is_ok()
        };
        match snapshots::repeatable(self.view(), name, user)
            .filter(is_concerned)
            .filter(|_| !interrupted::keeps_its_name(self.view(), request))
        {
            None => self.begin_load(request, planned, mirroring).map(|()| None),
            Some(Holder::Load(load)) => {
                check_is_same(Definition::of_load(load), load.user.as_deref()).map_err(|difference| {
                    ErrorKind::Conflict
                        .because(format!("snapshot {name} is already being loaded, {difference}"))
                })?;
                let key = load.key.clone();
                self.loads.get_mut(&key).add_follower(Follower::new(request))?;
                self.record_loads();
                Ok(None)
            }
            Some(Holder::Snapshot(snapshot)) => {
                check_is_same(Definition::of_snapshot(snapshot), snapshot.graph.user.as_deref())
                    .map_err(|difference| snapshots::name_is_taken(self.view(), snapshot, difference))?;
                let id = snapshot.id();
                let input = planned.fingerprint.loaded_by(snapshot.graph.user.as_deref());
                self.check(super::Access::Write)?;
                self.tables.snapshots.note_repeat(id, user, &mut self.cx);
                if snapshots::is_durable(self.view(), id) {
                    self.note_outcome(request.ticket.as_ref(), Ok(id.0.to_string()));
                }
                self.end_interrupted_reloads(id, &input);
                self.stamp();
                let graph = snapshots::graph(self.view(), &self.tables.snapshots[id], user);
                Ok(Some(Graph { warnings: planned.source.warnings().to_vec(), ..graph }))
            }
        }
    }

    /// Ends an earlier leader's loads that would make a `snapshot` again from this `input`, and has their jobs run on it.
    fn end_interrupted_reloads(&mut self, snapshot: RunId, input: &Fingerprint) {
        let name = self.tables.snapshots[snapshot].graph.name.clone();
        let reloads = interrupted::named(self.view(), self.tables.snapshots[snapshot].full_name())
            .filter(|load| load.input == *input);
        for id in Vec::from_iter(reloads.map(|load| load.id)) {
            self.tables.loads.take(id, &mut self.cx);
        }
        for id in self.move_jobs_awaiting(&name, input, snapshot) {
            self.enqueue_again(id);
        }
    }

    /// Ends a load as a repeat of a `snapshot` that has come back meanwhile. That one stays, since results lie beside it.
    pub(super) fn end_as_repeat(&mut self, key: &LoadKey, snapshot: RunId) {
        self.stop_load(key);
        let load = self.close_load(key);
        info!(snapshot = load.name, "a snapshot has come back while the same was being loaded");
        load.loaders().for_each(|loader| self.tables.snapshots.note_repeat(snapshot, loader, &mut self.cx));
        load.tickets().iter().for_each(|ticket| self.note_outcome(Some(ticket), Ok(snapshot.0.to_string())));
        self.stamp();
        self.release_early_jobs(load, snapshot);
    }
}
