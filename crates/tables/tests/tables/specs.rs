//! The tables of a spec keep their own columns, filters and prefixes.

use phantom_tables::{Input, SpecTable};

use crate::{Files, rows_of};

#[test]
fn one_file_may_be_two_tables_and_a_change_to_either_is_seen() {
    let files = Files::new(&[("e", b"src,dst,shop\n1,2,7\n3,4,8\n")]);
    let table = |dst: &str, prefix: &str| SpecTable {
        paths: vec![files.path("e")],
        ids: vec![(None, None), (Some(dst.into()), Some(prefix.into()))],
        ..SpecTable::default()
    };
    let plan = |prefix| {
        Input { spec: vec![table("dst", ""), table("shop", prefix)], ..Input::default() }.plan().unwrap()
    };
    let [first, second] = ["s", "t"].map(plan);
    assert_eq!(rows_of(&first).unwrap(), ["'1' '2'", "'3' '4'", "'1' 's7'", "'3' 's8'"]);
    assert!(first.uncut().is_none());
    assert_ne!(serde_json::json!(first.identity()), serde_json::json!(second.identity()));
    assert_eq!(first.origins()[0].identity, second.origins()[0].identity);
    assert_ne!(first.origins()[1].identity, second.origins()[1].identity);
}
