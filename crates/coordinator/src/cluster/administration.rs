//! What the operator asks of nodes, tokens and quotas.

use phantom_api::{ErrorKind, QuotaChange, Result, Token};

use super::Cluster;

impl Cluster {
    /// Moves a node's copies elsewhere and then retires it. One that is down is retired at once.
    pub fn drain(&mut self, name: &str) -> Result<()> {
        let roster = self.members.roster();
        let unknown =
            || ErrorKind::NotFound.because(format!("there is no node {name}; `phantom status` lists them"));
        let node = roster.named(name).ok_or_else(unknown)?;
        if roster.session_of(node).is_some() {
            let usable = self.members.ring().nodes().iter().copied().chain(roster.shunned());
            let others: Vec<_> =
                usable.filter(|&other| other != node && !roster.is_draining(other)).collect();
            if roster.count_machines(&others) < self.members.copies() {
                let reason =
                    format!("without {name} too few machines are left to hold its copies; add one first");
                return Err(ErrorKind::Refused.because(reason));
            }
            self.members.start_draining(node, &mut self.cx);
            // Its copies count no longer, even if it had left the ring already.
            self.replication.note_ring_change();
        } else if self.replication.under_replicated(&self.members) > 0 {
            // Until its copies have been rebuilt from the others, nobody knows that those are sound.
            return Err(ErrorKind::Refused.because(format!(
                "{name} is down and may hold the only sound copy of something; try again when `phantom status` shows \
                 nothing under-replicated, or first remove what is lost"
            )));
        } else {
            self.members.retire(node, &mut self.cx);
        }
        self.update_ring();
        Ok(())
    }

    pub fn put_token(&mut self, token: Token) {
        if self.tables.tokens.is_replaced_by(&token) {
            self.tables.root.note_revocation(&mut self.cx);
        }
        self.tables.tokens.put(token, &mut self.cx);
    }

    /// Revokes a user's token, and cancels their loads.
    pub fn revoke_token(&mut self, user: &str) -> Result<()> {
        self.tables.tokens.revoke(user, &mut self.cx)?;
        self.tables.root.note_revocation(&mut self.cx);
        for key in self.loads.of_user(user).map(|load| load.key.clone()).collect::<Vec<_>>() {
            self.fail_load(&key, ErrorKind::Conflict.because("the load was cancelled with its user's token"));
        }
        Ok(())
    }

    pub fn set_quota(&mut self, change: &QuotaChange) {
        self.tables.jobs.set_quota(change, &mut self.cx);
    }
}
