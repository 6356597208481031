//! Checks that the answer to a listing is one, and that it is whole or says how to go on.
//!
//! The library takes any XML without a token for the last page. A proxy's web page would then end a listing, and so would the first
//! page from a server that has only the first version of ListObjects.

use futures::stream;
use http_body_util::StreamBody;
use object_store::client::{HttpError, HttpErrorKind, HttpResponse, HttpResponseBody};
use quick_xml::Reader;
use quick_xml::events::Event;

/// A request for one page of a listing.
pub struct Request {
    /// How many names it asks for, if no more are wanted than that.
    wanted: Option<usize>,
}

/// What an answer says of itself.
#[derive(Default)]
struct Page {
    names: usize,
    is_truncated: bool,
    has_token: bool,
}

impl Request {
    /// The request for this `uri`, if that is for a listing.
    pub fn of(uri: &http::Uri) -> Option<Self> {
        let pairs = || uri.query().unwrap_or_default().split('&');
        let wanted = pairs().find_map(|pair| pair.strip_prefix("max-keys=")?.parse().ok());
        pairs().any(|pair| ["list-type=2", "comp=list"].contains(&pair)).then_some(Self { wanted })
    }

    /// Passes on an `answer`, unless the library would take it for more than it is.
    pub async fn check(self, answer: HttpResponse) -> Result<HttpResponse, HttpError> {
        if !answer.status().is_success() {
            return Ok(answer);
        }
        let (head, body) = answer.into_parts();
        let body = match body.bytes().await {
            Ok(body) => body,
            // The server has answered, which shows only if this is the error of the body.
            Err(error) => {
                let broken = StreamBody::new(stream::iter([Err(error)]));
                return Ok(HttpResponse::from_parts(head, HttpResponseBody::new(broken)));
            }
        };
        let failure = |kind, reason: &str| HttpError::new_boxed(kind, reason.into());
        let page = Page::read(&body)
            .ok_or_else(|| failure(HttpErrorKind::Interrupted, "its answer to a listing is no listing"))?;
        if page.is_truncated && !page.has_token && self.wanted.is_none_or(|wanted| page.names < wanted) {
            let reason = "the server cut its listing short and gave no token for the rest, so it may lack ListObjectsV2";
            return Err(failure(HttpErrorKind::InvalidRequest, reason));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

impl Page {
    fn read(body: &[u8]) -> Option<Self> {
        let mut reader = Reader::from_reader(body);
        let mut page = Self::default();
        let (root, is_open) = loop {
            match reader.read_event().ok()? {
                Event::Start(root) => break (root, true),
                Event::Empty(root) => break (root, false),
                Event::Eof => return None,
                _ => {}
            }
        };
        // S3's is `ListBucketResult`, which some servers vary.
        let root = root.local_name();
        if !root.as_ref().starts_with("List") && root.as_ref() != "EnumerationResults" {
            return None;
        }
        if !is_open {
            return Some(page);
        }
        loop {
            match reader.read_event().ok()? {
                Event::Start(child) => {
                    let span = reader.read_to_end(child.name()).ok()?;
                    let text = body[span.start as usize..span.end as usize].trim_ascii();
                    match child.local_name().as_ref() {
                        "Contents" | "CommonPrefixes" => page.names += 1,
                        "IsTruncated" => page.is_truncated = text.eq_ignore_ascii_case(b"true"),
                        "NextContinuationToken" => page.has_token = !text.is_empty(),
                        _ => {}
                    }
                }
                Event::End(_) => return Some(page),
                Event::Eof => return None,
                _ => {}
            }
        }
    }
}
