//! The message slots on which shortest paths came in the forward pass, so that the backward pass need not ask for them.
//!
//! They are kept only in the room that tails leave, and never in a checkpoint: they are named by one layout's numbers.

use super::letters::Request;

pub(super) struct Record {
    /// The steps of which it has every slot, from the `first` on.
    steps: Vec<Vec<Request>>,
    first: usize,
    /// The bytes that it may take.
    room: usize,
    /// It is more than the room once a step has been left out.
    wanted: usize,
    bytes: usize,
}

impl Record {
    pub fn new(room: usize) -> Self {
        Self { steps: Vec::new(), first: 0, room, wanted: 0, bytes: 0 }
    }

    /// Empties it, to begin again at a step.
    pub fn restart(&mut self, step: usize) {
        *self = Self { first: step, ..Self::new(self.room) };
    }

    /// Its memory.
    pub fn size(&self) -> usize {
        self.bytes
    }

    /// Adds the slots of the next step forward, unless they do not fit.
    pub fn add_step(&mut self, requests: Vec<Request>) {
        self.wanted += requests.iter().map(Request::size).sum::<usize>();
        if self.wanted <= self.room {
            self.bytes = self.wanted;
            self.steps.push(requests);
        }
    }

    pub fn has(&self, step: usize) -> bool {
        (self.first..self.first + self.steps.len()).contains(&step)
    }

    /// Takes out the requests of a step if it has them, and drops those of later ones.
    pub fn take(&mut self, step: usize) -> Option<Vec<Request>> {
        let has_it = self.has(step);
        self.steps.truncate((step + 1).saturating_sub(self.first));
        self.steps.pop_if(|_| has_it)
    }
}
