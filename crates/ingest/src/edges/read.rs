//! Reads a node's splits of the edge table, a section at a time.
//!
//! Reading is a round, so that bad input on one node stops the others. Its only message asks for a new [deal](super::sharing).

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use phantom_bsp::{Frame, FrameReader, Outbox, Result, Round};
use phantom_format::columns::Column;
use phantom_tables::{Chunk, Ids, SeenAmounts};

use super::dictionary::Dictionary;
use super::{Edges, Section, batch_bytes, batch_size, batches_in_hand};
use crate::columns::WriteColumns;
use crate::ids::{IdList, IdTable};
use crate::loader::{Loader, Rounds};
use crate::reader;
use crate::saved::EDGES_READ;
use crate::source::{Columns, Table};
use crate::values::Batch;

const PROGRESS: Range<f64> = 0.2..EDGES_READ;

/// The second deal goes by the pace that nodes have shown, and the third mends what that left.
const MOST_DEALS: usize = 3;

/// A thread reads no more batches than this while one waits, so that it soon sees when it is to stop.
const MOST_MEANWHILE: usize = 2;

/// So many keys and their counts fit in one of the exchange's batches.
pub(super) const GHOSTS_A_FRAME: usize = 2560;
/// And so many bytes of strings do.
const BYTES_A_FRAME: usize = 20 << 10;

/// How many ghosts one frame lists, if so many `ids` have strings of these `bytes`.
pub(super) fn ghosts_a_frame(bytes: usize, ids: usize) -> usize {
    (BYTES_A_FRAME / (bytes / ids.max(1)).max(1)).clamp(1, GHOSTS_A_FRAME)
}

impl Edges {
    /// Reads those of this node's splits that no node has read yet.
    pub async fn read(&mut self, loader: &Loader, rounds: &mut Rounds) -> Result<()> {
        let opened_before = self.withdraw();
        for deal in 1..=MOST_DEALS {
            let pace = self.withdraw().saturating_sub(opened_before);
            let may_deal_again = self.deal(loader, rounds, pace).await? && deal < MOST_DEALS;
            let call = Call {
                may_ask: may_deal_again && self.reader.has_unopened(),
                is_made: AtomicBool::new(false),
            };
            while !self.read_section(loader, rounds, &call).await? {
                self.close_section(loader)?;
            }
            if !may_deal_again {
                break;
            }
        }
        self.close_section(loader)
    }

    /// Returns false if the dictionary is full before the round has ended. No other node waits for that.
    async fn read_section(&mut self, loader: &Loader, rounds: &mut Rounds, call: &Call) -> Result<bool> {
        if self.open.is_none() {
            self.open = Some(Dictionary::new(loader, self.expected_keys(loader)));
        }
        let dictionary = self.open.as_ref().expect("it has just been opened");
        let round = ReadSection { loader, edges: self, dictionary, call };
        Ok(rounds.run_unless(&round, || dictionary.is_full()).await?.is_some())
    }

    /// About how many ghosts the rows that are left have.
    fn expected_keys(&self, loader: &Loader) -> usize {
        let rows_a_split =
            loader.source.rows_of(Table::Edges) / loader.source.splits(Table::Edges).len().max(1) as u64;
        let rows_left = (self.splits.len() as u64 * rows_a_split).saturating_sub(self.rows());
        let ghosts: usize = self.sections.iter().flat_map(|section| &section.ghosts).sum();
        // Fewer rows have more ghosts each.
        let keys_a_row = (1.5 * ghosts as f64 / self.rows().max(1) as f64).clamp(1.0, 2.0);
        (rows_left as f64 * keys_a_row) as usize
    }

    fn close_section(&mut self, loader: &Loader) -> Result<()> {
        let tables = self.open.take().expect("a section is open").into_tables().enumerate();
        let is_sorted =
            loader.nodes > 1 && (!loader.source.has_text_ids() || loader.source.rows_of(Table::Vertices) > 0);
        let put = |(shard, table)| match table {
            IdTable::Int(table) if is_sorted => {
                table.with_entries(|entries| self.put_sorted(loader, shard, entries))
            }
            table if is_sorted => {
                let (ids, counts) = table.into_lists();
                self.put_sorted_strings(shard, &ids.into(), &counts)
            }
            table => self.put_ghosts(shard, table),
        };
        let ghosts = self.step(|| loader.workers.map(tables, put).into_iter().collect())?;
        self.sorted_sections.extend(is_sorted.then_some(self.sections.len()));
        let first_batch = self.sections.last().map_or(0, |section| section.batches.end);
        let batches = first_batch..self.batches.load(Relaxed);
        let in_order_of_hash = std::mem::take(self.in_order_of_hash.get_mut());
        self.sections.push(Section { ghosts, batches, in_order_of_hash });
        Ok(())
    }

    /// Lists the open section's ghosts in one shard, and returns how many there are.
    fn put_ghosts(&self, shard: usize, table: IdTable) -> Result<usize> {
        let at_once = ghosts_a_frame(table.string_bytes(), table.len());
        let (ids, counts) = table.into_lists();
        let list = self.ghost_list(self.sections.len(), shard);
        for (first, counts) in (0usize..).step_by(at_once).zip(counts.chunks(at_once)) {
            let ordinals = first..first + counts.len();
            let lists = match &ids {
                Ids::Int(keys) => Frame::default().numbers(keys[ordinals].iter().copied()),
                Ids::Text(strings) => Frame::default().strings(ordinals.map(|ordinal| strings.get(ordinal))),
            };
            self.ghosts.put(list, &Frame::new(first).bytes(&lists.skewed(counts)))?;
        }
        Ok(ids.len())
    }
}

/// The call for a new deal, which ends a round on all nodes.
struct Call {
    /// Whether this node makes it, once it has opened all its splits.
    may_ask: bool,
    is_made: AtomicBool,
}

struct ReadSection<'a> {
    loader: &'a Loader,
    edges: &'a Edges,
    dictionary: &'a Dictionary,
    call: &'a Call,
}

impl ReadSection<'_> {
    /// The sources of some edges, their targets, and their columns. It adds to their `origins`, if track is kept of those.
    fn next_chunk(&self, origins: &mut Vec<u32>) -> Result<Option<(IdList, IdList, Vec<Column>)>> {
        match self.edges.reader.next(|split| reader::open(self.loader, split, Columns::Ids))? {
            None => Ok(None),
            Some((chunk, Chunk::Edges { src, dst, columns })) => {
                if self.loader.origins.are_tracked() {
                    let origin = self.loader.origins.of_split(chunk.split);
                    let amounts = SeenAmounts::of(self.loader.source.edge_fields(), &columns);
                    self.edges.findings.count_rows(origin, src.len(), &amounts);
                    origins.resize(origins.len() + src.len(), origin);
                }
                let list = |ids| IdList::of_split(self.loader, chunk.split, ids);
                Ok(Some((list(src)?, list(dst)?, columns)))
            }
            Some((chunk, _)) => Err(self.loader.source.changed(chunk.split)),
        }
    }

    /// Returns false if there was nothing to read. The thread has so many batches `in_hand` already.
    fn read_batch(&self, in_hand: usize) -> Result<bool> {
        let loader = self.loader;
        if self.dictionary.is_full() || self.call.is_made.load(Relaxed) {
            return Ok(false);
        }
        let mut sources = Vec::new();
        let mut targets = Vec::new();
        let mut values = Batch::new(loader.source.edge_fields());
        let mut origins = Vec::new();
        let mut rows = 0;
        let mut string_bytes = 0;
        while let Some((more_sources, more_targets, columns)) = self.next_chunk(&mut origins)? {
            rows += more_sources.len();
            string_bytes += more_sources.string_bytes() + more_targets.string_bytes();
            sources.push(more_sources);
            targets.push(more_targets);
            values.append(&columns);
            let is_large =
                2 * rows > batch_size(loader) || 2 * (values.memory() + string_bytes) > batch_bytes(loader);
            if is_large || loader.input.should_give_way() {
                break;
            }
        }
        if sources.is_empty() {
            return Ok(false);
        }
        self.edges.rows.fetch_add(rows as u64, Relaxed);
        loader.output.note_edges(self.edges.rows());

        // The thread that keeps a table may have been stalled, and would soon have all others waiting.
        let mut turns = 0..MOST_MEANWHILE;
        let may_hold_more = in_hand + 1 < batches_in_hand(loader);
        let mut meanwhile = || {
            let may_go_on = may_hold_more && turns.next().is_some() && !loader.input.should_give_way();
            Ok(may_go_on && self.read_batch(in_hand + 1)?)
        };

        let mut ends = Borrowed::of(&sources, 2 * rows);
        let mut targets = Borrowed::of(&targets, rows);
        let columns = values.finish();
        let loops = self_loops(&ends, &targets);
        self.edges.self_loops.fetch_add(loops.len() as u64, Relaxed);
        let looped_origins = Vec::from_iter(loops.iter().filter_map(|&row| origins.get(row).copied()));
        self.edges.findings.count_loops(&looped_origins);
        // Without columns a self-loop is dropped, but its vertex exists all the same.
        if columns.is_empty() && !loops.is_empty() {
            let looped = ends.pick(&loops);
            for &row in loops.iter().rev() {
                ends.swap_remove(row);
                targets.swap_remove(row);
                if !origins.is_empty() {
                    origins.swap_remove(row);
                }
            }
            self.dictionary.encode(loader, (&looped.keys, &looped.strings), 0, &mut meanwhile)?;
            if !looped_origins.is_empty() {
                let strings = loader.source.has_text_ids().then(|| looped.strings.into_iter().collect());
                let ids = IdList { hash_keys: looped.keys, strings };
                self.edges.keep_loops(looped_origins.into_iter().zip(0..).collect(), &ids)?;
            }
        }
        ends.keys.extend(targets.keys);
        ends.strings.extend(targets.strings);
        if !ends.keys.is_empty() {
            let ends = self.dictionary.encode(loader, (&ends.keys, &ends.strings), 1, meanwhile)?;
            self.edges.put_batch(&ends, &origins, &columns)?;
        }
        Ok(true)
    }
}

/// The hash keys of some ids, and their strings unless they are integers.
struct Borrowed<'a> {
    keys: Vec<i64>,
    strings: Vec<&'a [u8]>,
}

impl<'a> Borrowed<'a> {
    fn of(lists: &'a [IdList], capacity: usize) -> Self {
        let mut all = Self { keys: Vec::with_capacity(capacity), strings: Vec::new() };
        for list in lists {
            all.keys.extend_from_slice(&list.hash_keys);
            list.strings.iter().for_each(|strings| all.strings.extend(strings.iter()));
        }
        all
    }

    fn pick(&self, rows: &[usize]) -> Self {
        let keys = rows.iter().map(|&row| self.keys[row]).collect();
        Self { keys, strings: rows.iter().filter_map(|&row| self.strings.get(row).copied()).collect() }
    }

    fn swap_remove(&mut self, row: usize) {
        self.keys.swap_remove(row);
        if !self.strings.is_empty() {
            self.strings.swap_remove(row);
        }
    }
}

/// The rows whose two ends are the same, ascending.
fn self_loops(sources: &Borrowed, targets: &Borrowed) -> Vec<usize> {
    let alike = sources.keys.iter().zip(&targets.keys).enumerate().filter(|(_, (a, b))| a == b);
    alike.map(|(row, _)| row).filter(|&row| sources.strings.get(row) == targets.strings.get(row)).collect()
}

impl Round for ReadSection<'_> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Self { loader, edges, call, .. } = self;
        if call.may_ask && !edges.reader.has_unopened() && !call.is_made.swap(true, Relaxed) {
            outbox.alert_others();
        }
        loader.output.report_progress(PROGRESS, edges.reader.progress());
        edges.step(|| self.read_batch(0))
    }

    fn consume(&self, _: usize, _: &mut FrameReader) -> Result<()> {
        self.call.is_made.store(true, Relaxed);
        Ok(())
    }
}
