//! The levels of a round. Each lists the masters that one step reached, with a number for just those lanes that reached them.
//!
//! A number is a count of paths until the backward pass comes to it, and then what its vertex passes back. Its sum is complete
//! before it is stored, so it is rounded once at most, and the large levels keep [narrow](super::formats) ones.

use std::ops::Range;

use super::arrays::{Lanes, Member, bytes_for, first_lanes, position_among};
use super::formats::{lengthen, shorten};
use super::store::{Lifetime, Piece, Store};

/// Consecutive numbers in a [`Store`].
#[derive(Clone, Copy)]
pub(super) struct Numbers {
    pub start: *mut u32,
    pub are_narrow: bool,
}

impl Numbers {
    /// The words that so many take.
    #[inline(always)]
    pub fn words(count: usize, are_narrow: bool) -> usize {
        count << usize::from(!are_narrow)
    }

    /// Those after the first so many.
    #[inline(always)]
    pub fn skip(self, count: usize) -> Self {
        Self { start: self.start.wrapping_add(Self::words(count, self.are_narrow)), ..self }
    }

    /// # Safety
    /// There must be one at that position, which no other thread is writing.
    #[inline(always)]
    pub unsafe fn get(self, position: usize) -> f64 {
        let start = self.skip(position).start;
        // SAFETY: by the caller's promise.
        unsafe { if self.are_narrow { lengthen(*start) } else { start.cast::<f64>().read_unaligned() } }
    }

    /// # Safety
    /// There must be one at that position, which no other thread is using.
    #[inline(always)]
    pub unsafe fn set(self, position: usize, number: f64) {
        let start = self.skip(position).start;
        // SAFETY: by the caller's promise.
        unsafe {
            if self.are_narrow {
                *start = shorten(number)
            } else {
                start.cast::<f64>().write_unaligned(number)
            }
        }
    }

    /// Replaces the first of them, one for each of some `others`, by a function of both.
    ///
    /// # Safety
    /// As for [`set`](Self::set).
    #[inline(always)]
    pub unsafe fn update(self, others: &[f64], new: impl Fn(f64, f64) -> f64) {
        // SAFETY: by the caller's promise.
        unsafe {
            if self.are_narrow {
                let codes = std::slice::from_raw_parts_mut(self.start, others.len());
                codes
                    .iter_mut()
                    .zip(others)
                    .for_each(|(code, &other)| *code = shorten(new(lengthen(*code), other)));
            } else {
                let numbers = std::slice::from_raw_parts_mut(self.start.cast::<[u32; 2]>(), others.len());
                for (number, &other) in numbers.iter_mut().zip(others) {
                    *number = bytemuck::cast(new(bytemuck::cast(*number), other));
                }
            }
        }
    }
}

/// Some members of a level in ascending order. Its piece has their lanes, then their masters, and then their numbers.
pub(super) struct Part {
    piece: Piece,
    len: u32,
    first_master: u32,
    last_master: u32,
    is_narrow: bool,
    /// Those of all its members.
    lanes: Lanes,
}

impl Part {
    /// Stores some members, which are at least one, with a number for each lane of each. There is none if the store refuses.
    pub fn new(
        members: &[Member],
        numbers: &[f64],
        is_narrow: bool,
        take: impl FnOnce(usize) -> Option<Piece>,
    ) -> Option<Self> {
        let lanes = members.iter().fold(0, |lanes, member| lanes | member.lanes);
        assert_eq!(
            members.iter().map(|it| it.count()).sum::<usize>(),
            numbers.len(),
            "each lane has a number"
        );
        let bytes = bytes_for(lanes);
        let lane_words = (members.len() * bytes).div_ceil(size_of::<u32>());
        let part = Self {
            piece: take(lane_words + members.len() + Numbers::words(numbers.len(), is_narrow))?,
            len: members.len() as u32,
            first_master: members[0].number,
            last_master: members[members.len() - 1].number,
            is_narrow,
            lanes,
        };
        let start = part.piece.start();
        // SAFETY: the piece is new and has room for all that. A whole word of lanes ends among the masters at the latest, and what
        // it overwrites is written later.
        unsafe {
            for (position, member) in members.iter().enumerate() {
                start.byte_add(position * bytes).cast::<[u8; 8]>().write({ member.lanes }.to_le_bytes());
            }
            members
                .iter()
                .enumerate()
                .for_each(|(position, it)| start.add(lane_words + position).write(it.number));
            part.numbers().update(numbers, |_, number| number);
        }
        Some(part)
    }

    /// Stores a few wide numbers, each after its master and its lane, in any order.
    pub fn of_pairs(
        mut pairs: Vec<(u32, u8, f64)>,
        take: impl Fn(usize) -> Option<Piece>,
    ) -> Option<Vec<Self>> {
        const MEMBERS: usize = 256;
        pairs.sort_unstable_by_key(|&(master, lane, _)| (master, lane));
        let members = Vec::from_iter(pairs.chunk_by(|pair, next| pair.0 == next.0).map(|pairs| Member {
            number: pairs[0].0,
            lanes: pairs.iter().fold(0, |lanes, &(_, lane, _)| lanes | 1 << lane),
        }));
        let mut numbers = pairs.iter().map(|&(.., number)| number);
        let part = |members: &[Member]| {
            let numbers = Vec::from_iter(numbers.by_ref().take(members.iter().map(|it| it.count()).sum()));
            Self::new(members, &numbers, false, &take)
        };
        members.chunks(MEMBERS).map(part).collect()
    }

    #[inline(always)]
    fn lane_words(&self) -> usize {
        (self.len as usize * bytes_for(self.lanes)).div_ceil(size_of::<u32>())
    }

    #[inline(always)]
    fn masters(&self) -> &[u32] {
        // SAFETY: they are not written again, and levels do not outlive their pieces.
        unsafe { std::slice::from_raw_parts(self.piece.start().add(self.lane_words()), self.len as usize) }
    }

    #[inline(always)]
    fn numbers(&self) -> Numbers {
        let start = self.piece.start().wrapping_add(self.lane_words() + self.len as usize);
        Numbers { start, are_narrow: self.is_narrow }
    }

    #[inline(always)]
    fn members(&self, positions: Range<usize>) -> impl ExactSizeIterator<Item = Member> {
        let bytes = bytes_for(self.lanes);
        let stored = first_lanes(8 * bytes);
        let start = self.piece.start();
        self.masters()[positions.clone()].iter().zip(positions).map(move |(&number, position)| {
            // SAFETY: the part has that position, and the word ends among the masters at the latest.
            let word = unsafe { start.byte_add(position * bytes).cast::<[u8; 8]>().read() };
            Member { number, lanes: Lanes::from_le_bytes(word) & stored }
        })
    }

    fn segment(&self, positions: Range<usize>) -> Segment<'_> {
        Segment { part: self, positions }
    }
}

/// Consecutive members of one part.
pub(super) struct Segment<'a> {
    part: &'a Part,
    positions: Range<usize>,
}

impl Segment<'_> {
    #[inline(always)]
    pub fn members(&self) -> impl ExactSizeIterator<Item = Member> {
        self.part.members(self.positions.clone())
    }

    /// The numbers of its members, lane by lane.
    pub fn numbers(&self) -> Numbers {
        self.part.numbers().skip(self.part.members(0..self.positions.start).map(Member::count).sum())
    }

    pub fn is_narrow(&self) -> bool {
        self.part.is_narrow
    }

    /// Some lanes that include all of its members'.
    pub fn lanes(&self) -> Lanes {
        self.part.lanes
    }

    /// Each member with its numbers.
    #[inline(always)]
    pub fn numbered(self) -> impl Iterator<Item = (Member, Numbers)> {
        let mut next = self.numbers();
        self.part.members(self.positions).map(move |member| {
            let later = next.skip(member.count());
            (member, std::mem::replace(&mut next, later))
        })
    }
}

#[derive(Default)]
pub(super) struct Level {
    /// In ascending order.
    parts: Vec<Part>,
    len: usize,
    /// Those of all its members.
    pub lanes: Lanes,
}

impl Level {
    /// No two of the parts may overlap.
    pub fn new(mut parts: Vec<Part>) -> Self {
        parts.sort_by_key(|part| part.first_master);
        parts.shrink_to_fit();
        let len = parts.iter().map(|part| part.len as usize).sum();
        Self { len, lanes: parts.iter().fold(0, |lanes, part| lanes | part.lanes), parts }
    }

    /// How many members it has.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn all(&self) -> impl ExactSizeIterator<Item = Segment<'_>> {
        self.parts.iter().map(|part| part.segment(0..part.len as usize))
    }

    /// Those of its members that are among some masters.
    pub fn among(&self, masters: Range<usize>) -> impl Iterator<Item = Segment<'_>> {
        let first = self.parts.partition_point(|part| (part.last_master as usize) < masters.start);
        let parts = self.parts[first..].iter().take_while(move |it| (it.first_master as usize) < masters.end);
        let segments = parts.map(move |part| {
            let position = |bound: usize| part.masters().partition_point(|&master| (master as usize) < bound);
            part.segment(position(masters.start)..position(masters.end))
        });
        segments.filter(|segment| !segment.positions.is_empty())
    }

    /// Replaces a list by those of its members that are among some masters and have any of some lanes, each with just those.
    pub fn list(&self, masters: Range<usize>, lanes: Lanes, listed: &mut Vec<Member>) {
        listed.clear();
        for segment in self.among(masters) {
            listed.extend(segment.members().map(|member| Member { lanes: member.lanes & lanes, ..member }));
        }
        if self.lanes & !lanes != 0 {
            listed.retain(|member| member.lanes != 0);
        }
    }

    /// The members at some ascending positions, each with what came with its position.
    pub fn at<T>(&self, positions: impl Iterator<Item = (usize, T)>) -> impl Iterator<Item = (Member, T)> {
        let mut parts = &self.parts[..];
        let mut first = 0;
        positions.flat_map(move |(position, with)| {
            while position >= first + parts[0].len as usize {
                first += parts[0].len as usize;
                parts = &parts[1..];
            }
            Some((parts[0].members(position - first..position - first + 1).next()?, with))
        })
    }

    /// Each of its members that has a lane, and the place of that lane's number.
    pub fn in_lane(&self, lane: usize) -> impl Iterator<Item = (usize, Numbers)> {
        let members = self.all().filter(move |it| it.lanes() >> lane & 1 == 1).flat_map(Segment::numbered);
        let members = members.filter(move |(member, _)| member.lanes >> lane & 1 == 1);
        members
            .map(move |(member, numbers)| (member.number(), numbers.skip(position_among(member.lanes, lane))))
    }
}

/// The first level has the sources, and each later one what a step reached. A lane that waits is missing from some.
pub(super) struct Levels {
    pub all: Vec<Level>,
    pub store: Store,
}

impl Levels {
    pub fn new() -> Self {
        Self { all: Vec::new(), store: Store::new() }
    }

    pub fn clear(&mut self) {
        self.all.clear();
        // SAFETY: the levels are gone, and no step is under way.
        unsafe { [Lifetime::Round, Lifetime::Step].into_iter().for_each(|it| self.store.end(it)) };
    }
}
