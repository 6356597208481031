//! This node's part in a load: its shards stream to their replicas, and its layout is built while they do.
//!
//! [`phantom_ingest`] reads the tables and hands over each shard piece by piece, for the topology and for the
//! properties. Most pieces leave at once. Those that the layout is built from are kept if there is room, which saves
//! reading them back.

mod writer;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::try_join_all;
use phantom_format::graph::Piece;
use phantom_ingest::{Error, Saved, Source, StoredProperties, Summary, VertexTable};
use phantom_layout::Mirroring;
use phantom_protocol::memory::{Shares, mebibytes};
use phantom_protocol::{Build, Event, Fault, Haste, Load, Peers, Route, Snapshot, Usage};
use phantom_runtime::mounts::{MountTable, Reader};
use phantom_storage::Failure;
use tokio::sync::mpsc;
use tracing::debug;

use self::writer::{ShardWriter, SharedWriter, size};
use crate::context::Context;
use crate::hung_mounts::report_hung_mounts;
use crate::local_graph::LocalGraph;
use crate::open_loads::OpenLoad;
use crate::run::{Channel, Run};
use crate::{build, inherited};

/// How often a user's load looks at what it has taken. A disk takes a few megabytes meanwhile.
const USAGE_PERIOD: Duration = Duration::from_millis(10);

/// What an attempt reads its input through.
pub fn reader(node: &Context, order: &Load) -> Reader {
    let reader = || Reader::new(node.input_turns.clone(), MountTable::read());
    reads_files(order).then(reader).unwrap_or_default()
}

fn reads_files(order: &Load) -> bool {
    !matches!(*order.source, Source::Generated(_))
}

/// Returns the layout, unless it is left to the jobs that await the load, and on rank 0 the summary.
pub async fn load(
    run: &Run,
    order: Load,
    open: Arc<OpenLoad>,
    input: Reader,
) -> Result<(Option<LocalGraph>, Option<Summary>), Fault> {
    crate::memory::hold_to_grant(&run.node, order.memory.unwrap_or(u64::MAX));
    let (faults, mut fault) = mpsc::channel(1);
    let writer = Arc::new(ShardWriter::new(run, &order, open.clone(), faults));
    let is_first = order.peers.rank == 0;
    let hindrances = report_hung_mounts(
        |time| input.obstacle(time),
        || input.is_stuck_at_start(),
        |event| run.report(event),
    );
    let scratch_failure = run.node.store.scratch().next_failure();
    let mut scratch_fault = pin!(
        scratch_failure.map(|error| Fault::from(Failure { node: run.node.config.address.clone(), error }))
    );
    let attempt = Attempt {
        run,
        order: &order,
        open: &open,
        input: &input,
        writer: writer.clone(),
        has_stored_properties: false.into(),
    };
    let work = async {
        let mut copies = Some(inherited::check(run, &order.copies));
        let beside = try_join_all(copies.take_if(|_| order.haste == Haste::None));
        let (loaded, _) = futures::try_join!(attempt.store_and_lay_out(), beside)?;
        try_join_all(copies).await?;
        writer.splits.finish().await?;
        Ok::<_, Fault>(loaded)
    };
    let (graph, summary) = tokio::select! {
        biased;
        Some(fault) = fault.recv() => Err(fault),
        fault = &mut scratch_fault => Err(fault),
        fault = report_usage(writer.clone(), order.peers.members.len()) => Err(fault),
        never = writer.splits.seal_in_time() => never,
        never = hindrances, if reads_files(&order) => never,
        loaded = work => {
            loaded.map_err(|fault| scratch_fault.now_or_never().unwrap_or(fault))
        }
    }?;
    Ok((graph, is_first.then_some(summary)))
}

/// Tells the leader what a user's load takes on this node, one of `nodes`. Ends only if that alone is too much.
async fn report_usage(writer: Arc<ShardWriter>, nodes: usize) -> Fault {
    let Some(allowance) = writer.allowance else { return std::future::pending().await };
    let mut reported = Usage::default();
    loop {
        tokio::time::sleep(USAGE_PERIOD).await;
        let usage = allowance.round_down(writer.usage(), nodes);
        if usage != std::mem::replace(&mut reported, usage) {
            writer.run.report(Event::Used(usage));
        }
        if let Err(fault) = allowance.check(usage) {
            return fault;
        }
    }
}

/// One attempt at a load.
struct Attempt<'a> {
    run: &'a Run,
    order: &'a Load,
    open: &'a OpenLoad,
    input: &'a Reader,
    writer: Arc<ShardWriter>,
    has_stored_properties: AtomicBool,
}

/// What has become of the layout when the topology is stored.
enum LayoutStep {
    Built(Arc<LocalGraph>),
    /// There was no room for it beside the rest of the load.
    Postponed,
    /// Memory is short and jobs wait, so the load gives way to whichever layouts they want.
    LeftToJobs,
}

impl Attempt<'_> {
    async fn store_and_lay_out(self) -> Result<(Option<LocalGraph>, Summary), Fault> {
        let Self { run, order, open, .. } = self;
        let Load { peers, routes, .. } = order;
        let saved = if order.may_read {
            open.saved.clone()
        } else {
            // Others read its splits now, and an earlier attempt that hangs in a read never lets go of its work.
            open.saved.discard();
            Saved::default()
        };
        let load = phantom_ingest::Load {
            source: order.source.clone(),
            splits: order.splits.clone(),
            shared_splits: order.shared_splits.clone(),
            may_read: order.may_read,
            address: run.node.config.address.clone(),
            ranks: peers.ranks.to_vec(),
            backups: routes.iter().map(|route| backup_rank(peers, route)).collect(),
            earlier: order.like.as_ref().and_then(|like| like.earlier.clone()),
            numbered: order.resumed.as_ref().map(|resumed| resumed.numbered.clone()),
            origins: order.origins.clone(),
            saved,
            exchange: run.exchange(peers, Channel::Work),
            workers: run.node.workers.clone(),
            input: self.input.clone(),
            memory: order.memory,
            scratch: run.node.store.scratch().counted_in(open.scratch_bytes.clone()),
        };

        // Neither is given up when the other fails, or the other nodes would blame the network.
        let (hand_over, table) = oneshot::channel();
        let (room_made, has_room) = oneshot::channel();
        let (topology_stored, topology_summary) = oneshot::channel();
        let rest = async {
            let Some(stored) = self.store_properties(table, has_room).await? else { return Ok(None) };
            topology_summary.await.ok().map(|summary| self.report_all_stored(summary, stored)).transpose()
        };
        let (layout, summary) =
            futures::join!(self.store_topology(load, hand_over, room_made, topology_stored), rest);
        let layout = layout?;
        let summary = summary?.expect("all is stored unless the topology fails");

        let build = self.build(&summary);
        let graph = match layout {
            LayoutStep::Built(graph) => graph.for_order(build),
            LayoutStep::LeftToJobs => return Ok((None, summary)),
            LayoutStep::Postponed => {
                self.spill_saved_work().await;
                build::fetch_and_lay_out(run, build).await?
            }
        };
        Ok((Some(graph), summary))
    }

    /// Lets the leader keep the snapshot if a node is lost while the layout is built, unless it is too large. Returns its summary.
    fn report_all_stored(&self, summary: Summary, stored: StoredProperties) -> Result<Summary, Fault> {
        let Self { run, order, .. } = self;
        let stored_bytes =
            |summary: &Summary| summary.shards.iter().map(|it| it.bytes + it.block_bytes).sum::<u64>();
        let topology_bytes = stored_bytes(&summary);
        let summary = stored.add_to(summary);
        if let Some(allowance) = order.allowance {
            let row_bytes: u64 = summary.shards.iter().map(|shard| shard.row_bytes).sum();
            allowance.check(Usage {
                bytes: stored_bytes(&summary) + row_bytes,
                property_bytes: stored_bytes(&summary) - topology_bytes + row_bytes,
                edges: summary.edges + summary.repeated_edges + summary.self_loops,
                scratch_bytes: 0,
            })?;
        }
        check_room(run, &summary, &order.peers, order.mirroring)?;
        run.report(Event::AllStored((order.peers.rank == 0).then(|| summary.clone())));
        Ok(summary)
    }

    async fn spill_saved_work(&self) {
        let saved = self.open.saved.clone();
        // If the disk hangs, the load fails as it next stores anything.
        let _ = self.run.node.store.writing(move || saved.spill()).await;
        self.run.node.workers.release_memory();
    }

    /// Also builds the layout, if there is room meanwhile. Tells `room_made` when the properties fit.
    async fn store_topology(
        &self,
        load: phantom_ingest::Load,
        hand_over: oneshot::Sender<VertexTable>,
        room_made: oneshot::Sender<()>,
        stored: oneshot::Sender<Summary>,
    ) -> Result<LayoutStep, Fault> {
        let Self { run, order, open, writer, .. } = self;
        let property_bytes = load.memory_for_properties();
        let sink = SharedWriter(writer.clone());
        // The disks sync the ids while the edges travel.
        let ids_stored = writer.finish_ids(order.peers.rank == 0).shared();
        let summary = tokio::select! {
            biased;
            Err(fault) = ids_stored.clone() => Err(fault),
            summary = phantom_ingest::load_topology(load, sink, hand_over) => summary.map_err(fault_of),
        }?;
        let spare = check_room(run, &summary, &order.peers, order.mirroring)?;

        // Storing and laying out overlap only if there is room for both, because a slow disk may hold the pieces in
        // memory until the layout is built.
        let kept = std::mem::take(&mut *writer.kept.lock());
        let left = || spare.checked_sub(size(&kept) + property_bytes + open.saved.memory());
        // The jobs' layout is promised memory of its own, though it may turn out to be this one.
        let for_two = Some((Shares::of(run.node.config.memory).work - spare) / 2);
        if left() < for_two {
            open.saved.trim();
        }
        let left = left();
        let has_room = order.memory.is_none() || left.is_some();
        let has_room_for_two = left >= for_two;
        // Under `full-records` a layout holds the properties, which cannot be read before the load has ended.
        let gives_way = order.mirroring == Mirroring::FullRecords
            || (!order.has_ample_memory && !has_room_for_two && open.awaited.lock().is_some());
        let piece = |route: &Route, piece| kept.get(&(route.shard, piece)).cloned();
        let shard = |route| Some([piece(route, Piece::KEYS)?, piece(route, writer.laid_out)?]);
        let shards = order.routes.iter().map(shard).collect::<Option<Vec<_>>>();
        let shards = shards.filter(|_| has_room && !gives_way);
        let store = async {
            // A topology would otherwise travel alone, so that the link and the two disks took turns.
            let arriving =
                (left.unwrap_or(0) / 4).min(order.memory.unwrap_or(u64::MAX) / 16).min(size(&kept));
            writer.topology.widen_by(arriving);
            for ((shard, piece), bytes) in
                kept.into_iter().filter(|&((_, piece), _)| piece == Piece::TOPOLOGY)
            {
                writer.send(shard, piece, bytes).await?;
            }
            futures::try_join!(ids_stored, run.finish(&writer.topology))?;
            debug!("the topology is stored");
            let _ = stored.send(summary.clone());
            Ok::<_, Fault>(())
        };
        // Jobs wait for the memory of the saved work only if the load goes on after its topology.
        let spill = async {
            let is_in_the_way = gives_way || open.awaited.lock().is_some();
            if is_in_the_way && !self.has_stored_properties.load(Relaxed) {
                open.saved.trim();
                if gives_way || !order.has_ample_memory {
                    self.spill_saved_work().await;
                }
            }
            Ok(())
        };
        let store = futures::future::try_join(store, spill);
        let report = |needed| {
            run.report(Event::TopologyStored(needed, (order.peers.rank == 0).then(|| summary.clone())))
        };
        let Some(shards) = shards else {
            store.await?;
            let _ = room_made.send(());
            report(gives_way.then(|| property_bytes + open.saved.memory()));
            return Ok(if gives_way { LayoutStep::LeftToJobs } else { LayoutStep::Postponed });
        };
        let _ = room_made.send(());
        let builder = Run::clone(run);
        let build = self.build(&summary);
        let lay_out = run.node.workers.drive(async move { build::lay_out(&builder, &build, shards) });
        let (graph, _) = futures::try_join!(lay_out, store)?;
        let graph = Arc::new(graph);
        *open.layout.lock() = Arc::downgrade(&graph);
        report(Some(property_bytes + open.saved.memory() + graph.census.bytes));
        Ok(LayoutStep::Built(graph))
    }

    /// Returns nothing if the topology fails first.
    async fn store_properties(
        &self,
        table: oneshot::Receiver<VertexTable>,
        has_room: oneshot::Receiver<()>,
    ) -> Result<Option<StoredProperties>, Fault> {
        let Self { run, order, writer, .. } = self;
        let Ok(table) = table.await else { return Ok(None) };
        if !has_room_for_both_tables(order) && has_room.await.is_err() {
            return Ok(None);
        }
        let stored =
            table.store(|| run.exchange(&order.peers, Channel::Properties)).await.map_err(fault_of)?;
        if stored.is_some() {
            futures::try_join!(writer.splits.finish(), run.finish(&writer.properties))?;
            debug!("the properties are stored");
            self.has_stored_properties.store(true, Relaxed);
            run.report(Event::ColumnsStored);
        }
        Ok(stored)
    }

    fn build(&self, summary: &Summary) -> Build {
        let Load { source, mirroring, peers, routes, origins, like, .. } = self.order;
        let mut snapshot = Snapshot::loaded(self.run.id, source, *mirroring, summary);
        let mut routes = routes.clone();
        if let Some((inheritance, like)) = origins.inheritance.as_ref().zip(like.as_ref()) {
            snapshot.inherited = inheritance.segments.iter().map(|it| like.segments[it.place]).collect();
            for (Route { sources, .. }, earlier) in routes.iter_mut().zip(&like.routes) {
                sources.extend(Vec::from_iter(
                    earlier.sources.iter().filter(|it| !sources.contains(it)).cloned(),
                ));
            }
        }
        Build { snapshot: Arc::new(snapshot), peers: peers.clone(), routes }
    }
}

/// Whether the vertex table can be copied while the edges are read, when the links have nothing else to carry. That takes
/// half of the memory for each row that is ample, and a gibibyte for the copy's buffers.
fn has_room_for_both_tables(order: &Load) -> bool {
    let rows = order.source.rows() / order.peers.members.len() as u64;
    order.has_ample_memory || order.memory >= Some(rows.saturating_mul(32).saturating_add(1 << 30))
}

/// The member that has a shard's other replica, and so is on another machine.
fn backup_rank(peers: &Peers, route: &Route) -> Option<usize> {
    let mut ranks = route
        .replicas
        .as_ref()?
        .iter()
        .filter_map(|replica| peers.members.iter().position(|member| member == replica));
    ranks.find(|&rank| rank != peers.rank)
}

fn fault_of(error: Error) -> Fault {
    match error {
        Error::Input(reason) => Fault::Input(reason),
        Error::Inaccessible(node, reason) => Fault::Inaccessible(node, reason),
        Error::Memory(reason) => Fault::NoRoom(reason),
        // Every member is given this error. The one whose disk it is reports that instead, and is left out.
        Error::Disk(reason) => Fault::Network(None, reason),
        Error::Broken(broken) => broken.into(),
    }
}

/// Refuses a graph whose layout would not fit, now that its size is known. Nodes with equal limits all agree.
/// Returns the memory that building the layout leaves to spare.
fn check_room(run: &Run, summary: &Summary, peers: &Peers, mirroring: Mirroring) -> Result<u64, Fault> {
    let nodes = peers.members.len();
    let mut links = vec![0; nodes];
    for (shard, &rank) in summary.shards.iter().zip(&*peers.ranks) {
        links[rank as usize] += shard.links;
    }
    // A hub may give its node far more than an even share.
    let edges = summary.edges.max(links.into_iter().max().unwrap_or(0) * nodes as u64 / 2);
    let bytes = summary.shards.iter().map(|shard| shard.bytes + shard.merged_bytes).sum();
    let peak = phantom_layout::estimate_stored(
        summary.vertices,
        edges,
        bytes,
        nodes,
        mirroring,
        summary.by_community,
    )
    .build_peak;
    match run.node.config.memory {
        Some(limit) if peak > Shares::of(Some(limit)).work => Err(Fault::NoRoom(format!(
            "the graph needs {} of memory on each of {nodes} nodes, and the limit is {}; raise --memory or add nodes",
            mebibytes(Shares::limit_for(peak)),
            mebibytes(limit)
        ))),
        limit => Ok(Shares::of(limit).work.saturating_sub(peak)),
    }
}
