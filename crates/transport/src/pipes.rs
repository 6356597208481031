//! Sockets that never leave the process, for tests that run under Miri.

use std::collections::HashMap;
use std::io;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::Address;
use crate::sockets::{Connection, Port, Sockets};

/// The bytes that may be on their way in each direction.
const CAPACITY: usize = 64 << 10;

/// The bound addresses. Each gets the next port number, whichever it asks for.
#[derive(Default)]
pub(crate) struct Pipes(Mutex<HashMap<Address, mpsc::Sender<Connection>>>);

struct Callers(tokio::sync::Mutex<mpsc::Receiver<Connection>>);

impl Sockets for Pipes {
    fn connect<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<Connection>> {
        Box::pin(async {
            let port = self.0.lock().get(address).cloned().ok_or(io::ErrorKind::ConnectionRefused)?;
            let (near, far) = tokio::io::duplex(CAPACITY);
            let offered = port.send(Connection::new(tokio::io::split(far))).await;
            offered.map_err(|_| io::ErrorKind::ConnectionRefused)?;
            Ok(Connection::new(tokio::io::split(near)))
        })
    }

    fn bind<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<(Box<dyn Port>, u16)>> {
        Box::pin(async {
            let mut ports = self.0.lock();
            let number = u16::try_from(ports.len() + 1).map_err(|_| io::ErrorKind::AddrInUse)?;
            let (port, callers) = mpsc::channel(1);
            ports.insert(Address::new(address.host(), number), port);
            Ok((Box::new(Callers(callers.into())) as _, number))
        })
    }
}

impl Port for Callers {
    fn accept(&self) -> BoxFuture<'_, io::Result<Connection>> {
        Box::pin(async { Ok(self.0.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected)?) })
    }
}
