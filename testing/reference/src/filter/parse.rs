//! A recursive-descent parser, with one function for each level of precedence.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::iter::Peekable;
use std::vec;

use anyhow::{Context, Result, bail, ensure};

use super::arithmetic::Width;
use super::giving_way::given_way;
use super::tokens::{self, Token};
use super::{Comparison, Expression, Scope, Used, calls, times};
use crate::graph::Graph;
use crate::property::Property;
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
    parse_tokens(graph, used, tokens::split(text)?, scope)
}

pub(super) fn parse_tokens<'g>(
    graph: &'g Graph,
    used: &'g Used,
    tokens: Vec<Token>,
    scope: Scope,
) -> Result<Expression<'g>> {
    let tokens = tokens.into_iter().peekable();
    let mut parser = Parser { graph, used, scope, tokens, depth: 0 };
    let expression = parser.disjunction()?;
    match parser.tokens.next() {
        Some(token) => bail!("unexpected {token:?}"),
        None => Ok(expression),
    }
}

type Tokens = Peekable<vec::IntoIter<Token>>;

struct Parser<'g> {
    graph: &'g Graph,
    used: &'g Used,
    scope: Scope,
    tokens: Tokens,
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
            return Ok(Expression::Compare(Box::new(settled([left, self.sum()?], false)), accept));
        }
        if self.eat("is") {
            let negated = self.eat("not");
            let Expression::Literal(value @ (Value::Null | Value::Bool(_))) = self.operand()? else {
                bail!("expected NULL, TRUE or FALSE after IS");
            };
            return Ok(negate_if(negated, Expression::Is(Box::new(left), value)));
        }
        let negated = self.eat("not");
        if negated && self.eat("null") {
            return Ok(negate_if(true, Expression::Is(Box::new(left), Value::Null)));
        }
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
            let [left, low, high] = settled([left, low, high], false);
            let width = widest([&left, &low, &high]);
            let compare = |accept, limit| {
                Expression::Compare(Box::new([left.clone(), limit].map(|it| widened(it, width))), accept)
            };
            let both = vec![compare(Ordering::is_ge, low), compare(Ordering::is_le, high)];
            return Ok(negate_if(negated, Expression::All(both)));
        }
        ensure!(!negated, "expected IN, BETWEEN or NULL after NOT");
        Ok(left)
    }

    fn sum(&mut self) -> Result<Expression<'g>> {
        let shifted =
            |time, (count, unit), sign: i64| Expression::Shift(Box::new([time, count]), sign * unit);
        let mut all = match self.interval()? {
            Some(interval) => shifted(self.expect("+").and_then(|()| self.product())?, interval, 1),
            None => self.product()?,
        };
        while let Some((operator, sign)) =
            [('+', 1), ('-', -1)].into_iter().find(|(it, _)| self.eat(&it.to_string()))
        {
            all = match self.interval()? {
                Some(interval) => shifted(all, interval, sign),
                None => followed_by(all, operator, self.product()?),
            };
        }
        Ok(all)
    }

    fn product(&mut self) -> Result<Expression<'g>> {
        let mut all = self.signed()?;
        while let Some(operator) = ['*', '/', '%'].into_iter().find(|it| self.eat(&it.to_string())) {
            all = followed_by(all, operator, self.signed()?);
        }
        Ok(all)
    }

    /// The count of an interval and the microseconds of its unit, if one is next.
    fn interval(&mut self) -> Result<Option<(Expression<'g>, i64)>> {
        let has_count = |tokens: &mut Tokens| matches!(tokens.nth(1), Some(token) if matches!(token, Token::Literal(_)) || is(&token, "("));
        if !self.is_next("interval") || !has_count(&mut self.tokens.clone()) {
            return Ok(None);
        }
        self.tokens.next();
        let mut count = self.operand()?;
        if let Expression::Literal(Value::Text(text)) = count.clone() {
            let mut words = str::from_utf8(&text)?.split_whitespace();
            count = Expression::Literal(Value::Int(words.next().context("an interval is empty")?.parse()?));
            if let Some(unit) = words.next() {
                return Ok(Some((count, times::unit(unit)?)));
            }
        }
        let Some(Token::Word(unit)) = self.tokens.next() else { bail!("an interval has no unit") };
        Ok(Some((count, times::unit(&unit)?)))
    }

    /// Whether the word `case` that was just read is a keyword: WHEN follows, at once or after a column.
    fn is_in_case(&self) -> bool {
        let tokens = Vec::from_iter(self.tokens.clone());
        let name =
            tokens.chunks(2).take_while(|pair| pair.get(1).is_some_and(|it| is(it, "."))).count() * 2 + 1;
        [0, name].iter().any(|&at| tokens.get(at).is_some_and(|it| is(it, "when")))
    }

    fn case(&mut self) -> Result<Expression<'g>> {
        let subject = if self.is_next("when") { None } else { Some(self.operand()?) };
        let mut conditions = Vec::new();
        let mut values = Vec::new();
        while self.eat("when") {
            let test = self.disjunction()?;
            conditions.push(match subject.clone() {
                Some(subject) => {
                    Expression::Compare(Box::new(settled([subject, test], false)), Ordering::is_eq)
                }
                None => test,
            });
            self.expect("then")?;
            values.push(self.disjunction()?);
        }
        if self.eat("else") {
            conditions.push(Expression::Literal(Value::Bool(true)));
            values.push(self.disjunction()?);
        }
        self.expect("end")?;
        Ok(Expression::Case(conditions.into_iter().zip(calls::alike(values)?).map(Into::into).collect()))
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
        let is_case = word.eq_ignore_ascii_case("case") && self.is_in_case();
        let value = match (word.to_lowercase().as_str(), self.tokens.peek()) {
            ("(", _) => {
                let inner = self.disjunction()?;
                return self.expect(")").map(|()| inner);
            }
            ("case", _) if is_case => return self.case(),
            (name, Some(next)) if is(next, "(") => return calls::call(name, self.arguments()?),
            ("null", _) => Value::Null,
            ("true", _) => Value::Bool(true),
            ("false", _) => Value::Bool(false),
            ("date" | "timestamp", Some(Token::Literal(Value::Text(text)))) => {
                let time = parse_time(str::from_utf8(text)?)?;
                self.tokens.next();
                if word.eq_ignore_ascii_case("date") { calls::date_if_midnight(time) } else { time }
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
            // It stands for a call of an aggregate.
            _ if name.starts_with('\0') => Ok(Expression::OfRow(Box::new(self.vertex_column(name)?))),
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
        let used = self
            .used
            .columns
            .get(name)
            .map(|values| Expression::Used(values, self.used.from_text.get(name).copied()));
        match property.or(used) {
            Some(column) => Ok(column),
            None if name == "id" => Ok(Expression::Id(self.graph)),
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
        self.tokens.next_if(|token| is(token, expected)).is_some()
    }

    fn is_next(&mut self, expected: &str) -> bool {
        self.tokens.peek().is_some_and(|token| is(token, expected))
    }

    fn expect(&mut self, expected: &str) -> Result<()> {
        ensure!(self.eat(expected), "expected {expected:?}");
        Ok(())
    }
}

fn is(token: &Token, expected: &str) -> bool {
    matches!(token, Token::Word(word) if word.eq_ignore_ascii_case(expected))
}

/// Arithmetic goes from left to right, so a long chain stays flat.
fn followed_by<'g>(all: Expression<'g>, operator: char, next: Expression<'g>) -> Expression<'g> {
    let [all, next] = settled([all, next], operator == '*');
    let (first, mut rest) = match all {
        Expression::Arithmetic(first, rest) => (first, rest),
        other => (Box::new(other), Vec::new()),
    };
    rest.push((operator, next));
    Expression::Arithmetic(first, rest)
}

fn settled<const N: usize>(parts: [Expression; N], is_product: bool) -> [Expression; N] {
    let mut parts = given_way(parts.into(), is_product).into_iter();
    std::array::from_fn(|_| parts.next().expect("they are as many"))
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
