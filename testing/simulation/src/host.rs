//! A process: a Tokio runtime of its own, whose clock moves only when it is given time.

use std::cell::RefCell;
use std::sync::Once;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::runtime::{Builder, Runtime};

thread_local! {
    /// Tokio swallows a task's panic. In production it ends the process, so here it must end the run.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Forgets the panic with which an earlier run on this thread has failed, or every later one would fail with it.
pub fn forget_panic() {
    PANIC.take();
}

/// Dropping it kills every task.
pub struct Host {
    pub runtime: Runtime,
    /// While it is paused, the time that it has missed.
    missed: Option<Duration>,
}

impl Host {
    pub fn new() -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let report = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                PANIC.with_borrow_mut(|first| _ = first.get_or_insert_with(|| panic.to_string()));
                report(panic);
            }));
        });
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        Self { runtime: runtime.expect("a runtime needs no resources"), missed: None }
    }

    /// Runs its tasks while its clock advances by `time`, unless it is paused. Fails if a task panicked.
    pub fn run_for(&mut self, time: Duration) -> Result<()> {
        match &mut self.missed {
            Some(missed) => *missed += time,
            None => self.runtime.block_on(async { tokio::time::sleep(time).await }),
        }
        match PANIC.take() {
            Some(panic) => bail!("{panic}"),
            None => Ok(()),
        }
    }

    pub fn is_paused(&self) -> bool {
        self.missed.is_some()
    }

    pub fn pause(&mut self) {
        self.missed.get_or_insert_default();
    }

    /// Ends a pause. All the timers that fell due meanwhile fire at once, as they do after SIGCONT.
    pub fn resume(&mut self) {
        if let Some(missed) = self.missed.take() {
            self.runtime.block_on(tokio::time::advance(missed));
        }
    }
}
