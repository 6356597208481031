//! A file with the size and the time of the one that was loaded need not be the same.

use std::fs;
use std::path::Path;

use super::*;

/// Unpacks an archive with fixed times into a `folder`, and returns a request with this `key` to load it as `h`.
pub(super) fn unpack(folder: &Path, rows: &str, key: &str) -> Request {
    let [draft, path] = ["draft", "edges.csv"].map(|name| folder.join(name));
    fs::write(&draft, rows).unwrap();
    fs::File::open(&draft).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    fs::rename(draft, &path).unwrap();
    let files = api::Files { edges: vec![path.display().to_string()], ..Default::default() };
    Request::new(LoadRequest { source: api::Source::Files(files), ..load_request(key, "h", 0, None).load })
}

#[test]
fn a_load_is_repeated_and_a_job_rerun_only_on_the_same_bytes() {
    for (rows, is_same) in [("1,2\n", true), ("3,4\n", false)] {
        let folder = tempfile::tempdir().unwrap();
        let mut rig = Rig::new(2, None);
        rig.begin(&unpack(folder.path(), "1,2\n", "monday")).unwrap();
        rig.submit_to("h", vec![lone(0, "ann")], 0);
        rig.act(|cluster| cluster.cancel(JobId(1))).unwrap();

        let request = unpack(folder.path(), rows, "retry");
        let planned = crate::source::plan(request.load.source.clone()).unwrap();
        let repeat = rig.act(|cluster| cluster.take_load(&request, planned, Default::default()));
        assert_eq!(repeat.is_ok(), is_same);
        rig.act(|cluster| cluster.remove_graph("h", None)).unwrap();
        rig.begin(&request).unwrap();
        assert_eq!(rig.act(|cluster| cluster.rerun(JobId(1))).is_ok(), is_same);
    }
}
