//! Every vertex's core number in the simple undirected graph.
//!
//! A core number is the highest level that as many of the vertex's neighbours reach. So each vertex announces an upper
//! bound, and lowers it when too few neighbours have bounds that high (Montresor, De Pellegrini and Miorandi, TPDS
//! 2013). It keeps a histogram of their bounds, and so never looks at them again (Zhao et al., "PICO", 2024).
//!
//! If all vertices announce at once, every bound falls many times. If each waits for its level's turn, as in peeling,
//! every cascade waits for the one before. So only those whose bound is below a *ceiling* announce it, and the ceiling
//! rises whenever they are few.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Counters, Direction, Edges, Graph, Merge, Min, Protocol, Result, Row, Sum, Table};

/// A vertex's bound, and why it need not be lower. Its row is the histogram of its neighbours' lower bounds.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Bound {
    /// What it last announced, and in the end its core number.
    pub level: u32,
    /// Its neighbours that are not counted in its row.
    support: u32,
}

/// The level of a vertex that has announced none yet.
const UNANNOUNCED: u32 = u32::MAX;

/// How far the ceiling may be above the lowest level that still changes, so that a byte can tell the difference.
const WINDOW: u32 = 255;

/// A superstep is busy if it touches one in this many of the edges.
const BUSY: u64 = 150;

/// From this level on, a busy superstep leaves its higher levels for later, since they are likely to fall again.
const LOWEST_TO_WAIT: u32 = 32;

pub async fn core_numbers(graph: &mut Graph) -> Result<Table<Bound, Counters>> {
    let vertices = graph.vertices();
    let degree = graph.degrees(Direction::Both).await?;
    let bounds = graph.table(|v| degree.get(v));
    let undecided = graph.filter(&vertices, |v| degree.get(v) > 0);
    let degrees = graph.reduce(&undecided, |v| {
        bounds.set(v, Bound { level: UNANNOUNCED, support: degree.get(v) });
        Sum(u64::from(degree.get(v)))
    });
    let Sum(degrees) = degrees.await?;
    drop(degree);

    // The frontier is the vertices that must announce a lower bound. None will announce less than the floor.
    let frontier = graph.set();
    let mut floor = 1;
    let mut ceiling = 0;
    let mut next_ceiling = 2;
    loop {
        if next_ceiling > ceiling {
            ceiling = next_ceiling;
            graph.vertex_map(&undecided, |v| match bounds.get(v) {
                Bound { level: UNANNOUNCED, support } if support < ceiling => frontier.insert(v),
                Bound { level, .. } if level <= floor => undecided.remove(v),
                _ => {}
            });
        }
        let few = degrees / BUSY / u64::from(ceiling);
        let budget = if floor < LOWEST_TO_WAIT { u64::MAX } else { few };
        let announcements = Announcements { floor, ceiling };
        let pushed = graph.sparse_push(&announcements, &bounds, &frontier, &undecided, budget).await?;
        if pushed.frontier > 0 {
            floor = announcements.level_at(pushed.urgency);
        } else {
            // All below the ceiling are decided, so the floor leaps to the least support among the rest.
            let least = graph.reduce(&undecided, |v| match bounds.get(v) {
                Bound { level: UNANNOUNCED, support } => Min(support),
                _ => Min::NOTHING,
            });
            let least = least.await?;
            if least == Min::NOTHING {
                return Ok(bounds);
            }
            floor = least.0;
            next_ceiling = least.0;
        }
        if pushed.frontier <= few {
            next_ceiling = (next_ceiling + 1 + next_ceiling / 25).min(floor + WINDOW);
        }
    }
}

/// An announcement that a vertex's bound has fallen.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct Fall {
    /// How far below the ceiling the new level is.
    depth: u8,
    /// How far above that the old level was, or 0 for a first announcement.
    length: u8,
}

/// One superstep of announcements.
struct Announcements {
    /// No bound falls below it, so no histogram needs a count for it. That spares most announcements a second read.
    floor: u32,
    ceiling: u32,
}

impl Announcements {
    #[inline]
    fn level_at(&self, depth: u8) -> u32 {
        self.ceiling - 1 - u32::from(depth)
    }
}

impl Protocol for Announcements {
    type State = Bound;
    type Items = Counters;
    type Message = Fall;

    fn edges(&self) -> Edges {
        Edges::Along(Direction::Both)
    }

    /// Falls to the highest level that enough neighbours reach.
    #[inline]
    fn send(&self, bound: &mut Bound, histogram: Row<Counters>) -> Fall {
        let old_level = bound.level;
        bound.level = old_level.min(self.ceiling).min(histogram.columns());
        while bound.support < bound.level && bound.level > self.floor {
            bound.level -= 1;
            bound.support += histogram.get(bound.level);
        }
        let length = if old_level == UNANNOUNCED { 0 } else { old_level - bound.level };
        Fall { depth: (self.ceiling - 1 - bound.level) as u8, length: length as u8 }
    }

    /// Moves the neighbours within the histogram, or into it, and then the vertex may have lost its support.
    #[inline(always)]
    fn receive(&self, bound: &mut Bound, histogram: Row<Counters>, fall: Fall, neighbours: u32) -> bool {
        let to = self.level_at(fall.depth);
        let from = if fall.length == 0 { UNANNOUNCED } else { to + u32::from(fall.length) };
        let own = histogram.columns().min(bound.level);
        if to >= own {
            return false;
        }
        if to > self.floor {
            histogram.add(to, neighbours as i32);
        }
        if from < own {
            histogram.add(from, -(neighbours as i32));
            return false;
        }
        bound.support -= neighbours;
        bound.support < self.ceiling.min(bound.level)
    }

    #[inline]
    fn column(&self, _: Bound, fall: Fall) -> Option<u32> {
        Some(self.level_at(fall.depth)).filter(|&level| level > self.floor)
    }

    #[inline]
    fn urgency(&self, fall: Fall) -> u8 {
        fall.depth
    }
}
