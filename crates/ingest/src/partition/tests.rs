//! A small graph whose vertices are numbered as if there were billions, which no test could hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_format::graph::{MAX_SHARD_VERTICES, Piece, ShardId, Topology};
use phantom_runtime::Workers;
use phantom_storage::{MemoryDisk, Scratch};
use phantom_tables::Input;

use super::halo::IdSpace;
use super::votes::scramble;
use super::*;
use crate::edges::Edges;
use crate::ends::EndValues;
use crate::numbering::Numbering;
use crate::origins::OriginPieces;
use crate::vertices::VertexTables;
use crate::{Load, Sink, Source, blocks, registration};

const SHARDS: usize = 24;
const VERTICES: u32 = 4800;
const TOWN: u32 = 25;

fn towns() -> BTreeSet<(u32, u32)> {
    let edge = |row: u32| (row % VERTICES, row % VERTICES / TOWN * TOWN + scramble(row, 0) % TOWN);
    (0..8 * VERTICES).map(edge).filter(|(from, to)| from != to).collect()
}

#[derive(Clone, Default)]
struct Topologies(Arc<Mutex<Vec<Topology>>>);

impl Sink for Topologies {
    async fn store(&self, _: ShardId, _: Piece, bytes: Bytes) -> Result<(), String> {
        self.0.lock().push(Topology::decode(bytes).unwrap());
        Ok(())
    }

    fn progress(&self, _: f64) {}
}

/// Reads the towns on one node, and hands them to `test`.
async fn with_towns(
    shards: usize,
    sink: Topologies,
    test: impl AsyncFnOnce(&Loader, &mut Rounds, &HashedGraph),
) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("edges.csv");
    let rows = String::from_iter(towns().iter().map(|(from, to)| format!("{from},{to}\n")));
    std::fs::write(&path, format!("src,dst\n{rows}")).unwrap();
    let source =
        Source::Files(Input { edges: vec![path.display().to_string()], ..Input::default() }.plan().unwrap());
    let exchange = phantom_transport::loopback(1).await.remove(0);
    let load = Load {
        splits: (0..source.split_count()).collect(),
        source: Arc::new(source),
        shared_splits: Vec::new(),
        may_read: true,
        address: "node:1".into(),
        ranks: vec![0; shards],
        backups: vec![None; shards],
        earlier: None,
        numbered: None,
        origins: Arc::default(),
        saved: Default::default(),
        exchange: exchange.clone(),
        workers: Workers::inline(),
        input: Default::default(),
        memory: None,
        scratch: Scratch::new(Arc::new(MemoryDisk::default())),
    };
    let loader = &Loader::new(load, sink);
    let rounds = &mut Rounds::new(exchange, loader.workers.clone(), loader.output.clone());
    let mut edges = Edges::new(loader);
    edges.read(loader, rounds).await.unwrap();
    let tables = VertexTables::new(loader);
    let ghosts = registration::register_sections(loader, rounds, &edges, &tables).await.unwrap();
    let (vertices, _) = tables.rank(rounds).await.unwrap();
    test(loader, rounds, &HashedGraph { vertices, edges: &edges, ghosts }).await;
}

#[tokio::test]
async fn the_search_finds_towns_whose_ids_take_all_32_bits_or_more() {
    with_towns(SHARDS, Topologies::default(), async |loader, rounds, graph| {
        for stride in [u32::MAX / SHARDS as u32, (1 << 30) + 1] {
            let survey = Survey::take(rounds, graph).await.unwrap().unwrap();
            let survey = Survey { space: IdSpace::wide(stride), ..survey };
            let placement = search(loader, rounds, graph, survey).await.unwrap().unwrap();
            let mut shards = vec![0; VERTICES as usize];
            for (hashed, placed) in graph.vertices.local.iter().zip(&placement.shards) {
                hashed.keys.iter().zip(placed).for_each(|(&key, &shard)| shards[key as usize] = shard);
            }
            let cut =
                towns().iter().filter(|&&(from, to)| shards[from as usize] != shards[to as usize]).count();
            assert!(cut < towns().len() / 10, "{cut} edges are cut");
        }
    })
    .await;
}

#[tokio::test]
async fn edges_reach_their_blocks_from_locations_beyond_31_bits_and_beyond_32() {
    edges_reach_their_blocks(SHARDS).await;
    edges_reach_their_blocks(3 * SHARDS).await;
}

async fn edges_reach_their_blocks(shards: usize) {
    let spacing = shards as i64 * i64::from(MAX_SHARD_VERTICES) / i64::from(VERTICES);
    let numbering = Numbering::new(&vec![MAX_SHARD_VERTICES as usize; shards]);
    let topologies = Topologies::default();
    with_towns(shards, topologies.clone(), async |loader, rounds, graph| {
        let locations =
            graph.vertices.local.iter().map(|it| it.by_ordinal(|rank| it.keys[rank] * spacing)).collect();
        let ends = EndValues::locate(
            loader,
            rounds,
            graph.edges,
            graph.ghosts.clone(),
            locations,
            numbering.is_wide(),
        );
        let ends = ends.await.unwrap();
        let lists = &mut blocks::HeldLists::resume(loader, None);
        let locate = |high, low| numbering.locate(high, low);
        let (held, _) = blocks::shuffle(loader, rounds, &numbering, ends, locate, lists).await.unwrap();
        blocks::store(loader, rounds, &numbering, held, &OriginPieces::new(loader), None).await.unwrap();
    })
    .await;

    let key = |shard: ShardId, index| (numbering.location(shard.index(), index) / spacing) as u32;
    let mut stored = BTreeSet::new();
    for topology in topologies.0.lock().iter() {
        for other in (0..shards as u32).map(ShardId) {
            topology.edges(other, |near, far, leaves| {
                let [near, far] = [key(topology.shard(), near), key(other, far)];
                stored.insert(if leaves { (near, far) } else { (far, near) });
            });
        }
    }
    assert_eq!(stored.symmetric_difference(&towns()).next(), None, "{} edges are stored", stored.len());
}
