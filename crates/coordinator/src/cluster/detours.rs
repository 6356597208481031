//! Tells the nodes who sits out for a cut, so that a client's question can reach both sides by way of the leader.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_protocol::Order;
use phantom_transport::Address;

use super::Cluster;
use crate::ids::SessionId;

/// The latest list, and the sessions that have been sent it.
#[derive(Default)]
pub(super) struct ToldOfCut(Arc<[Address]>, BTreeSet<SessionId>);

impl Cluster {
    pub(super) fn tell_of_cut(&mut self) {
        let roster = self.members.roster();
        let cut_off = roster.cut_off_addresses(&Vec::from_iter(roster.whose(|it| it.cut_from().is_some())));
        let ToldOfCut(list, told) = &mut self.told_of_cut;
        if **list != *cut_off {
            *list = cut_off.into();
            told.clear();
        } else if list.is_empty() {
            return;
        }
        for session in roster.sessions().filter(|&session| told.insert(session)) {
            self.cx.send(session, Order::CutOff(list.clone()));
        }
    }
}
