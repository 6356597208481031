//! A job of `rows`, checked against the columns of a snapshot and ready for its rows.

use std::collections::BTreeSet;

use phantom_filter::{
    BoundValue, Call, Error, Filter, Predicate, Quantity, Recorder, RowQuery, RowValue, edge_field,
    time_field,
};
use phantom_format::columns::{Bitmap, Column, Field};
use phantom_format::graph::RowBatch;
use phantom_format::jobs::{Cell, EdgeQuery, End, Fold, Function, Measure, Numbers, Wanted};

use super::{ENDS, Of, Rows, WrittenFrame};
use crate::spread::Spread;
use crate::values::Argument;

/// What the names of the columns of each [`End`] begin with.
const PREFIXES: [&str; 2] = ["self.", "other."];

/// What the rows of a frame have in common. They are on one of its two *sides*.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Axis {
    /// A vertex. The rows that leave it are on side 0, and those that arrive on side 1.
    Vertex,
    /// Two vertices, with a side for each way between them.
    Link,
}

/// A frame that some value names.
pub struct Frame {
    /// What its rows have in common.
    pub axis: Axis,
    /// Each side on which a row has this frame, with the side that the frame's rows are then on.
    pub looks: &'static [[usize; 2]],
    /// Its window, in the units of the times.
    pub span: Option<u64>,
    /// The terms that it folds, each with whether only the latest count.
    pub(super) tallies: Vec<(Term, bool)>,
    /// Its distinct calls, each with its tally unless it is `count(*)`.
    pub(super) calls: Vec<(Function, Option<usize>)>,
}

/// The values that one argument has in the rows.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Term {
    /// The position of its first word among those of all arguments.
    pub word: usize,
    pub numbers: Numbers,
    pub fold: Fold,
}

/// A column of the source or of the destination of a row.
#[derive(Clone, Copy)]
pub struct EndColumn<'a> {
    /// The source is the row's own end.
    pub end: End,
    /// What a vertex calls it.
    pub name: &'a str,
}

impl<'a> EndColumn<'a> {
    /// That which an expression over a row means by a `name`, unless it means an edge column.
    pub fn named(name: &'a str) -> Option<Self> {
        End::BOTH.into_iter().find_map(|end| {
            let id = (name == ENDS[end as usize]).then_some("id");
            Some(Self { end, name: id.or(name.strip_prefix(PREFIXES[end as usize]))? })
        })
    }
}

/// All that a node evaluates for one job. Each method is given the columns that the one before it names.
pub struct RowsPlan {
    /// Those of a row, and then those of its ends.
    pub fields: Vec<Field>,
    /// The column of times, if any value has a frame.
    pub time: Option<Field>,
    /// Those that the values name.
    pub frames: Vec<Frame>,
    edge_filter: RowQuery,
    selection: Option<(Predicate, BTreeSet<String>)>,
    arguments: Vec<BoundArgument>,
    outputs: Vec<Output>,
}

struct BoundArgument {
    text: String,
    recorder: Recorder,
    columns: BTreeSet<String>,
    term: Term,
}

/// One column of the result.
struct Output {
    name: String,
    value: BoundValue,
    /// For each of its calls, the position of its frame and its own there.
    calls: Vec<[usize; 2]>,
}

fn in_rows_where(error: Error) -> String {
    format!("`rows_where`: {:.1000}", error.to_string())
}

impl Rows {
    fn parse_condition(&self) -> Result<Option<Filter>, String> {
        self.rows_where.as_deref().map(Filter::parse).transpose().map_err(in_rows_where)
    }

    fn parse_values(&self) -> Result<Vec<(&String, RowValue)>, String> {
        self.values()
            .map(|(name, text)| Ok((name, RowValue::parse(text).map_err(|it| it.in_value(name))?)))
            .collect()
    }

    /// The names in its condition and its values, as they are written.
    pub fn names(&self) -> Result<BTreeSet<String>, String> {
        let condition = self.parse_condition()?;
        let values = self.parse_values()?;
        let names = values.iter().flat_map(|(_, value)| value.columns());
        Ok(names.chain(condition.iter().flat_map(Filter::columns)).map(str::to_owned).collect())
    }

    /// The vertex columns that it names, at either end.
    pub fn vertex_columns(&self) -> Result<BTreeSet<String>, String> {
        let names = self.names()?;
        let names = names.iter().map(String::as_str).filter(|name| !ENDS.contains(name));
        Ok(names.filter_map(EndColumn::named).map(|column| column.name.to_owned()).collect())
    }

    /// Checks it against the fields of a row, `src` and `dst` among them, and against those of a vertex. An expression that reads a
    /// vertex column whose type `is_unknown` has only its names checked, and is left out of the plan.
    pub fn bind(
        &self,
        edge_where: Option<&str>,
        row_fields: &[Field],
        vertex_fields: &[Field],
        is_unknown: impl Fn(&str) -> bool,
    ) -> Result<RowsPlan, String> {
        let at_end = |prefix: &'static str| {
            vertex_fields.iter().map(move |it| Field { name: format!("{prefix}{}", it.name), ..it.clone() })
        };
        let query = EdgeQuery { filter: edge_where.map(str::to_owned), wanted: Wanted::Presence };
        let mut plan = RowsPlan {
            fields: row_fields.iter().cloned().chain(PREFIXES.into_iter().flat_map(at_end)).collect(),
            time: None,
            frames: Vec::new(),
            edge_filter: RowQuery::bind(&query, row_fields)?,
            selection: None,
            arguments: Vec::new(),
            outputs: Vec::new(),
        };
        let can_bind = |names: &[&str], parameter: &str| {
            check_names(names, parameter, row_fields)?;
            Ok::<_, String>(
                !names.iter().filter_map(|name| EndColumn::named(name)).any(|it| is_unknown(it.name)),
            )
        };
        if let Some(condition) = self.parse_condition()?
            && can_bind(&condition.columns(), "rows_where")?
        {
            let predicate = condition.bind(&plan.fields).map_err(in_rows_where)?;
            plan.selection = Some((predicate, condition.columns_in(&plan.fields)));
        }

        let values = self.parse_values()?;
        let mut arguments = Vec::new();
        let mut argument_of = |call: &Call| {
            (call.function != Function::CountRows).then(|| Argument::place(&mut arguments, call))
        };
        let placed = Vec::from_iter(
            values.iter().map(|(_, value)| Vec::from_iter(value.calls().map(&mut argument_of))),
        );
        Argument::check_count(&arguments).map_err(|reason| format!("`values`: {reason}"))?;
        for (number, argument) in arguments.iter().enumerate() {
            let first_user = placed.iter().position(|of_calls| of_calls.contains(&Some(number)));
            plan.add_argument(argument, values[first_user.expect("a call has placed it")].0, row_fields)?;
        }

        for name in ENDS.into_iter().chain(self.kept().iter().map(String::as_str)) {
            let field = row_fields.iter().find(|field| field.name == name && field.is_visible());
            let Some(field) = field else {
                let other = edge_field(name, "keep", row_fields)?;
                return Err(format!("`keep` takes names without SQL's quotes, such as {:?}", other.name));
            };
            check_names(&[&field.name], "keep", row_fields)?;
            plan.add_output(name, &RowValue::of_column(name), Vec::new())?;
        }
        let time = self.time.as_deref().map(|time| time_field(time, row_fields)).transpose()?;
        let mut named = Vec::new();
        for ((name, value), arguments) in values.iter().zip(placed) {
            let mut calls = Vec::new();
            for (call, argument) in value.calls().zip(arguments) {
                let (frame, written) = self.frame_of(call, name)?;
                let position = named.iter().position(|&it| it == frame).unwrap_or_else(|| {
                    named.push(frame);
                    plan.frames.push(Frame::new(written, time.expect("a job that has frames has a time")));
                    named.len() - 1
                });
                let tally = argument.map(|argument| (plan.arguments[argument].term, call.is_of_latest));
                calls.push([position, plan.frames[position].place(call.function, tally)]);
            }
            if can_bind(&Vec::from_iter(value.columns()), &format!("values.{name}"))? {
                plan.add_output(name, value, calls)?;
            }
        }
        plan.time = time.filter(|_| !plan.frames.is_empty()).cloned();
        Ok(plan)
    }

    fn frame_of(&self, call: &Call, value: &str) -> Result<(&String, &WrittenFrame), String> {
        let wanted = call.frame.as_deref().unwrap_or_default();
        self.frames().find(|&(name, _)| name == wanted).ok_or_else(|| {
            let names = Vec::from_iter(self.frames().map(|(name, _)| format!("`{name:.100}`")));
            let names = if names.is_empty() { "none".into() } else { names.join(", ") };
            format!("bad value `{value}`: there is no frame `{wanted:.100}`; add it to `frames`, which has {names}")
        })
    }
}

/// Refuses a name that is meant as an edge column and is none, or that could be both an edge's and a vertex's.
fn check_names(names: &[&str], parameter: &str, row_fields: &[Field]) -> Result<(), String> {
    let advise = |reason: String| format!("{reason}; a vertex's column begins with `self.` or `other.`");
    for &name in names.iter().filter(|name| !ENDS.contains(name)) {
        let is_stored = row_fields.iter().any(|field| field.name == name && field.is_visible());
        match (EndColumn::named(name), is_stored) {
            (None, false) => {
                return Err(advise(edge_field(name, parameter, row_fields).err().unwrap_or_default()));
            }
            (Some(_), true) => {
                return Err(format!(
                    "`{name:.200}` in `{parameter}` is an edge column, and would also be a vertex's; load the edges with another name for it"
                ));
            }
            _ => {}
        }
    }
    Ok(())
}

impl Frame {
    fn new(&WrittenFrame { of, window }: &WrittenFrame, time: &Field) -> Self {
        let (axis, looks): (_, &[_]) = match of {
            Of::Pair => (Axis::Link, &[[0, 0], [1, 1]]),
            Of::Reverse => (Axis::Link, &[[0, 1], [1, 0]]),
            Of::SrcOut => (Axis::Vertex, &[[0, 0]]),
            Of::SrcIn => (Axis::Vertex, &[[0, 1]]),
            Of::DstOut => (Axis::Vertex, &[[1, 0]]),
            Of::DstIn => (Axis::Vertex, &[[1, 1]]),
        };
        let span = window.map(|window| Spread::span_of(window, time.kind));
        Self { axis, looks, span, tallies: Vec::new(), calls: Vec::new() }
    }

    /// The position of a call, which is added if need be.
    fn place(&mut self, function: Function, tally: Option<(Term, bool)>) -> usize {
        fn position<T: PartialEq>(all: &mut Vec<T>, item: T) -> usize {
            all.iter().position(|it| *it == item).unwrap_or_else(|| {
                all.push(item);
                all.len() - 1
            })
        }
        let tally = tally.map(|tally| position(&mut self.tallies, tally));
        position(&mut self.calls, (function, tally))
    }

    /// The positions of the [words](RowsPlan::words) that it folds.
    pub fn words(&self) -> impl Iterator<Item = usize> {
        self.tallies.iter().flat_map(|(term, _)| term.word..term.word + term.numbers.words())
    }

    /// The type of each of its calls.
    pub fn types(&self) -> impl Iterator<Item = Numbers> {
        let argument =
            |tally: Option<usize>| tally.map_or(Numbers::Integers, |it| self.tallies[it].0.numbers);
        self.calls.iter().map(move |&(function, tally)| function.gives(argument(tally)))
    }
}

impl RowsPlan {
    fn add_argument(&mut self, argument: &Argument, value: &str, row_fields: &[Field]) -> Result<(), String> {
        let describe = |error: Error| error.in_value(value);
        let purpose = argument.purpose();
        let measure = Measure { text: argument.text.clone(), is_of_edges: false, purpose, rows: None };
        let quantity = Quantity::parse(&measure).map_err(describe)?;
        let names = Vec::from_iter(quantity.columns());
        if let Some(name) = names.iter().find(|name| PREFIXES.iter().any(|prefix| name.starts_with(prefix))) {
            return Err(format!(
                "bad value `{value}`: an aggregate reads only the edge columns, `src` and `dst` of its frame's rows; move `{name:.200}` out of it"
            ));
        }
        names
            .iter()
            .try_for_each(|name| edge_field(name, &format!("values.{value}"), row_fields).map(drop))?;
        let recorder = quantity.bind(row_fields, &[]).map_err(describe)?;
        let numbers = recorder.blank(0).numbers;
        let word = self.arguments.iter().map(|it| it.term.numbers.words()).sum();
        let term = Term { word, numbers, fold: Fold::of(purpose, numbers) };
        self.arguments.push(BoundArgument {
            text: measure.text,
            recorder,
            columns: quantity.columns_in(row_fields),
            term,
        });
        Ok(())
    }

    fn add_output(&mut self, name: &str, value: &RowValue, calls: Vec<[usize; 2]>) -> Result<(), String> {
        let types =
            Vec::from_iter(calls.iter().filter_map(|&[frame, call]| self.frames[frame].types().nth(call)));
        let value = value.bind(&self.fields, &types).map_err(|error| error.in_value(name))?;
        self.outputs.push(Output { name: name.to_owned(), value, calls });
        Ok(())
    }

    /// Whether it has a `rows_where`.
    pub fn is_selective(&self) -> bool {
        self.selection.is_some()
    }

    /// The columns that its filters read.
    pub fn columns_of_filters(&self) -> impl Iterator<Item = &String> {
        self.edge_filter.columns().iter().chain(self.selection.iter().flat_map(|(_, columns)| columns))
    }

    /// Of some rows, those that pass and those of them that are in the result, given which have both ends in the job's graph.
    pub fn sift<'a>(
        &self,
        in_graph: &Bitmap,
        column: impl Fn(&str) -> &'a Column,
    ) -> Result<[Bitmap; 2], String> {
        let meets = |rows: &Bitmap, others: &Bitmap| rows.intersection(others).count() > 0;
        let answers = self.edge_filter.evaluate(in_graph.len(), &column)?;
        if answers.flawed.iter().any(|(_, rows)| meets(rows, in_graph)) {
            return Err(format!("`edge_where`: {}", Error::overflow()));
        }
        let passing = answers.passing.intersection(in_graph);
        let Some((predicate, _)) = &self.selection else { return Ok([passing.clone(), passing]) };
        let verdicts = predicate.verdicts(passing.len(), &column).map_err(in_rows_where)?;
        if verdicts.overflowed.iter().any(|rows| meets(rows, &passing)) {
            return Err(in_rows_where(Error::overflow()));
        }
        let selected = verdicts.passing.intersection(&passing);
        Ok([passing, selected])
    }

    /// The columns that its aggregates read.
    pub fn columns_of_arguments(&self) -> impl Iterator<Item = &String> {
        self.arguments.iter().flat_map(|argument| &argument.columns)
    }

    /// Each word of each argument in so many rows. A high word is [turned](super::slide::turned).
    pub fn words<'a>(
        &self,
        rows: usize,
        column: impl Fn(&str) -> &'a Column,
    ) -> Result<Vec<Vec<i64>>, String> {
        let indices = Vec::from_iter(0..rows as u32);
        let mut all = Vec::new();
        for BoundArgument { text, recorder, term, .. } in &self.arguments {
            let mut measured = recorder.blank(rows);
            recorder.record(&indices, &column, &mut measured).map_err(|error| error.in_measure(text))?;
            let [words, _] = measured.words;
            match term.numbers.words() {
                1 => all.push(bytemuck::cast_vec(words)),
                _ => all.extend(words_of(words.as_chunks().0.iter().copied(), term.numbers)),
            }
        }
        Ok(all)
    }

    /// The columns that its result is made of.
    pub fn columns_of_result(&self) -> impl Iterator<Item = &String> {
        self.outputs.iter().flat_map(|output| output.value.columns())
    }

    /// So many rows of the result, given the `cells` of each call of each frame.
    pub fn result<'a>(
        &self,
        rows: usize,
        column: impl Fn(&str) -> &'a Column,
        cells: &[Vec<Vec<Cell>>],
    ) -> Result<RowBatch, String> {
        let evaluate = |Output { name, value, calls }: &Output| {
            let of_calls = Vec::from_iter(calls.iter().map(|&[frame, call]| &cells[frame][call][..]));
            value.evaluate(rows, &column, &of_calls).map_err(|error| error.in_value(name))
        };
        Ok(RowBatch { rows, columns: self.outputs.iter().map(evaluate).collect::<Result<_, _>>()? })
    }
}

/// The high word of a cell with its top bit last. It is then near zero for a NULL too, and packs into a bit or two.
#[inline]
pub(super) fn turned(high: u64) -> i64 {
    high.rotate_left(1) as i64
}

/// The low words of some cells, and then their [`turned`] high ones if their type has any.
pub(super) fn words_of(
    cells: impl Iterator<Item = Cell> + Clone,
    numbers: Numbers,
) -> impl Iterator<Item = Vec<i64>> {
    let highs = (numbers.words() == 2).then(|| cells.clone().map(|cell| turned(cell[1])).collect());
    [cells.map(|cell| cell[0] as i64).collect()].into_iter().chain(highs)
}
