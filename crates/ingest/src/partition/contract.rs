//! Makes each cluster a vertex of a coarser level, and later shares that vertex's stretch of the line among its members.
//!
//! A cluster goes to the shard that its label hashes to. Each shard reports to it once, for all its members together,
//! and hears in reply the cluster's id and how much of the cluster's weight lies in lesser shards.

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Greatest, Outbox, Result, sort_words};
use wide::f32x8;

use super::arcs::{Arc, Arcs, Repeats};
use super::cluster::Label;
use super::halo::{Halo, IdSpace};
use super::level::Level;
use super::line::Line;
use super::runs::Run;
use super::votes::{ArcWeight, LANES, LONGEST_ROW, if_same, scramble};
use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};

/// How many arcs a vertex of a coarser level keeps.
const MOST_ARCS: usize = 16;

/// A cluster of the finest level keeps few of the arcs that leave it. So each time that it doubles beyond this weight, only
/// half as many of them are sent. An average vertex weighs 16.
const UNTHINNED_WEIGHT: u32 = 16384;

/// And a vertex of that level gives only half of its arcs that leave its cluster, if they are more than this many.
const MANY_ARCS: f32 = 8.0;

/// What is needed to go back from a coarser level to a finer one. Its lists are by the finer level's local shard and rank.
pub struct Contraction {
    clusters: Ghosts,
    /// Each vertex's cluster, as a place among `clusters`.
    parents: Vec<Vec<u32>>,
    /// How far along the line each vertex lies from the start of its cluster.
    offsets: Vec<Vec<u32>>,
}

/// A vertex of the finer level, as its label above its rank.
#[derive(Clone, Copy, Default)]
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

/// What one shard's vertices have heard of their clusters, by rank.
struct Memberships {
    /// The clusters' ids.
    parents: Vec<u32>,
    offsets: Vec<u32>,
    /// How often the cluster's arcs are halved.
    halvings: Vec<u8>,
}

impl Memberships {
    fn new(vertices: usize) -> Self {
        Self { parents: vec![0; vertices], offsets: vec![0; vertices], halvings: vec![0; vertices] }
    }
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
    let unthinned_weight = (UNTHINNED_WEIGHT as f32 * line.searched_one_in) as u32;
    let reply = |local: usize, outbox: &Outbox| {
        let shard = loader.shards.local()[local];
        let mut sums = vec![0u32; coarse_labels[local].len()];
        let add = |report: &Report| {
            let ranks = ranks_among(&coarse_labels[local], &report.labels);
            let before = Vec::from_iter(ranks.iter().map(|&rank| sums[rank as usize]));
            for (&rank, &weight) in ranks.iter().zip(&report.weights) {
                sums[rank as usize] = sums[rank as usize].saturating_add(weight);
            }
            (report.from, ranks, before)
        };
        for (to, ranks, before) in Vec::from_iter(reports[local].iter().map(add)) {
            let halvings = |&rank: &u32| {
                if depth == 0 { (sums[rank as usize] / unthinned_weight).max(1).ilog2() } else { 0 }
            };
            let halvings = Vec::from_iter(ranks.iter().map(halvings));
            loader.shards.send(outbox, to, |frame: Frame| {
                frame
                    .value(shard)
                    .numbers(ranks.iter().copied())
                    .numbers(before.iter().copied())
                    .numbers(halvings.iter().copied())
            })?;
        }
        *weights[local].lock() = sums;
        Ok(())
    };
    let memberships =
        Vec::from_iter(finer.weights.iter().map(|weights| Mutex::new(Memberships::new(weights.len()))));
    let take_reply = |_, message: &mut FrameReader| {
        let local = loader.shards.recipient(message)?;
        let shard = loader.shards.read_shard(message)?;
        let replies = message.numbers()?.into_iter().zip(message.numbers()?).zip(message.numbers()?);
        let Memberships { parents, offsets, halvings } = &mut *memberships[local].lock();
        for (cluster, ((rank, mut weight_before), halved)) in clusters(members[local].get(shard)).zip(replies)
        {
            for member in cluster {
                halvings[member.rank()] = halved as u8;
                parents[member.rank()] = space.first(shard) + rank as u32;
                offsets[member.rank()] = line.length_of(weight_before as u64);
                weight_before += i64::from(finer.weights[local][member.rank()]);
            }
        }
        Ok(())
    };
    rounds.exchange(loader.local_shards(), (), reply, take_reply).await?;
    drop((reports, coarse_labels, members));

    let memberships = Vec::from_iter(memberships.into_iter().map(Mutex::into_inner));
    let arcs = send_arcs(loader, rounds, finer, &memberships, space, depth).await?;
    let (mut parents, offsets): (Vec<_>, _) =
        memberships.into_iter().map(|shard| (shard.parents, shard.offsets)).unzip();
    let weights = weights.into_iter().map(Mutex::into_inner).collect();
    let coarser = Level::build(loader, rounds, weights, arcs, Repeats::AddUp, MOST_ARCS).await?;
    let references = parents.iter_mut().map(Into::into).collect();
    let (halo, ()) = Halo::register(loader, rounds, space, references, ()).await?;
    Ok((Contraction { clusters: halo.ghosts, parents, offsets }, coarser))
}

/// One shard's vertices by their cluster's shard, and there by label.
fn by_cluster(loader: &Loader, labels: &[Label]) -> Buckets<Member> {
    let mut words =
        Vec::from_iter(labels.iter().zip(0..).map(|(&label, rank)| u64::from(label) << 32 | rank));
    sort_words(&mut words, &mut Vec::new());
    let members = words.iter().map(|&word| Member(word));
    let shards =
        Vec::from_iter(members.clone().map(|member| loader.hash_shard(member.label().into()) as u32));
    Buckets::new(loader.shards.count(), &shards, members)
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

/// Sends the arcs between clusters to the shards of their tails' clusters, whose ids are in `space`.
async fn send_arcs<'a>(
    loader: &'a Loader,
    rounds: &mut Rounds,
    finer: &Level,
    memberships: &[Memberships],
    space: IdSpace,
    depth: usize,
) -> Result<Arcs<'a>> {
    let mut fetched = finer.halo.ghosts.blank(loader);
    let parents = Vec::from_iter(memberships.iter().map(|shard| &shard.parents));
    finer.halo.ghosts.fetch(loader, rounds, &parents, &mut fetched).await?;
    let arcs = Arcs::new(loader, rounds, space, finer.arcs() / 4, ArcWeight::HEAVIEST).await?;
    let send = |task: usize, outbox: &Outbox| {
        let run = &finer.runs[task];
        arcs.send(outbox, &leaving(run, &fetched, &memberships[run.local], space, depth))
    };
    rounds.exchange(finer.runs.len(), (), send, |_, message| arcs.receive(message)).await?;
    arcs.finish(rounds).await?;
    Ok(arcs)
}

/// Those of a run's arcs that leave their clusters and are not thinned out. `fetched` has the halo's clusters.
fn leaving(run: &Run, fetched: &[u32], memberships: &Memberships, space: IdSpace, depth: usize) -> Vec<Arc> {
    let mut arcs = Vec::new();
    let mut of_group = [Arc::default(); LANES * LONGEST_ROW];
    run.for_each_group(fetched, |group| {
        let parents = group.pick(&memberships.parents[run.ranks()]);
        let mut counts = f32x8::ZERO;
        for (&heads, weights) in group.values.iter().zip(group.weights) {
            let exists = weights.fast_min(f32x8::ONE);
            counts += exists - if_same(heads, parents, exists);
        }
        let mut kept = 0;
        for (lane, place) in group.lanes() {
            let rank = run.ranks().start + place;
            let parent = parents.as_array()[lane];
            let (shard, tail) = space.locate(parent);
            let halvings =
                memberships.halvings[rank] + u8::from(depth == 0 && counts.as_array()[lane] > MANY_ARCS);
            let mut arc = scramble(rank as u32, parent) as usize % (1 << halvings);
            while let Some(heads) = group.values.get(arc) {
                let head = heads.as_array()[lane];
                let weight = group.bytes[arc][lane];
                // Every arc is written, so that the compiler needs no branch, which it could not predict.
                of_group[kept] =
                    Arc { shard: shard as u32, tail, head, high: 0, weight: weight.doubled(halvings) };
                kept += usize::from((head != parent) & (weight != ArcWeight::NONE));
                arc += 1 << halvings;
            }
        }
        arcs.extend_from_slice(&of_group[..kept]);
    });
    arcs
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
