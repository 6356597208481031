//! The list of algorithms.

use phantom_format::jobs::Job;

use crate::entry::Entry;

/// Every algorithm, by the name that jobs use.
const ALGORITHMS: &[Entry] = &[
    Entry::of::<crate::bfs::Bfs>("bfs"),
    Entry::of::<crate::cc::Components>("cc"),
    Entry::of::<crate::kcore::Cores>("kcore"),
    Entry::of::<crate::pagerank::PageRank>("pagerank"),
    Entry::of::<crate::betweenness::Betweenness>("betweenness"),
    Entry::of::<crate::communities::Communities>("communities"),
];

pub fn find(job: &Job) -> Result<&'static Entry, String> {
    ALGORITHMS.iter().find(|entry| entry.name == job.algorithm).ok_or_else(|| {
        let names: Vec<_> = ALGORITHMS.iter().map(|entry| entry.name).collect();
        format!("unknown algorithm {:?}: use one of {}", job.algorithm, names.join(", "))
    })
}
