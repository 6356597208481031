//! Programs that no standard algorithm is like: careless, hostile, or out of step with one another.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use phantom_format::graph::{Part, Values, build_shards};
use phantom_harness::fuzz::fuzz;
use phantom_layout::{Assignment, Layout, Mirroring};
use phantom_runtime::Workers;

use crate::checkpoint::{Persist, refill};
use crate::*;

const VERTICES: i64 = 100;

/// Keeps every checkpoint.
#[derive(Default)]
struct Saved(Mutex<Vec<Vec<Bytes>>>);

impl Keeper for Saved {
    fn progress(&self, _: u64) {}

    fn checkpoint(&self, _: u64, parts: Vec<Bytes>) -> BoxFuture<'static, ()> {
        self.0.lock().push(parts);
        async {}.boxed()
    }
}

/// One node with one shard of a ring, in which each vertex points at the next.
async fn ring(cadence: Cadence, resume: Option<Vec<Bytes>>, saved: &Arc<Saved>) -> Runner {
    let shards = build_shards(&[], &Vec::from_iter((0..VERTICES).map(|v| (v, (v + 1) % VERTICES))), 1);
    let assignment = Assignment { ranks: vec![0], sizes: vec![VERTICES as u32], nodes: 1 };
    let workers = Workers::inline();
    let layout = Layout::build(&assignment, 0, shards, Mirroring::Partial, &workers).unwrap();
    Runner::new(Pass {
        budget: Budget { width: usize::MAX, bytes: 0, census: layout.census(), prices: Prices::default() },
        layout: Arc::new(layout),
        exchange: phantom_transport::loopback(1).await.remove(0),
        workers,
        copies: Copies::Stored,
        cadence,
        resume,
        keeper: saved.clone(),
    })
}

async fn plain_ring() -> Runner {
    ring(Cadence::Adaptive, None, &Arc::default()).await
}

fn program<Running>(run: impl Fn(Graph) -> Running + Send + Sync + 'static) -> Program
where
    Running: Future<Output = Result<Vec<Output>>> + Send + 'static,
{
    Arc::new(move |graph| run(graph).boxed())
}

/// Runs programs that output counts, and gives each one's distinct counts.
async fn run(runner: &mut Runner, programs: &[Program]) -> Vec<Result<Vec<u32>, String>> {
    let selection = runner.select(None);
    let work = |program: &Program| Work {
        program: program.clone(),
        selection: selection.clone(),
        sources: None,
        source_set: None,
        planned_sources: 0,
        outputs: 1,
        sweeps: 1.0,
    };
    let distinct = |outputs: Vec<Output>| {
        let columns = outputs.iter().flat_map(|output| Part::decode(&output.parts()[0].1).unwrap().columns);
        let values = columns.map(|column| column.values);
        let counts =
            values.flat_map(|values| if let Values::Counts(counts) = values { counts } else { Vec::new() });
        counts.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    };
    let results = runner.run(&Vec::from_iter(programs.iter().map(work))).await.unwrap();
    results.into_iter().map(|result| result.map(distinct)).collect()
}

/// Passes a number round the ring, adding 1 at each hop. Before each hop, and again before it reads what came, it
/// spends `detours` supersteps on another mailbox.
fn relay(start: u32, hops: u32, detours: u32) -> Program {
    program(move |mut graph| async move {
        let vertices = graph.vertices();
        let number = graph.field();
        let mailbox = graph.mailbox();
        let other = graph.mailbox::<bool>();
        graph.vertex_map(&vertices, |v| number.set(v, start));
        for _ in 0..hops {
            graph.vertex_map(&vertices, |v| mailbox.send(v, Sum(number.get(v) + 1)));
            for _ in 0..detours {
                graph.edge_map(Direction::In, &other, &vertices).await?;
            }
            graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
            for _ in 0..detours {
                graph.edge_map(Direction::In, &other, &vertices).await?;
            }
            graph.vertex_map(&vertices, |v| number.set(v, mailbox.received(v).0));
        }
        Ok(vec![graph.output(&vertices, |v| number.get(v))])
    })
}

#[tokio::test]
async fn tasks_that_are_out_of_step_keep_their_messages_and_resume_from_any_checkpoint() {
    let programs =
        [relay(100, 3, 1), relay(200, 9, 0), relay(300, 4, 2), relay(400, 2, 0), relay(500, 12, 1)];
    let expected = [103, 209, 304, 402, 512].map(|number| Ok(vec![number]));
    let saved = Arc::default();
    assert_eq!(run(&mut ring(Cadence::Every(1), None, &saved).await, &programs).await, expected);
    let checkpoints = saved.0.lock().clone();
    assert!(checkpoints.len() > 30);
    for parts in checkpoints {
        let mut runner = ring(Cadence::Adaptive, Some(parts), &saved).await;
        assert_eq!(run(&mut runner, &programs).await, expected);
    }
}

#[tokio::test]
async fn a_vertex_that_stops_sending_leaves_no_message_behind_while_other_tasks_go_on() {
    for is_restricted in [false, true] {
        let fading = program(move |mut graph| async move {
            let vertices = graph.vertices();
            let even = graph.filter(&vertices, |v| v.key() % 2 == 0);
            let mailbox = graph.mailbox();
            for _ in 0..2 {
                graph.send(&mailbox, &vertices, |_| Sum(1u32));
                graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
            }
            if is_restricted {
                graph.restrict(&even);
            }
            // Only odd vertices point at even ones.
            graph.send(&mailbox, &even, |_| Sum(1));
            graph.edge_map(Direction::Out, &mailbox, &even).await?;
            Ok(vec![graph.output(&even, |v| mailbox.received(v).0)])
        });
        let answers = run(&mut plain_ring().await, &[fading, relay(0, 3, 0)]).await;
        assert_eq!(answers, [Ok(vec![0]), Ok(vec![3])]);
    }
}

#[tokio::test]
async fn tasks_in_step_share_their_supersteps_and_more_than_have_lanes_take_turns() {
    for (tasks, gangs) in [(1, 1), (8, 1), (9, 2)] {
        let mut runner = plain_ring().await;
        let results = run(&mut runner, &Vec::from_iter((0..tasks).map(|start| relay(start, 5, 0)))).await;
        assert_eq!(results, Vec::from_iter((0..tasks).map(|start| Ok(vec![start + 5]))));
        assert_eq!(runner.finish().supersteps, 5 * gangs);
    }
}

#[tokio::test]
async fn a_program_that_holds_more_than_in_its_rehearsal_fails_alone() {
    let greedy = program(|mut graph| async move {
        let vertices = graph.vertices();
        let _hoard = (graph.count(&vertices).await? > 0).then(|| graph.field::<u64>());
        graph.count(&vertices).await?;
        Ok(Vec::new())
    });
    let results = run(&mut plain_ring().await, &[greedy, relay(0, 3, 0)]).await;
    assert!(results[0].as_ref().unwrap_err().contains("no memory was reserved"));
    assert_eq!(results[1], Ok(vec![3]));
}

#[tokio::test]
async fn a_loop_that_aggregates_saves_checkpoints_that_do_not_grow() {
    let counter = program(|mut graph| async move {
        let vertices = graph.vertices();
        let mailbox = graph.mailbox::<bool>();
        let total = graph.aggregator(Sum(0u64));
        for _ in 0..50_000 {
            graph
                .aggregate(&total, &vertices, |v| Sum(if v.key() == 0 { total.get(v).0 + 1 } else { 0 }))
                .await?;
            graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
        }
        Ok(vec![graph.output(&vertices, |v| total.get(v).0 as u32)])
    });
    let saved = Arc::default();
    let programs = [counter];
    assert_eq!(run(&mut ring(Cadence::Every(7000), None, &saved).await, &programs).await, [Ok(vec![50_000])]);
    let checkpoints = saved.0.lock().clone();
    assert_eq!(checkpoints.len(), 7);
    assert!(checkpoints.iter().all(|parts| parts[0].len() < 300));
    let mut resumed = ring(Cadence::Adaptive, checkpoints.last().cloned(), &saved).await;
    assert_eq!(run(&mut resumed, &programs).await, [Ok(vec![50_000])]);
}

#[tokio::test]
async fn a_loop_whose_history_outgrows_its_limit_stops_saving_and_still_resumes_and_ends() {
    let counter = program(|mut graph| async move {
        let vertices = graph.vertices();
        let mailbox = graph.mailbox::<bool>();
        let mut last = 0;
        for round in 1..=30_000u32 {
            Max(last) = graph.reduce(&vertices, |_| Max(round)).await?;
            graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
        }
        Ok(vec![graph.output(&vertices, |_| last)])
    });
    let saved = Arc::default();
    let programs = [counter];
    assert_eq!(run(&mut ring(Cadence::Every(5000), None, &saved).await, &programs).await, [Ok(vec![30_000])]);
    let checkpoints = saved.0.lock().clone();
    assert_eq!(checkpoints.len(), 2);
    let mut resumed = ring(Cadence::Adaptive, checkpoints.last().cloned(), &saved).await;
    assert_eq!(run(&mut resumed, &programs).await, [Ok(vec![30_000])]);
}

/// Touches one container with a vertex.
type Touch = Box<dyn Fn(Vertex) + Send + Sync>;

/// One of each container, filled unless `is_empty`.
async fn containers(graph: &mut Graph, is_empty: bool) -> Result<Vec<Touch>> {
    let vertices = graph.vertices();
    let field = graph.field();
    let set = graph.set();
    let mut stack = graph.stack();
    let mailbox = graph.mailbox();
    let aggregator = graph.aggregator(Sum(7u64));
    let table = graph.table::<u32, Counters>(|_| if is_empty { 0 } else { 2 });
    if !is_empty {
        graph.vertex_map(&vertices, |v| {
            field.set(v, v.key());
            table.row(v).add(1, v.key() as i32 * 50);
            if v.key() % 3 == 0 {
                set.insert(v);
                mailbox.send(v, Sum(7u32));
            }
        });
        graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
        graph.vertex_map(&set, |v| mailbox.send(v, Sum(8)));
        graph.push_set(&mut stack, &set);
    }
    let others = Mutex::new((graph.output(&set, |v| v.key() as u32), set, stack));
    Ok(vec![
        Box::new(move |v| field.set(v, others.is_locked().into())),
        Box::new(move |v| mailbox.send(v, Sum(1))),
        Box::new(move |v| _ = aggregator.get(v)),
        Box::new(move |v| table.set(v, 1)),
    ])
}

/// Runs a program that makes [`containers`], and smuggles them out of it.
async fn smuggle(runner: &mut Runner, is_empty: bool) -> Vec<Touch> {
    let smuggled = Arc::new(Mutex::new(Vec::new()));
    let hatch = smuggled.clone();
    let maker = program(move |mut graph| {
        let hatch = hatch.clone();
        async move {
            let made = containers(&mut graph, is_empty).await?;
            *hatch.lock() = made;
            Ok(Vec::new())
        }
    });
    run(runner, &[maker]).await;
    std::mem::take(&mut smuggled.lock())
}

#[tokio::test]
async fn a_container_refuses_the_vertices_of_another_pass() {
    let mut first = plain_ring().await;
    let second = plain_ring().await;
    let touch_in = |runner: &Runner, touch: &Touch| {
        let session = runner.session();
        let mut engine = session.lock();
        catch_unwind(AssertUnwindSafe(|| engine.for_each_shard(|shard| shard.vertices().for_each(touch))))
    };
    for touch in smuggle(&mut first, false).await {
        assert!(touch_in(&first, &touch).is_ok());
        assert!(touch_in(&second, &touch).is_err());
    }
}

#[test]
fn fuzzed_containers_are_refused_or_can_be_saved_again() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut runner = runtime.block_on(plain_ring());
    let session = runner.session();
    let save = |container: &dyn Persist| {
        let mut parts = session.lock().for_each_shard(|shard| {
            let mut saved = Vec::new();
            container.save(shard, &mut saved);
            saved
        });
        parts.remove(0)
    };
    let filled = runtime.block_on(smuggle(&mut runner, false));
    let live = session.lock().containers.live();
    let examples: Vec<_> = (0..).zip(live).map(|(which, it)| [vec![which], save(&*it)].concat()).collect();
    drop(filled);

    // Containers are refilled as a replay leaves them: empty, and with room for anything.
    session.lock().checkpoints = crate::checkpoint::Checkpoints::rehearsal();
    fuzz(examples, |bytes| {
        let _empty = runtime.block_on(smuggle(&mut runner, true));
        let live = session.lock().containers.live();
        let Some((&which, saved)) = bytes.split_first() else { return false };
        let container = &*live[usize::from(which) % live.len()];
        let is_read = session.lock().for_each_shard(|shard| refill(container, shard, saved).is_some())[0];
        assert!(!is_read || save(container).len() <= saved.len());
        is_read
    });
}
