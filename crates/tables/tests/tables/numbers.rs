//! Text that a float's parser takes is refused if it may have been meant otherwise.

use crate::{Files, assert_settled, rows};

fn vertices(text: &str) -> Files {
    Files::new(&[("e", b"src,dst\n"), ("v", text.as_bytes())])
}

#[test]
fn a_point_that_may_part_thousands_is_refused() {
    for text in ["id;x\n1;1.200\n2;7", "id\tx\n1\t1.200\n2\t7"] {
        assert_settled(vertices(text).input(), "--type=x=float", &["1 1.2", "2 7.0"]);
    }
    assert_settled(vertices("id,x,fee\n1,-1.234,\"0,5\"").input(), "--type=x=float", &["1 -1.234 '0,5'"]);
    for text in
        ["id,x\n1,1.200\n2,7", "id;x\n1;1.200\n2;0.125", "id;x\n1;1.200\n2;7.5", "id\tx\n1\t1.200\n2\t7.000"]
    {
        assert_eq!(rows(&vertices(text).input()).unwrap()[0], "1 1.2", "{text}");
    }
}

#[test]
fn an_exponent_among_integers_may_be_a_code() {
    assert_settled(vertices("id,x\n1,12000\n2,12E3").input(), "--type=x=text", &["1 '12000'", "2 '12E3'"]);
    for text in ["id,x\n1,0.5\n2,12E3", "id,x\n1,7\n2,12e+03"] {
        assert_eq!(rows(&vertices(text).input()).unwrap()[1], "2 12000.0");
    }
}

#[test]
fn a_number_after_a_tab_may_be_a_weight() {
    let files = Files::new(&[("e", b"ann bob\t5\nbob cy\t7\n")]);
    let input = crate::told(files.input(), "--string-ids --no-header");
    assert_settled(input, "--delimiter=space", &["'ann' 'bob'", "'bob' 'cy'"]);
}

#[test]
fn a_decimal_comma_in_one_part_puts_the_points_of_another_in_doubt() {
    let files =
        Files::new(&[("e", b"src,dst\n"), ("v/a", b"id\tx\tfee\n1\t7\t0,5"), ("v/b", b"id\tx\n2\t3.125")]);
    assert_settled(files.input(), "--type=x=float", &["1 7.0 '0,5'", "2 3.125 NULL"]);
}

#[test]
fn a_formatted_number_does_not_make_text_of_the_others_in_silence() {
    for number in ["−0.25", "(0.25)", "0.25-", "$3", "0,5", "1,234.50", "１２"] {
        let files = vertices(&format!("id\tx\n1\t{number}\n2\t7"));
        assert_settled(files.input(), "--type=x=text", &[&format!("1 '{number}'"), "2 '7'"]);
    }
    for word in ["3-4", "17.1.2", "10.0.0.1"] {
        assert_eq!(rows(&vertices(&format!("id,x\n1,{word}\n2,7")).input()).unwrap()[1], "2 '7'");
    }
}
