//! A profile in AWS's shared files, `~/.aws/credentials` and `~/.aws/config`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, io};

use async_trait::async_trait;
use ini::{Ini, ParseOption};
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential};
use parking_lot::Mutex;

use crate::error::refusal;

/// Other programs renew temporary keys in the files, so those are read again after so long.
const FRESH: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct Profile {
    /// Absent for the default one, which need not exist.
    name: Option<String>,
    config: Option<PathBuf>,
    credentials: Option<PathBuf>,
}

type Values = BTreeMap<String, String>;

impl Profile {
    /// The one that this process's environment chooses.
    pub fn chosen() -> Self {
        let file = |variable, name| {
            let usual = || Some(env::home_dir()?.join(".aws").join(name));
            env::var_os(variable).map(PathBuf::from).or_else(usual)
        };
        Self {
            name: env::var("AWS_PROFILE").ok().filter(|name| !name.is_empty()),
            config: file("AWS_CONFIG_FILE", "config"),
            credentials: file("AWS_SHARED_CREDENTIALS_FILE", "credentials"),
        }
    }

    /// Adds what the `builder` lacks. A profile that gives no keys is an error if it was named or gets them in another way, since the machine's role
    /// would otherwise act in its place.
    pub fn complete(self, mut builder: AmazonS3Builder) -> io::Result<AmazonS3Builder> {
        let values = self.read();
        for (name, key) in [("region", Key::Region), ("endpoint_url", Key::Endpoint)] {
            if let (None, Some(value)) = (builder.get_config_value(&key), values.get(name)) {
                builder = builder.with_config(key, value);
            }
        }
        let is_set = |key| builder.get_config_value(key).is_some();
        if [Key::AccessKeyId, Key::SecretAccessKey, Key::WebIdentityTokenFile].iter().any(is_set) {
            return Ok(builder);
        }
        match (keys_in(&values), &self.name) {
            (Some(keys), _) => {
                let latest = Mutex::new((Instant::now(), keys));
                Ok(builder.with_credentials(Arc::new(Keys { profile: self, latest })))
            }
            (None, None) if !values.keys().any(|name| is_way_to_keys(name)) => Ok(builder),
            (None, Some(name)) if values.is_empty() => Err(refusal(format!(
                "AWS_PROFILE names `{name}`, which AWS's files do not have or cannot be read"
            ))),
            (None, name) => Err(refusal(format!(
                "the profile `{}` has no keys that it acts with, and Phantom neither signs in nor assumes its role; \
                 set the variables that `aws configure export-credentials --format env` prints",
                name.as_deref().unwrap_or("default")
            ))),
        }
    }

    /// Its settings. Those in the file of credentials win.
    fn read(&self) -> Values {
        let name = self.name.as_deref().unwrap_or("default");
        let in_config = if name == "default" { name.to_owned() } else { format!("profile {name}") };
        let mut values = Values::new();
        for (path, section) in [(&self.config, in_config.as_str()), (&self.credentials, name)] {
            let options =
                ParseOption { enabled_quote: false, enabled_escape: false, ..ParseOption::default() };
            let file = path.as_ref().and_then(|path| Ini::load_from_file_opt(path, options).ok());
            let pairs = file.iter().filter_map(|file| file.section(Some(section))).flat_map(|it| it.iter());
            values.extend(pairs.map(|(key, value)| (key.to_ascii_lowercase(), value.to_owned())));
        }
        values
    }
}

/// Whether a profile's setting says who acts, where others such as `region` do not.
fn is_way_to_keys(setting: &str) -> bool {
    overrides_keys(setting)
        || setting == "credential_process"
        || setting.starts_with("aws_") && setting != "aws_account_id"
}

/// Whether AWS's own tools would go by this setting, and not act with a profile's plain keys.
fn overrides_keys(setting: &str) -> bool {
    ["role_arn", "sso_", "login_session", "web_identity_token_file"].iter().any(|it| setting.starts_with(it))
}

/// Those that it acts with. Keys beside a role only serve to assume that, and may allow far more.
fn keys_in(values: &Values) -> Option<Arc<AwsCredential>> {
    if values.keys().any(|name| overrides_keys(name)) {
        return None;
    }
    Some(Arc::new(AwsCredential {
        key_id: values.get("aws_access_key_id")?.clone(),
        secret_key: values.get("aws_secret_access_key")?.clone(),
        token: values.get("aws_session_token").cloned(),
    }))
}

#[derive(Debug)]
struct Keys {
    profile: Profile,
    /// With the time at which they were read.
    latest: Mutex<(Instant, Arc<AwsCredential>)>,
}

#[async_trait]
impl CredentialProvider for Keys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (read_at, keys) = &mut *self.latest.lock();
        if read_at.elapsed() >= FRESH {
            *read_at = Instant::now();
            // The file may be half written just now.
            *keys = keys_in(&self.profile.read()).unwrap_or_else(|| keys.clone());
        }
        Ok(keys.clone())
    }
}
