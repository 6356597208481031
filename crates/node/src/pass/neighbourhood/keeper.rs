//! Stands between a program that runs on a neighbourhood and its pass's keeper, which knows only the snapshot's shards.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use phantom_engine::{Answer, Keeper};
use phantom_format::columns::Bitmap;
use phantom_format::graph::Part;
use phantom_protocol::PassReport;
use tokio::sync::mpsc;

/// It asks for no checkpoint and stores none: another attempt might not have the same neighbourhood, and there is little to lose.
pub struct Widening {
    pub keeper: Arc<dyn Keeper>,
    /// As in [`Neighbourhood`](super::Neighbourhood).
    pub shards: Vec<(Vec<u32>, usize)>,
}

/// A part of a shard of so many vertices, from one of just those at some ascending `indices`.
fn widen(part: &[u8], indices: &[u32], vertices: usize) -> Bytes {
    let Part { rows, columns } = Part::decode(part).expect("the engine has just encoded it");
    Part { rows: Bitmap::of_rows(rows.iter().map(|row| indices[row]), vertices), columns }.encode().into()
}

impl Keeper for Widening {
    fn progress(&self, superstep: u64) {
        self.keeper.progress(superstep);
    }

    fn share_done(&self, share: f64) {
        self.keeper.share_done(share);
    }

    fn withdrawn(&self) -> u64 {
        self.keeper.withdrawn()
    }

    fn cost(&self, so_far: PassReport) {
        self.keeper.cost(so_far);
    }

    fn answer(&self, job: usize, mut answer: Result<Answer, String>) -> BoxFuture<'static, ()> {
        for (part, (indices, vertices)) in answer.iter_mut().flat_map(|it| &mut it.parts).zip(&self.shards) {
            *part = widen(part, indices, *vertices);
        }
        self.keeper.answer(job, answer)
    }

    fn checkpoint(&self, _: u64, _: mpsc::Receiver<Bytes>) -> BoxFuture<'static, ()> {
        std::future::ready(()).boxed()
    }

    fn saved_part(&self, _: usize) -> BoxFuture<'_, Bytes> {
        unreachable!("a pass that resumes runs on the whole graph")
    }
}
