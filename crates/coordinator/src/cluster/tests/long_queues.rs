//! What a decision costs does not grow with the queue.

use super::tally::QUESTIONS;
use super::*;

fn member(number: usize, team: usize, length: f64) -> Value {
    let (name, user, filter) = (format!("j{number}"), format!("u{}", number % 40), format!("id > {number}"));
    json!({"name": name, "user": user, "algorithm": "tally", "team": team, "length": length, "where": filter})
}

#[test]
fn a_pass_is_formed_without_asking_its_algorithm_about_every_queued_job() {
    for teams in [1, 3, 4000] {
        let mut rig = Rig::new(2, None);
        rig.submit((0..4000).map(|number| member(number, number % teams, 1.0)).collect());
        let (passes, before) = (rig.passes.len(), QUESTIONS.get());
        rig.finish();
        let questions = QUESTIONS.get() - before;
        assert_eq!(rig.passes.len(), passes);
        assert!(questions < 400, "{questions} questions with {teams} teams");
    }
}

#[test]
fn an_older_job_starts_although_many_users_later_jobs_wait_for_other_groups() {
    let mut rig = Rig::new(4, None);
    rig.submit_to("g", (0..40).map(|number| lone(number, "zoe")).collect(), 2);
    rig.submit_to("g", (0..100).map(|number| lone(number, &format!("u{number}"))).collect(), 1);
    rig.finish_all();
    assert_eq!(rig.done(), 140);
}

#[test]
fn a_job_finds_its_like_behind_any_number_of_longer_jobs_that_cannot_join_it() {
    let mut rig = Rig::new(2, None);
    let job = |number| if number % 1000 == 0 { member(number, 0, 1.0) } else { member(number, number, 1.5) };
    rig.submit((0..4000).map(job).collect());
    assert_eq!(rig.lanes()[0], ["j0", "j1000", "j2000", "j3000"]);
}
