//! What the clients of all clouds have in common.

use std::collections::BTreeMap;
use std::env;
use std::str::FromStr;
use std::time::Duration;

use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{BackoffConfig, ClientOptions, RetryConfig};

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// S3 answers a copy only when it is whole. This is time for the largest at 6 MB/s. A dead connection is found sooner, by TCP.
pub const LONGEST_COPY: Duration = Duration::from_secs(900);

/// A process's environment.
pub struct Variables(pub BTreeMap<String, String>);

impl Variables {
    pub fn of_this_process() -> Self {
        let text = |text: std::ffi::OsString| text.to_string_lossy().into_owned();
        Self(env::vars_os().map(|(name, value)| (text(name), text(value))).collect())
    }

    #[cfg(test)]
    pub fn of(pairs: &[(&str, &str)]) -> Self {
        Self(pairs.iter().map(|&(name, value)| (name.to_owned(), value.to_owned())).collect())
    }

    /// The value of a variable, unless it is empty.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str).filter(|value| !value.is_empty())
    }

    /// Those that start with `prefix`, and that the library knows as a `Key` of its settings.
    pub fn settings<Key: FromStr>(&self, prefix: &str) -> impl Iterator<Item = (Key, &str)> {
        let own = self.0.iter().filter(move |(name, _)| name.starts_with(prefix));
        own.filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value.as_str())))
    }
}

/// Whether the library takes a setting for true.
pub fn is_yes(word: &str) -> bool {
    ["1", "true", "on", "yes", "y"].contains(&&*word.to_ascii_lowercase())
}

/// Patient enough to ride out throttling, and quick enough that a wrong endpoint is reported in seconds.
pub fn retries() -> RetryConfig {
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..BackoffConfig::default() };
    RetryConfig { backoff, max_retries: 8, retry_timeout: Duration::from_secs(4) }
}

/// Must be called before a client is built.
pub fn choose_tls() {
    // An error means that another part of the program has already chosen the same provider.
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
}

/// The options of a connection, with those of the `variables` that start with `prefix`.
pub fn options(variables: &Variables, prefix: &str) -> ClientOptions {
    choose_tls();
    let own = variables.0.iter().filter_map(|(name, value)| {
        Some((name.strip_prefix(prefix)?.to_ascii_lowercase().parse().ok()?, value))
    });
    let options = own.fold(ClientOptions::new(), |options, (key, value)| options.with_config(key, value));
    // Plain HTTP is used only if the operator's own endpoint asks for it.
    options.with_allow_http(true).with_connect_timeout(CONNECT_TIMEOUT)
}

/// The first `count` objects and folders whose keys begin with `start`, and have no further slash.
pub async fn first_paths(
    store: &dyn PaginatedListStore,
    start: &str,
    count: usize,
) -> object_store::Result<Vec<Path>> {
    let mut paths = Vec::new();
    let mut page_token = None;
    loop {
        let options = PaginatedListOptions {
            delimiter: Some("/".into()),
            // A page that has as many as it is asked for need not say how to go on.
            max_keys: Some(count - paths.len()).filter(|&wanted| wanted <= super::PAGE),
            page_token,
            ..PaginatedListOptions::default()
        };
        let page = store.list_paginated(Some(start).filter(|it| !it.is_empty()), options).await?;
        paths.extend(page.result.objects.into_iter().map(|object| object.location));
        paths.extend(page.result.common_prefixes);
        page_token = page.page_token;
        if page_token.is_none() || paths.len() >= count {
            paths.truncate(count);
            return Ok(paths);
        }
    }
}
