//! The memory limit, in a process that has nothing else to do. The limit is the process's, so the tests take turns.

use std::hint::black_box;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Once};

use parking_lot::{Mutex, MutexGuard};
use phantom_runtime::memory::{self, CountingAllocator, OutOfMemory};
use phantom_runtime::{Pages, Workers};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const MIB: usize = 1 << 20;
const LIMIT: usize = 256 * MIB;

fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    static START: Once = Once::new();
    START.call_once(|| {
        memory::tune_heap(4, 0);
        memory::set_limit(LIMIT as u64);
    });
    TURN.lock()
}

/// Runs `work` as a node runs a pass, and checks that it left nothing behind and never passed the limit.
fn within_budget<F>(work: impl FnOnce(Workers) -> F) -> Result<(), OutOfMemory>
where
    F: Future<Output = ()> + Send + 'static,
{
    within_budget_until_dropped(|workers, _| work(workers))
}

/// As [`within_budget`], for work that starts more drivers. Each must hold a clone of the sender, since a driver that
/// is stopped frees its memory only after the error has been returned.
fn within_budget_until_dropped<F>(work: impl FnOnce(Workers, Sender<()>) -> F) -> Result<(), OutOfMemory>
where
    F: Future<Output = ()> + Send + 'static,
{
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let workers = Workers::new(4);
    let before = memory::allocated();
    let (running, ended) = std::sync::mpsc::channel::<()>();
    let work = work(workers.clone(), running.clone());
    let outcome = runtime.block_on(workers.drive_within_budget(async move {
        let _running = running;
        work.await;
    }));
    ended.recv().unwrap_err();
    workers.release_memory();
    let usage = memory::usage();
    assert!(usage.allocated < before + MIB as u64, "{usage:?} after {before} bytes");
    assert!(usage.peak_resident <= LIMIT as u64, "{usage:?}");
    outcome
}

/// Fills the heap with small allocations from all threads, as code that knows nothing of the budget would.
fn fill_heap(workers: &Workers, bytes: usize) {
    let chunk = 64 << 10;
    black_box(workers.map(0..bytes / chunk, |_| vec![1u8; chunk]));
}

#[cfg(target_env = "gnu")]
#[test]
fn the_heap_is_trimmed_between_passes_only_once_much_of_it_is_free() {
    let _turn = take_turn();
    let workers = Workers::new(1);
    let given_back_after_freeing = |chunks: usize| {
        // The chunks that stay keep the others from the top of the heap, which is given back without asking.
        let (freed, kept): (Vec<_>, Vec<_>) =
            (0..chunks).map(|_| (vec![1u8; 128 << 10], vec![1u8; 64 << 10])).unzip();
        workers.release_memory();
        workers.release_memory_if_much();
        drop(black_box(freed));
        let before = memory::usage().resident;
        workers.release_memory_if_much();
        let after = memory::usage().resident;
        drop(black_box(kept));
        before.saturating_sub(after) as usize
    };
    assert!(given_back_after_freeing(128) > 12 * MIB);
    assert!(given_back_after_freeing(16) < MIB);
}

#[test]
fn the_count_follows_the_heap_and_pages_across_threads_that_end() {
    let _turn = take_turn();
    let before = memory::allocated();
    let mut held = Vec::new();
    for _ in 0..1000 {
        held.push(std::thread::spawn(|| vec![0u8; 10_000]).join().unwrap());
    }
    let pages = Pages::<u64>::zeroed(1_000_000);
    assert!((memory::allocated() - before).abs_diff(18_000_000) < 200_000);
    drop((held, pages));
    assert!(memory::allocated().abs_diff(before) < 200_000);
}

#[test]
fn work_that_fills_the_heap_is_stopped_and_the_next_work_runs() {
    let _turn = take_turn();
    let error = within_budget(async |workers| fill_heap(&workers, 2 * LIMIT)).unwrap_err();
    assert!(error.to_string().ends_with("and the limit is 256 MiB"), "{error}");
    assert_eq!(within_budget(async |workers| fill_heap(&workers, LIMIT / 8 * 7)), Ok(()));
}

#[test]
fn an_array_that_cannot_fit_is_refused_before_it_is_touched() {
    let _turn = take_turn();
    for bytes in [LIMIT, 1 << 60] {
        let outcome = within_budget(async move |workers| drop(Pages::<u8>::resident(bytes, bytes, &workers)));
        assert!(outcome.unwrap_err().needed >= LIMIT as u64);
    }
}

#[test]
fn room_that_is_set_aside_for_some_work_is_not_given_out_again() {
    let _turn = take_turn();
    let twice =
        |bytes| within_budget(async move |_| memory::with_room(bytes, || memory::with_room(bytes, || ())));
    assert_eq!(twice(LIMIT / 4), Ok(()));
    assert!(twice(LIMIT / 2).is_err());
}

#[test]
fn an_array_larger_than_the_limit_is_allowed_until_too_much_of_it_is_touched() {
    let _turn = take_turn();
    let touch = |bytes: usize| {
        within_budget(async move |_| {
            let mut pages = Pages::<u8>::zeroed(4 * LIMIT);
            let piece = 256 << 10;
            Workers::inline().map(pages[..bytes].chunks_mut(piece), |piece| piece.fill(1));
        })
    };
    assert_eq!(touch(LIMIT / 2), Ok(()));
    assert!(touch(2 * LIMIT).is_err());
}

#[test]
fn work_that_touches_a_huge_page_between_safe_points_is_stopped_in_time() {
    let _turn = take_turn();
    for _ in 0..20 {
        let outcome = within_budget(async |_| {
            let mut pages = Pages::<u8>::zeroed(4 * LIMIT);
            Workers::inline().map(pages.chunks_mut(2 * MIB), |page| page[0] = 1);
        });
        assert!(outcome.is_err());
    }
}

#[test]
fn caches_are_shed_before_work_is_stopped_and_no_sooner() {
    let _turn = take_turn();
    let cache = Arc::new(Mutex::new(vec![1u8; LIMIT / 2]));
    let shed = cache.clone();
    memory::on_pressure(move || *shed.lock() = Vec::new());
    assert_eq!(within_budget(async |workers| fill_heap(&workers, LIMIT / 4)), Ok(()));
    assert!(!cache.lock().is_empty());
    assert_eq!(within_budget(async |workers| fill_heap(&workers, LIMIT / 4 * 3)), Ok(()));
    assert!(cache.lock().is_empty());
}

#[test]
fn a_helper_that_is_stopped_stops_its_caller() {
    let _turn = take_turn();
    let outcome = within_budget(async |workers| {
        let caller = std::thread::current().id();
        let both_started = std::sync::Barrier::new(2);
        workers.fork(2, || {
            both_started.wait();
            if std::thread::current().id() != caller {
                Pages::<u8>::resident(LIMIT, LIMIT, &Workers::inline());
            }
        });
    });
    assert!(outcome.is_err());
}

#[test]
fn a_driver_that_is_stopped_stops_the_one_that_started_it() {
    let _turn = take_turn();
    let outcome = within_budget_until_dropped(async |workers, running| {
        let inner = async move {
            let _running = running;
            Pages::<u8>::resident(LIMIT, LIMIT, &Workers::inline());
        };
        workers.drive(inner).await;
    });
    assert!(outcome.is_err());
}

#[test]
fn work_in_spare_memory_is_stopped_in_place_of_work_that_fits_without_it() {
    let _turn = take_turn();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let workers = Workers::new(2);
    for (bytes, fits) in [(LIMIT / 2, true), (2 * LIMIT, false)] {
        let (holding, is_holding) = tokio::sync::oneshot::channel();
        let request = workers.drive_in_spare_memory(memory::Precedence::ForClient, async move {
            let _held = black_box(vec![1u8; LIMIT / 2]);
            holding.send(()).unwrap();
            std::future::pending::<()>().await;
        });
        let (running, ended) = std::sync::mpsc::channel::<()>();
        let helpers = workers.clone();
        let pass = workers.drive_within_budget(async move {
            let _running = running;
            is_holding.await.unwrap();
            fill_heap(&helpers, bytes);
        });
        let pass = async { assert_eq!(pass.await.is_ok(), fits) };
        assert!(runtime.block_on(async { tokio::join!(request, pass) }).0.is_err());
        ended.recv().unwrap_err();
        workers.release_memory();
    }
}

#[test]
fn the_work_that_is_beyond_its_promise_is_stopped_whichever_reaches_the_limit() {
    let _turn = take_turn();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let workers = Workers::new(2);
    for (is_mapped, holder_overdraws) in [(false, true), (true, true), (false, false)] {
        let promise = |overdraws| if overdraws { MIB as u64 } else { LIMIT as u64 * 3 / 4 };
        let (holding, is_holding) = tokio::sync::oneshot::channel();
        let (growing, has_grown) = tokio::sync::oneshot::channel::<()>();
        let (running, ended) = std::sync::mpsc::channel::<()>();
        let (helpers, is_running) = (workers.clone(), running.clone());
        let holder = workers.drive_within_budget(async move {
            let _running = is_running;
            memory::hold_to_promise(promise(holder_overdraws));
            let _mapped = is_mapped.then(|| Pages::<u8>::resident(LIMIT / 2, LIMIT / 2, &helpers));
            let _heap = (!is_mapped).then(|| black_box(vec![1u8; LIMIT / 2]));
            holding.send(()).unwrap();
            has_grown.await.unwrap_err();
        });
        let helpers = workers.clone();
        let grower = workers.drive_within_budget(async move {
            let _alive = (running, growing);
            memory::hold_to_promise(promise(!holder_overdraws));
            // What another thread has freed no longer counts.
            for _ in 0..8 {
                let buffer = black_box(Vec::<u8>::with_capacity(LIMIT / 4));
                std::thread::spawn(|| drop(buffer)).join().unwrap();
            }
            is_holding.await.unwrap();
            fill_heap(&helpers, LIMIT / 2);
        });
        let (held, grown) = runtime.block_on(async { tokio::join!(holder, grower) });
        ended.recv().unwrap_err();
        workers.release_memory();
        assert_eq!([held.is_err(), grown.is_err()], [holder_overdraws, !holder_overdraws]);
    }
}

#[test]
fn a_request_that_takes_the_place_of_a_stopped_one_gives_way_too() {
    let _turn = take_turn();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let workers = Workers::new(2);
    let (holding, is_holding) = tokio::sync::oneshot::channel();
    let (queued, has_begun) = std::sync::mpsc::channel::<()>();
    let memory_in_use = Arc::new(black_box(vec![1u8; LIMIT / 2]));

    // The first is not gone until the second has begun, so the memory is never free in between.
    struct UntilNextBegins(std::sync::mpsc::Receiver<()>);
    impl Drop for UntilNextBegins {
        fn drop(&mut self) {
            _ = self.0.recv();
        }
    }
    let held = (UntilNextBegins(has_begun), memory_in_use.clone());
    let requests = async {
        let first = async move {
            let _held = held;
            holding.send(()).unwrap();
            std::future::pending::<()>().await;
        };
        workers.drive_in_spare_memory(memory::Precedence::ForRun, first).await.unwrap_err();
        let second = async move {
            let _held = memory_in_use;
            drop(queued);
            std::future::pending::<()>().await;
        };
        workers.drive_in_spare_memory(memory::Precedence::ForRun, second).await.unwrap_err();
    };
    let pass = workers.drive_within_budget(async move {
        is_holding.await.unwrap();
        memory::with_room(LIMIT / 2, || {});
    });
    let pass = async { pass.await.unwrap() };
    runtime.block_on(async { tokio::join!(requests, pass) });
    workers.release_memory();
}

#[test]
fn work_in_spare_memory_gives_way_although_more_passes_wait_for_it_than_there_are_threads() {
    const PASSES: usize = 12;
    let _turn = take_turn();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let workers = Workers::new(1);
    let (holding, is_holding) = tokio::sync::oneshot::channel();
    let request = workers.drive_in_spare_memory(memory::Precedence::ForClient, async move {
        let _held = black_box(vec![1u8; LIMIT * 3 / 4]);
        holding.send(()).unwrap();
        std::future::pending::<()>().await;
    });
    let mut passes = tokio::task::JoinSet::new();
    let pass = |workers: Workers| async move {
        // One at a time they fit, though not beside the request. Each takes a thread while it waits for its turn.
        static TURN: Mutex<()> = Mutex::new(());
        let work = async {
            let _turn = TURN.lock();
            memory::with_room(LIMIT / 2, || {});
        };
        workers.drive_within_budget(work).await
    };
    let passes = async {
        is_holding.await.unwrap();
        (0..PASSES).for_each(|_| _ = passes.spawn(pass(workers.clone())));
        passes.join_all().await
    };
    let (request, passes) = runtime.block_on(async { tokio::join!(request, passes) });
    assert!(request.is_err() && passes.iter().all(Result::is_ok), "{passes:?}");
    workers.release_memory();
}

#[test]
fn room_that_many_keep_is_refused_although_each_keeps_little() {
    const EACH: usize = 8 * MIB;
    fn keep_room(times: usize) {
        if times > 0 {
            memory::with_room(EACH, || keep_room(times - 1));
        }
    }
    let _turn = take_turn();
    assert!(within_budget(|_| async { keep_room(LIMIT / EACH / 2) }).is_ok());
    assert!(within_budget(|_| async { keep_room(LIMIT / EACH + 1) }).is_err());
}

#[test]
fn work_is_not_stopped_for_room_that_another_thread_has_already_filled() {
    let _turn = take_turn();
    let outcome = within_budget(|_| async {
        let room = memory::room_for_task(async { LIMIT / 2 }).await;
        let (filled, is_filled) = std::sync::mpsc::channel();
        let task = std::thread::spawn(move || {
            let _room = room;
            let bytes = black_box(vec![1u8; LIMIT / 2]);
            filled.send(()).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(50));
            bytes
        });
        is_filled.recv().unwrap();
        memory::with_room(MIB, || ());
        task.join().unwrap();
    });
    assert_eq!(outcome, Ok(()));
}
