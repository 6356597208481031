//! A whole cluster on one thread, under faults that replay from a seed.
//!
//! The coordinators, nodes, engine, transport and storage are the real ones. Only what lies beneath them is
//! simulated: the `network`, the disks, the `store` that stands in for etcd, and the clock.
//!
//! - The `world` holds every process, each a `host`, and advances their clocks in turn. Some seeds first give it an `age`.
//! - A `client` carries out a `workload`, while an adversary injects `faults`.
//! - The `oracle` checks what the client is told against the reference implementation and against the disks. A `ledger` checks
//!   the answers about single accounts, and `commits` checks the disks as each write reaches the catalogue.
//! - `scenario`, `away`, `copies`, `cramped`, `greetings`, `history`, `keepers`, `links`, `loading`, `nights`, `racks`, `restarts`, `segments`, `sickness`, `silences`, `slowness`, `stalls`, `starvation` and `voters` put these together into runs,
//!   and each run returns a `tally` of what happened.
//!
//! All randomness comes from the seed, so a change in the order of random draws changes what every seed does.
//!
//! ```sh
//! cargo run --release -p phantom-simulation -- 10000     # that many seeds
//! cargo run --release -p phantom-simulation -- --replay 42
//! ```

mod abandoned;
mod age;
mod away;
mod choice;
mod client;
mod commits;
mod copies;
mod cramped;
mod dials;
mod embedded;
mod faltering;
mod faults;
mod folders;
mod forgetting;
mod garbage;
mod greetings;
mod history;
mod host;
mod keepers;
mod large;
mod ledger;
mod links;
mod loading;
mod network;
mod nights;
mod operator;
mod oracle;
mod racks;
mod resets;
mod restarts;
mod scenario;
mod seats;
mod segments;
mod sickness;
mod silences;
mod slowness;
mod stalls;
mod starvation;
mod store;
mod tally;
mod voters;
mod windows;
mod workload;
mod world;

pub use abandoned::load_loses_its_leader_and_its_client;
pub use age::FIRST_AGED_SEED;
pub use away::away_storm;
pub use copies::operator_storm;
pub use cramped::{cramped_storm, loss_when_cramped};
pub use dials::{dials_for_each_pair, dials_of_nodes_without_a_leader};
pub use embedded::embedded_store_storm;
pub use faltering::{faltering_rack, faltering_rack_is_repaired_at_once};
pub use folders::{node_is_ready_on_another_folder, partners_are_drained_on_other_folders};
pub use forgetting::{
    batch_is_confirmed_beside_an_ailing_rack, batch_is_confirmed_without_a_tail, batches_outgrow_the_reserve,
    members_of_the_store_diverge, new_leader_confirms_a_batch_without_a_tail,
    new_leader_removes_on_full_disks, other_rack_is_full, removal_is_confirmed_without_a_tail,
    removals_outgrow_the_reserve, replaced_coordinator_answers, rerun_is_confirmed_without_a_tail,
    store_forgets_while_disks_are_full, store_is_emptied, tail_rots,
    witnesses_of_an_unanswered_batch_return_late,
};
pub use greetings::nodes_return_before_the_store;
pub use history::{
    accepts_a_batch_that_no_node_has, bases_are_cut_short, cluster_goes_on_without_a_restore,
    failover_beside_a_hung_keeper, keeper_names_a_write_that_it_cannot_give, keepers_have_other_tails,
    keepers_lack_the_stamp, node_that_missed_a_batch_boots_first, nodes_boot_late, only_witness_is_away,
    only_witness_of_an_unanswered_batch_is_away, standby_sees_the_store_go_back,
    store_and_a_node_forget_many_leaders, store_forgets_a_batch, store_forgets_a_restore,
    store_forgets_large_batches, store_forgets_what_came_before_its_keepers,
    store_forgets_while_keepers_are_slow, store_goes_back_and_returns, store_keeps_forgetting, store_wanders,
    tails_are_slow_to_fetch, witness_returns_while_most_are_away, wrong_clocks,
};
pub use keepers::{every_keeper_hangs, keepers_on_bad_disks};
pub use large::{batch_across_a_wide_cut, layouts_outlive_a_leader};
pub use links::{LinkFault, batches_despite};
pub use loading::{bytes_of_a_load, crash_during_load};
pub use nights::night_storm;
pub use racks::{rack_lost_for_good, rack_storm};
pub use resets::{Resets, changes_of_leader};
pub use restarts::restart_storm;
pub use scenario::{
    Crash, account_storm, analysis_storm, community_storm, crash_during_aggregate, crash_during_commits,
    crash_during_dependent_search, crash_during_leiden, crash_during_rows, crash_during_split_jobs,
    dependent_storm, grouped_storm, isolation_storm, money_storm, restless_storm, row_storm, sick_storm,
    spare_storm, sparse_storm, storm, structure_storm, window_storm,
};
pub use seats::{Blow, builders_after};
pub use segments::segment_storm;
pub use sickness::{
    Sickness, every_disk_sickens, filters_beside_a_hung_disk, jobs_while_no_disk_can_be_read,
    jobs_while_too_few_disks_can_store, one_disk_sickens, repair_while_most_disks_hang,
    tables_rot_on_a_read_only_disk,
};
pub use silences::{
    Cost, Silence, UNSAVED, cost_of_silence, silence_beside_early_jobs, silent_node_is_drained,
};
pub use slowness::{Ailment, slow_nodes_during};
pub use stalls::{every_link_crawls, one_wait_freezes};
pub use starvation::setbacks_when_starved;
pub use tally::Tally;
pub use voters::{
    half_is_lost, keepers_boot_last, leader_changes_while_a_write_waits, minority_boots_first,
    most_are_lost_during_a_write, two_of_four_are_lost,
};
pub use workload::{question_storm, questions_across_a_cut};
