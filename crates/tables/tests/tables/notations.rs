//! Numbers, dates and zones as other countries and warehouses write them give the rows of a plain file.

use crate::{Files, assert_refused, assert_settled, rows, told};

fn vertices(text: &str) -> Files {
    Files::new(&[("e", b"src,dst\n"), ("v", text.as_bytes())])
}

#[track_caller]
fn assert_alike(text: &str, flags: &str, plain: &str) {
    let [files, plain] = [text, plain].map(vertices);
    let [input, plain] = [told(files.input(), flags), plain.input()];
    assert_eq!(rows(&input).unwrap(), rows(&plain).unwrap(), "{text}");
    assert_eq!(input.plan().unwrap().fields, plain.plan().unwrap().fields, "{text}");
}

#[test]
fn a_time_in_a_named_zone_is_that_instant() {
    for (time, utc) in [
        ("2026-03-01 10:00:00.000 Europe/Berlin", "2026-03-01 09:00:00"),
        ("2026-07-01 10:00 Europe/Berlin", "2026-07-01 08:00:00"),
        ("2026-03-01 09:30:00.25 America/Port-au-Prince", "2026-03-01 14:30:00.25"),
        ("2026-10-25T02:30+01:00[Europe/Paris]", "2026-10-25 01:30:00"),
        ("2026-10-25T02:30+02:00[Europe/Paris]", "2026-10-25 00:30:00"),
        ("2026-03-01T10:00Z[UTC]", "2026-03-01 10:00:00"),
    ] {
        assert_alike(&format!("id,t\n1,{time}"), "", &format!("id,t\n1,{utc}Z"));
    }
}

#[test]
fn a_time_that_is_not_one_instant_in_its_zone_is_refused() {
    for time in [
        "2026-10-25 02:30:00 Europe/Berlin",
        "2026-03-29 02:30:00 Europe/Berlin",
        "2026-07-01 10:00:00 CET",
        "2026-07-01 10:00:00 Europe/Nowhere",
    ] {
        let files = vertices(&format!("id,t\n1,{time}"));
        assert_refused(&told(files.input(), "--type=t=timestamp"), "showed that time just once");
    }
}

#[test]
fn decimal_commas_are_read_in_numbers_alone() {
    assert_alike(
        "id;x;n;note\n1;-1.234,5;1.200;1,5\n2;1,5E-3;7;a\n3;1.200;1\u{a0}000;b\n4;;;c",
        "--decimal-comma",
        "id;x;n;note\n1;-1234.5;1200;1,5\n2;0.0015;7;a\n3;1200;1000;b\n4;;;c",
    );
    let addresses = "id;x\n192.168.100.200;0,5\n192.168.100.201;2";
    let files = Files::new(&[("e", b"src,dst\n"), ("v", addresses.as_bytes())]);
    assert_settled(files.input(), "--decimal-comma", &["'192.168.100.200' 0.5", "'192.168.100.201' 2.0"]);
    assert_settled(vertices("id;x\n1;1.200\n2;7").input(), "--decimal-comma", &["1 1200", "2 7"]);
}

#[test]
fn a_decimal_point_among_decimal_commas_is_refused() {
    let files = vertices("id;x\n1;1.250\n2;1.5");
    assert_refused(&told(files.input(), "--decimal-comma"), "\"1.5\"");
    assert_refused(&told(files.input(), "--decimal-comma --type=x=float"), "line 3");
}

#[test]
fn a_date_that_ends_in_its_year_is_read_in_the_given_order() {
    let text = "id,d,t\n1,01/02/2026,3.4.2026 9:30Z\n2,2026-05-06,03-04-2026 18:00:01+01:00";
    let plain = "id,d,t\n1,2026-02-01,2026-04-03 09:30Z\n2,2026-05-06,2026-04-03 17:00:01Z";
    assert_alike(text, "--date-order=dmy", plain);
    assert_alike("id,d\n1,01/02/2026", "--date-order=mdy", "id,d\n1,2026-01-02");
    for date in ["01/31/2026", "01/02/26"] {
        let files = vertices(&format!("id,d\n1,{date}"));
        assert_refused(&told(files.input(), "--date-order=dmy --type=d=date"), date);
    }
    let files = vertices("id,d\n1,02.01.1970");
    assert_settled(told(files.input(), "--type=d=date"), "--date-order=dmy", &["1 1"]);
}

#[test]
fn the_field_that_makes_a_column_text_is_named() {
    let files = vertices("id,x,d,name\n1,5,2026-01-01,a\n2,about 1250.50,2026-01-02,b\n3,7,soon,3");
    let mut warnings = files.input().plan().unwrap().warnings;
    warnings.sort();
    let [d, x] = warnings.try_into().unwrap();
    assert!(x.contains("`x` is text, because it has \"about 1250.50\" among its numbers"), "{x}");
    assert!(d.contains("`d` is text, because it has \"soon\" among its times"), "{d}");
    assert_eq!(told(files.input(), "--type=x=text --type=d=text").plan().unwrap().warnings, [""; 0]);
}
