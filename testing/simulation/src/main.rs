//! Runs many seeds, or replays one with the cluster's log.

use std::process::ExitCode;

use clap::Parser;
use phantom_simulation::{
    Tally, account_storm, analysis_storm, away_storm, community_storm, cramped_storm, crash_during_load,
    dependent_storm, faltering_rack, grouped_storm, isolation_storm, money_storm, night_storm,
    operator_storm, question_storm, rack_lost_for_good, rack_storm, restart_storm, restless_storm, row_storm,
    segment_storm, sick_storm, spare_storm, sparse_storm, storm, structure_storm, window_storm,
};
use rayon::prelude::*;

/// Simulates clusters under random faults, and checks every promise.
#[derive(Parser)]
struct Args {
    /// How many seeds to run.
    #[arg(default_value_t = 100)]
    seeds: u64,
    /// The first of them. From 1000000 on, a cluster has run for between five minutes and a year before its faults begin.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Runs only this seed, and prints what every process logs.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from"])]
    replay: Option<u64>,
    /// Uses sparse graphs, whose loads place vertices by community.
    #[arg(long)]
    sparse: bool,
    /// Runs each batch in another number of groups.
    #[arg(long, conflicts_with = "sparse")]
    groups: bool,
    /// As --groups, with scc, triangles, cycles and the other jobs that the standard night does not have.
    #[arg(long)]
    structure: bool,
    /// As --groups, with jobs that use each other's results.
    #[arg(long)]
    uses: bool,
    /// As --groups, with aggregates and the other questions of an investigation.
    #[arg(long)]
    analysis: bool,
    /// Runs jobs that read weights and times.
    #[arg(long)]
    money: bool,
    /// Run `leiden` on a graph that is too large to copy to every node
    #[arg(long)]
    communities: bool,
    /// Gives the graph edge columns, and the jobs filters on those.
    #[arg(long)]
    windows: bool,
    /// Runs jobs of `rows`, whose results are not keyed by vertex.
    #[arg(long)]
    rows: bool,
    /// Asks about a few accounts of a graph with edge columns.
    #[arg(long)]
    accounts: bool,
    /// Asks for single vertices, their latest rows and results' leading rows, with integer or string ids.
    #[arg(long)]
    questions: bool,
    /// As --windows and --accounts, with jobs that drop their isolated vertices.
    #[arg(long)]
    isolated: bool,
    /// As --groups, under leaders that split jobs and move passes at random.
    #[arg(long)]
    restless: bool,
    /// Gives the nodes little memory, and unequal amounts, so that passes run at different widths.
    #[arg(long)]
    cramped: bool,
    /// As --groups, while one machine's disks also hang, go read-only or cannot be read.
    #[arg(long)]
    sick: bool,
    /// Submits a batch while its snapshot loads, and cuts the power of one host before the load has ended.
    #[arg(long)]
    loading: bool,
    /// Submits a batch late in a long load, while that waits for nodes that are paused or cut off.
    #[arg(long)]
    silences: bool,
    /// Runs on about 30 machines, of which one is a spare.
    #[arg(long)]
    spares: bool,
    /// Loads night after night of a sliding window, each like the last, and removes the last.
    #[arg(long)]
    nights: bool,
    /// Loads a month of nights whose files come, change and go, and removes their snapshots in any order.
    #[arg(long)]
    segments: bool,
    /// Gives the machines racks, some of which are away at a time, and adds spot machines.
    #[arg(long)]
    racks: bool,
    /// Loses one rack for good.
    #[arg(long)]
    rack_lost: bool,
    /// Has one of two racks keep failing through one batch, and be sound for the next.
    #[arg(long)]
    faltering: bool,
    /// Restarts something every few seconds until a long batch has ended.
    #[arg(long)]
    restarts: bool,
    /// Has machines boot late, lose power and fill up, and has an operator drain them and give them up.
    #[arg(long)]
    operator: bool,
    /// Takes both holders of something away, while an operator reloads, reruns and exports.
    #[arg(long)]
    away: bool,
}

fn main() -> ExitCode {
    let Args {
        seeds,
        from,
        replay,
        sparse,
        groups,
        structure,
        uses,
        analysis,
        money,
        communities,
        windows,
        rows,
        accounts,
        questions,
        isolated,
        restless,
        sick,
        cramped,
        loading,
        silences,
        spares,
        nights,
        segments,
        racks,
        rack_lost,
        faltering,
        restarts,
        operator,
        away,
    } = Args::parse();
    let storm = match (sparse, groups) {
        _ if structure => structure_storm,
        _ if uses => dependent_storm,
        _ if analysis => analysis_storm,
        _ if windows => window_storm,
        _ if rows => row_storm,
        _ if accounts => account_storm,
        _ if questions => question_storm,
        _ if isolated => isolation_storm,
        _ if money => money_storm,
        _ if communities => community_storm,
        _ if restless => restless_storm,
        _ if cramped => cramped_storm,
        _ if sick => sick_storm,
        _ if racks => |seed| rack_storm(seed, true),
        _ if rack_lost => |seed| rack_lost_for_good(seed, true),
        _ if faltering => faltering_rack,
        _ if restarts => restart_storm,
        _ if operator => operator_storm,
        _ if away => away_storm,
        _ if nights => night_storm,
        _ if spares => spare_storm,
        _ if segments => segment_storm,
        _ if loading => crash_during_load,
        _ if silences => phantom_simulation::silence_beside_early_jobs,
        (true, _) => sparse_storm,
        (_, true) => grouped_storm,
        _ => storm,
    };
    if replay.is_some() {
        tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false).init();
    }
    let seeds = replay.map_or(from..from + seeds, |seed| seed..seed + 1);
    let run = |seed| storm(seed).inspect_err(|error| println!("seed {seed}: {error:#}")).ok();
    let outcomes: Vec<_> = seeds.into_par_iter().map(run).collect();
    let failures = outcomes.iter().filter(|outcome| outcome.is_none()).count();
    println!(
        "{}{failures:>12}  failures",
        outcomes.into_iter().flatten().fold(Tally::default(), Tally::merge)
    );
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
