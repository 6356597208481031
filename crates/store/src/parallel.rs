//! Makes several blocking calls at once. Most of their time goes to waiting for a server.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

static MAY_START_THREADS: AtomicBool = AtomicBool::new(true);

/// Has this process make such calls one after the other. A node's threads are limited, and all are spoken for.
pub fn start_no_threads() {
    MAY_START_THREADS.store(false, Relaxed);
}

/// Makes a call for each item, on up to so many `threads`. The outcomes are in the items' order.
pub fn at_once<T: Sync, R: Send, E: Send>(
    threads: usize,
    items: &[T],
    call: impl Fn(&T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let call_all = |items: &[T]| items.iter().map(&call).collect::<Result<Vec<R>, E>>();
    if threads.min(items.len()) < 2 || !MAY_START_THREADS.load(Relaxed) {
        return call_all(items);
    }
    thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(threads));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(|| call_all(share))));
        let mut outcomes = Vec::new();
        for thread in threads {
            outcomes.extend(thread.join().expect("a call on a store does not panic")?);
        }
        Ok(outcomes)
    })
}
