//! Answers kept on disk, because a benchmark that compares two things asks the same questions many times.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use phantom_format::jobs::Job;

use crate::algorithms::solve_on;
use crate::subgraph::Subgraph;
use crate::{Answer, Graph, Used};

/// A folder of the reference's own answers, each named by a hash of everything that it depends on.
pub struct Archive<'g> {
    graph: &'g Graph,
    graph_hash: DefaultHasher,
    folder: PathBuf,
}

impl<'g> Archive<'g> {
    /// Opens or creates `folder`, which may also hold answers on other graphs.
    pub fn open(graph: &'g Graph, folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        let mut graph_hash = DefaultHasher::new();
        (graph.ids(), &graph.successors).hash(&mut graph_hash);
        Ok(Self { graph, graph_hash, folder: folder.to_owned() })
    }

    /// As [`solve`](crate::solve), but each answer is worked out only once.
    pub fn solve(&self, job: &Job) -> Result<Answer<'g>> {
        let (subgraph, job) = Subgraph::of(self.graph, job, &Used::default())?;
        // The hash knows nothing of rows.
        if job.edge_where.is_some() || !self.graph.edge_columns.is_empty() {
            return solve_on(&subgraph, &job, &Used::default());
        }
        let mut hash = self.graph_hash.clone();
        (&subgraph.selected, &job.algorithm, job.sources.as_deref(), &job.params).hash(&mut hash);
        subgraph.stops.iter().for_each(|stops| stops.hash(&mut hash));
        let file = self.folder.join(format!("{:016x}", hash.finish()));

        // A file that is torn, or still being written, does not decode.
        if let Some(table) = fs::read(&file).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok()) {
            return Ok(Answer { graph: self.graph, table });
        }
        let answer = solve_on(&subgraph, &job, &Default::default())?;
        fs::write(file, postcard::to_stdvec(&answer.table)?)?;
        Ok(answer)
    }
}
