//! Handing answers to the keeper, without letting more of them wait than memory was reserved for.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;

use crate::pass::{Answer, Keeper};

/// The answers that are on their way to disk.
pub(super) struct Answers {
    /// Absent in a rehearsal.
    pub keeper: Option<Arc<dyn Keeper>>,
    /// The size of each, and the end of its storing, the oldest first.
    waiting: VecDeque<(u64, BoxFuture<'static, ()>)>,
}

impl Answers {
    pub fn new(keeper: Option<Arc<dyn Keeper>>) -> Self {
        Self { keeper, waiting: VecDeque::new() }
    }

    /// Hands an answer to the keeper, once earlier ones take at most `most_bytes`.
    pub async fn give(&mut self, job: usize, answer: Result<Answer, String>, most_bytes: u64) {
        let Some(keeper) = &self.keeper else { return };
        let bytes = answer.iter().flat_map(|answer| &answer.parts).map(|part| part.len() as u64).sum();
        self.waiting.retain_mut(|(_, stored)| stored.now_or_never().is_none());
        self.waiting.push_back((bytes, keeper.answer(job, answer)));
        while self.waiting.iter().map(|(bytes, _)| bytes).sum::<u64>() > most_bytes
            && let Some((_, stored)) = self.waiting.pop_front()
        {
            stored.await;
        }
    }
}
