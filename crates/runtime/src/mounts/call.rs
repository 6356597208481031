//! Notes the calls that are under way on mounts, so that one that hangs is noticed.

use std::cell::RefCell;

use tokio::time::Instant;

use super::Mounts;
use crate::progress::{self, Awaited, Wait};

thread_local! {
    /// The call that this thread is in.
    static CALL: RefCell<Option<(Mounts, u64)>> = const { RefCell::new(None) };
}

/// Notes that this thread has had an answer from a mount, so that a call of many reads is not taken for one that hangs.
pub fn note_answer() {
    progress::raise();
    if let Some((mounts, number)) = CALL.with_borrow(Clone::clone) {
        mounts.state.lock().calls.entry(number).and_modify(|(_, since)| *since = Instant::now());
    }
}

/// A call that is under way.
pub(super) struct Call<'a> {
    mounts: &'a Mounts,
    number: u64,
    _wait: Wait,
}

impl<'a> Call<'a> {
    pub fn begin(mounts: &'a Mounts, mount: String) -> Self {
        let _wait = progress::blocked_on(Awaited::Mount(mount.clone()));
        let mut state = mounts.state.lock();
        let number = state.fresh_number();
        state.calls.insert(number, (mount, Instant::now()));
        CALL.set(Some((mounts.clone(), number)));
        Self { mounts, number, _wait }
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        CALL.set(None);
        self.mounts.state.lock().calls.remove(&self.number);
    }
}
