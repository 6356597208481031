//! The frontiers of the lanes that pull, transposed into a mask for each proxy. One load then tells which of them a
//! neighbour is in.

use std::ops::Range;
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU32, AtomicU64, Ordering::Relaxed};

use phantom_layout::{Layout, Piece};
use phantom_runtime::prefetch;

use super::hop::{Room, Table, mask_bits};
use super::lane::Lane;
use super::pull::{Masks, Pull, by_lane};
use crate::bits::{BLOCK, Bits, transpose};
use crate::cells::Words;
use crate::edge_masks::{EdgeLanes, Unmasked};
use crate::vertex::Context;

/// Some lanes and their masks. Bit `i` of a mask is for `lanes[i]`.
///
/// If edges have masks too, the bits of both must line up. A lane is then repeated in the places of those that do not pull.
pub(super) struct Senders<'a> {
    pub lanes: Vec<&'a Lane>,
    masks: Option<Words>,
    /// Where those go back to.
    room: &'a Room,
}

/// Evaluates `$body` with `$masks` as the senders' [`Masks`], whichever type they have.
macro_rules! with_masks {
    ($senders:expr, |$masks:ident| $body:expr) => {
        match (mask_bits($senders.lanes.len()), $senders.masks.as_deref().unwrap_or_default()) {
            (0, _) => with_masks!($masks = &*$senders.lanes[0].frontier, $body),
            (8, words) => with_masks!($masks = AtomicU8::divide(words), $body),
            (16, words) => with_masks!($masks = AtomicU16::divide(words), $body),
            (32, words) => with_masks!($masks = AtomicU32::divide(words), $body),
            (_, words) => with_masks!($masks = AtomicU64::divide(words), $body),
        }
    };
    ($masks:ident = $value:expr, $body:expr) => {{
        let $masks = $value;
        $body
    }};
}

impl<'a> Senders<'a> {
    /// Makes the masks of some ranges of proxies.
    pub fn gather(context: &Context, room: &'a Room, pulling: &[&'a Lane], proxies: &[Range<usize>]) -> Self {
        const TOGETHER: usize = 4 * BLOCK;
        let mut lanes = Vec::new();
        for (position, &lane) in pulling.iter().enumerate() {
            lanes.resize(
                1 + if room.edges.is_some() { lane.place - pulling[0].place } else { position },
                lane,
            );
        }
        let mut senders = Self { lanes, masks: room.masks.lock().take(), room };
        let len = context.layout.proxies().div_ceil(64) * mask_bits(senders.lanes.len());
        if len == 0 {
            return senders;
        }
        senders.masks.take_if(|masks| masks.len() < len);
        senders.masks.get_or_insert_with(|| Words::zeroed(len, &context.workers));
        let parts = |all: &Range<usize>| {
            let end = all.end;
            (all.start / 64 * 64..end).step_by(TOGETHER).map(move |start| start..end.min(start + TOGETHER))
        };
        context.workers.map(proxies.iter().flat_map(parts), |part| {
            with_masks!(senders, |masks| fill(masks, &senders.lanes, part));
        });
        senders
    }

    /// The bits of some of its lanes.
    pub fn bits_of(&self, lanes: &[&Lane]) -> u64 {
        let position = |lane: &&Lane| self.lanes.iter().rposition(|other| other.place == lane.place);
        lanes.iter().filter_map(position).map(|position| 1 << position).sum()
    }

    /// Finds the wanted proxies of a piece that have a sender in their row. Only `active` lanes take part.
    ///
    /// `found` is called in ascending order of proxy, with a lane's position, the first proxy of a word, and bits.
    pub fn pull(
        &self,
        layout: &Layout,
        table: &Table,
        piece: &Piece,
        active: u64,
        found: impl FnMut(usize, usize, u64),
    ) {
        let pull = Pull { layout, lanes: &self.lanes, table, piece, active };
        self.room.count(match table.edges.map(|all| all.skipping(self.lanes[0].place)) {
            Some(edges) => with_masks!(self, |masks| pull.run(masks, edges, found)),
            None => with_masks!(self, |masks| pull.run(masks, Unmasked, found)),
        });
    }

    /// Says, for each lane, which of up to 64 terminals have their master in its frontier.
    pub fn behind(&self, layout: &Layout, side: usize, terminals: Range<usize>) -> [u64; 64] {
        let all = &layout.sides[side].terminals;
        let mut square = [0; 64];
        let first = terminals.start;
        with_masks!(self, |masks| {
            all.for_each(terminals.clone(), |terminal, master| {
                masks.prefetch(master.number());
                square[(terminal - first) % 64] = master.number() as u64;
            });
            square[..terminals.len()].iter_mut().for_each(|master| *master = masks.load(*master as usize));
        });
        if let Some(edges) = &self.room.edges {
            let edges = edges.terminals(side).skipping(self.lanes[0].place);
            square.iter_mut().zip(terminals).for_each(|(lanes, terminal)| *lanes &= edges.at(terminal));
        }
        by_lane(&mut square, self.lanes.len());
        square
    }
}

impl Drop for Senders<'_> {
    fn drop(&mut self) {
        *self.room.masks.lock() = self.masks.take();
    }
}

fn fill(masks: impl Masks, lanes: &[&Lane], proxies: Range<usize>) {
    for first in proxies.step_by(64) {
        let mut square = [0; 64];
        square.iter_mut().zip(lanes).for_each(|(row, lane)| *row = lane.frontier.word(first));
        transpose(&mut square);
        (first..).zip(square).for_each(|(proxy, mask)| masks.store(proxy, mask));
    }
}

impl Masks for &Bits {
    #[inline(always)]
    fn load(self, proxy: usize) -> u64 {
        self.contains(proxy).into()
    }

    /// What a pull has found joins the frontier a word at a time instead.
    fn store(self, _: usize, _: u64) {}

    /// A set is small enough to stay in the cache.
    fn prefetch(self, _: usize) {}
}

/// A mask of one width.
trait Mask: Sized {
    fn divide(words: &[AtomicU64]) -> &[Self];
}

macro_rules! mask {
    ($($type:ty),*) => {$(
        impl Mask for $type {
            fn divide(words: &[AtomicU64]) -> &[Self] {
                // SAFETY: a word holds a whole number of these, suitably aligned. The words belong to one `Senders`,
                // which uses one width, so no accesses of different sizes race.
                unsafe { std::slice::from_raw_parts(words.as_ptr().cast(), size_of_val(words) / size_of::<Self>()) }
            }
        }

        impl Masks for &[$type] {
            #[inline(always)]
            fn load(self, proxy: usize) -> u64 {
                self[proxy].load(Relaxed).into()
            }

            #[inline(always)]
            fn store(self, proxy: usize, lanes: u64) {
                self[proxy].store(lanes as _, Relaxed);
            }

            #[inline(always)]
            fn prefetch(self, proxy: usize) {
                prefetch(self, proxy);
            }
        }
    )*};
}

mask!(AtomicU8, AtomicU16, AtomicU32, AtomicU64);
