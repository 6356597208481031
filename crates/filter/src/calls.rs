//! One of a job's `values`: an expression whose operands are literals and *calls* of aggregate functions.
//!
//! ```text
//! call = COUNT "(" "*" ")" [ filter ] | (COUNT | SUM | AVG | MIN | MAX | STDDEV) "(" expression ")" [ filter ]
//! filter = FILTER "(" WHERE expression ")"
//! ```
//!
//! In a job that has frames, each call goes on with `OVER` and the name of one. It may then also be of `LAST`, and columns may
//! stand outside the calls.
//!
//! The calls are cut out of the text, and whoever aggregates them needs to know nothing of the rest. That is an ordinary
//! expression, with a column in place of each call. A `FILTER` becomes a `CASE` around the argument.

use phantom_format::columns::Field;
use phantom_format::jobs::{Cell, Function, Numbers};

use crate::aggregates::FUNCTIONS;
use crate::bind::{bind, or_untyped_as_null};
use crate::cells;
use crate::error::Error;
use crate::evaluate::Chunk;
use crate::expression::Expression;
use crate::formula::Formula;
use crate::giving_way::Makeup;
use crate::operand::Operand;
use crate::parse::parse;
use crate::tokens::{Token, Tokens};

const NEEDS_A_CALL: &str = "count(*), or count, sum, avg, min, max or stddev of an expression";

/// A job's values are parsed several times before it has run, so what is more than skimmed is short.
const LONGEST_REST: usize = 2_000;

/// So many rows are evaluated together.
const ROWS_AT_ONCE: usize = 8192;

/// One call of an aggregate function.
#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    /// What is computed.
    pub function: Function,
    /// An expression that is NULL in the rows that its `FILTER` leaves out. It is empty for a plain `count(*)`.
    pub argument: String,
    /// The name after its `OVER`.
    pub frame: Option<String>,
    /// Whether it is of only the latest rows in which its argument is not NULL.
    pub is_of_latest: bool,
}

/// A parsed value, which knows nothing of any table.
pub struct Calculation {
    /// Each with the name of the column that stands for it.
    pub(crate) calls: Vec<(Call, String)>,
    pub(crate) rest: Expression,
}

impl Calculation {
    /// The most calls that may be written in one.
    pub const MOST_CALLS: usize = 32;

    /// Parses all of a value but the arguments of its calls.
    pub fn parse(text: &str) -> Result<Self, Error> {
        Self::cut(text, false)
    }

    /// The same in a job that has frames. Those may be of any length.
    pub(crate) fn parse_over_frames(text: &str) -> Result<Self, Error> {
        Self::cut(text, true)
    }

    fn cut(text: &str, has_frames: bool) -> Result<Self, Error> {
        let mut calls = Vec::new();
        // The text before each call, and then that after the last.
        let mut between = Vec::new();
        let mut written = Vec::new();
        let mut uncopied = text;
        let mut in_calls = 0;
        let mut tokens = Tokens::new(text)?;
        loop {
            let start = tokens.rest();
            if !has_frames && before(text, start).len() - in_calls > LONGEST_REST {
                return Err(Error(format!("it has more than {LONGEST_REST} bytes outside its aggregates")));
            }
            let Some(function) = function_at(&tokens, has_frames)? else {
                match tokens.advance()? {
                    Token::End => break,
                    _ => continue,
                }
            };
            if calls.len() == Self::MOST_CALLS {
                return Err(Error(format!("it has more than {} aggregates", Self::MOST_CALLS)));
            }
            let call = read_call(function, &mut tokens, has_frames)?;
            between.push(before(uncopied, start));
            uncopied = tokens.rest();
            let whole = before(start, uncopied);
            written.push(whole);
            in_calls += whole.len();
            // Messages show the name of its column, but not the NULs that tell it from any other.
            calls.push((call, format!("{:.60}{}", whole.trim_end(), "\0".repeat(1 + calls.len()))));
        }
        if calls.is_empty() && !has_frames {
            return Err(Error(format!("it must be {NEEDS_A_CALL}, or be computed from those")));
        }
        let parse_rest = |width: fn(&str) -> usize| {
            let stand_in = |(number, call): (usize, &&str)| {
                let name = format!("\"\0{number}\" ");
                name.clone() + &" ".repeat(width(call).saturating_sub(name.len()))
            };
            let pieces = between.iter().zip(written.iter().enumerate().map(stand_in));
            parse(&(String::from_iter(pieces.map(|(text, call)| format!("{text}{call}"))) + uncopied))
        };
        // If each call's column takes the room that the call did, a message counts the user's own characters.
        let rest = parse_rest(|_| 0)
            .map_err(|error| parse_rest(|call| call.chars().count()).err().unwrap_or(error))?;
        let call_named = |name: &str| calls.get(name.strip_prefix('\0')?.parse::<usize>().ok()?);
        if let Some(name) = rest.columns().into_iter().find(|name| !has_frames && call_named(name).is_none())
        {
            return Err(Error(format!("`{name:.200}` must be inside an aggregate: {NEEDS_A_CALL}")));
        }
        let rest = rest.replacing(&|name| call_named(name).map(|(_, name)| Operand::Column(name.clone())));
        Ok(Self { calls, rest })
    }

    /// Its calls, as they are written.
    pub fn calls(&self) -> impl Iterator<Item = &Call> {
        self.calls.iter().map(|(call, _)| call)
    }

    /// The fields of the columns that stand for its calls, if those have these types.
    pub(crate) fn fields_of_calls(&self, types: &[Numbers]) -> impl Iterator<Item = Field> {
        self.calls.iter().zip(types).flat_map(|((_, name), &numbers)| {
            let makeup = match numbers {
                Numbers::Amounts { factors, .. } => Makeup::of_text(factors),
                _ => Makeup::default(),
            };
            let typed = move |field| makeup.on(Field { precision: numbers.precision(), ..field });
            cells::type_of(numbers).fields(name).map(typed)
        })
    }

    /// Its type and its value in some rows, given those of each of its calls. An overflow is a value like any other.
    pub fn evaluate(&self, mut calls: Vec<(Numbers, Vec<Cell>)>) -> Result<(Numbers, Vec<Cell>), Error> {
        if matches!(self.rest, Expression::Operand(_)) {
            return Ok(calls.remove(0));
        }
        let names = || self.calls.iter().map(|(_, name)| name.as_str());
        let types = Vec::from_iter(calls.iter().map(|&(numbers, _)| numbers));
        let fields = Vec::from_iter(self.fields_of_calls(&types));
        let (formula, nulls) =
            or_untyped_as_null(&self.rest, &fields, |rest| Formula::bind(rest, &fields, bind))?;
        let numbers = cells::numbers_of(&formula, &self.rest.with_nulls(&nulls), &fields)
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
fn function_at(tokens: &Tokens, has_frames: bool) -> Result<Option<Function>, Error> {
    let function = FUNCTIONS.into_iter().find(|(name, _)| tokens.is(name));
    if function.is_none() && !tokens.is("last") {
        return Ok(None);
    }
    let mut ahead = tokens.clone();
    ahead.advance()?;
    match function {
        _ if !ahead.is("(") => Ok(None),
        Some((_, function)) => Ok(Some(function)),
        None if has_frames => Ok(Some(Function::Greatest)),
        None => {
            Err(Error("`last` needs rows in order of time, and these have no order; use min or max".into()))
        }
    }
}

fn read_call(function: Function, tokens: &mut Tokens, has_frames: bool) -> Result<Call, Error> {
    let is_of_latest = tokens.is("last");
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
    let frame = read_frame(tokens, has_frames)?;
    let (function, argument) = match condition {
        None if counts_rows => (Function::CountRows, String::new()),
        None => (function, argument.to_owned()),
        Some(condition) => {
            let argument = match function {
                _ if counts_rows => format!("CASE WHEN ({condition}) THEN 1 END"),
                // Text at one end of an edge could not be chosen by a condition on the other.
                Function::Count => format!("CASE WHEN ({condition}) AND ({argument}) IS NOT NULL THEN 1 END"),
                _ => format!("CASE WHEN ({condition}) THEN ({argument}) END"),
            };
            (function, argument)
        }
    };
    Ok(Call { function, argument, frame, is_of_latest })
}

fn read_frame(tokens: &mut Tokens, has_frames: bool) -> Result<Option<String>, Error> {
    let refusal = match (tokens.eat("OVER")?, has_frames) {
        (false, false) => return Ok(None),
        (true, false) => "OVER needs a frame, and this job has none; pick rows with FILTER (WHERE ...)",
        (false, true) => {
            "an aggregate needs OVER and the name of one of the job's `frames`, as in count(*) OVER p"
        }
        (true, true) => match tokens.advance()? {
            _ if tokens.is("FILTER") => "FILTER (WHERE ...) comes before OVER",
            Token::Word(name) => return Ok(Some(name.to_owned())),
            Token::QuotedName(name) => return Ok(Some(name.into_owned())),
            _ => {
                "OVER is followed by the name of one of the job's `frames`, which is where a frame is described"
            }
        },
    };
    Err(Error(refusal.into()))
}

/// Moves past the parenthesis that closes the one before, and gives the text between them.
fn up_to_parenthesis<'a>(tokens: &mut Tokens<'a>) -> Result<&'a str, Error> {
    if tokens.is(")") {
        return Err(tokens.expected("an expression"));
    }
    let start = tokens.rest();
    tokens.skip_to_parenthesis()?;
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
            (&format!("count(*){}", " + 1".repeat(600)), "2000 bytes"),
            ("sum('a)", "never closed"),
            ("count(*) FILTER (a > 1)", "Expected WHERE"),
            ("last(a)", "`last`"),
            ("sum(a) OVER p", "OVER"),
            ("sum()", "Expected an expression"),
            ("sum(a", "Expected )"),
            ("median(a) + sum(a)", "unexpected median"),
            ("sum(abcdef) + * 2", "character 15"),
            (&["count(*)"; 33].join("+"), "more than 32"),
        ] {
            let error = Calculation::parse(text).err().unwrap().to_string();
            assert!(error.contains(clue), "{text}: {error}");
        }
    }

    #[test]
    fn a_literal_gives_a_product_all_the_places_that_it_is_written_with() {
        let given = vec![(Numbers::Decimals([38, 2]), vec![Units::of(100).0])];
        let product = Calculation::parse("sum(a) * -1.50").unwrap().evaluate(given);
        assert_eq!(product, Ok((Numbers::Decimals([38, 4]), vec![Units::of(-15_000).0])));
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
