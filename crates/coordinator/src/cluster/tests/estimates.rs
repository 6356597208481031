//! The limit that `estimate` gives for a snapshot admits its jobs.

use phantom_api::{Estimate, EstimateRequest};

use super::*;
use crate::queries::snapshots;

impl Rig {
    fn estimate(&self, job: &Value, nodes: Option<u32>) -> Estimate {
        self.estimate_on("h", job, nodes)
    }

    fn estimate_on(&self, graph: &str, job: &Value, nodes: Option<u32>) -> Estimate {
        let used = crate::admission::ids_used_by(std::slice::from_ref(job));
        let (up, stored) =
            snapshots::sizing_of(self.cluster.view(), Some(graph.into()), None, &used).unwrap();
        let request = EstimateRequest { nodes, jobs: vec![job.clone()], ..EstimateRequest::default() };
        crate::sizing::estimate_on(request, stored, up, config().algorithms).unwrap()
    }

    /// Four nodes with the snapshot `h`, which has five times the mirrors and phantoms of a power law.
    fn without_hubs() -> Self {
        let mut rig = Rig::new(4, None);
        rig.edges = 200_000_000;
        rig.share_of_slots = 5.0;
        rig.begin(&load_request("second", "h", 1000, None)).unwrap();
        rig
    }
}

#[test]
fn the_estimated_limit_admits_a_job_on_a_graph_that_is_no_power_law() {
    for algorithm in ["cc", "kcore", "pagerank", "scc", "communities", "triangles", "degree"] {
        let job = json!({"name": "a", "algorithm": algorithm});
        let mut rig = Rig::without_hubs();
        let limit = rig.estimate(&job, None).limit_bytes;
        rig.memory = Some(limit);
        rig.hand_over();
        rig.wait(1);
        // The new leader has seen no layout yet.
        assert_eq!(rig.estimate(&job, None).limit_bytes, limit);
        rig.submit_to("h", vec![job], 0);
        rig.wait(70);
        assert_eq!(rig.running(), [1], "{:?}", rig.job(1));
    }
}

#[test]
fn a_census_is_not_taken_for_another_number_of_nodes() {
    let rig = Rig::without_hubs();
    let job = json!({"name": "a", "algorithm": "cc"});
    let counted = rig.estimate(&job, None);
    assert_eq!(counted.usual_limit_bytes, counted.limit_bytes);
    let bounded = rig.estimate(&job, Some(3));
    assert!(bounded.usual_limit_bytes < bounded.limit_bytes);
}
