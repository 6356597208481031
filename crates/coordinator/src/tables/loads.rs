//! The records of the loads that have not ended, whichever leader accepted them.

use std::collections::BTreeMap;

use phantom_protocol::RunId;

use super::records::{LoadRecord, Record};
use crate::context::Context;

pub struct AcceptedLoads(pub(super) BTreeMap<RunId, LoadRecord>);

impl AcceptedLoads {
    pub fn get(&self, id: RunId) -> Option<&LoadRecord> {
        self.0.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &LoadRecord> {
        self.0.values()
    }

    pub fn put(&mut self, record: LoadRecord, cx: &mut Context) {
        cx.write(record.put());
        self.0.insert(record.id, record);
    }

    pub fn take(&mut self, id: RunId, cx: &mut Context) -> Option<LoadRecord> {
        self.0.remove(&id).inspect(|record| cx.write(record.delete()))
    }
}
