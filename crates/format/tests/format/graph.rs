//! What is stored comes back unchanged, and no bytes make a decoder panic.

use std::collections::BTreeSet;

use phantom_format::columns::{Bitmap, Column, Value};
use phantom_format::graph::*;
use proptest::collection::vec;
use proptest::prelude::*;

fn key() -> impl Strategy<Value = i64> {
    prop_oneof![8 => -40i64..40, 1 => any::<i64>(), 1 => Just(i64::MIN), 1 => Just(i64::MAX)]
}

fn index() -> impl Strategy<Value = u32> {
    prop_oneof![0u32..8, 0u32..5000, 0..MAX_SHARD_VERTICES]
}

/// A column of one of seven kinds. For the kinds from 7 on, multiples of three stand for NULL.
fn column(numbers: &[i64], kind: usize) -> PartColumn {
    let is_present = |number: i64| kind < 7 || number % 3 != 0;
    let values = numbers.iter().copied().filter(|&number| is_present(number));
    let values = match kind % 7 {
        0 => Values::Integers(values.collect()),
        1 => Values::Counts(values.map(|value| value as u32).collect()),
        4 => Values::Doubles(values.map(|value| value as f64 / 7.0).collect()),
        5 => Values::Booleans(values.map(|value| value > 0).collect()),
        6 => Values::Decimals([38, 2], values.map(|value| i128::from(value) << (value & 63)).collect()),
        2 => Values::Keys(values.collect()),
        _ => Values::Reals(values.map(|value| value.max(0) as f32 / 7.0).collect()),
    };
    PartColumn { present: (kind >= 7).then(|| Bitmap::matching(numbers, is_present)), values }
}

fn part() -> impl Strategy<Value = Part> {
    let density = prop_oneof![Just(0.0), Just(0.03), Just(0.5), Just(0.995), Just(1.0)];
    let row = |density| (prop::bool::weighted(density), key());
    let rows = density.prop_flat_map(move |density| vec(row(density), 0..700));
    (rows, vec(0..14usize, 0..4)).prop_map(|(rows, kinds)| {
        let numbers: Vec<_> = rows.iter().filter(|row| row.0).map(|row| row.1).collect();
        Part {
            rows: rows.iter().map(|row| row.0).collect(),
            columns: kinds.into_iter().map(|kind| column(&numbers, kind)).collect(),
        }
    })
}

fn damaged(mut bytes: Vec<u8>, damage: &[(usize, u8)]) -> Vec<u8> {
    let length = bytes.len();
    damage.iter().for_each(|&(at, byte)| bytes[at % length] = byte);
    bytes
}

proptest! {
    #[test]
    fn every_edge_is_seen_once_from_each_end(edges in vec((key(), key()), 0..600), count in 1u32..7) {
        let shards = build_shards(&[], &edges, count);
        let mut leaving = Vec::new();
        let mut entering = Vec::new();
        for (keys, topology) in &shards {
            for other in (0..count).map(ShardId) {
                let mut seen = 0;
                topology.links(other, |here, there, way| {
                    let here = keys[here as usize];
                    let there = shards[other.index()].0[there as usize];
                    let views = [(here, there, way), (there, here, way.reversed())];
                    for (here, there, way) in &views[..1 + usize::from(other == topology.shard())] {
                        leaving.extend(way.has_out().then_some((*here, *there)));
                        entering.extend(way.has_in().then_some((*there, *here)));
                    }
                    seen += 1;
                });
                prop_assert_eq!(seen, topology.link_count(other));
            }
        }
        leaving.sort();
        entering.sort();
        let simple: BTreeSet<_> = edges.into_iter().filter(|(source, target)| source != target).collect();
        prop_assert_eq!(&leaving, &Vec::from_iter(simple));
        prop_assert_eq!(leaving, entering);
    }

    #[test]
    fn a_block_keeps_indices_of_any_width(pairs in vec((index(), index(), any::<bool>()), 0..300)) {
        let way = |out| if out { Way::Out } else { Way::In };
        let mut links: Vec<_> = pairs.iter().map(|&(row, column, out)| Link::new(row, column, way(out))).collect();
        links.sort();
        prop_assert_eq!(Link::collapse(&mut links, false), BTreeSet::from_iter(pairs).len() as u64);
        let mut unpacked = Vec::new();
        visit_block(&pack_block(&links), |row, column, way| unpacked.push(Link::new(row, column, way)))?;
        prop_assert_eq!(unpacked, links);
    }

    #[test]
    fn keys_come_back_unchanged(keys in vec(key(), 0..100)) {
        prop_assert_eq!(decode_keys(&encode_keys(&keys))?, keys);
    }

    #[test]
    fn a_part_comes_back_unchanged(part in part()) {
        prop_assert_eq!(Part::decode(&part.encode())?, part);
    }

    #[test]
    fn each_row_of_a_part_is_the_same_when_it_is_read_alone(part in part()) {
        let bytes = part.encode();
        let (has_row, columns) = part.into_columns();
        let mut rows = 0..;
        for index in 0..has_row.len() {
            let cell = |it: &ResultColumn, row| (it.column.take([Some(row)]).encode(), it.holds_keys, it.precision);
            let row = has_row.get(index).then(|| rows.next()).flatten();
            let expected = row.map(|row| Vec::from_iter(columns.iter().map(|it| cell(it, row))));
            let alone = Part::decode_row(&bytes, index)?.map(|columns| columns.iter().map(|it| cell(it, 0)).collect());
            prop_assert_eq!(alone, expected);
        }
        prop_assert!(Part::decode_row(&bytes, has_row.len()).is_err());
    }

    #[test]
    fn batches_come_back_unchanged_and_damaged_ones_are_refused_or_whole(
        parts in vec(part(), 1..4),
        damage in vec((0usize..40, any::<u8>()), 1..4),
    ) {
        let batches = Vec::from_iter(parts.into_iter().map(|Part { rows, columns }| {
            let ids = RowColumn::Plain(Column::texts(rows.iter().map(|row| row.to_string())), Some([40, 2]));
            RowBatch { rows: rows.count(), columns: columns.into_iter().map(RowColumn::Packed).chain([ids]).collect() }
        }));
        let piece = Vec::from_iter(batches.iter().flat_map(RowBatch::encode));
        prop_assert_eq!(RowBatch::all_in(&piece).collect::<Result<Vec<_>, _>>()?, batches);
        prop_assert!(RowBatch::all_in(&piece[..piece.len() - 1]).any(|batch| batch.is_err()));
        for batch in RowBatch::all_in(&damaged(piece, &damage)).flatten() {
            let (rows, names) = (batch.rows, vec![String::new(); batch.columns.len()]);
            prop_assert!(batch.into_table(&names)?.1.iter().all(|column| column.len() == rows));
        }
    }

    #[test]
    fn a_cut_part_is_refused(part in part(), cut in any::<usize>()) {
        let bytes = part.encode();
        prop_assert!(Part::decode(&bytes[..cut % bytes.len()]).is_err());
    }

    #[test]
    fn a_damaged_part_is_refused_or_consistent(part in part(), damage in vec((0usize..40, any::<u8>()), 1..4)) {
        if let Ok(part) = Part::decode(&damaged(part.encode(), &damage)) {
            part.encode();
        }
    }

    #[test]
    fn a_damaged_shard_is_refused_or_in_range(
        edges in vec((key(), key()), 0..200),
        damage in vec(any::<(usize, u8)>(), 1..4),
    ) {
        let (keys, topology) = build_shards(&[], &edges, 3).swap_remove(1);
        let _ = decode_keys(&damaged(encode_keys(&keys), &damage));
        if let Ok(topology) = Topology::decode(damaged(topology.bytes().to_vec(), &damage).into()) {
            for other in (0..topology.shards()).map(ShardId) {
                topology.links(other, |here, _, _| assert!(here < topology.vertices()));
            }
        }
    }
}

#[test]
fn a_column_is_shown_with_its_nulls_in_their_rows() {
    let part = Part { rows: Bitmap::ones(4), columns: vec![column(&[3, -5, 6, 1 << 40], 7)] };
    let (_, columns) = part.into_columns();
    let expected = [Value::Null, Value::Int(-5), Value::Null, Value::Int(1 << 40)];
    assert!(columns[0].column.iter().eq(expected));
}

#[test]
fn hubs_are_numbered_first_and_ties_go_to_the_smaller_key() {
    let shards = build_shards(&[-9], &[(5, 7), (3, 7), (7, 4), (4, 1), (8, 8)], 1);
    assert_eq!(shards[0].0, [7, 4, 1, 3, 5, -9, 8]);
}

#[test]
fn ids_with_a_common_stride_spread_over_all_shards() {
    for stride in [1, 64, 1000, 1 << 20, 1 << 32, 1 << 47] {
        let mut sizes = [0; 64];
        (0..64_000).for_each(|i| sizes[shard_of(i * stride, 64).index()] += 1);
        assert!(sizes.iter().all(|size| (850..1150).contains(size)), "stride {stride}: {sizes:?}");
    }
}

#[test]
fn a_blob_of_a_newer_version_is_refused_as_such_by_every_decoder() {
    let newer = [0x80, 0x00, 100, 0, 0, 0];
    let errors = [
        decode_keys(&newer).unwrap_err(),
        decode_column(&newer).unwrap_err(),
        Order::decode(&newer).unwrap_err(),
        Topology::decode(newer.to_vec().into()).unwrap_err(),
        Part::decode(&newer).unwrap_err(),
    ];
    for error in errors {
        assert!(error.to_string().contains("use the newer Phantom"), "{error}");
    }
}
