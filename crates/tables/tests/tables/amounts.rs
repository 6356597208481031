//! Amounts in text are exact decimals, and what was printed from floats stays floats.

use phantom_format::columns::{Value, decimal};
use phantom_tables::{Chunk, Input, Split};

use crate::csv::gzip;
use crate::{Files, assert_refused, told};

fn vertices(values: &[&str]) -> Files {
    let rows = String::from_iter(values.iter().enumerate().map(|(id, value)| format!("{id},{value}\n")));
    Files::new(&[("e", b"src,dst\n"), ("v", format!("id,x\n{rows}").as_bytes())])
}

/// The places of the only property, if it is a decimal, and all digits of each of its values.
fn read(input: &Input) -> (Option<u8>, Vec<String>) {
    let plan = input.plan().unwrap();
    let mut values = Vec::new();
    for chunk in plan.vertices.iter().flat_map(Split::read) {
        let Chunk::Vertices { columns, .. } = chunk.unwrap() else { panic!("they are vertices") };
        values.extend(columns[0].iter().enumerate().map(|(row, value)| {
            let Value::Float(float) = value else { return "NULL".to_owned() };
            let digits = columns.get(1).and_then(|digits| decimal::lost_digits(digits, row));
            digits.map_or_else(|| decimal::spelling(float), str::to_owned)
        }));
    }
    (plan.fields[0].places, values)
}

#[test]
fn an_amount_loses_no_digit() {
    for (written, places, meant) in [
        (["12.50", "7"], 2, ["12.5", "7"]),
        (["1.234567891E7", "-5e-05"], 5, ["12345678.91", "-0.00005"]),
        (["90071992547409.93", "nan"], 2, ["90071992547409.93", "NULL"]),
        (["9.123456789012345", "1"], 15, ["9.123456789012345", "1"]),
        (["12345678.123456788", "0E-9"], 9, ["12345678.123456788", "0"]),
        (["0.30000000000000001", "0.500000000000000000"], 17, ["0.30000000000000001", "0.5"]),
    ] {
        assert_eq!(read(&vertices(&written).input()), (Some(places), meant.map(String::from).into()));
    }
}

#[test]
fn what_was_printed_from_floats_stays_floats() {
    for float in
        ["0.30000000000000004", "0.10000000000000001", "0.123456789012345", "1e-30", "1.5e300", "inf"]
    {
        let (places, values) = read(&vertices(&["0.5", "NaN", float]).input());
        assert_eq!((places, &*values[1], values[2].parse::<f64>()), (None, "NULL", float.parse()), "{float}");
    }
    assert_eq!(read(&told(vertices(&["0.5", "NaN"]).input(), "--type=x=float")).1, ["0.5", "NaN"]);
}

#[test]
fn a_chosen_decimal_rounds_nothing() {
    let files = vertices(&["123456789012345678901234", "0.125"]);
    let (places, values) = read(&told(files.input(), "--type=x=decimal"));
    assert_eq!((places, &*values[0]), (Some(3), "123456789012345678901234"));
    assert_refused(&told(files.input(), "--type=x=decimal(38,2)"), "decimal(38,3)");
    for name in ["decimal(39,2)", "decimal(2,3)", "decimal(5)", "decimals"] {
        assert!(files.input().choose_type("x".into(), name).is_err(), "{name}");
    }
}

#[test]
fn a_sampled_decimal_has_places_to_spare_and_keeps_any_later_value() {
    let ending_in = |value: &str| {
        let text = format!("id,x\n{}2,{value}\n", "1,0.25\n".repeat(20_000));
        let files = Files::new(&[("e", b"src,dst\n"), ("v/late.gz", &gzip(&text))]);
        (0..600).for_each(|number| std::fs::write(files.path(&format!("v/{number}.csv")), "").unwrap());
        files
    };
    for late in ["0.000038501", "0.30000000000000004", "12345678901.23456", "inf"] {
        let (places, values) = read(&ending_in(late).input());
        assert_eq!((places, &*values[20_000]), (Some(9), late));
    }
    assert_refused(&told(ending_in("0.30000000000000004").input(), "--type=x=decimal"), "--type x=float");
}

#[test]
fn a_decimal_in_a_folders_name_loses_no_digit() {
    let files = Files::new(&[("e", b"src,dst\n"), ("v/x=1234567890123456.25/a.csv", b"id\n1\n")]);
    assert_eq!(read(&told(files.input(), "--type=x=decimal")).1, ["1234567890123456.25"]);
    assert_refused(&told(files.input(), "--type=x=decimal(38,1)"), "decimal(38,2)");
}
