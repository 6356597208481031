//! What nodes ask of each other's stores. Every request is safe to repeat.

use std::io::ErrorKind::TimedOut;

use bytes::Bytes;
use phantom_transport::{Address, Client, Request, Server};
use serde::{Deserialize, Serialize};

use crate::{BlobId, Error, Object, Result, Store};

/// How often a request is repeated after its connection broke, which alone does not show that the node is down.
const RETRIES: usize = 2;

/// A request that a store carries out, whether it came from this node or over the network.
pub(crate) trait Operation: Request<Response = Result<Self::Value>> + Clone {
    type Value: Send;

    fn apply(self, store: &Store, bulk: Vec<Bytes>) -> impl Future<Output = Reply<Self>> + Send;
}

/// An operation's value, and the blobs that travel beside it without being copied (the *bulk*).
type Reply<O> = Result<(<O as Operation>::Value, Vec<Bytes>)>;

/// Writes the bulk under the ids in `write`, then makes those in `sync` durable.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Put {
    pub epoch: u64,
    pub write: Vec<BlobId>,
    pub sync: Vec<BlobId>,
}

/// Reads a [slice](Store::slice) of a blob into the bulk, and gives the size and checksum of the whole.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Get {
    pub id: BlobId,
    pub offset: u64,
    pub most: usize,
}

/// Lists the pieces of one shard.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct List(pub Object, pub u32);

/// Reads all of one shard, and counts the pieces that match their checksums.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Verify(pub Object, pub u32);

impl Request for Verify {
    const NAME: &str = "storage.verify";
    type Response = Result<u32>;
}

impl Request for Put {
    const NAME: &str = "storage.put";
    type Response = Result<()>;
}

impl Request for Get {
    const NAME: &str = "storage.get";
    type Response = Result<(u64, u32)>;
}

impl Request for List {
    const NAME: &str = "storage.list";
    type Response = Result<Vec<u64>>;
}

impl Operation for Put {
    type Value = ();

    async fn apply(self, store: &Store, bulk: Vec<Bytes>) -> Reply<Self> {
        store.write(self.epoch, self.write.into_iter().zip(bulk).collect()).await?;
        if !self.sync.is_empty() {
            store.sync(self.epoch, self.sync).await?;
        }
        Ok(((), Vec::new()))
    }
}

impl Operation for Get {
    type Value = (u64, u32);

    async fn apply(self, store: &Store, _: Vec<Bytes>) -> Reply<Self> {
        let slice = store.slice_to_send(self.id, self.offset, self.most).await?;
        Ok(((slice.size, slice.checksum), vec![slice.bytes]))
    }
}

impl Operation for List {
    type Value = Vec<u64>;

    async fn apply(self, store: &Store, _: Vec<Bytes>) -> Reply<Self> {
        Ok((store.pieces(self.0, self.1).await?, Vec::new()))
    }
}

impl Operation for Verify {
    type Value = u32;

    async fn apply(self, store: &Store, _: Vec<Bytes>) -> Reply<Self> {
        store.spares().call_off(self.0, self.1);
        // Another node is about to drop its copy, which it must not do for one that a restart would not find.
        store.check_lasting(self.0, self.1).await?;
        let mut sound = 0;
        for piece in store.pieces(self.0, self.1).await? {
            sound += u32::from(store.check(self.0.blob(self.1, piece)).await.is_ok());
        }
        Ok((sound, Vec::new()))
    }
}

impl Store {
    /// Adds the handlers through which other nodes reach this store.
    pub fn serve(&self, server: Server) -> Server {
        let server = self.add_handler::<Verify>(server);
        let server = self.add_handler::<List>(server);
        let server = self.add_handler::<Get>(server);
        self.add_handler::<Put>(server)
    }

    /// Carries out an operation, unless it stalls.
    async fn apply<O: Operation>(self, operation: O, bulk: Vec<Bytes>) -> Reply<O> {
        let reply = self.workers().watched(operation.apply(&self, bulk)).await;
        reply.map_err(|stalled| Error::Stalled(stalled.to_string()))?
    }

    fn add_handler<O: Operation>(&self, server: Server) -> Server {
        let store = self.clone();
        server.handle(move |operation: O, bulk| {
            let store = store.clone();
            async move {
                match store.apply(operation, bulk).await {
                    Ok((value, bulk)) => (Ok(value), bulk),
                    Err(error) => (Err(error), Vec::new()),
                }
            }
        })
    }
}

/// Asks another node. A slow disk there is waited for; only silence or a refusal is a failure.
pub(crate) async fn call<O: Operation>(
    client: &Client,
    node: &Address,
    operation: &O,
    bulk: &[Bytes],
) -> Reply<O> {
    let mut broken = 0;
    loop {
        match client.call_bulk(node, operation, bulk).await {
            Ok((response, bulk)) => return Ok((response?, bulk)),
            Err(error) if error.cause.kind() != TimedOut && broken < RETRIES => broken += 1,
            Err(error) => return Err(Error::Unreachable(error.cause.to_string())),
        }
    }
}
