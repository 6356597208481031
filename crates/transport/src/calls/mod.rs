//! Calls: a typed request and its response, each with any bulk bytes beside it.
//!
//! A client has one lasting connection to each peer, its [`line`], and each call is one of that connection's [`streams`]. Giving a
//! call up resets its stream, ends its handler, and closes nothing.
//!
//! While a call is open the caller pings, and the server speaks only when it has heard something. So a link that is dead one way
//! falls silent both ways, which is how a caller tells it from a slow answer. The [`pacer`] of either end puts pings off when
//! there are many, and that time counts as no silence.

mod answering;
mod line;
mod message;
mod pacer;
mod relay;
mod streams;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_runtime::budget::Budget;
use phantom_runtime::progress::{self, Awaited};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) use self::answering::answer_calls;
use self::line::Line;
pub(crate) use self::pacer::Pacer;
pub use self::relay::Detour;
use crate::frame::{self, invalid};
use crate::{Address, Network};

/// How long a server waits for a caller's next frame. An idle caller sends one well before.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// How many calls may be open on one connection. More wait at their caller, so this bounds every queue of handlers.
const MOST_CALLS: usize = 4096;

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

/// A request's name and encoded value.
pub(crate) type EncodedRequest = (String, Bytes);
/// A response's encoded value, or why the request was not understood.
pub(crate) type EncodedResponse = Result<Bytes, String>;

/// Makes calls to any member of the cluster. Clones share their connections.
///
/// A call fails when its peer is [silent](Network::with_silence_timeout), never for being slow. Only a
/// [patient](Self::patient) one is repeated. Dropping its future is safe at any point, and ends its handler. One that is
/// [extra](phantom_runtime::budget) waits for a token.
#[derive(Clone)]
pub struct Client {
    network: Network,
    lines: Arc<Mutex<BTreeMap<Address, Arc<Line>>>>,
    budget: Arc<Budget<Address>>,
    is_patient: bool,
    detour: Arc<Mutex<Option<Arc<Detour>>>>,
}

impl Client {
    /// A client with no connections yet.
    pub fn new(network: Network) -> Self {
        Self {
            network,
            lines: Arc::default(),
            budget: Arc::default(),
            is_patient: false,
            detour: Arc::default(),
        }
    }

    /// A clone for requests that may be carried out twice, and whose failure would throw work away. One that meets silence
    /// is made again on a new connection, since one connection can starve or die alone. It is then made again for as long
    /// as the [arbiter](Network::set_arbiter) says.
    pub fn patient(&self) -> Self {
        Self { is_patient: true, ..self.clone() }
    }

    /// A client that needs all that a link of the mesh to this `peer` needs. It has a connection of its own only if such a link
    /// has been dialled since any dial last got through, as when either end has no descriptor left.
    pub fn for_probing(&self, peer: &Address) -> Self {
        if self.network.unreached.lock().contains(peer) {
            Self::new(self.network.clone())
        } else {
            self.clone()
        }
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
        let _wait = progress::awaiting(Awaited::Peer(peer.as_str().into()));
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
        let call = async {
            let request = (R::NAME.into(), frame::encode(request)?.into());
            let (answer, bulk) = self.open_line(peer).await?.call(request, bulk).await?;
            Ok((frame::decode(&answer.map_err(invalid)?)?, bulk))
        };
        let met_silence = |outcome: &io::Result<_>| {
            outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut)
        };
        self.budget
            .request(peer, call, met_silence)
            .await
            .map_err(|cause| CallError { peer: peer.clone(), cause })
    }

    async fn open_line(&self, peer: &Address) -> io::Result<Arc<Line>> {
        let began = Instant::now();
        loop {
            let line = self.line(peer);
            match line.dialled().await {
                Ok(()) => return Ok(line),
                // It has joined a dial that was about to fail, and the link may have healed since that began.
                Err(error)
                    if error.kind() == io::ErrorKind::TimedOut
                        && began.elapsed() < self.network.silence_timeout.base / 2 => {}
                Err(error) => return Err(error),
            }
        }
    }

    fn line(&self, peer: &Address) -> Arc<Line> {
        let mut lines = self.lines.lock();
        if let Some(line) = lines.get(peer).filter(|line| !line.is_retired()) {
            return line.clone();
        }
        // A peer that restarts on another port is never called again.
        lines.retain(|_, line| !line.is_retired());
        let line = Arc::new(Line::dial(self.network.clone(), peer.clone()));
        lines.insert(peer.clone(), line.clone());
        line
    }
}
