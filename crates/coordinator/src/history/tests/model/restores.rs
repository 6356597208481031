//! An operator who replaces a token with every write, and restores any backup over any store.
//!
//! A restore forgets writes by design. But no answer may show a token that had been replaced, or an id that was given out before.

use phantom_api::{JobId, Token};
use phantom_catalogue::{Change, Contents, mark_as_restored, restored_in_term};
use phantom_protocol::Term;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Leader, WRITES, World};
use crate::tables::records::{Record, VotersRecord};

/// What an answer shows besides the writes.
#[derive(Clone, Copy, Default)]
pub struct Shown {
    /// Tokens are numbered in the order in which they were asked for.
    token: Option<u64>,
    /// The id that a write was given, and the token that it has replaced.
    id: Option<JobId>,
    replaced: Option<u64>,
}

#[derive(Default)]
pub struct Operator {
    tokens_asked_for: u64,
    revoked: Vec<u64>,
    ids: Vec<JobId>,
    /// The states that were backed up.
    backups: Vec<usize>,
    /// The latest term in which a confirmed write was made.
    written_in: Term,
    pub restores: u64,
}

impl Operator {
    /// Adds to a request that the leader is putting together.
    pub(super) fn ask(&mut self, leader: &mut Leader, writes: bool) -> Shown {
        let token = leader.tokens.iter().next().map(|token| token.hash.parse().expect("it is a number"));
        if !writes {
            return Shown { token, ..Shown::default() };
        }
        if token.is_some() {
            leader.root.note_revocation(&mut leader.cx);
        }
        self.tokens_asked_for += 1;
        leader
            .tokens
            .put(Token { user: "ann".into(), hash: self.tokens_asked_for.to_string() }, &mut leader.cx);
        let id = leader.root.draw_ids(1, &mut leader.cx).1.start;
        Shown { token: Some(self.tokens_asked_for), id: Some(id), replaced: token }
    }

    pub(super) fn revocations(&self) -> usize {
        self.revoked.len()
    }

    /// Checks an answer that was asked for after so many `revocations` had been confirmed.
    pub(super) fn check(&mut self, shown: Shown, revocations: usize, term: Term) {
        if shown.id.is_some() {
            self.written_in = self.written_in.max(term);
        }
        let worked = [shown.token, shown.replaced];
        assert!(
            self.revoked[..revocations].iter().all(|&token| !worked.contains(&Some(token))),
            "a revoked token works"
        );
        assert!(shown.id.is_none_or(|id| !self.ids.contains(&id)), "an id is used twice");
        self.revoked.extend(shown.replaced);
        self.ids.extend(shown.id);
    }
}

impl World {
    /// As [`Self::step`], with an operator.
    pub fn step_with_restores(&mut self) {
        let operator = self.operator.get_or_insert_default();
        match self.random.random_range(0..16) {
            0 => operator.backups.push(self.confirmed_state),
            1 => self.restore(),
            _ => self.step(),
        }
    }

    fn restore(&mut self) {
        let operator = self.operator.as_mut().expect("there is one");
        let Some(&backup) = operator.backups.choose(&mut self.random) else { return };
        let (mut contents, _) = self.states[backup].clone();
        let stored = match self.random.random_range(0..3) {
            0 => &Contents::new(),
            1 => &self.states.choose(&mut self.random).expect("there are some").0,
            _ => &self.states.last().expect("there is one").0,
        };
        crate::prepare_restore(&mut contents, stored);
        // Voters that have been replaced since cannot know what their successors have revoked.
        let voters = |contents| VotersRecord::rows(contents).next().map(|(_, record)| record.unwrap().sets);
        if voters(&contents) != voters(&self.states[self.confirmed_state].0) {
            return;
        }
        operator.restores += 1;
        // With a clock that is further behind, the catalogue counts as one that has gone back.
        let term = self.states.iter().map(|(_, term)| term + 1).max().expect("there are some");
        let Change::Put(name, mark) = mark_as_restored(term) else { unreachable!("a mark is a record") };
        contents.insert(name, mark);
        self.states.push((contents, term));
        let reaches = self.some_nodes();
        self.take_over(reaches);
    }

    /// A restored store lacks the writes of earlier terms by design, even if it has forgotten the restore for a while.
    pub(super) fn forgive_a_restore(&mut self) {
        let (contents, _) = self.states.last().expect("there is one");
        let Some(term) = restored_in_term(contents).map(Term) else { return };
        if self.operator.as_ref().is_some_and(|operator| operator.written_in > term) {
            return;
        }
        let kept = contents.get(WRITES).map_or(&[][..], |writes| writes);
        self.confirmed
            .truncate(self.confirmed.iter().zip(kept).take_while(|(one, other)| one == other).count());
        // Every coordinator is stopped first.
        self.leaders
            .iter_mut()
            .filter(|it| it.root.term() <= term)
            .for_each(|leader| leader.requests.clear());
    }
}
