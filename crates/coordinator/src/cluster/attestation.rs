//! Whether the nodes have had their say on the age of the catalogue.
//!
//! Only a node can show that the catalogue has gone back. A leader that took a write before then would give out ids a second
//! time, and begin a history that cannot be merged with the one that the nodes have.

use phantom_api::{ErrorKind, Result};
use phantom_protocol::NodeHello;

use super::Cluster;

impl Cluster {
    /// A node with an empty disk agrees with any catalogue, and so attests none.
    pub(super) fn note_attestation(&mut self, hello: &NodeHello) {
        let root = &self.tables.root;
        let has_a_past = hello.stamp.is_some() || root.latest_stamp().is_none();
        self.has_met_witness |= hello.cluster == Some(root.cluster()) && has_a_past;
    }

    pub(super) fn is_attested(&self) -> bool {
        self.has_met_witness || self.members.has_heard_all_that_it_can()
    }

    /// Fails while a client might be shown what etcd has left of the catalogue as if it were all.
    pub fn check_readable(&self) -> Result<()> {
        if self.has_shared_store { self.check_attested() } else { Ok(()) }
    }

    /// Fails while a write might fork the catalogue, or while etcd could forget it with no node to give it back.
    pub fn check_writable(&self) -> Result<()> {
        self.check_attested()?;
        let roster = self.members.roster();
        if self.has_shared_store && roster.count() > 0 && roster.sessions().next().is_none() {
            return Err(ErrorKind::Unavailable.because("no node is up to keep a copy of this write"));
        }
        // That machine may have been down for the last writes. Two others would have them, and nothing can be stored on one anyway.
        if self.has_shared_store && self.members.has_heard_one_of_many() {
            let reason = "only one machine is up yet, which cannot show that the catalogue has not gone back";
            return Err(ErrorKind::Unavailable.because(reason));
        }
        Ok(())
    }

    fn check_attested(&self) -> Result<()> {
        let reason =
            "no node with the cluster's data is up yet, to show that the catalogue has not gone back";
        if self.is_attested() { Ok(()) } else { Err(ErrorKind::Unavailable.because(reason)) }
    }
}
