//! Cuts one of a job's `values` into its calls of aggregate functions, and the expression over those.

use anyhow::{Context, Result, ensure};

use super::tokens::{self, Token};
use super::{Expression, Row, Scope, Used, parse};
use crate::graph::Graph;
use crate::value::Value;

const FUNCTIONS: [&str; 8] = ["last", "count", "sum", "avg", "min", "max", "stddev", "stddev_samp"];

pub(crate) struct Call<'g> {
    /// In lower case.
    pub function: String,
    pub argument: Expression<'g>,
    pub filter: Option<Expression<'g>>,
    /// The name after its `OVER`.
    pub frame: Option<String>,
}

impl Call<'_> {
    /// Its argument in a row, or NULL if its filter leaves that out.
    pub fn term(&self, row: Row) -> Result<Value> {
        Ok(match self.filter.as_ref().map_or(Ok(Some(true)), |filter| filter.verdict(row))? {
            Some(true) => self.argument.value(row)?,
            Some(false) => Value::Null,
            None => Value::Overflow,
        })
    }
}

/// What is left of a value, in which each call is the column named by its [number](Self::name_of).
pub(crate) struct Outline(Vec<Token>);

impl Outline {
    pub fn of<'g>(
        graph: &'g Graph,
        used: &'g Used,
        text: &str,
        scope: Scope,
    ) -> Result<(Self, Vec<Call<'g>>)> {
        let (outline, calls) = Self::cut(graph, used, text, scope)?;
        ensure!(!calls.is_empty(), "{text:?} calls no aggregate function");
        ensure!(calls.iter().all(|it| it.frame.is_none() && it.function != "last"), "{text:?} needs frames");
        Ok((outline, calls))
    }

    /// That of a value of `rows`, whose calls read only a row.
    pub fn with_frames<'g>(graph: &'g Graph, used: &'g Used, text: &str) -> Result<(Self, Vec<Call<'g>>)> {
        Self::cut(graph, used, text, Scope::Row)
    }

    fn cut<'g>(graph: &'g Graph, used: &'g Used, text: &str, scope: Scope) -> Result<(Self, Vec<Call<'g>>)> {
        let tokens = tokens::split(text)?;
        let parse = |tokens: &[Token]| parse::parse_tokens(graph, used, tokens.to_vec(), scope);
        let mut unread = &tokens[..];
        let mut outline = Vec::new();
        let mut calls = Vec::new();
        while let Some(token) = unread.split_off_first() {
            let is_called = |name: &&str| is(token, name) && unread.first().is_some_and(|next| is(next, "("));
            let Some(function) = FUNCTIONS.into_iter().find(is_called) else {
                outline.push(token.clone());
                continue;
            };
            let one = tokens::split("1")?;
            let argument = match parenthesised(&mut unread)? {
                [star] if function == "count" && is(star, "*") => &one,
                argument => argument,
            };
            let mut filter = None;
            if unread.first().is_some_and(|next| is(next, "filter")) {
                unread = &unread[1..];
                let inside = parenthesised(&mut unread)?;
                ensure!(inside.first().is_some_and(|first| is(first, "where")), "FILTER needs WHERE");
                filter = Some(&inside[1..]);
            }
            let filter = filter.map(parse).transpose()?;
            let argument = parse(argument)?;
            let argument = if function == "sum" { argument.summed() } else { argument };
            let mut frame = None;
            if let [over, Token::Word(name) | Token::Quoted(name), rest @ ..] = unread
                && is(over, "over")
            {
                frame = Some(name.clone());
                unread = rest;
            }
            outline.push(Token::Quoted(Self::name_of(calls.len())));
            calls.push(Call { function: function.to_owned(), argument, filter, frame });
        }
        Ok((Self(outline), calls))
    }

    pub fn name_of(call: usize) -> String {
        format!("\0call {call}")
    }

    /// Whether the value is nothing but its one call.
    pub fn is_a_call(&self) -> bool {
        self.0.len() == 1
    }

    /// It as an expression over the values of its `calls`.
    pub fn over<'g>(&self, graph: &'g Graph, calls: &'g Used, scope: Scope) -> Result<Expression<'g>> {
        parse::parse_tokens(graph, calls, self.0.clone(), scope)
    }
}

fn is(token: &Token, wanted: &str) -> bool {
    matches!(token, Token::Word(word) if word.eq_ignore_ascii_case(wanted))
}

/// Moves past a pair of parentheses, and gives what is inside them.
fn parenthesised<'t>(unread: &mut &'t [Token]) -> Result<&'t [Token]> {
    let mut depth = 0;
    let closes = |token: &Token| {
        depth += i32::from(is(token, "(")) - i32::from(is(token, ")"));
        depth <= 0
    };
    let end =
        unread.iter().position(closes).filter(|&end| end > 0).context("expected a pair of parentheses")?;
    let inside = &unread[1..end];
    *unread = &unread[end + 1..];
    Ok(inside)
}
