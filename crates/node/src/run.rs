//! One attempt at a load, a build or a pass, as this node sees it.
//!
//! A [`Run`] stamps all that it sends and stores with its id and its epoch, so that an attempt that has been given up
//! cannot disturb a later one.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use phantom_protocol::{Event, Fault, Peers, Report, Route, RunId};
use phantom_storage::{BlobId, Object, Upload};
use phantom_transport::{Epoch, Exchange};
use tokio::sync::watch;

use crate::context::Context;
use crate::reports::ReportQueue;
use crate::running::{Hold, Holders};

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
    /// Copying properties to mirrors, under `full-records`.
    Records,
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

    /// Reads some blobs of one shard, from this node's disk if they are there.
    pub async fn fetch(
        &self,
        route: &Route,
        blobs: impl IntoIterator<Item = BlobId>,
    ) -> Result<Vec<Bytes>, Fault> {
        let mut fetched = Vec::new();
        for blob in blobs {
            fetched.push(self.node.replicas.fetch(blob, &route.sources).await?);
        }
        Ok(fetched)
    }

    /// Reads the part that an object has for each owned shard.
    pub async fn fetch_parts(&self, object: Object, routes: &[Route]) -> Result<Vec<Bytes>, Fault> {
        let fetches =
            routes.iter().map(|route| self.node.replicas.fetch(object.blob(route.shard, 0), &route.sources));
        Ok(try_join_all(fetches).await?)
    }

    /// Stores each object's part for each owned shard, and returns once all are fsynced at all their homes.
    pub async fn store(&self, objects: Vec<(Object, Vec<Bytes>)>, routes: &[Route]) -> Result<(), Fault> {
        let upload = self.upload();
        for (object, parts) in objects {
            assert_eq!(parts.len(), routes.len(), "there is a part for each owned shard");
            for (part, route) in parts.into_iter().zip(routes) {
                upload.add(object.blob(route.shard, 0), part, &route.replicas).await?;
            }
        }
        Ok(upload.finish().await?)
    }
}
