//! A node's layout.

use crate::degrees::Degrees;
use crate::keys::Keys;
use crate::numbering::Numbering;
use crate::side::Side;

/// What one node holds of a snapshot while jobs run on it.
///
/// Its proxies are numbered from zero: first the masters, then the mirrors of each side.
pub struct Layout {
    /// Where every vertex lives.
    pub numbering: Numbering,
    /// The edges that leave this node's masters, then those that arrive at them.
    pub sides: [Side; 2],
    /// By master.
    pub degrees: Degrees,
    /// By local shard and index.
    pub(crate) keys: Vec<Keys>,
}

impl Layout {
    /// The number of proxies.
    pub fn proxies(&self) -> usize {
        self.sides[1].mirror_proxies().end
    }

    /// The number of marks. Sets of masters and message slots have a bit for each, called its *mark*. That of a master
    /// or of a slot that ends at a mirror is its proxy number. The slots that end at terminals come after those.
    pub fn marks(&self) -> usize {
        self.first_terminal_marks()[1] + self.sides[1].terminal_count()
    }

    /// The mark of each side's first terminal.
    pub fn first_terminal_marks(&self) -> [usize; 2] {
        [self.proxies(), self.proxies() + self.sides[0].terminal_count()]
    }

    /// The keys of one local shard, by index.
    pub fn keys(&self, local_shard: usize) -> impl Iterator<Item = i64> {
        self.keys[local_shard].iter()
    }

    /// The key of a master.
    #[inline]
    pub fn key(&self, master: usize) -> i64 {
        let (local_shard, index) = self.numbering.split(master);
        self.keys[local_shard].get(index)
    }
}
