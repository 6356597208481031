//! Stores each of this node's splits of the vertex table, with its rows in the input's order.
//!
//! Columns that can stay in the input's own pages go first. The others are then decoded together: those of a text file or a
//! generator, and any that might have a value to refuse.

use parking_lot::Mutex;
use phantom_bsp::{Error, Host, Result};
use phantom_format::columns::Column;
use phantom_format::graph::{Form, SplitIndex};
use phantom_runtime::memory::safe_point;
use phantom_tables::{Chunk, Excerpt};
use tracing::debug;

use super::split_writer::SplitWriter;
use super::{Widths, largest_chunk};
use crate::budget::Portion;
use crate::loader::Loader;
use crate::reader::{self, Chunks, SplitReader, Stream};
use crate::source::{Columns, Table};
use crate::values::Batch;

/// Gives the sink all splits that it does not have yet.
pub async fn store(loader: &Loader) -> Result<Widths> {
    let mut widths = Widths::new();
    // A table of ids alone has nothing to store.
    if loader.source.fields().is_empty() {
        return Ok(widths);
    }
    let (stored, new): (Vec<_>, Vec<_>) =
        loader.splits(Table::Vertices).partition(|&split| loader.is_stored(split));
    for split in stored {
        let index = SplitIndex::decode(&loader.output.stored_piece(split, 0).await?);
        widths.insert(split, index.map_err(|_| Error::malformed())?.widths);
    }
    let widths = Mutex::new(widths);
    let reader = SplitReader::new(new);
    // Says whether there may be more to do.
    let copy_some = |_| {
        while reader.next(|split| SplitCopy::new(loader, split).into_steps(&widths))?.is_some() {
            if loader.output.is_backlogged() {
                return Ok(true);
            }
        }
        Ok(false)
    };
    let copy_all = async {
        loop {
            let outcomes = loader.workers.map(0..loader.workers.threads(), copy_some);
            let has_more = outcomes.into_iter().collect::<Result<Vec<_>>>()?.contains(&true);
            loader.output.flush().await?;
            if !has_more {
                return Ok::<_, Error>(());
            }
            // Other loads get their turn at the mount only when this waits, and a load that has been stopped ends only then.
            tokio::task::yield_now().await;
        }
    };
    loader.reading(Table::Vertices, copy_all).await?;
    debug!("the vertex table is copied");
    drop(reader);
    Ok(widths.into_inner())
}

/// One split on its way to the sink.
struct SplitCopy<'a> {
    loader: &'a Loader,
    split: usize,
    writer: SplitWriter<'a>,
    stage: Stage,
    /// The columns that have had no excerpt.
    remaining: Vec<usize>,
    /// The next row of the column or columns that are being read.
    row: u64,
}

enum Stage {
    Excerpts(Stream<Excerpt>),
    /// With the rows that have not been stored yet.
    Decoding(Chunks, Batch),
}

impl<'a> SplitCopy<'a> {
    fn new(loader: &'a Loader, split: usize) -> Self {
        Self {
            loader,
            split,
            writer: SplitWriter::new(&loader.output, split),
            stage: Stage::Excerpts(reader::open_excerpts(loader, split)),
            remaining: (0..loader.source.fields().len()).collect(),
            row: 0,
        }
    }

    /// Each item copies a few megabytes at most. The last adds the split to `widths`.
    fn into_steps(self, widths: &'a Mutex<Widths>) -> impl Iterator<Item = Result<()>> {
        let mut copy = Some(self);
        std::iter::from_fn(move || {
            let has_more = copy.as_mut()?.step();
            if let Some(Self { split, writer, .. }) = copy.take_if(|_| matches!(has_more, Ok(false))) {
                let index = writer.finish();
                widths.lock().insert(split, index.widths);
            }
            Some(has_more.map(drop))
        })
    }

    /// Says whether there is more.
    fn step(&mut self) -> Result<bool> {
        let Self { loader, split, writer, stage, remaining, row } = self;
        match stage {
            Stage::Excerpts(excerpts) => {
                if let Some(Excerpt { column, bytes, widths }) = excerpts.next().transpose()? {
                    if let Ok(place) = remaining.binary_search(&column) {
                        remaining.remove(place);
                        *row = 0;
                    }
                    widths.into_iter().for_each(|(rows, width)| writer.widen(row, rows, width));
                    writer.add(column, Form::Parquet, &bytes);
                    return Ok(true);
                }
                if !remaining.is_empty() {
                    let fields =
                        Vec::from_iter(remaining.iter().map(|&it| loader.source.fields()[it].clone()));
                    let chunks = reader::open(loader, *split, Columns::With(remaining));
                    *stage = Stage::Decoding(chunks, Batch::new(&fields));
                    *row = 0;
                }
                Ok(!remaining.is_empty())
            }
            Stage::Decoding(chunks, waiting) => {
                let Some(chunk) = chunks.next().transpose()? else {
                    encode(writer, remaining, waiting.finish());
                    return Ok(false);
                };
                let Chunk::Vertices { ids, columns } = chunk else {
                    return Err(loader.source.changed(*split));
                };
                let bytes: usize = columns.iter().map(Column::memory).sum();
                writer.widen(row, ids.len(), bytes.div_ceil(ids.len().max(1)));
                // A chunk of a very wide table has only a few rows, so several are joined. A growing column may take twice its size.
                let affordable = loader.budget.of(Portion::Blocks) / loader.workers.threads() / 2;
                let enough = (largest_chunk(columns.len()) / 4).min(affordable);
                if bytes >= enough && waiting.memory() == 0 {
                    encode(writer, remaining, columns);
                } else {
                    waiting.append(&columns);
                    if waiting.memory() >= enough {
                        encode(writer, remaining, waiting.finish());
                    }
                }
                Ok(true)
            }
        }
    }
}

fn encode(writer: &mut SplitWriter, numbers: &[usize], columns: Vec<Column>) {
    for (&number, column) in numbers.iter().zip(columns).filter(|(_, column)| !column.is_empty()) {
        safe_point();
        writer.add(number, Form::Encoded, &column.encode());
    }
}
