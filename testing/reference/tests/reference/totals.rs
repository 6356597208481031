//! An aggregate is accepted if some allowed rounding gives it, and not otherwise.

use phantom_format::columns::Kind;
use phantom_format::jobs::{Id, Job};
use phantom_reference::{Cell, Graph, Source, solve};
use phantom_tables::Input;
use serde_json::json;

/// Which of some `cells` are accepted as the `value` of an account that has taken these `amounts`.
fn accepted(amounts: &[&str], kind: Option<Kind>, value: &str, cells: &[Cell]) -> Vec<Cell> {
    let file = tempfile::Builder::new().suffix(".csv").tempfile().unwrap();
    let rows = String::from_iter(amounts.iter().map(|amount| format!("2,1,{amount}\n")));
    std::fs::write(file.path(), format!("src,dst,amount\n{rows}")).unwrap();
    let input = Input {
        edges: vec![file.path().display().to_string()],
        edge_columns: vec!["amount".into()],
        types: kind.map(|kind| ("amount".into(), kind)).into_iter().collect(),
        ..Input::default()
    };
    let job = json!({"name": "a", "algorithm": "aggregate", "direction": "in", "sources": [1], "values": {"v": value}});
    let jobs: [Job; 1] = [serde_json::from_value(job).unwrap()];
    let graph = Graph::read(&Source::Files(input), &jobs).unwrap();
    let answer = solve(&graph, &jobs[0]).unwrap();
    cells.iter().filter(|&cell| answer.check([(Id::Int(1), vec![cell.clone()])]).is_ok()).cloned().collect()
}

#[test]
fn at_a_threshold_only_its_two_outcomes_are_accepted() {
    let value = "CASE WHEN avg(amount) >= 5000 THEN sum(amount) ELSE 0 END";
    let counts = [Cell::Count(10_000), Cell::Count(0), Cell::Count(123_456_789), Cell::Null];
    assert_eq!(accepted(&["4000", "6000"], None, value, &counts), counts[..1]);
    let reals =
        [Cell::Real(10_000.0), Cell::Real(0.0), Cell::Real(7_000.0), Cell::Real(20_000.0), Cell::Null];
    assert_eq!(accepted(&["4000", "6000"], Some(Kind::Float), value, &reals), reals[..2]);
}

#[test]
fn equal_amounts_are_their_own_mean_and_have_no_deviation() {
    let value =
        "stddev(amount) = 0 AND avg(amount) = max(amount) AND count(*) FILTER (WHERE amount NOT NULL) = 3";
    for amount in ["100.10", "0.07", "8123.45"] {
        for kind in [None, Some(Kind::Float)] {
            assert_eq!(
                accepted(&[amount; 3], kind, value, &[Cell::Bool(true), Cell::Null]),
                [Cell::Bool(true)]
            );
        }
    }
}
