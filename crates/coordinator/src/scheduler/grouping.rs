//! Policy for groups: how the ring is divided for one snapshot's queue.
//!
//! Groups that take work from one queue end by Graham's bound: the time to form them, plus the work over their number,
//! plus part of the longest turn, which is costly to divide. Small groups lower the middle term, since they send fewer bytes and
//! seldom have the machine that is slowest at the moment, and they raise the other two.
//! The rule is to take the *fewest* groups whose bound is close to
//! the least. Groups that stand cost nothing to form, which is why a failure rarely disturbs the others.

use std::collections::BTreeMap;

use phantom_layout::Mirroring;
use tracing::debug;

use super::divisions::{Divider, Division};
use super::drafts::{self, Draft};
use super::measurements::{Measurements, Shape};
use super::weights::{self, Weight, Work};
use crate::ids::NodeId;
use crate::runs::memory;

/// Each group takes the memory of another graph, and suffers more from a pass that is longer than expected. So more
/// of them must end this much sooner.
pub const WORTH_FORMING: f64 = 1.15;
/// The same, between divisions that must both be formed from nothing.
const WORTH_ANOTHER: f64 = 1.02;

/// Chooses a division for this work, or none. With `may_keep`, the groups that stand may be part of it.
pub fn divide(divider: Divider, drafts: &[Draft], measured: &Measurements, may_keep: bool) -> Division {
    let Divider { view, snapshot, constraints } = divider;
    let ring = view.members.ring().nodes();
    // Under `full-records` a layout holds properties, and those are never copied to groups.
    let holds_records = view.tables.snapshots[snapshot].shape.mirroring == Mirroring::FullRecords;
    if constraints.required == Some(1) || holds_records {
        return Division::new();
    }
    let mut scales = Scales { divider, drafts, measured, by_size: BTreeMap::new() };
    let is_divided = |division: &Division| division[0].len() < ring.len();
    // On one host several groups would take more memory, and share the same cores.
    if constraints.required.is_none() && view.members.roster().share_a_host(ring) {
        let mut fewer = divider.enough_for_one_host();
        if !fewer.is_empty() {
            fewer.push(vec![ring.to_vec()]);
        }
        return scales.choose(fewer).filter(is_divided).unwrap_or_default();
    }
    let mut kept = if may_keep { divider.completions() } else { Vec::new() };
    kept.retain(|division| scales.bound(division).is_some());
    if let Some(required) = constraints.required {
        let most = kept.iter().map(Vec::len).max();
        kept.retain(|division| Some(division.len()) == most);
        let mut fresh = (2..=required.min(ring.len())).rev().map(|count| divider.split_ring(count));
        let kept = scales.choose(kept);
        return kept.or_else(|| fresh.find(|division| scales.bound(division).is_some())).unwrap_or_default();
    }
    // A silent machine may yet speak, and find its group as it left it.
    let awaits_nodes = !kept.is_empty() && view.members.expects_returns();
    let lanes: usize = drafts.iter().map(|draft| draft.effort.lanes).sum();
    let mut fresh = divider.even_divisions();
    fresh.retain(|division| division.len() <= lanes);
    fresh.push(vec![ring.to_vec()]);
    // A group that lacks the memory to form would keep its idle members waiting for the passes of its busy ones.
    let employs_all = kept.iter().any(|division| divider.unemployed(division) == 0);
    fresh.retain(|division| {
        !awaits_nodes && (!employs_all || division.iter().all(|nodes| divider.can_form(nodes)))
    });
    scales.choose([kept, fresh].concat()).filter(is_divided).unwrap_or_default()
}

/// Weighs divisions.
struct Scales<'a> {
    divider: Divider<'a>,
    drafts: &'a [Draft<'a>],
    measured: &'a Measurements,
    /// By a group's size, and the memory of its smallest member.
    by_size: BTreeMap<(usize, u64), Option<Weight>>,
}

impl Scales<'_> {
    /// Of the divisions that would end about as soon as any, the one that uses the most nodes and has the fewest
    /// groups to form.
    fn choose(&mut self, divisions: Vec<Division>) -> Option<Division> {
        let with_bound = |division| Some((self.bound(&division)?, division));
        let bounded: Vec<_> = divisions.into_iter().filter_map(with_bound).collect();
        let by_count =
            || Vec::from_iter(bounded.iter().map(|(bound, division)| (division.len(), *bound as f32)));
        debug!(seconds_by_groups = ?by_count(), "divisions are weighed");
        let least = bounded.iter().map(|&(bound, _)| bound).fold(f64::INFINITY, f64::min);
        let is_close = |(bound, division): &(f64, Division)| {
            let is_all_new =
                division.len() > 1 && !division.iter().any(|nodes| self.divider.is_standing(nodes));
            *bound <= least * if is_all_new { WORTH_ANOTHER } else { WORTH_FORMING }
        };
        let close = bounded.into_iter().filter(is_close);
        // Machines that would have no group lose nothing by forming one.
        let disturbance = |division: &Division| {
            let to_form = division.iter().filter(|nodes| !self.divider.is_standing(nodes)).count();
            (self.divider.unemployed(division), to_form)
        };
        let fewest = close.min_by(|a, b| disturbance(&a.1).cmp(&disturbance(&b.1)).then(a.0.total_cmp(&b.0)));
        fewest.map(|(_, division)| division)
    }

    /// In how many seconds the work would have ended, unless a group could not run every job, or none could resume every pass.
    fn bound(&mut self, division: &Division) -> Option<f64> {
        let mut groups = Vec::new();
        for nodes in division {
            let weight = self.weight(nodes)?;
            groups.push((weight, self.delay(nodes, weight)));
        }
        weights::bound(&groups)
    }

    /// For how long a group is taken up by forming, and by the passes that run on its nodes already.
    fn delay(&self, nodes: &[NodeId], weight: Weight) -> f64 {
        let Divider { view, snapshot, .. } = self.divider;
        let forming =
            if self.divider.is_standing(nodes) { 0.0 } else { self.measured.seconds_to_form(weight.shape) };
        let left = view.computing_passes().map(|(pass, attempt)| {
            let theirs = attempt.group.nodes();
            let shared = theirs.iter().filter(|node| nodes.contains(node)).count();
            let seconds = || {
                drafts::seconds_left(
                    pass,
                    attempt,
                    Shape::of(view, snapshot, theirs).without_stragglers(view),
                    self.measured,
                )
            };
            if shared == 0 || pass.record.snapshot != snapshot {
                0.0
            } else {
                seconds() * shared as f64 / nodes.len() as f64
            }
        });
        forming + left.sum::<f64>()
    }

    fn weight(&mut self, nodes: &[NodeId]) -> Option<Weight> {
        let size = (nodes.len(), memory::budget(nodes, self.divider.view.members.roster()));
        if !self.by_size.contains_key(&size) {
            self.by_size.insert(size, self.weigh(nodes, size.1));
        }
        self.by_size[&size]
    }

    fn weigh(&self, nodes: &[NodeId], budget: u64) -> Option<Weight> {
        let Divider { view, snapshot, constraints } = self.divider;
        let ring = view.members.ring().nodes().len();
        if nodes.len() != ring && nodes.len() <= constraints.too_small {
            return None;
        }
        // Groups would confine a slow node to one of them, but leaving it out costs less.
        let shape = Shape::of(view, snapshot, nodes).without_stragglers(view);
        let graph = &view.tables.snapshots[snapshot].graph;
        let work = Work { graph, drafts: self.drafts, measured: self.measured, algorithms: view.algorithms };
        work.weigh(shape, budget, ring)
    }
}
