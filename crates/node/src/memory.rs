//! Keeps the process's resident memory close to what it has allocated.

use std::sync::Arc;

use phantom_protocol::Fault;
use phantom_runtime::memory::OutOfMemory;

use crate::Parts;

/// Gives freed memory back to the system. The coordinator counts it as free, and a pass's large arrays cannot
/// reuse it from the heap.
pub fn tidy(node: &Parts) {
    node.workers.release_memory();
}

/// Runs `work` on a tidy heap, and leaves one however the work ends.
pub async fn tidily<T>(node: Arc<Parts>, work: impl Future<Output = T>) -> T {
    struct TidyOnDrop(Arc<Parts>);

    impl Drop for TidyOnDrop {
        fn drop(&mut self) {
            tidy(&self.0);
        }
    }

    tidy(&node);
    let _afterwards = TidyOnDrop(node);
    work.await
}

/// The fault of a run that was stopped at the memory limit.
pub fn overdrawn(node: &Parts, error: OutOfMemory) -> Fault {
    Fault::OutOfMemory(format!("on {} {error}; raise --memory or add nodes", node.config.process.id))
}
