//! One power iteration answers all the jobs that differ only in damping and iterations.
//!
//! With damping d, iteration k changes the ranks x by d^k times a vector that does not depend on d. So a job with
//! damping r·d, where r ≤ 1, has after n iterations the ranks r^n·x(n) + (1 − r)·Σ r^k·x(k), summed over k < n.
//! No weight is negative, so its relative error is no larger than that of x.

use phantom_engine::{Field, Graph, Output, Result, Vertex};

use super::power::PowerIteration;

/// One job's answer, while it is made.
struct Answer {
    iterations: u64,
    /// 1 − r.
    gap: f64,
    /// The sum over earlier iterations, unless the gap is zero.
    earlier: Option<Field<f64>>,
    output: Option<Output>,
}

impl Answer {
    /// r^k.
    fn weight(&self, iteration: u64) -> f64 {
        (1.0 - self.gap).powf(iteration as f64)
    }
}

/// Each job is given as its damping and its number of iterations.
pub async fn run(graph: &mut Graph, jobs: Vec<(f64, u64)>) -> Result<Vec<Output>> {
    let vertices = graph.vertices();
    let highest_damping = jobs.iter().map(|&(damping, _)| damping).fold(0.0, f64::max);
    let most_iterations = jobs.iter().map(|&(_, iterations)| iterations).max().unwrap_or(0);
    let power = PowerIteration::start(graph, highest_damping).await?;
    let begin = |(damping, iterations): (f64, u64)| {
        let gap = if damping < highest_damping { (highest_damping - damping) / highest_damping } else { 0.0 };
        Answer { iterations, gap, earlier: (gap > 0.0).then(|| graph.field()), output: None }
    };
    let mut answers: Vec<Answer> = jobs.into_iter().map(begin).collect();

    for iteration in 0..=most_iterations {
        for answer in answers.iter_mut().filter(|answer| answer.iterations == iteration) {
            let earlier = answer.earlier.take();
            let weight = answer.weight(iteration);
            answer.output = Some(graph.output(&vertices, |v| {
                weight * power.rank(v) + earlier.as_ref().map_or(0.0, |earlier| earlier.get(v))
            }));
        }
        if iteration < most_iterations {
            let sums =
                answers.iter().filter_map(|it| Some((it.earlier.as_ref()?, it.gap * it.weight(iteration))));
            let sums: Vec<_> = sums.collect();
            let add_to_sums = |v: Vertex, rank: f64| {
                sums.iter().for_each(|(sum, weight)| sum.update(v, |sum| sum + weight * rank));
            };
            power.iterate(graph, add_to_sums).await?;
        }
    }
    Ok(answers.into_iter().filter_map(|answer| answer.output).collect())
}
