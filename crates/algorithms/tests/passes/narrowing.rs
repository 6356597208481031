//! Any of a checkpoint's jobs go on from it without the others, and in no more memory than they need themselves.
//!
//! The rig checks each answer against the reference, and what each node holds against the narrowed footprint.

use phantom_algorithms::{Narrowing, Stop};

use super::rig::Checkpoint;
use super::*;

/// A repeatable series of choices.
struct Dice(u64);

impl Dice {
    fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        self.0 >> 32
    }

    fn below(&mut self, bound: usize) -> usize {
        self.roll() as usize % bound
    }

    /// Leaves out the jobs that are `closed`, and perhaps any of the others but one.
    fn narrowing(&mut self, jobs: usize, closed: u64) -> Option<Narrowing> {
        let open = Vec::from_iter((0..jobs).filter(|job| closed >> job & 1 == 0));
        let kept = open.get(self.below(open.len().max(1)))?;
        let more = [0, u64::MAX, self.roll(), self.roll() & self.roll()][self.below(4)];
        let left_out = (closed | more) & !(1 << kept) & ((1 << jobs) - 1);
        Some(Narrowing { left_out, breadth: 1 << self.below(5) })
    }
}

fn within(mut job: Value, tenths: usize) -> Value {
    job["where"] = json!(format!("bucket < {tenths}"));
    job
}

fn some_of(saved: &Saved, most: usize) -> impl Iterator<Item = &Checkpoint> {
    assert!(!saved.is_empty());
    saved.values().step_by(saved.len().div_ceil(most))
}

/// Resumes some jobs from up to `most` of their checkpoints, each time on another layout and with other jobs left out. It
/// then resumes twice more, each time from a checkpoint of the pass that resumed before.
async fn any_narrowing_is_right(rig: impl Fn(Shape) -> Rig, jobs: &[Job], widths: &[usize], most: usize) {
    let mut dice = Dice(1);
    for &width in widths {
        let roomy = Shape { spare_bytes: rig::MORE_THAN_ASKED, ..SHAPES[2] };
        let mut rigs = [roomy, SHAPES[0], SHAPES[1], SHAPES[3], USUAL].map(|it| rig(Shape { width, ..it }));
        let (report, saved) = rigs[0].check(jobs, Cadence::Every(1), None).await;
        let cadence = Cadence::Every(report.supersteps.div_ceil(40));
        for first in some_of(&saved, most) {
            let mut later = None;
            let mut left_out = 0;
            for _ in 0..3 {
                let checkpoint = later.as_ref().unwrap_or(first);
                let Some(narrowing) = dice.narrowing(jobs.len(), checkpoint.answered | left_out) else {
                    break;
                };
                left_out = narrowing.left_out;
                let rig = &mut rigs[dice.below(5)];
                rig.narrowing = narrowing;
                let (_, saved) = rig.check(jobs, cadence, Some(checkpoint)).await;
                let early = dice.below(saved.len() + 1) / 3;
                let Some(next) = saved.into_values().nth(early) else { break };
                later = Some(next);
            }
        }
    }
}

fn ranks(iterations: impl Fn(usize) -> Value) -> Vec<Job> {
    pass((0..7).flat_map(|lane| {
        let mut job = json!({"algorithm": "pagerank", "sources": [0]});
        job.as_object_mut().unwrap().extend(iterations(lane).as_object().unwrap().clone());
        let job = within(job, 10 - lane);
        let mut follower = job.clone();
        follower["damping"] = json!(0.5);
        let has_follower = lane % 3 == 0 && job["tolerance"].is_null();
        [job].into_iter().chain(has_follower.then_some(follower))
    }))
}

#[tokio::test]
async fn short_ranks_go_on_without_the_others_of_their_walk() {
    let edges = skewed(1500, 5000);
    let jobs = ranks(|lane| json!({"iterations": if lane == 3 { 16 } else { 3 + lane }}));
    any_narrowing_is_right(|shape| Rig::new(&edges, shape), &jobs, &[16, 4], 20).await;
}

#[tokio::test]
async fn ranks_that_converge_go_on_without_the_others_of_their_walk() {
    let edges = skewed(1500, 5000);
    let jobs =
        ranks(|lane| json!({"tolerance": 0.1f64.powi(if lane == 4 { 5 } else { 1 + lane as i32 / 3 })}));
    any_narrowing_is_right(|shape| Rig::new(&edges, shape), &jobs, &[16], 25).await;
}

#[tokio::test]
async fn searches_go_on_without_the_others() {
    let edges = Vec::from_iter(skewed(4000, 9000).into_iter().chain((4000..4030).map(|v| (v - 1, v))));
    let search = |i: usize| {
        let direction = ["out", "in", "both"][i % 3];
        within(
            json!({"algorithm": "bfs", "sources": [0], "direction": direction, "paths": i % 4 == 1}),
            10 - i / 2,
        )
    };
    let along_the_path = json!({"algorithm": "bfs", "sources": [3999]});
    let jobs = pass((0..10).map(search).chain([along_the_path]));
    any_narrowing_is_right(|shape| Rig::new(&edges, shape), &jobs, &[64, 4], 20).await;
}

#[tokio::test]
async fn components_go_on_without_the_others() {
    let edges = Vec::from_iter(skewed(3000, 3000).into_iter().chain((3000..3200).map(|v| (v - 1, v))));
    let jobs = pass((3..=10).map(|tenths| within(json!({"algorithm": "cc"}), tenths)));
    any_narrowing_is_right(|shape| Rig::new(&edges, shape), &jobs, &[64, 4], 20).await;
}

#[tokio::test]
async fn cores_go_on_without_the_others_and_with_fewer_bands() {
    let clique =
        |size: i64| (0..size).flat_map(move |v| (0..v).map(move |w| (size * 100 + v, size * 100 + w)));
    let edges = Vec::from_iter(skewed(300, 3000).into_iter().chain((3..40).flat_map(clique)));
    let cores = |tenths: usize| {
        let numbers = tenths.is_multiple_of(2).then(|| json!({"algorithm": "kcore"}));
        numbers
            .into_iter()
            .chain([json!({"algorithm": "kcore", "k": tenths})])
            .map(move |it| within(it, tenths))
    };
    any_narrowing_is_right(|shape| Rig::new(&edges, shape), &pass((5..=10).flat_map(cores)), &[64, 4], 20)
        .await;
}

fn from(sources: impl IntoIterator<Item = i64>) -> Value {
    json!({"algorithm": "betweenness", "sources": Vec::from_iter(sources)})
}

#[tokio::test]
async fn betweenness_goes_on_in_fewer_lanes_from_any_level_of_a_round() {
    let edges =
        Vec::from_iter(skewed(800, 3000).into_iter().chain((800..812).flat_map(|v| [(v + 1, v), (800, 0)])));
    let jobs = pass([from([1, 5, 805, 812]), within(from([0]), 7), from(0..21), from(803..810)]);
    any_narrowing_is_right(|shape| Rig::new(&edges, shape), &jobs, &[16, 4], 40).await;
}

#[tokio::test]
async fn betweenness_goes_on_in_fewer_lanes_from_any_stage_of_its_tails() {
    let back = (9..1000).step_by(3).map(|v| (v, v - 9));
    let shortcuts = (0..900).step_by(97).map(|v| (v, v + 31));
    let edges = Vec::from_iter(layers(4, 250).into_iter().chain(back).chain(shortcuts));
    let jobs = pass([from([0, 5, 401, 700, 990]), within(from([0]), 9), from([2, 300])]);
    any_narrowing_is_right(|shape| Rig::placed(&edges, shape), &jobs, &[16], 50).await;
}

#[tokio::test]
async fn a_narrowed_job_does_not_search_again_from_the_sources_whose_rounds_have_ended() {
    let edges = skewed(800, 3000);
    let jobs = pass([json!({"algorithm": "betweenness", "samples": 720, "seed": 1})]);
    let (_, saved) = Rig::new(&edges, USUAL).check(&jobs, Cadence::Every(1), None).await;
    let (from_scratch, _) =
        Rig::new(&edges, Shape { width: 4, ..USUAL }).check(&jobs, Cadence::Adaptive, None).await;
    let mut rig = Rig::new(&edges, USUAL);
    rig.narrowing.breadth = 4;
    let (&superstep, checkpoint) = saved.last_key_value().unwrap();
    let (resumed, _) = rig.check(&jobs, Cadence::Adaptive, Some(checkpoint)).await;
    assert!(resumed.supersteps - superstep < from_scratch.supersteps / 10);
}

#[tokio::test]
async fn a_job_that_was_left_out_cannot_resume_from_a_later_checkpoint() {
    let mut rig = Rig::new(&path(60), USUAL);
    let of =
        |algorithm: &str| pass([0, 1].map(|source| json!({"algorithm": algorithm, "sources": [source]})));
    for jobs in ["pagerank", "bfs", "betweenness"].map(of) {
        let (_, saved) = rig.check(&jobs, Cadence::Every(1), None).await;
        rig.narrowing.left_out = 0b01;
        let (_, later) = rig.check(&jobs, Cadence::Every(1), saved.values().next()).await;
        rig.narrowing.left_out = 0;
        let outcome = rig.try_run(&jobs, Cadence::Adaptive, later.values().next(), &Arc::default()).await;
        assert_eq!(outcome.err(), Some(Stop::ForeignCheckpoint));
    }
}
