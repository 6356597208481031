//! The k-core of the simple undirected graph, or every vertex's core number.
//!
//! Removing vertices with fewer than k neighbours until none is left gives the k-core. Doing so for k = 1, 2, 3, …
//! gives core numbers: that of a vertex is k − 1 if it goes on the way to the k-core (Matula and Beck, 1983). So one
//! lane answers all jobs with the same filter, each as it reaches that job's k.
//!
//! On several nodes each k takes a few barriers, and there may be thousands. But the peeling from any core onward needs
//! only that core. So a lane *leaps* over a band of values of k, and leaves a copy of itself to go through them one by
//! one (as in Gao et al., "K-core decomposition on super large graphs with limited resources", 2022).

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Graph, Needs, Peel, Peeled, Peeling, Result, Shells, Subgraph, ones};
use serde::Deserialize;

use crate::algorithm::{Planned, SharedAlgorithm};

/// The lanes that a filter's core numbers may keep busy beside their first.
const BANDS: usize = 8;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cores {
    k: Option<u64>,
}

impl SharedAlgorithm for Cores {
    const LANES: usize = Peeling::MOST_LANES;

    fn columns(&self) -> &'static [&'static str] {
        if self.k.is_none() { &["core"] } else { &[] }
    }

    async fn run(jobs: &[Self], graph: &mut Graph) -> Result<()> {
        for job in (0..jobs.len()).filter(|&job| jobs[job].k == Some(0)) {
            let output = graph.output(&graph.vertices_of(job), |_| ());
            graph.answer(job, output).await;
        }
        let families = families(jobs.iter(), |job, other| graph.has_same_vertices(job, other));
        for families in families.chunks(graph.width()) {
            if families.iter().any(|family| family.jobs() & graph.open_jobs() != 0) {
                peel(graph, jobs, families).await?;
            }
        }
        Ok(())
    }

    fn needs(jobs: &[Planned<Self>], width: usize) -> Needs {
        let is_alike = |job: usize, other: usize| jobs[job].first_alike == jobs[other].first_alike;
        let families = families(jobs.iter().map(|it| &it.job), is_alike);
        // Families may turn out to be fewer, and so to take their turns in other company.
        let numbered = families.iter().filter(|family| family.numbered != 0).count().min(width);
        let needs = Peeling::needs(lanes(families.len(), numbered, width));
        Needs { state: needs.state + Shells::COST * numbered, row_bytes: 2, ..needs }
    }

    fn sweeps(&self, _: usize) -> f64 {
        if self.k.is_none() { 3.0 } else { 1.0 }
    }
}

/// The jobs with one filter, as bits.
#[derive(Clone, Copy, Default)]
struct Family {
    /// Those that ask for core numbers.
    numbered: u64,
    /// Those that ask for a k-core.
    with_k: u64,
}

/// The families of some jobs. Those that ask for no core numbers come first, since they end soonest.
fn families<'a>(
    jobs: impl Iterator<Item = &'a Cores>,
    is_alike: impl Fn(usize, usize) -> bool,
) -> Vec<Family> {
    let mut families: Vec<Family> = Vec::new();
    for (job, Cores { k }) in jobs.enumerate() {
        let position =
            families.iter().position(|family| is_alike(family.first(), job)).unwrap_or_else(|| {
                families.push(Family::default());
                families.len() - 1
            });
        let family = &mut families[position];
        *(if k.is_none() { &mut family.numbered } else { &mut family.with_k }) |= 1 << job;
    }
    families.sort_by_key(|family| family.numbered != 0);
    families
}

impl Family {
    fn jobs(self) -> u64 {
        self.numbered | self.with_k
    }

    fn first(self) -> usize {
        self.jobs().trailing_zeros() as usize
    }

    /// Its jobs that are still open.
    fn open(self, graph: &Graph) -> Self {
        Self { numbered: self.numbered & graph.open_jobs(), with_k: self.with_k & graph.open_jobs() }
    }

    /// The least k that its jobs ask for. No vertex has as many neighbours as the largest.
    fn least_k(self, jobs: &[Cores]) -> u32 {
        let least = ones(self.with_k).filter_map(|job| jobs[job].k).min();
        least.and_then(|k| k.try_into().ok()).unwrap_or(u32::MAX)
    }
}

/// How many lanes so many families get, of which so many ask for core numbers.
fn lanes(families: usize, numbered: usize, width: usize) -> usize {
    (families + numbered * BANDS).min(width)
}

/// What a lane is doing. The first lanes are the families' own, and the others go through bands.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Lane {
    family: u32,
    /// It has been this core, so every vertex in it has at least this core number.
    core: u32,
    /// The core that it is being peeled to, or 0 if it is idle.
    k: u32,
    /// The core at which its band ends.
    last_k: u32,
}

/// Peels each family's graph until all its jobs are answered or withdrawn.
async fn peel(graph: &mut Graph, jobs: &[Cores], families: &[Family]) -> Result<()> {
    let mut lanes = [Lane::zeroed(); Peeling::MOST_LANES];
    let mut subgraphs = Vec::new();
    for (position, family) in families.iter().enumerate() {
        let k = if family.numbered != 0 { 1 } else { family.open(graph).least_k(jobs) };
        lanes[position] = Lane { family: position as u32, core: 0, k, last_k: u32::MAX };
        subgraphs.push(Subgraph { vertices: graph.vertices_of(family.first()), least_k: k });
    }
    let numbered = families.iter().filter(|family| family.numbered != 0).count();
    let width = self::lanes(families.len(), numbered, graph.width());
    let mut peeling = Peeling::new(graph, &subgraphs, width).await?;
    let shells = Vec::from_iter(families.iter().map(|it| (it.numbered != 0).then(|| peeling.shells(graph))));

    let mut lanes = graph.start_loop(lanes)?;
    while lanes.iter().any(|lane| lane.k > 0) {
        let busy = lanes.iter().enumerate().filter(|(_, lane)| lane.k > 0);
        let peels = Vec::from_iter(busy.map(|(position, lane)| {
            // What goes on the way from one core to the next has the first one's number.
            let shells = shells[lane.family as usize].as_ref().filter(|_| lane.k == lane.core + 1);
            Peel { lane: position, k: lane.k, shells }
        }));
        for (peel, peeled) in peels.iter().zip(peeling.peel(graph, &peels).await?) {
            let core = match peeled {
                Peeled::Partly => continue,
                Peeled::ToCore(core) => core,
                Peeled::Wholly => u32::MAX,
            };
            let lane = &mut lanes[peel.lane];
            lane.core = core;
            lane.k = if core < lane.last_k { core + 1 } else { 0 };
            let Some(family) = families.get(peel.lane) else { continue };

            for job in ones(family.open(graph).with_k) {
                if peeled == Peeled::Wholly || jobs[job].k <= Some(core.into()) {
                    let members = peeling.remaining(graph, peel.lane);
                    let output = graph.output(&members, |_| ());
                    graph.answer(job, output).await;
                }
            }
            let next_asked = family.open(graph).least_k(jobs);
            if family.open(graph).numbered == 0 {
                lane.k = next_asked;
            } else if let last_k = core.saturating_add(band(graph, core)).min(next_asked)
                && last_k - core > 1
                && let Some(idle) = (families.len()..width).find(|&other| lanes[other].k == 0)
            {
                peeling.copy(graph, peel.lane, idle);
                lanes[idle] = Lane { last_k, ..lanes[peel.lane] };
                lanes[peel.lane].k = last_k;
            }
        }

        for (position, family) in families.iter().enumerate() {
            let is_own = |lane: &Lane| lane.family as usize == position;
            if let Some(shells) = &shells[position]
                && lanes.iter().all(|lane| !is_own(lane) || lane.k == 0)
            {
                for job in ones(family.open(graph).numbered) {
                    let output = graph.output(&graph.vertices_of(job), |v| shells.get(v));
                    graph.answer(job, output).await;
                }
            }
            if family.open(graph).numbered == 0 {
                lanes[families.len()..].iter_mut().filter(|lane| is_own(lane)).for_each(|lane| lane.k = 0);
            }
            if family.open(graph).jobs() == 0 {
                lanes[position].k = 0;
            }
        }
        graph.next_round(&lanes)?;
    }
    Ok(())
}

/// How many values of k to leap over from a core.
fn band(graph: &Graph, core: u32) -> u32 {
    if graph.nodes() == 1 || core < 2 { 1 } else { (core / 16).clamp(4, 16) }
}
