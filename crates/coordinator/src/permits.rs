//! What lets a user's download links end with their rights.
//!
//! Each link carries a *permit*, which names its user and the latest revocation before it was signed. A node serves the link only
//! once the leader has said that nothing of that user's has been revoked since.

use std::collections::BTreeMap;

use phantom_protocol::RunId;

use crate::fingerprint::Fingerprint;

pub struct Permits {
    /// The latest revocation that may have been anyone's. The catalogue does not say whose an earlier leader's were.
    of_anyone: u64,
    /// The later ones, by their user's [`tag`].
    by_user: BTreeMap<String, u64>,
}

impl Permits {
    /// Honours no permit from before this revocation.
    pub fn since(revocation: Option<RunId>) -> Self {
        Self { of_anyone: revocation.map_or(0, |run| run.0), by_user: BTreeMap::new() }
    }

    pub fn issue(&self, user: &str) -> String {
        let tag = tag(user);
        format!("{tag}-{}", self.latest_revocation(&tag))
    }

    pub fn revoke(&mut self, user: &str, revocation: RunId) {
        self.by_user.insert(tag(user), revocation.0);
    }

    pub fn is_valid(&self, permit: &str) -> bool {
        permit.split_once('-').is_some_and(|(tag, number)| number.parse() == Ok(self.latest_revocation(tag)))
    }

    fn latest_revocation(&self, tag: &str) -> u64 {
        self.by_user.get(tag).copied().unwrap_or(self.of_anyone)
    }
}

/// Stands for a user in a URL.
fn tag(user: &str) -> String {
    Fingerprint::of(&user).as_str()[..16].to_owned()
}
