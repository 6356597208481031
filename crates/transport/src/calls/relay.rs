//! Small calls across a cut, by way of a process that both sides reach.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CallError, Client, EncodedRequest, Request};
use crate::frame::{self, invalid};
use crate::{Address, Server};

/// Whom a client does not reach, and who does.
pub struct Detour {
    /// A server that [relays](Server::relaying).
    pub relay: Address,
    /// One side of the cut. All others are on the other.
    pub side: BTreeSet<Address>,
    /// The client's own process.
    pub own: Address,
}

/// Asks for a request to be passed on with its bulk. The response is the encoded one, or why none came.
#[derive(Serialize, Deserialize)]
struct Relay(Address, EncodedRequest);

impl Request for Relay {
    const NAME: &str = "relay";
    type Response = Result<Bytes, String>;
}

impl Client {
    /// Sets it for all clones.
    pub fn set_detour(&self, detour: Option<Detour>) {
        *self.detour.lock() = detour.map(Arc::new);
    }

    /// The relay that leads to a `peer`, if that is across the cut.
    pub fn relay_to(&self, peer: &Address) -> Option<Address> {
        let detour = self.detour.lock().clone()?;
        (detour.side.contains(peer) != detour.side.contains(&detour.own)).then(|| detour.relay.clone())
    }

    /// As [`call_bulk`](Self::call_bulk), but by the [`Detour`] if need be.
    pub async fn call_around_cut<R: Request>(
        &self,
        peer: &Address,
        request: &R,
        bulk: &[Bytes],
    ) -> Result<(R::Response, Vec<Bytes>), CallError> {
        let Some(relay) = self.relay_to(peer) else { return self.call_bulk(peer, request, bulk).await };
        let failure = |cause| CallError { peer: peer.clone(), cause };
        let request = Relay(peer.clone(), (R::NAME.into(), frame::encode(request).map_err(failure)?.into()));
        let (answer, bulk) = self.call_bulk(&relay, &request, bulk).await?;
        let answer = answer.map_err(invalid).and_then(|answer| frame::decode(&answer));
        Ok((answer.map_err(failure)?, bulk))
    }
}

impl Server {
    /// Passes on the calls of clients whose [`Detour`] leads here.
    pub fn relaying(self, client: Client) -> Self {
        self.handle(move |Relay(peer, request), bulk| {
            let client = client.clone();
            async move {
                let call = async { client.open_line(&peer).await?.call(request, &bulk).await };
                call.await.unwrap_or_else(|error| (Err(error.to_string()), Vec::new()))
            }
        })
    }
}
