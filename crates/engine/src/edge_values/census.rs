//! Takes the [`Census`] of a job's times.

use phantom_format::columns::windows::Census;

use crate::error::{Error, Result};
use crate::graph::Graph;
use crate::merge::Sum;

impl Graph {
    /// Fails if a `window`, as its job writes it, would not measure the times. It is a barrier.
    pub async fn check_window(&mut self, window: u64) -> Result<()> {
        let kind = self.time_kind();
        if !Census::is_needed(kind, window) {
            return Ok(());
        }
        let Census(own) = self.edge_input().map_or_else(Census::default, |input| {
            let times_of = |edge| input.values.with_times(edge as u32, <[i64]>::to_vec);
            Census::of(kind, (0..input.order.edges()).flat_map(times_of))
        });
        let all = self.engine.reduce(&own.map(Sum)).await?;
        Census([all[0].0, all[1].0]).check(kind).map_err(|reason| Error::Failed(reason.into()))
    }
}
