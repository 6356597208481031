//! Pushing: each proxy that is sending merges its value into the proxies of its row. Also the estimate of what
//! that would cost, by which a node chooses between pushing and pulling.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use phantom_layout::{Cursor, ListPiece, Lists};

use super::rows::Rows;
use super::step::Superstep;
use crate::bits::{Bits, ones};
use crate::channel::WORTH_FORKING;
use crate::merge::Merge;
use crate::scatter::Scatter;

/// About how many entries the rows of a set's members hold, or some number above `enough` if they hold more.
/// Row 0 is the set's bit `first`.
pub(super) fn weigh(set: &Bits, lists: &Lists, first: usize, enough: usize) -> usize {
    let rows = first..first + lists.rows();
    let mut weight = 0;
    for (seen, (start, bits)) in set.words(rows.clone()).enumerate() {
        // Past the first words, which hold the hubs, a sample will do. Its stride is odd, because rows are in order of
        // degree within windows whose size is a power of two.
        let stands_for = match seen {
            ..512 => 1,
            512..8192 => 7,
            _ => 63,
        };
        if !seen.is_multiple_of(stands_for) {
            continue;
        }
        let word = start.max(rows.start) - first..rows.end.min(start + 64) - first;
        weight += stands_for
            * match bits.count_ones() as usize {
                ..=2 => ones(start, bits).map(|bit| lists.positions(bit - first).len()).sum(),
                // Rows are in order of degree, so those of one word are about as long as each other.
                members => (lists.span(word).len() * members).div_ceil(64),
            };
        if weight > enough {
            break;
        }
    }
    weight.min(lists.len())
}

/// About how many pulled entries cost as much as one pushed.
pub(super) const PUSH_COST: usize = 4;

/// Sending proxies, and a list that has a row for each.
pub(super) struct Senders<'a> {
    pub lists: &'a Lists,
    pub pieces: &'a [ListPiece],
    /// The proxy of row 0.
    pub first: usize,
    /// About how many entries will be pushed.
    pub weight: usize,
}

impl<U: Merge> Superstep<'_, U> {
    /// Calls `visit` with each sender and its row. Unless `merging`, the scatter only marks proxies as reached.
    #[inline]
    pub(super) fn push(
        &self,
        senders: Senders,
        merging: bool,
        visit: impl Fn(&mut Scatter<U>, usize, Cursor) + Sync,
    ) {
        let Senders { lists, pieces, first, weight } = senders;
        if lists.len() == 0 || !self.buffers.sending.any(first..first + lists.rows()) {
            return;
        }
        let whole = [lists.piece(0..lists.rows())];
        let alone = weight < WORTH_FORKING * 2 || self.workers.threads() == 1;
        let pieces = if alone { &whole } else { pieces };
        let next = AtomicUsize::new(0);
        self.workers.fork(pieces.len(), || {
            // SAFETY: nothing writes an outbox during a push, and only these scatters touch an inbox.
            let mut scatter = unsafe {
                let values = if merging { self.buffers.outbox.share() } else { &[] };
                Scatter::new(self.buffers, values, (!alone).then_some(self.stripes))
            };
            while let Some(piece) = pieces.get(next.fetch_add(1, Relaxed)) {
                Rows::In(&self.buffers.sending, first)
                    .read(lists, piece, |row, entries| visit(&mut scatter, first + row, entries));
            }
        });
    }
}
