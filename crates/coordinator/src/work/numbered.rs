//! The attempt that a load goes on from: the latest whose members have all stored their shards' ids.

use std::sync::Arc;

use phantom_ingest::Numbered;
use phantom_protocol::{Peers, Resumed, Route, RunId};

use crate::ids::NodeId;
use crate::membership::Membership;
use crate::placement::ByShard;

pub struct NumberedAttempt {
    pub run: RunId,
    pub numbered: Arc<Numbered>,
    /// Each shard was built by the first of its replicas.
    pub replicas: Arc<ByShard>,
}

impl NumberedAttempt {
    /// What to tell the members of a later attempt, unless no copy of some shard's ids can be reached.
    pub fn offer(&self, members: &Membership) -> Option<impl Fn(&Peers) -> Resumed + use<>> {
        let roster = members.roster();
        let route = |(shard, replicas): (u32, &Vec<NodeId>)| {
            let mut holders = replicas.clone();
            holders.retain(|&node| roster.session_of(node).is_some() && !roster.is_hung(node));
            (!holders.is_empty()).then(|| Route {
                shard,
                sources: roster.addresses(&holders),
                replicas: None,
            })
        };
        let routes: Vec<_> = (0..).zip(&*self.replicas).map(route).collect::<Option<_>>()?;
        let run = self.run;
        let numbered = self.numbered.clone();
        Some(move |peers: &Peers| Resumed { run, numbered: numbered.clone(), routes: peers.own(&routes) })
    }
}
