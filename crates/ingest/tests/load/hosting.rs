//! A node that has read slowly hosts fewer hash shards, which changes nothing that is stored.

use phantom_format::graph::Piece;

use crate::common::{Cluster, SMALL, csv};
use crate::placement::towns;

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_node_is_spared_work_and_the_snapshot_is_the_same() {
    let few = vec![(1, 2), (2, 3), (7, 7), (900, 1)];
    for (edges, prefix, memory) in
        [(towns(), "", None), (towns(), "n", None), (few.clone(), "", Some(4 << 20)), (few, "n", None)]
    {
        let folder = tempfile::tempdir().unwrap();
        let lines =
            Vec::from_iter(edges.iter().map(|(source, target)| format!("{prefix}{source},{prefix}{target}")));
        let rows =
            Vec::from_iter((edges[0].0..edges[0].0 + 1000).map(|id| format!("{prefix}{id},{}", id % 7)));
        let source = csv(folder.path(), &lines, Some(("id,x", &rows)));
        let cluster = Cluster { nodes: 5, shards: 20, memory, ..SMALL };
        let even = cluster.load(&source).await.unwrap();
        let uneven = Cluster { has_slow_node: true, ..cluster }.load(&source).await.unwrap();
        assert_eq!(even.summary.by_community, edges.len() > 4);
        assert!(uneven.placement() == even.placement() && uneven.summary.edges == even.summary.edges);
        let is_same =
            |(key, bytes): (&(_, Piece), _)| key.1 > Piece::ORDER || uneven.pieces.get(key) == Some(bytes);
        assert!(even.pieces.iter().all(is_same));
        let share = |sent: &[u64]| sent[0] as f64 / sent[1..].iter().sum::<u64>() as f64;
        assert!(edges.len() == 4 || share(&uneven.bytes_sent) < 0.9 * share(&even.bytes_sent));
    }
}
