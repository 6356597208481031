//! From text to an [`Expression`], by recursive descent. The loosest operators come first:
//!
//! ```text
//! disjunction = conjunction { OR conjunction }
//! conjunction = negation { AND negation }
//! negation    = NOT negation | test
//! test        = comparison { IS [NOT] (NULL | TRUE | FALSE) | NOT NULL }
//! comparison  = sum [ operator sum | [NOT] IN list | [NOT] BETWEEN sum AND sum ]
//! sum         = [ interval "+" ] product { ("+" | "-") (product | interval) }
//! interval    = INTERVAL (literal | "(" disjunction ")") unit
//! product     = signed { ("*" | "/" | "%") signed }
//! signed      = ("+" | "-") signed | primary
//! primary     = "(" disjunction ")" | function "(" disjunction { "," disjunction } ")" | case | operand
//! case        = CASE [ column ] WHEN disjunction THEN disjunction { WHEN ... } [ ELSE disjunction ] END
//! ```

use crate::error::Error;
use crate::expression::{Expression, FUNCTIONS, Function, Operation, Sign};
use crate::intervals;
use crate::operand::{List, Literal, MOST_DEPTH, Operand};
use crate::scalar::Operator;
use crate::tokens::{Token, Tokens};

const MOST_BYTES: usize = 1 << 20;
/// Each operator costs a pass over the rows, so their number is bounded.
const MOST_OPERATORS: usize = 2_000;
/// The column of a `CASE` is copied for each `WHEN`.
const LONGEST_SUBJECT: usize = 1_000;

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
        let leading = self.interval(depth)?;
        if leading.is_some() && !self.operator("+")? {
            return Err(intervals::misplaced());
        }
        let mut parts = vec![self.product(depth)?];
        let mut signs = Vec::from_iter(leading.iter().map(|&(_, micros)| Sign::Interval(micros)));
        parts.extend(leading.map(|(count, _)| count));
        while self.tokens.is("+") || self.tokens.is("-") {
            let is_plus = self.operator("+")? || !self.operator("-")?;
            let (part, sign) = match self.interval(depth)? {
                Some((count, micros)) => (count, Sign::Interval(if is_plus { micros } else { -micros })),
                None => (self.product(depth)?, if is_plus { Sign::Plus } else { Sign::Minus }),
            };
            parts.push(part);
            signs.push(sign);
        }
        Ok(if signs.is_empty() { parts.remove(0) } else { Expression::Operation(arithmetic(signs), parts) })
    }

    /// The count of an `INTERVAL` and the microseconds of its unit, if one is next.
    fn interval(&mut self, depth: usize) -> Result<Option<(Expression, i64)>, Error> {
        if !intervals::is_next(&self.tokens)? {
            return Ok(None);
        }
        self.operator("INTERVAL")?;
        if self.tokens.is("(") {
            return Ok(Some((self.primary(depth)?, intervals::unit(&mut self.tokens)?)));
        }
        let (count, micros) = intervals::literal(&mut self.tokens)?;
        Ok(Some((Expression::literal(Literal::Int(count.into())), micros)))
    }

    fn product(&mut self, depth: usize) -> Result<Expression, Error> {
        let signs = [("*", Sign::Times), ("/", Sign::Over), ("%", Sign::Remainder)];
        self.chain(&signs, arithmetic, |parser| parser.signed(depth))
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
        if self.tokens.eat("(")? {
            let inner = self.disjunction(depth + 1)?;
            return self.tokens.expect(")").map(|()| inner);
        }
        for (name, function, arguments) in FUNCTIONS {
            if self.calls(name)? {
                return Ok(Expression::Operation(
                    Operation::Compute(function),
                    self.arguments(name, arguments, depth)?,
                ));
            }
        }
        if intervals::is_next(&self.tokens)? {
            return Err(intervals::misplaced());
        }
        match self.begins_case()? {
            Some(subject) => self.case(subject, depth),
            None => Operand::parse(&mut self.tokens, depth).map(Expression::Operand),
        }
    }

    /// Reads the `wanted` number of a function's arguments, and its closing parenthesis.
    fn arguments(
        &mut self,
        name: &str,
        wanted: Option<usize>,
        depth: usize,
    ) -> Result<Vec<Expression>, Error> {
        let mut parts = vec![self.disjunction(depth + 1)?];
        while self.operator(",")? {
            parts.push(self.disjunction(depth + 1)?);
        }
        match wanted.filter(|&wanted| wanted != parts.len()) {
            Some(1) => Err(Error(format!("{name} takes one argument"))),
            Some(wanted) => Err(Error(format!("{name} takes {wanted} arguments"))),
            None => self.tokens.expect(")").map(|()| parts),
        }
    }

    /// Moves past a `CASE`, and gives the column that follows it, if one does. Unless `WHEN` comes then, `case` is a column's name.
    fn begins_case(&mut self) -> Result<Option<Option<Operand>>, Error> {
        let mut ahead = self.tokens.clone();
        if !ahead.eat("CASE")? {
            return Ok(None);
        }
        let is_short = |it: &Operand| matches!(it, Operand::Column(name) if name.len() <= LONGEST_SUBJECT);
        let subject = match ahead.is("WHEN") {
            true => None,
            false if let Some(column) = Operand::parse(&mut ahead, 0).ok().filter(is_short) => Some(column),
            false => return Ok(None),
        };
        if !ahead.is("WHEN") {
            return Ok(None);
        }
        self.tokens = ahead;
        Ok(Some(subject))
    }

    fn case(&mut self, subject: Option<Operand>, depth: usize) -> Result<Expression, Error> {
        let mut parts = Vec::new();
        while self.operator("WHEN")? {
            let test = self.disjunction(depth + 1)?;
            parts.push(match subject.clone().map(Expression::Operand) {
                Some(subject) => {
                    Expression::Operation(Operation::Compare(Operator::EQUAL), vec![subject, test])
                }
                None => test,
            });
            self.tokens.expect("THEN")?;
            parts.push(self.disjunction(depth + 1)?);
        }
        let has_else = self.operator("ELSE")?;
        parts.push(if has_else { self.disjunction(depth + 1)? } else { Expression::literal(Literal::Null) });
        self.tokens.expect("END").map(|()| Expression::Operation(Operation::Compute(Function::Case), parts))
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
