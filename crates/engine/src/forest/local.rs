//! Joining a node's vertices into pieces, by a union-find that all threads work on at once (Anderson and Woll, 1991).
//!
//! Only the vertices that a search has left take part, so they are numbered afresh as *elements*. Element 0 stands for
//! all that the search has reached.

use std::sync::atomic::{AtomicI64, AtomicU32, Ordering::Relaxed};

use phantom_layout::{Layout, ShardRun};

use crate::bits::{Bits, ones};
use crate::edge_map::rows::Rows;
use crate::plan::Plan;
use crate::search::Searched;
use crate::vertex::Context;

/// Each edge is looked at from one end only: the one at which it arrives.
pub(super) const SIDE: usize = 1;

/// One job's forest on one node.
pub(super) struct Pieces {
    /// The masters that are elements.
    members: Bits,
    /// For each word of them, the element of its first.
    firsts: Vec<u32>,
    /// For each element, a smaller one of its piece, or itself if it is the root.
    parents: Vec<AtomicU32>,
    /// For each root, the smallest key that is known to be in its component.
    least: Vec<AtomicI64>,
}

/// The vertices of a graph that a search has not reached, and those from which it has yet to go on.
pub(super) fn left_over(context: &Context, graph: &Bits, searched: &Searched) -> Bits {
    let left = Bits::new(context.masters());
    let reached = &searched.levels.members().bits;
    for (first, members) in graph.words(0..context.masters()) {
        left.insert_word(first, members & !reached.word(first) | searched.frontier.bits.word(first));
    }
    left
}

/// About what share of a node's masters a set has, or of its edges if that is more.
pub(super) fn share_of_node(layout: &Layout, set: &Bits) -> f64 {
    let masters = layout.numbering.masters();
    let lists = [&layout.sides[SIDE].neighbours, &layout.sides[SIDE].terminals_of];
    let mut members = 0;
    let mut entries = 0;
    for (first, bits) in set.words(0..masters) {
        members += bits.count_ones() as usize;
        entries += bits.count_ones() as usize
            * lists.iter().map(|it| it.span(first..first + 64).len()).sum::<usize>();
    }
    let all_entries = 64 * lists.iter().map(|lists| lists.len()).sum::<usize>();
    (members as f64 / masters.max(1) as f64).max(entries as f64 / all_entries.max(1) as f64)
}

impl Pieces {
    /// Each member is a piece by itself, except for the search's frontier.
    pub fn new(context: &Context, members: Bits, searched: &Searched) -> Self {
        let mut len = 1;
        let first_of = |first| {
            len += members.word(first).count_ones();
            len - members.word(first).count_ones()
        };
        let firsts = (0..context.masters()).step_by(64).map(first_of).collect();
        let parents = (0..len).map(AtomicU32::new).collect();
        let pieces =
            Self { members, firsts, parents, least: (0..len).map(|_| AtomicI64::new(i64::MAX)).collect() };
        let frontier = searched.frontier.bits.iter(0..context.masters());
        frontier.filter_map(|master| pieces.element(master)).for_each(|element| pieces.unite(0, element));
        pieces
    }

    pub fn len(&self) -> usize {
        self.parents.len()
    }

    /// The element of a master, if it has one of its own.
    #[inline]
    pub fn element(&self, master: usize) -> Option<u32> {
        let members = self.members.word(master);
        let earlier = members & !(u64::MAX << (master % 64));
        (members >> (master % 64) & 1 == 1).then(|| self.firsts[master / 64] + earlier.count_ones())
    }

    /// The root of an element's piece. It halves the path to it.
    #[inline]
    pub fn root(&self, mut element: u32) -> u32 {
        loop {
            let parent = self.parents[element as usize].load(Relaxed);
            let grandparent = self.parents[parent as usize].load(Relaxed);
            if parent == grandparent {
                return parent;
            }
            self.parents[element as usize].store(grandparent, Relaxed);
            element = grandparent;
        }
    }

    /// Makes two elements' pieces one.
    #[inline]
    pub fn unite(&self, mut one: u32, mut other: u32) {
        loop {
            one = self.root(one);
            other = self.root(other);
            let larger = one.max(other);
            let hook =
                || self.parents[larger as usize].compare_exchange(larger, one.min(other), Relaxed, Relaxed);
            if one == other || hook().is_ok() {
                return;
            }
        }
    }

    pub fn least(&self, root: u32) -> i64 {
        self.least[root as usize].load(Relaxed)
    }

    /// Notes that a key is in a root's component.
    #[inline]
    pub fn offer(&self, root: u32, key: i64) {
        if key < self.least(root) {
            self.least[root as usize].fetch_min(key, Relaxed);
        }
    }

    /// The smallest key in the component of any master of the job's graph, once all is done.
    #[inline]
    pub fn name(&self, master: usize) -> i64 {
        self.least(self.element(master).map_or(0, |element| self.root(element)))
    }
}

/// Joins each forest's members along the edges within the node. Gives the marks of the message slots of their others.
pub(super) fn join_all(context: &Context, plan: &Plan, forests: &[Pieces]) -> Vec<Bits> {
    let layout = &*context.layout;
    let side = &layout.sides[SIDE];
    let masters = context.masters();
    let marks = if layout.numbering.nodes() > 1 { layout.marks() } else { 0 };
    let cut = context.workers.map(forests, |_| Bits::new(marks));
    // Consecutive tasks read the same rows for different jobs, or else would contend for the same elements.
    context.workers.for_each(plan.neighbours[SIDE].len() * forests.len(), |task| {
        let forest = &forests[task % forests.len()];
        let mut cut = cut[task % forests.len()].appender();
        let piece = &plan.neighbours[SIDE][task / forests.len()];
        Rows::In(&forest.members, 0).read(&side.neighbours, piece, |master, entries| {
            let element = forest.element(master).expect("the row is a member's");
            for proxy in entries.map(|entry| entry.number()) {
                if proxy >= masters {
                    cut.insert(proxy);
                } else if let Some(neighbour) = forest.element(proxy) {
                    forest.unite(element, neighbour);
                }
            }
        });
    });
    let pieces = if side.terminal_count() > 0 { &plan.terminals_of[SIDE][..] } else { &[] };
    context.workers.for_each(pieces.len() * forests.len(), |task| {
        let mut cut = cut[task % forests.len()].appender();
        let members = Rows::In(&forests[task % forests.len()].members, 0);
        members.read(&side.terminals_of, &pieces[task / forests.len()], |_, terminals| {
            terminals.for_each(|terminal| cut.insert(plan.first_terminal[SIDE] + terminal.number()));
        });
    });
    cut
}

/// Gives each piece the smallest key among its vertices.
pub(super) fn name_all(context: &Context, forests: &[Pieces], searches: &[&Searched]) {
    let layout = &*context.layout;
    context.workers.for_each(layout.numbering.sizes().len() * forests.len(), |task| {
        let shard = task / forests.len();
        let forest = &forests[task % forests.len()];
        let reached = &searches[task % forests.len()].levels.members().bits;
        for ShardRun { indices, masters } in layout.numbering.runs(shard) {
            let index_of = |master: usize| master - masters.start + indices.start;
            for (first, bits) in reached.words(masters.clone()) {
                if layout.least_key_from(shard, index_of(first)) < forest.least(0) {
                    ones(first, bits)
                        .for_each(|master| forest.offer(0, layout.key_at(shard, index_of(master))));
                }
            }
            forest.members.for_each(masters.clone(), |master| {
                let element = forest.element(master).expect("it is a member");
                forest.offer(forest.root(element), layout.key_at(shard, index_of(master)));
            });
        }
    });
}
