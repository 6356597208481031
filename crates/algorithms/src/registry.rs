//! The algorithms that a binary knows, by the names that jobs use.

use phantom_format::jobs::Job;

use crate::algorithm::Algorithm;
use crate::entry::Entry;

const STANDARD: &[Entry] = &[
    Entry::of::<crate::bfs::Bfs>("bfs"),
    Entry::of::<crate::cc::Components>("cc"),
    Entry::of::<crate::kcore::Cores>("kcore"),
    Entry::of::<crate::pagerank::PageRank>("pagerank"),
    Entry::of::<crate::betweenness::Betweenness>("betweenness"),
    Entry::of::<crate::communities::Communities>("communities"),
];

/// A set of named algorithms. A process builds one when it starts, and keeps it until it ends.
#[derive(Clone, Copy)]
pub struct Registry(&'static [Entry]);

impl Registry {
    /// The algorithms that come with Phantom.
    pub const fn standard() -> Self {
        Self(STANDARD)
    }

    /// Adds an algorithm.
    ///
    /// # Panics
    /// If the name is taken.
    pub fn with<A: Algorithm>(self, name: &'static str) -> Self {
        assert!(self.names().all(|taken| taken != name), "two algorithms are called {name:?}");
        Self([self.0, &[Entry::of::<A>(name)]].concat().leak())
    }

    /// The names that jobs may use.
    pub fn names(self) -> impl Iterator<Item = &'static str> {
        self.0.iter().map(|entry| entry.name)
    }

    pub(crate) fn find(self, job: &Job) -> Result<&'static Entry, String> {
        self.0.iter().find(|entry| entry.name == job.algorithm).ok_or_else(|| {
            let names: Vec<_> = self.names().collect();
            format!("unknown algorithm {:?}: use one of {}", job.algorithm, names.join(", "))
        })
    }
}

impl std::fmt::Debug for Registry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_list().entries(self.names()).finish()
    }
}
