//! How a level's arcs travel to the shards of their tails, and which of them are kept there.
//!
//! An *arc* is an edge as one of its ends, the *tail*, sees it. Each end keeps the arcs that matter most to it, so an
//! arc need not have a twin that runs back from its *head*. An arc travels as one word of a distributed sort.

use std::cmp::Reverse;

use phantom_bsp::{FrameReader, Outbox, Result, Sorter, sort_words};

use super::halo::IdSpace;
use super::runs::{Run, VERTICES_A_RUN};
use super::votes::{ArcWeight, scramble};
use crate::budget::Portion;
use crate::loader::{Loader, Rounds};
use crate::words::{self, WordFormat, bits_for};

/// How the weights of arcs with the same ends are combined.
#[derive(Clone, Copy)]
pub enum Repeats {
    /// They are the same edge, which a snapshot holds once.
    CountOnce,
    AddUp,
}

/// An arc on its way to the shard of its tail.
#[derive(Clone, Copy, Default)]
pub struct Arc {
    pub shard: u32,
    /// A rank.
    pub tail: u32,
    /// An id, and the bits above those if it is wide.
    pub head: u32,
    pub high: u8,
    pub weight: ArcWeight,
}

/// The arcs of a level that is being made.
pub struct Arcs<'a> {
    loader: &'a Loader,
    pub space: IdSpace,
    sorter: Sorter<'a>,
    /// The tail, above the head and the weight.
    format: WordFormat,
    tail_bits: u32,
    weight_bits: u32,
    heaviest: ArcWeight,
}

impl<'a> Arcs<'a> {
    /// This node is going to send about `count` arcs. None will weigh more than the `heaviest` when it arrives.
    pub async fn new(
        loader: &'a Loader,
        rounds: &mut Rounds,
        space: IdSpace,
        count: u64,
        heaviest: ArcWeight,
    ) -> Result<Self> {
        let weight_bits = bits_for(usize::from(heaviest.0) + 1);
        let low_bits = bits_for(space.wide_first(loader.shards.count()) as usize) + weight_bits;
        let tail_bits = bits_for(space.first(1) as usize);
        let parts = WordFormat::new(tail_bits, low_bits).parts();
        let bands = loader.budget.spill_buffer(Portion::Blocks).into();
        let sorter = words::sorter(loader, rounds, parts, count, bands, None).await?;
        // All arcs of one tail must fall into one band.
        let tail_bits = tail_bits.max(parts.ilog2() + sorter.band_bits());
        let format = WordFormat::new(tail_bits, low_bits);
        Ok(Self { loader, space, sorter, format, tail_bits, weight_bits, heaviest })
    }

    pub fn send(&self, outbox: &Outbox, arcs: &[Arc]) -> Result<()> {
        let pack = |arc: &Arc| {
            let head = u64::from(arc.high) << u32::BITS | u64::from(arc.head);
            let low = head << self.weight_bits | u64::from(arc.weight.min(self.heaviest).0);
            self.format.pack(arc.tail.into(), low)
        };
        let bins =
            Vec::from_iter(arcs.iter().map(|arc| arc.shard * self.format.parts() as u32 + pack(arc).0));
        self.sorter.add(outbox, &bins, arcs.iter().map(|arc| pack(arc).1))
    }

    pub fn receive(&self, message: &mut FrameReader) -> Result<()> {
        self.sorter.receive(message)
    }

    /// Ends the sending. All nodes must call this.
    pub async fn finish(&self, rounds: &mut Rounds) -> Result<()> {
        self.sorter.finish(rounds).await
    }

    /// Merges arcs with the same ends, and drops all but the `most_arcs` heaviest of each vertex. `sizes` is by local shard.
    pub fn into_runs(self, sizes: &[usize], repeats: Repeats, most_arcs: usize) -> Result<Vec<Run>> {
        let band_bits = self.sorter.band_bits();
        let tails_a_band = (1 << self.tail_bits) / (self.format.parts() << band_bits);
        let bands = sizes
            .iter()
            .enumerate()
            .flat_map(|(local, size)| (0..size.div_ceil(tails_a_band)).map(move |band| (local, band)));
        let of_band = |(local, band): (usize, usize)| {
            let part = band >> band_bits;
            let mut words = Vec::new();
            self.sorter.take(local, part, band % (1 << band_bits), false, &mut words, |_| {})?;
            sort_words(&mut words, &mut Vec::new());
            match repeats {
                Repeats::CountOnce => words.dedup(),
                Repeats::AddUp => self.add_up(&mut words),
            }

            let tail = |word: u64| self.format.unpack(part, word).0 as usize;
            let ranks = band * tails_a_band..sizes[local].min((band + 1) * tails_a_band);
            let mut rest = &mut words[..];
            let run = |first: usize| {
                let mut lengths = vec![0; VERTICES_A_RUN.min(ranks.end - first)];
                let count = rest.partition_point(|&word| tail(word) < first + lengths.len());
                let words = rest.split_off_mut(..count).expect("they were counted");
                words.iter().for_each(|&word| lengths[tail(word) - first] += 1);
                self.prune(words, &mut lengths, most_arcs);
                Run::new(local, first, &lengths, words, |word| self.head_and_weight(word))
            };
            Ok(Vec::from_iter(ranks.clone().step_by(VERTICES_A_RUN).map(run)))
        };
        let runs: Vec<_> = self.loader.workers.map(bands, of_band).into_iter().collect::<Result<_>>()?;
        Ok(runs.into_iter().flatten().collect())
    }

    #[inline]
    fn head_and_weight(&self, word: u64) -> (u64, ArcWeight) {
        let (_, low) = self.format.unpack(0, word);
        (low >> self.weight_bits, ArcWeight((low & ((1 << self.weight_bits) - 1)) as u8))
    }

    /// Replaces each run of arcs with the same ends by one that weighs as much as all of them.
    fn add_up(&self, sorted: &mut Vec<u64>) {
        let (_, weight_mask) = self.format.pack(0, (1 << self.weight_bits) - 1);
        let mut kept = 0;
        let mut sum = 0;
        for i in 0..sorted.len() {
            let ends = sorted[i] & !weight_mask;
            sum += self.head_and_weight(sorted[i]).1.value();
            if sorted.get(i + 1).is_none_or(|next| next & !weight_mask != ends) {
                let weight = ArcWeight::nearest(std::mem::take(&mut sum)).min(self.heaviest);
                sorted[kept] = ends | self.format.pack(0, weight.0.into()).1;
                kept += 1;
            }
        }
        sorted.truncate(kept);
    }

    /// Shortens the rows of these `lengths` that have too many arcs, and closes the gaps in `words`.
    fn prune(&self, words: &mut [u64], lengths: &mut [u32], most_arcs: usize) {
        let mut start = 0;
        let mut dropped = 0;
        // The words from here to `start` have yet to be moved back.
        let mut unmoved = 0;
        for length in lengths {
            let end = start + *length as usize;
            if *length as usize > most_arcs {
                words[start..end].select_nth_unstable_by_key(most_arcs, |&word| {
                    let (head, weight) = self.head_and_weight(word);
                    (Reverse(weight), scramble(head as u32, self.format.unpack(0, word).0 as u32))
                });
                words.copy_within(unmoved..start + most_arcs, unmoved - dropped);
                dropped += *length as usize - most_arcs;
                unmoved = end;
                *length = most_arcs as u32;
            }
            start = end;
        }
        words.copy_within(unmoved.., unmoved - dropped);
    }
}
