//! JSON requests to whichever member of an etcd cluster answers.

use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use reqwest::redirect::Policy;
use reqwest::{Client, StatusCode, Url};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, crypto};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::Error;

/// A paused or isolated member does not refuse, it just never answers. With etcd's default settings an
/// election takes up to two seconds. This counts silence only, since a link may be slow.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(2);

/// A request of up to this size crosses any link that works well within that time.
const SHORT_REQUEST_BYTES: usize = 8 << 10;
/// How many times as long any request may take. The log makes its records smaller if they are slow.
const MOST_TIMEOUTS: usize = 8;

/// How long a member may take to rewrite its whole database.
const MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(120);

/// The port of a member whose URL gives none.
const DEFAULT_PORT: u16 = 2379;

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// The PEM files for reaching etcd over TLS.
#[derive(Clone, Debug)]
pub struct EtcdTls {
    /// The authority that signed the members' certificates.
    pub authority: PathBuf,
    /// Our certificate and its key, if etcd asks for one.
    pub identity: Option<(PathBuf, PathBuf)>,
}

/// Trusts the authority of `tls`. Without one, no server is trusted.
fn tls_config(tls: Option<&EtcdTls>) -> Result<ClientConfig, Failure> {
    let unreadable = |path: &PathBuf, error| format!("cannot read {}: {error}", path.display());
    let certificates = |path| {
        let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        all.map_err(|error| unreadable(path, error))
    };
    let mut roots = RootCertStore::empty();
    if let Some(tls) = tls {
        roots.add_parsable_certificates(certificates(&tls.authority)?);
    }
    let provider = crypto::aws_lc_rs::default_provider();
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    let Some((certificate, key)) = tls.and_then(|tls| tls.identity.as_ref()) else {
        return Ok(config.with_no_client_auth());
    };
    let key = PrivateKeyDer::from_pem_file(key).map_err(|error| unreadable(key, error))?;
    Ok(config.with_client_auth_cert(certificates(certificate)?, key)?)
}

pub(super) struct Gateway {
    members: Vec<Member>,
    preferred: AtomicUsize,
}

struct Member {
    url: String,
    /// The same, with its port.
    base: Url,
    client: Client,
}

impl Gateway {
    pub fn new(urls: &[String], tls: Option<&EtcdTls>) -> Result<Self, Error> {
        if urls.is_empty() {
            return Err(Error::new("give the URL of at least one etcd member"));
        }
        let member = |url| Member::new(url, tls).map_err(|e| Error::new(format_args!("etcd at {url}: {e}")));
        let members = urls.iter().map(|url| member(url)).collect::<Result<_, _>>()?;
        Ok(Self { members, preferred: AtomicUsize::new(0) })
    }

    /// Tries each member once, starting with the last that answered. The request must be safe to repeat.
    pub async fn post(&self, path: &str, request: &Value) -> Result<Value, Error> {
        let body = Bytes::from(request.to_string());
        let mut failures = Vec::new();
        for _ in &self.members {
            let turn = self.preferred.load(Relaxed);
            let member = &self.members[turn % self.members.len()];
            match member.post(path, body.clone(), MEMBER_TIMEOUT).await {
                Ok(reply) => return Ok(reply),
                Err(error) => failures.push(format!("{}: {error}", member.url)),
            }
            self.preferred.fetch_max(turn + 1, Relaxed);
        }
        Err(Error::new(format_args!("etcd is unavailable ({})", failures.join("; "))))
    }

    /// As [`Self::post`], but a reply that `is_empty` is believed only if no member has another. That member is
    /// preferred from then on. A member that has lost its disk may have come back as a cluster of its own.
    pub async fn search(
        &self,
        path: &str,
        request: &Value,
        is_empty: fn(&Value) -> bool,
    ) -> Result<Value, Error> {
        let reply = self.post(path, request).await?;
        if !is_empty(&reply) {
            return Ok(reply);
        }
        let body = Bytes::from(request.to_string());
        let count = self.members.len();
        let present = self.preferred.load(Relaxed);
        let posts = (present..present + count).map(|turn| {
            let post = self.members[turn % count].post(path, body.clone(), MEMBER_TIMEOUT);
            async move { Some((turn, post.await.ok()?)) }
        });
        let mut replies = futures::future::join_all(posts).await.into_iter().flatten();
        let Some((turn, found)) = replies.find(|(_, reply)| !is_empty(reply)) else { return Ok(reply) };
        self.preferred.fetch_max(turn, Relaxed);
        Ok(found)
    }

    /// Has the next request begin with another member.
    pub fn prefer_next(&self) {
        self.preferred.fetch_add(1, Relaxed);
    }

    /// Sends a slow request to all members at once, and waits for them whatever they answer.
    pub async fn post_to_each(&self, path: &str, request: &Value) {
        let body = Bytes::from(request.to_string());
        let posts = self.members.iter().map(|member| member.post(path, body.clone(), MAINTENANCE_TIMEOUT));
        futures::future::join_all(posts).await;
    }

    /// The metrics of the member that last answered.
    pub async fn metrics(&self) -> Option<String> {
        let member = &self.members[self.preferred.load(Relaxed) % self.members.len()];
        let request = member.client.get(member.base.join("/metrics").ok()?).timeout(5 * MEMBER_TIMEOUT);
        request.send().await.ok()?.text().await.ok()
    }
}

impl Member {
    fn new(url: &str, tls: Option<&EtcdTls>) -> Result<Self, Failure> {
        let tls = match url.split_once("://") {
            Some(("http", _)) => None,
            Some(("https", _)) => Some(tls.ok_or("https needs the certificate of etcd's authority")?),
            _ => return Err("the URL must start with http:// or https://".into()),
        };
        let mut base = Url::parse(url)?;
        // The parser drops a port that is its scheme's usual one, so only the text shows whether there was any.
        let gives_port =
            url.trim_end_matches('/').rsplit_once(':').is_some_and(|(_, end)| end.parse::<u16>().is_ok());
        if base.port().is_none() && !gives_port {
            base.set_port(Some(DEFAULT_PORT)).map_err(|()| "the URL has no host")?;
        }
        let client = Client::builder()
            .tls_backend_preconfigured(tls_config(tls)?)
            .http1_only()
            .no_proxy()
            .redirect(Policy::none())
            .pool_max_idle_per_host(1);
        Ok(Self { url: url.into(), base, client: client.build()? })
    }

    /// Returns once it has failed to answer a small read in time. Nothing else shows that it lives while a long request is on its way.
    async fn falls_silent(&self, patience: Duration) -> Option<()> {
        loop {
            sleep(patience / 2).await;
            let read = self.client.post(self.base.join("/v3/kv/range").ok()?).body(r#"{"key": "AA=="}"#);
            read.timeout(patience).send().await.ok()?.error_for_status().ok()?.bytes().await.ok()?;
        }
    }

    /// Fails once the member has been silent for this long.
    async fn post(&self, path: &str, body: Bytes, patience: Duration) -> Result<Value, Failure> {
        let no_answer = || format!("no answer in {patience:?}");
        // A connection can be lost while others work, so even a member that lives has a limit.
        let slowest = body.len().div_ceil(SHORT_REQUEST_BYTES).min(MOST_TIMEOUTS) as u32;
        let is_short = slowest <= 1;
        let request = self.client.post(self.base.join(path)?).body(body);
        let mut response = tokio::select! {
            biased;
            response = request.send() => response.map_err(root_cause)?,
            () = sleep(patience), if is_short => return Err(no_answer().into()),
            _ = timeout(patience * slowest, self.falls_silent(patience)), if !is_short => return Err(no_answer().into()),
        };
        let status = response.status();
        let mut body = Vec::new();
        while let Some(chunk) =
            timeout(patience, response.chunk()).await.map_err(|_| no_answer())?.map_err(root_cause)?
        {
            body.extend_from_slice(&chunk);
        }
        if status == StatusCode::NOT_FOUND {
            return Err("it has no JSON gateway; give etcd `enable-grpc-gateway: true`, which version 3.4 needs in a --config-file".into());
        }
        if !status.is_success() {
            return Err(format!("{status} {}", String::from_utf8_lossy(&body).trim()).into());
        }
        Ok(serde_json::from_slice(&body)?)
    }
}

/// The client's own message only says that a request failed, and its innermost source says why.
fn root_cause(error: reqwest::Error) -> String {
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    causes.last().unwrap_or(&error).to_string()
}
