//! Files are read as other programs write them by default.

use std::sync::Arc;

use arrow_array::{ArrayRef, Decimal128Array, Float32Array, Float64Array, StringArray};
use phantom_tables::Input;

use crate::csv::edges;
use crate::guesses::{beyond_samples, vertices};
use crate::parquet::{ints, write};
use crate::{Files, assert_refused, assert_settled, rows, told};

#[test]
fn an_ordinary_file_needs_no_flag() {
    for (writer, text) in [
        ("pandas, with a gap", "src,dst\n1,2.0\n3,4.0\n"),
        ("numpy", "1.000000000000000000e+00 2.000000000000000000e+00\n3.000000000000000000e+00 4.0e+00\n"),
        ("R", "\"\",\"src\",\"dst\"\n\"1\",1e+00,2\n\"2\",3,4\n"),
        ("Spark", "src,dst,memo\n1,2,\"a \\\"gift\\\"\"\n3,4,C:\\\n"),
        ("Spark, with an inch", "src,dst,memo\n1,2,\"12\\\"\"\n3,4,\"a\\\",b\"\n"),
        ("Spark, with no header", "1,2,\"\\\"a\\\"\"\n3,4,x\n"),
        ("RFC 4180, with a backslash", "src,dst,path\n1,2,\"C:\\\"\n3,4,\"\\\"\"\"\n"),
        ("Hive", "1\x012\x012026-01-01 10:00:00\n3\x014\x01\\N\n"),
        ("Excel", "\u{feff}sep=;\r\nsrc;dst;x,y\r\n1;2;0,5\r\n;;\r\n3;4;1,5\r\n;;\r\n"),
        ("Excel, with a title", "Payments of March,,\n\n,,\nsrc,dst,amount\n1,2,5\n3,4,6\n"),
        ("a report", "Payments\nMade on 1 March\nsrc\tdst\n1\t2\n3\t4\n"),
        ("Snowflake", "AMOUNT,DST,SRC\n5,2,1\n6,4,3\n"),
        ("KONECT", "% asym unweighted\n% 2 4 4\n1 2 \n3 4 \n"),
        ("Matrix Market", "%%MatrixMarket matrix coordinate real general\n%\n4 4 2\n1 2 .5\n3 4 1e3\n"),
        ("LDBC", "Person.id|Person.id\n1|2\n3|4\n"),
        ("LDBC, with times", "creationDate|Person.id|Person.id\n2010-03-13T02:10:23.099+0000|1|2\n|3|4\n"),
    ] {
        assert_eq!(
            rows(&edges(text).input()).as_deref(),
            Ok(&["1 2".to_owned(), "3 4".to_owned()][..]),
            "{writer}"
        );
        let compressed = zstd::encode_all(text.as_bytes(), 19).unwrap();
        assert_eq!(rows(&edges(compressed).input()).unwrap(), ["1 2", "3 4"], "{writer}, in zstd");
    }
}

#[test]
fn a_file_that_says_that_it_is_symmetric_gives_each_edge_both_ways() {
    for text in [
        "%%MatrixMarket matrix coordinate pattern symmetric\n3 3 2\n2 1\n3 3\n",
        "%MatrixMarket matrix coordinate real symmetric\n3 3 2\n2 1 5\n3 3 5\n",
        "% sym unweighted\n2 1\n3 3",
    ] {
        assert_eq!(rows(&edges(text).input()).unwrap(), ["2 1", "1 2", "3 3"]);
    }
    let files = edges("% sym unweighted\n2 1");
    assert_eq!(rows(&Input { undirected: true, ..files.input() }).unwrap().len(), 2);
    assert_eq!(rows(&told(edges("% sym unweighted\n2 1").input(), "--comment=%")).unwrap(), ["2 1"]);
}

#[test]
fn two_sides_that_are_each_numbered_from_one_are_not_taken_for_one() {
    for text in ["%%MatrixMarket matrix coordinate pattern general\n2 3 1\n1 2\n", "% bip unweighted\n1 2"] {
        assert_settled(edges(text).input(), "--comment=%", &["1 2"]);
    }
    assert_refused(&edges("%%MatrixMarket matrix array real general\n1 1\n5").input(), "`matrix coordinate`");
}

#[test]
fn a_file_of_another_format_is_named_for_what_it_is() {
    for (bytes, name) in
        [(&b"\xff\xfe1\0,\x002\0"[..], "UTF-16"), (b"PK\x03\x04", "zip"), (b"{\"src\": 1}", "JSON")]
    {
        assert_refused(&edges(bytes).input(), name);
    }
    let whole = zstd::encode_all("1,2\n".repeat(1000).as_bytes(), 3).unwrap();
    assert_refused(&edges(&whole[..whole.len() - 2]).input(), "/e");
}

#[test]
fn escapes_are_undone() {
    assert_eq!(rows(&vertices("id,x\n1,\"a \\\"b\\\" \\\\ \\d\"").input()).unwrap(), ["1 'a \"b\" \\ \\d'"]);
    let mysql = vertices("id\tx\n1\ta\\\tb\n2\tc\\\nd\n3\te\\\\\n4\t\\N\n");
    assert_settled(mysql.input(), "--escape=\\", &["1 'a\tb'", "2 'c\nd'", "3 'e\\'", "4 NULL"]);
    let redshift = vertices("id|x\n1|a\\|b\n2|\\\\N\n3|c");
    assert_settled(redshift.input(), "--escape=\\", &["1 'a|b'", "2 NULL", "3 'c'"]);
    let late = beyond_samples("e", "src,dst,memo", "1,2,x", "3,4,\"a \\\"gift\\\"\"");
    assert_refused(&late.input(), "--escape");
    assert_eq!(rows(&told(late.input(), "--escape=\\")).unwrap()[40_000], "3 4");
}

#[test]
fn the_na_of_r_is_not_namibia() {
    let files = vertices("\"id\",\"land\"\n1,NA\n2,\"NA\"\n3,\"\"\n");
    assert_settled(files.input(), "--null=NA", &["1 NULL", "2 'NA'", "3 ''"]);
}

#[test]
fn the_times_and_booleans_of_databases_are_read() {
    for time in [
        "1970-01-01 00:00:01 UTC",
        "1969-12-31 16:00:01.000 -0800",
        "1970-01-01 00:00:01.000 Z",
        "1970-01-01 01:00:01+01",
    ] {
        assert_eq!(rows(&vertices(format!("id,t\n1,{time}")).input()).unwrap(), ["1 1000000"], "{time}");
    }
    let named_zone = vertices("id,t\n1,1970-01-01 00:00:01 PST");
    assert_refused(&told(named_zone.input(), "--type=t=timestamp"), "its zone as UTC or an offset");
    assert_eq!(
        rows(&told(vertices("id,ok\n1,t\n2,f").input(), "--type=ok=boolean")).unwrap(),
        ["1 1", "2 0"]
    );
}

#[test]
fn an_id_that_was_written_as_a_float_is_that_integer_or_is_refused() {
    for rounded in ["9007199254740992.0", "1.2345678901234568e+18", "1.23457E+11"] {
        assert_refused(&edges(format!("src,dst\n1,{rounded}")).input(), "may have lost digits");
    }
    assert_settled(edges("src;dst\n1;4.000").input(), "--type=dst=integer", &["1 4"]);
    assert_refused(&edges("src,dst\n1,2.0000000000000000001").input(), "is not an int64");
    assert_refused(&told(edges("src,dst\n2,2.0").input(), "--string-ids"), "--type dst=integer");
    assert_eq!(rows(&told(edges("src,dst\n2,2.0").input(), "--type=dst=text")).unwrap(), ["'2' '2.0'"]);
    assert_eq!(
        rows(&told(edges("src,dst\n1.0,1.1\n2,1.0").input(), "--string-ids")).unwrap()[0],
        "'1.0' '1.1'"
    );

    let strings = write(vec![("id", Arc::new(StringArray::from(vec!["2"])))]);
    let files = Files::new(&[("e", b"src,dst\n1.0,2.0"), ("v", &strings)]);
    assert_settled(files.input(), "--type=src=integer", &["1 2", "2"]);
}

#[test]
fn whole_floats_and_decimals_in_parquet_are_ids() {
    let with = |dst: ArrayRef| edges(write(vec![("src", ints([1])), ("dst", dst)]));
    let double = |float: f64| with(Arc::new(Float64Array::from(vec![float])));
    let single = |float: f32| with(Arc::new(Float32Array::from(vec![float])));
    let cents =
        |cents| with(Arc::new(Decimal128Array::from(vec![cents]).with_precision_and_scale(20, 2).unwrap()));
    for files in [double(2.0), single(2.0), cents(200)] {
        assert_eq!(rows(&files.input()).unwrap(), ["1 2"]);
        assert_eq!(rows(&told(files.input(), "--string-ids")).unwrap(), ["'1' '2'"]);
    }
    for files in [double(2.5), cents(250)] {
        assert_refused(&files.input(), "is 2.5, which is not a whole number");
    }
    for files in [double(2f64.powi(53)), single(2f32.powi(24))] {
        assert_refused(&files.input(), "may have lost digits");
    }
    let missing = double(f64::NAN);
    assert_eq!(
        rows(&Input { edge_filter: Some("dst IS NOT NULL".into()), ..missing.input() }).unwrap(),
        [""; 0]
    );
}
