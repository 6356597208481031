//! Runs a job's own code once, before the job is queued.
//!
//! The scheduler asks each algorithm what its jobs cost, which rehearses them on the empty graph under the leader's lock.
//! An algorithm from another crate may panic there, or never return, and so may the next leader's rehearsal of the same
//! job. A program is deterministic, so one that has come through here does neither.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_algorithms::{Copies, Registry};
use phantom_format::jobs::Job;
use phantom_layout::Census;
use phantom_runtime::contain;

use crate::effort::WIDTHS;

/// A rehearsal takes microseconds, and is given up after so many waits. Waits are counted instead of time, so that a
/// pause of the whole process uses up only one.
const WAITS: u32 = 50;
const WAIT: Duration = Duration::from_millis(100);

/// A thread cannot be stopped. Once an algorithm has so many that were given up, none of its jobs is rehearsed.
const MOST_ABANDONED: usize = 2;

/// By algorithm, the threads that were given up. Each holds its token until it ends.
static ABANDONED: Mutex<BTreeMap<String, Vec<Weak<()>>>> = Mutex::new(BTreeMap::new());

/// Fails, with the reason for the job's user, if the scheduler could not safely ask what this job costs. It blocks.
pub fn rehearse(job: &Job, algorithms: Registry) -> Result<(), String> {
    let is_standard = Registry::standard().names().any(|name| name == job.algorithm);
    let is_outside = !is_standard && algorithms.names().any(|name| name == job.algorithm);
    if is_outside { on_own_thread(job, algorithms) } else { ask_for_costs(job, algorithms) }
}

fn ask_for_costs(job: &Job, algorithms: Registry) -> Result<(), String> {
    let ask = || {
        algorithms.sweeps(job);
        let widest = algorithms.width(job);
        for width in WIDTHS.into_iter().filter(|&width| width <= widest) {
            algorithms.footprint(&[job], &Census::default(), Copies::Stored, width);
        }
    };
    contain(ask).map_err(|panic| {
        format!("{} panicked when it was rehearsed on the empty graph: {panic}", job.algorithm)
    })
}

fn on_own_thread(job: &Job, algorithms: Registry) -> Result<(), String> {
    let name = &job.algorithm;
    if count_abandoned(name) >= MOST_ABANDONED {
        return Err(format!(
            "earlier rehearsals of {name} have never ended; mend the algorithm, and restart the coordinator"
        ));
    }
    let (sender, verdict) = mpsc::channel();
    let token = Arc::new(());
    let running = Arc::downgrade(&token);
    let own_job = job.clone();
    let run = move || {
        // Nobody is listening if it was given up.
        sender.send(ask_for_costs(&own_job, algorithms)).ok();
        drop(token);
    };
    let started = thread::Builder::new().name("rehearsal".into()).spawn(run);
    started.map_err(|error| format!("the job could not be rehearsed ({error}); rerun it"))?;
    for _ in 0..WAITS {
        match verdict.recv_timeout(WAIT) {
            Err(RecvTimeoutError::Timeout) => {}
            answer => return answer.expect("a rehearsal's panic is contained"),
        }
    }
    ABANDONED.lock().entry(name.clone()).or_default().push(running);
    Err(format!("{name} did not end within {:?} when it was rehearsed on the empty graph", WAIT * WAITS))
}

fn count_abandoned(algorithm: &str) -> usize {
    let mut abandoned = ABANDONED.lock();
    let Some(threads) = abandoned.get_mut(algorithm) else { return 0 };
    threads.retain(|token| token.strong_count() > 0);
    threads.len()
}
