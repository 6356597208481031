//! Makes each cluster a vertex of a coarser level, and later shares that vertex's stretch of the line among its members.
//!
//! A cluster goes to the shard that its label hashes to. Each shard reports to it once, for all its members together,
//! and hears in reply the cluster's id and how much of the cluster's weight lies in lesser shards.

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Greatest, Outbox, Result};

use super::arcs::{ArcBatch, ArcInbox, Repeats};
use super::cluster::Label;
use super::halo::{Halo, IdSpace};
use super::level::Level;
use super::line::Line;
use super::votes::ArcWeight;
use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};

/// How many arcs a vertex of a coarser level keeps.
const MOST_ARCS: usize = 16;

/// The arcs that leave the finest level's clusters are the peak of a load's memory, and a cluster keeps few of them. So
/// a vertex with more than this many gives only half.
const MANY_ARCS: usize = 8;

/// What is needed to go back from a coarser level to a finer one. Its lists are by the finer level's local shard and rank.
pub struct Contraction {
    clusters: Ghosts,
    /// Each vertex's cluster, as a place among `clusters`.
    parents: Vec<Vec<u32>>,
    /// How far along the line each vertex lies from the start of its cluster.
    offsets: Vec<Vec<u32>>,
}

/// A vertex of the finer level, as its label above its rank.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Member(u64);

impl Member {
    fn label(self) -> Label {
        (self.0 >> 32) as Label
    }

    fn rank(self) -> usize {
        self.0 as u32 as usize
    }
}

fn clusters(members: &[Member]) -> impl Iterator<Item = &[Member]> {
    members.chunk_by(|a, b| a.label() == b.label())
}

/// The weight of one shard's members in each of some clusters.
struct Report {
    from: usize,
    labels: Vec<Label>,
    weights: Vec<u32>,
}

/// Returns the coarser level whose vertices are the clusters that `labels` name. The finest level has `depth` 0.
pub async fn contract(
    loader: &Loader,
    rounds: &mut Rounds,
    finer: &Level,
    labels: Vec<Vec<Label>>,
    line: &Line,
    depth: usize,
) -> Result<(Contraction, Level)> {
    let members = loader.workers.map(labels, |labels| by_cluster(loader, &labels));
    let reports = report(loader, rounds, finer, &members).await?;
    let coarse_labels = loader.map_local(|local| {
        let mut labels = Vec::from_iter(reports[local].iter().flat_map(|report| &report.labels).copied());
        labels.sort_unstable();
        labels.dedup();
        labels.shrink_to_fit();
        labels
    });
    // Clusters can be spread over the shards less evenly than their members, but only if those are few.
    let largest = coarse_labels.iter().map(|labels| labels.len() as u64).max().unwrap_or(0);
    let Greatest(largest) = rounds.reduce(Greatest(largest)).await?;
    let space = IdSpace::new(loader.shards.count(), largest as usize).ok_or_else(Error::malformed)?;

    let weights: Vec<Mutex<Vec<u32>>> = loader.for_each_local();
    let reply = |local: usize, outbox: &Outbox| {
        let shard = loader.shards.local()[local];
        let mut sums = vec![0u32; coarse_labels[local].len()];
        for report in &reports[local] {
            let ranks = ranks_among(&coarse_labels[local], &report.labels);
            let before = Vec::from_iter(ranks.iter().map(|&rank| sums[rank as usize]));
            for (&rank, &weight) in ranks.iter().zip(&report.weights) {
                sums[rank as usize] = sums[rank as usize].saturating_add(weight);
            }
            let write =
                |frame: Frame| frame.value(shard).numbers(ranks.into_iter()).numbers(before.into_iter());
            loader.shards.send(outbox, report.from, write)?;
        }
        *weights[local].lock() = sums;
        Ok(())
    };
    let blank = |weights: &Vec<u32>| Mutex::new((vec![0; weights.len()], vec![0; weights.len()]));
    let parents_and_offsets = Vec::from_iter(finer.weights.iter().map(blank));
    let take_reply = |_, message: &mut FrameReader| {
        let local = loader.shards.recipient(message)?;
        let shard = loader.shards.read_shard(message)?;
        let replies = message.numbers()?.into_iter().zip(message.numbers()?);
        let (parents, offsets) = &mut *parents_and_offsets[local].lock();
        for (cluster, (rank, mut weight_before)) in clusters(members[local].get(shard)).zip(replies) {
            for member in cluster {
                parents[member.rank()] = space.first(shard) + rank as u32;
                offsets[member.rank()] = line.length_of(weight_before as u64);
                weight_before += i64::from(finer.weights[local][member.rank()]);
            }
        }
        Ok(())
    };
    rounds.exchange(loader.local_shards(), (), reply, take_reply).await?;
    drop((reports, coarse_labels, members));

    let (mut parents, offsets): (Vec<_>, _) = parents_and_offsets.into_iter().map(Mutex::into_inner).unzip();
    let inbox = send_arcs(loader, rounds, finer, &parents, space, depth).await?;
    let weights = weights.into_iter().map(Mutex::into_inner).collect();
    let coarser = Level::build(loader, rounds, space, weights, inbox, Repeats::AddUp, MOST_ARCS).await?;
    let references = parents.iter_mut().map(|ids| &mut ids[..]).collect();
    let (halo, ()) = Halo::register(loader, rounds, space, references, ()).await?;
    Ok((Contraction { clusters: halo.ghosts, parents, offsets }, coarser))
}

/// One shard's vertices by their cluster's shard, and there by label.
fn by_cluster(loader: &Loader, labels: &[Label]) -> Buckets<Member> {
    let mut members =
        Vec::from_iter(labels.iter().zip(0..).map(|(&label, rank)| Member(u64::from(label) << 32 | rank)));
    members.sort_unstable();
    let shards = Vec::from_iter(members.iter().map(|member| loader.hash_shard(member.label().into()) as u32));
    Buckets::new(loader.shards.count(), &shards, members.into_iter())
}

/// Returns what each local shard heard of its clusters, in order of sender.
async fn report(
    loader: &Loader,
    rounds: &mut Rounds,
    finer: &Level,
    members: &[Buckets<Member>],
) -> Result<Vec<Vec<Report>>> {
    let send = |local: usize, outbox: &Outbox| {
        let weight = |sum: u32, member: &Member| sum.saturating_add(finer.weights[local][member.rank()]);
        loader.shards.scatter(outbox, &members[local], |frame, members| {
            let (labels, weights): (Vec<_>, Vec<_>) =
                clusters(members).map(|cluster| (cluster[0].label(), cluster.iter().fold(0, weight))).unzip();
            frame.value(loader.shards.local()[local]).numbers(labels.into_iter()).numbers(weights.into_iter())
        })
    };
    let reports: Vec<Mutex<Vec<Report>>> = loader.for_each_local();
    let receive = |_, message: &mut FrameReader| {
        let local = loader.shards.recipient(message)?;
        let from = loader.shards.read_shard(message)?;
        let labels = Vec::from_iter(message.numbers()?.iter().map(|&label| label as Label));
        let mut weights = vec![0; labels.len()];
        message.numbers_into(&mut weights)?;
        reports[local].lock().push(Report { from, labels, weights });
        Ok(())
    };
    rounds.exchange(loader.local_shards(), (), send, receive).await?;
    let mut reports = Vec::from_iter(reports.into_iter().map(Mutex::into_inner));
    reports.iter_mut().for_each(|reports| reports.sort_unstable_by_key(|report| report.from));
    Ok(reports)
}

/// The place of each of `some` among `all`. Both are sorted, so each search gallops on from where the last one ended.
fn ranks_among(all: &[Label], some: &[Label]) -> Vec<u32> {
    let mut place = 0;
    let find = |&label: &Label| {
        let mut reach = 8;
        while all.get(place + reach).is_some_and(|&other| other < label) {
            place += reach;
            reach *= 2;
        }
        place += all[place..all.len().min(place + reach)].partition_point(|&other| other < label);
        place as u32
    };
    some.iter().map(find).collect()
}

/// Sends each arc between two clusters to the shard of its tail's cluster. `parents` are ids in `space`.
async fn send_arcs(
    loader: &Loader,
    rounds: &mut Rounds,
    finer: &Level,
    parents: &[Vec<u32>],
    space: IdSpace,
    depth: usize,
) -> Result<ArcInbox> {
    let mut fetched = finer.halo.ghosts.blank(loader);
    finer.halo.ghosts.fetch(loader, rounds, parents, &mut fetched).await?;
    let send = |local: usize, outbox: &Outbox| {
        let mut batches = Vec::from_iter((0..loader.shards.count()).map(|_| ArcBatch::default()));
        let mut leaving = Vec::new();
        let mut outcome = Ok(());
        finer.arcs[local].for_each_row(&fetched, |rank, heads, weights| {
            let parent = parents[local][rank];
            leaving.clear();
            leaving.extend(
                heads.iter().copied().zip(weights.iter().copied()).filter(|&(head, _)| head != parent),
            );
            if depth == 0 && leaving.len() > MANY_ARCS {
                thin_out(&mut leaving, rank);
            }
            let (shard, tail) = space.locate(parent);
            let batch = &mut batches[shard];
            leaving.iter().for_each(|&(head, weight)| batch.push(tail, head, weight));
            if batch.is_full() && outcome.is_ok() {
                outcome = batch.send(loader, outbox, shard);
            }
        });
        outcome?;
        loader.shards.all_in_turn().try_for_each(|shard| batches[shard].send(loader, outbox, shard))
    };
    let inbox = ArcInbox::new(loader);
    let receive = |_, message: &mut FrameReader| inbox.receive(loader, message);
    rounds.exchange(loader.local_shards(), (), send, receive).await?;
    Ok(inbox)
}

/// Lets every other arc stand for two.
#[inline]
fn thin_out(arcs: &mut Vec<(u32, ArcWeight)>, rank: usize) {
    let mut is_kept = rank.is_multiple_of(2);
    arcs.retain_mut(|(_, weight)| {
        *weight = ArcWeight::nearest(2 * weight.value());
        is_kept = !is_kept;
        is_kept
    });
}

impl Contraction {
    /// The positions of the finer level's vertices, given those of the coarser level's.
    pub async fn project(
        mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        coarser: &[Vec<u32>],
        line: &Line,
    ) -> Result<Vec<Vec<u32>>> {
        let mut fetched = self.clusters.blank(loader);
        self.clusters.fetch(loader, rounds, coarser, &mut fetched).await?;
        loader.workers.map(self.offsets.iter_mut().zip(&self.parents), |(offsets, parents)| {
            for (offset, &parent) in offsets.iter_mut().zip(parents) {
                *offset = line.advance(fetched[parent as usize], *offset);
            }
        });
        Ok(self.offsets)
    }
}
