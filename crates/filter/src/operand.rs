//! The things that a filter compares: columns, literals and lists of literals.

use std::fmt;

use phantom_format::columns::{Field, Kind, decimal, time};

use super::error::Error;
use super::exact::Exact;
use super::tokens::{Token, Tokens};

/// How deeply parentheses, signs, `NOT` and `IS` may nest. It bounds the stack of every walk over a filter.
pub const MOST_DEPTH: usize = 64;

/// Words that name a column only in quotes. Other keywords of SQL, such as `user` and `date`, need none.
const RESERVED: [&str; 6] = ["AND", "OR", "NOT", "IN", "IS", "BETWEEN"];

#[derive(Clone, Debug)]
pub enum Operand {
    Column(String),
    Literal(Literal),
}

#[derive(Clone, Debug)]
pub enum Literal {
    Null,
    Bool(bool),
    /// This is wider than a column's integers, so that a literal just past their range stays exact.
    Int(i128),
    /// A number with a point or an exponent: the nearest float, its place among the integers unless it is vast, its
    /// plain form unless it has an exponent, and how many places were written after its point.
    Float(f64, Option<Exact>, Option<String>, usize),
    Text(String),
    /// Days since 1970.
    Date(i32),
    /// Microseconds since 1970.
    Time(Exact),
}

impl Literal {
    /// The date that a `text` spells, unless it has a time of day.
    pub fn date(text: &str) -> Option<Self> {
        let midnight =
            Exact::of_time(text.split([' ', 'T']).next()?).filter(|&it| Exact::of_time(text) == Some(it))?;
        (midnight.floor / i128::from(time::DAY)).try_into().ok().map(Self::Date)
    }

    /// Whether it is a number such as `1e-1`, which is a double.
    pub fn has_exponent(&self) -> bool {
        matches!(self, Self::Float(_, _, None, _))
    }

    /// NULL has no kind, and compares with anything.
    pub fn kind(&self) -> Option<Kind> {
        match self {
            Self::Null => None,
            Self::Bool(_) => Some(Kind::Bool),
            Self::Int(_) => Some(Kind::Int),
            Self::Float(..) => Some(Kind::Float),
            Self::Text(_) => Some(Kind::Text),
            Self::Date(_) => Some(Kind::Date),
            Self::Time(_) => Some(Kind::Timestamp),
        }
    }

    /// The same number after a plus or a minus, unless it is no number.
    pub fn with_sign(&self, is_minus: bool) -> Option<Self> {
        let negated = |plain: &String| match plain.strip_prefix('-') {
            Some(unsigned) => Some(unsigned.to_owned()),
            None => decimal::plain(&format!("-{plain}")),
        };
        match self {
            Self::Int(_) | Self::Float(..) if !is_minus => Some(self.clone()),
            Self::Int(value) => Some(Self::Int(-value)),
            Self::Float(value, exact, plain, places) => Some(Self::Float(
                -value,
                exact.map(Exact::negated),
                plain.as_ref().and_then(negated),
                *places,
            )),
            _ => None,
        }
    }

    /// What it stands for beside a float of 32 bits. As in DuckDB, a literal with an exponent stays a double.
    pub fn as_float32(&self) -> Option<f32> {
        match self {
            Self::Int(value) => Some(*value as f32),
            Self::Float(.., Some(plain), _) => plain.parse().ok(),
            _ => None,
        }
    }
}

impl Operand {
    /// Reads one operand, which is already `depth` deep in its filter.
    pub fn parse(tokens: &mut Tokens, depth: usize) -> Result<Self, Error> {
        if depth > MOST_DEPTH {
            return Err(Error::too_deep(MOST_DEPTH));
        }
        if RESERVED.iter().any(|word| tokens.is(word)) {
            return Err(tokens.expected("a column or a literal"));
        }
        let here = tokens.clone();
        let literal = match tokens.advance()? {
            Token::Number(text) => parse_number(text),
            Token::Text(text) => Literal::Text(text.into_owned()),
            Token::Symbol("(") => {
                let inner = Self::parse(tokens, depth + 1)?;
                return tokens.expect(")").map(|()| inner);
            }
            Token::Symbol(sign @ ("-" | "+")) => match Self::parse(tokens, depth + 1)? {
                Self::Literal(literal) => literal.with_sign(sign == "-").ok_or_else(Error::unsupported)?,
                Self::Column(_) => return Err(Error::unsupported()),
            },
            Token::Word(function) if tokens.is("(") && crate::aggregates::is_aggregate(function) => {
                return Err(Error(format!(
                    "the aggregate `{function}` cannot stand here; compute it in the `values` of a job that this one `uses`"
                )));
            }
            Token::Word(function) if tokens.is("(") => return Err(here.unexpected(function)),
            Token::Word(_) if here.is("NULL") => Literal::Null,
            Token::Word(_) if here.is("TRUE") => Literal::Bool(true),
            Token::Word(_) if here.is("FALSE") => Literal::Bool(false),
            Token::Word(name) => match tokens.peek() {
                Token::Text(text) if here.is("DATE") || here.is("TIMESTAMP") => {
                    let not_a_time = || Error(format!("'{text:.60}' is not an ISO 8601 date or time"));
                    let micros = Exact::of_time(text).ok_or_else(not_a_time)?;
                    // Other dialects of SQL drop the time.
                    let has_clock = || {
                        Error(format!(
                            "DATE '{text:.60}' has a time of day; leave it out, or write TIMESTAMP"
                        ))
                    };
                    let literal = match here.is("DATE") {
                        true => Literal::date(text).ok_or_else(has_clock)?,
                        false => Literal::Time(micros),
                    };
                    tokens.advance()?;
                    literal
                }
                _ => return parse_column(name, tokens),
            },
            Token::QuotedName(name) => return parse_column(&name, tokens),
            Token::Symbol(_) | Token::End => return Err(here.expected("a column or a literal")),
        };
        Ok(Self::Literal(literal))
    }
}

fn parse_number(text: &str) -> Literal {
    match text.parse() {
        Ok(whole) => Literal::Int(whole),
        Err(_) => Literal::Float(
            text.parse().expect("a number token has the form of a float"),
            Exact::of_number(text),
            decimal::plain(text),
            text.split_once('.').map_or(0, |(_, fraction)| fraction.len()),
        ),
    }
}

/// Reads the rest of a column's name, which may be qualified as in `cores.core` or `other.cores.core`.
fn parse_column(first: &str, tokens: &mut Tokens) -> Result<Operand, Error> {
    let mut name = first.to_owned();
    while tokens.eat(".")? {
        name.push('.');
        match tokens.peek() {
            Token::Word(next) => name += next,
            Token::QuotedName(next) => name += next,
            _ => return Err(tokens.expected("a column's name")),
        }
        tokens.advance()?;
    }
    Ok(Operand::Column(name))
}

/// The field of a column that an expression names.
pub fn field_named<'a>(name: &str, fields: &'a [Field]) -> Result<&'a Field, Error> {
    let visible = || fields.iter().filter(|field| field.is_visible());
    visible().find(|field| field.name == name).ok_or_else(|| {
        let names: Vec<_> = visible().map(|field| field.name.as_str()).collect();
        Error(format!("unknown column `{name:.200}`; the columns are: {}", names.join(", ")))
    })
}

/// The literals of an `IN`. They are kept as their text, which is far smaller than any parsed form, until the type of
/// their column is known.
#[derive(Clone, Debug)]
pub struct List(Box<str>);

impl List {
    /// Reads a list and its parentheses.
    pub fn parse(tokens: &mut Tokens) -> Result<Self, Error> {
        let text = tokens.rest();
        read_list(tokens, |_| Ok(()))?;
        Ok(Self(text[..text.len() - tokens.rest().len()].into()))
    }

    /// Whether any of them [has an exponent](Literal::has_exponent).
    pub fn has_exponent(&self) -> bool {
        let mut has_any = false;
        let look = |literal: Literal| {
            has_any |= literal.has_exponent();
            Ok(())
        };
        self.try_for_each(look).is_ok() && has_any
    }

    /// Gives each literal to `visit`, until that fails.
    pub fn try_for_each(&self, visit: impl FnMut(Literal) -> Result<(), Error>) -> Result<(), Error> {
        read_list(&mut Tokens::new(&self.0)?, visit)
    }
}

fn read_list(tokens: &mut Tokens, mut visit: impl FnMut(Literal) -> Result<(), Error>) -> Result<(), Error> {
    tokens.expect("(")?;
    loop {
        match Operand::parse(tokens, 0)? {
            Operand::Literal(literal) => visit(literal)?,
            column => {
                return Err(Error(format!(
                    "IN takes literals, and {column} is a column; text needs 'single quotes'"
                )));
            }
        }
        if !tokens.eat(",")? {
            return tokens.expect(")");
        }
    }
}

impl fmt::Display for Operand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Column(name) => match name.strip_suffix('\0') {
                Some(computed) => f.write_str(computed),
                None => write!(f, "`{name:.200}`"),
            },
            Self::Literal(Literal::Null) => f.write_str("NULL"),
            Self::Literal(Literal::Bool(value)) => value.fmt(f),
            Self::Literal(Literal::Int(value)) => value.fmt(f),
            Self::Literal(Literal::Float(value, ..)) => value.fmt(f),
            Self::Literal(Literal::Text(text)) => write!(f, "'{text:.60}'"),
            Self::Literal(Literal::Date(day)) => write!(f, "'{}'", time::format_date((*day).into())),
            Self::Literal(Literal::Time(micros)) => {
                write!(f, "'{}'", time::format_timestamp(micros.floor as i64))
            }
        }
    }
}
