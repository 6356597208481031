//! A container of Azure's Blob Storage, through the Blob API, which accounts with a hierarchical namespace serve too.

mod settings;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use http::{HeaderMap, Method};
use object_store::azure::{AzureAuthorizer, AzureConfigKey as Key, AzureCredential, MicrosoftAzure};
use object_store::path::Path;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::bucket::{Bucket, Client, Sent};
use super::client::{self, LONGEST_COPY, Variables};
use super::cloud::AZURE_HOST;
use super::errors::explain_setup;
use super::request::{self, Sender, escaped};
use super::{Cloud, silence};
use crate::Outage;

/// The server is told to give up a request that it has not served in so many seconds.
pub const SERVER_TIMEOUT: u64 = 20;

/// The pause between two looks at a copy that goes on in the background.
const POLL: Duration = Duration::from_millis(250);

pub struct Remote {
    account: String,
    /// That of the container, with no slash at its end.
    url: String,
    is_anonymous: bool,
    client: Arc<MicrosoftAzure>,
    sender: Sender,
}

/// The container whose `name` is `CONTAINER@ACCOUNT.dfs.core.windows.net`.
pub fn connect(name: &str, variables: &Variables) -> io::Result<Remote> {
    // No URL may choose the host to which credentials are sent.
    let is_plain = |name: &str| {
        !name.is_empty() && name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-')
    };
    let names = name.strip_suffix(AZURE_HOST).and_then(|names| names.split_once('@'));
    let Some((container, account)) = names.filter(|&(it, account)| is_plain(it) && is_plain(account)) else {
        return Err(io::Error::other(format!(
            "{name:?} is not CONTAINER@ACCOUNT{AZURE_HOST}, in small letters"
        )));
    };
    let options = client::options(variables, "AZURE_");
    let builder = settings::of(account, variables)?;
    let setting = |key| builder.get_config_value(&key).unwrap_or_default();
    let url = format!("{}/{container}", setting(Key::Endpoint));
    let is_anonymous = client::is_yes(&setting(Key::SkipSignature));
    let builder = builder
        .with_container_name(container)
        .with_client_options(options.clone())
        .with_retry(client::retries())
        .with_http_connector(silence::Connector);
    Ok(Remote {
        account: account.to_owned(),
        url,
        is_anonymous,
        client: builder.build().map_err(explain_setup(Cloud::Azure))?.into(),
        sender: Sender::connect(&options).map_err(explain_setup(Cloud::Azure))?,
    })
}

impl Remote {
    /// Sends a request that may have a `source` to copy, and takes effect only on an object with this `tag`.
    async fn send(
        &self,
        method: Method,
        key: &Path,
        source: Option<&Path>,
        tag: Option<&str>,
    ) -> object_store::Result<HeaderMap> {
        let credential = match self.is_anonymous {
            true => None,
            false => Some(self.client.credentials().get_credential().await?),
        };
        let mut source = source.map(|source| format!("{}/{}", self.url, escaped(source)));
        // A signature counts only for the URL that it stands in.
        if let (Some(source), Some(AzureCredential::SASToken(pairs))) = (&mut source, credential.as_deref()) {
            let pair = |(name, value): &(_, String)| {
                format!("{name}={}", utf8_percent_encode(value, NON_ALPHANUMERIC))
            };
            *source = format!("{source}?{}", Vec::from_iter(pairs.iter().map(pair)).join("&"));
        }
        let source = source.as_deref().map(|source| ("x-ms-copy-source", source));
        let headers = Vec::from_iter(source.into_iter().chain(tag.map(|tag| ("if-match", tag))));
        let url = format!("{}/{}?timeout={SERVER_TIMEOUT}", self.url, escaped(key));
        let mut request = request::empty(method, &url, &headers)?;
        if let Some(credential) = &credential {
            AzureAuthorizer::new(credential, &self.account).try_authorize(&mut request)?;
        }
        self.sender.send(key, request).await
    }
}

#[async_trait]
impl Bucket for Remote {
    fn cloud(&self) -> Cloud {
        Cloud::Azure
    }

    fn client(&self) -> Arc<dyn Client> {
        self.client.clone()
    }

    async fn first_paths(&self, start: &str, count: usize) -> object_store::Result<Vec<Path>> {
        client::first_paths(&*self.client, start, count).await
    }

    async fn delete(&self, key: &Path, tag: Option<&str>) -> Sent {
        Ok(self.send(Method::DELETE, key, None, tag).await.map(drop))
    }

    /// Azure may answer as soon as it has made an empty object, and fill that later. The library does not wait for that.
    async fn copy(&self, source: &Path, key: &Path, tag: Option<&str>) -> Sent {
        let began_at = Instant::now();
        let mut answer = self.send(Method::PUT, key, Some(source), tag).await;
        loop {
            let Ok(headers) = &answer else { return Ok(answer.map(drop)) };
            match headers.get("x-ms-copy-status").and_then(|status| status.to_str().ok()) {
                Some("success") => return Ok(Ok(())),
                Some("pending") if began_at.elapsed() < LONGEST_COPY => tokio::time::sleep(POLL).await,
                status => {
                    let reason = format!("Azure Storage left a copy {}", status.unwrap_or("unfinished"));
                    return Err(io::Error::other(Outage::new(reason, true)));
                }
            }
            answer = self.send(Method::HEAD, key, None, None).await;
        }
    }
}
