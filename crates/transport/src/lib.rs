//! How nodes talk: authenticated connections, calls, and the superstep exchange.
//!
//! A process listens on one port. Every connection to it proves knowledge of the cluster's [`Secret`],
//! optionally inside mutual [`Tls`], and then carries checksummed frames for one of three purposes:
//!
//! - **Calls**, from a [`Client`] to a [`Server`]: typed requests with bulk bytes beside them.
//! - **A [session](Network::session)**: typed messages both ways, for as long as both ends live.
//! - **The [`Mesh`]**, on which each pass opens an [`Exchange`] for its work messages and barriers.
//!
//! Until a connection has proved the secret, it counts against a [`ConnectionLimit`].
//!
//! This crate knows nothing of graphs or jobs, starts no thread, and reads time only from Tokio.

mod address;
mod calls;
mod connection_limit;
mod frame;
mod handshake;
mod member_hosts;
mod mesh;
mod movable;
mod network;
mod pipes;
mod read_ahead;
mod retransmit;
mod server;
mod session;
mod silence;
mod sockets;
mod stopped;
mod tls;
mod traffic;
mod turns;

pub use address::Address;
pub use calls::{CallError, Client, Detour, Ping, Request};
pub use connection_limit::{ConnectionLimit, Eviction, Place, party_at};
pub use handshake::Secret;
pub use mesh::{
    Broken, Epoch, Exchange, ExchangeStats, MAX_BATCH, Merge, Mesh, MeshConfig, Received, Routing, loopback,
    loopback_with,
};
pub use network::{Listener, Network};
pub use server::Server;
pub use session::{Receiver, Sender};
pub use silence::Arbiter;
pub use sockets::{Connection, Port, Sockets};
pub use tls::Tls;
pub use traffic::Traffic;
