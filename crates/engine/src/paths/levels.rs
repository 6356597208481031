//! The levels of a round, as a stack of lists. The top one holds the senders: the frontier on the way forward, and the
//! level that was settled last on the way back.

use phantom_runtime::{Pages, Workers};

use super::arrays::{LIGHT_WORK, Lanes, Masks, Member, among, for_each_member, within};
use super::formats::Aside;
use super::workspace::Arrays;
use crate::bits::BLOCK;

pub(super) struct Levels {
    /// A master's lane is in one level at most, so they never hold more than a member for each.
    ///
    /// What the backward pass sets aside lies above the top. A count is smaller than the member that its lane has
    /// spared by sharing one, so only one count for each master needs room of its own.
    members: Pages<Member>,
    /// Where each level starts, and then where the top one ends.
    bounds: Vec<usize>,
    /// The senders of the lanes that are waiting, in ascending order.
    waiting: Vec<Member>,
    /// The lanes of the top level, and those of the waiting senders.
    top_lanes: Lanes,
    waiting_lanes: Lanes,
}

impl Levels {
    pub fn new(masters: usize, width: usize) -> Self {
        let members =
            Pages::unreached(masters * width + (masters * size_of::<Aside>()).div_ceil(size_of::<Member>()));
        Self { members, bounds: vec![0], waiting: Vec::new(), top_lanes: 0, waiting_lanes: 0 }
    }

    pub fn size(&self) -> usize {
        size_of_val(&*self.members)
    }

    pub fn len(&self) -> usize {
        self.bounds.len() - 1
    }

    /// The members of a level, in ascending order.
    pub fn level(&self, level: usize) -> &[Member] {
        &self.members[self.bounds[level]..self.bounds[level + 1]]
    }

    pub fn top(&self) -> &[Member] {
        self.level(self.len() - 1)
    }

    pub fn below_top(&self) -> &[Member] {
        self.level(self.len() - 2)
    }

    /// That level, and places for so many of its counts. They keep what they are given until the levels change.
    pub fn below_top_with_room(&mut self, counts: usize, workers: &Workers) -> (&[Member], &mut [Aside]) {
        let [start, end, top] = *self.bounds.last_chunk().expect("there are two levels");
        self.members.reach(top + (counts * size_of::<Aside>()).div_ceil(size_of::<Member>()), workers);
        let (members, free) = self.members.split_at_mut(top);
        (&members[start..end], &mut bytemuck::cast_slice_mut(free).as_chunks_mut().0[..counts])
    }

    pub fn waiting(&self) -> &[Member] {
        &self.waiting
    }

    /// Every member, waiting or not.
    pub fn all(&self) -> [&[Member]; 2] {
        [&self.members[..self.bounds[self.len()]], &self.waiting]
    }

    /// The lanes that have any sender, waiting or not.
    pub fn lanes(&self) -> Lanes {
        self.top_lanes | self.waiting_lanes
    }

    /// Drops every level, and empties the senders' masks.
    pub fn clear(&mut self, senders: &Masks, workers: &Workers) {
        if self.len() > 0 {
            self.retire_top(senders, workers);
        }
        self.bounds.truncate(1);
        self.set_waiting(Vec::new());
    }

    /// Empties the senders' masks, which are those of the top level.
    pub fn retire_top(&self, senders: &Masks, workers: &Workers) {
        for_each_member(workers, self.top(), |member| senders.set(member.number(), 0));
    }

    /// Adds a level, whose members are in ascending order.
    pub fn push(&mut self, members: &[Member]) {
        self.grow(members.len()).copy_from_slice(members);
        self.top_lanes = lanes_of(members);
    }

    /// Adds the level that was just reached, which is no longer unseen.
    pub fn push_reached(&mut self, arrays: &Arrays, workers: &Workers) {
        let Arrays { reached, any_reached, targets: unseen, .. } = arrays;
        let masters = reached.all().len();
        let range = |block: usize| block * BLOCK..masters.min((block + 1) * BLOCK);
        let blocks = (0..masters.div_ceil(BLOCK)).filter(|&block| any_reached.summary(block) != 0);
        let blocks = Vec::from_iter(blocks.map(|block| (block, any_reached.count(range(block)))));
        let len = blocks.iter().map(|&(_, count)| count).sum::<usize>();
        self.members.reach(self.bounds[self.len()] + len, workers);
        let mut rest = self.grow(len);
        let parts = blocks.chunks(blocks.len().div_ceil((len / LIGHT_WORK).max(1)).max(1)).map(|blocks| {
            let len = blocks.iter().map(|&(_, count)| count).sum();
            (blocks, rest.split_off_mut(..len).expect("the parts lie within the level"))
        });
        let lanes = workers.map(parts, |(blocks, members)| {
            let mut places = members.iter_mut();
            for &(block, _) in blocks {
                any_reached.for_each(range(block), |master| {
                    let lanes = reached.get(master);
                    unseen.set(master, unseen.get(master) & !lanes);
                    *places.next().expect("the members were counted") = Member::new(master, lanes);
                });
                any_reached.clear_block(block);
            }
            lanes_of(members)
        });
        self.top_lanes = lanes.into_iter().fold(0, |all, lanes| all | lanes);
    }

    /// Drops the top level. The one below it has no lanes but these.
    pub fn pop(&mut self, lanes: Lanes) {
        self.bounds.pop();
        self.top_lanes = lanes;
    }

    /// Makes the top level hold the senders of just these lanes. Those of the others wait.
    pub fn select(&mut self, lanes: Lanes, senders: &Masks, workers: &Workers) {
        if self.top_lanes & !lanes == 0 && self.waiting_lanes & lanes == 0 {
            return;
        }
        let masters = senders.all().len();
        let stride = masters / (1 + (self.top().len() + self.waiting.len()) / LIGHT_WORK) + 1;
        let parts = workers.map((0..masters).step_by(stride), |first| {
            let mut all = [self.top(), &self.waiting].map(|it| among(it, first..first + stride)).concat();
            all.sort_by_key(|member| member.number);
            all.dedup_by(|later, earlier| {
                let is_same = later.number == earlier.number;
                earlier.lanes |= if is_same { later.lanes } else { 0 };
                is_same
            });
            all.iter().for_each(|member| senders.set(member.number(), member.lanes & lanes));
            (within(&all, lanes), within(&all, !lanes))
        });
        let (moving, waiting): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        self.bounds.pop();
        self.push(&moving.concat());
        self.set_waiting(waiting.concat());
    }

    pub fn set_waiting(&mut self, members: Vec<Member>) {
        self.waiting_lanes = lanes_of(&members);
        self.waiting = members;
    }

    fn grow(&mut self, len: usize) -> &mut [Member] {
        let start = self.bounds[self.len()];
        self.bounds.push(start + len);
        &mut self.members[start..start + len]
    }
}

fn lanes_of(members: &[Member]) -> Lanes {
    members.iter().fold(0, |lanes, member| lanes | member.lanes)
}
