//! Policy for groups: how the ring is divided for one snapshot's queue.
//!
//! Each group holds the whole topology and runs passes of its own. Small groups cut fewer edges and wait at fewer
//! barriers, but they take longer to form, and leave less memory for the lanes of a pass. So every division that fits
//! is [forecast](super::cost::forecast), and the one that ends soonest wins. Groups that already stand cost nothing to
//! form, which is why a failure rarely disturbs the others.

use phantom_algorithms::Copies;
use phantom_api::JobId;
use phantom_format::jobs::Job;
use phantom_layout::{Census, Mirroring};
use phantom_protocol::RunId;

use super::cost::{self, Bundle, Capacity, Hardware};
use super::decision::PlannedGroup;
use super::layouts;
use super::queue::Queued;
use crate::ids::NodeId;
use crate::runs::{Group, memory};
use crate::sizing;
use crate::view::View;

/// New groups multiply the memory in use, so they must promise to end this much sooner than what there is.
const WORTH_FORMING: f64 = 1.15;
/// A group must have room for every job at this width. Narrower, a job of many sources would take far longer.
const NARROWEST: usize = 4;
/// Each doubling of the number of groups must gain this much more.
const WORTH_DOUBLING: f64 = 0.02;
/// A queue that one group would finish so soon, even with no job sharing a pass, is not worth dividing.
const SECONDS_WORTH_DIVIDING: f64 = 2.0;
/// A layout is predicted from counts alone, so a group is given this much more memory than predicted.
const SLACK: f64 = 1.1;
/// How many of the newest bundles of its algorithm a job is offered to.
const OPEN_BUNDLES: usize = 8;

/// What a division must respect.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Constraints {
    /// The number of groups that the oldest job asks for.
    pub required: Option<usize>,
    /// Groups of this many nodes, or fewer, have turned out to be too small.
    pub too_small: usize,
}

/// The queued jobs that could share a pass.
pub struct PlannedBundle {
    pub jobs: Vec<JobId>,
    /// The most of them that fit in the smallest group.
    pub widest: usize,
}

#[derive(Default)]
pub struct Division {
    /// Empty if there is to be one group, over the whole ring.
    pub groups: Vec<PlannedGroup>,
    pub bundles: Vec<PlannedBundle>,
    /// The forecast.
    pub seconds: f64,
    /// Whether some division was ruled out only by the memory that running work holds.
    pub was_cramped: bool,
}

/// Chooses a division for these jobs. With `may_keep`, the groups that stand may be part of it.
pub fn divide(
    view: View,
    snapshot: RunId,
    jobs: &[&Queued],
    constraints: Constraints,
    may_keep: bool,
) -> Division {
    let stored = &view.tables.snapshots[snapshot];
    // Under `full-records` a layout holds properties, and those are never copied to groups.
    if constraints.required == Some(1) || stored.shape.mirroring == Mirroring::FullRecords {
        return Division::default();
    }
    let mut planner = Planner { view, snapshot, constraints, bundles: Vec::new(), was_cramped: false };
    let standing = if may_keep { planner.standing_groups() } else { Vec::new() };
    let ring = view.members.ring().nodes();
    let rates = planner.describe(ring).rates;
    let one_by_one: f64 = jobs.iter().map(|queued| rates.seconds_alone(queued.sweeps)).sum();
    let is_trifling = one_by_one < SECONDS_WORTH_DIVIDING;
    if is_trifling && standing.is_empty() && constraints.required.is_none() {
        return Division::default();
    }
    planner.bundles = bundle(view, jobs);

    let kept = planner.best(planner.completions(&standing), 1.0);
    let division = match (kept, constraints.required) {
        // A silent machine may yet speak, and find its group as it left it.
        (Some((_, kept)), required) if required.is_some() || !view.members.bypassed().is_empty() => kept,
        (_, Some(required)) => {
            let mut counts = (2..=required.min(ring.len())).rev();
            counts.find_map(|count| planner.weigh(&planner.split(ring, count))).unwrap_or_default()
        }
        (kept, None) => {
            let whole = planner.weigh(&[ring.to_vec()]).map(|whole| (whole.seconds, whole));
            let fresh = planner.best(planner.even_divisions(), WORTH_FORMING);
            let choices = [kept, whole, fresh].into_iter().flatten();
            choices.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, division)| division).unwrap_or_default()
        }
    };
    Division { was_cramped: planner.was_cramped, ..division }
}

/// Packs jobs as passes would, if memory were no limit. Of identical jobs only one is kept.
fn bundle<'a>(view: View, jobs: &[&'a Queued]) -> Vec<Vec<&'a Queued>> {
    let mut bundles: Vec<Vec<&Queued>> = Vec::new();
    for (position, &queued) in jobs.iter().enumerate() {
        if queued.options.sharing
            && jobs[..position].iter().any(|earlier| earlier.question == queued.question)
        {
            continue;
        }
        let is_akin = |bundle: &&mut Vec<&Queued>| {
            queued.options.sharing
                && bundle[0].options == queued.options
                && bundle[0].job.algorithm == queued.job.algorithm
        };
        let mut open = bundles.iter_mut().rev().filter(is_akin).take(OPEN_BUNDLES);
        match open.find(|bundle| view.algorithms.can_share(&lanes(bundle), &queued.job)) {
            Some(bundle) => bundle.push(queued),
            None => bundles.push(vec![queued]),
        }
    }
    bundles
}

fn lanes<'a>(jobs: &[&'a Queued]) -> Vec<&'a Job> {
    jobs.iter().map(|queued| &queued.job).collect()
}

/// The members of each group.
type Members = Vec<Vec<NodeId>>;

struct Planner<'a> {
    view: View<'a>,
    snapshot: RunId,
    constraints: Constraints,
    bundles: Vec<Vec<&'a Queued>>,
    was_cramped: bool,
}

/// The divisions that are worth weighing.
impl Planner<'_> {
    /// The snapshot's groups that are formed or being formed, and no more than are required. Of two that share a
    /// node, the newer counts.
    fn standing_groups(&self) -> Members {
        let built = self.view.runs.layouts_of(self.snapshot).map(|layout| (layout.id.0, &*layout.group));
        let building = self.view.runs.builds_of(self.snapshot).map(|attempt| (attempt.run, &*attempt.group));
        let mut groups: Vec<(RunId, &Group)> = built.chain(building).collect();
        groups.sort_by_key(|&(run, _)| std::cmp::Reverse(run));
        let mut standing: Members = Vec::new();
        for (_, group) in groups {
            let is_usable = !group.spans_ring() && group.nodes().len() > self.constraints.too_small;
            if is_usable && !standing.iter().any(|newer| group.overlaps(newer)) {
                standing.push(group.nodes().to_vec());
            }
        }
        // A node that returns may bring back a group from an earlier division.
        standing.truncate(self.constraints.required.unwrap_or(usize::MAX));
        standing
    }

    /// The standing groups, with each sensible use of the nodes that are in none of them.
    fn completions(&self, standing: &Members) -> Vec<Members> {
        let Some(smallest) = standing.iter().map(Vec::len).min() else { return Vec::new() };
        let ring = self.view.members.ring().nodes().iter().copied();
        let spare: Vec<_> = ring.filter(|node| !standing.iter().any(|group| group.contains(node))).collect();
        let most = match self.constraints.required {
            Some(required) => required.saturating_sub(standing.len()),
            None => (spare.len() / smallest).max(1),
        };
        let counts = [most, most.min(1), 0].map(|count| count.min(spare.len()));
        counts.into_iter().map(|count| [standing.clone(), self.split(&spare, count)].concat()).collect()
    }

    /// Divisions of the whole ring into groups of whole machines, with sizes about a quarter apart.
    fn even_divisions(&self) -> Vec<Members> {
        let ring = self.view.members.ring();
        let mut counts = Vec::new();
        let mut size = 1;
        while ring.machines() / size >= 2 {
            counts.push(ring.machines() / size);
            size += (size / 4).max(1);
        }
        counts.dedup();
        counts.into_iter().map(|count| self.split(ring.nodes(), count)).collect()
    }

    /// Cuts nodes into so many runs of about equal length. A machine's stay together, if there are enough machines.
    fn split(&self, nodes: &[NodeId], count: usize) -> Members {
        let machine = |node: &NodeId| &self.view.members.roster().process(*node).machine;
        let mut units: Vec<_> = nodes.chunk_by(|a, b| machine(a) == machine(b)).collect();
        if units.len() < count {
            units = nodes.chunks(1).collect();
        }
        let shards = self.view.tables.snapshots[self.snapshot].shape.shards.len();
        let run = |number: usize| {
            let mut members =
                units[number * units.len() / count..(number + 1) * units.len() / count].concat();
            members.truncate(shards);
            members
        };
        (0..count).map(run).collect()
    }
}

/// Weighing them.
impl Planner<'_> {
    /// The division that ends soonest, with its forecast times the `handicap`.
    fn best(&mut self, candidates: Vec<Members>, handicap: f64) -> Option<(f64, Division)> {
        let is_required = self.constraints.required.is_some();
        let mut divisions = candidates.iter().filter_map(|members| self.weigh(members)).map(|division| {
            let doublings = (division.groups.len().max(1) as f64).log2();
            (division.seconds * handicap * (1.0 + WORTH_DOUBLING * doublings), division)
        });
        // The candidates with the most groups come first.
        if is_required { divisions.next() } else { divisions.min_by(|a, b| a.0.total_cmp(&b.0)) }
    }

    /// Forecasts a division, unless one of its groups could not run every job.
    fn weigh(&mut self, members: &[Vec<NodeId>]) -> Option<Division> {
        let roster = self.view.members.roster();
        let is_whole = members[0].len() == self.view.members.ring().nodes().len();
        let fewest = members.iter().map(Vec::len).min()?;
        let estimate = sizing::layout(&self.view.tables.snapshots[self.snapshot].graph, fewest);
        let budget = memory::budget(&members.concat(), roster);
        let room = ((budget as f64 / SLACK) as u64).saturating_sub(estimate.census.bytes);
        let needs =
            |jobs: &[&Queued]| self.view.algorithms.memory(&lanes(jobs), &estimate.census, Copies::Stored);
        if !is_whole {
            let narrowed = |queued: &&Queued| {
                let algorithms = self.view.algorithms;
                algorithms.footprint(&[&queued.job], &estimate.census, Copies::Stored, NARROWEST).total()
            };
            let largest_job = self.bundles.iter().flatten().map(narrowed).max().unwrap_or(0);
            let fits = largest_job <= room && estimate.build_peak <= budget && estimate.check().is_ok();
            if !fits || fewest <= self.constraints.too_small {
                return None;
            }
            let least = estimate.build_peak.max(estimate.census.bytes + largest_job);
            let is_cramped = |nodes: &Vec<NodeId>| {
                !self.is_standing(nodes) && layouts::reclaimable(self.view, nodes, None) < least
            };
            if self.constraints.required.is_none() && members.iter().any(is_cramped) {
                self.was_cramped = true;
                return None;
            }
        }

        let mut bundles = Vec::new();
        let mut planned_bundles = Vec::new();
        for jobs in &self.bundles {
            let widths = Vec::from_iter(1..=jobs.len());
            let widest = widths.partition_point(|&width| needs(&jobs[..width]) <= room).max(1);
            bundles.push(Bundle { lanes: jobs.iter().map(|queued| queued.sweeps).collect(), widest });
            planned_bundles
                .push(PlannedBundle { jobs: jobs.iter().map(|queued| queued.id).collect(), widest });
        }
        let groups: Vec<_> = members.iter().map(|nodes| self.describe(nodes)).collect();
        let capacity = |group: &PlannedGroup| Capacity {
            free_in: if self.is_standing(&group.nodes) { 0.0 } else { group.seconds_to_form },
            rates: group.rates,
        };
        let seconds = cost::forecast(&Vec::from_iter(groups.iter().map(capacity)), &bundles);
        let groups = if is_whole { Vec::new() } else { groups };
        Some(Division { groups, bundles: planned_bundles, seconds, was_cramped: false })
    }

    fn is_standing(&self, nodes: &[NodeId]) -> bool {
        self.view.runs.layouts_of(self.snapshot).any(|layout| layout.group.nodes() == nodes)
            || self.view.runs.builds_of(self.snapshot).any(|attempt| attempt.group.nodes() == nodes)
    }

    fn describe(&self, nodes: &[NodeId]) -> PlannedGroup {
        let members = self.view.members;
        let within = Hardware::of(nodes, members.roster());
        // Topology is fetched from the whole ring.
        let ring = members.ring().nodes();
        let fetching =
            Hardware { bytes_a_second: members.roster().link_among(ring).bytes_a_second, ..within };
        let census = self.predict_census(nodes.len());
        PlannedGroup {
            nodes: nodes.to_vec(),
            rates: within.rates(&census),
            seconds_to_form: fetching.seconds_to_form(&census, ring.len()),
        }
    }

    /// Counts alone do not show how well the vertices are placed, so a layout that stands corrects the prediction.
    fn predict_census(&self, nodes: usize) -> Census {
        let graph = &self.view.tables.snapshots[self.snapshot].graph;
        let slots = |census: Census| (census.mirrors + census.phantoms).max(1) as f64;
        let widest = self.view.runs.layouts_of(self.snapshot).max_by_key(|layout| layout.group.nodes().len());
        let correction = widest.filter(|layout| layout.group.nodes().len() > 1).map_or(1.0, |layout| {
            slots(layout.censuses.most) / slots(sizing::layout(graph, layout.group.nodes().len()).census)
        });
        let census = sizing::layout(graph, nodes).census;
        let corrected = |count: u64| (count as f64 * correction) as u64;
        Census {
            mirrors: corrected(census.mirrors),
            phantoms: corrected(census.phantoms),
            slots: corrected(census.slots),
            ..census
        }
    }
}
