//! One of a job's `values`: an expression whose operands are literals and *calls* of aggregate functions.
//!
//! ```text
//! call = COUNT "(" "*" ")" [ filter ] | (COUNT | SUM | AVG | MIN | MAX | STDDEV) "(" expression ")" [ filter ]
//! filter = FILTER "(" WHERE expression ")"
//! ```
//!
//! The calls are cut out of the text, and whoever aggregates them needs to know nothing of the rest. That is an ordinary
//! expression, with a column in place of each call. A `FILTER` becomes a `CASE` around the argument.

use phantom_format::columns::Field;
use phantom_format::jobs::{Cell, Function, Numbers};

use crate::bind::bind;
use crate::cells;
use crate::error::Error;
use crate::evaluate::Chunk;
use crate::expression::Expression;
use crate::formula::Formula;
use crate::operand::Operand;
use crate::parse::parse;
use crate::tokens::{Token, Tokens};

const FUNCTIONS: [(&str, Function); 7] = [
    ("count", Function::Count),
    ("sum", Function::Sum),
    ("avg", Function::Average),
    ("min", Function::Least),
    ("max", Function::Greatest),
    ("stddev", Function::Deviation),
    ("stddev_samp", Function::Deviation),
];

const NEEDS_A_CALL: &str = "count(*), or count, sum, avg, min, max or stddev of an expression";

/// So many rows are evaluated together.
const ROWS_AT_ONCE: usize = 8192;

/// One call of an aggregate function.
#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    /// What is computed.
    pub function: Function,
    /// An expression that is NULL in the rows that its `FILTER` leaves out. It is empty for a plain `count(*)`.
    pub argument: String,
}

/// A parsed value, which knows nothing of any table.
pub struct Calculation {
    /// Each with the name of the column that stands for it.
    calls: Vec<(Call, String)>,
    rest: Expression,
}

impl Calculation {
    /// The most calls that may be written in one.
    pub const MOST_CALLS: usize = 32;

    /// Parses all of a value but the arguments of its calls.
    pub fn parse(text: &str) -> Result<Self, Error> {
        let mut calls = Vec::new();
        let mut rest = String::new();
        let mut uncopied = text;
        let mut tokens = Tokens::new(text)?;
        while *tokens.peek() != Token::End {
            let start = tokens.rest();
            let Some(function) = function_at(&tokens)? else {
                tokens.advance()?;
                continue;
            };
            if calls.len() == Self::MOST_CALLS {
                return Err(Error(format!("it has more than {} aggregates", Self::MOST_CALLS)));
            }
            let call = read_call(function, &mut tokens)?;
            let written = before(start, tokens.rest());
            // It is as long as the call, so that a message about the rest counts the user's own characters.
            let stand_in = format!("\"\0{}\"", calls.len());
            rest.extend([before(uncopied, start), &stand_in]);
            rest.extend(written.chars().skip(stand_in.len()).map(|_| ' '));
            uncopied = tokens.rest();
            calls.push((call, format!("{:.60}{}\0", written.trim_end(), "\0".repeat(calls.len()))));
        }
        if calls.is_empty() {
            return Err(Error(format!("it must be {NEEDS_A_CALL}, or be computed from those")));
        }
        let rest = parse(&(rest + uncopied))?;
        let call_named = |name: &str| calls.get(name.strip_prefix('\0')?.parse::<usize>().ok()?);
        if let Some(name) = rest.columns().into_iter().find(|name| call_named(name).is_none()) {
            return Err(Error(format!("`{name:.200}` must be inside an aggregate: {NEEDS_A_CALL}")));
        }
        let rest = rest.replacing(&|name| call_named(name).map(|(_, name)| Operand::Column(name.clone())));
        Ok(Self { calls, rest })
    }

    /// Its calls, as they are written.
    pub fn calls(&self) -> impl Iterator<Item = &Call> {
        self.calls.iter().map(|(call, _)| call)
    }

    /// Its type and its value in some rows, given those of each of its calls. An overflow is a value like any other.
    pub fn evaluate(&self, mut calls: Vec<(Numbers, Vec<Cell>)>) -> Result<(Numbers, Vec<Cell>), Error> {
        if matches!(self.rest, Expression::Operand(_)) {
            return Ok(calls.remove(0));
        }
        let names = || self.calls.iter().map(|(_, name)| name.as_str());
        let fields_of = |(name, &(numbers, _)): (&str, &(Numbers, _))| {
            cells::type_of(numbers)
                .fields(name)
                .map(move |field| Field { precision: numbers.precision(), ..field })
        };
        let fields = Vec::from_iter(names().zip(&calls).flat_map(fields_of));
        let formula = Formula::bind(&self.rest, &fields, bind)?;
        let numbers = cells::numbers_of(formula.of_type, &self.rest, &fields)
            .ok_or_else(|| Error("it gives text, and a value is a number, a boolean or a time".into()))?;
        let rows = calls[0].1.len();
        let mut values = Vec::with_capacity(rows);
        for first in (0..rows).step_by(ROWS_AT_ONCE) {
            let range = first..rows.min(first + ROWS_AT_ONCE);
            let computed =
                calls.iter().map(|(numbers, cells)| cells::computed(&cells[range.clone()], *numbers));
            let given = Vec::from_iter(names().zip(computed));
            let chunk =
                Chunk { given: &given, ..Chunk::new(range.len(), &|_| unreachable!("all are given")) };
            let words = cells::words(formula.compute(&chunk)?, numbers);
            values.extend(words.chunks(numbers.words()).map(|words| [words[0], *words.get(1).unwrap_or(&0)]));
        }
        Ok((numbers, values))
    }
}

/// What a `text` has before its `end`.
fn before<'a>(text: &'a str, end: &str) -> &'a str {
    &text[..text.len() - end.len()]
}

/// The aggregate function whose call begins here, if one does.
fn function_at(tokens: &Tokens) -> Result<Option<Function>, Error> {
    let function = FUNCTIONS.into_iter().find(|(name, _)| tokens.is(name));
    if function.is_none() && !tokens.is("last") {
        return Ok(None);
    }
    let mut ahead = tokens.clone();
    ahead.advance()?;
    match function {
        _ if !ahead.is("(") => Ok(None),
        Some((_, function)) => Ok(Some(function)),
        None => {
            Err(Error("`last` needs rows in order of time, and these have no order; use min or max".into()))
        }
    }
}

fn read_call(function: Function, tokens: &mut Tokens) -> Result<Call, Error> {
    tokens.advance()?;
    tokens.expect("(")?;
    let counts_rows = function == Function::Count && tokens.eat("*")?;
    let argument = if counts_rows { tokens.expect(")").map(|()| "")? } else { up_to_parenthesis(tokens)? };
    let mut condition = None;
    if tokens.eat("FILTER")? {
        tokens.expect("(")?;
        tokens.expect("WHERE")?;
        condition = Some(up_to_parenthesis(tokens)?);
    }
    if tokens.is("OVER") {
        return Err(Error(
            "OVER needs a frame, and this job has none; pick rows with FILTER (WHERE ...)".into(),
        ));
    }
    Ok(match condition {
        None if counts_rows => Call { function: Function::CountRows, argument: String::new() },
        None => Call { function, argument: argument.to_owned() },
        Some(condition) => {
            let argument = match function {
                _ if counts_rows => format!("CASE WHEN ({condition}) THEN 1 END"),
                // Text at one end of an edge could not be chosen by a condition on the other.
                Function::Count => format!("CASE WHEN ({condition}) AND ({argument}) IS NOT NULL THEN 1 END"),
                _ => format!("CASE WHEN ({condition}) THEN ({argument}) END"),
            };
            Call { function, argument }
        }
    })
}

/// Moves past the parenthesis that closes the one before, and gives the text between them.
fn up_to_parenthesis<'a>(tokens: &mut Tokens<'a>) -> Result<&'a str, Error> {
    if tokens.is(")") {
        return Err(tokens.expected("an expression"));
    }
    let start = tokens.rest();
    let mut depth = 0usize;
    while (depth > 0 || !tokens.is(")")) && *tokens.peek() != Token::End {
        if function_at(tokens)?.is_some() {
            return Err(Error(
                "an aggregate cannot be inside another; compute the inner one in a job that this `uses`"
                    .into(),
            ));
        }
        depth = depth + usize::from(tokens.is("(")) - usize::from(tokens.is(")"));
        tokens.advance()?;
    }
    // The end of a line may be that of a comment.
    let inside = before(start, tokens.rest()).trim_end_matches(' ');
    tokens.expect(")").map(|()| inside)
}

#[cfg(test)]
mod tests {
    use phantom_format::jobs::Units;

    use super::*;

    #[test]
    fn calls_are_found_by_tokens_and_not_inside_strings_or_comments() {
        let text =
            "SUM( a * (b + 1) ) / count(*) - count(x = ')' -- max(\n) filter (where sum > 1) /* min(y) */";
        let calls = Vec::from_iter(
            Calculation::parse(text).unwrap().calls().map(|it| (it.function, it.argument.clone())),
        );
        let filtered = "CASE WHEN (sum > 1) AND (x = ')' -- max(\n) IS NOT NULL THEN 1 END";
        let expected =
            [(Function::Sum, "a * (b + 1)"), (Function::CountRows, ""), (Function::Count, filtered)];
        assert_eq!(calls, expected.map(|(function, argument)| (function, argument.to_owned())));
    }

    #[test]
    fn what_is_no_value_is_refused_with_its_cause() {
        for (text, clue) in [
            ("sum(a) / b", "`b` must be inside an aggregate"),
            ("1", "must be count(*), or"),
            ("sum(max(a))", "inside another"),
            ("count(*) FILTER (WHERE count(*) > 1)", "inside another"),
            ("count(*) FILTER (a > 1)", "Expected WHERE"),
            ("last(a)", "`last`"),
            ("sum(a) OVER p", "OVER"),
            ("sum()", "Expected an expression"),
            ("sum(a", "Expected )"),
            ("median(a) + sum(a)", "unexpected median"),
            ("sum(abc) sum(b)", "character 10"),
            (&["count(*)"; 33].join("+"), "more than 32"),
        ] {
            let error = Calculation::parse(text).err().unwrap().to_string();
            assert!(error.contains(clue), "{text}: {error}");
        }
    }

    #[test]
    fn an_overflow_counts_only_where_it_is_needed() {
        let calculation = Calculation::parse("CASE WHEN count(*) > 1 THEN sum(a) * 0.5 ELSE 7 END").unwrap();
        let counts = [1, 2, 2].map(|it| Units::of(it).0).to_vec();
        let sums = vec![Units::OVERFLOWED.0, Units::OVERFLOWED.0, Units::of(-5).0];
        let given = vec![(Numbers::Integers, counts), (Numbers::Decimals([38, 2]), sums)];
        let expected = vec![Units::of(7_000).0, Units::OVERFLOWED.0, Units::of(-25).0];
        assert_eq!(calculation.evaluate(given), Ok((Numbers::Decimals([38, 3]), expected)));
    }
}
