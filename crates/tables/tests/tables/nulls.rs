//! A field is NULL if it can be nothing else, and is refused if it may be.

use phantom_format::columns::Kind;
use phantom_tables::Input;

use crate::csv::edges;
use crate::guesses::{beyond_samples, typed, vertices};
use crate::{Files, assert_refused, assert_settled, rows, told};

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
    assert_refused(&vertices("\"id\",\"land\"\n1,\"\"\n").input(), "pandas writes for NULL");
    let among_numbers = vertices("\"id\",\"land\",\"x\"\n1,\"\",\"\"\n2,\"a\",5\n");
    assert_eq!(rows(&among_numbers.input()).unwrap(), ["1 NULL NULL", "2 'a' 5"]);
    assert_eq!(rows(&vertices("\"id\",\"land\"\n\"1\",\"\"\n").input()).unwrap(), ["1 NULL"]);
    assert_eq!(rows(&vertices("\"id\",\"land\"\n1,\"\"\n2,\n").input()).unwrap(), ["1 ''", "2 NULL"]);
}

#[test]
fn an_empty_property_in_quotes_means_one_thing_in_all_files_of_a_writer() {
    let parts = [("e", &b""[..]), ("v/a", b"\"id\",\"land\"\n1,\"\"\n"), ("v/b", b"\"id\",\"land\"\n2,\n")];
    assert_eq!(rows(&Files::new(&parts).input()).unwrap(), ["1 ''", "2 NULL"]);
}

#[test]
fn an_empty_property_in_quotes_is_what_null_says() {
    let files = vertices("\"id\",\"land\"\n1,\"\"\n");
    assert_eq!(rows(&told(files.input(), "--null=NULL")).unwrap(), ["1 ''"]);
    assert_eq!(rows(&told(vertices("id,land\n1,\"\"\n").input(), "--null=")).unwrap(), ["1 NULL"]);
}

#[test]
fn a_few_words_do_not_make_text_of_a_column() {
    let files = vertices("id,closed\n1,NA\n2,\n");
    assert_settled(files.input(), "--null=NA", &["1 NULL", "2 NULL"]);
    assert_settled(files.input(), "--type=closed=text", &["1 'NA'", "2 NULL"]);
    assert_eq!(rows(&typed(files.input(), "closed", Kind::Date)).unwrap(), ["1 NULL", "2 NULL"]);
    assert_settled(vertices("id,x\n1,5\n2,#DIV/0!").input(), "--null=#DIV/0!", &["1 5", "2 NULL"]);
    let files = vertices(format!("id,risk\n0,?\n{}", "1,1.5\n".repeat(9)));
    assert_refused(&files.input(), "`risk` has \"?\" among its numbers");
    assert_eq!(rows(&told(files.input(), "--null=?")).unwrap()[..2], ["0 NULL", "1 1.5"]);
    assert_eq!(rows(&typed(files.input(), "risk", Kind::Text)).unwrap()[..2], ["0 '?'", "1 '1.5'"]);
    assert_eq!(rows(&told(vertices("id,x\n1,-999\n2,5").input(), "--null=-999")).unwrap(), ["1 NULL", "2 5"]);
}

#[test]
fn a_string_id_that_may_be_null_is_refused_wherever_it_is() {
    assert_refused(&beyond_samples("e", "src,dst", "ann,bob", "ann,\\N").input(), "`dst` is missing");
    assert_refused(&beyond_samples("e", "src,dst", "ann,bob", "ann,NULL").input(), "--null 'NULL'");
    for word in ["NULL", "\\\\N", "None", "nan", "NaN", "<NA>", "Null", "#N/A", "---"] {
        let files = edges(format!("src,dst\nann,bob\ncy,{word}"));
        let input = Input { edge_filter: Some("dst IS NOT NULL".into()), ..files.input() };
        assert_settled(input.clone(), &format!("--null={word}"), &["'ann' 'bob'"]);
        assert_settled(input, "--null=", &["'ann' 'bob'", &format!("'cy' '{word}'")]);
    }
    assert_refused(&told(edges("src,dst\nann,\\\\N").input(), "--null=\\N"), "may stand for NULL");
    assert_eq!(rows(&edges("src,dst\nGB,\"NA\"").input()).unwrap(), ["'GB' 'NA'"]);
    assert_refused(&edges("\"src\",\"dst\"\n\"ann\",\"NULL\"").input(), "--null");
}

#[test]
fn text_that_may_be_null_is_refused_wherever_it_is() {
    for word in ["\\\\N", "NULL", "null"] {
        let files = vertices(format!("id,land\n1,GB\n2,{word}"));
        assert_settled(files.input(), &format!("--null={word}"), &["1 'GB'", "2 NULL"]);
        assert_settled(
            typed(files.input(), "land", Kind::Text),
            "--null=",
            &["1 'GB'", &format!("2 '{word}'")],
        );
    }
    assert_refused(&beyond_samples("v", "id,land", "1,GB", "2,NULL").input(), "line 40002: `land` is NULL");
    let files = vertices("id,land\n1,\\N\n2,NA\n3,\"NULL\"\n4,None\n5,GB");
    assert_eq!(rows(&files.input()).unwrap(), ["1 NULL", "2 'NA'", "3 'NULL'", "4 'None'", "5 'GB'"]);
}
