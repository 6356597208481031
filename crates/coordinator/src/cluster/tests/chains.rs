//! The longest chain of passes starts first, and is kept running.

use std::collections::BTreeSet;

use phantom_protocol::memory::Shares;

use super::modelled::{Modelled, Size};
use super::real_nights::{REAL, TENTH, night};
use super::stolen_nights::{EIGHTH, robbed_night};
use super::*;

fn long(iterations: u64) -> Value {
    json!({"name": format!("long{iterations}"), "user": "ann", "algorithm": "communities", "iterations": iterations})
}

fn short(number: usize) -> Value {
    let user = format!("user{number}");
    json!({"name": user, "user": user, "algorithm": "scc", "where": format!("id > {number}")})
}

impl Rig {
    /// A large snapshot on machines that have room for any one of these jobs, and for no two. One of them is a spare.
    fn with_room_for_one_pass() -> Self {
        let mut rig = Self::with_large_snapshot(32, None);
        let census = rig.cluster.runs.layouts().last().unwrap().censuses.most;
        let need = |line| {
            let job = phantom_format::jobs::parse_job(&line).unwrap();
            config().algorithms.memory(&[&job], &census, Default::default())
        };
        rig.memory = Some(Shares::limit_for(census.bytes + need(long(1)).max(need(short(0))) * 9 / 8));
        rig.hand_over();
        rig
    }

    /// The names of the jobs that start, as one pass after another ends after 110 s.
    fn next_passes(&mut self, count: usize) -> Vec<String> {
        let next = |_| {
            (0..110).for_each(|_| self.tick_after(Duration::from_secs(1)));
            self.finish();
            self.lanes().concat().join(" ")
        };
        (0..count).map(next).collect()
    }
}

#[test]
fn the_longest_chain_goes_on_ahead_of_the_short_passes_that_have_waited_for_its_memory() {
    let mut rig = Rig::with_room_for_one_pass();
    rig.submit_to("large", (0..8).map(short).chain([900, 800, 700].map(long)).collect(), 1);
    assert_eq!(rig.lanes(), [["long900"]]);
    assert_eq!(rig.next_passes(2), ["long800", "long700"]);
}

#[test]
fn after_a_loss_the_longest_pass_resumes_ahead_of_its_batchs_overdue_jobs() {
    let mut rig = Rig::with_room_for_one_pass();
    rig.submit_to("large", (0..8).map(short).chain([long(900)]).collect(), 1);
    rig.wait(310);
    rig.checkpoint(5, 0..31);
    rig.kill(3);
    rig.wait(2);
    assert_eq!((rig.running(), rig.job(9).resumed_from), (vec![9], vec![5]));
}

#[test]
fn an_overdue_job_lets_only_four_passes_of_its_batch_go_first() {
    let mut rig = Rig::with_room_for_one_pass();
    rig.submit_to("large", [short(0)].into_iter().chain((880..900).map(long)).collect(), 1);
    // It is overdue when the third has ended.
    let passes = rig.next_passes(8);
    assert_eq!(passes.iter().position(|name| name == "user0"), Some(6), "{passes:?}");
}

#[test]
fn a_pass_that_needs_less_than_it_was_given_lets_the_next_start_and_never_gets_more() {
    let mut rig = Rig::with_room_for_one_pass();
    rig.submit_to("large", [900, 800].map(long).into(), 1);
    let (run, orders) = rig.pass();
    for (bytes, running) in [(orders[&0].memory / 2, 1), (u64::MAX, 1), (0, 2)] {
        rig.tell(0, Report::Run(run, Event::Needs(bytes)));
        rig.wait(1);
        assert_eq!(rig.passes.len(), running);
    }
}

#[test]
fn at_a_tenth_no_pagerank_runs_in_under_half_of_its_lanes_and_no_round_of_betweenness_is_a_sliver() {
    let mut night = night(Size { has_wide_rounds: true, ..TENTH }, 0, 0);
    night.finish();
    let of = |algorithm| night.runs.values().filter(move |run| run.algorithm == algorithm);
    assert!(of("pagerank").all(|run| run.width >= 8), "{night}");
    assert!(of("betweenness").filter(|run| run.lanes < 20).count() <= 1, "{night}");
}

#[test]
fn pageranks_that_one_lane_answers_are_not_dealt_to_different_passes() {
    let mut rig = Rig::with_large_snapshot(4, None);
    let job = |number: u64| {
        let damping = [0.85, 0.7][number as usize / 32];
        json!({"name": format!("{}-{damping}", number % 32), "algorithm": "pagerank", "sources": [number % 32], "damping": damping})
    };
    rig.submit_to("large", (0..64).map(job).collect(), 2);
    let sources =
        |names: &Vec<String>| BTreeSet::from_iter(names.iter().map(|name| name.split('-').next())).len();
    assert_eq!((rig.running().len(), rig.lanes().iter().map(sources).sum()), (64, 32));
    assert!(rig.passes.len() > 1);
}

/// The real size, on links as slow as those that it has run on.
pub const SLOW: Size = Size { link: 65e6, lag: 0.4, has_wide_rounds: true, ..REAL };

/// Three machines fail at once, which is one more than there are spares.
fn with_a_rebuild(mut night: Modelled, second: u64) -> Modelled {
    night.work(second);
    (5..8).for_each(|node| night.rig.kill(node));
    night
}

#[test]
#[ignore = "it only prints the table of journal/chains.md, or those of its rows that NIGHTS lists between slashes"]
fn seconds_by_night() {
    let tenth = Size { has_wide_rounds: true, link: 125e6, lag: 0.1, ..TENTH };
    let nights: [(&str, &(dyn Fn(u64) -> Modelled + Sync)); _] = [
        ("tenth", &|seed| night(tenth, seed, 0)),
        ("tenth robbed", &|seed| robbed_night(TENTH, seed, 0)),
        ("tenth in 16 GiB", &|seed| night(Size { memory: 16 << 30, ..tenth }, seed, 0)),
        ("eighth robbed", &|seed| robbed_night(EIGHTH, seed, 0)),
        ("real slow", &|seed| night(SLOW, seed, 0)),
        ("real slow, rebuilt", &|seed| with_a_rebuild(night(SLOW, seed, 0), 400)),
        ("real robbed", &|seed| robbed_night(REAL, seed, 0)),
        ("real robbed, rebuilt", &|seed| with_a_rebuild(robbed_night(REAL, seed, 0), 400)),
    ];
    let wanted = std::env::var("NIGHTS").ok();
    for (name, night) in nights {
        if wanted.as_ref().is_some_and(|wanted| !wanted.split('/').any(|it| it == name)) {
            continue;
        }
        let run = |seed| {
            let mut night = night(seed);
            let end = night.finish();
            (end, [1, end / 4, end / 2, end * 3 / 4].map(|second| night.forecast_at(second)))
        };
        let (seconds, forecasts): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..4).map(|seed| scope.spawn(move || run(seed))));
            threads.into_iter().map(|thread| thread.join().unwrap()).unzip()
        });
        println!("= {name}: {} of {seconds:?}, forecasts {forecasts:.1?}", seconds.iter().sum::<u64>() / 4);
    }
}
