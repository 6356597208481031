//! Which jobs can share a pass, and how much memory it needs. The coordinator asks, before anything runs.
//!
//! Jobs that are the [`same`] are computed once. The others are grouped into *families*, most of them of one job, and
//! each family is one program for the engine. What a program needs is found by the engine's rehearsal of it.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_engine::{Copies, Demand, Footprint, Needs, rehearse};
use phantom_format::jobs::{Id, Job};
use phantom_layout::Census;

use crate::entry::{Entry, planned_sources};
use crate::registry::Registry;

/// A pass may have this many jobs even if it has fewer lanes, since families share those.
const JOBS_IN_FAMILIES: usize = 32;

/// The most that the filters and sources of a shared pass may take, which also travel to each node as one message.
const MOST_WORDING: u64 = 64 << 20;

/// The widths at which a pass can run, widest first. Stores have no others that would save much memory.
pub const WIDTHS: [usize; 6] = [64, 32, 16, 8, 4, 1];

/// A pass is not widened beyond this much state for each vertex, even where memory is plentiful. With twice as
/// much, a night's PageRanks are hardly quicker and take a quarter more memory.
const ROOMY_STATE_A_VERTEX: u64 = 176;

/// State of less than this on a node is never worth more barriers.
const NEGLIGIBLE_STATE: u64 = 32 << 20;

/// Whether two jobs are sure to have the same answer.
pub fn same(a: &Job, b: &Job) -> bool {
    a.algorithm == b.algorithm && a.params == b.params && has_same_graph(a, b)
}

fn has_same_graph(a: &Job, b: &Job) -> bool {
    a.filter == b.filter && a.sources == b.sources && a.sources_where == b.sources_where
}

fn distinct<'a>(jobs: &[&'a Job]) -> Vec<&'a Job> {
    let is_first = |i: &usize| !jobs[..*i].iter().any(|earlier| same(earlier, jobs[*i]));
    (0..jobs.len()).filter(is_first).map(|i| jobs[i]).collect()
}

/// Groups distinct jobs into families, by their positions.
pub(crate) fn families(entry: &Entry, jobs: &[&Job]) -> Vec<Vec<usize>> {
    let mut by_graph: Vec<Vec<usize>> = Vec::new();
    for (position, job) in jobs.iter().enumerate() {
        match by_graph.iter_mut().find(|group| has_same_graph(jobs[group[0]], job)) {
            Some(group) => group.push(position),
            None => by_graph.push(vec![position]),
        }
    }
    let split = |group: Vec<usize>| match group.len() == 1 || (entry.is_family)(&pick(jobs, &group)) {
        true => vec![group],
        false => group.into_iter().map(|position| vec![position]).collect(),
    };
    by_graph.into_iter().flat_map(split).collect()
}

pub(crate) fn pick<'a>(jobs: &[&'a Job], positions: &[usize]) -> Vec<&'a Job> {
    positions.iter().map(|&position| jobs[position]).collect()
}

/// What the program for one family needs, and how much of it there is.
struct Planned {
    needs: Arc<Needs>,
    sources: usize,
    outputs: usize,
}

fn plan(entry: &Entry, jobs: &[&Job]) -> Vec<Planned> {
    let plan_family = |positions: Vec<usize>| {
        let family = pick(jobs, &positions);
        let sources = planned_sources(family[0]);
        Planned { needs: needs(entry, &family), sources, outputs: family.len() }
    };
    families(entry, jobs).into_iter().map(plan_family).collect()
}

/// Rehearses a family's program. Filling a pass asks about the same few again and again, so answers are remembered.
fn needs(entry: &Entry, family: &[&Job]) -> Arc<Needs> {
    /// The algorithm, the jobs' parameters, and whether they have a filter and sources.
    type Key = (TypeId, String, bool, bool);
    const MOST_REMEMBERED: usize = 512;
    const LONGEST_KEY: usize = 2048;
    static REMEMBERED: Mutex<BTreeMap<Key, Arc<Needs>>> = Mutex::new(BTreeMap::new());

    let parameters: Vec<_> = family.iter().map(|job| &job.params).collect();
    let parameters = serde_json::to_string(&parameters).expect("JSON can be written as JSON");
    let is_filtered = family[0].filter.is_some();
    let has_sources = family[0].has_sources();
    let is_brief = parameters.len() <= LONGEST_KEY;
    let key = (entry.algorithm, parameters, is_filtered, has_sources);
    if let Some(needs) = REMEMBERED.lock().get(&key) {
        return needs.clone();
    }
    let needs = Arc::new(rehearse(&(entry.program)(family), is_filtered, has_sources));
    let mut remembered = REMEMBERED.lock();
    if remembered.len() == MOST_REMEMBERED {
        remembered.clear();
    }
    if is_brief {
        remembered.insert(key, needs.clone());
    }
    needs
}

/// About what a job's filter and sources take on every node, in all the forms that a pass keeps of them.
fn wording(job: &Job) -> u64 {
    let source = |id: &Id| 160 + if let Id::Text(text) = id { 3 * text.len() } else { 0 };
    let sources: usize = job.sources.iter().flatten().map(source).sum();
    (sources + job.filters().map(str::len).sum::<usize>()) as u64
}

/// What the inputs of some distinct jobs take on a node, apart from the engine's sets of their subgraphs.
pub(crate) fn input_bytes(jobs: &[&Job], census: &Census) -> u64 {
    // A filter's verdicts, those of them that are in the job's graph, and the engine's copy of those.
    let source_sets = jobs.iter().filter(|job| job.sources_where.is_some()).count() as u64;
    jobs.iter().map(|job| wording(job)).sum::<u64>() + source_sets * 3 * census.vertices / 8
}

/// Whether a pass has lanes for one more distinct job.
fn has_room(entry: &Entry, pass: &[&Job], job: &Job) -> bool {
    let jobs = [pass, &[job]].concat();
    let programs = plan(entry, &jobs);
    let lanes = programs.iter().map(|program| program.needs.lanes()).min().unwrap_or(1);
    if programs.len() > lanes || jobs.len() > lanes.max(JOBS_IN_FAMILIES) {
        return false;
    }
    // Where each source is a task, a job joins while the last gang of those has idle lanes and the pass is short.
    let tasks = |programs: &[Planned]| {
        let counts = programs.iter().filter_map(|program| program.needs.tasks_for_sources(program.sources));
        counts.reduce(usize::saturating_add)
    };
    tasks(&programs).is_none_or(|tasks_with_job| {
        let tasks_before = tasks(&plan(entry, pass)).unwrap_or(0);
        !tasks_before.is_multiple_of(lanes) && tasks_with_job <= 2 * lanes
    })
}

impl Registry {
    /// Whether `job` can join a pass. A repeat of one of its jobs always can, and costs nothing.
    pub fn can_share(self, pass: &[&Job], job: &Job) -> bool {
        let Some(first) = pass.first() else { return true };
        if first.algorithm != job.algorithm {
            return false;
        }
        let Ok(entry) = self.checked_all(&[pass, &[job]].concat()) else { return false };
        pass.iter().any(|other| same(other, job))
            || (pass.iter().chain([&job]).map(|job| wording(job)).sum::<u64>() <= MOST_WORDING
                && pass.iter().all(|other| (entry.is_alike)(other, job))
                && needs(entry, &[first]).has_format_of(&needs(entry, &[job]))
                && has_room(entry, &distinct(pass), job))
    }

    /// How many tasks of a pass of jobs like this one run at once, unless memory is short.
    pub fn width(self, job: &Job, census: &Census) -> usize {
        let Ok(entry) = self.checked_all(&[job]) else { return 1 };
        let needs = needs(entry, &[job]);
        // Mirrors are left out, so that every mirroring mode runs the same passes.
        let masters = Census { mirrors: 0, phantoms: 0, ..*census };
        let is_roomy = |&width: &usize| {
            let state = Footprint::of_gang(&needs, &masters, width).state;
            state <= NEGLIGIBLE_STATE.max(census.vertices * ROOMY_STATE_A_VERTEX)
        };
        WIDTHS.into_iter().filter(|&width| width <= needs.lanes()).find(is_roomy).unwrap_or(1)
    }

    /// The parts of a pass's memory on a node, if at most `width` of its tasks run at once.
    pub fn footprint(self, pass: &[&Job], census: &Census, copies: Copies, width: usize) -> Footprint {
        let Ok(entry) = self.checked_all(pass) else { return Footprint::default() };
        let jobs = distinct(pass);
        let programs = plan(entry, &jobs);
        let demands = programs.iter().map(|Planned { needs, sources, outputs }| Demand {
            needs,
            sources: *sources,
            outputs: *outputs,
        });
        let footprint = Footprint::of(&Vec::from_iter(demands), census, copies, width);
        Footprint { fixed: footprint.fixed + input_bytes(&jobs, census), ..footprint }
    }

    /// The most memory that a pass takes on a node at its usual [`width`](Self::width), with a checkpoint or its outputs
    /// on their way to disk.
    pub fn memory(self, pass: &[&Job], census: &Census, copies: Copies) -> u64 {
        let width = pass.first().map_or(1, |first| self.width(first, census));
        self.footprint(pass, census, copies, width).total()
    }
}
