//! Tells a node where a snapshot's vertex table and ids are, so that it can reshape a column or name a result's vertices.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use phantom_protocol::{Found, HeldSplit, Route, RunId, Snapshot, Sought, Sources, StoredSplit};
use phantom_storage::Object;

use super::Cluster;

/// All nodes ask at once, so a snapshot's routes are told again for so long for each. That is some fifty times what one takes to make.
const TOLD_FOR_A_ROUTE: Duration = Duration::from_micros(100);

/// What has been told is forgotten once nobody has asked for so long.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// What nodes have been told of the sources of objects. Both the routes and their askers grow with the cluster, so a node is sent
/// them all only once, and then what has changed.
#[derive(Default)]
pub(super) struct ToldRoutes {
    by_object: BTreeMap<Object, Told>,
    latest_version: u64,
}

struct Told {
    sources: Sources,
    /// The oldest version that differs only in its routes, and by shard the version in which that one last changed.
    first_version: u64,
    changed_in: Vec<u64>,
    fresh_until: Duration,
}

impl ToldRoutes {
    fn note(&mut self, object: Object, snapshot: Arc<Snapshot>, routes: Arc<[Route]>, now: Duration) {
        let fresh_until = now + TOLD_FOR_A_ROUTE * routes.len() as u32;
        self.by_object.retain(|_, told| now < told.fresh_until + REMEMBERED_FOR);
        self.latest_version += 1;
        let version = self.latest_version;
        let sources = Sources { version, snapshot, routes };
        match self.by_object.get_mut(&object) {
            Some(told) if Arc::ptr_eq(&told.sources.snapshot, &sources.snapshot) => {
                told.fresh_until = fresh_until;
                if told.sources.routes != sources.routes {
                    let both = told.sources.routes.iter().zip(&*sources.routes).zip(&mut told.changed_in);
                    both.filter(|((old, new), _)| old != new)
                        .for_each(|(_, changed_in)| *changed_in = version);
                    told.sources = sources;
                }
            }
            _ => {
                let changed_in = vec![version; sources.routes.len()];
                self.by_object
                    .insert(object, Told { sources, first_version: version, changed_in, fresh_until });
            }
        }
    }
}

impl Told {
    fn since(&self, known: Option<u64>) -> Found {
        let Sources { version, ref routes, .. } = self.sources;
        match known.filter(|&known| known >= self.first_version) {
            None => Found::Sources(self.sources.clone()),
            Some(known) if known == version => Found::Changes(version, Vec::new()),
            Some(known) => {
                let changed =
                    routes.iter().zip(&self.changed_in).filter(|&(_, &changed_in)| changed_in > known);
                Found::Changes(version, changed.map(|(route, _)| route.clone()).collect())
            }
        }
    }
}

impl Cluster {
    pub(super) fn find(&mut self, sought: &Sought) -> Found {
        let found = match sought {
            Sought::Sources(object, known) => self.sources(*object).map(|told| told.since(*known)),
            Sought::Part(output, shard) => {
                let holders = self.replication.holders_of_shard(&[*output], *shard).concat();
                Some(Found::Part(self.members.roster().addresses(&holders)))
            }
            Sought::Splits(snapshot, numbers) => self.splits(*snapshot, numbers).map(Found::Splits),
        };
        found.unwrap_or(Found::Nothing)
    }

    pub(super) fn with_holders(&self, split: StoredSplit) -> HeldSplit {
        (split, self.members.roster().addresses(&self.replication.split_holders(&split)))
    }

    fn sources(&mut self, object: Object) -> Option<&Told> {
        let snapshot = self.tables.snapshots.get(RunId(object.run))?.shape.clone();
        let now = self.cx.now();
        let is_fresh = |told: &Told| now < told.fresh_until && Arc::ptr_eq(&told.sources.snapshot, &snapshot);
        if !self.told_routes.by_object.get(&object).is_some_and(is_fresh) {
            let routes = self.routes_to_sources(object)?;
            self.told_routes.note(object, snapshot, routes, now);
        }
        self.told_routes.by_object.get(&object)
    }

    fn routes_to_sources(&mut self, object: Object) -> Option<Arc<[Route]>> {
        let id = RunId(object.run);
        let holders = self.replication.holders(object)?;
        let ring = self.members.ring();
        let roster = self.members.roster();
        let replicas = (ring.machines() > 0).then(|| self.replication.replicas(id, &self.members));
        let route = |(shard, mut holders): (u32, Vec<_>)| {
            // A shard's first replica is the node that read its splits, unless the ring has changed.
            let reader = replicas.as_ref().and_then(|replicas| replicas[shard as usize].first().copied());
            holders.sort_by_key(|&node| (roster.is_hung(node), !ring.contains(node), Some(node) != reader));
            Route { shard, sources: roster.addresses(&holders), replicas: None }
        };
        Some((0..).zip(holders).map(route).collect())
    }

    fn splits(&self, id: RunId, numbers: &[usize]) -> Option<Vec<HeldSplit>> {
        let committed = &self.tables.snapshots.get(id)?.splits;
        let split = |number: u32| match self.loads.previewed_as(id) {
            Some(load) => load.splits.get(number),
            None => committed.get(number),
        };
        numbers.iter().map(|&number| Some(self.with_holders(split(number as u32)?))).collect()
    }
}
