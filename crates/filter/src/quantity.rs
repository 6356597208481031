//! What a [`Measure`] computes: a number for each vertex or edge, or the key of a vertex's group.
//!
//! The ends of an edge may be on different nodes. So its expression is cut into *terms*, the largest parts that read only
//! one end. A [`Recorder`] evaluates those at each vertex, and packs them into a record of a few words. Only records
//! travel, and a [`Combiner`] evaluates the rest of the expression from the records of both ends.
//!
//! If all of the expression reads one end, the record is the [words](Numbers::words) of that one value. Otherwise it has its [`terms`].

use std::collections::BTreeSet;

use phantom_format::columns::decimal::USUAL_DIGITS;
use phantom_format::columns::{Bitmap, Column, Field, Kind, Value};
use phantom_format::jobs::{End, Measure, Measured, Number, Numbers, Purpose};

use crate::Verdicts;
use crate::bind::{Test, bind, fewest_nulls, or_untyped_as_null};
use crate::computed::{Computed, Type, union};
use crate::edge_texts::{self, EdgeText};
use crate::error::Error;
use crate::evaluate::Chunk;
use crate::expression::{Expression, Operation, with_digits};
use crate::fixed::Fixed;
use crate::formula::Formula;
use crate::giving_way::Makeup;
use crate::operand::Operand;
use crate::parse::parse;
use crate::scalar::Operator;
use crate::terms::{self, Term};
use crate::{cells, units};

/// The [type](Measured::types) of a term takes so many bits, and its [`Makeup`] those above.
const TYPE_BITS: u32 = 4;

/// A parsed measure, which knows nothing yet of any table.
pub struct Quantity {
    whole: Expression,
    written: Vec<String>,
    purpose: Purpose,
    may_read_edge_columns: bool,
    /// What the names of the columns of each [`End`] begin with.
    prefixes: &'static [&'static str],
    /// By end.
    terms: [Vec<Expression>; 2],
    /// The expression with a column in place of each term, if it reads both ends or an edge column.
    rest: Option<Expression>,
}

impl Quantity {
    /// The name under which it reads the vertices' keys, which are integers that sort as their ids do.
    pub const KEY: &str = "key\0";

    /// Parses a measure, and cuts it into terms.
    pub fn parse(measure: &Measure) -> Result<Self, Error> {
        let whole = match (parse(&measure.text), measure.purpose) {
            (Ok(column @ Expression::Operand(Operand::Column(_))), _) => column,
            (_, Purpose::Key | Purpose::Label) => Expression::Operand(Operand::Column(measure.text.clone())),
            (parsed, _) => parsed?,
        };
        let prefixes: &[&str] = if measure.is_of_edges { &["self.", "other."] } else { &[""] };
        let has_prefix = |name: &&str| prefixes.iter().any(|prefix| name.starts_with(prefix));
        let reads_only_rows = matches!(measure.purpose, Purpose::Condition | Purpose::Weight);
        let names = whole.columns();
        if let Some(name) = names.iter().copied().find(has_prefix).filter(|_| reads_only_rows) {
            return Err(Error(format!(
                "`{name:.200}` is no edge column; only those, `src` and `dst` can be read here"
            )));
        }
        if let Some(name) = names.iter().find(|name| !has_prefix(name)).filter(|_| measure.rows.is_none()) {
            return Err(Error(format!(
                "`{name:.200}` would be an edge column, which needs \"over\": \"rows\" and a load with --edge-columns; \
                 a vertex's columns are `other.{name:.200}` and `self.{name:.200}`"
            )));
        }
        let written = names.iter().map(|&name| name.to_owned()).collect();
        let mut whole = match &measure.rows {
            Some(rows) => {
                let [own, other] = if rows.roles[0] { ["src", "dst"] } else { ["dst", "src"] };
                let id_of = |end: &str| Some(Operand::Column(format!("{end}.id")));
                whole.replacing(&|name| {
                    if name == own { id_of("self") } else { id_of("other").filter(|_| name == other) }
                })
            }
            None => whole,
        };
        whole = comparing_keys(whole);
        if measure.purpose == Purpose::Condition {
            whole = Expression::Operation(Operation::Is(Some(true)), vec![whole]);
        }
        let mut quantity = Self {
            whole,
            written,
            purpose: measure.purpose,
            may_read_edge_columns: measure.rows.is_some(),
            prefixes,
            terms: Default::default(),
            rest: None,
        };
        let whole = quantity.whole.clone();
        match quantity.ends_read_by(&whole) {
            [true, true, _] | [_, _, true] => quantity.rest = Some(quantity.cut(whole)),
            [_, reads_other, _] => quantity.terms[usize::from(reads_other)].push(whole),
        }
        if quantity.terms.iter().any(|terms| terms.len() > Measure::MOST_TERMS) {
            return Err(Error(format!(
                "it reads one end of an edge in more than {} places",
                Measure::MOST_TERMS
            )));
        }
        Ok(quantity)
    }

    /// Why the measure with this `text` has given an overflow.
    pub fn overflow_in(text: &str, purpose: Purpose) -> Error {
        const RESPELLED: &str = "the two ends of an edge spell one UUID or date in different ways, which as text are \
                                 not equal; write them alike";
        let Error(overflow) = Error::overflow_of(purpose.is_exact());
        let Ok(whole) = parse(text) else { return Error(overflow) };
        let equates_ends = |it: &Expression| {
            let is_of_end =
                |name: &&str| ["self.", "other.", "src", "dst"].iter().any(|end| name.starts_with(end));
            matches!(it, Expression::Operation(Operation::Compare(by), _) if !by.orders())
                && it.columns().len() > 1
                && it.columns().iter().any(is_of_end)
        };
        let computes = |it: &Expression| matches!(it, Expression::Operation(Operation::Compute(_), _));
        Error(match has_part(&whole, &equates_ends) {
            true if has_part(&whole, &computes) => format!("{overflow}. Or else {RESPELLED}"),
            true => format!("{RESPELLED}. Or else a decimal has over {} digits", Fixed::PACKED_DIGITS),
            false => overflow,
        })
    }

    /// The names in it as its user wrote them, before `src` and `dst` became the ids of its ends.
    pub fn written(&self) -> &[String] {
        &self.written
    }

    /// The vertex columns that it reads at either end.
    pub fn columns(&self) -> BTreeSet<&str> {
        self.names_at_ends().filter(|&name| name != Self::KEY).collect()
    }

    /// Whether it needs the records of one end.
    pub fn reads(&self, end: End) -> bool {
        !self.terms[end as usize].is_empty()
    }

    /// Whether it also reads [`KEY`](Self::KEY).
    pub fn reads_keys(&self) -> bool {
        self.names_at_ends().any(|name| name == Self::KEY)
    }

    fn names_at_ends(&self) -> impl Iterator<Item = &str> {
        self.whole.columns().into_iter().filter_map(|name| without_prefix(name, self.prefixes))
    }

    /// The edge columns that it reads, and the digits of the decimals among them, if the edges have these `fields`.
    pub fn edge_columns_in(&self, fields: &[Field]) -> BTreeSet<String> {
        let is_of_edges = |name: &&str| without_prefix(name, self.prefixes).is_none();
        with_digits(&self.whole.columns().into_iter().filter(is_of_edges).collect(), fields)
    }

    /// Those, and the digits of the decimals among them, in a table with these `fields`.
    pub fn columns_in(&self, fields: &[Field]) -> BTreeSet<String> {
        with_digits(&self.columns(), fields)
    }

    /// Checks it against the fields of the vertices and of the edges, and prepares it for the vertices.
    pub fn bind(&self, fields: &[Field], edge_fields: &[Field]) -> Result<Recorder, Error> {
        let is_ambiguous = |name: &&str| {
            without_prefix(name, self.prefixes).is_some()
                && edge_fields.iter().any(|field| field.name == *name)
        };
        if let Some(name) =
            self.whole.columns().into_iter().find(is_ambiguous).filter(|_| self.may_read_edge_columns)
        {
            return Err(Error(format!(
                "`{name:.200}` is an edge column, and would also be a vertex's; load the edges with another name for it"
            )));
        }
        let key = self.reads_keys().then(|| Field::new(Self::KEY, Kind::Int));
        let at_end = |prefix| {
            fields
                .iter()
                .chain(&key)
                .map(move |it| Field { name: format!("{prefix}{}", it.name), ..it.clone() })
        };
        let fields = Vec::from_iter(self.prefixes.iter().flat_map(at_end).chain(edge_fields.iter().cloned()));
        if !matches!((self.purpose, &self.whole), (Purpose::Presence | Purpose::Key, Expression::Operand(_)))
        {
            units::refuse_ticks(&self.whole, &fields)?;
        }
        let attempt = |untyped: &[String]| self.recorder(&fields, edge_fields, untyped);
        fewest_nulls(&self.whole, &fields, attempt).map(|(recorder, _)| recorder)
    }

    /// Binds it to the `fields` of both ends and of the edges, of which the `untyped` ones stand as NULLs.
    fn recorder(
        &self,
        fields: &[Field],
        edge_fields: &[Field],
        untyped: &[String],
    ) -> Result<Recorder, Error> {
        let whole = self.whole.with_nulls(untyped);
        let formula = self.bind_value(&whole, fields)?;
        let of_type = formula.of_type;
        if self.purpose == Purpose::Key && matches!(of_type, Type::Float | Type::Float32) {
            return Err(Error("a float cannot name a group; use a column of another type".into()));
        }
        let bind_all = |end: End| {
            self.terms[end as usize]
                .iter()
                .map(|term| Formula::bind(&term.with_nulls(untyped), fields, bind))
                .collect::<Result<_, _>>()
        };
        let is_added = matches!(self.purpose, Purpose::Sum | Purpose::Weight);
        let exact = match of_type {
            Type::Int if is_added && cells::has_whole_decimals(&whole, fields) => {
                Some(Numbers::Decimals([USUAL_DIGITS as u8, 0]))
            }
            _ => cells::numbers_of(&formula, &whole, fields).filter(|_| self.purpose.is_exact()),
        };
        let mut recorder = Recorder {
            terms: [bind_all(End::Own)?, bind_all(End::Other)?],
            untyped: untyped
                .iter()
                .filter(|name| without_prefix(name, self.prefixes).is_some())
                .cloned()
                .collect(),
            prefixes: self.prefixes,
            purpose: self.purpose,
            numbers: exact.unwrap_or_default(),
            is_cut: self.rest.is_some(),
        };
        let Combiner(rest) = self.combiner(&recorder.blank(0), edge_fields)?;
        let mut terms = Vec::from_iter(recorder.terms.iter_mut().flatten());
        for [one, other] in rest.into_iter().flat_map(|rest| rest.texts) {
            if let Some(both) = terms[one].trimmed(fields).zip(terms[other].trimmed(fields)) {
                (*terms[one], *terms[other]) = both;
            }
        }
        Ok(recorder)
    }

    /// Prepares to evaluate it from records like these.
    pub fn combiner(&self, measured: &Measured, edge_fields: &[Field]) -> Result<Combiner, Error> {
        let Some(rest) = &self.rest else { return Ok(Combiner(None)) };
        let mut types = measured.types.iter().map(|&code| Type::ALL[usize::from(code % (1 << TYPE_BITS))]);
        let mut terms = Vec::new();
        for end in End::BOTH {
            let mut offset = 1;
            for (position, of_type) in (0..self.terms[end as usize].len()).zip(&mut types) {
                terms.push(Term { name: term_name(end, position), end, position, offset, of_type });
                offset += terms::width(of_type);
            }
        }
        let mut of_edges = Vec::new();
        let rest = &edge_texts::cut(rest, &terms, edge_fields, &mut of_edges);
        let mut texts = Vec::new();
        let all_terms = Vec::from_iter(terms.iter().chain(of_edges.iter().map(|it| &it.term)).cloned());
        find_compared_texts(rest, &all_terms, &mut texts)?;
        texts.retain(|pair| pair.iter().all(|&term| term < terms.len()));
        let fields = Vec::from_iter(
            terms
                .iter()
                .zip(measured.types.iter().map(|code| Makeup::unpacked(code >> TYPE_BITS)))
                .flat_map(|(term, makeup)| term.packed_type().fields(&term.name).map(move |it| makeup.on(it)))
                .chain(of_edges.iter().map(|it| Field::new(&it.term.name, Kind::Int)))
                .chain(edge_fields.iter().cloned()),
        );
        let (formula, untyped) = or_untyped_as_null(rest, &fields, |rest| self.bind_value(rest, &fields))?;
        Ok(Combiner(Some(Rest { terms, texts, of_edges, formula, untyped, numbers: measured.numbers })))
    }

    fn bind_value(&self, expression: &Expression, fields: &[Field]) -> Result<Formula<Test>, Error> {
        let formula = Formula::bind(expression, fields, bind)?;
        let wanted = match self.purpose {
            Purpose::Label if !matches!(formula.of_type, Type::Int | Type::Text | Type::Null) => {
                "an integer or text"
            }
            Purpose::Extreme if formula.of_type.is_string() => "a number, a boolean or a time",
            Purpose::Number | Purpose::Sum | Purpose::Spread | Purpose::Weight
                if !formula.of_type.is_number() =>
            {
                "a number or a boolean"
            }
            _ => return Ok(formula),
        };
        Err(Error(format!("it must be {wanted}, and is {}", formula.of_type.kind())))
    }

    /// Whether an expression reads each [`End`], and then whether it reads an edge column.
    fn ends_read_by(&self, expression: &Expression) -> [bool; 3] {
        let mut reads = [false; 3];
        for name in expression.columns() {
            reads[self.prefixes.iter().position(|&prefix| name.starts_with(prefix)).unwrap_or(2)] = true;
        }
        reads
    }

    /// Moves the terms out of an expression.
    fn cut(&mut self, expression: Expression) -> Expression {
        match (self.ends_read_by(&expression), expression) {
            ([true, true, _] | [_, _, true], Expression::Operation(operation, parts)) => {
                Expression::Operation(operation, parts.into_iter().map(|part| self.cut(part)).collect())
            }
            ([false, false, _], of_neither_end) => of_neither_end,
            ([_, reads_other, _], term) => {
                let end = End::BOTH[usize::from(reads_other)];
                let terms = &mut self.terms[end as usize];
                terms.push(term);
                Expression::Operand(Operand::Column(term_name(end, terms.len() - 1)))
            }
        }
    }
}

/// The same expression, with keys wherever it compares the ids of an edge's two ends. Packed text has no order.
fn comparing_keys(expression: Expression) -> Expression {
    let key_of = |part: &Expression| match part {
        Expression::Operand(Operand::Column(name)) if matches!(name.as_str(), "self.id" | "other.id") => {
            Some(Expression::Operand(Operand::Column(name.replace("id", Quantity::KEY))))
        }
        _ => None,
    };
    let Expression::Operation(operation, parts) = expression else { return expression };
    match (&operation, &parts[..]) {
        (Operation::Compare(_), [a, b]) if let (Some(a), Some(b)) = (key_of(a), key_of(b)) => {
            Expression::Operation(operation, vec![a, b])
        }
        // Only an operand may be written twice. Copies of anything that nests would double at each level.
        (Operation::Between, [Expression::Operand(it), ..])
            if parts.iter().filter_map(key_of).count() > 1 =>
        {
            let it = Expression::Operand(it.clone());
            let compare = |(bound, operator)| {
                comparing_keys(Expression::Operation(Operation::Compare(operator), vec![it.clone(), bound]))
            };
            let bounds = parts.into_iter().skip(1).zip([Operator::AT_LEAST, Operator::AT_MOST]);
            Expression::Operation(Operation::All, bounds.map(compare).collect())
        }
        _ => Expression::Operation(operation, parts.into_iter().map(comparing_keys).collect()),
    }
}

fn has_part(expression: &Expression, is_wanted: &impl Fn(&Expression) -> bool) -> bool {
    is_wanted(expression) || expression.parts().iter().any(|part| has_part(part, is_wanted))
}

fn term_name(end: End, position: usize) -> String {
    format!("{end:?} {position}\0")
}

/// The name of a vertex's column, unless this is an edge's.
fn without_prefix<'a>(name: &'a str, prefixes: &[&str]) -> Option<&'a str> {
    prefixes.iter().find_map(|prefix| name.strip_prefix(prefix))
}

/// Adds the numbers of the `terms` of text to the `pairs`. A hash says nothing of its text but whether it is another's.
fn find_compared_texts(
    expression: &Expression,
    terms: &[Term],
    pairs: &mut Vec<[usize; 2]>,
) -> Result<(), Error> {
    let text = |part: &Expression| terms::text_named(part, terms);
    match expression {
        Expression::Operation(Operation::Compare(operator), parts)
            if !operator.orders()
                && let [Some(one), Some(other)] = Vec::from_iter(parts.iter().map(text))[..] =>
        {
            pairs.push([one, other]);
            Ok(())
        }
        _ if text(expression).is_some() => Err(Error(
            "text at one end of an edge meets text at the other, or of the edge, only in = or <>".into(),
        )),
        _ => expression.parts().iter().try_for_each(|part| find_compared_texts(part, terms, pairs)),
    }
}

/// Makes the records of a measure from the columns of some vertices.
pub struct Recorder {
    terms: [Vec<Formula<Test>>; 2],
    /// The columns that were bound as NULLs.
    untyped: Vec<String>,
    prefixes: &'static [&'static str],
    purpose: Purpose,
    /// That of the whole expression.
    numbers: Numbers,
    is_cut: bool,
}

impl Recorder {
    /// Room for the records of so many vertices.
    pub fn blank(&self, vertices: usize) -> Measured {
        let widths = self.terms.each_ref().map(|terms| match self.purpose {
            _ if terms.is_empty() => 0,
            Purpose::Key | Purpose::Label => Measured::NO_KEY.len(),
            _ if self.is_cut => 1 + terms.iter().map(|term| terms::width(term.of_type)).sum::<usize>(),
            _ => self.numbers.words(),
        });
        Measured {
            types: self
                .terms
                .iter()
                .flatten()
                .map(|term| term.makeup.packed() << TYPE_BITS | term.of_type as u8)
                .collect(),
            numbers: self.numbers,
            widths,
            words: widths.map(|width| vec![0; width * vertices]),
        }
    }

    /// The values in so many rows of a measure that is not cut, and reads only its own end.
    pub(crate) fn compute<'a>(
        &self,
        rows: usize,
        column: impl Fn(&str) -> &'a Column,
    ) -> Result<Computed, Error> {
        let chunk = Chunk::new(rows, &column);
        chunk.check_untyped(&self.untyped)?;
        self.terms[End::Own as usize][0].compute(&chunk)
    }

    /// Fills in the records at some `indices`. `column` gives each of the [columns](Quantity::columns_in), with a row for each.
    pub fn record<'a>(
        &self,
        indices: &[u32],
        column: impl Fn(&str) -> &'a Column,
        measured: &mut Measured,
    ) -> Result<(), Error> {
        let column = |name: &str| column(without_prefix(name, self.prefixes).expect("a term reads one end"));
        let chunk = Chunk::new(indices.len(), &column);
        chunk.check_untyped(&self.untyped)?;
        for ((terms, words), width) in self.terms.iter().zip(&mut measured.words).zip(measured.widths) {
            let mut offset = 0;
            for (position, term) in terms.iter().enumerate() {
                let computed = term.compute(&chunk)?;
                if !self.purpose.is_key() && !self.is_cut {
                    let values = cells::words(computed, self.numbers);
                    match width {
                        1 => scatter::<1>(&values, indices, words),
                        _ => scatter::<2>(&values, indices, words),
                    }
                    continue;
                }
                let place = offset..offset + terms::width(term.of_type);
                offset = place.end;
                for (row, &index) in indices.iter().enumerate() {
                    let record = &mut words[index as usize * width..][..width];
                    if self.purpose.is_key() {
                        record.copy_from_slice(&key_at(&computed, row));
                    } else if let [flags, words @ ..] = record {
                        terms::pack(&computed, row, position, flags, &mut words[place.clone()]);
                    }
                }
            }
        }
        Ok(())
    }
}

/// A decimal's float tells it from all others, unless it has digits too.
fn key_at(computed: &Computed, row: usize) -> [u64; 2] {
    let digits = computed.digits.as_ref().map(|digits| digits.get(row));
    terms::packed(match (computed.column.get(row), digits) {
        (Value::Float(_), Some(digits @ Value::String(_))) => digits,
        (Value::Float(float), _) => Value::Float(float + 0.0),
        (value, _) => value,
    })
}

/// Copies records of `N` words to their `indices`.
fn scatter<const N: usize>(records: &[u64], indices: &[u32], to: &mut [u64]) {
    let (to, _) = to.as_chunks_mut::<N>();
    indices.iter().zip(records.as_chunks().0).for_each(|(&index, &record)| to[index as usize] = record);
}

/// Evaluates a measure on edges, from the records of their ends.
pub struct Combiner(Option<Rest>);

/// What is left of an expression once its terms are cut out.
struct Rest {
    terms: Vec<Term>,
    /// The numbers of each two terms of text that are compared.
    texts: Vec<[usize; 2]>,
    of_edges: Vec<EdgeText>,
    formula: Formula<Test>,
    numbers: Numbers,
    /// The edge columns that were bound as NULLs.
    untyped: Vec<String>,
}

impl Combiner {
    /// The [words](Numbers::words) of each of one or more `edges`, given the records of each [`End`], edge by edge. `column` gives each of the
    /// [edge columns](Quantity::edge_columns_in), and only those can make it fail.
    pub fn numbers<'a>(
        &self,
        records: [&[u64]; 2],
        edges: usize,
        column: impl Fn(&str) -> &'a Column,
    ) -> Result<Vec<u64>, Error> {
        match &self.0 {
            Some(rest) => {
                rest.compute(records, edges, column).map(|computed| cells::words(computed, rest.numbers))
            }
            None => Ok(records.concat()),
        }
    }

    /// As [`numbers`](Self::numbers), for a [condition](Purpose::Condition).
    pub fn verdicts<'a>(
        &self,
        records: [&[u64]; 2],
        edges: usize,
        column: impl Fn(&str) -> &'a Column,
    ) -> Result<Verdicts, Error> {
        let Some(rest) = &self.0 else {
            let words = records.concat();
            let [passing, overflowed] =
                [Number::of(1.0), Number::OVERFLOWED].map(|it| Bitmap::matching(&words, |word| word == it.0));
            return Ok(Verdicts { passing, overflowed: Some(overflowed) });
        };
        let Computed { column: Column::Bool(truths), overflowed, .. } =
            rest.compute(records, edges, column)?
        else {
            unreachable!("a condition is a boolean")
        };
        let passing = overflowed.as_ref().map_or(truths.values().clone(), |rows| truths.values() & &!rows);
        Ok(Verdicts { passing: passing.into(), overflowed: overflowed.map(Bitmap::from) })
    }
}

impl Rest {
    fn compute<'a>(
        &self,
        records: [&[u64]; 2],
        edges: usize,
        column: impl Fn(&str) -> &'a Column,
    ) -> Result<Computed, Error> {
        let unpack = |term: &Term| term.unpack(records[term.end as usize], edges);
        let mut given = Vec::from_iter(self.terms.iter().map(|term| (term.name.as_str(), unpack(term))));
        // Such a comparison has no sure outcome, so it counts as an overflow.
        for &[one, other] in &self.texts {
            let respelled = self.terms[one].respelled(&self.terms[other], records, edges);
            let overflowed = &mut given[one].1.overflowed;
            *overflowed = union(overflowed.as_ref(), respelled.as_ref());
        }
        for text in &self.of_edges {
            given.push((
                &text.term.name,
                text.compute(&Chunk::new(edges, &column), edges, &self.terms, records)?,
            ));
        }
        let chunk = Chunk { given: &given, ..Chunk::new(edges, &column) };
        chunk.check_untyped(&self.untyped)?;
        self.formula.compute(&chunk)
    }
}
