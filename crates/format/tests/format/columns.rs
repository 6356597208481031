//! Columns keep their values through every operation, and refuse corrupt bytes.

use phantom_format::columns::{Bitmap, Column, ColumnBuilder, Kind, Value, time};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;

fn columns() -> impl Strategy<Value = Column> {
    let ints = (0..64u32, vec(option::of(any::<i64>()), 0..200)).prop_map(|(shift, rows)| {
        Column::from_values(
            Kind::Int,
            rows.iter().map(|row| row.map_or(Value::Null, |v| Value::Int(v >> shift))),
        )
    });
    let floats = vec(-1e300..1e300, 0..200).prop_map(Column::floats);
    let texts = vec(option::of(".{0,9}"), 0..200).prop_map(|rows| {
        let values = rows.iter().map(|row| row.as_ref().map_or(Value::Null, |v| Value::String(v.as_bytes())));
        Column::from_values(Kind::Text, values)
    });
    let kinds = prop::sample::select(vec![Kind::Bool, Kind::Date, Kind::Timestamp]);
    let others = (kinds, vec(option::of(any::<i32>()), 0..200)).prop_map(|(kind, rows)| {
        Column::from_values(
            kind,
            rows.iter().map(|row| row.map_or(Value::Null, |v| Value::Int((v % 99_999).into()))),
        )
    });
    prop_oneof![ints, floats, texts, others]
}

proptest! {
    #[test]
    fn a_column_survives_encoding(column in columns()) {
        prop_assert_eq!(Column::decode(&column.encode()), Ok(column));
    }

    #[test]
    fn a_slice_is_encoded_without_the_rows_around_it(column in columns(), cut: prop::sample::Index) {
        let first = cut.index(column.len() + 1);
        let slice = column.slice(first, (column.len() - first) / 2);
        prop_assert_eq!(Column::decode(&slice.encode()), Ok(slice));
    }

    #[test]
    fn damaged_bytes_never_panic(column in columns(), at: prop::sample::Index, byte: u8) {
        let mut bytes = column.encode();
        let at = at.index(bytes.len());
        prop_assert!(Column::decode(&bytes[..at]).is_err());
        bytes[at] = byte;
        let _ = Column::decode(&bytes).map(|column| column.iter().count());
    }

    #[test]
    fn two_halves_append_to_the_whole(column in columns(), cut: prop::sample::Index) {
        let cut = cut.index(column.len() + 1) as u32;
        let mut joined = ColumnBuilder::new(column.kind());
        joined.append(&column.slice(0, cut as usize));
        joined.append(&column.take((cut..column.len() as u32).map(Some)));
        prop_assert_eq!(joined.finish(), column);
    }

    #[test]
    fn a_bitmap_lists_the_rows_that_match(bits in vec(any::<bool>(), 0..300)) {
        let bitmap = Bitmap::matching(&bits, |bit| bit);
        prop_assert_eq!(&bitmap, &bits.iter().copied().collect());
        prop_assert!(bitmap.iter().eq((0..bits.len()).filter(|&row| bits[row])));
        prop_assert_eq!(bitmap.count(), bits.iter().filter(|&&bit| bit).count());
    }

    #[test]
    fn a_timestamp_survives_printing(micros in -60_000_000_000_000_000i64..250_000_000_000_000_000) {
        prop_assert_eq!(time::parse_timestamp(&time::format_timestamp(micros)), Some(micros));
    }
}

#[test]
fn a_missing_row_is_taken_as_null() {
    let taken = Column::ints(vec![7, 8]).take([Some(1), None, Some(0)]);
    assert!(taken.iter().eq([Value::Int(8), Value::Null, Value::Int(7)]));
}

#[test]
fn dates_follow_the_calendar() {
    assert_eq!(time::parse_date("1970-01-01"), Some(0));
    assert_eq!(time::parse_date("2024-02-29"), Some(19_782));
    assert_eq!(time::parse_date("2023-02-29"), None);
    assert_eq!(time::parse_timestamp("1970-01-01T01:00:00.5+01:00"), Some(500_000));
    assert_eq!(time::parse_timestamp("1970-01-01 01:00+01"), Some(0));
    assert_eq!(time::parse_timestamp("1970-01-01 01:30:00.0000019999+0130"), Some(1));
    assert_eq!(time::parse_timestamp("1970/01/02"), None);
    assert_eq!(time::parse_year_first("1970/1/2 0:00"), Some(time::DAY));
    assert_eq!(time::parse_year_first("1/2/1970"), None);
}

#[test]
fn a_null_does_not_widen_the_stored_integers() {
    let stored = |missing| Column::from_values(Kind::Int, [missing, Value::Int(1 << 60)]).encode().len();
    let validity_word = 8;
    assert_eq!(stored(Value::Null), stored(Value::Int(1 << 60)) + validity_word);
}
