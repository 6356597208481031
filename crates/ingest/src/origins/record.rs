//! What is recorded of a snapshot's origins, so that a later load can tell which of its own give the same rows.

use phantom_tables::{Extents, Identity, Origin};
use serde::{Deserialize, Serialize};

use super::Tally;
use crate::source::Source;

/// One origin of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OriginRecord {
    /// That of its files, and of how they were read.
    files: Option<Identity>,
    /// That of what `--edge-where` asked of their rows.
    selection: Identity,
    tally: Tally,
}

impl Source {
    /// The records of its `origins`, given their `tallies`.
    pub fn record_origins(&self, origins: &[Origin], tallies: &[Tally]) -> Vec<OriginRecord> {
        let selections = self.selections(origins.iter().zip(tallies.iter().map(|tally| &tally.extents)));
        let all = origins.iter().zip(selections).zip(tallies.iter().cloned());
        all.map(|((origin, selection), tally)| OriginRecord { files: origin.identity, selection, tally })
            .collect()
    }

    /// For each of the `earlier` origins, which of its own `origins` gives the same rows, if any does, and their tally.
    pub fn match_origins(&self, origins: &[Origin], earlier: &[OriginRecord]) -> Vec<Option<(u32, Tally)>> {
        let mut unmatched = Vec::from_iter(origins.iter().map(|origin| origin.identity));
        let mut pairs = Vec::new();
        for (old, record) in earlier.iter().enumerate().filter(|(_, record)| record.files.is_some()) {
            if let Some(own) = unmatched.iter().position(|&files| files == record.files) {
                unmatched[own] = None;
                pairs.push((old, own));
            }
        }
        let measured = pairs.iter().map(|&(old, own)| (&origins[own], &earlier[old].tally.extents));
        let mut matches = vec![None; earlier.len()];
        for (&(old, own), selection) in pairs.iter().zip(self.selections(measured)) {
            matches[old] =
                (selection == earlier[old].selection).then(|| (own as u32, earlier[old].tally.clone()));
        }
        matches
    }

    fn selections<'a>(&self, measured: impl Iterator<Item = (&'a Origin, &'a Extents)>) -> Vec<Identity> {
        if let Self::Files(plan) = self { plan.selections(measured) } else { Vec::new() }
    }
}
