//! The output of a job that has a row for each stored row, and not for each vertex.
//!
//! A shard has one piece of it or more, and a piece is one *batch* or more, end to end. A batch has its version, the numbers of
//! its rows and its columns, and each column after a tag. It holds the users' own ids, so it is read without the shard's.

use phantom_runtime::varint;
use phantom_runtime::version::OUTPUT;

use crate::columns::decimal::Precision;
use crate::columns::{Column, Field};
use crate::graph::codec::{Malformed, Reader, ensure, put_version};
use crate::graph::part::{PartColumn, ResultColumn};
use crate::graph::rows::ROWS_A_CHUNK;
use crate::graph::stretch::Stretch;

const PACKED: u8 = 1;
const PLAIN: u8 = 2;
const MERGED_DECIMALS: u8 = 3;

/// Some rows of such an output.
#[derive(Clone, Debug, PartialEq)]
pub struct RowBatch {
    /// No more than a chunk has. There may be none, since even an empty result has types.
    pub rows: usize,
    /// `src`, `dst` and the job's others.
    pub columns: Vec<RowColumn>,
}

/// One column of a [`RowBatch`].
#[derive(Clone, Debug, PartialEq)]
pub enum RowColumn {
    /// As a part would have it.
    Packed(PartColumn),
    /// As users see it. With a precision, it is the text of [merged](crate::columns::decimal::merge) decimals.
    Plain(Column, Option<Precision>),
}

impl RowBatch {
    /// About what the columns that are not packed take. Their strings may be long.
    pub fn plain_bytes(&self) -> usize {
        let bytes =
            |column: &RowColumn| if let RowColumn::Plain(plain, _) = column { plain.memory() } else { 0 };
        self.columns.iter().map(bytes).sum()
    }

    /// The stored form.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.plain_bytes());
        put_version(&mut out, OUTPUT);
        varint::put(&mut out, self.rows as u64);
        varint::put(&mut out, self.columns.len() as u64);
        for column in &self.columns {
            match column {
                RowColumn::Packed(column) => {
                    out.push(PACKED);
                    column.put(&mut out, self.rows);
                }
                RowColumn::Plain(column, precision) => {
                    out.push(if precision.is_some() { MERGED_DECIMALS } else { PLAIN });
                    out.extend(precision.iter().flatten());
                    column.encode_into(&mut out);
                }
            }
        }
        out
    }

    /// Decodes the batches of a piece, one at a time.
    pub fn all_in(piece: &[u8]) -> impl Iterator<Item = Result<Self, Malformed>> {
        let mut unread = Some(piece);
        std::iter::from_fn(move || {
            let read = Self::read(unread.take()?);
            unread = read.as_ref().ok().map(|&(_, rest)| rest).filter(|rest| !rest.is_empty());
            Some(read.map(|(batch, _)| batch))
        })
    }

    fn read(bytes: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        let mut reader = Reader::of_blob(bytes, OUTPUT)?;
        let rows = reader.count(ROWS_A_CHUNK)?;
        let count = reader.count(bytes.len())?;
        let columns = (0..count).map(|_| read_column(&mut reader, rows)).collect::<Result<_, _>>()?;
        Ok((Self { rows, columns }, reader.rest))
    }

    /// Its columns under their `names`, in the types that users see.
    pub fn into_table(self, names: &[String]) -> Result<(Vec<Field>, Vec<Column>), Malformed> {
        ensure(self.columns.len() == names.len(), "a batch's columns are not those of its job")?;
        let shown = |(name, column): (&String, RowColumn)| {
            let ResultColumn { column, precision, .. } = match column {
                RowColumn::Packed(column) => column.widen(),
                RowColumn::Plain(column, precision) => ResultColumn { precision, ..column.into() },
            };
            (Field { precision, ..Field::new(name, column.kind()) }, column)
        };
        Ok(names.iter().zip(self.columns).map(shown).unzip())
    }
}

fn read_column(reader: &mut Reader, rows: usize) -> Result<RowColumn, Malformed> {
    let precision = match reader.byte()? {
        PACKED => return PartColumn::read(reader, Stretch::whole(rows)).map(RowColumn::Packed),
        PLAIN => None,
        MERGED_DECIMALS => Some([reader.byte()?, reader.byte()?]),
        _ => return Err(Malformed::Invalid("a batch's column is of no known kind")),
    };
    let column = Column::decode_from(&mut reader.rest)
        .map_err(|_| Malformed::Invalid("a batch's column is corrupt"))?;
    ensure(column.len() == rows, "a batch's values are not as many as its rows")?;
    Ok(RowColumn::Plain(column, precision))
}
