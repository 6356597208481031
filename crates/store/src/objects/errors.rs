//! What the failure of a request means.

use std::io;
use std::sync::LazyLock;

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};
use regex::Regex;

use super::Cloud;
use super::request::Failure;
use crate::error::{absence, refusal};
use crate::{Outage, Reach};

/// The errors with which a store asks for a request to be repeated, whatever their status.
const PASSING_CODES: [&str; 6] = [
    "IncompleteBody",
    "InternalError",
    "OperationAborted",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
];
/// The errors with which a store refuses credentials whatever they are used for. `AccessDenied` is not one: it is also the answer
/// to valid ones that may use only a part of the bucket.
const CREDENTIAL_CODES: [&str; 9] = [
    "AuthenticationFailed",
    "AuthenticationRequired",
    "ExpiredToken",
    "InvalidAccessKeyId",
    "InvalidAuthenticationInfo",
    "InvalidToken",
    "RequestTimeTooSkewed",
    "SignatureDoesNotMatch",
    "TokenRefreshRequired",
];
/// How the library reports answers that have no error's status, and would be the same at every try.
const LASTING_ANSWERS: [&str; 3] =
    ["redirect without LOCATION", "non-partial response", "header contained non UTF-8 characters"];

/// Says what to do. A refusal's body is left out, because it repeats the key id and the signature.
///
/// An error is an [`Outage`] unless it is known to be a mistake: the store has refused the request, or it could not be made.
pub fn explain(cloud: Cloud) -> impl Fn(object_store::Error) -> io::Error + Copy {
    move |error| explain_in(cloud, error)
}

fn explain_in(cloud: Cloud, error: object_store::Error) -> io::Error {
    let store = cloud.name();
    let (keys, endpoint) = match cloud {
        Cloud::S3 => {
            ("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the profile", "AWS_ENDPOINT_URL, AWS_REGION")
        }
        Cloud::Google => ("GOOGLE_APPLICATION_CREDENTIALS or GOOGLE_BEARER_TOKEN", "GOOGLE_BASE_URL"),
        Cloud::Azure => ("the AZURE_* variables", "the account, AZURE_STORAGE_ENDPOINT"),
    };
    let text = without_logins(&error.to_string());
    let between = |start, end| Some(text.split_once(start)?.1.split_once(end)?.0);
    let code = between("<Code>", '<');
    let is_denied = text.contains("403 Forbidden") || text.contains("401 Unauthorized");
    let reason = match (code, &error) {
        (Some("NoSuchBucket"), _) => "there is no such bucket".to_owned(),
        (Some("ContainerNotFound"), _) => "there is no such container".to_owned(),
        (_, object_store::Error::NotFound { .. }) => return absence("there is no such object or folder"),
        (Some("InvalidObjectState" | "BlobArchived"), _) => {
            "it is archived, as in Glacier; restore it first".to_owned()
        }
        (Some("RequestTimeTooSkewed"), _) => {
            format!("{store} refused the request, because this machine's clock is wrong")
        }
        (Some(code), _) if CREDENTIAL_CODES.contains(&code) => {
            format!("{store} refused the credentials ({code}); check {keys}")
        }
        (Some("AuthorizationFailure"), _) => {
            format!(
                "{store} refused the request (AuthorizationFailure); check {keys}, and the account's firewall"
            )
        }
        (Some(code @ ("AccessDenied" | "AuthorizationPermissionMismatch")), _) => format!(
            "{store} denied access ({code}); a policy must allow these credentials {}",
            between("to perform: ", ' ').unwrap_or("to use it")
        ),
        (Some(code), _) => format!("{store} answered {code}"),
        // The answer to HEAD has no body.
        (None, _) if is_denied => {
            format!("{store} refused the credentials, or denied them access; check {keys}, and their policy")
        }
        (None, _) => format!("{text}; check {endpoint} and the credentials"),
    };
    let failed_request = causes(&error).find_map(|cause| cause.downcast_ref::<RetryError>());
    let own_request = causes(&error).find_map(|cause| cause.downcast_ref::<Failure>());
    let status = failed_request.and_then(RetryError::status).or(own_request.map(|it| it.status));
    let http = causes(&error).find_map(|cause| cause.downcast_ref::<HttpError>());
    // A copy can fail after its status has been sent, and 501 is for a call that the server will never know.
    let is_busy = code.is_some_and(|code| PASSING_CODES.contains(&code))
        || status.is_some_and(|status| matches!(status.as_u16(), 408 | 429 | 500 | 502..));
    let is_refused = code.is_some() || status.is_some() || LASTING_ANSWERS.iter().any(|it| text.contains(it));
    let is_misused = !matches!(error, object_store::Error::Generic { .. })
        || http.is_some_and(|error| error.kind() == HttpErrorKind::InvalidRequest);
    if !is_busy && (is_refused || is_misused) {
        return refusal(reason);
    }
    let is_answer_cut =
        http.is_some_and(|it| it.kind() != HttpErrorKind::Connect) && failed_request.is_none();
    io::Error::other(Outage::new(reason, is_busy || is_answer_cut || cloud.has_answered()))
}

/// What the `error` of an upload's completion means. One that finds no such upload may be the repeat of one whose reply was lost, so
/// it is an outage, after which the write is begun afresh.
pub fn of_completion(error: io::Error) -> io::Error {
    let reason = error.to_string();
    let is_gone = error.kind() == io::ErrorKind::NotFound
        || ["NoSuchUpload", "InvalidBlockList"].iter().any(|code| reason.ends_with(code));
    if is_gone { io::Error::other(Outage::new(format!("an upload was lost: {reason}"), true)) } else { error }
}

/// Leaves out what stands before the host in each URL. The endpoint may have a password there, and users see these errors.
fn without_logins(text: &str) -> String {
    static LOGIN: LazyLock<Regex> = LazyLock::new(|| Regex::new("://[^/ ]*@").expect("it is valid"));
    LOGIN.replace_all(text, "://").into_owned()
}

/// As [`explain`], for a client that could not be made. Its settings are to blame, unless it was the part that reads the
/// machine's certificates, which takes a file descriptor.
pub fn explain_setup(cloud: Cloud) -> impl Fn(object_store::Error) -> io::Error {
    move |error| {
        let may_pass = matches!(error, object_store::Error::Generic { store: "HTTP client", .. });
        let error = explain_in(cloud, error);
        if may_pass { error } else { refusal(error) }
    }
}

/// What the failure of a request for an object that need not exist shows of its bucket.
pub fn reach_shown_by(error: &object_store::Error) -> Reach {
    let text = error.to_string();
    if CREDENTIAL_CODES.iter().any(|code| text.contains(&format!("<Code>{code}<"))) {
        return Reach::Refuses;
    }
    match causes(error).find_map(|cause| cause.downcast_ref::<HttpError>()).map(HttpError::kind) {
        None => Reach::Answers,
        Some(HttpErrorKind::InvalidRequest) => Reach::Unknown,
        Some(_) => Reach::Silent,
    }
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source())
}
