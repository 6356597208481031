//! A job's `values`: output columns, each an aggregate function of an expression.
//!
//! Values that have the same expression share one [`Measure`], and so one superstep. But the least and the greatest have
//! their own, because what is added is rounded to a float.

use std::collections::BTreeMap;

use phantom_engine::{Cost, Error, Field, Graph, Needs, Or, Output, Result, Vertices};
use phantom_format::jobs::{Function, Measure, Number, Numbers, Purpose, Totals};
use serde::Deserialize;

const MOST_VALUES: usize = 32;
const LONGEST_NAME: usize = 200;

#[derive(Deserialize)]
#[serde(try_from = "BTreeMap<String, String>")]
pub struct Values {
    /// In order of name.
    values: Vec<Value>,
    /// Each distinct expression, and whether it is for the least or the greatest.
    arguments: Vec<(String, bool)>,
}

struct Value {
    name: String,
    function: Function,
    /// The position of its expression. `count(*)` goes with the first.
    argument: usize,
}

/// Splits a call into its function and its argument.
fn parse_call(call: &str) -> Option<(Function, &str)> {
    use Function::{Average, Count, CountRows, Greatest, Least, Sum};
    let named = [("count", Count), ("sum", Sum), ("avg", Average), ("min", Least), ("max", Greatest)];
    let (name, rest) = call.split_once('(')?;
    let (_, function) = named.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(name.trim()))?;
    let argument = rest.trim_end().strip_suffix(')')?.trim();
    Some((if (function, argument) == (Count, "*") { CountRows } else { function }, argument))
}

impl TryFrom<BTreeMap<String, String>> for Values {
    type Error = String;

    fn try_from(calls: BTreeMap<String, String>) -> Result<Self, String> {
        if !(1..=MOST_VALUES).contains(&calls.len()) {
            return Err(format!("it must have 1 to {MOST_VALUES} entries, not {}", calls.len()));
        }
        let mut values = Vec::new();
        let mut arguments = Vec::new();
        for (name, call) in calls {
            let is_plain = (1..=LONGEST_NAME).contains(&name.len()) && !name.contains(char::is_control);
            if !is_plain || name.eq_ignore_ascii_case("id") {
                return Err(format!(
                    "{name:.200?} cannot name a column; use 1 to {LONGEST_NAME} printable bytes other than id"
                ));
            }
            let (function, text) = parse_call(&call).ok_or_else(|| {
                format!("`{name}` must be count(*), or count, sum, avg, min or max of an expression")
            })?;
            let wanted = (text.to_owned(), function.needs_extremes());
            let known = arguments.iter().position(|known| *known == wanted);
            let argument = known.or((function == Function::CountRows).then_some(0)).unwrap_or_else(|| {
                arguments.push(wanted);
                arguments.len() - 1
            });
            values.push(Value { name, function, argument });
        }
        if arguments.is_empty() {
            arguments.push(("0".to_owned(), false));
        }
        Ok(Self { values, arguments })
    }
}

impl Values {
    pub fn names(&self) -> Vec<String> {
        self.values.iter().map(|value| value.name.clone()).collect()
    }

    /// How many [`measures`](Self::measures) it has.
    pub fn count_measures(&self) -> usize {
        self.arguments.len()
    }

    pub fn measures(&self, is_of_edges: bool) -> Vec<Measure> {
        let measure = |(number, (text, is_extreme)): (usize, &(String, bool))| {
            let is_only_counted = self.functions_of(number).all(Function::counts);
            let purpose = match (is_extreme, is_only_counted) {
                (true, _) => Purpose::Extreme,
                (false, true) => Purpose::Presence,
                (false, false) => Purpose::Number,
            };
            Measure { text: text.clone(), is_of_edges, purpose, rows: None }
        };
        self.arguments.iter().enumerate().map(measure).collect()
    }

    /// Whether the least or the greatest of a measure is wanted.
    pub fn wants_extremes(&self, measure: usize) -> bool {
        self.functions_of(measure).any(Function::needs_extremes)
    }

    /// What it takes to hold the columns and to pack them, beside what `finding` the totals takes.
    pub fn needs(&self, finding: Needs) -> Needs {
        let row = size_of::<Number>() * self.values.len();
        // A shard's columns are unpacked until all of them are packed.
        Needs { state: finding.state + Cost::bytes(row), row_bytes: 2 * row, ..finding }
    }

    /// A column for each value, still to be filled.
    pub fn columns(&self, graph: &mut Graph) -> Vec<Field<Number>> {
        self.values.iter().map(|_| graph.field()).collect()
    }

    /// Makes an output of some rows of the columns.
    pub fn output(&self, graph: &mut Graph, rows: &Vertices, columns: &[Field<Number>]) -> Output {
        graph.output_numbers(rows, &self.kinds(graph), |v, column| columns[column].get(v))
    }

    /// Makes an output of measures that have been aggregated over the stored rows.
    pub fn output_readings(&self, graph: &mut Graph) -> Output {
        let place = |(position, value): (usize, &Value)| {
            let word =
                self.values[..position].iter().filter(|earlier| earlier.argument == value.argument).count();
            (graph.readings(value.argument), word)
        };
        let places = Vec::from_iter(self.values.iter().enumerate().map(place));
        graph.output_numbers(&graph.vertices(), &self.kinds(graph), |v, column| {
            Number(places[column].0.of(v)[places[column].1])
        })
    }

    fn kinds(&self, graph: &Graph) -> Vec<Numbers> {
        let kind = |value: &Value| match graph.readings(value.argument).0.first() {
            _ if value.function.counts() => Numbers::Counts,
            Some(shard) if shard.gives_integers => Numbers::Integers,
            _ => Numbers::Floats,
        };
        self.values.iter().map(kind).collect()
    }

    /// Fills in some rows of the columns that go by a measure, from each row's totals.
    pub async fn fill(
        &self,
        graph: &mut Graph,
        columns: &[Field<Number>],
        measure: usize,
        rows: &Vertices,
        totals: &Field<Totals>,
    ) -> Result<()> {
        let filled =
            Vec::from_iter(self.values.iter().zip(columns).filter(|(value, _)| value.argument == measure));
        let overflows = graph.reduce(rows, |v| {
            let totals = totals.get(v);
            filled.iter().for_each(|(value, column)| column.set(v, value.function.of(totals)));
            Or(u8::from(totals.has_overflowed()))
        });
        let (text, is_extreme) = &self.arguments[measure];
        match overflows.await? {
            Or(0) => Ok(()),
            _ => {
                Err(Error::Failed(phantom_filter::Quantity::overflow_in(text, *is_extreme).in_measure(text)))
            }
        }
    }

    /// The functions of a measure, in the order of their columns.
    pub fn functions_of(&self, measure: usize) -> impl Iterator<Item = Function> {
        self.values.iter().filter(move |value| value.argument == measure).map(|value| value.function)
    }
}
