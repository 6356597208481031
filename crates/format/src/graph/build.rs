//! Builds the shards of a graph that fits in memory. Tests compare the distributed load with it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::graph::{Link, ShardId, Topology, Way, pack_block, shard_of};

/// The keys and topology of each shard of a small graph, with each vertex in its hash shard and hubs first.
/// The vertices are `vertices` and every endpoint of an edge.
pub fn build_shards(vertices: &[i64], edges: &[(i64, i64)], shards: u32) -> Vec<(Vec<i64>, Topology)> {
    let mut occurrences: BTreeMap<i64, u64> = vertices.iter().map(|&key| (key, 0)).collect();
    for &(source, target) in edges {
        for key in [source, target] {
            *occurrences.entry(key).or_default() += u64::from(source != target);
        }
    }
    let mut order: Vec<_> = occurrences.into_iter().collect();
    order.sort_by_key(|&(key, count)| (Reverse(count), key));

    let mut keys = vec![Vec::new(); shards as usize];
    order.into_iter().for_each(|(key, _)| keys[shard_of(key, shards).index()].push(key));
    link_shards(keys, edges)
}

/// As [`build_shards`], given each shard's keys in index order. Repeated edges collapse and self-loops are
/// dropped.
pub fn link_shards(keys: Vec<Vec<i64>>, edges: &[(i64, i64)]) -> Vec<(Vec<i64>, Topology)> {
    let shards = keys.len();
    let mut places = BTreeMap::new();
    for (shard, keys) in keys.iter().enumerate() {
        places.extend(keys.iter().zip(0u32..).map(|(&key, index)| (key, (shard, index))));
    }

    let mut links = BTreeMap::<_, Vec<Link>>::new();
    for (source, target) in edges.iter().filter(|(source, target)| source != target) {
        // A place is a shard and an index. The smaller of an edge's two places is its link's row.
        let from = places[source];
        let to = places[target];
        let (row_shard, row) = from.min(to);
        let (column_shard, column) = from.max(to);
        let way = if from < to { Way::Out } else { Way::In };
        links.entry((row_shard, column_shard)).or_default().push(Link::new(row, column, way));
    }
    let mut blocks = BTreeMap::new();
    for (pair, mut links) in links {
        links.sort_unstable();
        Link::collapse(&mut links, false);
        blocks.insert(pair, pack_block(&links));
    }

    let finish = |(shard, keys): (usize, Vec<i64>)| {
        let block = |other: usize| blocks.get(&(shard.min(other), shard.max(other))).map_or(&[][..], |b| b);
        let blocks: Vec<_> = (0..shards).map(block).collect();
        let bytes = Topology::encode(ShardId(shard as u32), keys.len() as u32, &blocks);
        (keys, Topology::decode(bytes.into()).expect("a shard that was just encoded is well formed"))
    };
    keys.into_iter().enumerate().map(finish).collect()
}
