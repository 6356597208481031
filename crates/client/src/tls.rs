//! How a client knows that it is talking to its own cluster.
//!
//! Each cluster has a certificate authority of its own, and addresses are rarely known when its certificates are
//! made. So a server's certificate is checked against that authority and the fixed [`SERVER_NAME`], whatever the
//! host in the URL.

use std::sync::Arc;

use phantom_api::ErrorKind::Invalid;
use phantom_api::Result;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};

use crate::SERVER_NAME;

/// Trusts the `authority`, given in PEM. Without one, no server is trusted.
pub fn config(authority: Option<&[u8]>) -> Result<ClientConfig> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .expect("it supports the default versions");
    let mut roots = RootCertStore::empty();
    let Some(authority) = authority else {
        return Ok(builder.with_root_certificates(roots).with_no_client_auth());
    };
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(authority).flatten());
    let verifier =
        WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build().map_err(|_| {
            Invalid.because("the certificate authority is not a PEM certificate; use the cluster's ca.pem")
        })?;
    let verifier = Arc::new(FixedName(verifier));
    Ok(builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth())
}

/// The usual checks, with [`SERVER_NAME`] in place of the host's name.
#[derive(Debug)]
struct FixedName(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for FixedName {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _host: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let name = SERVER_NAME.try_into().expect("the name is valid");
        self.0.verify_server_cert(certificate, intermediates, &name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
