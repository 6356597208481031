//! From text to a [`Condition`], by recursive descent. The loosest operators come first:
//!
//! ```text
//! disjunction = conjunction { OR conjunction }
//! conjunction = negation { AND negation }
//! negation    = NOT negation | test
//! test        = comparison { IS [NOT] (NULL | TRUE | FALSE) | NOT NULL }
//! comparison  = primary [ operator operand | [NOT] IN list | [NOT] BETWEEN operand AND operand ]
//! primary     = "(" disjunction ")" | operand
//! ```

use std::collections::BTreeSet;

use super::error::Error;
use super::operand::{List, Literal, MOST_DEPTH, Operand};
use super::scalar::Operator;
use super::tokens::{Token, Tokens};

const MOST_BYTES: usize = 1 << 20;
/// Each operator costs a pass over the rows, so their number is bounded.
const MOST_OPERATORS: usize = 2_000;

/// A filter as it was written.
#[derive(Clone, Debug)]
pub enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Not(Box<Condition>),
    /// Whether a condition is true, false or (for `None`) unknown. This is never unknown itself.
    Is(Box<Condition>, Option<bool>),
    IsNull(Operand),
    Compare(Operand, Operator, Operand),
    In(Operand, List),
}

impl Condition {
    pub fn collect_columns<'a>(&'a self, names: &mut BTreeSet<&'a str>) {
        let name = |operand: &'a Operand| match operand {
            Operand::Column(name) => Some(name.as_str()),
            Operand::Literal(_) => None,
        };
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().for_each(|part| part.collect_columns(names)),
            Self::Not(inner) | Self::Is(inner, _) => inner.collect_columns(names),
            Self::IsNull(operand) | Self::In(operand, _) => names.extend(name(operand)),
            Self::Compare(left, _, right) => names.extend([left, right].into_iter().filter_map(name)),
        }
    }

    fn negated_if(self, negated: bool) -> Self {
        if negated { Self::Not(Box::new(self)) } else { self }
    }
}

pub fn parse(text: &str) -> Result<Condition, Error> {
    if text.len() > MOST_BYTES {
        return Err(Error(format!("it is longer than {MOST_BYTES} bytes")));
    }
    let mut parser = Parser { tokens: Tokens::new(text)?, operators: 0 };
    let term = parser.disjunction(0)?;
    match parser.tokens.peek() {
        Token::End => Ok(term.into_condition()),
        extra => Err(parser.tokens.unexpected(extra)),
    }
}

/// What a part of a filter turned out to be. Only what follows `(risk)` shows whether it is a condition.
enum Term {
    Operand(Operand),
    Condition(Condition),
}

impl Term {
    /// An operand that stands alone is a boolean.
    fn into_condition(self) -> Condition {
        match self {
            Self::Operand(operand) => {
                Condition::Compare(operand, Operator::EQUAL, Operand::Literal(Literal::Bool(true)))
            }
            Self::Condition(condition) => condition,
        }
    }
}

struct Parser<'a> {
    tokens: Tokens<'a>,
    operators: usize,
}

impl Parser<'_> {
    fn disjunction(&mut self, depth: usize) -> Result<Term, Error> {
        self.chain("OR", Condition::Any, |parser| parser.conjunction(depth))
    }

    fn conjunction(&mut self, depth: usize) -> Result<Term, Error> {
        self.chain("AND", Condition::All, |parser| parser.negation(depth))
    }

    /// Reads parts that are joined by `keyword` into one flat list, so that a long chain is not a deep tree.
    fn chain(
        &mut self,
        keyword: &str,
        join: fn(Vec<Condition>) -> Condition,
        part: impl Fn(&mut Self) -> Result<Term, Error>,
    ) -> Result<Term, Error> {
        let first = part(self)?;
        if !self.tokens.is(keyword) {
            return Ok(first);
        }
        let mut parts = vec![first.into_condition()];
        while self.operator(keyword)? {
            parts.push(part(self)?.into_condition());
        }
        Ok(Term::Condition(join(parts)))
    }

    fn negation(&mut self, depth: usize) -> Result<Term, Error> {
        if depth > MOST_DEPTH {
            return Err(Error::too_deep(MOST_DEPTH));
        }
        if self.operator("NOT")? {
            let inner = self.negation(depth + 1)?.into_condition();
            return Ok(Term::Condition(Condition::Not(Box::new(inner))));
        }
        self.test(depth)
    }

    fn test(&mut self, depth: usize) -> Result<Term, Error> {
        let mut term = self.comparison(depth)?;
        // Each `IS` wraps all that came before it, so the tree can be deeper than the text is nested.
        while self.tokens.is("IS") || self.tokens.is("NOT") {
            let has_is = self.operator("IS")?;
            let negated = self.operator("NOT")?;
            let truth = if self.tokens.eat("NULL")? {
                None
            } else if has_is && self.tokens.eat("TRUE")? {
                Some(true)
            } else if has_is && self.tokens.eat("FALSE")? {
                Some(false)
            } else {
                return Err(self.tokens.expected(if has_is {
                    "NULL, TRUE or FALSE"
                } else {
                    "IN, BETWEEN or NULL"
                }));
            };
            let condition = match (term, truth) {
                (Term::Operand(operand), None) => Condition::IsNull(operand),
                (term, truth) => Condition::Is(Box::new(term.into_condition()), truth),
            };
            if height(&condition) > MOST_DEPTH {
                return Err(Error::too_deep(MOST_DEPTH));
            }
            term = Term::Condition(condition.negated_if(negated));
        }
        Ok(term)
    }

    fn comparison(&mut self, depth: usize) -> Result<Term, Error> {
        let left = match self.primary(depth)? {
            Term::Operand(operand) => operand,
            condition => return self.refuse_more_operators().map(|()| condition),
        };
        let negated = self.negates_membership()?;
        let condition = if self.operator("IN")? {
            Condition::In(left, List::parse(&mut self.tokens)?)
        } else if self.operator("BETWEEN")? {
            let low = Operand::parse(&mut self.tokens, depth)?;
            self.tokens.expect("AND")?;
            let high = Operand::parse(&mut self.tokens, depth)?;
            Condition::All(vec![
                Condition::Compare(left.clone(), Operator::AT_LEAST, low),
                Condition::Compare(left, Operator::AT_MOST, high),
            ])
        } else if let Token::Symbol(symbol) = *self.tokens.peek()
            && let Some(operator) = Operator::from_symbol(symbol)
        {
            self.operator(symbol)?;
            Condition::Compare(left, operator, Operand::parse(&mut self.tokens, depth)?)
        } else {
            return self.refuse_more_operators().map(|()| Term::Operand(left));
        };
        self.refuse_more_operators()?;
        Ok(Term::Condition(condition.negated_if(negated)))
    }

    fn primary(&mut self, depth: usize) -> Result<Term, Error> {
        if !self.tokens.eat("(")? {
            return Operand::parse(&mut self.tokens, depth).map(Term::Operand);
        }
        let inner = self.disjunction(depth + 1)?;
        self.tokens.expect(")")?;
        Ok(inner)
    }

    /// Moves past a `NOT` that comes before `IN` or `BETWEEN`.
    fn negates_membership(&mut self) -> Result<bool, Error> {
        let mut ahead = self.tokens.clone();
        Ok(ahead.eat("NOT")? && (ahead.is("IN") || ahead.is("BETWEEN")) && self.operator("NOT")?)
    }

    /// Arithmetic, and comparing the outcomes of comparisons, are SQL but are not in this language.
    fn refuse_more_operators(&self) -> Result<(), Error> {
        match self.tokens.peek() {
            Token::Symbol(symbol) if !matches!(*symbol, ")" | "," | "(" | ".") => Err(Error::unsupported()),
            _ => Ok(()),
        }
    }

    /// Moves past the operator `wanted`, if it is next, and counts it.
    fn operator(&mut self, wanted: &str) -> Result<bool, Error> {
        let found = self.tokens.eat(wanted)?;
        self.operators += usize::from(found);
        if self.operators > MOST_OPERATORS {
            return Err(Error(format!(
                "it has more than {MOST_OPERATORS} operators; a long list belongs in IN (...)"
            )));
        }
        Ok(found)
    }
}

/// How many `IS` and other operators lie on the longest path down from `condition`.
fn height(condition: &Condition) -> usize {
    match condition {
        Condition::All(parts) | Condition::Any(parts) => 1 + parts.iter().map(height).max().unwrap_or(0),
        Condition::Is(inner, _) => 1 + height(inner),
        Condition::Not(inner) => height(inner),
        Condition::IsNull(_) | Condition::Compare(..) | Condition::In(..) => 0,
    }
}
