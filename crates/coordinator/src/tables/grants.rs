//! Who has let whom use which snapshots. [`rights`](crate::rights) says what follows from that.

use std::collections::BTreeMap;

use glob::Pattern;
use phantom_api::{ErrorKind, Grant, Result};

use super::records::{GrantRecord, Record};
use crate::context::Context;

/// The most that the records of one giver's grants may take: the operator's, and a user's.
const OPERATORS_BYTES: usize = 4 << 20;
const USERS_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Grants {
    /// By giver, then by user, then by pattern.
    by_giver: BTreeMap<Option<String>, Given>,
}

#[derive(Default)]
struct Given {
    by_user: BTreeMap<String, BTreeMap<String, (Pattern, GrantRecord)>>,
    bytes: usize,
}

impl Grants {
    pub(super) fn new(records: BTreeMap<String, GrantRecord>) -> Self {
        let mut grants = Self::default();
        records.into_values().for_each(|grant| grants.insert(grant));
        grants
    }

    pub fn iter(&self) -> impl Iterator<Item = &GrantRecord> {
        let by_pattern = self.by_giver.values().flat_map(|given| given.by_user.values());
        by_pattern.flat_map(BTreeMap::values).map(|(_, grant)| grant)
    }

    /// What one `giver` has granted to anyone.
    pub fn given_by(&self, giver: Option<&str>) -> impl Iterator<Item = &(Pattern, GrantRecord)> {
        let given = self.by_giver.get(&giver.map(str::to_owned));
        given.into_iter().flat_map(|given| given.by_user.values()).flat_map(BTreeMap::values)
    }

    /// What one `giver` has granted to one `user`.
    pub fn between(&self, giver: Option<&str>, user: &str) -> impl Iterator<Item = &(Pattern, GrantRecord)> {
        let given = self.by_giver.get(&giver.map(str::to_owned));
        given.and_then(|given| given.by_user.get(user)).into_iter().flat_map(BTreeMap::values)
    }

    /// The grant of this `giver` to this `user` that has exactly this pattern.
    pub fn get(&self, giver: Option<&str>, user: &str, pattern: &str) -> Option<&GrantRecord> {
        self.between(giver, user).map(|(_, record)| record).find(|record| record.grant.pattern == pattern)
    }

    /// Refuses a grant for which its giver has no room.
    pub fn allow(&self, record: &GrantRecord) -> Result<()> {
        let Grant { pattern, user, granted_by, .. } = &record.grant;
        let used = self.by_giver.get(granted_by).map_or(0, |given| given.bytes);
        let replaced = self.get(granted_by.as_deref(), user, pattern).map_or(0, bytes_of);
        let most = if granted_by.is_some() { USERS_BYTES } else { OPERATORS_BYTES };
        if bytes_of(record) > replaced && used - replaced + bytes_of(record) > most {
            return Err(ErrorKind::OverQuota.because(format!(
                "your grants would take more than {most} bytes; revoke some, or join them in a wider pattern"
            )));
        }
        Ok(())
    }

    /// Stores a grant, in place of any with the same giver, user and pattern.
    pub fn put(&mut self, record: GrantRecord, cx: &mut Context) {
        cx.write(record.put());
        self.remove(&record.grant);
        self.insert(record);
    }

    pub fn revoke(&mut self, grant: &Grant, cx: &mut Context) {
        self.remove(grant).iter().for_each(|record| cx.write(record.delete()));
    }

    pub fn revoke_all(&mut self, cx: &mut Context) {
        std::mem::take(self).iter().for_each(|grant| cx.write(grant.delete()));
    }

    fn insert(&mut self, record: GrantRecord) {
        let Grant { pattern, user, granted_by, .. } = record.grant.clone();
        let given = self.by_giver.entry(granted_by).or_default();
        given.bytes += bytes_of(&record);
        // The empty pattern matches no snapshot.
        let glob = Pattern::new(&pattern).unwrap_or_default();
        given.by_user.entry(user).or_default().insert(pattern, (glob, record));
    }

    fn remove(&mut self, grant: &Grant) -> Option<GrantRecord> {
        let given = self.by_giver.get_mut(&grant.granted_by)?;
        let by_pattern = given.by_user.get_mut(&grant.user)?;
        let (_, removed) = by_pattern.remove(&grant.pattern)?;
        given.bytes -= bytes_of(&removed);
        if by_pattern.is_empty() {
            given.by_user.remove(&grant.user);
        }
        Some(removed)
    }
}

fn bytes_of(record: &GrantRecord) -> usize {
    serde_json::to_vec(record).expect("a record is JSON").len()
}
