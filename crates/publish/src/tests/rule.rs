//! Every command against every earlier table, and tables that would lie in one another.

use super::*;
use crate::Shape;

const SHAPES: [Shape; 4] = [Shape::Chosen, Shape::Downloaded, Shape::Exported, Shape::Joined];

/// A command for the one job of a batch.
#[derive(Clone, Copy, Debug)]
struct Command {
    shape: Shape,
    batch: u64,
    has_failed: bool,
    replace: bool,
}

impl Command {
    fn new(shape: Shape, batch: u64) -> Self {
        Self { shape, batch, has_failed: false, replace: false }
    }

    fn label(self) -> serde_json::Value {
        let top = (self.shape == Shape::Chosen).then_some(1);
        let job = json!({"job": self.batch, "submitted_at": self.batch, "top": top});
        match self.shape {
            Shape::Chosen | Shape::Downloaded => job,
            shape => json!({"jobs": [job], "joined": shape == Shape::Joined}),
        }
    }

    /// Runs it. Unless it `looks_first`, a download leaves every decision to its turn.
    fn run(self, path: &str, looks_first: bool) -> Result<(), Error> {
        let publisher = Publisher { replace: self.replace, ..replacing(&self.label()) };
        if matches!(self.shape, Shape::Exported | Shape::Joined) {
            return self.export(&self.folder(path));
        }
        if self.has_failed {
            return output::withdraw(path, publisher);
        }
        if looks_first {
            output::check(path, publisher)?;
        }
        output::create_folder(path).unwrap();
        let drafts = output::drafts_folder(path).map_or_else(std::env::temp_dir, Into::into);
        let mut draft = tempfile::NamedTempFile::new_in(drafts).unwrap();
        draft.write_all(&file_of(self.label())).unwrap();
        output::publish(path, draft.path(), publisher)
    }

    fn folder(self, path: &str) -> Folder {
        let publisher = Publisher { replace: self.replace, ..replacing(&self.label()) };
        let version = format!("{:08x}{:08x}", self.batch, self.shape as u8);
        let shards = if self.has_failed { 0 } else { SHARDS };
        Folder { path: path.into(), depth_in_root: 0, version, shards, publisher }
    }

    fn export(self, folder: &Folder) -> Result<(), Error> {
        folder.create_destination()?;
        for shard in folder.prepare()? {
            let mut file = folder.stage(shard, 0).unwrap();
            file.write_all(&file_of(self.label())).and_then(|()| file.commit()).unwrap();
        }
        match folder.begin_publishing()?.map(|turn| folder.finish_publishing(turn, false)).transpose()? {
            Some(Outcome::Overtaken) => self.export(folder),
            _ => Ok(()),
        }
    }
}

/// Each name in a folder, with what its footer says.
fn files(path: &str) -> Vec<(String, Option<Origin>)> {
    let place = Place::at(path);
    let entries = place.entries().unwrap();
    entries.iter().map(|entry| (entry.name.clone(), Origin::of(&place, entry).unwrap())).collect()
}

#[test]
fn a_table_goes_only_if_that_was_asked_for_and_never_for_an_earlier_batch_or_a_lesser_shape() {
    let meet = |found: Command, command: Command| {
        in_each_store(|path| {
            found.run(path, true).unwrap();
            let before = files(path);
            let outcome = command.run(path, false);
            let context = format!("{command:?} met {found:?} in {path}: {outcome:?}");
            let fits = match found.shape {
                Shape::Joined => command.shape == Shape::Joined,
                Shape::Exported => command.shape != Shape::Chosen,
                _ => true,
            };
            let is_repeat = (command.shape, command.batch) == (found.shape, found.batch);
            let is_recent =
                command.batch > found.batch || (command.batch == found.batch && !command.has_failed);
            if !(command.replace && fits && is_recent) {
                assert_eq!(files(path), before, "{context}");
                assert!(command.has_failed || outcome.is_ok() == is_repeat, "{context}");
            } else if command.has_failed {
                assert_eq!(files(path), [], "{context}");
            } else {
                let own = replacing(&command.label()).table;
                assert!(outcome.is_ok() && seen(path).0, "{context}");
                assert!(files(path).iter().filter_map(|file| file.1).all(|it| it == own), "{context}");
            }
        });
    };
    for (found, shape) in SHAPES.into_iter().flat_map(|found| SHAPES.map(|shape| (found, shape))) {
        for (has_failed, replace) in [(false, false), (false, true), (true, false), (true, true)] {
            (1..=3).for_each(|batch| {
                meet(Command::new(found, 2), Command { shape, batch, has_failed, replace })
            });
        }
    }
}

#[test]
fn of_two_tables_that_would_lie_in_one_another_only_one_appears_wherever_the_first_is_frozen() {
    let race = |number: usize, below: &str, inner: Shape, is_outer_frozen: bool| {
        in_each_store(|path| {
            let outer = (Command::new(Shape::Joined, 1), path.to_owned());
            let inner = (Command::new(inner, 1), format!("{path}/{below}"));
            let [frozen, rival] = if is_outer_frozen { [outer, inner] } else { [inner, outer] };
            let watched = frozen.1.clone();
            let own_rival = rival.clone();
            let mut calls = 0..;
            watch(&frozen.1, move |_| {
                if calls.next() == Some(number) {
                    WATCHERS.lock().remove(&watched);
                    let _ = own_rival.0.run(&own_rival.1, true);
                }
            });
            let _ = frozen.0.run(&frozen.1, true);
            let _ = rival.0.run(&rival.1, true);
            assert!(seen(&frozen.1).0 != seen(&rival.1).0, "{frozen:?} was frozen at call {number}");
            assert!(!seen(path).0 || seen(&format!("{path}/{below}")).1.is_empty());
        });
    };
    std::thread::scope(|scope| {
        for (below, inner) in [("parts", Shape::Exported), ("more/parts", Shape::Downloaded)] {
            for (number, is_outer_frozen) in (0..9).flat_map(|it| [(it, false), (it, true)]) {
                scope.spawn(move || race(number, below, inner, is_outer_frozen));
            }
        }
    });
}

#[test]
fn a_part_that_an_overtaken_turn_may_yet_copy_is_one_of_its_successors() {
    let path = "s3://memory/late-copy/near";
    let begun = Arc::new(Mutex::new(String::new()));
    let noted = begun.clone();
    watch(path, move |call| {
        if let Some(name) = call.strip_prefix("reveal ").filter(|_| WATCHERS.lock().remove(path).is_some()) {
            *noted.lock() = name.to_owned();
            Act::Export(1).complete(path);
        }
    });
    assert_eq!(Act::Export(1).run(path), Outcome::Overtaken);
    put(&format!("{path}/{}", begun.lock()), &file_of(export_label(1, 0)));
    assert_only(path, Act::Export(1), "the late copy has added a file");
}

#[test]
fn a_users_file_is_not_taken_for_a_draft() {
    for act in [Act::Download(1), Act::Export(1)] {
        in_each_store(|path| {
            put(&format!("{path}/.draft-report"), b"mine");
            act.complete(path);
            assert!(Place::at(path).has(".draft-report").unwrap());
        });
    }
}

#[test]
fn no_destination_may_mark_a_folder_above_it_as_a_table() {
    for name in [
        "_versions",
        "metadata/v1.metadata.json",
        "_delta_log",
        ".hoodie",
        "_temporary",
        "_SUCCESS",
        ".publishing-0123456789abcdef",
    ] {
        output::check_destination(&format!("/root/{name}/ranks")).unwrap_err();
    }
    output::check_destination("/root/versions/_ranks").unwrap();
}

#[test]
fn a_command_that_still_waits_does_not_fill_a_folder_that_a_later_failure_has_left_empty() {
    for failed in [1, 3] {
        in_each_store(|parent| {
            let path = &format!("{parent}/near");
            let waiting = Command::new(Shape::Downloaded, 2);
            let table = replacing(&waiting.label()).table;
            crate::awaited::begin(path, table).unwrap();
            Command { has_failed: true, ..Command::new(Shape::Downloaded, failed) }.run(path, true).unwrap();
            assert_eq!(waiting.run(path, true).is_ok(), failed < 2);
            assert_eq!(seen(path).0, failed < 2);
            crate::awaited::end(path, table, true).unwrap();
            assert!(Place::at(parent).entries().unwrap().iter().all(|entry| entry.name == "near"));
        });
    }
}

#[test]
fn a_folder_that_a_failed_export_has_left_empty_takes_no_earlier_table() {
    for shape in [Shape::Downloaded, Shape::Exported] {
        in_each_store(|parent| {
            let path = &format!("{parent}/near");
            for batch in [2, 3] {
                Command { has_failed: true, ..Command::new(Shape::Exported, batch) }.run(path, true).unwrap();
            }
            assert_eq!(files(&format!("{parent}/.awaited-near")).len(), 1);
            let refusal = Command::new(shape, 2).run(path, true).unwrap_err();
            assert!(refusal.to_string().contains("has failed") && !seen(path).0, "{refusal}");
            // The job that failed has been run again.
            Command::new(Shape::Exported, 3).run(path, true).unwrap();
            assert_eq!(files(parent), [("near".to_owned(), None)]);
        });
    }
}

#[test]
fn an_export_that_waits_or_is_being_written_hears_of_a_later_downloads_failure() {
    for (failed, is_being_written) in [(1, false), (3, false), (3, true)] {
        in_each_store(|parent| {
            let path = &format!("{parent}/near");
            let export = Command::new(Shape::Exported, 2);
            let folder = export.folder(path);
            match is_being_written {
                true => {
                    folder.create_destination().and_then(|()| folder.prepare()).unwrap();
                    let mut file = folder.stage(0, 0).unwrap();
                    file.write_all(&file_of(export.label())).and_then(|()| file.commit()).unwrap();
                }
                false => folder.announce().unwrap(),
            }
            Command { has_failed: true, ..Command::new(Shape::Downloaded, failed) }.run(path, true).unwrap();
            assert_eq!(export.run(path, true).is_ok(), failed < 2);
            assert_eq!(seen(path).0, failed < 2);
        });
    }
}

#[test]
fn the_export_of_a_job_that_was_run_again_deletes_no_file_unasked() {
    for (replace, shards) in [(false, SHARDS), (false, SHARDS + 1), (true, SHARDS)] {
        in_each_store(|path| {
            let export = Command { replace, ..Command::new(Shape::Exported, 1) };
            export.run(path, true).unwrap();
            let before = files(path);
            let outcome = export.export(&Folder { version: "f".repeat(16), shards, ..export.folder(path) });
            assert_eq!(outcome.is_ok(), shards == SHARDS, "{outcome:?}");
            assert_eq!(files(path) == before, !replace);
        });
    }
}

#[test]
fn a_repeated_download_changes_no_file_unasked() {
    for replace in [false, true] {
        in_each_store(|path| {
            let download = Command { replace, ..Command::new(Shape::Downloaded, 1) };
            let sizes =
                || Vec::from_iter(Place::at(path).entries().unwrap().into_iter().map(|it| (it.name, it.len)));
            download.run(path, true).unwrap();
            // The same table in other bytes.
            let mut label = download.label();
            label["padding"] = "12345678".into();
            put(&format!("{path}/result.parquet"), &file_of(label));
            let before = sizes();
            download.run(path, true).unwrap();
            assert!(seen(path).0);
            assert_eq!(sizes() == before, !replace);
        });
    }
}

#[test]
fn a_repeated_download_keeps_no_damaged_file() {
    for replace in [false, true] {
        in_each_store(|path| {
            let download = Command { replace, ..Command::new(Shape::Downloaded, 1) };
            download.run(path, true).unwrap();
            let mut damaged = file_of(download.label());
            damaged[20] ^= 1;
            put(&format!("{path}/result.parquet"), &damaged);
            let refusal = download.run(path, true).err().map(|error| error.to_string());
            assert_eq!(refusal.is_some_and(|it| it.contains("give --replace")), !replace);
        });
    }
}

#[test]
fn a_turn_that_was_left_behind_makes_a_repeated_export_delete_no_file() {
    in_each_store(|path| {
        let export = Command::new(Shape::Exported, 1);
        export.run(path, true).unwrap();
        let before = files(path);
        crate::Turn::open(&Place::at(path), phantom_store::Mode::Private).unwrap().leave_open();
        export.run(path, true).unwrap();
        assert_eq!(files(path), before);
    });
}

#[test]
fn a_download_that_is_too_large_to_copy_ends_with_its_turn() {
    let path = "s3://memory/late-upload/near";
    let earlier = Command::new(Shape::Downloaded, 1).label();
    let mut draft = tempfile::NamedTempFile::new().unwrap();
    draft.write_all(&[vec![0; 12 << 20], file_of(earlier.clone())].concat()).unwrap();
    watch(path, move |call| {
        if call.starts_with("reveal") && WATCHERS.lock().remove(path).is_some() {
            Command::new(Shape::Downloaded, 2).run(path, true).unwrap();
        }
    });
    output::publish(path, draft.path(), replacing(&earlier)).unwrap_err();
    assert_eq!(seen(path), (true, vec![2]));
}
