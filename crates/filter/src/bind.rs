//! Checks a filter's names and kinds against a table's fields, and converts its literals to their columns' types.
//!
//! This happens once for a table, and also before a job is queued, so that a mistake is reported at once.

use std::ops::RangeInclusive;

use phantom_format::columns::{Field, Kind, Strings, decimal, time};

use super::computed::Type;
use super::decimals::{Number, is_decimal};
use super::error::Error;
use super::expression::{Expression, Operation};
use super::formula::Formula;
use super::members::{Members, has_string};
use super::operand::{List, Literal, Operand, field_named};
use super::scalar::{Operator, Scalar};
use super::text_dates::{self, Dates};
use super::{categories, padding, uuids};
use crate::units;

/// A condition whose literals have their columns' types. Columns are named.
#[derive(Debug)]
pub enum Test {
    All(Vec<Test>),
    Any(Vec<Test>),
    Not(Box<Test>),
    /// Whether a test is true, false or (for `None`) unknown.
    Is(Box<Test>, Option<bool>),
    /// A test that also reads some columns which are computed for it.
    With(Vec<(&'static str, Formula<Test>)>, Box<Test>),
    /// A test that sees these columns without their padding.
    Trimmed(Vec<String>, Box<Test>),
    /// The same outcome in every row. `None` is unknown.
    Constant(Option<bool>),
    IsNull(String),
    /// Compares a column of integers, booleans, dates or timestamps with one of its own values.
    CompareInt(String, Operator, i64),
    CompareFloat(String, Operator, f64),
    /// Compares text or bytes. If the string is a date, its time is given too. The last says whether the column holds ids.
    CompareString(String, Operator, Vec<u8>, Option<i64>, bool),
    /// The last says whether either holds ids.
    CompareColumns(String, Operator, String, bool),
    CompareDecimal(String, Operator, Number),
    /// Compares two columns, each of which is a decimal if it says so, and otherwise has integers.
    CompareNumbers((String, bool), Operator, (String, bool)),
    /// Looks a decimal up among some numbers, whose floats and plain forms are each sorted.
    InDecimals(String, Vec<f64>, Strings),
    /// Looks a column up in a set. If some of its strings are dates, those are given too.
    In(String, Members, Dates),
    /// A test that fails if its column has one of these sorted UUIDs, which its literals spell in another way.
    Unless(String, Strings, Box<Test>),
    /// A test of order that fails if its column has a UUID between these two spellings of its literal.
    UnlessBetween(String, RangeInclusive<Vec<u8>>, Box<Test>),
    /// A test that fails if its column of seconds has only whole days.
    UnlessDays(String, Box<Test>),
}

pub fn bind(expression: &Expression, fields: &[Field]) -> Result<Test, Error> {
    let Expression::Operation(operation, parts) = expression else { return is_true(expression, fields) };
    let bind_all = || parts.iter().map(|part| bind(part, fields)).collect::<Result<_, _>>();
    if matches!(operation, Operation::Between) || matches!(operation, Operation::Compare(by) if by.orders()) {
        categories::refuse_order(parts, fields)?;
    }
    Ok(match operation {
        Operation::All => Test::All(bind_all()?),
        Operation::Any => Test::Any(bind_all()?),
        Operation::Not => Test::Not(Box::new(bind(&parts[0], fields)?)),
        Operation::Is(None) if !parts[0].is_condition() => {
            with_operands(parts, fields, |operands, fields| {
                Ok(match (&operands[0], kind_of(&operands[0], fields)?) {
                    (Operand::Column(name), _) => Test::IsNull(name.clone()),
                    (Operand::Literal(_), kind) => Test::Constant(Some(kind.is_none())),
                })
            })?
        }
        Operation::Is(truth) => Test::Is(Box::new(bind(&parts[0], fields)?), *truth),
        Operation::Compare(operator) => with_operands(parts, fields, |operands, fields| {
            comparison(&operands[0], *operator, &operands[1], fields)
        })?,
        // The first part is computed once, so that the work does not double with each BETWEEN inside another.
        Operation::Between => {
            let Ok([subject, low, high]) = <[Side; 3]>::try_from(Side::of_all(parts, fields)?) else {
                unreachable!("it has a subject and two limits")
            };
            with_sides([(LEFT, subject)], fields, |subject, fields| {
                let compare = |operator, limit| {
                    with_sides([(RIGHT, limit)], fields, |limit, fields| {
                        comparison(&subject[0], operator, &limit[0], fields)
                    })
                };
                Ok(Test::All(vec![compare(Operator::AT_LEAST, low)?, compare(Operator::AT_MOST, high)?]))
            })?
        }
        Operation::In(list) => {
            with_operands(parts, fields, |operands, fields| membership(&operands[0], list, fields))?
        }
        Operation::Compute(_) => is_true(expression, fields)?,
    })
}

/// Binds an expression with `bind`. If that fails, the columns that have no type may stand as NULLs, which compare with
/// anything. Those that do are given too, and must then have no value.
pub fn or_untyped_as_null<T>(
    expression: &Expression,
    fields: &[Field],
    bind: impl Fn(&Expression) -> Result<T, Error>,
) -> Result<(T, Vec<String>), Error> {
    fewest_nulls(expression, fields, |nulls| match nulls {
        [] => bind(expression),
        _ => bind(&expression.with_nulls(nulls)),
    })
}

/// The same for an `attempt` that is told which columns stand as NULLs. Those that need not keep their kinds.
pub fn fewest_nulls<T>(
    expression: &Expression,
    fields: &[Field],
    attempt: impl Fn(&[String]) -> Result<T, Error>,
) -> Result<(T, Vec<String>), Error> {
    /// Each costs another attempt.
    const MOST_SPARED: usize = 8;
    attempt(&[]).map(|bound| (bound, Vec::new())).or_else(|error| {
        let named = expression.columns();
        let untyped = fields.iter().filter(|field| field.is_untyped && named.contains(field.name.as_str()));
        let untyped = Vec::from_iter(untyped.map(|field| field.name.clone()));
        if untyped.is_empty() {
            return Err(error);
        }
        let mut best = (attempt(&untyped)?, untyped.clone());
        for spared in untyped.iter().take(MOST_SPARED) {
            let fewer = Vec::from_iter(best.1.iter().filter(|&name| name != spared).cloned());
            best = attempt(&fewer).map_or(best, |bound| (bound, fewer));
        }
        Ok(best)
    })
}

/// A value that stands alone is a boolean.
fn is_true(value: &Expression, fields: &[Field]) -> Result<Test, Error> {
    with_operands(std::slice::from_ref(value), fields, |operands, fields| {
        comparison(&operands[0], Operator::EQUAL, &Operand::Literal(Literal::Bool(true)), fields)
    })
}

// No table has a column with a NUL in its name.
const LEFT: &str = "the left side\0";
const RIGHT: &str = "the right side\0";

/// Makes a `test` of some parts. It sees only columns and literals, since any other part becomes a column of its own.
fn with_operands(
    parts: &[Expression],
    fields: &[Field],
    test: impl FnOnce(&[Operand], &[Field]) -> Result<Test, Error>,
) -> Result<Test, Error> {
    with_sides([LEFT, RIGHT].into_iter().zip(Side::of_all(parts, fields)?), fields, test)
}

/// The same for some `sides`, each with the name that it takes if it is computed.
fn with_sides(
    sides: impl IntoIterator<Item = (&'static str, Side)>,
    fields: &[Field],
    test: impl FnOnce(&[Operand], &[Field]) -> Result<Test, Error>,
) -> Result<Test, Error> {
    let mut operands = Vec::new();
    let mut computed = Vec::new();
    for (name, side) in sides {
        match side {
            Side::Operand(operand) => operands.push(operand),
            Side::Computed(formula) => {
                operands.push(Operand::Column(name.to_owned()));
                computed.push((name, formula));
            }
        }
    }
    if computed.is_empty() {
        return test(&operands, fields);
    }
    let added = computed.iter().flat_map(|(name, formula)| {
        let unit = formula.is_time_between().then(|| units::SECONDS.to_owned());
        formula.of_type.fields(name).map(move |field| Field { unit: unit.clone(), ..field })
    });
    let test = test(&operands, &Vec::from_iter(added.chain(fields.iter().cloned())))?;
    Ok(Test::With(computed, Box::new(test)))
}

/// One of the values that a test compares.
enum Side {
    Operand(Operand),
    Computed(Formula<Test>),
}

impl Side {
    /// Those of all `parts` of a test. As in DuckDB, a float among them makes the others floats of its width, except that an integer
    /// stays exact beside a double. A literal is rounded later, by what it meets.
    fn of_all(parts: &[Expression], fields: &[Field]) -> Result<Vec<Self>, Error> {
        let formula = |part: &Expression| match part {
            Expression::Operand(Operand::Column(name)) if field_named(name, fields).is_err() => Ok(None),
            Expression::Operand(Operand::Literal(literal)) if !literal.has_exponent() => Ok(None),
            _ => Formula::bind(part, fields, bind).map(Some),
        };
        let formulas = parts.iter().map(formula).collect::<Result<Vec<_>, _>>()?;
        let widest = formulas.iter().flatten().map(|it| it.of_type).max();
        let widest = widest.map(|widest| Formula::makeup_of(formulas.iter().flatten()).widened(widest));
        let side = |(part, formula): (&Expression, Option<Formula<Test>>)| {
            let wider = match (formula.as_ref().map(|it| it.of_type), widest) {
                (Some(Type::Int | Type::Decimal), Some(Type::Float32)) => widest,
                // One that meets only the double needs no copy.
                (Some(Type::Decimal | Type::Float32), Some(Type::Float)) if parts.len() > 2 => widest,
                _ => None,
            };
            match (part, formula) {
                (Expression::Operand(operand), _) if wider.is_none() => Self::Operand(operand.clone()),
                (_, Some(formula)) if formula.of_type == Type::Null => {
                    Self::Operand(Operand::Literal(Literal::Null))
                }
                (_, formula) => {
                    let mut formula = formula.expect("only an operand has none");
                    formula.of_type = wider.unwrap_or(formula.of_type);
                    Self::Computed(formula)
                }
            }
        };
        Ok(parts.iter().zip(formulas).map(side).collect())
    }
}

fn comparison(left: &Operand, operator: Operator, right: &Operand, fields: &[Field]) -> Result<Test, Error> {
    let Some(padded) = padding::columns_among(&[left, right], fields) else {
        let test = plain_comparison(left, operator, right, fields)?;
        return Ok(match units::seconds_beside_days([left, right], fields) {
            Some(name) => Test::UnlessDays(name.clone(), test.into()),
            None => test,
        });
    };
    let [left, right] = [left, right].map(padding::trimmed_operand);
    Ok(Test::Trimmed(padded, plain_comparison(&left, operator, &right, fields)?.into()))
}

fn plain_comparison(
    left: &Operand,
    operator: Operator,
    right: &Operand,
    fields: &[Field],
) -> Result<Test, Error> {
    let left_kind = kind_of(left, fields)?;
    let right_kind = kind_of(right, fields).map_err(|error| match left {
        Operand::Column(_) => Error(format!("unknown column {right}; text needs 'single quotes'")),
        Operand::Literal(_) => error,
    })?;
    let (Some(left_kind), Some(right_kind)) = (left_kind, right_kind) else {
        return Ok(Test::Constant(None));
    };
    check_comparable(left, left_kind, right, right_kind)?;
    let with_literal = |name: &str, kind, operator, literal: &Literal| match Number::of(literal) {
        Some(number) if is_decimal(name, fields) => {
            Ok(Test::CompareDecimal(name.to_owned(), operator, number))
        }
        _ if let Some(rounded) = literal.as_float32().filter(|_| is_float32(name, fields)) => {
            Ok(Test::CompareFloat(name.to_owned(), operator, rounded.into()))
        }
        _ => with_literal(name, kind, operator, literal, padding::is_id(name, fields)),
    };
    match (left, right) {
        (Operand::Column(a), Operand::Column(b)) => {
            let sides = [(is_decimal(a, fields), left_kind), (is_decimal(b, fields), right_kind)];
            Ok(match sides {
                [(true, _), (true, _) | (_, Kind::Int)] | [(_, Kind::Int), (true, _)] => {
                    Test::CompareNumbers((a.clone(), sides[0].0), operator, (b.clone(), sides[1].0))
                }
                _ => {
                    let has_ids = padding::is_id(a, fields) || padding::is_id(b, fields);
                    Test::CompareColumns(a.clone(), operator, b.clone(), has_ids)
                }
            })
        }
        (Operand::Column(name), Operand::Literal(literal)) => {
            with_literal(name, left_kind, operator, literal)
        }
        (Operand::Literal(literal), Operand::Column(name)) => {
            with_literal(name, right_kind, operator.mirrored(), literal)
        }
        (Operand::Literal(a), Operand::Literal(b))
            if let Some((a, b)) = Number::of_any_size(a).zip(Number::of_any_size(b)) =>
        {
            Ok(Test::Constant(Some(operator.accepts(decimal::order(&a.plain, &b.plain)))))
        }
        (Operand::Literal(a), Operand::Literal(b)) => {
            let pair = Scalar::of_literal(a, Some(right_kind)).zip(Scalar::of_literal(b, Some(left_kind)));
            Ok(Test::Constant(pair.map(|(a, b)| operator.accepts(a.order(b)))))
        }
    }
}

/// Compares the column `name`, of `kind`, with a literal that suits it.
fn with_literal(
    name: &str,
    kind: Kind,
    operator: Operator,
    literal: &Literal,
    is_id: bool,
) -> Result<Test, Error> {
    let name = name.to_owned();
    Ok(match Scalar::of_literal(literal, Some(kind)) {
        None => Test::Constant(None),
        Some(Scalar::String(text)) => {
            let time = text_dates::instant(text);
            if time.is_none()
                && operator.orders()
                && (text_dates::looks_like_date(text) || text_dates::is_month(text))
            {
                return Err(text_dates::misleading(&name, text));
            }
            let test = Test::CompareString(name.clone(), operator, text.to_vec(), time, is_id);
            match uuids::spellings(text).filter(|_| operator.orders()) {
                Some(spellings) => Test::UnlessBetween(name, spellings, Box::new(test)),
                None => unless(name, uuids::respelled([text].into_iter()), test),
            }
        }
        Some(number) if kind == Kind::Float => {
            let (pivot, tie) = number.nearest_float();
            Test::CompareFloat(name, operator.at_pivot(tie), pivot)
        }
        Some(number) => {
            let (pivot, tie) = number.nearest_int(kind);
            Test::CompareInt(name, operator.at_pivot(tie), pivot)
        }
    })
}

fn membership(operand: &Operand, list: &List, fields: &[Field]) -> Result<Test, Error> {
    let Some(kind) = kind_of(operand, fields)? else { return Ok(Test::Constant(None)) };
    let mut members = Members::new(kind);
    // One double in the list makes doubles of all.
    let is_narrow = kind == Kind::Float && !list.has_exponent();
    let is_decimal = is_narrow && matches!(operand, Operand::Column(name) if is_decimal(name, fields));
    let is_float32 = is_narrow && matches!(operand, Operand::Column(name) if is_float32(name, fields));
    let mut nearest = Members::new(Kind::Float);
    let mut decimals = Members::new(Kind::Text);
    let padded = padding::columns_among(&[operand], fields);
    let mut has_null = false;
    let mut has_constant = false;
    list.try_for_each(|literal| {
        let Some(item_kind) = literal.kind() else {
            has_null = true;
            return Ok(());
        };
        let item = Operand::Literal(literal);
        let item = if padded.is_some() { padding::trimmed_operand(&item) } else { item };
        match (operand, &item) {
            (_, Operand::Literal(literal)) if is_decimal && let Some(number) = Number::of(literal) => {
                nearest.add(Scalar::Float(number.float), Kind::Float);
                decimals.add(Scalar::String(number.plain.as_bytes()), Kind::Text);
            }
            (_, Operand::Literal(literal)) if is_float32 && let Some(rounded) = literal.as_float32() => {
                members.add(Scalar::Float(rounded.into()), kind);
            }
            (Operand::Column(_), Operand::Literal(literal)) => {
                check_comparable(operand, kind, &item, item_kind)?;
                Scalar::of_literal(literal, Some(kind)).into_iter().for_each(|item| members.add(item, kind));
            }
            _ => {
                let equality = comparison(operand, Operator::EQUAL, &item, fields)?;
                has_constant |= matches!(equality, Test::Constant(Some(true)));
            }
        }
        Ok(())
    })?;

    let found = match operand {
        Operand::Literal(_) => Test::Constant(Some(has_constant)),
        Operand::Column(name) => {
            let members = members.sorted();
            let dates = match &members {
                Members::Strings(strings) => Dates::among(strings.iter()),
                _ => Dates::default(),
            };
            let respelled = match &members {
                Members::Strings(strings) => {
                    let respelled = uuids::respelled(strings.iter());
                    respelled.iter().filter(|usual| !has_string(strings, usual)).collect()
                }
                _ => Strings::default(),
            };
            let found = unless(name.clone(), respelled, Test::In(name.clone(), members, dates));
            match (nearest.sorted(), decimals.sorted()) {
                (Members::Floats(nearest), Members::Strings(decimals)) if is_decimal => {
                    Test::Any(vec![found, Test::InDecimals(name.clone(), nearest, decimals)])
                }
                _ => found,
            }
        }
    };
    let found = match padded {
        Some(padded) => Test::Trimmed(padded, found.into()),
        None => found,
    };
    // A NULL in the list might be any value, so a row that is not found is unknown.
    Ok(if has_null { Test::Any(vec![found, Test::Constant(None)]) } else { found })
}

fn is_float32(name: &str, fields: &[Field]) -> bool {
    fields.iter().any(|field| field.is_float32 && field.name == name)
}

fn unless(name: String, uuids: Strings, test: Test) -> Test {
    if uuids.is_empty() { test } else { Test::Unless(name, uuids, Box::new(test)) }
}

fn check_comparable(left: &Operand, left_kind: Kind, right: &Operand, right_kind: Kind) -> Result<(), Error> {
    let spells_time = |operand: &Operand| match operand {
        Operand::Literal(Literal::Text(text)) => time::parse_timestamp(text).is_some(),
        _ => false,
    };
    let advice = match (left, family(left_kind), right, family(right_kind)) {
        (_, left_family, _, right_family) if left_family == right_family => return Ok(()),
        (_, Kind::Timestamp, other, _) | (other, _, _, Kind::Timestamp) if spells_time(other) => {
            return Ok(());
        }
        (Operand::Column(name), Kind::Bytes, _, Kind::Timestamp)
        | (_, Kind::Timestamp, Operand::Column(name), Kind::Bytes) => {
            format!("; {}", text_dates::advice(name))
        }
        (Operand::Column(name), Kind::Bytes, _, Kind::Float)
        | (_, Kind::Float, Operand::Column(name), Kind::Bytes)
            if !name.ends_with('\0') =>
        {
            "; if it holds numbers, load it with --type COLUMN=decimal".to_owned()
        }
        _ => String::new(),
    };
    Err(Error(format!("{left} ({left_kind}) cannot be compared with {right} ({right_kind}){advice}")))
}

/// One kind that stands for all those that compare with each other.
fn family(kind: Kind) -> Kind {
    match kind {
        Kind::Int => Kind::Float,
        Kind::Text => Kind::Bytes,
        Kind::Date => Kind::Timestamp,
        other => other,
    }
}

/// The kind of a column or a literal. NULL has none.
fn kind_of(operand: &Operand, fields: &[Field]) -> Result<Option<Kind>, Error> {
    match operand {
        Operand::Literal(literal) => Ok(literal.kind()),
        Operand::Column(name) => Ok(Some(field_named(name, fields)?.kind)),
    }
}
