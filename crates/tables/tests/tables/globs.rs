//! A path may have wildcards, and what it matches is judged as if it had been named.

use std::os::unix::fs::symlink;

use phantom_tables::Input;

use crate::{Files, assert_refused, rows};

fn input(files: &Files, globs: &[&str]) -> Input {
    Input { edges: globs.iter().map(|glob| files.path(glob)).collect(), ..Input::default() }
}

/// The sources of the edges that are read.
fn sources(input: &Input) -> String {
    let mut rows = rows(input).unwrap();
    rows.sort();
    rows.iter().map(|row| &row[..1]).collect()
}

#[test]
fn a_glob_matches_files_and_folders_and_no_file_is_read_twice() {
    let files = Files::new(&[
        ("t/jan/a.csv", b"src,dst\n1,0"),
        ("t/jan/b.csv", b"src,dst\n2,0"),
        ("t/feb/a.csv", b"src,dst\n3,0"),
        ("t/feb/deep/a.csv", b"src,dst\n4,0"),
        ("t/top.csv", b"src,dst\n5,0"),
        ("t/_checkpoints/a.csv", b"src,dst\n6,0"),
        ("t/.a.csv", b"src,dst\n7,0"),
        ("t/jan/_SUCCESS", b""),
        ("t/empty/_SUCCESS", b""),
    ]);
    for (globs, expected) in [
        (&["t/*.csv"][..], "5"),
        (&["t/*"], "12345"),
        (&["t/*/"], "1234"),
        (&["t/**"], "12345"),
        (&["t/*/a.csv"], "13"),
        (&["t/**/a.csv"], "134"),
        (&["t/**/*.csv"], "12345"),
        (&["t/j?n/[b-z].csv"], "2"),
        (&["t/{jan,top.csv,march}"], "125"),
        (&["t/f*", "t/*/a.csv", "t/jan/a.csv"], "134"),
        (&["*/_checkpoints/*.csv"], "6"),
    ] {
        assert_eq!(sources(&input(&files, globs)), expected, "{globs:?}");
    }
    assert_refused(&input(&files, &["t/*.csv", "t/*.parquet"]), "*.parquet: this glob matches nothing");
    assert_refused(&input(&files, &["t/e*"]), "there are no files here");
    assert_refused(&input(&files, &["t/[a"]), "this is no glob");
    assert_refused(&input(&files, &["t/*/../top.csv"]), "no `..`");
}

#[test]
fn a_name_that_exists_is_no_glob() {
    let files = Files::new(&[
        ("a[1].csv", b"src,dst\n1,0"),
        ("a1.csv", b"src,dst\n2,0"),
        ("{b}/c.csv", b"src,dst\n3,0"),
    ]);
    for (path, expected) in [("a[1].csv", "1"), ("a[12].csv", "2"), ("{b}", "3"), ("{b}/*.csv", "3")] {
        assert_eq!(sources(&input(&files, &[path])), expected, "{path}");
    }
}

#[test]
fn a_glob_is_no_way_round_a_log_or_an_unfinished_write() {
    for (mark, clue) in [
        ("t/_delta_log/0.json", "Delta table"),
        ("t/metadata/1.metadata.json", "Iceberg table"),
        ("t/_temporary/0/a.csv", "still writing"),
    ] {
        let files =
            Files::new(&[("t/a.csv", b"src,dst\n1,0"), ("t/day=1/a.csv", b"src,dst\n2,0"), (mark, b"{}")]);
        for glob in ["t/*.csv", "t/day=*", "t/*/*.csv", "**/*.csv", "*"] {
            assert_refused(&input(&files, &[glob]), clue);
        }
    }
}

#[test]
fn a_glob_follows_links_once_and_never_out_of_the_roots() {
    let files = Files::new(&[("open/a.csv", b"src,dst\n1,0"), ("closed/secret.csv", b"src,dst\n2,0")]);
    symlink(files.path("open"), files.path("open/loop")).unwrap();
    assert_eq!(sources(&input(&files, &["open/**/*.csv"])), "1");
    symlink(files.path("closed"), files.path("open/folder")).unwrap();
    symlink(files.path("closed/secret.csv"), files.path("open/b.csv")).unwrap();
    for glob in ["open/*.csv", "open/f*", "open/*/secret.csv", "open/*/missing.csv"] {
        let confined = Input { roots: Some(vec![files.path("open")]), ..input(&files, &[glob]) };
        assert_refused(&confined, "leads out of the roots");
    }
}

#[test]
fn a_wildcard_stands_for_a_character_of_any_length() {
    let files = Files::new(&[("Zürich", b"1,0"), ("Århus", b"2,0"), ("Örebro%41", b"3,0")]);
    for (glob, expected) in [("Z?rich", "1 0"), ("Z[uü]rich", "1 0"), ("[!ÖZ]*", "2 0"), ("[Ö]*%41", "3 0")]
    {
        let input = Input { edges: vec![files.path(glob)], ..Input::default() };
        assert_eq!(crate::rows(&input).unwrap(), [expected], "{glob}");
    }
}
