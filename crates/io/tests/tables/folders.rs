use phantom_io::tables::Input;

use crate::{Files, assert_refused, rows_of};

#[test]
fn a_folder_is_one_table() {
    let files = Files::new(&[
        ("e/a.csv", b"dst,src\n2,1"),
        ("e/b.csv", b"4,3"),
        ("e/day=2/c.tsv", b"src\tdst\tnote\n5\t6\tx"),
        ("e/_SUCCESS", b"x"),
        ("e/.a.csv.crc", b"\xff"),
        ("v/a.csv", b"id,x\n1,1"),
        ("v/b.csv", b"y,id,x\nhi,2,0.5"),
    ]);
    let mut plan = files.input().plan().unwrap();
    assert_eq!(rows_of(&plan).unwrap(), ["1 2", "3 4", "5 6", "1 1.0 NULL", "2 0.5 'hi'"]);
    plan.keep_columns(|name| name == "y");
    assert_eq!(rows_of(&plan).unwrap()[3..], ["1 NULL", "2 'hi'"]);
}

#[test]
fn a_path_without_files_is_an_error() {
    assert_refused(&Files::new(&[]).input(), "/e: No such file");
    assert_refused(&Files::new(&[("e/_SUCCESS", b"")]).input(), "/e: there are no files");
    assert_refused(&Input { edges: "/dev/zero".into(), ..Input::default() }, "neither a file nor a folder");
}

#[test]
fn a_file_that_changes_after_the_plan_is_an_error() {
    let files = Files::new(&[("e", b"1,2\n3,4\n")]);
    let plan = files.input().plan().unwrap();
    std::fs::write(files.path("e"), "1,2\n").unwrap();
    assert!(rows_of(&plan).unwrap_err().to_string().contains("changed"));
}
