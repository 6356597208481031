//! What the catalogue keeps, as JSON: little, and nothing that grows with both jobs and shards.
//!
//! Later builds must read what this one writes, so a field is never renamed on disk, and a new one has a default.

mod history;
mod jobs;
mod nodes;
mod passes;
mod requests;
mod snapshots;
mod splits;

use std::fmt::Display;

use phantom_api::{BatchId, JobId, Process};
use phantom_catalogue::{Change, Contents};
use phantom_protocol::RunId;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::history::*;
pub use self::jobs::*;
pub use self::nodes::*;
pub use self::passes::*;
pub use self::requests::*;
pub use self::snapshots::*;
use crate::fingerprint::Fingerprint;
use crate::ids::PassId;

/// A value that is stored under `{TABLE}/{key}`.
pub trait Record: Serialize + DeserializeOwned {
    const TABLE: &str;
    type Key: Display + Ord;

    fn key(&self) -> Self::Key;

    /// Whether the nodes may hold data that only a record of this table accounts for.
    const REFERS_TO_DATA: bool = matches!(Self::TABLE.as_bytes(), b"snapshot" | b"batch" | b"job" | b"pass");

    /// Its name in the catalogue.
    fn name(&self) -> String {
        format!("{}/{}", Self::TABLE, self.key())
    }

    fn put(&self) -> Change {
        let value = serde_json::to_vec(self).expect("a record is JSON");
        // The catalogue keeps these bytes, and would keep the room that they had to grow in too.
        Change::Put(self.name(), value.into_boxed_slice().into())
    }

    fn delete(&self) -> Change {
        Change::Delete(self.name())
    }

    /// Every name in this table, with its record or the reason that it cannot be read.
    fn rows(contents: &Contents) -> impl Iterator<Item = (&String, Result<Self, String>)> {
        let prefix = format!("{}/", Self::TABLE);
        let rows = contents.range(prefix.clone()..).take_while(move |(name, _)| name.starts_with(&prefix));
        rows.map(|(name, value)| match serde_json::from_slice::<Self>(value) {
            Ok(record) if record.name() == *name => (name, Ok(record)),
            Ok(record) => (name, Err(format!("it calls itself {}", record.name()))),
            Err(error) => (name, Err(error.to_string())),
        })
    }
}

macro_rules! tables {
    ($($record:ty => $table:literal, $key:ty, |$this:ident| $find:expr;)*) => {$(
        impl Record for $record {
            const TABLE: &str = $table;
            type Key = $key;

            fn key(&self) -> $key {
                let $this = self;
                $find
            }
        }
    )*};
}

tables! {
    RootRecord => "cluster", u64, |root| root.cluster.0;
    PastStamps => "stamps", RunId, |past| *past.0.end();
    VotersRecord => "voters", &'static str, |_voters| "all";
    NodeRecord => "node", String, |node| node.process.id.clone();
    Process => "coordinator", String, |process| process.id.clone();
    TokenRecord => "token", String, |record| record.token.user.clone();
    GrantRecord => "grant", String, |it| Fingerprint::of(&(&it.grant.granted_by, &it.grant.user, &it.grant.pattern)).as_str().into();
    QuotaRecord => "quota", String, |quota| quota.user.clone();
    SnapshotRecord => "snapshot", RunId, |snapshot| snapshot.shape.id;
    LoadRecord => "load", RunId, |load| load.id;
    SplitsRecord => "splits", RunId, |record| record.id;
    BatchRecord => "batch", BatchId, |batch| batch.id;
    RemovalsRecord => "removals", String, |record| format!("{}-{:.32}", record.batch, Fingerprint::of(&record.user).as_str());
    JobRecord => "job", JobId, |job| job.id;
    PassRecord => "pass", PassId, |pass| pass.id;
    CheckpointRecord => "checkpoint", PassId, |checkpoint| checkpoint.pass;
    ReportRecord => "report", RunId, |report| report.run;
    ReceiptRecord => "receipt", String, |receipt| receipt.key.clone();
}
