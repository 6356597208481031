//! From text to an [`Expression`], by recursive descent. The loosest operators come first:
//!
//! ```text
//! disjunction = conjunction { OR conjunction }
//! conjunction = negation { AND negation }
//! negation    = NOT negation | test
//! test        = comparison { IS [NOT] (NULL | TRUE | FALSE) | NOT NULL }
//! comparison  = sum [ operator sum | [NOT] IN list | [NOT] BETWEEN sum AND sum ]
//! sum         = product { ("+" | "-") product }
//! product     = signed { ("*" | "/") signed }
//! signed      = ("+" | "-") signed | primary
//! primary     = "(" disjunction ")" | (ABS | COALESCE) "(" disjunction { "," disjunction } ")" | operand
//! ```

use crate::error::Error;
use crate::expression::{Expression, Function, Operation, Sign};
use crate::operand::{List, MOST_DEPTH, Operand};
use crate::scalar::Operator;
use crate::tokens::{Token, Tokens};

const MOST_BYTES: usize = 1 << 20;
/// Each operator costs a pass over the rows, so their number is bounded.
const MOST_OPERATORS: usize = 2_000;

pub fn parse(text: &str) -> Result<Expression, Error> {
    if text.len() > MOST_BYTES {
        return Err(Error(format!("it is longer than {MOST_BYTES} bytes")));
    }
    let mut parser = Parser { tokens: Tokens::new(text)?, operators: 0 };
    let expression = parser.disjunction(0)?;
    match parser.tokens.peek() {
        Token::End => Ok(expression),
        extra => Err(parser.tokens.unexpected(extra)),
    }
}

struct Parser<'a> {
    tokens: Tokens<'a>,
    operators: usize,
}

impl Parser<'_> {
    fn disjunction(&mut self, depth: usize) -> Result<Expression, Error> {
        self.chain(&[("OR", ())], |_| Operation::Any, |parser| parser.conjunction(depth))
    }

    fn conjunction(&mut self, depth: usize) -> Result<Expression, Error> {
        self.chain(&[("AND", ())], |_| Operation::All, |parser| parser.negation(depth))
    }

    /// Reads one part, or several that are joined by any of some operators.
    fn chain<S: Copy>(
        &mut self,
        operators: &[(&str, S)],
        join: fn(Vec<S>) -> Operation,
        part: impl Fn(&mut Self) -> Result<Expression, Error>,
    ) -> Result<Expression, Error> {
        let mut parts = vec![part(self)?];
        let mut signs = Vec::new();
        while let Some(&(operator, sign)) = operators.iter().find(|(operator, _)| self.tokens.is(operator)) {
            self.operator(operator)?;
            signs.push(sign);
            parts.push(part(self)?);
        }
        Ok(if signs.is_empty() { parts.remove(0) } else { Expression::Operation(join(signs), parts) })
    }

    fn negation(&mut self, depth: usize) -> Result<Expression, Error> {
        if depth > MOST_DEPTH {
            return Err(Error::too_deep(MOST_DEPTH));
        }
        if self.operator("NOT")? {
            return Ok(negated_if(true, self.negation(depth + 1)?));
        }
        self.test(depth)
    }

    fn test(&mut self, depth: usize) -> Result<Expression, Error> {
        let mut expression = self.comparison(depth)?;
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
            let test = Expression::Operation(Operation::Is(truth), vec![expression]);
            if height(&test) > MOST_DEPTH {
                return Err(Error::too_deep(MOST_DEPTH));
            }
            expression = negated_if(negated, test);
        }
        Ok(expression)
    }

    fn comparison(&mut self, depth: usize) -> Result<Expression, Error> {
        let left = self.sum(depth)?;
        let negated = self.negates_membership()?;
        let condition = if self.operator("IN")? {
            Expression::Operation(Operation::In(List::parse(&mut self.tokens)?), vec![left])
        } else if self.operator("BETWEEN")? {
            let low = self.sum(depth)?;
            self.tokens.expect("AND")?;
            Expression::Operation(Operation::Between, vec![left, low, self.sum(depth)?])
        } else if let Token::Symbol(symbol) = *self.tokens.peek()
            && let Some(operator) = Operator::from_symbol(symbol)
        {
            self.operator(symbol)?;
            Expression::Operation(Operation::Compare(operator), vec![left, self.sum(depth)?])
        } else {
            return Ok(left);
        };
        Ok(negated_if(negated, condition))
    }

    fn sum(&mut self, depth: usize) -> Result<Expression, Error> {
        self.chain(&[("+", Sign::Plus), ("-", Sign::Minus)], arithmetic, |parser| parser.product(depth))
    }

    fn product(&mut self, depth: usize) -> Result<Expression, Error> {
        self.chain(&[("*", Sign::Times), ("/", Sign::Over)], arithmetic, |parser| parser.signed(depth))
    }

    fn signed(&mut self, depth: usize) -> Result<Expression, Error> {
        if depth > MOST_DEPTH {
            return Err(Error::too_deep(MOST_DEPTH));
        }
        let is_negated = self.tokens.eat("-")?;
        if !is_negated && !self.tokens.eat("+")? {
            return self.primary(depth);
        }
        let inner = self.signed(depth + 1)?;
        if let Expression::Operand(Operand::Literal(literal)) = &inner
            && let Some(number) = literal.with_sign(is_negated)
        {
            return Ok(Expression::literal(number));
        }
        self.count(1)?;
        let function = if is_negated { Function::Negate } else { Function::Arithmetic(Vec::new()) };
        Ok(Expression::Operation(Operation::Compute(function), vec![inner]))
    }

    fn primary(&mut self, depth: usize) -> Result<Expression, Error> {
        let expression = if self.tokens.eat("(")? {
            self.disjunction(depth + 1)?
        } else if self.calls("ABS")? {
            Expression::Operation(Operation::Compute(Function::Abs), vec![self.disjunction(depth + 1)?])
        } else if self.calls("COALESCE")? {
            let mut parts = vec![self.disjunction(depth + 1)?];
            while self.operator(",")? {
                parts.push(self.disjunction(depth + 1)?);
            }
            Expression::Operation(Operation::Compute(Function::Coalesce), parts)
        } else {
            return Operand::parse(&mut self.tokens, depth).map(Expression::Operand);
        };
        self.tokens.expect(")").map(|()| expression)
    }

    /// Moves past the name of a function and its opening parenthesis. Without that, the name is a column's.
    fn calls(&mut self, name: &str) -> Result<bool, Error> {
        if !self.tokens.is(name) {
            return Ok(false);
        }
        let mut ahead = self.tokens.clone();
        Ok(ahead.eat(name)? && ahead.is("(") && self.operator(name)? && self.tokens.eat("(")?)
    }

    /// Moves past a `NOT` that comes before `IN` or `BETWEEN`.
    fn negates_membership(&mut self) -> Result<bool, Error> {
        let mut ahead = self.tokens.clone();
        Ok(ahead.eat("NOT")? && (ahead.is("IN") || ahead.is("BETWEEN")) && self.operator("NOT")?)
    }

    /// Moves past the operator `wanted`, if it is next, and counts it.
    fn operator(&mut self, wanted: &str) -> Result<bool, Error> {
        let found = self.tokens.eat(wanted)?;
        self.count(found.into()).map(|()| found)
    }

    fn count(&mut self, operators: usize) -> Result<(), Error> {
        self.operators += operators;
        if self.operators > MOST_OPERATORS {
            return Err(Error(format!(
                "it has more than {MOST_OPERATORS} operators; a long list belongs in IN (...)"
            )));
        }
        Ok(())
    }
}

fn arithmetic(signs: Vec<Sign>) -> Operation {
    Operation::Compute(Function::Arithmetic(signs))
}

fn negated_if(negated: bool, expression: Expression) -> Expression {
    if negated { Expression::Operation(Operation::Not, vec![expression]) } else { expression }
}

/// How many `IS`, `AND` and `OR` lie on the longest path down from `expression`.
fn height(expression: &Expression) -> usize {
    let counts =
        matches!(expression, Expression::Operation(Operation::All | Operation::Any | Operation::Is(_), _));
    usize::from(counts) + expression.parts().iter().map(height).max().unwrap_or(0)
}
