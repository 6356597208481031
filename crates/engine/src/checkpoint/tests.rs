//! Whatever a checkpoint holds, each container refuses it or is left in a state that it can save again.

use std::any::Any;

use phantom_format::graph::build_shards;
use phantom_harness::fuzz::fuzz;
use phantom_layout::{Assignment, Mirroring};

use super::*;
use crate::{Copies, Graph, Pass, Sums};

struct Nobody;

impl Keeper for Nobody {
    fn progress(&self, _: u64) {}

    fn checkpoint(&self, _: u64, _: Vec<Bytes>) -> BoxFuture<'static, ()> {
        async {}.boxed()
    }
}

/// One node with one shard of a dozen vertices.
async fn graph() -> Graph {
    let shards = build_shards(&[], &Vec::from_iter((0..30).map(|i| (i % 12, i * i % 7))), 1);
    let ownership = Assignment { ranks: vec![0], sizes: vec![shards[0].0.len() as u32], nodes: 1 };
    let workers = Workers::inline();
    Graph::new(Pass {
        layout: Arc::new(Layout::build(&ownership, 0, shards, Mirroring::Partial, &workers).unwrap()),
        exchange: phantom_transport::loopback(1).await.remove(0),
        workers,
        copies: Copies::Stored,
        cadence: Cadence::Adaptive,
        resume: None,
        keeper: Arc::new(Nobody),
    })
}

/// Makes one of each container, and fills them unless the graph is replaying.
fn containers(graph: &mut Graph) -> Box<dyn Any> {
    let (all, field, set, stack, wave) =
        (graph.vertices(), graph.field(), graph.set(), graph.stack(), graph.wave());
    let table = graph.table::<u32>(&all, |_| 3);
    graph.vertex_map(&all, |v| {
        field.set(v, v.key());
        (0..table.row(v).columns()).for_each(|column| table.row(v).add(column, v.key() as i32 * 50));
        if v.key() % 3 == 0 {
            set.insert(v);
            wave.send(v, Sums([7u32, 0]));
        }
    });
    graph.push(&stack, &set, &field);
    let output = graph.output(&set, |v| Some(v.key() as u32));
    Box::new((field, set, stack, wave, table, output))
}

#[tokio::test]
async fn fuzzed_containers() {
    let mut graph = graph().await;
    let (layout, workers) = (graph.layout.clone(), Workers::inline());
    let save = |container: &dyn Persist| {
        let save = |shard| {
            let mut saved = Vec::new();
            container.save(shard, &mut saved);
            saved
        };
        Shard::map(&layout, &workers, save).remove(0)
    };
    let filled = containers(&mut graph);
    let examples: Vec<_> =
        (0..).zip(graph.checkpoints.live()).map(|(which, it)| [vec![which], save(&*it)].concat()).collect();
    drop(filled);

    graph.checkpoints.replay = Some(Replay { parts: Vec::new(), given: 0 });
    fuzz(examples, |bytes| {
        let (_empty, live) = (containers(&mut graph), graph.checkpoints.live());
        let Some((&which, saved)) = bytes.split_first() else { return false };
        let container = &*live[usize::from(which) % live.len()];
        let is_read = Shard::map(&layout, &workers, |shard| refill(container, shard, saved).is_some())[0];
        assert!(!is_read || save(container).len() <= saved.len());
        is_read
    });
}

#[test]
fn fuzzed_sections() {
    let example = |plain: &[u8]| {
        let mut part = Vec::new();
        write_section(&mut part, plain);
        part
    };
    fuzz([example(b""), example(&[0; 100_000]), example(b"to and fro and to and fro")], |mut bytes| {
        read_section(&mut bytes).is_some()
    });
}
