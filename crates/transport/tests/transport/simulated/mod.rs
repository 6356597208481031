//! The sockets of the Turmoil simulation in which they are used.

use std::io;

use futures::future::BoxFuture;
use phantom_transport::{Address, Connection, Port, Sockets};
use turmoil::net::{TcpListener, TcpStream};

pub struct Turmoil;

struct Bound(TcpListener);

impl Sockets for Turmoil {
    fn connect<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<Connection>> {
        Box::pin(async { Ok(Connection::new(TcpStream::connect(address.as_str()).await?.into_split())) })
    }

    fn bind<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<(Box<dyn Port>, u16)>> {
        Box::pin(async {
            let listener = TcpListener::bind(address.as_str()).await?;
            let number = listener.local_addr()?.port();
            Ok((Box::new(Bound(listener)) as _, number))
        })
    }
}

impl Port for Bound {
    fn accept(&self) -> BoxFuture<'_, io::Result<Connection>> {
        Box::pin(async { Ok(Connection::new(self.0.accept().await?.0.into_split())) })
    }
}
