//! Loads and exports that go on by themselves beside the passes of a [`Working`] rig, with clients that follow the leader.

use std::sync::Arc;

use phantom_ingest::EDGES_READ;
use phantom_protocol::{ExportFile, SilentMount};
use phantom_runtime::mounts::SILENCE;

use super::working::Working;
use super::*;
use crate::ids::{ExportKey, LoadKey};
use crate::runs::Work;

/// A load or an export. Each of its steps takes a second.
pub struct Errand {
    work: Work,
    pub name: String,
    /// The operator has no name.
    user: Option<String>,
    /// How many of a load's steps read its edges.
    reading: u64,
    /// How many steps there are, and after which of them all that was done is kept for the next attempt.
    steps: u64,
    is_kept: Box<dyn Fn(u64) -> bool>,
    kept: u64,
    /// The latest attempt, and the step that it has reached.
    attempt: Option<(RunId, u64)>,
    pub attempts: u32,
    pub has_ended: bool,
    /// Whether the mount of a load's input hangs.
    pub hangs: bool,
    /// How many seconds each attempt at a load waits for its first rows, and how long the latest has waited.
    pub first_read: u64,
    waited: Option<(RunId, u64)>,
    /// Whether it waits for further rows instead, and holds some meanwhile.
    pub holds_rows: bool,
}

impl Working {
    /// Begins a load that keeps what it has done while `reading`, and nothing of the `rest`. Returns its number.
    pub fn begin_load(&mut self, user: &str, reading: u64, rest: u64) -> usize {
        self.begin_load_of(Some(user), reading, rest)
    }

    pub fn begin_load_of(&mut self, user: Option<&str>, reading: u64, rest: u64) -> usize {
        self.rig.loads_hang = true;
        let name = format!("load{}", self.errands.len());
        let work = Work::Load(LoadKey::from(name.as_str()));
        let load = self.begin(work, name, user, reading + rest, Box::new(move |step| step <= reading));
        self.errands[load].reading = reading;
        load
    }

    /// Begins to export the result of job 1 in so many files, of so many steps each. Returns its number.
    pub fn begin_export(&mut self, user: &str, files: u64, each: u64) -> usize {
        let name = format!("/out/errand{}", self.errands.len());
        let work = Work::Export(ExportKey(name.as_str().into()));
        self.begin(work, name, Some(user), files * each, Box::new(move |step| step % each == 0))
    }

    fn begin(
        &mut self,
        work: Work,
        name: String,
        user: Option<&str>,
        steps: u64,
        is_kept: Box<dyn Fn(u64) -> bool>,
    ) -> usize {
        let user = user.map(String::from);
        let errand = Errand {
            work,
            name,
            user,
            reading: 0,
            steps,
            is_kept,
            kept: 0,
            attempt: None,
            attempts: 0,
            has_ended: false,
            hangs: false,
            first_read: 0,
            waited: None,
            holds_rows: false,
        };
        errand.ask(&mut self.rig);
        self.errands.push(errand);
        self.errands.len() - 1
    }

    /// A new leader takes over. The nodes forget their loads, and the clients ask again.
    pub fn hand_over(&mut self) {
        self.has_had_a_fault = true;
        self.rig.hand_over();
        self.rig.tick_after(Duration::from_millis(200));
        for errand in self.errands.iter_mut().filter(|errand| !errand.has_ended) {
            if let Work::Load(_) = errand.work {
                errand.kept = 0;
            }
            errand.ask(&mut self.rig);
        }
    }
}

impl Errand {
    fn ask(&self, rig: &mut Rig) {
        let Work::Export(key) = &self.work else {
            let request = load_request(&self.name, &self.name, 1000, self.user.as_deref());
            let planned = crate::source::plan(request.load.source.clone()).unwrap();
            return rig.act(|cluster| cluster.begin_load(&request, planned, Mirroring::Partial)).unwrap();
        };
        let request =
            api::ExportRequest { jobs: vec![JobId(1)], to: self.name.clone(), ..Default::default() };
        let subject = crate::queries::results::export_subject(rig.cluster.view(), &request).unwrap();
        let plan = Arc::new(crate::export_plan::plan(&request, subject, config().algorithms).unwrap());
        let files = (self.kept + 1..=self.steps).filter(|&step| (self.is_kept)(step)).map(file).collect();
        rig.act(|cluster| cluster.begin_export(key, &request, plan)).unwrap();
        rig.act(|cluster| cluster.note_export_prepared(key, files));
    }

    /// Each load has a mount of its own.
    fn waits_for_first_rows(&mut self, rig: &mut Rig, run: RunId) -> bool {
        let waited = self.waited.filter(|&(other, _)| other == run).map_or(0, |(_, seconds)| seconds) + 1;
        self.waited = Some((run, waited));
        let waits = waited <= self.first_read;
        let mount = SilentMount {
            name: format!("/mnt/{}", self.name),
            is_long_silent: waited >= 20,
            hangs: waited >= 60,
            is_at_start: !self.holds_rows,
        };
        rig.tell(0, Report::Run(run, Event::HeldUp((waits && waited >= SILENCE.as_secs()).then_some(mount))));
        waits
    }

    pub fn take_step(&mut self, rig: &mut Rig) {
        if let Work::Export(key) = &self.work {
            rig.cluster.follow_export(key);
            assert!(
                !matches!(rig.cluster.exports.staging_outcome(key), Some(Err(_))),
                "the export has failed"
            );
        }
        let Some(run) = rig.cluster.runs.attempt_at(&self.work).map(|attempt| attempt.run) else { return };
        if self.hangs {
            let mount =
                SilentMount { name: "/mnt".into(), is_long_silent: true, hangs: true, is_at_start: false };
            return rig.tell(0, Report::Run(run, Event::HeldUp(Some(mount))));
        }
        if self.first_read > 0 && self.waits_for_first_rows(rig, run) {
            return;
        }
        let earlier = self.attempt.filter(|&(other, _)| other == run);
        let step = earlier.map_or(self.kept, |(_, step)| step) + 1;
        self.attempts += u32::from(earlier.is_none());
        self.attempt = Some((run, step));
        self.has_ended = step == self.steps;
        if (self.is_kept)(step) {
            self.kept = step;
        }
        let first = rig.cluster.runs.get(run).unwrap().group.nodes()[0];
        let first = (0..rig.sessions.len())
            .find(|&node| rig.cluster.members.roster().at(&address(node)) == Some(first));
        let event = match &self.work {
            Work::Export(key) if self.has_ended => return rig.act(|cluster| cluster.end_export(key, Ok(()))),
            Work::Export(_) if self.kept == step => Event::Staged(file(step)),
            Work::Export(_) => return,
            _ if self.has_ended => {
                for (node, load) in rig.loads.remove(&run).unwrap() {
                    let report = rig.finish_load(run, &load);
                    rig.tell(node, report);
                }
                return;
            }
            // Jobs may start on a load once it has come to the steps that it does not keep.
            _ if step == self.kept + 1 => {
                for (node, load) in rig.loads[&run].clone() {
                    rig.tell(node, Report::Run(run, Event::TopologyStored(None, rig.summary(&load))));
                }
                return;
            }
            _ if step <= self.reading => Event::Loading(EDGES_READ * step as f64 / self.reading as f64),
            _ => Event::Loading(EDGES_READ + (1.0 - EDGES_READ) * step as f64 / self.steps as f64),
        };
        rig.tell(first.unwrap(), Report::Run(run, event));
    }
}

/// The file that is staged at a step.
fn file(step: u64) -> ExportFile {
    ExportFile { table: 0, shard: step as u32 }
}
