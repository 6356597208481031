//! The same files load alike or are refused, whether they are named one by one, as a folder, as partitions, through links or in a spec.

use std::os::unix::fs::symlink;
use std::sync::Arc;

use arrow_array::{ArrayRef, Decimal128Array, Float32Array, Float64Array};
use phantom_format::columns::Field;
use phantom_tables::{Input, SpecTable};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::parquet::{ints, write};
use crate::{Files, assert_refused, assert_settled, rows, rows_of};

/// Parquet with one edge from `src`, in each type that an amount may have.
fn parquet_files(name: &str, src: i64) -> [Vec<u8>; 4] {
    let amounts: [ArrayRef; 4] = [
        Arc::new(Float32Array::from(vec![0.7])),
        ints([2]),
        Arc::new(Float64Array::from(vec![0.1])),
        Arc::new(Decimal128Array::from(vec![10]).with_precision_and_scale(12, 2).unwrap()),
    ];
    amounts.map(|amount| write(vec![("src", ints([src])), ("dst", ints([9])), (name, amount)]))
}

/// A file of one edge, as any of many writers may have left it.
fn any_file() -> impl Strategy<Value = Vec<u8>> {
    let name = || prop_oneof![9 => Just("amount"), 1 => Just("Amount")];
    let src = select(&["1", "1", "2", "1.0", "007", "ann"]);
    let amount = select(&["2", "0.1", "0.5", "", "007", "16777217"]);
    prop_oneof![
        (name(), src, amount)
            .prop_map(|(name, src, amount)| format!("src,dst,{name}\n{src},9,{amount}").into_bytes()),
        (name(), 0..4usize).prop_map(|(name, kind)| parquet_files(name, 1)[kind].clone()),
    ]
}

fn outcome(input: Input) -> Option<(Vec<Field>, Vec<String>)> {
    let plan = Input { edge_columns: vec!["amount".into()], ..input }.plan().ok()?;
    let mut rows = rows_of(&plan).ok()?;
    rows.sort();
    Some((plan.edge_fields, rows))
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_arrangement_of_some_files_gives_the_same_graph(parts in prop::collection::vec(any_file(), 1..4)) {
        let names = |folder: &str| Vec::from_iter((0..parts.len()).map(|part| format!("{folder}{part}/file")));
        let [plain, partitioned] = ["plain/", "partitioned/k="].map(names);
        let all = plain.iter().chain(&partitioned).zip(parts.iter().cycle());
        let files = Files::new(&Vec::from_iter(all.map(|(name, bytes)| (&**name, &**bytes))));
        symlink("k=0", files.path("partitioned/current")).unwrap();
        let paths = Vec::from_iter(plain.iter().map(|name| files.path(name)));

        let expected = outcome(Input { edges: paths.clone(), ..Input::default() });
        for path in ["plain", "partitioned", "partitioned/*/file"] {
            prop_assert_eq!(&outcome(Input { edges: vec![files.path(path)], ..Input::default() }), &expected);
        }
        let table = |path| SpecTable { paths: vec![path], ids: vec![(None, None); 2], ..SpecTable::default() };
        let of_spec = outcome(Input { spec: paths.into_iter().map(table).collect(), ..Input::default() });
        // A spec also refuses integers beside floats.
        prop_assert!(of_spec == expected || (of_spec.is_none() && parts.len() > 1), "{of_spec:?}, {expected:?}");
    }
}

#[test]
fn floats_of_32_bits_stay_so_beside_values_that_they_hold() {
    let [narrow, ..] = parquet_files("risk", 1);
    let [_, integer, _, decimal] = parquet_files("risk", 2);
    let beside = |other: &[u8]| Files::new(&[("e/a", &narrow), ("e/b", other)]);
    let risky = |files: &Files| Input { edge_filter: Some("risk >= 0.7".into()), ..files.input() };
    for other in [&integer[..], b"src,dst,risk\n2,9,1", b"src,dst,risk\n2,9,0.75"] {
        assert_eq!(rows(&risky(&beside(other))).unwrap(), ["1 9", "2 9"]);
    }
    assert_settled(risky(&beside(&decimal)), "--type=risk=float", &[]);
    assert_settled(risky(&beside(b"src,dst,risk\n2,9,16777217")), "--type=risk=float", &["2 9"]);
}

#[test]
fn text_beside_decimals_loses_nothing() {
    let [.., decimal] = parquet_files("amount", 1);
    for text in ["src,dst,amount\n2,9,007", "src,dst,amount\n2,9,1e+999"] {
        let files = Files::new(&[("e/a", &decimal), ("e/b", text.as_bytes())]);
        assert_refused(&Input { edge_columns: vec!["amount".into()], ..files.input() }, "would lose");
    }
}

#[test]
fn a_filter_is_not_widened_by_another_table_or_by_an_empty_part() {
    let [narrow, _, double, decimal] = parquet_files("x", 1);
    let none: ArrayRef = Arc::new(Float64Array::from(Vec::<f64>::new()));
    let empty = write(vec![("src", none.clone()), ("dst", none.clone()), ("x", none)]);
    for (own, filter) in [(narrow, "x >= 0.7"), (decimal, "x + 0.2 <= 0.3")] {
        let files = Files::new(&[("e/own", &own), ("e/empty", &empty), ("other", &double)]);
        let table = |name, filter: Option<&str>| SpecTable {
            paths: vec![files.path(name)],
            ids: vec![(None, None); 2],
            filter: filter.map(Into::into),
            ..SpecTable::default()
        };
        let spec = vec![table("e", Some(filter)), table("other", None)];
        assert_eq!(
            rows(&Input { spec, edge_columns: vec!["x".into()], ..Input::default() }).unwrap().len(),
            2
        );
    }
}

#[test]
fn a_header_may_have_the_edge_columns_that_are_asked_for_in_other_capitals() {
    let load = |header: &str| {
        let files = Files::new(&[("e", format!("{header}\n1,2,5,7\n3,4,6,8").as_bytes())]);
        rows(&Input {
            edge_columns: vec!["amount".into()],
            edge_filter: Some("fee > 7".into()),
            ..files.input()
        })
    };
    assert_eq!(load("SRC,DST,Amount,FEE").unwrap(), load("src,dst,amount,fee").unwrap());
    let files = Files::new(&[("e", b"src,dst,AMOUNT,Amount\n1,2,3,4")]);
    assert_refused(&Input { edge_columns: vec!["amount".into()], ..files.input() }, "no column `amount`");
}
