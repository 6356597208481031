//! Dates that were loaded as text never give a wrong answer.

use anyhow::Result;
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;

#[test]
fn a_filter_that_would_misorder_dates_fails_alone_and_its_advice_works() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let edges = fixture.write("edges.csv", "src,dst,paid\n1,2,2022/09/01 00:20\n2,3,2022/9/5 0:20\n")?;
    // Only one node meets a date that is not ISO.
    let vertices = fixture.write("vertices.csv", "id,opened\n1,2022/09/01\n2,2022-09-05\n3,2022-09-06\n")?;
    let load = |words| fixture.command(words).path("--edges", &edges).path("--vertices", &vertices);

    let late_edges = |words| load(words).arg("--edge-where=paid >= '2022-09-03'");
    late_edges("load refused").fail(&["edges.csv", "2022/09/01 00:20", "--type paid=timestamp"])?;
    assert_eq!(late_edges("load late --type paid=timestamp").json::<Json>()?["edges"], 1);

    let jobs = [
        json!({"name": "dated", "algorithm": "pagerank", "where": "opened >= '2022-09-03'"}),
        json!({"name": "plain", "algorithm": "pagerank", "where": "id > 1"}),
    ];
    load("load text").succeed()?;
    fixture.submit("text", &jobs)?.arg("--wait").fail(&["1 of 2", "--type opened=timestamp"])?;
    assert_eq!(fixture.job("plain")?.state, "done");

    load("load typed --type opened=timestamp").succeed()?;
    let batch: Json = fixture.submit("typed", &jobs)?.arg("--wait").json()?;
    assert_eq!(batch["jobs"][0]["rows"], 2);
    Ok(())
}
