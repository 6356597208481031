//! What a load has of earlier attempts and snapshots. Its replicas make sure of their copies before the load ends.

use phantom_protocol::{Fault, Load};
use phantom_storage::{Holding, Synced, Want};

use crate::run::Run;

/// So many copies are synced together, and then outlast the attempt.
const COPIES_AT_ONCE: usize = 8;

/// Makes this node's copies whole of the splits and the segments that were stored before this attempt.
pub async fn check(run: &Run, order: &Load) -> Result<(), Fault> {
    let store = &run.node.store;
    // What is older than the load may have rotted unseen, and a new snapshot must not begin with that damage.
    for want in order.copies.iter().filter(|want| want.object.run < order.load.0) {
        for piece in store.pieces(want.object, want.shard).await.unwrap_or_default() {
            // A piece that fails is withheld, and so is fetched below.
            let _ = store.check(want.object.blob(want.shard, piece)).await;
        }
    }
    complete(run, &order.copies).await
}

/// Fetches whatever this node lacks of these `copies`, and tells the leader that it has them.
pub async fn complete(run: &Run, copies: &[Want]) -> Result<(), Fault> {
    let store = &run.node.store;
    let mut lacking = Vec::new();
    // Repair may be at the same work, from the other end.
    for want in copies.iter().rev() {
        let here = store.pieces(want.object, want.shard).await.map_or(0, |pieces| pieces.len());
        lacking.extend((here < want.pieces as usize).then(|| want.clone()));
    }
    for wants in lacking.chunks(COPIES_AT_ONCE) {
        run.repair(wants).await?;
    }
    let mut synced = Synced::default();
    let holdings = copies.iter().map(|&Want { object, shard, pieces, .. }| Holding { object, shard, pieces });
    synced.add(run.node.config.address.clone(), holdings);
    run.report_synced(synced);
    Ok(())
}
