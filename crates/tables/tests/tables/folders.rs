//! Finding the files of a table in folders.

use phantom_tables::{Input, MissingHeader};

use crate::{Files, assert_refused, rows, rows_of};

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
    let mut plan = Input { missing_header: Some(MissingHeader::Shared), ..files.input() }.plan().unwrap();
    assert_eq!(rows_of(&plan).unwrap(), ["1 2", "3 4", "5 6", "1 1.0 NULL", "2 0.5 'hi'"]);
    plan.keep_columns(|name| name == "y");
    assert_eq!(rows_of(&plan).unwrap()[3..], ["1 NULL", "2 'hi'"]);
}

#[test]
fn a_path_without_files_is_an_error() {
    assert_refused(&Files::new(&[]).input(), "/e: No such file");
    assert_refused(&Files::new(&[("e/_SUCCESS", b"")]).input(), "/e: there are no files");
    assert_refused(
        &Input { edges: vec!["/dev/zero".into()], ..Input::default() },
        "neither a file nor a folder",
    );
}

#[test]
fn a_file_that_changes_after_the_plan_is_an_error() {
    let files = Files::new(&[("e", b"1,2\n3,4\n")]);
    let plan = files.input().plan().unwrap();
    std::fs::write(files.path("e"), "1,2\n").unwrap();
    assert!(rows_of(&plan).unwrap_err().to_string().contains("changed"));
}

#[test]
fn several_paths_make_one_table_and_a_file_is_read_once() {
    let files =
        Files::new(&[("a/1.csv", b"1,2"), ("b.csv", b"3,4"), ("v1", b"id,x\n1,5"), ("v2", b"id,x\n3,6")]);
    let input = Input {
        edges: ["a", "b.csv", "a/../a/1.csv"].map(|name| files.path(name)).into(),
        vertices: ["v1", "v2"].map(|name| files.path(name)).into(),
        ..Input::default()
    };
    assert_eq!(rows_of(&input.plan().unwrap()).unwrap(), ["1 2", "3 4", "1 5", "3 6"]);
    assert_refused(&Input::default(), "at least one path");
}

#[test]
fn a_table_with_a_log_is_refused_from_above_at_its_root_and_from_inside() {
    for (marker, table) in [
        ("_delta_log/00000000000000000000.json", "Delta"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/00001-5f2c.metadata.json", "Iceberg"),
        ("manifest/manifest-list-5f2c-0", "Paimon"),
        ("_spark_metadata/0", "Spark streaming"),
    ] {
        let files = Files::new(&[(&format!("lake/t/{marker}"), b"{}"), ("lake/t/data/day=1/a.csv", b"1,2")]);
        std::os::unix::fs::symlink(files.path("lake/t/data"), files.path("link")).unwrap();
        for path in ["lake", "lake/t", "lake/t/", "lake/t/data", "lake/t/data/day=1/a.csv", "link"] {
            assert_refused(&Input { edges: vec![files.path(path)], ..Input::default() }, table);
        }
    }
    assert_refused(&Files::new(&[("e/delta_0000001_0000001_0000/bucket_0", b"1,2")]).input(), "Hive");
    assert_refused(&Files::new(&[("e/ducklake-5f2c-delete.parquet", b"")]).input(), "DuckLake");
}

#[test]
fn names_that_only_resemble_a_log_are_read() {
    let files = Files::new(&[("e/delta_20260101_20260102/a.csv", b"1,2"), ("metadata/notes.json", b"{}")]);
    assert_eq!(rows_of(&files.input().plan().unwrap()).unwrap(), ["1 2"]);
}

#[test]
fn a_folder_that_is_still_being_written_is_refused() {
    for (begun, finished) in [("e/_temporary/0/b.csv", "e/_SUCCESS"), ("e/_started_7", "e/_committed_7")] {
        let files = Files::new(&[("e/a.csv", b"1,2"), (begun, b"")]);
        assert_refused(&files.input(), "still writing");
        let _ = std::fs::remove_dir_all(files.path("e/_temporary"));
        std::fs::write(files.path(finished), "").unwrap();
        assert_eq!(rows_of(&files.input().plan().unwrap()).unwrap(), ["1 2"]);
    }
}

#[test]
fn a_file_that_links_lead_to_in_countless_ways_is_read_once() {
    let files = Files::new(&[("level-15/part.csv", b"1,2"), ("e/.keep", b"")]);
    std::os::unix::fs::symlink(files.path("level-15/part.csv"), files.path("e/latest.csv")).unwrap();
    for level in 0..15 {
        let folder = if level == 0 { files.path("e") } else { files.path(&format!("level-{level}")) };
        std::fs::create_dir_all(&folder).unwrap();
        let next = files.path(&format!("level-{}", level + 1));
        (0..10).for_each(|link| std::os::unix::fs::symlink(&next, format!("{folder}/{link}")).unwrap());
    }
    assert_eq!(rows(&files.input()).unwrap(), ["1 2"]);
}

#[test]
fn a_plan_is_sent_with_its_filter_and_its_names_once() {
    let text = format!("src,dst,{}\n1,2,3", "n".repeat(10_000));
    let names = Vec::from_iter((0..100).map(|number| format!("e/{number}")));
    let files = Files::new(&Vec::from_iter(names.iter().map(|name| (name.as_str(), text.as_bytes()))));
    let filter = format!("src NOT IN (0{})", ",7".repeat(50_000));
    let plan = Input { edge_filter: Some(filter), ..files.input() }.plan().unwrap();
    let sent = serde_json::to_vec(&plan).unwrap();
    assert!(sent.len() < 200_000, "{}", sent.len());
    assert_eq!(serde_json::from_slice::<phantom_tables::Plan>(&sent).unwrap(), plan);
}

#[test]
fn a_link_that_is_planted_before_or_after_the_plan_leads_no_read_out_of_the_roots() {
    let files = Files::new(&[("open/e/a.csv", b"1,2"), ("shared/b.csv", b"3,4"), ("private/a.csv", b"5,6")]);
    let link = |target, name| std::os::unix::fs::symlink(files.path(target), files.path(name)).unwrap();
    link("shared/b.csv", "open/e/b.csv");
    let roots = Some(vec![files.path("open"), files.path("shared")]);
    let input = Input { edges: vec![files.path("open/e")], roots, ..Input::default() };
    let plan = input.plan().unwrap();
    assert_eq!(rows_of(&plan).unwrap(), ["1 2", "3 4"]);

    // It is the very file that was planned, so only its place can refuse it, as on a machine that cannot compare stamps.
    std::fs::rename(files.path("open/e"), files.path("moved")).unwrap();
    link("moved", "open/e");
    assert!(rows_of(&plan).unwrap_err().to_string().contains("out of the roots"));

    std::fs::remove_file(files.path("open/e")).unwrap();
    link("private", "open/e");
    assert_refused(&input, "out of the roots");
}

#[test]
fn no_error_shows_a_name_that_lies_outside_the_roots() {
    let files = Files::new(&[("open/e/a.csv", b"1,2"), ("private/secret/_temporary/0", b"")]);
    std::os::unix::fs::symlink(files.path("private"), files.path("open/e/link")).unwrap();
    let input = Input { edges: vec![files.path("open/e")], ..Input::default() };
    assert_refused(&input, "secret");
    let error = rows(&Input { roots: Some(vec![files.path("open")]), ..input }).unwrap_err().to_string();
    assert!(error.contains("out of the roots") && !error.contains("secret"), "{error}");
}

#[test]
fn a_plan_does_not_grow_with_the_names_in_files_that_differ() {
    let long = "n".repeat(10_000);
    let edges = (0..100).map(|number| (format!("e/{number}"), format!("src,dst,{long}{number}\n1,2,3")));
    let vertices = (0..100).map(|number| (format!("v/{number}"), format!("#{:number$}\nid,{long}\n1,2", "")));
    let texts = Vec::from_iter(edges.chain(vertices));
    let files =
        Files::new(&Vec::from_iter(texts.iter().map(|(name, text)| (name.as_str(), text.as_bytes()))));
    let plan = files.input().plan().unwrap();
    let sent = serde_json::to_string(&plan).unwrap();
    assert_eq!(serde_json::from_str::<phantom_tables::Plan>(&sent).unwrap(), plan);
    assert_eq!(sent.matches(&long).count(), 3, "as a property, as a field of its table, and in its header");

    // Each file has its folder, inode, times and boot id there, whose lengths differ from run to run.
    let sent = sent.replace(&files.path(""), "");
    let size = sent.as_bytes().chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit()).count();
    assert!(size < 157_100, "{size} bytes, with one for each number");
}

#[test]
fn a_folder_is_not_listed_for_each_of_countless_paths_that_lead_to_it() {
    let files = Files::new(&[("e/a", b"1,2")]);
    let load = |edges| Input { edges, ..Input::default() };
    let spellings = (0..20_000).map(|number| files.path("e") + &"/.".repeat(number % 100));
    assert_eq!(rows(&load(spellings.collect())).unwrap(), ["1 2"]);

    let link = |number: usize| {
        let path = files.path(&number.to_string());
        std::os::unix::fs::symlink(files.path("e"), &path).unwrap();
        path
    };
    let links = Vec::from_iter((0..100).map(link));
    assert_eq!(rows(&load(links[..10].to_vec())).unwrap(), ["1 2"]);
    assert_refused(&load(links), "name each folder once");
}

#[test]
fn a_compressed_part_of_no_bytes_is_refused_and_other_empty_files_are_not() {
    for name in ["e/b.csv.gz", "e/day=2/b.GZ", "e/b.tsv.zst"] {
        let files = Files::new(&[("e/a.csv", b"1,2"), (name, b"")]);
        assert_refused(&files.input(), &format!("{name}: it has no bytes"));
    }
    let no_rows = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast()).finish().unwrap();
    let files = Files::new(&[
        ("e/out.csv.gz/a.csv", b"1,2"),
        ("e/out.csv.gz/b.csv", b""),
        ("e/c.csv.gz", &no_rows),
        ("e/.d.csv.gz", b""),
        ("e/_SUCCESS", b""),
    ]);
    assert_eq!(rows(&files.input()).unwrap(), ["1 2"]);
}

#[test]
fn an_emptied_part_is_refused_whatever_its_format_is_called() {
    for name in ["e/b.csv.bgz", "e/b.pq", "e/b.parq", "e/b.snappy", "e/b.deflate", "e/b.csv.zstd"] {
        let files = Files::new(&[("e/a.csv", b"1,2"), (name, b"")]);
        assert_refused(&files.input(), &format!("{name}: it has no bytes"));
    }
    let no_rows = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast()).finish().unwrap();
    let files = Files::new(&[("e/a.packed", &no_rows), ("e/b.packed", b"")]);
    assert_refused(&files.input(), "b.packed: it has no bytes");
}

#[test]
fn links_do_not_hide_that_a_file_is_in_a_table_with_a_log_or_an_unfinished_one() {
    for (mark, clue) in [("t/_delta_log/0.json", "Delta"), ("t/_temporary/0/day=1/b.csv", "still writing")] {
        for target in ["t/day=1", "t/day=1/a.csv"] {
            let files = Files::new(&[(mark, b"{}"), ("t/day=1/a.csv", b"1,2"), ("e/.keep", b"")]);
            std::os::unix::fs::symlink(files.path(target), files.path("e/monday")).unwrap();
            assert_refused(&files.input(), clue);
        }
    }
}

#[test]
fn a_table_is_known_by_the_most_common_of_its_marks() {
    const UUID: &str = "0b5e6c1a-52f3-4c7e-9d1b-7a0c3e8f2d64";
    for (mark, table) in [
        (format!("metadata/{UUID}-m12.avro"), "Iceberg"),
        (format!("metadata/snap-7-1-{UUID}.avro"), "Iceberg"),
        (format!("manifest/manifest-{UUID}-0"), "Paimon"),
        ("e/base_0000002/000000_0".to_owned(), "Hive"),
        ("e/base_0000002_v0000031/000000_0".to_owned(), "Hive"),
    ] {
        assert_refused(&Files::new(&[(&mark, b"3,4"), ("e/a.csv", b"1,2")]).input(), table);
    }
    for name in ["e/base_20260101/a.csv", "e/base_2026001_edges.csv"] {
        assert_eq!(rows(&Files::new(&[(name, b"1,2")]).input()).unwrap(), ["1 2"]);
    }
}

#[test]
fn the_drafts_of_a_partition_are_found_among_thousands_of_others() {
    let files = Files::new(&[("t/day=1/a.csv", b"1,2")]);
    (2..5000).for_each(|day| std::fs::create_dir(files.path(&format!("t/day={day}"))).unwrap());
    let input = Input { edges: vec![files.path("t/day=1")], ..Input::default() };
    for drafts in [".spark-staging-1", ".spark-staging-2", ".hive-staging_hive_1", "__magic"] {
        let drafts = files.path(&format!("t/{drafts}"));
        std::fs::create_dir(&drafts).unwrap();
        assert_refused(&input, "still writing");
        std::fs::remove_dir(&drafts).unwrap();
    }
    assert_eq!(rows(&input).unwrap(), ["1 2"]);
}

#[test]
fn a_file_that_is_still_being_copied_is_refused() {
    for name in ["e/b.csv.partial", "e/b.csv.part", "e/b.filepart", "e/b.crdownload", "e/FlumeData.1.tmp"] {
        assert_refused(&Files::new(&[("e/a.csv", b"1,2"), (name, b"3,4")]).input(), "still writing");
    }
    let files = Files::new(&[("e/00.part", b"1,2"), ("e/run.tmp/b.csv", b"3,4"), ("e/.c.csv.tmp", b"5,")]);
    assert_eq!(rows(&files.input()).unwrap(), ["1 2", "3 4"]);
}

#[test]
fn a_file_that_a_later_commit_has_replaced_is_refused() {
    let commit = br#"{"added":["part-0-tid-2.csv"],"removed":["part-0-tid-1.csv"]}"#;
    let files = Files::new(&[
        ("e/part-0-tid-1.csv", b"1,2"),
        ("e/part-0-tid-2.csv", b"3,4"),
        ("e/_committed_2", commit),
    ]);
    assert_refused(&files.input(), "has been replaced");
    std::fs::remove_file(files.path("e/part-0-tid-1.csv")).unwrap();
    assert_eq!(rows(&files.input()).unwrap(), ["3 4"]);
}

#[test]
fn a_record_of_a_commit_is_not_read_outside_the_roots() {
    let files = Files::new(&[("open/a.csv", b"1,2"), ("private/_committed_1", b"no record")]);
    std::os::unix::fs::symlink(files.path("private"), files.path("open/link")).unwrap();
    let edges = vec![files.path("open/link/_committed_1")];
    let input = Input { edges, roots: Some(vec![files.path("open")]), ..Input::default() };
    assert_refused(&input, "out of the roots");
}

#[test]
fn a_record_of_a_commit_with_more_names_than_a_plan_may_hold_is_refused() {
    let commit = format!(r#"{{"removed":["a"{}]}}"#, r#","a""#.repeat(1 << 20));
    let files = Files::new(&[("e/a.csv", b"1,2"), ("e/_committed_1", commit.as_bytes())]);
    assert_refused(&files.input(), "cannot be understood");
}

#[test]
fn a_link_does_not_hide_the_name_that_marks_a_file_as_part_of_a_table() {
    let files = Files::new(&[("t/ducklake-1.parquet", b"1,2"), ("e/.keep", b"")]);
    std::os::unix::fs::symlink(files.path("t/ducklake-1.parquet"), files.path("e/monday")).unwrap();
    assert_refused(&files.input(), "DuckLake");
}

#[test]
fn a_log_leads_no_user_out_of_the_roots_and_tells_nothing_of_what_is_there() {
    let column = |name| serde_json::json!({"name": name, "type": "long", "nullable": true, "metadata": {}});
    let schema = serde_json::json!({"type": "struct", "fields": [column("src"), column("dst")]}).to_string();
    let files = Files::new(&[
        ("private/there.parquet", b"PAR1"),
        ("open/t/_delta_log/00000000000000000000.json", b""),
    ]);
    let absolute = format!("file://{}", files.path("private/there.parquet"));
    for path in ["../../private/there.parquet", "../../private/missing.parquet", &absolute] {
        let actions = [
            serde_json::json!({"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}),
            serde_json::json!({"metaData": {"id": "t", "format": {"provider": "parquet", "options": {}},
                "schemaString": schema, "partitionColumns": [], "configuration": {}}}),
            serde_json::json!({"add": {"path": path, "partitionValues": {}, "size": 4, "modificationTime": 0,
                "dataChange": true}}),
        ];
        let log = actions.map(|action| action.to_string()).join("\n");
        std::fs::write(files.path("open/t/_delta_log/00000000000000000000.json"), log).unwrap();
        let roots = Some(vec![files.path("open")]);
        assert_refused(
            &Input { edges: vec![files.path("open/t")], roots, ..Input::default() },
            "outside the roots",
        );
    }
}
