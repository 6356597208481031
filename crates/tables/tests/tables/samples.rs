//! What a large file's samples show is believed only if it is sure, and little is read to take them.

use phantom_tables::{IdKind, Input};

use crate::csv::{edges, gzip};
use crate::{Files, assert_refused};

/// A table whose file `e/z.csv` is sampled in several places, though it has only a few megabytes.
fn sampled_in_places(text: &str) -> Files {
    let files = Files::new(&[("e/z.csv", text.as_bytes())]);
    (0..500).for_each(|number| std::fs::write(files.path(&format!("e/{number}.csv")), "").unwrap());
    std::fs::write(
        files.path("e/y.csv"),
        format!("src,dst,memo\n{}", format!("1,2,{:999}x\n", "").repeat(34_000)),
    )
    .unwrap();
    files
}

#[test]
fn a_sample_that_starts_inside_quotes_does_not_decide_a_kind() {
    for memo in ["Dear sir, pay to\n020, 7946, London\nthanks", "Dear sir, pay to\n020, 7946, London"] {
        let rows = (1..30_000).map(|id| format!("{id},7,\"{memo}\"\n"));
        let files = sampled_in_places(&format!("src,dst,memo\n{}", String::from_iter(rows)));
        assert_eq!(files.input().plan().unwrap().ids, IdKind::Int, "{memo:?}");
    }
}

#[test]
fn a_sample_is_believed_though_all_its_rows_end_in_a_quote() {
    let row = |id| format!("{id},7,{},a pizza of 12\"\n", if id < 20_000 { "" } else { "5" });
    let rows = String::from_iter((1..60_000).map(row));
    let files = sampled_in_places(&format!("src,dst,amount,memo\n{rows}"));
    Input { edge_filter: Some("amount IS NULL OR amount > 1".into()), ..files.input() }.plan().unwrap();
}

#[test]
fn a_plan_reads_little_of_a_file_that_is_vast_and_empty() {
    let files = edges("1,2\n".repeat(1000));
    std::fs::File::options().write(true).open(files.path("e")).unwrap().set_len(1 << 32).unwrap();
    assert!(files.input().plan().unwrap_err().to_string().contains("a row is longer than"));
    assert_refused(&edges(gzip(&format!("{}1,2", "\n".repeat(17 << 20)))).input(), "bytes have no row");
}
