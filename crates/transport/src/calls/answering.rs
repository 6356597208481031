//! The server's end of a connection that calls share.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, poll_fn};
use h2::RecvStream;
use h2::server::SendResponse;
use phantom_runtime::progress::Progress;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::framed::{FrameWriter, framed};
use super::stream::{self, io_error};
use super::{CHUNK, CONNECTION_WINDOW, EncodedRequest, EncodedResponse, IDLE_TIMEOUT, STREAM_WINDOW};
use crate::silence::Arrivals;
use crate::sockets::Connection;

/// Gives the response to a request, with its bulk.
pub(crate) type Answer =
    dyn Fn(EncodedRequest, Vec<Bytes>) -> BoxFuture<'static, (EncodedResponse, Vec<Bytes>)> + Send + Sync;

/// Answers each call in a task of its own, which ends when its caller gives it up or the connection ends.
pub(crate) async fn answer_calls(
    connection: Connection,
    callers_timeout: Duration,
    answer: Arc<Answer>,
) -> io::Result<()> {
    let arrivals = connection.arrivals.clone();
    let (stream, writer) = framed(connection);
    let period = callers_timeout / 4;
    let accept = async {
        let mut builder = h2::server::Builder::new();
        builder.initial_window_size(STREAM_WINDOW).initial_connection_window_size(CONNECTION_WINDOW);
        builder.max_frame_size(CHUNK as u32);
        builder.max_concurrent_reset_streams(0).max_local_error_reset_streams(None);
        // A server that is behind finds many calls given up, and must not take that for an attack.
        builder.max_pending_accept_reset_streams(usize::MAX);
        let mut connection = builder.handshake(stream).await?;
        let mut calls = JoinSet::new();
        while let Some((request, respond)) = connection.accept().await.transpose()? {
            while calls.try_join_next().is_some() {}
            calls.spawn(answer_call(request.into_body(), respond, period, answer.clone()));
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = accept => ended.map_err(io_error),
        () = echo(&arrivals, writer, period) => Err(io::ErrorKind::TimedOut.into()),
    }
}

/// Sends keep-alives for as long as the caller is heard. Returns once it has long been silent.
async fn echo(arrivals: &Arrivals, mut writer: FrameWriter, period: Duration) {
    let mut echoed = arrivals.count();
    // The task that reads the socket polls this too.
    let news = |echoed| {
        poll_fn(move |_| if arrivals.count() == echoed { std::task::Poll::Pending } else { ().into() })
    };
    while timeout(IDLE_TIMEOUT + period, news(echoed)).await.is_ok() {
        sleep(period).await;
        echoed = arrivals.count();
        writer.keep_alive().await;
    }
}

async fn answer_call(
    from: RecvStream,
    mut respond: SendResponse<Bytes>,
    period: Duration,
    answer: Arc<Answer>,
) -> io::Result<()> {
    let mut to = respond.send_response(http::Response::new(()), false).map_err(io_error)?;
    let progress = Progress::default();
    let mut reply = pin!(progress.scope(async {
        let (request, bulk) = stream::receive(from).await?;
        io::Result::Ok(answer(request, bulk).await)
    }));
    let mut told = 0;
    loop {
        tokio::select! {
            biased;
            _ = poll_fn(|context| to.poll_reset(context)) => return Ok(()),
            reply = &mut reply => {
                let (response, bulk) = reply?;
                return stream::send(&mut to, response, &bulk);
            }
            () = sleep(period) => if std::mem::replace(&mut told, progress.count()) != told {
                stream::send_count(&mut to, told)?;
            }
        }
    }
}
