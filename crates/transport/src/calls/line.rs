//! The caller's end of a connection that calls share.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use tokio::sync::{Notify, Semaphore};
use tokio::task::{AbortHandle, unconstrained};
use tokio::time::sleep;

use super::streams::{End, Streams};
use super::{EncodedRequest, EncodedResponse, IDLE_TIMEOUT, MOST_CALLS, Pacer, message, wire};
use crate::network::Purpose;
use crate::silence::{Arrivals, SilenceTimeout};
use crate::{Address, Network};

type Dialled = Result<(), Arc<io::Error>>;

/// A connection, from its dial on. A task of its own serves it until this is dropped.
pub(super) struct Line {
    dialled: Shared<oneshot::Receiver<Dialled>>,
    state: Arc<State>,
    task: AbortHandle,
}

struct State {
    streams: Streams,
    silence_timeout: SilenceTimeout,
    arrivals: Arrivals,
    places: Semaphore,
    call_began: Notify,
    is_retired: AtomicBool,
}

impl Line {
    pub fn dial(network: Network, peer: Address) -> Self {
        let state = Arc::new(State {
            streams: Streams::new(End::Caller),
            silence_timeout: network.silence_timeout.clone(),
            arrivals: Arrivals::default(),
            places: Semaphore::new(MOST_CALLS),
            call_began: Notify::new(),
            is_retired: false.into(),
        });
        let (tell, dialled) = oneshot::channel();
        let task = tokio::spawn(state.clone().serve(network, peer, tell)).abort_handle();
        Self { dialled: dialled.shared(), state, task }
    }

    /// Whether it has ended, met silence or been refused. Each of its calls still has its own whole timeout, but new ones need another line.
    pub fn is_retired(&self) -> bool {
        self.state.is_retired.load(Relaxed) || self.task.is_finished()
    }

    pub async fn dialled(&self) -> io::Result<()> {
        let dialled = self.dialled.clone().await.map_err(|_| io::ErrorKind::ConnectionAborted)?;
        dialled.map_err(|error| io::Error::new(error.kind(), error))
    }

    pub async fn call(
        &self,
        request: EncodedRequest,
        bulk: &[Bytes],
    ) -> io::Result<(EncodedResponse, Vec<Bytes>)> {
        let State { streams, silence_timeout, arrivals, places, call_began, is_retired } = &*self.state;
        let pieces = message::encode(request, bulk)?;
        let call = async {
            let _place = unconstrained(places.acquire()).await;
            let stream = streams.open(pieces);
            call_began.notify_one();
            let answer: (EncodedResponse, _) = message::receive(&stream).await?;
            stream.finish();
            // The address may have led to another node, and lead to the right one by the next dial.
            is_retired.fetch_or(matches!(answer, (Err(_), _)), Relaxed);
            Ok(answer)
        };
        tokio::select! {
            biased;
            answer = call => answer,
            error = silence_timeout.elapse_without(arrivals) => {
                is_retired.store(true, Relaxed);
                Err(error)
            }
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl State {
    async fn serve(self: Arc<Self>, network: Network, peer: Address, tell: oneshot::Sender<Dialled>) {
        let purpose = Purpose::Calls { silence_timeout: self.silence_timeout.base };
        let connection = match network.call(&peer, &purpose, self.arrivals.clone()).await {
            Ok(connection) => connection,
            Err(error) => {
                self.is_retired.store(true, Relaxed);
                return drop(tell.send(Err(error.into())));
            }
        };
        let _ = tell.send(Ok(()));
        let error = tokio::select! {
            biased;
            error = wire::carry(connection, &self.streams, |_| unreachable!("only a caller opens streams")) => error,
            error = self.keep_alive(&network.outward_pings) => error,
        };
        self.is_retired.store(true, Relaxed);
        self.streams.fail(error);
    }

    /// Lets the server hear this end: often while a call is open, and otherwise seldom. Returns if an idle line is silent.
    async fn keep_alive(&self, pacer: &Pacer) -> io::Error {
        loop {
            tokio::select! {
                biased;
                () = self.call_began.notified() => self.ping_while_calls_are_open(pacer).await,
                error = self.idle() => return error,
            }
        }
    }

    async fn idle(&self) -> io::Error {
        loop {
            sleep(IDLE_TIMEOUT / 4).await;
            let before = self.arrivals.count();
            self.streams.ping();
            let error = self.silence_timeout.elapse().await;
            if self.arrivals.count() == before {
                return error;
            }
        }
    }

    async fn ping_while_calls_are_open(&self, pacer: &Pacer) {
        let tick = self.silence_timeout.base / 8;
        let mut arrivals_at_ping = None;
        loop {
            sleep(tick).await;
            if self.streams.are_idle() {
                return;
            }
            // A second ping would only queue behind one that has had no answer.
            if arrivals_at_ping == Some(self.arrivals.count()) {
                continue;
            }
            let mut delay = pacer.book(tick).max(self.streams.take_delay());
            while !delay.is_zero() {
                sleep(delay.min(tick)).await;
                delay = delay.saturating_sub(tick);
                // A peer that has not been asked is not silent.
                self.arrivals.note();
            }
            self.streams.ping();
            arrivals_at_ping = Some(self.arrivals.count());
        }
    }
}
