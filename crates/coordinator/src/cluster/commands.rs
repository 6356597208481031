//! Lets each command take effect once, however often and however late its requests arrive. See [`Receipts`].
//!
//! A request with no [`Ticket`] takes effect whenever it arrives.
//!
//! [`Receipts`]: crate::tables::Receipts

use phantom_api::{BATCH_REMOVED, BatchId, ErrorKind, Result};

use super::{Access, Cluster};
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
        self.view().check_is_new(ticket)?;
        ticket.map_or(Ok(()), |ticket| self.tables.receipts.allow(ticket, &self.cx))?;
        let outcome = change(self);
        match (&outcome, ticket) {
            (Err(refusal), Some(ticket)) => self.settle(ticket, Err(refusal.clone())),
            _ => self.note_outcome(ticket, outcome.clone()),
        }
        outcome
    }

    /// As [`Self::accept`], but a batch that has been removed is not queued again by the command that submitted it.
    pub fn accept_once(&mut self, ticket: Option<&Ticket>, checked: CheckedBatch) -> Result<BatchId> {
        if let Some(outcome) = self.view().outcome_of(ticket) {
            let id = outcome?;
            let removed = || ErrorKind::NotFound.because(format!("batch {id} {BATCH_REMOVED}"));
            return jobs::repeated_batch(self.view(), &checked)?.ok_or_else(removed);
        }
        // A batch that is still there is as good as its receipt.
        if let Err(doubt) = self.view().check_is_new(ticket) {
            return jobs::repeated_batch(self.view(), &checked)?.ok_or(doubt);
        }
        let mut batch = None;
        self.answer_once(ticket, |cluster| Ok(batch.insert(cluster.accept(checked)?).to_string()))?;
        let batch = batch.expect("it has been accepted");
        if let Some(ticket) = ticket {
            self.tables.receipts.keep_with_batch(ticket, batch, self.tables.room, &mut self.cx);
        }
        Ok(batch)
    }

    /// Keeps the outcome of a command that has changed nothing in the catalogue. Where a write could do harm, only this
    /// leader remembers it.
    pub fn settle(&mut self, ticket: &Ticket, outcome: Result<()>) {
        let may_write = self.check(Access::Write).is_ok() && !self.tables.room.is_exhausted;
        if self.add_receipt(ticket, outcome.map(|()| String::new()), may_write) {
            self.stamp_without_use();
        }
    }

    /// Refuses the late tries of a command that can have no receipt, because its job does not exist.
    pub fn close_command(&mut self, ticket: &Ticket) {
        self.tables.receipts.close(ticket, &self.cx);
    }

    /// Adds a command's receipt to the write that is being put together for its effect.
    pub(super) fn note_outcome(&mut self, ticket: Option<&Ticket>, outcome: Result<String>) {
        if let Some(ticket) = ticket {
            self.add_receipt(ticket, outcome, true);
        }
    }

    /// Says whether it wrote.
    fn add_receipt(&mut self, ticket: &Ticket, outcome: Result<String>, may_write: bool) -> bool {
        let is_gone = matches!(ticket.subject, Subject::Job(id) if self.tables.jobs.job(id).is_err());
        !is_gone && self.tables.receipts.note(ticket, outcome, self.tables.room, may_write, &mut self.cx)
    }
}
