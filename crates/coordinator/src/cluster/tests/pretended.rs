//! What the rig's nodes do when they are given an order, and what they say of themselves.

use phantom_protocol::{DiskState, Peers};
use phantom_storage::{Synced, Want};

use super::*;

impl Rig {
    pub(super) fn obey(&mut self, node: usize, order: Order) -> Option<Report> {
        if let Order::Load(_, load) = &order {
            self.seats.insert(node, (load.peers.clone(), false));
        }
        match order {
            Order::Load(run, load) if !self.loads_hang => return Some(self.finish_load(run, &load)),
            Order::Load(run, load) => drop(self.loads.entry(run).or_default().insert(node, load)),
            Order::CompleteLoad(run, copies) => {
                let event =
                    self.complete(node, run, &copies.own).map_or(Event::Loaded(None, None), Event::Failed);
                return Some(Report::Run(run, event));
            }
            Order::Build(run, build) => {
                let census = self.realistic_census(&build.peers).unwrap_or(self.census);
                let built = Report::Run(run, Event::Built(census, FETCHED_BYTES));
                let last = self.seats.insert(node, (build.peers.clone(), false));
                let has_it =
                    last.is_some_and(|(peers, is_kept)| is_kept && peers.has_same_seat(&build.peers));
                let Some(held) = self.held_builds.as_mut().filter(|_| !has_it) else { return Some(built) };
                held.push((node, built));
            }
            Order::KeepSeat(run) => {
                let is_its_own = |(other, it): &(usize, Report)| {
                    *other == node && matches!(it, Report::Run(of, _) if *of == run)
                };
                self.seats.get_mut(&node)?.1 = !self.held_builds.iter().flatten().any(is_its_own);
            }
            Order::PrepareSeat(_, build) => self.prepared.push((node, build.peers.rank)),
            Order::Pass(run, pass) => drop(self.passes.entry(run).or_default().insert(node, pass)),
            Order::Reroute(run, version, routes) => {
                self.versions.insert(run, version);
                if let Some(pass) = self.passes.get_mut(&run).and_then(|members| members.get_mut(&node)) {
                    pass.routes = routes;
                }
            }
            Order::Withdraw(run, lanes) => {
                if let Some(pass) = self.passes.get_mut(&run).and_then(|members| members.get_mut(&node)) {
                    pass.withdrawn = lanes;
                }
            }
            Order::Measure(order) => {
                let speed = match order.resource {
                    Resource::Processor => Some(self.cores_of(node) as f64),
                    Resource::Link => self.link_speed,
                    Resource::Disk => None,
                };
                return Some(Report::Measured(order.resource, order.round, speed.map(Speed::exactly)));
            }
            Order::Stamp(stamp, milestones) => {
                self.milestones.insert(node, milestones);
                self.stamps[node] = self.stamps[node].max(Some(stamp));
                return Some(Report::Witnessed(stamp));
            }
            Order::Probe(peer) => {
                if let Some(probes) = &mut self.unanswered_probes {
                    probes.push((node, *self.addresses.iter().find(|(_, it)| **it == peer)?.0));
                    return None;
                }
                // Tests report their cuts themselves, and when those heal.
                let roster = self.cluster.members.roster();
                let ends = [roster.node_of(self.sessions[node])?, roster.at(&peer)?];
                let is_out = |&end: &_| roster.standing(end).cut_from().is_some();
                return (!ends.iter().any(is_out)).then_some(Report::Probed(peer, true));
            }
            Order::Lease(clock) => drop(self.leases.insert(node, clock)),
            Order::Sum(run, sum) => drop(self.sums.entry(run).or_default().insert(node, sum)),
            Order::Ready => self.ready.push(node),
            Order::Checkpoint(run) => self.asked_to_save.push(run),
            Order::Epoch(_) => {
                self.passes.clear();
                self.sums.clear();
            }
            Order::Stop(run) => {
                self.passes.remove(&run);
                self.sums.remove(&run);
            }
            Order::Delete(objects) => self.disks[node].retain(|(object, _), _| !objects.contains(object)),
            Order::Discard(packs) => self.rotten_packs.get_mut(&node)?.retain(|pack| !packs.contains(pack)),
            Order::Repair(task) if !task.fetch.is_empty() && self.held_repairs.is_some() => {
                self.held_repairs.as_mut()?.push((node, task));
            }
            Order::Repair(mut task) => {
                self.tasks.push(task.clone());
                task.drop.retain(|_| !self.keeps_spares.contains(&node));
                self.disks[node].retain(|copy, _| task.drop.iter().all(|it| (it.object, it.shard) != *copy));
                let fault = self.fetch(node, task.fetch);
                return Some(Report::Stock(self.stock(node), fault));
            }
            _ => {}
        }
        None
    }

    fn fetch(&mut self, node: usize, wants: Vec<Want>) -> Option<Fault> {
        let mut fault = None;
        for want in wants {
            let copy = (want.object, want.shard);
            let sources = (0..self.disks.len()).filter(|&other| want.holders.contains(&address(other)));
            let found = sources.chain([node]).filter_map(|other| self.disks[other].get(&copy));
            let pieces = found.fold(0, |pieces, more| pieces | more);
            self.disks[node].extend((pieces != 0).then_some((copy, pieces)));
            if pieces.count_ones() < want.pieces {
                fault = Some(Fault::Unreadable("pieces are missing".into()));
            }
        }
        fault
    }

    pub(super) fn finish_load(&mut self, run: RunId, load: &Load) -> Report {
        self.store(run.ids(), 0b11, &load.routes);
        self.store(run.body(), 0b11, &load.routes);
        if !load.source.edge_fields().is_empty() {
            self.store(run.rows(), 0b1, &load.routes);
        }
        let census = self.realistic_census(&load.peers).unwrap_or_else(census);
        Report::Run(run, Event::Loaded(Some(census), self.summary(load)))
    }

    pub(super) fn summary(&self, load: &Load) -> Option<Summary> {
        let shard = ShardSummary {
            vertices: 1,
            pieces: 4,
            row_pieces: (!load.source.edge_fields().is_empty()).into(),
            ..Default::default()
        };
        let shards = vec![shard; load.peers.ranks.len()];
        let summary = Summary {
            shards,
            edges: self.edges,
            vertices: self.edges / 20,
            by_community: self.is_lifted,
            ..Summary::default()
        };
        (load.peers.rank == 0).then_some(summary)
    }

    /// What a member would hold of a snapshot that has edges.
    pub(super) fn realistic_census(&self, peers: &Peers) -> Option<Census> {
        if self.is_lifted {
            return Some(super::costs::census_of(self.edges, self.share_of_slots, peers));
        }
        let nodes = peers.members.len();
        let census = phantom_layout::estimate(self.edges / 20, self.edges, nodes, Mirroring::Partial).census;
        let [mirrors, phantoms] =
            [census.mirrors, census.phantoms].map(|count| (count as f64 * self.share_of_slots) as u64);
        (self.edges > 0).then_some(Census { mirrors, phantoms, ..census })
    }

    /// The member that has these `routes` stores its part of an object, and says where that is synced.
    pub(super) fn store(&mut self, object: Object, pieces: u32, routes: &[Route]) {
        let mut synced = Synced::default();
        for (&node, address) in &self.addresses {
            let is_here = |route: &&Route| route.replicas().is_ok_and(|replicas| replicas.contains(address));
            let shards = routes.iter().filter(is_here).map(|route| route.shard);
            self.disks[node].extend(shards.clone().map(|shard| ((object, shard), pieces)));
            let mut holdings =
                shards.map(|shard| Holding { object, shard, pieces: pieces.count_ones() }).peekable();
            if holdings.peek().is_some() {
                synced.add(address.clone(), holdings);
            }
        }
        let run = RunId(object.run);
        let member = |route: &Route| {
            let group = &self.cluster.runs.get(run)?.group;
            let rank = group.peers(0).ranks[route.shard as usize];
            self.cluster.members.roster().session_of(group.nodes()[rank as usize])
        };
        if let Some(session) = routes.first().and_then(member) {
            self.cluster.hear(session, Report::Run(run, Event::Synced(synced, self.version(run))));
        }
    }

    /// A member of a load makes its `copies` whole, and says so.
    pub(super) fn complete(&mut self, node: usize, run: RunId, copies: &[Want]) -> Option<Fault> {
        self.read_back.extend(copies.iter().map(|want| (node, want.object)));
        let fault = self.fetch(node, copies.to_vec());
        let mut synced = Synced::default();
        let holdings =
            copies.iter().map(|&Want { object, shard, pieces, .. }| Holding { object, shard, pieces });
        synced.add(address(node), holdings.filter(|_| fault.is_none()));
        self.cluster.hear(self.sessions[node], Report::Run(run, Event::Synced(synced, self.version(run))));
        fault
    }

    pub(super) fn vitals(&self, node: usize) -> Vitals {
        let disk = if self.hung.contains(&node) { DiskState::Hung } else { DiskState::Answering };
        let free_space =
            self.full.contains(&node).then_some(phantom_storage::FreeSpace { device: 0, bytes: 0 });
        let stolen = self.stolen.get(node).copied();
        Vitals {
            cores: self.cores_of(node),
            stolen,
            host_cores: self.host_cores,
            disk,
            free_space,
            clock: self.now,
            ..Vitals::default()
        }
    }

    pub(super) fn cores_of(&self, node: usize) -> usize {
        self.cores.get(node).copied().unwrap_or(8)
    }

    pub(super) fn stock(&self, node: usize) -> Stock {
        let mut stock: Stock = self.disks[node]
            .iter()
            .map(|(&(object, shard), &pieces)| Holding { object, shard, pieces: pieces.count_ones() })
            .collect();
        stock.rotten_packs = self.rotten_packs.get(&node).cloned().unwrap_or_default();
        stock.is_withholding = self.withholding.contains(&node);
        stock.is_endangered = self.endangered.contains(&node);
        stock
    }

    pub(super) fn hello(&self, node: usize) -> NodeHello {
        let mut process = Process {
            id: format!("n{node}"),
            machine: format!("m{node}"),
            rack: self.racks.get(node).map(|rack| format!("r{rack}")),
            spot: self.spots.contains(&node),
            url: format!("url{node}"),
            ..Process::default()
        };
        (self.describe)(node, &mut process);
        let address = address(node);
        let stock = self.stock(node);
        NodeHello {
            process,
            spare_name: None,
            address,
            memory: self.memory,
            threads: 8,
            // A node writes down the cluster's id before any stamp.
            cluster: self.stamps[node].map(|_| self.cluster.tables.root.cluster()),
            epoch: Epoch(0),
            stamp: self.stamps[node],
            kept: None,
            tail_room: None,
            clock: self.now,
            leased_at: self.leases.get(&node).copied(),
            has_leader: false,
            milestones: self.stamps[node].and(self.milestones.get(&node).copied()).unwrap_or_default(),
            drained_at: None,
            crash: None,
            is_disk_hung: false,
            seats: Vec::new(),
            stock,
        }
    }
}
