//! A program, and how it becomes a task.

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::graph::{Graph, JobSetup, Output};
use crate::tasks::Starter;

/// A program with its parameters. It gives one output for each job that it answers, and may be run more than once.
pub type Program = Arc<dyn Fn(Graph) -> BoxFuture<'static, Result<Vec<Output>>> + Send + Sync>;

/// Where a job's task leaves its outputs, or the reason why it has none.
pub(crate) type Outcome = Arc<Mutex<Option<Result<Vec<Output>, String>>>>;

pub(crate) fn starter(program: Program, setup: JobSetup, outcome: Outcome) -> Starter {
    Box::new(move |task| {
        Box::pin(async move {
            let result = match program(Graph::new(setup, task)).await {
                Ok(outputs) => Ok(outputs),
                Err(Error::Failed(reason)) => Err(reason),
                Err(broken @ Error::Broken(_)) => return Err(broken),
            };
            *outcome.lock() = Some(result);
            Ok(())
        })
    })
}
