//! Turns a panic into an error, in the few places that run code which Phantom does not trust.
//!
//! Elsewhere a panic means a broken invariant, and the process's hook ends it.

use std::any::Any;
use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use crate::memory::OutOfMemory;

thread_local!(static CONTAINED: Cell<bool> = const { Cell::new(false) });

/// Runs `work`, and returns its message if it panics. The process's own hook does not hear of that.
///
/// The caller must drop whatever `work` may have left half changed.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    static WRAP_HOOK: Once = Once::new();
    WRAP_HOOK.call_once(|| {
        let outer = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !CONTAINED.get() {
                outer(panic);
            }
        }));
    });
    let was_contained = CONTAINED.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    CONTAINED.set(was_contained);
    outcome.map_err(message_of)
}

fn message_of(payload: Box<dyn Any + Send>) -> String {
    // Work that is being stopped at the memory limit has not panicked, and must go on unwinding.
    if payload.is::<OutOfMemory>() {
        panic::resume_unwind(payload);
    }
    let formatted = payload.downcast_ref::<String>().map(String::as_str);
    formatted.or(payload.downcast_ref::<&str>().copied()).unwrap_or("it gave no message").to_owned()
}
