//! The pieces of a job whose sources have been divided, as they are stored in the job's record.
//!
//! The pieces' shares always have each source exactly once between them, because the only way to make pieces is to
//! replace one by its [`Share::split`]. Each piece has at most one output, so their sum counts each source once,
//! whatever was computed twice along the way.

use phantom_format::jobs::{Share, UsedResult};
use phantom_protocol::Answer;
use phantom_storage::Object;
use serde::{Deserialize, Serialize};

/// Each piece has an output of the size of the job's own until they are added up, and a place in the job's record.
pub const MOST_PIECES: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct Split {
    /// The results that the job's filters were bound to. Pieces that read different ones could not be added up.
    pub used: Vec<UsedResult>,
    pieces: Vec<Piece>,
}

/// One share of a job's sources.
#[derive(Serialize, Deserialize)]
pub struct Piece {
    pub share: Share,
    pub has_started: bool,
    pub superstep: u64,
    pub checkpointed_superstep: Option<u64>,
    /// Once it is committed. When the job is done the object is deleted, and its name only says which run to report.
    pub output: Option<(Object, Answer)>,
}

impl Piece {
    fn new(share: Share) -> Self {
        Self { share, has_started: false, superstep: 0, checkpointed_superstep: None, output: None }
    }
}

impl Split {
    /// One piece with all the sources.
    pub fn whole(used: Vec<UsedResult>) -> Self {
        Self { used, pieces: vec![Piece::new(Share::WHOLE)] }
    }

    pub fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    /// The pieces that have no output.
    pub fn unfinished(&self) -> impl Iterator<Item = &Piece> {
        self.pieces.iter().filter(|piece| piece.output.is_none())
    }

    /// The outputs of the others.
    pub fn outputs(&self) -> impl Iterator<Item = Object> {
        self.pieces.iter().filter_map(|piece| Some(piece.output.as_ref()?.0))
    }

    /// The piece with this share, which must have no output yet.
    pub fn unfinished_mut(&mut self, share: Share) -> &mut Piece {
        let position = self.position_of_unfinished(share);
        &mut self.pieces[position]
    }

    /// Replaces a piece that has no output by so many smaller ones.
    pub fn divide(&mut self, share: Share, ways: u32) {
        let position = self.position_of_unfinished(share);
        let smaller = share.split(ways);
        assert!(!smaller.is_empty() && self.pieces.len() + smaller.len() <= MOST_PIECES + 1);
        self.pieces.splice(position..=position, smaller.into_iter().map(Piece::new));
    }

    /// Has the pieces with these outputs computed again.
    pub fn forget(&mut self, outputs: &[Object]) {
        for piece in &mut self.pieces {
            if piece.output.take_if(|(output, _)| outputs.contains(output)).is_some() {
                piece.superstep = 0;
                piece.checkpointed_superstep = None;
            }
        }
    }

    /// The answer of the whole job. The pieces no longer keep their sampled sources.
    pub fn take_answer(&mut self) -> Answer {
        let mut whole = Answer::default();
        for (_, answer) in self.pieces.iter_mut().filter_map(|piece| piece.output.as_mut()) {
            // Every piece has the same rows, which the nodes check as they add them up.
            whole.rows = answer.rows;
            whole.bytes = whole.bytes.max(answer.bytes);
            whole.iterations = whole.iterations.max(answer.iterations);
            whole.converged = whole.converged.into_iter().chain(answer.converged).min();
            whole.skipped.append(&mut answer.skipped);
            whole.sampled.append(&mut answer.sampled);
        }
        whole.sampled.sort();
        whole.sampled.dedup();
        whole
    }

    fn position_of_unfinished(&self, share: Share) -> usize {
        let position = self.pieces.iter().position(|piece| piece.share == share && piece.output.is_none());
        position.expect("only an unfinished piece is queued or in a pass")
    }
}
