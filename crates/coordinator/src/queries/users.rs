//! Users' quotas, with what they use of them.

use std::collections::BTreeSet;

use phantom_api::{Quota, Resource, Result};

use crate::view::View;

/// One user's quota, or with `None` that of every user who has no limits of their own.
pub fn quota(view: View, user: Option<&str>) -> Quota {
    let mut quota = view.tables.jobs.quotas().of(user);
    quota.used.extend(user.map(|user| (Resource::Snapshots, snapshots_of(view, user))));
    quota
}

/// The quota for all users, and then that of each user who has a token, a limit or a job.
pub fn quotas(view: View) -> Vec<Quota> {
    let with_tokens = view.tables.tokens.iter().map(|token| token.user.as_str());
    let users: BTreeSet<_> = with_tokens.chain(view.tables.jobs.quotas().users()).collect();
    std::iter::once(None).chain(users.into_iter().map(Some)).map(|user| quota(view, user)).collect()
}

/// Refuses a user's new load if it is too large, or if they have all the snapshots that they may.
pub fn allow_load(view: View, user: &str, bytes: u64) -> Result<()> {
    let quotas = view.tables.jobs.quotas();
    quotas.allow(user, Resource::Snapshots, snapshots_of(view, user) + 1)?;
    quotas.allow(user, Resource::LoadBytes, bytes)
}

/// How many snapshots a user has loaded or is loading.
fn snapshots_of(view: View, user: &str) -> u64 {
    let loaded =
        view.tables.snapshots.listed().filter(|snapshot| snapshot.graph.user.as_deref() == Some(user));
    (loaded.count() + view.loads.of_user(user).count()) as u64
}
