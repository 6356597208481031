//! How large one node's layout may be.
//!
//! Edges are limited only by memory. What an edge points at is numbered in 31 bits, because that keeps an entry to at
//! most four bytes. A layout that would need more is refused before anything is numbered wrongly. A scheduler can
//! avoid the refusal by asking [`Assignment::check`] and [`Estimate::check`](crate::Estimate::check) first.

use crate::degrees::Degree;
use crate::numbering::{Assignment, Numbering};

/// The most proxies that one node can have, and the most terminals in each direction.
pub const MAX_IDS: usize = 1 << 31;

/// A degree is counted up to `u32::MAX`, which therefore stands for too many.
const MAX_DEGREE: u32 = u32::MAX - 1;

/// Why a node cannot lay out its shards, however much memory it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TooLarge {
    /// Some node needs this many numbers for its masters.
    #[error(
        "a node would hold {0} vertices, and can number at most {MAX_IDS}; add nodes (a machine can run several)"
    )]
    Masters(usize),
    /// This node has this many masters and mirrors.
    #[error(
        "a node would hold {0} vertices and mirrors, and can number at most {MAX_IDS}; add nodes (a machine can run \
         several)"
    )]
    Proxies(usize),
    /// This node has this many terminals in one direction.
    #[error(
        "a node would have {0} message slots in one direction, and can number at most {MAX_IDS}; add nodes (a machine \
         can run several), and load with --mirroring partial"
    )]
    Terminals(usize),
    /// One of this node's vertices has too many neighbours.
    #[error(
        "a vertex has more than {MAX_DEGREE} neighbours; leave it out of the input, or split it into several"
    )]
    Degree,
}

/// The limits as values, so that tests can reach them with small graphs.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub ids: usize,
    pub degree: u32,
}

impl Limits {
    pub const REAL: Self = Self { ids: MAX_IDS, degree: MAX_DEGREE };

    pub fn check_masters(self, numbering: &Numbering) -> Result<(), TooLarge> {
        let most = (0..numbering.nodes()).map(|rank| numbering.interleaving(rank).masters()).max();
        self.check(most.unwrap_or(0), TooLarge::Masters)
    }

    pub fn check_proxies(self, masters: usize, mirrors: usize) -> Result<(), TooLarge> {
        self.check(masters.saturating_add(mirrors), TooLarge::Proxies)
    }

    pub fn check_terminals(self, terminals: usize) -> Result<(), TooLarge> {
        self.check(terminals, TooLarge::Terminals)
    }

    pub fn check_degrees(self, degrees: &[Degree]) -> Result<(), TooLarge> {
        if degrees.iter().all(|degree| degree.undirected <= self.degree) {
            Ok(())
        } else {
            Err(TooLarge::Degree)
        }
    }

    pub fn check(self, count: usize, refusal: fn(usize) -> TooLarge) -> Result<(), TooLarge> {
        if count <= self.ids { Ok(()) } else { Err(refusal(count)) }
    }
}

impl Assignment {
    /// Whether every node can number its masters. This is exact, and needs none of the shards.
    pub fn check(&self) -> Result<(), TooLarge> {
        Limits::REAL.check_masters(&Numbering::new(self, 0))
    }
}
