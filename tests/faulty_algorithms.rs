//! An algorithm from another crate cannot end or stall a coordinator, whatever it does when it is rehearsed.
//!
//! No standard algorithm has such faults, so this program is also a `phantom` command that has one which does.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use libtest_mimic::{Arguments, Trial};
use phantom::engine::{self, Direction, Graph, Key, Min, Needs, Output};
use phantom::{Algorithm, Planned, Registry, SharedAlgorithm};
use phantom_harness::{Cluster, eventually};
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;

/// The name under which this program is the command.
const COMMAND: &str = "faulty-phantom";

#[derive(Deserialize)]
struct Faulty {
    fault: Fault,
    /// It only makes the job differ from others.
    #[serde(rename = "note")]
    _note: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Fault {
    None,
    PanicsInCheck,
    PanicsInSweeps,
    PanicsInCanShare,
    PanicsInRun,
    PanicsInSharedNeeds,
    NeverReturns,
    /// It runs for ever until the command has been "upgraded", and from then on it panics.
    PanicsAfterUpgrade,
}

/// The file whose existence stands for a new build of the command.
fn upgrade_marker(command: PathBuf) -> PathBuf {
    command.with_extension("upgraded")
}

impl Algorithm for Faulty {
    fn columns(&self) -> &'static [&'static str] {
        &["key"]
    }

    fn check(&self, _has_sources: bool) -> Result<(), String> {
        assert!(self.fault != Fault::PanicsInCheck, "a fault in check");
        Ok(())
    }

    fn sweeps(&self, _sources: usize) -> f64 {
        assert!(self.fault != Fault::PanicsInSweeps, "a fault in sweeps");
        1.0
    }

    #[expect(clippy::while_immutable_condition, reason = "these faults are loops that never end")]
    async fn run(&self, graph: &mut Graph) -> engine::Result<Output> {
        let vertices = graph.vertices();
        let mailbox = graph.mailbox::<Min<i64>>();
        assert!(self.fault != Fault::PanicsInRun, "a fault in run");
        while self.fault == Fault::NeverReturns {
            std::thread::sleep(Duration::from_secs(60));
        }
        while self.fault == Fault::PanicsAfterUpgrade {
            assert!(!upgrade_marker(std::env::current_exe().unwrap()).exists(), "a fault after the upgrade");
            graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
        }
        graph.edge_map(Direction::Out, &mailbox, &vertices).await?;
        Ok(graph.output(&vertices, |v| Key(v.key())))
    }
}

/// The same algorithm, as one whose jobs may share a pass.
#[derive(Deserialize)]
#[serde(transparent)]
struct Together(Faulty);

impl SharedAlgorithm for Together {
    const LANES: usize = 2;

    fn columns(&self) -> &'static [&'static str] {
        self.0.columns()
    }

    fn sweeps(&self, sources: usize) -> f64 {
        self.0.sweeps(sources)
    }

    fn can_share(jobs: &[Planned<Self>]) -> bool {
        assert!(jobs.iter().all(|it| it.job.0.fault != Fault::PanicsInCanShare), "a fault in can_share");
        jobs.len() <= Self::LANES
    }

    fn needs(jobs: &[Planned<Self>], _width: usize) -> Needs {
        let first = &jobs[0].job.0;
        assert!(jobs.len() == 1 || first.fault != Fault::PanicsInSharedNeeds, "a fault in needs");
        engine::rehearse(async |graph| first.run(graph).await, false, false)
    }

    async fn run(jobs: &[Self], graph: &mut Graph) -> engine::Result<()> {
        for (position, job) in jobs.iter().enumerate() {
            graph.enter(position);
            let output = job.0.run(graph).await?;
            graph.answer(position, output).await;
        }
        Ok(())
    }
}

struct Fixture {
    // Declared first, so that it stops before its folder is removed.
    cluster: Cluster,
    folder: TempDir,
}

impl Fixture {
    fn start() -> Result<Self> {
        let folder = TempDir::new()?;
        let command = folder.path().join(COMMAND);
        std::fs::copy(std::env::current_exe()?, &command)?;
        let cluster = Cluster::start(command, folder.path().join("cluster"), "--nodes 2 --threads 1")?;
        cluster.command("load g --model rmat --edges 100").succeed()?;
        Ok(Self { cluster, folder })
    }

    /// Runs a command on a batch with one job for each fault and note.
    fn run_batch(&self, words: &str, jobs: &[(&str, &str)]) -> Result<String> {
        let line = |(name, (fault, note)): (usize, &(&str, &str))| {
            let algorithm = if fault.contains("share") { "together" } else { "faulty" };
            format!(
                "{}\n",
                json!({"name": name.to_string(), "algorithm": algorithm, "fault": fault, "note": note})
            )
        };
        let batch = self.folder.path().join("jobs.jsonl");
        std::fs::write(&batch, jobs.iter().enumerate().map(line).collect::<String>())?;
        Ok(self.cluster.command(words).arg(&batch).run()?.stderr)
    }

    /// Checks that each job's error, or else its state, contains the text that is expected of it.
    fn check_outcomes(&self, expected: &[&str]) -> Result<()> {
        let jobs = self.cluster.jobs()?;
        let outcomes: Vec<_> = jobs.iter().map(|job| job.error.as_ref().unwrap_or(&job.state)).collect();
        let is_expected = outcomes.iter().zip(expected).all(|(outcome, text)| outcome.contains(text));
        ensure!(is_expected && outcomes.len() == expected.len(), "{outcomes:#?}");
        Ok(())
    }

    fn check_no_node_has_failed(&self) -> Result<()> {
        let status: Value = self.cluster.command("status").json()?;
        ensure!(
            status["nodes"].as_array().into_iter().flatten().all(|node| node["failures"] == 0),
            "{status}"
        );
        Ok(())
    }
}

fn a_job_that_panics_when_it_is_planned_fails_alone() -> Result<()> {
    let fixture = Fixture::start()?;
    let jobs = [
        ("panics_in_check", ""),
        ("panics_in_sweeps", ""),
        ("panics_in_run", ""),
        ("panics_in_can_share", "a"),
        ("panics_in_can_share", "b"),
        ("panics_in_shared_needs", "a"),
        ("panics_in_shared_needs", "b"),
        ("none", ""),
    ];
    let outcomes =
        ["fault in check", "fault in sweeps", "fault in run", "done", "done", "done", "done", "done"];
    fixture.run_batch("submit g --wait", &jobs)?;
    fixture.check_outcomes(&outcomes)?;
    fixture.cluster.command("rerun --batch 1").fail(&["3 of 3 jobs were refused"])?;
    fixture.check_outcomes(&outcomes)?;
    let refusal = fixture.run_batch("estimate g --jobs", &[("panics_in_run", "")])?;
    ensure!(refusal.contains("fault in run"), "{refusal}");
    fixture.check_no_node_has_failed()
}

fn jobs_that_another_build_accepted_are_rehearsed_again_at_a_restart() -> Result<()> {
    let fixture = Fixture::start()?;
    let jobs = [("panics_after_upgrade", "in a stored pass"), ("panics_after_upgrade", "queued")];
    fixture.run_batch("submit g --no-sharing --checkpoint-every 1", &jobs)?;
    eventually(|| {
        ensure!(fixture.cluster.jobs()?[0].checkpointed_superstep.is_some());
        Ok(())
    })?;
    fixture.cluster.down()?;
    std::fs::write(upgrade_marker(fixture.folder.path().join(COMMAND)), "")?;
    fixture.cluster.up()?;
    fixture.run_batch("submit g --wait", &[("none", "")])?;
    fixture.check_outcomes(&["fault after the upgrade", "fault after the upgrade", "done"])
}

fn rehearsals_that_never_end_are_given_up_and_take_few_threads() -> Result<()> {
    let fixture = Fixture::start()?;
    let jobs = [("none", ""), ("never_returns", "a"), ("never_returns", "b"), ("never_returns", "c")];
    fixture.run_batch("submit g --wait", &jobs)?;
    fixture.check_outcomes(&["done", "did not end", "did not end", "earlier rehearsals"])
}

fn main() -> ExitCode {
    if std::env::current_exe().is_ok_and(|path| path.ends_with(COMMAND)) {
        return phantom::main(
            Registry::standard().with::<Faulty>("faulty").with_shared::<Together>("together"),
        );
    }
    macro_rules! trials {
        ($($test:ident),*) => { vec![$(Trial::test(stringify!($test), || Ok($test()?))),*] };
    }
    let tests = trials![
        a_job_that_panics_when_it_is_planned_fails_alone,
        jobs_that_another_build_accepted_are_rehearsed_again_at_a_restart,
        rehearsals_that_never_end_are_given_up_and_take_few_threads
    ];
    // A command cannot be started while another thread has its copy open for writing.
    let arguments = Arguments { test_threads: Some(1), ..Arguments::from_args() };
    libtest_mimic::run(&arguments, tests).exit_code()
}
