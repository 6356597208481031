//! Credentials and endpoint: from the `AZURE_*` variables, and only if nothing says who acts, the machine's managed identity.

use std::io;
use std::path::PathBuf;

use object_store::azure::{AzureConfigKey as Key, MicrosoftAzureBuilder};

use crate::error::refusal;
use crate::objects::client::{Variables, is_yes};

/// What Azure's own tools call the settings: in a connection string, and as a variable.
const OTHER_NAMES: [(Key, &str, &str); 4] = [
    (Key::AccountName, "AccountName", "AZURE_STORAGE_ACCOUNT"),
    (Key::AccessKey, "AccountKey", "AZURE_STORAGE_KEY"),
    (Key::SasKey, "SharedAccessSignature", "AZURE_STORAGE_SAS_TOKEN"),
    (Key::Endpoint, "BlobEndpoint", "AZURE_STORAGE_SERVICE_ENDPOINT"),
];

/// With these, other programs act as someone. The library would pass over them, and act as the machine.
const UNKNOWN_IDENTITIES: [&str; 3] =
    ["AZURE_STORAGE_CONNECTION_STRING", "AZURE_CLIENT_CERTIFICATE_PATH", "AZURE_USERNAME"];

/// The settings for one `account`.
pub fn of(account: &str, variables: &Variables) -> io::Result<MicrosoftAzureBuilder> {
    let connection = variables.get("AZURE_STORAGE_CONNECTION_STRING").unwrap_or_default();
    let in_connection =
        |name| connection.split(';').find_map(|it| it.trim().strip_prefix(name)?.strip_prefix('='));
    let others = OTHER_NAMES
        .into_iter()
        .filter_map(|(key, name, variable)| Some((key, in_connection(name).or(variables.get(variable))?)));
    let given = others.chain(variables.settings("AZURE_"));
    let builder = given.fold(MicrosoftAzureBuilder::new(), |it, (key, value)| it.with_config(key, value));
    let setting = |key| builder.get_config_value(&key);

    let is_of_one_account =
        [Key::AccessKey, Key::SasKey, Key::Endpoint].map(setting).iter().any(Option::is_some);
    if let Some(named) = setting(Key::AccountName).filter(|named| named != account && is_of_one_account) {
        return Err(refusal(format!(
            "this process's key or endpoint is that of the account `{named}`, and not of `{account}`"
        )));
    }
    if setting(Key::UseEmulator).is_some_and(|it| is_yes(&it)) || setting(Key::EncryptionKey).is_some() {
        return Err(refusal(
            "Phantom takes neither AZURE_STORAGE_USE_EMULATOR nor AZURE_STORAGE_ENCRYPTION_KEY; for an emulator, set \
             AZURE_STORAGE_ENDPOINT and AZURE_STORAGE_ACCOUNT_KEY",
        ));
    }
    if let Some(unused) = unused_identity(&builder, variables) {
        return Err(refusal(format!(
            "{unused}, and Phantom will not act as the machine instead; set AZURE_STORAGE_ACCOUNT_KEY, \
             AZURE_STORAGE_SAS_TOKEN or AZURE_USE_AZURE_CLI=true, or AZURE_CREDENTIAL_TYPE=managed_identity if the machine is meant"
        )));
    }
    let usual = || {
        format!("https://{account}.blob.{}", in_connection("EndpointSuffix").unwrap_or("core.windows.net"))
    };
    let endpoint = setting(Key::Endpoint).unwrap_or_else(usual);
    Ok(builder.with_account(account).with_endpoint(endpoint.trim_end_matches('/').to_owned()))
}

/// What says who is to act, if the library would pass over that and act as the machine.
fn unused_identity(builder: &MicrosoftAzureBuilder, variables: &Variables) -> Option<String> {
    let setting = |key| builder.get_config_value(&key);
    let is_set = |key| setting(key).is_some();
    let has_proof = is_set(Key::ClientSecret) || is_set(Key::FederatedTokenFile);
    let is_chosen = [Key::Token, Key::AccessKey, Key::SasKey].into_iter().any(is_set)
        || (has_proof && is_set(Key::ClientId) && is_set(Key::AuthorityId))
        || [Key::UseAzureCli, Key::SkipSignature].into_iter().filter_map(setting).any(|it| is_yes(&it))
        || setting(Key::CredentialType).is_some_and(|it| it != "auto");
    if is_chosen {
        return None;
    }
    if has_proof {
        return Some("a service principal needs both AZURE_CLIENT_ID and AZURE_TENANT_ID".to_owned());
    }
    if let Some(name) = UNKNOWN_IDENTITIES.iter().find(|name| variables.get(name).is_some()) {
        return Some(format!("{name} gives no credentials that Phantom can use"));
    }
    let usual_folder = || Some(PathBuf::from(variables.get("HOME")?).join(".azure"));
    let folder = variables.get("AZURE_CONFIG_DIR").map(PathBuf::from).or_else(usual_folder)?;
    folder
        .join("msal_token_cache.json")
        .exists()
        .then(|| "this user has signed in with `az login`".to_owned())
}

#[cfg(test)]
mod tests {
    use super::super::connect;
    use super::*;

    #[test]
    fn the_machine_does_not_act_in_place_of_someone_who_was_named() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("msal_token_cache.json"), "{}").unwrap();
        let cases: [&[_]; 5] = [
            &[("AZURE_CLIENT_ID", "id"), ("AZURE_CLIENT_SECRET", "hush")],
            &[("AZURE_TENANT_ID", "id"), ("AZURE_FEDERATED_TOKEN_FILE", "/token")],
            &[
                ("AZURE_CLIENT_ID", "id"),
                ("AZURE_TENANT_ID", "id"),
                ("AZURE_CLIENT_CERTIFICATE_PATH", "/pem"),
            ],
            &[("AZURE_STORAGE_CONNECTION_STRING", "AccountName=bank;Password=hush")],
            &[("AZURE_CONFIG_DIR", folder.path().to_str().unwrap())],
        ];
        for variables in cases {
            let error = of("bank", &Variables::of(variables)).unwrap_err().to_string();
            assert!(error.contains("will not act as the machine") && !error.contains("hush"), "{error}");
            let meant = [variables, &[("AZURE_CREDENTIAL_TYPE", "managed_identity")]].concat();
            assert!(of("bank", &Variables::of(&meant)).is_ok());
        }
    }

    #[test]
    fn a_key_and_an_endpoint_serve_only_their_own_account() {
        let connection = "AccountName=bank;AccountKey=aw==;BlobEndpoint=http://127.0.0.1:1/bank/;";
        let variables = Variables::of(&[("AZURE_STORAGE_CONNECTION_STRING", connection)]);
        let remote = connect("lake@bank.dfs.core.windows.net", &variables).unwrap();
        assert_eq!(remote.url, "http://127.0.0.1:1/bank/lake");
        assert!(connect("lake@other.dfs.core.windows.net", &variables).is_err());
    }

    #[test]
    fn no_url_chooses_the_host() {
        let variables = Variables::of(&[("AZURE_STORAGE_TOKEN", "hush")]);
        for name in [
            "lake",
            "lake@bank.example.org",
            "lake@example.org#.dfs.core.windows.net",
            "@.dfs.core.windows.net",
        ] {
            assert!(connect(name, &variables).is_err(), "{name}");
        }
    }
}
