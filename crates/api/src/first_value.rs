//! A job's `values` are kept in order of name, so the one that was written first is noted while the job is still text.

use std::fmt;

use serde::de::{Error, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

/// The field of a job that names the value which was written first, if that is not the first by name.
pub const FIRST_VALUE: &str = "first_value";

/// Reads one line of a batch, and gives it a [`FIRST_VALUE`] if it needs one.
pub fn read_job(text: &str) -> serde_json::Result<Value> {
    #[derive(Deserialize)]
    struct Written {
        values: FirstKey,
    }
    let mut job: Value = serde_json::from_str(text)?;
    let least = job["values"].as_object().and_then(|values| values.keys().min());
    if least.is_some() && job["algorithm"] != "rows" && job[FIRST_VALUE].is_null() {
        let Written { values: FirstKey(first) } = serde_json::from_str(text)?;
        if first.as_ref() != least {
            job[FIRST_VALUE] = first.into();
        }
    }
    Ok(job)
}

pub(crate) fn read_jobs<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Value>, D::Error> {
    struct Line(Value);
    impl<'de> Deserialize<'de> for Line {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            read_job(Box::<RawValue>::deserialize(deserializer)?.get()).map(Self).map_err(D::Error::custom)
        }
    }
    Ok(Vec::<Line>::deserialize(deserializer)?.into_iter().map(|Line(job)| job).collect())
}

struct FirstKey(Option<String>);

impl<'de> Deserialize<'de> for FirstKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(None))
    }
}

impl<'de> Visitor<'de> for FirstKey {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some((key, IgnoredAny)) = entries.next_entry()? {
            self.0.get_or_insert(key);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use crate::Submission;

    #[test]
    fn a_submission_notes_each_first_value_and_keeps_it_when_it_is_sent_on() {
        let text = r#"{"key": "k", "graph": "g", "jobs": [{"values": {"b": 1, "a": 2}}, {"values": {"a": 1, "b": 2}}, 7]}"#;
        let read: Submission = serde_json::from_str(text).unwrap();
        let firsts = Vec::from_iter(read.jobs.iter().map(|job| job[super::FIRST_VALUE].as_str()));
        assert_eq!(firsts, [Some("b"), None, None]);
        assert_eq!(serde_json::from_str::<Submission>(&serde_json::to_string(&read).unwrap()).unwrap(), read);
    }
}
