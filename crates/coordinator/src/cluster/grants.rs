//! Granting and revoking, and what that does to download links, and to the jobs and exports that have not ended.
//!
//! Whatever takes a right away counts as a revocation, which the nodes remember, so that no restored catalogue gives it back.

use std::collections::BTreeMap;
use std::rc::Rc;

use phantom_api::{ErrorKind, Grant, JobId, Result, Revocation};
use phantom_protocol::Order;
use tracing::warn;

use super::{Access, Cluster};
use crate::ids::SessionId;
use crate::permits::Permits;
use crate::rights::{self, Rights};
use crate::tables::no_room;
use crate::tables::records::{End, JobRecord};
use crate::work::Export;

/// How many patterns a refusal names.
const PATTERNS_NAMED: usize = 10;

/// Jobs that have not ended, with the rights that they were last found to keep within.
type Checked = BTreeMap<JobId, Rc<Rights>>;

impl Cluster {
    /// Stores a grant, in place of any with the same giver, user and pattern.
    pub fn grant(&mut self, grant: Grant) -> Result<()> {
        let record = rights::record_of(&self.tables, self.view().loads.iter(), grant);
        let grants = &self.tables.grants;
        grants.allow(&record)?;
        let grant = &record.grant;
        let replaced = grants.get(grant.granted_by.as_deref(), &grant.user, &grant.pattern);
        if replaced.is_none() && self.tables.room.is_exhausted {
            return Err(no_room());
        }
        let may_narrow = replaced.is_some_and(|replaced| replaced.grant.except != grant.except);
        let user = grant.user.clone();
        let jobs = self.jobs_under_grants_to(&user);
        self.tables.grants.put(record, &mut self.cx);
        if may_narrow {
            self.note_revocation(&user);
        }
        self.fail_jobs_without_rights(jobs);
        Ok(())
    }

    /// Ends the `caller`'s grant with this pattern and user. The operator who has given none ends those that users have.
    pub fn revoke(&mut self, Revocation { pattern, user }: &Revocation, caller: Option<&str>) -> Result<()> {
        let grants = &self.tables.grants;
        let is_revocable = |grant: &&Grant| {
            grant.user == *user && (caller.is_none() || grant.granted_by.as_deref() == caller)
        };
        let revocable = || grants.iter().map(|record| &record.grant).filter(is_revocable);
        let revoked = match grants.get(caller, user, pattern) {
            Some(own) => vec![own.grant.clone()],
            None => revocable().filter(|grant| grant.pattern == *pattern).cloned().collect(),
        };
        if revoked.is_empty() {
            let patterns = Vec::from_iter(revocable().take(PATTERNS_NAMED).map(|grant| &grant.pattern));
            return Err(ErrorKind::NotFound.because(format!(
                "{user} has no grant of exactly {pattern:?} that you could revoke, but has {patterns:?}; nothing was changed"
            )));
        }
        let jobs = self.jobs_under_grants_to(user);
        revoked.iter().for_each(|grant| self.tables.grants.revoke(grant, &mut self.cx));
        self.note_revocation(user);
        self.fail_jobs_without_rights(jobs);
        Ok(())
    }

    pub fn permits(&self) -> &Permits {
        &self.permits
    }

    /// Tells a node whether each of these permits still holds. A catalogue that may lack a revocation vouches for none.
    pub fn vouch(&mut self, session: SessionId, permits: impl Iterator<Item = String>) {
        let knows = self.check(Access::Read).is_ok();
        for permit in permits {
            self.cx.send(session, Order::Permitted(knows && self.permits.is_valid(&permit)));
        }
    }

    /// Follows the loss of any right of this user's. Their links end, and so do the exports that would now be refused.
    pub(super) fn note_revocation(&mut self, user: &str) {
        self.tables.root.note_revocation(&mut self.cx);
        self.permits.revoke(user, self.cx.fresh_run());
        self.fail_exports_without_rights();
    }

    fn fail_exports_without_rights(&mut self) {
        let refusal =
            |export: &Export| rights::check_export(self.view(), export.user.as_deref(), &export.plan).err();
        let refused = self.exports.iter().filter_map(|(key, export)| Some((key.clone(), refusal(export)?)));
        Vec::from_iter(refused).into_iter().for_each(|(key, refusal)| self.fail_export(&key, refusal));
    }

    /// For a catalogue that has forgotten a revocation. The nodes cannot say of what, so nothing that it allows is trusted.
    pub(super) fn revoke_everything(&mut self) {
        warn!(
            "this catalogue has forgotten that some token or grant was revoked, so all users' tokens and grants are; \
             unless a node now gives the lost writes back, issue them again"
        );
        self.tables.tokens.revoke_all(&mut self.cx);
        self.tables.grants.revoke_all(&mut self.cx);
        self.permits = Permits::since(Some(self.cx.fresh_run()));
        self.fail_exports_without_rights();
        self.review_rights_of_jobs();
    }

    /// Checks every job that needs a grant afresh. A restored catalogue may have older jobs than grants.
    pub(super) fn review_rights_of_jobs(&mut self) {
        let jobs = self.tables.jobs.open().filter(|job| job.needs_grant);
        // They are searched now, so that no later request has to.
        let jobs = jobs.inspect(|job| _ = rights::names_of(&job.line));
        self.fail_jobs_without_rights(jobs.map(|job| (job.id, Rights::ALL.into())).collect());
    }

    fn jobs_under_grants_to(&self, user: &str) -> Checked {
        let is_hers = |job: &&JobRecord| job.needs_grant && job.line.user.as_deref() == Some(user);
        let mut rights = rights_by_batch();
        let jobs = self.tables.jobs.open().filter(is_hers);
        jobs.filter_map(|job| Some((job.id, rights(self, job)?))).collect()
    }

    /// Fails those of these jobs that would now be refused.
    fn fail_jobs_without_rights(&mut self, jobs: Checked) {
        let mut rights = rights_by_batch();
        for (id, earlier) in jobs {
            let job = &self.tables.jobs[id];
            if job.end.is_some() {
                continue;
            }
            if let Err(refusal) = rights::check_uses(self.view(), job.acting_user(), job) {
                self.withdraw(id, End::Failed(refusal.message));
                continue;
            }
            let reason = match rights(self, job) {
                None => "your grant of its snapshot has been revoked".to_owned(),
                Some(rights) if rights.includes(&earlier) => continue,
                Some(rights) => {
                    let Err(refusal) = rights.check_job(&job.line) else { continue };
                    refusal.message
                }
            };
            self.withdraw(id, End::Failed(reason));
        }
    }
}

/// Gives the rights of one job after another. Neighbours of one batch and snapshot share them.
fn rights_by_batch() -> impl FnMut(&Cluster, &JobRecord) -> Option<Rc<Rights>> {
    let mut last = (None, None);
    move |cluster, job| {
        let key = Some((job.batch, job.snapshot, job.line.user.clone()));
        if last.0 != key {
            last = (key, rights::of_open_job(cluster.view(), job).map(Rc::new));
        }
        last.1.clone()
    }
}
