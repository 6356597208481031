//! Publishers are frozen before each of their calls on the storage, while others use the folder. Each cloud is a bucket in memory.

mod claims;
mod rule;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_format::columns::{Column, Field, Kind};
use rustix::io::Errno;
use serde_json::json;

use super::{ASIDE_SUFFIX, LABEL_KEY, Origin, Outcome, Publisher, SUCCESS_FILE};
use crate::output;
use crate::staging::Folder;
use phantom_store::{Error, Mode, Moves, Place};
use phantom_tables::ParquetWriter;

const SHARDS: u32 = 2;

type Watcher = Arc<Mutex<dyn FnMut(&str) + Send>>;

static WATCHERS: Mutex<BTreeMap<String, Watcher>> = Mutex::new(BTreeMap::new());

/// Tells the watcher of a folder, if it has one, of a call that is about to change it. Other threads of the publisher wait
/// meanwhile.
pub fn before(place: &Place, call: &str) {
    let Some(watcher) = WATCHERS.lock().get(&place.path).cloned() else { return };
    watcher.lock()(call);
}

fn watch(path: &str, watcher: impl FnMut(&str) + Send + 'static) {
    WATCHERS.lock().insert(path.to_owned(), Arc::new(Mutex::new(watcher)));
}

fn file_of(label: serde_json::Value) -> Vec<u8> {
    let mut writer = ParquetWriter::for_result(Vec::new(), &[Field::new("id", Kind::Int)]).unwrap();
    writer.annotate(LABEL_KEY, &label.to_string());
    writer.write(vec![Column::ints(vec![1])]).unwrap();
    writer.finish().unwrap()
}

fn export_label(job: u64, submitted_at: u64) -> serde_json::Value {
    json!({"jobs": [{"job": job, "submitted_at": submitted_at}]})
}

fn replacing(label: &serde_json::Value) -> Publisher {
    Publisher { table: Origin::labelled(&label.to_string()), replace: true }
}

/// A command that is later than every table, and has been asked to replace it.
fn latest() -> Publisher {
    Publisher { table: Origin::of_next_job(), replace: true }
}

/// What a command does to a job's folder.
#[derive(Clone, Copy, Debug)]
enum Act {
    Export(u64),
    Download(u64),
    ExportFailed,
}

impl Act {
    fn folder(self, path: &str) -> Folder {
        let (job, shards) = if let Self::Export(job) = self { (job, SHARDS) } else { (0, 0) };
        Folder {
            path: path.into(),
            depth_in_root: 0,
            version: format!("{job:016x}"),
            shards,
            publisher: replacing(&export_label(job, 0)),
        }
    }

    fn stage(self, path: &str) {
        let Self::Export(job) = self else { return };
        let folder = self.folder(path);
        folder.create_destination().unwrap();
        for shard in folder.prepare().unwrap() {
            let mut file = folder.stage(shard, 0).unwrap();
            file.write_all(&file_of(export_label(job, 0))).unwrap();
            file.commit().unwrap();
        }
    }

    /// As a leader does that still leads, tries a second time if it must.
    fn complete(self, path: &str) {
        assert!(self.run(path) == Outcome::Done || self.run(path) == Outcome::Done);
    }

    fn run(self, path: &str) -> Outcome {
        let Self::Download(job) = self else {
            self.stage(path);
            let folder = self.folder(path);
            let turn = folder.begin_publishing().unwrap();
            return turn.map_or(Outcome::Done, |turn| folder.finish_publishing(turn, false).unwrap());
        };
        output::create_folder(path).unwrap();
        let drafts = output::drafts_folder(path).map_or_else(std::env::temp_dir, Into::into);
        let mut draft = tempfile::Builder::new()
            .prefix(output::DRAFT_PREFIX)
            .rand_bytes(output::DRAFT_SUFFIX_LENGTH)
            .tempfile_in(drafts)
            .unwrap();
        draft.as_file().lock().unwrap();
        let label = json!({"job": job, "submitted_at": 0});
        draft.write_all(&file_of(label.clone())).unwrap();
        output::publish(path, draft.path(), replacing(&label)).unwrap();
        Outcome::Done
    }

    /// The job of each file that it leaves.
    fn table(self) -> Vec<u64> {
        match self {
            Self::Export(job) => vec![job; SHARDS as usize],
            Self::Download(job) => vec![job],
            Self::ExportFailed => Vec::new(),
        }
    }
}

fn publish(folder: &Folder, has_staged_twice: bool) -> Result<Outcome, Error> {
    folder.finish_publishing(folder.begin_publishing().unwrap().unwrap(), has_staged_twice)
}

/// Whether a folder has a marker, and the job of each file that a reader would take.
fn seen(path: &str) -> (bool, Vec<u64>) {
    let place = Place::at(path);
    let entries = place.entries().unwrap();
    let files =
        entries.iter().filter(|entry| entry.name.trim_end_matches(ASIDE_SUFFIX).ends_with(".parquet"));
    let jobs = files.map(|entry| Origin::of(&place, entry).unwrap().unwrap().job.unwrap().0).collect();
    (place.has(SUCCESS_FILE).unwrap(), jobs)
}

fn assert_only(path: &str, act: Act, context: &str) {
    assert_eq!(seen(path), (!act.table().is_empty(), act.table()), "{context}");
}

/// Runs a test in a fresh folder on a disk, and in a fresh prefix of each cloud.
fn in_each_store(test: impl Fn(&str) + Sync) {
    let root = tempfile::tempdir().unwrap();
    let prefix = |scheme| format!("{scheme}://memory/{}/near", root.path().file_name().unwrap().display());
    let paths = [format!("{}/near", root.path().display()), prefix("s3"), prefix("gs"), prefix("abfss")];
    std::thread::scope(|scope| paths.iter().for_each(|path| _ = scope.spawn(|| test(path))));
}

/// In a folder that has had an `earlier` act, freezes another before each of its calls in turn while the `later` ones run.
/// `check` is then given the folder, and a text that quotes the call.
fn freeze_at_each_call(earlier: Act, frozen: Act, later: &'static [Act], check: impl Fn(&str, &str) + Sync) {
    const MORE_THAN_ITS_CALLS: usize = 18;
    let freeze_at = |number: usize| {
        in_each_store(|path| {
            assert_eq!(earlier.run(path), Outcome::Done);
            frozen.stage(path);
            let frozen_before = Arc::new(Mutex::new(None));
            let noted = frozen_before.clone();
            let own_path = path.to_owned();
            let mut calls = 0..;
            watch(path, move |call| {
                if calls.next() == Some(number) {
                    *noted.lock() = Some(call.to_owned());
                    WATCHERS.lock().remove(&own_path);
                    for act in later {
                        act.complete(&own_path);
                        assert_only(&own_path, *act, call);
                    }
                }
            });
            let _ = frozen.run(path);
            match frozen_before.lock().take() {
                Some(call) if number < MORE_THAN_ITS_CALLS => {
                    check(path, &format!("{frozen:?} woke before `{call}` in {path}"));
                }
                call => assert!(call.is_none() && number > 2),
            }
        });
    };
    std::thread::scope(|scope| {
        (0..=MORE_THAN_ITS_CALLS).for_each(|it| _ = scope.spawn(move || freeze_at(it)))
    });
}

#[test]
fn a_leader_that_wakes_at_any_step_leaves_a_later_table_whole() {
    let cases: [(_, _, &[_]); 8] = [
        (Act::Export(1), Act::Export(2), &[Act::Export(2), Act::Export(1)]),
        (Act::Export(1), Act::Export(2), &[Act::Export(1)]),
        (Act::Export(1), Act::Export(2), &[Act::Export(2), Act::ExportFailed]),
        (Act::Export(1), Act::Export(2), &[Act::Download(3)]),
        (Act::Export(1), Act::ExportFailed, &[Act::Export(1)]),
        (Act::Download(1), Act::Export(2), &[Act::Download(3)]),
        (Act::Download(1), Act::ExportFailed, &[Act::Download(3)]),
        (Act::Download(1), Act::Export(2), &[Act::Download(1)]),
    ];
    let run = |(earlier, frozen, later): (Act, Act, &'static [Act])| {
        freeze_at_each_call(earlier, frozen, later, |path, context| {
            assert_only(path, *later.last().unwrap(), context);
        });
    };
    std::thread::scope(|scope| cases.into_iter().for_each(|case| _ = scope.spawn(move || run(case))));
}

#[test]
fn a_removal_that_reaches_s3_late_leaves_a_later_marker() {
    let path = "s3://memory/late/near";
    Act::Export(1).complete(path);
    watch(path, move |call| {
        if call == "remove _SUCCESS" {
            WATCHERS.lock().remove(path);
            Act::Export(3).complete(path);
        }
    });
    assert_eq!(Act::Export(2).run(path), Outcome::Overtaken);
    assert_only(path, Act::Export(3), "the later table has lost its marker");
}

#[test]
fn a_table_that_stays_gets_back_the_marker_that_another_had_begun_to_remove() {
    let path = "s3://memory/buried/near";
    Act::Download(1).complete(path);
    watch(path, move |call| {
        if call == "remove _SUCCESS" {
            WATCHERS.lock().remove(path);
            let turn = super::Turn::open(&Place::at(path), Mode::Private).unwrap();
            assert_eq!(turn.take(None, |_, _| Ok(None)), Ok(Outcome::Done));
        }
    });
    assert_eq!(Act::Export(2).run(path), Outcome::Overtaken);
    assert_only(path, Act::Download(1), path);
}

#[test]
fn a_leader_that_is_frozen_once_it_has_proved_itself_changes_nothing() {
    for frozen in [Act::Export(2), Act::ExportFailed] {
        in_each_store(|path| {
            assert_eq!(Act::Download(1).run(path), Outcome::Done);
            frozen.stage(path);
            let publishing = frozen.folder(path).begin_publishing().unwrap().unwrap();
            assert_eq!(Act::Export(3).run(path), Outcome::Done);
            assert_eq!(frozen.folder(path).finish_publishing(publishing, false).unwrap(), Outcome::Overtaken);
            assert_only(path, Act::Export(3), path);
        });
    }
}

#[test]
fn a_download_and_an_export_that_overlap_leave_one_table() {
    freeze_at_each_call(Act::Export(1), Act::Download(2), &[Act::Export(3)], |path, context| {
        let (has_marker, jobs) = seen(path);
        assert!(
            has_marker && [Act::Download(2).table(), Act::Export(3).table()].contains(&jobs),
            "{context}"
        );
    });
}

#[test]
fn an_export_stages_again_what_a_download_has_removed_since_it_looked() {
    in_each_store(|path| {
        let folder = Act::Export(1).folder(path);
        Act::Export(1).complete(path);
        assert!(folder.prepare().unwrap().is_empty());
        Act::Download(2).complete(path);
        let finish = |has_staged_twice| publish(&folder, has_staged_twice);
        assert_eq!(finish(false), Ok(Outcome::Overtaken));
        assert!(finish(true).unwrap_err().to_string().contains("every node must share"));
        assert_only(path, Act::Download(2), path);
    });
}

#[test]
fn the_marker_stands_beside_one_whole_table_wherever_its_publisher_is_killed() {
    let acts = [Act::Export(1), Act::Export(2), Act::Download(3), Act::Download(4), Act::ExportFailed];
    for (earlier, later) in acts.into_iter().flat_map(|earlier| acts.map(|later| (earlier, later))) {
        in_each_store(|path| {
            assert_eq!(earlier.run(path), Outcome::Done);
            let own_path = path.to_owned();
            // In S3 the files of one step move at once, so only a sync finds the folder at rest.
            watch(path, move |call| {
                if call == "sync" || phantom_store::of(&own_path).moves() == Moves::ByRename {
                    let (has_marker, jobs) = seen(&own_path);
                    let is_whole = !jobs.is_empty() && [earlier.table(), later.table()].contains(&jobs);
                    assert!(is_whole || !has_marker, "{earlier:?}, then {later:?} before `{call}`");
                }
            });
            assert_eq!(later.run(path), Outcome::Done);
            assert_only(path, later, path);
            assert!(Place::at(path).entries().unwrap().iter().all(|entry| !entry.name.starts_with('.')));
        });
    }
}

#[test]
fn each_step_is_durable_before_the_next_and_before_success_is_reported() {
    let root = tempfile::tempdir().unwrap();
    let path = format!("{}/near", root.path().display());
    assert_eq!(Act::Export(1).run(&path), Outcome::Done);
    let calls = Arc::new(Mutex::new(Vec::<String>::new()));
    let noted = calls.clone();
    watch(&path, move |call| noted.lock().push(call.split('-').next().unwrap().to_owned()));
    let take_calls = || {
        let mut calls = std::mem::take(&mut *calls.lock());
        calls.retain(|call| !call.starts_with("prepare"));
        calls.dedup();
        calls.join(", ")
    };

    assert_eq!(Act::Download(2).run(&path), Outcome::Done);
    assert_eq!(
        take_calls(),
        "remove _SUCCESS, sync, reveal result.parquet, remove part, sync, reveal _SUCCESS, sync"
    );
    output::withdraw(&path, latest()).unwrap();
    assert_eq!(take_calls(), "remove _SUCCESS, sync, remove result.parquet, sync");
}

#[test]
fn a_table_that_is_set_aside_is_whole_somewhere_throughout() {
    for earlier in [Act::Download(1), Act::Export(1)] {
        in_each_store(|path| {
            let aside = output::aside(path);
            earlier.complete(path);
            assert!(!output::set_aside(path, replacing(&export_label(1, 0))).unwrap());
            let places = [path.to_owned(), aside.clone()];
            watch(path, move |call| {
                assert!(places.iter().rev().any(|it| seen(it) == (true, earlier.table())), "before `{call}`");
            });
            assert!(output::set_aside(path, latest()).unwrap());
            assert!(Place::at(path).entries().unwrap().is_empty());
            assert_eq!(seen(&aside), (true, earlier.table()));

            Act::Export(2).complete(path);
            output::forget_aside(path, latest()).unwrap();
            assert_only(path, Act::Export(2), "another has come");
            assert!(Place::at(&aside).entries().unwrap().is_empty());
        });
    }
}

#[test]
fn a_table_that_is_set_aside_may_be_removed_by_two_commands_at_once() {
    let root = tempfile::tempdir().unwrap();
    let path = format!("{}/near", root.path().display());
    Act::Download(1).complete(&path);
    assert!(output::set_aside(&path, latest()).unwrap());
    let own_path = path.clone();
    watch(&output::aside(&path), move |_| {
        WATCHERS.lock().remove(&output::aside(&own_path));
        output::forget_aside(&own_path, latest()).unwrap();
    });
    output::forget_aside(&path, latest()).unwrap();
    let has_raced = !WATCHERS.lock().contains_key(&output::aside(&path));
    assert!(has_raced && !std::fs::exists(output::aside(&path)).unwrap());
}

#[test]
fn a_download_that_cannot_be_uploaded_leaves_the_earlier_table() {
    let path = "s3://memory/unuploaded/near";
    assert_eq!(Act::Download(1).run(path), Outcome::Done);
    output::publish(path, "/dev/null/unreadable".as_ref(), latest()).unwrap_err();
    assert_only(path, Act::Download(1), path);
}

#[test]
fn no_table_is_written_into_another_nor_takes_its_marker() {
    let rows = file_of(json!({}));
    let tables: [&[(&str, &[u8])]; 6] = [
        &[("_SUCCESS", b""), ("day=1/part-0.parquet", &rows)],
        &[("day=1/part-0.csv", b"1,2")],
        &[("000000_0", &rows)],
        &[("ranks/more/000000_0", &rows)],
        &[("_SUCCESS", b"a manifest")],
        &[("_delta_log/0.json", b"{}")],
    ];
    for files in tables {
        in_each_store(|path| {
            for (name, bytes) in files {
                put(&format!("{path}/{name}"), bytes);
            }
            let names = || BTreeSet::from_iter(Place::at(path).entries().unwrap());
            let before = names();
            Act::Export(1).folder(path).prepare().unwrap_err();
            output::check(path, latest()).unwrap_err();
            output::withdraw(path, latest()).unwrap_err();
            assert_eq!(Act::ExportFailed.run(path), Outcome::Done);
            assert_eq!(names(), before);
        });
    }
    in_each_store(|path| {
        put(&format!("{path}/notes/monday.txt"), b"These are no table.");
        assert_eq!(Act::Export(1).run(path), Outcome::Done);
        output::create_parent(path).unwrap_err();
    });
    in_each_store(|path| {
        put(&format!("{path}/edges.parquet"), &rows);
        output::create_parent(path).unwrap();
        put(&format!("{path}/part-0.parquet"), &rows);
        output::create_parent(path).unwrap_err();
    });
    in_each_store(|path| {
        put(&format!("{path}/k=3/result.parquet"), &rows);
        output::create_parent(path).unwrap();
        put(&format!("{path}/day=1/hour=2/part-0.parquet"), &rows);
        output::create_parent(path).unwrap_err();
    });
}

#[test]
fn nothing_is_changed_at_or_below_the_root_of_a_table_that_names_its_files() {
    let summary = file_of(json!({}));
    let logs: [(&str, &[u8]); 5] = [
        ("_delta_log/00000000000000000000.json", b"{}"),
        ("metadata/00001-a.metadata.json", b"{}"),
        (".hoodie/hoodie.properties", b"a"),
        ("_spark_metadata/0", b"v1"),
        ("_metadata", &summary),
    ];
    for ((log, bytes), below) in
        logs.into_iter().flat_map(|log| ["", "/day=1", "/data/a/b"].map(|it| (log, it)))
    {
        for adopted in [Act::Export(1), Act::Download(1)] {
            in_each_store(|root| {
                let path = &format!("{root}{below}");
                adopted.complete(path);
                Act::Export(2).stage(path);
                put(&format!("{root}/{log}"), bytes);
                for later in [Act::Export(2), Act::ExportFailed] {
                    let folder = Folder { publisher: replacing(&export_label(2, 0)), ..later.folder(path) };
                    let error = publish(&folder, false).unwrap_err();
                    assert!(error.to_string().contains("names its own files"), "{error}");
                }
                output::withdraw(path, latest()).unwrap_err();
                output::set_aside(path, latest()).unwrap_err();
                assert_only(path, adopted, &format!("{log} in {root}, above {below}"));

                let fresh = &format!("{path}/day=2");
                Folder { publisher: replacing(&json!({"jobs": []})), ..Act::Export(2).folder(fresh) }
                    .create_destination()
                    .unwrap_err();
                output::check(fresh, latest()).unwrap_err();
                output::create_parent(fresh).unwrap_err();
                assert!(Place::at(path).entries().unwrap().iter().all(|entry| entry.name != "day=2"));
            });
        }
    }
}

#[test]
fn a_table_with_a_log_is_found_through_links_and_does_not_claim_its_neighbours() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| format!("{}/{name}", root.path().display());
    put(&at("table/_delta_log/0.json"), b"{}");
    for name in ["table/day=1/notes.txt", "elsewhere/metadata/notes.json", "elsewhere/_metadata"] {
        put(&at(name), b"These are no table.");
    }
    std::os::unix::fs::symlink(at("table/day=1"), at("latest")).unwrap();
    std::os::unix::fs::symlink(at("elsewhere"), at("table/day=2")).unwrap();
    for inside in ["latest", "latest/new/er", "table/day=2"] {
        output::check(&at(inside), latest()).unwrap_err();
    }
    for outside in ["table/../out", "table-2", "elsewhere/out"] {
        output::check(&at(outside), latest()).unwrap();
    }
}

fn put(path: &str, bytes: &[u8]) {
    let (folder, name) = path.rsplit_once('/').unwrap();
    let place = Place::at(folder);
    place.create().unwrap();
    let mut file = place.create_file(name, ".new").unwrap();
    file.write_all(bytes).and_then(|()| file.commit()).unwrap();
}

#[test]
fn a_link_that_is_planted_in_an_export_root_leads_no_call_out_of_it() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| format!("{}/{name}", root.path().display());
    assert_eq!(Act::Download(1).run(&at("private/near")), Outcome::Done);
    let folder = Folder { depth_in_root: 2, ..Act::Export(2).folder(&at("root/team/near")) };
    Act::Export(2).stage(&folder.path);
    let late = folder.begin_publishing().unwrap().unwrap();
    let base = root.path().to_owned();
    let path = folder.path.clone();
    watch(&folder.path, move |_| {
        WATCHERS.lock().remove(&path);
        std::fs::rename(base.join("root/team"), base.join("root/moved")).unwrap();
        std::os::unix::fs::symlink(base.join("private"), base.join("root/team")).unwrap();
    });
    assert_eq!(publish(&folder, false), Ok(Outcome::Done));
    assert!(folder.finish_publishing(late, false).is_err());
    assert!(folder.create_destination().is_err() && folder.prepare().is_err() && folder.stage(0, 0).is_err());
    assert!(Folder { shards: 0, ..folder }.begin_publishing().is_err());
    assert_only(&at("private/near"), Act::Download(1), "outside the root");
    assert_only(&at("root/moved/near"), Act::Export(2), "inside it");
}

#[test]
fn the_labels_of_earlier_builds_tell_a_joined_table_from_a_plain_one() {
    let shape = |label: serde_json::Value, column: &str| {
        Origin::from_label(&label.to_string(), &["id".into(), column.into()]).shape
    };
    let rank = json!({"job": 1, "name": "rank", "spec": {"algorithm": "pagerank"}});
    let dense = json!({"job": 2, "name": "dense", "spec": {"algorithm": "kcore", "k": 3}});
    assert_eq!(shape(json!({"jobs": [rank]}), "rank"), output::Shape::Exported);
    assert_eq!(shape(json!({"jobs": [rank]}), "rank_rank"), output::Shape::Joined);
    assert_eq!(shape(json!({"jobs": [dense]}), "dense"), output::Shape::Joined);
    assert_eq!(shape(json!({"jobs": [rank, dense]}), "rank_rank"), output::Shape::Joined);
}

#[test]
fn a_command_that_wakes_at_any_step_of_setting_a_table_aside_takes_no_copy_that_another_has_set_aside() {
    let freeze_at = |earlier: Act, number: usize, later: Option<Act>| {
        in_each_store(|path| {
            assert_eq!(earlier.run(path), Outcome::Done);
            let aside = output::aside(path);
            let calls = Arc::new(Mutex::new(0..));
            for watched in [path, &aside] {
                let own_path = path.to_owned();
                let calls = calls.clone();
                watch(watched, move |_| {
                    if calls.lock().next() == Some(number) {
                        WATCHERS.lock().remove(&own_path);
                        WATCHERS.lock().remove(&output::aside(&own_path));
                        later.into_iter().for_each(|act| act.complete(&own_path));
                        output::set_aside(&own_path, latest()).unwrap();
                    }
                });
            }
            let _ = output::set_aside(path, latest());
            let last = later.filter(|_| calls.lock().start > number).unwrap_or(earlier);
            assert_eq!(seen(&aside), (true, last.table()), "{earlier:?}, {number}, {later:?} in {path}");
        });
    };
    std::thread::scope(|scope| {
        for earlier in [Act::Download(1), Act::Export(1)] {
            for (number, later) in (0..16).flat_map(|it| [(it, None), (it, Some(Act::Download(2)))]) {
                scope.spawn(move || freeze_at(earlier, number, later));
            }
        }
    });
}

#[test]
fn a_want_of_descriptors_is_waited_out_and_a_refusal_is_not() {
    for (errno, may_pass) in [(Errno::MFILE, true), (Errno::NFILE, true), (Errno::ACCESS, false)] {
        let error = super::cannot_write("out", errno.into());
        assert_eq!(error.outage().is_some_and(|outage| outage.has_answered), may_pass, "{errno}");
    }
}

#[test]
fn the_export_of_a_job_that_has_since_failed_spares_its_own_table() {
    for earlier in [Act::Export(5), Act::Download(5)] {
        in_each_store(|path| {
            earlier.complete(path);
            for (job, left) in [((5, 0), earlier), ((5, 1), Act::ExportFailed)] {
                let folder = Folder {
                    publisher: replacing(&export_label(job.0, job.1)),
                    ..Act::ExportFailed.folder(path)
                };
                assert_eq!(publish(&folder, false).unwrap(), Outcome::Done);
                assert_only(path, left, &format!("after the failure of {job:?}"));
            }
        });
    }
}
