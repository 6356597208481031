//! A stack of vertex sets.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;

use crate::bits::{Bits, ones};
use crate::checkpoint::{Persist, take};
use crate::engine::Engine;
use crate::meter::Charge;
use crate::shard::Shard;

/// A stack of vertex sets, such as the levels of a search. Pushing and popping cost in proportion to the members.
pub struct Stack {
    words: Arc<Words>,
    /// How many sets it holds. That follows from the program's calls alone, so a replay finds it again.
    len: u32,
    _charge: Charge,
}

/// The members of all its sets on this node, those of the top set last.
#[derive(Default)]
struct Words(Mutex<Vec<Word>>);

/// The members of one set among 32 masters.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Word {
    /// The set's place in the stack, from the bottom.
    level: u32,
    /// The first of the masters. In a checkpoint, its index in its shard.
    first: u32,
    members: u32,
}

impl Stack {
    /// What is reserved for each vertex: enough if neighbouring vertices are spread over eight sets.
    pub(crate) const VERTEX_BYTES: usize = 8 * size_of::<Word>() / 32;

    pub(crate) fn new(engine: &Engine, charge: Charge) -> Self {
        Self { words: engine.containers.track(Words::default()), len: 0, _charge: charge }
    }

    pub(crate) fn push(&mut self, engine: &mut Engine, set: &Bits) {
        let level = self.len;
        self.len += 1;
        if engine.is_replaying() {
            return;
        }
        let mut words = self.words.0.lock();
        // Whether a half has members is too random for a branch, so each is written, and then kept or not.
        let mut len = words.len();
        for (first, bits) in set.words(0..engine.context.masters()) {
            words.resize(len + 2, Word::zeroed());
            for half in [0, 32] {
                words[len] = Word { level, first: (first + half) as u32, members: (bits >> half) as u32 };
                len += usize::from(words[len].members != 0);
            }
        }
        words.truncate(len);
    }

    /// Replaces the members of `set` with those of the top set, unless the stack is empty.
    pub(crate) fn pop(&mut self, engine: &mut Engine, set: &Bits) -> Option<()> {
        self.len = self.len.checked_sub(1)?;
        engine.clear(&[set]);
        let mut words = self.words.0.lock();
        let below = words.partition_point(|word| word.level < self.len);
        for Word { first, members, .. } in words.drain(below..) {
            set.insert_word(first as usize / 64 * 64, u64::from(members) << (first % 64));
        }
        Some(())
    }
}

impl Persist for Words {
    fn size(&self) -> usize {
        size_of_val(&self.0.lock()[..])
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        let mut saved = Vec::new();
        for word in self.0.lock().iter() {
            // The masters of a word are all in one shard.
            for index in word.numbers().map_while(|master| shard.index_of(master)) {
                Word::append(&mut saved, word.level, index);
            }
        }
        out.extend_from_slice(bytemuck::cast_slice(&saved));
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        let mut restored = Vec::new();
        while let Some(word) = take::<Word>(saved) {
            if !word.first.is_multiple_of(32) || word.members == 0 {
                return None;
            }
            for index in word.numbers() {
                Word::append(&mut restored, word.level, shard.master_at(index)?);
            }
        }
        let mut words = self.0.lock();
        words.extend(restored);
        words.sort_by_key(|word| word.level);
        Some(())
    }
}

impl Word {
    fn numbers(self) -> impl Iterator<Item = usize> {
        ones(self.first as usize, self.members.into())
    }

    /// Adds a member to the last word of a list, or else starts another.
    fn append(words: &mut Vec<Self>, level: u32, number: usize) {
        let first = (number / 32 * 32) as u32;
        let member = 1 << (number % 32);
        match words.last_mut() {
            Some(last) if last.level == level && last.first == first => last.members |= member,
            _ => words.push(Self { level, first, members: member }),
        }
    }
}
