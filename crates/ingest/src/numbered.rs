//! The point from which a later attempt at a load goes on: every vertex has its final number, and the shards' ids are stored.
//!
//! Those ids are the whole outcome of registering, placing and migrating, and they are on two machines. A later attempt sends them
//! to their hash shards, which can then locate the ends of whatever edges are read again.

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result, SpillBuffer};
use phantom_format::graph::{Piece, ShardId};

use crate::budget::Portion;
use crate::edges::Edges;
use crate::ghosts::Ghosts;
use crate::ids::IdList;
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;
use crate::records::progress::Numbered;
use crate::registration;
use crate::source::Table;
use crate::vertex_ids::{self, Requests};
use crate::vertices::VertexTables;

const ID_PIECES: [Piece; 2] = [Piece::KEYS, Piece::IDS];
const IDS_AT_ONCE: usize = 1 << 16;

/// What a node's hash shards know of their vertices, and who waits to hear of it.
pub struct Directory {
    /// By local shard and ordinal.
    pub locations: Vec<Vec<i64>>,
    /// By section.
    pub ghosts: Vec<Ghosts>,
    pub requests: Requests,
}

/// The ids that an earlier attempt has stored of this node's shards.
pub struct StoredIds<'a> {
    pub numbered: &'a Numbered,
    /// By local shard, a frame for each of the [`ID_PIECES`].
    pieces: SpillBuffer,
}

impl<'a> StoredIds<'a> {
    /// Returns nothing, on all nodes, if any cannot be read.
    pub async fn fetch(loader: &Loader, rounds: &mut Rounds, numbered: &'a Numbered) -> Result<Option<Self>> {
        let pieces = loader.budget.spill_buffer(Portion::Small);
        let mut missing = 0;
        for (local, &shard) in loader.shards.local().iter().enumerate() {
            for piece in ID_PIECES {
                match loader.output.numbered_piece(shard, piece).await {
                    Some(bytes) => pieces.put(local as u64, &Frame::default().bytes(&bytes))?,
                    None => missing += 1,
                }
            }
        }
        Ok((rounds.sum([missing]).await? == [0]).then_some(Self { numbered, pieces }))
    }

    /// Stores them again, and registers the `edges` that are not located and the vertex table's rows.
    pub async fn recall(self, loader: &Loader, rounds: &mut Rounds, edges: &Edges) -> Result<Directory> {
        let tables = VertexTables::new(loader);
        let locations = self.send_to_hash_shards(loader, rounds, &tables).await?;
        let (requests, _) =
            loader.reading(Table::Vertices, vertex_ids::read(loader, rounds, &tables)).await?;
        let ghosts = registration::register_sections(loader, rounds, edges, &tables).await?;
        let has_new_ids = locations.iter().map(Vec::len).ne(tables.sizes());
        if rounds.sum([has_new_ids.into(), edges.rows()]).await? != [0, self.numbered.rows] {
            return Err(Error::Input("the input changed while it was being loaded; load it again".into()));
        }
        Ok(Directory { locations, ghosts, requests })
    }

    /// Adds the ids to the empty `tables`, and returns their locations by local shard and ordinal.
    async fn send_to_hash_shards(
        &self,
        loader: &Loader,
        rounds: &mut Rounds,
        tables: &VertexTables<'_>,
    ) -> Result<Vec<Vec<i64>>> {
        let shards = &loader.shards;
        let send = |local: usize, outbox: &Outbox| {
            let shard = shards.local()[local];
            let ids = self.store_again(loader, local)?;
            for (first, keys) in (0u64..).step_by(IDS_AT_ONCE).zip(ids.hash_keys.chunks(IDS_AT_ONCE)) {
                let hash_shards = Vec::from_iter(keys.iter().map(|&key| loader.hash_shard(key) as u32));
                shards.scatter(
                    outbox,
                    &Buckets::new(shards.count(), &hash_shards, first..),
                    |frame, indices| {
                        ids.write(
                            frame.value(shard).ascending(indices),
                            indices.iter().map(|&it| it as usize),
                        )
                    },
                )?;
            }
            Ok(())
        };
        let numbering = Numbering::new(&self.numbered.sizes);
        let locations: Vec<Mutex<Vec<i64>>> = loader.for_each_local();
        let receive = |_, message: &mut FrameReader| {
            let local = shards.recipient(message)?;
            let shard = shards.read_shard(message)?;
            let indices = message.ascending()?;
            // The ids are distinct, so they get the next ordinals in order.
            let mut locations = locations[local].lock();
            locations.extend(indices.map(|index| numbering.location(shard, index as u32)));
            tables.add(local, &IdList::read(loader, message)?, |_, _| {})
        };
        rounds.exchange(loader.local_shards(), (), send, receive).await?;
        Ok(locations.into_iter().map(Mutex::into_inner).collect())
    }

    /// Queues a local shard's pieces under this attempt's name, and returns its ids.
    fn store_again(&self, loader: &Loader, local: usize) -> Result<IdList> {
        let shard = loader.shards.local()[local];
        let mut ids = None;
        let mut pieces = ID_PIECES.into_iter();
        self.pieces.take(local as u64, |frame| {
            let piece = pieces.next().ok_or_else(Error::malformed)?;
            let bytes = frame.bytes()?;
            if piece == IdList::piece(loader) {
                ids = IdList::decode(loader, bytes);
            }
            loader.output.push(ShardId(shard as u32), piece, bytes.to_vec());
            Ok(())
        })?;
        ids.filter(|ids| ids.len() == self.numbered.sizes[shard]).ok_or_else(Error::malformed)
    }
}
