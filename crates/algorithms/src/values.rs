//! A job's `values`: output columns, each an expression over aggregate functions.
//!
//! Calls that have the same argument share one [`Measure`], and so one superstep, if the same totals serve them: a count, a sum
//! and a mean do, and so do the least and the greatest. A vertex then has a few words for each function of each measure, of
//! which the columns are made a shard at a time.

use std::collections::BTreeMap;

use phantom_engine::{Cost, Error, Field, Graph, Members, Needs, Or, Output, Readings, Result, Vertices};
use phantom_filter::{Calculation, Call, Quantity};
use phantom_format::graph::PartColumn;
use phantom_format::jobs::{Cell, Fold, Function, Measure, Numbers, Packed, Purpose, Totals};
use serde::Deserialize;

pub const MOST_VALUES: usize = 32;
const LONGEST_NAME: usize = 200;
/// Each costs a superstep or a share of a sweep, and memory for every vertex.
const MOST_MEASURES: usize = 128;

/// Why a job cannot count or add up rows.
pub const LACKS_ROWS: &str = "it needs every row, but the load merged repeated edges or dropped self-loops; \
                              load the snapshot with --edge-columns to keep them";

#[derive(Deserialize)]
#[serde(try_from = "BTreeMap<String, String>")]
pub struct Values {
    /// In order of name.
    values: Vec<Value>,
    arguments: Vec<Argument>,
}

struct Value {
    name: String,
    /// Parsed, it takes many times as much, and the leader keeps every queued job's.
    text: String,
    /// For each of its calls, the position of its argument, and its function.
    calls: Vec<(usize, Function)>,
}

/// An expression, and the distinct functions of it that one measure serves.
pub struct Argument {
    pub text: String,
    functions: Vec<Function>,
}

/// Functions with the same family can share a measure.
fn family(function: Function) -> Purpose {
    match function.purpose() {
        Purpose::Presence => Purpose::Sum,
        other => other,
    }
}

impl Argument {
    /// That of the function which wants the most.
    pub fn purpose(&self) -> Purpose {
        let is_wanted = |&purpose: &Purpose| self.functions.iter().any(|it| it.purpose() == purpose);
        let purposes = [Purpose::Extreme, Purpose::Spread, Purpose::Sum];
        purposes.into_iter().find(is_wanted).unwrap_or(Purpose::Presence)
    }

    /// The position among `all` of the one that serves a call. It is added if need be.
    pub fn place(all: &mut Vec<Self>, &Call { function, ref argument, .. }: &Call) -> usize {
        let serves = |it: &Self| it.text == *argument && family(it.functions[0]) == family(function);
        let place = all.iter().position(serves).unwrap_or_else(|| {
            all.push(Self { text: argument.clone(), functions: Vec::new() });
            all.len() - 1
        });
        let functions = &mut all[place].functions;
        if !functions.contains(&function) {
            functions.push(function);
        }
        place
    }

    /// Refuses a job that has too many.
    pub fn check_count(all: &[Self]) -> Result<(), String> {
        if all.len() > MOST_MEASURES {
            return Err(format!(
                "it aggregates over {MOST_MEASURES} different expressions; split it among several jobs"
            ));
        }
        Ok(())
    }
}

/// Refuses a name that no column may have, or that is one of those which are `taken`.
pub fn check_name(name: &str, taken: &[&str]) -> Result<(), String> {
    let is_plain = (1..=LONGEST_NAME).contains(&name.len()) && !name.contains(char::is_control);
    if !is_plain || taken.iter().any(|taken| name.eq_ignore_ascii_case(taken)) {
        return Err(format!(
            "{name:.200?} cannot name a column; use 1 to {LONGEST_NAME} printable bytes other than {}",
            taken.join(" and ")
        ));
    }
    Ok(())
}

impl TryFrom<BTreeMap<String, String>> for Values {
    type Error = String;

    fn try_from(texts: BTreeMap<String, String>) -> Result<Self, String> {
        if !(1..=MOST_VALUES).contains(&texts.len()) {
            return Err(format!("it must have 1 to {MOST_VALUES} entries, not {}", texts.len()));
        }
        let mut all = Self { values: Vec::new(), arguments: Vec::new() };
        for (name, text) in texts {
            check_name(&name, &["id"])?;
            let calculation = Calculation::parse(&text).map_err(|error| error.in_value(&name))?;
            let calls = calculation.calls().map(|call| (all.place(call), call.function)).collect();
            all.values.push(Value { name, text, calls });
        }
        Argument::check_count(&all.arguments)?;
        if all.arguments.is_empty() {
            all.arguments.push(Argument { text: "0".into(), functions: Vec::new() });
        }
        if all.values.iter().any(|value| value.calls.contains(&(0, Function::CountRows))) {
            all.arguments[0].functions.push(Function::CountRows);
        }
        Ok(all)
    }
}

impl Values {
    /// The position of the argument that serves a call, which is added if need be. `count(*)` goes with the first.
    fn place(&mut self, call: &Call) -> usize {
        if call.function == Function::CountRows { 0 } else { Argument::place(&mut self.arguments, call) }
    }

    pub fn names(&self) -> Vec<String> {
        self.values.iter().map(|value| value.name.clone()).collect()
    }

    /// How many [`measures`](Self::measures) it has.
    pub fn count_measures(&self) -> usize {
        self.arguments.len()
    }

    pub fn measures(&self, is_of_edges: bool) -> Vec<Measure> {
        let measure =
            |it: &Argument| Measure { text: it.text.clone(), is_of_edges, purpose: it.purpose(), rows: None };
        self.arguments.iter().map(measure).collect()
    }

    /// Refuses a value whose aggregates do not go together, as far as the `types` of the measures are known.
    pub fn check_types(&self, types: &[Option<Numbers>]) -> Result<(), String> {
        self.values.iter().try_for_each(|Value { name, text, calls }| {
            let of_call = |&(measure, function): &(usize, Function)| {
                Some((function.gives(types[measure]?), Vec::new()))
            };
            let Some(no_rows) = calls.iter().map(of_call).collect() else { return Ok(()) };
            Calculation::parse(text)
                .and_then(|it| it.evaluate(no_rows))
                .map(drop)
                .map_err(|error| error.in_value(name))
        })
    }

    /// The functions of a measure, in the order of their words.
    pub fn functions_of(&self, measure: usize) -> &[Function] {
        &self.arguments[measure].functions
    }

    /// What the totals of a measure with these `readings` keep.
    pub fn fold(&self, measure: usize, readings: &Readings) -> Fold {
        Fold::of(self.arguments[measure].purpose(), readings.numbers())
    }

    /// Whether it matters to some value how often a term comes.
    pub fn counts_repeats(&self) -> bool {
        let mut functions = self.arguments.iter().flat_map(|argument| &argument.functions);
        functions.any(|function| !matches!(function, Function::Least | Function::Greatest))
    }

    /// Whether the totals of some measure take [more words](Totals::WIDE) than usual.
    pub fn has_wide_totals(&self) -> bool {
        self.arguments.iter().any(|argument| argument.purpose() == Purpose::Spread)
    }

    /// What it takes to hold the functions' words and to pack the columns, beside what `finding` the totals takes.
    pub fn needs(&self, finding: Needs) -> Needs {
        let words: usize = self.arguments.iter().map(|it| Function::words_of(&it.functions)).sum();
        Needs {
            state: finding.state + Cost::bytes(size_of::<u64>() * words),
            row_bytes: self.row_bytes(),
            ..finding
        }
    }

    /// A shard's columns are unpacked until all of them are packed. Each is made of the cells of its calls.
    fn row_bytes(&self) -> usize {
        let most_calls = self.values.iter().map(|value| value.calls.len()).max().unwrap_or(0);
        size_of::<Cell>() * (self.values.len() + most_calls)
    }

    /// Keeps the words of each function of a measure, from the totals of some rows.
    pub async fn finish<const WORDS: usize>(
        &self,
        graph: &mut Graph,
        measure: usize,
        rows: &Vertices,
        totals: &Field<Packed<WORDS>>,
    ) -> Result<Vec<Field<u64>>> {
        let argument @ Argument { text, functions } = &self.arguments[measure];
        let numbers = graph.readings(measure).numbers();
        let fields = Vec::from_iter((0..Function::words_of(functions)).map(|_| graph.field()));
        let overflows = graph.reduce(rows, |v| {
            let totals = Totals::from(totals.get(v));
            let mut fields = fields.iter();
            for function in functions {
                let cell = function.of(totals, numbers);
                cell[..function.words()]
                    .iter()
                    .zip(&mut fields)
                    .for_each(|(&word, field)| field.set(v, word));
            }
            Or(u8::from(totals.has_overflowed()))
        });
        match overflows.await? {
            Or(0) => Ok(fields),
            _ => Err(Error::Failed(Quantity::overflow_in(text, argument.purpose()).in_measure(text))),
        }
    }

    /// Makes an output of some rows, from what [`finish`](Self::finish) has kept of each measure. A row's words are at its own vertex, or
    /// else at the index in its shard that `heads` has.
    pub async fn output(
        &self,
        graph: &mut Graph,
        rows: &Vertices,
        kept: &[Vec<Field<u64>>],
        heads: Option<&Field<u32>>,
    ) -> Result<Output> {
        let cells = |members: Members, indices: &[u32], measure: usize, function| {
            let head = |index| heads.map_or(index, |heads| heads.get(members.at(index)));
            let word = |index, word: usize| kept[measure][word].get(members.at(head(index)));
            cells_of(indices, function, self.functions_of(measure), word)
        };
        self.output_cells(graph, rows, cells).await
    }

    /// Makes an output of the job's sources, or else of all its vertices, from measures that have been aggregated over the stored rows.
    pub async fn output_readings(&self, graph: &mut Graph) -> Result<Output> {
        let readings = Vec::from_iter((0..self.arguments.len()).map(|measure| graph.readings(measure)));
        let rows = graph.sources();
        let cells = |members: Members, indices: &[u32], measure: usize, function| {
            let record = readings[measure].in_shard(members);
            cells_of(indices, function, self.functions_of(measure), |index, word| record(index)[word])
        };
        self.output_cells(graph, &rows, cells).await
    }

    /// `cells` is given some members, their indices, a measure and one of its functions.
    async fn output_cells(
        &self,
        graph: &mut Graph,
        rows: &Vertices,
        cells: impl Fn(Members, &[u32], usize, Function) -> Vec<Cell> + Sync,
    ) -> Result<Output> {
        let types =
            Vec::from_iter((0..self.arguments.len()).map(|measure| graph.readings(measure).numbers()));
        let column = |members: Members, position: usize| {
            let Value { name, text, calls } = &self.values[position];
            let indices = members.indices();
            let of_call = |&(measure, function): &(usize, Function)| {
                (function.gives(types[measure]), cells(members, &indices, measure, function))
            };
            let evaluated =
                Calculation::parse(text).and_then(|it| it.evaluate(calls.iter().map(of_call).collect()));
            let (numbers, cells) = evaluated.map_err(|error| error.in_value(name))?;
            column_of(name, numbers, &cells)
        };
        graph.output_columns(rows, self.values.len(), self.row_bytes(), column).await
    }
}

/// The cells of a `function` at some indices, whose `word`s are those of `all` the functions of its measure.
pub fn cells_of(
    indices: &[u32],
    function: Function,
    all: &[Function],
    word: impl Fn(u32, usize) -> u64,
) -> Vec<Cell> {
    let first = Function::words_of(all.split(|&it| it == function).next().unwrap_or_default());
    match function.words() {
        1 => indices.iter().map(|&it| [word(it, first), 0]).collect(),
        _ => indices.iter().map(|&it| [word(it, first), word(it, first + 1)]).collect(),
    }
}

/// The output's column of some cells, unless one of them is an overflow.
pub fn column_of(name: &str, numbers: Numbers, cells: &[Cell]) -> Result<PartColumn, String> {
    PartColumn::of_cells(numbers, cells).ok_or_else(|| {
        format!(
            "`{name}` overflows at some vertex: an integer has 64 bits, and a decimal 38 digits; \
             multiply what is added by 1e0 to compute with floats"
        )
    })
}
