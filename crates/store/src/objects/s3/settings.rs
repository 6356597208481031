//! Credentials, region and endpoint: from the `AWS_*` variables, then from a profile, then from the machine's role.

use std::io;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{ClientConfigKey, ClientOptions};

use super::profile::Profile;
use crate::objects::client::{self, CONNECT_TIMEOUT, Variables};
use crate::objects::silence;

/// The settings of a client: this process's, on top of these `options`.
pub fn builder(bucket: &str, options: ClientOptions) -> io::Result<AmazonS3Builder> {
    let variables = Variables::of_this_process();
    let builder = AmazonS3Builder::new().with_client_options(options);
    let builder =
        variables.settings("AWS_").fold(builder, |builder, (key, value)| builder.with_config(key, value));
    Ok(with_fixed_settings(Profile::chosen().complete(builder)?, bucket))
}

pub fn with_fixed_settings(builder: AmazonS3Builder, bucket: &str) -> AmazonS3Builder {
    client::choose_tls();
    builder
        .with_bucket_name(bucket)
        .with_retry(client::retries())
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
