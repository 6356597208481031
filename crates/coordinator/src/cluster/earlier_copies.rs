//! Who makes sure of the splits and the segments that a load inherits, so that its commit credits no copy that has rotted unseen.
//!
//! A member reads its own copies back. Any other holder, such as a spare or a node that sits out, is asked to by a member.
//! If the commit comes to need a copy whose holder was away or did not answer, another attempt reads them all back first.

use std::collections::{BTreeMap, BTreeSet};

use phantom_protocol::{EarlierCopies, RunId};
use phantom_storage::{Object, Want};
use phantom_transport::Address;

use super::Cluster;
use crate::ids::{LoadKey, NodeId};
use crate::membership::Copies;
use crate::runs::Work;

impl Cluster {
    /// What each of an attempt's `nodes` must make sure of, once the load's segments are chosen.
    pub(super) fn earlier_copies(
        &mut self,
        key: &LoadKey,
        nodes: &[NodeId],
    ) -> BTreeMap<NodeId, EarlierCopies> {
        let mut of_splits = self.inherit_splits(key, nodes);
        let sound = self.members.roster().whose(|standing| standing.rights().copies == Copies::Sound);
        self.loads.get_mut(key).checked_holders = sound.collect();
        let load = &self.loads[key];
        let of_node = |node| EarlierCopies {
            load: load.id,
            own: of_splits.remove(node).unwrap_or_default(),
            others: Vec::new(),
        };
        let mut copies = BTreeMap::from_iter(nodes.iter().copied().zip(nodes.iter().map(of_node)));
        let roster = self.members.roster();
        let mut askers = nodes.iter().cycle();
        let mut ask = |copies: &mut BTreeMap<NodeId, EarlierCopies>, want: &Want, holder: NodeId| {
            let holders = roster.addresses(&[holder]);
            // Nothing is confirmed on the strength of one that is silent or cut off, and asking it would only cost a timeout.
            let is_sound = matches!(roster.standing(holder).rights().copies, Copies::Sound);
            if want.object.run < load.id.0 && is_sound && !holders.is_empty() {
                let asker = askers.next().expect("a group has a member");
                copies.get_mut(asker).expect("it is a member").others.push(Want { holders, ..*want });
            }
        };
        for (object, pieces) in load.offered.segments.iter().flat_map(|segment| segment.series()) {
            let by_shard = self.replication.holders(object).unwrap_or_default();
            for ((shard, holders), pieces) in (0..).zip(by_shard).zip(pieces) {
                let want = Want { object, shard, pieces, holders: roster.addresses(&holders) };
                for holder in holders {
                    match copies.get_mut(&holder) {
                        Some(of_member) => of_member.own.push(want.clone()),
                        None => ask(&mut copies, &want, holder),
                    }
                }
            }
        }
        for (split, replicas) in &load.splits.inherited {
            let want = Want { object: split.object(), shard: 0, pieces: split.pieces, holders: Vec::new() };
            let holders = self.replication.split_holders(split).into_iter();
            holders
                .filter(|holder| !replicas.contains(holder))
                .for_each(|holder| ask(&mut copies, &want, holder));
        }
        copies
    }

    /// Stops relying on a copy that its holder has failed to read back, until that has listed its disk again.
    pub(super) fn note_unsound_copy(&mut self, run: RunId, holder: &Address, object: Object) {
        let Some(node) = self.members.roster().at(holder) else { return };
        self.replication.note_spoilt(node, &BTreeSet::from([object]));
        // A holder that only this member cannot reach must not keep the load from ending.
        if let Some(Work::Load(key)) = self.runs.get(run).map(|attempt| &attempt.work)
            && !self.loads[key].has_checked_again
        {
            self.loads.get_mut(key).checked_holders.remove(&node);
        }
    }

    /// Whether something that a load inherits has too few copies, without those that its last attempt has not read back.
    pub(super) fn needs_unchecked_copy(&self, key: &LoadKey) -> bool {
        let load = &self.loads[key];
        let splits = load.splits.inherited.iter().map(|(split, _)| split.object());
        let earlier = splits.chain(load.offered.objects()).filter(|object| object.run < load.id.0);
        earlier.flat_map(|object| self.replication.holders(object).unwrap_or_default()).any(|mut holders| {
            let count = holders.len();
            holders.retain(|node| load.checked_holders.contains(node));
            holders.len() < count && !self.members.are_spread(&holders)
        })
    }
}
