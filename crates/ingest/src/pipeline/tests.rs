//! Loads whose shards may have only a few vertices, in place of the 2^27 that no test could fill.

use std::sync::Arc;

use bytes::Bytes;
use phantom_format::graph::{Piece, ShardId};
use phantom_runtime::Workers;
use phantom_storage::{MemoryDisk, Scratch};
use phantom_tables::Input;

use super::*;
use crate::Source;

const MOST_VERTICES: usize = 100;
const NODES: usize = 2;
const SHARDS: u32 = 4;

struct Discard;

impl Sink for Discard {
    async fn store(&self, _: ShardId, _: Piece, _: Bytes) -> Result<(), String> {
        Ok(())
    }

    fn progress(&self, _: f64) {}
}

/// Loads a star of `leaves` edges, and `isolated` more vertices that only the vertex table names.
async fn load_star(id_prefix: &str, leaves: usize, isolated: usize) -> Vec<Result<Summary>> {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: String| {
        let path = folder.path().join(name);
        std::fs::write(&path, text).unwrap();
        path.display().to_string()
    };
    let edges = String::from_iter((1..=leaves).map(|leaf| format!("{id_prefix}0,{id_prefix}{leaf}\n")));
    let vertices = String::from_iter((1..=isolated).map(|n| format!("{id_prefix}{},1\n", leaves + n)));
    let input = Input {
        edges: vec![write("edges.csv", format!("src,dst\n{edges}"))],
        vertices: vec![write("vertices.csv", format!("id,x\n{vertices}"))],
        allow_unmatched: true,
        ..Input::default()
    };
    let source = Arc::new(Source::Files(input.plan().unwrap()));

    let exchanges = phantom_transport::loopback(NODES).await;
    let nodes = exchanges.into_iter().map(|exchange| {
        let load = Load {
            source: source.clone(),
            splits: (exchange.rank()..source.split_count()).step_by(NODES).collect(),
            shared_splits: Vec::new(),
            may_read: true,
            address: format!("node{}:1", exchange.rank()).into(),
            backups: vec![None; SHARDS as usize / NODES],
            earlier: None,
            numbered: None,
            origins: Default::default(),
            saved: Saved::default(),
            ranks: (0..SHARDS).map(|shard| shard % NODES as u32).collect(),
            exchange: exchange.clone(),
            workers: Workers::inline(),
            input: Default::default(),
            memory: None,
            scratch: Scratch::new(Arc::new(MemoryDisk::default())),
        };
        let mut loader = Loader::new(load, Discard);
        loader.max_shard_vertices = MOST_VERTICES;
        run(loader, exchange, Saved::default(), oneshot::channel().0)
    });
    futures::future::join_all(nodes).await
}

#[tokio::test]
async fn more_vertices_than_the_shards_can_number_are_refused_on_every_node() {
    for id_prefix in ["", "v"] {
        for outcome in load_star(id_prefix, 100, 100).await {
            assert_eq!(outcome.unwrap().vertices, 201);
        }
        for (leaves, isolated) in [(1000, 1), (1, 1000)] {
            for outcome in load_star(id_prefix, leaves, isolated).await {
                let Err(Error::Memory(message)) = outcome else { panic!("{outcome:?}") };
                assert!(message.contains("4 shards") && message.contains("more nodes"), "{message}");
            }
        }
    }
}
