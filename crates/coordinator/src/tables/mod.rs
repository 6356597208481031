//! The catalogue's tables, as the leader keeps them in memory.
//!
//! Each table records a write in the [`Context`] whenever it changes, so memory and the catalogue cannot drift
//! apart. [`records`] has the stored form of every row, and [`set_aside`] deals with rows that cannot be read.
//! [`upgrade`] converts those of earlier releases.

mod grants;
mod jobs;
mod loads;
mod quotas;
mod receipts;
mod receipts_gone;
pub mod records;
mod removals;
mod restore;
mod root;
mod set_aside;
mod snapshots;
mod split;
mod timelines;
mod tokens;
mod upgrade;

use std::collections::BTreeMap;

use phantom_api::Process;
use phantom_catalogue::{Contents, Room};
use phantom_protocol::{ClusterId, RunId, Term};
use phantom_storage::Object;

pub use self::grants::Grants;
pub use self::jobs::Jobs;
use self::loads::AcceptedLoads;
pub use self::quotas::{Quotas, bytes_of_write, no_room};
pub use self::receipts::{Receipts, Ticket};
pub use self::records::Subject;
use self::records::{
    BatchRecord, CheckpointRecord, JobRecord, NodeRecord, PassRecord, RootRecord, SnapshotRecord,
    SplitsRecord, VotersRecord,
};
pub use self::removals::Removals;
pub use self::restore::{
    folders_of_nodes, has_forgotten, is_of_another_cluster, name_of_state, prepare_restore,
};
pub use self::root::Root;
use self::set_aside::Reader;
pub use self::set_aside::SetAside;
pub use self::snapshots::Snapshots;
pub use self::split::MOST_PIECES;
pub use self::tokens::Tokens;
use crate::context::Context;

/// What clients have asked for and been promised.
pub struct Tables {
    pub root: Root,
    pub snapshots: Snapshots,
    pub loads: AcceptedLoads,
    pub jobs: Jobs,
    pub removals: Removals,
    pub tokens: Tokens,
    pub grants: Grants,
    pub receipts: Receipts,
    pub set_aside: SetAside,
    /// What the catalogue's store can still take.
    pub room: Room,
}

/// The rows of the tables that other parts own.
pub struct OtherRows {
    pub nodes: Vec<NodeRecord>,
    pub voters: Option<VotersRecord>,
    pub coordinators: BTreeMap<String, Process>,
    /// The newest first.
    pub passes: Vec<PassRecord>,
    pub splits: Vec<SplitsRecord>,
}

impl Tables {
    /// Reads a catalogue for the leader of `term`. A blank one becomes that of the cluster `new_id`. The operator
    /// has given up whatever the catalogue keeps until the term `abandoned`.
    pub fn read(
        contents: &Contents,
        term: Term,
        abandoned: Term,
        new_id: ClusterId,
        cx: &mut Context,
    ) -> Result<(Self, OtherRows), String> {
        let root = Root::read(contents, term, abandoned, new_id, cx)?;
        let mut reader = Reader::new(contents, term, abandoned);
        // The root has been read or replaced. This reports one that was unreadable, and keeps a copy.
        reader.table::<RootRecord>();
        let mut snapshots = reader.table::<SnapshotRecord>();
        snapshots.values_mut().for_each(upgrade::snapshot);
        let mut batches = reader.table::<BatchRecord>();
        let missing_snapshot = |id: RunId| (!snapshots.contains_key(&id)).then(|| format!("snapshot {id}"));
        let mut jobs = reader.table_where(|job: &JobRecord| {
            if !batches.contains_key(&job.batch) {
                return Some(format!("batch {}", job.batch));
            }
            // A job that failed or was cancelled outlives its snapshot.
            let needs_snapshot =
                |job: &&JobRecord| !job.awaits_load && (job.end.is_none() || job.output().is_some());
            job.with_former().filter(needs_snapshot).find_map(|job| missing_snapshot(job.snapshot))
        });
        for job in jobs.values_mut() {
            cx.inherit_uptime(job.uptime_at_end);
            if let Some(snapshot) = snapshots.get(&job.snapshot) {
                job.line.limit_samples(snapshot.shape.vertices());
            }
        }
        let mut passes = reader.table_where(|pass: &PassRecord| missing_snapshot(pass.snapshot));
        for (id, latest) in reader.table::<CheckpointRecord>() {
            passes.entry(id).and_modify(|pass| pass.advance_to(&latest));
        }
        let others = OtherRows {
            nodes: reader.table::<NodeRecord>().into_values().collect(),
            voters: reader.table().into_values().next(),
            coordinators: reader.table(),
            splits: reader.table().into_values().collect(),
            passes: passes.into_values().rev().collect(),
        };
        let tokens = reader.table();
        let receipts = reader.table();
        let mut grants = Grants::new(reader.table());
        upgrade::jobs(&mut batches, &mut jobs, &tokens, &receipts, cx);
        jobs.values_mut().for_each(upgrade::result);
        upgrade::users(&tokens, &mut grants, cx);
        let mut tables = Self {
            root,
            snapshots: Snapshots::new(snapshots),
            loads: AcceptedLoads(reader.table()),
            jobs: Jobs::new(batches, jobs, reader.table(), Quotas::new(reader.table())),
            removals: Removals::new(reader.table()),
            tokens: Tokens::new(tokens),
            grants,
            receipts: Receipts::new(receipts, cx),
            set_aside: reader.finish(cx),
            room: Room::UNBOUNDED,
        };
        upgrade::exceptions(&mut tables, cx);
        Ok((tables, others))
    }

    /// Whether an object that no table lists must be kept all the same, because a record that was lost with a
    /// restore or cannot be read may refer to it.
    pub fn may_be_unlisted(&self, object: Object) -> bool {
        self.root.may_have_forgotten(object) || self.set_aside.may_refer_to(RunId(object.run))
    }

    /// Whether that holds of no object.
    pub fn lists_everything(&self) -> bool {
        !self.root.may_have_forgotten_any() && !self.set_aside.may_refer_to_any()
    }
}
