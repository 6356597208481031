//! A grant that closes a column is accepted only if no user can load that column from a root.

use std::collections::BTreeSet;

use super::*;
use crate::queries::load_roots;

/// A load root with one file, which has a column `wage`.
struct Root(tempfile::TempDir);

impl Root {
    fn new() -> Self {
        let root = Self(tempfile::tempdir().unwrap());
        std::fs::write(root.file(), "src,dst,wage\n1,2,4711\n").unwrap();
        root
    }

    fn file(&self) -> String {
        self.0.path().join("pay.csv").display().to_string()
    }

    fn roots(&self) -> Vec<String> {
        vec![self.0.path().display().to_string()]
    }

    fn request(&self, loader: Option<&str>) -> Request {
        let files = api::Files {
            edges: vec![self.file()],
            edge_columns: vec!["wage".into()],
            load_roots: self.roots(),
            roots: loader.map(|_| self.roots()),
            ..Default::default()
        };
        let source = api::Source::Files(files);
        Request::new(LoadRequest { source, ..load_request("k", "night", 0, loader).load })
    }
}

fn closing(giver: Option<&str>, user: &str, column: &str) -> api::Grant {
    let granted_by = giver.map(String::from);
    api::Grant { pattern: "n*".into(), user: user.into(), except: vec![column.into()], granted_by }
}

/// Each loader, with everyone who can grant what they load.
const LOADERS_AND_GIVERS: [(Option<&str>, Option<&str>); 3] =
    [(None, None), (Some("bob"), None), (Some("bob"), Some("bob"))];

#[test]
fn a_grant_is_refused_whoever_loads_the_column_and_however_far_that_has_come() {
    let root = Root::new();
    for (loader, giver) in LOADERS_AND_GIVERS {
        for stage in ["running", "interrupted", "loaded"] {
            let mut rig = Rig::new(3, None);
            rig.loads_hang = stage != "loaded";
            rig.begin(&root.request(loader)).unwrap();
            if stage == "interrupted" {
                rig.hand_over();
            }
            let accepts = |grant: &api::Grant, gone: &BTreeSet<String>| {
                load_roots::check_grant(rig.cluster.view(), grant, &root.roots(), gone).is_ok()
            };
            let case = format!("{giver:?} grants what {loader:?} has {stage}");
            let none = BTreeSet::new();
            let grant = closing(giver, "ann", "wage");
            assert!(!accepts(&grant, &none), "{case}");
            assert!(accepts(&closing(giver, "ann", "other"), &none), "{case}");
            assert!(accepts(&closing(Some("eve"), "ann", "wage"), &none), "{case}");
            assert_eq!(accepts(&closing(None, "bob", "wage"), &none), loader.is_some(), "{case}");
            let deleted = load_roots::paths_closed_by(rig.cluster.view(), &grant);
            assert_eq!(accepts(&grant, &deleted), loader.is_some() && stage == "loaded", "{case}");
        }
    }
}

#[test]
fn so_is_a_load_that_comes_second_and_only_the_giver_learns_whose_grant_it_met() {
    let root = Root::new();
    for (loader, giver) in LOADERS_AND_GIVERS {
        let mut rig = Rig::new(3, None);
        rig.act(|cluster| cluster.grant(closing(giver, "ann.lee", "wage"))).unwrap();
        let load = root.request(loader).load;
        let planned = crate::source::plan(load.source.clone()).unwrap();
        let refusal = load_roots::check_load(rig.cluster.view(), &load, &planned).unwrap_err();
        assert_eq!(refusal.message.contains("ann.lee"), loader == giver, "{refusal}");
    }
}

#[test]
fn a_job_that_awaited_anothers_load_is_told_of_its_cancellation_but_not_of_its_refusal() {
    for is_refused in [true, false] {
        let request = load_request("own", "h", 1000, None);
        let mut rig = Rig::new(3, None);
        rig.loads_hang = true;
        rig.begin(&request).unwrap();
        let submission = Submission { graph: "h".into(), ..rig.submission(vec![lone(0, "bob")]) };
        rig.act(|cluster| cluster.submit(submission)).unwrap();
        rig.hand_over();
        let refusal = api::ErrorKind::Conflict.because("a secret");
        match is_refused {
            true => rig.act(|cluster| cluster.note_refused_load(&request, &refusal)),
            false => rig.act(|cluster| cluster.cancel_load("h", None)).unwrap(),
        }
        let error = rig.job(1).error.unwrap();
        assert!(error.contains(if is_refused { "only whoever asked" } else { "cancelled" }), "{error}");
    }
}
