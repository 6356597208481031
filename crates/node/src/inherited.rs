//! What a load has of earlier attempts and snapshots. Every copy of it is made sure of before the load ends.

use std::collections::BTreeSet;

use futures::future::join_all;
use phantom_protocol::{EarlierCopies, Event, Fault};
use phantom_storage::{Error, Failure, Holding, Object, Synced, Want};
use phantom_transport::Address;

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
    let report = |holder, object| run.report(Event::Unsound(holder, object));
    find_unsound(copies, |want| run.node.replicas.verify(want), report).await;
}

/// A holder that has not answered is not asked again, since each question would cost a whole timeout.
async fn find_unsound<'a, F: Future<Output = Result<(), Failure>>>(
    copies: &'a [Want],
    verify: impl Fn(&'a Want) -> F,
    mut report: impl FnMut(Address, Object),
) {
    let mut silent = BTreeSet::new();
    for wants in copies.chunks(COPIES_AT_ONCE) {
        let mut asked = Vec::new();
        for want in wants {
            match want.holders.iter().find(|&holder| silent.contains(holder)) {
                Some(holder) => report(holder.clone(), want.object),
                None => asked.push(want),
            }
        }
        let verdicts = join_all(asked.iter().map(|&want| verify(want))).await;
        for (want, failure) in asked.iter().zip(verdicts).filter_map(|(want, it)| Some((want, it.err()?))) {
            if matches!(failure.error, Error::Unreachable(_) | Error::Stalled(_)) {
                silent.insert(failure.node.clone());
            }
            report(failure.node, want.object);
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use phantom_protocol::RunId;

    use super::*;

    #[tokio::test]
    async fn a_silent_holder_costs_one_timeout_however_many_copies_it_has() {
        let silent = Address::new("silent", 1);
        let want = |shard| Want { object: RunId(1).ids(), shard, pieces: 1, holders: vec![silent.clone()] };
        let copies = Vec::from_iter((0..100).map(want));
        let asked = Cell::new(0);
        let verify = |_| {
            asked.set(asked.get() + 1);
            std::future::ready(Err(Failure {
                node: silent.clone(),
                error: Error::Unreachable("silence".into()),
            }))
        };
        let mut reported = 0;
        find_unsound(&copies, verify, |_, _| reported += 1).await;
        assert_eq!((asked.get(), reported), (COPIES_AT_ONCE, 100));
    }
}
