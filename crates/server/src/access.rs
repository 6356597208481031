//! Who is calling, and what is theirs.
//!
//! [`authenticate`] turns a request's bearer token into a [`Caller`] before any guarded route runs. Each route then
//! asks the caller whether it owns what it names. The service behind the routes checks no permissions of jobs, but is
//! told the caller wherever a snapshot is read, since grants must be checked in one step with what they allow.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use phantom_api::ErrorKind::{Forbidden, NotLeader, Unauthenticated, Unavailable};
use phantom_api::{Error, JobStatus, Result};

use crate::failure::Failure;
use crate::listen::Connection;
use crate::wait::Wait;
use crate::{Server, metrics};

/// A fresh random token of 256 bits.
pub fn new_token() -> String {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the operating system has randomness");
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The token that a random `salt` stands for. The catalogue keeps the salt for a while, so that each try of a command gets
/// the same token, but it never has the operator's.
pub(crate) fn token_from(salt: &str, operator_token: &str) -> String {
    let key = blake3::derive_key("phantom: a user's token from its salt", operator_token.as_bytes());
    blake3::keyed_hash(&key, salt.as_bytes()).to_hex().to_string()
}

/// Tokens are random, so a fast hash protects them as well as a slow one. Hashes compare in constant time.
pub(crate) fn hash(token: &str) -> blake3::Hash {
    blake3::hash(token.as_bytes())
}

/// The holder of a valid token.
#[derive(Clone)]
pub(crate) enum Caller {
    Operator,
    User(String),
}

impl Caller {
    /// The caller's name, unless it is the operator.
    pub fn user(&self) -> Option<&str> {
        match self {
            Self::Operator => None,
            Self::User(user) => Some(user),
        }
    }

    /// The name under which the caller's use of the server is counted. No user has the operator's.
    pub fn name(&self) -> &str {
        self.user().unwrap_or_default()
    }

    pub fn owns(&self, job: &JobStatus) -> bool {
        match self {
            Self::Operator => true,
            Self::User(user) => job.user.as_ref() == Some(user),
        }
    }

    pub fn must_own(&self, job: &JobStatus) -> Result<()> {
        let refusal = || Forbidden.because(format!("job {} is another user's", job.id));
        self.owns(job).then_some(()).ok_or_else(refusal)
    }

    pub fn must_be_operator(&self) -> Result<()> {
        match self {
            Self::Operator => Ok(()),
            Self::User(_) => Err(Forbidden.because("only the operator may do this")),
        }
    }

    /// Keeps callers' idempotency keys apart, so that nobody is handed another's batch by guessing one.
    pub fn scope(&self, key: &str) -> String {
        let user = self.name();
        hash(&format!("{user}/{key}")).to_hex()[..32].to_owned()
    }
}

/// The hash of the token that a user's request has shown. Its body may take any time to arrive, and the token may end meanwhile.
#[derive(Clone, Copy, Default)]
pub(crate) struct ShownToken(Option<blake3::Hash>);

impl ShownToken {
    pub fn of(request: &Request) -> Self {
        request.extensions().get().copied().unwrap_or_default()
    }

    /// Fails if it has been revoked. The operator's never is.
    pub async fn check_again(self, server: &Server) -> Result<()> {
        let Some(hash) = self.0 else { return Ok(()) };
        server.service.user_with_token(&hash.to_hex()).await?.map(drop).ok_or_else(wrong_token)
    }
}

/// Marks the response to a request that had a valid token.
#[derive(Clone)]
pub(crate) struct Authenticated;

/// Refuses a request that has no valid token, and adds the [`Caller`] to the extensions of any other.
pub(crate) async fn authenticate(
    State(server): State<Arc<Server>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let shown = header.and_then(|value| value.strip_prefix("Bearer ")).map(hash).ok_or_else(|| {
        Unauthenticated.because("no token was given; set PHANTOM_TOKEN to the one the operator issued you")
    })?;
    let caller = if shown == hash(&server.operator_token) {
        Caller::Operator
    } else {
        // The time that a search takes can tell only of hashes, from which no token follows.
        let user = match server.service.user_with_token(&shown.to_hex()).await {
            // A standby cannot check the token, nor can every leader that waits.
            Err(error)
                if matches!(error.kind, NotLeader | Unavailable) && request.uri().path() == "/metrics" =>
            {
                return Ok(metrics::respond(metrics::for_anyone(&*server.service).await).into_response());
            }
            user => user?,
        };
        Caller::User(user.ok_or_else(wrong_token)?)
    };
    if let Some(connection) = request.extensions().get::<Connection>() {
        connection.belongs_to(caller.name()).await;
    }
    // What is read, or waited for, may have come about after the token's end. A change that was made must be told all the same.
    let may_show_later_state = request.method().is_safe() || Wait::is_asked_by(request.uri());
    let token = ShownToken(caller.user().map(|_| shown));
    request.extensions_mut().insert(token);
    request.extensions_mut().insert(caller);
    let mut response = next.run(request).await;
    if may_show_later_state && response.status().is_success() {
        token.check_again(&server).await?;
    }
    response.extensions_mut().insert(Authenticated);
    Ok(response)
}

fn wrong_token() -> Error {
    Unauthenticated
        .because("the token is wrong or was revoked; the operator can issue one with `phantom token issue`")
}
