//! Requests that wait for a load which another request began, since they ask for the same snapshot.

use phantom_api::{ErrorKind, Result};
use serde::{Deserialize, Serialize};

use super::Load;
use crate::fingerprint::Fingerprint;
use crate::ids::LoadKey;
use crate::source::Request;
use crate::tables::Ticket;

/// Each is told how the load ends, in the write that ends it.
const MOST_FOLLOWERS: usize = 16;

/// A request that succeeds or fails with the load that it follows.
#[derive(Clone, Serialize, Deserialize)]
pub struct Follower {
    pub key: LoadKey,
    pub request: Fingerprint,
    pub ticket: Option<Ticket>,
}

impl Follower {
    pub fn new(request: &Request) -> Self {
        let key = request.load.key.as_str().into();
        Self { key, request: request.fingerprint.clone(), ticket: request.ticket.clone() }
    }
}

impl Load {
    pub fn add_follower(&mut self, follower: Follower) -> Result<()> {
        if self.followers.len() >= MOST_FOLLOWERS {
            let reason = format!("{MOST_FOLLOWERS} repeats of the load of {} wait for it already", self.name);
            return Err(ErrorKind::Busy.because(reason));
        }
        self.followers.push(follower);
        Ok(())
    }

    /// The request with this key, if it began this load or follows it.
    pub fn request_with(&self, key: &LoadKey) -> Option<&Fingerprint> {
        let followers = self.followers.iter().map(|follower| (&follower.key, &follower.request));
        followers.chain([(&self.key, &self.request)]).find(|(own, _)| *own == key).map(|(_, request)| request)
    }

    /// Its user, and the operator too if they have asked for it in that user's place.
    pub fn loaders(&self) -> impl Iterator<Item = Option<&str>> {
        std::iter::once(self.user.as_deref()).chain(self.is_for_owner.then_some(None))
    }

    /// The request that began it, and those that follow it.
    pub fn requests(&self) -> Vec<Follower> {
        let own =
            Follower { key: self.key.clone(), request: self.request.clone(), ticket: self.ticket.clone() };
        std::iter::once(own).chain(self.followers.iter().cloned()).collect()
    }

    /// Those of the commands among them.
    pub fn tickets(&self) -> Vec<Ticket> {
        self.requests().into_iter().filter_map(|request| request.ticket).collect()
    }
}
