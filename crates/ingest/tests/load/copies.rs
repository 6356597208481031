//! A load from the machines' own copies finds what shows another machine that it has the same files.

use phantom_ingest::Source;
use phantom_tables::Input;

use crate::common::SMALL;

#[tokio::test]
async fn nodes_that_hash_their_copies_find_the_contents_that_a_plan_does() {
    let folder = tempfile::tempdir().unwrap();
    let file = |name: String, text: String| {
        std::fs::write(folder.path().join(&name), text).unwrap();
        folder.path().join(name).display().to_string()
    };
    let edges = (0..20).map(|number| file(format!("e{number}"), format!("{number},0"))).collect();
    let plan =
        Input { edges, vertices: vec![file("v".into(), "id\n1".into())], ..Input::default() }.plan().unwrap();
    assert_eq!(SMALL.load(&Source::Files(plan.clone())).await.unwrap().summary.contents, None);

    // A plan that does not say which kernel made it may be another machine's.
    let elsewhere = serde_json::to_string(&plan).unwrap().replace("\"boot\"", "\"unknown\"");
    let loaded = SMALL.load(&Source::Files(serde_json::from_str(&elsewhere).unwrap())).await.unwrap();
    assert!(plan.contents.is_some());
    assert_eq!(loaded.summary.contents, plan.contents.map(Box::new));
}
