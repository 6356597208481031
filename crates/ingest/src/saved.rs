//! What an attempt at a load leaves in a node's memory, so that the next one need not start over.
//!
//! The edges that the node has read stay, and so does a placement that was found. After the loss of a machine, the
//! others therefore read only its splits. Once the vertices are [numbered](crate::numbered), the numbers of the edges' ends stay too,
//! and so do the edges that have reached the node's shards. All of it gives way to the attempt's own needs.

use std::sync::Arc;

use futures::lock::{Mutex, OwnedMutexGuard};
use phantom_bsp::Result;
use phantom_runtime::progress::{self, Awaited};
use phantom_tables::Notes;

use crate::blocks::HeldLists;
use crate::budget::Portion;
use crate::edges::Edges;
use crate::loader::Loader;
use crate::placement::backup::Backup;

/// A load's progress when it has read its edges. Next to nothing is saved of what comes after.
pub const EDGES_READ: f64 = 0.4;

/// One node's saved work for one load. Clones are the same work, and one attempt at a time has it.
#[derive(Clone, Default)]
pub struct Saved {
    work: Arc<Mutex<Option<SavedWork>>>,
    /// These outlast an attempt too, so that a later one reads the same versions of the files.
    pub(crate) notes: Notes,
}

pub(crate) struct SavedWork {
    pub edges: Edges,
    pub placement: Backup,
    pub held: Option<HeldLists>,
    /// The [digest](crate::Numbered::digest) of the numbering that `held` and the locations of the `edges` are in.
    pub digest: Option<u64>,
    /// How many splits the input had. It has fewer once it is [uncut](crate::Source::uncut).
    split_count: usize,
}

impl SavedWork {
    fn memory(&self) -> usize {
        self.edges.memory()
            + self.placement.memory()
            + self.held.as_ref().map_or(0, |it| it.buffer().memory())
    }

    /// Leaves only edges that an attempt can go on from, if it has the numbering with this `digest` or has yet to make one.
    pub fn prepare(&mut self, loader: &Loader, digest: Option<u64>) -> Result<()> {
        if digest.is_none() || digest != self.digest {
            self.edges.forget_locations();
        }
        if !self.edges.can_be_resumed_by(loader) {
            self.edges = Edges::new(loader);
        }
        // The tables of vertices come first, and take the room that the held edges had.
        let has_room = digest.is_some() && self.memory() <= loader.budget.of(Portion::Saved);
        self.held.iter().filter(|_| !has_room).try_for_each(|held| held.buffer().spill())
    }

    /// Gives up whatever would be in the way of packing and storing, the least useful first.
    pub fn make_room_for_shards(&mut self, loader: &Loader) {
        let fits = |work: &Self| {
            let held = work.held.as_ref().map_or(0, |held| held.buffer().disk_bytes());
            work.memory() <= loader.budget.of(Portion::Saved) && work.edges.are_worth_keeping(loader, held)
        };
        if !fits(self) && self.edges.located_sections() == self.edges.sections.len() {
            self.edges.forget_ghosts(loader);
        }
        if !fits(self) {
            self.trim();
        }
        if !self.edges.are_worth_keeping(loader, 0) {
            self.edges.forget(loader);
        }
    }

    fn trim(&mut self) {
        self.held = None;
        self.edges.forget_spare_locations();
    }
}

impl Saved {
    /// Frees all that only spares a later attempt some sending, unless an attempt is using it.
    pub fn trim(&self) {
        self.work.try_lock().iter_mut().flat_map(|work| work.as_mut()).for_each(SavedWork::trim);
    }

    /// Frees the memory, unless an attempt is using it. Nothing is lost that cannot be done again.
    pub fn discard(&self) {
        if let Some(mut work) = self.work.try_lock() {
            *work = None;
        }
    }

    /// Whether no attempt is using it.
    pub fn is_idle(&self) -> bool {
        self.work.try_lock().is_some()
    }

    /// About how much memory it takes, unless an attempt is using it.
    pub fn memory(&self) -> u64 {
        self.work.try_lock().and_then(|work| work.as_ref().map(SavedWork::memory)).unwrap_or(0) as u64
    }

    /// Moves most of it to disk, unless an attempt is using it. It blocks.
    pub fn spill(&self) {
        self.trim();
        if let Some(mut work) = self.work.try_lock() {
            work.take_if(|work| work.edges.spill().is_err());
        }
    }

    /// Waits until the last attempt has let go, and leaves only work that `loader` can go on from.
    pub(crate) async fn resume(self, loader: &Loader) -> OwnedMutexGuard<Option<SavedWork>> {
        let mut guard = progress::wait_for(Awaited::OtherWork, self.work.lock_owned()).await;
        let split_count = loader.source.split_count();
        guard.take_if(|work| work.split_count != split_count);
        let work = guard.get_or_insert_with(|| SavedWork {
            edges: Edges::new(loader),
            placement: Backup::default(),
            held: None,
            digest: None,
            split_count,
        });
        if !work.edges.has_shards_of(loader) {
            work.placement = Backup::default();
            work.held = None;
        }
        if !work.edges.can_be_resumed_by(loader) {
            work.edges = Edges::new(loader);
        }
        guard
    }
}
