//! A checkpoint's part for one shard: the engine's state, what the jobs' filters and sources came to in that shard, the
//! length of the state, and the id of the build.
//!
//! The state is a program's raw memory, so any change to the algorithm or the engine may change its meaning without
//! changing its size. Only the build that wrote a part therefore opens it.

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use phantom_format::jobs::Job;
use phantom_protocol::Fault;
use phantom_runtime::version::BuildId;
use phantom_storage::Object;

use crate::inputs::Lookups;
use crate::local_graph::LocalGraph;
use crate::lookup::Answer;
use crate::run::{Routes, Run};

/// Reads the inputs from each part of a checkpoint of these jobs. It holds only a few parts at a time.
pub async fn read_lookups(
    run: &Run,
    checkpoint: Object,
    routes: Routes,
    graph: &LocalGraph,
    jobs: &[Job],
) -> Result<Lookups, Fault> {
    let lookups = (0..routes.len())
        .map(|position| read(run, checkpoint, routes.clone(), graph, position).map_ok(|(lookup, _)| lookup));
    let by_shard = stream::iter(Vec::from_iter(lookups)).buffered(2).try_collect().await?;
    Lookups::checked(by_shard, jobs, run.node.config.algorithms).ok_or_else(other_inputs)
}

/// Reads a checkpoint's part for one of the node's shards, and gives its inputs and the engine's state.
pub async fn read(
    run: &Run,
    checkpoint: Object,
    routes: Routes,
    graph: &LocalGraph,
    position: usize,
) -> Result<(Answer, Bytes), Fault> {
    let route = &routes[position];
    let part = run.node.replicas.fetch(checkpoint.blob(route.shard, 0), &route.sources).await?;
    open(part, graph.layout.numbering.shard_size(position), run.node.config.build_id)
}

/// Makes a part of the engine's state of one shard.
pub fn seal(state: Bytes, lookup: &Answer, BuildId(build): BuildId) -> Bytes {
    let trailer = [&lookup.encode()[..], &(state.len() as u64).to_le_bytes(), &build].concat();
    // Nothing else holds the state, so this takes over its allocation instead of copying it.
    let mut part = Vec::from(state);
    part.reserve_exact(trailer.len());
    part.extend(trailer);
    part.into()
}

fn open(part: Bytes, vertices: usize, BuildId(build): BuildId) -> Result<(Answer, Bytes), Fault> {
    let other_build = || Fault::RefusedCheckpoint("it was written by another build of Phantom".into());
    let body = part.strip_suffix(&build).ok_or_else(other_build)?;
    let (body, length) = body.split_last_chunk().ok_or_else(other_inputs)?;
    let (state, lookup) =
        body.split_at_checked(u64::from_le_bytes(*length) as usize).ok_or_else(other_inputs)?;
    Ok((Answer::decode(lookup, vertices).ok_or_else(other_inputs)?, part.slice(..state.len())))
}

fn other_inputs() -> Fault {
    Fault::RefusedCheckpoint("it does not hold the inputs of these jobs".into())
}

#[cfg(test)]
mod tests {
    use phantom_format::columns::Bitmap;
    use phantom_format::jobs::{Measured, Numbers};

    use super::*;

    const BUILD: BuildId = BuildId([7; 16]);

    fn sealed() -> (Answer, Bytes) {
        let chosen: Bitmap = (0..100).map(|index| index % 3 == 0).collect();
        let chosen = phantom_filter::Verdicts { passing: chosen.clone(), overflowed: Some(chosen) };
        let measured = Measured {
            types: vec![3],
            numbers: Numbers::Decimals([38, 2]),
            widths: [0, 2],
            words: [Vec::new(), (0..200).collect()],
        };
        let lookup = Answer {
            verdicts: vec![Err("a bad date".into()), Ok(chosen)],
            found: vec![(2, 99)],
            measurements: vec![Ok(measured.into()), Err("a bad sum".into())],
        };
        let part = seal(Bytes::from_static(b"state"), &lookup, BUILD);
        (lookup, part)
    }

    #[test]
    fn a_part_gives_back_its_state_and_its_inputs() {
        let (lookup, part) = sealed();
        assert_eq!(open(part, 100, BUILD).unwrap(), (lookup, Bytes::from_static(b"state")));
    }

    #[test]
    fn a_part_of_another_build_or_shard_or_length_is_refused() {
        let (_, part) = sealed();
        assert!(open(part.clone(), 100, BuildId([8; 16])).is_err());
        for vertices in [64, 99, 129] {
            assert!(open(part.clone(), vertices, BUILD).is_err(), "{vertices}");
        }
        let without_state_or_inputs = part.slice(part.len() - size_of::<u64>() - BUILD.0.len()..);
        assert!(open(without_state_or_inputs, 100, BUILD).is_err());
    }
}
