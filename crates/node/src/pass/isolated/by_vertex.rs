//! Looks for one passing row in the timeline of each of a few sources.
//!
//! Most have one among their first rows. So each round tests more rows than the last, at the sources that are still in doubt, and a hub
//! costs no more than any other vertex.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Greatest, Outbox, Rounds};
use phantom_format::columns::Bitmap;
use phantom_format::jobs::{EdgeQuery, Job};
use phantom_layout::{Address, Timelines};
use phantom_protocol::Fault;
use phantom_runtime::memory::has_to_spare;

use crate::pass::neighbourhood::Conditions;
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;
use crate::timelines::Sieve;

/// The first round tests so many rows on each side of a source, and each later one so many times more.
const FIRST_ROWS: u32 = 8;

/// A node tests one row for so many ends of its edges, beyond which the whole graph is about as quick. It may test so many in any case.
const ONE_END_IN: u64 = 32;
const FEW_ROWS: u64 = 256;

/// About what a row takes while it is tested, and its far end asked about.
const ROW_BYTES: usize = 64;

/// What a member says after a round.
const SETTLED: u64 = 0;
const IN_DOUBT: u64 = 1;
const GIVES_UP: u64 = 2;

/// Which of a job's sources have no passing row. The sets are by local shard.
pub struct Question<'a> {
    pub job: &'a Job,
    pub sources: &'a [Bitmap],
    /// A vertex passes the job's `where` if it is among these, and meets any `conditions`.
    pub in_graph: &'a [Bitmap],
    pub conditions: Option<&'a Conditions>,
}

/// A source that is not known to have a passing row.
struct Doubtful {
    shard: usize,
    index: u32,
    /// By side, the positions in its band of the rows that are yet to be tested.
    rows: [Range<u32>; 2],
}

/// The number of a source among the doubtful, and the far end of one of its rows that passes the `edge_where`.
type Lead = (usize, Address);

impl Question<'_> {
    /// There is no answer, on any member, if one lacks its timelines, has too many rows to test or meets a flaw.
    pub async fn answer(
        &self,
        reader: &RowReader<'_>,
        rounds: &mut Rounds<()>,
    ) -> Result<Option<Vec<Bitmap>>, Fault> {
        let Some(sieve) = Sieve::new(&EdgeQuery::presence_in(self.job), &reader.graph.snapshot) else {
            return Ok(None);
        };
        let mut allowance = FEW_ROWS.max(reader.graph.census.edge_ends / ONE_END_IN);
        let sources: usize = self.sources.iter().map(Bitmap::count).sum();
        let are_few = sources as u64 * u64::from(FIRST_ROWS) <= allowance;
        let Some(timelines) = reader.timelines(rounds, are_few, true).await? else { return Ok(None) };

        let mut doubtful = Vec::new();
        for (shard, (timelines, sources)) in timelines.iter().zip(self.sources).enumerate() {
            let rows = |index: u32| [0, 1].map(|side| timelines.rows(index, side, &sieve.times));
            doubtful.extend(sources.iter().map(|it| Doubtful {
                shard,
                index: it as u32,
                rows: rows(it as u32),
            }));
        }
        doubtful.sort_by_key(|it| (it.shard, timelines[it.shard].band_of(it.index)));
        let counts_loops = reader.node.config.algorithms.counts_rows(self.job);
        // A flaw must be met whichever row comes first.
        let mut at_once = if sieve.query.may_fail() { u32::MAX } else { FIRST_ROWS };
        loop {
            let rows: usize =
                doubtful.iter().flat_map(|it| &it.rows).map(|it| it.len().min(at_once as usize)).sum();
            let may_test = timelines.len() == self.sources.len()
                && rows as u64 <= allowance
                && has_to_spare(ROW_BYTES * rows);
            let mut leads = may_test.then(|| test(&sieve, &timelines, &mut doubtful, at_once)).flatten();
            let mut has_failed = leads.is_none();
            if let Some(leads) = leads.as_mut().filter(|_| !counts_loops) {
                leads.retain(|&(at, far)| far != timelines[doubtful[at].shard].address(doubtful[at].index));
            }
            if self.job.filter.is_some() {
                has_failed |= !self.keep_within_graph(reader, rounds, leads.get_or_insert_default()).await?;
            }
            let joined = BTreeSet::from_iter(leads.into_iter().flatten().map(|(source, _)| source));
            let mut numbers = 0..;
            doubtful.retain(|_| numbers.next().is_some_and(|number| !joined.contains(&number)));
            let state = match doubtful.iter().flat_map(|it| &it.rows).all(Range::is_empty) {
                _ if has_failed => GIVES_UP,
                true => SETTLED,
                false => IN_DOUBT,
            };
            match rounds.reduce(Greatest(state)).await.map_err(fault_of)?.0 {
                SETTLED => break,
                IN_DOUBT => {}
                _ => return Ok(None),
            }
            allowance -= rows as u64;
            at_once = at_once.saturating_mul(FIRST_ROWS);
        }
        let isolated = |(shard, sources): (usize, &Bitmap)| {
            let first = doubtful.partition_point(|it| it.shard < shard);
            let in_shard = doubtful[first..].iter().take_while(|it| it.shard == shard);
            Bitmap::of_rows(in_shard.map(|it| it.index), sources.len())
        };
        Ok(Some(self.sources.iter().enumerate().map(isolated).collect()))
    }

    /// Keeps the leads whose far ends pass the job's `where`, and says whether this node could test all that it was asked about.
    async fn keep_within_graph(
        &self,
        reader: &RowReader<'_>,
        rounds: &mut Rounds<()>,
        leads: &mut Vec<Lead>,
    ) -> Result<bool, Fault> {
        let mut asking = BTreeMap::<u32, BTreeSet<u32>>::new();
        leads.iter().for_each(|&(_, Address(far))| {
            _ = asking.entry(far as u32).or_default().insert((far >> 32) as u32)
        });
        let ask = |_, outbox: &Outbox| {
            asking.iter().try_for_each(|(&shard, indices)| {
                let frame = Frame::new(shard).numbers(indices.iter().copied());
                outbox.send(reader.graph.peers.ranks[shard as usize] as usize, &frame)
            })
        };
        let asked = Mutex::new(Vec::new());
        let note = |rank: usize, message: &mut FrameReader| {
            let shard = reader.local_shard(message.value()?).ok_or_else(Error::malformed)?;
            let mut indices = Vec::new();
            message.numbers_onto(&mut indices)?;
            asked.lock().push((rank, shard, indices));
            Ok(())
        };
        rounds.exchange(asking.len().min(1), (), ask, note).await.map_err(fault_of)?;

        let mut has_tested_all = true;
        let mut replies = Vec::new();
        for (rank, shard, mut indices) in asked.into_inner() {
            indices.retain(|&index| self.in_graph[shard].get(index as usize));
            if let Some(conditions) = self.conditions {
                let tested = conditions.test(reader, shard, &indices).await?;
                has_tested_all &= tested.is_some();
                if let Some(passing) = tested.and_then(|it| it.in_graph) {
                    indices = passing.iter().map(|at| indices[at]).collect();
                }
            }
            replies.push((rank, Frame::new(reader.routes[shard].shard).numbers(indices.into_iter())));
        }
        let reply =
            |_, outbox: &Outbox| replies.iter().try_for_each(|(rank, frame)| outbox.send(*rank, frame));
        let within = Mutex::new(BTreeSet::new());
        let hear = |_, message: &mut FrameReader| {
            let shard: u32 = message.value()?;
            within
                .lock()
                .extend(message.numbers()?.into_iter().map(|index| (index as u64) << 32 | u64::from(shard)));
            Ok(())
        };
        rounds.exchange(replies.len().min(1), (), reply, hear).await.map_err(fault_of)?;
        let within = within.into_inner();
        leads.retain(|(_, Address(far))| within.contains(far));
        Ok(has_tested_all)
    }
}

/// Takes up to so many rows from each side of the doubtful sources, and tests them, unless one has a flaw.
fn test(
    sieve: &Sieve,
    timelines: &[Arc<Timelines>],
    doubtful: &mut [Doubtful],
    at_once: u32,
) -> Option<Vec<Lead>> {
    let band_of = |it: &Doubtful| (it.shard, timelines[it.shard].band_of(it.index));
    let mut leads = Vec::new();
    let mut numbers = 0..;
    for together in doubtful.chunk_by_mut(|a, b| band_of(a) == band_of(b)) {
        let (shard, band) = band_of(&together[0]);
        let band = &timelines[shard].bands()[band];
        let mut positions = Vec::new();
        let mut sources = Vec::new();
        for (source, number) in together.iter_mut().zip(&mut numbers) {
            source.rows.iter_mut().for_each(|rows| positions.extend(rows.take(at_once as usize)));
            sources.resize(positions.len(), number);
        }
        if !positions.is_empty() {
            let passing = sieve.test(band, &positions)?.passing;
            leads.extend(passing.iter().map(|row| (sources[row], band.far_end(positions[row]))));
        }
    }
    Some(leads)
}
