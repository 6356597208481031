//! A job as it was submitted, in the form in which the leader keeps it.
//!
//! A tree of JSON values takes up to sixteen times the memory of its text, and the leader keeps every job until
//! it is removed. So a job is kept as text, beside the few fields that scheduling and listing need. Writing it
//! to the catalogue is then a copy of bytes.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use phantom_algorithms::Registry;
use phantom_api::FIRST_VALUE;
use phantom_format::jobs::{Id, Job, parse_job};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use serde_json::value::RawValue;

/// No algorithm has a longer name. A longer one is cut, because every listing of jobs repeats it.
const LONGEST_ALGORITHM: usize = 64;

/// Parsing a job takes up to fifty times its text, and a tiny request can ask for that. So no budget for requests' bodies
/// bounds it, and jobs above this size are parsed again one at a time.
const LARGE_JOB_BYTES: usize = 64 << 10;

/// One line of a batch, which may not be a valid job. It is stored as that line, and is cheap to clone.
#[derive(Clone, Debug)]
pub struct JobLine {
    pub name: String,
    pub user: Option<String>,
    pub algorithm: String,
    /// The column by which its leading rows are picked, unless that is its first.
    pub first_value: Option<Arc<str>>,
    /// How many sources it lists.
    sources: u64,
    /// How many sources it asks to have sampled, and the most that its snapshot can give. They are kept with its answer.
    samples: u64,
    most_samples: u64,
    /// A hash of all but its name and user, which is equal for jobs that ask the same.
    pub question: u64,
    json: Arc<RawValue>,
    /// Once someone has asked.
    columns: Arc<OnceLock<Option<Arc<[String]>>>>,
    /// What [`names_of`](crate::rights::names_of) has found in it.
    pub names: Arc<OnceLock<Result<Box<[u64]>, String>>>,
}

impl JobLine {
    /// Fails for a line with a key that the JSON parser reserves.
    pub fn new(line: &Value) -> serde_json::Result<Self> {
        let text = |field: &str| line[field].as_str();
        let json = serde_json::value::to_raw_value(line)?;
        let mut question = DefaultHasher::new();
        for (field, value) in line.as_object().into_iter().flatten() {
            if !matches!(field.as_str(), "name" | "user" | FIRST_VALUE) && !value.is_null() {
                (field, value).hash(&mut question);
            }
        }
        Ok(Self {
            name: text("name").unwrap_or_default().to_owned(),
            user: text("user").map(str::to_owned),
            algorithm: text("algorithm").unwrap_or_default().chars().take(LONGEST_ALGORITHM).collect(),
            first_value: text(FIRST_VALUE).map(Arc::from),
            sources: line["sources"].as_array().map_or(0, Vec::len) as u64,
            samples: line["samples"].as_u64().unwrap_or(0),
            most_samples: 0,
            question: question.finish(),
            json: json.into(),
            columns: Arc::default(),
            names: Arc::default(),
        })
    }

    /// Notes how many vertices its snapshot has. Until then, its samples do not count among its [bytes](Self::bytes).
    pub fn limit_samples(&mut self, vertices: u64) {
        self.most_samples = vertices;
    }

    /// What the job counts against its user's quota of `job_bytes`.
    pub fn bytes(&self) -> u64 {
        let ids = self.sources + self.samples.min(self.most_samples);
        self.json().len() as u64 + ids * size_of::<Id>() as u64
    }

    /// The line as compact JSON, with its fields in order of name.
    pub fn json(&self) -> &str {
        self.json.get()
    }

    /// The same, for a client.
    pub fn spec(&self) -> Arc<RawValue> {
        self.json.clone()
    }

    /// Whether it is too long to be parsed by many requests at once.
    pub fn is_large(&self) -> bool {
        self.json().len() > LARGE_JOB_BYTES
    }

    /// The names of its result's columns beside `id`, unless the job is wrong. The first call parses it, and blocks.
    pub fn columns(&self, algorithms: Registry) -> Option<Arc<[String]>> {
        static PARSING_A_LARGE_JOB: Mutex<()> = Mutex::new(());
        let columns = self.columns.get_or_init(|| {
            let _turn = self.is_large().then(|| PARSING_A_LARGE_JOB.lock());
            let job = self.parse().ok()?;
            algorithms.columns(&job).ok().map(Arc::from)
        });
        columns.clone()
    }

    /// The same line, with columns that are known.
    pub fn with_columns(&self, columns: Arc<[String]>) -> Self {
        Self { columns: Arc::new(Some(columns).into()), ..self.clone() }
    }

    /// Whether it is the line `submitted` again. An earlier release noted no first value.
    pub fn is_repeated_by(&self, submitted: &Self) -> bool {
        let without_first = || {
            let mut line: Value = serde_json::from_str(submitted.json()).ok()?;
            line.as_object_mut()?.remove(FIRST_VALUE)?;
            Self::new(&line).ok()
        };
        self == submitted || (submitted.first_value.is_some() && without_first().as_ref() == Some(self))
    }

    /// Reads the line as a job. This takes time in proportion to its length, but does not parse its filter.
    pub fn parse(&self) -> Result<Job, String> {
        parse_job(&serde_json::from_str(self.json()).map_err(|error| error.to_string())?)
    }
}

impl PartialEq for JobLine {
    fn eq(&self, other: &Self) -> bool {
        self.json() == other.json()
    }
}

impl Serialize for JobLine {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.json.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for JobLine {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(&Value::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
