//! The promises, in simulation. A seed that fails here replays with `--replay`.

use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use phantom_simulation::{
    Ailment, Crash, Tally, accepts_a_batch_that_no_node_has, bases_are_cut_short,
    cluster_goes_on_without_a_restore, cramped_storm, crash_during_commits, crash_during_dependent_search,
    crash_during_load, crash_during_split_jobs, dependent_storm, every_keeper_hangs,
    failover_beside_a_hung_keeper, grouped_storm, half_is_lost, keeper_names_a_write_that_it_cannot_give,
    keepers_boot_last, keepers_have_other_tails, keepers_lack_the_stamp, keepers_on_bad_disks,
    leader_changes_while_a_write_waits, loss_when_cramped, minority_boots_first,
    most_are_lost_during_a_write, night_storm, node_that_missed_a_batch_boots_first, nodes_boot_late,
    only_witness_is_away, only_witness_of_an_unanswered_batch_is_away, restless_storm, segment_storm,
    setbacks_when_starved, slow_nodes_during, sparse_storm, standby_sees_the_store_go_back,
    store_and_a_node_forget_many_leaders, store_forgets_a_batch, store_forgets_a_restore,
    store_forgets_large_batches, store_forgets_what_came_before_its_keepers,
    store_forgets_while_keepers_are_slow, store_goes_back_and_returns, store_keeps_forgetting, store_wanders,
    storm, structure_storm, tails_are_slow_to_fetch, two_of_four_are_lost,
    witness_returns_while_most_are_away, wrong_clocks,
};
use rayon::prelude::*;

/// Runs a scenario with each of some seeds. `flag` is what a replay needs beside the seed.
fn outcomes<T: Send>(seeds: Range<u64>, flag: &str, scenario: fn(u64) -> anyhow::Result<T>) -> Vec<T> {
    let run = |seed| scenario(seed).unwrap_or_else(|error| panic!("seed {seed} {flag}: {error:#}"));
    seeds.into_par_iter().map(run).collect()
}

fn tally_of(seeds: Range<u64>, flag: &str, scenario: fn(u64) -> anyhow::Result<Tally>) -> Tally {
    outcomes(seeds, flag, scenario).into_iter().fold(Tally::default(), Tally::merge)
}

fn assert_resumed(tally: &Tally, algorithms: &[&str]) {
    for algorithm in algorithms {
        assert!(tally.get(&format!("resumed from a checkpoint: {algorithm}")) > 0, "{algorithm}: {tally}");
    }
}

#[test]
fn every_promise_holds_through_storms_of_faults() {
    let tally = tally_of(0..300, "", storm);
    assert_resumed(&tally, &["bfs", "cc", "kcore", "pagerank", "betweenness", "communities"]);
    assert!(tally.get("frames of work replayed") > 0, "{tally}");
    assert!(tally.get("nodes drained") > 0, "{tally}");
}

#[test]
fn a_pack_with_a_flipped_bit_in_its_version_is_not_left_behind() {
    storm(8399).unwrap();
}

#[test]
fn a_dead_copy_that_has_rotted_does_not_hide_the_live_one_after_a_restart() {
    restless_storm(30064).unwrap();
}

#[test]
fn no_wrong_clock_shortens_the_life_of_a_result() {
    outcomes(0..8, "", wrong_clocks);
}

#[test]
fn a_last_write_that_the_store_forgets_is_written_back_or_else_noticed() {
    (0..8).into_par_iter().for_each(|seed| {
        assert_eq!(store_forgets_a_batch(seed, false, true).unwrap(), 2, "seed {seed}");
        let refusal = store_forgets_a_batch(seed, true, true).expect_err("the batch was lost unnoticed");
        assert!(format!("{refusal:#}").contains("the catalogue has gone back"), "seed {seed}: {refusal:#}");
    });
}

#[test]
fn a_write_survives_when_the_store_forgets_it_and_the_leader_is_lost_too() {
    (0..8).into_par_iter().for_each(|seed| assert_eq!(store_forgets_a_batch(seed, true, false).unwrap(), 2));
}

#[test]
fn every_batch_survives_a_store_that_keeps_going_back_as_its_leaders_and_a_disk_are_lost() {
    outcomes(0..60, "", store_keeps_forgetting);
}

#[test]
fn a_cluster_that_has_recovered_from_an_old_store_recovers_again_when_the_newer_one_returns() {
    outcomes(0..24, "", store_goes_back_and_returns);
}

#[test]
fn keepers_that_were_let_in_before_the_loss_was_noticed_still_give_the_write_back() {
    (0..8)
        .into_par_iter()
        .for_each(|seed| assert_eq!(keepers_lack_the_stamp(seed).unwrap(), ["job", "last"]));
}

#[test]
fn every_batch_survives_a_store_that_returns_to_any_state_that_it_has_had() {
    outcomes(0..300, "", store_wanders);
}

#[test]
fn many_megabytes_of_batches_survive_a_store_that_forgets_them_as_its_leader_is_lost() {
    assert_eq!(store_forgets_large_batches(0, 10).unwrap(), 11);
}

#[test]
fn no_write_is_acknowledged_before_a_slow_keeper_has_it() {
    assert_eq!(store_forgets_while_keepers_are_slow(0, &[1]).unwrap(), 11);
}

#[test]
fn keepers_that_are_slow_to_take_the_largest_batch_are_left_with_no_gap() {
    assert_eq!(store_forgets_while_keepers_are_slow(0, &[15, 15, 1]).unwrap(), 41);
}

#[test]
fn keepers_give_back_what_was_written_before_they_were_appointed() {
    assert_eq!(store_forgets_what_came_before_its_keepers(0).unwrap(), 11);
}

#[test]
fn no_tail_from_before_a_restore_or_of_another_cluster_is_followed() {
    let run = |seed| assert_eq!(keepers_have_other_tails(seed).unwrap(), ["job", "last"], "seed {seed}");
    (0..24).into_par_iter().for_each(run);
}

#[test]
fn a_tail_that_takes_longer_to_fetch_than_any_timeout_is_given_back() {
    assert_eq!(tails_are_slow_to_fetch(0).unwrap(), 16);
}

#[test]
fn a_base_outlasts_leaders_that_are_lost_midway_and_a_store_that_is_emptied() {
    (0..3).into_par_iter().for_each(|seed| assert_eq!(bases_are_cut_short(seed).unwrap(), 11));
}

#[test]
fn a_restore_survives_a_store_that_forgets_it() {
    for old_disk_after in [None, Some(Duration::from_secs(60))] {
        assert_eq!(store_forgets_a_restore(0, old_disk_after).unwrap(), ["job", "last"]);
    }
}

#[test]
fn a_restore_survives_a_store_and_a_node_that_forget_it() {
    assert_eq!(store_forgets_a_restore(0, Some(Duration::ZERO)).unwrap(), ["job", "last"]);
}

#[test]
fn every_batch_survives_a_store_and_a_node_that_go_back_by_more_leaders_than_the_root_names() {
    assert_eq!(store_and_a_node_forget_many_leaders(0).unwrap(), 41);
}

#[test]
fn a_forgotten_restore_is_not_written_over_what_was_acknowledged_without_it() {
    (0..8).into_par_iter().for_each(|seed| {
        let refusal = cluster_goes_on_without_a_restore(seed).expect_err("a batch was lost unnoticed");
        assert!(format!("{refusal:#}").contains("the catalogue has gone back"), "seed {seed}: {refusal:#}");
    });
}

#[test]
fn requests_are_answered_whatever_ails_the_keepers_and_none_is_undone_if_one_node_was_well() {
    (0..200).into_par_iter().for_each(|seed| {
        keepers_on_bad_disks(seed, seed < 3).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
    });
}

#[test]
fn a_batch_that_no_disk_can_note_waits_and_says_so() {
    (0..6).into_par_iter().for_each(|seed| assert_eq!(every_keeper_hangs(seed).unwrap(), ["job", "later"]));
}

#[test]
fn a_keeper_that_hangs_midway_through_its_base_holds_up_no_answer_for_long() {
    let wait = failover_beside_a_hung_keeper(0).unwrap();
    assert!(wait < Duration::from_secs(16), "{wait:?}");
}

#[test]
fn more_batches_than_a_tail_holds_survive_a_store_that_forgets_them_as_its_leader_is_lost() {
    assert_eq!(store_forgets_large_batches(0, 72).unwrap(), 73);
}

#[test]
fn a_write_that_a_keeper_names_is_taken_back_while_its_only_witness_is_away() {
    let run = |seed| {
        only_witness_of_an_unanswered_batch_is_away(seed)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
    };
    let outcomes: Vec<_> = (0..30).into_par_iter().filter_map(run).collect();
    assert!(
        outcomes.len() >= 10 && outcomes.iter().all(|names| *names == ["job", "unanswered", "later"]),
        "{outcomes:?}"
    );
}

#[test]
fn a_write_that_a_keeper_names_and_no_tail_has_stops_nobody() {
    let run = |seed| assert_eq!(keeper_names_a_write_that_it_cannot_give(seed).unwrap(), ["job", "later"]);
    (0..8).into_par_iter().for_each(run);
}

#[test]
fn no_coordinator_exits_over_a_forgotten_write_until_it_has_asked_every_voter() {
    let run = |seed| assert_eq!(witness_returns_while_most_are_away(seed).unwrap(), ["job", "later"]);
    (0..4).into_par_iter().for_each(run);
}

#[test]
fn a_forgotten_batch_survives_though_the_only_machine_that_has_it_is_away() {
    assert_eq!(only_witness_is_away(0).unwrap(), ["job", "forgotten", "later"]);
}

#[test]
fn a_forgotten_batch_survives_though_the_machines_that_missed_it_boot_long_before_the_rest() {
    (0..56).into_par_iter().for_each(|seed| {
        let names = minority_boots_first(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert_eq!(names, ["job", "forgotten", "later"], "seed {seed}");
    });
}

#[test]
fn no_coordinator_gives_up_on_a_forgotten_batch_while_its_keepers_have_yet_to_boot() {
    (0..12).into_par_iter().for_each(|seed| {
        let names = keepers_boot_last(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert_eq!(names, ["job", "forgotten", "later"], "seed {seed}");
    });
}

#[test]
fn a_write_that_waits_hides_nothing_else_under_the_next_leader() {
    (0..6).into_par_iter().for_each(|seed| {
        assert_eq!(leader_changes_while_a_write_waits(seed, false).unwrap(), [true, true, false, false]);
        assert_eq!(leader_changes_while_a_write_waits(seed, true).unwrap(), [true, false, false, false]);
    });
}

#[test]
fn a_write_that_waits_for_lost_machines_is_not_shown_and_hides_nothing_else() {
    (0..4).into_par_iter().for_each(|seed| {
        assert_eq!(most_are_lost_during_a_write(seed, false).unwrap(), [true, true, false, false]);
        assert_eq!(most_are_lost_during_a_write(seed, true).unwrap(), [true, false, false, false]);
    });
}

#[test]
fn the_loss_of_half_of_the_machines_stops_no_leader_and_delays_only_the_reads_of_a_new_one() {
    (0..24).into_par_iter().for_each(|seed| {
        let with_leader = seed % 2 == 1;
        let times = half_is_lost(seed, with_leader).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        let limits = if with_leader { [40, 40] } else { [1, 25] }.map(Duration::from_secs);
        assert!(times[0] < limits[0] && times[1] < limits[1], "seed {seed}: {times:?}");
    });
}

#[test]
fn two_machines_of_four_that_are_no_rack_take_no_batch_until_a_third_is_back() {
    (0..24).into_par_iter().for_each(|seed| {
        let names = two_of_four_are_lost(seed, seed % 2 == 1)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert_eq!(names, ["job", "later"], "seed {seed}");
    });
}

#[test]
fn a_forgotten_batch_survives_clients_that_come_before_the_nodes() {
    let run = |seed: u64| {
        assert_eq!(
            nodes_boot_late(seed, seed % 2 == 1).unwrap(),
            ["job", "forgotten", "later"],
            "seed {seed}"
        );
    };
    (0..8).into_par_iter().for_each(run);
}

#[test]
fn a_forgotten_batch_survives_a_late_boot_that_begins_with_the_node_which_missed_it() {
    let run =
        |seed| assert_eq!(node_that_missed_a_batch_boots_first(seed).unwrap(), ["job", "forgotten", "later"]);
    (0..6).into_par_iter().for_each(run);
}

#[test]
fn no_batch_is_acknowledged_that_only_the_store_has() {
    for delay in [Duration::ZERO, Duration::from_secs(60)] {
        assert!(!accepts_a_batch_that_no_node_has(0, delay).unwrap(), "after {delay:?}");
    }
}

#[test]
fn a_standby_that_saw_the_store_go_back_takes_over_and_recovers_the_write() {
    (0..8).into_par_iter().for_each(|seed| assert_eq!(standby_sees_the_store_go_back(seed).unwrap(), 2));
}

#[test]
fn a_starved_host_evicts_nobody_and_interrupts_no_job() {
    let setbacks: Vec<_> = (0..20).into_par_iter().map(|seed| setbacks_when_starved(seed).unwrap()).collect();
    assert_eq!(setbacks, [0; 20]);
}

#[test]
fn a_slow_machine_is_named_once_and_taken_back_once() {
    for (ailment, seeds) in [(Ailment::Stopped, 8), (Ailment::Link, 2)] {
        (0..seeds).into_par_iter().for_each(|seed| {
            let changes = slow_nodes_during(ailment, 1..2, seed).unwrap();
            assert_eq!(changes, [vec!["1"], vec![]], "{ailment:?}, seed {seed}");
        });
    }
}

#[test]
fn when_every_machine_is_slow_none_is_named() {
    [Ailment::Stopped, Ailment::Link].into_par_iter().for_each(|ailment| {
        let changes = slow_nodes_during(ailment, 0..5, 0).unwrap();
        assert!(changes.is_empty(), "{ailment:?}: {changes:?}");
    });
}

#[test]
fn every_promise_holds_when_vertices_are_placed_by_community() {
    let tally = tally_of(0..40, "--sparse", sparse_storm);
    assert!(tally.get("graphs placed by community") >= 10, "{tally}");
}

#[test]
fn every_promise_holds_while_groups_are_formed_lost_and_dissolved() {
    let tally = tally_of(0..150, "--groups", grouped_storm);
    assert!(tally.get("batches that ran in several groups") > 150, "{tally}");
    assert!(tally.get("resumed from a checkpoint: pagerank") > 0, "{tally}");
}

#[test]
fn every_promise_holds_for_the_jobs_that_the_standard_night_does_not_have() {
    let tally = tally_of(0..300, "--structure", structure_storm);
    assert_resumed(&tally, &["scc", "triangles", "cycles", "pagerank", "bfs"]);
}

#[test]
fn every_promise_holds_in_groups_of_unequal_room_and_no_checkpoint_is_refused() {
    // Only a batch or two of some algorithms resume in a hundred seeds, so more are run until every algorithm has.
    let mut tally = Tally::default();
    for first in (0..600).step_by(100) {
        tally = tally.merge(tally_of(first..first + 100, "--cramped", cramped_storm));
        let has_resumed = |algorithm| tally.get(&format!("resumed from a checkpoint: {algorithm}")) > 0;
        if ["bfs", "cc", "kcore", "pagerank", "betweenness"].into_iter().all(has_resumed) {
            return;
        }
    }
    panic!("some algorithm never resumed: {tally}");
}

#[test]
fn betweenness_runs_where_every_node_has_little_memory() {
    for seed in [3_100_190, 3_200_030, 3_200_055, 3_200_063] {
        tally_of(seed..seed + 1, "--cramped", cramped_storm);
    }
}

#[test]
fn no_job_loses_its_checkpoint_with_a_machine_although_its_pass_had_filled_the_memory() {
    let tally = tally_of(0..40, "", loss_when_cramped);
    assert_resumed(&tally, &["bfs", "cc", "kcore", "pagerank", "betweenness"]);
}

#[test]
fn a_seed_replays_exactly() {
    (1024..1028)
        .into_par_iter()
        .for_each(|seed| assert_eq!(grouped_storm(seed).unwrap(), grouped_storm(seed).unwrap()));
    (1000..1020).into_par_iter().for_each(|seed| assert_eq!(storm(seed).unwrap(), storm(seed).unwrap()));
    (1020..1024)
        .into_par_iter()
        .for_each(|seed| assert_eq!(sparse_storm(seed).unwrap(), sparse_storm(seed).unwrap()));
}

#[test]
fn the_power_may_fail_at_every_step_of_committing_checkpoints_and_outputs() {
    let resumed = crash_at_every_step(None);
    assert!(resumed.iter().all(|&count| count > 0), "{resumed:?}");
}

#[test]
fn the_power_may_fail_at_every_step_of_a_groups_commits_on_other_nodes() {
    let resumed = crash_at_every_step(NonZeroU32::new(2));
    // The job runs on the first two nodes, and only stores on the third.
    assert!(matches!(resumed[..], [(1..), (1..), 0, (1..)]), "{resumed:?}");
}

/// Crashes a node, or else the leader, at every step until a run ends before its step. A few runs go side by side.
fn at_every_step(node: Option<usize>, run: impl Fn(Crash) -> anyhow::Result<Option<Tally>> + Sync) -> Tally {
    const TOGETHER: u64 = 8;
    let run = |step| {
        let crash = node.map_or(Crash::Leader(step), |node| Crash::Node(node, step));
        run(crash).unwrap_or_else(|error| panic!("{crash:?}: {error:#}"))
    };
    let run_some = |first: u64| (first..first + TOGETHER).into_par_iter().map(run).collect::<Vec<_>>();
    let tallies = (0..).step_by(TOGETHER as usize).flat_map(run_some);
    tallies.map_while(|tally| tally).fold(Tally::default(), Tally::merge)
}

/// Crashes each node in turn, and then the leader. Returns for each how often the job resumed from a checkpoint.
fn crash_at_every_step(groups: Option<NonZeroU32>) -> Vec<u64> {
    let resumptions = [Some(0), Some(1), Some(2), None].into_par_iter().map(|node| {
        let tally = at_every_step(node, |crash| crash_during_commits(crash, groups));
        println!("{node:?}:\n{tally}");
        tally.get("resumed from a checkpoint: pagerank")
    });
    resumptions.collect()
}

#[test]
fn every_promise_holds_for_jobs_that_use_each_others_results() {
    let tally = tally_of(0..100, "--uses", dependent_storm);
    assert_resumed(&tally, &["pagerank", "betweenness"]);
}

#[test]
fn every_promise_holds_for_aggregates_and_the_other_questions_of_an_investigation() {
    let tally = tally_of(0..100, "--analysis", phantom_simulation::analysis_storm);
    assert_resumed(&tally, &["summary", "pagerank", "cycles"]);
}

#[test]
fn every_promise_holds_for_jobs_that_read_weights_and_times() {
    let tally = tally_of(0..60, "--money", phantom_simulation::money_storm);
    assert_resumed(&tally, &["sssp", "leiden", "temporal_reach", "cycles"]);
}

#[test]
fn every_promise_holds_for_jobs_that_filter_the_edges_by_their_columns() {
    let tally = tally_of(0..90, "--windows", phantom_simulation::window_storm);
    assert_resumed(&tally, &["pagerank", "kcore", "bfs", "betweenness"]);
}

#[test]
fn every_promise_holds_for_results_with_a_row_for_each_payment() {
    let tally = tally_of(0..45, "--rows", phantom_simulation::row_storm);
    assert!(tally.get("answers checked: rows") > 200, "{tally}");
}

#[test]
fn a_result_with_a_row_for_each_payment_survives_a_crash_at_any_step() {
    let tally = at_every_step(Some(0), phantom_simulation::crash_during_rows);
    assert!(tally.get("answers checked: rows") > 5, "{tally}");
}

#[test]
fn every_promise_holds_for_jobs_that_drop_isolated_vertices() {
    let tally = tally_of(0..45, "--isolated", phantom_simulation::isolation_storm);
    assert_resumed(&tally, &["pagerank", "kcore", "bfs"]);
}

#[test]
fn every_promise_holds_for_questions_about_a_few_accounts() {
    let tally = tally_of(0..40, "--accounts", phantom_simulation::account_storm);
    for algorithm in ["bfs", "temporal_reach", "cycles", "degree", "aggregate"] {
        assert!(tally.get(&format!("answers checked: {algorithm}")) > 40, "{tally}");
    }
}

#[test]
fn a_vertex_its_latest_rows_and_the_leading_rows_of_a_result_are_right_through_any_fault() {
    let tally = tally_of(0..40, "--questions", phantom_simulation::question_storm);
    for question in ["vertex", "latest rows", "leading rows"] {
        assert!(tally.get(&format!("questions answered: {question}")) > 200, "{tally}");
        assert!(tally.get(&format!("questions answered that a fault held up: {question}")) > 0, "{tally}");
    }
}

#[test]
fn leiden_finds_the_same_communities_in_any_group_and_through_any_fault() {
    let tally = tally_of(0..10, "--communities", phantom_simulation::community_storm);
    assert!(tally.get("answers checked: leiden") > 30, "too few were repeated: {tally}");
}

/// Ten storms may all miss the time after a checkpoint, so the power fails at each step in turn.
#[test]
fn leiden_on_several_nodes_resumes_from_its_checkpoints() {
    assert_resumed(&at_every_step(Some(0), phantom_simulation::crash_during_leiden), &["leiden"]);
}

/// An aggregate is too short for a storm to be sure of interrupting one, so the power fails at each step in turn.
#[test]
fn an_aggregate_resumes_from_its_checkpoints() {
    let tally = at_every_step(Some(0), phantom_simulation::crash_during_aggregate);
    assert!(tally.get("resumed from a checkpoint: aggregate") > 0, "{tally}");
}

/// A search is too short for a storm to be sure of interrupting one, so the power fails at each step in turn.
#[test]
fn a_search_from_another_jobs_result_resumes_from_its_checkpoints() {
    let tally = at_every_step(Some(0), crash_during_dependent_search);
    assert!(tally.get("resumed from a checkpoint: bfs") > 0, "{tally}");
}

#[test]
fn every_promise_holds_while_jobs_are_split_and_passes_are_moved() {
    let tally = tally_of(0..100, "--restless", restless_storm);
    for event in [
        "answers checked that were added up from pieces",
        "pieces resumed from a checkpoint",
        "answers checked of jobs that were moved",
        "batches that ended beside an endless job",
    ] {
        assert!(tally.get(event) >= 20, "{tally}");
    }
}

#[test]
fn the_power_may_fail_at_every_step_of_committing_pieces_and_their_sums() {
    [Some(0), None].into_par_iter().for_each(|node| {
        let tally = at_every_step(node, crash_during_split_jobs);
        assert!(tally.get("answers checked that were added up from pieces") > 0, "{tally}");
    });
}

#[test]
fn nights_that_share_their_rows_and_their_vertex_tables_survive_storms_and_each_others_removal() {
    let tally = tally_of(0..60, "--nights", night_storm);
    for event in ["nights that inherited segments", "nights whose last night was removed while they loaded"] {
        assert!(tally.get(event) >= 20, "{tally}");
    }
}

#[test]
fn a_month_of_additions_corrections_removals_and_faults_gives_the_answers_of_fresh_loads() {
    let tally = tally_of(0..8, "--segments", segment_storm);
    assert!(tally.get("nights that inherited segments") >= 160, "{tally}");
    assert!(tally.get("snapshots removed before older ones") >= 20, "{tally}");
}

#[test]
fn a_host_may_fail_at_any_moment_of_a_load_that_a_batch_has_been_submitted_to() {
    let tally = tally_of(0..150, "--loading", crash_during_load);
    for event in ["crashes between the start of a job and the end of its load", "graphs placed by community"]
    {
        assert!(tally.get(event) >= 20, "{tally}");
    }
}
