//! From text to a [`Condition`], by way of `sqlparser`.
//!
//! The parser knows all of SQL, and some of it backtracks or recurses without limit. So the tokens are
//! screened first: only the filter language reaches the parser, and only a bounded amount of it.

use phantom_format::columns::time;
use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator, Value};
use sqlparser::dialect::GenericDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use crate::filter::Error;
use crate::filter::tree::{Accept, Condition, Literal, Operand};

const MAX_BYTES: usize = 1 << 20;
/// A chain of operators parses to a tree as deep as it is long, and dropping that tree recurses.
const MAX_OPERATORS: usize = 2_000;
const MAX_DEPTH: usize = 64;

const LANGUAGE: &str = "a filter is made of columns, literals, comparisons, AND, OR, NOT, IN, BETWEEN and IS";

pub fn parse(text: &str) -> Result<Condition, Error> {
    if text.len() > MAX_BYTES {
        return Err(Error(format!("it is longer than {MAX_BYTES} bytes")));
    }

    let tokens = Tokenizer::new(&GenericDialect, text).tokenize_with_location();
    let tokens = screen(tokens.map_err(|error| Error(error.to_string()))?)?;
    let mut parser =
        Parser::new(&GenericDialect).with_recursion_limit(MAX_DEPTH).with_tokens_with_locations(tokens);
    let expr = parser.parse_expr().map_err(|error| match error {
        ParserError::RecursionLimitExceeded => too_deep(),
        ParserError::ParserError(reason) | ParserError::TokenizerError(reason) => Error(reason),
    })?;
    match parser.peek_token_ref() {
        TokenWithSpan { token: Token::EOF, .. } => condition(&expr, 0),
        extra => Err(unexpected(extra)),
    }
}

/// Refuses what is outside the language, and quotes every name, so that a column may be called `user`.
fn screen(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>, Error> {
    use Keyword::{AND, BETWEEN, DATE, FALSE, IN, IS, NOT, NULL, OR, TIMESTAMP, TRUE};
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let mut operators = 0;
    for i in 0..tokens.len() {
        let starts_item = i > 0 && tokens[i - 1].token == Token::Comma;
        let next = tokens.get(i + 1).map_or(&Token::EOF, |next| &next.token);
        let (before_string, before_bracket) =
            (matches!(next, Token::SingleQuotedString(_)), *next == Token::LParen);
        match &mut tokens[i].token {
            Token::Word(word) => match word.keyword {
                AND | OR | NOT | IN | IS | BETWEEN => operators += 1,
                DATE | TIMESTAMP if before_string => {}
                _ if before_bracket => return Err(unexpected(&tokens[i])),
                NULL | TRUE | FALSE => {}
                _ => (word.keyword, word.quote_style) = (Keyword::NoKeyword, Some('"')),
            },
            Token::Minus if starts_item => {}
            Token::Minus | Token::Plus | Token::Eq | Token::DoubleEq | Token::Neq => operators += 1,
            Token::Lt | Token::LtEq | Token::Gt | Token::GtEq => operators += 1,
            Token::Number(..)
            | Token::SingleQuotedString(_)
            | Token::Comma
            | Token::LParen
            | Token::RParen => {}
            _ => return Err(unexpected(&tokens[i])),
        }
    }
    if operators > MAX_OPERATORS {
        return Err(Error(format!(
            "it has more than {MAX_OPERATORS} operators; a long list belongs in IN (...)"
        )));
    }
    Ok(tokens)
}

fn condition(expr: &Expr, depth: usize) -> Result<Condition, Error> {
    if depth > MAX_DEPTH {
        return Err(too_deep());
    }
    let inner = |expr| condition(expr, depth + 1);
    let is = |expr, truth| Ok(Condition::Is(Box::new(inner(expr)?), truth));
    let is_null = |expr| operand(expr).map(Condition::IsNull).or_else(|_| is(expr, None));
    let compare = |left, accept, right| Ok(Condition::Compare(operand(left)?, accept, operand(right)?));
    Ok(match expr {
        Expr::Nested(expr) => inner(expr)?,
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => not(inner(expr)?),
        Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
            let parts = chain(expr, op).into_iter().map(inner).collect::<Result<_, _>>()?;
            if *op == BinaryOperator::And { Condition::All(parts) } else { Condition::Any(parts) }
        }
        Expr::BinaryOp { left, op, right } => compare(left, accept(op)?, right)?,
        Expr::Between { expr, negated, low, high } => {
            let ends = vec![compare(expr, Accept::AT_LEAST, low)?, compare(expr, Accept::AT_MOST, high)?];
            if *negated { not(Condition::All(ends)) } else { Condition::All(ends) }
        }
        Expr::In { expr, target: InTarget::List(list), negated: false, .. } => membership(expr, list)?,
        Expr::In { expr, target: InTarget::List(list), negated: true, .. } => not(membership(expr, list)?),
        Expr::IsNull(expr) => is_null(expr)?,
        Expr::IsNotNull(expr) => not(is_null(expr)?),
        Expr::IsTrue(expr) => is(expr, Some(true))?,
        Expr::IsNotTrue(expr) => not(is(expr, Some(true))?),
        Expr::IsFalse(expr) => is(expr, Some(false))?,
        Expr::IsNotFalse(expr) => not(is(expr, Some(false))?),
        _ => Condition::Compare(operand(expr)?, Accept::EQUAL, Operand::Literal(Literal::Bool(true))),
    })
}

/// The terms of `a op b op c`, found without recursion.
fn chain<'a>(mut expr: &'a Expr, chained: &BinaryOperator) -> Vec<&'a Expr> {
    let mut terms = Vec::new();
    while let Expr::BinaryOp { left, op, right } = expr
        && op == chained
    {
        terms.push(&**right);
        expr = left;
    }
    terms.push(expr);
    terms.reverse();
    terms
}

fn membership(expr: &Expr, list: &[Expr]) -> Result<Condition, Error> {
    let literal = |item| match operand(item)? {
        Operand::Literal(literal) => Ok(literal),
        column => {
            Err(Error(format!("IN takes literals, and {column} is a column; text needs 'single quotes'")))
        }
    };
    Ok(Condition::In(operand(expr)?, list.iter().map(literal).collect::<Result<_, _>>()?))
}

fn accept(op: &BinaryOperator) -> Result<Accept, Error> {
    Ok(match op {
        BinaryOperator::Eq => Accept::EQUAL,
        BinaryOperator::NotEq => Accept::EQUAL.opposite(),
        BinaryOperator::LtEq => Accept::AT_MOST,
        BinaryOperator::Gt => Accept::AT_MOST.opposite(),
        BinaryOperator::GtEq => Accept::AT_LEAST,
        BinaryOperator::Lt => Accept::AT_LEAST.opposite(),
        _ => return Err(unsupported()),
    })
}

fn operand(expr: &Expr) -> Result<Operand, Error> {
    Ok(Operand::Literal(match expr {
        Expr::Nested(expr) => return operand(expr),
        Expr::Identifier(name) => return Ok(Operand::Column(name.value.clone())),
        Expr::UnaryOp { op, expr } => match (op, operand(expr)?) {
            (UnaryOperator::Minus, Operand::Literal(Literal::Int(value))) => Literal::Int(-value),
            (UnaryOperator::Minus, Operand::Literal(Literal::Float(value))) => Literal::Float(-value),
            (UnaryOperator::Plus, Operand::Literal(number @ (Literal::Int(_) | Literal::Float(_)))) => number,
            _ => return Err(unsupported()),
        },
        Expr::TypedString(typed) => {
            let text = typed.value.value.clone().into_string().unwrap_or_default();
            let micros = time::parse_timestamp(&text);
            Literal::Time(micros.ok_or_else(|| Error(format!("'{text}' is not an ISO 8601 date or time")))?)
        }
        Expr::Value(value) => match &value.value {
            Value::Null => Literal::Null,
            Value::Boolean(value) => Literal::Bool(*value),
            Value::SingleQuotedString(text) => Literal::Text(text.clone()),
            Value::Number(text, _) => (text.parse().map(Literal::Int))
                .or_else(|_| text.parse().map(Literal::Float))
                .map_err(|_| Error(format!("{text} is not a number")))?,
            _ => return Err(unsupported()),
        },
        _ => return Err(unsupported()),
    }))
}

fn not(condition: Condition) -> Condition {
    Condition::Not(Box::new(condition))
}

fn too_deep() -> Error {
    Error(format!("it is nested more than {MAX_DEPTH} deep"))
}

fn unsupported() -> Error {
    Error(format!("it has an expression that is not supported; {LANGUAGE}"))
}

fn unexpected(token: &TokenWithSpan) -> Error {
    let text: String = token.token.to_string().chars().take(40).collect();
    Error(format!("unexpected {text} at character {}; {LANGUAGE}", token.span.start.column))
}
