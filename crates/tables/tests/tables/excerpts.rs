//! Columns that a load leaves in their pages give the same values later. Every other test's tables are checked for that too.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray, UInt64Array};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use phantom_format::columns::Column;
use phantom_tables::{Chunk, Notes, Plan, decode_excerpt};

use crate::{Files, show};

/// Checks that the excerpts of a sound table have the values that its reader gives. Returns how many each column has.
pub fn check(plan: &Plan) -> BTreeMap<&str, usize> {
    let mut counts = BTreeMap::new();
    for split in &plan.vertices {
        let mut decoded = BTreeMap::<_, Vec<_>>::new();
        for excerpt in split.excerpts(64 << 20, &Notes::default()).map(Result::unwrap) {
            let field = &plan.fields[excerpt.column];
            let parts =
                Vec::from_iter(decode_excerpt(excerpt.bytes.into(), field).unwrap().map(Result::unwrap));
            let bound: usize = excerpt.widths.iter().map(|(rows, width)| rows * width).sum();
            assert!(parts.iter().map(Column::memory).sum::<usize>() <= bound, "{}", field.name);
            decoded.entry(excerpt.column).or_default().extend(parts.iter().flat_map(Column::iter).map(show));
            *counts.entry(&*field.name).or_default() += 1;
        }
        let mut read = BTreeMap::from_iter(decoded.keys().map(|&column| (column, Vec::new())));
        for chunk in split.read() {
            let Chunk::Vertices { columns, .. } = chunk.unwrap() else { unreachable!() };
            read.iter_mut().for_each(|(&column, values)| values.extend(columns[column].iter().map(show)));
        }
        assert!(decoded == read, "{split}");
    }
    counts
}

#[test]
fn only_columns_that_could_be_refused_or_could_swell_are_left_to_be_decoded() {
    let rows = || 0..600_000i64;
    let long = "x".repeat(300);
    let columns: [(_, ArrayRef); 5] = [
        ("id", Arc::new(Int64Array::from_iter_values(rows()))),
        ("number", Arc::new(Int64Array::from_iter(rows().map(|row| (row % 7 > 0).then_some(row * row))))),
        ("word", Arc::new(StringArray::from_iter_values(rows().map(|row| format!("w{}", row / 2))))),
        ("unsigned", Arc::new(UInt64Array::from_iter_values(rows().map(i64::unsigned_abs)))),
        ("swelling", Arc::new(StringArray::from_iter(rows().map(|row| (row % 500 == 0).then_some(&long))))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    for group_rows in [1000, 1 << 20] {
        let settings = WriterProperties::builder().set_max_row_group_row_count(Some(group_rows));
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(settings.build())).unwrap();
        writer.write(&batch).unwrap();
        let files = Files::new(&[("e", b"1,2\n"), ("v", &writer.into_inner().unwrap())]);
        let plan = files.input().plan().unwrap();
        let counts = check(&plan);
        assert!(counts.keys().eq(&["number", "word"]), "{counts:?}");
        assert!(counts.values().all(|count| (2..10).contains(count)), "{counts:?}");
    }
}
