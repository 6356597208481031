//! The levels of a round, as a stack of lists. The top one holds the senders: the frontier on the way forward, and the
//! level that was settled last on the way back.

use phantom_runtime::{Pages, Workers};

use super::arrays::{LIGHT_WORK, Lanes, Masks, Member, among, for_each_member, within};
use super::formats::Aside;
use super::workspace::Arrays;
use crate::bits::BLOCK;

/// Senders are selected in at most so many parts, each of which looks into every list that waits.
const MOST_PARTS: usize = 128;

pub(super) struct Levels {
    /// A master's lane is in one level at most, so they never hold more than a member for each.
    ///
    /// What the backward pass sets aside lies above the top. A count is smaller than the member that its lane has
    /// spared by sharing one, so only one count for each master needs room of its own.
    members: Pages<Member>,
    /// Where each level starts, and then where the top one ends.
    bounds: Vec<usize>,
    /// The senders of the lanes that are waiting.
    waiting: Vec<List>,
    top_lanes: Lanes,
}

/// Members in ascending order, and all their lanes.
struct List {
    members: Box<[Member]>,
    lanes: Lanes,
}

impl List {
    fn new(members: Vec<Member>) -> Self {
        Self { lanes: lanes_of(&members), members: members.into() }
    }
}

impl Levels {
    pub fn new(masters: usize, width: usize) -> Self {
        let members =
            Pages::unreached(masters * width + (masters * size_of::<Aside>()).div_ceil(size_of::<Member>()));
        Self { members, bounds: vec![0], waiting: Vec::new(), top_lanes: 0 }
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

    pub fn waiting(&self) -> impl Iterator<Item = &[Member]> + Clone {
        self.waiting.iter().map(|waiting| &*waiting.members)
    }

    /// Every member, waiting or not.
    pub fn all(&self) -> impl Iterator<Item = &[Member]> + Clone {
        self.waiting().chain([&self.members[..self.bounds[self.len()]]])
    }

    /// The lanes that have any sender, waiting or not.
    pub fn lanes(&self) -> Lanes {
        self.top_lanes | self.waiting_lanes()
    }

    /// Drops every level, and empties the senders' masks.
    pub fn clear(&mut self, senders: &Masks, workers: &Workers) {
        if self.len() > 0 {
            self.retire_top(senders, workers);
        }
        self.bounds.truncate(1);
        self.waiting.clear();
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
        if self.top_lanes & !lanes == 0 && self.waiting_lanes() & lanes == 0 {
            return;
        }
        // Senders that go on waiting may be many, and are left alone.
        let resumed = Vec::from_iter(self.waiting.extract_if(.., |waiting| waiting.lanes & lanes != 0));
        let lists = || resumed.iter().map(|waiting| &*waiting.members).chain([self.top()]);
        let masters = senders.all().len();
        let stride = masters / (1 + lists().map(<[_]>::len).sum::<usize>() / LIGHT_WORK).min(MOST_PARTS) + 1;
        let parts = workers.map((0..masters).step_by(stride), |first| {
            let mut all = Vec::from_iter(lists().map(|list| among(list, first..first + stride))).concat();
            all.sort_by_key(|member| member.number);
            all.dedup_by(|later, earlier| {
                let is_same = later.number == earlier.number;
                earlier.lanes |= if is_same { later.lanes } else { 0 };
                is_same
            });
            all.iter().for_each(|member| senders.set(member.number(), member.lanes & lanes));
            (List::new(within(&all, lanes)), List::new(within(&all, !lanes)))
        });
        drop(resumed);
        let (moving, waiting): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        self.waiting.extend(waiting.into_iter().filter(|waiting| waiting.lanes != 0));
        self.top_lanes = moving.iter().fold(0, |lanes, part| lanes | part.lanes);
        self.bounds.pop();
        let len = moving.iter().map(|part| part.members.len()).sum();
        let mut rest = self.grow(len);
        let places =
            moving.iter().map(|part| rest.split_off_mut(..part.members.len()).expect("it was counted"));
        workers.map(places.zip(&moving), |(place, part)| place.copy_from_slice(&part.members));
    }

    /// The members are in ascending order. A master may be among them more than once, with other lanes.
    pub fn set_waiting(&mut self, members: Vec<Member>) {
        self.waiting = vec![List::new(members)];
    }

    fn waiting_lanes(&self) -> Lanes {
        self.waiting.iter().fold(0, |lanes, waiting| lanes | waiting.lanes)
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
