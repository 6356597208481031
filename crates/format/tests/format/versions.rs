//! The encoders write the same bytes for as long as their format keeps its version.

use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::{
    Bundle, Form, Order, Part, PartColumn, RowIndex, ShardId, SplitIndex, Values, build_shards,
    encode_destinations, encode_edge_column, encode_keys, encode_splits, encode_starts,
};
use phantom_runtime::checksum;
use phantom_runtime::version::{NODE_FOLDER, OUTPUT, SHARD};

const ADVICE: &str = "the stored bytes or their version have changed; follow docs/formats.md";

#[test]
fn edits_are_read_as_they_were_first_stored() {
    use phantom_format::graph::{BlockEdits, Edits, Moves};
    let moves = [Moves(vec![(7, 2), (9, 0)]), Moves::default()];
    let edits = Edits(vec![vec![BlockEdits { dead_edges: vec![5], dead_rows: vec![1, 4], moves }]]);
    let plain = [1, 1, 1, 5, 0, 0, 0, 0, 0, 0, 0, 2, 1, 2, 2, 7, 1, 2, 0, 0];
    // Another Zstandard may compress them otherwise, so this is a frame with one block that is not compressed.
    let stored = [&[0x80, 0, 3, 0x28, 0xb5, 0x2f, 0xfd, 0x20, 20, 20 << 3 | 1, 0, 0][..], &plain].concat();
    assert_eq!(Edits::decode(&stored, 1), Ok(edits.clone()));
    assert_eq!(Edits::decode(&edits.encode(), 1), Ok(edits));
    assert!(Edits::decode(&stored, 2).is_err());
    assert!((0..stored.len()).all(|length| Edits::decode(&stored[..length], 1).is_err()));
}

#[test]
fn shards_are_encoded_as_their_version_says() {
    let edges: Vec<_> = (0..400).map(|i| (i % 7 * (i % 13), i * i % 101)).collect();
    let mut bytes = Vec::new();
    for (keys, topology) in build_shards(&[-5], &edges, 3) {
        bytes.extend(encode_keys(&keys));
        bytes.extend(topology.bytes());
    }
    bytes.extend(Order::new(&[3, 3], vec![5, 0, 6, 2]).encode());
    bytes.extend(Column::ints(vec![1, -70_000, 3]).encode());
    bytes.extend(Column::floats(vec![0.5, -1e300]).encode());
    bytes.extend(Column::texts(["", "é", "three"]).encode());
    let mut index = RowIndex::default();
    index.push([(ShardId(2), 5..7, 3), (ShardId(0), 0..1, 1)]);
    bytes.extend(index.encode());
    bytes.extend(encode_starts(&Bitmap::from_iter([true, false, true, true])));
    bytes.extend(encode_edge_column(&Column::floats(vec![0.25, 19.99, 3.0, 7.5])));
    bytes.extend(encode_edge_column(&Column::texts(["card", "wire", "card", "card"])));
    bytes.extend(encode_splits(&[(3, 70_000), (9, 0)]));
    bytes.extend(encode_destinations(&[2, 0, 1, 2]));
    bytes.extend(SplitIndex { bundles: vec![0..2, 1..2], widths: vec![(300, 48)] }.encode());
    let mut bundle = Bundle::default();
    bundle.add(1, Form::Parquet, b"PAR1");
    bundle.add(0, Form::Encoded, &[7]);
    bytes.extend(bundle.finish().1);
    assert_eq!((NODE_FOLDER.current, SHARD.current, checksum(&bytes)), (6, 3, 2_755_250_888), "{ADVICE}");
}

#[test]
fn outputs_are_encoded_as_their_version_says() {
    let mut bytes = Vec::new();
    for step in [1, 3, 40] {
        let rows = Bitmap::matching(&Vec::from_iter(0..300), |row| row % step == 0);
        let numbers = || rows.iter().map(|row| row % 5 * row);
        let present = Bitmap::matching(&Vec::from_iter(numbers()), |number| number != 0);
        let integers = numbers().filter(|&number| number != 0).map(|number| (number as i64) << 28);
        let columns = [
            Values::Counts(numbers().map(|number| number as u32).collect()).into(),
            Values::Keys(numbers().map(|number| number as i64).collect()).into(),
            Values::Reals(numbers().map(|number| number as f32).collect()).into(),
            PartColumn { present: Some(present), values: Values::Integers(integers.collect()) },
            Values::Doubles(numbers().map(|number| number as f64 / 7.0).collect()).into(),
            Values::Dates(numbers().map(|number| number as i32 - 9).collect()).into(),
            Values::Timestamps(numbers().map(|number| (number as i64 - 9) << 40).collect()).into(),
            Values::Booleans(numbers().map(|number| number % 2 == 0).collect()).into(),
            Values::Decimals([38, 2], numbers().map(|number| (number as i128 - 9) << 60).collect()).into(),
            Values::Singles(numbers().map(|number| number as f32 / 7.0).collect()).into(),
            Values::Amounts([38, 2], numbers().map(|number| number as i128 - 9).collect()).into(),
        ];
        for count in 0..=columns.len() {
            bytes.extend(Part { rows: rows.clone(), columns: columns[..count].to_vec() }.encode());
        }
    }
    assert_eq!((NODE_FOLDER.current, OUTPUT.current, checksum(&bytes)), (6, 6, 1_186_605_328), "{ADVICE}");
}
