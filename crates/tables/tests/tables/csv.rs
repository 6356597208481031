//! Reading text files.

use std::io::Write;

use phantom_format::columns::Kind;
use phantom_tables::Input;
use proptest::prelude::*;

use crate::{Files, assert_refused, rows, rows_of, told};

pub fn edges(text: impl AsRef<[u8]>) -> Files {
    Files::new(&[("e", text.as_ref())])
}

pub fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn every_dialect_gives_the_same_edges() {
    for text in [
        "src,dst\n1,2\n-3,4\n",
        "1,2\n-3,4",
        "\u{feff}src,dst\r\n1, 2\r\n\r\n-3 ,4\r\n",
        "\u{feff}1,2\n-3,4\n",
        "# Nodes: 4, Edges: 2\n# From\tTo\n1\t2\n# more\n-3\t4\n",
        "  1   2 \n-3\t4 # the last\n",
        "1 2 0.5\n-3 4 1e9\n",
        "note;dst;src\n\"a;\"\"b\"\"\nc\";2;1\n;\"4\";-3\n",
        ",src,dst\n0,1,2\n1,-3,4\n",
        "1\t2\t\n-3\t4\tx\n",
    ] {
        assert_eq!(rows(&edges(text).input()).unwrap(), ["1 2", "-3 4"], "{text:?}");
        assert_eq!(rows(&edges(gzip(text)).input()).unwrap(), ["1 2", "-3 4"], "gzipped {text:?}");
    }
}

#[test]
fn a_file_without_rows_is_an_empty_table() {
    for text in ["", "\n", "# nothing\n", "src,dst", "src,dst\n"] {
        assert_eq!(rows(&edges(text).input()), Ok(vec![]), "{text:?}");
    }
}

#[test]
fn ids_are_any_int64_or_else_strings() {
    for (text, first) in [
        ("-9223372036854775808,9223372036854775807", "-9223372036854775808 9223372036854775807"),
        ("src,dst\nann,bob\nbob,7", "'ann' 'bob'"),
        ("src,dst\n\"a,b\",Zoë", "'a,b' 'Zoë'"),
        ("007,7", "'007' '7'"),
    ] {
        assert_eq!(rows(&edges(text).input()).unwrap()[0], first);
    }
}

#[test]
fn plain_files_need_no_flag() {
    let edges = "#src,dst\nsrc,dst,note\n1,2,NULL\n# later, by, hand\n#\n2,3,x";
    let files = Files::new(&[("e", edges.as_bytes()), ("v", b"id,country,risk\n1,NA,N/A\n2,7,0.5\n3,GB,1")]);
    assert_eq!(rows(&files.input()).unwrap()[2], "1 'NA' NULL");
}

#[test]
fn a_filter_can_leave_out_the_edges_that_lack_an_end() {
    let files = edges("src,dst,amount\n1,2,5\n3,,6");
    let filtered = |filter: &str| Input { edge_filter: Some(filter.into()), ..files.input() };
    assert_refused(&files.input(), "line 3: `dst` is missing; to leave such edges out");
    assert_refused(&filtered("amount > 5"), "/e: `dst` is missing");
    assert_eq!(rows(&filtered("dst IS NOT NULL")).unwrap(), ["1 2"]);
}

#[test]
fn a_bad_line_is_named() {
    for (text, clue) in [
        (&b"src,dst\n1,2\n\n3,x\n"[..], "/e, line 4: `dst` is \"x\", which is not an int64"),
        (b"1,x\n1,2", "/e, line 1: `dst`"),
        (b"1,2\n9223372036854775808,1", "/e, line 2: `src`"),
        (b"1,2\n1.5,1", "/e, line 2: `src`"),
        (b"1,2\n3", "/e, line 2: expected 2 fields, found 1"),
        (b"1,2\n3,4,5", "/e, line 2: expected 2 fields, found 3"),
        (b"1,2\n3,", "/e, line 2: `dst` is missing"),
        (b"1,2\n\"3,4\n5,6\n", "/e, line 2: a quote is never closed"),
        (b"src,dst\nc,\xff\n", "/e, line 2: `dst` is not UTF-8"),
        (b"7\n", "/e, line 1: an edge needs two fields"),
        (b"\0\xfe\x01,2", "/e, line 1: this is neither Parquet nor UTF-8"),
        (b"payer,payee\n1,2", "no column `src`; choose one with --src from: payer, payee"),
        (b"source,target\nann,bob", "name its ids with --src and --dst"),
        (b"src,dst,src\n1,2,3", "two columns are called `src`"),
    ] {
        assert_refused(&edges(text).input(), clue);
    }
    let whole = gzip(&"1,2\n".repeat(1000));
    assert_refused(&edges(&whole[..whole.len() - 9]).input(), "/e");
}

#[test]
fn properties_get_the_narrowest_kind_that_holds_them() {
    let vertices = "n,id,x,ok,day,at,zip,land,none\n\
                    1,7,1,true,1970-01-02,1970-01-02,01234,NA,\n\
                    NA,8,0.5,FALSE,,1970-01-01T00:00:01Z,98765,\"\",\n\
                    ,9,,,,,,GB,\n";
    let files = Files::new(&[("e", b""), ("v", vertices.as_bytes())]);
    let plan = files.input().plan().unwrap();
    let kinds: Vec<_> =
        plan.fields.iter().filter(|it| it.is_visible()).map(|it| it.kind.to_string()).collect();
    assert_eq!(kinds.join(" "), "integer float boolean date timestamp text text text");
    assert_eq!(
        rows_of(&plan).unwrap()[..2],
        ["7 1 1.0 1 1 86400000000 '01234' 'NA' NULL", "8 NULL 0.5 0 NULL 1000000 '98765' '' NULL"]
    );
}

#[test]
fn options_rename_retype_and_filter() {
    let files = Files::new(&[
        ("e", b"at,to,from,amount\n2026-01-01,2,1,50\n2026-02-01,3,2,\n2026-03-01,4,3,7.5\n2026-03-01,5,4,9"),
        ("v", b"account,tier\n1,2"),
    ]);
    let name = |name: &str| Some(name.to_owned());
    let input = Input {
        src: name("from"),
        dst: name("to"),
        id: name("account"),
        edge_filter: name("amount > 5 AND at >= '2026-01-15' AND to <> '5'"),
        string_ids: true,
        types: [("tier".to_owned(), Kind::Float)].into(),
        ..files.input()
    };
    assert_eq!(rows(&input).unwrap(), ["'3' '4'", "'1' 2.0"]);
    assert_refused(&Input { edge_filter: name("amout > 5"), ..input.clone() }, "unknown column `amout`");
    assert_refused(&Input { types: [("x".to_owned(), Kind::Int)].into(), ..input }, "no column `x`");
}

/// About 40 MB, so that it has several splits and is only sampled. Rows of 32 bytes put some exactly on a
/// boundary.
fn big_vertex_file(odd_one: &str) -> Files {
    let row = |id| if id == 1_240_000 { odd_one.to_owned() } else { format!("{id:>29},7\n") };
    let text: String = std::iter::once("id,n\n".to_owned()).chain((0..1_250_000).map(row)).collect();
    Files::new(&[("e", b""), ("v", text.as_bytes())])
}

#[test]
fn splits_share_out_every_row_once() {
    for odd_one in ["", "1240000,7\n"] {
        let files = big_vertex_file(odd_one);
        let plan = files.input().plan().unwrap();
        assert!(plan.vertices.len() > 3 && plan.vertex_rows.abs_diff(1_250_000) < 10_000);
        let ids = (0..1_250_000).filter(|&id| id != 1_240_000 || !odd_one.is_empty());
        assert!(rows_of(&plan).unwrap().into_iter().eq(ids.map(|id| format!("{id} 7"))));
    }
}

#[test]
fn a_value_that_the_sample_missed_is_an_error_that_offers_a_way_out() {
    let files = big_vertex_file("1240000,0.5\n");
    assert_refused(&files.input(), "/v, line 1240002: `n` is \"0.5\"");
    assert_refused(&files.input(), "--type n=decimal");
    assert!(rows(&crate::told(files.input(), "--type=n=decimal")).is_ok());
}

/// A large table in which `field` starts a little before the second split, and between samples. Returns its other rows too.
fn with_field_across_splits(field: &str, lead: usize, line_end: char) -> (Files, usize) {
    let row = format!("1,2,{:59}{line_end}", "");
    let before = ((8 << 20) - lead) / row.len();
    let after = (36 << 20) / row.len();
    (edges(format!("{}5,6,\"{field}\"{line_end}{}", row.repeat(before), row.repeat(after))), before + after)
}

#[test]
fn a_rare_quoted_line_break_may_lie_across_two_splits() {
    let padding = "x".repeat(70);
    for (field, lead, line_end) in [
        (format!("{padding}\n3,4,x"), 64, '\n'),
        (format!("{padding}\r3,4,x\r"), 64, '\r'),
        (format!("a\n{padding}\r\n#\"\"\n\n3,4,"), 64, '\n'),
        ("a line of prose\n".repeat(10_000), 100_000, '\n'),
    ] {
        let (files, others) = with_field_across_splits(&field, lead, line_end);
        let plan = told(files.input(), "--quote=\"").plan().unwrap();
        let rows = rows_of(&plan).unwrap();
        assert!(plan.edges.len() > 1);
        assert_eq!((rows.len(), rows.iter().filter(|row| *row == "1 2").count()), (others + 1, others));
    }
}

#[test]
fn a_split_that_starts_inside_quotes_is_an_error() {
    // So many of the field's lines look like rows that the second split takes them for rows.
    let (files, _) = with_field_across_splits(&"3,4,x\n".repeat(20_000), 100_000, '\n');
    assert_refused(&told(files.input(), "--quote=\""), "cannot be told from rows");
}

#[test]
fn a_long_quoted_field_whose_lines_look_like_rows_is_read_once_its_file_is_uncut() {
    let (files, others) = with_field_across_splits(&"3,4,x\n".repeat(20_000), 100_000, '\n');
    let uncut = told(files.input(), "--quote=\"").plan().unwrap().uncut().unwrap();
    assert_eq!(rows_of(&uncut).unwrap().len(), others + 1);
    assert!(uncut.uncut().is_none());
}

proptest! {
    #[test]
    fn no_text_panics(
        text in "(src|dst|id|sep=|% sym x\n|[-0-9]{1,3}|[a\",,;\t #%\\\\\r\n\n.]|\u{feff}){0,30}",
        flags in "(--header |--no-header |--escape=\\\\ |--quote= |--comment= |--delimiter=space |--null=a ){0,3}",
    ) {
        let _ = rows(&told(Files::new(&[("e", b""), ("v", text.as_bytes())]).input(), &flags));
        let _ = rows(&told(edges(text).input(), &flags));
    }
}
