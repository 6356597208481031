//! A bucket of Google Cloud Storage, through its XML API. An object's tag is its generation.
//!
//! Credentials come from the `GOOGLE_*` variables, then from gcloud's application default credentials, and only if nothing else
//! says who acts, from the machine.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use http::Method;
use object_store::gcp::{GoogleCloudStorage, GoogleCloudStorageBuilder, GoogleConfigKey as Key};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};

use super::bucket::{Bucket, Client, Sent};
use super::client::{self, Variables};
use super::errors::explain_setup;
use super::request::{self, Sender, escaped};
use super::{Cloud, silence};
use crate::error::refusal;

const ENDPOINT: &str = "https://storage.googleapis.com";

/// The settings that say who acts.
const IDENTITIES: [Key; 4] =
    [Key::ServiceAccount, Key::ServiceAccountKey, Key::ApplicationCredentials, Key::BearerToken];

/// With these, other programs act as someone. The library would pass over them, and act as the machine.
const UNKNOWN_IDENTITIES: [&str; 8] = [
    "CLOUDSDK_AUTH_ACCESS_TOKEN",
    "CLOUDSDK_AUTH_ACCESS_TOKEN_FILE",
    "CLOUDSDK_AUTH_CREDENTIAL_FILE_OVERRIDE",
    "CLOUDSDK_AUTH_IMPERSONATE_SERVICE_ACCOUNT",
    "GOOGLE_CLOUD_KEYFILE_JSON",
    "GOOGLE_CREDENTIALS",
    "GOOGLE_IMPERSONATE_SERVICE_ACCOUNT",
    "GOOGLE_OAUTH_ACCESS_TOKEN",
];

pub struct Remote {
    name: String,
    endpoint: String,
    is_anonymous: bool,
    client: Arc<GoogleCloudStorage>,
    sender: Sender,
}

pub fn connect(name: &str, variables: &Variables) -> io::Result<Remote> {
    let options = client::options(variables, "GOOGLE_");
    let builder = settings(variables)?;
    let setting = |key| builder.get_config_value(&key).unwrap_or_default();
    let endpoint = setting(Key::BaseUrl);
    let is_anonymous = client::is_yes(&setting(Key::SkipSignature));
    let builder = builder
        .with_bucket_name(name)
        .with_client_options(options.clone())
        .with_retry(client::retries())
        .with_http_connector(silence::Connector);
    Ok(Remote {
        name: name.to_owned(),
        endpoint,
        is_anonymous,
        client: builder.build().map_err(explain_setup(Cloud::Google))?.into(),
        sender: Sender::connect(&options).map_err(explain_setup(Cloud::Google))?,
    })
}

/// Who acts, and at which endpoint.
fn settings(variables: &Variables) -> io::Result<GoogleCloudStorageBuilder> {
    let given = variables.settings("GOOGLE_");
    let mut builder =
        given.fold(GoogleCloudStorageBuilder::new(), |it, (key, value)| it.with_config(key, value));
    let emulator = variables.get("STORAGE_EMULATOR_HOST");
    let endpoint = match variables.get("GOOGLE_BASE_URL").or(emulator) {
        Some(host) if !host.contains("://") => format!("http://{host}"),
        url => url.map_or_else(|| endpoint_in_key(&builder), str::to_owned),
    };
    builder = builder.with_config(Key::BaseUrl, endpoint.trim_end_matches('/'));
    let is_anonymous = builder.get_config_value(&Key::SkipSignature).is_some_and(|it| client::is_yes(&it));
    if is_anonymous || IDENTITIES.iter().any(|key| builder.get_config_value(key).is_some()) {
        return Ok(builder);
    }
    // Google's own clients show an emulator no credentials either.
    if emulator.is_some() {
        return Ok(builder.with_skip_signature(true));
    }
    if let Some(name) = UNKNOWN_IDENTITIES.iter().find(|name| variables.get(name).is_some()) {
        return Err(refusal(format!(
            "{name} is set, which Phantom does not read, and it will not act as the machine instead; set \
             GOOGLE_APPLICATION_CREDENTIALS or GOOGLE_BEARER_TOKEN"
        )));
    }
    // The library looks only in gcloud's usual folder.
    let in_chosen_folder = variables
        .get("CLOUDSDK_CONFIG")
        .map(|it| PathBuf::from(it).join("application_default_credentials.json"));
    Ok(match in_chosen_folder.filter(|file| !matches!(file.try_exists(), Ok(false))) {
        Some(file) => builder.with_application_credentials(file.to_string_lossy()),
        None => builder,
    })
}

/// The library lets a service account's key name the endpoint, and does not tell what it found there.
fn endpoint_in_key(builder: &GoogleCloudStorageBuilder) -> String {
    let in_file = || std::fs::read_to_string(builder.get_config_value(&Key::ServiceAccount)?).ok();
    let key = builder.get_config_value(&Key::ServiceAccountKey).or_else(in_file).unwrap_or_default();
    let key: serde_json::Value = serde_json::from_str(&key).unwrap_or_default();
    key["gcs_base_url"].as_str().unwrap_or(ENDPOINT).to_owned()
}

impl Remote {
    /// Sends a request that has this `header`, and takes effect only on an object with this `tag`.
    async fn send(
        &self,
        method: Method,
        key: &Path,
        header: Option<(&str, &str)>,
        tag: Option<&str>,
    ) -> object_store::Result<()> {
        let login = match self.is_anonymous {
            true => None,
            false => Some(format!("Bearer {}", self.client.credentials().get_credential().await?.bearer)),
        };
        let login = login.as_deref().map(|login| ("authorization", login));
        let condition = tag.map(|tag| ("x-goog-if-generation-match", tag));
        let headers = Vec::from_iter([header, condition, login].into_iter().flatten());
        let url = format!("{}/{}/{}", self.endpoint, self.name, escaped(key));
        self.sender.send(key, request::empty(method, &url, &headers)?).await.map(drop)
    }
}

#[async_trait]
impl Bucket for Remote {
    fn cloud(&self) -> Cloud {
        Cloud::Google
    }

    fn client(&self) -> Arc<dyn Client> {
        self.client.clone()
    }

    async fn first_paths(&self, start: &str, count: usize) -> object_store::Result<Vec<Path>> {
        client::first_paths(&*self.client, start, count).await
    }

    async fn head(&self, key: &Path) -> object_store::Result<ObjectMeta> {
        let object = self.client.head(key).await?;
        Ok(ObjectMeta { e_tag: object.version, version: None, ..object })
    }

    async fn delete(&self, key: &Path, tag: Option<&str>) -> Sent {
        Ok(self.send(Method::DELETE, key, None, tag).await)
    }

    async fn copy(&self, source: &Path, key: &Path, tag: Option<&str>) -> Sent {
        let source = format!("{}/{}", self.name, escaped(source));
        Ok(self.send(Method::PUT, key, Some(("x-goog-copy-source", &source)), tag).await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_machine_does_not_act_in_place_of_someone_who_was_named() {
        for name in UNKNOWN_IDENTITIES {
            let error = settings(&Variables::of(&[(name, "secret")])).unwrap_err().to_string();
            assert!(error.contains(name) && !error.contains("secret"), "{error}");
            assert!(settings(&Variables::of(&[(name, "secret"), ("GOOGLE_BEARER_TOKEN", "t")])).is_ok());
        }
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("application_default_credentials.json");
        let path = file.to_str().unwrap();
        assert!(connect("lake", &Variables::of(&[("GOOGLE_APPLICATION_CREDENTIALS", path)])).is_err());
        std::fs::write(&file, r#"{"type": "external_account"}"#).unwrap();
        assert!(
            connect("lake", &Variables::of(&[("CLOUDSDK_CONFIG", folder.path().to_str().unwrap())])).is_err()
        );
    }

    #[test]
    fn an_emulator_is_shown_no_credentials_that_were_not_given() {
        let remote = connect("lake", &Variables::of(&[("STORAGE_EMULATOR_HOST", "127.0.0.1:1")])).unwrap();
        assert_eq!((remote.is_anonymous, &*remote.endpoint), (true, "http://127.0.0.1:1"));
    }
}
