//! Edge columns come back exactly, in few bytes, and bad bytes are refused.

use phantom_format::columns::{Column, Kind, Value};
use phantom_format::graph::{RowIndex, ShardId, decode_edge_column, encode_edge_column};
use proptest::prelude::*;

fn scrambled(row: u64) -> u64 {
    let mixed = (row + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 11
}

fn columns(rows: u64, one_null_in: u64) -> Vec<Column> {
    let odd_floats = [f64::NAN, -0.0, f64::INFINITY, 5e-324, 0.1 + 0.2];
    let names = Vec::from_iter((0..rows).map(|row| format!("é{row}")));
    let column = |kind, value: &dyn Fn(u64) -> Value<'static>| {
        let is_null = |row| scrambled(row).is_multiple_of(one_null_in);
        Column::from_values(kind, (0..rows).map(|row| if is_null(row) { Value::Null } else { value(row) }))
    };
    let amount =
        |row| odd_floats.get(row as usize).copied().unwrap_or((scrambled(row) % 9999) as f64 / 100.0);
    vec![
        column(Kind::Bool, &|row| Value::Int((row % 3 == 0).into())),
        column(Kind::Int, &|row| Value::Int([i64::MIN, i64::MAX, 0][row as usize % 3])),
        column(Kind::Float, &|row| Value::Float(amount(row))),
        column(Kind::Date, &|row| Value::Int(row as i64 - 5)),
        column(Kind::Timestamp, &|row| Value::Int(scrambled(row) as i64)),
        column(Kind::Text, &|row| Value::String([&b"card"[..], b""][row as usize % 2])),
        column(Kind::Bytes, &|row| Value::String([&[0u8, 255][..], &[1]][row as usize % 2])),
        Column::texts(&names),
    ]
}

#[test]
fn every_kind_of_edge_column_comes_back_bit_for_bit() {
    for (rows, one_null_in) in [(0, 2), (1, u64::MAX), (70, 1), (3000, 3), (3000, u64::MAX)] {
        for column in columns(rows, one_null_in) {
            let stored = encode_edge_column(&column);
            let read = decode_edge_column(&stored, column.kind(), column.len()).unwrap();
            let exact = |column: &Column| Vec::from_iter(column.iter().map(|value| format!("{value:?}")));
            assert_eq!(exact(&read), exact(&column));
            assert!(decode_edge_column(&stored, column.kind(), column.len() + 64).is_err());
        }
    }
}

#[test]
fn an_amount_in_cents_and_a_time_in_seconds_take_under_five_and_a_half_bytes() {
    let rows = 0..20_000;
    let amounts =
        Column::floats(rows.clone().map(|row| (scrambled(row) % 1_000_000) as f64 / 100.0).collect());
    let time = |row| Value::Int(1_000_000 * (1_772_323_200 + scrambled(row + 7) as i64 % (30 * 86_400)));
    let times = Column::from_values(Kind::Timestamp, rows.map(time));
    assert!(encode_edge_column(&amounts).len() + encode_edge_column(&times).len() < 110_000);
}

proptest! {
    #[test]
    fn damaged_rows_are_refused_or_read_without_a_panic(at in 0..2000usize, byte: u8) {
        let damaged = |mut bytes: Vec<u8>| {
            let length = bytes.len();
            bytes[at % length] = byte;
            bytes
        };
        for column in columns(200, 4) {
            let read = decode_edge_column(&damaged(encode_edge_column(&column)), column.kind(), column.len());
            prop_assert!(read.is_err() || read.unwrap().len() == column.len());
        }
        let mut index = RowIndex::default();
        index.push([(ShardId(3), 0..5, 9), (ShardId(1), 700..701, 300)]);
        prop_assert_eq!(RowIndex::decode(&index.encode()), Ok(index.clone()));
        let _ = RowIndex::decode(&damaged(index.encode()));
    }
}
