//! Each master's out-degree in each lane's subgraph, in a byte unless it is a hub's. With weights it is their sum.

use std::cell::Cell;

use super::MOST_LANES;
use crate::cells::Cells;
use crate::vertex::Context;

/// Stands for any degree that is this or more.
const HUB: u8 = u8::MAX;

/// A master whose degrees do not fit in bytes, and those degrees.
pub(super) type Hub = (u32, [u32; MOST_LANES]);

pub(super) struct Degrees {
    /// By master and lane.
    bytes: Cells<u8>,
    /// The same, in place of those, if edges have weights.
    sums: Option<Cells<f64>>,
    width: usize,
    /// The hubs' masters in order, and their degrees by hub and lane.
    hubs: Vec<u32>,
    hubs_degrees: Vec<u32>,
}

impl Degrees {
    /// Degrees that are still to be [set](Self::set).
    pub fn new(context: &Context, width: usize, are_weighted: bool) -> Self {
        let len = context.masters() * width;
        let bytes = Cells::unzeroed(len, len, &context.workers, &context.pool);
        let sums = are_weighted.then(|| Cells::unzeroed(len, len, &context.workers, &context.pool));
        Self { bytes, sums, width, hubs: Vec::new(), hubs_degrees: Vec::new() }
    }

    /// The most bits that the hubs take for each edge.
    pub fn hub_bits(width: u64) -> u64 {
        (32 * (1 + width)).div_ceil(HUB.into())
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
            + self.sums.as_ref().map_or(0, |sums| sums.len() * size_of::<f64>())
            + self.size_of_hubs()
    }

    pub fn size_of_hubs(&self) -> usize {
        size_of_val(&self.hubs[..]) + size_of_val(&self.hubs_degrees[..])
    }

    /// Sets a master's degrees, or else lists them for [`set_hubs`](Self::set_hubs).
    ///
    /// # Safety
    /// No other thread may touch this master's degrees meanwhile.
    #[inline]
    pub unsafe fn set<const W: usize>(&self, master: usize, degrees: [f64; W], hubs: &mut Vec<Hub>) {
        if let Some(sums) = &self.sums {
            // SAFETY: by the caller's promise.
            let sums = unsafe { &sums.share().as_chunks::<W>().0[master] };
            return sums.iter().zip(degrees).for_each(|(sum, degree)| sum.set(degree));
        }
        // SAFETY: by the caller's promise.
        let bytes = unsafe { &self.bytes.share().as_chunks::<W>().0[master] };
        bytes.iter().zip(degrees).for_each(|(byte, degree)| byte.set(degree as u8));
        if degrees.iter().fold(false, |is_hub, &degree| is_hub | (degree >= HUB.into())) {
            hubs.push((
                master as u32,
                std::array::from_fn(|lane| degrees.get(lane).map_or(0, |&it| it as u32)),
            ));
        }
    }

    pub fn set_hubs(&mut self, hubs: Vec<Vec<Hub>>) {
        let mut hubs: Vec<&Hub> = hubs.iter().flatten().collect();
        hubs.sort_unstable_by_key(|(master, _)| master);
        self.hubs = hubs.iter().map(|&&(master, _)| master).collect();
        self.hubs_degrees = hubs.iter().flat_map(|(_, degrees)| &degrees[..self.width]).copied().collect();
    }

    /// A master's degrees in all lanes.
    #[inline(always)]
    pub fn get<const W: usize>(&self, master: usize) -> [f64; W] {
        if let Some(sums) = &self.sums {
            // SAFETY: as below.
            return unsafe { row(sums.share(), master) };
        }
        // SAFETY: degrees are written only while they are being counted.
        let bytes: [u8; W] = unsafe { row(self.bytes.share(), master) };
        // All bytes are tested and converted alike, which keeps them in one register.
        if bytes.iter().fold(false, |is_hub, &byte| is_hub | (byte == HUB)) {
            let degrees = &self.of_hub(master)[..W];
            return std::array::from_fn(|lane| degrees[lane].into());
        }
        bytes.map(|byte| i32::from(byte).into())
    }

    /// A master's degree in one lane.
    #[inline(always)]
    pub fn in_lane(&self, master: usize, lane: usize) -> f64 {
        if let Some(sums) = &self.sums {
            // SAFETY: as in `get`.
            return unsafe { sums.share()[master * self.width + lane].get() };
        }
        // SAFETY: as in `get`.
        let byte = unsafe { self.bytes.share()[master * self.width + lane].get() };
        if byte == HUB { self.of_hub(master)[lane].into() } else { byte.into() }
    }

    #[cold]
    fn of_hub(&self, master: usize) -> &[u32] {
        let position = self.hubs.partition_point(|&hub| (hub as usize) < master);
        &self.hubs_degrees[position * self.width..][..self.width]
    }
}

/// One master's cells, in one load. The compiler would not inline a `map` over them.
#[inline(always)]
fn row<T: Copy, const W: usize>(cells: &[Cell<T>], master: usize) -> [T; W] {
    // SAFETY: a cell is laid out as its value.
    unsafe { std::ptr::from_ref(&cells.as_chunks::<W>().0[master]).cast::<[T; W]>().read() }
}
