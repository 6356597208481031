//! Text is read as it was written, or its load is refused with the flag that settles it, wherever the odd line is.

use phantom_format::columns::Kind;
use phantom_tables::{Input, MissingHeader};

use crate::csv::{edges, gzip};
use crate::{Files, assert_refused, assert_settled, rows, told};

pub fn vertices(text: impl AsRef<[u8]>) -> Files {
    Files::new(&[("e", b""), ("v", text.as_ref())])
}

pub fn typed(input: Input, column: &str, kind: Kind) -> Input {
    Input { types: [(column.to_owned(), kind)].into(), ..input }
}

/// A table whose last line is `odd`, and beyond the samples: many files leave each a small one.
pub fn beyond_samples(table: &str, header: &str, usual: &str, odd: &str) -> Files {
    let text = gzip(&format!("{header}\n{}{odd}\n", format!("{usual}\n").repeat(40_000)));
    let names = Vec::from_iter((0..599).map(|number| format!("{table}/{number}.csv")));
    let mut files = Vec::from_iter(names.iter().map(|name| (name.as_str(), &b""[..])));
    let last = format!("{table}/599.csv.gz");
    files.push((&last, &text));
    files.extend((table == "v").then_some(("e", &b""[..])));
    Files::new(&files)
}

#[test]
fn a_first_line_of_words_is_a_header_or_a_row_only_when_told() {
    let files = edges("payer,payee\nann,bob");
    assert_settled(files.input(), "--header", &["'ann' 'bob'"]);
    assert_settled(files.input(), "--no-header", &["'payer' 'payee'", "'ann' 'bob'"]);
    assert_settled(files.input(), "--src=payee --dst=payer", &["'bob' 'ann'"]);
    assert_settled(edges("ann,bob,5\nbob,7,6").input(), "--no-header", &["'ann' 'bob'", "'bob' '7'"]);
    assert_eq!(rows(&vertices("id\nann\nuser id\nbob").input()).unwrap(), ["'ann'", "'user id'", "'bob'"]);
    assert_eq!(rows(&told(edges("0,1\n5,6").input(), "--header")).unwrap(), ["5 6"]);
    assert_eq!(rows(&told(edges("9,1,2").input(), "--src=column2 --dst=column3")).unwrap(), ["1 2"]);
}

#[test]
fn a_header_that_names_no_id_has_them_first_only_if_no_other_column_could_hold_them() {
    assert_eq!(rows(&told(edges("a,b,amount\nann,bob,5").input(), "--header")).unwrap(), ["'ann' 'bob'"]);
    for text in ["row,a,b\n1,2,3", "row,a,b\n1,ann,bob", "code,a,b\nx,ann,bob", "to,from\n1,2"] {
        assert_refused(&told(edges(text).input(), "--header"), "choose one with --src");
    }
}

#[test]
fn a_header_that_may_be_given_for_another_file_takes_no_row_away() {
    for other in [("v", &b"account\n1"[..]), ("e/b", b"src,dst\n5,6")] {
        let files = Files::new(&[("e/a", b"0,1\n3,4"), other]);
        assert_refused(&told(files.input(), "--header"), "/e/a: its first line is numbers");
    }
    let files = Files::new(&[("e", b"0,1\n3,4"), ("v", b"id\n3")]);
    assert_eq!(rows(&told(files.input(), "--header --src=0 --dst=1")).unwrap(), ["3 4", "3"]);
}

#[test]
fn no_header_spares_a_header_that_names_the_ids_if_another_file_needs_it() {
    let files = Files::new(&[("e", b"ann,bob"), ("v", b"id,risk\nann,5")]);
    assert_settled(files.input(), "--no-header", &["'ann' 'bob'", "'ann' 5"]);
    assert_eq!(
        rows(&told(edges("src,dst\na,b").input(), "--no-header")).unwrap(),
        ["'src' 'dst'", "'a' 'b'"]
    );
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
        ("1e-30", "9007199254740993", Kind::Float),
        ("1e-30", "123456789012345678901234", Kind::Float),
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
    let read = |files: &Files, choice| rows(&Input { missing_header: Some(choice), ..files.input() });
    let reordered = Files::new(&[("e/a", b"amount,src,dst\n900,1,2"), ("e/b", b"3,4,500")]);
    assert_refused(&reordered.input(), "--missing-header");
    assert_eq!(read(&reordered, MissingHeader::Shared).unwrap(), ["1 2", "4 500"]);
    assert_eq!(read(&reordered, MissingHeader::Positions).unwrap(), ["1 2", "3 4"]);

    let properties = Files::new(&[("e", b""), ("v/a", b"id,risk\n1,5"), ("v/b", b"2,6")]);
    assert_refused(&properties.input(), "--missing-header");
    assert_eq!(read(&properties, MissingHeader::Shared).unwrap(), ["1 5", "2 6"]);
    assert_eq!(read(&properties, MissingHeader::Positions).unwrap(), ["1 5 NULL", "2 NULL 6"]);

    let two_headers = Files::new(&[("e/a", b"src,dst\n1,2"), ("e/b", b"dst,src\n1,2"), ("e/c", b"3,4")]);
    assert!(read(&two_headers, MissingHeader::Shared).unwrap_err().to_string().contains("differ"));
}

#[test]
fn a_file_without_a_header_needs_no_flag_if_both_readings_agree() {
    let files = Files::new(&[("e/a", b"payer,payee,amount\n1,2,900"), ("e/b", b"3,4,500")]);
    let input = Input { src: Some("payer".into()), dst: Some("payee".into()), ..files.input() };
    assert_eq!(rows(&input).unwrap(), ["1 2", "3 4"]);
    assert_refused(&Input { edge_filter: Some("amount > 1".into()), ..input }, "--missing-header");
    let words = Files::new(&[("e/a", b"src,dst\nann,bob"), ("e/b", b"payer,payee\ncy,dee")]);
    assert_settled(words.input(), "--header", &["'ann' 'bob'", "'cy' 'dee'"]);
}

#[test]
fn a_header_that_starts_with_a_hash_does_not_shift_the_ids() {
    for text in [
        "#,src,dst\n1,10,20",
        "# remark\n#row\tdst\tsrc\n1\t20\t10",
        "#src,dst\n10,20",
        "# src dst\n10 20",
        "#dst,src\n20,10",
        "# amount,src,dst\n1,10,20",
        "% dst src\n20 10",
    ] {
        assert_eq!(rows(&edges(text).input()).unwrap(), ["10 20"], "{text:?}");
        assert_eq!(rows(&told(edges(text).input(), "--header")).unwrap(), ["10 20"], "{text:?}");
    }
    let files = edges("#dst,src\n1,2");
    assert_eq!(rows(&told(files.input(), "--no-header")).unwrap(), ["1 2"]);
    assert_eq!(
        rows(&Input { missing_header: Some(MissingHeader::Positions), ..files.input() }).unwrap(),
        ["1 2"]
    );
    assert_eq!(rows(&edges("# src dst\nann bob").input()).unwrap(), ["'ann' 'bob'"]);
    assert_eq!(rows(&told(edges("# a,b\n1,2").input(), "--header")).unwrap(), ["1 2"]);
    assert_refused(&told(edges("# a,b\nann,bob").input(), "--header"), "may be the header");
}

#[test]
fn a_comment_that_could_be_a_row_is_refused_wherever_it_is() {
    for (text, flags, as_rows) in [
        ("#rust,ann,5\nann,bob,7", "--no-header", 2),
        ("%20a,ann\nann,bob", "--no-header", 2),
        ("#rust,ann\n#go,bob", "--no-header", 2),
        ("src,dst\n#rust,ann", "", 1),
        ("src,dst,memo\nann,bob,x\n#rust,ann,\"x,\"\"y,\"", "", 2),
        ("ann bob 5\n#rust   ann\t7", "--no-header", 2),
        ("note,src,dst\nx,1,2\n# 1 fan,3,4", "", 2),
        ("order,src,dst\n7,1,2\n#8,3,4", "", 2),
    ] {
        let files = edges(text);
        let input = told(files.input(), flags);
        assert_refused(&input, "may be a comment or a row; pass --comment");
        assert_eq!(rows(&told(input.clone(), "--comment=")).unwrap().len(), as_rows, "{text:?}");
        let mark = if text.starts_with('%') { "--comment=%" } else { "--comment=#" };
        assert!(rows(&told(input, mark)).unwrap().len() < as_rows, "{text:?}");
    }
    assert_refused(&beyond_samples("e", "src,dst", "ann,bob", "#rust,ann").input(), "\"#rust,ann\" may be");
    assert_refused(&beyond_samples("v", "id,x", "ann,1", "#rust,2").input(), "\"#rust,2\" may be");
    assert_refused(&told(edges("1,2\n#5,7").input(), "--string-ids"), "--comment");
    assert_refused(&edges("src,dst\n1,2\n#N/A,7").input(), "line 3: `src` is missing");
    assert_eq!(rows(&edges("a\tb\tsrc\tdst\n\t#1\t1\t2").input()).unwrap(), ["1 2"]);
    assert_eq!(rows(&told(edges("ann #tea").input(), "--no-header")).unwrap(), ["'ann' '#tea'"]);
}

#[test]
fn a_comment_that_can_be_no_row_needs_no_flag() {
    for text in [
        "# Nodes: 4, Edges: 2\n1,2\n# one, two\n",
        "# From\tTo\n1\t2",
        "#FromNodeId\tToNodeId\n1\t2\n",
        "#3\t4\n1\t2\n#5\t6",
        "# edges\n1 2\n# more\n",
        "# Fields: source target time\n1\t2\t1000\n",
        "% made by hand\n1 2\n% more\n",
    ] {
        assert_eq!(rows(&edges(text).input()).unwrap(), ["1 2"], "{text:?}");
    }
    assert_eq!(rows(&edges("#a,b\nsrc,dst\n# remark\nann,bob").input()).unwrap(), ["'ann' 'bob'"]);
    assert_settled(edges("1,2\n!3,4").input(), "--comment=!", &["1 2"]);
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
fn a_delimiter_is_taken_only_if_no_other_would_do() {
    for text in ["1;2;0,5;1,5\n", "1|2|Smith, John, 5\n", "1 2 {'w': 3, 'a': 4}\n", "1,2,a;b\n", "1 2\t5\t6"]
    {
        assert_eq!(rows(&edges(text).input()).unwrap(), ["1 2"], "{text:?}");
    }
    for (text, row) in [
        ("New York,Los Angeles,5\n", "'New York' 'Los Angeles'"),
        ("\"a;1\",\"b;2\",5\n", "'a;1' 'b;2'"),
        ("a\tb\tSmith, John", "'a' 'b'"),
        ("a;b;0,5", "'a' 'b'"),
        ("a\x01b\x012026-01-01 10:00", "'a' 'b'"),
    ] {
        assert_eq!(rows(&told(edges(text).input(), "--no-header")).unwrap(), [row]);
    }
    assert_eq!(rows(&edges("src,dst\na;1,b;2\n").input()).unwrap(), ["'a;1' 'b;2'"]);
    assert_settled(told(edges("a;1,b;2").input(), "--no-header"), "--delimiter=,", &["'a;1' 'b;2'"]);
    assert_settled(told(edges("a b 1,5").input(), "--no-header"), "--delimiter=space", &["'a' 'b'"]);
    assert_settled(edges("1:2").input(), "--delimiter=:", &["1 2"]);
    for flags in
        ["--delimiter=", "--delimiter=ab", "--delimiter=é", "--delimiter=\"", "--comment=; --delimiter=;"]
    {
        assert_refused(&told(edges("1,2").input(), flags), "--");
    }
}

#[test]
fn rows_between_two_stray_quotes_are_refused() {
    for (text, count) in [
        ("src\tdst\tmemo\n1\t2\t\"big\n2\t3\tok\n4\t5\tpizza 12\"\n5\t6\tx\n", 4),
        ("src,dst,memo,amount\n1,2,\",5\n2,3,\",6\n", 2),
        ("src,dst,memo\r\nann,bob,\"\r\nbob,cy,\"\r\n", 2),
    ] {
        let files = edges(text);
        assert_refused(&files.input(), "--quote ''");
        assert_eq!(rows(&told(files.input(), "--quote=")).unwrap().len(), count);
        assert_eq!(rows(&told(files.input(), "--quote=\"")).unwrap().len(), count / 2);
    }
    for text in ["1,2,\"Flat 1\nHigh Street, Leeds, England\n\"\n", "1,2,\"a\n3,4,x\"\n1,2,\"Smith, J\""] {
        assert_eq!(rows(&edges(text).input()).unwrap().last().unwrap(), "1 2");
    }
}

#[test]
fn an_id_does_not_lose_a_byte_order_mark_in_one_place_and_keep_it_in_another() {
    let bare = rows(&edges("src,dst\na,b\nb,\u{feff}c\n\u{feff}c,a\n").input()).unwrap();
    assert_eq!(bare, ["'a' 'b'", "'b' 'c'", "'c' 'a'"]);
    let spaced = format!("src, dst\n{0}b, \u{feff}c\n{0}", "a, b\n".repeat(100));
    assert_eq!(rows(&edges(&spaced).input()).unwrap()[100], "'b' 'c'");
    let quoted = rows(&edges("src,dst\nc,\"\u{feff}c\"\n\"\u{feff}c\",c\n").input()).unwrap();
    assert_eq!(quoted, ["'c' '\u{feff}c'", "'\u{feff}c' 'c'"]);
    // These start with the same byte as the mark.
    assert_eq!(rows(&edges("src,dst\na,b\nｱ,ｲ\nb,ｱ\n").input()).unwrap().len(), 3);
}

#[test]
fn the_start_of_a_file_that_was_joined_to_another_is_no_row() {
    assert_eq!(rows(&edges("\u{feff}src,dst\n1,2\n\u{feff}src,dst\n3,4").input()).unwrap(), ["1 2", "3 4"]);
    assert_eq!(rows(&vertices("id,x\n1,5\nid,x\n2,6").input()).unwrap(), ["1 5", "2 6"]);
    assert_eq!(rows(&edges("src,dst\na,b\n\u{feff}c,a").input()).unwrap(), ["'a' 'b'", "'c' 'a'"]);
    assert_settled(edges("src,dst\na,b\nsrc,dst\nb,c").input(), "--header", &["'a' 'b'", "'b' 'c'"]);
    for text in
        ["src,dst\na,b\ndst,src\nb,c", "src,dst\na,b\nSRC,DST\nb,c", "src,dst,n\na,b,c\nn,src,dst\nb,c,d"]
    {
        assert_refused(
            &told(edges(text).input(), "--header"),
            "line 3: it may be a row or repeat the header",
        );
    }
    assert_eq!(rows(&edges("src,dst\n\"src\",\"dst\"").input()).unwrap(), ["'src' 'dst'"]);
    assert_eq!(rows(&vertices("id,state\nann,ID").input()).unwrap(), ["'ann' 'ID'"]);
}

#[test]
fn a_column_that_files_spell_in_other_capitals_is_refused() {
    let files = Files::new(&[("e/a", b"src,dst,amount\n1,2,10"), ("e/b", b"src,dst,Amount\n2,3,10")]);
    let filter = Some("amount IS NULL OR amount > 5".into());
    assert_refused(&Input { edge_filter: filter, ..files.input() }, "spell them alike");
    assert_eq!(rows(&files.input()).unwrap(), ["1 2", "2 3"]);
    let files = Files::new(&[("e", b""), ("v/a", b"id,risk\n1,5"), ("v/b", b"id,RISK\n2,6")]);
    assert_settled(files.input(), "--type=risk=int --type=RISK=int", &["1 5 NULL", "2 NULL 6"]);
    assert_eq!(rows(&vertices("id,x,X\n1,2,3").input()).unwrap(), ["1 2 3"]);
}

#[test]
fn a_filter_must_say_what_becomes_of_a_file_that_lacks_its_column() {
    let devices =
        crate::parquet::write(vec![("src", crate::parquet::ints([1])), ("dst", crate::parquet::ints([9]))]);
    for devices in [&devices[..], b"src,dst\n1,9"] {
        let files =
            Files::new(&[("e/a", b"src,dst,amount\n1,2,500\n2,3,5"), ("e/b", devices), ("e/c", b"src,dst")]);
        let filtered = |filter: &str| Input { edge_filter: Some(filter.into()), ..files.input() };
        assert_refused(&filtered("amount >= 100"), "/e/b: it has no column `amount`");
        assert_eq!(rows(&filtered("amount IS NULL OR amount >= 100")).unwrap(), ["1 2", "1 9"]);
        assert_eq!(rows(&filtered("amount IS NOT NULL AND amount >= 100")).unwrap(), ["1 2"]);
    }
}

#[test]
fn a_column_without_values_compares_with_anything() {
    let filtered = |files: &Files, filter: &str| Input { edge_filter: Some(filter.into()), ..files.input() };
    assert_eq!(rows(&filtered(&edges("src,dst,amount\n"), "amount >= 100")).unwrap(), [""; 0]);
    let files = edges("src,dst,amount\n1,2,\n3,4,\\N");
    assert_eq!(rows(&filtered(&files, "amount IS NULL OR amount < 5")).unwrap(), ["1 2", "3 4"]);
    assert_refused(
        &filtered(&beyond_samples("e", "src,dst,amount", "1,2,", "3,4,7"), "amount > 5"),
        "amount",
    );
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
fn a_comment_that_may_name_the_ids_in_other_places_is_refused() {
    for text in [
        "# time src dst\n1\t2\t3\n",
        "# time, src, dst\n1 2 3\n",
        "#fields\ttime\tsrc\tdst\n1\t2\t3\n",
        "#DST,SRC\n1,2\n",
        "#to,from\n1,2\n",
        "#,payer,payee\n1,2,3\n",
        "#,a,b\n1,2,3\n",
        "# time source target\n1 2 3\n",
    ] {
        assert_settled(edges(text).input(), "--no-header", &["1 2"]);
    }
}

#[test]
fn a_hidden_file_that_is_named_like_data_is_not_passed_over_in_silence() {
    let files =
        Files::new(&[("e/a.csv", b"1,2"), ("e/_b.csv", b"3,4"), ("e/_SUCCESS", b""), ("e/._a.csv", b"x")]);
    let at = |path| Input { edges: vec![files.path(path)], ..Input::default() };
    for path in ["e", "e/*.csv"] {
        assert_refused(&at(path), "_b.csv: it has rows like its table's");
    }
    assert_eq!(rows(&at("e/[!_]*")).unwrap(), ["1 2"]);
    let noted =
        Files::new(&[("e/a.csv", b"1,2"), ("e/_schema.csv", b"name,kind\nx,int"), ("e/_counts.txt", b"1 2")]);
    assert!(noted.input().plan().unwrap().warnings[0].contains("_counts.txt was passed over"));
    let both = Input { edges: vec![files.path("e"), files.path("e/_b.csv")], ..Input::default() };
    assert_eq!(rows(&both).unwrap(), ["1 2", "3 4"]);
    assert_eq!(both.plan().unwrap().warnings, [""; 0]);
}
