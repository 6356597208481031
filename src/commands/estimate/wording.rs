//! The plan of a night in words.

use phantom_api::Graph;
use phantom_coordinator::capacity::{Gain, Limit, MOST_MACHINES, Machine, Plan, Spare, Time, Verdict};

use super::night::{Answer, Planned};
use crate::units::{count, size};

/// A smaller share of the time is within the model's error.
const LEAST_GAIN: f64 = 0.03;

pub fn assumptions(graph: &Graph, machine: Machine, spare: Spare, has_own_jobs: bool) -> Vec<String> {
    let hardware = format!(
        "each machine runs one node with --memory {}, sends {:.0} MB/s while all the others send too, and writes {:.0} MB/s",
        size(machine.memory),
        machine.link / 1e6,
        machine.disk_speed / 1e6
    );
    let hosts = "the low figures are for machines that have fast cores to themselves, and the high ones for busy shared hosts";
    let communities = if graph.by_community { "with" } else { "not placed by" };
    let edge_columns = if graph.edge_columns.is_empty() { " and no edge columns" } else { "" };
    let shape = format!(
        "the graph is a power law {communities} communities, with {} a copy{edge_columns}",
        size(graph.bytes)
    );
    let jobs = match has_own_jobs {
        true => {
            "a filter keeps half of the graph, and only bfs, cc, kcore, pagerank and betweenness have been fitted"
        }
        false => {
            "the jobs are a generated night of bfs, cc, kcore, pagerank and betweenness; give your own with --jobs"
        }
    };
    let load = "all input is loaded anew, from a store that keeps up; nothing is exported, and no earlier night is on the disks";
    let faults = match spare {
        Spare::Machines(0) => "no machine fails; --racks or --rack-size keeps a rack to spare",
        _ => {
            "the spare rack is down from the start; one that fails midway also costs the work since the last checkpoint"
        }
    };
    vec![hardware, hosts.into(), shape, jobs.into(), load.into(), faults.into()]
}

pub fn describe(answer: &Answer) -> String {
    let Planned { plan, machine, assumptions, .. } = &answer.night;
    let mut lines = vec![headline(&answer.night)];
    if let Some(Time { seconds, load_seconds, batch_seconds, gains, .. }) = &plan.time {
        let [night, load, batch] = [seconds, load_seconds, batch_seconds].map(|&ends| span(ends));
        lines.push(format!(
            "  time    {night}: {load} for the load, and {batch} for {}",
            counted(plan.jobs, "job")
        ));
        lines.push(format!("  limit   {}", limit(plan)));
        lines.push(format!("  gains   {}", doubling(gains)));
    }
    let needed = size(answer.night.memory_bytes);
    lines.push(format!("  memory  about {needed} a node for one job at a time, of {}", size(machine.memory)));
    let free = machine.disk.map_or_else(String::new, |disk| format!(", of {}", size(disk)));
    lines.push(format!("  disk    about {} on the fullest machine{free}", size(plan.disk_bytes)));
    lines.push("This is a model, fitted on up to 128 machines of up to 8 cores, so time a night before you rely on it. It assumes that".into());
    lines.extend(assumptions.iter().map(|assumption| format!("  - {assumption}")));
    lines.join("\n")
}

fn headline(night: &Planned) -> String {
    let Planned { plan, within, was_sought, .. } = night;
    let spare = plan.machines - plan.working_machines;
    let machines = match spare {
        0 => counted(plan.machines, "machine"),
        _ => format!("{} ({} of them to spare)", counted(plan.machines, "machine"), count(spare as u64)),
    };
    let Some(time) = &plan.time else {
        let remedy = match plan.fewest_that_fit {
            Some(fewest) => format!("It needs {} or more", count(fewest as u64)),
            None => "Use larger machines".into(),
        };
        return format!(
            "No: the night does not fit on {machines}, for lack of {}. {remedy}",
            name(plan.limit)
        );
    };
    let Some((within, verdict)) = within.map(humantime::format_duration).zip(plan.in_time) else {
        return format!("On {machines}, the night takes {}", span(time.seconds));
    };
    let most = count(MOST_MACHINES as u64);
    match (verdict, was_sought) {
        (Verdict::Yes, true) => {
            let fewer = plan.fewest_on_quiet_hosts.filter(|&fewer| fewer < plan.machines);
            let fewer = fewer.map_or_else(String::new, |fewer| format!(". On quiet hosts {fewer} may do"));
            format!("Take {machines} to end the night within {within}{fewer}")
        }
        (Verdict::Yes, false) => format!("Yes: on {machines}, the night ends within {within}"),
        (Verdict::Perhaps, true) => format!(
            "Perhaps: {machines} may end the night within {within} on quiet hosts, but on busy ones no number does, with up to {most} at work"
        ),
        (Verdict::Perhaps, false) => {
            format!("Perhaps: on {machines}, the night ends within {within} only if the hosts are quiet")
        }
        (Verdict::No, true) => format!(
            "No: no number of these machines ends the night within {within}, with up to {most} at work. It is shortest on about {machines}"
        ),
        (Verdict::No, false) => format!("No: on {machines}, the night does not end within {within}"),
    }
}

fn limit(plan: &Plan) -> String {
    match plan.limit {
        Limit::Redundancy => "a smaller cluster could not keep two copies, or go on without a rack".into(),
        limit if plan.is_smallest_possible => {
            format!("{}: fewer machines could not hold the night", name(limit))
        }
        limit => name(limit).into(),
    }
}

fn doubling(gains: &[Gain]) -> String {
    let notable = gains.iter().filter(|gain| gain.saves >= LEAST_GAIN);
    let notable = Vec::from_iter(notable.map(|it| format!("{} {:.0}%", name(it.doubled), 100.0 * it.saves)));
    match notable.is_empty() {
        true => "doubling any part of the machine would save hardly any time".into(),
        false => format!("the time that doubling would save: {}", notable.join(", ")),
    }
}

fn name(limit: Limit) -> &'static str {
    match limit {
        Limit::Processors => "processors",
        Limit::Links => "links",
        Limit::Memory => "memory",
        Limit::DiskSpeed => "disk speed",
        Limit::DiskSpace => "disk space",
        Limit::Redundancy => "redundancy",
    }
}

fn counted(number: usize, thing: &str) -> String {
    format!("{} {thing}{}", count(number as u64), if number == 1 { "" } else { "s" })
}

/// Writes a range of seconds in one unit, rounded outwards to about two digits.
fn span([low, high]: [f64; 2]) -> String {
    let (unit, name) = match high {
        ..180.0 => (1.0, "s"),
        ..7200.0 => (60.0, "min"),
        _ => (3600.0, "h"),
    };
    let steps = if name != "s" && low < 10.0 * unit { 10.0 } else { 1.0 };
    format!("{} to {} {name}", (low / unit * steps).floor() / steps, (high / unit * steps).ceil() / steps)
}
