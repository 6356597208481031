//! What clients ask of loads and snapshots. The checks are in [`queries`](crate::queries).

use phantom_api::{Error, ErrorKind, Mention, Result};
use phantom_layout::Mirroring;
use phantom_protocol::{Awaited, RunId};

use super::Cluster;
use super::load_records::Told;
use crate::definition::Definition;
use crate::ids::{LoadKey, Name};
use crate::membership::Suspect;
use crate::names;
use crate::queries::{interrupted, snapshots, users};
use crate::rights;
use crate::runs::Work;
use crate::source::{Planned, Request};
use crate::tables::no_room;
use crate::work::Load;

impl Cluster {
    pub fn begin_load(&mut self, request: &Request, planned: Planned, mirroring: Mirroring) -> Result<()> {
        if snapshots::load_status(self.view(), request)?.is_some() {
            return Ok(());
        }
        self.check_resumption(request, &planned.fingerprint)?;
        let body = super::load_records::body_of(request);
        let for_owner = snapshots::reload_for_owner(self.view(), request, &planned, mirroring);
        let request = for_owner.as_ref().unwrap_or(request);
        let user = request.load.user.as_deref();
        let asked = Definition::of_plan(&planned, mirroring, user);
        let name = &request.load.name;
        if !interrupted::displaces_namesake(self.view(), request) {
            snapshots::check_may_take_name(self.view(), name, user, Some(&asked))?;
        }
        let is_interrupted =
            interrupted::named(self.view(), Name { loader: user, text: name }).next().is_some();
        let has_namesakes =
            user.is_none() && self.tables.snapshots.namesakes(name).any(|it| it.graph.user.is_some());
        if for_owner.is_some() || is_interrupted || has_namesakes {
            self.check(super::Access::Write)?;
        }
        if self.tables.room.is_exhausted {
            return Err(no_room());
        }
        if let Some(user) = user.filter(|_| for_owner.is_none()) {
            users::allow_load(self.view(), user, name, planned.source.bytes())?;
            users::allow_columns(self.view(), user, &planned.source)?;
            snapshots::check_may_fit(self.view(), &planned.source, mirroring)?;
        }
        let former_input = planned.former_fingerprint.loaded_by(request.load.user.as_deref());
        let mut load = Load::new(request, planned, mirroring, self.cx.fresh_run(), self.cx.now());
        load.is_for_owner = for_owner.is_some();
        self.succeed_interrupted_loads(request, &mut load);
        self.adopt_unanswered_batches(&load, &former_input);
        self.fail_jobs_of_displaced_loads(&load);
        let awaited = (!self.early_jobs(&load).is_empty()).then(Awaited::default);
        // What the last leader knew of those jobs is gone.
        let sweeps = if awaited.is_some() { f64::INFINITY } else { 0.0 };
        self.loads.insert(Load { awaited, sweeps, body, ..load });
        self.note_namesakes(name);
        self.record_loads();
        self.cx.wake_scheduler();
        Ok(())
    }

    /// If the operator has this name, users' snapshots of that name are from now on removed only by naming their users.
    pub(super) fn note_namesakes(&mut self, text: &str) {
        let name = Name { loader: None, text };
        if self.loads.named(name).is_some() || self.tables.snapshots.named(name).is_ok() {
            self.tables.snapshots.note_namesake_of_operator(text, &mut self.cx);
        }
    }

    /// Renames a snapshot whose name goes to a load.
    pub(super) fn move_aside(&mut self, id: RunId) {
        /// This leaves room for the ending in the longest name that the server takes.
        const STEM_BYTES: usize = 100;
        let Name { loader, text: name } = self.tables.snapshots[id].full_name();
        let stem = &name[..name.floor_char_boundary(STEM_BYTES)];
        let is_free = |text: &String| {
            let name = Name { loader, text };
            self.tables.snapshots.named(name).is_err() && self.loads.named(name).is_none()
        };
        let renamed =
            (1..).map(|number| format!("{stem}-moved-{number}")).find(is_free).expect("some name is free");
        tracing::warn!(name, renamed, "a snapshot gives up its name to a load");
        self.tables.snapshots.rename(id, renamed, &mut self.cx);
    }

    pub fn cancel_load<'n>(&mut self, mention: impl Into<Mention<'n>>, user: Option<&str>) -> Result<()> {
        let mention = mention.into();
        let view = self.view();
        let name = match names::meant(view, user, mention) {
            Err(error) if user.is_none() => return Err(error),
            meant => meant.ok().filter(|name| user.is_none() || name.loader == user),
        };
        let earlier =
            name.into_iter().flat_map(|name| interrupted::named(view, name)).map(|it| it.id).collect();
        let open = name.and_then(|name| view.loads.named(name)).map(|load| load.key.clone());
        let name = mention.name;
        let error = ErrorKind::Conflict.because(format!("the load of {name} was cancelled"));
        let was_interrupted = self.fail_interrupted_loads(earlier, &error, Told::Everyone);
        match open {
            Some(key) => self.end_load_with(&key, &error, Told::Everyone),
            None if was_interrupted => {}
            None => {
                let kind = if user.is_some() { ErrorKind::Forbidden } else { ErrorKind::NotFound };
                return Err(
                    kind.because(format!("no load of {name} is yours to cancel; `phantom loads` lists them"))
                );
            }
        }
        Ok(())
    }

    pub(super) fn fail_load(&mut self, key: &LoadKey, error: Error) {
        self.end_load_with(key, &error, Told::Loader);
    }

    pub(super) fn end_load_with(&mut self, key: &LoadKey, error: &Error, told: Told) {
        self.stop_load(key);
        self.tell_of_failure(self.record_of(&self.loads[key]), error, told);
        self.close_load(key);
    }

    /// Every load that ends under this leader goes through here.
    pub(super) fn close_load(&mut self, key: &LoadKey) -> Load {
        let load = self.loads.remove(key);
        self.tables.loads.take(load.id, &mut self.cx);
        if load.losses > 0 && load.numbered.is_some() {
            // That finds the ids of an earlier attempt.
            self.replication.request_all_listings();
        }
        load
    }

    /// Drops all that a load has made, since it is about to end without a snapshot of its own.
    pub(super) fn stop_load(&mut self, key: &LoadKey) {
        self.runs.abandon(&Work::Load(key.clone()), self.members.roster(), &mut self.cx);
        self.members.crashes_mut().clear(&Suspect::Load(key.clone()));
        self.forget_saved_work(key);
        self.drop_preview(key);
        self.release_splits_of_load(key);
        // That finds the splits that were only begun.
        self.replication.request_all_listings();
        self.cx.announce_end();
    }

    /// Removes a snapshot, or cancels its load if that has not ended.
    pub fn remove_graph<'n>(&mut self, mention: impl Into<Mention<'n>>, user: Option<&str>) -> Result<()> {
        let mention = mention.into();
        let view = self.view();
        let meant = names::meant(view, user, mention)?;
        let is_loading =
            view.loads.named(meant).is_some() || interrupted::named(view, meant).next().is_some();
        if self.tables.snapshots.named(meant).is_err() && is_loading {
            return self.cancel_load(mention, user);
        }
        let (snapshot, _) = rights::named(view, user, meant)?;
        let name = mention.name;
        let is_unasked = user.is_none() && mention.loader().is_none() && snapshot.has_had_namesake;
        if let Some(loader) = meant.loader.filter(|_| is_unasked) {
            return Err(ErrorKind::NotFound.because(format!(
                "there is no snapshot {name} of yours; to remove that of the user {loader}, say `--loaded-by {loader}`"
            )));
        }
        if !snapshot.may_be_removed_by(user) {
            let reason = format!("only the operator, or the user who loaded it, may remove snapshot {name}");
            return Err(ErrorKind::Forbidden.because(reason));
        }
        let id = snapshot.id();
        if !self.view().is_lost(id) && self.tables.jobs.open().any(|job| job.snapshot == id) {
            let reason =
                format!("snapshot {name} has jobs that have not ended; wait for them or cancel them");
            return Err(ErrorKind::Conflict.because(reason));
        }
        self.remove_snapshot(id);
        self.remove_superseded_snapshots();
        Ok(())
    }

    /// Only a snapshot that is lost may still have jobs.
    pub(super) fn drop_layouts_of(&mut self, id: RunId) {
        self.fail_build(
            id,
            "both copies of a shard of its snapshot were lost or down, and the snapshot has been removed",
        );
        self.runs.forget_snapshot(id, self.members.roster(), &mut self.cx);
    }

    pub(super) fn remove_snapshot(&mut self, id: RunId) {
        self.drop_layouts_of(id);
        if !self.tables.snapshots[id].inherited.is_empty() {
            self.replication.discard(id.body(), self.members.roster(), &mut self.cx);
        }
        self.release_segments(id);
        self.replication.note_removal(id, self.members.roster(), &mut self.cx);
        self.release_splits(Vec::from_iter(self.tables.snapshots[id].splits.objects()));
        self.tables.snapshots.mark_removed(id, &mut self.cx);
        self.release_ids(id);
    }

    /// Deletes what is left of a removed snapshot, if no result needs it.
    pub(super) fn release_ids(&mut self, id: RunId) {
        let is_needed = self.tables.jobs.has_results_on(id) || self.tables.set_aside.may_refer_to(id);
        let snapshot = &self.tables.snapshots[id];
        let may_be_forgotten = self.tables.root.may_have_forgotten(id.ids());
        if snapshot.is_superseded && !snapshot.removed && !is_needed && !may_be_forgotten {
            self.remove_snapshot(id);
        } else if snapshot.removed && !is_needed {
            self.tables.snapshots.delete(id, &mut self.cx);
            if may_be_forgotten {
                // Results that only a newer backup lists may need them. They go with those results.
                self.replication.unlist(id.ids());
            } else {
                self.replication.discard(id.ids(), self.members.roster(), &mut self.cx);
            }
        }
    }
}
