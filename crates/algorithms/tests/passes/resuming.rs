//! A checkpoint is resumed only by the pass that made it.

use phantom_algorithms::Stop;

use super::*;

/// Searches along a path. The first three end together, and the others go on for longer.
fn searches() -> Vec<Job> {
    pass([52, 53, 54, 0, 9].map(|source| json!({"algorithm": "bfs", "sources": [source]})))
}

/// Checks that a rig refuses every one of some checkpoints, for these jobs.
async fn assert_refused(rig: &Rig, jobs: &[Job], saved: &Saved) {
    assert!(!saved.is_empty());
    for (superstep, checkpoint) in saved {
        let outcome = rig.try_run(jobs, Cadence::Adaptive, Some(checkpoint), &Arc::default()).await;
        assert_eq!(outcome.err(), Some(Stop::ForeignCheckpoint), "from superstep {superstep} of {jobs:?}");
    }
}

#[tokio::test]
async fn a_checkpoint_is_refused_at_any_other_width() {
    let ranks = (0..5).map(|i| json!({"algorithm": "pagerank", "sources": [i], "iterations": 2 + i}));
    let sums = (0..3).map(|i| json!({"algorithm": "betweenness", "sources": [50 + i, 55]}));
    let filtered = |job: Value| {
        (5..10).map(move |tenths| {
            let mut job = job.clone();
            job["where"] = json!(format!("bucket < {tenths}"));
            job
        })
    };
    let cores = filtered(json!({"algorithm": "kcore", "k": 2}));
    let components = filtered(json!({"algorithm": "cc"}));
    let at_width = |width| Rig::new(&path(60), Shape { nodes: 2, width, ..USUAL });
    for jobs in [searches(), pass(ranks), pass(sums), pass(cores), pass(components)] {
        for (made_at, resumed_at) in [(8, 2), (2, 8), (4, 2)] {
            let (_, saved) = at_width(made_at).check(&jobs, Cadence::Every(1), None).await;
            assert_refused(&at_width(resumed_at), &jobs, &saved).await;
        }
    }
}

#[tokio::test]
async fn a_checkpoint_is_refused_by_other_jobs_and_on_another_snapshot() {
    let mut rig = Rig::new(&path(60), Shape { nodes: 2, ..USUAL });
    let jobs = pass([0, 1].map(|i| json!({"algorithm": "pagerank", "sources": [0, i], "iterations": 4})));
    let (_, saved) = rig.check(&jobs, Cadence::Every(1), None).await;
    let changes: [fn(&mut [Job]); 4] = [
        |jobs| jobs.swap(0, 1),
        |jobs| _ = jobs[0].params.insert("damping".into(), json!(0.5)),
        |jobs| jobs[0].filter = Some("bucket < 9".into()),
        |jobs| jobs[1].sources = serde_json::from_value(json!([0, 2])).unwrap(),
    ];
    for change in changes {
        let mut others = jobs.clone();
        change(&mut others);
        assert_refused(&rig, &others, &saved).await;
    }

    let rename = |job: &Job| Job { name: "other".into(), user: Some("ann".into()), ..job.clone() };
    rig.check(&Vec::from_iter(jobs.iter().map(rename)), Cadence::Adaptive, saved.values().next()).await;
    rig.snapshot += 1;
    assert_refused(&rig, &jobs, &saved).await;
}
