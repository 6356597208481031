//! A load is refused if its ids together show a mistake that no single row does.

use phantom_ingest::{Error, Source};
use phantom_tables::{Input, SpecTable};

use crate::common::SMALL;

/// Loads two tables with the other settings of `input`, and returns how many vertices there are, or the refusal.
async fn load(edges: &str, vertices: &str, input: Input) -> Result<u64, String> {
    let folder = tempfile::tempdir().unwrap();
    let file = |name: &str, text: &str| {
        std::fs::write(folder.path().join(name), text).unwrap();
        vec![folder.path().join(name).display().to_string()]
    };
    outcome(Input { edges: file("e", edges), vertices: file("v", vertices), ..input }).await
}

/// The same for a spec of some `tables`. Those of edges keep the rows whose source is above 5.
async fn load_spec(tables: &[&str]) -> Result<u64, String> {
    let folder = tempfile::tempdir().unwrap();
    let table = |(number, text): (usize, &&str)| {
        let path = folder.path().join(format!("table{number}"));
        std::fs::write(&path, text).unwrap();
        let has_edges = !text.starts_with("id");
        SpecTable {
            paths: vec![path.display().to_string()],
            ids: vec![(None, None); 1 + usize::from(has_edges)],
            filter: has_edges.then(|| "src > 5".into()),
            ..SpecTable::default()
        }
    };
    outcome(Input { spec: tables.iter().enumerate().map(table).collect(), ..Input::default() }).await
}

async fn outcome(input: Input) -> Result<u64, String> {
    match SMALL.load(&Source::Files(input.plan().unwrap())).await {
        Ok(snapshot) => Ok(snapshot.summary.vertices),
        Err(Error::Input(reason)) => Err(reason),
        Err(other) => panic!("{other}"),
    }
}

#[tokio::test]
async fn a_vertex_table_must_share_an_id_with_the_edges() {
    for (edges, vertices) in [("src,dst\n1,2", "id\n3"), ("src,dst\nA,B", "id\na")] {
        assert!(load(edges, vertices, Input::default()).await.unwrap_err().contains("--allow-unmatched"));
        assert_eq!(load(edges, vertices, Input { allow_unmatched: true, ..Input::default() }).await, Ok(3));
    }
    for (edges, vertices, count) in [
        ("1,2", "id\n2\n3", 3),
        ("7,7", "id\n7", 1),
        ("src,dst\na,b", "id\nb", 2),
        ("1,2", "id", 2),
        ("", "id\n3", 1),
    ] {
        assert_eq!(load(edges, vertices, Input::default()).await, Ok(count));
    }
}

#[tokio::test]
async fn a_filter_must_keep_an_edge_if_there_are_any() {
    let filtered = || Input { edge_filter: Some("src > 5".into()), ..Input::default() };
    assert!(load("1,2", "id\n1", filtered()).await.unwrap_err().contains("--allow-empty"));
    assert_eq!(load("1,2", "id\n1", Input { allow_empty: true, ..filtered() }).await, Ok(1));
    assert_eq!(load("src,dst", "id\n1", filtered()).await, Ok(1));
    assert_eq!(load("1,2\n7,7", "", filtered()).await, Ok(1));
}

#[tokio::test]
async fn no_table_of_a_spec_hides_anothers_mistake() {
    assert!(load_spec(&["7,8", "1,2"]).await.unwrap_err().contains("table1 keeps none"));
    assert!(load_spec(&["1,2", "7,8"]).await.unwrap_err().contains("table0 keeps none"));
    assert!(load_spec(&["7,8", "id\n7", "id\n3"]).await.unwrap_err().contains("table2 is an end"));
    assert!(load_spec(&["7,8", "id\n7", "id\n3", "id\n3"]).await.is_err());
    assert_eq!(load_spec(&["7,8", "9,9", "id\n7\n3", "id\n3", "id"]).await, Ok(4));
}
