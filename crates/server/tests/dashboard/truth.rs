//! What the page says of failures, losses, waits and single jobs.

use std::sync::Arc;

use phantom_api::{BatchId, FailedLoad, JobState, JobStatus, LoadStatus};
use serde_json::json;

use crate::night::{EXTREME_IDS, HOSTILE_NAME, NOW, Night};
use crate::{assert_shows, drive};

const HOUR: u64 = 3_600_000;
const ESCAPED_NAME: &str = "&lt;img src=x id=injected&gt;";
const INJECTED: &str = r#"id="injected""#;

async fn as_operator(night: Night, script: &str) -> String {
    drive(night, "token=right", script).await
}

fn queue_again(job: &mut JobStatus, reason: &str) {
    job.state = JobState::Queued;
    job.started_at = None;
    job.ended_at = None;
    job.waiting = Some(reason.into());
}

/// Two jobs of a night failed, and one more came so many hours after it.
fn night_and_a_straggler(hours: u64) -> Night {
    let mut night = Night::finished();
    for job in &mut night.jobs_mut()[..199] {
        job.submitted_at -= hours * HOUR;
        job.ended_at = Some(job.submitted_at + 1000);
    }
    night.jobs_mut()[199].batch = BatchId(1);
    night.jobs_mut()[..2].iter_mut().for_each(|job| job.state = JobState::Failed);
    night
}

#[tokio::test]
async fn a_job_on_the_next_day_does_not_hide_the_night() {
    let page = as_operator(night_and_a_straggler(13), "").await;
    assert_shows(&page, &["of 200 jobs done", "2 failed"], &["Nothing has failed"]);
}

#[tokio::test]
async fn earlier_jobs_and_their_failures_are_counted_and_can_be_shown() {
    let page = as_operator(night_and_a_straggler(50), "").await;
    assert_shows(
        &page,
        &["of 1 job done", "Show 199 earlier jobs", "2 earlier jobs"],
        &["Nothing has failed"],
    );
    let page = as_operator(night_and_a_straggler(50), r##"(await find("#earlier")).click()"##).await;
    assert_shows(&page, &["of 200 jobs done", "2 failed"], &[]);
}

#[tokio::test]
async fn a_result_that_cannot_be_read_is_not_counted_as_done() {
    let mut night = Night::finished();
    night.jobs_mut()[..150]
        .iter_mut()
        .for_each(|job| job.error = Some("both copies are lost or down".into()));
    night.graphs[0].lost = true;
    night.status.under_replicated = 12;
    assert_shows(
        &as_operator(night, "").await,
        &[">50 done", "150 unreadable", "1 snapshot and 150 results cannot be read"],
        &["200 done", "short of a copy", "Rebuilding", "Nothing has failed"],
    );
}

#[tokio::test]
async fn a_job_that_cannot_start_gets_its_reason_and_no_forecast() {
    let mut night = Night::finished();
    queue_again(&mut night.jobs_mut()[7], "it needs more memory");
    night.jobs_mut()[7].error = Some("it needs more memory".into());
    night.status.expected_finish = Some(NOW + 1400);
    let page = as_operator(night, "").await;
    assert_shows(&page, &["1 job cannot start yet", "it needs more memory"], &["in about"]);
}

#[tokio::test]
async fn a_queued_job_says_why_it_waits() {
    let mut night = Night::new();
    queue_again(&mut night.jobs_mut()[198], &format!("it waits for {HOSTILE_NAME}"));
    let script = r#"
        const row = await find('[data-job="198"]');
        document.body.append(row.cloneNode(true));
        row.querySelector("a").click()"#;
    let page = as_operator(night, script).await;
    let (panel, row) = page.split_once("</main>").unwrap();
    assert_shows(panel, &["Why it waits"], &[]);
    for part in [row, panel] {
        assert_shows(part, &[&format!(">it waits for {ESCAPED_NAME}<")], &[INJECTED]);
    }
}

#[tokio::test]
async fn a_running_load_is_shown_and_nothing_is_called_finished() {
    let mut night = Night::finished();
    let waiting = Some("a mount hangs".into());
    night.loads.push(LoadStatus {
        name: HOSTILE_NAME.into(),
        user: None,
        progress: 0.42,
        waiting,
        submitted_at: NOW,
    });
    night.failed_loads.push(FailedLoad {
        name: Some(HOSTILE_NAME.into()),
        user: None,
        age_seconds: 600,
        error: HOSTILE_NAME.into(),
    });
    let night = Arc::new(night);
    let page = drive(night.clone(), "token=right", "").await;
    assert_shows(&page, &["Loading", "42%", "a mount hangs"], &["Finished", "Nothing has failed", INJECTED]);
    let page = drive(night, "token=right&snapshots", "").await;
    assert_shows(&page, &["42%", "a mount hangs", "<strong>60,000", "10 min ago"], &[INJECTED]);
}

#[tokio::test]
async fn a_leader_that_waits_says_for_what_and_shows_its_machines() {
    let mut night = Night::finished();
    night.status.waiting = Some("it waits for m3 and m4".into());
    let page = as_operator(night, "").await;
    assert_shows(
        &page,
        &["it waits for m3 and m4", r#"class="node up""#],
        &["Healthy", "No jobs yet", "Nothing has failed", "Finished"],
    );
}

#[tokio::test]
async fn racks_are_shown_and_so_is_what_keeps_a_cluster_from_being_healthy() {
    let mut night = Night::finished();
    for (node, rack) in night.status.nodes.iter_mut().zip(["east", "east", "west"]) {
        node.process.rack = Some(rack.into());
    }
    night.status.nodes[2].left_out = Some("its disk is full".into());
    night.status.racks_with_both_copies = vec!["east".into()];
    assert_shows(
        &drive(night, "token=right&cluster", "").await,
        &["in 2 racks", ">west<", "holds both copies", "is given no work: its disk is full"],
        &["Healthy", "Nothing has failed"],
    );
}

#[tokio::test]
async fn a_jobs_own_figures_are_kept_apart_from_those_of_its_pass() {
    let mut night = Night::finished();
    night.jobs_mut()[199].superstep = 5000;
    let page = drive(night, "token=right&job=199", "").await;
    let (own, pass) = page.split_once("Its pass, shared by 16 jobs").expect("the pass has a heading");
    assert_shows(own, &["Ran</dt><dd>59.0 s"], &["5,000", "13 min"]);
    assert_shows(pass, &["5,000 supersteps", "13 min"], &[]);
}

#[tokio::test]
async fn cancelled_jobs_are_counted() {
    let mut night = Night::finished();
    night.jobs_mut()[..3].iter_mut().for_each(|job| job.state = JobState::Cancelled);
    assert_shows(&as_operator(night, "").await, &["197 done", "3 cancelled"], &[]);
}

#[tokio::test]
async fn times_have_dates() {
    let page = as_operator(Night::finished(), "").await;
    assert_shows(&page, &["22:13:19 <small>14 Nov 2023", "14 Nov 2023, 21:53:20"], &[]);
}

#[tokio::test]
async fn figures_are_marked_as_old_for_as_long_as_the_coordinator_is_gone() {
    let lose = r#"
        await find("[data-job]");
        window.fetch = () => Promise.reject(new TypeError("no connection"));
        await find("main.stale");"#;
    let old = "as of 14 Nov 2023, 22:13:20";
    assert_shows(
        &as_operator(Night::new(), lose).await,
        &[old, "does not answer"],
        &["nodes down</span></a>", "in about"],
    );
    let page = as_operator(Night::new(), &format!("{lose} window.fetch = realFetch")).await;
    assert_shows(&page, &["nodes down</span></a>", "in about"], &[old, "stale"]);
}

#[tokio::test]
async fn the_timeline_is_that_of_the_running_batch() {
    let mut night = Night::finished();
    night.jobs_mut()[199].batch = BatchId(9);
    night.jobs_mut()[199].state = JobState::Running;
    assert_shows(&as_operator(night, "").await, &["Batch 9"], &[]);
}

#[tokio::test]
async fn a_timeline_that_is_refused_is_explained_and_not_asked_for_again() {
    let script = r#"
        await until(() => asked.filter((path) => path.endsWith("status")).length > 3);
        document.body.dataset.said = `asked ${asked.filter((path) => path.endsWith("report")).length} times`"#;
    let page = drive(Night::new(), "token=analyst-1", script).await;
    assert_shows(&page, &["asked 1 times", "other users' jobs"], &["no timeline yet"]);
}

#[tokio::test]
async fn a_search_finds_a_job_by_its_id_however_old() {
    for id in ["150", "#150"] {
        let mut night = night_and_a_straggler(50);
        night.jobs_mut()[150].name = "mules".into();
        let script = format!(r##"await find("[data-job]"); await type("#search", "{id}")"##);
        let page = as_operator(night, &script).await;
        assert_shows(&page, &[r#"data-job="150""#], &[r#"data-job="199""#]);
    }
}

#[tokio::test]
async fn long_names_leave_the_cancel_button_in_view() {
    let mut night = Night::new();
    let job = &mut night.jobs_mut()[120];
    job.name = "name".repeat(30);
    job.user = Some("user".repeat(15));
    job.algorithm = "algorithm".repeat(4);
    let script = r#"
        const button = await find('[data-cancel="120"]');
        const { x, y, width, height } = button.getBoundingClientRect();
        document.body.dataset.said = `in view: ${document.elementFromPoint(x + width - 3, y + height / 2) === button}`"#;
    assert_shows(&as_operator(night, script).await, &["in view: true"], &[]);
}

#[tokio::test]
async fn a_link_opens_a_job_with_its_parameters_and_top_rows() {
    let mut night = Night::finished();
    let spec = json!({ "name": "job-5", "where": HOSTILE_NAME, "seed": u64::MAX });
    night.jobs_mut()[5].spec = serde_json::from_value(spec).unwrap();
    let page = drive(night, "token=right&job=5", "").await;
    let parameters = [format!("<code>{ESCAPED_NAME}</code>"), format!("<code>{}</code>", u64::MAX)];
    let cells = [format!(">{}</a></td>", EXTREME_IDS[0]), format!(">{ESCAPED_NAME}</td>")];
    assert_shows(
        &page,
        &[r##"href="#job=5""##, &parameters[0], &parameters[1], &cells[0], &cells[1]],
        &[INJECTED],
    );
}

#[tokio::test]
async fn a_link_to_a_job_that_is_not_listed_says_so() {
    let page = drive(Night::new(), "token=analyst-1&job=2", "").await;
    assert_shows(&page, &["Job 2 has been removed, or is not yours"], &[]);
}
