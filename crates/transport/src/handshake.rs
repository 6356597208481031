//! Both ends of a new connection prove that they know the cluster's secret, without sending it.
//!
//! ```text
//! caller   -> greeting, nonce
//! listener -> greeting, nonce
//! caller   -> HMAC(secret, "caller", both nonces)
//! listener -> HMAC(secret, "listener", both nonces)
//! ```
//!
//! The listener reads a fixed number of bytes and proves nothing until the caller has, so a stranger can
//! make it neither allocate nor reveal anything. This keeps out strangers and other clusters; only
//! [TLS](crate::Tls) keeps out someone who can read or alter traffic.

use std::{fmt, io};

use phantom_runtime::version::WIRE;
use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frame::invalid;
use crate::silence::{SilenceTimeout, await_reply};
use crate::sockets::Connection;

/// A greeting is these bytes and then the version of the wire protocol. Every version must keep that form.
const NAME: &[u8] = b"phantom";

type Nonce = [u8; 16];

/// What the processes of one cluster share.
#[derive(Clone)]
pub struct Secret(hmac::Key);

impl Secret {
    /// A secret made from any bytes, which should be hard to guess.
    pub fn new(bytes: impl AsRef<[u8]>) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, bytes.as_ref()))
    }

    pub(crate) async fn call(
        &self,
        connection: &mut Connection,
        timeout: Option<&SilenceTimeout>,
    ) -> io::Result<()> {
        let ours = greet(connection).await?;
        let (version, theirs) = await_reply(timeout, read_greeting(connection)).await?;
        check_version(version)?;
        let nonces = [ours, theirs];
        self.prove(connection, "caller", nonces).await?;
        await_reply(timeout, self.check(connection, "listener", nonces)).await
    }

    pub(crate) async fn answer(&self, connection: &mut Connection) -> io::Result<()> {
        let (version, theirs) = read_greeting(connection).await?;
        // A caller of another version is greeted too, so that it can say which version it met.
        let ours = greet(connection).await?;
        check_version(version)?;
        let nonces = [theirs, ours];
        self.check(connection, "caller", nonces).await?;
        self.prove(connection, "listener", nonces).await
    }

    async fn prove(&self, connection: &mut Connection, role: &str, nonces: [Nonce; 2]) -> io::Result<()> {
        connection.writer.write_all(hmac::sign(&self.0, &transcript(role, nonces)).as_ref()).await?;
        connection.writer.flush().await
    }

    async fn check(&self, connection: &mut Connection, role: &str, nonces: [Nonce; 2]) -> io::Result<()> {
        let refused =
            || io::Error::new(io::ErrorKind::PermissionDenied, "the two ends do not share a cluster secret");
        let mut proof = [0; 32];
        // A listener hangs up on a wrong proof, but also on a caller that is too slow while many others wait.
        let hung_up = "the other end hung up; if it always does, the two ends do not share a cluster secret";
        connection.reader.read_exact(&mut proof).await.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => io::Error::new(io::ErrorKind::PermissionDenied, hung_up),
            _ => error,
        })?;
        hmac::verify(&self.0, &transcript(role, nonces), &proof).map_err(|_| refused())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

fn transcript(role: &str, nonces: [Nonce; 2]) -> Vec<u8> {
    [role.as_bytes(), nonces.as_flattened()].concat()
}

async fn greet(connection: &mut Connection) -> io::Result<Nonce> {
    let mut nonce = Nonce::default();
    SystemRandom::new().fill(&mut nonce).map_err(|_| io::Error::other("the system has no randomness"))?;
    connection.writer.write_all(&[NAME, &[WIRE], &nonce].concat()).await?;
    connection.writer.flush().await?;
    Ok(nonce)
}

/// Returns the other end's version and its nonce.
async fn read_greeting(connection: &mut Connection) -> io::Result<(u8, Nonce)> {
    let stranger = || invalid("the other end is not this version of Phantom, or only one end uses TLS");
    let mut greeting = [0; NAME.len() + 1];
    connection.reader.read_exact(&mut greeting).await.map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => stranger(),
        _ => error,
    })?;
    let Some(&[version]) = greeting.strip_prefix(NAME) else { return Err(stranger()) };
    let mut nonce = Nonce::default();
    connection.reader.read_exact(&mut nonce).await?;
    Ok((version, nonce))
}

/// Another version is refused with the same kind of error as another secret: only an operator can mend either.
fn check_version(theirs: u8) -> io::Result<()> {
    if theirs == WIRE {
        return Ok(());
    }
    let reason = format!(
        "the other end speaks version {theirs} of Phantom's protocol, and this one version {WIRE}; run the same \
         release on every machine"
    );
    Err(io::Error::new(io::ErrorKind::PermissionDenied, reason))
}
