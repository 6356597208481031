//! The round in which each edge of the input goes to the home of one of its ends.
//!
//! The keeper replaces its own end of the edge by an ordinal at once. The other end stays a key for now.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_io::tables::{Chunk, Ids};

use crate::Sink;
use crate::dealer::{Arrival, Dealer};
use crate::error::Result;
use crate::kept::{End, Kept};
use crate::loader::{Loader, Share};
use crate::ranks::Ranks;
use crate::rounds::{Output, Pieces, Round, Rounds};
use crate::source::{Feed, Table};
use crate::vertices::Vertices;
use crate::wire::Fields;

/// The edges of the input that came to this node.
pub struct Delivered {
    pub kept: Kept,
    /// How many they were, self-loops included.
    pub input_edges: u64,
    pub self_loops: u64,
}

/// Also enters each edge's near end in `vertices`.
pub async fn deliver(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    vertices: &Vertices<'_>,
    ranks: Option<&Ranks>,
) -> Result<Delivered> {
    let dealer = Dealer::new(loader, Kept::new(loader, Share::Edges), |key| (loader.home_of(key), key));
    let (feed, [input_edges, self_loops]) = (Feed::new(loader, Table::Edges), Default::default());
    let round = Edges { loader, feed, ranks, vertices, dealer, input_edges, self_loops };
    rounds.run(&round).await?;
    Ok(Delivered {
        kept: round.dealer.finish()?,
        input_edges: round.input_edges.into_inner(),
        self_loops: round.self_loops.into_inner(),
    })
}

struct Edges<'a, L> {
    loader: &'a Loader,
    feed: Feed<'a>,
    ranks: Option<&'a Ranks>,
    vertices: &'a Vertices<'a>,
    dealer: Dealer<'a, L>,
    input_edges: AtomicU64,
    self_loops: AtomicU64,
}

impl<L> Edges<'_, L> {
    /// Some sources and their targets.
    fn read(&self) -> Result<Option<(Vec<i64>, Vec<i64>)>> {
        if let Some(ranks) = self.ranks {
            return ranks.next_edges();
        }
        match self.feed.next()? {
            None => Ok(None),
            Some((_, Chunk::Edges { src: Ids::Int(sources), dst: Ids::Int(targets) })) => {
                Ok(Some((sources, targets)))
            }
            Some((place, _)) => Err(self.loader.source.changed(place.split)),
        }
    }
}

impl<L: Fn(i64) -> (usize, i64) + Sync> Round for Edges<'_, L> {
    const PROGRESS: Range<f64> = 0.2..0.5;

    fn produce(&self, out: &Output) -> Result<Option<f64>> {
        let Some((mut sources, mut targets)) = self.read()? else { return Ok(None) };
        while sources.len() < self.dealer.hand
            && let Some(more) = self.read()?
        {
            sources.extend(more.0);
            targets.extend(more.1);
        }
        self.dealer.deal(&sources, &targets, out)?;
        Ok(Some(self.ranks.map_or_else(|| self.feed.progress(), Ranks::progress)))
    }

    fn consume(&self, _: usize, message: &mut Fields, _: &Pieces) -> Result<()> {
        self.dealer.receive(message, |Arrival { slot, enters, near, far }, edges| {
            let before = edges.len();
            self.vertices.add(slot, near, |edge, seen| {
                if seen.key != far[edge] {
                    seen.add(1);
                    edges.push((2 * End::from(seen.ordinal()) + enters, far[edge]));
                }
            })?;
            self.input_edges.fetch_add(near.len() as u64, Relaxed);
            self.self_loops.fetch_add((before + near.len() - edges.len()) as u64, Relaxed);
            Ok(())
        })
    }
}
