//! The server's end of a connection that calls share.

use std::future::poll_fn;
use std::io;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::streams::{End, Stream, Streams};
use super::{EncodedRequest, EncodedResponse, IDLE_TIMEOUT, Pacer, message, wire};
use crate::silence::Arrivals;
use crate::sockets::Connection;

/// Answers each call in a task of its own, which ends when its caller gives it up. Returns why the connection ended, which ends them all.
pub(crate) async fn answer_calls<F>(
    connection: Connection,
    callers_timeout: Duration,
    pacer: Pacer,
    answer: impl Fn(EncodedRequest, Vec<Bytes>) -> F + Clone + Send + 'static,
) -> io::Error
where
    F: Future<Output = (EncodedResponse, Vec<Bytes>)> + Send + 'static,
{
    let arrivals = connection.arrivals.clone();
    let tick = callers_timeout / 8;
    let streams = Streams::new(End::Server(pacer, tick));
    let mut calls = JoinSet::new();
    let accept = |stream| {
        while calls.try_join_next().is_some() {}
        calls.spawn(answer_call(stream, answer.clone()));
    };
    tokio::select! {
        biased;
        error = wire::carry(connection, &streams, accept) => error,
        () = echo(&arrivals, &streams, tick) => io::ErrorKind::TimedOut.into(),
    }
}

/// Shows life for as long as the caller is heard, since its ping may be stuck behind what it sends. Returns once it has long been silent.
///
/// It must be polled after whatever reads the socket, in the same task.
async fn echo(arrivals: &Arrivals, streams: &Streams, period: Duration) {
    let news =
        |echoed| poll_fn(move |_| if arrivals.count() == echoed { Poll::Pending } else { Poll::Ready(()) });
    loop {
        sleep(period).await;
        streams.show_life();
        if timeout(IDLE_TIMEOUT + 8 * period, news(arrivals.count())).await.is_err() {
            return;
        }
    }
}

async fn answer_call<F>(stream: Stream, answer: impl FnOnce(EncodedRequest, Vec<Bytes>) -> F)
where
    F: Future<Output = (EncodedResponse, Vec<Bytes>)>,
{
    let reply = async {
        let (response, bulk) = match message::receive(&stream).await {
            Ok((request, bulk)) => answer(request, bulk).await,
            Err(error) => (Err(error.to_string()), Vec::new()),
        };
        message::encode(response, &bulk)
    };
    let reply = tokio::select! { biased; () = stream.closed() => return, reply = reply => reply };
    if let Ok(pieces) = reply {
        stream.answer(pieces);
    }
}
