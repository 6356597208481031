//! Weights may be anywhere in a float's range. Each job's are scaled so that its sums are not, and a job that cannot be fails alone.

use crate::edge::EdgeInput;
use crate::error::{Error, Result};
use crate::graph::Graph;
use crate::merge::{Max, Merge};

/// The binary exponent of the greatest weight, and minus that of the least which is not zero.
type Exponents = [Max<i64>; 2];

/// Those of a job's weights on this node.
fn exponents_of(input: &EdgeInput) -> Exponents {
    let exponents = |[least, most]: [f64; 2]| [Max(most.log2() as i64), Max(-(least.log2() as i64))];
    input.values.range_of_weights().map_or(Exponents::NOTHING, exponents)
}

/// What keeps the sums of a job's weights, and the inverses of those, finite.
#[derive(Clone, Copy)]
pub struct WeightScale {
    /// A power of two by which to multiply them.
    pub factor: f64,
    /// If the rows of some pair add up to the largest float, a scaled degree that its source reaches if it is in the job's graph.
    /// The sum has stopped there, and the pair would get less than its share.
    pub ceiling: Option<f64>,
    /// Whether any weight, on any node, is near either end of a float's range.
    pub(super) is_extreme: bool,
}

impl WeightScale {
    fn new(exponents @ [Max(most), _]: Exponents) -> Result<Self> {
        /// It allows for the rounding of a degree.
        const NEARLY: f64 = 0.999;
        let factor = scale_for(exponents)?;
        let ceiling = (most >= f64::MAX_EXP.into()).then_some(f64::MAX * factor * NEARLY);
        Ok(Self { factor, ceiling, is_extreme: are_extreme(exponents) })
    }

    /// That of a job which has failed, and whose edges weigh nothing.
    pub(super) const NONE: Self = Self { factor: 0.0, ceiling: None, is_extreme: false };

    /// Fails if the `greatest` scaled degree in the job's graph has reached the ceiling.
    pub fn check(self, greatest: f64) -> Result<()> {
        match self.ceiling.is_some_and(|ceiling| greatest >= ceiling) {
            true => Err(Error::Failed(
                "the `weight` of the rows at one vertex comes to the largest float or more; divide it".into(),
            )),
            false => Ok(()),
        }
    }
}

fn are_extreme([Max(most), Max(minus_least)]: Exponents) -> bool {
    most.max(minus_least) >= 500
}

fn scale_for(exponents @ [Max(most), Max(minus_least)]: Exponents) -> Result<f64> {
    /// Sums need this much more room above the weights than shares do below them.
    const HEADROOM: i64 = 20;
    if !are_extreme(exponents) {
        return Ok(1.0);
    }
    if most + minus_least > 2000 {
        return Err(Error::Failed(
            "the greatest `weight` is over 1e600 times the least; leave either out with `edge_where`".into(),
        ));
    }
    Ok(2f64.powi(((minus_least - most) / 2 - HEADROOM).clamp(-1000, 1000) as i32))
}

impl Graph {
    /// The scale of each of some jobs, or why it has none, if they have weights.
    pub(super) async fn weight_scales(&mut self, jobs: &[usize]) -> Result<Vec<Result<WeightScale>>> {
        let weighted = |&job: &usize| self.edges_of_graph(job).filter(|input| input.values.bits().is_none());
        let Some(inputs) = Option::<Vec<_>>::from_iter(jobs.iter().map(weighted)) else {
            return Ok(Vec::new());
        };
        let here = Vec::from_iter(inputs.iter().map(exponents_of));
        Ok(self.engine.reduce(&here).await?.into_iter().map(WeightScale::new).collect())
    }

    /// A power of two by which to multiply the job's weights, so that their sums and the inverses of those are finite. It fails if
    /// the rows of any pair add up to the largest float, even outside the job's graph.
    pub async fn weight_scale(&mut self) -> Result<f64> {
        let scale = self.unchecked_weight_scale().await?;
        scale.check(f64::INFINITY).map(|()| scale.factor)
    }

    /// The same for a program that [checks](WeightScale::check) its own degrees.
    pub async fn unchecked_weight_scale(&mut self) -> Result<WeightScale> {
        let here = self.edge_input().as_ref().map_or(Exponents::NOTHING, exponents_of);
        WeightScale::new(self.engine.reduce(&[here]).await?[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_that_has_stopped_at_the_largest_float_fails_only_a_job_whose_graph_has_it() {
        let check = |most: f64, degree: f64| {
            let scale = WeightScale::new([Max(most.log2() as i64), Max(0)])?;
            scale.check(degree * scale.factor)
        };
        assert!(check(1.7e308, f64::MAX).is_ok());
        assert!(check(f64::MAX, 1.7e308).is_ok());
        assert!(check(f64::MAX, f64::MAX).is_err());
    }
}
