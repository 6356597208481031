//! SQL's aggregate functions over the vertices that have the same value in one column, shown at each of them.
//!
//! Each shard adds up its own members of a group first, at the smallest id among them, which is their *head*. The smallest head is the group's
//! *leader*. Only heads send it their totals and read its own, so a group costs one message for each shard that it is in.

use phantom_engine::{Cost, Field, Graph, Members, Needs, Result, VertexSet, least_of_groups};
use phantom_format::jobs::{Measure, Measured, Numbers, Packed, Purpose, Totals, Wanted};
use serde::Deserialize;

use crate::algorithm::{Planned, SharedAlgorithm};
use crate::values::Values;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Summary {
    by: String,
    values: Values,
    #[serde(default)]
    one_row: bool,
}

impl SharedAlgorithm for Summary {
    const HAS_CHOSEN_COLUMNS: bool = true;
    const LANES: usize = 1;

    fn columns(&self) -> &'static [&'static str] {
        &[]
    }

    fn check_types(&self, types: &[Option<Numbers>]) -> Result<(), String> {
        self.values.check_types(types)
    }

    fn chosen_columns(&self) -> Vec<String> {
        self.values.names()
    }

    fn measures(&self) -> Vec<Measure> {
        let key = Measure { text: self.by.clone(), is_of_edges: false, purpose: Purpose::Key, rows: None };
        self.values.measures(false).into_iter().chain([key]).collect()
    }

    /// It follows no edge, so it has no use for a derived layout.
    fn edge_values(&self, has_edge_filter: bool) -> Option<Wanted> {
        has_edge_filter.then_some(Wanted::Presence)
    }

    async fn run(jobs: &[Self], graph: &mut Graph) -> Result<()> {
        let [job] = jobs else { unreachable!("it has one lane") };
        match job.values.has_wide_totals() {
            true => job.run_in::<{ Totals::WIDE }>(graph).await,
            false => job.run_in::<{ Totals::NARROW }>(graph).await,
        }
    }

    fn needs(jobs: &[Planned<Self>], _: usize) -> Needs {
        let Self { values, one_row, .. } = &*jobs[0].job;
        let (grouping, words) = match values.has_wide_totals() {
            true => (Needs::of_grouping::<Packed<{ Totals::WIDE }>>(), Totals::WIDE),
            false => (Needs::of_grouping::<Packed<{ Totals::NARROW }>>(), Totals::NARROW),
        };
        let totals = Cost::bytes(size_of::<u64>() * words) * if *one_row { 1 } else { 2 };
        values.needs(Needs {
            state: grouping.state + totals + Cost::bytes(size_of::<u32>()) + Cost::bits(3),
            ..grouping
        })
    }

    fn sweeps(&self, _: usize) -> f64 {
        2.0 + 2.0 * self.values.count_measures() as f64
    }
}

impl Summary {
    /// Runs it with totals of so many words.
    async fn run_in<const WORDS: usize>(&self, graph: &mut Graph) -> Result<()> {
        let Self { values, one_row, .. } = self;
        let keys = graph.readings(values.count_measures());
        let [members, heads] = [(); 2].map(|()| graph.set());
        let head = graph.field();
        graph.shard_map(&graph.vertices(), |shard| {
            find_heads(shard, keys.in_shard(shard), &members, &heads, &head)
        });
        let leader = graph.group(&heads, |v| keys.of(v).try_into().expect("a key has two words")).await?;
        let others = graph.filter(&heads, |v| leader.get(v) != v.address());
        if *one_row {
            graph.vertex_map(&others, |v| heads.remove(v));
        }
        let mut kept = Vec::new();
        for measure in 0..values.count_measures() {
            if !graph.is_open(0) {
                return Ok(());
            }
            let readings = graph.readings(measure);
            let fold = values.fold(measure, &readings);
            let totals = graph.field::<Packed<WORDS>>();
            graph.shard_map(&members, |shard| {
                let record = readings.in_shard(shard);
                for index in shard.indices() {
                    let own = Totals::of(fold, record(index));
                    totals
                        .update(shard.at(head.get(shard.at(index))), |so_far| own.plus(so_far.into()).into());
                }
            });
            graph.send_to(&others, |v| (leader.get(v), totals.get(v)), &totals).await?;
            if !one_row {
                let of_leaders = graph.field();
                graph.read(&others, |v| leader.get(v), &totals, &of_leaders).await?;
                graph.vertex_map(&others, |v| totals.set(v, of_leaders.get(v)));
            }
            kept.push(values.finish(graph, measure, &heads, &totals).await?);
        }
        let output =
            values.output(graph, if *one_row { &heads } else { &members }, &kept, Some(&head)).await?;
        graph.answer(0, output).await;
        Ok(())
    }
}

/// Adds those of a shard's vertices that have a key to the `members`, and gives each the index of its head.
fn find_heads<'a>(
    shard: Members,
    key: impl Fn(u32) -> &'a [u64],
    members: &VertexSet,
    heads: &VertexSet,
    head: &Field<u32>,
) {
    let key = |index| <[u64; 2]>::try_from(key(index)).expect("a key has two words");
    let mut indices = shard.indices();
    indices.retain(|&index| key(index) != Measured::NO_KEY);
    let least = least_of_groups(indices.len(), |at| (key(indices[at]), shard.key_at(indices[at])));
    for (at, (&index, least)) in indices.iter().zip(least).enumerate() {
        let v = shard.at(index);
        members.insert(v);
        head.set(v, indices[least as usize]);
        if least as usize == at {
            heads.insert(v);
        }
    }
}
