//! Mutual TLS: both ends present a certificate from the cluster's own authority.

use std::io;
use std::sync::Arc;

use tokio::io::{join, split};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, crypto, version};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::frame::invalid;
use crate::read_ahead::ReadAhead;
use crate::sockets::Connection;

/// One process's certificate, and the authority that it trusts.
#[derive(Clone)]
pub struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    /// The DNS name that a process's certificate must list. Callers check this name and not the host's,
    /// because all members are trusted alike and their addresses are rarely known when certificates are made.
    pub const MEMBER_NAME: &str = "phantom";

    /// Reads PEM text. The certificate must be good for both client and server authentication.
    pub fn from_pem(authority: &[u8], certificate: &[u8], key: &[u8]) -> io::Result<Self> {
        let mut roots = RootCertStore::empty();
        for root in CertificateDer::pem_slice_iter(authority) {
            roots.add(root.map_err(invalid)?).map_err(invalid)?;
        }
        let roots = Arc::new(roots);
        let chain: Vec<_> =
            CertificateDer::pem_slice_iter(certificate).collect::<Result<_, _>>().map_err(invalid)?;
        let key = PrivateKeyDer::from_pem_slice(key).map_err(invalid)?;
        // Every node may call every other, so a thousand nodes make a million handshakes. Those of `ring` take several times as long.
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());

        let callers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&version::TLS13])
            .map_err(invalid)?
            .with_client_cert_verifier(callers.build().map_err(invalid)?)
            .with_single_cert(chain.clone(), key.clone_key())
            .map_err(invalid)?;
        // Every listener has the same name, so a ticket would be offered to the wrong one.
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&version::TLS13])
            .map_err(invalid)?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)
            .map_err(invalid)?;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    pub(crate) async fn call(&self, plain: Connection) -> io::Result<Connection> {
        let name = ServerName::try_from(Self::MEMBER_NAME).map_err(invalid)?;
        let stream = self.connector.connect(name, join(ReadAhead::new(plain.reader), plain.writer)).await?;
        Ok(Connection { socket: plain.socket, arrivals: plain.arrivals, ..Connection::new(split(stream)) })
    }

    pub(crate) async fn answer(&self, plain: Connection) -> io::Result<Connection> {
        let stream = self.acceptor.accept(join(ReadAhead::new(plain.reader), plain.writer)).await?;
        Ok(Connection { socket: plain.socket, arrivals: plain.arrivals, ..Connection::new(split(stream)) })
    }
}
