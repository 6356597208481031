//! Reads the stored rows of a block, for either of its shards.
//!
//! They are with the block's holder, in the order of the edges that both shards' topologies list. Only the chunks and
//! columns that are asked for are read, or fetched if the holder is on other nodes.

use std::sync::Arc;

use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::{Piece, RowIndex, ShardId, decode_edge_column, decode_starts, holder};
use phantom_protocol::{Fault, Route};
use phantom_runtime::memory::with_room;

use crate::cache::Key;
use crate::columns::ShardColumns;

/// The rows of all the blocks that one shard holds.
pub struct EdgeRows<'a> {
    holder: ShardColumns<'a>,
    pub index: RowIndex,
}

impl<'a> EdgeRows<'a> {
    /// The rows among which are those of the block between `shard` and `other`, and the shard under which their index
    /// lists that block. `routes` has every shard's.
    pub async fn of_block(
        shard: &ShardColumns<'a>,
        other: ShardId,
        routes: &'a [Route],
    ) -> Result<(Self, ShardId), Fault> {
        let own = ShardId(shard.route.shard);
        let holder = holder(own, other);
        let listed_as = if holder == own { other } else { own };
        let holder = ShardColumns { route: &routes[holder.index()], ..*shard };
        let index = RowIndex::decode(&holder.piece(Piece::ROW_INDEX).await?)?;
        Ok((Self { holder, index }, listed_as))
    }

    /// Where in a chunk the rows of each edge begin.
    pub async fn starts(&self, chunk: usize) -> Result<Bitmap, Fault> {
        let piece = Piece::row_starts(chunk, self.holder.snapshot.edge_fields.len());
        Ok(decode_starts(&self.holder.piece(piece).await?, self.index.rows_of(chunk))?)
    }

    /// One edge column of a chunk.
    pub async fn column(&self, chunk: usize, field: usize) -> Result<Arc<Column>, Fault> {
        let fields = &self.holder.snapshot.edge_fields;
        let piece = Piece::edge_column(chunk, field, fields.len());
        let key = Key::Column(self.holder.route.shard, piece);
        if let Some(column) = self.holder.cached(key.clone()) {
            return Ok(column);
        }
        let stored = self.holder.piece(piece).await?;
        let rows = self.index.rows_of(chunk);
        let decode = || decode_edge_column(&stored, fields[field].kind, rows);
        let column = with_room(stored.len() + size_of::<u64>() * rows, decode)?;
        let bytes = column.memory();
        Ok(self.holder.keep(key, column, bytes))
    }
}
