//! The cluster's answers equal the reference's, whatever the layout and however awkward the graph.

use anyhow::Result;
use phantom_format::jobs::Id;
use serde_json::json;

use crate::fixture::Fixture;
use crate::samples::{Sample, noise};

const MIRRORING: [&str; 4] = ["partial", "none", "full", "full-records"];
const UNFILTERED: &[Option<&str>] = &[None];
const WITH_FILTERS: &[Option<&str>] = &[None, Some("risk >= 0.25"), Some("age > 1000")];

/// Checks every algorithm on `sample` in every mirroring mode.
fn agrees(up: &str, sample: &Sample, filters: &[Option<&str>]) -> Result<()> {
    let fixture = Fixture::start(up)?;
    let reference = sample.reference();
    MIRRORING.iter().try_for_each(|mode| {
        fixture.load(mode, sample, &format!("--mirroring {mode}"))?;
        fixture.check(mode, &reference, &sample.jobs(filters), "")
    })
}

#[test]
fn one_node_agrees_with_the_reference() -> Result<()> {
    agrees("--nodes 1 --threads 3", &Sample::skewed(3000, 30_000), WITH_FILTERS)
}

#[test]
fn two_nodes_agree_with_the_reference() -> Result<()> {
    agrees("--nodes 2 --threads 2", &Sample::skewed(3000, 30_000), WITH_FILTERS)
}

#[test]
fn seven_nodes_on_three_machines_agree_with_the_reference() -> Result<()> {
    agrees("--nodes 7 --machines 3 --threads 1", &Sample::skewed(20_000, 150_000), WITH_FILTERS)
}

#[test]
fn forty_nodes_agree_with_the_reference() -> Result<()> {
    let fixture = Fixture::start("--nodes 40 --threads 1")?;
    let sample = Sample::skewed(3000, 30_000);
    fixture.load("g", &sample, "")?;
    fixture.check("g", &sample.reference(), &sample.jobs(WITH_FILTERS), "")
}

#[test]
fn answers_depend_on_neither_sharing_nor_checkpoints() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 2")?;
    let sample = Sample::skewed(2000, 12_000);
    fixture.load("g", &sample, "")?;
    for flags in ["--no-sharing", "--checkpoint-every 1", "--checkpoint-every 3"] {
        fixture.check("g", &sample.reference(), &sample.jobs(WITH_FILTERS), flags)?;
    }
    Ok(())
}

#[test]
fn hundreds_of_jobs_with_their_own_filters_keep_their_own_answers() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 2")?;
    let sample = Sample::skewed(1000, 6000);
    fixture.load("g", &sample, "")?;
    let job = |n: u64| {
        let mut job = match n % 6 {
            0 => {
                json!({"algorithm": "pagerank", "sources": [n], "iterations": n % 7, "damping": n as f64 / 400.0})
            }
            1 => json!({"algorithm": "betweenness", "sources": [n, n + 1]}),
            2 if n.is_multiple_of(4) => json!({"algorithm": "kcore", "k": n % 5}),
            2 => json!({"algorithm": "cc"}),
            _ => {
                let direction = ["out", "in", "both"][n as usize / 6 % 3];
                json!({"algorithm": "bfs", "sources": [n], "max_depth": n % 7, "direction": direction})
            }
        };
        job["user"] = format!("user-{}", n % 11).into();
        job["where"] = format!("age >= {} OR id IN ({n}, {})", n % 50, n + 1).into();
        job
    };
    fixture.check("g", &sample.reference(), &(0..300).map(job).collect::<Vec<_>>(), "")
}

#[test]
fn filters_follow_sql() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let sample = Sample::skewed(500, 2000);
    fixture.load("g", &sample, "")?;
    let filters = [
        "risk = 0.5",
        "risk <> 0.5",
        "risk != 0.5 and age <= -1",
        "NOT risk < 0.5",
        "0.5 > risk",
        "risk IS NULL",
        "age IS NOT NULL AND risk IS NULL",
        "NOT (risk > 0.5 AND age < 40)",
        "NOT (risk > 0.5 OR age < 40)",
        "region = 'eu' OR region = 'us' AND age > 50",
        "(region = 'eu' OR region = 'us') AND age > 50",
        "region IN ('o''hare', 'mars')",
        "region >= 'eu'",
        "age NOT IN (1, 2, 3)",
        "age IN (1, 2, NULL)",
        "age NOT IN (1, 2, NULL)",
        "age > 10.5",
        "risk < age",
        "risk = NULL",
        "\"age\" < 5e1",
        "id < 100",
    ];
    let jobs = filters.map(|filter| json!({"algorithm": "cc", "where": filter}));
    fixture.check("g", &sample.reference(), &jobs, "")
}

#[test]
fn an_empty_graph_gives_empty_results() -> Result<()> {
    agrees("--nodes 3 --threads 1", &Sample::new([], []), UNFILTERED)
}

#[test]
fn a_graph_may_have_no_edges() -> Result<()> {
    agrees("--nodes 3 --threads 1", &Sample::new(0..50, []), WITH_FILTERS)
}

#[test]
fn a_graph_may_have_fewer_vertices_than_nodes() -> Result<()> {
    agrees("--nodes 6 --threads 1", &Sample::new([], [(1, 2), (2, 1), (3, 3)]), UNFILTERED)
}

#[test]
fn stars_may_point_in_out_or_both_ways() -> Result<()> {
    let spokes = (3..20_000).flat_map(|leaf| [(0, leaf), (leaf, 1), (2, -leaf), (-leaf, 2)]);
    agrees("--nodes 4 --threads 2", &Sample::new(0..20_000, spokes), WITH_FILTERS)
}

#[test]
fn a_path_may_be_thousands_of_edges_long() -> Result<()> {
    // Scattered ids, so that no label runs down the path in one sweep.
    let sample = Sample::new([], (0..3000).map(|v| (v, v + 1))).renamed(|v| Id::Int(noise(v as u64) as i64));
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    fixture.load("g", &sample, "")?;
    fixture.check("g", &sample.reference(), &sample.jobs(UNFILTERED), "")
}

#[test]
fn a_graph_may_be_many_small_components() -> Result<()> {
    let clique = |at: i64| (0..at % 5 + 1).flat_map(move |a| (0..=a).map(move |b| (8 * at + a, 8 * at + b)));
    agrees("--nodes 4 --threads 1", &Sample::new(0..9000, (0..2000).flat_map(clique)), WITH_FILTERS)
}

#[test]
fn ids_may_be_sparse_negative_or_at_the_limits() -> Result<()> {
    let hostile = |v: i64| match v % 5 {
        0 => i64::MIN + v / 5,
        1 => i64::MAX - v / 5,
        2 => -(v / 5) - 1,
        // Alike in their low 32 bits.
        3 => (v / 5) << 32,
        // Alike as floats.
        _ => (1 << 62) + v / 5,
    };
    agrees(
        "--nodes 3 --threads 2",
        &Sample::skewed(1000, 4000).renamed(|v| Id::Int(hostile(v))),
        WITH_FILTERS,
    )
}

#[test]
fn ids_may_be_strings() -> Result<()> {
    let name = |v: i64| Id::Text(format!("{}{v}", ["acct-", "Zoë/", "a", "账户", "Z"][v as usize % 5]));
    agrees("--nodes 3 --threads 2", &Sample::skewed(1000, 3000).renamed(name), WITH_FILTERS)
}

#[test]
fn string_ids_are_found_wherever_their_community_went() -> Result<()> {
    let ring =
        |at: i64| (0..12).flat_map(move |a| [1, 2, 3].map(|step| (12 * at + a, 12 * at + (a + step) % 12)));
    let sample = Sample::new(0..30_000, (0..2000).flat_map(ring)).renamed(|v| Id::Text(format!("v{v}")));
    let fixture = Fixture::start("--nodes 3 --threads 2")?;
    assert_eq!(fixture.load("g", &sample, "")?["by_community"], true);
    fixture.check("g", &sample.reference(), &sample.jobs(WITH_FILTERS), "")
}

#[test]
fn betweenness_survives_path_counts_beyond_f64() -> Result<()> {
    // From corner to corner there are about 2^1113 shortest paths, while along the rim there is one.
    let fixture = Fixture::start("--nodes 3 --threads 2")?;
    let sample = Sample::grid(560);
    fixture.load("g", &sample, "")?;
    fixture.check("g", &sample.reference(), &[json!({"algorithm": "betweenness", "sources": [0, 561]})], "")
}

#[test]
fn pagerank_keeps_its_accuracy_over_thousands_of_iterations() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let sample = Sample::skewed(300, 900);
    fixture.load("g", &sample, "")?;
    let jobs = [
        json!({"algorithm": "pagerank", "damping": 0.999, "iterations": 3000}),
        json!({"algorithm": "pagerank", "damping": 0.999, "iterations": 3000, "sources": [0]}),
    ];
    fixture.check("g", &sample.reference(), &jobs, "")
}
