//! Bounds what a coordinator's requests cost, each alone and all together.
//!
//! | what                                      | bounded by                                          |
//! |-------------------------------------------|-----------------------------------------------------|
//! | a user's requests at once                 | their quota of `requests`                           |
//! | bodies that are being received            | [`Limits::uploads`]                                 |
//! | bodies that are being parsed and checked  | [`Limits::parsing`], by the estimate in `crate::body` |
//! | lists that are being put together         | [`Limits::listing`]                                 |
//! | results that are being made into files    | [`Limits::download`]                                |
//! | paths that are being resolved             | [`Limits::resolve`]                                 |
//! | answers that are being sent               | [`Limits::answers`]                                 |
//!
//! Each budget holds several users' shares, so that one user can only make their own requests wait.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use phantom_api::{ErrorKind, MAX_BATCH_BYTES, Resource, Result};
use phantom_runtime::Workers;
use phantom_runtime::mounts::{Mounts, SILENCE};

use crate::Server;
use crate::access::Caller;
use crate::budget::{Budget, Lease};
use crate::failure::Failure;

/// The most memory that parsing and checking one request may take.
pub(crate) const MAX_PARSED_BYTES: u32 = 192 << 20;

/// An answer this small is bounded well enough by the limit on connections.
const SMALL_ANSWER_BYTES: usize = 32 << 10;

/// What a coordinator's requests have in use. There is one for each [`Server`].
pub struct Limits {
    /// How many requests each user has under way.
    requests: Mutex<HashMap<String, u64>>,
    /// In bytes.
    pub(crate) uploads: Budget,
    /// In bytes.
    pub(crate) parsing: Budget,
    /// In bytes, for small bodies.
    pub(crate) small_parsing: Budget,
    /// In bytes, for those of loads, exports and traces instead. They may wait for long, and no batch must wait behind them.
    pub(crate) small_transfers: Budget,
    /// In lists, each of which is up to about 20 MB.
    listings: Budget,
    /// In requests for rows that the nodes are working on.
    picks: Budget,
    /// In results that are being made into files.
    downloads: Budget,
    /// In bytes.
    answers: Budget,
    /// Turns for resolving the paths that requests name. Each holds a thread.
    resolving: Mounts,
    /// Each caller's own, since each also holds a part of their share of `small_transfers`.
    own_resolving: Mutex<HashMap<Option<String>, Mounts>>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            requests: Mutex::default(),
            uploads: Budget::new(4, MAX_BATCH_BYTES as u32),
            parsing: Budget::new(3, MAX_PARSED_BYTES),
            small_parsing: Budget::new(8, 16 << 20),
            small_transfers: Budget::new(8, 16 << 20),
            listings: Budget::new(4, 2),
            picks: Budget::new(4, 2),
            downloads: Budget::new(2, 1),
            answers: Budget::new(4, 32 << 20),
            resolving: Mounts::new(128, Workers::new(1)),
            own_resolving: Mutex::default(),
        }
    }
}

impl Limits {
    /// Waits for the caller's turn to put together a list whose length users decide, such as a batch's jobs.
    pub(crate) async fn listing(&self, caller: &Caller) -> Lease {
        self.listings.take(caller.name(), 1).await
    }

    /// Waits for the caller's turn to have the nodes pick rows. That may take seconds, so it is no listing's turn.
    pub(crate) async fn pick(&self, caller: &Caller) -> Lease {
        self.picks.take(caller.name(), 1).await
    }

    /// Waits for the caller's turn to have a result made into a file.
    pub(crate) async fn download(&self, caller: &Caller) -> Lease {
        self.downloads.take(caller.name(), 1).await
    }

    /// Waits for the memory to parse a kept job of so many `bytes`, and to copy it. A short one needs no grant.
    pub(crate) async fn parse_job(&self, caller: &Caller, bytes: usize) -> Option<Lease> {
        const EXPANSION: usize = 32;
        if bytes <= SMALL_ANSWER_BYTES {
            return None;
        }
        Some(self.parsing.take(caller.name(), EXPANSION * bytes).await)
    }

    /// Makes a `call` that blocks on some `paths`, or says why it cannot yet. A client repeats a request that gets no answer,
    /// so a mount that hangs would otherwise come to hold every thread that requests block on.
    pub(crate) async fn resolve<T: Send + 'static>(
        &self,
        caller: &Caller,
        paths: Vec<String>,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, String> {
        const PATIENCE: Duration = Duration::from_secs(2);
        let user = caller.user().map(str::to_owned);
        let own =
            self.own_resolving.lock().entry(user).or_insert_with(|| Mounts::new(16, Workers::new(1))).clone();
        let (own_turn, place) = own.turn_for(paths, PATIENCE).await?;
        if !own_turn.is_extra() {
            let turn = self.resolving.turn_within(&place, PATIENCE).await?;
            return Ok(turn.call(move || own_turn.call_here(call)).await);
        }
        // An extra turn brings its own thread, so no caller holds more than their part of the shared turns. Without an end
        // to the wait, such requests would come to hold all of the caller's share of `small_transfers`.
        tokio::time::timeout(SILENCE, own_turn.call(call))
            .await
            .map_err(|_| format!("it waits for {place}, which does not answer"))
    }

    /// Counts an answer against the budget until it has been sent.
    ///
    /// It is refused rather than kept waiting, because it would hold its memory while it waited.
    fn meter_answer(&self, caller: &Caller, bytes: Bytes) -> Result<Bytes> {
        let lease = self.answers.try_take(caller.name(), bytes.len());
        let refusal = || ErrorKind::Busy.because("too many large answers are being sent; repeat the request");
        Ok(lease.ok_or_else(refusal)?.attach(bytes))
    }

    /// Waits for room to send an answer that is produced in parts of at most `bytes`.
    pub(crate) async fn streamed_answer(&self, caller: &Caller, bytes: usize) -> Lease {
        self.answers.take(caller.name(), bytes).await
    }
}

/// One request of a user's, which counts against their quota until this is dropped.
struct Counted<'a> {
    limits: &'a Limits,
    user: &'a str,
}

impl<'a> Counted<'a> {
    async fn begin(server: &'a Server, user: &'a str) -> Result<Self> {
        let quota = server.service.quota(user).await?;
        let limit = quota.limits.get(&Resource::Requests).copied().unwrap_or(u64::MAX);
        let mut requests = server.limits.requests.lock();
        let under_way = requests.entry(user.to_owned()).or_default();
        if *under_way >= limit {
            return Err(Resource::Requests.refusal(user, *under_way + 1, limit));
        }
        *under_way += 1;
        Ok(Self { limits: &server.limits, user })
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        if let Some(under_way) = self.limits.requests.lock().get_mut(self.user) {
            *under_way -= 1;
        }
    }
}

/// Refuses a request that is over its user's quota, and counts the answer to any other.
pub(crate) async fn enforce(
    State(server): State<Arc<Server>>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let _counted = match caller.user() {
        Some(user) => Some(Counted::begin(&server, user).await?),
        None => None,
    };
    let response = next.run(request).await;
    let is_large = response.body().size_hint().exact().is_some_and(|bytes| bytes > SMALL_ANSWER_BYTES as u64);
    if !is_large {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await;
    let bytes = bytes.map_err(|error| ErrorKind::Unavailable.because(error))?;
    Ok(Response::from_parts(head, Body::from(server.limits.meter_answer(&caller, bytes)?)))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::Sender;

    use tokio::task::JoinSet;
    use tokio::time::{advance, pause, resume};

    use super::*;

    /// The requests of a caller who has named 150 places that hang, and what lets those answer when it is dropped.
    async fn hang_on_many_mounts(limits: &Arc<Limits>, caller: Caller) -> (JoinSet<()>, Vec<Sender<()>>) {
        let mut hangs = Vec::new();
        let mut requests = JoinSet::new();
        for bucket in 0..150 {
            let (hang, answer) = std::sync::mpsc::channel::<()>();
            hangs.push(hang);
            let (begun, has_begun) = tokio::sync::oneshot::channel();
            let call = move || begun.send(()).map(|()| answer.recv());
            let limits = limits.clone();
            let caller = caller.clone();
            requests.spawn(async move {
                let _ = limits.resolve(&caller, vec![format!("s3://{bucket}")], call).await;
            });
            has_begun.await.expect("they hold every turn");
            pause();
            advance(SILENCE).await;
            resume();
        }
        (requests, hangs)
    }

    #[tokio::test]
    async fn a_path_is_resolved_beside_any_number_of_mounts_that_hang() {
        let (mut requests, _hangs) = hang_on_many_mounts(&Arc::default(), Caller::Operator).await;
        for _ in 16..150 {
            let ended = tokio::time::timeout(Duration::from_secs(60), requests.join_next()).await;
            assert!(ended.is_ok(), "they keep the caller's memory");
        }
    }

    /// A path like `/sound/../hung` hangs in the name of a sound mount.
    #[tokio::test]
    async fn a_user_whose_paths_hang_in_the_name_of_every_mount_keeps_nobody_else_from_them() {
        let limits = Arc::default();
        let _hung = hang_on_many_mounts(&limits, Caller::User("eve".into())).await;
        let resolved = limits.resolve(&Caller::User("ann".into()), vec!["s3://0".into()], || ()).await;
        assert_eq!(resolved, Ok(()));
    }
}
