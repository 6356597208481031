//! Batch files: JSON Lines, with one job on each line.
//!
//! A file is refused whole if its jobs cannot be told apart: it has broken JSON, a repeated field, or a name that is
//! missing, unsafe or repeated. Anything else that is wrong with a line fails only that job.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;

use crate::jobs::{Isolated, Job, MissingSources, uses};

/// One job of a batch file.
#[derive(Clone, Debug, PartialEq)]
pub struct Line {
    /// Counted from 1, blank lines included.
    pub number: usize,
    /// The job's name, which is known even if the job is bad.
    pub name: String,
    /// The job, or what is wrong with it.
    pub job: Result<Job, String>,
}

/// Why a whole batch was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{file}, line {line}: {reason}")]
pub struct BatchError {
    /// The batch file, as its user named it.
    pub file: String,
    /// Counted from 1.
    pub line: usize,
    /// What is wrong there.
    pub reason: String,
}

/// Reads the `text` of a batch; `file` is only for messages. Blank lines are skipped.
pub fn parse_batch(file: &str, text: &str) -> Result<Vec<Line>, BatchError> {
    let mut first_use = BTreeMap::new();
    let mut lines = Vec::new();
    for (number, text) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        if text.trim().is_empty() {
            continue;
        }
        let refuse = |reason| BatchError { file: file.to_owned(), line: number, reason };
        let line = parse_line(number, text).map_err(refuse)?;
        if let Some(first) = first_use.insert(line.name.clone(), number) {
            return Err(refuse(format!("the name {:?} is already used on line {first}", line.name)));
        }
        lines.push(line);
    }
    Ok(lines)
}

/// The text of a batch file that holds `jobs`.
pub fn format_batch(jobs: &[Job]) -> String {
    jobs.iter().map(|job| serde_json::to_string(job).expect("a job is JSON") + "\n").collect()
}

/// Hidden folders in which other programs keep a table's log, or the files of a write that is under way.
pub const WORK_FOLDERS: [&str; 5] = ["_delta_log", ".hoodie", "_spark_metadata", "_versions", "_temporary"];

/// Checks that `name` is safe as the name of one folder.
pub fn check_name(name: &str) -> Result<(), String> {
    const LONGEST: usize = 200;
    if name.is_empty() || name.len() > LONGEST {
        Err(format!("a name must have 1 to {LONGEST} bytes, not {}", name.len()))
    } else if name.starts_with('.') || name.contains(|c: char| matches!(c, '/' | '\\') || c.is_control()) {
        Err(format!(
            "the name {name:?} cannot name a folder: leave out slashes, control characters and a leading dot"
        ))
    } else if WORK_FOLDERS.contains(&name) {
        Err(format!("a folder named {name:?} would mark the one around it as another program's table"))
    } else {
        Ok(())
    }
}

/// Fails only for a mistake that refuses the whole file. Other mistakes go into [`Line::job`].
fn parse_line(number: usize, text: &str) -> Result<Line, String> {
    let parsed = crate::json::refuse_repeated_fields(text).and_then(|()| serde_json::from_str(text));
    let value: Value = parsed.map_err(|error| {
        format!("not valid JSON: {}", error.to_string().replace("line 1 column", "column"))
    })?;
    let Some(Value::String(name)) = value.get("name") else {
        return Err("a job must be a JSON object with a \"name\" string".to_owned());
    };
    check_name(name)?;
    Ok(Line { number, name: name.clone(), job: parse_job(&value) })
}

fn has_float(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.iter().any(has_float),
        Value::Object(fields) => fields.values().any(has_float),
        _ => value.is_f64(),
    }
}

/// Makes an integer of each whole float, since pandas writes `2.0` in a column that has gaps. One of more than 15 digits
/// may have been rounded, and is left.
pub fn restore_integers(value: &mut Value) {
    const LEAST_UNSURE: f64 = 1e15;
    match value {
        Value::Array(items) => items.iter_mut().for_each(restore_integers),
        Value::Object(fields) => fields.values_mut().for_each(restore_integers),
        _ => {
            if let Some(whole) = value.as_f64().filter(|it| it.fract() == 0.0 && it.abs() < LEAST_UNSURE) {
                *value = Value::from(whole as i64);
            }
        }
    }
}

/// Reads one line's value as a job.
pub fn parse_job(value: &Value) -> Result<Job, String> {
    let mut restored = has_float(value).then(|| value.clone());
    restored.iter_mut().for_each(restore_integers);
    let value = restored.as_ref().unwrap_or(value);
    // Serde says what is wrong with a value, but not which field held it.
    for field in ["user", "algorithm", "where", "edge_where", "sources_where", "stop_where"] {
        if !(value[field].is_string() || value[field].is_null()) {
            return Err(format!("`{field}` must be a string"));
        }
    }
    if !(value["sources"].is_array() || value["sources"].is_null()) {
        let weights = if value["sources"].is_object() { "; they all weigh the same" } else { "" };
        return Err(format!("`sources` must be a list of ids, such as [42]{weights}"));
    }
    let mut sources = value["sources"].as_array().into_iter().flatten();
    if let Some(source) = sources.find(|source| !source.is_i64() && !source.is_string()) {
        return Err(format!("the source {source} is neither an int64 nor a string"));
    }
    if !value["sources"].is_null() && !value["sources_where"].is_null() {
        return Err("give either `sources` or `sources_where`, not both".to_owned());
    }
    if !value["missing_sources"].is_null() && MissingSources::deserialize(&value["missing_sources"]).is_err()
    {
        return Err(r#"`missing_sources` must be "fail" or "skip""#.to_owned());
    }
    if !value["isolated"].is_null() && Isolated::deserialize(&value["isolated"]).is_err() {
        return Err(r#"`isolated` must be "keep" or "drop""#.to_owned());
    }
    if value.get("used").is_some() {
        return Err("unknown field `used`; did you mean `uses`?".to_owned());
    }
    if let Some(field) = ["share_of_sources", "reads_stored_rows", "lacks_rows", "rows_per_hundred_edges"]
        .iter()
        .find(|&field| value.get(field).is_some())
    {
        return Err(format!("unknown field `{field}`"));
    }
    let first = &value["first_value"];
    if !first.is_null() && first.as_str().is_none_or(|name| value["values"].get(name).is_none()) {
        return Err("`first_value` must name one of the `values`; leave it out".to_owned());
    }
    if !value["uses"].is_null() {
        uses::check(&value["uses"])?;
    }
    Job::deserialize(value).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: &str = r#"{"name":"a","algorithm":"bfs","sources":[-1,"x"],"max_depth":3}"#;

    #[test]
    fn a_batch_survives_printing() {
        let job = parse_batch("f", GOOD).unwrap().remove(0).job.unwrap();
        assert_eq!(format_batch(&[job]).trim(), GOOD);
    }

    #[test]
    fn a_whole_float_is_that_integer_unless_it_may_have_lost_digits() {
        let job = |text: &str| parse_batch("f", text).unwrap().remove(0).job;
        assert_eq!(job(&GOOD.replace("-1", "-1.0").replace('3', "3.0")), job(GOOD));
        for source in ["1.5", "9007199254740993.0"] {
            assert!(job(&GOOD.replace("-1", source)).unwrap_err().contains("neither an int64"), "{source}");
        }
    }

    #[test]
    fn a_batch_whose_jobs_cannot_be_told_apart_is_refused_at_its_line() {
        let deep = "[".repeat(100_000);
        for bad in [GOOD, "{\"name\":", "[1]", "{}", &deep, r#"{"name":"../x"}"#, r#"{"name":"/x"}"#] {
            let error = parse_batch("night.jsonl", &format!("{GOOD}\n\n{bad}\n")).unwrap_err();
            assert!(error.to_string().starts_with("night.jsonl, line 3: "), "{error}");
        }
    }

    #[test]
    fn a_name_that_would_make_its_parent_folder_another_programs_table_is_refused() {
        for name in ["_temporary", "_delta_log", "_spark_metadata", "_versions"] {
            assert!(check_name(name).is_err(), "{name}");
        }
        assert_eq!(check_name("_temporary2"), Ok(()));
    }

    #[test]
    fn a_bad_job_fails_alone() {
        for (fields, clue) in [
            (r#""where":"x""#, "algorithm"),
            (r#""algorithm":"cc","where":7"#, "`where`"),
            (r#""algorithm":"bfs","sources":[1],"sources_where":"id = 1""#, "not both"),
            (r#""algorithm":"cc","isolated":true"#, r#"`isolated` must be "keep" or "drop""#),
            (r#""algorithm":"cc","uses":["a"]"#, "`uses` must be an object"),
            (r#""algorithm":"cc","uses":{"a\n":"a"}"#, "cannot be an alias"),
            (r#""algorithm":"cc","uses":{"c":-1}"#, "a job's id"),
            (r#""algorithm":"cc","used":[{"alias":"c","run":1,"lane":0,"columns":[]}]"#, "unknown field"),
            (r#""algorithm":"betweenness","share_of_sources":{"index":0,"count":2}"#, "unknown field"),
            (r#""algorithm":"bfs","sources":[9223372036854775808]"#, "9223372036854775808"),
        ] {
            let lines = parse_batch("f", &format!("{{\"name\":\"b\",{fields}}}\n{GOOD}")).unwrap();
            assert!(lines[0].job.as_ref().unwrap_err().contains(clue), "{lines:?}");
            assert!(lines[1].job.is_ok());
        }
    }
}
