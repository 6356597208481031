//! Whatever a disk holds, reading it gives an error or something usable, and never a panic.

use std::sync::Arc;

use bytes::Bytes;
use futures::executor::block_on;
use phantom_format::columns::{Bitmap, Column, Kind, Value};
use phantom_format::graph::{
    ChunkOrder, Part, PartColumn, ShardId, Topology, Values, build_shards, decode_keys, encode_keys,
    read_column,
};
use phantom_harness::fuzz::fuzz;
use phantom_runtime::Workers;
use phantom_storage::{Disk, Error, MemoryDisk, Object, Store};

/// A few bytes can rightly describe millions of equal values, which would only slow the fuzzer down.
fn claims_a_large_shard(bytes: &[u8]) -> bool {
    bytes.iter().take_while(|&&byte| byte >= 0x80).count() > 1
}

#[test]
fn topologies() {
    let edges: Vec<_> = (0..400).map(|i| (i % 7 * (i % 13), i * i % 101)).collect();
    let shards = [1, 3].into_iter().flat_map(|shards| build_shards(&[-5], &edges, shards));
    fuzz(shards.map(|(_, topology)| topology.bytes().clone()), |bytes| {
        let Ok(topology) = Topology::decode(Bytes::copy_from_slice(bytes)) else { return false };
        for other in (0..topology.shards()).map(ShardId) {
            let mut links = 0;
            topology.links(other, |here, _, _| links += usize::from(here < topology.vertices()));
            assert_eq!(links, topology.link_count(other));
        }
        true
    });
}

#[test]
fn keys() {
    fuzz([encode_keys(&[]), encode_keys(&[i64::MIN, 0, 5, i64::MAX])], |bytes| {
        decode_keys(bytes).is_ok_and(|keys| decode_keys(&encode_keys(&keys)).unwrap() == keys)
    });
}

#[test]
fn outputs() {
    let examples = [1, 3, 40].into_iter().flat_map(|step| {
        let rows = Bitmap::matching(&(0..300).collect::<Vec<_>>(), |row| row % step == 0);
        let numbers = || rows.iter().map(|row| row % 5 * row);
        let nulls =
            PartColumn { present: Some(Bitmap::zeros(rows.count())), values: Values::Keys(Vec::new()) };
        let columns = [
            vec![],
            vec![Values::Counts(numbers().map(|n| n as u32).collect()).into()],
            vec![Values::Keys(numbers().map(|n| n as i64).collect()).into()],
            vec![Values::Reals(numbers().map(|n| n as f32).collect()).into()],
            vec![nulls, Values::Integers(numbers().map(|n| n as i64).collect()).into()],
        ];
        columns.map(|columns| Part { rows: rows.clone(), columns }.encode())
    });
    fuzz(examples, |bytes| {
        let Some(Ok(part)) = (!claims_a_large_shard(bytes)).then(|| Part::decode(bytes)) else {
            return false;
        };
        assert_eq!(Part::decode(&part.encode()).unwrap().rows, part.rows);
        true
    });
}

#[test]
fn columns() {
    let examples = [
        Column::ints(vec![1, -70_000, 3]),
        Column::floats(vec![0.5, f64::NAN]),
        Column::texts(["", "é", "three"]),
        Column::from_values(Kind::Bool, [Value::Null, Value::Null]),
    ];
    fuzz(examples.map(|column| column.encode()), |bytes| {
        let Ok(column) = Column::decode(bytes) else { return false };
        let reversed = column.take((0..column.len() as u32).rev().map(Some));
        let column = Column::concat(column.kind(), &[column, reversed]);
        assert_eq!(Column::decode(&column.encode()).unwrap().iter().count(), column.len());
        true
    });
}

#[test]
fn orders_of_columns() {
    let chunk = Column::ints(vec![7, 8, 9]).encode();
    fuzz([ChunkOrder::new(&[3, 3], vec![5, 0, 6, 2]).encode()], |order| {
        read_column([order, &chunk, &chunk]).is_ok()
    });
}

/// The checksum of a pack's table is made right again, or no mutation would get past it.
#[test]
fn packs() {
    const NAME: &str = "00000000.pack";
    let open = |disk: &MemoryDisk| block_on(Store::open(Arc::new(disk.clone()), Workers::inline()));
    let object = Object { kind: phantom_storage::Kind::Snapshot, run: 1, number: 0 };
    let ids = [object.blob(0, 0), object.blob(0, 1), object.blob(9, 300)];
    let disk = MemoryDisk::default();
    let store = open(&disk).unwrap();
    block_on(store.write(0, ids.map(|id| (id, Bytes::from("some bytes"))).into())).unwrap();
    block_on(store.sync(0, ids.into())).unwrap();
    let file = disk.open(NAME).unwrap();
    let mut example = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut example).unwrap();

    fuzz([example], |bytes| {
        let mut bytes = bytes.to_vec();
        if let Some((body, footer)) = bytes.split_last_chunk_mut::<16>() {
            let size = u64::from_le_bytes(*footer.first_chunk().unwrap()) as usize;
            let table = &body[body.len().saturating_sub(size)..];
            footer[8..12].copy_from_slice(&phantom_runtime::checksum(table).to_le_bytes());
        }
        let disk = MemoryDisk::default();
        disk.create(NAME).unwrap().write_at(0, &bytes).unwrap();
        disk.create("values").unwrap().write_at(0, &bytes).unwrap();
        let store = match open(&disk) {
            Err(Error::Unsupported(_)) if matches!(bytes[..], [.., b'P', b'H', b'P', b'0' | b'2'..=b'9']) => {
                assert_eq!(disk.open(NAME).unwrap().size().unwrap(), bytes.len() as u64, "it is left alone");
                return false;
            }
            opened => opened.unwrap(),
        };
        let inventory = store.stock().holdings().collect::<Vec<_>>();
        for held in &inventory {
            for piece in block_on(store.pieces(held.object, held.shard)).unwrap() {
                let _ = block_on(store.get(held.object.blob(held.shard, piece)));
            }
        }
        block_on(store.retain(|_, shard| shard > 0)).unwrap();
        !inventory.is_empty()
    });
}
