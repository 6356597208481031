//! Whether the nodes have had their say on the age of the catalogue.
//!
//! Only a node can show that the catalogue has gone back. A leader that took a write before then would give out ids a second
//! time, and begin a history that cannot be merged with the one that the nodes have. So while there is any
//! [doubt](crate::membership::Membership::doubt_about_catalogue), it takes no write, draws no stamp, starts nothing that stores,
//! withdraws no exported table, and deletes no garbage.
//!
//! A catalogue that has been lost altogether looks like that of a new cluster, except that the nodes which call belong to another.

use phantom_api::{ErrorKind, Result};
use phantom_protocol::NodeHello;

use super::Cluster;

impl Cluster {
    /// A node with an empty disk agrees with any catalogue, and so attests none.
    pub(super) fn note_attestation(&mut self, hello: &NodeHello) {
        let root = &self.tables.root;
        let has_a_past = hello.stamp.is_some() || root.latest_stamp().is_none();
        if hello.cluster == Some(root.cluster()) && has_a_past {
            self.members.note_witness();
        }
    }

    /// Fails while this catalogue seems to be the blank one that has taken the place of the nodes' own.
    pub fn check_not_lost(&self) -> Result<()> {
        let is_blank =
            self.tables.snapshots.iter().next().is_none() && self.tables.jobs.all().next().is_none();
        if is_blank && self.members.is_outnumbered() {
            return Err(ErrorKind::Unavailable.because(
                "the catalogue is blank, and the nodes that call belong to another: restore a backup \
                 (docs/backup.md), or empty those nodes' folders, or stop them if they are strays",
            ));
        }
        Ok(())
    }

    /// Fails unless nodes have vouched for the catalogue. A backup of any other might replace one that has more.
    pub fn check_worth_backing_up(&self) -> Result<()> {
        self.check_readable()?;
        if self.members.roster().count() == 0 {
            return Err(ErrorKind::Unavailable
                .because("no node has joined this catalogue, which may have taken the place of a lost one"));
        }
        self.check_beyond_doubt()
    }

    /// Fails while a client might be shown what the store has left of the catalogue as if it were all.
    pub fn check_readable(&self) -> Result<()> {
        self.check_not_lost()?;
        if self.has_shared_store && !self.members.is_attested() { self.check_beyond_doubt() } else { Ok(()) }
    }

    /// Fails while a token that the catalogue lacks may be one that etcd has forgotten. Calling it wrong would end a command
    /// that has only to wait.
    pub fn check_no_token_is_forgotten(&self) -> Result<()> {
        self.check_not_lost()?;
        if !self.has_shared_store {
            return Ok(());
        }
        if !self.is_assembled() {
            return Err(
                ErrorKind::Unavailable.because("the token cannot be checked until the nodes are back")
            );
        }
        self.check_beyond_doubt()
    }

    /// Fails while a write might fork the catalogue, or while etcd could forget it with no node to give it back.
    pub fn check_writable(&self) -> Result<()> {
        self.check_beyond_doubt()?;
        let roster = self.members.roster();
        if self.has_shared_store && roster.count() > 0 && roster.sessions().next().is_none() {
            return Err(ErrorKind::Unavailable.because("no node is up to keep a copy of this write"));
        }
        Ok(())
    }

    pub(super) fn check_beyond_doubt(&self) -> Result<()> {
        let doubt = self.members.doubt_about_catalogue();
        doubt.map_or(Ok(()), |reason| Err(ErrorKind::Unavailable.because(reason)))
    }
}
