//! A node's threads stay within the number and the roles in `docs/limits.md`, however much is asked of it at once.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Result, ensure};
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;
use crate::samples::Sample;

const THREADS: usize = 1;
const MOST_THREADS: usize = 3 * THREADS + 8;

/// Each thread's name.
fn threads_of(pid: u32) -> Result<Vec<String>> {
    let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    Ok(threads.filter_map(|thread| fs::read_to_string(thread.path().join("comm")).ok()).collect())
}

#[test]
fn many_peers_passes_loads_and_downloads_at_once_take_few_threads() -> Result<()> {
    let fixture = &Fixture::start(&format!("--nodes 24 --threads {THREADS}"))?;
    let nodes = fixture.cluster.status()?.nodes;
    let sample = &Sample::skewed(3000, 30_000);
    let night = |groups: usize| {
        let graph = format!("g{groups}");
        fixture.load(&graph, sample, "")?;
        let job = |n: usize| {
            format!("{}\n", json!({"name": format!("j{n}"), "algorithm": "pagerank", "iterations": n}))
        };
        let jobs = fixture.write(&format!("{graph}.jsonl"), (1..25).map(job).collect::<String>())?;
        let flags = format!("submit {graph} --wait --groups {groups} --checkpoint-every 2");
        fixture.command(&flags).arg(jobs).path("--out", fixture.path(&graph)).succeed()
    };

    let mut most = Vec::new();
    std::thread::scope(|scope| {
        let nights = [1, 2, 3, 12].map(|groups| scope.spawn(move || night(groups)));
        while !nights.iter().all(|night| night.is_finished()) {
            for node in &nodes {
                most = std::cmp::max_by_key(std::mem::take(&mut most), threads_of(node.pid)?, Vec::len);
            }
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
        nights.into_iter().try_for_each(|night| night.join().expect("a night does not panic").map(drop))
    })?;
    ensure!(most.len() <= MOST_THREADS, "a node had {} threads: {most:?}", most.len());

    let report: Json = fixture.command("report").json()?;
    ensure!(report["busy"].as_f64() > Some(0.0), "the nodes have reported no processor time: {report}");
    Ok(())
}

#[test]
fn a_node_of_eight_threads_deals_its_links_to_two_more() -> Result<()> {
    const ITERATIONS: u64 = 300;
    let fixture = &Fixture::start("--nodes 5 --threads 8")?;
    fixture.load("g", &Sample::skewed(3000, 30_000), "")?;
    let job = json!({"name": "long", "algorithm": "pagerank", "iterations": ITERATIONS});
    let jobs = fixture.write("jobs.jsonl", job.to_string())?;
    fixture.command("submit g --wait --groups 1").arg(jobs).succeed()?;

    let mut busy_threads = Vec::new();
    for node in fixture.cluster.status()?.nodes {
        let threads = fs::read_dir(format!("/proc/{}/task", node.pid))?.flatten();
        let states = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
        let wakings = |state: String| -> Option<u64> {
            state.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?.trim().parse().ok()
        };
        let wakings = Vec::from_iter(states.filter(|state| state.starts_with("Name:\tlink-")).map(wakings));
        ensure!(wakings.len() == 2, "a node has {} threads for links", wakings.len());
        busy_threads.push(wakings.iter().filter(|&&count| count > Some(ITERATIONS / 4)).count());
    }
    // Two nodes that dial each other at once may leave a link idle, so not every node need use both.
    ensure!(busy_threads.contains(&2) && !busy_threads.contains(&0), "{busy_threads:?} were busy");
    Ok(())
}

/// The processor time that a process or one of its threads has had, in ticks.
fn ticks_of(folder: &str) -> Result<u64> {
    let stat = fs::read_to_string(format!("{folder}/stat"))?;
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    fields.skip(11).take(2).map(|ticks| Ok(ticks.parse::<u64>()?)).sum()
}

#[test]
fn a_strangers_requests_take_no_time_from_the_thread_that_carries_supersteps() -> Result<()> {
    const REQUESTS: usize = 500;
    const TICKS: u64 = 100;
    let fixture = &Fixture::start("--nodes 2 --threads 1")?;
    let status: Json = fixture.command("status").json()?;
    let node = &status["nodes"][0];
    let address = node["url"].as_str().unwrap_or_default().trim_start_matches("http://");
    let process = format!("/proc/{}", node["pid"]);
    let socket_thread = format!("{process}/task/{}", node["pid"]);
    let requests = "GET /healthz HTTP/1.1\r\n\r\n".repeat(REQUESTS) + "GET /healthz HTTP/1.0\r\n\r\n";

    let before = ticks_of(&socket_thread)?;
    let end = ticks_of(&process)? + TICKS;
    while ticks_of(&process)? < end {
        let mut connection = TcpStream::connect(address)?;
        connection.write_all(requests.as_bytes())?;
        let mut answers = String::new();
        connection.read_to_string(&mut answers)?;
        ensure!(answers.matches("200 OK").count() == REQUESTS + 1, "not every request was answered");
    }
    let taken = ticks_of(&socket_thread)? - before;
    ensure!(taken < TICKS / 2, "it spent {taken} of the node's {TICKS} ticks");
    Ok(())
}

/// Sends requests that have this method and token on one connection, and counts the answers that have this status.
fn count_answers(address: &str, method: &str, token: &str, paths: &[String], status: &str) -> Result<usize> {
    let request = |path| format!("{method} {path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    let requests = String::from_iter(paths.iter().map(request)) + "GET / HTTP/1.0\r\n\r\n";
    let mut connection = TcpStream::connect(address)?;
    connection.write_all(requests.as_bytes())?;
    let mut answers = String::new();
    connection.read_to_string(&mut answers)?;
    Ok(answers.matches(&format!("HTTP/1.1 {status}")).count())
}

#[test]
fn a_wrong_token_costs_the_leader_no_more_if_there_are_many_users() -> Result<()> {
    const AT_ONCE: usize = 100;
    let fixture = &Fixture::start("--nodes 2 --threads 1")?;
    let status: Json = fixture.command("status").json()?;
    let leader = &status["coordinators"][0];
    let address = leader["url"].as_str().unwrap_or_default().trim_start_matches("http://");
    let process = format!("/proc/{}", leader["pid"]);
    let ticks_of_refusals = || {
        let before = ticks_of(&process)?;
        let paths = vec!["/v1/status".to_owned(); AT_ONCE];
        for _ in 0..100 {
            ensure!(count_answers(address, "GET", "wrong", &paths, "401")? == AT_ONCE);
        }
        Ok(ticks_of(&process)? - before)
    };

    let with_none = ticks_of_refusals()?;
    let operator = fs::read_to_string(fixture.cluster.dir().join("credentials/token"))?;
    for batch in 0..20 {
        let paths = Vec::from_iter((0..AT_ONCE).map(|user| format!("/v1/tokens/user{batch}-{user}")));
        ensure!(count_answers(address, "POST", operator.trim(), &paths, "200")? == AT_ONCE);
    }
    let with_many = ticks_of_refusals()?;
    ensure!(
        with_many < 4 * with_none.max(10),
        "{with_many} ticks with many users, and {with_none} with none"
    );
    Ok(())
}
