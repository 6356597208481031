//! Ends of edges are looked up by a prefix among the ids of the vertex table, whichever of them it lists.

use std::collections::BTreeSet;

use tempfile::tempdir;

use crate::common::{Cluster, SMALL, csv};
use crate::placement::random;

const VERTICES: u64 = 30_000;

/// One id in 128 that a table lacks has the prefix of one that it lists, so each case has some of those.
#[tokio::test]
async fn no_end_is_taken_for_a_listed_id_that_has_its_prefix() {
    let id = |vertex: u64| (random(!vertex) << 7) as i64;
    let edge = |row| (id(random(row) % VERTICES), id(random(!row) % VERTICES));
    // The last vertex has only a self-loop.
    let edges = Vec::from_iter((0..3 * VERTICES).map(edge).chain([(id(VERTICES), id(VERTICES))]));
    for (unlisted_one_in, memory) in [(u64::MAX, None), (30, Some(12 << 20)), (2, None)] {
        let listed = (1..VERTICES + 2000).filter(|vertex| vertex % unlisted_one_in != 0);
        let listed = Vec::from_iter(listed.map(id));
        let all = BTreeSet::from_iter(edges.iter().flat_map(|&(from, to)| [from, to]).chain(listed.clone()));
        let all = Vec::from_iter(all);
        let mut placements = Vec::new();
        for has_table in [true, false] {
            for prefix in ["", "v"] {
                let folder = tempdir().unwrap();
                let name = |id: &i64| if prefix.is_empty() { id.to_string() } else { format!("v{id:020}") };
                let rows = Vec::from_iter(listed.iter().map(|id| format!("{},1", name(id))));
                let mut lines =
                    Vec::from_iter(edges.iter().map(|(from, to)| format!("{},{}", name(from), name(to))));
                // A self-loop makes a vertex just as a row does.
                lines.extend(listed.iter().filter(|_| !has_table).map(|id| format!("{0},{0}", name(id))));
                let source = csv(folder.path(), &lines, has_table.then_some(("id,x", &rows)));
                let snapshot = Cluster { memory, ..SMALL }.load(&source).await.unwrap();
                if has_table {
                    let key = |id: &i64| {
                        if prefix.is_empty() { *id } else { all.binary_search(id).unwrap() as i64 }
                    };
                    let edges = Vec::from_iter(edges.iter().map(|(from, to)| (key(from), key(to))));
                    snapshot.assert_is(&Vec::from_iter(listed.iter().map(key)), &edges);
                }
                placements.push(snapshot.placement());
            }
        }
        // The order of the vertices depends on their degrees, so those were counted alike.
        assert!(placements[..2] == placements[2..]);
    }
}
