//! What a checkpoint holds of the [tails](super::tail) that are being searched: their stage, their visits and their queues.
//!
//! A visit hears once along each edge, wherever the other end is. So its distance, its numbers and how many neighbours it
//! awaits mean the same on any layout. The exception is the count of those that have taken its paths, which is made partly
//! within the node and partly by receipts. A tail that is restored before that count is complete makes it again.

use bytemuck::{Pod, Zeroable};

use super::arrays::Lanes;
use super::levels::Level;
use super::narrowing::Kept;
use super::round::Rounds;
use super::tail::{Search, Stage, Tails};
use super::visits::Visit;
use crate::engine::Engine;
use crate::error::Result;
use crate::lanes::ones;
use crate::merge::Or;
use crate::shard::{Shard, take};

/// Follows the last visit of a tail, in place of a vertex's index.
const END: u32 = u32::MAX;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct SavedVisit {
    distance: u32,
    awaited: u32,
    exponent: i32,
    paths: f64,
    sum: f64,
    is_queued: u8,
}

impl Rounds {
    pub fn save_tails(&self, shard: Shard, out: &mut Vec<u8>) {
        let searches = self.tails.iter().flat_map(|tails| &tails.searches);
        let lanes = searches.clone().fold(0, |lanes: Lanes, search| lanes | 1 << search.lane);
        let header = self.tails.as_ref().map(|tails| (tails.stage, lanes));
        out.extend(postcard::to_stdvec(&header).expect("plain data can be written"));
        for Search { visits, queue, .. } in searches {
            // An entry is stale if a shorter way has been found since.
            let queued =
                queue.iter().filter(|&&(distance, position)| visits[position as usize].distance == distance);
            let mut queued = Vec::from_iter(queued.map(|&(_, position)| position as usize));
            queued.sort_unstable();
            for (master, index) in shard.runs().flat_map(|run| run.masters.zip(run.indices)) {
                let Some(position) = visits.position_of(master).filter(|&it| visits[it].is_reached()) else {
                    continue;
                };
                let Visit { distance, awaited, exponent, paths, sum, .. } = visits[position];
                let is_queued = queued.binary_search(&position).is_ok().into();
                out.extend((index as u32).to_ne_bytes());
                out.extend(bytemuck::bytes_of(&SavedVisit {
                    distance,
                    awaited,
                    exponent,
                    paths,
                    sum,
                    is_queued,
                }));
            }
            out.extend(END.to_ne_bytes());
        }
    }

    /// There is always room for one tail. If those that were saved take more room than this attempt has, only the first is
    /// kept, and the others begin again.
    pub fn restore_tails(&mut self, shard: Shard, kept: Kept, saved: &mut &[u8]) -> Option<()> {
        let (header, rest): (Option<(Stage, Lanes)>, _) = postcard::take_from_bytes(saved).ok()?;
        *saved = rest;
        let Some((stage, lanes)) = header else { return self.tails.is_none().then_some(()) };
        let empty = |lane| Search { recounts: true, ..Search::new(lane, &Level::default(), &self.arrays) };
        let room = self.room_for_tails();
        let tails = self
            .tails
            .get_or_insert_with(|| Tails { stage, searches: ones(kept.lanes(lanes)).map(empty).collect() });
        (tails.stage == stage).then_some(())?;
        for lane in ones(lanes) {
            let mut search = tails.searches.iter_mut().find(|search| Some(search.lane) == kept.lane(lane));
            while let Some(index) = Some(take::<u32>(saved)?).filter(|&index| index != END) {
                let master = shard.master_at(index as usize)?;
                let SavedVisit { distance, awaited, exponent, paths, sum, is_queued } = take(saved)?;
                let Some(search) = &mut search else { continue };
                let position = search.visits.insert(master, &self.arrays.targets, search.lane);
                search.visits[position] =
                    Visit { distance, awaited, exponent, paths, sum, owes_receipts: false };
                search.queue.extend((is_queued != 0).then_some((distance, position as u32)));
            }
            let size: usize = tails.searches.iter().map(|search| search.visits.size()).sum();
            if tails.searches.len() > 1 && size > room {
                tails.searches.truncate(1);
                self.tails_at_once = 1;
            }
        }
        Some(())
    }

    /// Readies the tails that the shards have given back. It takes a barrier, at which the nodes agree on which were kept.
    pub async fn finish_restoring_tails(&mut self, engine: &mut Engine) -> Result<()> {
        self.tails.take_if(|tails| tails.searches.is_empty());
        let Some(Tails { stage, searches }) = &mut self.tails else { return Ok(()) };
        let lacks_room = u8::from(self.tails_at_once < self.room.most_lanes());
        if engine.channel.reduce(&[Or(lacks_room)]).await?[0] != Or(0) {
            searches.truncate(1);
        }
        self.tails_at_once = self.room.most_lanes();
        for search in searches {
            search.visits.refresh(&self.arrays.targets, search.lane);
            if *stage == Stage::Receipts {
                search.queue.clear();
                search.begin(Stage::Receipts);
            }
        }
        Ok(())
    }
}
