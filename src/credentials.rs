//! A cluster's credentials: a folder of five files, the same on every machine.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use phantom_runtime::private;
use phantom_server::new_token;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use serde_json::json;

use crate::console::Console;
use crate::files::read;

/// What processes prove to each other.
pub const SECRET: &str = "secret";
/// The operator's token. Nodes do not need it.
pub const TOKEN: &str = "token";
/// The cluster's certificate authority: the only file that users need.
pub const AUTHORITY: &str = "ca.pem";
/// The certificate that every process presents.
pub const CERTIFICATE: &str = "cert.pem";
/// That certificate's key.
pub const KEY: &str = "key.pem";

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write; copy it to every machine
    #[arg(long, value_name = "DIR", value_parser = crate::commands::download::local_destination)]
    out: PathBuf,
    /// Names or addresses at which browsers and Prometheus will reach the coordinators
    #[arg(long = "host", value_name = "NAME", value_delimiter = ',')]
    hosts: Vec<String>,
}

impl Args {
    pub fn run(self, console: &Console) -> Result<()> {
        let dir = self.out.display();
        ensure!(!self.out.join(SECRET).exists(), "{dir} already holds credentials; choose another folder");
        create(&self.out, &self.hosts)?;
        let text = format!(
            "Wrote {dir}. Pass it to each process as --credentials, and give users only {AUTHORITY}."
        );
        console.answer(&json!({ "dir": self.out }), text);
        Ok(())
    }
}

/// Writes fresh credentials that only their owner can read.
pub fn create(dir: &Path, hosts: &[String]) -> Result<()> {
    let [authority, certificate, key] = certificates(hosts).context("cannot make certificates")?;
    let files = [
        (AUTHORITY, authority),
        (CERTIFICATE, certificate),
        (KEY, key),
        (TOKEN, new_token()),
        (SECRET, new_token()),
    ];
    let write = || {
        private::create_folder(dir)?;
        for (name, text) in files {
            let path = dir.join(name);
            let mut file = private::file_options().write(true).create(true).truncate(true).open(&path)?;
            // A file of that name may have been there already, with a wider mode.
            private::restrict(&path)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
        }
        File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write credentials to {}", dir.display()))
}

/// One of the files, without the line end that an editor may have added.
pub fn load(dir: &Path, name: &str) -> Result<String> {
    let text = read(&dir.join(name)).context("credentials are missing; `phantom credentials` makes them")?;
    ensure!(text.trim().len() >= 16, "{} is too short to be safe", dir.join(name).display());
    Ok(text.trim().to_owned())
}

/// The authority signs one certificate and its key is then forgotten, so it cannot be stolen.
/// The keys are P-256, since every connection between two nodes pays for a handshake.
fn certificates(hosts: &[String]) -> Result<[String; 3], rcgen::Error> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Phantom cluster authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority_key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    let authority_pem = authority.self_signed(&authority_key)?.pem();

    let names = [phantom_client::SERVER_NAME, "localhost", "127.0.0.1"].map(String::from);
    let mut member = CertificateParams::new([&names, hosts].concat())?;
    member.distinguished_name.push(DnType::CommonName, "Phantom");
    member.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    member.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    let certificate = member.signed_by(&key, &Issuer::new(authority, authority_key))?;
    Ok([authority_pem, certificate.pem(), key.serialize_pem()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_key_is_of_the_curve_that_is_quick_to_shake_hands_with() {
        let [.., key] = certificates(&[]).unwrap();
        assert_eq!(KeyPair::from_pem(&key).unwrap().algorithm(), &PKCS_ECDSA_P256_SHA256);
    }
}
