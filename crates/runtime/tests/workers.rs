//! How passes share a node's threads. A test that finds its rule broken waits in vain, and gives up after a minute.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use phantom_runtime::Workers;
use tokio::sync::{Barrier, oneshot};
use tokio::task::JoinSet;

const PATIENCE: Duration = Duration::from_secs(60);

fn eventually(holds: impl Fn() -> bool) -> bool {
    let start = Instant::now();
    while !holds() && start.elapsed() < PATIENCE {
        thread::sleep(Duration::from_micros(100));
    }
    holds()
}

#[test]
fn a_short_fork_gets_its_share_of_the_helpers_while_a_long_one_runs_and_gives_them_back() {
    let workers = Workers::new(7);
    let running = AtomicUsize::new(0);
    let is_over = AtomicBool::new(false);
    let endless = |turn: &phantom_runtime::ForkTurn| {
        running.fetch_add(1, SeqCst);
        while !is_over.load(SeqCst) && !turn.should_end() {
            thread::yield_now();
        }
        running.fetch_sub(1, SeqCst);
    };
    let outcomes = thread::scope(|scope| {
        scope.spawn(|| workers.fork_in_turns(7, endless));
        let has_all = eventually(|| running.load(SeqCst) == 7);
        let joined = AtomicUsize::new(0);
        workers.fork(7, || {
            joined.fetch_add(1, SeqCst);
            eventually(|| joined.load(SeqCst) >= 4);
        });
        let has_all_again = eventually(|| running.load(SeqCst) == 7);
        is_over.store(true, SeqCst);
        (has_all, joined.into_inner(), has_all_again)
    });
    assert_eq!(outcomes, (true, 4, true));
}

#[test]
fn every_task_runs_once_while_helpers_move_between_forks() {
    let workers = Workers::new(6);
    let pass = |most_tasks: usize| {
        for round in 0..300 {
            let runs = Vec::from_iter((0..round * 31 % most_tasks).map(|_| AtomicUsize::new(0)));
            workers.for_each(runs.len(), |task| {
                thread::yield_now();
                runs[task].fetch_add(1, SeqCst);
            });
            assert!(runs.iter().all(|runs| runs.load(SeqCst) == 1));
        }
    };
    thread::scope(|scope| drop([5, 40, 200].map(|most_tasks| scope.spawn(move || pass(most_tasks)))));
}

#[test]
fn work_that_is_held_to_a_few_threads_always_has_the_same_ones() {
    let workers = Workers::new(8);
    let few = workers.at_most(3);
    let used = Mutex::new(HashSet::new());
    for _ in 0..50 {
        workers.for_each(16, |_| thread::sleep(Duration::from_micros(100)));
        few.for_each(16, |_| {
            thread::sleep(Duration::from_micros(100));
            used.lock().insert(thread::current().id());
        });
    }
    assert!(used.lock().len() <= 3);
}

#[tokio::test]
async fn a_hundred_drivers_that_wait_for_each_other_share_four_threads() {
    let workers = Workers::new(1);
    let barrier = Arc::new(Barrier::new(100));
    let mut drivers = JoinSet::new();
    for _ in 0..100 {
        let workers = workers.clone();
        let barrier = barrier.clone();
        let driver = async move {
            thread::sleep(Duration::from_millis(1));
            let first = thread::current().id();
            barrier.wait().await;
            [first, thread::current().id()]
        };
        drivers.spawn(async move { workers.drive(driver).await });
    }
    let threads = tokio::time::timeout(PATIENCE, drivers.join_all()).await.unwrap();
    assert!(threads.into_iter().flatten().collect::<HashSet<_>>().len() <= 4);
}

#[tokio::test]
async fn a_driver_that_nobody_waits_for_is_dropped() {
    let (held, released) = oneshot::channel::<()>();
    let (begin, begun) = oneshot::channel();
    let driver = async move {
        let _held = held;
        begin.send(()).unwrap();
        std::future::pending::<()>().await;
    };
    let workers = Workers::new(1);
    tokio::select! { () = workers.drive(driver) => unreachable!(), _ = begun => {} }
    assert!(tokio::time::timeout(PATIENCE, released).await.unwrap().is_err());
}

#[test]
fn a_disk_that_hangs_does_not_keep_a_node_from_looking_up_names() {
    Workers::node_runtime(1).enable_all().build().unwrap().block_on(async {
        let workers = Workers::of_node(1);
        let is_over = Arc::new(AtomicBool::new(false));
        for _ in 0..20 {
            let workers = workers.clone();
            let is_over = is_over.clone();
            tokio::spawn(async move { workers.blocking(move || eventually(|| is_over.load(SeqCst))).await });
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
        let found = tokio::time::timeout(PATIENCE / 2, tokio::net::lookup_host("localhost:1")).await;
        is_over.store(true, SeqCst);
        assert!(found.is_ok());
    });
}
