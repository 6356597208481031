//! Finds the leading coordinator, and follows it when it changes.
//!
//! A request that changes something has the same key on every try, by which the cluster lets it take effect once. So one
//! that fails for a passing reason is simply sent again, after all known coordinators have been asked which of them leads.
//! Each try also quotes the leader's clock, so that it does no harm however late it arrives.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use phantom_api::ErrorKind::{Busy, Invalid, NotFound, NotLeader, Unauthenticated, Unavailable};
use phantom_api::{AWAITS_INIT, COMMAND_HEADER, DOUBT_HEADER, Doubt, Error, MOMENT_HEADER, Moment, Result};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use reqwest::{Method, RequestBuilder, Url};
use tokio::time::{Instant, sleep};

use crate::{Address, fresh_key, http};

/// How long to look for a cluster that has never answered, whose address is probably wrong.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long to wait for a cluster that has answered to have a leader again, or to be less busy.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a coordinator may take to say whether it leads.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long the leader may leave a request without an answer or a sign of progress, plus a second for each mebibyte of the request.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(12);
/// How long a leader that still says that it leads may take over an answer that grows with the catalogue.
const SLOW_ANSWER_TIMEOUT: Duration = Duration::from_secs(3600);
/// The pauses between tries double each time that a request has been failing for so much longer.
const PAUSES_DOUBLE_IN: Duration = Duration::from_secs(4);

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
    /// Until it has been called.
    notify: Option<fn(&str)>,
}

/// What the tries of one command share.
pub struct Tries {
    key: String,
    doubt: Doubt,
    /// The time since the command began, as of its latest try.
    clock: Duration,
    clock_read_at: (Instant, SystemTime),
}

impl Tries {
    pub fn of_new_command() -> Self {
        let clock_read_at = (Instant::now(), SystemTime::now());
        Self { key: fresh_key(), doubt: Doubt::default(), clock: Duration::ZERO, clock_read_at }
    }

    /// The monotonic clock stands still while its machine sleeps, and the other may be put back. So the faster one counts.
    fn read_clock(&mut self) {
        let (instant, time) = (Instant::now(), SystemTime::now());
        let (last_instant, last_time) = std::mem::replace(&mut self.clock_read_at, (instant, time));
        self.clock += (instant - last_instant).max(time.duration_since(last_time).unwrap_or_default());
    }

    /// A leader of an earlier release tells no moment.
    fn label(&mut self, mut request: RequestBuilder, now: Option<Moment>) -> RequestBuilder {
        self.read_clock();
        let since = now.and_then(|now| self.doubt.since(now, self.clock));
        for (header, moment) in [(MOMENT_HEADER, now), (DOUBT_HEADER, since)] {
            if let Some(moment) = moment {
                request = request.header(header, moment.to_string());
            }
        }
        request.header(COMMAND_HEADER, &self.key)
    }

    /// Takes in how the try came out that was last labelled, with this moment.
    fn note(&mut self, sent_at: Moment, answer: &Result<Bytes>) {
        self.doubt.note(sent_at, self.clock, answer.as_ref().err().map(|failure| failure.kind));
    }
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
        let known = Known { urls, leader: None, ever_answered: false, notify: None };
        Ok(Self { http, authorization, known: Mutex::new(known) })
    }

    pub fn set_notify(&self, notify: fn(&str)) {
        self.known.lock().notify = Some(notify);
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

    /// Repeats a request until a leader answers it. One that changes something needs its command's `tries`.
    pub async fn call(
        &self,
        method: Method,
        path: &str,
        tries: Option<&mut Tries>,
        body: Bytes,
    ) -> Result<Bytes> {
        self.repeat(method, path, tries, body, false).await
    }

    /// As [`Self::call`], but waits for as long as the leader shows signs of life. A backup is also taken before an upgrade, from
    /// a leader that says nothing of a request's progress.
    pub async fn get_patiently(&self, path: &str) -> Result<Bytes> {
        self.repeat(Method::GET, path, None, Bytes::new(), true).await
    }

    async fn repeat(
        &self,
        method: Method,
        path: &str,
        mut tries: Option<&mut Tries>,
        body: Bytes,
        is_slow: bool,
    ) -> Result<Bytes> {
        let start = Instant::now();
        let mut time_at_work = None;
        let removes_a_job = method == Method::DELETE && path.starts_with("/v1/jobs/");
        let mut may_have_taken_effect = false;
        loop {
            let failure = match self.leader(tries.is_some()).await {
                Err(failure) => failure,
                Ok((url, now)) => {
                    let mut request = self.http.request(method.clone(), format!("{url}{path}"));
                    if let Some(tries) = &mut tries {
                        request = tries.label(request, now);
                    }
                    let answer = self.send(request, &url, body.clone(), is_slow).await;
                    if let (Some(tries), Some(now)) = (&mut tries, now) {
                        tries.note(now, &answer);
                    }
                    match answer {
                        Err(failure) if failure.kind == Busy => failure,
                        Err(failure) if matches!(failure.kind, NotLeader | Unavailable) => {
                            self.known.lock().leader = None;
                            may_have_taken_effect = true;
                            failure
                        }
                        // An earlier try removed the job, and its receipts with it. Any other removal is answered from its receipt.
                        Err(gone) if gone.kind == NotFound && removes_a_job && may_have_taken_effect => {
                            return Ok(Bytes::from_static(b"null"));
                        }
                        answer => return answer,
                    }
                }
            };
            if let Some(notify) = self.known.lock().notify.take_if(|_| failure.message == AWAITS_INIT) {
                notify(&failure.message);
            }
            // The first try may have made progress for any time before it failed.
            let time_at_work = *time_at_work.get_or_insert(start.elapsed().saturating_sub(ANSWER_TIMEOUT));
            let failing_for = start.elapsed() - time_at_work;
            self.give_up_if_overdue(failing_for, failure)?;
            http::pause(failing_for.div_duration_f64(PAUSES_DOUBLE_IN) as u32).await;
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

    async fn send(&self, request: RequestBuilder, url: &str, body: Bytes, is_slow: bool) -> Result<Bytes> {
        let timeout = ANSWER_TIMEOUT + Duration::from_secs(body.len() as u64 >> 20);
        let mut request = request.header(CONTENT_TYPE, "application/json");
        if let Some(authorization) = &self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let request = request.body(body);
        if !is_slow {
            return http::read(http::send_patiently(request, url, timeout).await?).await;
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

    /// The leader's URL, and its present moment if that is needed.
    async fn leader(&self, needs_moment: bool) -> Result<(String, Option<Moment>)> {
        let Some(url) = self.known.lock().leader.clone() else { return self.find_leader().await };
        if !needs_moment {
            return Ok((url, None));
        }
        // This stands in for the try, so a leader that is only slow has as long as that would give it.
        let now = self.ask_moment(&url, ANSWER_TIMEOUT).await;
        Ok((url, now.inspect_err(|_| self.known.lock().leader = None)?))
    }

    /// All coordinators are asked at once, so that a frozen one delays nothing.
    async fn find_leader(&self) -> Result<(String, Option<Moment>)> {
        let urls = self.known.lock().urls.clone();
        let mut probes = FuturesUnordered::from_iter(urls.into_iter().map(|url| self.probe(url)));
        let mut failures = Vec::new();
        while let Some((url, outcome)) = probes.next().await {
            let failure = match outcome {
                Err(failure) => failure,
                Ok(now) => {
                    let mut known = self.known.lock();
                    known.ever_answered = true;
                    known.leader = Some(url.clone());
                    return Ok((url, now));
                }
            };
            // A standby names the leader, which this client may not have heard of.
            self.learn(failure.leader.clone());
            self.known.lock().ever_answered |= failure.kind == NotLeader;
            failures.push(format!("{url}: {failure}"));
        }
        Err(Unavailable.because(failures.join("; ")))
    }

    /// Asks one coordinator whether it leads, and returns its URL with the answer.
    async fn probe(&self, url: String) -> (String, Result<Option<Moment>>) {
        let outcome = self.ask_moment(&url, PROBE_TIMEOUT).await;
        (url, outcome)
    }

    /// Fails unless the coordinator leads.
    async fn ask_moment(&self, url: &str, timeout: Duration) -> Result<Option<Moment>> {
        let response = http::send(self.http.get(format!("{url}/readyz")), timeout).await?;
        let moment =
            response.headers().get(MOMENT_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        http::read(response).await.map(|_| moment)
    }
}
