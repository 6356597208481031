//! The tasks that have started and not ended, and the polling of their futures.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::task::{Context, Poll, Waker};

use futures::future::BoxFuture;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use phantom_transport::Broken;

use super::request::{Answer, Request, Starter, TaskId};
use crate::error::{Error, Result};

pub(super) struct Task {
    /// Absent while it is being polled.
    future: Option<BoxFuture<'static, Result<()>>>,
    pub request: Option<Request>,
    answer: Option<Answer>,
    pub parent: Option<TaskId>,
    /// Why one of the tasks that it forked failed.
    pub failure: Option<String>,
    /// How many times its numbers may have been rounded.
    pub roundings: u32,
    /// The most of that among the tasks that it forked, whose results it goes on with.
    pub roundings_below: u32,
}

/// The lock is never held while a task is polled or dropped, since a task comes back here with its requests.
#[derive(Default)]
pub(crate) struct Tasks(Mutex<State>);

#[derive(Default)]
struct State {
    tasks: BTreeMap<TaskId, Task>,
    started: u64,
    /// Those that are new or have their answer.
    runnable: VecDeque<TaskId>,
    /// Those that wait for the network.
    suspended: Vec<TaskId>,
    waker: Option<Waker>,
    broken: Option<Broken>,
}

impl Tasks {
    pub(super) fn all(&self) -> MappedMutexGuard<'_, BTreeMap<TaskId, Task>> {
        MutexGuard::map(self.0.lock(), |state| &mut state.tasks)
    }

    /// How many are at work, rather than waiting for tasks that they forked.
    pub fn active(&self) -> usize {
        self.all().values().filter(|task| !matches!(task.request, Some(Request::Fork(_)))).count()
    }

    pub(super) fn start(&self, starter: Starter, parent: Option<TaskId>) {
        let id = TaskId(self.0.lock().started);
        let future = Some(starter(id));
        let state = &mut *self.0.lock();
        let roundings = parent.map_or(0, |parent| state.tasks[&parent].roundings);
        state.tasks.insert(
            id,
            Task {
                future,
                request: None,
                answer: None,
                parent,
                failure: None,
                roundings,
                roundings_below: 0,
            },
        );
        state.started += 1;
        state.runnable.push_back(id);
    }

    /// Leaves a task's request for the scheduler, and waits for the answer.
    pub async fn ask(&self, id: TaskId, request: Request) -> Answer {
        let mut request = Some(request);
        poll_fn(|_| {
            let mut tasks = self.all();
            let task = tasks.get_mut(&id).expect("a graph is used only by its own task");
            match request.take() {
                Some(request) => {
                    task.request = Some(request);
                    Poll::Pending
                }
                None => task.answer.take().map_or(Poll::Pending, Poll::Ready),
            }
        })
        .await
    }

    /// Wakes a task whose request has been taken.
    pub(super) fn answer(&self, id: TaskId, answer: Answer) {
        let mut state = self.0.lock();
        state.tasks.get_mut(&id).expect("a task that waits has not ended").answer = Some(answer);
        state.runnable.push_back(id);
    }

    /// Runs the tasks until each has ended or has left a request.
    pub(super) async fn run_until_all_wait(&self) -> Result<(), Broken> {
        poll_fn(|context| {
            {
                let state = &mut *self.0.lock();
                state.waker = Some(context.waker().clone());
                state.runnable.extend(state.suspended.drain(..));
            }
            while self.poll_next() {}
            let mut state = self.0.lock();
            match state.broken.take() {
                Some(broken) => Poll::Ready(Err(broken)),
                None if state.suspended.is_empty() => Poll::Ready(Ok(())),
                None => Poll::Pending,
            }
        })
        .await
    }

    /// Polls the next runnable task once, and says whether there was any. A task may call this too.
    pub(super) fn poll_next(&self) -> bool {
        let mut state = self.0.lock();
        let Some(id) = state.runnable.pop_front() else { return false };
        let future = state.tasks.get_mut(&id).and_then(|task| task.future.take());
        let mut future = future.expect("a runnable task has not ended, and is not being polled");
        let waker = state.waker.clone().expect("the scheduler polls first");
        let polled =
            MutexGuard::unlocked(&mut state, || future.as_mut().poll(&mut Context::from_waker(&waker)));

        let Poll::Ready(result) = polled else {
            let task = state.tasks.get_mut(&id).expect("a task that is pending has not ended");
            task.future = Some(future);
            if task.request.is_none() {
                state.suspended.push(id);
            }
            return true;
        };
        let ended = state.tasks.remove(&id).expect("a task ends once");
        let parent = ended.parent.and_then(|parent| state.tasks.get_mut(&parent));
        match (result, parent) {
            (Err(Error::Broken(broken)), _) => state.broken = Some(broken),
            (Err(Error::Failed(reason)), Some(parent)) => _ = parent.failure.get_or_insert(reason),
            (Ok(()), Some(parent)) => parent.roundings_below = parent.roundings_below.max(ended.roundings),
            (_, None) => {}
        }
        drop(state);
        true
    }

    /// Drops every task. Tasks hold the session that holds this table, so nothing else would free them.
    pub(super) fn clear(&self) {
        let abandoned = std::mem::take(&mut *self.0.lock());
        drop(abandoned);
    }
}
