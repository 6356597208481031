//! This node's part in adding up the pieces of a job that was split.
//!
//! It needs no layout, and the pieces are nearly always on the node's own disk. All of a node's sums take turns, a shard
//! at a time, so they fit in the memory that is left for blobs on their way to and from disks.

use phantom_format::graph::{NotSummable, Part, PartSum};
use phantom_protocol::{Event, Fault, Route, Sum};
use phantom_storage::Object;

use crate::run::Run;

/// Returns once the sum of each of the node's shards is fsynced at all its replicas.
pub async fn run(run: &Run, order: Sum) -> Result<Event, Fault> {
    let upload = run.upload();
    for route in &order.routes {
        let _turn = run.node.summing.turn().await;
        let sum = add_up(run, &order.terms, route).await?.into_part().encode();
        upload.add(run.id.output(0).blob(route.shard, 0), sum.into(), route.replicas()?).await?;
    }
    run.finish(&upload).await?;
    Ok(Event::Summed)
}

async fn add_up(run: &Run, terms: &[Object], route: &Route) -> Result<PartSum, Fault> {
    let read = async |term: &Object| {
        let blob = run.node.replicas.fetch(term.blob(route.shard, 0), &route.sources).await?;
        Ok::<_, Fault>(Part::decode(&blob)?)
    };
    let refuse = |error: NotSummable| Fault::Input(error.to_string());
    let (first, rest) = terms.split_first().ok_or(NotSummable).map_err(refuse)?;
    let mut sum = PartSum::of(read(first).await?).map_err(refuse)?;
    for term in rest {
        sum.add(&read(term).await?).map_err(refuse)?;
    }
    Ok(sum)
}
