//! Sessions: a lasting connection on which either end sends typed messages when it likes.

use std::io;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;

use crate::frame::{self, MAX_MESSAGE_BYTES};
use crate::sockets::{Connection, Reader, Writer};

/// The sending half of a session. Dropping it ends the other end's [`Receiver`].
pub struct Sender<T> {
    writer: Writer,
    message: PhantomData<fn(T)>,
}

/// The receiving half of a session. A silent peer is not an error: sessions bring their own heartbeats.
pub struct Receiver<T> {
    reader: Reader,
    message: PhantomData<fn() -> T>,
}

pub(crate) fn halves<Out, In>(Connection { reader, writer, .. }: Connection) -> (Sender<Out>, Receiver<In>) {
    (Sender { writer, message: PhantomData }, Receiver { reader, message: PhantomData })
}

impl<T: Serialize> Sender<T> {
    /// Sends a message, waiting while the connection is full. If this is cancelled, drop the session.
    pub async fn send(&mut self, message: &T) -> io::Result<()> {
        frame::write(&mut self.writer, &frame::encode(message)?).await?;
        self.writer.flush().await
    }
}

impl<T: DeserializeOwned> Receiver<T> {
    /// The next message, or an error once the connection has ended. If this is cancelled, drop the session.
    pub async fn receive(&mut self) -> io::Result<T> {
        frame::decode(&frame::read(&mut self.reader, MAX_MESSAGE_BYTES).await?)
    }
}
