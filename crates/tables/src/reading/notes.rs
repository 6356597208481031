//! What one process learns while it reads its splits of a plan.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_store::file::File;
use phantom_store::stamp::Stamp;

use crate::{Digest, Error, Extents, Split};

/// The versions of the files that a process has read for one plan. Clones share them.
#[derive(Clone, Default)]
pub struct Notes(Arc<Mutex<Noted>>);

#[derive(Default)]
struct Noted {
    /// By path.
    stamps: BTreeMap<String, Stamp>,
    /// By path, for the files that have been hashed whole.
    digests: BTreeMap<String, Digest>,
    /// By table and path, for the rows that a filter has been given.
    extents: BTreeMap<(usize, String), Extents>,
}

impl Notes {
    /// The digest of this process's copy of the file at `path`, if it has been [kept](Self::keep_digest).
    pub fn digest_of(&self, path: &str) -> Option<Digest> {
        self.0.lock().digests.get(path).copied()
    }

    /// Keeps the `digest` of all blocks of the file at `path`. It stays true, since no other version is read with these notes.
    pub fn keep_digest(&self, path: &str, digest: Digest) {
        self.0.lock().digests.insert(path.to_owned(), digest);
    }

    /// Those of all rows that this process has read of a `split`'s file, whether the filter kept them or not.
    pub fn extents_of(&self, split: &Split) -> Extents {
        self.0
            .lock()
            .extents
            .get(&(split.table_number(), split.path().to_owned()))
            .cloned()
            .unwrap_or_default()
    }

    pub(crate) fn widen_extents(&self, table: usize, path: &str, extents: Extents) {
        self.0.lock().extents.entry((table, path.to_owned())).or_default().widen(extents);
    }

    /// `file`, with the stamp that it had when this process first read it. The plan's may be of another machine.
    pub(crate) fn pin(&self, file: &File) -> Result<File, Error> {
        let known = self.0.lock().stamps.get(&file.path).copied();
        let Some(now) = (if known.is_some() { known } else { file.stamp_here()? }) else {
            return Ok(file.clone());
        };
        let first = *self.0.lock().stamps.entry(file.path.clone()).or_insert(now);
        Ok(File { stamp: Some(first), ..file.clone() })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn another_machine_reads_a_copy_of_the_same_age_and_then_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("edges.csv");
        let put = |text: &str, seconds| {
            let draft = folder.path().join("draft");
            fs::write(&draft, text).unwrap();
            fs::File::open(&draft).unwrap().set_modified(UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
            fs::rename(draft, &path).unwrap();
        };
        put("1,2", 100);
        let mut planned = File::on_disk(path.to_str().unwrap(), &fs::metadata(&path).unwrap()).with_ends();
        planned.stamp = planned.stamp.map(|stamp| stamp.taken_elsewhere(-60));
        let read = |notes: &Notes| notes.pin(&planned)?.head(3);

        let notes = Notes::default();
        assert_eq!(read(&notes).unwrap(), "1,2");
        put("3,4", 100);
        assert!(read(&notes).unwrap_err().to_string().contains("changed during the load"));
        put("3,4", 101);
        assert!(read(&Notes::default()).unwrap_err().to_string().contains("changed during the load"));
    }

    /// A file that holds `text`, and a plan of it that another machine made `delay` seconds from now.
    fn planned_elsewhere(text: &str, delay: i64) -> (tempfile::NamedTempFile, File) {
        let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        fs::write(&file, text).unwrap();
        let mut planned =
            File::on_disk(file.path().to_str().unwrap(), &fs::metadata(&file).unwrap()).with_ends();
        planned.stamp = planned.stamp.map(|stamp| stamp.taken_elsewhere(delay));
        (file, planned)
    }

    fn with_middle(row: &str) -> String {
        format!("{0}{row}\n{0}", "1,2\n".repeat(10_000))
    }

    #[test]
    fn another_machine_refuses_a_replacement_of_the_same_age_that_came_before_its_first_read() {
        let (file, planned) = planned_elsewhere(&with_middle("3,4"), -60);
        let age = fs::metadata(&file).unwrap().modified().unwrap();
        // The kernel's clock for files moves in ticks.
        std::thread::sleep(Duration::from_millis(30));
        fs::write(&file, with_middle("5,6")).unwrap();
        file.as_file().set_modified(age).unwrap();
        assert!(Notes::default().pin(&planned).is_err());
    }

    #[test]
    fn another_machine_refuses_a_copy_of_the_same_length_that_begins_or_ends_in_another_way() {
        let rows = with_middle("3,4");
        for other in [format!("5,6\n{rows}1,2\n"), format!("1,2\n{rows}5,6\n")] {
            let (file, planned) = planned_elsewhere(&format!("1,2\n{rows}1,2\n"), 60);
            fs::write(&file, other).unwrap();
            assert!(Notes::default().pin(&planned).is_err());
        }
    }

    #[test]
    fn another_machine_refuses_a_copy_that_differs_in_what_the_plan_was_made_from() {
        let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        fs::write(&file, with_middle("3,4")).unwrap();
        let planned = File::on_disk(file.path().to_str().unwrap(), &fs::metadata(&file).unwrap()).with_ends();
        let mut planned = planned.based_on(0..50_000).unwrap();
        planned.stamp = planned.stamp.map(|stamp| stamp.taken_elsewhere(60));
        assert!(Notes::default().pin(&planned).is_ok());
        fs::write(&file, with_middle("5,6")).unwrap();
        assert!(Notes::default().pin(&planned).is_err());
    }

    #[test]
    fn another_machine_reads_its_own_copy_of_any_age_if_it_was_there_before_the_plan() {
        let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        let mut planned =
            File::on_disk(file.path().to_str().unwrap(), &fs::metadata(&file).unwrap()).with_ends();
        planned.stamp = planned.stamp.map(|stamp| stamp.taken_elsewhere(60));
        planned.version = "100.0".to_owned();
        assert!(Notes::default().pin(&planned).unwrap().open().is_ok());
    }
}
