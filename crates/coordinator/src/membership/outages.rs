//! When work waits for machines that are out of use, and is not failed for them.
//!
//! A machine that is cut off, or whose disk hangs, is still heard from. Its copies are there and it may return at any
//! time, so it is waited for without a limit. So is a disk that fails, if no two machines could store without it.

use std::time::Duration;

use phantom_protocol::Fault;
use phantom_transport::Address;

use super::Membership;
use super::node::Node;
use crate::ids::NodeId;

/// For how long jobs leave a failing disk alone that they cannot do without. It doubles with each of its quarantines.
const REST: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 4;

impl Membership {
    /// Whether a node that is down is known to run all the same: it calls this leader with a disk that hangs, or calls a
    /// standby. It may have whatever seems lost.
    pub fn has_live_absentee(&self) -> bool {
        let is_calling = |node: &Node| node.hung_call_at.is_some_and(|at| self.now < at + self.patience());
        self.has_stranded_node
            || self.roster.iter().any(|(_, node)| node.session.is_none() && is_calling(node))
    }

    /// Whether a machine that cannot be used now runs all the same, or went down only lately.
    pub fn may_regain_a_machine(&self) -> bool {
        let is_on_its_way = |(id, node): (NodeId, &Node)| match node.session {
            Some(_) => node.address().is_none() || self.bypassed.contains(&id),
            None => self.now < node.failed_at.unwrap_or(self.took_over_at) + self.patience(),
        };
        self.has_live_absentee() || self.roster.iter().any(is_on_its_way)
    }

    /// Whether a fault of a disk is no reason to give up the work that met it.
    ///
    /// Work may itself be what fills disks, and a load's client waits to be told what is wrong. So those are excused only
    /// for as long as the disk is used in place of a machine that may return.
    pub fn excuses(&self, fault: &Fault, is_load: bool) -> bool {
        let Fault::Disk(address, _) = fault else { return false };
        if !is_load && !fault.is_full_disk() {
            return true;
        }
        let is_sound = |node: &Node| {
            node.address().is_some_and(|other| other != address) && !node.is_quarantined(self.now)
        };
        self.machines_where(is_sound) < self.copies && self.may_regain_a_machine()
    }

    /// Why a load, or else a job, must not start now, if there is nowhere to store what it makes.
    pub fn obstacle_to_storing(&self, is_load: bool) -> Option<String> {
        self.too_few_machines().or_else(|| {
            let in_ring = self.roster.iter().filter(|&(id, _)| self.ring.contains(id));
            let mut faults = in_ring.filter_map(|(_, node)| node.session.as_ref()?.disk_fault.as_ref());
            let (fault, _) =
                faults.find(|(fault, until)| self.now < *until && self.excuses(fault, is_load))?;
            Some(format!("too few machines can store: {fault}"))
        })
    }

    /// Quarantines a node, so that what it would have stored goes elsewhere.
    pub fn note_disk_fault(&mut self, node: NodeId, reason: &str) {
        self.roster.node_mut(node).quarantine(Some(format!("it cannot store data: {reason}")), self.now);
    }

    /// Notes that a disk has failed some work, which then leaves it alone for a while even if it is in the ring.
    pub fn rest_disk(&mut self, address: &Address, reason: &str) {
        let Some(node) = self.roster.at(address) else { return };
        let session = self.roster.node_mut(node).session.as_mut().expect("it has an address");
        let rest = REST * (1 << session.quarantines.min(MOST_DOUBLINGS));
        session.disk_fault = Some((Fault::Disk(address.clone(), reason.into()), self.now + rest));
    }
}
