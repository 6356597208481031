//! A job's `values`: output columns, each an expression over aggregate functions.
//!
//! Calls that have the same argument share one [`Measure`], and so one superstep, if the same totals serve them: a count, a sum
//! and a mean do, and so do the least and the greatest. A vertex then has a few words for each function of each measure, of
//! which the columns are made a shard at a time.

use std::collections::BTreeMap;

use phantom_engine::{
    Cost, Error, Field, Graph, Members, Needs, Or, Output, Readings, Result, Vertex, Vertices,
};
use phantom_filter::{Calculation, Call, Quantity};
use phantom_format::graph::PartColumn;
use phantom_format::jobs::{Cell, Fold, Function, Measure, Numbers, Purpose, Totals};
use serde::Deserialize;

const MOST_VALUES: usize = 32;
const LONGEST_NAME: usize = 200;
/// Each costs a superstep or a share of a sweep, and memory for every vertex.
const MOST_MEASURES: usize = 128;

#[derive(Deserialize)]
#[serde(try_from = "BTreeMap<String, String>")]
pub struct Values {
    /// In order of name.
    values: Vec<Value>,
    arguments: Vec<Argument>,
}

struct Value {
    name: String,
    calculation: Calculation,
    /// For each of its calls, the position of its argument, and its function.
    calls: Vec<(usize, Function)>,
}

/// An expression, and the distinct functions of it that one measure serves.
struct Argument {
    text: String,
    functions: Vec<Function>,
}

/// Functions with the same family can share a measure.
fn family(function: Function) -> Purpose {
    match function.purpose() {
        Purpose::Presence | Purpose::Number => Purpose::Sum,
        other => other,
    }
}

impl Argument {
    /// That of the function which wants the most.
    fn purpose(&self) -> Purpose {
        let is_wanted = |&purpose: &Purpose| self.functions.iter().any(|it| it.purpose() == purpose);
        let purposes = [Purpose::Extreme, Purpose::Spread, Purpose::Sum, Purpose::Number];
        purposes.into_iter().find(is_wanted).unwrap_or(Purpose::Presence)
    }
}

impl TryFrom<BTreeMap<String, String>> for Values {
    type Error = String;

    fn try_from(texts: BTreeMap<String, String>) -> Result<Self, String> {
        if !(1..=MOST_VALUES).contains(&texts.len()) {
            return Err(format!("it must have 1 to {MOST_VALUES} entries, not {}", texts.len()));
        }
        let mut all = Self { values: Vec::new(), arguments: Vec::new() };
        for (name, text) in texts {
            let is_plain = (1..=LONGEST_NAME).contains(&name.len()) && !name.contains(char::is_control);
            if !is_plain || name.eq_ignore_ascii_case("id") {
                return Err(format!(
                    "{name:.200?} cannot name a column; use 1 to {LONGEST_NAME} printable bytes other than id"
                ));
            }
            let calculation = Calculation::parse(&text).map_err(|error| error.in_value(&name))?;
            let calls = calculation.calls().map(|call| (all.place(call), call.function)).collect();
            all.values.push(Value { name, calculation, calls });
        }
        if all.arguments.len() > MOST_MEASURES {
            return Err(format!(
                "it aggregates over {MOST_MEASURES} different expressions; split it among several jobs"
            ));
        }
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
    fn place(&mut self, &Call { function, ref argument }: &Call) -> usize {
        if function == Function::CountRows {
            return 0;
        }
        let serves = |it: &Argument| it.text == *argument && family(it.functions[0]) == family(function);
        let place = self.arguments.iter().position(serves).unwrap_or_else(|| {
            self.arguments.push(Argument { text: argument.clone(), functions: Vec::new() });
            self.arguments.len() - 1
        });
        let functions = &mut self.arguments[place].functions;
        if !functions.contains(&function) {
            functions.push(function);
        }
        place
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

    /// The functions of a measure, in the order of their words.
    pub fn functions_of(&self, measure: usize) -> &[Function] {
        &self.arguments[measure].functions
    }

    /// What the totals of a measure with these `readings` keep.
    pub fn fold(&self, measure: usize, readings: &Readings) -> Fold {
        Fold::of(self.arguments[measure].purpose(), readings.numbers())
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
    pub async fn finish(
        &self,
        graph: &mut Graph,
        measure: usize,
        rows: &Vertices,
        totals: &Field<Totals>,
    ) -> Result<Vec<Field<u64>>> {
        let argument @ Argument { text, functions } = &self.arguments[measure];
        let numbers = graph.readings(measure).numbers();
        let fields = Vec::from_iter((0..Function::words_of(functions)).map(|_| graph.field()));
        let overflows = graph.reduce(rows, |v| {
            let totals = totals.get(v);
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

    /// Makes an output of some rows, from what [`finish`](Self::finish) has kept of each measure.
    pub async fn output(
        &self,
        graph: &mut Graph,
        rows: &Vertices,
        kept: &[Vec<Field<u64>>],
    ) -> Result<Output> {
        self.output_words(graph, rows, |v, measure, word| kept[measure][word].get(v)).await
    }

    /// Makes an output of measures that have been aggregated over the stored rows.
    pub async fn output_readings(&self, graph: &mut Graph) -> Result<Output> {
        let readings = Vec::from_iter((0..self.arguments.len()).map(|measure| graph.readings(measure)));
        self.output_words(graph, &graph.vertices(), |v, measure, word| readings[measure].of(v)[word]).await
    }

    /// `word` is given a vertex, a measure and a position among the words of its functions.
    async fn output_words(
        &self,
        graph: &mut Graph,
        rows: &Vertices,
        word: impl Fn(Vertex, usize, usize) -> u64 + Sync,
    ) -> Result<Output> {
        let types =
            Vec::from_iter((0..self.arguments.len()).map(|measure| graph.readings(measure).numbers()));
        let column = |members: Members, position: usize| {
            let Value { name, calculation, calls } = &self.values[position];
            let of_call = |&(measure, function): &(usize, Function)| {
                let cells =
                    cells_of(members, function, self.functions_of(measure), |v, at| word(v, measure, at));
                (function.gives(types[measure]), cells)
            };
            let evaluated = calculation.evaluate(calls.iter().map(of_call).collect());
            let (numbers, cells) = evaluated.map_err(|error| error.in_value(name))?;
            column_of(name, numbers, &cells)
        };
        graph.output_columns(rows, self.values.len(), self.row_bytes(), column).await
    }
}

/// The cells of a `function` at some members, whose `word`s are those of `all` the functions of its measure.
pub fn cells_of(
    members: Members,
    function: Function,
    all: &[Function],
    word: impl Fn(Vertex, usize) -> u64,
) -> Vec<Cell> {
    let first = Function::words_of(all.split(|&it| it == function).next().unwrap_or_default());
    match function.words() {
        1 => members.map(|v| [word(v, first), 0]),
        _ => members.map(|v| [word(v, first), word(v, first + 1)]),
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
