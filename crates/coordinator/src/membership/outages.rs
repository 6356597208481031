//! When work waits for machines that are out of use, and is not failed for them.
//!
//! A machine that is cut off, or whose disk hangs, is still heard from. Its copies are there and it may return at any
//! time, so it is waited for without a limit. So is a disk that fails, if no two machines could store without it.
//! A machine that has gone silent may be in a rack that is being mended, and its copies are waited for for hours.

use std::time::Duration;

use phantom_protocol::Fault;
use phantom_transport::Address;

use super::node::Node;
use super::{Membership, Standing};
use crate::ids::NodeId;

/// For how long work leaves a failing disk alone that it cannot do without. It doubles with each of its quarantines.
pub const DISK_REST: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 4;

impl Membership {
    /// The nodes that are down, and that jobs wait for if they may have what is missing.
    pub fn awaited_nodes(&self) -> Vec<NodeId> {
        let is_awaited = |&(id, node): &(NodeId, &Node)| {
            self.went_down_within(node, self.longest_absence) || self.is_live_absentee(id, node)
        };
        self.roster.iter().filter(is_awaited).map(|(id, _)| id).collect()
    }

    /// The nodes that went down so lately that they may only be restarting.
    pub fn restarting_nodes(&self) -> Vec<NodeId> {
        let nodes = self.roster.iter().filter(|(_, node)| self.went_down_within(node, self.failure_timeout));
        nodes.map(|(id, _)| id).collect()
    }

    /// A spot node is never expected back.
    fn went_down_within(&self, node: &Node, time: Duration) -> bool {
        let absence = self.now.saturating_sub(node.failed_at.unwrap_or(self.took_over_at));
        node.session.is_none() && !node.is_spot() && absence < time
    }

    pub fn longest_absence(&self) -> Duration {
        self.longest_absence
    }

    /// The nodes that have had a folder of this cluster, and are up with an empty one.
    pub fn blank_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.roster.up().filter(|&id| self.roster.get(id).is_some_and(|node| node.came_back_blank))
    }

    /// Whether a node is down, but known to run all the same: it calls this leader with a disk that hangs, or calls a standby.
    fn is_live_absentee(&self, id: NodeId, node: &Node) -> bool {
        self.calls_while_hung(node) || (node.session.is_none() && self.stranded.contains(&id))
    }

    /// Whether a machine that cannot be used now runs all the same, or went down only lately.
    pub fn may_regain_a_machine(&self) -> bool {
        self.roster.iter().any(|(id, node)| self.may_return(id, node))
    }

    fn may_return(&self, id: NodeId, node: &Node) -> bool {
        let is_lately_down = || self.now < node.failed_at.unwrap_or(self.took_over_at) + self.patience();
        match node.session {
            Some(_) => node.address().is_none() || node.standing == Standing::Bypassed,
            None => is_lately_down() || self.is_live_absentee(id, node),
        }
    }

    /// Whether a fault of a disk is no reason to give up the work that met it.
    ///
    /// Work may itself be what fills disks, and a load's client waits to be told what is wrong. So those are excused only
    /// while too few machines are sound, and those that may return would make up the number.
    pub fn excuses(&self, fault: &Fault, is_load: bool) -> bool {
        let Fault::Disk(address, _) = fault else { return false };
        let is_dispensable =
            self.roster.at(address).is_some_and(|node| self.standing(node) == Standing::StoresOnly);
        if is_dispensable || (!is_load && !fault.is_full_disk()) {
            return true;
        }
        let is_sound = |node: &Node| self.is_sound_beside(node, address);
        let hopeful = self.roster.iter().filter(|&(id, node)| is_sound(node) || self.may_return(id, node));
        self.needs_disk(address)
            && self.roster.count_machines(&Vec::from_iter(hopeful.map(|(id, _)| id))) >= self.copies
    }

    fn is_sound_beside(&self, node: &Node, failing: &Address) -> bool {
        node.address().is_some_and(|other| other != failing) && !node.is_quarantined(self.now)
    }

    /// Whether too few machines are sound without a disk.
    fn needs_disk(&self, failing: &Address) -> bool {
        self.machines_where(|node| self.is_sound_beside(node, failing)) < self.copies
    }

    /// Why a load, or else a job, must not start now, if what it makes could not be stored and committed.
    pub fn obstacle_to_storing(&self, is_load: bool) -> Option<String> {
        self.too_few_machines().or_else(|| self.doubt_about_catalogue().map(String::from)).or_else(|| {
            let in_ring = self.roster.iter().filter(|&(id, _)| self.ring.contains(id));
            let mut faults = in_ring.filter_map(|(_, node)| node.session.as_ref()?.disk_fault.as_ref());
            // A fault that counts against work is waited out too, or the work would use up its attempts within seconds.
            let is_in_the_way = |fault: &Fault| {
                self.excuses(fault, is_load) || fault.culprit().is_some_and(|disk| self.needs_disk(disk))
            };
            let resting = faults.find(|(fault, until)| self.now < *until && is_in_the_way(fault));
            let fault =
                resting.map(|(fault, _)| fault).or_else(|| self.lack_of_room().filter(|_| !is_load))?;
            Some(format!("too few machines can store: {fault}"))
        })
    }

    /// The fault of a disk that has stayed full since it failed some work, if too few others have room. What an attempt wrote goes
    /// with it, so this is no job's doing, and jobs must not use up their attempts on it.
    fn lack_of_room(&self) -> Option<&Fault> {
        let full = self.roster.iter().filter(|(_, node)| !node.has_room());
        let mut faults = full.filter_map(|(_, node)| Some(&node.session.as_ref()?.disk_fault.as_ref()?.0));
        let fault = faults.find(|fault| fault.is_full_disk())?;
        (self.machines_where(|node| node.address().is_some() && node.has_room()) < self.copies)
            .then_some(fault)
    }

    /// Quarantines a node, so that what it would have stored goes elsewhere.
    pub fn note_disk_fault(&mut self, node: NodeId, reason: &str) {
        self.note_refused_copy(node);
        let node = self.roster.node_mut(node);
        node.quarantine(Some(format!("it cannot store data: {reason}")), self.now);
        if let Some(session) = &mut node.session {
            session.has_failing_disk |= !Fault::Disk(session.address.clone(), reason.into()).is_full_disk();
        }
    }

    /// Notes that a disk has failed some work, which then leaves it alone for a while even if it is in the ring.
    pub fn rest_disk(&mut self, address: &Address, reason: &str) {
        let Some(node) = self.roster.at(address) else { return };
        let session = self.roster.node_mut(node).session.as_mut().expect("it has an address");
        let rest = DISK_REST * (1 << session.quarantines.min(MOST_DOUBLINGS));
        session.disk_fault = Some((Fault::Disk(address.clone(), reason.into()), self.now + rest));
    }
}
