//! Decides which vertices may change parts, so that no part becomes too heavy or too light.
//!
//! Each part admits a share of those who ask to enter it, and releases a share of those who ask to leave. The shares start
//! whole, and are lowered until the moves that they allow keep every part within its bounds. A part that keeps some out leaves
//! others fuller, so that takes a few barriers.
//!
//! Without a lower bound the lightest part drains away, because it has the fewest ties to anyone.

use phantom_bsp::{Reduce, Result, Sums};

use super::line::Line;
use crate::loader::{Loader, Rounds};

/// So many times at most are the shares lowered, on many nodes and on one that needs no barriers.
const MOST_STEPS: usize = 6;
const MOST_STEPS_ALONE: usize = 32;

/// A part that misses its bounds by less than this much of its share is not worth another step.
const TOLERANCE: f64 = 0.002;

/// A part that is too heavy takes in only this much less than it lets go, so that good moves go on. The same for a light one.
const CORRECTION: f64 = 0.25;

/// A vertex that asks to go from one part to another.
pub struct Crossing {
    pub from: u16,
    pub to: u16,
    pub weight: u32,
    /// From 0 up to 1. The least go first.
    pub draw: f32,
}

/// By part, the shares that may enter it and leave it.
pub struct Quotas {
    admitted: Vec<f32>,
    released: Vec<f32>,
}

impl Quotas {
    /// `held` has what each part weighs now. It may end `slack` above its share, or twice as far below.
    pub async fn agree(
        loader: &Loader,
        rounds: &mut Rounds,
        line: &Line,
        held: &[u64],
        crossings: &[Vec<Crossing>],
        slack: f64,
    ) -> Result<Self> {
        let mut quotas = Self::whole(line.parts());
        for _ in 0..if loader.nodes == 1 { MOST_STEPS_ALONE } else { MOST_STEPS } {
            let mut flows = Sums(vec![0; 2 * line.parts()]);
            for some in loader.workers.map(crossings, |crossings| quotas.flows(crossings)) {
                flows.merge(Sums(some));
            }
            let Sums(flows) = rounds.reduce(flows).await?;
            if !quotas.lower(line, held, &flows, slack) {
                break;
            }
        }
        Ok(quotas)
    }

    fn whole(parts: usize) -> Self {
        Self { admitted: vec![1.0; parts], released: vec![1.0; parts] }
    }

    #[inline]
    pub fn allow(&self, crossing: &Crossing) -> bool {
        crossing.draw < self.admitted[usize::from(crossing.to)] * self.released[usize::from(crossing.from)]
    }

    /// For each part, the weight that may enter it, and then the weight that may leave it.
    fn flows(&self, crossings: &[Crossing]) -> Vec<u64> {
        let mut flows = vec![[0; 2]; self.admitted.len()];
        for crossing in crossings {
            let weight = u64::from(crossing.weight) * u64::from(self.allow(crossing));
            flows[usize::from(crossing.to)][0] += weight;
            flows[usize::from(crossing.from)][1] += weight;
        }
        flows.into_flattened()
    }

    /// Returns whether any share had to be lowered.
    fn lower(&mut self, line: &Line, held: &[u64], flows: &[u64], slack: f64) -> bool {
        let mut has_changed = false;
        for (part, (&held, flows)) in held.iter().zip(flows.as_chunks::<2>().0).enumerate() {
            let [entering, leaving] = flows.map(|weight| weight as f64);
            let share = line.share(part..part + 1) * line.total_weight() as f64;
            let excess =
                entering - leaving - ((1.0 + slack) * share - held as f64).max(-CORRECTION * leaving);
            let lack =
                leaving - entering - (held as f64 - (1.0 - 2.0 * slack) * share).max(-CORRECTION * entering);
            if excess > TOLERANCE * share {
                self.admitted[part] *= (1.0 - excess / entering) as f32;
            } else if lack > TOLERANCE * share {
                self.released[part] *= (1.0 - lack / leaving) as f32;
            } else {
                continue;
            }
            has_changed = true;
        }
        has_changed
    }
}
