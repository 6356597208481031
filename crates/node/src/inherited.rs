//! What a load has of earlier attempts and snapshots. Every copy of it is made sure of before the load ends.

use futures::future::join_all;
use phantom_protocol::{EarlierCopies, Event, Fault};
use phantom_storage::{Holding, Synced, Want};

use crate::run::Run;

/// So many copies are synced together, and then outlast the attempt.
const COPIES_AT_ONCE: usize = 8;

/// Makes this node's copies whole, has the others read back, and tells the leader how that came out.
pub async fn check(run: &Run, copies: &EarlierCopies) -> Result<(), Fault> {
    let own = async {
        let store = &run.node.store;
        // A new snapshot must not begin with damage that nobody has seen yet.
        for want in copies.own.iter().filter(|want| want.object.run < copies.load.0) {
            for piece in store.pieces(want.object, want.shard).await.unwrap_or_default() {
                // A piece that fails is withheld, and so is fetched below.
                let _ = store.check(want.object.blob(want.shard, piece)).await;
            }
        }
        complete(run, &copies.own).await
    };
    futures::join!(own, verify_others(run, &copies.others)).0
}

/// Repair mends what fails here, and the commit waits for that. So the attempt does not depend on those nodes.
async fn verify_others(run: &Run, copies: &[Want]) {
    for wants in copies.chunks(COPIES_AT_ONCE) {
        let verdicts = join_all(wants.iter().map(|want| run.node.replicas.verify(want))).await;
        for (want, failure) in wants.iter().zip(verdicts).filter_map(|(want, it)| Some((want, it.err()?))) {
            run.report(Event::Unsound(failure.node, want.object));
        }
    }
}

/// Fetches whatever this node lacks of these `copies`, and tells the leader that it has them.
async fn complete(run: &Run, copies: &[Want]) -> Result<(), Fault> {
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
