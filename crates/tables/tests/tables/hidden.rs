//! Rows are never left out in silence because a name starts with `_` or `.`.

use phantom_tables::Input;

use crate::parquet::{ints, write};
use crate::{Files, assert_refused, rows};

const ROWS: &[u8] = b"src,dst\n1,2";

fn at(files: &Files, path: &str) -> Input {
    Input { edges: vec![files.path(path)], ..Input::default() }
}

fn warnings(files: &Files, path: &str) -> String {
    at(files, path).plan().unwrap().warnings.concat()
}

#[test]
fn a_glob_is_refused_for_the_hidden_files_that_it_would_match_and_for_no_others() {
    let files = Files::new(&[("t/mon/a.csv", ROWS), ("t/mon/b.csv", ROWS), ("t/_late/a.csv", ROWS)]);
    for glob in ["t/*", "t/*/", "t/**", "t/*/*.csv", "t/**/*.csv", "**/a.csv", "*/*/a.csv"] {
        assert_refused(&at(&files, glob), "_late/a.csv: it has rows like its table's");
    }
    for glob in ["t/[!_]*", "t/m*/*.csv", "t/*/b.csv", "t/**/b.csv", "t/_late/*", "*/_late/*"] {
        assert_eq!(warnings(&files, glob), "", "{glob}");
    }
    let both = Input { edges: vec![files.path("t/*/*.csv"), files.path("t/_late")], ..Input::default() };
    assert_eq!(rows(&both).unwrap().len(), 3);
}

#[test]
fn hidden_rows_are_found_whatever_their_file_is_called() {
    let parquet = write(vec![("src", ints([1])), ("dst", ints([2]))]);
    let names = "_late/0001_k3x9q _late/_more/b _b.dat _b.pq _B.CSV _delta_0302.csv _tmp_fix.csv _checkpoint_7 _started_late";
    for (name, bytes) in names.split(' ').flat_map(|name| [(name, ROWS), (name, &parquet[..])]) {
        let files = Files::new(&[("e/a.csv", ROWS), (&format!("e/{name}"), bytes)]);
        assert_refused(&files.input(), name);
    }
    assert_refused(&Files::new(&[("e/a.csv", b"1,2"), ("e/_b.dat", b"3,4")]).input(), "_b.dat: it has rows");
}

#[test]
fn a_name_with_a_dot_in_front_gets_a_warning_if_it_is_like_the_tables() {
    for (name, path) in
        [(".b.csv", "e"), (".b.csv", "e/*.csv"), (".late/b.csv", "e"), (".late/b.csv", "e/**/*.csv")]
    {
        let files = Files::new(&[("e/a.csv", ROWS), (&format!("e/{name}"), ROWS)]);
        assert!(warnings(&files, path).contains(&format!("{name} was passed over")), "{name} in {path}");
        assert_eq!(warnings(&files, "e/a*"), "");
    }
}

#[test]
fn what_writers_keep_for_themselves_gets_no_warning() {
    let names = "_SUCCESS _metadata _common_metadata _tmp.000000_0 _checkpoints/a.csv .a.csv.crc ._a.csv .DS_Store .git/config";
    let paths = Vec::from_iter(names.split(' ').chain(["a.csv"]).map(|name| format!("e/{name}")));
    let files = Files::new(&Vec::from_iter(paths.iter().map(|path| (path.as_str(), ROWS))));
    for path in ["e", "e/*", "e/**/*.csv"] {
        assert_eq!(warnings(&files, path), "", "{path}");
    }
}
