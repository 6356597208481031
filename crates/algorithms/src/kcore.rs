//! The k-core of the simple undirected graph, or every vertex's core number.
//!
//! Removing vertices with fewer than k neighbours until none is left gives the k-core. Doing so for k = 1, 2, 3, …
//! gives core numbers: that of a vertex is k − 1 if it goes on the way to the k-core (Matula and Beck, 1983). So one
//! lane answers all jobs with the same filter, each as it reaches that job's k.
//!
//! On several nodes each k takes a few barriers, and there may be thousands. But any subgraph that contains the k-core
//! can be peeled to it. So while the nodes have time to spare, a lane *leaps* over a band of values of k, and leaves a
//! copy of itself to go through them one by one. That removes the band's vertices twice, and shares the barriers.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Graph, Narrowing, Needs, Peel, Peeling, Result, Shells, Subgraph, ones};
use phantom_format::jobs::Wanted;
use serde::Deserialize;

use crate::algorithm::{Planned, SharedAlgorithm, Thinning};

/// A band spans at most one core for every so many before it. Higher cores are smaller, so more fit in a band.
const CORES_BEFORE_A_BAND: u32 = 16;

/// A narrower band would not make up for the barriers of its leap.
const NARROWEST_BAND: u32 = 3;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cores {
    k: Option<u64>,
}

impl SharedAlgorithm for Cores {
    const LANES: usize = Peeling::MOST_LANES;
    const THINNING: Thinning = Thinning::Lists;

    fn columns(&self) -> &'static [&'static str] {
        if self.k.is_none() { &["core"] } else { &[] }
    }

    fn edge_values(&self, has_edge_filter: bool) -> Option<Wanted> {
        has_edge_filter.then_some(Wanted::Presence)
    }

    async fn run(jobs: &[Self], graph: &mut Graph) -> Result<()> {
        for job in (0..jobs.len()).filter(|&job| jobs[job].k == Some(0)) {
            let output = graph.output(&graph.vertices_of(job), |_| ());
            graph.answer(job, output).await;
        }
        let families = families(jobs.iter(), |job, other| graph.has_same_graph(job, other));
        for families in families.chunks(graph.width()) {
            if families.iter().any(|family| family.open(graph).jobs() != 0) {
                peel(graph, jobs, families).await?;
            }
        }
        Ok(())
    }

    fn needs(jobs: &[Planned<Self>], width: usize) -> Needs {
        needs(jobs, width, Narrowing::NONE)
    }

    fn narrowed_needs(jobs: &[Planned<Self>], width: usize, narrowing: Narrowing) -> Option<Needs> {
        Some(needs(jobs, width, narrowing))
    }

    fn sweeps(&self, _: usize) -> f64 {
        // Core numbers visit each edge only a few times, but their hundreds of supersteps take as long as this.
        if self.k.is_none() { 20.0 } else { 1.0 }
    }
}

fn needs(jobs: &[Planned<Cores>], width: usize, narrowing: Narrowing) -> Needs {
    let is_alike = |job: usize, other: usize| jobs[job].first_alike == jobs[other].first_alike;
    let needs_of = |families: &[Family]| {
        let kept = families.iter().filter(|family| narrowing.keeps_any(family.jobs()));
        let needs = Peeling::needs(kept.clone().count(), lanes_for_bands(families, width, narrowing));
        let numbered = kept.filter(|family| family.numbered != 0).count();
        Needs { state: needs.state + Shells::COST * numbered, row_bytes: 2, ..needs }
    };
    let families = families(jobs.iter().map(|it| &*it.job), is_alike);
    families.chunks(width).map(needs_of).fold(Needs::default(), Needs::max)
}

/// Peels each family's graph until all its jobs are answered or withdrawn.
async fn peel(graph: &mut Graph, jobs: &[Cores], families: &[Family]) -> Result<()> {
    let copies = lanes_for_bands(families, graph.width(), graph.narrowing());
    let mut peeling =
        Peeling::new(graph, &Vec::from_iter(families.iter().map(|family| family.jobs())), copies);
    let shells = |own: usize| (families[own].numbered != 0).then(|| peeling.shells(graph, own))?;
    let shells: Vec<Option<Shells>> = (0..families.len()).map(shells).collect();
    let mut lanes = [Lane::IDLE; Peeling::MOST_LANES];
    let mut subgraphs = Vec::new();
    for (own, family) in families.iter().enumerate() {
        lanes[own] = Lane::starting(own, 0, family.open(graph), jobs);
        subgraphs.push(Subgraph {
            lane: own,
            vertices: graph.vertices_of(family.first()),
            least_k: lanes[own].k(),
        });
    }
    peeling.fill(graph, &subgraphs).await?;

    let mut lanes = graph.start_loop(lanes)?;
    while lanes.iter().any(Lane::is_busy) {
        let busy = lanes.iter().enumerate().filter(|(_, lane)| lane.is_busy());
        let peels = Vec::from_iter(busy.map(|(position, lane)| {
            let shells = shells[lane.family as usize].as_ref().filter(|_| lane.core >= lane.first_core);
            Peel { lane: position, k: lane.k(), shells: shells.map(|shells| (shells, lane.last_core)) }
        }));
        let peeled = peeling.peel(graph, &peels).await?;
        for (peel, core) in peels.iter().zip(peeled.cores) {
            lanes[peel.lane].core = core.unwrap_or(lanes[peel.lane].core);
        }

        for (own, &family) in families.iter().enumerate() {
            if lanes[own].is_of(own) {
                for job in ones(family.open(graph).with_k) {
                    if lanes[own].core >= saturated(jobs[job].k) {
                        let members = peeling.remaining(graph, own);
                        let output = graph.output(&members, |_| ());
                        graph.answer(job, output).await;
                    }
                }
                lanes[own].aim(family.open(graph), jobs);
            }
            if family.open(graph).numbered == 0 {
                stop_bands(&mut *lanes, own);
            } else if let Some(shells) = &shells[own]
                && !lanes.iter().any(|lane| lane.is_of(own) && lane.is_busy())
            {
                for job in ones(family.open(graph).numbered) {
                    let output = graph.output(&graph.vertices_of(job), |v| shells.get(v));
                    graph.answer(job, output).await;
                }
            }
        }

        if peeled.has_lost_copies {
            let subgraphs = return_to_lowest_bands(graph, &mut *lanes, jobs, families, &shells);
            peeling.fill(graph, &subgraphs).await?;
        } else if peeled.has_time_to_spare {
            for &Peel { lane, .. } in &peels {
                let own = lanes[lane].family as usize;
                let idle = peeling.usable_lanes().find(|&other| other != own && !lanes[other].is_busy());
                if let Some(idle) = idle
                    && let Some(band) = lanes[lane].leap()
                {
                    peeling.copy(graph, lane, idle);
                    lanes[idle] = band;
                }
            }
        }
        graph.next_round(&lanes)?;
    }
    Ok(())
}

/// Stops all of a family's lanes but its own.
fn stop_bands(lanes: &mut [Lane], own: usize) {
    for (_, lane) in lanes.iter_mut().enumerate().filter(|(other, lane)| *other != own && lane.is_of(own)) {
        *lane = Lane::IDLE;
    }
}

/// Checkpoints do not hold bands, so a family that had some starts again at the lowest, without the vertices that are
/// known to be below it. Gives what their own lanes must be filled with.
fn return_to_lowest_bands(
    graph: &mut Graph,
    lanes: &mut [Lane],
    jobs: &[Cores],
    families: &[Family],
    shells: &[Option<Shells>],
) -> Vec<Subgraph> {
    let before = lanes.to_vec();
    (0..families.len()).for_each(|own| stop_bands(lanes, own));
    let mut subgraphs = Vec::new();
    for (own, family) in families.iter().enumerate() {
        let busy = before.iter().enumerate().filter(|(_, lane)| lane.is_of(own) && lane.is_busy());
        if let Some(shells) = &shells[own]
            && busy.clone().any(|(other, _)| other != own)
            && let Some(lowest) = busy.map(|(_, lane)| lane.next_band()).min()
        {
            // It goes one core further where checkpoints hold it, or a pass that is often stopped might never end.
            let leaps_from = lowest.saturating_add(1);
            lanes[own] = Lane { leaps_from, ..Lane::starting(own, lowest, family.open(graph), jobs) };
            let vertices = graph.vertices_of(family.first());
            let vertices = graph.filter(&vertices, |v| !(1..lowest).contains(&shells.get(v)));
            subgraphs.push(Subgraph { lane: own, vertices: (*vertices).clone(), least_k: lanes[own].k() });
        }
    }
    subgraphs
}

/// What a lane is doing. Each family starts in the lane of its own position, and bands take any that is idle.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Lane {
    family: u32,
    /// The highest core that it has been peeled to.
    core: u32,
    /// It is peeled straight to this core.
    first_core: u32,
    /// From there it goes one core at a time to this one, and numbers the vertices that it removes.
    last_core: u32,
    /// It does not leap before it has reached this core.
    leaps_from: u32,
}

impl Lane {
    const IDLE: Self = Self { family: u32::MAX, core: 0, first_core: 0, last_core: 0, leaps_from: 0 };

    fn starting(family: usize, first_core: u32, open: Family, jobs: &[Cores]) -> Self {
        let mut lane = Self { family: family as u32, first_core, ..Self::IDLE };
        lane.aim(open, jobs);
        lane
    }

    fn is_of(&self, family: usize) -> bool {
        self.family as usize == family
    }

    fn is_busy(&self) -> bool {
        self.core < self.last_core
    }

    /// The core that it is being peeled to now.
    fn k(&self) -> u32 {
        self.first_core.max(self.core.saturating_add(1))
    }

    /// Sends a family's own lane on to the next core that one of its open jobs needs.
    fn aim(&mut self, open: Family, jobs: &[Cores]) {
        let least_k = ones(open.with_k).filter_map(|job| jobs[job].k).min();
        self.last_core = if open.jobs() == 0 { 0 } else { saturated(least_k) };
        if open.numbered == 0 {
            self.first_core = self.last_core;
        }
    }

    /// The core from which it has yet to number vertices.
    fn next_band(&self) -> u32 {
        self.first_core.max(self.core)
    }

    /// Leaps over a band of cores, and gives the lane that must go through them instead.
    fn leap(&mut self) -> Option<Self> {
        let first_core = self.next_band();
        let ahead = self.last_core.saturating_sub(first_core);
        let band = (first_core / CORES_BEFORE_A_BAND).min(ahead / 2).max(NARROWEST_BAND);
        (ahead > band && self.core >= self.leaps_from).then(|| {
            self.first_core = first_core + band;
            Self { first_core, last_core: self.first_core, ..*self }
        })
    }
}

/// A k as a lane counts it. The core of the largest is empty, since no vertex has so many neighbours.
fn saturated(k: Option<u64>) -> u32 {
    k.and_then(|k| k.try_into().ok()).unwrap_or(Peeling::EMPTY_CORE)
}

fn lanes_for_bands(families: &[Family], width: usize, narrowing: Narrowing) -> usize {
    if !families.iter().any(|family| narrowing.keeps_any(family.numbered)) {
        return 0;
    }
    let kept = families.iter().filter(|family| narrowing.keeps_any(family.jobs())).count();
    (width - families.len()).min(narrowing.breadth.saturating_sub(kept))
}

/// The jobs with one filter, as bits.
#[derive(Clone, Copy, Default)]
struct Family {
    /// Those that ask for core numbers.
    numbered: u64,
    /// Those that ask for a k-core.
    with_k: u64,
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
