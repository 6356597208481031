//! Asks an Iceberg REST catalogue where a table's committed metadata is.
//!
//! The client does this, with its user's own credentials, and the cluster is given only the answer. So the cluster holds no
//! credentials for a catalogue, and judges that path as it does any other. A catalogue is set up with PyIceberg's variables.

use std::collections::BTreeMap;

use bytes::Bytes;
use http::{Method, Request, StatusCode};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use phantom_store::Error;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use url::{Url, form_urlencoded};

use crate::names::SCHEME;
use crate::storage::{LARGEST_WHOLE, path_of};
use crate::{Reason, split_version};

/// What is escaped in a name.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// The path of the metadata of the table that is `named` as `iceberg://CATALOGUE/NAMESPACE.TABLE`, with its `@SNAPSHOT` if it has
/// one. There is none for a name of any other kind.
pub fn find_in_catalogue(named: &str) -> Result<Option<String>, Error> {
    let Some(rest) = named.strip_prefix(SCHEME) else { return Ok(None) };
    let variables =
        std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    find(rest, variables).map(Some).map_err(|reason| Error::at(named, reason.to_string()))
}

fn find(named: &str, variables: impl Iterator<Item = (String, String)>) -> Result<String, Reason> {
    let (named, version) =
        split_version(named).map_or((named, String::new()), |(it, at)| (it, format!("@{at}")));
    let (catalogue, table) = named.split_once('/').unwrap_or_default();
    let mut namespace = Vec::from_iter(table.split('.'));
    if catalogue.is_empty() || namespace.len() < 2 || namespace.contains(&"") {
        return Err(format!("a table in a catalogue is named {SCHEME}CATALOGUE/NAMESPACE.TABLE").into());
    }
    let table = namespace.pop().unwrap_or_default();
    let location = Catalogue::connect(catalogue, variables)?.metadata_of(&namespace, table)?;
    if !crate::names::is_metadata(&location) {
        return Err(
            format!("the catalogue names {location:.200}, which is no file of Iceberg's metadata").into()
        );
    }
    Ok(path_of(&location)? + &version)
}

struct Catalogue {
    /// What the names of its variables start with.
    variable: String,
    /// By PyIceberg's names, such as `oauth2-server-uri`.
    settings: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct Config {
    #[serde(default)]
    defaults: BTreeMap<String, String>,
    #[serde(default)]
    overrides: BTreeMap<String, String>,
}

impl Catalogue {
    /// Signs in, and learns the server's own settings.
    fn connect(name: &str, variables: impl Iterator<Item = (String, String)>) -> Result<Self, Reason> {
        let variable = format!("PYICEBERG_CATALOG__{}__", name.to_uppercase().replace('-', "_"));
        let setting = |(name, value): (String, String)| {
            let name = name.to_uppercase().strip_prefix(&variable)?.to_lowercase();
            (!value.is_empty()).then(|| (name.replace("__", ".").replace('_', "-"), value))
        };
        let settings = variables.filter_map(setting).collect();
        let mut catalogue = Self { variable, settings };
        if catalogue.get("type").is_some_and(|kind| kind != "rest")
            || catalogue.get("rest.sigv4-enabled").is_some()
        {
            return Err("Phantom asks only REST catalogues, and signs no request as AWS does; give the path of the table's \
                        metadata, or in Python the table that PyIceberg has loaded"
                .into());
        }
        catalogue.sign_in()?;
        let query = form(catalogue.get("warehouse").map(|warehouse| ("warehouse", warehouse)));
        let url = format!("{}/config?{query}", catalogue.root()?);
        let Config { defaults, overrides } = catalogue.ask(url.trim_end_matches('?'), None)?;
        catalogue.settings = defaults.into_iter().chain(catalogue.settings).chain(overrides).collect();
        Ok(catalogue)
    }

    fn get(&self, name: &str) -> Option<&str> {
        self.settings.get(name).map(String::as_str)
    }

    /// The URL at which the paths of its API begin.
    fn root(&self) -> Result<String, Reason> {
        let is_web = |uri: &&str| Url::parse(uri).is_ok_and(|url| ["http", "https"].contains(&url.scheme()));
        let advice = || format!("set {}URI to the URL of that REST catalogue", self.variable);
        Ok(format!("{}/v1", self.get("uri").filter(is_web).ok_or_else(advice)?.trim_end_matches('/')))
    }

    /// Exchanges a `credential`, which is `CLIENT:SECRET` or a secret alone, for a token.
    fn sign_in(&mut self) -> Result<(), Reason> {
        #[derive(Deserialize)]
        struct Granted {
            access_token: String,
        }

        let Some(credential) = self.get("credential").filter(|_| self.get("token").is_none()) else {
            return Ok(());
        };
        let (client, secret) =
            credential.split_once(':').map_or((None, credential), |(id, it)| (Some(id), it));
        let fields = [
            ("grant_type", Some("client_credentials")),
            ("client_id", client),
            ("client_secret", Some(secret)),
            ("scope", self.get("scope").or(Some("catalog"))),
            ("audience", self.get("audience")),
            ("resource", self.get("resource")),
        ];
        let body = form(fields.into_iter().filter_map(|(name, value)| Some((name, value?))));
        let own_server = format!("{}/oauth/tokens", self.root()?);
        let Granted { access_token } =
            self.ask(self.get("oauth2-server-uri").unwrap_or(&own_server), Some(body))?;
        self.settings.insert("token".to_owned(), access_token);
        Ok(())
    }

    fn metadata_of(&self, namespace: &[&str], table: &str) -> Result<String, Reason> {
        #[derive(Deserialize)]
        #[serde(rename_all = "kebab-case")]
        struct Loaded {
            metadata_location: Option<String>,
        }

        let separator =
            percent_decode_str(self.get("namespace-separator").unwrap_or("%1F")).decode_utf8_lossy();
        let namespace = utf8_percent_encode(&namespace.join(&separator), ESCAPED).to_string();
        let table = utf8_percent_encode(table, ESCAPED);
        let prefix = self.get("prefix").map(|it| it.trim_matches('/')).filter(|it| !it.is_empty());
        let prefix = prefix.map_or_else(String::new, |prefix| format!("/{prefix}"));
        let url = format!("{}{prefix}/namespaces/{namespace}/tables/{table}?snapshots=refs", self.root()?);
        let loaded: Loaded = self.ask(&url, None)?;
        Ok(loaded.metadata_location.ok_or("the catalogue names no file of metadata for it")?)
    }

    /// Gets a `url`, or posts a `form` to it.
    fn ask<T: DeserializeOwned>(&self, url: &str, form: Option<String>) -> Result<T, Reason> {
        let mut request = Request::builder().uri(url);
        if form.is_some() {
            request =
                request.method(Method::POST).header("content-type", "application/x-www-form-urlencoded");
        }
        for (name, value) in &self.settings {
            match name.strip_prefix("header.") {
                Some(header) => request = request.header(header, value),
                None if name == "token" => {
                    request = request.header("authorization", format!("Bearer {value}"))
                }
                None => {}
            }
        }
        let is_signing_in = form.is_some();
        let variable = &self.variable;
        let request = request.body(form.map_or_else(Bytes::new, Into::into));
        let request =
            request.map_err(|error| format!("a variable {variable}… does not fit in a request: {error}"))?;
        let answer = phantom_store::objects::ask(&request, LARGEST_WHOLE as usize)
            .map_err(|error| format!("the catalogue at {variable}URI cannot be asked: {error}"))?;
        let status = answer.status();
        if status.is_success() {
            let strange = format!("what answers at {variable}URI is no Iceberg REST catalogue");
            return Ok(serde_json::from_slice(answer.body()).map_err(|_| strange)?);
        }
        // The words of such a refusal may repeat the secret.
        if is_signing_in || status == StatusCode::UNAUTHORIZED {
            let advice = format!("check {variable}TOKEN or {variable}CREDENTIAL");
            return Err(format!("the catalogue refused the credentials ({status}); {advice}").into());
        }
        let failure: serde_json::Value = serde_json::from_slice(answer.body()).unwrap_or_default();
        let advice = format!("check the table's name, {variable}URI and {variable}WAREHOUSE");
        let words = failure["error"]["message"].as_str().unwrap_or(&advice);
        Err(format!("the catalogue answered {status}: {words:.500}").into())
    }
}

fn form<'a>(fields: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
    form_urlencoded::Serializer::new(String::new()).extend_pairs(fields).finish()
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;

    use super::*;

    /// What becomes of a `name` at a server on loopback that gives these `answers` in turn, and the requests that it got.
    fn asking(
        name: &str,
        settings: &[(&str, &str)],
        answers: &[(u16, &str)],
    ) -> (Result<String, String>, Vec<String>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let uri = format!("http://{}/api/", listener.local_addr().unwrap());
        let variable =
            |&(name, value): &(&str, &str)| (format!("PYICEBERG_CATALOG__MY_LAKE__{name}"), value.to_owned());
        let variables = Vec::from_iter([("URI", &*uri)].iter().chain(settings).map(variable));
        let answers = Vec::from_iter(answers.iter().map(|(status, body)| {
            format!(
                "HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            )
        }));
        let (got, requests) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            for answer in answers {
                let mut stream = BufReader::new(listener.accept().unwrap().0);
                let mut request = String::new();
                while stream.read_line(&mut request).unwrap() > "\r\n".len() {}
                let len =
                    request.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
                stream.by_ref().take(len.unwrap_or(0)).read_to_string(&mut request).unwrap();
                got.send(request).unwrap();
                stream.get_mut().write_all(answer.as_bytes()).unwrap();
            }
        });
        (
            find(name, variables.into_iter()).map_err(|reason| reason.to_string()),
            requests.try_iter().collect(),
        )
    }

    #[test]
    fn a_table_is_found_with_a_token_that_was_granted_and_under_the_prefix_that_the_server_gives() {
        let answers = [
            (200, r#"{"access_token": "granted"}"#),
            (200, r#"{"defaults": {}, "overrides": {"prefix": "w1"}}"#),
            (503, ""),
            (200, r#"{"metadata-location": "s3a://lake/t/metadata/1-a.metadata.json", "metadata": {}}"#),
        ];
        let settings = [("CREDENTIAL", "ann:a&b"), ("WAREHOUSE", "s3://lake")];
        let (found, requests) = asking("my-lake/bank.eu.pay/ments@7", &settings, &answers);
        assert_eq!(found.unwrap(), "s3://lake/t/metadata/1-a.metadata.json@7");
        assert!(requests[0].ends_with("client_id=ann&client_secret=a%26b&scope=catalog"), "{requests:?}");
        assert!(requests[1].starts_with("GET /api/v1/config?warehouse=s3%3A%2F%2Flake "), "{requests:?}");
        assert!(
            requests[3].starts_with("GET /api/v1/w1/namespaces/bank%1Feu/tables/pay%2Fments?"),
            "{requests:?}"
        );
        assert!(requests[3].contains("Bearer granted"), "{requests:?}");
    }

    #[test]
    fn each_failure_names_its_cause_and_no_secret() {
        let config = (200, "{}");
        let cases: [(_, &[_], _); 8] = [
            ("my-lake/payments", &[], "CATALOGUE/NAMESPACE.TABLE"),
            ("other/bank.payments", &[], "set PYICEBERG_CATALOG__OTHER__URI"),
            ("my-lake/bank.payments", &[(401, r#"{"error": {"message": "hush"}}"#)], "MY_LAKE__TOKEN"),
            ("my-lake/bank.payments", &[(200, "<html>")], "no Iceberg REST catalogue"),
            ("my-lake/bank.payments", &[config, (404, r#"{"error": {"message": "No table"}}"#)], "No table"),
            ("my-lake/bank.payments", &[config, (200, "{}")], "names no file"),
            ("my-lake/bank.payments", &[config, (200, r#"{"metadata-location": "/etc"}"#)], "no file of"),
            (
                "my-lake/bank.payments",
                &[config, (200, r#"{"metadata-location": "hdfs://a/1.metadata.json"}"#)],
                "hdfs",
            ),
        ];
        for (name, answers, cause) in cases {
            let error = asking(name, &[("TOKEN", "hush")], answers).0.unwrap_err();
            assert!(error.contains(cause) && !error.contains("hush"), "{error}");
        }
    }
}
