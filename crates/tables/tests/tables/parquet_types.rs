//! Parquet's values are read as they were written, or refused.

use std::sync::Arc;

use arrow_array::{Float64Array, TimestampNanosecondArray};
use arrow_buffer::i256;
use parquet::data_type::*;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use phantom_format::columns::Kind;
use phantom_tables::Input;

use crate::parquet::{ints, write};
use crate::{Files, assert_refused, rows};

/// A vertex table whose one property is `column`, in the syntax of schemas. It has `values`, and then a NULL.
fn table<T: DataType>(column: &str, values: &[T::T], has_dictionary: bool) -> Files {
    table_with::<T>(
        column,
        values,
        WriterProperties::builder().set_dictionary_enabled(has_dictionary).build(),
    )
}

fn table_with<T: DataType>(column: &str, values: &[T::T], properties: WriterProperties) -> Files {
    let schema =
        parse_message_type(&format!("message m {{ required int64 id; optional {column}; }}")).unwrap();
    let mut writer = SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::new(properties)).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let mut ids = group.next_column().unwrap().unwrap();
    ids.typed::<Int64Type>().write_batch(&vec![0; values.len() + 1], None, None).unwrap();
    ids.close().unwrap();
    let mut property = group.next_column().unwrap().unwrap();
    let levels = [vec![1; values.len()], vec![0]].concat();
    property.typed::<T>().write_batch(values, Some(&levels), None).unwrap();
    property.close().unwrap();
    group.close().unwrap();
    Files::new(&[("e", b""), ("v", &writer.into_inner().unwrap())])
}

#[track_caller]
fn assert_holds(input: &Input, values: impl IntoIterator<Item = impl ToString>) {
    let values = values.into_iter().map(|value| value.to_string()).chain(["NULL".to_owned()]);
    assert_eq!(rows(input).unwrap(), Vec::from_iter(values.map(|value| format!("0 {value}"))));
}

fn typed(files: &Files, kind: Kind) -> Input {
    Input { types: [("x".to_owned(), kind)].into(), ..files.input() }
}

fn int96(julian_day: u32, nanos: u64) -> Int96 {
    vec![nanos as u32, (nanos >> 32) as u32, julian_day].into()
}

#[test]
fn an_int96_is_right_in_any_year() {
    // The last microsecond of 9999, the first of the year 1, and the last of 1969.
    let last = 86_399_999_999_000;
    let times = [int96(5_373_484, last), int96(1_721_426, 0), int96(2_440_587, last)];
    for has_dictionary in [false, true] {
        let files = table::<Int96Type>("int96 x", &times, has_dictionary);
        assert_holds(&files.input(), [253_402_300_799_999_999i64, -62_135_596_800_000_000, -1]);
    }
    assert_refused(&table::<Int96Type>("int96 x", &[int96(1 << 30, 0)], false).input(), "too far from 1970");
}

#[test]
fn an_int96_is_read_from_a_page_that_its_writer_has_padded() {
    let files = Files::new(&[("e", b""), ("v", include_bytes!("fastparquet-int96.parquet"))]);
    assert_holds(&files.input(), [86_400_000_000i64, 1_767_225_600_000_000]);
}

#[test]
fn a_day_that_spark_counted_in_the_julian_calendar_is_refused() {
    let marked = |key: &str, value: &str| {
        let pair = KeyValue::new(format!("org.apache.spark.{key}"), value.to_owned());
        WriterProperties::builder().set_key_value_metadata(Some(vec![pair])).build()
    };
    let dates = |properties| table_with::<Int32Type>("int32 x (DATE)", &[-141_427, -719_164], properties);
    let times = |properties| {
        table_with::<Int96Type>("int96 x", &[int96(2_440_588, 0), int96(1_721_424, 0)], properties)
    };
    for files in [
        dates(marked("legacyDateTime", "")),
        dates(marked("version", "2.4.8")),
        times(marked("legacyINT96", "")),
        times(marked("version", "3.0.1")),
    ] {
        assert_refused(&files.input(), "row 2: `x` is before 1582");
        assert!(rows(&typed(&files, Kind::Timestamp)).is_ok());
    }
    assert_holds(&dates(marked("version", "3.0.1")).input(), [-141_427, -719_164]);
}

#[test]
fn a_time_before_1900_in_sparks_old_calendar_is_refused_outside_utc() {
    for zone in [None, Some("America/New_York"), Some("UTC")] {
        let pairs = [("legacyINT96", "")].into_iter().chain(zone.map(|zone| ("timeZone", zone)));
        let pairs =
            pairs.map(|(key, value)| KeyValue::new(format!("org.apache.spark.{key}"), value.to_owned()));
        let properties = WriterProperties::builder().set_key_value_metadata(Some(pairs.collect())).build();
        let files =
            table_with::<Int96Type>("int96 x", &[int96(2_415_021, 0), int96(2_415_020, 0)], properties);
        match zone {
            Some("UTC") => assert!(rows(&files.input()).is_ok()),
            _ => assert_refused(&files.input(), "row 2: `x` is before 1582, or a time before 1900"),
        }
    }
}

#[test]
fn nanoseconds_are_dropped_only_when_asked() {
    let old = table::<Int96Type>("int96 x", &[int96(2_440_588, 2_000), int96(2_440_588, 1_500)], true);
    let new = table::<Int64Type>("int64 x (TIMESTAMP(NANOS,true))", &[2_000, 1_500], true);
    for files in [old, new] {
        assert_refused(&files.input(), "row 2: `x` is finer than a microsecond");
        assert_holds(&typed(&files, Kind::Timestamp), [2, 1]);
        assert_holds(&typed(&files, Kind::Int), [2_000, 1_500]);
    }
    let whole = write(vec![("id", ints([0])), ("x", Arc::new(TimestampNanosecondArray::from(vec![-1_000])))]);
    assert_eq!(rows(&Files::new(&[("e", b""), ("v", &whole)]).input()).unwrap(), ["0 -1"]);
}

#[test]
fn a_decimal_of_any_width_is_the_float_that_its_digits_spell() {
    let spelled = |digits: i128, scale| format!("{:?}", format!("{digits}e-{scale}").parse::<f64>().unwrap());
    let cents =
        Vec::from_iter((999_000..1_000_000i128).map(|cents| if cents % 2 == 0 { cents } else { -cents }));
    for (width, precision, scale) in [(16, 38, 18), (16, 38, 30), (32, 76, 30), (20, 38, 18), (9, 20, 2)] {
        let bytes = |cents: &i128| {
            i256::from_i128(cents * 10i128.pow(scale - 2)).to_be_bytes()[32 - width..].to_vec()
        };
        let expected = || cents.iter().map(|&cents| spelled(cents, 2));
        let column = format!("fixed_len_byte_array({width}) x (DECIMAL({precision},{scale}))");
        let values = Vec::from_iter(cents.iter().map(|cents| bytes(cents).into()));
        assert_holds(&table::<FixedLenByteArrayType>(&column, &values, false).input(), expected());
        if width != 20 {
            let values = Vec::from_iter(cents.iter().map(|cents| bytes(cents).into()));
            let column = format!("binary x (DECIMAL({precision},{scale}))");
            assert_holds(&table::<ByteArrayType>(&column, &values, true).input(), expected());
        }
    }
    let digits = Vec::from_iter((0..1000).map(|step| 123_456_789_012_345_678 + step * 1_001));
    let files = table::<Int64Type>("int64 x (DECIMAL(18,7))", &digits, false);
    assert_holds(&files.input(), digits.iter().map(|&digits| spelled(digits.into(), 7)));

    let wide = |number: i256| {
        let value = number.to_be_bytes().to_vec().into();
        table::<FixedLenByteArrayType>("fixed_len_byte_array(32) x (DECIMAL(76,0))", &[value], false)
    };
    assert_holds(&wide(i256::from_i128(i64::MIN.into())).input(), [i64::MIN]);
    assert_holds(&wide(i256::from_parts(5, 1)).input(), [format!("{:?}", 2f64.powi(128))]);
}

#[test]
fn a_uuid_is_text_and_other_encoded_values_are_left_out() {
    let bytes = 0x050e8400_e29b_41d4_a716_446655440000u128.to_be_bytes().to_vec();
    let files = table::<FixedLenByteArrayType>("fixed_len_byte_array(16) x (UUID)", &[bytes.into()], true);
    assert_holds(&files.input(), ["'050e8400-e29b-41d4-a716-446655440000'"]);
    assert_eq!(files.input().plan().unwrap().fields[0].kind, Kind::Text);
    let plan = table::<ByteArrayType>("binary x (BSON)", &["x".into()], true).input().plan().unwrap();
    assert!(plan.fields.is_empty() && plan.warnings[0].contains("`x` was left out"));
}

#[test]
fn an_integer_is_not_rounded_to_suit_another_file() {
    let odd = write(vec![("id", ints([1])), ("x", ints([(1 << 53) + 1]))]);
    let float = write(vec![("id", ints([2])), ("x", Arc::new(Float64Array::from(vec![0.5])))]);
    let files = Files::new(&[("e", b""), ("v/a", &odd), ("v/b", &float)]);
    assert_refused(&files.input(), "--type x=float");
    assert_eq!(rows(&typed(&files, Kind::Float)).unwrap(), ["1 9007199254740992.0", "2 0.5"]);
}

#[test]
fn the_warnings_of_a_table_are_short_however_many_columns_are_left_out() {
    let names = Vec::from_iter((0..300).map(|number| format!("{number}{}", "x".repeat(10_000))));
    let time = || Arc::new(arrow_array::Time32MillisecondArray::from(vec![1])) as arrow_array::ArrayRef;
    let columns = names.iter().map(|name| (name.as_str(), time())).chain([("id", ints([1]))]);
    let warnings =
        Files::new(&[("e", b""), ("v", &write(columns.collect()))]).input().plan().unwrap().warnings;
    assert!(warnings.concat().len() < 20_000 && warnings[50].starts_with("250 more columns were left out"));

    let files = Files::new(&[("e", b""), ("v", &write(vec![(&names[0], ints([1])), ("id", ints([1]))]))]);
    let warnings = Input { id: Some(names[0].clone()), ..files.input() }.plan().unwrap().warnings;
    assert!(warnings[0].len() < 1000 && warnings[0].starts_with("the column `id` was left out"));
}

#[test]
fn uuids_are_not_mixed_in_silence_with_other_spellings_of_them() {
    let bytes = 0x050e8400_e29b_41d4_a716_446655440000u128.to_be_bytes().to_vec();
    let files =
        table::<FixedLenByteArrayType>("fixed_len_byte_array(16) x (UUID)", &[bytes.clone().into()], true);
    let with = |other: &[u8], id: Option<&str>| {
        std::fs::write(files.path("other"), other).unwrap();
        let vertices = vec![files.path("v"), files.path("other")];
        Input { vertices, id: id.map(str::to_owned), ..files.input() }
    };
    let bare =
        write(vec![("id", ints([7])), ("x", Arc::new(arrow_array::BinaryArray::from(vec![&bytes[..]])))]);
    assert_refused(&with(&bare, None), "would not equal the UUIDs");
    assert_refused(&with(&bare, Some("x")), "would not equal the UUIDs");
    assert_refused(&with(b"x\n050E8400-E29B-41D4-A716-446655440000", Some("x")), "is none of the UUIDs");
    assert!(with(b"x\n050e8400-e29b-41d4-a716-446655440000\ndevice:7", Some("x")).plan().is_ok());
}
