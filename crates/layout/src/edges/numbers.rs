//! Arrays beside a layout's lists, and the one that says which edge each entry is.
//!
//! The sort that built the lists carried no edge, so that layouts cost the same whether or not a job ever names a column. Instead
//! the mirrors are elected again, and the blocks are read in the order in which a row lists its entries: by node, then by run, then
//! by shard and index. Each edge then takes the next position of its row.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use bytemuck::Pod;
use phantom_format::graph::ShardId;
use phantom_format::groups::GROUP;
use phantom_runtime::{Pages, Workers, prefetch};

use super::order::{BlockEdge, EdgeOrder};
use crate::cover::{Election, Role, for_each_election};
use crate::layout::Layout;
use crate::runs::run_of;

/// An item for each edge that a layout lists. Each array is there for both sides, and has eight more items at its end.
pub struct Beside<T> {
    /// By position in a side's `neighbours`.
    pub neighbours: [Pages<T>; 2],
    /// By position in a side's `members`.
    pub members: [Pages<T>; 2],
    /// By terminal. Only a phantom is one edge, so the items of mirrored terminals mean nothing.
    pub terminals: [Pages<T>; 2],
}

impl<T: Pod + Send + Sync> Beside<T> {
    /// Its size in bytes.
    pub fn size(&self) -> usize {
        let arrays = [&self.neighbours, &self.members, &self.terminals].into_iter().flatten();
        arrays.map(|items| size_of_val(&**items)).sum()
    }
}

impl Layout {
    /// The number of the edge that each entry and each phantom is. The order must be of the shards that this was built from.
    pub fn edge_numbers(&self, order: &EdgeOrder, workers: &Workers) -> Beside<u32> {
        let blank = |len: usize| Pages::resident(len + GROUP, len, workers);
        let sides = self.sides.each_ref();
        let mut numbers = Beside {
            neighbours: sides.map(|side| blank(side.neighbours.len())),
            members: sides.map(|side| blank(side.members.len())),
            terminals: sides.map(|side| blank(side.terminal_count())),
        };
        let cut_edges = if self.numbering.nodes() > 1 { order.edges() } else { 0 };
        let tracer = Tracer {
            layout: self,
            order,
            neighbours: numbers.neighbours.each_mut().map(shared),
            members: numbers.members.each_mut().map(shared),
            terminals: numbers.terminals.each_mut().map(shared),
            is_member: (0..cut_edges).map(|_| AtomicBool::new(false)).collect(),
        };
        if cut_edges > 0 {
            let trace = |election: &Election| tracer.trace_slots(election, workers);
            for_each_election(&self.numbering, &order.topologies, self.rule, workers, trace);
        }
        workers.for_each(order.topologies.len(), |local_shard| tracer.trace_neighbours(local_shard));
        drop(tracer);
        numbers
    }
}

fn shared(numbers: &mut Pages<u32>) -> &[AtomicU32] {
    // SAFETY: the numbers are borrowed exclusively, and an atomic has the layout of its integer.
    unsafe { std::slice::from_raw_parts(numbers.as_mut_ptr().cast(), numbers.len()) }
}

struct Tracer<'a> {
    layout: &'a Layout,
    order: &'a EdgeOrder,
    neighbours: [&'a [AtomicU32]; 2],
    members: [&'a [AtomicU32]; 2],
    terminals: [&'a [AtomicU32]; 2],
    /// By edge: whether it joins a mirror here.
    is_member: Vec<AtomicBool>,
}

impl Tracer<'_> {
    /// Numbers the members of the mirrors of one peer's vertices, and the phantoms with that peer.
    fn trace_slots(&self, election: &Election, workers: &Workers) {
        let Layout { numbering, sides, .. } = self.layout;
        let peer = election.peer;
        let phantoms = workers.map(numbering.shards_of(peer).iter().enumerate(), |(far_shard, &other)| {
            let mut members = Entries::default();
            let mut phantoms = [Vec::new(), Vec::new()];
            for local_shard in 0..self.order.topologies.len() {
                self.order.for_block(local_shard, ShardId(other), |edge| {
                    let BlockEdge { number, here, there, leaves_here } = edge;
                    let side = usize::from(!leaves_here);
                    match election.role([(local_shard, here), (far_shard, there)], side) {
                        Role::Member => {
                            self.is_member[number as usize].store(true, Relaxed);
                            members.add(there, side, here, number);
                        }
                        Role::Phantom => {
                            let near = numbering.master(local_shard, here as usize) as u32;
                            let far = numbering.interleaving(peer).master(far_shard as u32, there);
                            let [source, target] = if leaves_here { [near, far] } else { [far, near] };
                            phantoms[side].push((u64::from(target) << 32 | u64::from(source), number));
                        }
                        Role::MemberOnPeer => {}
                    }
                });
            }
            let mut cursors = vec![[0; 2]; if members.is_empty() { 0 } else { numbering.largest_shard() }];
            for (side, lists) in sides.iter().enumerate().filter(|_| !members.is_empty()) {
                for (index, mirror) in election.mirrors(far_shard, side) {
                    let row = lists.peers[peer].mirrors.start + mirror;
                    cursors[index as usize][side] = lists.members.positions(row).start as u32;
                }
            }
            members.place(&mut cursors, self.members);
            phantoms
        });
        workers.for_each(2, |side| {
            let mut sorted = Vec::from_iter(phantoms.iter().map(|it| &it[side][..])).concat();
            sorted.sort_unstable_by_key(|&(ends, _)| ends);
            let places = &self.terminals[side][sides[side].peers[peer].phantoms.clone()];
            assert_eq!(places.len(), sorted.len(), "the same edges elect the same mirrors");
            places.iter().zip(sorted).for_each(|(place, (_, number))| place.store(number, Relaxed));
        });
    }

    /// Numbers the neighbours of one shard's masters.
    fn trace_neighbours(&self, local_shard: usize) {
        let Layout { numbering, sides, .. } = self.layout;
        let masters = numbering.runs(local_shard).flat_map(|run| run.masters);
        let starts = |master| sides.each_ref().map(|side| side.neighbours.positions(master).start as u32);
        let mut cursors = Vec::from_iter(masters.map(starts));
        let own_rank = numbering.rank();
        let own_shard = numbering.shards_of(own_rank)[local_shard];
        let mut entries = Entries::default();
        for rank in [own_rank].into_iter().chain((0..numbering.nodes()).filter(|&rank| rank != own_rank)) {
            for &other in numbering.shards_of(rank) {
                self.order.for_block(local_shard, ShardId(other), |edge| {
                    let BlockEdge { number, here, there, leaves_here } = edge;
                    if rank == own_rank || self.is_member[number as usize].load(Relaxed) {
                        entries.add(here, usize::from(!leaves_here), there, number);
                    }
                    if other == own_shard {
                        entries.add(there, usize::from(leaves_here), here, number);
                    }
                });
            }
            entries.place(&mut cursors, self.neighbours);
        }
    }
}

/// Edges that wait for their positions, by the run of their entries. Each is its row's index with its side, and its number.
#[derive(Default)]
struct Entries([Vec<(u32, u32)>; 32]);

impl Entries {
    #[inline]
    fn add(&mut self, row: u32, side: usize, entry: u32, number: u32) {
        self.0[run_of(entry) % 32].push((row << 1 | side as u32, number));
    }

    fn is_empty(&self) -> bool {
        self.0.iter().all(Vec::is_empty)
    }

    /// Gives each the next position of its row, which `cursors` has by index and side.
    fn place(&mut self, cursors: &mut [[u32; 2]], numbers: [&[AtomicU32]; 2]) {
        const AHEAD: usize = 24;
        let cursors = cursors.as_flattened_mut();
        for run in &mut self.0 {
            for (at, &(row, number)) in run.iter().enumerate() {
                if let Some(&(later, _)) = run.get(at + AHEAD) {
                    prefetch(numbers[later as usize & 1], cursors[later as usize] as usize);
                }
                let cursor = &mut cursors[row as usize];
                numbers[row as usize & 1][*cursor as usize].store(number, Relaxed);
                *cursor += 1;
            }
            run.clear();
        }
    }
}
