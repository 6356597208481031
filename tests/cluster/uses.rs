//! Jobs that read other jobs' results, as filters and as sources.

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use serde_json::{Value as Json, json};

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

fn endless(name: &str) -> Json {
    json!({"name": name, "algorithm": "pagerank", "iterations": 1_000_000_000})
}

/// A batch in which jobs come both before and after those that they use.
fn investigation() -> Vec<Json> {
    let inside =
        |used: &str| json!({"algorithm": "pagerank", "uses": {"c": used}, "where": "c.id IS NOT NULL"});
    let from = |algorithm: &str, filter: &str| json!({"algorithm": algorithm, "uses": {"r": "ranks", "c": "cores"}, "sources_where": filter, "where": "c.core >= 2"});
    let mut jobs = vec![
        inside("three"),
        json!({"name": "three", "algorithm": "kcore", "k": 3}),
        json!({"name": "six", "algorithm": "kcore", "k": 6}),
        inside("six"),
        json!({"name": "cores", "algorithm": "kcore"}),
        json!({"name": "ranks", "algorithm": "pagerank", "uses": {"c": "cores"}, "where": "c.core >= 3 AND risk < 0.9"}),
        json!({"name": "parts", "algorithm": "cc", "where": "risk > 0.7"}),
        json!({"name": "labels", "algorithm": "communities", "where": "risk > 0.7"}),
        json!({"algorithm": "kcore", "uses": {"p": "parts"}, "where": "p.component <> id"}),
        json!({"algorithm": "cc", "uses": {"p": "parts", "l": "labels"}, "where": "p.component = l.community OR p.id IS NULL"}),
        json!({"algorithm": "cc", "uses": {"first": "six"}}),
        json!({"algorithm": "bfs", "sources_where": "risk > 0.99", "max_depth": 1}),
        json!({"algorithm": "bfs", "sources_where": "risk < 0.01", "max_depth": 1}),
    ];
    for algorithm in ["bfs", "pagerank", "betweenness"] {
        jobs.extend(
            ["r.rank > 0.01", "r.rank > 0.02", "r.rank > 1", "c.core < 2"].map(|it| from(algorithm, it)),
        );
    }
    jobs
}

#[test]
fn filters_and_sources_read_other_results_in_any_number_of_groups() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    let sample = Sample::skewed(2000, 10_000);
    fixture.load("g", &sample, "")?;
    for flags in ["--groups 1", "--groups 4", "--no-sharing --checkpoint-every 2"] {
        fixture.check("g", &sample.reference(), &investigation(), flags)?;
    }
    let jobs = fixture.cluster.jobs()?;
    ensure!(jobs.iter().all(|job| job.state == "done"), "{jobs:?}");
    Ok(())
}

#[test]
fn a_used_column_that_names_vertices_holds_their_string_ids() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    let sample = Sample::skewed(2000, 10_000).renamed(|id| Id::Text(format!("account-{id}")));
    fixture.load("g", &sample, "")?;
    let mut jobs = investigation();
    jobs.push(json!({"algorithm": "cc", "uses": {"p": "parts"}, "where": "p.component < 'account-11'"}));
    jobs.extend([
        json!({"name": "paths", "algorithm": "bfs", "sources_where": "risk > 0.9", "paths": true}),
        json!({"algorithm": "degree", "uses": {"p": "paths"}, "where": "p.parent IS NULL OR p.parent < 'account-2'"}),
    ]);
    for flags in ["--groups 1", "--groups 4"] {
        fixture.check("g", &sample.reference(), &jobs, flags)?;
    }
    Ok(())
}

#[test]
fn answers_that_use_others_stay_right_while_a_node_is_killed() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    let sample = Sample::skewed(2000, 10_000).renamed(|id| Id::Text(format!("account-{id}")));
    fixture.load("g", &sample, "")?;
    let victim = fixture.cluster.status()?.nodes.remove(1);
    std::thread::scope(|scope| {
        let kill = scope.spawn(|| {
            fixture.await_job("cores", |job| job.state == "done").and_then(|_| victim.signal("KILL"))
        });
        fixture.check("g", &sample.reference(), &investigation(), "--checkpoint-every 2")?;
        kill.join().expect("the kill does not panic")
    })
}

#[test]
fn a_mistake_in_uses_fails_that_job_and_its_dependants_alone() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &Sample::skewed(100, 500), "")?;
    let reading = |filter: &str| json!({"algorithm": "cc", "uses": {"c": "cores"}, "where": filter});
    let mistakes = [
        (json!({"name": "astray", "algorithm": "bfs", "sources": [-5]}), "-5"),
        (json!({"name": "next", "algorithm": "cc", "uses": {"a": "astray"}}), "\"astray\"), which failed"),
        (json!({"algorithm": "cc", "uses": {"n": "next"}}), "\"next\"), which failed"),
        (json!({"algorithm": "cc", "uses": {"c": "nobody"}}), "no job named \"nobody\""),
        (json!({"algorithm": "cc", "uses": {"c": 999}}), "no job 999"),
        (json!({"algorithm": "cc", "sources_where": "age > 1"}), "takes no sources"),
        (json!({"algorithm": "bfs", "sources_where": "height > 1"}), "height"),
        (reading("c.rank > 1"), "that result has id, core"),
        (reading("d.core > 1 AND c.core > 1"), "no column `d.core`"),
        (reading("c.core = 'high'"), "bad filter"),
    ];
    let mut jobs: Vec<_> = mistakes.iter().map(|(job, _)| job.clone()).collect();
    jobs.extend([json!({"name": "cores", "algorithm": "kcore"}), reading("c.core > 1")]);
    fixture.submit("g", &jobs)?.arg("--wait").fail(&[])?;
    let statuses = fixture.cluster.jobs()?;
    for (status, (_, clue)) in statuses.iter().zip(&mistakes) {
        ensure!(
            status.state == "failed" && status.error.iter().any(|error| error.contains(clue)),
            "{status:?}"
        );
    }
    ensure!(statuses[mistakes.len()..].iter().all(|job| job.state == "done"), "{statuses:?}");

    let using = |name: &str, used: &str| json!({"name": name, "algorithm": "cc", "uses": {"u": used}});
    let circle = [using("a", "b"), using("b", "c"), using("c", "b")];
    fixture.submit("g", &circle)?.fail(&["circle", r#""b" uses "c" uses "b""#])?;
    ensure!(fixture.cluster.jobs()?.len() == statuses.len());
    Ok(())
}

#[test]
fn a_result_of_another_snapshot_is_joined_by_id_even_after_that_is_removed() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    let names: [fn(i64) -> Id; 2] = [Id::Int, |id| Id::Text(format!("account-{id}"))];
    for (turn, name) in names.into_iter().enumerate() {
        // Each night has vertices that the other has not.
        let night = |first: i64| Sample::skewed(2000, 8000 + 9 * first as u64).renamed(|id| name(id + first));
        let (old, new) = (format!("old{turn}"), format!("new{turn}"));
        fixture.load(&old, &night(0), "")?;
        fixture.load(&new, &night(300), "")?;
        let earlier = [
            json!({"name": "parts", "algorithm": "scc", "where": "risk > 0.2"}),
            json!({"name": "degrees", "algorithm": "degree"}),
            json!({"name": "none", "algorithm": "pagerank", "where": "risk > 9"}),
        ];
        fixture.submit(&old, &earlier)?.path("--out", fixture.path(&old)).succeed()?;
        fixture.command(&format!("rm --graph {old}")).succeed()?;

        let [parts, degrees, none] = ["parts", "degrees", "none"].map(|name| fixture.job(name).unwrap().id);
        let uses = json!({"p": parts, "y": degrees, "n": none, "t": "tonight"});
        let jobs = [
            json!({"name": "tonight", "algorithm": "degree"}),
            json!({"name": "new", "algorithm": "cc", "uses": uses, "where": "y.id IS NULL AND n.rank IS NULL"}),
            json!({"name": "grown", "algorithm": "cc", "uses": uses, "where": "t.out_degree > 2 * y.out_degree AND risk > 0.1"}),
            json!({"name": "apart", "algorithm": "cc", "uses": uses, "where": "p.component <> id"}),
            json!({"name": "groups", "algorithm": "summary", "uses": uses, "by": "p.component", "values": {"n": "sum(y.in_degree)"}}),
            json!({"name": "moved", "algorithm": "aggregate", "uses": uses, "values": {"n": "sum(other.p.component = self.p.component)"}}),
        ];
        for flags in ["--groups 1 --checkpoint-every 1", "--groups 4"] {
            fixture.submit(&new, &jobs)?.words(flags).path("--out", fixture.path(&new)).succeed()?;
            let mut verify = fixture
                .command("verify")
                .arg(fixture.path("jobs.jsonl"))
                .path("--results", fixture.path(&new));
            for (id, name) in [(parts, "parts"), (degrees, "degrees"), (none, "none")] {
                verify = verify.arg(format!("--used={id}={}", fixture.path(&old).join(name).display()));
            }
            let table = |kind: &str| fixture.path(&format!("{new}-{kind}.csv"));
            verify.path("--edges", table("edges")).path("--vertices", table("vertices")).succeed()?;
        }
    }
    Ok(())
}

#[test]
fn an_earlier_result_is_used_by_its_id_and_stays_until_its_user_has_ended() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let sample = Sample::skewed(300, 2000);
    fixture.load("g", &sample, "")?;
    fixture.load("other", &sample, "--string-ids")?;
    fixture
        .submit("g", &[json!({"name": "cores", "algorithm": "kcore"})])?
        .path("--out", fixture.path("old"))
        .succeed()?;
    let cores = fixture.job("cores")?.id;

    let job = json!({"name": "inner", "algorithm": "cc", "uses": {"c": cores}, "where": "c.core >= 4"});
    fixture.submit("other", std::slice::from_ref(&job))?.arg("--wait").fail(&["ids are of another type"])?;
    fixture.submit("g", std::slice::from_ref(&job))?.path("--out", fixture.path("new")).succeed()?;
    let verify = || {
        let verify =
            fixture.command("verify").arg(fixture.path("jobs.jsonl")).path("--results", fixture.path("new"));
        verify.path("--edges", fixture.path("g-edges.csv")).path("--vertices", fixture.path("g-vertices.csv"))
    };
    verify().fail(&["--used"])?;
    verify().arg(format!("--used={cores}={}", fixture.path("old/cores").display())).succeed()?;
    for listing in ["jobs", "jobs --batch 3"] {
        let listed: Vec<Json> = fixture.command(listing).json()?;
        ensure!(listed.last().is_some_and(|last| last["spec"] == job), "{listed:?}");
    }

    let later = json!({"name": "later", "algorithm": "cc", "uses": {"c": cores, "s": "slow"}});
    fixture.submit("g", &[later, endless("slow")])?.succeed()?;
    fixture.cluster.down()?;
    fixture.cluster.up()?;
    fixture.command(&format!("rm {cores}")).fail(&["uses the result"])?;
    fixture.command(&format!("cancel {}", fixture.job("slow")?.id)).succeed()?;
    ensure!(fixture.job("later")?.error.is_some_and(|error| error.contains("was cancelled")));

    fixture.command("rerun --batch 4").succeed()?;
    ensure!(fixture.job("later")?.state == "queued");
    fixture.command("cancel --batch 4").succeed()?;
    eventually(|| fixture.command(&format!("rm {cores}")).succeed()).map(drop)
}

#[test]
fn a_filter_of_the_greatest_length_may_read_a_result_beside_other_jobs() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let sample = Sample::skewed(200, 1000);
    fixture.load("g", &sample, "")?;
    let mut longest = "d.in_degree > 0".to_owned();
    longest += &" ".repeat((1 << 20) - longest.len());
    let jobs = [
        json!({"name": "degrees", "algorithm": "degree"}),
        json!({"algorithm": "cc", "uses": {"d": "degrees"}, "where": longest}),
        json!({"algorithm": "cc", "uses": {"d": "degrees"}, "where": "d.in_degree > 1"}),
    ];
    fixture.check("g", &sample.reference(), &jobs, "--groups 1")?;
    ensure!(fixture.cluster.jobs()?.iter().all(|job| job.state == "done"));
    Ok(())
}

#[test]
fn a_filter_on_more_of_some_results_than_is_read_at_once_equals_the_reference() -> Result<()> {
    let fixture = Fixture::start("--nodes 1 --threads 2")?;
    let sample = Sample::skewed(150_000, 150_000).renamed(|id| Id::Text(format!("v{id}")));
    fixture.load("g", &sample, "")?;
    let mut uses = json!({"p": "paths", "c": "parts"});
    let mut filter = "(p.parent < id OR c.component > 'v3' OR p.id IS NULL) AND risk < 0.9".to_owned();
    for number in 0..14 {
        uses[format!("d{number}")] = "degrees".into();
        let condition =
            " AND @.id = id AND @.in_degree <> 2 AND @.out_degree <= @.out_rows AND @.in_rows < 9";
        filter += &condition.replace('@', &format!("d{number}"));
    }
    let jobs = [
        json!({"name": "degrees", "algorithm": "degree", "where": "risk > 0.1"}),
        json!({"name": "parts", "algorithm": "cc", "where": "risk > 0.5"}),
        json!({"name": "paths", "algorithm": "bfs", "sources_where": "risk > 0.5", "paths": true}),
        json!({"algorithm": "degree", "uses": uses, "where": filter}),
    ];
    fixture.check("g", &sample.reference(), &jobs, "")
}

#[test]
fn a_filter_on_components_whose_ids_are_too_long_to_look_up_together_equals_the_reference() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 2")?;
    // Ten stars, each with one long id that names it.
    let edges = (10..400).map(|v| (10 + v % 10, if v < 20 { v - 10 } else { v }));
    let name = |id: i64| if id < 10 { format!("a{id}{}", "x".repeat(1 << 20)) } else { format!("v{id}") };
    let sample = Sample::new(10..400, edges).renamed(|id| Id::Text(name(id)));
    fixture.load("g", &sample, "")?;
    fixture.submit("g", &[json!({"algorithm": "cc"})])?.arg("--wait").succeed()?;
    let filter = "c.component BETWEEN 'a3' AND 'a7' AND id > 'b'";
    let job = json!({"name": "some", "algorithm": "degree", "uses": {"c": 1}, "where": filter});
    fixture.submit("g", &[job])?.arg("--wait").succeed()?;
    let members = Vec::from_iter((10..400).filter(|v| (3..7).contains(&(v % 10))).map(|v| format!("'v{v}'")));
    let same =
        json!({"name": "some", "algorithm": "degree", "where": format!("id IN ({})", members.join(","))});
    fixture.check_result("some", &sample.reference(), &same)
}

#[test]
fn a_filter_whose_ids_would_take_hours_to_spell_out_fails_alone() -> Result<()> {
    let fixture = Fixture::start("--nodes 1 --threads 2 --memory 1GiB")?;
    let star: String = (1..100_000).map(|v| format!("v0,v{v}\n")).collect();
    let edges = format!("src,dst\n{},v0\n{star}", "a".repeat(500_000));
    fixture.command("load g").path("--edges", fixture.write("edges.csv", edges)?).succeed()?;
    fixture.submit("g", &[json!({"algorithm": "cc"})])?.arg("--wait").succeed()?;
    let aliases = Vec::from_iter((0..16).map(|number| format!("u{number}")));
    let uses = Json::from_iter(aliases.iter().map(|alias| (alias, 1)));
    let filter = Vec::from_iter(aliases.iter().map(|alias| format!("{alias}.component < id"))).join(" AND ");
    let jobs = [
        json!({"name": "reader", "user": "a", "algorithm": "cc", "uses": uses, "where": filter}),
        json!({"name": "plain", "user": "b", "algorithm": "cc", "where": "id > 'v5'"}),
    ];
    fixture.submit("g", &jobs)?.succeed()?;
    fixture.await_job("plain", |job| job.state == "done")?;
    fixture.await_job("reader", |job| job.state == "failed")?;
    let reader = fixture.job("reader")?;
    ensure!(format!("{reader:?}").contains("use shorter ids"), "{reader:?}");
    Ok(())
}
