//! A load is refused if its ids together show a mistake that no single row does.

use phantom_ingest::{Error, Source};
use phantom_tables::Input;

use crate::common::SMALL;

/// Loads two tables with the other settings of `input`, and returns how many vertices there are, or the refusal.
async fn load(edges: &str, vertices: &str, input: Input) -> Result<u64, String> {
    let folder = tempfile::tempdir().unwrap();
    let file = |name: &str, text: &str| {
        std::fs::write(folder.path().join(name), text).unwrap();
        vec![folder.path().join(name).display().to_string()]
    };
    let input = Input { edges: file("e", edges), vertices: file("v", vertices), ..input };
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
