//! What made a snapshot, and when. A repeated load and a batch that awaits a load are judged by it.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_api::Source;
use phantom_tables::{ColumnPlaces, Contents, Proof};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::context::Context;
use crate::fingerprint::Fingerprint;

/// A request's source is kept for listings, whole if it has at most so many bytes.
const MOST_SHOWN_BYTES: usize = 64 << 10;
/// Of a longer one, so many entries of each list are kept, and so many characters of each text.
const SHOWN_ENTRIES: usize = 50;
const SHOWN_CHARACTERS: usize = 200;

/// What a load was asked for.
#[derive(Clone)]
pub struct Asked {
    /// Of every field of the source but its paths. The files that those lead to have a fingerprint of their own.
    pub flags: Fingerprint,
    /// As [`Graph::source`](phantom_api::Graph::source).
    pub source: Value,
    /// That of its files, once they are planned. It shows a change that has left their sizes and times as they were.
    pub proof: Option<Proof>,
    /// Where its columns are read, once its files are planned, if it is the operator's.
    pub places: ColumnPlaces,
}

impl Asked {
    pub fn new(source: &Source) -> Self {
        let mut source = json!(source);
        // A later build may know more flags, and must find the same fingerprint if none of them is given.
        for fields in source.as_object_mut().into_iter().flatten().filter_map(|(_, it)| it.as_object_mut()) {
            fields.retain(|_, value| !value.is_null());
        }
        let mut flags = source.clone();
        if let Some(files) = flags.get_mut("files").and_then(Value::as_object_mut) {
            files.retain(|field, _| field != "edges" && field != "vertices");
        }
        Self {
            flags: Fingerprint::of(&flags),
            source: shown(source),
            proof: None,
            places: ColumnPlaces::default(),
        }
    }

    /// Adds which version of each table was read, if any has a log.
    pub fn note_versions(&mut self, versions: &BTreeMap<String, i64>) {
        let versions = BTreeMap::from_iter(
            versions.iter().filter(|(path, _)| !path.ends_with(phantom_tables::SCHEMA_SUFFIX)),
        );
        if !versions.is_empty() {
            self.source["versions"] = shown(json!(versions));
        }
    }
}

/// Whether two inputs that have one fingerprint also have the same bytes. A generated graph needs no proof, and whatever an earlier
/// release left without one was read by other readers.
pub fn are_proved_alike(one: Option<Proof>, other: Option<Proof>) -> bool {
    one.zip(other).is_none_or(|(one, other)| one.matches(&other))
}

fn shown(value: Value) -> Value {
    if value.to_string().len() > MOST_SHOWN_BYTES { abridge(&value) } else { value }
}

/// Whatever is cut ends in `…`.
fn abridge(value: &Value) -> Value {
    let cut = |text: &str| match text.char_indices().nth(SHOWN_CHARACTERS) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    };
    let rest = |entries: usize| {
        (entries > SHOWN_ENTRIES).then(|| json!(format!("{} more…", entries - SHOWN_ENTRIES)))
    };
    match value {
        Value::String(text) => cut(text).into(),
        Value::Array(items) => {
            items.iter().take(SHOWN_ENTRIES).map(abridge).chain(rest(items.len())).collect()
        }
        Value::Object(fields) => {
            let kept = fields.iter().take(SHOWN_ENTRIES).map(|(name, field)| (cut(name), abridge(field)));
            kept.chain(rest(fields.len()).map(|rest| ("…".to_owned(), rest))).collect()
        }
        other => other.clone(),
    }
}

/// What the catalogue keeps of it. Snapshots of earlier releases lack some of it.
#[derive(Default, Serialize, Deserialize)]
pub struct Origin {
    /// As [`Asked::flags`].
    pub flags: Option<Fingerprint>,
    /// As [`Asked::proof`].
    #[serde(default)]
    pub proof: Option<Proof>,
    /// As [`Asked::places`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub places: Option<ColumnPlaces>,
    /// The latest load that succeeded, for the loader and for each user who has repeated it.
    successes: Vec<Success>,
}

#[derive(Serialize, Deserialize)]
struct Success {
    user: Option<String>,
    at: u64,
    uptime: u64,
}

impl Origin {
    /// That of a load of this `source`, whose nodes may have found its `contents`.
    pub fn new(asked: &Asked, source: &phantom_ingest::Source, contents: Option<Contents>) -> Self {
        let proof = match source {
            phantom_ingest::Source::Files(plan) if contents.is_some() => Some(plan.proof(contents)),
            _ => asked.proof,
        };
        Self {
            flags: Some(asked.flags.clone()),
            proof,
            places: Some(asked.places.clone()),
            successes: Vec::new(),
        }
    }

    /// Notes that this user's load has succeeded just now.
    pub fn note_success(&mut self, user: Option<&str>, cx: &Context) {
        self.successes.retain(|success| success.user.as_deref() != user);
        self.successes.push(Success {
            user: user.map(str::to_owned),
            at: cx.timestamp(),
            uptime: cx.uptime(),
        });
    }

    /// Whether a load of this user's has made it, or repeated it.
    pub fn was_loaded_by(&self, user: Option<&str>) -> bool {
        self.successes.iter().any(|success| success.user.as_deref() == user)
    }

    /// How long ago a load by any of these `users` last succeeded. Uptime stands still while the cluster is down, and a new
    /// leader's clock may be behind, so it is the longer of what the two say.
    pub fn age(&self, users: [Option<&str>; 2], cx: &Context) -> Option<Duration> {
        let successes = self.successes.iter().filter(|success| users.contains(&success.user.as_deref()));
        let age =
            |it: &Success| cx.timestamp().saturating_sub(it.at).max(cx.uptime().saturating_sub(it.uptime));
        successes.map(age).min().map(Duration::from_millis)
    }
}

#[cfg(test)]
mod tests {
    use phantom_api::Files;

    use super::*;

    #[test]
    fn a_long_source_is_shown_in_part_and_known_by_all_of_its_flags() {
        let asked = |last: &str| {
            let edge_where = Some(format!("{}{last}", "é".repeat(100_000)));
            Asked::new(&Source::Files(Files {
                edges: vec!["/a".repeat(200); 4000],
                edge_where,
                ..Files::default()
            }))
        };
        let source = asked("a").source;
        assert!(source.to_string().len() < MOST_SHOWN_BYTES);
        assert_eq!(source["files"]["edges"][SHOWN_ENTRIES], "3950 more…");
        assert_ne!(asked("a").flags, asked("b").flags);
    }
}
