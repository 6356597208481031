//! The names of a segment's blobs. A *segment* is the blocks and rows that one load wrote, which later snapshots may list too.

use phantom_format::graph::{Piece, Series};
use phantom_storage::{BlobId, Object};
use serde::{Deserialize, Serialize};

use crate::{RunId, Snapshot};

/// One segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The run that loaded it.
    pub run: RunId,
    /// Whether that inherited no other, so that its blocks are the topology in its snapshot's body.
    pub is_first: bool,
}

impl SegmentId {
    /// The objects with its blocks, its rows and their origins. It may lack the last two.
    pub fn objects(self) -> [Object; 3] {
        let blocks = if self.is_first { Series::Body } else { Series::Blocks };
        [blocks, Series::Rows, Series::Origins].map(|series| self.run.series(series))
    }

    /// Those that jobs read.
    pub fn read_objects(self) -> [Object; 2] {
        let [blocks, rows, _] = self.objects();
        [blocks, rows]
    }

    /// Where it keeps a piece of one shard, which is named as if the segment were all of a snapshot.
    pub fn blob(self, shard: u32, piece: Piece) -> BlobId {
        let is_apart = piece == Piece::TOPOLOGY && !self.is_first;
        Snapshot::blob(self.run, shard, if is_apart { Piece::BLOCKS } else { piece })
    }
}
