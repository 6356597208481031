//! A job's sources, as it names them or a filter picks them.

use std::sync::Arc;

use phantom_layout::Address;

use super::handle::Graph;
use crate::run::{Selection, Stops};
use crate::state::{VertexSet, Vertices};

impl Graph {
    /// A new set of the job's sources, or of all its vertices if it has none.
    pub fn sources(&mut self) -> VertexSet {
        self.sources_of(self.job)
    }

    /// As [`sources`](Self::sources), for any job of the pass.
    pub fn sources_of(&mut self, job: usize) -> VertexSet {
        let Some(sources) = self.jobs[job].sources.clone() else {
            return self.copy(&self.picked_sources(job).unwrap_or_else(|| self.vertices_of(job)));
        };
        let set = self.set();
        sources.iter().for_each(|&source| self.lend(source, |v| set.insert(v)));
        set
    }

    /// Whether the job names or picks sources.
    pub fn has_sources(&self) -> bool {
        self.jobs[self.job].sources.is_some() || self.jobs[self.job].source_set.is_some()
    }

    /// The vertices from which no path goes on, if the job has a filter for those.
    pub fn stops(&self) -> Option<Stops<Vertices>> {
        self.stops_of(self.job)
    }

    /// As [`stops`](Self::stops), for any job of the pass.
    pub fn stops_of(&self, job: usize) -> Option<Stops<Vertices>> {
        let Stops { certain, doubtful } = self.jobs[job].stops.as_ref()?;
        let set = |selection: &Selection| Vertices { bits: selection.0.vertices.clone(), ..self.vertices() };
        Some(Stops { certain: set(certain), doubtful: set(doubtful) })
    }

    /// The addresses of a job's sources in ascending order, if it names them by id.
    pub fn named_sources(&self, job: usize) -> Option<Arc<[Address]>> {
        let mut sources = self.jobs[job].sources.as_deref()?.to_vec();
        sources.sort_unstable();
        Some(sources.into())
    }

    /// Those of the job in the order of its list, without repeats.
    pub fn listed_sources(&self) -> Option<Arc<[Address]>> {
        self.jobs[self.job].sources.clone()
    }

    /// A job's sources, if a filter has picked them.
    pub fn picked_sources(&self, job: usize) -> Option<Vertices> {
        let bits = self.jobs[job].source_set.as_ref()?.0.vertices.clone();
        Some(Vertices { bits, ..self.vertices() })
    }
}
