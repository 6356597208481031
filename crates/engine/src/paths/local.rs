//! The second half of a step, once all numbers are on the node: making each target's sums.
//!
//! The edges are found from the party for which that is cheaper (Beamer et al., SC 2012). Either targets *pull* along their own rows, or
//! senders *push* along theirs, and what those find is [put in order](super::pushed) of target. The sums are then made alike.

use std::hint::select_unpredictable;
use std::ops::Range;

use phantom_layout::{Lists, Piece};

use super::arrays::{Lanes, Link, Member, keep_busy};
use super::carry::Carry;
use super::letters::Request;
use super::levels::Level;
use super::pushed::{Buckets, Pair, Pushed};
use super::scan::Scan;
use super::senders::Senders;
use super::sieve::{CHUNK, Far};
use super::slots::sender_numbers;
use super::sums::Sink;
use super::workspace::Scratch;
use crate::channel::WORTH_FORKING;

/// Pushing costs about so many times as much for an entry as pulling, since its links must be sorted.
const PUSHING: usize = 5;

/// What reading the masters behind a message slot costs, in entries.
const SLOT_WEIGHT: usize = 2;

/// Pushed links take at most one byte in this many of the store.
const SHARE_OF_LINKS: usize = 5;

/// Those whose sums are made.
#[derive(Clone, Copy)]
pub(super) struct Targets<'a> {
    /// If it is absent, they are those that the masks have.
    pub level: Option<&'a Level>,
    pub lanes: Lanes,
    /// About how many entries their rows have.
    pub weight: usize,
}

impl Carry<'_> {
    /// Whether pushing would be cheaper than pulling into targets of some weight, once some slots have brought numbers.
    pub fn would_push(&self, arrived: &[Request], targets_weight: usize) -> bool {
        let weight = self.weight_with(arrived);
        weight * PUSHING <= targets_weight && weight <= 3 * self.most_links()
    }

    fn weight_with(&self, arrived: &[Request]) -> usize {
        self.weight + SLOT_WEIGHT * arrived.iter().map(|request| request.len).sum::<usize>()
    }

    fn most_links(&self) -> usize {
        (self.store.limit() / SHARE_OF_LINKS).min(self.store.room_left() / 2) / size_of::<Pair>()
    }

    /// Finds the links to the targets that the masks have, unless there are too many. It has buckets enough for so many more
    /// `targets` to be settled. If it `sifts`, it leaves of the slots that have `arrived` just those that were of use.
    pub fn push(&self, arrived: &mut Vec<Request>, targets: usize, sifts: bool) -> Option<Buckets<'_>> {
        let weight = self.weight_with(arrived);
        let buckets = (weight + 4 * targets) / WORTH_FORKING;
        let pushed = Pushed::new(self.store, self.arrays.targets.masters(), buckets, self.most_links());
        let workers = self.workers.at_most(weight / WORTH_FORKING);
        let neighbours = &self.layout.sides[self.side].neighbours;
        match self.weight < 2 * WORTH_FORKING {
            true => self.push_masters(neighbours, None, &pushed),
            false => {
                _ = workers.map(&self.plan.neighbours[self.side], |it| {
                    self.push_masters(neighbours, Some(it), &pushed)
                })
            }
        }
        let used = workers.map(&*arrived, |request| self.push_slots(request, &pushed, sifts));
        (!pushed.is_full()).then_some(())?;
        if sifts {
            *arrived = used.into_iter().flatten().collect();
        }
        Some(pushed.finish())
    }

    /// Pushes along a piece of the masters' rows, or along all.
    fn push_masters(&self, lists: &Lists, piece: Option<&Piece>, pushed: &Pushed) {
        if pushed.is_full() {
            return;
        }
        self.arrays.with_scratch(|Scratch { chunk, listed, pairs, .. }| {
            self.level.list(piece.map_or(0..usize::MAX, |piece| piece.rows.clone()), self.lanes, listed);
            pairs.clear();
            let mut take = |links: &[Link]| pushed.add(links, |master| master, pairs);
            let mut scan = Scan::new(chunk, Far::Targets(&self.arrays.targets), self.lanes, &mut take);
            match (piece, &listed[..]) {
                (Some(piece), &[hub]) if piece.partial => scan.sweep(lists, piece, |_| hub),
                _ => scan.rows(lists, listed, 0, |position| listed[position].number),
            }
            let work = scan.finish();
            pushed.end_run(pairs);
            work
        });
    }

    /// Pushes from some slots to the masters behind them. Gives those that were of use, if any were and it `sifts`.
    fn push_slots(&self, request: &Request, pushed: &Pushed, sifts: bool) -> Option<Request> {
        (!pushed.is_full()).then_some(())?;
        let mut used = None;
        self.arrays.with_scratch(|Scratch { chunk, listed, pairs, letters, .. }| {
            let slots = letters.slots_of(request);
            let senders = sender_numbers(self.layout, 1 - self.side, request.peer, &slots);
            let mut taken = vec![0; slots.len()];
            pairs.clear();
            let mut take = |links: &[Link]| {
                links.iter().for_each(|link| taken[link.row as usize] |= link.lanes);
                pushed.add(links, |position| senders[position as usize], pairs);
            };
            let mut scan = Scan::new(chunk, Far::Targets(&self.arrays.targets), self.lanes, &mut take);
            scan.slots(self.layout, 1 - self.side, request.peer, &slots, |position| position as u32);
            let work = scan.finish();
            pushed.end_run(pairs);
            keep_busy(slots.iter().zip(taken).map(|(&slot, lanes)| Member { lanes, ..slot }), listed);
            used = (sifts && !listed.is_empty()).then(|| letters.request(request.peer, listed));
            work
        });
        used
    }

    /// Cuts the masters into ranges, and calls `work` with each in parallel. That must pass a sink to the function that it is
    /// given, which hands that the sums of the range's targets. They pull, unless their links have been pushed.
    pub fn sum<R: Send>(
        &self,
        targets: Targets,
        pushed: Option<&Buckets>,
        work: impl Fn(Range<usize>, &mut dyn FnMut(&mut Sink)) -> R + Sync,
    ) -> Vec<R> {
        let arrays = self.arrays;
        if let Some(buckets) = pushed {
            return self.workers.map(0..buckets.count(), |bucket| {
                work(buckets.masters(bucket), &mut |sink| {
                    arrays.with_scratch(|scratch| {
                        self.add_bucket(buckets, bucket, targets.lanes, scratch, sink)
                    });
                })
            });
        }
        let mut ranges = match targets.weight < 2 * WORTH_FORKING {
            true => Vec::from_iter(std::iter::once(0..arrays.targets.masters())),
            false => self.plan.neighbours[1 - self.side].iter().map(|piece| piece.rows.clone()).collect(),
        };
        // A hub's sums must be made in one place.
        ranges.dedup();
        self.workers.at_most(targets.weight / WORTH_FORKING).map(ranges, |masters| {
            work(masters.clone(), &mut |sink| {
                arrays.with_scratch(|scratch| self.pull(masters.clone(), targets, scratch, sink));
            })
        })
    }

    fn add_bucket(
        &self,
        buckets: &Buckets,
        bucket: usize,
        lanes: Lanes,
        scratch: &mut Scratch,
        sink: &mut Sink,
    ) -> usize {
        let Scratch { sums, pairs, spare_pairs, links: [links, _], .. } = scratch;
        buckets.list(bucket, pairs, spare_pairs);
        for pairs in pairs.chunks(CHUNK) {
            links.clear();
            links.extend(pairs.iter().map(|&pair| {
                let row = (pair >> 32) as u32;
                Link { row, far: pair as u32, lanes: self.arrays.targets.get(row as usize) & lanes }
            }));
            sums.add(links, &self.arrays.senders, lanes, sink);
        }
        sums.finish(sink);
        // The bucket of a hub may have been long.
        [pairs, spare_pairs].into_iter().filter(|it| it.len() > 64 * CHUNK).for_each(|it| *it = Vec::new());
        0
    }

    /// Says how much it looked at.
    fn pull(&self, masters: Range<usize>, targets: Targets, scratch: &mut Scratch, sink: &mut Sink) -> usize {
        let Scratch { chunk, sums, listed, links: [from_terminals, merged], .. } = scratch;
        let senders = &self.arrays.senders;
        let side = &self.layout.sides[1 - self.side];
        targets.level.inspect(|level| level.list(masters.clone(), targets.lanes, listed));
        let mut scan =
            |lists: &Lists, first_slot: usize, first_sender: usize, take: &mut dyn FnMut(&[Link])| {
                let offset = first_sender as u32;
                let far = Far::Senders { senders, first_slot: first_slot as u32, offset };
                let mut scan = Scan::new(chunk, far, targets.lanes, take);
                match targets.level {
                    Some(_) => scan.rows(lists, listed, 0, |position| listed[position].number),
                    None => scan.piece(lists, &lists.piece(masters.clone()), &self.arrays.targets),
                }
                scan.finish()
            };

        // A target's links by its terminals are held, and go in among those of its neighbours.
        let [first_mirror, first_terminal] = Senders::firsts(self.layout, 1 - self.side);
        from_terminals.clear();
        let mut work = 0;
        if senders.set().any(first_terminal..first_terminal + side.terminal_count()) {
            work += scan(&side.terminals_of, 0, first_terminal, &mut |links| from_terminals.extend(links));
        }
        let mut held = &from_terminals[..];
        let offset = first_mirror.wrapping_sub(side.mirror_proxies().start);
        work += scan(&side.neighbours, first_mirror, offset, &mut |links| {
            let due = held.partition_point(|link| link.row <= links[links.len() - 1].row);
            let due = held.split_off(..due).expect("it has that many");
            sums.add(
                if due.is_empty() { links } else { merge(links, due, merged) },
                senders,
                targets.lanes,
                sink,
            );
        });
        sums.add(held, senders, targets.lanes, sink);
        sums.finish(sink);
        work
    }
}

/// Merges two lists that are in order of row.
///
/// Which link comes next is too random for a branch, so each choice waits for the last. It therefore works from both ends at once.
fn merge<'a>(mut first: &[Link], mut second: &[Link], room: &'a mut Vec<Link>) -> &'a [Link] {
    let len = first.len() + second.len();
    room.resize(len.max(room.len()), Link::default());
    let mut rest = &mut room[..len];
    while let ([low, .., high], [other_low, .., other_high]) = (first, second) {
        let [start, middle @ .., end] = rest else { unreachable!("there is room for all") };
        let starts_with_first = low.row < other_low.row;
        let ends_with_first = high.row >= other_high.row;
        *start = *select_unpredictable(starts_with_first, low, other_low);
        *end = *select_unpredictable(ends_with_first, high, other_high);
        first = &first[usize::from(starts_with_first)..first.len() - usize::from(ends_with_first)];
        second = &second[usize::from(!starts_with_first)..second.len() - usize::from(!ends_with_first)];
        rest = middle;
    }
    // One of them has at most one link left.
    let (short, long) = if first.len() < second.len() { (first, second) } else { (second, first) };
    let place = short.first().map_or(0, |it| long.partition_point(|link| link.row < it.row));
    for part in [&long[..place], short, &long[place..]] {
        rest.split_off_mut(..part.len()).expect("there is room for all").copy_from_slice(part);
    }
    &room[..len]
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        #[cfg_attr(miri, ignore)]
        fn a_merge_has_each_link_once_in_order_of_row(mut rows in [vec(0..30u32, 0..40), vec(0..30u32, 0..40)]) {
            rows.iter_mut().for_each(|rows| rows.sort_unstable());
            let links = |list: usize| {
                let numbered = rows[list].iter().zip(100 * list as u32..);
                Vec::from_iter(numbered.map(|(&row, far)| Link { row, far, lanes: 1 }))
            };
            let pairs = |links: &[Link]| Vec::from_iter(links.iter().map(|link| (link.row, link.far)));
            let mut merged = pairs(merge(&links(0), &links(1), &mut vec![Link::default(); 20]));
            prop_assert!(merged.is_sorted_by_key(|&(row, _)| row));
            let mut expected = pairs(&[links(0), links(1)].concat());
            [&mut merged, &mut expected].into_iter().for_each(|pairs| pairs.sort_unstable());
            prop_assert_eq!(merged, expected);
        }
    }
}
