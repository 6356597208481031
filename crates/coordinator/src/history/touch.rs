//! How a leader with the embedded store knows that it has not been replaced.
//!
//! A successor has a store of its own, so no failed commit deposes this leader. But a successor needs more than half of the voters,
//! and they must first have been without a leader for a while. So this one is *in touch* while half of the voters have lately been
//! heard, or been seen not to run. If it ever loses touch, as when it is paused or cut off, it draws a stamp for which every answer
//! waits. Only voters that have followed no other can acknowledge that.
//!
//! A voter that is seen not to run may have been started again on another port. So the catalogue says where it was last led, and a
//! successor tells whoever listens there.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_api::{ErrorKind, Result};
use phantom_catalogue::{Change, Contents};
use phantom_protocol::{NodeHello, RunId, heartbeat};
use phantom_transport::Address;
use tracing::warn;

use super::History;
use super::strangers::LEADERLESS;
use crate::context::Context;
use crate::tables::Root;

/// The votes are not counted again for every event.
const BETWEEN_COUNTS: Duration = Duration::from_millis(100);
/// The name under which an embedded catalogue has the address of its last leader.
const ADDRESS: &str = "address";
const OUT_OF_TOUCH: &str = "this leader has been out of touch with most voters, and may have been replaced";

#[derive(Default)]
pub struct Touch {
    /// The catalogue's [`ADDRESS`] when this leader took over.
    last_address: Option<Address>,
    /// Where each node that has called this leader listens, and when it was last known to follow no other.
    nodes: BTreeMap<String, (Address, Duration)>,
    counted_at: Duration,
    is_lost: bool,
    /// The stamp that was drawn when it was last lost.
    stamp: Option<RunId>,
    /// That stamp, when a successor last said that the voters had vouched for it.
    replaced_at: Option<RunId>,
}

impl Touch {
    pub fn new(contents: &Contents) -> Self {
        let last_address = contents.get(ADDRESS).and_then(|text| serde_json::from_slice(text).ok());
        Self { last_address, ..Self::default() }
    }

    pub fn note_call(&mut self, hello: &NodeHello, now: Duration) {
        self.nodes.insert(hello.process.id.clone(), (hello.address.clone(), now));
    }
}

impl History {
    /// Notes that a node has been heard, or has been seen not to run.
    pub fn note_touch(&mut self, node: &str, now: Duration) {
        if let Some((_, touched_at)) = self.touch.nodes.get_mut(node) {
            *touched_at = now;
        }
    }

    /// This must come before each event, since what a paused leader hears first may have been said long ago.
    pub fn review_touch(&mut self, root: &mut Root, cx: &mut Context) {
        if self.is_shared || !self.is_sound() || cx.now() < self.touch.counted_at + BETWEEN_COUNTS {
            return;
        }
        self.touch.counted_at = cx.now();
        let is_lost = self.may_have_been_left(cx.now());
        if !std::mem::replace(&mut self.touch.is_lost, is_lost) && is_lost {
            warn!("{OUT_OF_TOUCH}");
            self.lose_touch(root, cx);
        }
    }

    /// Takes another coordinator's word that it leads this catalogue. Even one that `is_sound` may lead a mere copy, so the voters decide.
    pub fn note_successor(&mut self, is_sound: bool, root: &mut Root, cx: &mut Context) {
        let has_half = self.quorum.sets().iter().all(|set| set.share_of(|it| self.turnout.is_up(it)).is_ge());
        if self.is_shared || !self.is_sound() || (has_half && !is_sound) {
            return;
        }
        if self.touch.stamp <= self.acknowledged() {
            warn!("another coordinator leads this catalogue, and most voters may follow it");
            self.lose_touch(root, cx);
        }
        if is_sound {
            self.touch.replaced_at = self.touch.stamp;
        }
    }

    /// Fails while a successor has the voters, for all that this leader knows. Clients had then better look for that one.
    pub fn check_not_replaced(&self) -> Result<()> {
        if self.touch.replaced_at <= self.acknowledged() {
            return Ok(());
        }
        Err(ErrorKind::NotLeader.because("another coordinator has taken this one's place; stop this one"))
    }

    /// Fails while a successor may have written what this catalogue lacks.
    pub fn check_in_touch(&self, now: Duration) -> Result<()> {
        if self.is_shared || (self.touch.stamp <= self.acknowledged() && !self.may_have_been_left(now)) {
            return Ok(());
        }
        Err(ErrorKind::Unavailable.because(OUT_OF_TOUCH))
    }

    /// Where an embedded catalogue was last led, if that leader may still run beside this one.
    pub fn predecessor(&self) -> Option<&Address> {
        self.touch.last_address.as_ref().filter(|&last| !self.is_shared && *last != self.setting.address)
    }

    pub(super) fn record_address(&self, cx: &mut Context) {
        if !self.is_shared && self.touch.last_address.as_ref() != Some(&self.setting.address) {
            cx.write(Change::Put(ADDRESS.into(), serde_json::json!(self.setting.address).to_string().into()));
        }
    }

    fn lose_touch(&mut self, root: &mut Root, cx: &mut Context) {
        self.stamp(root, cx);
        self.touch.stamp = self.visible;
    }

    /// The stamp for which every answer waits, because this leader has been out of touch.
    pub fn stamp_of_lost_touch(&self) -> Option<RunId> {
        self.touch.stamp
    }

    /// The voters that must be seen not to run if this leader is to stay in touch.
    pub fn silent_voters(&self, now: Duration) -> Vec<(String, Address)> {
        let lately = 2 * heartbeat(self.setting.failure_timeout);
        if self.is_shared || !self.is_sound() || self.touch.is_lost || self.has_touched_half(lately, now) {
            return Vec::new();
        }
        let voters = self.quorum.names().into_iter().filter_map(|node| self.touch.nodes.get_key_value(node));
        let silent = voters.filter(|(_, (_, touched_at))| now >= *touched_at + lately);
        silent.map(|(node, (address, _))| (node.clone(), address.clone())).collect()
    }

    /// Nodes bear a leader's silence for half a failure timeout before they look for another.
    fn may_have_been_left(&self, now: Duration) -> bool {
        !self.has_touched_half(self.setting.failure_timeout / 2 + LEADERLESS, now)
    }

    fn has_touched_half(&self, within: Duration, now: Duration) -> bool {
        let is_touched = |node: &str| self.touch.nodes.get(node).is_some_and(|(_, at)| now < *at + within);
        self.quorum.sets().iter().all(|set| set.share_of(is_touched).is_ge())
    }
}
