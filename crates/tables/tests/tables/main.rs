//! Files are read as their authors meant them, and a bad one is an error that says where.

mod arrangements;
mod compound;
mod csv;
mod damage;
mod decimals;
mod disagreements;
mod excerpts;
mod folders;
mod forged_errors;
mod globs;
mod guesses;
mod hidden;
mod links;
mod notations;
mod nulls;
mod numbers;
mod parquet;
mod parquet_types;
mod partitions;
mod proofs;
mod records;
mod runs;
mod samples;
mod specs;
mod versions;
mod writers;

use std::fs;

use phantom_format::columns::{Column, Value};
use phantom_tables::{Chunk, Error, Input, Plan, Split, TextOptions};
use tempfile::TempDir;

/// A temporary folder of input files.
struct Files(TempDir);

impl Files {
    fn new(files: &[(&str, &[u8])]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        for (name, bytes) in files {
            let path = folder.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        Self(folder)
    }

    fn path(&self, name: &str) -> String {
        self.0.path().join(name).display().to_string()
    }

    /// The input whose edges are at `e` and whose vertices, if there are any, are at `v`.
    fn input(&self) -> Input {
        let vertices = Some(self.path("v")).filter(|path| fs::exists(path).unwrap());
        Input { edges: vec![self.path("e")], vertices: Vec::from_iter(vertices), ..Input::default() }
    }
}

/// `input` with some flags of the command line, which are parted by spaces. One that takes a value has it after `=`.
fn told(mut input: Input, flags: &str) -> Input {
    for flag in flags.split(' ').filter(|flag| !flag.is_empty()) {
        let (name, value) = flag.split_once('=').unwrap_or((flag, ""));
        let given = Some(value.to_owned());
        let TextOptions { header, delimiter, comment, quote, escape, nulls, notation } = &mut input.text;
        match name {
            "--header" | "--no-header" => *header = Some(name == "--header"),
            "--delimiter" => *delimiter = given,
            "--comment" => *comment = given,
            "--quote" => *quote = given,
            "--escape" => *escape = given,
            "--null" => nulls.extend(given),
            "--decimal-comma" => notation.decimal_comma = true,
            "--date-order" => notation.date_order = Some(value.parse().unwrap()),
            "--src" => input.src = given,
            "--dst" => input.dst = given,
            "--string-ids" => input.string_ids = true,
            "--type" => {
                let (column, kind) = value.split_once('=').unwrap();
                input.types.insert(column.to_owned(), kind.parse().unwrap());
            }
            _ => panic!("there is no flag {name}"),
        }
    }
    input
}

/// Checks that `input` is refused with the advice to give the first of some `flags`, and has these rows with them.
#[track_caller]
fn assert_settled(input: Input, flags: &str, expected: &[&str]) {
    assert_refused(&input, flags.split([' ', '=']).next().unwrap());
    assert_eq!(rows(&told(input, flags)).unwrap(), expected, "{flags}");
}

/// Every edge and then every vertex, as its values with spaces between. Strings are in quotes.
fn rows(input: &Input) -> Result<Vec<String>, Error> {
    rows_of(&input.plan()?)
}

fn rows_of(plan: &Plan) -> Result<Vec<String>, Error> {
    let mut rows = Vec::new();
    for chunk in plan.edges.iter().chain(&plan.vertices).flat_map(Split::read) {
        let columns: Vec<Column> = match chunk? {
            Chunk::Edges { src, dst, columns } => [vec![src.into(), dst.into()], columns].concat(),
            Chunk::Vertices { ids, columns } => {
                let visible = columns.into_iter().zip(&plan.fields).filter(|(_, field)| field.is_visible());
                std::iter::once(ids.into()).chain(visible.map(|(column, _)| column)).collect()
            }
        };
        let row = |row| columns.iter().map(|column| show(column.get(row))).collect::<Vec<_>>().join(" ");
        rows.extend((0..columns[0].len()).map(row));
    }
    excerpts::check(plan);
    Ok(rows)
}

fn show(value: Value) -> String {
    match value {
        Value::Null => "NULL".to_owned(),
        Value::Int(value) => value.to_string(),
        Value::Float(value) => format!("{value:?}"),
        Value::String(text) => format!("'{}'", String::from_utf8_lossy(text)),
    }
}

#[track_caller]
fn assert_refused(input: &Input, clue: &str) {
    let error = rows(input).map(|rows| rows.len()).unwrap_err().to_string();
    assert!(error.contains(clue), "{error:?} does not say {clue:?}");
}
