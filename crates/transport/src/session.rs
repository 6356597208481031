//! Sessions: a lasting connection on which either end sends typed messages when it likes.

use std::io;
use std::marker::PhantomData;
use std::pin::pin;

use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt};

use crate::frame::{self, MAX_MESSAGE_BYTES, Sequence};
use crate::silence::Arrivals;
use crate::sockets::{Connection, Reader, Writer};

/// The sending half of a session. Dropping it ends the other end's [`Receiver`].
pub struct Sender<T> {
    writer: Writer,
    sent: Sequence,
    message: PhantomData<fn(T)>,
}

/// The receiving half of a session. A silent peer is not an error: sessions bring their own heartbeats.
pub struct Receiver<T> {
    reader: Reader,
    received: Sequence,
    arrivals: Arrivals,
    message: PhantomData<fn() -> T>,
}

pub(crate) fn halves<Out, In>(
    Connection { reader, writer, sent, received, arrivals, .. }: Connection,
) -> (Sender<Out>, Receiver<In>) {
    (
        Sender { writer, sent, message: PhantomData },
        Receiver { reader, received, arrivals, message: PhantomData },
    )
}

impl<T: Serialize> Sender<T> {
    /// Sends a message, waiting while the connection is full. If this is cancelled, drop the session.
    ///
    /// A message that the other end would refuse as too long fails with [`io::ErrorKind::FileTooLarge`]. None of it is
    /// sent, so the session can go on.
    pub async fn send(&mut self, message: &T) -> io::Result<()> {
        let body = frame::encode(message)?;
        if body.len() > MAX_MESSAGE_BYTES {
            let reason = format!("it has {} bytes, and a message may have {MAX_MESSAGE_BYTES}", body.len());
            return Err(io::Error::new(io::ErrorKind::FileTooLarge, reason));
        }
        self.sent.write(&mut self.writer, &body).await?;
        self.writer.flush().await
    }
}

impl<T: DeserializeOwned> Receiver<T> {
    /// The next message, or an error once the connection has ended. If this is cancelled, drop the session.
    pub async fn receive(&mut self) -> io::Result<T> {
        let mut body = Vec::new();
        self.received.read(&mut self.reader, MAX_MESSAGE_BYTES, &mut body).await?;
        frame::decode(&body)
    }

    /// Whether the connection has ended, with no message left to receive.
    pub fn has_ended(&mut self) -> bool {
        matches!(self.reader.fill_buf().now_or_never(), Some(Ok([]) | Err(_)))
    }

    /// As [`receive`](Self::receive), unless `patience` ends first. That begins again whenever a part of the message comes.
    pub async fn receive_unless<P: Future>(
        &mut self,
        patience: impl FnMut() -> P,
    ) -> Result<io::Result<T>, P::Output> {
        self.arrivals.clone().unless_silent(pin!(self.receive()), patience).await
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[tokio::test]
    async fn a_message_that_arrives_twice_ends_the_session() {
        let mut wire = Vec::new();
        Sequence::default().write(&mut wire, &frame::encode(&"once").unwrap()).await.unwrap();
        let (_, mut receiver) =
            halves::<(), String>(Connection::new((io::Cursor::new(wire.repeat(2)), tokio::io::sink())));
        assert_eq!(receiver.receive().await.unwrap(), "once");
        assert_eq!(receiver.receive().await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }

    #[tokio::test]
    async fn a_message_that_is_too_long_is_refused_by_its_sender_and_the_session_goes_on() {
        let (near, far) = tokio::io::duplex(64);
        let mut sender =
            Sender::<Bytes> { writer: Box::new(near), sent: Sequence::default(), message: PhantomData };
        let mut receiver = Receiver::<Bytes> {
            reader: Reader::new(Box::new(far)),
            received: Sequence::default(),
            arrivals: Arrivals::default(),
            message: PhantomData,
        };
        let send = async {
            let refusal = sender.send(&vec![0; MAX_MESSAGE_BYTES].into()).await.unwrap_err();
            assert_eq!(refusal.kind(), io::ErrorKind::FileTooLarge);
            sender.send(&"short".into()).await.unwrap();
        };
        tokio::join!(send, async { assert_eq!(receiver.receive().await.unwrap(), "short") });
    }
}
