//! Programs that no standard algorithm is like: careless, hostile or endless.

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
use tokio::sync::mpsc;

use crate::checkpoint::{Persist, refill};
use crate::*;

const VERTICES: i64 = 100;

/// Keeps every checkpoint, and the distinct counts in each output.
#[derive(Default)]
struct Saved {
    resume: Option<Vec<Bytes>>,
    checkpoints: Arc<Mutex<Vec<Vec<Bytes>>>>,
    answers: Mutex<Vec<Result<Vec<u32>, String>>>,
}

impl Keeper for Saved {
    fn progress(&self, _: u64) {}

    fn withdrawn(&self) -> u64 {
        0
    }

    fn answer(&self, _: usize, answer: Result<Answer, String>) -> BoxFuture<'static, ()> {
        let distinct = |answer: Answer| match Part::decode(&answer.parts[0]).unwrap().columns.remove(0).values
        {
            Values::Counts(counts) => Vec::from_iter(std::collections::BTreeSet::from_iter(counts)),
            _ => panic!("these programs output counts"),
        };
        self.answers.lock().push(answer.map(distinct));
        async {}.boxed()
    }

    fn checkpoint(&self, _: u64, mut parts: mpsc::Receiver<Bytes>) -> BoxFuture<'static, ()> {
        let checkpoints = self.checkpoints.clone();
        let keep = async move {
            let only_part = parts.recv().await;
            checkpoints.lock().push(Vec::from_iter(only_part));
        };
        tokio::spawn(keep).map(drop).boxed()
    }

    fn saved_part(&self, position: usize) -> BoxFuture<'_, Bytes> {
        async move { self.resume.as_ref().unwrap()[position].clone() }.boxed()
    }
}

/// One node with one shard of a ring, in which each vertex points at the next.
async fn ring(cadence: Cadence, saved: &Arc<Saved>) -> Result<Runner, Stop> {
    let shards = build_shards(&[], &Vec::from_iter((0..VERTICES).map(|v| (v, (v + 1) % VERTICES))), 1);
    let assignment = Assignment { ranks: vec![0], sizes: vec![VERTICES as u32], nodes: 1 };
    let workers = Workers::inline();
    let layout = Layout::build(&assignment, 0, shards, Mirroring::Partial, &workers).unwrap();
    let pass = Pass {
        snapshot: 1,
        budget: Budget { width: 1, narrowing: crate::Narrowing::NONE, bytes: 0, census: layout.census() },
        layout: Arc::new(layout),
        exchange: phantom_transport::loopback(1).await.remove(0),
        workers,
        copies: Copies::Stored,
        cadence,
        resumes: saved.resume.is_some(),
        keeper: saved.clone(),
    };
    Runner::join(pass, JobsDigest::default()).await
}

fn whole_graph(runner: &mut Runner) -> Vec<JobGraph> {
    let selection = runner.select(None);
    vec![JobGraph { columns: vec!["count".into()], ..JobGraph::on(selection) }]
}

/// Makes a program of a block that is given the graph and gives one job's output.
macro_rules! program {
    ($graph:ident => $body:block) => {{
        let program: Program = Box::new(move |$graph| {
            Box::pin(async move {
                let output = $body;
                $graph.answer(0, output).await;
                Ok(())
            })
        });
        program
    }};
}

/// Runs a program, and gives its distinct counts and its checkpoints.
async fn run(
    program: &Program,
    cadence: Cadence,
    resume: Option<Vec<Bytes>>,
) -> Result<(Vec<u32>, Vec<Vec<Bytes>>), Stop> {
    let saved = Arc::new(Saved { resume, ..Saved::default() });
    let mut runner = ring(cadence, &saved).await?;
    let jobs = whole_graph(&mut runner);
    runner.run(program, jobs, Default::default()).await?;
    let answer = saved.answers.lock().remove(0).unwrap();
    Ok((answer, saved.checkpoints.lock().clone()))
}

/// Checks a program's one count, also after resuming from each of its checkpoints, and gives those.
async fn check(program: &Program, checkpoint_every: u64, expected: u32) -> Vec<Vec<Bytes>> {
    let (counts, checkpoints) = run(program, Cadence::Every(checkpoint_every), None).await.unwrap();
    assert_eq!(counts, [expected]);
    for parts in &checkpoints {
        assert_eq!(run(program, Cadence::Adaptive, Some(parts.clone())).await.unwrap().0, [expected]);
    }
    checkpoints
}

/// Passes a number round the ring, adding 1 at each hop. Before each hop, and again before it reads what came, it
/// spends `detours` supersteps on another mailbox.
fn relay(hops: u32, detours: u32) -> Program {
    program!(graph => {
        let vertices = graph.vertices();
        let number = graph.field::<u32>();
        let mailbox = graph.mailbox();
        let other = graph.mailbox::<Or<u8>>();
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
        graph.output(&vertices, |v| number.get(v))
    })
}

#[tokio::test]
async fn a_mailbox_keeps_its_messages_through_other_supersteps_and_through_any_checkpoint() {
    assert_eq!(check(&relay(7, 2), 1, 7).await.len(), 34);
}

#[tokio::test]
async fn a_checkpoint_of_another_program_or_a_damaged_one_is_refused() {
    let parts = check(&relay(7, 0), 5, 7).await.remove(0);
    let other_containers = program!(graph => {
        let mailbox = graph.mailbox::<Or<u8>>();
        for _ in 0..9 {
            graph.edge_map(Direction::Out, &mailbox, &graph.vertices()).await?;
        }
        graph.output(&graph.vertices(), |_| 0u32)
    });
    let other_barriers = program!(graph => {
        let count = graph.count(&graph.vertices()).await?;
        graph.output(&graph.vertices(), |_| count as u32)
    });
    for program in [relay(3, 0), other_containers, other_barriers] {
        assert_eq!(run(&program, Cadence::Adaptive, Some(parts.clone())).await, Err(Stop::ForeignCheckpoint));
    }
    for length in 0..parts[0].len() {
        let cut_short = vec![parts[0].slice(..length)];
        assert_eq!(run(&relay(7, 0), Cadence::Adaptive, Some(cut_short)).await, Err(Stop::ForeignCheckpoint));
    }
}

#[tokio::test]
async fn a_vertex_that_stops_sending_leaves_no_message_behind() {
    for is_restricted in [false, true] {
        let fading = program!(graph => {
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
            graph.output(&even, |v| mailbox.received(v).0)
        });
        check(&fading, 1, 0).await;
    }
}

#[tokio::test]
async fn a_program_may_make_a_container_that_its_rehearsal_never_came_to() {
    async fn late(graph: &mut Graph) -> Result<Output> {
        let vertices = graph.vertices();
        for _ in 0..2000 {
            graph.count(&vertices).await?;
        }
        let field = graph.field::<u32>();
        let count = graph.count(&vertices).await?;
        Ok(graph.output(&vertices, |v| field.get(v) + count as u32))
    }
    assert_eq!(rehearse(late, false, false).state, Cost::default());
    check(&program!(graph => { late(graph).await? }), 1, VERTICES as u32).await;
}

#[tokio::test]
async fn a_field_is_aligned_for_its_type() {
    #[derive(Clone, Copy, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
    #[repr(C, align(64))]
    struct Line([u32; 16]);

    impl Merge for Line {
        const NOTHING: Self = Self([0; 16]);

        fn merge(self, other: Self) -> Self {
            Self(std::array::from_fn(|i| self.0[i] + other.0[i]))
        }
    }
    let aligned = program!(graph => {
        let vertices = graph.vertices();
        let fields = [(); 8].map(|()| graph.field::<Line>());
        for field in &fields {
            // SAFETY: the engine is borrowed, and nothing is written.
            assert!(unsafe { field.share(&graph.engine.context) }.as_ptr().is_aligned());
            graph.send_to(&vertices, |v| (v.address(), Line([1; 16])), field).await?;
        }
        graph.output(&vertices, |v| fields.iter().map(|field| field.get(v).0[15]).sum::<u32>())
    });
    check(&aligned, 3, 8).await;
}

#[tokio::test]
async fn a_loop_that_aggregates_saves_checkpoints_that_do_not_grow() {
    let counter = program!(graph => {
        let vertices = graph.vertices();
        let mailbox = graph.mailbox::<Or<u8>>();
        let total = graph.aggregator(Sum(0u64));
        for _ in 0..50_000 {
            graph.aggregate(&total, &vertices, |v| Sum(if v.key() == 0 { total.get(v).0 + 1 } else { 0 })).await?;
            graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
        }
        graph.output(&vertices, |v| total.get(v).0 as u32)
    });
    let checkpoints = check(&counter, 7000, 50_000).await;
    assert_eq!(checkpoints.len(), 7);
    assert!(checkpoints.iter().all(|parts| parts[0].len() < 300));
}

/// Each round has a barrier that gives another answer than the last.
fn counting(rounds: u32, folds: bool) -> Program {
    program!(graph => {
        let vertices = graph.vertices();
        let mailbox = graph.mailbox::<Or<u8>>();
        let mut outer = graph.start_loop(0u32)?;
        while *outer < rounds {
            let mut inner = graph.start_loop(*outer)?;
            while *inner < *outer + 10 {
                let next = *inner + 1;
                *inner = graph.reduce(&vertices, |_| Max(next)).await?.0;
                graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
                if folds {
                    graph.next_round(&inner)?;
                }
            }
            *outer = *inner;
            if folds {
                graph.next_round(&outer)?;
            }
        }
        graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
        graph.output(&vertices, |_| *outer)
    })
}

#[tokio::test]
async fn loops_that_fold_their_rounds_resume_from_any_checkpoint_and_none_of_those_grows() {
    let checkpoints = check(&counting(300, true), 1, 300).await;
    assert_eq!(checkpoints.len(), 300);
    assert!(checkpoints.iter().all(|parts| parts[0].len() < 300));
}

#[tokio::test]
async fn a_program_with_a_mebibyte_of_history_goes_on_saving_checkpoints() {
    assert_eq!(check(&counting(40_000, false), 10_000, 40_000).await.len(), 4);
}

/// Touches one container with a vertex.
type Touch = Box<dyn Fn(Vertex) + Send + Sync>;

/// One of each container, filled unless `is_empty`.
async fn containers(graph: &mut Graph, is_empty: bool) -> Result<Vec<Touch>> {
    let vertices = graph.vertices();
    let field = graph.field();
    let set = graph.set();
    let mailbox = graph.mailbox();
    let aggregator = graph.aggregator(Sum(7u64));
    let table = graph.table::<u32, i32>(|_| if is_empty { 0 } else { 2 });
    if !is_empty {
        graph.vertex_map(&vertices, |v| {
            field.set(v, v.key());
            table.row(v).set(1, v.key() as i32 * 50);
            if v.key() % 3 == 0 {
                set.insert(v);
                mailbox.send(v, Sum(7u32));
            }
        });
        graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
        graph.vertex_map(&set, |v| mailbox.send(v, Sum(8)));
    }
    let others = Mutex::new((graph.output(&set, |v| v.key() as u32), set));
    Ok(vec![
        Box::new(move |v| field.set(v, others.is_locked().into())),
        Box::new(move |v| mailbox.send(v, Sum(1))),
        Box::new(move |v| _ = aggregator.get(v)),
        Box::new(move |v| table.set(v, 1)),
    ])
}

/// A graph that the test drives by hand.
async fn plain_graph() -> Graph {
    let mut runner = ring(Cadence::Adaptive, &Arc::default()).await.unwrap();
    let jobs = whole_graph(&mut runner);
    runner.into_graph(jobs, Default::default())
}

#[tokio::test]
async fn a_container_refuses_the_vertices_of_another_pass() {
    let mut first = plain_graph().await;
    let mut second = plain_graph().await;
    let touch_in = |graph: &mut Graph, touch: &Touch| {
        catch_unwind(AssertUnwindSafe(|| {
            graph.engine.for_each_shard(|shard| shard.vertices().for_each(touch))
        }))
    };
    for touch in containers(&mut first, false).await.unwrap() {
        assert!(touch_in(&mut first, &touch).is_ok());
        assert!(touch_in(&mut second, &touch).is_err());
    }
}

#[test]
fn fuzzed_containers_are_refused_or_can_be_saved_again() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut graph = runtime.block_on(plain_graph());
    let save = |graph: &mut Graph, container: &dyn Persist| {
        let mut parts = graph.engine.for_each_shard(|shard| {
            let mut saved = Vec::new();
            container.save(shard, &mut saved);
            saved
        });
        parts.remove(0)
    };
    let filled = runtime.block_on(containers(&mut graph, false));
    let live = Vec::from_iter(graph.engine.containers.kept(0).into_iter().map(|(_, it)| it));
    let examples: Vec<_> =
        (0..).zip(live).map(|(which, it)| [vec![which], save(&mut graph, &*it)].concat()).collect();
    drop(filled);

    // Containers are refilled as a replay leaves them: empty, and with room for anything.
    graph.engine.checkpoints = crate::checkpoint::Checkpoints::rehearsal();
    fuzz(examples, |bytes| {
        let _empty = runtime.block_on(containers(&mut graph, true));
        let live = Vec::from_iter(graph.engine.containers.kept(0).into_iter().map(|(_, it)| it));
        let Some((&which, saved)) = bytes.split_first() else { return false };
        let container = &*live[usize::from(which) % live.len()];
        let is_read = graph.engine.for_each_shard(|shard| refill(container, shard, saved).is_some())[0];
        assert!(!is_read || save(&mut graph, container).len() <= saved.len());
        is_read
    });
}
