//! What the operator asks of tokens and quotas.

use phantom_api::{ErrorKind, QuotaChange, Result, Token};

use super::Cluster;
use super::load_records::Told;
use crate::queries::interrupted;

impl Cluster {
    pub fn put_token(&mut self, token: Token) {
        if self.tables.tokens.is_replaced_by(&token) {
            self.tables.tokens.revoke(&token.user, &mut self.cx).expect("its user has one");
            self.note_revocation(&token.user);
        }
        self.tables.tokens.put(token, &mut self.cx);
    }

    /// Revokes a user's token, and cancels their loads.
    pub fn revoke_token(&mut self, user: &str) -> Result<()> {
        self.tables.tokens.revoke(user, &mut self.cx)?;
        self.note_revocation(user);
        let error = ErrorKind::Conflict.because("the load was cancelled with its user's token");
        let earlier = interrupted::loads(self.view()).filter(|record| record.user.as_deref() == Some(user));
        self.fail_interrupted_loads(earlier.map(|record| record.id).collect(), &error, Told::Everyone);
        for key in self.loads.of_user(user).map(|load| load.key.clone()).collect::<Vec<_>>() {
            self.end_load_with(&key, &error, Told::Everyone);
        }
        Ok(())
    }

    pub fn set_quota(&mut self, change: &QuotaChange) {
        self.tables.jobs.set_quota(change, &mut self.cx);
    }
}
