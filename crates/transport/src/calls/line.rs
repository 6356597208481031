//! The caller's end of a connection that calls share.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use h2::client::SendRequest;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::framed::{FrameWriter, framed};
use super::stream::{self, io_error};
use super::{CHUNK, CONNECTION_WINDOW, EncodedRequest, EncodedResponse, IDLE_TIMEOUT, STREAM_WINDOW};
use crate::network::Purpose;
use crate::silence::{Arrivals, SilenceTimeout};
use crate::{Address, Network};

type Opened = Result<SendRequest<Bytes>, Arc<io::Error>>;

/// A connection, from its dial on. A task of its own serves it until this is dropped.
pub(super) struct Line {
    opened: Shared<oneshot::Receiver<Opened>>,
    state: Arc<State>,
    task: AbortHandle,
}

struct State {
    silence_timeout: SilenceTimeout,
    arrivals: Arrivals,
    open_calls: AtomicUsize,
    call_began: Notify,
    is_retired: AtomicBool,
}

impl Line {
    pub fn dial(network: Network, peer: Address) -> Self {
        let state = Arc::new(State {
            silence_timeout: network.silence_timeout.clone(),
            arrivals: Arrivals::default(),
            open_calls: 0.into(),
            call_began: Notify::new(),
            is_retired: false.into(),
        });
        let (tell, opened) = oneshot::channel();
        let task = tokio::spawn(serve(network, peer, state.clone(), tell)).abort_handle();
        Self { opened: opened.shared(), state, task }
    }

    /// Whether it has ended or met silence. Its calls go on, and new ones need another.
    pub fn is_retired(&self) -> bool {
        self.state.is_retired.load(Relaxed) || self.task.is_finished()
    }

    /// Waits for the dial.
    pub async fn open(&self) -> io::Result<SendRequest<Bytes>> {
        let opened = self.opened.clone().await.map_err(|_| io::ErrorKind::ConnectionAborted)?;
        opened.map_err(|error| io::Error::new(error.kind(), error))
    }

    pub async fn call(
        &self,
        request: EncodedRequest,
        bulk: &[Bytes],
    ) -> io::Result<(EncodedResponse, Vec<Bytes>)> {
        let mut streams = self.open().await?.ready().await.map_err(io_error)?;
        let _open = OpenCall::new(&self.state);
        let head = http::Request::post("http://phantom/").body(()).expect("the head is valid");
        let (response, mut to) = streams.send_request(head, false).map_err(io_error)?;
        stream::send(&mut to, request, bulk)?;
        let answer = async { stream::receive(response.await.map_err(io_error)?.into_body()).await };
        let outcome = tokio::select! {
            biased;
            outcome = answer => outcome,
            error = self.state.silence_timeout.elapse_without(&self.state.arrivals) => Err(error),
        };
        outcome.inspect_err(|_| self.state.is_retired.store(true, Relaxed))
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct OpenCall<'a>(&'a State);

impl<'a> OpenCall<'a> {
    fn new(state: &'a State) -> Self {
        state.open_calls.fetch_add(1, Relaxed);
        state.call_began.notify_one();
        Self(state)
    }
}

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        self.0.open_calls.fetch_sub(1, Relaxed);
    }
}

async fn serve(network: Network, peer: Address, state: Arc<State>, tell: oneshot::Sender<Opened>) {
    let open = async {
        let purpose = Purpose::Calls { silence_timeout: state.silence_timeout.base };
        let (stream, writer) = framed(network.call(&peer, &purpose, state.arrivals.clone()).await?);
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(STREAM_WINDOW).initial_connection_window_size(CONNECTION_WINDOW);
        builder.max_frame_size(CHUNK as u32).enable_push(false);
        // Streams that were reset would be remembered by the real clock, which a simulation cannot replay.
        builder.max_concurrent_reset_streams(0).max_local_error_reset_streams(None);
        io::Result::Ok((builder.handshake(stream).await.map_err(io_error)?, writer))
    };
    match open.await {
        Ok(((streams, connection), writer)) => {
            let _ = tell.send(Ok(streams));
            tokio::select! { biased; _ = connection => {}, () = keep_alive(&state, writer) => {} }
        }
        Err(error) => drop(tell.send(Err(error.into()))),
    }
}

/// Lets the server hear this end: often while a call is open, and otherwise seldom. Returns if an idle line is silent.
async fn keep_alive(state: &State, mut writer: FrameWriter) {
    loop {
        if timeout(IDLE_TIMEOUT / 4, state.call_began.notified()).await.is_err() {
            let before = state.arrivals.count();
            writer.keep_alive().await;
            tokio::select! {
                biased;
                () = state.call_began.notified() => {}
                _ = state.silence_timeout.elapse() => match state.arrivals.count() == before {
                    true => return,
                    false => continue,
                },
            }
        }
        sleep(state.silence_timeout.base / 8).await;
        while state.open_calls.load(Relaxed) > 0 {
            writer.keep_alive().await;
            sleep(state.silence_timeout.base / 8).await;
        }
    }
}
