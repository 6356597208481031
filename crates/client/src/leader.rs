//! Finds the leading coordinator, and follows it when it changes.
//!
//! A request that changes something has the same key on every try, by which the cluster lets it take effect once. So one
//! that fails for a passing reason is simply sent again, after all known coordinators have been asked which of them leads.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use phantom_api::ErrorKind::{Busy, Invalid, NotFound, NotLeader, Unauthenticated, Unavailable};
use phantom_api::{COMMAND_HEADER, Error, Result};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use reqwest::{Method, Url};
use tokio::time::{Instant, sleep};

use crate::{Address, http};

/// How long to look for a cluster that has never answered, whose address is probably wrong.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long to wait for a cluster that has answered to have a leader again, or to be less busy.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a coordinator may take to say whether it leads.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long the leader may take to answer, plus a second for each mebibyte of the request.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(12);
/// How long a leader that still says that it leads may take over an answer that grows with the catalogue.
const SLOW_ANSWER_TIMEOUT: Duration = Duration::from_secs(3600);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The coordinators of one cluster, as a client knows them.
pub struct Coordinators {
    http: reqwest::Client,
    authorization: Option<HeaderValue>,
    known: Mutex<Known>,
}

struct Known {
    urls: Vec<String>,
    /// The coordinator that last said that it leads, until a request to it fails.
    leader: Option<String>,
    ever_answered: bool,
}

impl Coordinators {
    pub fn new(http: reqwest::Client, address: Address) -> Result<Self> {
        for url in &address.urls {
            match Url::parse(url).as_ref().map(Url::scheme) {
                Ok("https") if address.authority.is_none() => {
                    let reason = format!("{url} uses TLS; set PHANTOM_CA to the cluster's ca.pem");
                    return Err(Invalid.because(reason));
                }
                Ok("http" | "https") => {}
                _ => return Err(Invalid.because(format!("{url:?} is not a URL such as https://host:7400"))),
            }
        }
        let header = address.token.map(|token| HeaderValue::try_from(format!("Bearer {}", token.trim())));
        let authorization =
            header.transpose().map_err(|_| Unauthenticated.because("the token is malformed"))?;
        let urls = address.urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        let known = Known { urls, leader: None, ever_answered: false };
        Ok(Self { http, authorization, known: Mutex::new(known) })
    }

    /// Adds coordinators to turn to.
    pub fn learn(&self, urls: impl IntoIterator<Item = String>) {
        let known = &mut self.known.lock().urls;
        // A token that was given for TLS is never sent without it.
        let needs_tls = known.iter().all(|url| url.starts_with("https:"));
        known.extend(urls.into_iter().filter(|url| !needs_tls || url.starts_with("https:")));
        known.sort();
        known.dedup();
    }

    /// Repeats a request until a leader answers it. One that changes something needs its command's `key`.
    pub async fn call(&self, method: Method, path: &str, key: Option<&str>, body: Bytes) -> Result<Bytes> {
        self.repeat(method, path, key, body, false).await
    }

    /// As [`Self::call`], for an answer that may take long to make. It waits for as long as the leader shows signs of life.
    pub async fn get_patiently(&self, path: &str) -> Result<Bytes> {
        self.repeat(Method::GET, path, None, Bytes::new(), true).await
    }

    async fn repeat(
        &self,
        method: Method,
        path: &str,
        key: Option<&str>,
        body: Bytes,
        is_slow: bool,
    ) -> Result<Bytes> {
        let start = Instant::now();
        let mut may_have_taken_effect = false;
        loop {
            let failure = match self.leader().await {
                Err(failure) => failure,
                Ok(url) => match self.send(&method, &url, path, key, body.clone(), is_slow).await {
                    Err(failure) if failure.kind == Busy => failure,
                    Err(failure) if matches!(failure.kind, NotLeader | Unavailable) => {
                        self.known.lock().leader = None;
                        may_have_taken_effect = true;
                        failure
                    }
                    // An earlier try deleted it, and the answer to that try was lost.
                    Err(gone)
                        if gone.kind == NotFound && method == Method::DELETE && may_have_taken_effect =>
                    {
                        return Ok(Bytes::from_static(b"null"));
                    }
                    answer => return answer,
                },
            };
            self.give_up_if_overdue(start.elapsed(), failure)?;
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Gives up, with advice, once a request has been failing for too long.
    fn give_up_if_overdue(&self, elapsed: Duration, failure: Error) -> Result<()> {
        if !self.known.lock().ever_answered && elapsed > FIRST_CONTACT_TIMEOUT {
            let advice = "check --cluster or PHANTOM_CLUSTER, and that it was started (`phantom up`)";
            return Err(Unavailable.because(format!("cannot reach the cluster ({failure}); {advice}")));
        }
        if elapsed <= FAILOVER_TIMEOUT {
            return Ok(());
        }
        if failure.kind == Busy {
            return Err(failure);
        }
        let advice = "see the coordinators' logs; what they accepted is kept";
        Err(Unavailable.because(format!("no leader answered in {FAILOVER_TIMEOUT:?} ({failure}); {advice}")))
    }

    async fn send(
        &self,
        method: &Method,
        url: &str,
        path: &str,
        key: Option<&str>,
        body: Bytes,
        is_slow: bool,
    ) -> Result<Bytes> {
        let timeout = ANSWER_TIMEOUT + Duration::from_secs(body.len() as u64 >> 20);
        let mut request = self
            .http
            .request(method.clone(), format!("{url}{path}"))
            .header(CONTENT_TYPE, "application/json");
        if let Some(authorization) = &self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        if let Some(key) = key {
            request = request.header(COMMAND_HEADER, key);
        }
        let request = request.body(body);
        if !is_slow {
            return http::read(http::send(request, timeout).await?).await;
        }
        let response = tokio::select! {
            response = http::send(request, SLOW_ANSWER_TIMEOUT) => response?,
            failure = self.watch(url) => return Err(failure),
        };
        http::read(response).await
    }

    /// Returns once a coordinator no longer says that it leads.
    async fn watch(&self, url: &str) -> Error {
        loop {
            sleep(ANSWER_TIMEOUT - PROBE_TIMEOUT).await;
            if let (_, Err(failure)) = self.probe(url.to_owned()).await {
                return failure;
            }
        }
    }

    /// The leader's URL. All coordinators are asked at once, so that a frozen one delays nothing.
    async fn leader(&self) -> Result<String> {
        let mut probes: FuturesUnordered<_> = match &*self.known.lock() {
            Known { leader: Some(leader), .. } => return Ok(leader.clone()),
            Known { urls, .. } => urls.iter().map(|url| self.probe(url.clone())).collect(),
        };
        let mut failures = Vec::new();
        while let Some((url, outcome)) = probes.next().await {
            let Err(failure) = outcome else {
                let mut known = self.known.lock();
                known.ever_answered = true;
                known.leader = Some(url.clone());
                return Ok(url);
            };
            // A standby names the leader, which this client may not have heard of.
            self.learn(failure.leader.clone());
            self.known.lock().ever_answered |= failure.kind == NotLeader;
            failures.push(format!("{url}: {failure}"));
        }
        Err(Unavailable.because(failures.join("; ")))
    }

    /// Asks one coordinator whether it leads, and returns its URL with the answer.
    async fn probe(&self, url: String) -> (String, Result<Bytes>) {
        let request = self.http.get(format!("{url}/readyz"));
        let outcome = async { http::read(http::send(request, PROBE_TIMEOUT).await?).await }.await;
        (url, outcome)
    }
}
