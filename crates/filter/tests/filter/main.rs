//! Filters select what SQL would, and hostile ones are refused.

mod formats;
mod functions;
mod growth;

use phantom_filter::{Error, Filter};
use phantom_format::columns::Value::{Float, Int, Null};
use phantom_format::columns::{Column, Field, Kind, Value};
use proptest::prelude::*;

fn select(text: &str) -> Result<Vec<usize>, Error> {
    let text_of = |text: &'static str| Value::String(text.as_bytes());
    let big = (1i64 << 53) + 1;
    let table = [
        ("n", Kind::Int, [Int(-1), Int(2), Null, Int(big), Int(i64::MAX)]),
        ("x", Kind::Float, [Float(-0.0), Float(2.0), Float(f64::NAN), Float(big as f64), Null]),
        ("user", Kind::Text, [text_of("GB"), text_of("GB\0"), text_of("it's long"), Null, text_of("")]),
        ("cores.core", Kind::Int, [Int(5), Null, Int(1), Null, Int(7)]),
        ("flag", Kind::Bool, [Int(1), Int(0), Null, Int(1), Int(0)]),
        ("date", Kind::Date, [Int(-1), Int(0), Int(1), Int(2), Null]),
    ]
    .map(|(name, kind, values)| (Field::new(name, kind), Column::from_values(kind, values)));
    let filter = Filter::parse(text)?.bind(&table.clone().map(|(field, _)| field))?;
    Ok(filter
        .select(5, |name| &table.iter().find(|(field, _)| field.name == name).unwrap().1)?
        .iter()
        .collect())
}

fn expect(cases: &[(&str, &[usize])]) {
    for (text, rows) in cases {
        assert_eq!(select(text).as_deref(), Ok(*rows), "{text}");
    }
}

#[test]
fn null_is_neither_true_nor_false() {
    expect(&[
        ("n > 0", &[1, 3, 4]),
        ("NOT n > 0", &[0]),
        ("n > 0 OR x > 0", &[1, 2, 3, 4]),
        ("NOT (n < 0 AND x < 1)", &[1, 2, 3, 4]),
        ("n = NULL OR NULL", &[]),
        ("n IN (2, NULL)", &[1]),
        ("n NOT IN (2, NULL)", &[]),
        ("n not in (2, -1)", &[3, 4]),
        ("n IS NULL", &[2]),
        ("(n > x) IS NULL", &[2, 4]),
        ("flag", &[0, 3]),
        ("NOT flag", &[1, 4]),
        ("flag IS NOT TRUE AND TRUE", &[1, 2, 4]),
        ("flag = false OR n < 0 AND x > 5", &[1, 4]),
    ]);
}

#[test]
fn integers_and_floats_compare_exactly() {
    expect(&[
        ("n = 9007199254740993", &[3]),
        ("n = 9007199254740992.0", &[]),
        ("x = 9007199254740993", &[]),
        ("x < 9007199254740993", &[0, 1, 3]),
        ("n > x", &[3]),
        ("n >= -0.5", &[1, 3, 4]),
        ("1.5 >= n", &[0]),
        ("n <> 2.5", &[0, 1, 3, 4]),
        ("n < 9223372036854775808", &[0, 1, 3, 4]),
        ("n >= 9.223372036854775808e18", &[]),
        ("x = 0", &[0]),
        ("x > 1e300", &[2]),
        ("x BETWEEN 0 AND 2", &[0, 1]),
    ]);
}

#[test]
fn a_literal_is_not_rounded_beside_integers_or_times() {
    expect(&[
        ("n = 9007199254740993.0", &[3]),
        ("n IN (9.007199254740993e15, 9223372036854775807.00, 2.00000000000000000001)", &[3, 4]),
        ("n > 9007199254740992.5 AND n < 9007199254740993.5", &[3]),
        ("n < -0.99999999999999999999", &[0]),
        ("n > -1.00000000000000000001 AND n < 1e-99999999999", &[0]),
        ("n = 200e-2 OR n = 0e99999999999 OR n > 1e99", &[1]),
        ("9007199254740993.0 = 9007199254740993 AND 1 < 1.5", &[0, 1, 2, 3, 4]),
        ("date >= '1970-01-02 00:00:00.000000001'", &[3]),
        ("date < TIMESTAMP '1969-12-31 00:00:00.0000005'", &[0]),
        ("date IN ('1970-01-01 00:00:00.000000001', '1970-01-02 00:00:00.000000000')", &[2]),
    ]);
}

#[test]
fn a_literal_is_rounded_to_32_bits_beside_a_column_of_those_unless_it_has_an_exponent() {
    let column = Column::floats([0.7f32, 0.1, 16_777_216.0].map(f64::from).into());
    let fields = [Field { is_float32: true, ..Field::new("risk", Kind::Float) }];
    for (text, rows) in [
        ("risk >= 0.7", &[0, 2][..]),
        ("0.1 >= risk", &[1]),
        ("risk BETWEEN 0.1 AND 0.70000001", &[0, 1]),
        ("risk IN (0.1, 16777217)", &[1, 2]),
        ("risk NOT IN (0.7)", &[1, 2]),
        ("risk >= 7e-1", &[2]),
    ] {
        let selected = Filter::parse(text).unwrap().bind(&fields).unwrap().select(3, |_| &column).unwrap();
        assert_eq!(Vec::from_iter(selected.iter()), rows, "{text}");
    }
}

#[test]
fn a_literal_is_not_rounded_beside_another_unless_one_has_an_exponent() {
    let beyond_floats = "9".repeat(400);
    expect(&[
        (&format!("{beyond_floats}.1 = {beyond_floats}"), &[]),
        ("0.1 = 0.10000000000000000001", &[]),
        ("1000000000000000.02 IN (999999999999999.99, 1.5)", &[]),
        ("-0.1 > -0.10000000000000000001 AND 0.10 = .1 AND -0.0 = 0.0", &[0, 1, 2, 3, 4]),
        ("1e-1 = 0.10000000000000000001", &[0, 1, 2, 3, 4]),
    ]);
}

#[test]
fn text_and_dates_compare_even_under_a_keywords_name() {
    expect(&[
        ("user = 'GB'", &[0]),
        ("\"user\" != 'GB'", &[1, 2, 4]),
        ("user IN ('', 'it''s long')", &[2, 4]),
        ("user = 'it''s lone'", &[]),
        ("user > 'GB'", &[1, 2]),
        ("date >= '1970-01-02'", &[2, 3]),
        ("date < TIMESTAMP '1969-12-31 12:00:00'", &[0]),
        ("date IN (DATE '1970-01-01', '1970-01-02 00:00:01')", &[1]),
    ]);
}

#[test]
fn arithmetic_has_sqls_precedence_and_types() {
    expect(&[
        ("x * 2 + 1 = 5 AND -x = -2 AND 1 + 2 * 3 - 4 - 1 = 2", &[1]),
        ("n / 4 = 0.5", &[1]),
        ("n / x IS NULL", &[0, 2, 4]),
        ("n * 0.1 + 0.1 = 0.3", &[1]),
        ("n * 1e-1 + 1e-1 = 3e-1", &[]),
        ("n * 1.0 - 1 = 9007199254740992", &[3]),
        ("abs(n) = 1", &[0]),
        ("coalesce(n, x, 7) > 1e18", &[2, 4]),
        ("coalesce(user, 'none') IN ('none', 'GB')", &[0, 3]),
        ("coalesce(date, '1999-01-01') > DATE '1990-01-01'", &[4]),
        ("NOT coalesce(flag, FALSE)", &[1, 2, 4]),
        ("flag + (x > 1) BETWEEN 3 - 1 AND 2 * 2", &[3]),
    ]);
}

#[test]
fn an_overflow_fails_only_if_it_decides_a_row() {
    expect(&[
        ("n < 9 AND n * n = 4", &[1]),
        ("n * n = 4 AND n < 9", &[1]),
        ("n > 9 OR n * n = 4", &[1, 3, 4]),
        ("NOT (n > 9 OR n * n = 4)", &[0]),
        ("NULL AND n * n = 4", &[]),
        ("coalesce(n, n * n) = 2", &[1]),
    ]);
    for text in
        ["n * n = 4", "n * n IS NULL", "(n * n > 0) IS NULL", "NOT (NULL AND n * n = 4)", "abs(-1 - n) > 0"]
    {
        assert_eq!(select(text), Err(Error::overflow()), "{text}");
    }
}

#[test]
fn a_column_that_has_no_type_compares_with_anything_while_it_has_no_value() {
    let fields = [Field { is_untyped: true, ..Field::new("risk", Kind::Text) }];
    let predicate = Filter::parse("risk > 0.5 OR coalesce(risk, 1) + 1 = 2").unwrap().bind(&fields).unwrap();
    let (empty, filled) = (Column::nulls(Kind::Text, 2), Column::texts(["0.7", "x"]));
    assert_eq!(predicate.select(2, |_| &empty).unwrap().count(), 2);
    assert!(predicate.select(2, |_| &filled).unwrap_err().to_string().contains("--type"));
}

#[test]
fn a_list_holds_exactly_the_values_that_equal_its_literals() {
    expect(&[
        ("n IN (2.0, 9007199254740992.0, 9223372036854775808, 0.5, 2)", &[1]),
        ("x IN (0, 9007199254740993, 2)", &[0, 1]),
        ("x NOT IN (-0.0, 1e999)", &[1, 2, 3]),
        ("flag IN (TRUE)", &[0, 3]),
        ("2 IN (1, 2.0)", &[0, 1, 2, 3, 4]),
        ("3 NOT IN (1, NULL)", &[]),
    ]);
    let words: Vec<_> = (0..100).map(|n| format!("'w{n}'")).collect();
    expect(&[(&format!("user IN ({}, 'GB', '')", words.join(", ")), &[0, 4])]);
}

#[test]
fn names_may_be_qualified_or_quoted_and_comments_are_blank() {
    expect(&[
        ("cores.core >= 5", &[0, 4]),
        ("\"cores\".\"core\" IS NULL", &[1, 3]),
        ("`n` == 2 /* two */ OR (n) = -(1) -- or minus one", &[0, 1]),
        ("n = 2 -- two\r OR n = -1", &[0, 1]),
        ("n NOT BETWEEN .5 AND 2.e0", &[0, 3, 4]),
    ]);
}

/// The rows of one column of text, `day`, that pass a filter.
fn select_days(days: &[&str], text: &str) -> Result<Vec<usize>, Error> {
    let column = Column::texts(days);
    let predicate = Filter::parse(text)?.bind(&[Field::new("day", Kind::Text)])?;
    Ok(predicate.select(days.len(), |_| &column)?.iter().collect())
}

#[test]
fn dates_in_text_compare_only_where_their_letters_agree_with_the_calendar() {
    let iso = ["2022-09-01", "2022-09-05 10:00"];
    assert_eq!(select_days(&iso, "day >= '2022-09-03'"), Ok(vec![1]));
    assert_eq!(select_days(&iso, "day > '2022-09' AND day < '2023'"), Ok(vec![0, 1]));
    assert_eq!(select_days(&["2022 A", "90210"], "day > '5000'"), Ok(vec![1]));
    assert_eq!(select_days(&["2022/09/01", "2022/09/05"], "day < '2022/09/03'"), Ok(vec![0]));
    assert_eq!(
        select_days(&["2022-09-03", "never"], "day IN ('2022-09-03') AND day = '2022-09-03'"),
        Ok(vec![0])
    );
    assert_eq!(select_days(&["03/09/2022", "1.2.3"], "day = '03/09/2022' OR day > '1.2.2'"), Ok(vec![0, 1]));

    for (day, text) in [
        ("2022/09/01 00:20", "day >= '2022-09-03'"),
        ("2022/09/01 00:20", "day BETWEEN '2022-09-03' AND '2023-01-01'"),
        ("2022-9-1", "'2022-09-03' < day"),
        ("2022-09-05", "day >= '2022/09/03'"),
        ("2022-09-03T09:00", "day > '2022-09-03 10:00'"),
        ("2022-09-03 09:00-05:00", "day > '2022-09-03 10:00'"),
        ("01/09/2022", "day >= '2022-09-03'"),
        ("01/09/2023", "day >= '03/09/2022'"),
        ("2022/08/01", "day >= '2022-09'"),
        ("08/01/2023", "day >= '2022'"),
        ("2022-10-01", "day >= '20220901'"),
        ("2022-8-1", "day >= '2022-09'"),
        ("unknown", "day >= '2022-09-03'"),
        ("2022/09/03", "day = '2022-09-03'"),
        ("03-Sep-2022", "day <> '2022-09-03'"),
        ("2022/09/03", "day NOT IN ('2022-09-03', 'x')"),
        ("09/03/2022", "day = '9/3/2022'"),
        ("09/03/2022", "day IN ('x', '9.3.2022 0:00')"),
        ("9/3/22", "day = '9/3/2022'"),
        ("2022/09/01", "day = '09/01/2022'"),
        ("3 Sep 2021", "day >= '2022'"),
        ("Sep 3, 2022", "day = '2022-09-03'"),
        ("September 3, 2022", "day = '03-SEP-2022'"),
        ("Sep 3, 2022", "day < 'Oct 1, 2022'"),
        ("2022-09-03", "day > TIMESTAMP '2022-09-01 00:00:00'"),
    ] {
        let error = select_days(&[day], text).expect_err(text).to_string();
        assert!(error.contains("--type day=timestamp"), "{text} on {day}: {error}");
    }
}

#[test]
fn a_uuid_that_is_spelled_in_another_way_is_not_missed_in_silence() {
    let usual = "550e8400-e29b-41d4-a716-446655440000";
    for other in [usual.to_uppercase(), usual.replace('-', ""), format!("{{{usual}}}")] {
        for text in [format!("day = '{other}'"), format!("day NOT IN ('x', '{other}')")] {
            assert!(select_days(&["x", usual], &text).unwrap_err().to_string().contains(usual), "{text}");
        }
        assert_eq!(select_days(&["x", &other], &format!("day = '{other}'")), Ok(vec![1]));
        assert_eq!(select_days(&["x", usual], &format!("day IN ('{other}', '{usual}')")), Ok(vec![1]));
    }
}

#[test]
fn the_start_of_a_uuid_in_capitals_is_not_missed_in_silence() {
    let usual = "a50e8400-e29b-41d4-a716-446655440000";
    assert!(select_days(&[usual], "starts_with(day, 'A50E8400')").unwrap_err().to_string().contains(usual));
    assert_eq!(select_days(&[usual, "A50E8400"], "starts_with(day, 'a50e8400')"), Ok(vec![0]));
    assert_eq!(select_days(&[usual, "A1"], "starts_with(day, 'A')"), Ok(vec![1]));
}

#[test]
fn a_uuid_is_not_put_on_the_wrong_side_of_one_that_is_spelled_in_another_way() {
    let [low, middle, high] =
        ["5", "a", "f"].map(|digit| format!("{digit}50e8400-e29b-41d4-a716-446655440000"));
    let limit = "F0000000-0000-0000-0000-000000000000";
    for text in [format!("day < '{limit}'"), format!("day NOT BETWEEN '0' AND '{limit}'")] {
        assert!(select_days(&[&low, &middle], &text).unwrap_err().to_string().contains(&middle), "{text}");
    }
    assert_eq!(select_days(&[&low, &high, "a"], &format!("day < '{limit}'")), Ok(vec![0]));
}

#[test]
fn long_but_flat_filters_work() {
    let list: Vec<_> = (-20_000..20_000).map(|n| n.to_string()).collect();
    let chain: Vec<_> = (0..900).map(|n| format!("n = {n}")).collect();
    expect(&[(&format!("n IN ({})", list.join(", ")), &[0, 1]), (&chain.join(" OR "), &[1])]);
}

#[test]
fn a_mistake_is_named() {
    for (text, clue) in [
        ("rsk > 1", "unknown column `rsk`"),
        ("user > 1", "`user` (text) cannot be compared with 1"),
        ("date = 'today'", "cannot be compared"),
        ("date = DATE '2026-01-01 12:00'", "has a time of day"),
        ("n", "cannot be compared"),
        ("cbrt(n) > 1", "unexpected cbrt"),
        ("n > 1; DROP TABLE t", "unexpected ;"),
        ("n > 1 x", "unexpected \"x\""),
        ("user + 1 > 2", "needs numbers"),
        ("coalesce(user, 1) = 1", "cannot choose between"),
        ("n + 1 > 2", "overflows"),
        ("", "Expected"),
    ] {
        let error = select(text).unwrap_err().to_string();
        assert!(error.contains(clue), "{text}: {error}");
    }
}

#[test]
fn absurd_filters_are_refused_on_a_small_stack() {
    let shapes = [
        ("(", ")"),
        ("NOT ", ""),
        ("NOT (", ")"),
        ("- ", ""),
        ("", " IS NULL"),
        ("", " = 1"),
        ("n IN (", ")"),
        ("abs(", ")"),
        ("1 + (", ")"),
        ("CASE WHEN ", " THEN flag END"),
        ("date + INTERVAL (", ") DAY"),
    ];
    let refuse_all = move || {
        for (before, after) in shapes {
            for depth in [100, 1_900, 50_000, 2_000_000] {
                assert!(select(&format!("{}flag{}", before.repeat(depth), after.repeat(depth))).is_err());
                assert!(select(&format!("{},", before.repeat(depth))).is_err());
            }
        }
    };
    std::thread::Builder::new().stack_size(1 << 20).spawn(refuse_all).unwrap().join().unwrap();
}

proptest! {
    #[test]
    fn no_run_of_tokens_panics(text in "((n|x|user|date|NOT|AND|OR|IN|IS|NULL|BETWEEN|[(),<=*/%+-]|abs|coalesce|least|ln|starts_with|CASE WHEN|THEN|END|INTERVAL|DAY|1|0.5|'a') ){0,14}") {
        let _ = select(&text);
    }

    #[test]
    fn a_scan_agrees_with_plain_comparison(values in prop::collection::vec(-9i64..9, 0..200), halves in -20..20) {
        let column = Column::ints(values.clone());
let bound = f64::from(halves) / 2.0;
        type Holds = fn(&f64, &f64) -> bool;
        let operators: [(_, Holds); 6] =
            [("<", f64::lt), ("<=", f64::le), ("=", f64::eq), ("<>", f64::ne), (">=", f64::ge), (">", f64::gt)];
        for (operator, holds) in operators {
            let selected = Filter::parse(&format!("n {operator} {bound}")).unwrap().bind(&[Field::new("n", Kind::Int)]).unwrap().select(values.len(), |_| &column).unwrap();
            prop_assert_eq!(selected, values.iter().map(|&value| holds(&(value as f64), &bound)).collect());
        }
    }
}

#[test]
fn two_columns_that_spell_one_date_or_uuid_in_two_ways_are_not_taken_to_differ() {
    let compare = |a: &str, b: &str| {
        let columns = [Column::texts([a]), Column::texts([b])];
        let fields = ["a", "b"].map(|name| Field::new(name, Kind::Text));
        let predicate = Filter::parse("a = b")?.bind(&fields)?;
        Ok::<_, Error>(predicate.select(1, |name| &columns[usize::from(name == "b")])?.iter().count())
    };
    let uuid = "550e8400-e29b-41d4-a716-446655440000";
    for (a, b) in [("2022/09/01", "2022-9-1"), ("09/01/2022", "9/1/2022"), (uuid, &uuid.to_uppercase())] {
        assert!(compare(a, b).is_err() && compare(b, a).is_err(), "{a} and {b}");
        assert_eq!(compare(b, b), Ok(1));
    }
    for (a, b) in [("2022/09/01", "2022-9-2"), ("1/11/2022", "11/1/2022"), (uuid, &uuid.replace('5', "F"))] {
        assert_eq!(compare(a, b), Ok(0), "{a} and {b}");
    }
}

#[test]
fn a_date_that_stands_for_none_is_certainly_not_equal_to_a_real_one() {
    for none in ["0000-00-00", "0000-00-00 00:00:00", "00/00/0000", "9999-99-99"] {
        let days = ["2022-09-01", none];
        assert_eq!(select_days(&days, &format!("day <> '{none}'")), Ok(vec![0]));
        assert_eq!(select_days(&days, &format!("day IN ('{none}', '')")), Ok(vec![1]));
        assert_eq!(select_days(&days, "day = '2022-09-01' AND day IN ('2022-09-01')"), Ok(vec![0]));
    }
}

#[test]
fn a_code_that_begins_with_a_date_may_be_looked_for_among_dates() {
    assert_eq!(select_days(&["2022-01-05", "2022-01-05-001"], "day = '2022-01-05-001'"), Ok(vec![1]));
}

#[test]
fn arithmetic_on_a_column_that_may_have_been_decimal_is_refused() {
    let fields = [Field { may_be_decimal: true, ..Field::new("x", Kind::Float) }];
    let check = |text| Filter::parse(text).unwrap().check(&fields);
    for text in ["x + 0.1 = 0.3", "2 * abs(coalesce(-x, 0)) > 1"] {
        assert!(check(text).unwrap_err().to_string().contains("load it again"), "{text}");
    }
    check("abs(x) > 0.5 AND (x > 1) + 1 = 2").unwrap();
}
