use phantom_algorithms::Registry;
use phantom_generate::{Model, Spec};
use serde_json::{Value, json};

use super::*;

const GIB: u64 = 1 << 30;
const MACHINE: Machine = Machine { cores: 8.0, memory: 25 * GIB, link: 300e6, disk_speed: 800e6, disk: None };
const QUESTION: Question =
    Question { machine: MACHINE, spare: Spare::Machines(0), fewest_for_memory: Some(8) };

fn usual_jobs() -> Vec<Value> {
    let jobs = Spec::new(Model::Rough, 100_000).night(phantom_generate::Night::Standard).unwrap();
    jobs.iter().map(|job| serde_json::to_value(job).unwrap()).collect()
}

fn night_of(edges: u64, vertex_bytes: u64, jobs: &[Value]) -> Night {
    let graph = graph_like(None, Some(edges / 19), Some(edges), Some(vertex_bytes));
    Night::new(graph, jobs, Registry::standard()).unwrap()
}

fn tenth() -> Night {
    night_of(5_650_000_000, 160, &usual_jobs())
}

fn on(machine: Machine) -> Question {
    Question { machine, ..QUESTION }
}

fn seconds(plan: &Plan) -> [f64; 2] {
    plan.time.as_ref().unwrap().seconds
}

/// The scheduler's rates may be changed for its own sake, and the model rests on them.
#[test]
fn the_range_holds_nights_that_it_was_fitted_on_and_is_under_threefold() {
    let runs = [
        (5_650_000_000, 160, 16, MACHINE, 352.0),
        (5_650_000_000, 160, 16, Machine { link: 130e6, ..MACHINE }, 514.0),
        (7_070_000_000, 32, 128, Machine { cores: 4.0, memory: 12 * GIB, link: 49e6, ..MACHINE }, 291.0),
        (56_500_000_000, 96, 128, Machine { memory: 24 * GIB, link: 65e6, ..MACHINE }, 2532.0),
    ];
    for (edges, vertex_bytes, machines, machine, measured) in runs {
        let [quiet, busy] =
            seconds(&night_of(edges, vertex_bytes, &usual_jobs()).on(machines, None, on(machine)));
        assert!((quiet..busy).contains(&measured) && busy < 3.0 * quiet, "{quiet} to {busy} for {measured}");
    }
}

#[test]
fn the_range_of_a_few_machines_allows_for_slow_cores() {
    let machine = Machine { cores: 2.0, memory: 6 * GIB, link: 100e6, ..MACHINE };
    let question = Question { fewest_for_memory: Some(1), ..on(machine) };
    let night = night_of(376_000_000, 160, &usual_jobs());
    for machines in [1, 2, 4] {
        let [quiet, busy] = night.on(machines, None, question).time.unwrap().batch_seconds;
        assert!(busy > 1.5 * quiet, "{quiet} to {busy} on {machines}");
    }
}

#[test]
fn the_machines_that_are_proposed_meet_the_deadline_and_one_fewer_would_not() {
    let night = tenth();
    for spare in [Spare::Machines(0), Spare::Machines(5), Spare::OneRackOf(2), Spare::OneRackOf(7)] {
        let question = Question { spare, ..QUESTION };
        for within in [150.0, 300.0, 600.0] {
            let plan = night.within(within, question);
            assert!(seconds(&plan)[1] <= within && plan.in_time == Some(Verdict::Yes), "{plan:?}");
            assert_eq!(spare.working(plan.machines), Some(plan.working_machines));
            let fewer = (1..plan.machines).rev().find(|&machines| spare.working(machines).is_some()).unwrap();
            assert_eq!(night.on(fewer, Some(within), question).in_time, Some(Verdict::Perhaps), "{plan:?}");
            let on_quiet_hosts = night.on(plan.fewest_on_quiet_hosts.unwrap(), Some(within), question);
            assert_eq!(on_quiet_hosts.in_time, Some(Verdict::Perhaps), "{on_quiet_hosts:?}");
        }
    }
}

#[test]
fn the_spare_rack_comes_on_top_and_is_at_most_half_of_the_cluster() {
    let night = tenth();
    let plan = |spare| night.within(1e6, Question { spare, ..QUESTION });
    let answer = |plan: Plan| (plan.machines, plan.working_machines, plan.limit);
    assert_eq!(answer(plan(Spare::Machines(0))), (8, 8, Limit::Memory));
    assert_eq!(answer(plan(Spare::Machines(3))), (11, 8, Limit::Memory));
    assert_eq!(answer(plan(Spare::Machines(20))), (40, 20, Limit::Redundancy));
    assert_eq!(answer(plan(Spare::OneRackOf(4))), (11, 8, Limit::Memory));
    assert_eq!(answer(plan(Spare::OneRackOf(2))), (16, 8, Limit::Memory));
    assert_eq!([5, 6].map(|machines| Spare::Machines(3).working(machines)), [None, Some(3)]);
}

#[test]
fn one_machine_is_never_proposed_and_can_be_asked_about() {
    let night = night_of(1_000_000, 32, &usual_jobs());
    let question = Question { fewest_for_memory: Some(1), ..QUESTION };
    let plan = night.within(1e6, question);
    assert_eq!((plan.machines, plan.limit), (2, Limit::Redundancy));
    let plan = night.on(1, None, question);
    assert!(seconds(&plan)[0] > 0.0);
    assert_eq!(plan.fewest_that_fit, Some(1));
}

#[test]
fn an_impossible_deadline_gets_the_shortest_night_and_a_doubtful_one_the_fewest_machines() {
    let night = tenth();
    let plan = night.within(1.0, QUESTION);
    assert_eq!((plan.in_time, plan.fewest_on_quiet_hosts), (Some(Verdict::No), None));
    let [shortest, _] = seconds(&plan);
    for machines in [8, 100, MOST_MACHINES] {
        assert!(seconds(&night.on(machines, None, QUESTION))[0] >= shortest, "on {machines}");
    }
    let plan = night.within(1.2 * shortest, QUESTION);
    assert_eq!((plan.in_time, plan.fewest_on_quiet_hosts), (Some(Verdict::Perhaps), Some(plan.machines)));
}

#[test]
fn a_night_that_does_not_fit_has_no_time_and_says_what_it_lacks() {
    let night = tenth();
    let lack = |plan: Plan| (plan.time.is_none(), plan.in_time, plan.limit, plan.fewest_that_fit);
    let no = Some(Verdict::No);
    assert_eq!(lack(night.on(7, Some(1e6), QUESTION)), (true, no, Limit::Memory, Some(8)));
    let too_large = Question { fewest_for_memory: None, ..QUESTION };
    assert_eq!(lack(night.within(1e6, too_large)), (true, no, Limit::Memory, None));

    let disks = |bytes| on(Machine { disk: Some(bytes), ..MACHINE });
    let for_twenty = disks(night.on(20, None, QUESTION).disk_bytes);
    assert_eq!(lack(night.on(19, Some(1e6), for_twenty)), (true, no, Limit::DiskSpace, Some(20)));
    assert_eq!(lack(night.within(1e6, for_twenty)), (false, Some(Verdict::Yes), Limit::DiskSpace, Some(20)));
    assert_eq!(lack(night.within(1e6, disks(1 << 20))), (true, no, Limit::DiskSpace, None));
}

#[test]
fn the_limit_is_whichever_part_of_the_machine_is_weak() {
    let night = tenth();
    let strong = Machine { cores: 32.0, memory: 200 * GIB, link: 3e9, disk_speed: 3e9, disk: None };
    for (machine, limit) in [
        (Machine { cores: 4.0, ..strong }, Limit::Processors),
        (Machine { link: 50e6, ..strong }, Limit::Links),
        (Machine { disk_speed: 50e6, ..strong }, Limit::DiskSpeed),
    ] {
        assert_eq!(night.on(16, None, on(machine)).limit, limit);
    }
    let with_memory = |memory| seconds(&night.on(16, None, on(Machine { memory, ..MACHINE })));
    assert!(with_memory(8 * GIB)[0] > 1.2 * with_memory(200 * GIB)[0], "narrow passes take longer");
}

#[test]
fn the_batch_follows_its_jobs_and_a_repeated_job_runs_once() {
    let job = |name: u32, iterations: u32| json!({"name": name.to_string(), "algorithm": "pagerank", "iterations": iterations});
    let batch = |jobs: &[Value]| {
        night_of(1_000_000_000, 32, jobs).on(8, None, QUESTION).time.unwrap().batch_seconds[0]
    };
    assert!(batch(&[job(0, 100)]) > 3.0 * batch(&[job(0, 10)]));
    assert_eq!(batch(&[job(0, 100), job(1, 100)]), batch(&[job(0, 100)]));
}

#[test]
fn a_batch_of_too_many_passes_to_weigh_takes_time_in_proportion_to_them() {
    let job = |it: usize| {
        let algorithm = ["degree", "triangles"][it % 2];
        json!({"name": it.to_string(), "algorithm": algorithm, "where": format!("age > {it}")})
    };
    let batch = |jobs: usize| {
        let night = night_of(5_650_000_000, 32, &Vec::from_iter((0..jobs).map(job)));
        night.times(4, MACHINE, Hosts::Quiet).batch
    };
    let ratio = batch(1000) / batch(100);
    assert!((9.0..10.5).contains(&ratio), "{ratio}");
}

#[test]
fn a_snapshot_that_has_grown_keeps_its_bytes_for_each_vertex_and_row() {
    let snapshot = phantom_api::Graph {
        vertices: 10,
        edges: 100,
        rows: 300,
        repeated_edges: 200,
        bytes: 500 + 10_000 + 3000,
        edge_column_bytes: 3000,
        ..Default::default()
    };
    let like = |vertices, edges| {
        let graph = graph_like(Some(snapshot.clone()), vertices, edges, None);
        (graph.rows, graph.repeated_edges, graph.bytes)
    };
    assert_eq!(like(None, None), (300, 200, 13_500));
    assert_eq!(like(Some(20), None), (300, 200, 23_500));
    assert_eq!(like(None, Some(200)), (600, 400, 17_000));
}
