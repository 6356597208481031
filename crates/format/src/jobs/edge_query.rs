//! What a job wants to know of each edge, from that edge's stored rows.

/// One value for each edge, made of those of its rows that pass a filter.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EdgeQuery {
    /// The job's `edge_where`.
    pub filter: Option<String>,
    /// What is made of the rows that pass it.
    pub wanted: Wanted,
}

impl EdgeQuery {
    /// Which edges have a row that passes a job's `edge_where`.
    pub fn presence_in(job: &super::Job) -> Self {
        Self { filter: job.edge_where.clone(), wanted: Wanted::Presence }
    }
}

/// What is made of an edge's passing rows. An edge that has none has no value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wanted {
    /// Only that there are some.
    Presence,
    /// The sum of this weight, which is the same in whatever order the rows are stored.
    Sum(String),
    /// The least of this weight.
    Least(String),
    /// The distinct values of this time column in ascending order, without NULLs.
    Times(String),
}
