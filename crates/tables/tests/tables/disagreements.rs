//! Text is not read in one way where its own lines, or another file's, suggest another.

use phantom_tables::{Input, MissingHeader};

use crate::{Files, assert_refused, assert_settled, rows, told};

#[test]
fn headers_that_name_no_id_must_agree_on_their_order() {
    let files = Files::new(&[("e/a", b"debtor,creditor\n1,2"), ("e/b", b"creditor,debtor\n4,3")]);
    assert_settled(told(files.input(), "--header"), "--src=debtor --dst=creditor", &["1 2", "3 4"]);
}

#[test]
fn a_shared_header_must_name_the_ids() {
    let files = Files::new(&[("e/a", b"payer,payee\na,b"), ("e/b", b"c,d\ne,f")]);
    let shared = Input { missing_header: Some(MissingHeader::Shared), ..files.input() };
    assert_refused(&told(shared.clone(), "--header"), "leave --header out");
    assert_settled(shared, "--src=payer --dst=payee", &["'a' 'b'", "'c' 'd'", "'e' 'f'"]);
}

#[test]
fn escapes_in_one_file_put_the_backslashes_of_another_in_doubt() {
    let edges = ["src,dst,memo", r#"ann,"a\\b, c","the \"big\" one""#].join("\n");
    let vertices = format!("id\n{}\n{}", r#""a\\b, c""#, "\"bob\"\n".repeat(100));
    let files = Files::new(&[("e", edges.as_bytes()), ("v", vertices.as_bytes())]);
    assert_refused(&files.input(), "--escape");
    assert_eq!(rows(&told(files.input(), r"--escape=\")).unwrap()[..2], [r"'ann' 'a\b, c'", r"'a\b, c'"]);
}

#[test]
fn sparks_name_for_a_file_puts_its_backslashes_in_doubt() {
    const BY_SPARK: &str = "e/part-00000-550e8400-e29b-41d4-a716-446655440000-c000.csv";
    let input = |name, id: &str| Files::new(&[(name, format!("src,dst\nann,{id}\n").as_bytes())]);
    let doubled = input(BY_SPARK, r#""a\\, b""#);
    assert_settled(doubled.input(), r"--escape=\", &[r"'ann' 'a\, b'"]);
    assert_settled(doubled.input(), "--escape=", &[r"'ann' 'a\\, b'"]);
    let also_bare = input(BY_SPARK, "\"a\\\\, b\"\nann,\\\\host");
    assert_settled(also_bare.input(), r"--escape=\", &[r"'ann' 'a\, b'", r"'ann' '\\host'"]);
    for (name, id) in [("e/a.csv", r#""a\\, b""#), (BY_SPARK, r"a\\b"), (BY_SPARK, r#""a\\b ""c""""#)] {
        assert!(rows(&input(name, id).input()).unwrap()[0].contains(r"a\\"), "{id}");
    }
}

#[test]
fn a_row_with_an_escape_is_not_taken_for_a_comment() {
    for (row, flags) in
        [(r"#1\, a,3,4,b", r"--escape=\"), ("#1\\\na,3,4,b", r"--escape=\"), (r#"#1,3,4,"\"a\", b""#, "")]
    {
        let files = Files::new(&[("e", format!("ref,src,dst,memo\na,1,2,b\n{row}\n").as_bytes())]);
        assert_settled(told(files.input(), flags), "--comment=", &["1 2", "3 4"]);
    }
}

#[test]
fn a_matrix_has_the_entries_and_the_signs_that_it_states() {
    let matrix = |symmetry: &str, entries: u8| {
        let text = format!("%%MatrixMarket matrix coordinate real {symmetry}\n3 3 {entries}\n2 1 5.5\n");
        let files = Files::new(&[("e", text.as_bytes())]);
        rows(&Input { edge_columns: vec!["column3".into()], ..files.input() })
    };
    assert_eq!(matrix("skew-symmetric", 1).unwrap(), ["2 1 5.5", "1 2 -5.5"]);
    assert!(matrix("general", 3).unwrap_err().to_string().contains("should have 3 entries"));
}
