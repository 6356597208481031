//! What the tasks of a pass share, and how they sweep over the vertices together.
//!
//! The lanes of a mailbox lie side by side, so tasks that swept one after another would each read the whole store
//! from memory. Instead, a task that is about to sweep leaves its visitor here and polls the next runnable task *from
//! inside that call*, which does the same. The last of them sweeps for all. Their closures are all still borrowed
//! further up the stack, and as the calls return each finds its work done. The answer is the same either way.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;

use super::table::Tasks;
use crate::engine::Engine;
use crate::mailbox::Stores;
use crate::sweep::Visitor;
use crate::vertex::Context;

/// One node's side of a pass.
pub(crate) struct Session {
    pub context: Arc<Context>,
    pub stores: Stores,
    pub tasks: Tasks,
    /// Whether any task has stored a number whose accuracy must be watched.
    pub watches_accuracy: AtomicBool,
    /// The pass's lock.
    engine: tokio::sync::Mutex<Engine>,
    waiting: Mutex<Waiting>,
}

/// The visitors that wait for a sweep.
#[derive(Default)]
struct Waiting {
    /// They are not really `'static`: see [`Session::sweep`].
    visitors: Vec<Visitor<'static>>,
    /// How many times the list has been emptied.
    generation: u64,
}

impl Session {
    pub fn new(engine: Engine) -> Arc<Self> {
        Arc::new(Self {
            context: engine.context.clone(),
            stores: Stores::default(),
            tasks: Tasks::default(),
            watches_accuracy: AtomicBool::new(false),
            engine: tokio::sync::Mutex::new(engine),
            waiting: Mutex::default(),
        })
    }

    /// Takes the pass's lock. Tasks take turns, so it is free unless a program calls the graph from a closure.
    pub fn lock(&self) -> tokio::sync::MutexGuard<'_, Engine> {
        self.engine.try_lock().expect("a pass does one operation at a time")
    }

    /// Lets a visitor visit its set, together with those of as many other tasks as come to a sweep next.
    pub fn sweep(&self, visitor: Visitor) {
        let generation = {
            let mut waiting = self.waiting.lock();
            // SAFETY: the visitor is used only while it is in the list and the list is locked. `_withdrawal` locks the
            // list and sees to it that the visitor is gone, before this call returns or unwinds.
            waiting.visitors.push(unsafe { std::mem::transmute::<Visitor, Visitor<'static>>(visitor) });
            waiting.generation
        };
        let _withdrawal = Withdrawal { waiting: &self.waiting, generation };
        while self.waiting.lock().generation == generation && self.tasks.poll_next() {}
        let waiting = self.waiting.lock();
        if waiting.generation == generation {
            self.lock().sweep(&waiting.visitors);
        }
    }
}

/// Empties the list of visitors, unless that has happened since `generation`.
struct Withdrawal<'a> {
    waiting: &'a Mutex<Waiting>,
    generation: u64,
}

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        let mut waiting = self.waiting.lock();
        if waiting.generation == self.generation {
            waiting.visitors.clear();
            waiting.generation += 1;
        }
    }
}
