//! The memory that the rounds are given, and how many sources a round can therefore have.
//!
//! A pass's width says how much is reserved: nearly what so many lanes take if each reaches the whole graph in levels of its own. Lanes that share
//! levels, or whose subgraphs are small, take much less. So a round has as many as are likely to fit, up to four times the width. If they turn out not
//! to, it is given up and begun again with fewer. One lane always fits.

use phantom_format::pass::Copies;
use phantom_layout::Census;

use super::ShortestPaths;
use super::arrays::{MOST_SOURCES, Masks};
use super::senders::Senders;
use super::visits::{TAIL_BYTES, Visits};
use crate::footprint::{Cost, Needs};
use crate::graph::{Graph, OutputValue};

/// The bytes of a job's sum at one master.
const SUM: usize = size_of::<f64>();

/// For each master, the bytes of one lane's levels at worst, with a few pushed links.
const ONE_LANE: usize = 21;

/// Those that are reserved for each further lane. It takes about 5 in a shallow search, and 14 in a deep one.
const LATER_LANE: usize = 11;

/// What a node's store has for each lane, however few its masters are. So a pass that is narrowed gives most of that up too.
const LEAST_STORE_A_LANE: u64 = 4 << 10;

/// The most lanes of a round, for each of its pass's width.
const LANES_A_WIDTH: usize = MOST_SOURCES / ShortestPaths::LANES;

/// The last rounds are planned once no more than so many sources are left.
pub(super) const PLANNED_SOURCES: usize = 1024;

/// What a pass was granted, for some of its jobs.
#[derive(Clone, Copy)]
pub(super) struct Grant {
    pub jobs: usize,
    /// Those of all the jobs together, at most.
    pub sources: usize,
    pub width: usize,
    pub breadth: usize,
}

impl Grant {
    /// How many lanes are all but sure to fit.
    pub fn sure_lanes(self) -> usize {
        self.sources.min(self.width).min(self.breadth).clamp(1, ShortestPaths::LANES).next_power_of_two()
    }

    pub fn most_lanes(self) -> usize {
        self.sources.clamp(1, LANES_A_WIDTH * self.sure_lanes())
    }

    /// The most jobs that have sums at once. A round that was saved with more lanes keeps the sums of all its jobs.
    fn most_jobs(self) -> usize {
        self.width.clamp(1, ShortestPaths::LANES)
    }

    /// How many jobs' sums have room of their own. A round of more has fewer lanes.
    fn sure_jobs(self) -> usize {
        self.most_jobs().min((self.most_jobs() / 3).max(3))
    }

    /// What the store and the sums share. Up to a third of the later lanes' room goes to the message slots, if those need it.
    fn shared(self) -> Cost {
        let levels = |lanes: usize| ONE_LANE + LATER_LANE * (lanes - 1);
        let most = levels(self.most_jobs()) + SUM * self.sure_jobs();
        let bytes = (levels(self.sure_lanes()) + SUM * self.jobs.min(self.most_jobs())).min(most);
        Cost {
            yielded_bits: 8 * (levels(self.sure_lanes()) - ONE_LANE) as u64 / 3,
            node_bytes: LEAST_STORE_A_LANE * self.sure_lanes() as u64,
            // No checkpoint holds pushed links or the numbers that slots bring, and counts of paths compress well.
            unsaved_bits: 8 * bytes as u64 / 2,
            ..Cost::bytes(bytes)
        }
    }

    fn shared_on(self, census: &Census, copies: Copies) -> usize {
        ((self.shared() + self.arrays()).on(census, copies) - self.arrays().on(census, copies)) as usize
    }

    /// The senders and the masks, and each slot's place in a request.
    fn arrays(self) -> Cost {
        let sender_bits = Senders::bits(self.most_lanes());
        let mask_bits = 8 * Masks::bytes_each(self.most_lanes()) as u64;
        let slot_bits = sender_bits + mask_bits / 2 + 8;
        Cost { vertex_bits: sender_bits + mask_bits, slot_bits, unsaved_bits: sender_bits, ..Cost::NOTHING }
    }

    /// With this a deep search, whose lanes share no level, can have all its width. So can the thin tails of a shallow one.
    fn optional(self) -> Cost {
        Cost::bytes(13 * self.sure_lanes())
    }

    /// The bytes for each master that the record and the tails share. A tail may also take the room of the senders' heads, and of
    /// the levels that its search does not have.
    fn scratch_bytes(self) -> usize {
        TAIL_BYTES - Senders::bits(self.most_lanes()) as usize / 8 - if self.sure_lanes() > 1 { 8 } else { 0 }
    }
}

impl ShortestPaths {
    /// The memory that it takes at a width and a [breadth](crate::Narrowing::breadth), for so many jobs that have at most so
    /// many sources together.
    pub fn needs(jobs: usize, sources: usize, width: usize, breadth: usize) -> Needs {
        let grant = Grant { jobs, sources, width, breadth };
        Needs {
            state: grant.shared() + grant.arrays(),
            optional: grant.optional(),
            scratch_bytes: grant.scratch_bytes(),
            row_bytes: f64::VALUE_BYTES,
            ..Needs::default()
        }
    }
}

/// How one attempt divides its memory. Only the fields that say so differ between nodes.
pub(super) struct Room {
    grant: Grant,
    /// That of the fullest node, and what that has for the store and the sums.
    census: Census,
    shared: usize,
    /// This node's masters, and what it has for those two without any spare memory.
    census_here: Census,
    copies: Copies,
    masters: usize,
    shared_here: usize,
    spare: usize,
    /// No round has more lanes than this. It falls whenever one has not fitted, and checkpoints hold it.
    pub cap: usize,
}

/// A source, as far as memory goes.
#[derive(Clone, Copy)]
pub(super) struct Lane {
    pub job: usize,
    /// The share of all vertices that its job has.
    pub share: f64,
}

impl Room {
    pub fn new(graph: &Graph, grant: Grant) -> Self {
        let census = graph.budget.census;
        let census_here = graph.engine.context.census();
        let copies = graph.engine.copies;
        Self {
            grant,
            census,
            census_here,
            copies,
            shared: grant.shared_on(&census, copies),
            masters: graph.engine.context.masters(),
            shared_here: grant.shared_on(&census_here, copies),
            spare: graph.spare_bytes().min(isize::MAX as u64 / 4) as usize,
            cap: MOST_SOURCES,
        }
    }

    /// Keeps only what a pass of some lanes would ask for, since no others are left. Each has its greatest share of any node.
    pub fn shrink_to(&mut self, lanes: impl Iterator<Item = Lane>) {
        let (jobs, shares) =
            lanes.fold((0u64, 0.0), |(jobs, shares), Lane { job, share }| (jobs | 1 << job, shares + share));
        let left = Grant { jobs: jobs.count_ones() as usize, sources: shares.ceil() as usize, ..self.grant };
        if left.sure_lanes() < self.grant.sure_lanes() {
            let bytes = |census: &Census| left.shared_on(census, self.copies);
            self.shared = self.shared.min(bytes(&self.census));
            self.shared_here = self.shared_here.min(bytes(&self.census_here));
            self.spare = self.spare.min(left.optional().on(&self.census, self.copies) as usize);
        }
    }

    /// The most that the rounds hold on any node.
    pub fn bytes(&self) -> u64 {
        self.grant.arrays().on(&self.census, self.copies) + (self.shared + self.spare) as u64
    }

    /// The most lanes of a round.
    pub fn most_lanes(&self) -> usize {
        self.grant.most_lanes().min(self.cap)
    }

    /// How many lanes of a saved round go on where they were.
    pub fn kept_lanes(&self) -> usize {
        if self.grant.breadth < self.grant.width { self.grant.sure_lanes() } else { self.grant.most_lanes() }
    }

    /// The limit of this node's store while so many jobs have sums. It takes half of what is spare, and its checkpoints more.
    pub fn store(&self, jobs: usize) -> usize {
        (self.shared_here + self.spare / 2).saturating_sub(jobs * SUM * self.masters)
    }

    /// The bytes that this node's record may take.
    pub fn record(&self) -> usize {
        self.masters * self.grant.scratch_bytes() + self.spare / 4
    }

    /// The bytes that this node's tails and its record may take, while the store and the sums hold so many.
    pub fn tails(&self, held: usize) -> usize {
        Visits::largest(self.masters) + self.spare.saturating_sub(held.saturating_sub(self.shared_here))
    }

    /// How many of the first of the lanes that are left the next round has, if some jobs have sums already.
    ///
    /// The later rounds are filled first. They take spare memory only as far as that saves a round.
    pub fn next_round(&self, lanes: &[Lane], with_sums: u64) -> usize {
        let first_of = |lanes: &[Lane], spare| self.fitting(lanes.iter().copied(), with_sums, spare);
        if lanes.len() > PLANNED_SOURCES {
            return first_of(lanes, self.spare / 2);
        }
        let plan = |spare: usize| {
            let mut left = lanes;
            let mut later_rounds = 0;
            while let earlier @ 1.. = left.len() - self.fitting(left.iter().rev().copied(), 0, spare) {
                left = &left[..earlier];
                later_rounds += 1;
            }
            let count = first_of(left, spare);
            (later_rounds + usize::from(count < left.len()), count)
        };
        let (fewest, _) = plan(self.spare / 2);
        let mut too_little = 0;
        let mut enough = if plan(0).0 <= fewest { 0 } else { self.spare / 2 };
        while enough - too_little > 1 {
            let middle = too_little.midpoint(enough);
            *(if plan(middle).0 <= fewest { &mut enough } else { &mut too_little }) = middle;
        }
        plan(enough).1
    }

    /// How many of the first of some lanes are likely to fit in one round, with so many `spare` bytes.
    fn fitting(&self, lanes: impl Iterator<Item = Lane>, mut with_sums: u64, spare: usize) -> usize {
        let mut count = 0;
        let mut shares = 0.0;
        for Lane { job, share } in lanes.take(self.most_lanes()) {
            with_sums |= 1 << job;
            shares += share;
            let jobs = with_sums.count_ones() as usize;
            let fits = self.likely_bytes(count + 1, shares, jobs) <= (self.shared + spare) as f64;
            let is_sure = count < self.grant.sure_lanes() && jobs <= self.grant.sure_jobs();
            if count > 0 && !(is_sure || fits && jobs <= self.grant.most_jobs()) {
                break;
            }
            count += 1;
        }
        count
    }

    /// What a round takes on the fullest node if its graph is shallow, given the sum of its lanes' shares of the vertices.
    fn likely_bytes(&self, lanes: usize, shares: f64, jobs: usize) -> f64 {
        /// A vertex is in about so many levels, however many lanes reach it.
        const LEVELS: f64 = 3.5;
        let members = (size_of::<u32>() + lanes.div_ceil(8)) as f64 * shares.min(LEVELS);
        let of_master = (jobs * SUM) as f64 + members + 4.5 * shares + 4.0;
        of_master * self.census.vertices as f64 + 0.9 * (shares - 1.0).max(0.0) * self.census.slots as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_take_spare_memory_only_as_far_as_it_saves_one() {
        let grant = Grant { jobs: 1, sources: 200, width: 16, breadth: 16 };
        let census = Census { vertices: 1 << 20, ..Census::default() };
        let copies = Copies::Stored;
        let shared = grant.shared_on(&census, copies);
        let first_round = |sources: usize, spare: usize| {
            let room = Room {
                grant,
                census,
                shared,
                census_here: census,
                copies,
                masters: 1 << 20,
                shared_here: shared,
                spare,
                cap: MOST_SOURCES,
            };
            room.next_round(&vec![Lane { job: 0, share: 1.0 }; sources], 0)
        };
        assert!(first_round(64, 0) < 38);
        assert_eq!([64, 76, 150, 2000].map(|sources| first_round(sources, 1 << 40)), [64, 38, 50, 64]);
    }
}
