//! The tables of a spec keep their own columns, filters and prefixes.

use phantom_tables::{Input, SpecTable};

use crate::{Files, assert_refused, assert_settled, rows, rows_of};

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

fn edges(files: &Files, name: &str, dst_prefix: Option<&str>) -> SpecTable {
    let ids = vec![(None, None), (None, dst_prefix.map(Into::into))];
    SpecTable { paths: vec![files.path(name)], ids, ..SpecTable::default() }
}

#[test]
fn ids_with_one_prefix_are_judged_together_and_apart_from_others() {
    let files =
        Files::new(&[("a", b"src,dst\n1,3"), ("b", b"src,dst\n3.0,1.0"), ("apps", b"src,dst\n1,2.0")]);
    let spec = vec![edges(&files, "a", None), edges(&files, "apps", Some("v"))];
    let mut input = Input { spec, ..Input::default() };
    assert_eq!(rows(&input).unwrap(), ["'1' '3'", "'1' 'v2.0'"]);
    input.spec.push(edges(&files, "b", None));
    assert_settled(input, "--type=src=integer", &["'1' '3'", "'1' 'v2.0'", "'3' '1'"]);
}

#[test]
fn tables_must_spell_a_kept_column_alike() {
    let files = Files::new(&[("a", b"src,dst,amount\n1,2,5"), ("b", b"src,dst,Amount\n2,3,6")]);
    let spec = vec![edges(&files, "a", None), edges(&files, "b", None)];
    assert_refused(
        &Input { spec, edge_columns: vec!["amount".into()], ..Input::default() },
        "spell them alike",
    );
}

#[test]
fn a_column_that_only_filters_read_may_differ_between_tables() {
    let files = Files::new(&[("a", b"src,dst,state\n1,2,0"), ("b", b"src,dst,state\n2,3,ok")]);
    let table = |name, filter: &str| SpecTable { filter: Some(filter.into()), ..edges(&files, name, None) };
    let spec = vec![table("a", "state = 0"), table("b", "state = 'ok'")];
    assert_eq!(rows(&Input { spec, ..Input::default() }).unwrap(), ["1 2", "2 3"]);
}

#[test]
fn a_folder_that_two_tables_name_is_listed_once() {
    let files = Files::new(&[("e/first.csv", b"src,dst\n1,2")]);
    let input =
        Input { spec: vec![edges(&files, "e", None), edges(&files, "./e/", None)], ..Input::default() };
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for number in 0..500 {
                std::fs::create_dir(files.path("drafts")).unwrap();
                std::fs::write(files.path("drafts/a.csv"), "src,dst\n1,2").unwrap();
                std::fs::rename(files.path("drafts"), files.path(&format!("e/{number}"))).unwrap();
            }
        });
        while !writer.is_finished() {
            let splits = input.plan().unwrap().edges;
            assert_eq!(2 * splits.iter().filter(|split| split.table_number() == 0).count(), splits.len());
        }
    });
}

#[test]
fn a_type_replaces_a_tables_own_only_when_asked() {
    let files = Files::new(&[("e", b"src,dst,type\n1,2,card")]);
    let spec = vec![SpecTable { edge_type: Some("payment".into()), ..edges(&files, "e", None) }];
    let input = Input { spec, edge_columns: vec!["type".into()], ..Input::default() };
    assert_settled(input, "--type=type=text", &["1 2 'payment'"]);
}
