//! Credentials, region and endpoint: from the `AWS_*` variables, then from a profile, then from the machine's role.

use std::io;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{BackoffConfig, ClientConfigKey, ClientOptions, RetryConfig};

use super::profile::Profile;
use super::silence;

/// For how long one request is repeated before its caller hears of the failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(4);

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// The settings of a client: this process's, on top of these `options`.
pub fn builder(bucket: &str, options: ClientOptions) -> io::Result<AmazonS3Builder> {
    let variables = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    });
    let builder = AmazonS3Builder::new().with_client_options(options);
    let builder = variables.fold(builder, |builder, (key, value)| builder.with_config(key, value));
    Ok(with_fixed_settings(Profile::chosen().complete(builder)?, bucket))
}

pub fn with_fixed_settings(builder: AmazonS3Builder, bucket: &str) -> AmazonS3Builder {
    // An error means that another part of the program has already chosen the same provider.
    #[allow(deprecated, reason = "ring is the provider that builds with nothing but a C compiler")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    // Patient enough to ride out throttling, and quick enough that a wrong endpoint is reported in seconds.
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..BackoffConfig::default() };
    builder
        .with_bucket_name(bucket)
        .with_retry(RetryConfig { backoff, max_retries: 8, retry_timeout: RETRY_TIMEOUT })
        // Objects are removed one by one, and not every server has the request that removes many.
        .with_disable_bulk_delete(true)
        // Plain HTTP is used only if the operator's own endpoint asks for it.
        .with_allow_http(true)
        .with_config(
            AmazonS3ConfigKey::Client(ClientConfigKey::ConnectTimeout),
            format!("{CONNECT_TIMEOUT:?}"),
        )
        .with_http_connector(silence::Connector)
}
