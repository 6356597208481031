//! An export that ends while its nodes are still writing.

use std::sync::Arc;

use api::{ErrorKind, ExportRequest};
use phantom_protocol::ExportFile;

use super::*;
use crate::ids::ExportKey;
use crate::runs::Work;

#[test]
fn reports_that_come_after_a_deposed_leader_has_ended_an_export_are_ignored() {
    let file = ExportFile { table: 0, shard: 0 };
    for event in [Event::Staged(file), Event::Failed(Fault::Unreadable("gone".into()))] {
        let mut rig = Rig::new(2, None);
        rig.submit(vec![lone(0, "a")]);
        rig.finish();
        let key = ExportKey("key".into());
        let request = ExportRequest { jobs: vec![JobId(1)], to: "/out".into(), ..Default::default() };
        let subject = crate::queries::results::export_subject(rig.cluster.view(), &request).unwrap();
        let plan = Arc::new(crate::export_plan::plan(&request, subject, config().algorithms).unwrap());
        rig.act(|cluster| cluster.begin_export(&key, &request, plan)).unwrap();
        rig.act(|cluster| cluster.note_export_prepared(&key, vec![file]));
        let work = Work::Export(key.clone());
        let run = rig.cluster.runs.attempt_at(&work).expect("the nodes are writing").run;

        rig.act(|cluster| cluster.end_export(&key, Err(ErrorKind::NotLeader.because("deposed"))));
        (0..2).for_each(|node| rig.tell(node, Report::Run(run, event.clone())));
        assert!(rig.cluster.runs.attempt_at(&work).is_none());
    }
}
