//! Finds out whether a job's integer times only spell dates, as 20260228 does. Their differences then measure nothing.

use phantom_format::columns::{Kind, time};

use crate::error::Result;
use crate::graph::Graph;
use crate::merge::Or;

const DATE: u8 = 1;
const OTHER: u8 = 2;

impl Graph {
    /// Whether there are integer times, and all of them are [dates in digits](time::spells_a_date). It is a barrier.
    pub async fn has_spelled_dates(&mut self) -> Result<bool> {
        let mut seen = 0;
        if let Some(input) = self.edge_input().filter(|input| input.values.kind() == Kind::Int) {
            let mut last = None;
            for edge in 0..input.order.edges() {
                input.values.with_times(edge as u32, |times| {
                    for &time in times.iter().filter(|&&time| last.replace(time) != Some(time)) {
                        seen |= if time::spells_a_date(time) { DATE } else { OTHER };
                    }
                });
                if seen & OTHER != 0 {
                    break;
                }
            }
        }
        let Or(seen) = self.engine.reduce(&[Or(seen)]).await?[0];
        Ok(seen == DATE)
    }
}
