//! What all threads of one piece of work share, so that [`stop`](super::stop) can end them together.

use std::cell::RefCell;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

use super::account::Account;
use super::budget::OutOfMemory;

/// Tells whoever started some work that it is being stopped. All the threads that do the work share one.
pub type StopSignal = Arc<Signal>;

/// Every driver of some work holds its signal until it has freed all else.
#[derive(Default)]
pub struct Signal {
    pub stop: watch::Sender<Option<OutOfMemory>>,
    pub(super) account: Account,
    pub(super) kept: Mutex<Vec<Box<dyn Send>>>,
}

thread_local! {
    pub(super) static SIGNAL: RefCell<Option<StopSignal>> = const { RefCell::new(None) };
}

/// The signal of the work that this thread is doing, if that work may be stopped.
pub fn signal() -> Option<StopSignal> {
    SIGNAL.with_borrow(Clone::clone)
}
