//! One attempt at a load, a build or a pass, as this node sees it.
//!
//! A [`Run`] stamps all that it sends and stores with its id and its epoch, so that an attempt that has been given up
//! cannot disturb a later one.

use std::sync::Arc;

use bytes::Bytes;
use phantom_protocol::{Event, Fault, Peers, Report, Route, RouteVersion, RunId};
use phantom_storage::{Object, Synced, Upload, Want};
use phantom_transport::{Epoch, Exchange};
use tokio::sync::watch;
use tracing::warn;

use crate::context::Context;
use crate::probe;
use crate::reports::ReportQueue;
use crate::running::{Hold, Holders};

/// Enough to fill a link, and few enough that each blob arrives before its next source would be asked as well.
pub const FETCHED_AT_ONCE: usize = 8;

/// One route for each shard that the node computes on.
pub type Routes = Arc<[Route]>;

/// One run on this node. Whatever holds the run's memory holds a clone.
#[derive(Clone)]
pub struct Run {
    pub id: RunId,
    pub node: Arc<Context>,
    epoch: Epoch,
    reports: ReportQueue,
    _hold: Hold,
}

/// What an exchange of a run is for.
pub enum Channel {
    /// The supersteps of a load or a pass.
    Work,
    /// Sending properties to their shards, and under `full-records` to mirrors. A pass joins results on it.
    Properties,
}

impl Run {
    pub fn new(id: RunId, epoch: Epoch, node: Arc<Context>, reports: ReportQueue) -> (Self, Holders) {
        let (holders, _hold) = watch::channel(());
        (Self { id, node, epoch, reports, _hold }, holders)
    }

    pub fn report(&self, event: Event) {
        self.reports.send(Report::Run(self.id, event));
    }

    /// Joins the exchange that the members of `peers` open for the same run and channel.
    pub fn exchange(&self, peers: &Peers, channel: Channel) -> Exchange {
        self.node.mesh.exchange(self.epoch, self.id.0 * 2 + channel as u64, peers.members.clone(), peers.rank)
    }

    pub fn upload(&self) -> Upload {
        self.node.replicas.upload(self.epoch.0)
    }

    /// Tells the leader of copies that were stored by a load or a sum, whose routes never change.
    pub fn report_synced(&self, synced: Synced) {
        self.report(Event::Synced(synced, RouteVersion::default()));
    }

    /// Waits until all of such an upload is fsynced, and tells the leader where.
    pub async fn finish(&self, upload: &Upload) -> Result<(), Fault> {
        self.report_synced(upload.finish().await?);
        Ok(())
    }

    /// Makes this node's copies of these shards whole.
    pub async fn repair(&self, wants: &[Want]) -> Result<(), Fault> {
        Ok(self.node.replicas.repair(self.epoch.0, wants).await?)
    }

    /// Reports an event that is due to a fault. If another node seems out of reach, it then probes that node.
    pub fn report_fault(&self, fault: &Fault, event: Event) {
        warn!(run = %self.id, %fault, "cannot go on");
        self.report(event);
        probe::investigate(&self.node, &self.reports, fault);
    }

    /// The order in which to fetch so many things, which are listed by shard.
    pub fn fetch_order(&self, count: usize) -> Vec<usize> {
        // Neighbouring shards have the same sources. Every node goes through them in an order of its own, so that
        // nodes which all want the same shards do not all ask one source at once.
        let mut order = Vec::from_iter(0..count);
        let own = self.node.config.address.as_str();
        order.sort_by_cached_key(|&position| {
            blake3::hash(format!("{own} {position}").as_bytes()).as_bytes().to_owned()
        });
        order
    }

    /// Stores each object's part for each routed shard, and returns once all are fsynced at all their replicas.
    pub async fn store(&self, objects: &[(Object, Vec<Bytes>)], routes: Routes) -> Result<Synced, Fault> {
        let upload = self.upload();
        for (object, parts) in objects {
            assert_eq!(parts.len(), routes.len(), "there is a part for each routed shard");
            for (part, route) in parts.iter().zip(routes.iter()) {
                upload.add(object.blob(route.shard, 0), part.clone(), route.replicas()?).await?;
            }
        }
        Ok(upload.finish().await?)
    }
}
