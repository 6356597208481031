//! Goes through all of a node's chunks for some queries, wave by wave.

use std::collections::BTreeMap;

use phantom_bsp::Rounds;
use phantom_filter::RowQuery;
use phantom_format::jobs::EdgeQuery;
use phantom_layout::{EdgeOrder, EdgeValues};
use phantom_protocol::Fault;

use super::chunks::{self, Chunk};
use super::copies::Copies;
use super::ends::Ends;
use super::failures::Failure;
use super::wave::{Asked, EdgeRequest, Sink, Waves};
use crate::row_reader::RowReader;

/// What the scans of one pass share. Every member must make the same ones.
pub struct Scan<'a> {
    pub reader: &'a RowReader<'a>,
    pub order: &'a EdgeOrder,
    pub requests: &'a [EdgeRequest],
    pub chunks: Vec<Chunk>,
    pub copies: Copies,
    /// As many as the member with most chunks needs.
    pub waves: u64,
    /// By request, those that this node has found.
    pub failures: BTreeMap<usize, Failure>,
}

impl Scan<'_> {
    /// Gives each query a value for every edge.
    pub async fn fill(
        &mut self,
        rounds: &mut Rounds<()>,
        queries: &[(&EdgeQuery, &RowQuery)],
    ) -> Result<Vec<EdgeValues>, Fault> {
        let blank = |&(query, bound): &(&EdgeQuery, &RowQuery)| {
            EdgeValues::new(query.wanted.clone(), bound.kind(), self.order.edges(), &self.reader.node.workers)
        };
        let mut values = Vec::from_iter(queries.iter().map(blank));
        self.run(rounds, queries, values.iter_mut().map(|it| Sink::Filling(it.filling())).collect()).await?;
        Ok(values)
    }

    /// Sends the values of each query to its sink.
    pub async fn run(
        &mut self,
        rounds: &mut Rounds<()>,
        queries: &[(&EdgeQuery, &RowQuery)],
        sinks: Vec<Sink<'_>>,
    ) -> Result<(), Fault> {
        let Self { reader, order, requests, .. } = *self;
        let asked = queries.iter().zip(sinks).map(|(&(query, bound), sink)| Asked { query, bound, sink });
        let waves = Waves::new(reader, order, requests, asked.collect(), &self.copies);
        let ends = Ends::if_named(reader, &waves.columns()).await?;
        for wave in 0..self.waves as usize {
            let chunks =
                Vec::from_iter(self.chunks.chunks(reader.chunks_a_wave()).nth(wave).unwrap_or_default());
            let mut stored = chunks::read(reader, &chunks, &waves.columns()).await?;
            if let Some(ends) = &ends {
                ends.add_to(rounds, &mut stored).await?;
            }
            waves.run(rounds, &stored).await?;
        }
        self.failures.extend(waves.finish());
        Ok(())
    }
}
