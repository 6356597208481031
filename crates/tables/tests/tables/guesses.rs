//! Text is read as it was written, or its load is refused or warned of, wherever the odd line is.

use phantom_format::columns::Kind;
use phantom_tables::{IdKind, Input, MissingHeader, Notes, Warning};

use crate::csv::{edges, gzip};
use crate::{Files, assert_refused, rows};

fn vertices(text: impl AsRef<[u8]>) -> Files {
    Files::new(&[("e", b""), ("v", text.as_ref())])
}

fn typed(input: Input, column: &str, kind: Kind) -> Input {
    Input { types: [(column.to_owned(), kind)].into(), ..input }
}

/// A table whose last line is `odd`, and beyond the samples: many files leave each a small one.
fn beyond_samples(table: &str, header: &str, usual: &str, odd: &str) -> Files {
    let text = gzip(&format!("{header}\n{}{odd}\n", format!("{usual}\n").repeat(40_000)));
    let names = Vec::from_iter((0..599).map(|number| format!("{table}/{number}.csv")));
    let mut files = Vec::from_iter(names.iter().map(|name| (name.as_str(), &b""[..])));
    let last = format!("{table}/599.csv.gz");
    files.push((&last, &text));
    files.extend((table == "v").then_some(("e", &b""[..])));
    Files::new(&files)
}

/// The warnings of a plan, and then those of reading it.
fn warnings(input: &Input) -> Vec<String> {
    let plan = input.plan().unwrap();
    let notes = Notes::default();
    for split in plan.edges.iter().chain(&plan.vertices) {
        split.read_noting(1 << 26, &notes).for_each(|chunk| drop(chunk.unwrap()));
    }
    [plan.warnings, Warning::first_of_each(notes.warnings())].concat()
}

#[track_caller]
fn assert_warned(input: &Input, clue: &str) {
    let warnings = warnings(input);
    assert_eq!(warnings.iter().filter(|warning| warning.contains(clue)).count(), 1, "{clue}: {warnings:?}");
}

#[test]
fn an_empty_id_in_quotes_is_a_missing_one() {
    let files = edges("\"src\",\"dst\"\n\"ann\",\"bob\"\n\"cy\",\"\"\n");
    assert_refused(&files.input(), "line 3: `dst` is missing");
    let filtered = Input { edge_filter: Some("dst IS NOT NULL".into()), ..files.input() };
    assert_eq!(rows(&filtered).unwrap(), ["'ann' 'bob'"]);
    assert_refused(&vertices("id,x\nann,1\n\"\",2").input(), "line 3: `id` is missing");
}

#[test]
fn an_empty_property_in_quotes_is_null_where_the_writer_shows_no_other_null() {
    assert_eq!(rows(&vertices("\"id\",\"land\"\n1,\"\"\n").input()).unwrap(), ["1 NULL"]);
    assert_eq!(rows(&vertices("\"id\",\"land\"\n\"1\",\"\"\n").input()).unwrap(), ["1 NULL"]);
    assert_eq!(rows(&vertices("\"id\",\"land\"\n1,\"\"\n2,\n").input()).unwrap(), ["1 ''", "2 NULL"]);
}

#[test]
fn an_empty_property_in_quotes_means_one_thing_in_all_files_of_a_writer() {
    let parts = [("e", &b""[..]), ("v/a", b"\"id\",\"land\"\n1,\"\"\n"), ("v/b", b"\"id\",\"land\"\n2,\n")];
    assert_eq!(rows(&Files::new(&parts).input()).unwrap(), ["1 ''", "2 NULL"]);
}

#[test]
fn an_empty_property_in_quotes_is_not_taken_for_null_without_a_warning() {
    assert_warned(&vertices("\"id\",\"land\"\n1,\"\"\n").input(), "in `land` is read as NULL");
    assert_eq!(warnings(&vertices("\"id\",\"risk\"\n1,\"\"\n2,0.5\n").input()), [""; 0]);
}

#[test]
fn a_remark_above_two_columns_of_integers_is_not_warned_of() {
    assert_eq!(warnings(&edges("#FromNodeId\tToNodeId\n1\t2\n").input()), [""; 0]);
    assert_warned(&edges("#3\t4\n1\t2\n").input(), "is read as a comment");
    assert_warned(&edges("#,payer,payee\n0,1,2\n").input(), "is read as a comment");
}

#[test]
fn a_code_in_the_samples_makes_text() {
    for code in ["+15550100", "-007", "007"] {
        assert_eq!(rows(&edges(format!("7,{code}")).input()).unwrap(), [format!("'7' '{code}'")]);
        assert_eq!(
            rows(&vertices(format!("id,x\n1,5\n2,{code}")).input()).unwrap()[1],
            format!("2 '{code}'")
        );
    }
    assert_eq!(rows(&edges("0,-0").input()).unwrap(), ["'0' '-0'"]);
    assert_eq!(rows(&vertices("id,x\n1,+5\n2,-0.5").input()).unwrap(), ["1 5.0", "2 -0.5"]);
    let fine = "2026-01-01 00:00:00.000000001";
    assert_eq!(rows(&vertices(format!("id,x\n1,{fine}")).input()).unwrap(), [format!("1 '{fine}'")]);
}

#[test]
fn a_value_beyond_the_samples_loses_nothing_unless_its_kind_was_chosen() {
    for (usual, odd, kind) in [
        ("90210", "02134", Kind::Int),
        ("90210", "\"+44\"", Kind::Int),
        ("90210", "-01", Kind::Int),
        ("0.5", "02134", Kind::Float),
        ("250.1", "042.1", Kind::Float),
        ("0.5", "9007199254740993", Kind::Float),
        ("0.5", "123456789012345678901234", Kind::Float),
        ("1970-01-01 00:00:01", "1970-01-01 00:00:00.0000001", Kind::Timestamp),
    ] {
        let files = beyond_samples("v", "id,x", &format!("1,{usual}"), &format!("2,{odd}"));
        assert_refused(&files.input(), "line 40002: `x` is");
        assert_refused(&files.input(), "--type x=text");
        let as_text = rows(&typed(files.input(), "x", Kind::Text)).unwrap();
        assert_eq!(as_text[40_000], format!("2 '{}'", odd.trim_matches('"')));
        assert!(rows(&typed(files.input(), "x", kind)).is_ok());
    }
    for odd in ["+7", "07", "-0"] {
        assert_refused(&beyond_samples("e", "src,dst", "7,0", &format!("1,{odd}")).input(), "--string-ids");
    }
}

#[test]
fn a_type_given_for_an_id_column_is_that_of_the_ids() {
    assert_eq!(rows(&typed(edges("1,2").input(), "dst", Kind::Text)).unwrap(), ["'1' '2'"]);
    assert_eq!(rows(&typed(edges("+1,+2").input(), "src", Kind::Int)).unwrap(), ["1 2"]);
    assert_refused(&typed(edges("1,2").input(), "src", Kind::Float), "holds ids");
    assert_refused(&Input { string_ids: true, ..typed(edges("1,2").input(), "src", Kind::Int) }, "holds ids");
}

#[test]
fn a_file_takes_the_header_of_another_only_when_told_to() {
    let told = |files: &Files, choice| rows(&Input { missing_header: Some(choice), ..files.input() });
    let reordered = Files::new(&[("e/a", b"amount,src,dst\n900,1,2"), ("e/b", b"3,4,500")]);
    assert_refused(&reordered.input(), "--missing-header");
    assert_eq!(told(&reordered, MissingHeader::Shared).unwrap(), ["1 2", "4 500"]);
    assert_eq!(told(&reordered, MissingHeader::Positions).unwrap(), ["1 2", "3 4"]);

    let properties = Files::new(&[("e", b""), ("v/a", b"id,risk\n1,5"), ("v/b", b"2,6")]);
    assert_refused(&properties.input(), "--missing-header");
    assert_eq!(told(&properties, MissingHeader::Shared).unwrap(), ["1 5", "2 6"]);
    assert_eq!(told(&properties, MissingHeader::Positions).unwrap(), ["1 5 NULL", "2 NULL 6"]);

    let two_headers = Files::new(&[("e/a", b"src,dst\n1,2"), ("e/b", b"dst,src\n1,2"), ("e/c", b"3,4")]);
    assert!(told(&two_headers, MissingHeader::Shared).unwrap_err().to_string().contains("differ"));
}

#[test]
fn a_file_without_a_header_needs_no_flag_if_both_readings_agree() {
    let files = Files::new(&[("e/a", b"payer,payee,amount\n1,2,900"), ("e/b", b"3,4,500")]);
    let input = Input { src: Some("payer".into()), dst: Some("payee".into()), ..files.input() };
    assert_eq!(rows(&input).unwrap(), ["1 2", "3 4"]);
    assert_refused(&Input { edge_filter: Some("amount > 1".into()), ..input }, "--missing-header");
    let words = Files::new(&[("e/a", b"src,dst\nann,bob"), ("e/b", b"payer,payee\ncy,dee")]);
    assert_warned(&words.input(), "\"payer,payee\" is read as a row");
}

#[test]
fn a_header_that_starts_with_a_hash_does_not_shift_the_ids() {
    for text in
        ["#,src,dst\n1,10,20", "# remark\n#row\tdst\tsrc\n1\t20\t10", "#src,dst\n10,20", "# src dst\n10 20"]
    {
        assert_eq!(rows(&edges(text).input()).unwrap(), ["10 20"], "{text:?}");
        assert_eq!(warnings(&edges(text).input()), [""; 0]);
    }
    for text in ["#dst,src\n1,2", "# amount,src,dst\n1,2,3", "# dst src\n1 2"] {
        let files = edges(text);
        assert_refused(&files.input(), "--missing-header positions");
        let told = Input { missing_header: Some(MissingHeader::Positions), ..files.input() };
        assert_eq!(rows(&told).unwrap(), ["1 2"]);
    }
}

#[test]
fn a_comment_that_looks_like_a_row_is_warned_of_wherever_it_is() {
    for text in [
        "#rust,ann,5\nann,bob,7",
        "#,from,to\n1,2,3",
        "#rust,ann\n#go,bob",
        "src,dst,memo\nann,bob,x\n#rust,ann,\"x,\"\"y,\"",
        "ann bob 5\n#rust   ann\t7 # a remark",
        "note,src,dst\nx,1,2\n# 1 fan,3,4",
    ] {
        assert_warned(&edges(text).input(), "is read as a comment");
    }
    assert_warned(&beyond_samples("e", "src,dst", "ann,bob", "#rust,ann").input(), "\"#rust,ann\" is read");
    assert_warned(&beyond_samples("v", "id,x", "ann,1", "#rust,2").input(), "\"#rust,2\" is read");
    assert_eq!(rows(&edges("a\tb\tsrc\tdst\n\t#1\t1\t2").input()).unwrap(), ["1 2"]);
}

#[test]
fn a_column_that_only_spells_null_is_not_made_text_in_silence() {
    let files = vertices("id,closed\n1,\\N\n2,\n");
    assert_warned(&files.input(), "--type closed=");
    assert_eq!(rows(&typed(files.input(), "closed", Kind::Date)).unwrap(), ["1 NULL", "2 NULL"]);
    assert_eq!(warnings(&typed(files.input(), "closed", Kind::Text)), [""; 0]);
}

#[test]
fn remarks_are_not_warned_of() {
    for text in
        ["# Nodes: 4, Edges: 2\n1,2\n# one, two\n", "# From\tTo\n1\t2", "# edges\n1 2\n# more\n", "# none"]
    {
        assert_eq!(warnings(&edges(text).input()), [""; 0], "{text:?}");
    }
}

#[test]
fn a_doubtful_string_id_is_warned_of_wherever_it_is() {
    assert_warned(&beyond_samples("e", "src,dst", "ann,bob", "ann,\\N").input(), "in `dst` is read as an id");
    assert_warned(&edges("src,dst\nann,NULL").input(), "in `dst` is read as an id");
    assert_warned(&edges("src,dst\nann,bob\nsrc,dst\ncy,dee").input(), "repeats the header");
}

#[test]
fn a_carriage_return_ends_a_line_unless_it_is_in_quotes() {
    for text in [
        "src,dst,n\r1,2,5\r3,4,6\r",
        "1,2,5\r3,4,6",
        "1 2\r3 4\r",
        "# remark\r1,2\n3,4\r\n",
        "1,2,\"\r\"\r3,4,",
    ] {
        assert_eq!(rows(&edges(text).input()).unwrap(), ["1 2", "3 4"], "{text:?}");
        assert_eq!(rows(&edges(gzip(text)).input()).unwrap(), ["1 2", "3 4"], "gzipped {text:?}");
    }
    assert_eq!(rows(&vertices("id,x\r1,\"a\rb\r\nc\"").input()).unwrap(), ["1 'a\rb\r\nc'"]);
    assert_refused(&edges("1,2\r3,4\r\n\r5\r").input(), "line 4: expected 2 fields");
}

#[test]
fn zeros_where_rows_were_never_written_are_refused() {
    let hole = "\0".repeat(512);
    for text in [
        format!("src,dst,amount\n1,2,5\n2,3,1{hole}0\n9,10,3\n"),
        format!("src,dst\n1,2\n# a remark{hole}\n9,10\n"),
        "src,dst\nann,bob\nbob,c\0\0\0".to_owned(),
    ] {
        assert_refused(&edges(&text).input(), "line 3: it has a run of zero bytes");
        assert_refused(&edges(gzip(&text)).input(), "line 3: it has a run of zero bytes");
    }
    let padded = format!("src,dst,memo\n1,2,x\n2,3,y{}\n", "\0".repeat(100));
    assert_eq!(rows(&edges(padded).input()).unwrap(), ["1 2", "2 3"]);
}

#[test]
fn a_delimiter_that_may_be_the_wrong_one_is_warned_of() {
    for text in ["1;2;0,5;1,5\n2;3;0,7;2,5\n", "1|2|Smith, John, 5\n", "1 2 {'w': 3, 'a': 4}\n"] {
        assert_warned(&edges(text).input(), "is cut into fields at ','");
    }
    for text in ["New York,Los Angeles,5\n", "\"a;1\",\"b;2\",5\n", "src,dst\na;1,b;2\n", "1,2,a;b\n"] {
        assert_eq!(warnings(&edges(text).input()), [""; 0], "{text:?}");
    }
}

#[test]
fn rows_between_two_stray_quotes_are_warned_of() {
    for text in [
        "src\tdst\tmemo\n1\t2\t\"big\n2\t3\tok\n4\t5\tpizza 12\"\n5\t6\tx\n",
        "src,dst,memo,amount\n1,2,\",5\n2,3,\",6\n",
        "src,dst,memo\r\nann,bob,\"\r\nbob,cy,\"\r\n",
    ] {
        assert_warned(&edges(text).input(), "is read as part of a quoted field");
    }
    let address = "src,dst,memo\n1,2,\"Flat 1\nHigh Street, Leeds, England\n\"\n";
    assert_eq!(warnings(&edges(address).input()), [""; 0]);
}

#[test]
fn the_start_of_a_file_that_was_joined_to_another_is_warned_of() {
    assert_warned(&edges("\u{feff}a,b,1\nb,c,2\n\u{feff}c,a,3\n").input(), "byte order mark at byte 15");
    for text in
        ["src,dst\na,b\ndst,src\nb,c", "src,dst\na,b\nSRC,DST\nb,c", "src,dst,n\na,b,c\nn,src,dst\nb,c,d"]
    {
        assert_warned(&edges(text).input(), "repeats the header");
    }
    assert_eq!(warnings(&vertices("id,state\nann,ID").input()), [""; 0]);
}

#[test]
fn other_programs_words_for_null_are_warned_of() {
    for word in ["None", "nan", "NaN", "<NA>", "Null", "#N/A", "---"] {
        assert_warned(&edges(format!("src,dst\nann,bob\ncy,{word}")).input(), "in `dst` is read as an id");
    }
    for word in ["\\N", "NULL"] {
        let files = vertices(format!("id,land\n1,GB\n2,{word}"));
        assert_warned(&files.input(), "in `land` is read as text like any other");
        assert_eq!(warnings(&typed(files.input(), "land", Kind::Text)), [""; 0]);
    }
    assert_eq!(warnings(&vertices("id,land\n1,GB\n2,NA\n3,\"NULL\"").input()), [""; 0]);
}

#[test]
fn a_column_that_files_spell_in_other_capitals_is_warned_of() {
    let files = Files::new(&[("e/a", b"src,dst,amount\n1,2,10"), ("e/b", b"src,dst,Amount\n2,3,10")]);
    assert_warned(&Input { edge_filter: Some("amount > 5".into()), ..files.input() }, "as two columns");
    assert_eq!(warnings(&files.input()), [""; 0]);
    let files = Files::new(&[("e", b""), ("v/a", b"id,risk\n1,5"), ("v/b", b"id,RISK\n2,6")]);
    assert_warned(&files.input(), "as two columns");
    assert_eq!(warnings(&vertices("id,x,X\n1,2,3").input()), [""; 0]);
}

#[test]
fn a_number_that_no_float_comes_near_is_refused_unless_floats_were_chosen() {
    for number in ["1E999", "-1e999", "1e-999"] {
        let files = vertices(format!("id,x\n1,0.5\n2,{number}"));
        assert_refused(&files.input(), "would lose its size");
        assert!(rows(&typed(files.input(), "x", Kind::Float)).is_ok());
    }
    assert!(rows(&vertices("id,x\n1,0e999\n2,1e308\n3,5e-324\n4,inf").input()).is_ok());
}

#[test]
fn a_comment_that_may_name_the_ids_in_other_places_is_warned_of() {
    for text in [
        "# time src dst\n1000\t1\t2\n",
        "# time, src, dst\n1000 1 2\n",
        "#fields\ttime\tsrc\tdst\n1000\t1\t2\n",
        "#DST,SRC\n1,2\n",
        "#to,from\n1,2\n",
        "# time source target\n1000 1 2\n",
    ] {
        assert_warned(&edges(text).input(), "the ids are taken from the start of each row");
    }
    assert_eq!(warnings(&edges("# Fields: source target time\n1\t2\t1000\n").input()), [""; 0]);
}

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
    Input { edge_filter: Some("amount > 1".into()), ..files.input() }.plan().unwrap();
}

#[test]
fn a_plan_reads_little_of_a_file_that_is_vast_and_empty() {
    let files = edges("1,2\n".repeat(1000));
    std::fs::File::options().write(true).open(files.path("e")).unwrap().set_len(1 << 32).unwrap();
    assert!(files.input().plan().unwrap_err().to_string().contains("a row is longer than"));
    assert_refused(&edges(gzip(&format!("{}1,2", "\n".repeat(17 << 20)))).input(), "bytes have no row");
}
