use std::future::pending;

use tokio::time::{Instant, sleep, timeout};

use super::*;
use crate::Workers;

const HOUR: Duration = Duration::from_secs(3600);

/// Makes a step a little more often than it must.
async fn crawl(time: Duration) {
    let end = Instant::now() + time;
    while Instant::now() < end {
        sleep(PATIENCE - 2 * TICK).await;
        raise();
    }
}

#[tokio::test(start_paused = true)]
async fn work_that_only_sleeps_stalls_and_work_that_crawls_does_not() {
    let workers = Workers::inline();
    let retry = async { while timeout(TICK, pending::<()>()).await.is_err() {} };
    assert!(workers.watched(workers.drive(retry)).await.is_err_and(|it| it.0 <= PATIENCE + TICK));
    assert_eq!(workers.watched(workers.drive(crawl(HOUR))).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_wait_that_something_else_judges_is_named_and_never_stalls() {
    let workers = Workers::inline();
    assert_eq!(workers.watched(wait_for(Awaited::Disk, sleep(HOUR))).await, Ok(()));

    let progress = Progress::default();
    let _waits = progress.enter(|| [Awaited::Members, Awaited::Mount("/lake".into())].map(awaiting));
    let expected =
        Standstill { time: TICK, awaited: Some(Awaited::Mount("/lake".into())), stuck_for: Duration::ZERO };
    assert_eq!(*workers.watch(&progress).tick().await, expected);
}

#[tokio::test(start_paused = true)]
async fn a_waiter_for_a_turn_lasts_while_its_holder_advances() {
    let workers = Workers::inline();
    let queue = Queue::new(1);
    let in_turn = async |time| {
        let _turn = queue.turn().await;
        crawl(time).await;
    };
    let outcomes =
        tokio::join!(biased; workers.watched(in_turn(HOUR)), workers.watched(in_turn(Duration::ZERO)));
    assert_eq!(outcomes, (Ok(()), Ok(())));
}

#[tokio::test(start_paused = true)]
async fn two_that_wait_for_each_others_turns_stall() {
    let workers = Workers::inline();
    let queues = [Queue::new(1), Queue::new(1)];
    let take = async |first: usize| {
        let _turn = queues[first].turn().await;
        crawl(PATIENCE).await;
        queues[1 - first].turn().await;
    };
    let both = async { tokio::try_join!(workers.watched(take(0)), workers.watched(take(1))) };
    assert!(timeout(HOUR, both).await.expect("a step has echoed").is_err());
}

#[tokio::test(start_paused = true)]
async fn work_that_belongs_to_nobody_keeps_whoever_may_wait_for_it() {
    let workers = Workers::inline();
    let own = workers.clone();
    let shared = tokio::spawn(async move { own.drive(crawl(HOUR)).await });
    assert!(workers.watched(shared).await.is_ok());
    assert!(workers.watched(tokio::spawn(workers.watched_for_all(crawl(HOUR)))).await.is_ok());
    assert!(workers.watched_for_all(pending::<()>()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_busy_node_has_more_patience_with_stuck_work_but_does_not_hide_it() {
    let workers = Workers::inline();
    let other = async {
        loop {
            sleep(TICK / 2).await;
            raise();
        }
    };
    tokio::select! {
        _ = workers.watched(workers.drive(other)) => panic!("it has stalled"),
        stuck = workers.watched(pending::<()>()) => assert_eq!(stuck, Err(Stalled(10 * PATIENCE))),
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_the_process_is_one_tick() {
    let workers = Workers::inline();
    let mut watched = std::pin::pin!(workers.watched(pending::<()>()));
    assert!(futures::poll!(&mut watched).is_pending());
    tokio::time::advance(HOUR).await;
    assert!(futures::poll!(&mut watched).is_pending());
}

/// The work never awaits or passes a safe point, and ends once its count has risen.
#[tokio::test]
async fn computing_is_progress_on_every_kind_of_thread_and_so_is_waiting_for_one() {
    let workers = Workers::of_node(1);
    let compute = |watched: Progress| {
        let before = watched.count();
        while watched.count() == before {
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    let own = Progress::default();
    let same = own.clone();
    own.scope(workers.drive(async move { compute(same) })).await;
    let same = own.clone();
    own.scope(workers.writing(move || compute(same))).await;

    let hog = |_| {
        let last = own.clone();
        Progress::default().scope(workers.drive(async move { compute(last) }))
    };
    tokio::join!(biased; futures::future::join_all((0..3).map(hog)), own.scope(workers.drive(async {})));
}

#[tokio::test]
async fn a_thread_that_is_blocked_does_not_compute_and_a_helpers_return_is_a_step() {
    let workers = Workers::new(2);
    let progress = Progress::default();
    let own = workers.clone();
    let work = async move {
        let progress = Progress::current().unwrap();
        let both = std::sync::Barrier::new(2);
        own.for_each(2, |_| {
            let _call = blocked_on(Awaited::Disk);
            both.wait();
            assert!(progress.0.lock().timed_until.is_none());
            both.wait();
        });
    };
    progress.scope(workers.drive(work)).await;
    assert!(progress.count() >= 2);
}
