//! A shuffle of words that their shards want in order: a distributed sort.
//!
//! Each shard has a few *bins*, which are sorted apart. A node gathers the words for one bin from all of its threads, and
//! sends thousands at once, in order of their high bits. Those bits then cost two a word (Elias, 1974; Fano, 1971), and the
//! message falls into *bands*, which are equal ranges of words. The receiver only files each band's bytes. It later sorts a
//! band at a time, within a core's caches.
//!
//! A word should spread over its highest bits. Low bits that are zero in all words cost nothing.

use std::sync::Arc;

use crate::ascending::{read_band, write_band};
use crate::buckets::Buckets;
use crate::error::Result;
use crate::frame::{Frame, FrameReader};
use crate::reduce::{Greatest, Sums};
use crate::round::{Host, Outbox, Rounds};
use crate::shuffle::ShardMap;
use crate::spill::SpillBuffer;
use crate::turns::Handover;

/// How many words a message has, as memory allows. Each doubling saves a bit a word, but more would leave the caches.
const MOST_GATHERED: usize = 64 << 10;
const FEWEST_GATHERED: usize = 32;

/// A node sends each bin at least about so many messages, so that its link works while its cores do.
const MESSAGES_A_BIN: u64 = 4;
/// That does not matter for fewer words than this.
const TRIFLE: usize = 1 << 10;

/// About how many words a band should have, and the fewest that it should have in each message.
const WORDS_A_BAND: u64 = 32 << 10;
const WORDS_A_FRAME: u64 = 128;

/// One node's side of a distributed sort. Threads [`add`](Self::add) words in any rounds whose messages go to
/// [`receive`](Self::receive). After [`finish`](Self::finish) they [`take`](Self::take) the bands.
pub struct Sorter<'a> {
    shards: &'a ShardMap,
    bins_a_shard: usize,
    band_bits: u32,
    /// How many words make a message.
    gathered: usize,
    /// By shard and bin.
    unsent: Vec<Handover<Unsent, Vec<u64>>>,
    /// A [list](ShardMap::list) for each bin and band.
    bands: Arc<SpillBuffer>,
}

/// What a sorter may use on one node.
pub struct SorterMemory {
    /// The bytes of the words that wait to be sent.
    pub gathering: usize,
    /// The bytes in which one thread sorts an average band.
    pub sorting: usize,
    /// Where the words that have come wait.
    pub bands: Arc<SpillBuffer>,
    /// The [`Sorter::band_bits`] of an earlier sort, if that has left words there. This one has the most that any node gives.
    pub band_bits: Option<u32>,
}

#[repr(align(64))]
struct Unsent {
    words: Vec<u64>,
    /// How many words the next message has. The first ones differ, or all bins would fill at the same moment.
    wanted: usize,
}

impl<'a> Sorter<'a> {
    /// A sort to which this node adds about so many `words`. All nodes must call this.
    pub async fn new(
        rounds: &mut Rounds<impl Host>,
        shards: &'a ShardMap,
        bins_a_shard: usize,
        words: u64,
        SorterMemory { gathering, sorting, bands, band_bits }: SorterMemory,
    ) -> Result<Self> {
        let bins = shards.count() * bins_a_shard;
        let affordable = (gathering / size_of::<u64>() / bins).clamp(FEWEST_GATHERED, MOST_GATHERED);
        let gathered = affordable.min(TRIFLE.max((words / MESSAGES_A_BIN) as usize / bins));
        let limits = (Greatest(gathered as u64), Greatest(!sorting as u64));
        let earlier_bands = Greatest(band_bits.map_or(0, |bits| 1 << bits));
        let ((Sums(all), Greatest(earlier_bands)), (Greatest(largest), Greatest(lacking))) =
            rounds.reduce(((Sums(vec![words]), earlier_bands), limits)).await?;
        let words_a_bin = all.iter().sum::<u64>() / bins as u64;
        let fewest_bands =
            (2 * size_of::<u64>() as u64 * words_a_bin).div_ceil((!lacking).max(1)).next_power_of_two();
        let band_count = (words_a_bin / WORDS_A_BAND).min(fewest_bands.max(largest / WORDS_A_FRAME));

        let empty = |_| Handover::new(Unsent { words: Vec::new(), wanted: 0 });
        let band_bits = earlier_bands.checked_ilog2().unwrap_or(band_count.max(1).ilog2());
        let sorter =
            Self { shards, bins_a_shard, band_bits, gathered, unsent: (0..bins).map(empty).collect(), bands };
        for turn in 0..bins {
            sorter.unsent[sorter.in_turn(turn)].lock().0.wanted =
                (gathered * (turn + 1) / bins).max(TRIFLE).min(gathered);
        }
        Ok(sorter)
    }

    /// How many of a word's highest bits are its band. It is the same on all nodes.
    pub fn band_bits(&self) -> u32 {
        self.band_bits
    }

    /// Adds each of `words` to the same element of `bins`, which are numbered shard after shard.
    pub fn add(&self, outbox: &Outbox, bins: &[u32], words: impl Iterator<Item = u64>) -> Result<()> {
        let by_bin = Buckets::new(self.unsent.len(), bins, words);
        // Threads that began at the same bin would queue behind each other.
        let first = bins.first().map_or(0, |&bin| bin as usize);
        for bin in (first..self.unsent.len()).chain(0..first) {
            let words = by_bin.get(bin);
            let lock = || self.unsent[bin].lock_or_leave(size_of_val(words), || words.to_vec());
            let Some((mut unsent, left)) = (!words.is_empty()).then(lock).flatten() else { continue };
            let mut full = Vec::new();
            for mut words in left.iter().map(Vec::as_slice).chain([words]) {
                while !words.is_empty() {
                    let room = unsent.wanted - unsent.words.len();
                    let (fitting, rest) = words.split_at(room.min(words.len()));
                    unsent.words.reserve_exact(room);
                    unsent.words.extend_from_slice(fitting);
                    words = rest;
                    if fitting.len() == room {
                        unsent.wanted = self.gathered;
                        full.push(std::mem::take(&mut unsent.words));
                    }
                }
            }
            drop(unsent);
            full.into_iter().try_for_each(|words| self.send(outbox, bin, words))?;
        }
        Ok(())
    }

    /// Files a message.
    pub fn receive(&self, message: &mut FrameReader) -> Result<()> {
        let local = self.shards.recipient(message)?;
        let bin = message.value()?;
        while !message.is_empty() {
            let band = message.value()?;
            let frames = message.rest();
            message.value::<(u32, u32)>()?;
            message.bytes()?;
            message.skip_numbers()?;
            self.bands.put(self.list(local, bin, band), &frames[..frames.len() - message.rest().len()])?;
        }
        Ok(())
    }

    /// Sends what is left, in a round of its own.
    pub async fn finish(&self, rounds: &mut Rounds<impl Host>) -> Result<()> {
        let send = |turn: usize, outbox: &Outbox| {
            let bin = self.in_turn(turn);
            let (mut unsent, left) = self.unsent[bin].lock();
            let mut words = std::mem::take(&mut unsent.words);
            drop(unsent);
            words.extend(left.into_iter().flatten());
            if words.is_empty() { Ok(()) } else { self.send(outbox, bin, words) }
        };
        rounds.exchange(self.unsent.len(), (), send, |_, message| self.receive(message)).await
    }

    /// Moves the words of one band onto the end of `words`, in no order. It calls `tidy` after every few, which may remove some.
    /// A band that `is_kept` can be taken again.
    pub fn take(
        &self,
        local: usize,
        bin: usize,
        band: usize,
        is_kept: bool,
        words: &mut Vec<u64>,
        mut tidy: impl FnMut(&mut Vec<u64>),
    ) -> Result<()> {
        let least = (band as u64).unbounded_shl(u64::BITS - self.band_bits);
        self.bands.read_or_take(self.list(local, bin, band), is_kept, |frame| {
            read_band(frame, least, words)?;
            tidy(words);
            Ok(())
        })
    }

    fn send(&self, outbox: &Outbox, bin: usize, words: Vec<u64>) -> Result<()> {
        let high_bits = words.len().ilog2().max(self.band_bits).max(1);
        let low_bits = u64::BITS - high_bits;
        let zeros = words.iter().fold(1 << low_bits, |bits, word| bits | word).trailing_zeros();
        let highs = Vec::from_iter(words.iter().map(|word| (word >> low_bits) as u32));
        let by_high = Buckets::new(1 << high_bits, &highs, words.into_iter());

        let shard = bin / self.bins_a_shard;
        let bytes = highs.len() * (low_bits - zeros + 4) as usize / 8;
        let mut message = Frame::with_capacity(bytes).value(shard).value(bin % self.bins_a_shard);
        let start = |band: usize| by_high.start(band << (high_bits - self.band_bits));
        for band in (0..1 << self.band_bits).filter(|&band| start(band) < start(band + 1)) {
            let least = (band as u64).unbounded_shl(u64::BITS - self.band_bits);
            let words = &by_high.all()[start(band)..start(band + 1)];
            message = write_band(message.value(band), words, least, low_bits, zeros);
        }
        outbox.send(self.shards.rank_of(shard), &message)
    }

    /// The `turn`-th bin to send to, so that all links have work.
    fn in_turn(&self, turn: usize) -> usize {
        self.shards.spread_over_nodes(turn / self.bins_a_shard) * self.bins_a_shard + turn % self.bins_a_shard
    }

    fn list(&self, local: usize, bin: usize, band: usize) -> u64 {
        self.shards.list(local, bin << self.band_bits | band)
    }
}
