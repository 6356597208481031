//! Which side of a cut works.
//!
//! What is stored during a cut is on one side only. If that side then comes to sit out, repair can bring nothing across, and
//! the jobs and exports that need it would wait for the link. Checkpoints and pieces would be computed again. So the sides change places, if fewer are stranded that way.

use std::collections::{BTreeMap, BTreeSet};

use tracing::info;

use super::Cluster;
use crate::ids::NodeId;
use crate::queries::results;
use crate::tables::records::JobRecord;

/// Jobs decide first, since an export may wait for its folder without end. What is saved comes last, since it can be made again.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Count {
    jobs: usize,
    exports: usize,
    /// Checkpoints, and the outputs of pieces.
    saved: usize,
}

impl Cluster {
    pub(super) fn choose_sides(&mut self) {
        let members = &self.members;
        let cut_off = BTreeSet::from_iter(members.roster().whose(|standing| standing.cut_from().is_some()));
        if cut_off.is_empty() {
            return;
        }
        let needs = self.holders_for_open_work();
        let count_stranded = |out: &BTreeSet<NodeId>| -> Count {
            let stranded =
                needs.iter().filter(|(shards, _)| shards.iter().any(|holders| holders.is_subset(out)));
            stranded.fold(Count::default(), |all, (_, more)| Count {
                jobs: all.jobs + more.jobs,
                exports: all.exports + more.exports,
                saved: all.saved + more.saved,
            })
        };
        let is_out_of_reach = |holders: &&BTreeSet<NodeId>| holders.is_subset(&cut_off);
        let favoured =
            needs.iter().flat_map(|(shards, _)| shards).filter(is_out_of_reach).flatten().copied().collect();
        let instead = members.cover_of_cuts(&favoured).into_keys().collect();
        if count_stranded(&instead) < count_stranded(&cut_off) {
            info!("the other side of a cut sits out, since work needs what only this one has");
            self.members.favour(favoured);
        }
    }

    /// For each export, checkpoint and piece, and each set of open jobs that read the same objects, the holders of each shard that it reads.
    fn holders_for_open_work(&self) -> Vec<(BTreeSet<BTreeSet<NodeId>>, Count)> {
        let jobs = &self.tables.jobs;
        let mut inputs = BTreeMap::<_, usize>::new();
        for job in jobs.open().filter(|job| !job.awaits_load) {
            let used = job.uses.iter().filter_map(|used| jobs.job(used.job).ok()).flat_map(results::objects);
            *inputs.entry((job.snapshot, BTreeSet::from_iter(used))).or_default() += 1;
        }
        let of_jobs = inputs.into_iter().map(|((snapshot, used), count)| {
            (
                Vec::from_iter(self.replication.objects_of(snapshot).chain(used)),
                Count { jobs: count, ..Count::default() },
            )
        });
        let staging = self.exports.iter().filter(|(_, export)| !export.unstaged.is_empty());
        let of_exports = staging.map(|(_, export)| {
            (
                self.replication.one_of_each_arrangement(export.objects()),
                Count { exports: 1, ..Count::default() },
            )
        });
        let checkpoints = self.passes.iter().filter_map(|pass| pass.record.checkpoint);
        let saved = checkpoints.chain(jobs.open().flat_map(JobRecord::terms));
        let of_saved = saved.map(|object| (vec![object], Count { saved: 1, ..Count::default() }));
        let with_holders = |(objects, count): (Vec<_>, Count)| {
            let shards = objects.into_iter().filter_map(|object| self.replication.holders(object)).flatten();
            (shards.map(BTreeSet::from_iter).collect(), count)
        };
        of_jobs.chain(of_exports).chain(of_saved).map(with_holders).collect()
    }
}
