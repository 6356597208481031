//! Questions to a web service that knows where files are, such as a catalogue of tables.

use std::io;

use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use object_store::client::HttpConnector;

use super::client::{self, Variables};
use super::runtime::wait;
use super::silence;
use crate::Outage;
use crate::error::refusal;

/// Sends a `request` that may be repeated, and gives the answer, whose body may have so many bytes at `most`. A server that is
/// silent or busy is tried again for some seconds.
pub fn ask(request: &http::Request<Bytes>, most: usize) -> io::Result<http::Response<Bytes>> {
    let options = client::options(&Variables(Default::default()), "");
    let connection = silence::Connector.connect(&options).map_err(refusal)?;
    Outage::try_briefly(|| {
        let request = request.clone().map(Into::into);
        let connection = connection.clone();
        let answer = wait(async move {
            let (head, body) = connection.execute(request).await?.into_parts();
            let body = Limited::new(body, most).collect().await?.to_bytes();
            Ok::<_, Box<dyn std::error::Error + Send + Sync>>(http::Response::from_parts(head, body))
        });
        let outage = |reason| Err(io::Error::other(Outage::new(reason, false)));
        match answer {
            Ok(answer) if matches!(answer.status().as_u16(), 429 | 502..=504) => {
                outage(format!("it answered {}", answer.status()))
            }
            Ok(answer) => Ok(answer),
            Err(error) => outage(error.to_string()),
        }
    })
}
