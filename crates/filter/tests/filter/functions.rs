//! Functions, `CASE` and arithmetic on times.

use phantom_filter::{Error, Filter};
use phantom_format::columns::Value::Int;
use phantom_format::columns::{Column, Field, Kind};

use crate::{expect, select};

#[test]
fn an_argument_outside_a_domain_gives_null() {
    expect(&[
        ("ln(n) IS NULL", &[0, 2]),
        ("ln(x) IS NULL", &[0, 4]),
        ("sqrt(n) IS NULL AND sqrt(x) IS NOT NULL", &[0, 2]),
        ("exp(x) = 1", &[0]),
        ("n % 0 IS NULL AND 7.5 % 0.0 IS NULL AND 7 % x IS NULL", &[0, 4]),
        ("n % 2 = -1 AND 0.7 % 0.3 = 0.1 AND -9223372036854775808 % n = 0", &[0]),
    ]);
}

#[test]
fn least_and_greatest_pass_over_nulls_and_lose_no_digit() {
    expect(&[
        ("least(n, cores.core) = 1", &[2]),
        ("greatest(n, 9007199254740992.5) = 9007199254740993", &[3]),
        ("greatest(x, 1e300) > 1e300", &[2]),
        ("least(user, 'H') = 'H'", &[2, 3]),
        ("greatest(date, '1970-01-02') - DATE '1970-01-01' = 1", &[0, 1, 2, 4]),
        ("starts_with(user, 'GB') AND NOT starts_with('GB', user)", &[1]),
    ]);
}

#[test]
fn a_case_takes_its_first_true_branch_and_only_that_can_overflow() {
    expect(&[
        ("CASE WHEN n > 0 THEN 1 WHEN n > 2 THEN 2 ELSE 3 END = 3", &[0, 2]),
        ("CASE WHEN flag THEN user END IS NULL", &[1, 2, 3, 4]),
        ("CASE cores.core WHEN 5 THEN TRUE WHEN 7 THEN n > 0 END", &[0, 4]),
        ("CASE WHEN n > 9 THEN 4 WHEN n * n > 0 THEN n * n END = 4", &[1, 3, 4]),
    ]);
    for text in
        ["CASE WHEN n > 0 THEN n * n END = 4", "CASE WHEN n * n > 0 THEN 1 END = 1", "least(n * n, 1) = 1"]
    {
        assert_eq!(select(text), Err(Error::overflow()), "{text}");
    }
}

#[test]
fn times_move_by_intervals_and_differ_by_days_or_seconds() {
    expect(&[
        ("date + INTERVAL 36 HOUR = '1970-01-02 12:00:00'", &[1]),
        ("date >= DATE '1970-01-09' - INTERVAL '1 week'", &[2, 3]),
        ("INTERVAL '-1' DAYS + date - INTERVAL (cores.core) MINUTE = '1969-12-31 23:59:00'", &[2]),
        ("date - DATE '1969-12-31' = 2 AND 1 + date - 2 = '1970-01-01'", &[2]),
        ("TIMESTAMP '1970-01-01 00:00:00.5' - date = 0.5", &[1]),
    ]);
    assert_eq!(select("date + INTERVAL (n) DAY > date"), Err(Error::overflow()));
}

#[test]
fn an_infinite_time_stays_so_and_columns_may_be_named_as_keywords() {
    let fields = [Field::new("case", Kind::Date), Field::new("interval", Kind::Timestamp)];
    let days = Column::from_values(Kind::Date, [i32::MAX, -i32::MAX, 0].map(|day| Int(day.into())));
    let times = Column::from_values(Kind::Timestamp, [i64::MAX, -i64::MAX, 0].map(Int));
    for (text, rows) in [
        ("case + 7 = case", vec![0, 1]),
        ("case - INTERVAL 1 DAY = interval", vec![0, 1]),
        ("interval - interval IS NULL", vec![0, 1]),
    ] {
        let predicate = Filter::parse(text).unwrap().bind(&fields).unwrap();
        let selected = predicate.select(3, |name| if name == "case" { &days } else { &times }).unwrap();
        assert_eq!(Vec::from_iter(selected.iter()), rows, "{text}");
    }
}

#[test]
fn a_mistake_in_a_function_or_a_time_is_named() {
    for (text, clue) in [
        ("ln(n, 2) > 0", "ln takes one argument"),
        ("sqrt(user) > 0", "needs numbers"),
        ("starts_with(n, 1)", "needs text"),
        ("CASE WHEN flag THEN 1 ELSE 'a' END = 1", "cannot choose between"),
        ("CASE WHEN flag THEN 1 = 1", "Expected END"),
        ("date + INTERVAL 1 MONTH > date", "WEEK, DAY, HOUR, MINUTE or SECOND"),
        ("date + INTERVAL 1.5 DAY > date", "a whole number"),
        ("date + INTERVAL (x) DAY > date", "whole units"),
        ("n + INTERVAL 1 DAY > date", "moves a date or a timestamp"),
        ("date - date < INTERVAL 1 DAY", "a number of seconds"),
        ("date - '1970-01-01' > 1", "TIMESTAMP '"),
    ] {
        let error = select(text).unwrap_err().to_string();
        assert!(error.contains(clue), "{text}: {error}");
    }
}
