//! Numbers and dates that are text because of their format are not put in a wrong order.

use phantom_filter::{Error, Filter};
use phantom_format::columns::{Column, Field, Kind};

/// Whether `less` comes before `more`, as a literal and as another column.
fn orders(less: &str, more: &str) -> [Result<bool, Error>; 2] {
    orders_as(false, less, more)
}

/// The same, in a column that may hold ids.
fn orders_as(is_id: bool, less: &str, more: &str) -> [Result<bool, Error>; 2] {
    let columns = [Column::texts([less]), Column::texts([more])];
    let fields = ["a", "b"].map(|name| Field { is_id, ..Field::new(name, Kind::Text) });
    [format!("a < '{more}'"), "a < b".to_owned()].map(|text| {
        let predicate = Filter::parse(&text)?.bind(&fields)?;
        Ok(predicate.select(1, |name| &columns[usize::from(name == "b")])?.count() == 1)
    })
}

#[test]
fn an_order_that_letters_would_reverse_fails() {
    for (less, more) in [
        ("950.00", "1000.00"),
        ("9", "10"),
        ("-2", "-1.5e0"),
        ("9500.0", "1.0E7"),
        ("0.25", ".5"),
        ("$900", "$1,200.00"),
        ("900", "1,200"),
        ("9,5", "10,2"),
        ("999,00 €", "1.200,00 €"),
        ("900", "1 200"),
        ("₹99,000", "₹1,23,45,678"),
        ("+900", "+1 200"),
        ("+900,00", "+1 234 567,50"),
        ("31.08.2022r.", "01.09.2022r."),
        ("31/08/2022-10h30", "01/09/2022-10h30"),
        ("+900", "+1 234 567 890"),
        ("9%", "10%"),
        ("(2.00)", "(1.00)"),
        ("9:05", "10:00"),
        ("11:00 AM", "01:00 PM"),
        ("31.08.22", "01.09.22"),
        ("31 Aug 22", "1 Sep 22"),
        ("31AUG2022", "01SEP2022"),
        ("31AUG2022:10:00:00", "01SEP2022:10:00:00"),
        ("31Aug2022T1000Z", "01Sep2022T1000Z"),
        ("31st August 2022", "1st September 2022"),
        ("Wednesday, August 31, 2022", "Thursday, September 1, 2022"),
        ("Wed, 31 Aug 2022 10:00:00 GMT", "Thu, 01 Sep 2022 10:00:00 GMT"),
        ("Wed Aug 31 10:00:00 2022", "Thu Sep  1 10:00:00 2022"),
        ("2022年9月3日", "2022年10月1日"),
        ("Sep-22", "Oct-22"),
        ("12/2021", "01/2022"),
    ] {
        for outcome in orders(less, more) {
            assert!(outcome.expect_err(less).to_string().contains("letter by letter"), "{less}");
        }
    }
}

#[test]
fn codes_keep_the_order_of_their_letters_and_so_do_numbers_that_agree_with_it() {
    for (less, more) in [
        ("02134", "10001"),
        ("10000000000000000000001", "10000000000000000000002"),
        ("1.10.0", "1.9.0"),
        ("10.10.10.1", "10.11.10.1"),
        ("20-45-77", "30-01-01"),
        ("MAR12", "MAY10"),
        ("2dec69a5-0000-4000-8000-000000000000", "40000000-0000-4000-8000-000000000000"),
        ("1feb20aa31c0", "2dec19bb42d1"),
        ("100.125.8.229", "25.125.8.229"),
        ("jan12.1985@example.com", "mar5.70@example.com"),
        ("12.05.1985@example.com", "13.04.1970@example.com"),
        ("+353 85 123 456", "+44 7700 900 123"),
        ("101.0.6630.157", "99.0.4844.157"),
        ("+351 912 345 678", "+48 612 345 678"),
        ("27:79", "7:63"),
        ("$100", "$900"),
        ("09:05", "10:00"),
    ] {
        assert_eq!(orders(less, more), [Ok(true), Ok(true)], "{less}");
    }
}

#[test]
fn string_ids_keep_the_order_of_their_letters_though_they_are_numbers() {
    for (less, more) in [("10", "9"), ("02134", "100"), ("+15550100", "+4420")] {
        assert_eq!(orders_as(true, less, more), [Ok(true), Ok(true)], "{less}");
    }
    let fields = ["src", "dst"].map(|name| Field { is_id: true, ..Field::new(name, Kind::Text) });
    let ends = [Column::texts(["10"]), Column::texts(["9"])];
    let predicate = Filter::parse("least(src, dst) = src").unwrap().bind(&fields).unwrap();
    assert_eq!(predicate.select(1, |name| &ends[usize::from(name == "dst")]).unwrap().count(), 1);
}
