//! What only Google's and Azure's stores need.

use phantom_store::objects::Object;

use super::*;

#[test]
fn a_server_that_ignores_conditions_is_refused_before_anything_is_staged_or_changed() {
    for scheme in ["gs", "abfss"] {
        Act::Export(1).complete(&format!("{scheme}://memory/ignored/near"));
        let path = format!("{scheme}://careless/ignored/near");
        let before = Place::at(&path).entries().unwrap();
        for error in [
            Act::Export(2).folder(&path).prepare().map(drop),
            Act::ExportFailed.folder(&path).begin_publishing().map(drop),
            output::withdraw(&path, latest()),
        ] {
            assert!(error.unwrap_err().to_string().contains("ignores the condition of a copy"));
        }
        assert_eq!(Place::at(&path).entries().unwrap(), before);
    }
}

/// The server has read the copy's source, so the end of the turn does not stop it.
#[test]
fn a_copy_that_the_server_ends_late_adds_no_file_to_a_later_table() {
    for (scheme, later) in [("gs", Act::Export(3)), ("abfss", Act::Download(3)), ("abfss", Act::ExportFailed)]
    {
        let path = format!("{scheme}://memory/late-copy/{later:?}/near");
        Act::Export(1).complete(&path);
        let own_path = path.clone();
        watch(&path, move |call| {
            if !call.starts_with("reveal result") {
                return;
            }
            WATCHERS.lock().remove(&own_path);
            let place = Place::at(&own_path);
            let turn = place.entries().unwrap().into_iter().find(|it| it.name.starts_with(".publishing-"));
            let source = Object::at(&place.show(&format!("{}/part-0", turn.unwrap().name))).unwrap();
            let kept = Object::at(&format!("{own_path}-kept")).unwrap();
            source.clone().copy(kept.clone()).unwrap();
            later.complete(&own_path);
            kept.copy(source).unwrap();
        });
        let turn = crate::Turn::open(&Place::at(&path), Mode::Private).unwrap();
        let draft = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&draft, file_of(json!({"job": 2, "submitted_at": 0}))).unwrap();
        let new = vec![(crate::Source::Local(draft.path().into()), crate::RESULT_FILE.to_owned())];
        let outcome = turn.take(None, |_, _| Ok(Some(crate::Change { new, ..Default::default() })));
        assert_eq!(outcome, Ok(Outcome::Overtaken));
        assert_only(&path, later, &path);
    }
}

#[test]
fn the_marker_never_stands_beside_a_claim() {
    for scheme in ["gs", "abfss"] {
        let path = format!("{scheme}://memory/claimed/near");
        Act::Download(1).complete(&path);
        let place = Place::at(&path);
        watch(&path, move |call| {
            assert!(call != "reveal result.parquet" || !place.has(SUCCESS_FILE).unwrap())
        });
        Act::Download(2).complete(&path);
        assert_only(&path, Act::Download(2), &path);
    }
}
