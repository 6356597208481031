//! A recursive-descent parser, with one function for each level of precedence.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::iter::Peekable;
use std::vec;

use anyhow::{Context, Result, bail, ensure};

use super::arithmetic::Width;
use super::tokens::{self, Token};
use super::{Comparison, Expression, Scope};
use crate::graph::Graph;
use crate::property::Property;
use crate::uses::Used;
use crate::value::{Value, parse_time};

/// Deeper nesting than this could exhaust the stack.
const MAX_DEPTH: usize = 256;

const COMPARISONS: [(&str, Comparison); 8] = [
    ("=", Ordering::is_eq),
    ("==", Ordering::is_eq),
    ("<>", Ordering::is_ne),
    ("!=", Ordering::is_ne),
    ("<", Ordering::is_lt),
    ("<=", Ordering::is_le),
    (">", Ordering::is_gt),
    (">=", Ordering::is_ge),
];

pub(super) fn parse<'g>(
    graph: &'g Graph,
    used: &'g Used,
    text: &str,
    scope: Scope,
) -> Result<Expression<'g>> {
    let tokens = tokens::split(text)?.into_iter().peekable();
    let mut parser = Parser { graph, used, scope, tokens, depth: 0 };
    let expression = parser.disjunction()?;
    match parser.tokens.next() {
        Some(token) => bail!("unexpected {token:?}"),
        None => Ok(expression),
    }
}

struct Parser<'g> {
    graph: &'g Graph,
    used: &'g Used,
    scope: Scope,
    tokens: Peekable<vec::IntoIter<Token>>,
    depth: usize,
}

impl<'g> Parser<'g> {
    fn disjunction(&mut self) -> Result<Expression<'g>> {
        self.chain("or", Self::conjunction, Expression::Any)
    }

    fn conjunction(&mut self) -> Result<Expression<'g>> {
        self.chain("and", Self::negation, Expression::All)
    }

    fn negation(&mut self) -> Result<Expression<'g>> {
        self.depth += 1;
        ensure!(self.depth <= MAX_DEPTH, "the filter is nested too deeply");
        let expression = if self.eat("not") { negate_if(true, self.negation()?) } else { self.predicate()? };
        self.depth -= 1;
        Ok(expression)
    }

    fn predicate(&mut self) -> Result<Expression<'g>> {
        let left = self.sum()?;
        if let Some(&(_, accept)) = COMPARISONS.iter().find(|(symbol, _)| self.eat(symbol)) {
            return Ok(Expression::Compare(Box::new([left, self.sum()?]), accept));
        }
        if self.eat("is") {
            let negated = self.eat("not");
            let Expression::Literal(value @ (Value::Null | Value::Bool(_))) = self.operand()? else {
                bail!("expected NULL, TRUE or FALSE after IS");
            };
            return Ok(negate_if(negated, Expression::Is(Box::new(left), value)));
        }
        let negated = self.eat("not");
        if self.eat("in") {
            self.expect("(")?;
            let mut items = vec![self.sum()?];
            while self.eat(",") {
                items.push(self.sum()?);
            }
            self.expect(")")?;
            let width = widest(items.iter().chain([&left]));
            let equal =
                |item| Expression::Compare(Box::new([widened(left.clone(), width), item]), Ordering::is_eq);
            return Ok(negate_if(negated, Expression::Any(items.into_iter().map(equal).collect())));
        }
        if self.eat("between") {
            let low = self.sum()?;
            self.expect("and")?;
            let high = self.sum()?;
            let width = widest([&left, &low, &high]);
            let compare = |accept, limit| {
                Expression::Compare(Box::new([left.clone(), limit].map(|it| widened(it, width))), accept)
            };
            let both = vec![compare(Ordering::is_ge, low), compare(Ordering::is_le, high)];
            return Ok(negate_if(negated, Expression::All(both)));
        }
        ensure!(!negated, "expected IN or BETWEEN after NOT");
        Ok(left)
    }

    fn sum(&mut self) -> Result<Expression<'g>> {
        self.arithmetic(['+', '-'], |parser| parser.arithmetic(['*', '/'], Self::signed))
    }

    fn arithmetic(
        &mut self,
        operators: [char; 2],
        term: fn(&mut Self) -> Result<Expression<'g>>,
    ) -> Result<Expression<'g>> {
        let first = term(self)?;
        let mut rest = Vec::new();
        while let Some(operator) = operators.into_iter().find(|operator| self.eat(&operator.to_string())) {
            rest.push((operator, term(self)?));
        }
        Ok(if rest.is_empty() { first } else { Expression::Arithmetic(Box::new(first), rest) })
    }

    fn signed(&mut self) -> Result<Expression<'g>> {
        let mut is_negated = false;
        while let Some(sign) = ["+", "-"].into_iter().find(|sign| self.eat(sign)) {
            is_negated ^= sign == "-";
        }
        let opposite =
            |text: &str| tokens::literal(&text.strip_prefix('-').map_or(format!("-{text}"), str::to_owned));
        Ok(match self.operand()? {
            operand if !is_negated => operand,
            Expression::Literal(Value::Int(number)) => Expression::Literal(opposite(&number.to_string())?),
            Expression::Literal(Value::Decimal(_, text)) => Expression::Literal(opposite(&text)?),
            operand => {
                Expression::Arithmetic(Box::new(operand), vec![('*', Expression::Literal(Value::Int(-1)))])
            }
        })
    }

    /// The arguments of a function, with their parentheses.
    fn arguments(&mut self) -> Result<Vec<Expression<'g>>> {
        self.expect("(")?;
        let mut arguments = vec![self.disjunction()?];
        while self.eat(",") {
            arguments.push(self.disjunction()?);
        }
        self.expect(")").map(|()| arguments)
    }

    fn operand(&mut self) -> Result<Expression<'g>> {
        let word = match self.tokens.next().context("the filter ends too soon")? {
            Token::Literal(value) => return Ok(Expression::Literal(value)),
            Token::Quoted(name) => return self.column(&name),
            Token::Word(word) => word,
        };
        let value = match (word.to_lowercase().as_str(), self.tokens.peek()) {
            ("(", _) => {
                let inner = self.disjunction()?;
                return self.expect(")").map(|()| inner);
            }
            ("abs", Some(Token::Word(next))) if next == "(" => {
                let [inner] = self.arguments()?.try_into().ok().context("abs takes one argument")?;
                return Ok(Expression::Abs(Box::new(inner)));
            }
            ("coalesce", Some(Token::Word(next))) if next == "(" => {
                let parts = self.arguments()?;
                let width = parts.iter().filter_map(Expression::width).max();
                return Ok(Expression::Coalesce(parts, width));
            }
            ("null", _) => Value::Null,
            ("true", _) => Value::Bool(true),
            ("false", _) => Value::Bool(false),
            ("date" | "timestamp", Some(Token::Literal(Value::Text(text)))) => {
                let time = parse_time(str::from_utf8(text)?)?;
                self.tokens.next();
                time
            }
            _ => return self.column(&word),
        };
        Ok(Expression::Literal(value))
    }

    fn column(&mut self, name: &str) -> Result<Expression<'g>> {
        if self.eat(".") {
            let Some(Token::Word(column) | Token::Quoted(column)) = self.tokens.next() else {
                bail!("expected a column after `{name}.`");
            };
            return self.column(&format!("{name}.{column}"));
        }
        let reads_ends = matches!(self.scope, Scope::Ends | Scope::RowAndEnds);
        let reads_row = matches!(self.scope, Scope::Row | Scope::RowAndEnds);
        match name.split_once('.') {
            _ if self.scope == Scope::Vertex => self.vertex_column(name),
            Some(("self", name)) if reads_ends => self.vertex_column(name),
            Some(("other", name)) if reads_ends => Ok(Expression::Other(Box::new(self.vertex_column(name)?))),
            _ if reads_row && ["src", "dst"].contains(&name) => {
                Ok(Expression::End(self.graph, usize::from(name == "dst")))
            }
            _ if reads_row && let Some(column) = stored(&self.graph.edge_columns, name) => {
                Ok(Expression::OfRow(Box::new(column)))
            }
            _ => bail!("there is no edge column {name:?}"),
        }
    }

    fn vertex_column(&self, name: &str) -> Result<Expression<'g>> {
        let property = stored(&self.graph.columns, name);
        match property.or(self.used.0.get(name).map(|values| Expression::Used(values))) {
            Some(column) => Ok(column),
            None if name == "id" => Ok(Expression::Id(self.graph.ids())),
            None => bail!("there is no column {name:?}"),
        }
    }

    /// One `term`, or several with `separator` between them.
    fn chain(
        &mut self,
        separator: &str,
        term: impl Fn(&mut Self) -> Result<Expression<'g>>,
        join: fn(Vec<Expression<'g>>) -> Expression<'g>,
    ) -> Result<Expression<'g>> {
        let mut terms = vec![term(self)?];
        while self.eat(separator) {
            terms.push(term(self)?);
        }
        Ok(if terms.len() == 1 { terms.remove(0) } else { join(terms) })
    }

    fn eat(&mut self, expected: &str) -> bool {
        let matches =
            |token: &Token| matches!(token, Token::Word(word) if word.eq_ignore_ascii_case(expected));
        self.tokens.next_if(matches).is_some()
    }

    fn expect(&mut self, expected: &str) -> Result<()> {
        ensure!(self.eat(expected), "expected {expected:?}");
        Ok(())
    }
}

fn stored<'g>(columns: &'g BTreeMap<String, Property>, name: &str) -> Option<Expression<'g>> {
    let digits = columns.get(&phantom_format::columns::decimal::digits_name(name));
    columns.get(name).map(|values| match digits {
        Some(digits) => Expression::Decimal(values, digits),
        None => Expression::Property(values),
    })
}

fn negate_if(negated: bool, expression: Expression) -> Expression {
    if negated { Expression::Not(Box::new(expression)) } else { expression }
}

fn widest<'a>(parts: impl IntoIterator<Item = &'a Expression<'a>>) -> Option<Width> {
    parts.into_iter().filter_map(Expression::width).max()
}

/// A `part` of an `IN` or a `BETWEEN` as a float, if the `widest` of them is one. An integer stays exact beside a double, and a
/// literal is rounded by what it meets.
fn widened(part: Expression<'_>, widest: Option<Width>) -> Expression<'_> {
    match (&part, part.width(), widest) {
        (Expression::Literal(_), ..) => part,
        (_, _, Some(Width::Single)) | (_, Some(Width::Decimal | Width::Single), Some(Width::Double)) => {
            Expression::Coalesce(vec![part], widest)
        }
        _ => part,
    }
}
