//! The members of a pass decide from a sample of the rows whether so few edges pass that the others are best left out.

use std::collections::BTreeSet;

use phantom_algorithms::Thinning;
use phantom_bsp::Rounds;
use phantom_filter::RowQuery;
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{EdgeQuery, Wanted};
use phantom_layout::Folded;
use phantom_protocol::Fault;
use phantom_runtime::memory::has_to_spare;

use super::chunks::{self, Chunk};
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;

/// A node samples so many of its chunks.
const SAMPLED_CHUNKS: usize = 4;

/// At most one in so many edges may pass, if only the blocks are made anew, and if the lists are too.
const BLOCKS_ONE_IN: u64 = 2;
const LISTS_ONE_IN: u64 = 5;

/// Laying out a vertex costs about as much as leaving out so many edges saves.
const EDGES_FOR_A_VERTEX: u64 = 4;

/// What thinning takes for an end of an edge, even if the sample misleads and all pass, and for a vertex or a message slot.
const END_BYTES: u64 = 16;
const VERTEX_BYTES: u64 = 48;

/// Whether to keep only the edges that pass any of some queries. Every member must call it, and gets the same answer.
pub async fn agree(
    reader: &RowReader<'_>,
    rounds: &mut Rounds<()>,
    thinning: Thinning,
    queries: &[(&EdgeQuery, &RowQuery)],
    chunks: &[Chunk],
) -> Result<bool, Fault> {
    let names =
        BTreeSet::from_iter(queries.iter().flat_map(|(_, bound)| bound.columns()).map(String::as_str));
    // The ids of a sample's ends would take rounds of their own.
    if thinning == Thinning::Never || names.contains("src") || names.contains("dst") {
        return Ok(false);
    }
    let sample = Vec::from_iter(chunks.iter().step_by(chunks.len().div_ceil(SAMPLED_CHUNKS).max(1)));
    let stored = chunks::read(reader, &sample, &names).await?;
    let present = reader.node.workers.map(&stored, |stored| {
        let rows = stored.chunk.rows();
        let columns = stored.decode(reader)?;
        let answers = queries.iter().flat_map(|(_, bound)| bound.evaluate(rows, |name| &columns[name]));
        let passing =
            answers.fold(Bitmap::zeros(rows), |any, it| (any.as_arrow() | it.passing.as_arrow()).into());
        Ok::<_, Fault>(Folded::of(&Wanted::Presence, 0..rows, &stored.starts, &passing, &[]).present)
    });
    let present = present.into_iter().collect::<Result<Vec<_>, _>>()?;

    let census = &reader.graph.census;
    let bytes = END_BYTES * census.edge_ends + VERTEX_BYTES * (census.vertices + census.slots);
    let own = [
        present.iter().map(|it| it.count() as u64).sum(),
        present.iter().map(|it| it.len() as u64).sum(),
        census.edges,
        census.vertices,
        (!has_to_spare(bytes as usize)).into(),
    ];
    let [passing, sampled, edges, vertices, cramped] = rounds.sum(own).await.map_err(fault_of)?;
    Ok(cramped == 0
        && match thinning {
            Thinning::Lists => passing * LISTS_ONE_IN <= sampled && vertices * EDGES_FOR_A_VERTEX <= edges,
            _ => passing * BLOCKS_ONE_IN <= sampled,
        })
}
