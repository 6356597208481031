//! Files of any shape are read within an allowance, and filters within a few times their text, by the allocator's count.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Arc;

use arrow_array::types::Int32Type;
use arrow_array::*;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder, WriterVersion};
use phantom_filter::Filter;
use phantom_format::columns::{Column, Field, Value};
use phantom_tables::{CHUNK_BYTES, Chunk, Error, Ids, Input};

const ALLOWANCE: usize = 6 << 20;
/// The chunk that a reader returns is beside its allowance.
const MOST_MEMORY: usize = ALLOWANCE + 2 * CHUNK_BYTES;

thread_local! {
    static HELD: Cell<isize> = const { Cell::new(0) };
    static PEAK: Cell<isize> = const { Cell::new(0) };
}

/// Counts each thread's memory apart, so that tests can run side by side.
struct ThreadCounter;

// SAFETY: every call goes to the system's allocator unchanged, and the counters allocate nothing.
unsafe impl GlobalAlloc for ThreadCounter {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size() as isize);
        PEAK.set(PEAK.get().max(HELD.get()));
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.set(HELD.get() - layout.size() as isize);
        // SAFETY: the caller's promises are passed on.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: ThreadCounter = ThreadCounter;

/// The most memory that `work` held at once.
fn peak_of(work: impl FnOnce()) -> usize {
    let before = HELD.get();
    PEAK.set(before);
    work();
    (PEAK.get() - before) as usize
}

/// Reads a vertex table whose ids are its row numbers, shows each property of each row to `check`, and returns the
/// number of rows and the peak of memory.
fn read(file: &[u8], check: impl Fn(usize, usize, Value)) -> Result<(usize, usize), Error> {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();
    std::fs::write(path("edges"), "").unwrap();
    std::fs::write(path("vertices"), file).unwrap();
    let plan =
        Input { edges: vec![path("edges")], vertices: vec![path("vertices")], ..Input::default() }.plan()?;
    let mut rows = 0;
    let mut outcome = Ok(());
    let peak = peak_of(|| {
        outcome = plan.vertices.iter().flat_map(|split| split.read_within(ALLOWANCE)).try_for_each(|chunk| {
            let Chunk::Vertices { ids: Ids::Int(ids), columns } = chunk? else { panic!("ids are integers") };
            assert!(ids.iter().map(|&id| id as usize).eq(rows..rows + ids.len()));
            for (number, column) in columns.iter().enumerate() {
                assert_eq!(column.len(), ids.len());
                column.iter().zip(rows..).for_each(|(value, row)| check(row, number, value));
            }
            rows += ids.len();
            Ok(())
        });
    });
    outcome.map(|()| (rows, peak))
}

fn assert_read_within_allowance(what: &str, file: &[u8], rows: usize, check: impl Fn(usize, usize, Value)) {
    let (read, peak) = read(file, check).unwrap();
    assert_eq!(read, rows, "{what}");
    assert!(peak <= MOST_MEMORY, "{what} took {peak} bytes");
}

fn parquet(properties: WriterPropertiesBuilder, columns: Vec<ArrayRef>) -> Vec<u8> {
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..columns[0].len() as i64));
    let named = columns.into_iter().enumerate().map(|(number, column)| (format!("c{number}"), column));
    let batch = RecordBatch::try_from_iter([("id".to_owned(), ids)].into_iter().chain(named)).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

/// Writes each column as one plain page, as DuckDB does.
fn one_page() -> WriterPropertiesBuilder {
    let builder = WriterProperties::builder().set_dictionary_enabled(false).set_encoding(Encoding::PLAIN);
    builder.set_data_page_size_limit(usize::MAX).set_data_page_row_count_limit(usize::MAX)
}

fn scramble(number: usize) -> u64 {
    let mixed = (number as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// Text with long and short repeats and noise between them. NULLs come both alone and in runs.
fn note(row: usize) -> Option<String> {
    let noise = |part: usize| format!("{:x}", scramble(row * 64 + part));
    let is_null = scramble(row) >> 61 == 0 || row % 5000 < 100;
    (!is_null)
        .then(|| (0..row % 40).map(noise).collect::<String>() + &"ab".repeat(row % 300) + "the same ending")
}

fn text(value: &Option<String>) -> Value<'_> {
    value.as_ref().map_or(Value::Null, |text| Value::String(text.as_bytes()))
}

#[test]
fn a_page_larger_than_the_allowance_is_streamed_in_every_codec() {
    const ROWS: usize = 25_000;
    let notes: Vec<_> = (0..ROWS).map(note).collect();
    let codecs = ["UNCOMPRESSED", "SNAPPY", "LZ4_RAW", "GZIP(1)", "ZSTD(1)"];
    for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
        for codec in codecs {
            let properties = one_page().set_compression(codec.parse().unwrap()).set_writer_version(version);
            let file = parquet(properties, vec![Arc::new(StringArray::from(notes.clone()))]);
            assert_read_within_allowance(codec, &file, ROWS, |row, _, value| {
                assert_eq!(value, text(&notes[row]))
            });
        }
    }
    // Brotli's window alone is most of the allowance, so only its values are checked.
    let file = parquet(
        one_page().set_compression(Compression::BROTLI(Default::default())),
        vec![Arc::new(StringArray::from(notes.clone()))],
    );
    assert_eq!(read(&file, |row, _, value| assert_eq!(value, text(&notes[row]))).unwrap().0, ROWS);
}

#[test]
fn large_pages_of_numbers_take_turns() {
    const ROWS: usize = 1_000_000;
    let number = |row: usize, column: usize| {
        (column == 0 || !row.is_multiple_of(7)).then_some((row * 3 + column) as i64)
    };
    let columns =
        (0..4).map(|column| Arc::new(Int64Array::from_iter((0..ROWS).map(|row| number(row, column)))) as _);
    let file = parquet(one_page().set_compression(Compression::SNAPPY), columns.collect());
    let check =
        |row, column, value: Value| assert_eq!(value, number(row, column).map_or(Value::Null, Value::Int));
    assert_read_within_allowance("pages of numbers", &file, ROWS, check);
}

#[test]
fn long_strings_that_stand_together_in_a_large_page_are_not_decoded_together() {
    const ROWS: usize = 200_000;
    let value = |row: usize| (50_000..51_000).contains(&row).then(|| format!("{row:20000}"));
    let file = parquet(one_page(), vec![Arc::new(StringArray::from_iter((0..ROWS).map(value)))]);
    assert_read_within_allowance("a skewed page", &file, ROWS, |row, _, read| {
        assert_eq!(read, text(&value(row)))
    });
}

#[test]
fn a_table_whose_decoders_do_not_fit_together_is_read_a_column_at_a_time() {
    const ROWS: usize = 50_000;
    let number = |row: usize, column: usize| scramble(row * 100 + column) as f64;
    let column =
        |column| Arc::new(Float64Array::from_iter_values((0..ROWS).map(|row| number(row, column)))) as _;
    // The dictionaries overflow halfway, so the later pages are plain.
    let properties = WriterProperties::builder()
        .set_dictionary_page_size_limit(200_000)
        .set_compression(Compression::SNAPPY);
    let file = parquet(properties, (0..60).map(column).collect());
    let check = |row, column, value: Value| assert_eq!(value, Value::Float(number(row, column)));
    assert_read_within_allowance("a wide table", &file, ROWS, check);
}

#[test]
fn a_long_string_that_is_stored_once_is_not_expanded_into_every_row_at_once() {
    const ROWS: usize = 3_000;
    let entries = [Some("x".repeat(20_000)), Some("short".to_owned())];
    let entry = |row: usize| usize::from(row < ROWS / 2);
    let keys = Int32Array::from_iter_values((0..ROWS).map(|row| entry(row) as i32));
    let column = DictionaryArray::<Int32Type>::new(keys, Arc::new(StringArray::from(entries.to_vec())));
    let prefixes = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_writer_version(WriterVersion::PARQUET_2_0);
    for (what, properties) in [("a dictionary", WriterProperties::builder()), ("shared prefixes", prefixes)] {
        let file = parquet(properties, vec![Arc::new(column.clone())]);
        assert_read_within_allowance(what, &file, ROWS, |row, _, value| {
            assert_eq!(value, text(&entries[entry(row)]))
        });
    }
}

#[test]
fn a_damaged_large_page_is_an_error_or_is_read_but_never_a_crash() {
    let notes: StringArray = (0..6_000).map(note).collect();
    for codec in [Compression::SNAPPY, Compression::LZ4_RAW] {
        let file = parquet(one_page().set_compression(codec), vec![Arc::new(notes.clone())]);
        let refused = (0..40).filter(|&attempt| {
            let mut damaged = file.clone();
            // The ids come first, and are left alone.
            let at = file.len() / 4 + scramble(attempt) as usize % (file.len() / 2);
            damaged[at..at + 8].fill(0xfe);
            read(&damaged, |_, _, _| {}).is_err()
        });
        assert!(refused.count() > 0);
    }
}

#[test]
fn short_fields_in_wide_csv_rows_do_not_swell_a_chunk() {
    const ROWS: usize = 2_000;
    let header: String = (0..1000).map(|column| format!(",c{column}")).collect();
    let lines = (0..ROWS).map(|row| format!("\n{row},1{}", ",".repeat(999)));
    let file = format!("id{header}{}", lines.collect::<String>());
    let check =
        |_, column, value: Value| assert_eq!(value, if column == 0 { Value::Int(1) } else { Value::Null });
    assert_read_within_allowance("wide text", file.as_bytes(), ROWS, check);

    let endless_row = format!("id,x\n0,1\n1{}", ",".repeat(4 << 20));
    assert!(
        read(endless_row.as_bytes(), |_, _, _| {})
            .unwrap_err()
            .to_string()
            .contains("more than 65536 fields")
    );
}

#[test]
fn a_long_list_takes_a_few_times_its_text() {
    let distinct = |quote: &str, count| {
        (0..count).map(|n: usize| format!("{quote}{n}{quote}")).collect::<Vec<_>>().join(",")
    };
    let ints = Column::ints(vec![1, -1]);
    let texts = Column::texts(["1", "none"]);
    for (column, list) in [
        (&ints, distinct("", 140_000)),
        (&ints, "1,".repeat(500_000) + "1"),
        (&texts, distinct("'", 120_000)),
        (&texts, "'',".repeat(330_000) + "'1'"),
    ] {
        let text = format!("x IN ({list})");
        let peak = peak_of(|| {
            let predicate = Filter::parse(&text).unwrap().bind(&[Field::new("x", column.kind())]).unwrap();
            assert!(predicate.select(2, |_| column).unwrap().iter().eq([0]));
        });
        assert!(peak <= 8 * text.len(), "{} bytes of text took {peak}", text.len());
    }
}

#[test]
fn a_page_that_inflates_to_more_than_its_header_says_is_refused_within_the_allowance() {
    for codec in ["GZIP(1)", "BROTLI(1)", "ZSTD(1)", "SNAPPY", "LZ4", "LZ4_RAW"] {
        let flags: ArrayRef = Arc::new(BooleanArray::from(vec![true; 2 * MOST_MEMORY / 8]));
        let properties = one_page().set_max_row_group_row_count(None).set_compression(codec.parse().unwrap());
        let mut file = parquet(properties, vec![flags]);
        // The first page's header opens with its type and then its size, a varint of four bytes, which becomes 16.
        assert_eq!(file[4..7], [0x15, 0, 0x15]);
        assert!(file[9] >= 0x80 && file[10] < 0x80);
        file[7..11].copy_from_slice(&[0xa0, 0x80, 0x80, 0]);
        let peak = peak_of(|| assert!(read(&file, |_, _, _| {}).is_err(), "{codec}"));
        assert!(peak <= MOST_MEMORY + file.len(), "{codec} took {peak} bytes");
    }
}

#[test]
fn delta_strings_are_read_unless_they_count_more_lengths_than_rows() {
    let notes: Vec<_> = (0..3000).map(note).collect();
    for encoding in [Encoding::DELTA_LENGTH_BYTE_ARRAY, Encoding::DELTA_BYTE_ARRAY] {
        let properties = || one_page().set_column_encoding("c0".into(), encoding);
        for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
            let column = Arc::new(StringArray::from(notes.clone()));
            let file = parquet(properties().set_writer_version(version), vec![column]);
            assert_eq!(read(&file, |row, _, value| assert_eq!(value, text(&notes[row]))).unwrap().0, 3000);
        }

        let mut file = parquet(properties(), vec![Arc::new(StringArray::from(vec![""; 1000]))]);
        // A run opens with the size of a block, its miniblocks and a count. The last run becomes one block of 2^24 zeros.
        let run = file.windows(5).rposition(|start| start == [0x80, 1, 4, 0xe8, 7]).unwrap();
        file[run..run + 12].copy_from_slice(&[0x80, 0x80, 0x80, 8, 1, 0x80, 0x80, 0x80, 8, 0, 0, 0]);
        let error = read(&file, |_, _, _| {}).unwrap_err().to_string();
        assert!(error.contains("more strings than it has rows"), "{error}");
    }
}

#[test]
fn the_chunks_of_small_files_take_the_memory_of_their_rows() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("edges.parquet");
    let ends = ["src", "dst"].map(|name| (name, Arc::new(Int64Array::from(vec![1])) as ArrayRef));
    let row = RecordBatch::try_from_iter(ends).unwrap();
    let mut writer = ArrowWriter::try_new(std::fs::File::create(&path).unwrap(), row.schema(), None).unwrap();
    writer.write(&row).unwrap();
    writer.close().unwrap();
    let csv = folder.path().join("edges.csv");
    std::fs::write(&csv, "src,dst\n1,1\n").unwrap();
    for path in [path, csv] {
        let plan = Input { edges: vec![path.display().to_string()], ..Input::default() }.plan().unwrap();
        let before = HELD.get();
        let chunks =
            Vec::from_iter((0..100).flat_map(|_| plan.edges[0].read_within(ALLOWANCE)).map(Result::unwrap));
        let held = HELD.get() - before;
        assert!(chunks.len() == 100 && held < 100 << 10, "{held} bytes for {path:?}");
    }
}
