//! A filter compares decimals as exact arithmetic does, however many digits they have.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow_array::{ArrayRef, Decimal128Array, Float64Array};
use phantom_format::columns::Kind;
use phantom_tables::Input;
use proptest::prelude::*;

use crate::parquet::{ints, write};
use crate::{Files, assert_refused, rows};

const ONE: i128 = 10i128.pow(18);
const ODD: i64 = (1 << 53) + 1;

fn decimals(values: &[i128], precision: u8, scale: i8) -> ArrayRef {
    Arc::new(Decimal128Array::from(values.to_vec()).with_precision_and_scale(precision, scale).unwrap())
}

/// A table of edges that are numbered from `first`, and have these `columns`.
fn table(first: i64, mut columns: Vec<(&str, ArrayRef)>) -> Vec<u8> {
    let numbers: ArrayRef =
        Arc::new(arrow_array::Int64Array::from_iter_values((first..).take(columns[0].1.len())));
    columns.extend([("src", numbers.clone()), ("dst", numbers)]);
    write(columns)
}

/// The numbers of the edges that `filter` keeps.
fn kept(input: Input, filter: &str) -> Vec<usize> {
    let rows = rows(&Input { edge_filter: Some(filter.to_owned()), ..input }).unwrap();
    rows.iter().map(|row| row.split(' ').next().unwrap().parse().unwrap()).collect()
}

#[test]
fn a_decimal_with_more_digits_than_a_float_keeps_them() {
    let odd = i128::from(ODD);
    let columns = vec![
        ("x", decimals(&[odd * ONE, (odd - 1) * ONE, ONE - 1, ONE, ONE / 3, -ONE / 10], 38, 18)),
        ("cents", decimals(&[0, 0, 100, 100, 33, -10], 9, 2)),
        ("n", ints([ODD, ODD, 1, 1, 0, 0])),
        ("float", Arc::new(Float64Array::from(vec![0.0, 0.0, 1.0, 1.0, 0.0, -0.1]))),
    ];
    let files = Files::new(&[("e", &table(0, columns))]);
    for (filter, expected) in [
        ("x = 9007199254740993", &[0][..]),
        ("x = 9007199254740992.0", &[1]),
        ("x BETWEEN 0.333333333333333333 AND 1", &[2, 3, 4]),
        ("x > 0.333333333333333333 AND x < 1", &[2]),
        ("x = 0.3333333333333333", &[]),
        ("-0.1 = x", &[5]),
        ("x IN (1, -0.10, 9007199254740993, 0.3333333333333333)", &[0, 3, 5]),
        ("x NOT IN (0.999999999999999999, 9007199254740992)", &[0, 3, 4, 5]),
        ("cents < -0.09999999999999999999", &[5]),
        ("cents = 0.33000000000000000001", &[]),
        ("x = cents", &[3, 5]),
        ("n = x", &[0, 3]),
        ("x < n", &[1, 2, 5]),
        // Beside a float, a decimal is one too.
        ("x = float", &[2, 3, 5]),
        ("x = 1e0", &[2, 3]),
        ("x IN (1e0, -0.1)", &[2, 3, 5]),
    ] {
        assert_eq!(kept(files.input(), filter), expected, "{filter}");
    }
    let as_floats = Input { types: [("x".to_owned(), Kind::Float)].into(), ..files.input() };
    assert_eq!(kept(as_floats, "x = 1"), [2, 3]);
}

#[test]
fn the_integers_and_the_text_of_other_files_keep_their_digits_among_decimals() {
    let first = table(0, vec![("x", decimals(&[ONE], 38, 18))]);
    let second = table(1, vec![("x", ints([1 << 60]))]);
    let third = b"src,dst,x\n2,2,0.999999999999999999\n3,3,\n4,4,1.0";
    let files = Files::new(&[("e/a", &first), ("e/b", &second), ("e/c", third)]);
    assert_eq!(kept(files.input(), "x = 1"), [0, 4]);
    assert_eq!(kept(files.input(), "x IN (1152921504606846976, 0.999999999999999999)"), [1, 2]);
}

#[test]
fn a_value_that_no_float_holds_is_not_refused_among_decimals() {
    let first = table(0, vec![("x", decimals(&[i128::from(ODD - 1) * ONE], 38, 18))]);
    let second = table(1, vec![("x", ints([ODD]))]);
    let third = b"src,dst,x\n2,2,9007199254740993.00\n3,3,9007199254740992.5";
    let files = Files::new(&[("e/a", &first), ("e/b", &second), ("e/c", third)]);
    assert_eq!(kept(files.input(), "x = 9007199254740993"), [1, 2]);
    assert_eq!(kept(files.input(), "x < 9007199254740993"), [0, 3]);
}

#[test]
fn a_column_that_is_named_as_a_decimals_digits_are_is_never_read() {
    let name = phantom_format::columns::decimal::digits_name("x");
    let columns = vec![("x", decimals(&[ONE - 1], 38, 18)), (name.as_str(), ints([7]))];
    let files = Files::new(&[("e", &table(0, columns))]);
    assert_eq!(kept(files.input(), "x < 1"), [0]);
    assert_refused(&Input { dst: Some(name), string_ids: true, ..files.input() }, "cannot hold ids");
}

#[test]
fn text_that_a_float_would_round_is_refused_among_floats() {
    let files = |value: &str| Files::new(&[("e", b""), ("v", format!("id,x\n1,inf\n2,{value}").as_bytes())]);
    for long in ["9007199254740993.00", "-1234567890123456.78", "0.333333333333333333"] {
        assert_refused(&files(long).input(), "--type x=float");
    }
    for printed in [
        "9007199254740992.00",
        "123456789012345680.0",
        "0.10000000000000001",
        "0.100000000000000000",
        "0.69999999999999995559",
    ] {
        assert!(rows(&files(printed).input()).is_ok(), "{printed}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn neighbouring_decimals_compare_as_their_digits_do(
        stem in -999i128..1000,
        power in 0u32..35,
        scale in 1usize..38,
        step in -1i128..2,
    ) {
        let values = [-1, 0, 1].map(|step| stem * 10i128.pow(power) + step);
        let pivot = values[1] + step;
        let mut literal = format!("{:0>1$}", pivot.abs(), scale + 1);
        literal.insert(literal.len() - scale, '.');
        let literal = format!("{}{literal}", if pivot < 0 { "-" } else { "" });
        let columns = vec![("x", decimals(&values, 38, scale as i8)), ("y", decimals(&[pivot; 3], 38, scale as i8))];
        let files = Files::new(&[("e", &table(0, columns))]);
        let those = |order| Vec::from_iter((0..3).filter(|&row| values[row].cmp(&pivot) == order));
        for (symbol, order) in [("<", Ordering::Less), ("=", Ordering::Equal), (">", Ordering::Greater)] {
            prop_assert_eq!(kept(files.input(), &format!("x {symbol} {literal}")), those(order));
            prop_assert_eq!(kept(files.input(), &format!("x {symbol} y")), those(order));
        }
        prop_assert_eq!(kept(files.input(), &format!("x IN ({literal})")), those(Ordering::Equal));
    }
}

#[test]
fn a_columns_precision_holds_that_of_every_file() {
    let file = |first, precision, scale| table(first, vec![("x", decimals(&[1], precision, scale))]);
    let files = Files::new(&[("e/a", &file(0, 9, 2)), ("e/b", &file(1, 18, 4)), ("e/c", &file(2, 18, 1))]);
    let plan = Input { edge_columns: vec!["x".into()], ..files.input() }.plan().unwrap();
    assert_eq!(plan.edge_fields[0].precision, Some([21, 4]));
    let files = Files::new(&[("e/a", &file(0, 38, 0)), ("e/b", &file(1, 20, 2))]);
    let plan = Input { edge_columns: vec!["x".into()], ..files.input() }.plan().unwrap();
    assert_eq!(plan.edge_fields[0].precision, Some([38, 2]));
}

#[test]
fn an_empty_part_of_doubles_counts_for_nothing_wherever_it_comes() {
    let part = table(0, vec![("x", decimals(&[1], 9, 1))]);
    let empty = table(0, vec![("x", Arc::new(Float64Array::from(Vec::<f64>::new())))]);
    for count in [15, 16, 17, 32] {
        let names = Vec::from_iter((0..count).map(|number| format!("e/{number:02}")));
        let parts = names.iter().map(|name| (name.as_str(), &part[..]));
        let files = Files::new(&Vec::from_iter(parts.chain([("e/last", &empty[..])])));
        assert_eq!(kept(files.input(), "x + 0.2 = 0.3").len(), count);
    }
}
