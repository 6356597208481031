//! SQL's aggregate functions over the vertices that have the same value in one column, shown at each of them.
//!
//! The smallest id of a group is its *leader*. Members send it their numbers, which merge on the way, and read its totals.

use phantom_engine::{Cost, Graph, Needs, Result, Vertex};
use phantom_format::jobs::{Measure, Measured, Purpose, Totals, Wanted};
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
        let [Self { values, one_row, .. }] = jobs else { unreachable!("it has one lane") };
        let keys = graph.readings(values.count_measures());
        let members = graph.filter(&graph.vertices(), |v| keys.of(v) != Measured::NO_KEY);
        let leader = graph.group(&members, |v| [keys.of(v)[0], keys.of(v)[1]]).await?;
        let rows = graph.filter(&members, |v| !one_row || leader.get(v) == v.address());
        let mut kept = Vec::new();
        for measure in 0..values.count_measures() {
            if !graph.is_open(0) {
                return Ok(());
            }
            let readings = graph.readings(measure);
            let fold = values.fold(measure, &readings);
            let mut totals = graph.field();
            let own = |v: Vertex| Totals::of(fold, readings.of(v));
            graph.send_to(&members, |v| (leader.get(v), own(v)), &totals).await?;
            if !one_row {
                let of_leaders = std::mem::replace(&mut totals, graph.field());
                graph.read(&members, |v| leader.get(v), &of_leaders, &totals).await?;
            }
            kept.push(values.finish(graph, measure, &rows, &totals).await?);
        }
        let output = values.output(graph, &rows, &kept).await?;
        graph.answer(0, output).await;
        Ok(())
    }

    fn needs(jobs: &[Planned<Self>], _: usize) -> Needs {
        let Self { values, one_row, .. } = &jobs[0].job;
        let grouping = Needs::of_grouping::<Totals>();
        let totals = Cost::bytes(size_of::<Totals>()) * if *one_row { 1 } else { 2 };
        values.needs(Needs { state: grouping.state + totals + Cost::bits(2), ..grouping })
    }

    fn sweeps(&self, _: usize) -> f64 {
        2.0 + 2.0 * self.values.count_measures() as f64
    }
}
