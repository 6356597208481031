//! Reads a node's splits of the edge table, a section at a time.
//!
//! Reading sends nothing. It is a round all the same, so that bad input on one node stops the others.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use phantom_bsp::{Error, Frame, FrameReader, Outbox, Result, Round, Sums};
use phantom_format::columns::Column;
use phantom_tables::{Chunk, Ids};

use super::dictionary::Dictionary;
use super::{BATCH_BYTES, Edges, Ends, Section, batch_size};
use crate::columns::{Batch, WriteColumns};
use crate::key_table::KeyTable;
use crate::loader::{Loader, Rounds};
use crate::reader;
use crate::saved::EDGES_READ;
use crate::source::{Columns, Table};
use crate::string_ids::{KeyedEdges, StringIds};

const PROGRESS: Range<f64> = 0.2..EDGES_READ;

/// So many keys and their counts fit in one of the exchange's batches.
const GHOSTS_A_FRAME: usize = 2560;

impl Edges {
    /// Reads those of this node's splits that it has not read yet. `string_ids` has read them all already, if it is
    /// present, and has their keys.
    pub async fn read(
        &mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        string_ids: Option<&StringIds>,
    ) -> Result<()> {
        let unread = Vec::from_iter(loader.splits(Table::Edges).filter(|&split| self.splits.insert(split)));
        let rows_a_split =
            loader.source.rows_of(Table::Edges) as usize / loader.source.splits(Table::Edges).len().max(1);
        let rows_in_the_end = self.rows() as usize + unread.len() * rows_a_split;
        self.reader.add(unread);
        loop {
            let rows_left = rows_in_the_end.saturating_sub(self.rows() as usize);
            self.open.get_or_insert_with(|| Dictionary::new(loader, rows_left));
            let dictionary = self.open.as_ref().expect("it has just been opened");
            let Sums(unfinished) =
                rounds.run(&ReadSection { loader, edges: self, dictionary, string_ids }).await?;
            self.close_section(loader)?;
            if unfinished == [0] {
                return Ok(());
            }
        }
    }

    fn close_section(&mut self, loader: &Loader) -> Result<()> {
        let tables = self.open.take().expect("a section is open").into_tables().enumerate();
        let ghosts = self.step(|| {
            loader.workers.map(tables, |(shard, table)| self.put_ghosts(shard, table)).into_iter().collect()
        })?;
        let first_batch = self.sections.last().map_or(0, |section| section.batches.end);
        self.sections.push(Section { ghosts, batches: first_batch..self.batches.load(Relaxed) });
        Ok(())
    }

    /// Lists the open section's ghosts in one shard, and returns how many there are.
    fn put_ghosts(&self, shard: usize, table: KeyTable) -> Result<usize> {
        let (keys, counts) = table.by_ordinal();
        drop(table);
        let list = self.ghost_list(self.sections.len(), shard);
        let frames = keys.chunks(GHOSTS_A_FRAME).zip(counts.chunks(GHOSTS_A_FRAME));
        for (first, (keys, counts)) in (0usize..).step_by(GHOSTS_A_FRAME).zip(frames) {
            let lists = Frame::default().numbers(keys.iter().copied()).numbers(counts.iter().copied());
            self.ghosts().put(list, &Frame::new(first).bytes(&lists))?;
        }
        Ok(keys.len())
    }
}

struct ReadSection<'a> {
    loader: &'a Loader,
    edges: &'a Edges,
    dictionary: &'a Dictionary,
    string_ids: Option<&'a StringIds>,
}

impl ReadSection<'_> {
    fn next_chunk(&self) -> Result<Option<KeyedEdges>> {
        if let Some(string_ids) = self.string_ids {
            return string_ids.next_edges();
        }
        match self.edges.reader.next(|split| reader::open(self.loader, split, Columns::Ids))? {
            None => Ok(None),
            Some((_, Chunk::Edges { src: Ids::Int(sources), dst: Ids::Int(targets), columns })) => {
                Ok(Some((sources, targets, columns)))
            }
            Some((chunk, _)) => Err(self.loader.source.changed(chunk.split)),
        }
    }

    /// Returns false if there was nothing to read.
    fn read_batch(&self) -> Result<bool> {
        let Some((mut sources, mut targets, columns)) = self.next_chunk()? else { return Ok(false) };
        let mut values = Batch::new(self.loader.source.edge_fields());
        values.append(&columns);
        while 2 * sources.len() <= batch_size(self.loader)
            && 2 * values.memory() <= BATCH_BYTES
            && !self.loader.input.should_give_way()
            && let Some((more_sources, more_targets, columns)) = self.next_chunk()?
        {
            sources.extend(more_sources);
            targets.extend(more_targets);
            values.append(&columns);
        }
        self.edges.rows.fetch_add(sources.len() as u64, Relaxed);
        self.loader.output.note_edges(self.edges.rows());

        // A self-loop is dropped, but its vertex exists all the same.
        let mut columns = values.finish();
        let looped = remove_self_loops(&mut sources, &mut targets, &mut columns);
        if !looped.is_empty() {
            self.edges.self_loops.fetch_add(looped.len() as u64, Relaxed);
            self.dictionary.encode(self.loader, &looped, 0)?;
        }
        let mut keys = sources;
        keys.extend(targets);
        if !keys.is_empty() {
            let Ends { shards, numbers } = self.dictionary.encode(self.loader, &keys, 1)?;
            let frame = Frame::default().numbers(shards.iter().copied()).numbers(numbers.iter().copied());
            let batch = self.edges.batches.fetch_add(1, Relaxed);
            self.edges.lists.put(batch as u64, &frame)?;
            if let Some(lists) = &self.edges.columns {
                lists.put(batch as u64, &Frame::default().columns(&columns))?;
            }
        }
        Ok(true)
    }
}

/// Returns the keys of the self-loops.
fn remove_self_loops(sources: &mut Vec<i64>, targets: &mut Vec<i64>, columns: &mut [Column]) -> Vec<i64> {
    // Which row of the columns each edge has.
    let mut rows = Vec::from_iter(0..columns.first().map_or(0, Column::len) as u32);
    let mut looped = Vec::new();
    let mut from = 0;
    while let Some(offset) = sources[from..].iter().zip(&targets[from..]).position(|(a, b)| a == b) {
        from += offset;
        targets.swap_remove(from);
        looped.push(sources.swap_remove(from));
        if !columns.is_empty() {
            rows.swap_remove(from);
        }
    }
    if !looped.is_empty() {
        let rows = rows.into();
        columns.iter_mut().for_each(|column| *column = column.take_rows(&rows));
    }
    looped
}

impl Round for ReadSection<'_> {
    /// How many nodes have stopped because their dictionary is full.
    type Total = Sums;

    fn produce(&self, _: &Outbox) -> Result<bool> {
        if self.dictionary.is_full() {
            return Ok(false);
        }
        let done = self.string_ids.map_or_else(|| self.edges.reader.progress(), StringIds::edge_progress);
        self.loader.output.report_progress(PROGRESS, done);
        self.edges.step(|| self.read_batch())
    }

    fn consume(&self, _: usize, _: &mut FrameReader) -> Result<()> {
        Err(Error::malformed())
    }

    fn contribution(&self) -> Sums {
        Sums(vec![self.dictionary.is_full().into()])
    }
}
