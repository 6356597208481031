//! The *reach* of each read copy: the binary logarithm of how many masters read it, rounded up.
//!
//! All of them get the same error, so a slot that reaches further needs a finer grid. Only the copy's node can count
//! them, so it tells the sender.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use phantom_layout::Layout;
use phantom_transport::Exchange;

use super::slots::SlotRun;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::wire::SLOTS_A_BATCH;

/// The reach of the copies that each peer has of masters here.
pub(super) struct Reaches {
    /// The side by which values leave.
    side: usize,
    by_peer: Vec<Vec<AtomicU8>>,
}

impl Reaches {
    /// They are still to be [told](Self::telling).
    pub fn new(layout: &Layout, side: usize) -> Self {
        let peers = layout.sides[side].peers.iter();
        let by_peer = peers.map(|slots| slots.mirrored.clone().map(|_| AtomicU8::new(0)).collect()).collect();
        Self { side, by_peer }
    }

    pub fn size(&self) -> usize {
        self.by_peer.iter().map(Vec::len).sum()
    }

    pub fn telling<'a>(&'a self, layout: &'a Layout) -> impl Traffic + 'a {
        let copies = SlotRun::all(layout, 1 - self.side).filter(SlotRun::starts_at_mirrors);
        Telling { layout, runs: copies.flat_map(|run| run.split(SLOTS_A_BATCH)).collect(), reaches: self }
    }

    /// Lists the reach of the `live` ones among some slots that leave or arrive, or nothing if those are no read copies.
    pub fn list(&self, layout: &Layout, slots: &SlotRun, live: &[u32], list: &mut Vec<u32>) {
        list.clear();
        if slots.side == self.side && slots.ends_at_mirrors() {
            let told = &self.by_peer[slots.peer][slots.offset(layout)..];
            list.extend(live.iter().map(|&slot| u32::from(told[slot as usize].load(Relaxed))));
        } else if slots.side != self.side && slots.starts_at_mirrors() {
            list.extend(
                live.iter().map(|&slot| reach(layout, slots.side, slots.marks.start + slot as usize)),
            );
        }
    }
}

fn reach(layout: &Layout, side: usize, mark: usize) -> u32 {
    let side = &layout.sides[side];
    side.members.positions(mark - side.mirror_proxies().start).len().next_power_of_two().ilog2()
}

struct Telling<'a> {
    layout: &'a Layout,
    runs: Vec<SlotRun>,
    reaches: &'a Reaches,
}

impl Traffic for Telling<'_> {
    type Scratch = ();

    fn tasks(&self) -> usize {
        self.runs.len()
    }

    fn heavy(&self) -> bool {
        self.layout.sides[1 - self.reaches.side].members.rows() >= 4 * WORTH_FORKING
    }

    fn produce(&self, task: usize, (): &mut (), exchange: &Exchange) {
        let run = &self.runs[task];
        let mut out = exchange.buffer(run.marks.len() + 32);
        run.write(self.layout, &mut out);
        out.extend(run.marks.clone().map(|mark| reach(self.layout, run.side, mark) as u8));
        exchange.send(run.peer, out);
    }

    fn consume(&self, from: usize, mut bytes: &[u8], (): &mut (), _: bool) {
        let slots = SlotRun::read(self.layout, from, &mut bytes).expect("a batch is as it was written");
        let told = &self.reaches.by_peer[from][slots.offset(self.layout)..];
        told.iter().zip(bytes).for_each(|(told, &reach)| told.store(reach, Relaxed));
    }
}
