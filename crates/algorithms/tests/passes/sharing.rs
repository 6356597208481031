//! Passes that run narrower than they could, or lose a job on the way.

use super::*;

/// Jobs whose filter keeps a tenth of the vertices, or none.
fn passes_on_little() -> Vec<Vec<Job>> {
    let jobs = [
        json!({"algorithm": "pagerank"}),
        json!({"algorithm": "betweenness", "samples": 21}),
        json!({"algorithm": "bfs", "sources": [0], "direction": "both"}),
        json!({"algorithm": "cc"}),
        json!({"algorithm": "kcore"}),
    ];
    let within = |filter: &str, mut job: Value| {
        job["where"] = json!(filter);
        pass([job])
    };
    ["bucket < 1", "bucket < 0"]
        .iter()
        .flat_map(|filter| jobs.clone().map(|job| within(filter, job)))
        .collect()
}

#[tokio::test]
async fn jobs_that_keep_few_vertices_or_none_are_right_on_every_layout() {
    let chains = (20_000..23_000).filter(|v| v % 70 != 69).map(|v| (v, v + 1));
    let edges: Vec<_> = skewed(20_000, 150_000).into_iter().chain(chains).collect();
    for shape in SHAPES {
        let rig = Rig::new(&edges, shape);
        for pass in passes_on_little() {
            rig.check(&pass, Cadence::Adaptive, None).await;
        }
    }
}

#[tokio::test]
async fn every_pass_is_right_and_within_its_footprint_at_any_width_with_spare_memory_or_without() {
    let edges = skewed(5000, 40_000);
    for (width, shape) in [(1, SHAPES[0]), (2, SHAPES[3]), (4, USUAL), (8, SHAPES[4])] {
        for spare_bytes in [0, 100_000, PLENTY] {
            let rig = Rig::new(&edges, Shape { width, spare_bytes, ..shape });
            for pass in passes() {
                rig.check(&pass, Cadence::Adaptive, None).await;
            }
        }
    }
}

#[tokio::test]
async fn a_checkpoint_resumes_whatever_memory_is_spare_before_and_after() {
    let edges = skewed(1500, 9000);
    let roomy = Rig::new(&edges, Shape { width: 4, spare_bytes: PLENTY, ..USUAL });
    let cramped = Rig::new(&edges, Shape { width: 4, ..SHAPES[3] });
    for pass in passes().into_iter().chain(passes_on_little()) {
        for (superstep, checkpoint) in &roomy.check(&pass, Cadence::Every(3), None).await.1 {
            let (rest, later) = cramped.check(&pass, Cadence::Every(2), Some(checkpoint)).await;
            let run: u64 = rest.timeline.iter().map(|step| step.supersteps).sum();
            assert_eq!(superstep + run, rest.supersteps, "nothing before the checkpoint runs again");
            if let Some(checkpoint) = later.values().next() {
                roomy.check(&pass, Cadence::Adaptive, Some(checkpoint)).await;
            }
        }
    }
}

#[tokio::test]
async fn jobs_that_one_node_is_told_to_drop_change_no_other_answer_or_checkpoint() {
    let edges = skewed(1500, 9000);
    let mut before = Rig::new(&edges, USUAL);
    let mut after = Rig::new(&edges, SHAPES[1]);
    for (from_superstep, jobs) in [(0, 0b1), (3, 0x5555_5555_5555_5556)] {
        before.withdrawal = Withdrawal { from_superstep, jobs };
        after.withdrawal = before.withdrawal;
        for pass in passes().iter().filter(|pass| pass.len() > 1) {
            for checkpoint in before.check(pass, Cadence::Every(5), None).await.1.values() {
                after.check(pass, Cadence::Adaptive, Some(checkpoint)).await;
            }
        }
    }
}

#[tokio::test]
async fn a_step_of_pagerank_packs_only_the_message_slots_that_its_filters_keep() {
    let rig = Rig::new(&skewed(5000, 30_000), USUAL);
    let work = async |filter: &str| {
        let pass = pass([json!({"algorithm": "pagerank", "where": filter})]);
        rig.check(&pass, Cadence::Adaptive, None).await.0.work
    };
    let narrow = work("bucket < 1").await;
    let whole = work("bucket < 10").await;
    assert!(narrow * 5 < whole, "{narrow} against {whole}");
}
