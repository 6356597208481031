//! What passes cost, by job and by batch.

use std::collections::BTreeMap;

use phantom_algorithms::Step;
use phantom_api::{BatchId, BatchReport, Cost, ErrorKind, JobId, JobReport, Result, Superstep};
use phantom_protocol::RunId;

use super::Cluster;
use super::passes::Attempt;
use super::records::{JobRecord, PassRecord, ReportRecord};

fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}

impl Cluster {
    pub fn job_report(&self, id: JobId) -> Result<JobReport> {
        let job = self.job(id)?;
        let (output, answer) = self.output_of(job)?;
        let report = self.reports.get(&RunId(output.run)).ok_or_else(|| {
            ErrorKind::NotFound
                .because(format!("the report of job {id} cannot be read; see `phantom status`"))
        })?;
        Ok(JobReport {
            id,
            name: job.line.name.clone(),
            wait_seconds: self.wait_of(job).unwrap_or_default(),
            cost: report.cost.clone(),
            compute_seconds: report.compute_seconds,
            checkpoints: report.checkpoints,
            jobs_in_pass: report.jobs,
            sources: answer.sampled.iter().map(|id| serde_json::json!(id)).collect(),
            timeline: report.timeline.clone(),
        })
    }

    pub fn batch_report(&self, id: BatchId) -> Result<BatchReport> {
        let batch = self.batch(id)?;
        let jobs = self.jobs_of(batch);
        let runs = jobs.clone().filter_map(|job| Some(RunId(job.output()?.0.run)));
        let passes: BTreeMap<_, _> =
            runs.clone().filter_map(|run| Some((run, self.reports.get(&run)?))).collect();
        let costs = || passes.values().map(|pass| &pass.cost);
        let most = |of: fn(&Cost) -> u64| costs().map(of).max().unwrap_or(0);

        // Passes overlap, so the peak of state is that of the fullest moment, which is some pass's start.
        let state_at = |moment: u64| {
            let spans = |pass: &&&ReportRecord| (pass.started_at..=pass.ended_at).contains(&moment);
            passes.values().filter(spans).map(|pass| pass.cost.state_bytes).sum::<u64>()
        };
        let ended_at = jobs.clone().map(|job| job.end.as_ref().map_or(self.timestamp(), |&(at, _)| at)).max();
        let mut waits: Vec<_> = jobs.clone().filter_map(|job| self.wait_of(job)).collect();
        waits.sort_by(f64::total_cmp);
        let percentile =
            |rank: usize| waits.get((waits.len() * rank).div_ceil(100).saturating_sub(1)).copied();
        Ok(BatchReport {
            id,
            jobs: jobs.count() as u32,
            done: runs.count() as u32,
            passes: passes.len() as u32,
            cost: Cost {
                seconds: ended_at.unwrap_or(0).saturating_sub(batch.submitted_at) as f64 / 1e3,
                supersteps: costs().map(|cost| cost.supersteps).sum(),
                bytes_sent: costs().map(|cost| cost.bytes_sent).sum(),
                mirrors: most(|cost| cost.mirrors),
                phantoms: most(|cost| cost.phantoms),
                graph_bytes: most(|cost| cost.graph_bytes),
                state_bytes: passes.values().map(|pass| state_at(pass.started_at)).max().unwrap_or(0),
                buffer_bytes: most(|cost| cost.buffer_bytes),
            },
            median_wait_seconds: percentile(50).unwrap_or_default(),
            p99_wait_seconds: percentile(99).unwrap_or_default(),
        })
    }

    /// Sums up an attempt that has just finished.
    pub(super) fn report_on(&self, pass: &PassRecord, attempt: &Attempt) -> ReportRecord {
        let (report, census, took) = (&attempt.report, attempt.censuses.total, self.now - attempt.started_at);
        let superstep = |step: &Step| {
            let last = attempt.team.nodes.get(step.last_node as usize).map(|node| self.nodes[node].name());
            Superstep {
                supersteps: step.supersteps,
                compute: seconds(step.compute_micros),
                transfer: seconds(step.transfer_micros),
                barrier: seconds(step.barrier_micros),
                received_bytes: step.received_bytes,
                spilled_bytes: step.spilled_bytes,
                last_node: last.unwrap_or_default().to_owned(),
            }
        };
        ReportRecord {
            run: attempt.run,
            cost: Cost {
                seconds: took.as_secs_f64(),
                supersteps: report.supersteps,
                mirrors: census.mirrors,
                phantoms: census.phantoms,
                bytes_sent: report.bytes_sent,
                graph_bytes: census.bytes,
                state_bytes: report.state_bytes,
                buffer_bytes: report.buffer_bytes,
            },
            compute_seconds: seconds(report.compute_micros),
            checkpoints: report.checkpoints,
            jobs: pass.riders.iter().flatten().count() as u32,
            started_at: self.timestamp() - took.as_millis() as u64,
            ended_at: self.timestamp(),
            timeline: report.timeline.iter().map(superstep).collect(),
        }
    }

    fn wait_of(&self, job: &JobRecord) -> Option<f64> {
        Some(job.started_at?.saturating_sub(self.batches[&job.batch].submitted_at) as f64 / 1e3)
    }
}
