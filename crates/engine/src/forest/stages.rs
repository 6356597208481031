//! What [joining](super::links) does for each link and each piece: hook, climb to the root, and take its name.

use super::local::Pieces;
use super::piece::Piece;

/// A question for a piece on another node, and what it is asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Errand {
    pub to: Piece,
    pub about: u64,
}

/// One of the three things that are done for every link or every piece.
pub(super) trait Stage: Sync {
    /// Whether a question says all that there is to its errand, so that the node which is asked could do the rest.
    const CAN_HAND_OVER: bool = false;

    /// Does as much of an errand as this node can. Gives what is left, which is for another node.
    fn advance(&self, trees: &mut Trees, errand: Errand) -> Option<Errand>;

    /// What an errand says. Of those for one piece only the one of the least [`urgency`](Self::urgency) is sent.
    fn question(&self, trees: &Trees, errand: Errand) -> u64;

    fn urgency(&self, question: u64) -> u64;

    /// Answers a question for a piece of this node.
    fn reply(&self, trees: &mut Trees, to: Piece, question: u64) -> u64;

    /// Whether a reply from the node with this rank is certain to end its errands.
    fn is_last(&self, rank: u32, reply: u64) -> bool;

    /// Gives what is left of an errand, once the piece that it was for has replied to it or to another.
    fn hear(&self, trees: &mut Trees, errand: Errand, reply: u64) -> Option<Errand>;
}

/// Makes the two ends of a link one tree. An errand goes to the later end, and is about the earlier.
pub(super) struct Hook;

impl Stage for Hook {
    const CAN_HAND_OVER: bool = true;

    fn advance(&self, trees: &mut Trees, Errand { to, about }: Errand) -> Option<Errand> {
        let mut ends = [trees.top(to), trees.top(Piece(about))];
        ends.sort_unstable_by_key(|end| end.place());
        let [earlier, later] = ends;
        if earlier == later {
            return None;
        }
        if later.rank() != trees.rank {
            return Some(Errand { to: later, about: earlier.0 });
        }
        trees.parents[later.root() as usize] = earlier;
        None
    }

    fn question(&self, _: &Trees, errand: Errand) -> u64 {
        errand.about
    }

    fn urgency(&self, earlier: u64) -> u64 {
        Piece(earlier).place()
    }

    fn reply(&self, trees: &mut Trees, to: Piece, earlier: u64) -> u64 {
        let top = trees.top(to);
        if top.rank() == trees.rank && Piece(earlier).place() < top.place() {
            trees.parents[top.root() as usize] = Piece(earlier);
        }
        // Either way this comes before the piece that was asked, so every reply brings the end nearer.
        trees.top(top).0
    }

    fn is_last(&self, _: u32, _: u64) -> bool {
        false
    }

    fn hear(&self, _: &mut Trees, errand: Errand, ancestor: u64) -> Option<Errand> {
        Some(Errand { to: Piece(ancestor), ..errand })
    }
}

/// Points a piece at the root of its tree, and offers that its smallest key. An errand is about the piece's element.
pub(super) struct Climb;

impl Stage for Climb {
    fn advance(&self, trees: &mut Trees, Errand { to, about }: Errand) -> Option<Errand> {
        let top = trees.top(to);
        trees.parents[about as usize] = top;
        if top.rank() != trees.rank {
            return Some(Errand { to: top, about });
        }
        trees.pieces.offer(top.root(), trees.pieces.least(about as u32));
        None
    }

    fn question(&self, trees: &Trees, errand: Errand) -> u64 {
        trees.pieces.least(errand.about as u32) as u64
    }

    fn urgency(&self, key: u64) -> u64 {
        // Keys are signed.
        key ^ 1 << 63
    }

    fn reply(&self, trees: &mut Trees, to: Piece, key: u64) -> u64 {
        let top = trees.top(to);
        if top.rank() == trees.rank {
            trees.pieces.offer(top.root(), key as i64);
        }
        top.0
    }

    fn is_last(&self, rank: u32, ancestor: u64) -> bool {
        // A node names a piece of its own only if that is the root.
        Piece(ancestor).rank() == rank
    }

    fn hear(&self, trees: &mut Trees, Errand { to, about }: Errand, ancestor: u64) -> Option<Errand> {
        let ancestor = Piece(ancestor);
        trees.parents[about as usize] = ancestor;
        (!self.is_last(to.rank(), ancestor.0)).then_some(Errand { to: ancestor, about })
    }
}

/// Gives a piece the smallest key of its root, once all have climbed. An errand is about the piece's element.
pub(super) struct Name;

impl Stage for Name {
    fn advance(&self, trees: &mut Trees, errand: Errand) -> Option<Errand> {
        if errand.to.rank() != trees.rank {
            return Some(errand);
        }
        let key = self.reply(trees, errand.to, 0);
        self.hear(trees, errand, key)
    }

    fn question(&self, _: &Trees, _: Errand) -> u64 {
        0
    }

    fn urgency(&self, _: u64) -> u64 {
        0
    }

    fn reply(&self, trees: &mut Trees, root: Piece, _: u64) -> u64 {
        trees.pieces.least(root.root()) as u64
    }

    fn is_last(&self, _: u32, _: u64) -> bool {
        true
    }

    fn hear(&self, trees: &mut Trees, errand: Errand, key: u64) -> Option<Errand> {
        trees.pieces.offer(errand.about as u32, key as i64);
        None
    }
}

/// One job's pointers between pieces, as far as they start on this node.
pub(super) struct Trees<'a> {
    pieces: &'a Pieces,
    rank: u32,
    /// For each element, the piece under which it is hooked, or else itself.
    pub parents: Vec<Piece>,
}

impl<'a> Trees<'a> {
    pub fn new(pieces: &'a Pieces, rank: u32) -> Self {
        let parents = (0..pieces.len() as u32).map(|element| Piece::new(rank, element)).collect();
        Self { pieces, rank, parents }
    }

    pub fn is_hooked(&self, element: u32) -> bool {
        self.parents[element as usize] != Piece::new(self.rank, element)
    }

    /// A piece's furthest ancestor that this node knows of: a root here, or a piece elsewhere.
    fn top(&self, mut piece: Piece) -> Piece {
        while piece.rank() == self.rank {
            // A name that has come from another node, as a parent's may have, need not be a root's any more.
            let root = self.pieces.root(piece.root());
            piece = self.parents[root as usize];
            if !self.is_hooked(root) {
                break;
            }
        }
        piece
    }
}
