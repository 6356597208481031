//! What is recorded of a snapshot's origins, so that a later load can tell which of its own give the same rows.

use phantom_tables::{Extents, Identity, Origin, Run};
use serde::{Deserialize, Serialize};

use crate::records::origins::{Inheritance, Tally};
use crate::source::Source;

/// One origin of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OriginRecord {
    /// That of its files, and of how they were read.
    files: Option<Identity>,
    /// Earlier builds did not write this.
    #[serde(default)]
    run: Option<Run>,
    /// That of what `--edge-where` asked of their rows.
    selection: Identity,
    pub(crate) tally: Tally,
    /// If an inherited segment has its rows: the place of that, and the number which it stores for them. The snapshot's own
    /// segment stores an origin's place in the snapshot's list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) inherited: Option<(u32, u32)>,
}

impl OriginRecord {
    /// What a later load needs to [keep](Source::origins_like) its bounds.
    pub fn run(&self) -> Option<(Run, Identity)> {
        self.run.zip(self.files)
    }

    /// How many rows it gave to the snapshot's own segment, with repeats and self-loops.
    pub fn own_rows(&self) -> u64 {
        if self.inherited.is_none() { self.tally.rows } else { 0 }
    }
}

impl Source {
    /// The records of its `origins`, given their `tallies` and what the load has inherited.
    pub fn record_origins(
        &self,
        origins: &[Origin],
        tallies: &[Tally],
        inheritance: Option<&Inheritance>,
    ) -> Vec<OriginRecord> {
        let selections = self.selections(origins.iter().zip(tallies.iter().map(|tally| &tally.extents)));
        let all = origins.iter().zip(selections).zip(tallies.iter().cloned());
        let mut records = Vec::from_iter(all.map(|((origin, selection), tally)| OriginRecord {
            files: origin.identity,
            run: Some(origin.run),
            selection,
            tally,
            inherited: None,
        }));
        for (place, segment) in (0..).zip(inheritance.iter().flat_map(|it| &it.segments)) {
            for (stored, origin) in (0..).zip(&segment.origins) {
                origin.iter().for_each(|&(own, _)| records[own as usize].inherited = Some((place, stored)));
            }
        }
        records
    }

    /// For each of the `earlier` origins, which of its own `origins` gives the same rows, if any does.
    pub(crate) fn match_origins(&self, origins: &[Origin], earlier: &[OriginRecord]) -> Vec<Option<u32>> {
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
            matches[old] = (selection == earlier[old].selection).then_some(own as u32);
        }
        matches
    }

    fn selections<'a>(&self, measured: impl Iterator<Item = (&'a Origin, &'a Extents)>) -> Vec<Identity> {
        if let Self::Files(plan) = self { plan.selections(measured) } else { Vec::new() }
    }
}
