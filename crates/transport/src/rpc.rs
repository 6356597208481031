//! Calls: a typed request and its response, each with any bulk bytes beside it.
//!
//! A connection carries one call at a time and is then kept for the next. So a heartbeat never waits behind
//! a shard, TCP itself is the flow control, and abandoning a call is just closing its connection. Until it
//! answers, the server sends empty frames, which is how a caller tells a slow answer from a dead link.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt};
use tokio::time::Instant;

use crate::frame::{self, MAX_MESSAGE_BYTES, Sequence, invalid};
use crate::network::Purpose;
use crate::silence::{Arrivals, SilenceTimeout};
use crate::sockets::{Connection, Reader, Writer};
use crate::{Address, Network};

/// How long a server waits for a caller's next frame. Clients give up an idle connection well before.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const LONGEST_IDLE_FOR_REUSE: Duration = Duration::from_secs(60);
const IDLE_CONNECTIONS_PER_PEER: usize = 8;

/// Bulk bytes are checksummed in pieces small enough to be still in cache when they are copied.
const CHUNK: usize = 256 << 10;

/// Something that one process can ask of another.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Tells this type from the others that a server handles.
    const NAME: &'static str;
    /// The answer. If the request can fail, make it a `Result`.
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

/// Every server answers this.
#[derive(Serialize, Deserialize)]
pub struct Ping;

impl Request for Ping {
    const NAME: &str = "ping";
    type Response = ();
}

/// A call brought no response. The request may or may not have been carried out.
#[derive(Debug, thiserror::Error)]
#[error("no answer from {peer}: {cause}")]
pub struct CallError {
    /// Who was called.
    pub peer: Address,
    /// What went wrong; `PermissionDenied` if the secrets differ.
    pub cause: io::Error,
}

/// The first frame of a request or a response. Its bulk parts follow.
#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    content: T,
    parts: Vec<usize>,
}

/// A request's name and encoded value.
pub(crate) type EncodedRequest = (String, Bytes);
/// A response's encoded value, or why the request was not understood.
pub(crate) type EncodedResponse = Result<Bytes, String>;

/// Sends an envelope, and then each part of `bulk` in frames of at most [`CHUNK`] bytes.
pub(crate) async fn send(
    to: &mut Writer,
    sent: &mut Sequence,
    content: impl Serialize,
    bulk: &[Bytes],
) -> io::Result<()> {
    let envelope = frame::encode(&Envelope { content, parts: bulk.iter().map(Bytes::len).collect() })?;
    sent.write(to, &envelope).await?;
    for chunk in bulk.iter().flat_map(|part| part.chunks(CHUNK)) {
        sent.write(to, chunk).await?;
    }
    to.flush().await
}

pub(crate) async fn keep_alive(to: &mut Writer) -> io::Result<()> {
    frame::write(to, &[]).await?;
    to.flush().await
}

/// Receives what [`send`] sent, skipping any keep-alives before it.
pub(crate) async fn receive<T: DeserializeOwned>(
    from: &mut Reader,
    received: &mut Sequence,
    arrivals: &Arrivals,
    silence_timeout: &SilenceTimeout,
) -> io::Result<(T, Vec<Bytes>)> {
    arrivals.unless_silent(pin!(read(from, received)), || silence_timeout.elapse()).await?
}

async fn read<T: DeserializeOwned>(
    from: &mut Reader,
    received: &mut Sequence,
) -> io::Result<(T, Vec<Bytes>)> {
    let mut envelope = Vec::new();
    while envelope.is_empty() {
        received.read(from, MAX_MESSAGE_BYTES, &mut envelope).await?;
    }
    let Envelope { content, parts } = frame::decode(&envelope)?;
    let mut bulk = Vec::with_capacity(parts.len());
    for len in parts {
        let mut part = Vec::new();
        part.try_reserve_exact(len).map_err(invalid)?;
        while part.len() < len {
            let limit = CHUNK.min(len - part.len());
            received.read(from, limit, &mut part).await?;
        }
        bulk.push(part.into());
    }
    Ok((content, bulk))
}

/// Makes calls to any member of the cluster. Clones share their connections.
///
/// A call fails when its peer is [silent](Network::with_silence_timeout), never for being slow. Only a
/// [patient](Self::patient) one is repeated. Dropping its future is safe at any point.
#[derive(Clone)]
pub struct Client {
    network: Network,
    idle: Arc<Mutex<BTreeMap<Address, Vec<Idle>>>>,
    is_patient: bool,
}

struct Idle {
    connection: Connection,
    since: Instant,
}

impl Client {
    /// A client with no connections yet.
    pub fn new(network: Network) -> Self {
        Self { network, idle: Arc::default(), is_patient: false }
    }

    /// A clone for requests that may be carried out twice, and whose failure would throw work away. One that meets silence
    /// is made again on a new connection, since one connection can starve or die alone. It is then made again for as long
    /// as the [arbiter](Network::set_arbiter) says.
    pub fn patient(&self) -> Self {
        Self { is_patient: true, ..self.clone() }
    }

    /// Sends a request and waits for its response.
    pub async fn call<R: Request>(&self, peer: &Address, request: &R) -> Result<R::Response, CallError> {
        Ok(self.call_bulk(peer, request, &[]).await?.0)
    }

    /// As [`call`](Self::call), with bytes that travel uncopied beside the request and the response.
    pub async fn call_bulk<R: Request>(
        &self,
        peer: &Address,
        request: &R,
        bulk: &[Bytes],
    ) -> Result<(R::Response, Vec<Bytes>), CallError> {
        let mut silence = Duration::ZERO;
        loop {
            let error = match self.call_once(peer, request, bulk).await {
                Err(error) if self.is_patient && error.cause.kind() == io::ErrorKind::TimedOut => error,
                outcome => return outcome,
            };
            let is_first = silence.is_zero();
            silence += self.network.silence_timeout();
            // The arbiter hears of the first silence too.
            if !self.network.patience.bears(peer, silence).await && !is_first {
                return Err(error);
            }
        }
    }

    async fn call_once<R: Request>(
        &self,
        peer: &Address,
        request: &R,
        bulk: &[Bytes],
    ) -> Result<(R::Response, Vec<Bytes>), CallError> {
        let silence_timeout = &self.network.silence_timeout;
        let call = async {
            let request = Bytes::from(frame::encode(request)?);
            let mut connection = match self.reuse(peer) {
                Some(connection) => connection,
                None => {
                    let purpose = Purpose::Calls { silence_timeout: silence_timeout.base };
                    self.network.call(peer, &purpose, Arrivals::default()).await?
                }
            };
            // The answer is read from the start, because the server's keep-alives are also what times out the sending.
            let ((), (answer, bulk)) = futures::try_join!(
                send(&mut connection.writer, &mut connection.sent, (R::NAME, request), bulk),
                receive::<EncodedResponse>(
                    &mut connection.reader,
                    &mut connection.received,
                    &connection.arrivals,
                    silence_timeout
                ),
            )
            .inspect_err(|_| self.close_idle(peer))?;
            self.keep(peer, connection);
            Ok((frame::decode(&answer.map_err(invalid)?)?, bulk))
        };
        call.await.map_err(|cause| CallError { peer: peer.clone(), cause })
    }

    fn reuse(&self, peer: &Address) -> Option<Connection> {
        let mut idle = self.idle.lock();
        let idle = idle.get_mut(peer)?;
        idle.retain(|idle| idle.since.elapsed() < LONGEST_IDLE_FOR_REUSE);
        // If an idle connection has anything to read, the server has closed it.
        std::iter::from_fn(|| idle.pop()).find_map(|Idle { mut connection, .. }| {
            connection.reader.fill_buf().now_or_never().is_none().then_some(connection)
        })
    }

    /// Whatever has failed one connection to a `peer` has probably silenced them all, and each would cost a later call its
    /// whole deadline. A call that is only given up, as the loser of two is, shows nothing of the kind.
    fn close_idle(&self, peer: &Address) {
        self.idle.lock().remove(peer);
    }

    fn keep(&self, peer: &Address, connection: Connection) {
        let mut idle = self.idle.lock();
        if !idle.contains_key(peer) {
            // A peer that restarts on another port is never called again, and would keep its descriptors.
            idle.retain(|_, connections| {
                connections.iter().any(|idle| idle.since.elapsed() < LONGEST_IDLE_FOR_REUSE)
            });
        }
        let idle = idle.entry(peer.clone()).or_default();
        if idle.len() < IDLE_CONNECTIONS_PER_PEER {
            idle.push(Idle { connection, since: Instant::now() });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sockets::Connection;

    #[tokio::test]
    async fn a_message_that_arrives_twice_is_not_taken_for_the_next() {
        let (near, mut far) = tokio::io::duplex(1 << 10);
        let mut writer: Writer = Box::new(near);
        let mut sent = Sequence::default();
        keep_alive(&mut writer).await.unwrap();
        send(&mut writer, &mut sent, "first", &["blob".into()]).await.unwrap();
        drop(writer);
        let mut wire = Vec::new();
        tokio::io::copy(&mut far, &mut wire).await.unwrap();

        let Connection { mut reader, mut received, arrivals, .. } =
            Connection::new((io::Cursor::new(wire.repeat(2)), tokio::io::sink()));
        let timeout = SilenceTimeout::new(IDLE_TIMEOUT);
        assert_eq!(
            receive::<String>(&mut reader, &mut received, &arrivals, &timeout).await.unwrap().0,
            "first"
        );
        let again = receive::<String>(&mut reader, &mut received, &arrivals, &timeout).await;
        assert_eq!(again.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }

    /// The input is the bodies of frames, each after one byte of length. They get true checksums.
    #[test]
    fn fuzzed_requests_are_refused_or_decoded() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let request =
            Bytes::from(frame::encode(&(1, [Some("two")], BTreeMap::from([("three", 3.0)]))).unwrap());
        let envelope = frame::encode(&Envelope { content: ("name", request), parts: vec![3, 0, 1] }).unwrap();
        let example = [&[0, envelope.len() as u8][..], &envelope, b"\x02ab\x01c\x01d"].concat();
        phantom_harness::fuzz::fuzz([example], |mut rest| {
            let mut wire = Vec::new();
            let mut sent = Sequence::default();
            while let Some(body) = rest.split_off_first().and_then(|&len| rest.split_off(..len.into())) {
                runtime.block_on(sent.write(&mut wire, body)).unwrap();
            }
            let Connection { mut reader, mut received, arrivals, .. } =
                Connection::new((io::Cursor::new(wire), tokio::io::sink()));
            let asked = runtime.block_on(receive::<EncodedRequest>(
                &mut reader,
                &mut received,
                &arrivals,
                &SilenceTimeout::new(IDLE_TIMEOUT),
            ));
            asked.is_ok_and(|((_, request), _)| frame::decode::<serde::de::IgnoredAny>(&request).is_ok())
        });
    }
}
