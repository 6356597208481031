//! What a load keeps of an attempt that is interrupted: its ids, or the whole snapshot if that was stored.
//!
//! In the latter case the next attempt only brings that snapshot back to two copies on the nodes that are left. Its layout is left to the jobs.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_protocol::{Order, Peers, RunId};
use phantom_storage::Want;
use tracing::info;

use super::Cluster;
use crate::ids::{LoadKey, NodeId};
use crate::placement;
use crate::runs::{Group, Launch, LoadProgress, Progress, Work};
use crate::work::{NumberedAttempt, StoredSnapshot};

impl Cluster {
    pub(super) fn note_numbering(&mut self, run: RunId, key: &LoadKey) {
        let attempt = self.runs.get(run).expect("it has just reported");
        let Some(numbered) = attempt.numbered() else { return };
        info!(%run, "a load has numbered its vertices");
        let numbered =
            NumberedAttempt { run, numbered: numbered.clone(), replicas: attempt.replicas.clone() };
        if self.loads.get_mut(key).numbered.replace(numbered).is_some() {
            self.replication.request_all_listings();
        }
    }

    pub(super) fn note_stored_snapshot(&mut self, id: RunId, key: &LoadKey) {
        let attempt = self.runs.get(id).expect("it has just reported");
        let replicas = attempt.replicas.clone();
        let stored = |summary| StoredSnapshot { id, summary, possible_holders: replicas.to_vec(), replicas };
        self.loads.get_mut(key).stored = attempt.stored_snapshot().cloned().map(stored);
    }

    /// Has the next attempt begin anew, and the snapshot swept.
    pub(super) fn forget_stored_snapshot(&mut self, key: &LoadKey) {
        if self.loads.get_mut(key).stored.take().is_some() {
            self.replication.request_all_listings();
        }
    }

    /// A group with the spares and the nodes that only store, which fetch their own copies.
    fn with_storing_nodes(&self, group: &Arc<Group>) -> Arc<Group> {
        let mut storing = self.members.storing_ring().ordinary_nodes().to_vec();
        storing.retain(|&node| !group.overlaps(&[node]));
        match storing.is_empty() {
            true => group.clone(),
            false => Arc::new(Group::new(&[group.nodes(), &storing].concat(), &self.members)),
        }
    }

    /// Starts such an attempt, if a load has stored everything and the `group` has all of that. Returns whether so.
    pub(super) fn start_completion(&mut self, key: &LoadKey, group: &Arc<Group>) -> bool {
        let Some(stored) = &self.loads[key].stored else { return false };
        let group = &self.with_storing_nodes(group);
        let nodes =
            BTreeSet::from_iter(group.nodes().iter().filter(|&&node| !self.members.roster().is_hung(node)));
        let among_nodes =
            |holders: &Vec<NodeId>| Vec::from_iter(holders.iter().copied().filter(|it| nodes.contains(it)));
        let holders = stored.possible_holders.iter().map(among_nodes).collect();
        let replicas = placement::replicas(&holders, self.members.storing_ring(), self.members.copies());
        let is_at_hand = stored.replicas.iter().all(|holders| !among_nodes(holders).is_empty())
            && replicas.iter().flatten().all(|node| nodes.contains(node))
            && self.has_inherited_segments(key);
        let record = self.loads[key].snapshot(stored.id, &stored.summary, self.cx.now());
        let mut copies = self.earlier_copies(key, group.nodes());
        if !is_at_hand || self.loads[key].splits.iter().ne(record.splits.iter()) {
            self.forget_stored_snapshot(key);
            return false;
        }

        let stored = self.loads.get_mut(key).stored.as_mut().expect("it is still there");
        let series = Vec::from_iter(record.series());
        for (shard, replicas) in replicas.iter().enumerate() {
            let holders = self.members.roster().addresses(&holders[shard]);
            let wants = series.iter().map(|(object, pieces)| Want {
                object: *object,
                shard: shard as u32,
                pieces: pieces[shard],
                holders: holders.clone(),
            });
            replicas
                .iter()
                .for_each(|&node| copies.get_mut(&node).expect("it is a member").own.extend(wants.clone()));
            stored.possible_holders[shard].retain(|node| !replicas.contains(node));
            stored.possible_holders[shard].extend(replicas);
        }
        let order =
            |run, peers: Peers, _| Order::CompleteLoad(run, copies[&group.nodes()[peers.rank]].clone());
        let launch = Launch {
            work: Work::Load(key.clone()),
            group: group.clone(),
            inputs: Vec::new(),
            replicas: Arc::new(replicas),
            memory: 0,
            progress: Progress::Load(LoadProgress::default()),
        };
        let run = self.runs.start(launch, order, &mut self.members, &mut self.cx);
        info!(%run, snapshot = record.graph.name, "a load that has stored everything replaces its lost copies");
        true
    }
}
