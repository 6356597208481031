//! Lets each command take effect once, however often and however late its requests arrive. See [`Receipts`].
//!
//! A request with no [`Ticket`] takes effect whenever it arrives.
//!
//! [`Receipts`]: crate::tables::Receipts

use phantom_api::{BatchId, ErrorKind, Result};

use super::Cluster;
use crate::admission::CheckedBatch;
use crate::queries::jobs;
use crate::tables::{Subject, Ticket};

impl Cluster {
    /// Makes a change, unless another try of the same command has made it or been refused.
    pub fn once(
        &mut self,
        ticket: Option<&Ticket>,
        change: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.answer_once(ticket, |cluster| change(cluster).map(|()| String::new())).map(drop)
    }

    /// As [`Self::once`], for a change with a short answer, which every try is given.
    pub fn answer_once(
        &mut self,
        ticket: Option<&Ticket>,
        change: impl FnOnce(&mut Self) -> Result<String>,
    ) -> Result<String> {
        if let Some(outcome) = self.view().outcome_of(ticket) {
            return outcome;
        }
        let outcome = change(self);
        // A change that succeeds draws its own stamp.
        if self.note_outcome(ticket, outcome.clone()) && outcome.is_err() {
            self.stamp();
        }
        outcome
    }

    /// As [`Self::accept`], but a batch that has been removed is not queued again by the command that submitted it.
    pub fn accept_once(&mut self, ticket: Option<&Ticket>, checked: CheckedBatch) -> Result<BatchId> {
        if let Some(outcome) = self.view().outcome_of(ticket) {
            let id = outcome?;
            let removed =
                || ErrorKind::NotFound.because(format!("batch {id} was accepted, and has been removed"));
            return jobs::repeated_batch(self.view(), &checked)?.ok_or_else(removed);
        }
        let mut batch = None;
        self.answer_once(ticket, |cluster| Ok(batch.insert(cluster.accept(checked)?).to_string()))?;
        Ok(batch.expect("it has been accepted"))
    }

    /// Keeps an outcome that was reached outside the lock. A catalogue that takes no writes does not hold up the answer.
    pub fn settle(&mut self, ticket: &Ticket, outcome: Result<()>) {
        if self.check_writable().is_ok() && self.note_outcome(Some(ticket), outcome.map(|()| String::new())) {
            self.stamp();
        }
    }

    /// Adds a command's receipt to the write that is being put together, and says whether there was one to add.
    pub(super) fn note_outcome(&mut self, ticket: Option<&Ticket>, outcome: Result<String>) -> bool {
        let is_gone = |subject| matches!(subject, Subject::Job(id) if self.tables.jobs.job(id).is_err());
        let Some(ticket) = ticket.filter(|ticket| !is_gone(ticket.subject)) else { return false };
        self.tables.receipts.note(ticket, outcome, self.tables.room, &mut self.cx)
    }
}
