//! Reading Parquet files.

use std::sync::Arc;

use arrow_array::types::{Int8Type, Int32Type};
use arrow_array::*;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::{WriterProperties, WriterVersion};
use phantom_format::columns::{Column, Field, Kind, Value};
use phantom_tables::{Chunk, Input, ParquetWriter};

use crate::{Files, assert_refused, rows, rows_of};

fn write_with(properties: WriterProperties, columns: Vec<(&str, ArrayRef)>) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter_with_nullable(
        columns.into_iter().map(|(name, array)| (name, array, true)),
    )
    .unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

pub fn write(columns: Vec<(&str, ArrayRef)>) -> Vec<u8> {
    write_with(WriterProperties::default(), columns)
}

pub fn ints(values: impl IntoIterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

#[test]
fn every_codec_and_row_group_is_read() {
    use Compression::*;
    let gzip = GZIP(Default::default());
    let brotli = BROTLI(Default::default());
    let zstd = ZSTD(Default::default());
    for codec in [UNCOMPRESSED, SNAPPY, gzip, brotli, LZ4, LZ4_RAW, zstd] {
        let properties =
            WriterProperties::builder().set_compression(codec).set_max_row_group_row_count(Some(7));
        let file = write_with(properties.build(), vec![("dst", ints(1..51)), ("src", ints(0..50))]);
        let expected: Vec<_> = (0..50).map(|src| format!("{src} {}", src + 1)).collect();
        assert_eq!(rows(&Files::new(&[("e", &file)]).input()).unwrap(), expected);
    }
}

#[test]
fn every_flat_type_is_read_and_nested_ones_are_skipped() {
    let decimal =
        |scale| Arc::new(Decimal128Array::from(vec![1234]).with_precision_and_scale(20, scale).unwrap());
    let file = write(vec![
        ("list", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(1)])]))),
        ("id", Arc::new(UInt32Array::from(vec![u32::MAX]))),
        ("a", Arc::new(Int8Array::from(vec![-8]))),
        ("b", Arc::new(UInt64Array::from(vec![64]))),
        ("c", Arc::new(Float32Array::from(vec![0.5]))),
        ("d", decimal(0)),
        ("e", decimal(2)),
        ("f", Arc::new(DictionaryArray::<Int8Type>::from_iter(["GB"]))),
        ("g", Arc::new(LargeStringArray::from(vec!["x"]))),
        ("h", Arc::new(BooleanArray::from(vec![true]))),
        ("i", Arc::new(Date32Array::from(vec![3]))),
        ("j", Arc::new(TimestampNanosecondArray::from(vec![5_000]))),
        ("k", Arc::new(NullArray::new(1))),
    ]);
    let files = Files::new(&[("e", b""), ("v", &file)]);
    let plan = files.input().plan().unwrap();
    assert_eq!(plan.warnings, ["the column `list` was left out; a property cannot have its type"]);
    assert_eq!(rows_of(&plan).unwrap(), ["4294967295 -8 64 0.5 1234 12.34 'GB' 'x' 1 3 5 NULL"]);
}

#[test]
fn a_bad_id_is_named_by_its_row() {
    let groups = || WriterProperties::builder().set_max_row_group_row_count(Some(2)).build();
    let edges =
        |dst: ArrayRef| Files::new(&[("e", &write_with(groups(), vec![("src", ints(0..3)), ("dst", dst)]))]);
    let with_null = edges(Arc::new(Int64Array::from(vec![Some(1), Some(1), None])));
    assert_refused(&with_null.input(), "/e, row 3: `dst` is NULL");
    assert_refused(
        &edges(Arc::new(BooleanArray::from(vec![true; 3]))).input(),
        "neither integers nor strings",
    );
    assert_refused(&edges(Arc::new(StringArray::from(vec!["a"; 3]))).input(), "--string-ids");
    let too_wide = edges(Arc::new(UInt64Array::from(vec![1, u64::MAX, 1])));
    assert_refused(&too_wide.input(), "/e, row 2: `dst` is 18446744073709551615");
    assert_eq!(
        rows(&Input { string_ids: true, ..too_wide.input() }).unwrap()[1],
        "'1' '18446744073709551615'"
    );
}

#[test]
fn files_that_disagree_are_widened_or_refused() {
    let table = |x: ArrayRef| write(vec![("id", ints([1])), ("x", x)]);
    let int = table(ints([2]));
    let float = table(Arc::new(Float64Array::from(vec![0.5])));
    assert_eq!(
        rows(&Files::new(&[("e", b""), ("v/a", &int), ("v/b", &float)]).input()).unwrap(),
        ["1 2.0", "1 0.5"]
    );
    let text = table(Arc::new(StringArray::from(vec!["x"])));
    assert_refused(
        &Files::new(&[("e", b""), ("v/a", &int), ("v/b", &text)]).input(),
        "/v/b: `x` is text here",
    );
}

#[test]
fn what_is_written_is_read_back() {
    let values = [
        (Kind::Bool, Value::Int(1)),
        (Kind::Float, Value::Float(0.1)),
        (Kind::Text, Value::String("é".as_bytes())),
        (Kind::Bytes, Value::String(b"\xff")),
        (Kind::Date, Value::Int(-3)),
        (Kind::Timestamp, Value::Int(1 << 50)),
    ];
    let fields = values.map(|(kind, _)| Field::new(kind.to_string(), kind));
    let columns = values.map(|(kind, value)| Column::from_values(kind, [Value::Null, value]));
    let mut writer =
        ParquetWriter::new(Vec::new(), &[&[Field::new("id", Kind::Int)], &fields[..]].concat()).unwrap();
    writer.write([&[Column::ints(vec![1, 2])], &columns[..]].concat()).unwrap();
    let files = Files::new(&[("e", b""), ("v", &writer.finish().unwrap())]);
    let plan = files.input().plan().unwrap();
    assert_eq!(plan.fields, fields);
    assert!(
        matches!(plan.vertices[0].read().next(), Some(Ok(Chunk::Vertices { columns: read, .. })) if read == columns)
    );
}

fn small_vertex_files() -> [Vec<u8>; 2] {
    let names =
        || Arc::new(StringArray::from_iter((0..40).map(|i| (i % 3 > 0).then(|| format!("n{}", i % 7)))));
    [(WriterVersion::PARQUET_1_0, true), (WriterVersion::PARQUET_2_0, false)].map(|(version, dictionary)| {
        let properties =
            WriterProperties::builder().set_writer_version(version).set_dictionary_enabled(dictionary);
        write_with(properties.build(), vec![("id", ints((0..40).map(|i| i * i))), ("name", names())])
    })
}

#[test]
fn a_torn_file_is_an_error_that_names_it() {
    let [file, _] = small_vertex_files();
    for length in 0..file.len() {
        assert_refused(
            &Files::new(&[("e", b""), ("v/a.parquet", &file[..length])]).input(),
            "/v/a.parquet: ",
        );
    }
}

/// Without page checksums, damage to a value cannot be noticed. Damage to the structure must not panic.
#[test]
fn no_damaged_byte_panics() {
    let files = Files::new(&[("e", b""), ("v", b"")]);
    let mut tried = 0;
    let mut refused = 0;
    let mut contained = 0;
    for file in small_vertex_files() {
        for (at, flip) in (0..file.len()).flat_map(|at| [0x01, 0x10, 0x7f, 0x80, 0xff].map(|flip| (at, flip)))
        {
            let mut damaged = file.clone();
            damaged[at] ^= flip;
            std::fs::write(files.path("v"), damaged).unwrap();
            let error = rows(&files.input()).err().map(|error| error.to_string());
            tried += 1;
            refused += usize::from(error.is_some());
            contained += usize::from(error.is_some_and(|error| error.ends_with("it is damaged")));
        }
    }
    println!("of {tried} damaged files {refused} were refused, {contained} of them by a contained panic");
    assert!(refused > 0);
}

/// The end of a file whose footer has this many bytes.
fn tail(footer_bytes: usize) -> Vec<u8> {
    [(footer_bytes as u32).to_le_bytes(), *b"PAR1"].concat()
}

#[test]
fn a_schema_that_is_nested_deeply_enough_to_overflow_the_stack_is_refused() {
    // In Thrift: a version, then a list of 2^16 elements, which are groups of one child and at last a column.
    let start = b"\x15\x02\x19\xfc\x80\x80\x04";
    let groups = b"\x35\x00\x18\x01g\x15\x02\x00".repeat((1 << 16) - 1);
    let end = b"\x15\x04\x25\x00\x18\x03src\x00\x16\x00\x19\x0c\x00";
    let footer = [&start[..], &groups, end].concat();
    let file = [&b"PAR1"[..], &footer, &tail(footer.len())].concat();
    assert_refused(&Files::new(&[("e", &file)]).input(), "nested more than");
}

#[test]
fn a_small_footer_that_would_be_vast_once_parsed_is_refused() {
    // In Thrift: a root with `src`, `dst` and a group, whose name of 2^14 bytes each of its 2^13 columns would copy.
    let start = b"\x15\x02\x19\xfc\x84\x40\x48\x01s\x15\x06\x00";
    let column = |name: &[u8]| [b"\x15\x04\x25\x00\x18\x03", name, b"\x00"].concat();
    let group = [&b"\x35\x00\x18\x80\x80\x01"[..], &[b'g'; 1 << 14], b"\x15\x80\x80\x01\x00"].concat();
    let schema =
        [&start[..], &column(b"src"), &column(b"dst"), &group, &column(b"any").repeat(1 << 13)].concat();
    let footer = [&schema[..], b"\x16\x00\x19\x0c\x00"].concat();
    let file = [&b"PAR1"[..], &footer, &tail(footer.len())].concat();
    assert_refused(&Files::new(&[("e", &file)]).input(), "its schema would take more than");
}

#[test]
fn a_large_footer_leaves_less_room_for_its_schema() {
    // In Thrift: a root of 2^16 columns, which would take over 50 MiB. The rest of the footer is never reached.
    let start = b"\x15\x02\x19\xfc\x81\x80\x04\x48\x01s\x15\x80\x80\x08\x00";
    let columns = b"\x15\x04\x25\x00\x18\x03any\x00".repeat(1 << 16);
    let footer = [&start[..], &columns, b"\x16\x00\x19\x0c\x00", &vec![0; 80 << 20]].concat();
    let file = [&b"PAR1"[..], &footer, &tail(footer.len())].concat();
    assert_refused(&Files::new(&[("e", &file)]).input(), "its schema would take more than");
}

#[test]
fn a_footer_of_gigabytes_is_refused_unread() {
    use std::os::unix::fs::FileExt;

    let files = Files::new(&[("e", b"PAR1")]);
    let file = std::fs::File::options().write(true).open(files.path("e")).unwrap();
    file.write_all_at(&tail(1 << 30), 4 + (1 << 30)).unwrap();
    assert_refused(&files.input(), "its footer has more than");
}

#[test]
fn files_that_were_joined_into_one_are_refused() {
    for has_filters in [false, true] {
        let file = |&rows: &i64| {
            let properties = WriterProperties::builder().set_max_row_group_row_count(Some(10));
            write_with(properties.set_bloom_filter_enabled(has_filters).build(), vec![("id", ints(0..rows))])
        };
        for sizes in [&[10, 10][..], &[10, 10, 10], &[30, 10], &[10, 30], &[10, 0]] {
            let joined = Vec::from_iter(sizes.iter().flat_map(file));
            assert_refused(&Files::new(&[("e", b""), ("v", &joined)]).input(), "several files joined");
        }
    }
}

#[test]
fn padding_before_the_footer_is_not_taken_for_another_file() {
    let magic = Arc::new(StringArray::from(vec!["PAR1PAR1"; 20]));
    let properties = WriterProperties::builder().set_dictionary_enabled(false).build();
    let file = write_with(properties, vec![("id", ints(0..20)), ("name", magic)]);
    let length = u32::from_le_bytes(*file[..file.len() - 4].last_chunk().unwrap());
    let (groups, footer) = file.split_at(file.len() - 8 - length as usize);
    for padding in 0..file.len() {
        let padded = [groups, &vec![0; padding], footer].concat();
        assert_eq!(rows(&Files::new(&[("e", b""), ("v", &padded)]).input()).unwrap().len(), 20);
    }
}

/// A file of `rows` ids, cut before its footer.
fn groups_and_footer(rows: i64) -> (Vec<u8>, Vec<u8>) {
    let mut file = write_with(WriterProperties::default(), vec![("id", ints(0..rows))]);
    let length = u32::from_le_bytes(*file[..file.len() - 4].last_chunk().unwrap());
    let footer = file.split_off(file.len() - 8 - length as usize);
    (file, footer)
}

#[test]
fn joined_files_are_refused_though_the_last_has_padding() {
    let (first_groups, first_footer) = groups_and_footer(20);
    // Some of these put the seam across the end of what is read at a time.
    let paddings = [1, 16, 4096, 1 << 20].into_iter().chain((256 << 10) - 24..(256 << 10) + 4);
    for (padding, rows) in paddings.flat_map(|padding| [(padding, 20), (padding, 0), (padding, 2000)]) {
        let (groups, footer) = groups_and_footer(rows);
        let joined = [&first_groups[..], &first_footer, &groups, &vec![0; padding], &footer].concat();
        assert_refused(&Files::new(&[("e", b""), ("v", &joined)]).input(), "several files joined");
    }
}

#[test]
fn a_gap_that_is_too_large_to_search_is_refused() {
    use std::os::unix::fs::FileExt;

    let (groups, footer) = groups_and_footer(20);
    let files = Files::new(&[("e", b""), ("v", &[&groups[..], &footer, &groups].concat())]);
    let file = std::fs::File::options().write(true).open(files.path("v")).unwrap();
    file.write_all_at(&footer, 1 << 30).unwrap();
    assert_refused(&files.input(), "its footer does not account for");
}

#[test]
fn an_emptied_part_is_refused_if_it_is_named_like_the_parquet_beside_it() {
    let file = write_with(WriterProperties::default(), vec![("id", ints(0..20))]);
    for (sound, emptied) in [("v/a.data", "v/day=2/b.data"), ("v/000000_0", "v/000001_0")] {
        let files = Files::new(&[("e", b""), (sound, &file), (emptied, b"")]);
        assert_refused(&files.input(), &format!("{emptied}: it has no bytes"));
    }
    let marked =
        [("e", &b""[..]), ("v/day=1/000000_0", &file), ("v/day=1_$folder$", b""), ("v/all.done", b"")];
    assert_eq!(rows(&Files::new(&marked).input()).unwrap().len(), 20);
}

#[test]
fn durations_in_different_units_are_not_made_one_column() {
    let seconds = write(vec![("id", ints([1])), ("age", Arc::new(DurationSecondArray::from(vec![2])))]);
    let micros = write(vec![("id", ints([2])), ("age", Arc::new(DurationMicrosecondArray::from(vec![9])))]);
    let mixed = Files::new(&[("e", b""), ("v/a", &seconds), ("v/b", &micros)]);
    assert_refused(&mixed.input(), "`age` counts microseconds here, but seconds in");
    let Input { edges, vertices, .. } = mixed.input();
    let table =
        |paths, ids| phantom_tables::SpecTable { paths, ids: vec![(None, None); ids], ..Default::default() };
    let [a, b] = ["a", "b"].map(|name| table(vec![format!("{}/{name}", vertices[0])], 1));
    let spec = Input { spec: vec![table(edges, 2), a, b], ..Input::default() };
    assert_refused(&spec, "`age` counts microseconds here, but seconds in");
    assert_eq!(rows(&Files::new(&[("e", b""), ("v", &seconds)]).input()).unwrap(), ["1 2"]);
}

#[test]
fn the_units_of_a_column_that_is_not_read_may_differ() {
    let part = |age| write(vec![("src", ints([1])), ("dst", ints([2])), ("age", age)]);
    let seconds = part(Arc::new(DurationSecondArray::from(vec![2])));
    let micros = part(Arc::new(DurationMicrosecondArray::from(vec![9])));
    let files = Files::new(&[("e/a", &seconds), ("e/b", &micros)]);
    let filtered = |filter: &str| Input { edge_filter: Some(filter.into()), ..files.input() };
    assert_eq!(rows(&filtered("src > 0")).unwrap(), ["1 2", "1 2"]);
    assert_refused(&filtered("age > 5"), "`age` counts microseconds here");
}
